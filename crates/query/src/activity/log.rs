//! One line for each query that is slow, fails or is refused, and one for the rest of a flood.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;

use super::record::{QueryRecord, Spent};
use crate::api::{ErrorCode, QueryError};

const SLOW: Duration = Duration::from_secs(1);
/// In one period, so many queries of one client with one outcome get lines of their own.
const LINES_OF_A_KIND: u64 = 20;
/// The queries of any further clients count as those of one.
const MOST_KINDS: usize = 50;
pub(super) const OTHERS: &str = "others";

/// How a query ended.
#[derive(Clone)]
pub(super) enum Ending {
    Answered,
    Failed(QueryError),
    /// Its client stopped waiting.
    Abandoned,
}

/// Counts this period's notable queries, by client and outcome.
#[derive(Default)]
pub(super) struct Floods(HashMap<(Arc<str>, &'static str), u64>);

impl Ending {
    /// What the line calls it, unless a query that ends so after `elapsed` is not worth one.
    pub fn notable(&self, elapsed: Duration) -> Option<&'static str> {
        match self {
            Self::Failed(error) => Some(error.code.into()),
            _ if elapsed < SLOW => None,
            Self::Answered => Some("slow"),
            Self::Abandoned => Some("abandoned"),
        }
    }
}

impl Floods {
    /// Counts a query, and says whether it gets a line.
    pub fn admits(&mut self, client: &Arc<str>, outcome: &'static str) -> bool {
        let mut kind = (client.clone(), outcome);
        if self.0.len() >= MOST_KINDS && !self.0.contains_key(&kind) {
            kind.0 = OTHERS.into();
        }
        let count = self.0.entry(kind).or_default();
        *count += 1;
        *count <= LINES_OF_A_KIND
    }

    /// Writes how many queries of each kind got no line in the `period` that has ended.
    pub fn sum_up(self, period: Duration) {
        for ((client, outcome), count) in self.0.into_iter().filter(|it| it.1 > LINES_OF_A_KIND) {
            let (client, queries, seconds) = (&*client, count - LINES_OF_A_KIND, period.as_secs());
            tracing::warn!(target: "lakepin::queries", client, outcome, queries, seconds, "more queries");
        }
    }
}

/// Writes a query's line. One without a notable `outcome` is only for debugging.
pub(super) fn write(record: &QueryRecord, spent: &Spent, ending: &Ending, outcome: Option<&str>) {
    // The other messages may quote the request.
    let cause = match ending {
        Ending::Failed(error) if error.status() >= 500 || error.code == ErrorCode::Overloaded => {
            Some(error)
        }
        _ => None,
    };
    macro_rules! line {
        ($level:ident) => {
            tracing::$level!(
                target: "lakepin::queries",
                id = record.id,
                client = &*record.client,
                table = record.table,
                outcome = outcome.unwrap_or("ok"),
                lane = spent.lane.map(|lane| lane.name()),
                shape = record.shape(),
                elapsed_ms = record.came.elapsed().as_millis() as u64,
                cpu_ms = spent.cpu.as_millis() as u64,
                store_bytes = spent.store_bytes,
                slowest_stage = spent.slowest_stage.map(|(_, name)| name),
                stage_ms = spent.slowest_stage.map(|(time, _)| time.as_millis() as u64),
                cause = cause.map(|error| error.message.as_str()),
                "query",
            )
        };
    }
    match (outcome, cause) {
        (None, _) => line!(debug),
        (_, None) => line!(info),
        _ => line!(warn),
    }
}
