//! Proves how recently a snapshot was the head of `main`, from this process's own clock alone.

use std::collections::VecDeque;
use std::time::Duration;

use lakepin_blocks::ObjectId;
use lakepin_version::ColumnsDigest;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::limits::STALENESS;

/// How long a version serves after it was last known to be the head. The promise is 60 s; the rest
/// is for the query itself.
pub const FRESH_FOR: Duration = Duration::from_secs(55);

/// What a table's head was. A change of the schema or the name mapping moves it as a commit does.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub snapshot_id: Option<i64>,
    pub schema_id: i32,
    pub columns: Option<ColumnsDigest>,
}

/// The head that an index version is of.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Indexed {
    pub head: Head,
    /// Its snapshot's, unless the table has never got that far.
    pub sequence_number: Option<i64>,
}

/// What a catalog read showed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    pub head: Head,
    /// The highest sequence number that was known by then. A catalog may show a lower one for a while.
    pub last_sequence_number: i64,
    /// Stands for the table's metadata file.
    pub metadata_file: ObjectId,
}

/// A sighting, and when the latest read that showed it began.
pub type Proof = (Sighting, Instant);

impl Sighting {
    /// Whether `indexed` was the head at this read or after it. An indexer found it so, and thus it
    /// was the head after any read from before its commit, even if no read ever showed it.
    pub fn proves(&self, indexed: Indexed) -> bool {
        self.head == indexed.head || Some(self.last_sequence_number) < indexed.sequence_number
    }
}

/// What the recent catalog reads showed.
#[derive(Debug, Default)]
pub struct Heads {
    reads: VecDeque<Proof>,
    last_sequence_number: i64,
}

impl Heads {
    /// Notes that a commit has been made, so that no later read counts as one from before it.
    pub fn note_commit(&mut self, sequence_number: i64) {
        self.last_sequence_number = self.last_sequence_number.max(sequence_number);
    }

    /// Notes a read that began `at`, after those noted before.
    pub fn note(&mut self, sighting: Sighting, at: Instant) {
        self.note_commit(sighting.last_sequence_number);
        let sighting = Sighting { last_sequence_number: self.last_sequence_number, ..sighting };
        self.reads.pop_back_if(|(last, _)| *last == sighting);
        self.reads.push_back((sighting, at));
        while self.reads.pop_front_if(|(_, first_at)| at - *first_at > STALENESS).is_some() {}
    }

    /// Forgets the stale reads before the one that proves the newest version. Those after it will
    /// prove the versions of a backlog.
    pub fn forget_before(&mut self, proved_at: Instant) {
        let is_useless = |(_, at): &mut Proof| *at < proved_at && at.elapsed() > FRESH_FOR;
        while self.reads.pop_front_if(is_useless).is_some() {}
    }

    /// The latest read at or after which `indexed` was the head.
    pub fn proof(&self, indexed: Indexed) -> Option<Proof> {
        self.reads.iter().rfind(|(sighting, _)| sighting.proves(indexed)).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn head(snapshot_id: i64, schema_id: i32) -> Head {
        Head { snapshot_id: Some(snapshot_id), schema_id, columns: None }
    }

    fn seen(head: Head, last_sequence_number: i64) -> Sighting {
        Sighting { head, last_sequence_number, metadata_file: ObjectId::derived(0) }
    }

    fn last_head_at(heads: &Heads, head: Head, sequence_number: Option<i64>) -> Option<Instant> {
        heads.proof(Indexed { head, sequence_number }).map(|(_, at)| at)
    }

    #[test]
    fn a_snapshot_is_proved_by_a_sighting_or_by_a_read_from_before_its_commit() {
        let start = Instant::now();
        let at = |second| start + Duration::from_secs(second);
        let mut heads = Heads::default();
        heads.note(seen(head(11, 0), 1), at(0));
        heads.note(seen(head(11, 0), 1), at(5));
        heads.note(seen(head(33, 0), 3), at(6));
        assert_eq!(last_head_at(&heads, head(11, 0), Some(1)), Some(at(5)));
        assert_eq!(last_head_at(&heads, head(22, 0), Some(2)), Some(at(5)));
        assert_eq!(last_head_at(&heads, head(7, 0), Some(0)), None);

        // Neither a rollback nor a new schema renews the proof of what came before.
        heads.note(seen(head(11, 0), 3), at(20));
        heads.note(seen(head(11, 1), 3), at(30));
        assert_eq!(last_head_at(&heads, head(33, 0), Some(3)), Some(at(6)));
        assert_eq!(last_head_at(&heads, head(11, 0), Some(1)), Some(at(20)));
    }
}
