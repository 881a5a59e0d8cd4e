//! Reads what [the rules](crate::rules::lookup) need to find a table's index.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use itertools::Itertools;
use lakepin_lake::{Catalog, Error as LakeError, Instance, Table, TableName};
use tokio::time::Instant;

use crate::error::{Error, Result, Unindexed, unless_closed};
use crate::index::past::last_stamp;
use crate::index::{Index, StateFile};
use crate::metadata::lag::SeenTable;
use crate::metadata::locations::homes_of;
use crate::rules::lookup::{IndexLookup, Right, Traces, look_up};
use crate::rules::properties;
use crate::storage::registries::{Reach, RegistrySearch, RegistryView};
use crate::storage::state_file::{StateContents, copy_in, file_in};
use crate::storage::store::IndexStore;
use crate::stored::registry::{Life, Registration};
use crate::stored::state::IndexState;

const PARALLEL_LOADS: usize = 16;

/// How a table stands to the indexes of its UUID.
pub enum Standing {
    /// It has none.
    Unindexed,
    /// The index is that of this other table, of which it is a copy, or may be if that cannot be read.
    CopyOf(TableName),
    /// This index serves it.
    Owns(Box<Index>),
}

/// The tables that have an index, sorted by name. It is cheap to call every second or so. After the
/// first call, a catalog with a quota gets one request for each `spacing`.
pub async fn indexed_tables(catalog: &Catalog, spacing: Duration) -> Result<Vec<TableName>> {
    Ok(catalog.indexed_tables(properties::STAMP, spacing).await?)
}

impl Index {
    /// Whether `table` has an index. The state that comes with it may be newer than `table`.
    pub async fn find(catalog: &Catalog, table: Table) -> Result<Standing> {
        match Self::of(catalog, &table).await {
            Ok(index) => Ok(Standing::Owns(Box::new(index))),
            Err(Error::NotIndexed(it)) => {
                Ok(it.original.map_or(Standing::Unindexed, Standing::CopyOf))
            }
            Err(error) => Err(error),
        }
    }

    /// The index of `table`, to whose folders that is confined from now on.
    pub(super) async fn of(catalog: &Catalog, table: &Table) -> Result<Self> {
        Self::likeliest(catalog, table).await.inspect(Self::confine_table)
    }

    /// Of the indexes in several registries, one that is bound to this address goes first, and then the
    /// one that the stamp names. A restore or a command at another address can bring any stamp.
    async fn likeliest(catalog: &Catalog, table: &Table) -> Result<Self> {
        let (mut sources, stamp) = (RegistrySearch::of(catalog, table), properties::stamp(table));
        let (mut found, mut refusal) = (Vec::new(), Unindexed::from(table.name.clone()));
        let rank = |it: &Self| (!it.is_bound(), stamp.is_some_and(|id| id != it.registration.id));
        while let Some(source) = sources.next().await? {
            match Self::among(catalog, table, source).await? {
                Standing::Owns(index) if rank(&index) == (false, false) => {
                    return Ok(*index);
                }
                Standing::Owns(index) => found.push(*index),
                Standing::CopyOf(original) => {
                    refusal.original = refusal.original.or(Some(original))
                }
                Standing::Unindexed => {}
            }
        }
        found.into_iter().min_by_key(rank).ok_or_else(|| {
            catalog.pass_over(table);
            Error::NotIndexed(refusal)
        })
    }

    async fn among(catalog: &Catalog, table: &Table, source: RegistryView) -> Result<Standing> {
        let mut mended = source.clone();
        mended.consult_copy(table).await?;
        loop {
            let registration = match judge(catalog, table, &mended).await? {
                IndexLookup::Unindexed => return Ok(Standing::Unindexed),
                IndexLookup::CopyOf(original) => return Ok(Standing::CopyOf(original)),
                IndexLookup::Served(registration, _) => registration,
            };
            let store = IndexStore::new(table, registration.latest());
            let read = StateContents::read(store.storage(), &file_in(store.location())).await;
            let (contents, revision) = unless_closed(read)?;
            if contents.dropped.is_some() {
                // The registry has lost the purge.
                mended
                    .registry
                    .put(Registration { life: Life::Purged, ..Registration::clone(&registration) });
                continue;
            }
            let stand_in = |least| properties::stand_in(table, &registration, least);
            let recorded = stand_in(registration.notes.least_generation);
            // An older file that was put back counts as lost.
            let stored = contents.state.filter(|it| it.generation >= recorded.generation);
            let old = source.old_states.get(&registration.id).cloned();
            let old = old.filter(|it| it.generation >= registration.notes.least_generation);
            let stored = old.into_iter().chain(stored).max_by_key(|it| it.generation);
            let is_whole = stored.is_some();
            let state = match stored {
                Some(state) => state,
                None => newer_copy(&store, stand_in(registration.least_after_a_loss())).await?,
            };
            let known_since = Instant::now();
            return Ok(Standing::Owns(Box::new(Self {
                table: table.clone(),
                remembered: mended.registry.get(registration.id).cloned(),
                registration,
                file: StateFile { revision, is_whole, known_since },
                state,
                store,
                address: catalog.fingerprint().into(),
                source: Arc::new(source),
                receded: None,
                table_read_at: known_since,
            })));
        }
    }

    /// What else its table may do with it. Under another name than the bound one, this loads every table.
    pub async fn right(&self, catalog: &Catalog) -> Result<Right> {
        let (registration, address) = (&self.registration, catalog.fingerprint());
        let source = self.source.knowing(registration);
        let right =
            |ours: &Traces, twins: &[Traces]| match look_up(&source.registry, address, ours, twins)
            {
                IndexLookup::Served(index, right) if index.id == registration.id => right,
                _ => Right::Search,
            };
        let ours = self.traces_with_lag(catalog, &self.table, &source).await?;
        let alone = right(&ours, &[]);
        if alone == Right::Search || registration.binding.has_name(&ours.name) {
            return Ok(alone);
        }
        let mut twins = Vec::new();
        for twin in twins_of(catalog, &self.table, registration.binding.name.clone()).await? {
            twins.push(self.traces_with_lag(catalog, &twin, &source).await?);
        }
        Ok(right(&ours, &twins))
    }

    /// Whether the catalog shows that its table got its name by no rename, and has had no commit since.
    pub(super) async fn is_idle_copy(&self, catalog: &Catalog) -> Result<bool> {
        Ok(!self.registration.binding.has_had(&self.table.name)
            && catalog.is_merely_registered(&self.table).await?)
    }

    async fn traces_with_lag(
        &self,
        catalog: &Catalog,
        table: &Table,
        source: &RegistryView,
    ) -> Result<Traces> {
        let Self { registration, state, .. } = self;
        let is_waived = state.generation <= registration.binding.waived_generation;
        let lags = (!is_waived && !state.has_its_newest_in(table)).then_some(registration.id);
        Ok(Traces { lags: lags.into_iter().collect(), ..traces_of(catalog, table, source).await? })
    }
}

/// The copy of a lost state, unless that is older than its `stand_in`.
async fn newer_copy(store: &IndexStore, stand_in: IndexState) -> Result<IndexState> {
    let read = StateContents::read(store.storage(), &copy_in(store.location())).await;
    let copy = unless_closed(read)?.0.state;
    Ok(copy.filter(|it| it.generation >= stand_in.generation).unwrap_or(stand_in))
}

/// The other tables with the UUID of `table`, whose index has this `bound` name.
/// An indexer goes by those that can be read, so that no stranger holds up a rename.
pub(crate) async fn twins_of(
    catalog: &Catalog,
    table: &Table,
    bound: Option<TableName>,
) -> Result<Vec<Table>> {
    let (mut names, mut gaps) = catalog.list_with_gaps().await?;
    // A spelling of its own name that the catalog no longer lists has been renamed.
    let is_respelled =
        |bound: &TableName| bound.folded() == table.name.folded() && names.contains(&table.name);
    names.extend(bound.filter(|it| !is_respelled(it)));
    let others = names.into_iter().filter(|name| *name != table.name).unique().collect_vec();
    let loads = stream::iter(others).map(|name| async move { catalog.load_if_open(&name).await });
    let (mut loads, mut twins) = (loads.buffered(PARALLEL_LOADS), Vec::new());
    while let Some(loaded) = loads.next().await {
        match loaded {
            Ok(other) if other.metadata.uuid() == table.metadata.uuid() => twins.push(other),
            Ok(_) => {}
            Err(error) => gaps.push(error),
        }
    }
    match gaps.iter().find(|gap| gap.is_transient() && catalog.is_command()) {
        Some(gap) => {
            let doubt = format!("cannot tell whether {} has a copy: {gap}", table.name);
            Err(LakeError::Catalog(doubt).into())
        }
        None => Ok(twins),
    }
}

/// The indexes of `table` and of its copies, dropped and purged ones included.
pub(crate) async fn indexes_of(catalog: &Catalog, table: &Table) -> Result<Vec<Arc<Registration>>> {
    indexes_within(Reach::Own, catalog, table).await
}

/// The same, with this `reach`.
pub(crate) async fn indexes_within(
    reach: Reach,
    catalog: &Catalog,
    table: &Table,
) -> Result<Vec<Arc<Registration>>> {
    let (mut sources, mut indexes) = (RegistrySearch::within(reach, catalog, table), Vec::new());
    while let Some(mut source) = sources.next().await? {
        source.consult_copy(table).await?;
        let record = source.record_in(table)?.filter(|it| source.registry.lacks(it));
        if record.is_some()
            && let IndexLookup::Served(index, _) = judge(catalog, table, &source).await?
        {
            indexes.push(index);
        }
        indexes.extend(source.registry.indexes().iter().cloned().chain(record.map(Arc::new)));
    }
    Ok(indexes.into_iter().unique_by(|index| index.id).collect())
}

/// Which index of `source` serves `table`. The right that comes with it does not count.
pub(super) async fn judge(
    catalog: &Catalog,
    table: &Table,
    source: &RegistryView,
) -> Result<IndexLookup> {
    let (address, traces) = (catalog.fingerprint(), traces_of(catalog, table, source).await?);
    let (mut asked, mut holders) = (BTreeSet::from([table.name.clone()]), Vec::new());
    loop {
        let verdict = look_up(&source.registry, address, &traces, &holders);
        let IndexLookup::Served(index, _) = &verdict else { return Ok(verdict) };
        if is_of_a_clone(catalog, table, index).await {
            return Ok(IndexLookup::Unindexed);
        }
        let Some(bound) = index.binding.name.clone().filter(|it| asked.insert(it.clone())) else {
            return Ok(verdict);
        };
        match catalog.load_if_open(&bound).await {
            Ok(holder) if holder.metadata.uuid() == table.metadata.uuid() => {
                let is_spelling = is_spelling(catalog, table, &holder).await?;
                holders.push(Traces {
                    name: bound,
                    is_spelling,
                    ..traces_of(catalog, &holder, source).await?
                });
            }
            Ok(_) | Err(LakeError::NoSuchTable(_)) => {}
            // A table that we cannot read may be the original, so only `bind` can take the index from its name.
            Err(error) if !error.is_transient() => return Ok(IndexLookup::CopyOf(bound)),
            Err(error) => return Err(error.into()),
        }
    }
}

/// Whether `index` was stamped on a table of another database than that of `table`, which lacks the stamp. The
/// rules alone take such a table for one that a restore has deprived of it.
async fn is_of_a_clone(catalog: &Catalog, table: &Table, index: &Registration) -> bool {
    let Registration { binding, notes, .. } = index;
    binding.expects_a_stamp
        && properties::stamp(table) != Some(index.id)
        && !binding.has_address(catalog.fingerprint())
        && !notes.databases.is_empty()
        && (instance_of(catalog, table).await)
            .is_some_and(|ours| notes.databases.values().all(|it| *it != ours.database))
}

/// A server that only speaks PostgreSQL's protocol may fail the question for good.
pub(crate) async fn instance_of(catalog: &Catalog, table: &Table) -> Option<Instance> {
    let found = catalog.instance(&table.name).await;
    found
        .inspect_err(|error| tracing::warn!(%error, "cannot identify the catalog's server"))
        .ok()?
}

/// Whether the names of `table` and of the `other`, which was read later, differ only in their case and
/// lead to one metadata file.
async fn is_spelling(catalog: &Catalog, table: &Table, other: &Table) -> Result<bool> {
    if table.name.folded() != other.name.folded() {
        return Ok(false);
    }
    let other_file = SeenTable::of(other);
    Ok(table.metadata_location == other.metadata_location
        || (!other_file.is_logged_by(table)
            && other_file.is_logged_by(&catalog.load(&table.name).await?)))
}

async fn traces_of(catalog: &Catalog, table: &Table, source: &RegistryView) -> Result<Traces> {
    let registry = &source.registry;
    let is_bound =
        registry.indexes().iter().any(|it| it.binding.has_address(catalog.fingerprint()));
    // A table that has lost its stamp must not get another table's index in place of its own.
    let stamped =
        || registry.indexes().iter().filter(|it| it.is_live() && it.binding.expects_a_stamp);
    let mut stamp = properties::stamp(table);
    if stamp.is_none()
        && stamped().count() > 1
        && stamped().any(|index| index.binding.has_name(&table.name))
    {
        stamp = last_stamp(table).await?;
    }
    Ok(Traces {
        name: table.name.clone(),
        stamp,
        record: source.record_in(table)?.map(Arc::new),
        // A replica in another catalog may go on reading its original's manifests.
        homes: homes_of(table, is_bound),
        lags: BTreeSet::new(),
        is_spelling: false,
    })
}

/// The table under the name by which indexers will find it.
pub(crate) async fn load_as_listed(catalog: &Catalog, name: &TableName) -> Result<Table> {
    let table = catalog.load(name).await?;
    let listed = catalog.listed_name(&table.name).await;
    Ok(if listed == table.name { table } else { catalog.load(&listed).await? })
}
