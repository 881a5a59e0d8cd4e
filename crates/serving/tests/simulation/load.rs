//! The open-loop load: how many queries come, which rounds each makes, and what those cost.

use fastrand::Rng;
use itertools::Itertools;

use crate::schedule::{SECOND, Schedule, Time, Workload};

/// Most rankings ask about this many segments at most, and one in fifty asks about all.
const USUAL_SEGMENTS: usize = 48;
const FILES_PER_QUERY: usize = 3;
const ROWS_CPU: Time = 100;
/// The stripes of the directory of cells. Their copies have the routes of the first segments.
const STRIPES: usize = 4;
const MOST_COPIES: usize = 16;
/// The directory's share of a search.
const DIRECTORY_SHARE: f64 = 0.3;
/// What a call costs beside its work, on the machines that served a billion rows.
const CALL_CPU: Time = 200;
/// The logarithm of a search's cost has this deviation, so one in a hundred costs six times the mean.
const SPREAD: f64 = 1.0;

/// What a round asks for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// The best cells, of a copy of each stripe.
    Cells,
    /// The best rows, of segments.
    Rank,
    Rows,
}

/// The rounds of one query.
pub struct Script {
    pub steps: &'static [Step],
    /// Its searches cost this many times the mean.
    weight: f64,
}

pub struct Load {
    pub per_second: f64,
    workload: Workload,
    segments: usize,
    /// The mean CPU time of a warm search of one segment, and of one stripe.
    segment_cpu: f64,
    stripe_cpu: f64,
    call_cpu: Time,
}

impl Load {
    /// The peak is the rate that fills the busiest node's cores in any version, while all are well.
    pub fn new(schedule: &Schedule, first_shares: &[Vec<u32>]) -> Self {
        let Schedule { nodes, segments, workload, .. } = *schedule;
        let per_second = (40.0 * nodes as f64).clamp(200.0, 800.0);
        let usual = segments.min(USUAL_SEGMENTS) as f64;
        let (in_directory, asked, call_cpu) = match workload {
            Workload::Segments => (0.0, 0.98 * usual + 0.02 * segments as f64, 0),
            Workload::OneSegment => (0.0, 1.0, 0),
            Workload::Directory => (DIRECTORY_SHARE, 1.5 * usual, CALL_CPU),
        };
        let share_of_work = |share: &Vec<u32>| {
            let held = share.iter().filter(|segment| (**segment as usize) < copies(segments));
            in_directory * held.count() as f64 / copies(segments) as f64
                + (1.0 - in_directory) * share.len() as f64 / segments as f64
        };
        let busiest = match workload {
            Workload::OneSegment => 1.0,
            _ => first_shares.iter().map(share_of_work).fold(0.0, f64::max),
        };
        let cost =
            schedule.load * (workload.cores() as Time * SECOND) as f64 / per_second / busiest;
        let calls = asked / usual * usual.min(nodes as f64) + (STRIPES + FILES_PER_QUERY) as f64;
        let search_cpu =
            cost - (FILES_PER_QUERY as Time * ROWS_CPU) as f64 - calls * call_cpu as f64;
        Self {
            per_second,
            workload,
            segments,
            segment_cpu: (1.0 - in_directory) * search_cpu / asked,
            stripe_cpu: in_directory * search_cpu / STRIPES as f64,
            call_cpu,
        }
    }

    pub fn script(&self, random: &mut Rng) -> Script {
        use Step::*;
        if self.workload != Workload::Directory {
            return Script { steps: &[Rank, Rows], weight: 1.0 };
        }
        let normal = (0..12).map(|_| random.f64()).sum::<f64>() - 6.0;
        Script {
            steps: if random.bool() { &[Cells, Rank, Rows] } else { &[Cells, Rank, Rank, Rows] },
            weight: (SPREAD * normal - SPREAD * SPREAD / 2.0).exp(),
        }
    }

    /// What one round asks about.
    pub fn items(&self, step: Step, random: &mut Rng) -> Vec<u32> {
        let count = match step {
            _ if self.workload == Workload::OneSegment => return vec![0],
            Step::Cells => {
                let copy =
                    |stripe| stripe + STRIPES * random.usize(..copies(self.segments) / STRIPES);
                return (0..STRIPES).map(copy).map(|copy| copy as u32).collect();
            }
            Step::Rank if self.workload == Workload::Segments && random.u8(..50) == 0 => {
                self.segments
            }
            Step::Rank => self.segments.min(USUAL_SEGMENTS),
            Step::Rows => FILES_PER_QUERY,
        };
        let start = random.usize(..self.segments);
        (start..start + count).map(|item| (item % self.segments) as u32).collect_vec()
    }

    /// The CPU time of a warm call about so many items.
    pub fn call_cpu(&self, script: &Script, step: Step, items: usize) -> Time {
        self.call_cpu + items as Time * self.item_cpu(script, step)
    }

    pub fn item_cpu(&self, script: &Script, step: Step) -> Time {
        match step {
            Step::Cells => (script.weight * self.stripe_cpu) as Time,
            Step::Rank => (script.weight * self.segment_cpu) as Time,
            Step::Rows => ROWS_CPU,
        }
    }
}

/// Commits rewrite the last few segments, so those stand for no copy.
fn copies(segments: usize) -> usize {
    MOST_COPIES.min(segments - STRIPES) / STRIPES * STRIPES
}
