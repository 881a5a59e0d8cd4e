//! Finds the published version that is the cheapest start for a snapshot.

use std::sync::Arc;

use itertools::Itertools;
use lakepin_lake::{Manifest, Snapshot, Table};
use lakepin_version::{Definition, VersionEntry, Versions};

use super::load::VersionLoader;
use super::reuse::can_reuse;
use super::version::{Base, PlannedVersion};
use super::way::Way;
use crate::machine::Machine;
use crate::plan::history::{is_before, lineage};
use crate::plan::shape::AppliedDefinition;
use crate::site::Site;
use crate::{Error, Result};

/// Where the versions of so many ancestors are lost, it is not worth looking for an older one.
const FURTHEST_BASE: usize = 1024;

/// What a version is wanted for.
#[derive(Clone)]
pub struct VersionTarget<'a> {
    /// The table.
    pub table: &'a Table,
    /// The definition.
    pub definition: &'a Definition,
    /// How its rows are read and indexed.
    pub shape: Arc<AppliedDefinition>,
    /// The snapshot.
    pub snapshot: Option<&'a Snapshot>,
    /// The snapshot's manifests.
    pub manifests: Vec<Manifest>,
}

impl<'a> VersionTarget<'a> {
    /// The version of a `snapshot` of `table`, whose list of manifests is read.
    pub async fn new(
        table: &'a Table,
        definition: &'a Definition,
        shape: Arc<AppliedDefinition>,
        snapshot: Option<&'a Snapshot>,
    ) -> Result<Self> {
        Ok(Self {
            table,
            definition,
            shape,
            snapshot,
            manifests: manifests(table, snapshot).await?,
        })
    }

    /// The version of the head of `table`, under its current schema.
    pub async fn head(table: &'a Table, definition: &'a Definition) -> Result<Self> {
        let shape = AppliedDefinition::new(table, definition, table.metadata.current_schema())?;
        Self::new(table, definition, shape, table.metadata.current_snapshot()).await
    }

    /// The way that leads here from `base`.
    pub async fn way_from(&self, base: &PlannedVersion, machine: &Machine) -> Result<Way> {
        Way::between(&base.contents.inventory, self.table, &self.manifests, machine).await
    }

    /// The start from which the fewest rows must be read to get here. It is the first such of those
    /// `at_hand`, the snapshot's own version, some that are `near`, and that of the nearest ancestor. If
    /// none can be reused, it is empty.
    pub async fn choose_base(
        &self,
        loader: &VersionLoader,
        at_hand: Vec<Base>,
        near: &[VersionEntry],
        versions: &Versions,
    ) -> Result<Base> {
        let (site, mut best, mut held) = (loader.site(), None, Vec::new());
        let is_free = |best: &Option<(u64, Base)>| best.as_ref().is_some_and(|it| it.0 == 0);
        for base in at_hand {
            if !is_free(&best) {
                let priced = self.priced(site, Some(base)).await?;
                held.extend(priced.iter().filter_map(|it| it.1.version.root.snapshot_id()));
                best = best.into_iter().chain(priced).min_by_key(|(rows, _)| *rows);
            }
        }
        let own = self.snapshot.and_then(|snapshot| versions.entry(snapshot.snapshot_id()));
        let ancestors = if is_free(&best) { Vec::new() } else { self.ancestors(versions, &held) };
        let (nearest, firsts) =
            (ancestors.first().copied(), own.iter().chain(near).copied().collect_vec());
        for entry in firsts.iter().copied().chain(ancestors).unique().collect_vec() {
            if is_free(&best) {
                break;
            }
            let Some(other) = loader.load(entry.root).await? else { continue };
            let other = self.priced(site, Some(other)).await?;
            best = best.into_iter().chain(other).min_by_key(|(rows, _)| *rows);
            let is_sound = best.is_some() && site.damaged.borrow().is_empty();
            if !firsts.contains(&entry) || (is_sound && nearest == Some(entry)) {
                break;
            }
        }
        for entry in loader.site().state().altered_away().collect_vec() {
            if best.is_none() {
                best = self.priced(loader.site(), loader.load(entry.root).await?).await?;
            }
        }
        if let Some((_, base)) = best {
            return Ok(base);
        }
        let version = PlannedVersion::empty(self.table, self.definition)?;
        Ok(Base { version, batches: Vec::new() })
    }

    /// The versions of some ancestors, the nearest first, up to one that is `held`. The later ones only stand in
    /// for lost ones, and a whole history may be lost, so they lie ever further apart.
    fn ancestors(&self, versions: &Versions, held: &[i64]) -> Vec<VersionEntry> {
        let ids = lineage(&self.table.metadata, self.snapshot).skip(1).map(Snapshot::snapshot_id);
        let entries = ids.take_while(|id| !held.contains(id)).filter_map(|id| versions.entry(id));
        let tried =
            (1usize..=FURTHEST_BASE).zip(entries).filter(|(place, _)| place.is_power_of_two());
        tried.map(|(_, entry)| entry).collect()
    }

    /// The rows that must be read to get here from `base`, unless that is of no use.
    async fn priced(&self, site: &Site, base: Option<Base>) -> Result<Option<(u64, Base)>> {
        let Some(base) = base else { return Ok(None) };
        if !can_reuse(site, &self.shape, &base.version).await? {
            return Ok(None);
        }
        // To take back an equality delete may take all rows, and to count them would take all manifests.
        // So that is the last resort.
        let (root, inventory) = (&base.version.root, &base.version.contents.inventory);
        let is_later =
            root.snapshot.zip(self.snapshot).is_some_and(|(its, own)| is_before(own, &its));
        if is_later && inventory.loses_equalities_to(&self.manifests) {
            return Ok(Some((u64::MAX, base)));
        }
        Ok(Some((self.way_from(&base.version, &site.machine).await?.rows_to_read(), base)))
    }
}

/// The manifests of a snapshot. A table without one has none.
pub async fn manifests(table: &Table, snapshot: Option<&Snapshot>) -> Result<Vec<Manifest>> {
    let Some(snapshot) = snapshot else { return Ok(Vec::new()) };
    Ok(table.manifests(snapshot.snapshot_id()).await?)
}

/// The `outcome` of work on a snapshot, which blames an expiry if that explains a missing file.
pub async fn blaming_expiry<T>(
    site: &Site,
    snapshot_id: Option<i64>,
    outcome: Result<T>,
) -> Result<T> {
    let (Err(Error::Missing(cause)), Some(id)) = (&outcome, snapshot_id) else { return outcome };
    let cause = cause.clone();
    match Box::pin(site.refresh()).await?.table.metadata.snapshot_by_id(id) {
        Some(_) => Err(Error::Missing(cause)),
        None => Err(Error::Expired(cause)),
    }
}
