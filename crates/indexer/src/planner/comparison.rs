//! Has tasks find how a snapshot differs from a version, however many files that concerns.
//!
//! They sort what the manifests list into runs like the ledger's, and compare those shard by shard.
//! The differences stay in the store, from where the planner takes a step at a time.

use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use itertools::Itertools;
use lakepin_blocks::{ObjectRef, ObjectWriter};
use lakepin_lake::{Delete, Diff, FileSums, Inventory, InventoryItem, Manifest};
use lakepin_version::LedgerRun;

use super::tasks::Tasks;
use crate::Result;
use crate::jobs::{
    Compare, Compared, Difference, Doubts, Job, ListManifests, ListedFiles, Overlap,
};
use crate::key_run::shard_of;
use crate::ledger_run::{SHARD_RECORDS, shards_for};
use crate::plan::contents::Contents;
use crate::plan::sizes::{SEGMENT_FILES, groups};

/// A task reads at most this many manifests.
const TASK_MANIFESTS: u64 = 256;
/// A step's size is estimated from about this many of its differences.
const SAMPLED_A_STEP: u64 = 2048;
/// Files that go are not matched with the new ones if they have this many times their rows.
const UNMATCHED_FACTOR: u64 = 16;

/// How a snapshot differs from a version.
pub struct SnapshotDifference {
    /// The change of manifests and wide delete files, and the inventory that has only that.
    pub start: (Diff, Inventory),
    /// The new equality deletes.
    pub equalities: Vec<Arc<Delete>>,
    /// Over the snapshot's data files, by its manifests.
    pub sums: FileSums,
    /// The turns that each task takes which removes files.
    pub burials: Vec<RangeInclusive<u128>>,
    /// About how many files those are.
    pub files_a_burial: u64,
    /// The turns that each step takes after that.
    pub steps: Vec<RangeInclusive<u128>>,
    /// The rows of the new files.
    pub added_rows: u64,
    /// The stored differences.
    pub parts: Vec<ObjectRef>,
}

/// What the manifests list that only one side has.
struct Sides<'a> {
    /// None if the version's cannot tell. The new side then has all manifests.
    gone: Option<(Vec<&'a Manifest>, ListedFiles)>,
    new: (Vec<&'a Manifest>, ListedFiles),
}

impl SnapshotDifference {
    /// Compares `contents`, whose records are all in runs, with the snapshot that has `manifests`.
    pub async fn new(contents: &Contents, manifests: &[Manifest], tasks: &Tasks) -> Result<Self> {
        let inventory = &contents.inventory;
        let Sides { gone, new: (new_manifests, new) } =
            Sides::read(inventory, manifests, tasks).await?;
        let mut sums = if gone.is_some() { inventory.sums() } else { FileSums::default() };
        gone.iter().flat_map(|(_, gone)| &gone.outlines).for_each(|(_, less)| sums -= *less);
        new.outlines.iter().for_each(|(_, more)| sums += *more);
        let (mut gone_items, gone_wide) = match &gone {
            Some((manifests, listed)) => (items(manifests, listed), listed.wide.clone()),
            None => {
                let item = |(one, outline): (&Manifest, &Arc<_>)| {
                    InventoryItem::Manifest(one.clone(), Arc::clone(outline))
                };
                (
                    inventory.manifests().map(item).collect(),
                    inventory.wide_deletes().cloned().collect(),
                )
            }
        };
        let (gone_wide, new_wide) =
            (without(&gone_wide, &new.wide), without(&new.wide, &gone_wide));
        let mut new_items = items(&new_manifests, &new);
        gone_items.extend(gone_wide.iter().cloned().map(InventoryItem::Delete));
        new_items.extend(new_wide.iter().cloned().map(InventoryItem::Delete));
        let start = inventory.with_items(gone_items, new_items);

        // Manifests that were only merged or split list nothing else.
        let is_same =
            gone.is_some() && start.1.is_whole() && inventory.distrusted().next().is_none();
        let (equalities, positions) =
            new_wide.into_iter().partition(|it| it.key_fields().is_some());
        let reaching = |mut deletes: Vec<Arc<Delete>>| {
            deletes.retain(|one| start.1.manifests().any(|(_, it)| it.data.may_lose_rows_to(one)));
            deletes
        };
        let knows_gone =
            gone.is_some() || inventory.is_whole() && !inventory.loses_equalities_to(manifests);
        let doubts =
            Doubts { gone: knows_gone.then(|| reaching(gone_wide)), new: reaching(positions) };
        let parts = match is_same && !doubts.are_any() {
            true => Vec::new(),
            false => compare(contents, gone.map(|it| it.1.runs), new.runs, doubts, tasks).await?,
        };
        let at_once = tasks.site.machine.files_at_once();
        let (files_a_burial, [burials, steps]) = (at_once.min(SEGMENT_FILES), cut(&parts, at_once));
        let added_rows = parts.iter().map(|part| part.added_rows).sum();
        let parts = parts.iter().map(|part| part.object).collect();
        Ok(Self { start, equalities, sums, burials, files_a_burial, steps, added_rows, parts })
    }
}

impl<'a> Sides<'a> {
    async fn read(inventory: &'a Inventory, listed: &'a [Manifest], tasks: &Tasks) -> Result<Self> {
        let list = |may_be_gone| ListManifests {
            keeps_entries: true,
            may_be_gone,
            ..ListManifests::default()
        };
        if let Some(differing) = inventory.differing(listed) {
            let (gone, new) = (sorted(differing.gone), sorted(differing.new));
            let sides = tokio::try_join!(
                tasks.list_in_tasks(&gone, list(true)),
                tasks.list_in_tasks(&new, list(false))
            )?;
            let known: HashMap<_, _> = inventory.manifests().collect();
            if let (Some(gone_listed), Some(new_listed)) = sides
                && gone
                    .iter()
                    .zip(&gone_listed.outlines)
                    .all(|(one, now)| known[one].digest == now.0.digest)
            {
                return Ok(Self { gone: Some((gone, gone_listed)), new: (new, new_listed) });
            }
        }
        // The equality deletes of the manifests that it knows have been applied.
        let lacking: HashSet<_> = inventory.lacking(listed).into_iter().collect();
        let is_new = |one: &&Manifest| lacking.contains(one) || !inventory.is_whole();
        let (new, known): (Vec<_>, Vec<_>) =
            sorted(listed.iter().collect()).into_iter().partition(is_new);
        let sides = tokio::try_join!(
            tasks.list_in_tasks(&known, ListManifests { skips_equalities: true, ..list(false) }),
            tasks.list_in_tasks(&new, list(false))
        )?;
        let (of_known, of_new) = sides.0.zip(sides.1).expect("none may be gone");
        Ok(Self { gone: None, new: ([known, new].concat(), of_known.append(of_new)) })
    }
}

impl Tasks {
    /// The outlines of `manifests`, with the bounds of some `fields`.
    pub async fn outline(&self, manifests: &[&Manifest], fields: &[i32]) -> Result<ListedFiles> {
        let list = ListManifests { fields: fields.to_vec(), ..ListManifests::default() };
        Ok(self.list_in_tasks(manifests, list).await?.expect("none may be gone"))
    }

    /// Has `manifests` gone through by tasks like this `list`.
    async fn list_in_tasks(
        &self,
        manifests: &[&Manifest],
        list: ListManifests,
    ) -> Result<Option<ListedFiles>> {
        let most_files = self.site.machine.files_at_once().min(SHARD_RECORDS);
        let cost = |one: &&Manifest| one.files_at_a_guess().max(most_files / TASK_MANIFESTS);
        let job = |some: Vec<&Manifest>| {
            Job::List(ListManifests {
                manifests: some.into_iter().cloned().collect(),
                ..list.clone()
            })
        };
        let jobs = groups(manifests, cost, most_files).map(job).collect_vec();
        let parts = self.run_all::<Option<ListedFiles>>(jobs).await?;
        Ok(parts.into_iter().fold_options(ListedFiles::default(), ListedFiles::append))
    }
}

async fn compare(
    contents: &Contents,
    gone: Option<Vec<LedgerRun>>,
    new: Vec<LedgerRun>,
    doubts: Doubts,
    tasks: &Tasks,
) -> Result<Vec<Compared>> {
    let is_gone_known = gone.is_some();
    let join = |runs| tasks.join_runs(runs, Overlap::Lists);
    let ((gone, _), (new, _)) = tokio::try_join!(join(gone.unwrap_or_default()), join(new))?;
    let stored = doubts.are_any().then(|| ObjectWriter::default().finish(&doubts));
    let (doubts, ledger) = (stored.as_ref().map(|it| it.0), contents.files().runs().to_vec());
    tasks.batch.put(Vec::from_iter(stored)).await?;
    let scanned = ledger.iter().filter(|_| !is_gone_known || doubts.is_some());
    let distrusted = contents.inventory.distrusted();
    let records = gone.iter().chain(&new).chain(scanned).map(|run| run.records).sum::<u64>();
    let shards = shards_for(records + contents.inventory.distrusted().count() as u64);
    let mut distrusted = distrusted.into_group_map_by(|key| shard_of(*key, shards));
    let stride = stride(tasks.site.machine.files_at_once());
    let job = |shard| {
        let (ledger, gone, new) =
            (ledger.clone(), is_gone_known.then(|| gone.clone()), new.clone());
        let distrusted = distrusted.remove(&shard).into_iter().flatten().collect();
        Job::Compare(Compare { ledger, gone, new, doubts, distrusted, stride, shard, shards })
    };
    let parts = tasks.run_all::<Option<Compared>>((0..shards).map(job).collect_vec()).await?;
    Ok(parts.into_iter().flatten().collect())
}

fn stride(most_files: u64) -> usize {
    most_files.div_ceil(SAMPLED_A_STEP) as usize
}

/// The turns of each burial, and of each step of about `most_files`. Only within one step can rows
/// move from the files that go to the new ones.
fn cut(parts: &[Compared], most_files: u64) -> [Vec<RangeInclusive<u128>>; 2] {
    let ranges = |sample: &[u128], files: u64, last| {
        let starts = sample.iter().step_by((files as usize / stride(most_files)).max(1)).dedup();
        let ends = starts.clone().skip(1).map(|next| next - 1).chain([last]);
        starts.zip(ends).map(|(start, end)| *start..=end).collect_vec()
    };
    let sample =
        parts.iter().flat_map(|part| &part.sample).copied().sorted_unstable().collect_vec();
    let rows = |of: fn(&Compared) -> u64| parts.iter().map(of).sum::<u64>();
    let all = ranges(&sample, most_files, u128::MAX);
    if all.len() == 1 && rows(|it| it.gone_rows) < UNMATCHED_FACTOR * rows(|it| it.added_rows) {
        return [Vec::new(), all];
    }
    let last_gone = Difference::FIRST_OF_THE_OTHERS - 1;
    let (gone, others) = sample.split_at(sample.partition_point(|turn| *turn <= last_gone));
    [ranges(gone, most_files.min(SEGMENT_FILES), last_gone), ranges(others, most_files, u128::MAX)]
}

fn sorted(mut manifests: Vec<&Manifest>) -> Vec<&Manifest> {
    manifests.sort_by_key(|manifest| manifest.order());
    manifests
}

fn items(manifests: &[&Manifest], listed: &ListedFiles) -> Vec<InventoryItem> {
    let outlines = manifests.iter().zip(&listed.outlines);
    outlines
        .map(|(one, (outline, _))| InventoryItem::Manifest(Manifest::clone(one), outline.clone()))
        .collect()
}

fn without(deletes: &[Arc<Delete>], others: &[Arc<Delete>]) -> Vec<Arc<Delete>> {
    let mut seen: HashSet<u128> = others.iter().map(|delete| delete.digest()).collect();
    deletes.iter().filter(|delete| seen.insert(delete.digest())).cloned().collect()
}
