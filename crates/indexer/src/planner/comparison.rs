//! Has tasks find how a snapshot differs from a version, however many files that concerns.
//!
//! They sort what the manifests list into runs like the ledger's, and compare those shard by shard.
//! The differences stay in the store, from where the planner takes a step at a time.

use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::{ObjectWriter, Reads, from_bytes};
use lakepin_lake::{Delete, Diff, FileSums, Inventory, Item, Manifest};
use lakepin_version::LedgerRun;

use super::PARALLEL_READS;
use super::tasks::Tasks;
use crate::Result;
use crate::jobs::{Compare, Compared, Difference, Doubts, Job, List, Listed, Overlap};
use crate::key_run::shard_of;
use crate::ledger_run::{SHARD_RECORDS, Shard, shards_for};
use crate::plan::contents::Contents;
use crate::plan::sizes::groups;
use crate::site::Site;

/// A task reads at most this many manifests.
const TASK_MANIFESTS: u64 = 256;
/// A step's size is estimated from about this many of its differences.
const SAMPLED_A_STEP: u64 = 2048;

/// How a snapshot differs from a version.
pub struct Comparison {
    /// The change of manifests and wide delete files, and the inventory that has only that.
    pub start: (Diff, Inventory),
    /// The new equality deletes.
    pub equalities: Vec<Arc<Delete>>,
    /// Over the snapshot's data files, by its manifests.
    pub sums: FileSums,
    /// The turns that each step takes.
    pub steps: Vec<RangeInclusive<u128>>,
    /// The rows of the new files.
    pub added_rows: u64,
    parts: Vec<Compared>,
}

/// What the manifests list that only one side has.
struct Sides<'a> {
    /// None if the version's cannot tell. The new side then has all manifests.
    gone: Option<(Vec<&'a Manifest>, Listed)>,
    new: (Vec<&'a Manifest>, Listed),
}

impl Comparison {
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
                    Item::Manifest(one.clone(), Arc::clone(outline))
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
        gone_items.extend(gone_wide.iter().cloned().map(Item::Delete));
        new_items.extend(new_wide.iter().cloned().map(Item::Delete));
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
        let doubts = Doubts {
            gone: inventory.is_whole().then(|| reaching(gone_wide)),
            new: reaching(positions),
        };
        let parts = match is_same && !doubts.are_any() {
            true => Vec::new(),
            false => compare(contents, gone.map(|it| it.1.runs), new.runs, doubts, tasks).await?,
        };
        let steps = steps(&parts, tasks.planner.site.machine.files_at_once());
        let added_rows = parts.iter().map(|part| part.added_rows).sum();
        Ok(Self { start, equalities, sums, steps, added_rows, parts })
    }

    /// The differences that have any of these `turns`.
    pub async fn read(&self, site: &Site, turns: &RangeInclusive<u128>) -> Result<Vec<Difference>> {
        let read = |&Compared { object, .. }| {
            site.read(object, move |reads: &Reads| {
                let entries = reads.header::<Shard>(object)?.within(reads, object.id, turns)?;
                entries.iter().map(|(_, bytes)| from_bytes(bytes)).collect()
            })
        };
        let reads = self.parts.iter().map(read).collect_vec();
        stream::iter(reads).buffer_unordered(PARALLEL_READS).try_concat().await
    }
}

impl<'a> Sides<'a> {
    async fn read(inventory: &'a Inventory, listed: &'a [Manifest], tasks: &Tasks) -> Result<Self> {
        let list = |may_be_gone| List { keeps_entries: true, may_be_gone, ..List::default() };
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
        let all = sorted(listed.iter().collect());
        let listed = tasks.list_in_tasks(&all, list(false)).await?.expect("none may be gone");
        Ok(Self { gone: None, new: (all, listed) })
    }
}

impl Tasks {
    /// The outlines of `manifests`, with the bounds of some `fields`.
    pub async fn outline(&self, manifests: &[&Manifest], fields: &[i32]) -> Result<Listed> {
        let list = List { fields: fields.to_vec(), ..List::default() };
        Ok(self.list_in_tasks(manifests, list).await?.expect("none may be gone"))
    }

    /// Has `manifests` gone through by tasks like this `list`.
    async fn list_in_tasks(&self, manifests: &[&Manifest], list: List) -> Result<Option<Listed>> {
        let most_files = self.planner.site.machine.files_at_once().min(SHARD_RECORDS);
        let cost = |one: &&Manifest| one.files_at_a_guess().max(most_files / TASK_MANIFESTS);
        let job = |some: Vec<&Manifest>| {
            Job::List(List { manifests: some.into_iter().cloned().collect(), ..list.clone() })
        };
        let jobs = groups(manifests, cost, most_files).map(job).collect_vec();
        let parts = self.run_all::<Option<Listed>>(jobs).await?;
        Ok(parts.into_iter().fold_options(Listed::default(), Listed::append))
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
    let stride = stride(tasks.planner.site.machine.files_at_once());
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

/// Ranges of turns that each have about `most_files` of the differences in `parts`.
fn steps(parts: &[Compared], most_files: u64) -> Vec<RangeInclusive<u128>> {
    let sample = parts.iter().flat_map(|part| &part.sample).copied().sorted_unstable();
    let starts = sample.step_by(most_files as usize / stride(most_files)).dedup().collect_vec();
    let ends = starts.iter().skip(1).map(|next| next - 1).chain([u128::MAX]);
    starts.iter().zip(ends).map(|(start, end)| *start..=end).collect()
}

fn sorted(mut manifests: Vec<&Manifest>) -> Vec<&Manifest> {
    manifests.sort_by_key(|manifest| manifest.order());
    manifests
}

fn items(manifests: &[&Manifest], listed: &Listed) -> Vec<Item> {
    let outlines = manifests.iter().zip(&listed.outlines);
    outlines
        .map(|(one, (outline, _))| Item::Manifest(Manifest::clone(one), outline.clone()))
        .collect()
}

fn without(deletes: &[Arc<Delete>], others: &[Arc<Delete>]) -> Vec<Arc<Delete>> {
    let mut seen: HashSet<u128> = others.iter().map(|delete| delete.digest()).collect();
    deletes.iter().filter(|delete| seen.insert(delete.digest())).cloned().collect()
}
