//! What a catalog read says about a table, and how that travels between nodes with different clocks.

use std::mem::swap;
use std::time::Duration;

use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_version::Progress;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::heads::{Head, Heads, Indexed, Proof, Sighting};
use super::source::{Described, KnowledgeSource};
use crate::api::{SnapshotName, TagStatus};

/// The facts of one catalog read.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Facts {
    /// Differs for a table or an index that was dropped and made again.
    pub identity: ObjectId,
    /// Stands for the table's metadata file.
    pub metadata_file: ObjectId,
    /// When the table last changed, by its writers' clocks.
    pub last_commit_ms: i64,
    /// Rises with each version.
    pub generation: u64,
    /// Stands for the folders that the index may read.
    pub folders_digest: u64,
    /// The newest version's root.
    pub root: Option<ObjectRef>,
    /// What that version is of.
    pub indexed: Option<Indexed>,
    /// The table's head.
    pub head: Head,
    /// The newest snapshots of `main`.
    pub snapshots: Vec<SnapshotName>,
    /// Those of them that are older than the index.
    pub before_index: Vec<i64>,
    /// Those of the latest versions' snapshots that a rollback has abandoned.
    pub abandoned: Vec<i64>,
    /// Those that `main` has, however far back.
    pub standing: Vec<i64>,
    /// The users' newest tags and branches.
    pub tags: Vec<TagStatus>,
    /// Why the indexer cannot go on.
    pub indexer_error: Option<String>,
    /// Why new indexers leave the table alone, if the operator has yet to choose.
    pub missing_choice: Option<String>,
    /// How far the indexers have come, while the newest version is well behind the head.
    pub progress: Option<Progress>,
}

impl Facts {
    fn swap_table(&mut self, other: &mut Self) {
        swap(&mut self.metadata_file, &mut other.metadata_file);
        swap(&mut self.last_commit_ms, &mut other.last_commit_ms);
        swap(&mut self.head, &mut other.head);
        swap(&mut self.snapshots, &mut other.snapshots);
        swap(&mut self.before_index, &mut other.before_index);
        swap(&mut self.abandoned, &mut other.abandoned);
        swap(&mut self.standing, &mut other.standing);
        swap(&mut self.tags, &mut other.tags);
    }

    /// Whether the newest version is of the head.
    pub fn is_up_to_date(&self) -> bool {
        self.indexed.is_some_and(|indexed| indexed.head == self.head)
    }

    /// Whether snapshot `id` is known to be on `main`.
    pub fn is_on_main(&self, id: i64) -> bool {
        self.standing.contains(&id) || self.snapshots.iter().any(|snapshot| snapshot.id.0 == id)
    }

    /// Whether a rollback has abandoned the newest version's snapshot.
    pub fn is_rolled_back(&self) -> bool {
        let id = self.indexed.and_then(|indexed| indexed.head.snapshot_id);
        id.is_some_and(|id| self.abandoned.contains(&id))
    }
}

/// Facts, and when they held, on this node's clock.
#[derive(Debug, Clone)]
pub struct Observation {
    pub facts: Facts,
    /// The reads of the table and of the index's state began no earlier. An idle table whose read
    /// is not due counts as read.
    pub read_at: Instant,
    /// When the read of the table alone began.
    pub table_read_at: Instant,
    /// The latest time at or after which the newest version's snapshot was the head. It is never later
    /// than this node's own last read.
    pub proof: Option<Proof>,
    /// The latest such time that a peer has claimed. It makes nothing fresh.
    pub claimed_at: Option<Instant>,
}

/// An observation for a peer. Its times are ages, in microseconds, at the moment that the peer's call arrived.
#[derive(Debug, Serialize, Deserialize)]
pub struct SharedObservation {
    pub source: Described,
    facts: Facts,
    read_age_us: i64,
    table_read_age_us: i64,
    proof_with_age_us: Option<(Sighting, i64)>,
}

impl Observation {
    /// Reports to a call that arrived at `asked_at`.
    pub fn report(self, asked_at: Instant, source: Described) -> SharedObservation {
        let age =
            |at: Instant| (asked_at - at).as_micros() as i64 - (at - asked_at).as_micros() as i64;
        SharedObservation {
            source,
            facts: self.facts,
            read_age_us: age(self.read_at),
            table_read_age_us: age(self.table_read_at),
            proof_with_age_us: self.proof.map(|(sighting, at)| (sighting, age(at))),
        }
    }

    /// The newest version's snapshot was the head at or after this.
    pub fn proved_at(&self) -> Option<Instant> {
        self.proof.map(|(_, at)| at)
    }

    /// The newest version's snapshot.
    pub fn snapshot_id(&self) -> Option<i64> {
        self.facts.indexed?.head.snapshot_id
    }

    /// Whether the proof is a read that showed that very snapshot as the head.
    pub fn is_sighted(&self) -> bool {
        self.proof.zip(self.facts.indexed).is_some_and(|((seen, _), it)| seen.head == it.head)
    }

    /// Takes a better proof from this node's `own` reads, whose state may be too old to name the version.
    pub fn prove_by(&mut self, own: &Heads) {
        let own = self.facts.indexed.and_then(|indexed| own.proof(indexed));
        self.proof = self.proof.into_iter().chain(own).max_by_key(|(_, at)| *at);
    }

    /// Keeps the later facts of the index, the later ones of the table, and the best proof that either
    /// holds. A node that has lost the store goes on reading the table. One that has just begun to read
    /// the catalog has the latest facts, but no proof until the indexer catches up.
    pub fn merge(&mut self, mut other: Self) {
        let order = |it: &Self| (it.facts.generation, it.read_at);
        let is_later_table = self.table_read_at <= other.table_read_at;
        let is_later_index = order(self) <= order(&other);
        if is_later_index {
            swap(self, &mut other);
        }
        if is_later_index != is_later_table {
            swap(&mut self.table_read_at, &mut other.table_read_at);
            self.facts.swap_table(&mut other.facts);
        }
        self.claimed_at = self.claimed_at.max(other.claimed_at);
        let indexed = self.facts.indexed;
        // An expiry may have removed the signs of a rollback before the later reader began.
        let is_news = |id: &i64| {
            other.facts.abandoned.contains(id)
                && !self.facts.abandoned.contains(id)
                && !self.facts.is_on_main(*id)
        };
        let news = indexed.and_then(|it| it.head.snapshot_id).filter(is_news);
        self.facts.abandoned.extend(news);
        let proves = |(sighting, _): &Proof| indexed.is_some_and(|it| sighting.proves(it));
        // A read that follows these facts and lacks their snapshot shows a restore, and not an earlier time.
        let is_in_order = |(sighting, at): &Proof| {
            *at <= self.read_at || indexed.is_some_and(|it| it.head == sighting.head)
        };
        let proofs = self.proof.into_iter().chain(other.proof.filter(is_in_order));
        self.proof = proofs.filter(proves).max_by_key(|(_, at)| *at);
    }
}

impl SharedObservation {
    /// Whether it is of another state of the table or the index than `known`.
    pub fn is_news_to(&self, known: &Observation) -> bool {
        (self.facts.metadata_file, self.facts.root) != (known.facts.metadata_file, known.facts.root)
    }

    /// The observation in a reply to a call that left at `sent_at`. The call arrived later than that, so
    /// any delay on the way makes the observation look older, and never newer. Its proof holds only as
    /// far as this node's `own` reads bear it out.
    pub fn observation(self, sent_at: Instant, own: &KnowledgeSource) -> Option<Observation> {
        let at = |age_us: i64| {
            let span = Duration::from_micros(age_us.unsigned_abs());
            let at = if age_us < 0 { sent_at.checked_add(span) } else { sent_at.checked_sub(span) };
            at.map(|at| at.min(Instant::now()))
        };
        let claim = self.proof_with_age_us.and_then(|(sighting, age)| Some((sighting, at(age)?)));
        Some(Observation {
            facts: self.facts,
            read_at: at(self.read_age_us)?,
            table_read_at: at(self.table_read_age_us)?,
            proof: claim.and_then(|claim| own.bear_out(claim)),
            claimed_at: claim.map(|(_, at)| at),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The observation of a version of the snapshot with this sequence number.
    fn observation(
        sequence_number: i64,
        read_at: Instant,
        seen_as_head_at: Option<Instant>,
    ) -> Observation {
        let head = Head { snapshot_id: Some(sequence_number), schema_id: 0, columns: None };
        let metadata_file = ObjectId::derived(sequence_number);
        let facts = Facts {
            identity: ObjectId::random(),
            metadata_file,
            last_commit_ms: 0,
            generation: 1,
            folders_digest: 1,
            root: None,
            indexed: Some(Indexed { head, sequence_number: Some(sequence_number) }),
            head,
            snapshots: Vec::new(),
            before_index: Vec::new(),
            abandoned: Vec::new(),
            standing: Vec::new(),
            tags: Vec::new(),
            indexer_error: None,
            missing_choice: None,
            progress: None,
        };
        let sighting = Sighting { head, last_sequence_number: sequence_number, metadata_file };
        Observation {
            facts,
            read_at,
            table_read_at: read_at,
            proof: seen_as_head_at.map(|at| (sighting, at)),
            claimed_at: None,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_delayed_call_makes_an_observation_look_older() {
        let start = Instant::now();
        let at = |second| start + Duration::from_secs(second);
        tokio::time::advance(Duration::from_secs(100)).await;
        for (own_read_at, proved_at) in [(9, 5), (3, 3)] {
            let report = observation(1, at(12), Some(at(8))).report(at(10), Described::default());
            let own = KnowledgeSource::new(Default::default(), "a");
            own.note_own_read([report.facts.metadata_file].into_iter(), at(own_read_at));
            let heard = report.observation(at(7), &own).unwrap();
            assert_eq!((heard.read_at, heard.proved_at()), (at(9), Some(at(proved_at))));
        }
    }

    #[test]
    fn a_later_read_of_a_restored_table_proves_no_lost_snapshot() {
        let start = Instant::now();
        let at = |second| start + Duration::from_secs(second);
        let (mut lost, restored) =
            (observation(6, at(1), Some(at(1))), observation(5, at(90), Some(at(90))));
        lost.facts.generation += 1;
        for (mut known, heard) in [(lost.clone(), restored.clone()), (restored, lost)] {
            known.merge(heard);
            assert_eq!(known.proved_at(), Some(at(1)));
        }
    }

    #[test]
    fn a_rollback_that_one_reader_saw_is_known_until_main_has_the_snapshot_again() {
        let start = Instant::now();
        let at = |second| start + Duration::from_secs(second);
        let mut known = observation(5, at(2), Some(at(1)));
        known.facts.abandoned.push(5);
        let mut restarted = observation(5, at(3), None);
        restarted.merge(known.clone());
        known.merge(observation(5, at(3), None));
        assert!(known.facts.is_rolled_back() && restarted.facts.is_rolled_back());

        let mut returned = observation(5, at(4), Some(at(4)));
        returned.facts.snapshots.push(SnapshotName::new(5, 5, 0, 0));
        known.merge(returned);
        assert!(!known.facts.is_rolled_back());
    }

    /// W180.
    #[test]
    fn a_rollback_is_learnt_from_a_reader_whose_state_is_older() {
        let start = Instant::now();
        let at = |second| start + Duration::from_secs(second);
        for generation in [0, 1] {
            let (before, mut after) = (observation(5, at(2), None), observation(5, at(1), None));
            let mut before = Observation { table_read_at: at(3), ..before };
            before.facts.snapshots.push(SnapshotName::new(5, 5, 0, 0));
            (after.table_read_at, after.facts.generation) = (at(9), generation);
            after.facts.abandoned.push(5);
            for (mut known, heard) in [(before.clone(), after.clone()), (after, before)] {
                known.merge(heard);
                assert!(known.facts.is_rolled_back());
            }
        }
    }

    #[test]
    fn a_proof_carries_over_to_later_snapshots_but_not_to_a_rollback() {
        let start = Instant::now();
        let at = |second| start + Duration::from_secs(second);
        for (sequence_number, proved_at) in [(4, None), (5, Some(at(1))), (6, Some(at(1)))] {
            let (old, new) =
                (observation(5, at(1), Some(at(1))), observation(sequence_number, at(2), None));
            for (mut known, heard) in [(old.clone(), new.clone()), (new, old)] {
                known.merge(heard);
                assert_eq!((known.read_at, known.proved_at()), (at(2), proved_at));
            }
        }
    }
}
