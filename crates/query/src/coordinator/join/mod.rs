//! `join`: the columns of other tables.
//!
//! A request is bound to a [`WideSchema`]. The index of the searched table knows none of the joined fields, so each
//! use of them becomes one of the key: `conditions` makes lists of keys of its tests, `groups` has the segments look
//! up what each key stands for, and `rows` looks up the hits' partners.

mod conditions;
mod groups;
mod rows;
mod uniqueness;

use lakepin_segment::filter::bound::{Condition, Join};
use lakepin_segment::filter::{Expression, NamedList, Predicate, Selected};
use tokio::time::Instant;

use super::keys::{FoundKeys, KeyFinder};
use super::sides::{Side, without_side};
use super::source::Source;
use super::wide_schema::{JoinKey, WideSchema};
use crate::api::{ErrorCode, JoinedTable, QueryError};
use crate::failure::{Failure, Result};
use crate::limits::SUBQUERY_KEYS;
use crate::mount::View;
use crate::node::Node;
use crate::protocol::{Matching, Selecting};

/// The tables that a request joins.
pub struct Joins {
    tables: Vec<Joined>,
    pub wide: WideSchema,
}

/// One of them.
pub struct Joined {
    alias: String,
    source: Source,
    /// The key's fields in the searched table, and in this one.
    own_key: Vec<i32>,
    key: Vec<i32>,
}

impl Joins {
    /// Of the `searched` table with these `tables`, each by its alias.
    pub fn new(
        searched: &View,
        tables: Vec<(&String, &JoinedTable, &Side)>,
    ) -> std::result::Result<Self, QueryError> {
        let views = tables
            .iter()
            .map(|(alias, asked, side)| (alias.as_str(), &asked.on[..], &side.source.view));
        let wide = WideSchema::new(searched, views)?;
        let joined = |((alias, _, side), keys): ((&String, _, &Side), &JoinKey)| {
            let JoinKey { own: own_key, joined: key } = keys.clone();
            Joined { alias: alias.clone(), source: side.source.clone(), own_key, key }
        };
        Ok(Self { tables: tables.into_iter().zip(&wide.keys).map(joined).collect(), wide })
    }

    /// What to say instead of an `error` that takes an alias for a column.
    pub fn explain(&self, error: QueryError) -> QueryError {
        for Joined { alias, source, key, .. } in &self.tables {
            if let Some((start, _)) = error.message.split_once(&format!(
                "the index lacks the length and the nulls of `{alias}` itself"
            )) {
                let key = source.view.schema().name_by_field_id(key[0]).unwrap_or_default();
                return error.code.because(format!(
                    "{start}`{alias}` is a joined table: name one of its columns, such as \
                     `{alias}.{key}`, which is null only where a row has no partner"
                ));
            }
        }
        error
    }
}

impl Joined {
    /// The keys of its rows that meet a `condition`.
    async fn keys_where(&self, finder: &KeyFinder<'_>, condition: Condition) -> Result<FoundKeys> {
        let (matching, mut source) = (self.rows_where(condition), self.source.clone());
        loop {
            match finder.keys(&source, matching.clone(), self.selecting()).await {
                Ok(keys) => return Ok(keys),
                Err(failure) if failure.is_too_large() => {
                    let cause = format!("it has more than {SUBQUERY_KEYS} keys, or too long ones");
                    return Err(self.refusal(ErrorCode::TooLarge.because(cause)).into());
                }
                Err(failure) => {
                    self.recover(&mut source, finder.node, failure, finder.time.end).await?
                }
            }
        }
    }

    fn selecting(&self) -> Selecting {
        match self.key[..] {
            [field] => Selecting::Values(Selected::column(field)),
            _ => Selecting::Tuples(self.key[..].into()),
        }
    }

    /// Those of its rows that have a key, and meet a `condition`.
    fn rows_where(&self, condition: Condition) -> Matching {
        let has_key = self.key.iter().map(|field| Condition::Null(*field).is(false));
        let filter = Predicate(Condition::joined(Join::All, has_key.chain([condition])));
        Matching { filter: Some(filter), ..Matching::default() }
    }

    /// A head that has lost a file is treated as the searched table's is.
    async fn recover(
        &self,
        source: &mut Source,
        node: &Node,
        failure: Failure,
        deadline: Instant,
    ) -> Result<()> {
        if source.is_bound || !failure.is_loss() {
            return Ok(source
                .recover(node, failure, deadline)
                .await
                .map_err(|it| self.refusal(it))?);
        }
        let error = self.refusal(source.refusal(failure));
        Err(Failure::JoinLost(source.view.name.clone().into(), error))
    }

    fn refusal(&self, error: QueryError) -> QueryError {
        of_join(&self.alias, &self.source.table.name, error)
    }
}

/// Holds for a row whose `key` is in a `list`.
fn is_listed(key: &[i32], list: NamedList) -> Condition {
    match key {
        _ if list.count() == 0 => Condition::Constant(false),
        [field] => Expression::column(*field).listed(list),
        _ => Condition::Tuples(key.into(), list),
    }
}

/// The client must not take an `error` of the joined `table` for one of the searched table.
pub fn of_join(alias: &str, table: &str, error: QueryError) -> QueryError {
    error.code.because(format!("join.{alias}: {}", without_side(table, &error.message)))
}
