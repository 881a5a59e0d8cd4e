//! Proves how recently a snapshot was the head of `main`, from this process's own clock alone.

use std::collections::VecDeque;

use tokio::time::Instant;

use super::news::FRESH_FOR;

/// What a table's head was. A schema change moves it as a commit does.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Head {
    pub snapshot_id: Option<i64>,
    pub schema_id: i32,
}

#[derive(Debug)]
struct Sighting {
    head: Head,
    /// The highest sequence number that the table had given out.
    last_sequence_number: i64,
    /// When the latest catalog read that showed all this began.
    at: Instant,
}

/// What the recent catalog reads showed.
#[derive(Debug, Default)]
pub struct Heads(VecDeque<Sighting>);

impl Heads {
    /// Notes a read that began `at`, after those noted before.
    pub fn note(&mut self, head: Head, last_sequence_number: i64, at: Instant) {
        self.0.pop_back_if(|last| {
            (last.head, last.last_sequence_number) == (head, last_sequence_number)
        });
        self.0.push_back(Sighting { head, last_sequence_number, at });
        while self.0.pop_front_if(|first| at - first.at > FRESH_FOR).is_some() {}
    }

    /// A moment at or after which `indexed` was the head. An indexer found it so, and thus it was the
    /// head after any read from before its commit, even if no read here ever showed it.
    pub fn last_head_at(&self, indexed: Head, sequence_number: Option<i64>) -> Option<Instant> {
        let proves = |seen: &&Sighting| {
            seen.head == indexed || Some(seen.last_sequence_number) < sequence_number
        };
        self.0.iter().rfind(proves).map(|seen| seen.at)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn head(snapshot_id: i64, schema_id: i32) -> Head {
        Head { snapshot_id: Some(snapshot_id), schema_id }
    }

    #[test]
    fn a_snapshot_is_proved_by_a_sighting_or_by_a_read_from_before_its_commit() {
        let start = Instant::now();
        let at = |second| start + Duration::from_secs(second);
        let mut heads = Heads::default();
        heads.note(head(11, 0), 1, at(0));
        heads.note(head(11, 0), 1, at(5));
        heads.note(head(33, 0), 3, at(6));
        assert_eq!(heads.last_head_at(head(11, 0), Some(1)), Some(at(5)));
        assert_eq!(heads.last_head_at(head(22, 0), Some(2)), Some(at(5)));
        assert_eq!(heads.last_head_at(head(7, 0), Some(0)), None);

        // Neither a rollback nor a new schema renews the proof of what came before.
        heads.note(head(11, 0), 3, at(20));
        heads.note(head(11, 1), 3, at(30));
        assert_eq!(heads.last_head_at(head(33, 0), Some(3)), Some(at(6)));
        assert_eq!(heads.last_head_at(head(11, 0), Some(1)), Some(at(20)));
    }
}
