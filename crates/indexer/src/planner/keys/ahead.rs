//! Reads keys in the background, so that no upsert waits for those of a whole table.
//!
//! It does so for the schema's identifier fields, and for any key that a delete has used. A round
//! takes the turn only at its start and its end.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use lakepin_lake::{FileSums, FilesOutline, Inventory, KeyRanges, Manifest};
use roaring::RoaringBitmap;

use super::KeyIndex;
use super::keying::{Keying, TASK_ROWS};
use crate::Result;
use crate::plan::key_files::FileName;
use crate::plan::key_notes::Gone;
use crate::planner::chores::{Chores, Ended};
use crate::planner::tasks::Tasks;
use crate::work::TaskBatch;

/// A round takes up to so many times what an upsert could, so that little is lost with a planner.
const BACKLOGS_A_ROUND: u64 = 32;
/// Finding that there is nothing to do goes through all manifests.
const PAUSE: Duration = Duration::from_secs(3);

/// The round under way.
#[derive(Default)]
pub struct KeyReader {
    /// A round says whether it found work.
    chores: Chores<Arc<TaskBatch>, bool>,
    /// The files and the number of notes with which the last one found none.
    settled: Option<(FileSums, usize)>,
}

/// What has happened to the table since a round began.
pub struct ChangesSince {
    /// The digests of those of its manifests that have stayed.
    pub manifests: HashSet<u128>,
    /// The files that have gone.
    pub forgotten: Vec<FileName>,
}

impl KeyReader {
    /// Starts a round for `inventory` with `new_tasks`, if that may be needed.
    pub fn start(
        &mut self,
        keys: &Arc<KeyIndex>,
        inventory: &Inventory,
        new_tasks: impl Fn() -> Tasks,
    ) {
        let notes = keys.state.lock().notes.clone();
        let now = Some((inventory.sums(), notes.0.len()));
        if self.chores.count() > 0 || std::mem::replace(&mut self.settled, now) == now {
            return;
        }
        let (keys, inventory, tasks) = (keys.clone(), inventory.clone(), new_tasks());
        let table = tasks.site.table();
        let schema = table.metadata.current_schema();
        let mut wanted: BTreeSet<Vec<i32>> = notes.key_fields().unique().map(Vec::from).collect();
        wanted.insert(schema.identifier_field_ids().sorted().collect());
        wanted.retain(|key| {
            !key.is_empty() && key.iter().all(|it| schema.field_by_id(*it).is_some())
        });
        if wanted.is_empty() {
            return;
        }
        self.chores.start("read keys ahead", Vec::new(), tasks.batch.clone(), async move {
            for fields in wanted {
                let (kind, shape) = tasks.shape.of_keys(&table, fields)?;
                let tasks = Tasks { shape, ..tasks.clone() };
                if round(Keying { keys: &keys, kind, deletes: Vec::new(), tasks }, &inventory)
                    .await?
                {
                    return Ok(true);
                }
            }
            tokio::time::sleep(PAUSE).await;
            Ok(false)
        });
    }

    /// The end of the round, or `None` if none is under way.
    pub async fn next(&mut self) -> Option<Result<Ended<Arc<TaskBatch>, bool>>> {
        self.chores.next().await
    }

    /// The batch to publish a round's runs with.
    pub fn adopt(&mut self, ended: Ended<Arc<TaskBatch>, bool>) -> Option<Arc<TaskBatch>> {
        self.settled.take_if(|_| ended.made != Some(false));
        ended.made?.then_some(ended.plan)
    }
}

/// Brings the oldest manifests' files into runs, if more lack one than an upsert should wait for.
async fn round(keying: Keying<'_>, inventory: &Inventory) -> Result<bool> {
    let Keying { keys, kind, tasks, .. } = &keying;
    let (site, mut backlogs) = (&tasks.site, 0.0);
    // Tasks are cut by rows.
    let guessed = keying.unkeyed(inventory, FilesOutline::is_guessed);
    keying.note_bounds(guessed.into_iter().map(|(manifest, _)| manifest).collect()).await?;
    let mut manifests = keying.unkeyed(inventory, |_| true);
    manifests.retain(|(_, extent)| {
        let is_taken = backlogs < BACKLOGS_A_ROUND as f64;
        backlogs += keying.backlogs_in(extent);
        is_taken
    });
    if backlogs <= 1.0 {
        return Ok(false);
    }
    let turn = keys.take_turn(site).await?;
    let digests = manifests.iter().map(|it| Manifest::digest(it.0)).collect();
    keys.state.lock().round = Some(ChangesSince { manifests: digests, forgotten: Vec::new() });
    // Smaller than an upsert's, which must not find its own tasks offered as unhurried.
    let lots = keying.lots(&manifests, TASK_ROWS, &KeyRanges::ANY);
    drop(turn);
    let runs = keying.read(lots).await.inspect_err(|_| keys.state.lock().round = None)?;

    let _turn = keys.take_turn(site).await?;
    let forgotten = keys.state.lock().round.as_ref().map(|round| round.forgotten.clone());
    let (forgotten, mut gone) =
        (forgotten.into_iter().flatten().sorted().collect_vec(), Vec::new());
    for run in &runs {
        gone.push(Gone::of(&run.files.named(site, &forgotten, &RoaringBitmap::new()).await?));
    }
    let mut state = keys.state.lock();
    let Some(round) = state.round.take() else { return Ok(true) };
    runs.iter().zip(gone).for_each(|(run, gone)| state.notes.set_gone(run.id(), gone));
    state.runs.extend(runs);
    for (manifest, _) in manifests.iter().filter(|it| round.manifests.contains(&it.0.digest())) {
        state.notes.set_unkeyed(kind, manifest, RoaringBitmap::new(), FilesOutline::default());
    }
    Ok(true)
}
