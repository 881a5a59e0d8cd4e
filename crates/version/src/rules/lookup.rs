//! The five rules that say which index a table has, and what may be done with it. They do no I/O.
//!
//! Iceberg gives a table no identity: a copy and a renamed table leave the same bytes. So no rule
//! guesses which one a table is, and none changes a definition.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_lake::TableName;

use crate::metadata::locations::is_same_place;
use crate::stored::registry::{Life, Registration, Registry};

/// What the rules see of one table.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Traces {
    /// The name under which it was loaded.
    pub name: TableName,
    /// The index that its properties or its guard name.
    pub stamp: Option<ObjectId>,
    /// The copy of that index's registration in its properties.
    pub record: Option<Arc<Registration>>,
    /// Its location, and the earlier ones that it still shows.
    pub homes: Vec<String>,
    /// The indexes whose newest indexed snapshot it has never had.
    pub lags: BTreeSet<ObjectId>,
    /// Whether it is only another spelling of the table that is looked up.
    pub is_spelling: bool,
}

/// Which index a table has.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum IndexLookup {
    /// None.
    Unindexed,
    /// None: its candidate belongs to this other table.
    CopyOf(TableName),
    /// This one answers its searches. It may know more than the registry, by rule 5.
    Served(Arc<Registration>, Right),
}

/// What else a table may do with the index that serves it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Right {
    /// Nothing: it has another name than the bound one, and may be a copy or a mere spelling.
    Search,
    /// Indexers keep it up to date as they would a clone, but make no commit. It alone is served, but
    /// lacks the newest indexed snapshot, so it may be a backup whose original will return.
    Borrow,
    /// Indexers follow it, and it may keep snapshots.
    Follow {
        /// Whether its address is bound. Indexers then record a rename, and heal the registry.
        is_bound: bool,
        /// Whether it has had the newest indexed snapshot.
        has_newest: bool,
    },
}

impl Right {
    /// Rule 3: whether the table counts as the index's own.
    pub fn is_followed(self) -> bool {
        matches!(self, Self::Follow { .. })
    }

    /// Rule 4: whether a command may alter or drop the index.
    pub fn may_decide(self) -> bool {
        self == Self::Follow { is_bound: true, has_newest: true }
    }
}

/// Applies the rules to `table` in the catalog at `address`.
///
/// The `twins` are other tables of that catalog with the same UUID. They matter only if the index that
/// serves without them is bound to another name. That name alone decides whether it serves, and the
/// others whether indexers follow.
pub fn look_up(
    registry: &Registry,
    address: &str,
    table: &Traces,
    twins: &[Traces],
) -> IndexLookup {
    let catalog = Kin { registry, address, table, twins };
    let index = match catalog.index_of(table) {
        Ok(index) => index,
        Err(refusal) => return refusal,
    };
    let right = catalog.right_to(&index);
    IndexLookup::Served(index, right)
}

/// The tables with one UUID in one catalog.
struct Kin<'a> {
    registry: &'a Registry,
    address: &'a str,
    table: &'a Traces,
    twins: &'a [Traces],
}

type Choice = Result<Arc<Registration>, IndexLookup>;

impl Kin<'_> {
    /// Rule 1: the live index that the stamp names, or else the one with the table's name and address, or else the
    /// only one with its name. Where the first two differ, and the first has lost its name, only `bind` can choose.
    ///
    /// A restore can take the stamp from any table, so a missing one never counts against the table with the name.
    /// Under another name it does, since it is all that tells a renamed table from a copy that has given the index up.
    fn candidate<'r>(
        &self,
        registry: &'r Registry,
        table: &Traces,
    ) -> Option<&'r Arc<Registration>> {
        let live =
            || registry.indexes().iter().filter(|it| it.is_live() && is_at_home(&table.homes, it));
        let has_name = |index: &&Arc<Registration>| index.binding.has_name(&table.name);
        let is_bound = |index: &&Arc<Registration>| index.binding.is_to(&table.name, self.address);
        // Where the indexes have had several catalogs, this one may be a clone's, or have been left behind.
        let needs_no_stamp = |index: &&Arc<Registration>| {
            let shares_its_catalog = |other: &Arc<Registration>| {
                other.id == index.id
                    || other.binding.addresses.iter().any(|it| index.binding.has_address(it))
            };
            let is_bare = table.stamp.is_none_or(|id| registry.get(id).is_some());
            !index.binding.expects_a_stamp
                || (is_bare
                    && index.binding.successor.is_none()
                    && registry.indexes().iter().all(shares_its_catalog))
        };
        let named = (live().find(is_bound))
            .or_else(|| live().filter(has_name).filter(needs_no_stamp).exactly_one().ok());
        let may_be_renamed = |index: &Registration| {
            let is_forerunner = |Registration { binding, life, .. }: &Registration| {
                (*life != Life::Live && binding.name.iter().any(|it| index.binding.has_had(it)))
                    || (binding.addresses.is_empty() && binding.successor == Some(index.id))
            };
            registry.indexes().iter().all(|other| other.id == index.id || is_forerunner(other))
                || index.binding.name.as_ref().is_some_and(|it| it.resembles(&table.name))
        };
        let is_stamped = |index: &&Arc<Registration>| {
            Some(index.id) == table.stamp && index.binding.has_valid_stamp_at(self.address)
        };
        match (live().find(is_stamped), named) {
            (Some(stamped), Some(_)) if stamped.binding.name.is_none() => None,
            (None, None) => live().find(|it| !it.binding.expects_a_stamp && may_be_renamed(it)),
            (stamped, named) => stamped.or(named),
        }
    }

    /// Rule 2: the candidate serves unless another table has its bound name.
    fn searched(&self, registry: &Registry, table: &Traces) -> Choice {
        let index = self.candidate(registry, table).ok_or(IndexLookup::Unindexed)?;
        match self.holder(index).filter(|it| it.name != table.name && !it.is_spelling) {
            Some(holder) => Err(IndexLookup::CopyOf(holder.name.clone())),
            None => Ok(index.clone()),
        }
    }

    /// Rule 3: while the bound name is vacant, indexers follow the one table that has the newest
    /// indexed snapshot. If none has, they follow the one with an earlier name of the index.
    fn right_to(&self, index: &Registration) -> Right {
        let follow = Right::Follow {
            is_bound: index.binding.has_address(self.address),
            has_newest: !self.table.lags.contains(&index.id),
        };
        if let Some(holder) = self.holder(index) {
            return if holder.name == self.table.name { follow } else { Right::Search };
        }
        let is_served = |table: &&Traces| self.index_of(table).is_ok_and(|its| its.id == index.id);
        let served = [self.table].into_iter().chain(self.twins).filter(is_served);
        let (outdated, fresh): (Vec<_>, _) = served.partition(|it| it.lags.contains(&index.id));
        let (known, others): (Vec<_>, _) =
            outdated.into_iter().partition(|it| index.binding.has_had(&it.name));
        let claims = [(fresh, follow), (known, follow), (others, Right::Borrow)];
        match claims.iter().find(|(tables, _)| !tables.is_empty()) {
            Some((tables, right)) if tables.iter().all(|it| it.name == self.table.name) => *right,
            _ => Right::Search,
        }
    }

    /// Rule 5: a record stands in for what the registry has lost, if it then selects its own table.
    /// Any writer can make one up, so it gains a table no index that the registry gives to another.
    fn index_of(&self, table: &Traces) -> Choice {
        let registered = self.searched(self.registry, table);
        let is_its = |stored: &Arc<Registration>| {
            stored.binding.has_name(&table.name)
                || registered.as_ref().is_ok_and(|it| it.id == stored.id)
        };
        if let Some(record) = &table.record
            && self.registry.get(record.id).is_none_or(is_its)
            && let Ok(index) = self.searched(&self.registry.with_record(record), table)
            && index.id == record.id
        {
            return Ok(index);
        }
        registered
    }

    /// The table under the name that `index` is bound to.
    fn holder(&self, index: &Registration) -> Option<&Traces> {
        [self.table].into_iter().chain(self.twins).find(|it| index.binding.has_name(&it.name))
    }
}

/// A replica has its original's UUID, name and stamp, but the index describes none of its files.
pub(crate) fn is_at_home(shown: &[String], index: &Registration) -> bool {
    let homes = &index.notes.homes;
    let is_known = |home: &String| homes.iter().any(|it| is_same_place(it, home));
    homes.is_empty() || shown.iter().any(is_known)
}
