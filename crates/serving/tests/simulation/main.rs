//! Runs the real placement, routing, residency and admission of a whole cluster on a virtual clock, at
//! 80% of its peak load, while nodes fail. The network, the cores, the disks, the store and the
//! membership protocol are models.
//!
//! `SCHEDULES=10000` runs that many seeds, and `SEED=7` replays one and prints each second of it.

mod busy_segment;
mod cores;
mod disks;
mod events;
mod judge;
mod load;
mod lost_zone;
mod operator;
mod queries;
mod schedule;
mod sources;
mod table;
mod world;

use std::ops::Range;

use itertools::{Itertools, iproduct};
use rayon::prelude::*;

use judge::Record;
use schedule::{Bug, Cloud, SECOND, Schedule, Trouble, Workload};
use world::World;

fn run(schedule: &Schedule) -> Record {
    World::new(schedule.clone()).run()
}

fn check_seeds(seeds: &[u64]) {
    let failure = |&seed| {
        let violations = run(&Schedule::new(seed)).violations();
        (!violations.is_empty()).then_some((seed, violations))
    };
    assert_eq!(Vec::from_par_iter(seeds.par_iter().filter_map(failure)), []);
}

fn variable(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|value| value.parse().expect("a number"))
}

#[test]
fn memory_and_reads_stay_bounded_and_service_comes_back() {
    let seeds =
        variable("SEED").map_or(0..variable("SCHEDULES").unwrap_or(100), |seed| seed..seed + 1);
    let judge = |seed| {
        let schedule = Schedule::new(seed);
        let record = run(&schedule);
        if variable("SEED").is_some() {
            println!("{schedule}\n{}", record.timeline());
        }
        if seed % 500 == 499 {
            println!("at seed {seed}");
        }
        let violations = record.violations();
        let failure =
            (!violations.is_empty()).then(|| format!("seed {seed}, {schedule}: {violations:?}"));
        (record.figures(), failure.inspect(|failure| println!("{failure}")))
    };
    let (figures, failures): (Vec<_>, Vec<_>) = seeds.par_bridge().map(judge).unzip();
    for (figure, (name, _, bound)) in figures[0].iter().enumerate() {
        let values = figures.iter().map(|it| it[figure].1).sorted_by(f64::total_cmp).collect_vec();
        let [median, p99, worst] =
            [50, 99, 100].map(|percent| values[(values.len() - 1) * percent / 100]);
        println!("{name}: median {median:.2}, p99 {p99:.2}, worst {worst:.2}, bound {bound}");
    }
    let failures = failures.into_iter().flatten().collect_vec();
    assert!(failures.is_empty(), "{} schedules failed:\n{}", failures.len(), failures.join("\n"));
}

#[test]
fn at_half_of_the_peak_the_trouble_of_one_of_four_nodes_fails_no_query_on_the_others() {
    use Trouble::*;
    let cases = [Dies, Pauses, Slows, LosesStore, LosesPeers].into_iter().cartesian_product(0..4);
    cases.collect_vec().into_par_iter().for_each(|(trouble, seed)| {
        let schedule = Schedule { seed, load: 0.5, ..Schedule::with_faults(4, &[(trouble, 0..1)]) };
        let (failures, p99_ms) = run(&schedule).of_bystanders();
        assert!(failures == 0 && p99_ms < 400, "{trouble:?}, seed {seed}: {failures}, {p99_ms} ms");
    });
}

#[test]
fn at_twice_the_peak_most_of_the_peak_is_answered() {
    let cases = iproduct!([3, 4, 12, 40], [1.7, 2.3], [Workload::Segments, Workload::Directory]);
    cases.collect_vec().into_par_iter().for_each(|(nodes, disk_shares, workload)| {
        let crowded = Schedule::with_faults(nodes, &[(Trouble::Crowded, 0..nodes)]);
        let record = run(&Schedule { disk_shares, workload, ..crowded });
        let share_of_peak =
            0.8 * record.answered_in(3..8) as f64 / record.answered_in(16..21) as f64;
        let (case, p99_ms) = ((nodes, disk_shares, workload), record.p99_ms_in(3..8));
        let timely = 0.8 * record.timely_in(3..8, 400) as f64 / record.answered_in(16..21) as f64;
        println!("{case:?}: {share_of_peak:.2} of the peak, {timely:.2} in time, p99 {p99_ms} ms");
        assert!(share_of_peak > 0.9 && (timely > 0.9 || disk_shares < 2.0), "{case:?}");
    });
}

/// H373. Each coordinator has too few queries to hold any back, so the nodes that are called have to refuse.
#[test]
fn most_of_the_peak_is_answered_in_time_also_with_hundreds_of_coordinators() {
    let cases = [(100, None), (400, None), (100, Some(Bug::TakesAllCalls))];
    cases.into_par_iter().for_each(|(nodes, bug)| {
        let crowded = Schedule::with_faults(nodes, &[(Trouble::Crowded, 0..nodes)]);
        let record = run(&Schedule { bug, ..crowded });
        let (timely, answered) = (record.timely_in(3..8, 400), record.answered_in(3..8));
        let share_of_peak = 0.8 * timely as f64 / record.answered_in(16..21) as f64;
        println!("{nodes} nodes, {bug:?}: {timely} of {answered}, {share_of_peak:.2} of the peak");
        let is_borne = share_of_peak > 0.9 && 10 * timely > 9 * answered;
        assert_eq!(is_borne, bug.is_none(), "{nodes} nodes");
    });
}

/// H70. The disks have room for a third copy of everything, but only the 7% of the segments whose owners
/// both keep stalling are worth one.
#[test]
fn an_overload_of_all_nodes_breeds_no_copies() {
    use Trouble::*;
    (0..2).into_par_iter().for_each(|seed| {
        let copies = |faults: &[_]| {
            let cluster = Schedule::of_a_billion_rows(faults);
            run(&Schedule { seed, disk_shares: 3.5, ..cluster }).copies()
        };
        let of_commits = copies(&[(Crowded, 0..0)]);
        let further = copies(&[(Crowded, 0..32), (IsHaltedOften, 0..8)]) - of_commits;
        println!("seed {seed}: {further:.3} of the index");
        assert!(further < 0.1, "seed {seed}");
    });
}

#[test]
fn nodes_that_stall_or_are_slow_refuse_nothing_while_the_others_have_cores_to_spare() {
    use Trouble::*;
    let cases = [
        vec![(IsStolenFrom, 0..8)],
        vec![(HasChores, 0..32)],
        vec![(IsStolenFrom, 0..8), (HasChores, 0..32), (Slows, 8..9)],
    ];
    cases.into_par_iter().for_each(|faults| {
        let record = run(&Schedule::of_a_billion_rows(&faults));
        let (failed, p99_ms) = (record.failed(), record.p99_ms_in(1..21));
        println!("{faults:?}: {failed} failed, p99 {p99_ms} ms");
        assert!(failed == 0 && p99_ms < 600, "{faults:?}");
    });
}

#[test]
fn nodes_that_lose_two_fifths_of_their_time_in_bursts_are_avoided() {
    use Trouble::*;
    let cases = [(IsHaltedOften, 3, 200), (IsHaltedLong, 3, 240), (IsHaltedOften, 8, 240)];
    cases.into_par_iter().for_each(|(trouble, nodes, bound_ms)| {
        let halted = Schedule { load: 0.35, ..Schedule::of_a_billion_rows(&[(trouble, 0..nodes)]) };
        let [sound, forgetful] =
            [None, Some(Bug::ForgetsStalls)].map(|bug| run(&Schedule { bug, ..halted.clone() }));
        let p99s_ms = [&sound, &forgetful].map(|record| record.p99_ms_in(3..21));
        println!("{trouble:?} {nodes}: p99 {p99s_ms:?} ms");
        assert!(sound.failed() == 0 && p99s_ms[0] < bound_ms && p99s_ms[1] > p99s_ms[0] + 10);
        let misses = |seed| {
            let bug = Some(Bug::ForgetsStalls);
            run(&Schedule { seed, bug, ..halted.clone() }).p99_ms_in(3..21) > bound_ms
        };
        assert!(p99s_ms[1] > bound_ms || (0..16).any(misses), "the bound lets the bug pass");
    });
}

#[test]
fn a_slower_network_fails_no_query_unless_it_is_taken_for_a_queue() {
    [4, 12, 40].into_par_iter().for_each(|nodes| {
        let slow = Schedule::with_faults(nodes, &[(Trouble::SlowNetwork, 0..nodes)]);
        assert_eq!(run(&slow).failed(), 0, "{nodes} nodes");
        let failed = run(&Schedule { bug: Some(Bug::TransitIsQueue), ..slow }).failed();
        // Among many nodes, the gates leave refusing to the nodes that are called.
        assert!(failed > 100 || nodes > 12, "{nodes} nodes: {failed}");
    });
}

#[test]
fn schedules_that_once_failed_pass() {
    // Whole routes die in the first three, nodes are cut off in the next, and a cold one is full in the last.
    check_seeds(&[7793, 9496, 9997, 549, 3611]);
}

#[test]
fn most_queries_are_answered_while_both_owners_of_a_segment_are_away() {
    check_seeds(&[1987, 3678, 4761]);
}

/// Known bug H74. Release 0.6.0 met these bounds, by calls to nodes without a copy.
#[test]
#[should_panic(expected = "share failed")]
fn most_queries_are_answered_while_both_owners_of_a_segment_are_ten_times_slower() {
    [442, 448, 714].into_iter().for_each(|seed| check_streams_of(seed, 0..3));
}

/// H74. With two copies, both owners of some segment would be slow, and would limit the cluster.
#[test]
fn with_a_copy_in_each_zone_most_queries_are_answered_while_two_nodes_are_ten_times_slower() {
    let cases = [442, 448, 714].into_iter().flat_map(|seed| [seed, 0, 1, 2].map(|it| (seed, it)));
    cases.collect_vec().into_par_iter().for_each(|(seed, stream)| {
        let cloud = Cloud { zones: 3, ..Cloud::default() };
        let schedule = Schedule { seed: stream, cloud, disk_shares: 5.0, ..Schedule::new(seed) };
        assert_eq!(run(&schedule).violations(), [""; 0], "seed {seed}, stream {stream}");
    });
}

#[test]
fn small_disks_keep_the_only_copy_of_a_segment() {
    // It has a new segment and a moved one to fit.
    check_seeds(&[3028]);
}

/// The share that fails in the worst 3 s is 0.1 to 0.7 by the stream, so this bounds its mean, and more tightly.
#[test]
fn service_goes_on_and_comes_back_while_a_node_is_slow_and_a_small_disk_shrinks() {
    const SHARE_FAILED: &str = "share failed";
    let share_failed = |stream| {
        let record = run(&Schedule { seed: stream, ..Schedule::new(6147) });
        let violations = record.violations();
        assert!(
            violations.iter().all(|it| it.starts_with(SHARE_FAILED)),
            "{stream}: {violations:?}"
        );
        record.figures().iter().find(|(name, ..)| name.starts_with(SHARE_FAILED)).unwrap().1
    };
    let mean = (0..100).into_par_iter().map(share_failed).sum::<f64>() / 100.0;
    println!("{mean:.3} failed");
    assert!(mean < 0.4);
}

#[test]
fn the_p99_is_within_its_bound_in_a_burst_of_costly_queries() {
    check_seeds(&[3588, 4166, 6818, 7456]);
}

#[test]
fn the_p99_after_recovery_is_within_its_bound() {
    check_seeds(&[2763, 9845]);
}

/// H74. The busiest node kept a window of two queries, while the others emptied their lines.
#[test]
fn no_node_is_left_with_a_line_long_after_the_others() {
    check_seeds(&[1336, 4992]);
}

#[test]
fn no_query_fails_after_recovery() {
    // The first three have a restarted node that its peers need soon, and the last has declined hedges.
    check_seeds(&[1054, 2255, 8858, 9469]);
}

/// Checks the cluster and the faults of a `seed` with its own random stream, and then with others.
/// Any change of a policy gives a seed another stream, so one alone may pass by chance.
fn check_streams_of(seed: u64, others: Range<u64>) {
    let violations = |stream| run(&Schedule { seed: stream, ..Schedule::new(seed) }).violations();
    for stream in [seed].into_iter().chain(others) {
        assert_eq!(violations(stream), [""; 0], "stream {stream}");
    }
}

#[test]
fn a_small_cluster_with_small_disks_recovers_in_time() {
    check_seeds(&[4461]);
}

/// H74.
#[test]
fn most_queries_are_answered_while_small_disks_shrink() {
    check_streams_of(9052, 0..24);
}

/// H74. One stream in six once missed.
#[test]
fn no_node_holds_too_many_calls_while_a_small_disk_shrinks() {
    check_streams_of(2708, 0..24);
}

/// H74.
#[test]
fn the_p99_after_recovery_is_within_its_bound_on_small_disks() {
    check_streams_of(9331, 137..187);
}

/// Known bug H74. About one stream in ten misses.
#[test]
#[should_panic(expected = "share failed")]
fn most_queries_are_answered_while_a_node_is_slow_and_a_small_disk_shrinks() {
    check_streams_of(6147, 0..200);
}

/// Shows a limit. Any change gives a seed other bursts, so this tries many, on the cluster of seed 9845.
#[test]
#[should_panic(expected = "over its bound")]
fn the_p99_is_within_its_bound_in_every_burst() {
    const SECONDS: usize = 60;
    let cloud = Cloud { lasts: SECONDS as u64 * SECOND, ..Cloud::default() };
    let calm = Schedule { faults: Vec::new(), cloud, ..Schedule::new(9845) };
    let misses = |&seed: &u64| {
        let record = run(&Schedule { seed, ..calm.clone() });
        let worst = (0..SECONDS).map(|second| record.p99_ms_in(second..second + 3)).max();
        worst > Some(400)
    };
    assert_eq!((0..100).into_par_iter().find_any(misses), None, "this seed is over its bound");
}

#[test]
fn a_seed_replays() {
    for schedule in (0..4).map(Schedule::new) {
        assert!(run(&schedule) == run(&schedule));
    }
}

/// Each bug meets faults like those of the run on real machines in which it, or its like, did harm.
#[test]
fn planted_bugs_are_caught_on_schedules_that_pass_without_them() {
    use Trouble::*;
    let cases = [
        (Bug::CoordinatorsStandIn, 40, 1.7, vec![(Dies, 0..2), (Pauses, 2..4)]),
        (Bug::NeverDeclines, 4, 1.7, vec![(Dies, 0..1), (LosesStore, 1..2)]),
        (Bug::EvictsPlanned, 6, 1.7, vec![(Dies, 0..1)]),
        (Bug::Reshuffles, 40, 2.3, vec![(Dies, 0..1), (Pauses, 1..2)]),
        (Bug::NeverForgets, 3, 2.3, vec![(Dies, 0..1)]),
        (Bug::NeverForgets, 4, 2.3, vec![(Dies, 0..1), (Dies, 1..2)]),
        (Bug::AdmitsAll, 16, 2.3, vec![(Slows, 0..16)]),
        (Bug::CopiesAllAtOnce, 8, 2.3, vec![(Dies, 0..1)]),
    ];
    cases.into_par_iter().for_each(catch);
}

fn catch((bug, nodes, disk_shares, faults): (Bug, usize, f64, Vec<(Trouble, Range<usize>)>)) {
    let sound = Schedule { disk_shares, ..Schedule::with_faults(nodes, &faults) };
    assert_eq!(run(&sound).violations(), [""; 0], "without {bug:?}");
    let violations = run(&Schedule { bug: Some(bug), ..sound }).violations();
    println!("{bug:?}: {violations:?}");
    assert!(!violations.is_empty(), "{bug:?} was not caught");
}
