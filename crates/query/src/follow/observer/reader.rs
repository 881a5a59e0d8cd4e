//! A node's own reads of a table and of its index's state.

use std::sync::Arc;
use std::time::Duration;

use iceberg::spec::MAIN_BRANCH;
use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_lake::{Catalog, Confines, Error as LakeError, Snapshot, TableName};
use lakepin_version::{ColumnsDigest, Follower, Index, IndexStore, Progress};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::api::{ErrorCode, SnapshotName, TagStatus};
use crate::failure::{Failure, Result};
use crate::follow::knowledge::heads::{Head, Heads, Indexed, Sighting};
use crate::follow::knowledge::observation::{Facts, Observation};
use crate::follow::knowledge::rollbacks::{Place, Rollbacks};
use crate::follow::knowledge::source::KnowledgeSource;
use crate::follow::links::Links;

/// Queries that need a new read share one, and reads begin at least this far apart.
const READ_SPACING: Duration = Duration::from_millis(40);
/// So far apart begin those that follow one that failed or was given up.
const RETRY_SPACING: Duration = Duration::from_millis(200);
/// On a catalog with a quota, a table that has not changed for this long is read only every
/// [`IDLE_READ_EVERY`]. A new version shows in the index's state all the same.
const IDLE_AFTER: Duration = Duration::from_secs(3);
const IDLE_READ_EVERY: Duration = Duration::from_secs(10);
/// An index that has been up to date and unchanged for this long gets no version before the next
/// commit, but for upkeep. While nobody uses it, its state is read only every [`IDLE_STATE_EVERY`].
const SETTLED_AFTER: Duration = Duration::from_secs(10);
const IDLE_STATE_EVERY: Duration = Duration::from_secs(50);
/// No command shows in a table that gets no commits from lakepin, so its state is read this often.
const UNCOMMITTED_STATE_EVERY: Duration = Duration::from_secs(3);
const GUARD_CHECK_EVERY: Duration = Duration::from_secs(10);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(10);
/// After so many refusals the right to the table counts as withdrawn. One may be a mistake.
const DENIALS: u32 = 3;
const LISTED_TAGS: usize = 100;
const LISTED_SNAPSHOTS: usize = 20;

pub struct CatalogReader {
    pub table: lakepin_lake::Table,
    pub store: IndexStore,
    pub follower: Follower,
    pub source: Arc<KnowledgeSource>,
    /// What the planner last reported, while the index is well behind.
    pub progress: Option<Progress>,
    has_quota: bool,
    /// When the last good reads of the table and of the state began.
    pub table_read_at: Instant,
    pub state_read_at: Instant,
    /// When the state was last read, or its read waived.
    pub state_known_at: Instant,
    is_caught_up: bool,
    guard_checked_at: Instant,
    /// What that check has found to keep new indexers from the table.
    missing_choice: Option<String>,
    /// When the last read of the table began, and why it failed.
    tried_at: Instant,
    failure: Option<Failure>,
    /// How many reads in a row the catalog has refused.
    denials: u32,
    changed_at: Instant,
    pub heads: Arc<Mutex<Heads>>,
    pub rollbacks: Arc<Mutex<Rollbacks>>,
    /// The skipped snapshots that the indexers were lately asked for, and when.
    asked_for: Vec<(i64, Instant)>,
}

impl CatalogReader {
    pub async fn open(links: &Links, name: &TableName) -> Result<(Self, Observation)> {
        let (catalog, began) = (&links.catalog, Instant::now());
        let follower = follower_of(catalog, name).await?;
        follower.latest().require_a_lasting_guard().await.map_err(failure_of)?;
        let missing_choice = follower.latest().missing_choice().await.map_err(failure_of)?;
        let Index { table, store, .. } = follower.latest();
        let mut reader = Self {
            table,
            store,
            follower,
            source: KnowledgeSource::new(links.addresses.clone(), catalog.fingerprint()).into(),
            progress: None,
            has_quota: catalog.has_quota(),
            table_read_at: began,
            state_read_at: began,
            state_known_at: began,
            is_caught_up: false,
            guard_checked_at: began,
            missing_choice,
            tried_at: began,
            failure: None,
            denials: 0,
            changed_at: began,
            heads: Arc::default(),
            rollbacks: Arc::default(),
            asked_for: Vec::new(),
        };
        let observation = reader.observation();
        Ok((reader, observation))
    }

    /// Whether the table has been read recently enough, for one that does not change.
    pub fn is_resting(&self) -> bool {
        self.has_quota
            && self.table_read_at - self.changed_at > IDLE_AFTER
            && self.table_read_at.elapsed() < IDLE_READ_EVERY
    }

    /// Whether the indexers have had nothing to publish for a while.
    pub fn is_settled(&self) -> bool {
        self.is_caught_up && self.changed_at.elapsed() > SETTLED_AFTER
    }

    /// Lets the state of a settled index count as read, unless its read is due.
    pub fn waive_state_read(&mut self) -> Option<Observation> {
        let shows_commands = self.follower.latest().gets_commits();
        let rest = if shows_commands { IDLE_STATE_EVERY } else { UNCOMMITTED_STATE_EVERY };
        (self.is_settled() && self.state_read_at.elapsed() < rest).then(|| {
            self.state_known_at = Instant::now();
            self.observation()
        })
    }

    /// Why the last read failed, if it began after `since`.
    pub fn failure_since(&self, since: Instant) -> Option<Failure> {
        self.failure.clone().filter(|_| self.tried_at >= since)
    }

    /// It also looks for a rollback of the snapshots that are `in_use`.
    pub async fn read_table(&mut self, in_use: Vec<i64>) -> Result<Observation> {
        let spacing = if self.tried_at > self.table_read_at { RETRY_SPACING } else { READ_SPACING };
        sleep_until(self.tried_at.max(self.table_read_at) + spacing).await;
        let began = Instant::now();
        (self.tried_at, self.failure) = (began, None);
        metrics::counter!("lakepin_catalog_reads_total").increment(1);
        let read = self.refresh_table().await;
        let is_denied = matches!(read, Err(lakepin_version::Error::Lake(LakeError::Denied(_))));
        self.denials = if is_denied { self.denials + 1 } else { 0 };
        let read = read.map_err(|error| match self.denials < DENIALS {
            true => failure_of(error),
            false => ErrorCode::Forbidden.because(error).into(),
        });
        let is_shown = self.follower.was_shown_since(began);
        let unshown = || {
            let cause = "the catalog has gone back to a state of the table from before its index";
            Failure::from(ErrorCode::CatalogUnavailable.because(cause))
        };
        let read = read.and_then(|has_changed| is_shown.then_some(has_changed).ok_or_else(unshown));
        if read.inspect_err(|failure| self.failure = Some(failure.clone()))? {
            self.changed_at = began;
        }
        self.table_read_at = began;
        self.rollbacks.lock().note(&self.follower.latest(), false, in_use);
        Ok(self.observation())
    }

    async fn refresh_table(&mut self) -> lakepin_version::Result<bool> {
        let has_changed = self.follower.refresh_table().await?;
        if self.guard_checked_at.elapsed() > GUARD_CHECK_EVERY {
            self.follower.latest().require_a_lasting_guard().await?;
            self.missing_choice = self.follower.latest().missing_choice().await?;
            self.guard_checked_at = Instant::now();
        }
        Ok(has_changed)
    }

    /// Notes a read of the state that `began` then. One that finds a change also reads the table.
    pub fn note_state_read(&mut self, began: Instant, has_changed: bool) -> Observation {
        self.state_read_at = self.state_read_at.max(began);
        self.state_known_at = self.state_known_at.max(began);
        if has_changed && self.follower.was_shown_since(began) {
            (self.table_read_at, self.changed_at) = (self.table_read_at.max(began), began);
        }
        self.observation()
    }

    /// Whether to ask the indexers for the version of a snapshot. They build the head's unasked.
    pub fn is_time_to_ask_for(&mut self, snapshot_id: i64) -> bool {
        self.asked_for.retain(|(_, at)| at.elapsed() < ASK_AGAIN_AFTER);
        let is_time = self.table.metadata.current_snapshot_id() != Some(snapshot_id)
            && self.asked_for.iter().all(|(asked, _)| *asked != snapshot_id);
        self.asked_for.extend(is_time.then(|| (snapshot_id, Instant::now())));
        is_time
    }

    fn observation(&mut self) -> Observation {
        let index = self.follower.latest();
        self.is_caught_up = index.state.is_caught_up(&index.table) && index.pending().is_none();
        let (current, last_sequence_number) = (index.current(), index.last_sequence_number());
        let has_changed = index.table.metadata_location != self.table.metadata_location;
        self.rollbacks.lock().note(
            &index,
            has_changed,
            current.and_then(|entry| entry.snapshot_id),
        );
        let sequence_number = current.and_then(|it| index.sequence_number_of(it.snapshot_id?));
        let Index { table, registration, state, .. } = index;
        let metadata = &table.metadata;
        let earlier = metadata.metadata_log().iter().rev().map(|it| it.metadata_file.as_str());
        // Some catalogs spell a file's folder in two ways.
        let id_of = |file: &str| ObjectId::derived(file.rsplit('/').next());
        let metadata_file = id_of(&table.metadata_location);
        let lineage = [metadata_file].into_iter().chain(earlier.map(id_of));
        self.source.note_own_read(lineage, self.table_read_at);
        let head = Head {
            snapshot_id: metadata.current_snapshot_id(),
            schema_id: metadata.current_schema_id(),
            columns: ColumnsDigest::current(&table),
        };
        let sighting = Sighting { head, last_sequence_number, metadata_file };
        self.heads.lock().note(sighting, self.table_read_at);
        let indexed = current.map(|entry| Indexed {
            head: Head {
                snapshot_id: entry.snapshot_id,
                schema_id: entry.schema_id,
                columns: entry.columns.or(head.columns),
            },
            sequence_number,
        });
        let proof = indexed.and_then(|indexed| self.heads.lock().proof(indexed));
        let name_of = |snapshot: &Snapshot| {
            let schema_id = snapshot.schema_id().unwrap_or(head.schema_id);
            let (id, at_ms) = (snapshot.snapshot_id(), snapshot.timestamp_ms());
            SnapshotName::new(id, snapshot.sequence_number(), schema_id, at_ms)
        };
        let snapshots = metadata.line_from(head.snapshot_id).take(LISTED_SNAPSHOTS);
        let is_covered = registration.latest().covers(metadata);
        let before_index = snapshots.clone().skip(1).filter(|it| !is_covered(it));
        let before_index = before_index.map(|it| it.snapshot_id()).collect();
        drop(is_covered);
        let ours = lakepin_version::tags(&table);
        let is_ours = |name: &String| ours.iter().any(|tag| tag.name == *name);
        let refs = table.refs.iter().filter(|(name, _)| *name != MAIN_BRANCH && !is_ours(name));
        let tags = refs
            .filter_map(|(name, found)| Some((name, metadata.snapshot_by_id(found.snapshot_id)?)))
            .k_largest_by_key(LISTED_TAGS, |(name, snapshot)| (snapshot.timestamp_ms(), *name))
            .map(|(name, snapshot)| TagStatus { name: name.clone(), snapshot: name_of(snapshot) });
        let ids_in = |place| self.rollbacks.lock().ids_in(&[place]);
        let facts = Facts {
            identity: ObjectId::derived((metadata.uuid(), &registration.location)),
            metadata_file,
            last_commit_ms: metadata
                .last_snapshot_ms()
                .into_iter()
                .fold(metadata.last_updated_ms(), i64::max),
            generation: state.generation,
            folders_digest: registration.notes.folders_digest(),
            root: current.map(|entry| entry.root),
            indexed,
            head,
            snapshots: snapshots.map(name_of).collect(),
            before_index,
            abandoned: ids_in(Place::Abandoned),
            standing: ids_in(Place::OnMain),
            tags: tags.collect(),
            indexer_error: state.error.map(|error| Confines::for_readers(error.message)),
            missing_choice: self.missing_choice.clone(),
            progress: self.progress,
        };
        self.table = table;
        let read_at = match self.is_resting() {
            true => self.state_known_at,
            false => self.state_known_at.min(self.table_read_at),
        };
        Observation { facts, read_at, table_read_at: self.table_read_at, proof, claimed_at: None }
    }
}

/// Follows the table `name` under the bound name, if the catalog shows that to be its own spelling.
async fn follower_of(catalog: &Catalog, name: &TableName) -> Result<Follower> {
    let follower = Follower::open(catalog, name).await.map_err(failure_of)?;
    let Index { table, registration, .. } = follower.latest();
    match &registration.binding.name {
        Some(bound)
            if *bound != table.name
                && bound.resembles(&table.name)
                && catalog.listed_name(&table.name).await == *bound =>
        {
            Follower::open(catalog, bound).await.map_err(failure_of)
        }
        _ => Ok(follower),
    }
}

/// The table's metadata and the index's state count as the catalog, although a store holds them.
pub fn failure_of(error: lakepin_version::Error) -> Failure {
    use lakepin_lake::Error::{NoSuchTable, Restricted};
    use lakepin_version::Error::{Lake, NotIndexed, Undecided};
    Failure::from(match error {
        NotIndexed(_) | Lake(NoSuchTable(_)) => ErrorCode::NotFound.because(error),
        Lake(Restricted(_)) => ErrorCode::Forbidden.because(error),
        Undecided(_) => ErrorCode::IndexBehind.because(error),
        _ => ErrorCode::CatalogUnavailable.because(error),
    })
}
