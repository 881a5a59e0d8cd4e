//! H454: a lost zone, where a cold call is dear. Segments are large, the store has a limit that the reads
//! of rows share, and two of the survivors lie on slow hosts.

use itertools::iproduct;
use rayon::prelude::*;

use crate::events::slow_the_store;
use crate::judge::Record;
use crate::run;
use crate::schedule::{Cloud, Fault, SECOND, Schedule, Trouble, Workload};

const NODES: usize = 24;
const SLOW: [usize; 2] = [1, 8];

/// Segments of 750 MB, on disks of so many times the index. The store gives the index in 96 s.
fn cluster((workload, load): (Workload, f64), disk_shares: f64, seed: u64) -> Schedule {
    let cloud = Cloud {
        zones: 3,
        row_bytes: 128 << 10,
        is_still: true,
        has_hidden_costs: true,
        ..Cloud::default()
    };
    let (zone, time) = ((0..NODES).step_by(3).collect(), 4 * SECOND..28 * SECOND);
    let faults = vec![
        Fault { trouble: Trouble::Drags, nodes: SLOW.into(), time: 0..time.end },
        Fault { trouble: Trouble::Dies, nodes: zone, time },
    ];
    let mut schedule = Schedule {
        seed,
        segments: 100,
        share_bytes: 3 << 30,
        workload,
        load,
        disk_shares,
        faults,
        cloud,
        ..Schedule::with_faults(NODES, &[])
    };
    slow_the_store(&mut schedule, 96 * SECOND);
    schedule
}

/// Runs two workloads on each of which such a cluster once failed half of the queries.
fn check(disk_shares: f64, check: impl Fn(&Schedule, &Record) + Sync) {
    let cases = iproduct!([(Workload::Directory, 0.75), (Workload::Segments, 0.6)], 0..2);
    Vec::from_iter(cases).into_par_iter().for_each(|(load, seed)| {
        let schedule = cluster(load, disk_shares, seed);
        let record = run(&schedule).of_nodes(|node| node % 3 > 0);
        let from_store = (record.cold_reads(), record.copies_from_store());
        assert_eq!(from_store, (0.0, 0.0), "seed {seed}, {schedule}");
        check(&schedule, &record);
    });
}

#[test]
fn with_a_copy_in_each_zone_no_query_fails_or_is_slow() {
    check(5.0, |schedule, record| {
        assert!(record.failed() == 0 && record.p99_ms_in(4..40) < 400, "{schedule}");
    });
}

/// A slow last owner can still limit the cluster. The rest is then refused, until the zone is back.
#[test]
fn with_two_copies_the_service_does_not_collapse() {
    check(3.0, |schedule, record| {
        let answered = [4..16, 16..28].map(|seconds| record.timely_in(seconds, 1000) / 12);
        assert!(answered.iter().all(|rate| *rate > 350), "{schedule}: {answered:?} of 800");
        assert_eq!(record.violations(), [""; 0], "{schedule}");
    });
}

/// Known bug H454.
#[test]
#[should_panic(expected = "queries failed")]
fn with_two_copies_no_query_fails_either() {
    let record = run(&cluster((Workload::Segments, 0.6), 3.0, 0)).of_nodes(|node| node % 3 > 0);
    assert!(record.failed() == 0, "queries failed");
}
