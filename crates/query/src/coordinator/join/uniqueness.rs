//! Checks that a joined table has no key twice.
//!
//! A node remembers the last version that has passed. Another can have a key twice only through a row which that
//! one lacks, so only the keys of such rows are looked at.

use std::sync::Arc;

use lakepin_blocks::{Cache, ObjectId, ObjectRef};
use lakepin_segment::filter::bound::Condition;

use super::{Joined, Joins, is_listed};
use crate::coordinator::keys::{FoundKeys, KeyFinder};
use crate::coordinator::plan::bad;
use crate::coordinator::written::in_changed_segments;
use crate::failure::Result;
use crate::limits::SUBQUERY_KEYS;
use crate::mount::View;

impl Joins {
    /// Refuses a table that has a key twice.
    pub async fn check_keys(&self, finder: &KeyFinder<'_>) -> Result<()> {
        for table in self.tables.iter().filter(|it| !it.source.is_empty) {
            let (view, cache) = (&table.source.view, &finder.node.cache);
            view.check_confines(finder.time.end)
                .await
                .map_err(|it| table.refusal(table.source.refusal(it)))?;
            let key = (ObjectId::derived(("unique", &table.source.table.name, &table.key)), 0);
            match cache.value(key).and_then(|it| it.downcast::<ObjectRef>().ok()) {
                Some(passed) if *passed == view.name.root => continue,
                Some(passed) if table.adds_no_key_twice(finder, *passed).await? => {}
                _ => table.check_all_keys(finder).await?,
            }
            cache.keep_value(key, Arc::new(view.name.root), size_of::<ObjectRef>());
        }
        Ok(())
    }
}

impl Joined {
    /// Whether it shows that one row has each key of the rows that the version which has `passed` lacks.
    async fn adds_no_key_twice(&self, finder: &KeyFinder<'_>, passed: ObjectRef) -> Result<bool> {
        let view = &self.source.view;
        // Only the list of all keys shows whether they are past their limit.
        if view.root.segments.iter().map(|it| it.live as usize).sum::<usize>() > SUBQUERY_KEYS {
            return Ok(false);
        }
        let Ok(version) = self.source.table.version(passed).await else { return Ok(false) };
        let earlier = View { version, as_written: false };
        let Some(are_new) = in_changed_segments(view, &earlier).await else { return Ok(false) };
        if are_new == Condition::Constant(false) {
            return Ok(true);
        }
        // No other version may take this one's place, since it would lack the segments that are named.
        let keys_where = |it| finder.keys(&self.source, self.rows_where(it), self.selecting());
        let compared = async {
            let new = keys_where(are_new).await?.list;
            keys_where(is_listed(&self.key, new)).await
        };
        match compared.await {
            Err(failure) if failure.is_loss() || failure.is_too_large() => Ok(false),
            found => found.map(|it| it.rows == it.list.count()),
        }
    }

    async fn check_all_keys(&self, finder: &KeyFinder<'_>) -> Result<()> {
        let FoundKeys { rows, list, .. } =
            self.keys_where(finder, Condition::Constant(true)).await?;
        if rows == list.count() {
            return Ok(());
        }
        let cause = format!(
            "{} has {rows} rows for {} keys, and a join takes one row for each: remove the others, \
             or add a column to `on`",
            self.source.table.name,
            list.count()
        );
        Err(bad(&format!("join.{}", self.alias), cause).into())
    }
}
