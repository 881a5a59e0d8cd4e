//! `join`: the columns of other tables.
//!
//! A request is bound to a [`WideSchema`]. The index of the searched table knows none of the joined fields, so each
//! use of them becomes one of the key: `conditions` makes lists of keys of its tests, `groups` has the segments look
//! up what each key stands for, and `rows` looks up the hits' partners.

mod conditions;
mod groups;
mod rows;

use lakepin_segment::filter::bound::{Condition, Join};
use lakepin_segment::filter::{Predicate, Selected};
use tokio::time::Instant;

use super::keys::{FoundKeys, KeyFinder};
use super::plan::bad;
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

    /// Refuses a table that has a key twice.
    pub async fn check_keys(&self, finder: &KeyFinder<'_>) -> Result<()> {
        for table in &self.tables {
            let FoundKeys { rows, list, .. } =
                table.keys_where(finder, Condition::Constant(true)).await?;
            if rows > list.count() {
                let cause = format!(
                    "{} has {rows} rows for {} keys, and a join takes one row for each: remove the \
                     others, or add a column to `on`",
                    table.source.table.name,
                    list.count()
                );
                return Err(bad(&format!("join.{}", table.alias), cause).into());
            }
        }
        Ok(())
    }
}

impl Joined {
    /// The keys of its rows that meet a `condition`.
    async fn keys_where(&self, finder: &KeyFinder<'_>, condition: Condition) -> Result<FoundKeys> {
        let selecting = match self.key[..] {
            [field] => Selecting::Values(Selected::column(field)),
            _ => Selecting::Tuples(self.key[..].into()),
        };
        let (matching, mut source) = (self.rows_where(condition), self.source.clone());
        loop {
            match finder.keys(&source, matching.clone(), selecting.clone()).await {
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

    /// Those of its rows that have a key, and meet a `condition`.
    fn rows_where(&self, condition: Condition) -> Matching {
        let has_key = self.key.iter().map(|field| Condition::Null(*field).is(false));
        let filter = Predicate(Condition::joined(Join::All, has_key.chain([condition])));
        Matching { filter: Some(filter), ..Matching::default() }
    }

    async fn recover(
        &self,
        source: &mut Source,
        node: &Node,
        failure: Failure,
        deadline: Instant,
    ) -> Result<()> {
        Ok(source.recover(node, failure, deadline).await.map_err(|error| self.refusal(error))?)
    }

    fn refusal(&self, error: QueryError) -> QueryError {
        of_join(&self.alias, &self.source.table.name, error)
    }
}

/// The client must not take an `error` of the joined `table` for one of the searched table.
pub fn of_join(alias: &str, table: &str, error: QueryError) -> QueryError {
    error.code.because(format!("join.{alias}: {}", without_side(table, &error.message)))
}
