//! Queries that keep to one segment, and need both of its owners.

use itertools::iproduct;

use crate::events::{check, double_and_halve, replace_each};
use crate::judge::Record;
use crate::schedule::{Bug, Cloud, Fault, SECOND, Schedule, Time, Trouble, Workload};

const ZONES: usize = 3;
const LOST_AT: Time = 2 * SECOND;

/// Any two of its zones have disks for 2.5 copies of the index.
fn cluster(nodes: usize, seed: u64, load: f64) -> Schedule {
    let (workload, cloud) = (Workload::OneSegment, Cloud { zones: ZONES, ..Cloud::default() });
    Schedule { seed, load, workload, cloud, disk_shares: 3.75, ..Schedule::with_faults(nodes, &[]) }
}

/// H82.
#[test]
fn no_query_is_refused_while_the_second_owner_idles() {
    let schedules = iproduct!([2, 3], 0..10).map(|(nodes, seed)| cluster(nodes, seed, 1.4));
    check(&Vec::from_iter(schedules), None, |record| record.failed() == 0);
}

/// Three nodes, of which node 1 is the first owner and node 2 the second.
fn check_coordinator(node: usize, load: f64, bug: Option<Bug>) {
    let mut schedules = Vec::from_iter((0..10).map(|seed| cluster(3, seed, load)));
    for schedule in &mut schedules {
        schedule.cloud = Cloud { only_coordinator: Some(node), ..Cloud::default() };
    }
    check(&schedules, bug, |record| record.failed() == 0);
}

/// H82.
#[test]
fn the_same_holds_if_a_third_node_coordinates_all_queries() {
    check_coordinator(0, 1.4, None);
}

/// H150.
#[test]
fn a_third_node_can_use_over_four_fifths_of_both_owners() {
    check_coordinator(0, 1.65, Some(Bug::SecondOwnerIdles));
}

/// H121.
#[test]
fn the_same_holds_if_an_owner_coordinates_all_queries() {
    (1..=2).for_each(|owner| check_coordinator(owner, 1.4, None));
    (1..=2).for_each(|owner| check_coordinator(owner, 1.7, Some(Bug::OverlooksOwnQueue)));
}

/// H83.
#[test]
fn nodes_are_replaced_doubled_and_halved_without_a_failure() {
    let schedule = |(nodes, seed, event): (_, _, fn(&mut Schedule))| {
        let mut schedule = cluster(nodes, seed, 1.3);
        event(&mut schedule);
        schedule
    };
    let schedules = iproduct!([3, 6], 0..3, [replace_each, double_and_halve]).map(schedule);
    check(&Vec::from_iter(schedules), Some(Bug::NeverHandsOver), |record| record.failed() == 0);
}

/// For each way to lose a zone for 30 s, what became of the queries that the other zones were sent.
fn after_lost_zones(disk_shares: f64, bug: Option<Bug>) -> impl Iterator<Item = Record> {
    with_seed_after_lost_zones(0, disk_shares, bug)
}

fn with_seed_after_lost_zones(
    seed: u64,
    disk_shares: f64,
    bug: Option<Bug>,
) -> impl Iterator<Item = Record> {
    let cases = iproduct!([3, 6], [Trouble::Dies, Trouble::Pauses], 0..ZONES);
    cases.map(move |(count, trouble, zone)| {
        let (nodes, time) =
            ((zone..count).step_by(ZONES).collect(), LOST_AT..LOST_AT + 30 * SECOND);
        let faults = vec![Fault { trouble, nodes, time }];
        let record =
            crate::run(&Schedule { faults, bug, disk_shares, ..cluster(count, seed, 1.3) });
        record.of_nodes(|node| node % ZONES != zone)
    })
}

/// H83.
#[test]
fn with_a_copy_in_each_zone_the_loss_of_an_owner_fails_no_query() {
    assert!(after_lost_zones(5.0, None).all(|record| record.failed() == 0));
}

/// H83 and H850. The lost owner is dropped after 4 s, and its replacement then copies its whole share. It has to
/// keep that after the owner has returned empty.
#[test]
fn with_two_copies_refusals_end_once_the_lost_owner_is_replaced() {
    let is_back = |record: Record| {
        record.bad_seconds(Time::MAX).iter().all(|it| *it as Time * SECOND < LOST_AT + 15 * SECOND)
    };
    for seed in 0..6 {
        assert!(with_seed_after_lost_zones(seed, 3.75, None).all(is_back), "seed {seed}");
    }
    assert!(!after_lost_zones(3.75, Some(Bug::NeverAnnounces)).all(is_back));
}

/// Known bug H83.
#[test]
#[should_panic(expected = "queries were refused")]
fn with_two_copies_the_loss_of_an_owner_fails_no_query() {
    assert!(after_lost_zones(3.75, None).all(|it| it.failed() == 0), "queries were refused");
}

/// Known bug H83. Release 0.6.0 met this bound, by calls to nodes without a copy.
#[test]
#[should_panic(expected = "the refusals went on")]
fn with_two_copies_refusals_end_within_5_s_of_the_loss_of_an_owner() {
    let is_back = |record: Record| {
        record.bad_seconds(Time::MAX).iter().all(|it| *it as Time * SECOND < LOST_AT + 5 * SECOND)
    };
    assert!(after_lost_zones(3.75, None).all(is_back), "the refusals went on");
}
