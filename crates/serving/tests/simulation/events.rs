//! A cloud's ordinary events, on nodes in three zones with the reference disks, at half of the peak.

use std::ops::Range;

use itertools::{Itertools, iproduct};
use rayon::prelude::*;

use crate::judge::Record;
use crate::schedule::Operation::{self, *};
use crate::schedule::{Bug, Cloud, Fault, SECOND, Schedule, Time, Trouble, Workload};
use crate::{run, variable};

const TARGET_MS: Time = 400;

/// Clusters of each size and workload, with several seeds.
fn clusters(event: impl Fn(&mut Schedule)) -> Vec<Schedule> {
    let seeds = variable("SEED").map_or(0..variable("SCHEDULES").unwrap_or(1), |it| it..it + 1);
    let cases = iproduct!(seeds, [6, 12], [Workload::Segments, Workload::Directory]);
    let cluster = |(seed, nodes, workload)| {
        let cloud = Cloud { zones: 3, ..Cloud::default() };
        let mut schedule =
            Schedule { seed, workload, load: 0.5, cloud, ..Schedule::with_faults(nodes, &[]) };
        event(&mut schedule);
        schedule
    };
    cases.map(cluster).collect()
}

/// All `schedules` must pass, and some must not with the `bug`.
pub fn check(schedules: &[Schedule], bug: Option<Bug>, passes: impl Fn(&Record) -> bool + Sync) {
    let failure = |schedule: &Schedule| {
        let (record, seed) = (run(schedule), schedule.seed);
        if variable("SEED").is_some() {
            println!("{schedule}\n{}", record.timeline());
        }
        let (failed, seconds) = (record.failed(), record.bad_seconds(TARGET_MS));
        assert_eq!(record.steps_left, 0, "seed {seed}, {schedule}");
        (!passes(&record)).then(|| format!("seed {seed}, {schedule}: {failed} failed, {seconds:?}"))
    };
    let failures: Vec<_> = schedules.par_iter().filter_map(failure).collect();
    assert!(
        failures.is_empty(),
        "{} of {}:\n{}",
        failures.len(),
        schedules.len(),
        failures.join("\n")
    );
    let is_caught = |it: &Schedule| !passes(&run(&Schedule { bug, ..it.clone() }));
    assert!(bug.is_none() || schedules.iter().any(is_caught), "{bug:?} was not caught");
}

fn strike(schedule: &mut Schedule, trouble: Trouble, every: usize, time: Range<Time>) {
    let nodes = (0..schedule.nodes).step_by(every).collect();
    schedule.faults.push(Fault { trouble, nodes, time });
}

fn operate(schedule: &mut Schedule, seconds: Time, steps: impl IntoIterator<Item = Operation>) {
    schedule.cloud.steps = [Wait(2 * SECOND)].into_iter().chain(steps).collect();
    (schedule.cloud.further_nodes, schedule.cloud.lasts) = (schedule.nodes, seconds * SECOND);
}

#[test]
fn a_zone_that_is_lost_and_returns_fails_no_query_elsewhere_and_slows_them_for_3_s_at_most() {
    for trouble in [Trouble::Dies, Trouble::Pauses] {
        let schedules = clusters(|it| strike(it, trouble, 3, 2 * SECOND..25 * SECOND));
        check(&schedules, None, |record| {
            let record = record.of_nodes(|node| node % 3 > 0);
            record.failed() == 0 && record.bad_seconds(TARGET_MS).iter().all(|it| *it < 5)
        });
    }
}

/// H168. Real nodes reach their peak with nine tenths of their cores busy, and the model's with all.
/// The disks follow the manual's rule.
#[test]
fn at_three_fifths_of_the_peak_a_lost_zone_or_a_slow_node_fails_no_query_elsewhere() {
    use Trouble::*;
    let cases = [(Dies, 3, Some(Bug::CopiesWhenBusy)), (Pauses, 3, None), (Drags, 99, None)];
    for (trouble, every, bug) in cases {
        let schedules = clusters(|schedule| {
            strike(schedule, trouble, every, 2 * SECOND..22 * SECOND);
            (schedule.load, schedule.disk_shares) = (0.55, 3.75);
            schedule.cloud.has_hidden_costs = true;
        });
        check(&schedules, bug, |record| {
            let record = record.of_nodes(|node| trouble == Drags || node % 3 > 0);
            let is_early = |second: &usize| (1..5).contains(second) || (21..25).contains(second);
            record.failed() == 0 && record.bad_seconds(TARGET_MS).iter().all(is_early)
        });
    }
}

#[test]
fn with_room_for_two_copies_a_lost_zone_sends_no_query_to_the_store_for_the_index() {
    let schedules = clusters(|schedule| {
        strike(schedule, Trouble::Dies, 3, 2 * SECOND..10 * SECOND);
        schedule.disk_shares = 4.0;
    });
    check(&schedules, Some(Bug::IgnoresZones), |record| record.cold_reads() == 0.0);
}

pub fn replace_each(schedule: &mut Schedule) {
    let nodes = schedule.nodes;
    let replace = |old| [Start(vec![nodes + old]), AwaitServing, Wait(SECOND), Stop(vec![old])];
    operate(schedule, 32 * nodes as Time, (0..nodes).flat_map(replace));
}

#[test]
fn every_node_is_replaced_in_turn_without_a_slow_second() {
    let schedules = clusters(replace_each);
    check(&schedules, Some(Bug::NeverDeclines), |record| record.bad_seconds(TARGET_MS).is_empty());
}

pub fn double_and_halve(schedule: &mut Schedule) {
    let all = 0..2 * schedule.nodes;
    let (new, half) = (all.clone().skip(schedule.nodes).collect(), all.step_by(2).collect_vec());
    operate(schedule, 60, [Start(new), AwaitServing, Wait(5 * SECOND), Stop(half)]);
}

#[test]
fn the_nodes_are_doubled_and_halved_without_a_slow_second() {
    let schedules = clusters(double_and_halve);
    check(&schedules, Some(Bug::NeverHandsOver), |record| record.bad_seconds(TARGET_MS).is_empty());
}

/// Known bug H372. The rest have more than their peak, and must take over the others' parts too.
#[test]
#[should_panic(expected = "answers were late")]
fn while_half_of_the_nodes_leave_the_overloaded_rest_answer_as_much_in_time_as_afterwards() {
    let halve = |schedule: &mut Schedule| {
        operate(schedule, 40, [Stop((0..schedule.nodes).step_by(2).collect())]);
        (schedule.load, schedule.disk_shares) = (1.2, 5.0);
        schedule.cloud.has_hidden_costs = true;
    };
    let is_borne = |schedule: &Schedule| {
        let record = run(schedule);
        let in_time = |second: usize| record.timely_in(second..second + 4, TARGET_MS);
        let (least, afterwards) = ((2..30).map(in_time).min().unwrap(), in_time(36));
        println!("{schedule}: {least} in time, and then {afterwards}; {} failed", record.failed());
        10 * least > 8 * afterwards
    };
    assert!(
        clusters(halve).par_iter().filter(|it| !is_borne(it)).count() == 0,
        "answers were late"
    );
}

/// H120. A change of a policy gives each seed another run, so this tries many.
#[test]
fn the_nodes_are_doubled_and_halved_without_one_with_every_seed() {
    let large = clusters(double_and_halve).into_iter().filter(|it| it.nodes == 12).collect_vec();
    let is_slow = |&seed: &u64| {
        let mut records = large.iter().map(|it| run(&Schedule { seed, ..it.clone() }));
        records.any(|record| !record.bad_seconds(TARGET_MS).is_empty())
    };
    assert_eq!((6..50).into_par_iter().find_first(is_slow), None, "this seed has a slow second");
}

/// The store takes so long to give one copy of the index.
pub fn slow_the_store(schedule: &mut Schedule, copy: Time) {
    schedule.cloud.store_bytes_per_us = Some(schedule.share_bytes * schedule.nodes as u64 / copy);
}

/// Whether no query fails from so long after the event on.
fn is_back_within(record: &Record, time: Time) -> bool {
    record.bad_seconds(Time::MAX).iter().all(|second| *second as Time * SECOND < 2 * SECOND + time)
}

fn restarts(copy: Time) -> Vec<Schedule> {
    clusters(|schedule| {
        strike(schedule, Trouble::Dies, 1, 2 * SECOND..2 * SECOND + 1);
        slow_the_store(schedule, copy);
        schedule.cloud.lasts = 3 * copy;
    })
}

fn restart_all(copy: Time, bug: Bug) {
    check(&restarts(copy), Some(bug), |record| {
        is_back_within(record, copy * 3 / 2) && record.copies_from_store() < 1.5
    });
}

#[test]
fn after_all_restart_with_empty_disks_queries_fail_for_little_longer_than_one_copy_takes() {
    restart_all(20 * SECOND, Bug::NeverRations);
}

#[test]
fn the_same_holds_for_a_restart_on_a_quicker_store() {
    restart_all(6 * SECOND, Bug::NeverAsksPeers);
}

/// H120.
#[test]
fn such_a_restart_is_over_in_time_with_every_seed() {
    const COPY: Time = 6 * SECOND;
    let small = restarts(COPY).into_iter().filter(|it| it.nodes == 6).collect_vec();
    let is_late = |&seed: &u64| {
        small.iter().any(|it| !is_back_within(&run(&Schedule { seed, ..it.clone() }), COPY * 3 / 2))
    };
    assert_eq!((0..50).find(is_late), None, "this seed is back late");
}

fn overload(schedule: &mut Schedule) {
    (schedule.load, schedule.disk_shares) = (0.9, 4.0);
    strike(schedule, Trouble::Crowded, 1, 2 * SECOND..10 * SECOND);
}

fn check_copies_of_overload(mut schedule: Schedule, record: &Record) {
    schedule.faults[0].nodes.clear();
    let (calm, seed) = (run(&schedule), schedule.seed);
    // Each run ends at another point in the copy of its last commit.
    let last = calm.copied.keys().next_back().expect("it has commits");
    for (segment, bytes) in record.copied.range(..last) {
        let needed = calm.copied.get(segment);
        assert!(Some(bytes) <= needed, "seed {seed}, {schedule}: {segment} was copied in vain");
    }
}

#[test]
fn an_overload_copies_nothing_and_its_refusals_end_within_5_s() {
    clusters(overload).into_par_iter().for_each(|schedule| {
        let record = run(&schedule);
        assert!(record.failed() > 0 && is_back_within(&record, (8 + 5) * SECOND), "{schedule}");
        check_copies_of_overload(schedule, &record);
    });
}

/// H120. The table has no commits, so that any copy is one too many.
#[test]
fn an_overload_copies_nothing_with_every_seed() {
    let cases = iproduct!(1..12, clusters(overload)).collect_vec();
    cases.into_par_iter().for_each(|(seed, mut schedule)| {
        (schedule.seed, schedule.cloud.is_still) = (seed, true);
        let record = run(&schedule);
        assert_eq!((record.copies(), record.cold_reads()), (0.0, 0.0), "seed {seed}, {schedule}");
    });
}

#[test]
fn a_zone_that_is_lost_beside_a_slow_store_fails_queries_for_no_longer_than_one_copy_takes() {
    const COPY: Time = 20 * SECOND;
    let schedules = clusters(|schedule| {
        strike(schedule, Trouble::Dies, 3, 2 * SECOND..2 * COPY);
        slow_the_store(schedule, COPY);
        schedule.disk_shares = 1.9;
    });
    check(&schedules, Some(Bug::NeverRations), |record| is_back_within(record, COPY));
}

#[test]
fn groups_of_replicas_bear_twice_the_load_of_the_nodes_that_a_table_needs() {
    let cluster = |workload| {
        let cloud = Cloud { zones: 3, ..Cloud::default() };
        let mut schedule = Schedule {
            workload,
            cloud,
            load: 0.9,
            disk_shares: 6.0,
            ..Schedule::with_faults(15, &[])
        };
        operate(&mut schedule, 0, [Start((15..80).collect())]);
        strike(&mut schedule, Trouble::Crowded, 1, 50 * SECOND..60 * SECOND);
        schedule.cloud.further_nodes = 65;
        schedule
    };
    let schedules = [Workload::Segments, Workload::Directory].map(cluster);
    check(&schedules, Some(Bug::NeverReplicates), |record| {
        record.bad_seconds(TARGET_MS).is_empty()
    });
}
