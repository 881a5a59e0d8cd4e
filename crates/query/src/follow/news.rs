//! What a catalog read says about a table, and how that travels between nodes with different clocks.

use std::time::Duration;

use lakepin_blocks::{ObjectId, ObjectRef};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::api::SnapshotName;

/// How long a version serves after it was last known to be the head. The promise is 60 s; the rest
/// is for the query itself.
pub const FRESH_FOR: Duration = Duration::from_secs(55);

/// The facts of one catalog read.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Facts {
    /// Differs for a table or an index that was dropped and made again.
    pub identity: ObjectId,
    /// Rises with each version.
    pub generation: u64,
    /// The newest version's root.
    pub root: Option<ObjectRef>,
    /// Whether that version is of the head.
    pub up_to_date: bool,
    /// The newest snapshots of `main`.
    pub snapshots: Vec<SnapshotName>,
    /// Why the indexer cannot go on.
    pub indexer_error: Option<String>,
}

/// Facts, and when they held, on this node's clock.
#[derive(Debug, Clone)]
pub struct News {
    pub facts: Facts,
    /// The catalog read began no earlier.
    pub read_at: Instant,
    /// The newest version's snapshot was the head at or after this.
    pub proved_at: Option<Instant>,
}

/// News for a peer. Its times are ages, in microseconds, at the moment that the peer's call arrived.
#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    facts: Facts,
    read_age_us: i64,
    proof_age_us: Option<i64>,
}

impl News {
    /// Reports to a call that arrived at `asked_at`.
    pub fn report(self, asked_at: Instant) -> Report {
        let age =
            |at: Instant| (asked_at - at).as_micros() as i64 - (at - asked_at).as_micros() as i64;
        Report {
            facts: self.facts,
            read_age_us: age(self.read_at),
            proof_age_us: self.proved_at.map(age),
        }
    }

    /// Whether it is worth less than `other`, which is about the same index.
    pub fn is_older_than(&self, other: &Self) -> bool {
        (self.facts.generation, self.read_at) < (other.facts.generation, other.read_at)
    }
}

impl Report {
    /// The news in a reply to a call that left at `sent_at`. The call arrived later than that, so
    /// any delay on the way makes the news look older, and never newer.
    pub fn news(self, sent_at: Instant) -> Option<News> {
        let at = |age_us: i64| {
            let span = Duration::from_micros(age_us.unsigned_abs());
            let at = if age_us < 0 { sent_at.checked_add(span) } else { sent_at.checked_sub(span) };
            at.map(|at| at.min(Instant::now()))
        };
        Some(News {
            facts: self.facts,
            read_at: at(self.read_age_us)?,
            proved_at: self.proof_age_us.and_then(at),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_delayed_call_makes_news_look_older() {
        let start = Instant::now();
        let at = |second| start + Duration::from_secs(second);
        let facts = Facts {
            identity: ObjectId::random(),
            generation: 1,
            root: None,
            up_to_date: true,
            snapshots: Vec::new(),
            indexer_error: None,
        };
        let news = News { facts, read_at: at(12), proved_at: Some(at(8)) };
        tokio::time::advance(Duration::from_secs(100)).await;
        let heard = news.report(at(10)).news(at(7)).unwrap();
        assert_eq!((heard.read_at, heard.proved_at), (at(9), Some(at(5))));
    }
}
