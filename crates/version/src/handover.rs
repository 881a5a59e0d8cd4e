//! Keeps a clone of a whole catalog from harming the index of the original.
//!
//! A catalog at a new address may be the same one, a restored one or a clone, and only a process at
//! an earlier address can tell. So the first writer at a new address commits a *mark* to its table,
//! and keeps the state as it found it, with all its objects. For a table without that mark, the kept
//! state goes on being the state.
//!
//! A writer at an earlier address then settles it. If its table has the mark, the catalogs are one,
//! and the kept state goes. If not, it puts that state back, and tables with the mark are copies.

use std::collections::HashSet;

use iceberg::TableUpdate;
use lakepin_blocks::{ObjectId, ObjectRef, ObjectWriter};
use lakepin_lake::{Catalog, Error as LakeError, Table};
use serde::{Deserialize, Serialize};

use crate::collect::read_list;
use crate::properties::MARK_PREFIX;
use crate::tags::wall_clock_ms;
use crate::{Index, IndexState, IndexStore, Result};

/// If no one has written from an earlier address for this long, the catalog has moved for good.
const LAPSE_MS: i64 = 30 * 24 * 3_600_000;

/// An index's passing to an address that is not known to lead to the same catalog.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Handover {
    /// The [fingerprint](Catalog::fingerprint) of that address.
    to: String,
    /// The table property that was committed there.
    mark: String,
    at_ms: i64,
    /// The list of the objects that clean-up found when it first ran afterwards, and spares.
    spared: Option<ObjectRef>,
    before: IndexState,
}

impl Handover {
    fn is_marked_in(&self, table: &Table) -> bool {
        table.metadata.properties().contains_key(&self.mark)
    }
}

impl IndexState {
    /// Those that are not settled, newest first.
    fn handovers(&self) -> impl Iterator<Item = &Handover> {
        std::iter::successors(self.handover.as_deref(), |it| it.before.handover.as_deref())
    }

    /// Whether it has been written from `address`. Formats 1 and 2 did not say.
    pub(crate) fn knows(&self, address: &str) -> bool {
        self.owner.as_ref().is_none_or(|it| it.catalog == address)
            || self.addresses.contains(address)
    }

    /// Whether no catalog but the one at `address` is known to have used this index, or can have
    /// versions in it.
    pub(crate) fn is_only_of(&self, address: &str) -> bool {
        let mut states = self.handovers().map(|it| &it.before).chain([self]);
        self.handover.as_ref().is_none_or(|newest| newest.to == address)
            && states.all(|state| state.knows(address) || state.current.is_none())
    }

    /// Whether `table`, at `address`, is in a catalog that was found to be a clone.
    pub(crate) fn disowns(&self, address: &str, table: &Table) -> bool {
        let has = |mark| table.metadata.properties().contains_key(mark);
        !self.knows(address) && self.disowned.iter().any(has)
    }

    /// The state that was kept for `table`, if the index has passed to another catalog than its own.
    pub(crate) fn kept_for(&self, table: &Table) -> Option<Self> {
        let kept = self.handovers().filter(|it| !it.is_marked_in(table)).last()?;
        let Self { generation, replaced, condemned, .. } = *self;
        Some(Self { generation, replaced, condemned, ..kept.before.clone() })
    }

    /// The objects that the kept states may need. The first call lists them, for the caller to write.
    pub(crate) async fn spare(&mut self, store: &IndexStore) -> Result<HashSet<ObjectId>> {
        let has_versions = self.handovers().any(|it| it.before.current.is_some());
        let Some(newest) = self.handover.as_mut().filter(|_| has_versions) else {
            return Ok(HashSet::new());
        };
        let mut objects = read_list(store, newest.spared).await?;
        if objects.is_empty() {
            objects = store.list().await?.into_iter().map(|(object, _)| object).collect();
            newest.spared = Some(store.keep(ObjectWriter::default().finish(&objects)).await?);
        }
        Ok(objects.into_iter().chain(newest.spared.map(|list| list.id)).collect())
    }

    /// Forgets the kept states that a writer at `address`, whose table has all the marks, shows to be
    /// of no other catalog.
    pub(crate) fn settle(&mut self, address: &str) {
        let is_over = |it: &&Handover| it.before.knows(address);
        if let Some(oldest) = self.handovers().filter(is_over).last() {
            self.handover = oldest.before.handover.clone();
        }
        self.handover.take_if(|newest| wall_clock_ms() - newest.at_ms > LAPSE_MS);
    }
}

impl Index {
    /// Whether a process at `address` may write. A stranger cannot take the index from another catalog.
    pub(crate) fn admits(&self, address: &str) -> bool {
        self.of_another_catalog().is_none_or(|stored| {
            self.state.knows(address) || stored.handovers().any(|it| it.to == address)
        })
    }

    /// Adds to `next` what it takes to write it through `catalog`.
    pub(crate) async fn hand_over(&self, catalog: &Catalog, next: &mut IndexState) -> Result<()> {
        let address = catalog.fingerprint();
        let handovers = self.of_another_catalog().into_iter().flat_map(IndexState::handovers);
        let unmarked = handovers.filter(|it| !it.is_marked_in(&self.table));
        next.disowned.extend(unmarked.map(|it| it.mark.clone()));
        next.addresses.extend(self.state.owner.iter().map(|owner| owner.catalog.clone()));
        next.settle(address);
        if !self.state.knows(address)
            && let Some(mark) = self.mark(catalog).await?
        {
            let (to, at_ms, before) = (address.to_owned(), wall_clock_ms(), self.state.clone());
            next.handover = Some(Box::new(Handover { to, mark, at_ms, spared: None, before }));
        }
        Ok(())
    }

    /// Marks the table, unless that was done at this address before. None if it takes no commits.
    async fn mark(&self, catalog: &Catalog) -> Result<Option<String>> {
        let address = catalog.fingerprint();
        let mut properties = self.table.metadata.properties().iter();
        let found = properties.find(|&(key, at)| key.starts_with(MARK_PREFIX) && at == address);
        if found.is_some() || !self.is_recorded() {
            return Ok(found.map(|(mark, _)| mark.clone()));
        }
        let mark = format!("{MARK_PREFIX}{}", ObjectId::random());
        let updates = [(mark.clone(), address.to_owned())].into();
        let marking = vec![TableUpdate::SetProperties { updates }];
        match catalog.commit(&self.table, Vec::new(), marking).await {
            Err(LakeError::Denied(_)) => Ok(None),
            marked => Ok(marked.map(|_| Some(mark))?),
        }
    }
}
