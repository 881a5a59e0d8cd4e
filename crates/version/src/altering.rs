//! Alters an index, so that only the catalog in which the command ran follows.
//!
//! A clone of the catalog at the same address shares the state file, but not the table. So the command
//! commits a *mark* to its table, and the state keeps what was declared before. Each process goes by the
//! last declaration whose mark its own table has, until a planner makes its view the only one.

use iceberg::TableUpdate;
use lakepin_blocks::ObjectId;
use lakepin_lake::{Catalog, Error as LakeError, Table, TableName};
use serde::{Deserialize, Serialize};

use crate::admin::is_worth_another_try;
use crate::lag::Seen;
use crate::properties::ALTER_PREFIX;
use crate::{Definition, Follower, Index, IndexSpec, IndexState, Result};

/// The definitions of an index, for the tables that have `mark`, or for all if there is none.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Declared {
    mark: Option<String>,
    /// The table with that mark. Its descendants count too, since an engine may reset their properties.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    marked: Option<Seen>,
    definition: Definition,
    pending: Option<Definition>,
}

impl Declared {
    fn is_for(&self, table: &Table) -> bool {
        self.mark.as_ref().is_none_or(|mark| has(table, mark))
            || self.marked.as_ref().is_some_and(|it| it.is_logged_by(table))
    }
}

/// Declares the definition that replaces the index's present one, which serves until the new one
/// is built. Asking for the present one calls off a pending change.
///
/// `edit` turns the latest definition into the wanted one. It runs again if another change gets in
/// between, so that none is lost. Returns the definitions before and after.
pub async fn alter(
    catalog: &Catalog,
    name: &TableName,
    edit: impl Fn(IndexSpec, &Table) -> Result<IndexSpec>,
) -> Result<(Definition, Definition)> {
    let wanted = |state: &IndexState, table: &Table| {
        let spec = edit(state.latest().spec(&table.metadata), table)?;
        let altered = state.definition.altered(table, state.latest(), &spec)?;
        Result::Ok(Some(altered).filter(|it| !state.latest().voided(&table.metadata).is_like(it)))
    };
    let follower = Follower::open(catalog, name).await?;
    let may_lag = |index: &Index| index.may_lag() || index.may_lack_alter();
    follower.outwait(may_lag).await?;
    let index = follower.latest();
    if wanted(&index.state, &index.table)?.is_none() {
        return Ok((index.state.latest().clone(), index.state.latest().clone()));
    }
    let mark = commit_mark(catalog, &index).await?;
    if let Some(mark) = &mark {
        follower.refresh().await?;
        follower.outwait(|index| may_lag(index) || !has(&index.table, mark)).await?;
    }
    let mut first: Option<(Definition, ObjectId)> = None;
    let change = |state: &mut IndexState, table: &Table| {
        let latest = state.latest().clone();
        // After a write whose reply was lost, the edit is in the state already.
        if let Some((before, _)) = first.as_ref().filter(|(_, id)| *id == latest.id) {
            return Ok((before.clone(), latest));
        }
        let Some(altered) = wanted(state, table)? else { return Ok((latest.clone(), latest)) };
        if mark.as_ref().is_some_and(|mark| !has(table, mark)) {
            return Err(LakeError::Catalog("it does not show the command's commit".into()).into());
        }
        state.declare(altered, mark.clone(), table);
        first = Some((latest.clone(), state.latest().id));
        Ok((latest, state.latest().clone()))
    };
    follower.update(change).await
}

/// Gives the table a new mark in place of the spent ones. There is none if the catalog takes no commit
/// or cannot check one, or at a new address, whose [handover](crate::handover) does the same.
async fn commit_mark(catalog: &Catalog, index: &Index) -> Result<Option<String>> {
    let Index { table, state, .. } = index;
    if !index.is_recorded()
        || !state.knows(catalog.fingerprint())
        || !catalog.checks_commits(&table.name).await?
    {
        return Ok(None);
    }
    index.require_free_hand(catalog).await?;
    let mark = format!("{ALTER_PREFIX}{}", ObjectId::random());
    let set = TableUpdate::SetProperties { updates: [(mark.clone(), "alter".into())].into() };
    let removals: Vec<_> = state.spent_marks.iter().filter(|it| has(table, it)).cloned().collect();
    let removed = (!removals.is_empty()).then_some(TableUpdate::RemoveProperties { removals });
    let updates: Vec<_> = [set].into_iter().chain(removed).collect();
    for tries in 1.. {
        match catalog.commit(table, Vec::new(), updates.clone()).await {
            Ok(_) => break,
            Err(LakeError::Denied(_)) => return Ok(None),
            Err(error) if is_worth_another_try(&error, tries) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(Some(mark))
}

fn has(table: &Table, mark: &str) -> bool {
    table.metadata.properties().contains_key(mark)
}

impl IndexState {
    /// The pending definition, or else the one that serves.
    pub fn latest(&self) -> &Definition {
        self.pending.as_ref().unwrap_or(&self.definition)
    }

    /// Whether an alter, of this catalog or of a clone, waits for a planner to settle it.
    pub fn has_open_alter(&self) -> bool {
        !self.declared.is_empty()
    }

    /// The mark of the last open alter.
    pub(crate) fn last_alter(&self) -> Option<&String> {
        self.declared.last()?.mark.as_ref()
    }

    /// Whether `table` lacks that, so that settling would discard the alter.
    pub(crate) fn has_alter_unknown_to(&self, table: &Table) -> bool {
        self.declared.last().is_some_and(|it| !it.is_for(table))
    }

    fn declare(&mut self, altered: Definition, mark: Option<String>, table: &Table) {
        if self.declared.is_empty() {
            self.declared.push(self.declared_for_all());
        }
        if self.has_versions() {
            let served = self.definition.voided(&table.metadata);
            self.pending = Some(altered).filter(|altered| !altered.is_like(&served));
        } else {
            (self.definition, self.pending) = (altered, None);
        }
        self.error = self.error.take().filter(|error| self.is_defined(error.definition));
        match mark {
            Some(_) => self.declared.push(Declared {
                mark,
                marked: Some(Seen::of(table)),
                ..self.declared_for_all()
            }),
            None => self.declared.clear(),
        }
    }

    fn declared_for_all(&self) -> Declared {
        Declared {
            mark: None,
            marked: None,
            definition: self.definition.clone(),
            pending: self.pending.clone(),
        }
    }

    /// Takes the definitions that were last declared for `table`.
    pub(crate) fn follow_alters(&mut self, table: &Table) {
        let is_its = |it: &&Declared| it.is_for(table);
        if let Some(Declared { definition, pending, .. }) = self.declared.iter().rfind(is_its) {
            (self.definition, self.pending) = (definition.clone(), pending.clone());
        }
    }

    /// Makes the definitions for a planner's `table` those of every table.
    pub(crate) fn settle_alters(&mut self, table: &Table) {
        if self.has_open_alter() {
            self.spent_marks.extend(self.declared.drain(..).filter_map(|it| it.mark));
            self.spent_marks.retain(|mark| has(table, mark));
        }
    }

    /// Likewise after a publication, but the alters that are later than any of `table` stay open, as if
    /// they had come after it.
    pub(crate) fn settle_known_alters(&mut self, table: &Table) {
        let known = self.declared.iter().rposition(|it| it.is_for(table)).map_or(0, |at| at + 1);
        let later = self.declared.split_off(known);
        self.settle_alters(table);
        self.declared.extend((!later.is_empty()).then(|| self.declared_for_all()));
        for Declared { mark, marked, definition, pending } in later {
            let mut wanted = pending.unwrap_or(definition);
            // It has called off a change that has taken over since.
            if self.retired.iter().any(|old| old.definition.id == wanted.id) {
                wanted.id = ObjectId::random();
            }
            let pending = Some(wanted).filter(|wanted| !wanted.is_like(&self.definition));
            self.declared.push(Declared {
                mark,
                marked,
                definition: self.definition.clone(),
                pending,
            });
        }
    }
}
