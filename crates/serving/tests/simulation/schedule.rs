//! What one seed stands for: a cluster, and what happens to it.

use std::collections::BTreeSet;
use std::fmt::{Display, Formatter};
use std::ops::Range;

use fastrand::Rng;

/// Virtual time, in microseconds.
pub type Time = u64;
pub const MS: Time = 1_000;
pub const SECOND: Time = 1_000_000;

/// The service must be back this long after the last fault has ended.
const RECOVERY: Time = 10 * SECOND;
const JUDGED: Time = 3 * SECOND;
/// It takes a few seconds to copy, as the target of 10 s assumes.
const SHARE_BYTES: u64 = 800 << 20;

#[derive(Debug, Clone)]
pub struct Schedule {
    pub seed: u64,
    pub nodes: usize,
    pub segments: usize,
    /// What a node is the first owner of.
    pub share_bytes: u64,
    pub workload: Workload,
    /// The load, as a share of the peak.
    pub load: f64,
    /// A disk, in multiples of what a node is the first owner of. The reference is 2.3.
    pub disk_shares: f64,
    pub faults: Vec<Fault>,
    pub bug: Option<Bug>,
    pub cloud: Cloud,
}

/// Where the cluster runs, and what its operator does. By default nothing is done, in no zones.
#[derive(Debug, Clone, Default)]
pub struct Cloud {
    /// The nodes lie in these in turn.
    pub zones: usize,
    /// The nodes beyond the first, which run only once they are started.
    pub further_nodes: usize,
    /// What the store gives all nodes together, if that is limited.
    pub store_bytes_per_us: Option<u64>,
    /// What a call for rows takes of that, in line with the copies and the cold reads.
    pub row_bytes: u64,
    /// Whether the table has no commits.
    pub is_still: bool,
    /// The node that all queries are sent to, if there is no load balancer.
    pub only_coordinator: Option<usize>,
    /// Whether a node pays for the copies that it takes in while no version waits.
    pub has_hidden_costs: bool,
    pub steps: Vec<Operation>,
    /// The run lasts at least this long.
    pub lasts: Time,
}

#[derive(Debug, Clone)]
pub enum Operation {
    Wait(Time),
    /// With empty disks.
    Start(Vec<usize>),
    /// Until all have copied their shares.
    AwaitServing,
    /// By SIGTERM.
    Stop(Vec<usize>),
}

/// What the queries are like, and the machines that they run on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Workload {
    /// Each ranks in some segments, at one cost, on nodes of one core.
    Segments,
    /// The same, but all keep to the first segment and its files. The peak is what its first owner bears alone.
    OneSegment,
    /// As on a billion rows: each asks the directory of cells, and then scans once or twice on most
    /// nodes. Calls cost time of their own, a few queries cost many times the mean, and nodes have four cores.
    Directory,
}

impl Workload {
    pub fn cores(self) -> usize {
        if self == Self::Directory { 4 } else { 1 }
    }
}

#[derive(Debug, Clone)]
pub struct Fault {
    pub trouble: Trouble,
    pub nodes: Vec<usize>,
    pub time: Range<Time>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trouble {
    /// The process dies, and starts again with an empty disk.
    Dies,
    Pauses,
    /// Its work takes ten times as long.
    Slows,
    /// Its work takes three times as long.
    Drags,
    /// The store refuses it.
    LosesStore,
    /// It reaches its clients and the store, but no other node.
    LosesPeers,
    /// Its file system takes only half of the cache, which the node does not know.
    DiskShrinks,
    /// The whole cluster gets two and a half times its load, which is twice its peak.
    Crowded,
    /// Messages to and from it take 15 to 35 ms.
    SlowNetwork,
    /// Its host takes a quarter of its time, in stops of some 15 ms.
    IsStolenFrom,
    /// Other work stops it for some 100 ms, every few seconds.
    HasChores,
    /// Its host takes two fifths of its time, in stops of some 20 ms.
    IsHaltedOften,
    /// The same in stops of some 60 ms.
    IsHaltedLong,
}

/// A mistake in how the policies are wired together, which the judge has to notice.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Bug {
    /// Every coordinator reads the store itself when no node has a copy.
    CoordinatorsStandIn,
    /// A cold node takes every call.
    NeverDeclines,
    /// A copy makes room by evicting whatever comes next, planned or not.
    EvictsPlanned,
    /// A change of the members gives most segments new owners.
    Reshuffles,
    /// What a router has learnt never fades.
    NeverForgets,
    /// Every query is admitted.
    AdmitsAll,
    /// A node takes every call, however long that will wait.
    TakesAllCalls,
    /// Copies are neither paced nor cancelled.
    CopiesAllAtOnce,
    /// Admission takes the time that a call spends on the network for a queue.
    TransitIsQueue,
    /// The nodes do not tell each other their zones.
    IgnoresZones,
    /// A node that is stopped takes no more calls.
    NeverHandsOver,
    /// Every copy comes from the store.
    NeverAsksPeers,
    /// No group copies a replica.
    NeverReplicates,
    /// Cold queries read as much as they like beside the copies.
    NeverRations,
    /// A router goes by a node's last few calls alone.
    ForgetsStalls,
    /// A router does not look at its own node's queue.
    OverlooksOwnQueue,
    /// A node never tells of the copies that it has made.
    NeverAnnounces,
    /// A second owner is asked only when the first is slow or away.
    SecondOwnerIdles,
    /// Spare copies go on at full speed on a busy node.
    CopiesWhenBusy,
}

impl Display for Schedule {
    fn fmt(&self, out: &mut Formatter) -> std::fmt::Result {
        let Self { nodes, workload, disk_shares, .. } = self;
        write!(out, "{nodes} nodes, {workload:?}, disks of {disk_shares}")?;
        self.faults.iter().try_for_each(|Fault { trouble, nodes, time }| {
            write!(out, ", {trouble:?} {} in {:?} ms", nodes.len(), time.start / MS..time.end / MS)
        })
    }
}

impl Schedule {
    /// Eight in ten seeds have up to 16 nodes, and one in ten has 100 to 1,000.
    pub fn new(seed: u64) -> Self {
        use Trouble::*;
        let mut random = Rng::with_seed(seed);
        let nodes = match seed % 100 {
            99 if random.bool() => 1000,
            99 => random.usize(100..1000),
            _ if seed % 10 == 9 => 10f64.powf(2.0 + random.f64()) as usize,
            90.. => random.usize(17..100),
            _ => random.usize(3..=16),
        };
        let mut random = Rng::with_seed(!seed);
        let segments = nodes * if nodes > 100 { random.usize(2..=4) } else { random.usize(4..=10) };
        let disk_shares = [1.7, 2.3, 2.3, 3.5][random.usize(..4)];
        let faults = (0..random.usize(1..=3)).map(|_| {
            let troubles = [Dies, Pauses, Slows, LosesStore, LosesPeers, DiskShrinks, Crowded];
            let trouble = troubles[random.usize(..troubles.len())];
            let count = match trouble {
                Crowded => nodes,
                LosesStore | Slows if random.u8(..8) == 0 => nodes,
                _ => random.usize(1..=nodes.div_ceil(10)),
            };
            let mut struck: Vec<usize> = (0..nodes).collect();
            random.shuffle(&mut struck);
            struck.truncate(count);
            let start = random.u64(SECOND..6 * SECOND);
            Fault { trouble, nodes: struck, time: start..start + random.u64(200 * MS..10 * SECOND) }
        });
        let mut faults: Vec<Fault> = faults.collect();
        if random.u8(..8) == 0 {
            let (start, count) = (random.u64(SECOND..6 * SECOND), [1, nodes][random.usize(..2)]);
            let time = start..start + random.u64(SECOND..10 * SECOND);
            faults.push(Fault { trouble: SlowNetwork, nodes: (0..count).collect(), time });
        }
        let workload = if random.u8(..4) == 0 { Workload::Directory } else { Workload::Segments };
        if random.u8(..8) == 0 {
            let (trouble, count) =
                [(IsStolenFrom, nodes.div_ceil(4)), (HasChores, nodes)][random.usize(..2)];
            let time = SECOND..random.u64(2 * SECOND..12 * SECOND);
            faults.push(Fault { trouble, nodes: (0..count).collect(), time });
        }
        Self {
            seed,
            nodes,
            segments,
            share_bytes: SHARE_BYTES,
            workload,
            load: 0.8,
            disk_shares,
            faults,
            bug: None,
            cloud: Cloud::default(),
        }
    }

    /// A cluster with the reference disks, in which a fault of 8 s begins every 2 s.
    pub fn with_faults(nodes: usize, faults: &[(Trouble, Range<usize>)]) -> Self {
        let fault = |(second, (trouble, nodes)): (u64, &(Trouble, Range<usize>))| Fault {
            trouble: *trouble,
            nodes: nodes.clone().collect(),
            time: second * SECOND..(second + 8) * SECOND,
        };
        let faults = (1..).step_by(2).zip(faults).map(fault).collect();
        Self {
            seed: 1,
            nodes,
            segments: 6 * nodes,
            share_bytes: SHARE_BYTES,
            workload: Workload::Segments,
            load: 0.8,
            disk_shares: 2.3,
            faults,
            bug: None,
            cloud: Cloud::default(),
        }
    }

    /// The cluster that served a billion rows, with two in five of its cores busy. All faults last for
    /// the same 20 s.
    pub fn of_a_billion_rows(faults: &[(Trouble, Range<usize>)]) -> Self {
        let mut faults = Self::with_faults(32, faults).faults;
        faults.iter_mut().for_each(|fault| fault.time = SECOND..21 * SECOND);
        let workload = Workload::Directory;
        Self {
            seed: 1,
            nodes: 32,
            segments: 500,
            share_bytes: SHARE_BYTES,
            workload,
            load: 0.7,
            disk_shares: 2.7,
            faults,
            bug: None,
            cloud: Cloud::default(),
        }
    }

    /// The nodes that some fault strikes.
    pub fn struck(&self) -> BTreeSet<usize> {
        self.faults.iter().flat_map(|fault| fault.nodes.clone()).collect()
    }

    /// The queries that are due in this time must all be answered, and promptly.
    pub fn judged(&self) -> Range<Time> {
        let start = self.faults.iter().map(|fault| fault.time.end).max().unwrap_or(0) + RECOVERY;
        let start = start.max(self.cloud.lasts);
        start..start + JUDGED
    }
}
