//! The gate in front of a small model of four cores and a store.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use super::gate::MOST_WAITING;
use super::*;

const CORES: u32 = 4;
const SECONDS: u32 = 20;

/// A client that sends queries of one cost at a steady rate.
struct Load {
    priority: Priority,
    cost_ms: f64,
    per_second: f64,
}

/// What a client saw after the first eight seconds.
#[derive(Debug, Default, Clone)]
struct Seen {
    cores: f64,
    refused: usize,
    slowest: Duration,
    slowest_refusal: Duration,
}

fn load(client: u64, lane: Lane, cost_ms: f64, cores: f64) -> Load {
    let priority = Priority { client: ClientId(client), lane };
    Load { priority, cost_ms, per_second: cores * 1000.0 / cost_ms }
}

fn run(loads: &[Load], store: Duration) -> Vec<Seen> {
    run_with_seed(1, loads, store)
}

/// Runs the gate in front of cores that serve in order of arrival, and a store after them.
fn run_with_seed(seed: u64, loads: &[Load], store: Duration) -> Vec<Seen> {
    let mut random = fastrand::Rng::with_seed(seed);
    let (mut gate, mut seen) = (Gate::new(CORES as usize), vec![Seen::default(); loads.len()]);
    let mut queries = Vec::new();
    let mut ends = BinaryHeap::<Reverse<(Duration, QueryId, Duration, Duration)>>::new();
    let (mut free_at, warm) = (Duration::ZERO, Duration::from_secs(8));
    let cost = |load: usize| Duration::from_secs_f64(loads[load].cost_ms / 1e3);
    for now in (0..u64::from(SECONDS) * 20_000).map(|tick| Duration::from_micros(tick * 50)) {
        for (index, load) in loads.iter().enumerate() {
            if random.f64() < load.per_second / 20_000.0 {
                let outcome = gate.arrive(queries.len() as u64, load.priority);
                queries.push((index, now));
                for id in outcome.err().filter(|_| now > warm).into_iter().flat_map(|it| it.0) {
                    let waited = now - queries[id as usize].1;
                    seen[index].refused += 1;
                    seen[index].slowest_refusal = seen[index].slowest_refusal.max(waited);
                }
            }
        }
        while let Some(&Reverse((_, id, began, queued))) = ends.peek().filter(|end| end.0.0 <= now)
        {
            ends.pop();
            let ((index, arrived), mut bill) = (queries[id as usize], Bill::default());
            (bill.took, bill.is_answered) = (now - began, true);
            bill.add_call(Timing { queued, worked: cost(index), ..Timing::default() });
            gate.leave(id, &bill);
            if now > warm {
                seen[index].cores += cost(index).as_secs_f64() / f64::from(SECONDS - 8);
                seen[index].slowest = seen[index].slowest.max(now - arrived);
            }
        }
        while let Some(id) = gate.admit() {
            let (start, cost) = (free_at.max(now), cost(queries[id as usize].0));
            free_at = start + cost / CORES;
            let end = free_at + store.mul_f64(0.7 + 0.3 * random.f64());
            ends.push(Reverse((end, id, now, start - now)));
        }
    }
    seen
}

#[test]
fn below_the_peak_nothing_is_refused_however_slow_the_store() {
    for store in [10, 120, 600].map(Duration::from_millis) {
        let seen = &run(&[load(1, Lane::Light, 4.0, 3.2)], store)[0];
        assert!(seen.refused == 0 && seen.cores > 3.1, "{seen:?}");
        assert!(seen.slowest < store + Duration::from_millis(60), "{seen:?}");
    }
}

#[test]
fn at_twice_the_peak_the_cores_stay_full_and_answers_stay_quick() {
    for clients in [1, 100] {
        let loads = (0..clients).map(|client| load(client, Lane::Light, 4.0, 8.0 / clients as f64));
        let seen = run(&loads.collect::<Vec<_>>(), Duration::from_millis(120));
        assert!(seen.iter().map(|seen| seen.cores).sum::<f64>() > 3.8, "{seen:?}");
        assert!(seen.iter().all(|seen| seen.slowest < Duration::from_secs(1)), "{seen:?}");
    }
}

/// H370.
#[test]
fn in_a_lasting_overload_no_query_waits_long_for_its_refusal() {
    for cost_ms in [4.0, 40.0] {
        let seen = &run(&[load(1, Lane::Light, cost_ms, 8.0)], Duration::from_millis(120))[0];
        assert!(seen.cores > 3.8, "{seen:?}");
        assert!(seen.slowest_refusal < Duration::from_millis(100), "a refusal was late: {seen:?}");
    }
}

/// The state of a light lane after many queries with these bills, of which some are always waiting.
fn after(bills: &[Bill]) -> Occupancy {
    let (mut gate, mut running) = (Gate::new(1), VecDeque::new());
    let mut ids = 0..;
    for bill in bills.iter().cycle().take(2000) {
        while gate.occupancy(Lane::Light).waiting == 0 {
            gate.arrive(ids.next().unwrap(), Priority::default()).unwrap();
            running.extend(gate.admit());
        }
        gate.leave(running.pop_front().unwrap(), bill);
        running.extend(std::iter::from_fn(|| gate.admit()));
    }
    gate.occupancy(Lane::Light)
}

/// That of a query whose calls each worked for a millisecond, after such waits.
fn answered_after(waits_ms: impl IntoIterator<Item = u64>) -> Bill {
    let (mut bill, worked) = (Bill::default(), Duration::from_millis(1));
    for queued in waits_ms.into_iter().map(Duration::from_millis) {
        bill.add_call(Timing { queued, worked, ..Timing::default() });
        (bill.took, bill.is_answered) = (bill.took.max(queued + 3 * worked), true);
    }
    bill
}

/// H622.
#[test]
fn cheap_queries_that_meet_no_queue_do_not_widen_the_window_for_costly_ones() {
    let (cheap, costly) = (answered_after([0]), answered_after([200; 15]));
    for bills in [&[cheap, costly][..], &[cheap, cheap, cheap, costly]] {
        let left = after(bills);
        assert!(left.is_congested && left.window < 8, "{left:?}");
    }
}

#[test]
fn greedy_clients_split_by_cost_what_a_modest_one_leaves() {
    let loads = [(1, 4.0, 1.0), (2, 2.0, 8.0), (3, 16.0, 20.0)];
    let loads = loads.map(|(client, cost_ms, cores)| load(client, Lane::Light, cost_ms, cores));
    let mut slowest = Vec::new();
    for seed in 1..=24 {
        let seen = run_with_seed(seed, &loads, Duration::from_millis(120));
        assert_eq!(seen[0].refused, 0, "{seen:?}");
        assert!(seen[1..].iter().all(|greedy| (1.25..1.75).contains(&greedy.cores)), "{seen:?}");
        slowest.push(seen[0].slowest);
    }
    // Now and then a burst takes the modest client beyond its share, and it then waits like the others.
    let late = slowest.iter().filter(|it| **it >= Duration::from_millis(250));
    assert!(late.count() <= 4, "{slowest:?}");
}

#[test]
fn a_window_that_costly_queries_have_narrowed_has_room_for_many_cheap_ones() {
    let loads = [load(1, Lane::Light, 2.0, 0.2), load(2, Lane::Light, 200.0, 20.0)];
    let seen = run(&loads, Duration::from_millis(10));
    assert!(seen[0].refused == 0 && seen[1].cores > 3.0, "{seen:?}");
}

#[test]
fn bulk_takes_what_is_left_and_is_not_refused() {
    let loads = [load(1, Lane::Light, 4.0, 2.8), load(1, Lane::Bulk, 20.0, 2.5)];
    let seen = run(&loads, Duration::from_millis(120));
    assert!(seen[0].refused == 0 && seen[0].cores > 2.7, "{seen:?}");
    assert!(seen[1].refused == 0 && seen[1].cores > 1.0, "{seen:?}");
}

/// A gate of 32 cores whose light lane is congested while one client runs a full window of heavy queries.
fn crowded_by_heavy_queries() -> Gate {
    let (mut gate, mut bill) = (Gate::new(32), Bill::default());
    let greedy = Priority { client: ClientId(1), lane: Lane::Heavy };
    (0..60).for_each(|id| gate.arrive(id, greedy).unwrap());
    (100..110).for_each(|id| gate.arrive(id, Priority::default()).unwrap());
    while gate.admit().is_some() {}
    let [queued, worked, took] = [100, 10, 200].map(Duration::from_millis);
    bill.add_call(Timing { queued, worked, ..Timing::default() });
    (bill.took, bill.is_answered) = (took, true);
    (101..110).for_each(|id| gate.leave(id, &bill));
    assert!(gate.occupancy(Lane::Light).is_congested);
    gate
}

#[test]
fn long_heavy_queries_are_not_replaced_while_light_ones_find_the_cores_full() {
    let (mut gate, mut bill) = (crowded_by_heavy_queries(), Bill::default());
    (bill.cpu, bill.took) = (Duration::from_secs(10), Duration::from_secs(10));
    for id in 0..20 {
        gate.leave(id, &bill);
        assert_eq!(gate.admit(), None);
    }
    gate.leave(100, &Bill::default());
    assert!(gate.admit().is_some());
}

#[test]
fn long_queries_from_before_a_window_narrowed_keep_no_other_client_out() {
    let (mut gate, mut bill) = (crowded_by_heavy_queries(), Bill::default());
    (bill.cpu, bill.took) = (Duration::from_secs(10), Duration::from_secs(10));
    gate.leave(0, &bill);
    gate.arrive(200, Priority { client: ClientId(2), lane: Lane::Heavy }).unwrap();
    assert_eq!([gate.admit(), gate.admit()], [Some(200), None]);
}

#[test]
fn no_light_query_is_refused_while_another_clients_heavy_ones_fill_the_cores() {
    let mut gate = crowded_by_heavy_queries();
    for id in 200..400 {
        gate.arrive(id, Priority::default()).unwrap();
        gate.admit();
    }
}

/// Few queries with huge bodies run at once, and the rest of their cost is in no lane.
#[test]
fn no_light_query_is_refused_beside_a_client_that_has_few_heavy_ones_running() {
    let mut gate = crowded_by_heavy_queries();
    (2..32).for_each(|id| gate.leave(id, &Bill::default()));
    for id in 200..400 {
        gate.arrive(id, Priority::default()).unwrap();
    }
}

#[test]
fn a_short_queue_before_a_lull_leaves_room_for_the_usual_load() {
    let (mut gate, mut bill) = (Gate::new(1), Bill::default());
    let [queued, worked, took] = [50, 10, 180].map(Duration::from_millis);
    bill.add_call(Timing { queued, worked, ..Timing::default() });
    (bill.took, bill.is_answered) = (took, true);
    (0..16).for_each(|id| gate.arrive(id, Priority::default()).unwrap());
    while gate.admit().is_some() {}
    (0..15).for_each(|id| gate.leave(id, &bill));
    let left = gate.occupancy(Lane::Light);
    assert!(left.is_congested && left.window >= 10, "{left:?}");
}

#[test]
fn a_queue_that_never_goes_leaves_a_window_too_small_to_have_caused_it() {
    let (mut gate, mut bill) = (Gate::new(CORES as usize), Bill::default());
    let [queued, worked, took] = [100, 10, 200].map(Duration::from_millis);
    bill.add_call(Timing { queued, worked, ..Timing::default() });
    (bill.took, bill.is_answered) = (took, true);
    for id in 0..100 {
        gate.arrive(id, Priority::default()).unwrap();
        assert_eq!(gate.admit(), Some(id));
        gate.leave(id, &bill);
    }
    assert_eq!(gate.occupancy(Lane::Light).window, 10);
}

/// H120.
#[test]
fn a_nodes_backlog_narrows_its_window_only_if_its_calls_meet_queues_too() {
    let window_after = |queued_ms| {
        let (mut gate, mut bill) = (Gate::new(1), Bill::default());
        let [queued, worked, took, backlog] = [queued_ms, 1, 200, 100].map(Duration::from_millis);
        bill.add_call(Timing { queued, worked, ..Timing::default() });
        bill.note_backlog(backlog);
        (bill.took, bill.is_answered) = (took, true);
        for id in 0..200 {
            gate.arrive(id, Priority::default()).unwrap();
            assert_eq!(gate.admit(), Some(id));
            gate.leave(id, &bill);
        }
        gate.occupancy(Lane::Light).window
    };
    assert!(matches!([5, 20].map(window_after), [32, ..8]));
}

#[test]
fn a_line_that_does_not_move_is_bounded_and_empties_when_its_queries_leave() {
    let mut gate = Gate::new(1);
    let priority = |client| Priority { client: ClientId(client), lane: Lane::Bulk };
    let accepted = (0..20_000).filter(|id| gate.arrive(*id, priority(1)).is_ok()).count();
    assert_eq!(accepted, MOST_WAITING);
    assert_eq!(gate.arrive(20_000, priority(2)), Ok(()));
    assert_eq!([gate.admit(), gate.admit()], [Some(0), Some(20_000)]);
    (0..=20_000).for_each(|id| gate.leave(id, &Bill::default()));
    let left = gate.occupancy(Lane::Bulk);
    assert_eq!((left.running, left.waiting, gate.admit()), (0, 0, None));
}
