use std::sync::Arc;
use std::time::{Duration, Instant};

use itertools::Itertools;
use lakepin_cluster::{Capacity, LifeStage, Profile};

use super::*;
use crate::placement::Lineup;
use crate::spread::Spread;

/// Its turn is the first owner's.
const LIGHT: RoundWork = RoundWork { light: true, is_wide: false, partial: false, seed: 5_000 };

fn node(port: u16) -> NodeId {
    NodeId(([127, 0, 0, 1], port).into())
}

/// Two items with the route 1, 2, 3, 4, among the nodes 0 to 4.
fn fixed_routes() -> Placement {
    let members = Arc::new((0..5).map(node).collect());
    let place = |name: u32| {
        let parts = vec![(ObjectId::derived(0), 0), (ObjectId::derived(1), 0)];
        let lineup = Lineup { slots: vec![(ObjectId::derived(name), 1)], founding: 1, parts };
        Placement::on(Spread::whole(&members), &lineup, None)
    };
    let fits = |it: &Placement| {
        let in_turn = it.seats(0, it.turn(LIGHT.seed)).map(|seat| seat.node);
        it.nodes(0).eq((1..5).map(node)) && in_turn.eq(it.nodes(0))
    };
    (0..).map(place).find(fits).unwrap()
}

/// A coordinator, node 0, with those routes.
struct Rig {
    router: Router,
    silent: Vec<u16>,
    silent_for: Duration,
    own_queue: Duration,
    /// The nodes that are found to wait for the store when a round is checked.
    stalled: Vec<u16>,
    now: Instant,
}

type Sent = (u16, Vec<u32>, bool);

impl Rig {
    fn new() -> Self {
        let now = Instant::now();
        Self {
            router: Router::new(node(0), now),
            silent: Vec::new(),
            silent_for: Duration::ZERO,
            own_queue: Duration::ZERO,
            stalled: Vec::new(),
            now,
        }
    }

    fn with_view<T>(&mut self, act: impl FnOnce(&mut View) -> T) -> T {
        let silent_since = &|node: NodeId| {
            self.silent.contains(&node.0.port()).then(|| self.now - self.silent_for)
        };
        act(&mut View {
            router: &mut self.router,
            silent_since,
            own_queue: &|| self.own_queue,
            now: self.now,
        })
    }

    /// Lets the nodes from 1 on show these queues.
    fn show_queues(&mut self, delays_ms: [u64; 4]) {
        for (port, ms) in (0..60).flat_map(|_| (1..).zip(delays_ms)) {
            self.router.note_delay(node(port), Duration::from_millis(ms), self.now);
        }
    }

    /// Runs a round of two items for up to 1 s. Gives its calls, and the nodes of its outcomes.
    fn run(
        &mut self,
        work: RoundWork,
        end: impl Fn(&Sent) -> Option<CallEnd>,
    ) -> (Vec<Sent>, Vec<u16>) {
        static ROUTES: std::sync::LazyLock<Placement> = std::sync::LazyLock::new(fixed_routes);
        let mut round = self.with_view(|view| Round::start(&*ROUTES, &[0, 1], work, view));
        let (mut sent, until) = (Vec::new(), self.now + Duration::from_secs(1));
        while !round.is_done() && self.now < until {
            let Some(RoutedCall { id, node: callee, items, may_decline, .. }) = round.next_call()
            else {
                self.now += CHECK_EVERY;
                self.stalled.iter().for_each(|port| round.isolate(node(*port), self.now));
                self.with_view(|view| round.check(view));
                continue;
            };
            sent.push((callee.0.port(), items.to_vec(), may_decline));
            if let Some(verdict) = end(&sent[id]) {
                self.with_view(|view| round.end_call(id, verdict, view));
            }
        }
        (sent, round.outcomes().iter().map(|outcome| outcome.node.0.port()).collect())
    }

    fn asked(&mut self, work: RoundWork, end: impl Fn(&Sent) -> Option<CallEnd>) -> Vec<u16> {
        self.run(work, end).0.iter().map(|(node, ..)| *node).collect()
    }
}

fn only_owners_are_warm(sent: &Sent) -> Option<CallEnd> {
    if sent.0 <= 2 { answer(sent) } else { all_cold(sent) }
}

fn answer(_: &Sent) -> Option<CallEnd> {
    Some(CallEnd::Answered)
}

fn all_cold((.., may_decline): &Sent) -> Option<CallEnd> {
    Some(if *may_decline { CallEnd::Cold(Vec::new()) } else { CallEnd::Answered })
}

#[test]
fn a_queue_moves_calls_only_to_a_node_that_is_much_quicker_and_only_for_a_while() {
    let mut rig = Rig::new();
    let mut asked_after = |delays_ms: [u64; 4], pause_s| {
        rig.show_queues(delays_ms);
        rig.now += Duration::from_secs(pause_s);
        rig.asked(LIGHT, answer)
    };
    assert_eq!(asked_after([5, 0, 0, 0], 0), [1]);
    assert_eq!(asked_after([120, 2, 0, 0], 0), [2]);
    assert_eq!(asked_after([90, 50, 60, 40], 0), [1]);
    assert_eq!(asked_after([120, 2, 0, 0], 3), [1]);
}

/// H82.
#[test]
fn an_owner_relieves_a_busy_one_unless_it_has_just_shown_a_queue_of_its_own() {
    for coordinator in [0, 2] {
        let mut rig = Rig::new();
        rig.router = Router::new(node(coordinator), rig.now);
        (0..60).for_each(|_| rig.router.note_delay(node(1), Duration::from_millis(50), rig.now));
        assert_eq!(rig.run(LIGHT, only_owners_are_warm).1, [2]);
        (0..60).for_each(|_| rig.router.note_delay(node(2), Duration::from_millis(40), rig.now));
        assert_eq!(rig.run(LIGHT, only_owners_are_warm).1, [1]);
        rig.now += Duration::from_millis(50);
        assert_eq!(rig.run(LIGHT, only_owners_are_warm).1, [2]);
    }
}

/// H121.
#[test]
fn an_owner_leaves_its_own_queue_before_any_reply_has_shown_it() {
    let mut rig = Rig { router: Router::new(node(1), Instant::now()), ..Rig::new() };
    assert_eq!(rig.asked(LIGHT, answer), [1]);
    rig.own_queue = Duration::from_millis(20);
    assert_eq!(rig.asked(LIGHT, answer), [2]);
}

/// H120.
#[test]
fn nobody_reads_the_store_in_place_of_busy_owners_unless_they_are_silent_for_far_longer() {
    for (queue_ms, silent_ms, expected) in
        [(60, 300, 1), (60, 1300, 3), (900, 4000, 1), (1, 300, 1)]
    {
        let silent_for = Duration::from_millis(silent_ms);
        let mut rig = Rig { silent: vec![1, 2], silent_for, ..Rig::new() };
        rig.show_queues([queue_ms, queue_ms, 0, 0]);
        assert_eq!(rig.run(LIGHT, only_owners_are_warm).1, [expected]);
    }
}

/// H454.
#[test]
fn however_slow_the_last_owner_is_no_other_node_is_called() {
    for verdict in [None, Some(CallEnd::Full), Some(CallEnd::Answered)] {
        let mut rig = Rig::new();
        rig.show_queues([0, 1900, 0, 0]);
        let end =
            |sent: &Sent| if sent.0 == 1 { Some(CallEnd::Unreachable) } else { verdict.clone() };
        assert_eq!(rig.asked(LIGHT, end), [1, 2]);
    }
}

/// H373.
#[test]
fn a_node_that_has_declined_is_called_again_only_when_it_has_told_of_its_copy() {
    let mut rig = Rig::new();
    let first_is_cold = |sent: &Sent| if sent.0 == 1 { all_cold(sent) } else { answer(sent) };
    assert_eq!(rig.asked(LIGHT, first_is_cold), [1, 2]);
    let mut questions = Vec::new();
    for _ in 0..100 {
        rig.now += Duration::from_millis(100);
        assert_eq!(rig.asked(LIGHT, first_is_cold), [2]);
        questions.extend(rig.router.copies.take_questions());
    }
    assert!((10..=11).contains(&questions.len()));
    let Question { node, items, .. } = questions.pop().unwrap();
    rig.router.copies.note_held(node, items.into_iter(), rig.now);
    assert_eq!(rig.asked(LIGHT, answer), [1]);
}

/// H454. One reply is enough, and no lucky call or rest undoes it.
#[test]
fn a_node_that_tells_of_long_waits_is_passed_over_and_relieves_no_other() {
    let ms = Duration::from_millis;
    for (slow, queues_ms, expected) in [(1, [0; 4], 2), (2, [60, 0, 0, 0], 1)] {
        let mut rig = Rig::new();
        for port in 1..=2 {
            rig.router.note_excess_wait(node(port), ms(if port == slow { 20 } else { 0 }), rig.now);
        }
        rig.now += ms(1000);
        rig.show_queues(queues_ms);
        rig.now += ms(10);
        assert_eq!(rig.asked(LIGHT, answer), [expected]);
    }
}

/// The nodes that a round about all parts of a `placement` calls first.
fn first_called(rig: &mut Rig, placement: &Placement, parts: u32, work: RoundWork) -> Vec<u16> {
    let items = (0..parts).collect_vec();
    let mut round = rig.with_view(|view| Round::start(placement, &items, work, view));
    std::iter::from_fn(|| round.next_call().map(|call| call.node.0.port())).collect()
}

/// 250 parts on some nodes in three zones, which have room for a copy each.
fn in_zones(
    ports: impl Iterator<Item = u16>,
    stage: LifeStage,
    before: Option<&Placement>,
) -> Placement {
    let member = |port| {
        let size = Capacity { disk_mib: 40 << 10, memory_mib: 6 << 10, cores: 4 };
        let zone = Some(u32::from(port % 3));
        (node(port), Profile { size, zone, stage, ..Profile::new(node(port), None, None) })
    };
    let members = Arc::new(ports.map(member).collect());
    let parts = (0..250).map(|it| (ObjectId::derived(it), 1)).collect_vec();
    let spread = Spread::new(&members, ObjectId::derived(0), 200 << 30, None);
    Placement::on(spread, &Lineup::of(&parts), before)
}

/// H454.
#[test]
fn a_round_keeps_to_one_zone_and_leaves_only_a_slow_nodes_parts_to_one_other() {
    let (mut rig, placement) = (Rig::new(), in_zones(0..33, LifeStage::Serving, None));
    rig.router.note_excess_wait(node(4), Duration::from_millis(20), rig.now);
    let mut turns = [0; 3];
    for seed in 0..90 {
        let work = RoundWork { light: false, seed, ..LIGHT };
        let called = first_called(&mut rig, &placement, 250, work);
        let zones = called.iter().map(|port| port % 3).unique().collect_vec();
        assert!(!called.contains(&4), "{called:?}");
        match zones[..] {
            [zone] => turns[usize::from(zone)] += 1,
            _ => turns[1] += 1,
        }
        assert!(zones.len() <= 2 && called.len() <= [11, 21][zones.len() - 1], "{called:?}");
    }
    assert!(turns.iter().all(|turns| (20..=40).contains(turns)), "{turns:?}");
    let wide = RoundWork { is_wide: true, ..LIGHT };
    assert!(first_called(&mut rig, &placement, 250, wide).len() > 30);
}

/// H373. The home changes many times while its nodes are heard of, one by one.
#[test]
fn a_node_that_owned_parts_only_while_it_was_joining_is_never_called() {
    let grow = |before: Option<_>, step: u16| {
        Some(in_zones(0..5 * step, LifeStage::Joining, before.as_ref()))
    };
    let placement = in_zones(0..100, LifeStage::Serving, (1..=20).fold(None, grow).as_ref());
    let (home, mut rig) = (placement.home(), Rig::new());
    rig.router.note_absence(home[0], rig.now);
    home.iter().for_each(|node| rig.router.note_delay(*node, Duration::from_millis(200), rig.now));
    let called = first_called(&mut rig, &placement, 250, LIGHT);
    assert!(called.iter().all(|port| home.contains(&node(*port))), "{called:?}");
}

/// H373.
#[test]
fn no_node_that_the_home_has_left_behind_is_called_beside_an_owner() {
    let placement =
        in_zones(0..100, LifeStage::Serving, Some(&in_zones(0..40, LifeStage::Serving, None)));
    let (home, mut rig) = (placement.home(), Rig::new());
    rig.router.note_absence(home[0], rig.now);
    home.iter().for_each(|node| rig.router.note_delay(*node, Duration::from_millis(200), rig.now));
    let called = first_called(&mut rig, &placement, 250, LIGHT);
    assert!(called.iter().all(|port| home.contains(&node(*port))), "{called:?}");
}

/// H373.
#[test]
fn a_call_that_is_late_or_refused_is_repeated_on_no_former_owner() {
    let placement =
        in_zones(0..100, LifeStage::Serving, Some(&in_zones(0..40, LifeStage::Serving, None)));
    for (item, is_late) in (0..250).cartesian_product([false, true]) {
        let mut rig = Rig::new();
        let mut round = rig.with_view(|view| Round::start(&placement, &[item], LIGHT, view));
        while let Some(RoutedCall { id, node, .. }) = round.next_call() {
            assert!(placement.owners(item).contains(&node), "{item}");
            rig.now += Duration::from_millis(600);
            rig.with_view(|view| match is_late {
                true => round.check(view),
                false => round.end_call(id, CallEnd::Full, view),
            });
        }
    }
}

/// H623.
#[test]
fn a_partial_round_splits_no_call_that_is_only_late_or_refused() {
    for verdict in [None, Some(CallEnd::Full)] {
        let mut rig = Rig::new();
        rig.show_queues([400; 4]);
        let (sent, _) = rig.run(RoundWork { partial: true, ..LIGHT }, |_| verdict.clone());
        assert!(sent.len() <= 2 && sent.iter().all(|(_, items, _)| items.len() == 2), "{sent:?}");
    }
}

#[test]
fn only_the_cold_items_move_on_and_the_next_round_remembers() {
    let mut rig = Rig::new();
    let lacks_one = |(node, items, _): &Sent| match *node == 1 && items.contains(&1) {
        true => Some(CallEnd::Cold(vec![1])),
        false => Some(CallEnd::Answered),
    };
    assert_eq!(rig.asked(LIGHT, lacks_one), [1, 1, 2]);
    assert_eq!(rig.run(LIGHT, lacks_one).0, [(1, vec![0], true), (2, vec![1], true)]);
}

#[test]
fn where_all_are_cold_the_first_owner_reads_the_store() {
    let mut rig = Rig::new();
    assert_eq!(rig.asked(LIGHT, all_cold), [1, 2, 3, 4, 1]);
    assert_eq!(rig.asked(LIGHT, all_cold), [1]);
}

#[test]
fn a_cold_owner_that_has_no_room_leaves_the_reads_to_the_other() {
    let mut rig = Rig::new();
    let first_is_full = |sent: &Sent| match sent {
        (1, _, false) => Some(CallEnd::Full),
        _ => all_cold(sent),
    };
    assert_eq!(rig.run(LIGHT, first_is_full).1, [1]);
    assert_eq!(rig.asked(LIGHT, first_is_full), [2]);
}

#[test]
fn the_first_node_with_room_on_its_disk_reads_the_store() {
    for (full_disks, reader) in [(2, 3), (4, 1)] {
        let mut rig = Rig::new();
        let some_lack_room = |sent: &Sent| match sent {
            (node, _, true) if *node <= full_disks => Some(CallEnd::NoRoom(vec![0, 1])),
            _ => all_cold(sent),
        };
        assert_eq!(rig.run(LIGHT, some_lack_room).1, [reader]);
    }
}

/// H628.
#[test]
fn without_room_anywhere_only_a_long_queue_moves_reads_from_the_owners_who_have_the_headers() {
    for (owners_ms, reader) in [(100, 1), (400, 3)] {
        let mut rig = Rig::new();
        rig.show_queues([owners_ms, owners_ms, 0, 0]);
        let none_has_room = |sent: &Sent| match sent {
            (_, _, true) => Some(CallEnd::NoRoom(vec![0, 1])),
            _ => all_cold(sent),
        };
        assert_eq!(rig.run(LIGHT, none_has_room).1, [reader]);
    }
}

#[test]
fn a_call_that_is_declined_after_its_hedge_was_declined_is_asked_again() {
    let (mut rig, routes) = (Rig::new(), fixed_routes());
    let mut round = rig.with_view(|view| Round::start(&routes, &[0, 1], LIGHT, view));
    rig.now += Duration::from_secs(1);
    rig.with_view(|view| round.check(view));
    let asked = std::iter::from_fn(|| round.next_call().map(|call| call.node.0.port()));
    assert_eq!(asked.collect_vec(), [1, 2]);
    for (call, verdict) in [(1, CallEnd::Cold(vec![0])), (0, CallEnd::Cold(vec![1]))] {
        rig.with_view(|view| round.end_call(call, verdict, view));
    }
    while let Some(id) = round.next_call().map(|call| call.id) {
        rig.with_view(|view| round.end_call(id, CallEnd::Answered, view));
    }
    assert!(round.is_answered());
}

#[test]
fn a_stalled_call_is_doubled_only_if_it_is_light_and_another_node_is_warm() {
    let stalls =
        |then: fn(&Sent) -> Option<CallEnd>| move |sent: &Sent| then(sent).filter(|_| sent.0 != 1);
    assert_eq!(Rig::new().run(LIGHT, stalls(answer)).1, [2]);
    assert_eq!(Rig::new().asked(RoundWork { light: false, ..LIGHT }, stalls(answer)), [1]);
    let (sent, blamed) = Rig::new().run(LIGHT, stalls(all_cold));
    assert!(sent.iter().all(|(.., may_decline)| *may_decline));
    assert_eq!(blamed, [1]);
}

#[test]
fn the_coordinator_stands_in_for_a_route_that_has_failed_but_not_for_a_silent_one() {
    let unreachable =
        |sent: &Sent| if sent.0 == 0 { answer(sent) } else { Some(CallEnd::Unreachable) };
    assert_eq!(Rig::new().asked(LIGHT, unreachable), [1, 2, 3, 4, 0]);
    let mut rig = Rig { silent: vec![1, 2, 3, 4], ..Rig::new() };
    assert_eq!(rig.asked(LIGHT, |_| None), [1]);
}

#[test]
fn when_all_are_busy_neither_a_longer_queue_nor_silence_sends_a_call_to_a_cold_node() {
    for silent in [vec![], vec![1, 2]] {
        let mut rig = Rig { silent, ..Rig::new() };
        for (port, ms) in (0..60).flat_map(|_| [(1, 600), (2, 500), (3, 80)]) {
            rig.router.note_delay(node(port), Duration::from_millis(ms), rig.now);
        }
        assert_eq!(rig.run(LIGHT, only_owners_are_warm).1, [1]);
    }
}

#[test]
fn a_node_without_the_store_is_passed_over_until_it_may_have_it_again() {
    let mut rig = Rig::new();
    let refused = |sent: &Sent| if sent.0 == 1 { Some(CallEnd::NoStore) } else { answer(sent) };
    assert_eq!(rig.asked(LIGHT, refused), [1, 2]);
    assert_eq!(rig.asked(LIGHT, refused), [2]);
    rig.now += Duration::from_secs(6);
    assert_eq!(rig.asked(LIGHT, answer), [1]);
}

#[test]
fn a_coordinator_on_the_route_stands_in_only_if_it_hears_another_node_of_it() {
    for (silent, reads_the_store) in [(vec![1, 2], true), (vec![1, 2, 4], false)] {
        let silent_for = Duration::from_secs(1);
        let mut rig = Rig { silent: silent.clone(), silent_for, ..Rig::new() };
        rig.router = Router::new(node(3), rig.now);
        let (sent, _) = rig.run(LIGHT, |sent| all_cold(sent).filter(|_| !silent.contains(&sent.0)));
        assert_eq!(sent.contains(&(3, vec![0, 1], false)), reads_the_store);
    }
}

#[test]
fn without_any_budget_an_item_is_still_not_given_up_for_anothers_failure() {
    let mut rig = Rig::new();
    while rig.router.spend(1, rig.now) {}
    let end = |sent: &Sent| if sent.1.contains(&1) { Some(CallEnd::Unable) } else { answer(sent) };
    assert!(rig.run(RoundWork { partial: true, ..LIGHT }, end).0.contains(&(1, vec![0], false)));
}

#[test]
fn when_every_call_fails_retries_add_a_fifth() {
    let mut rig = Rig::new();
    let calls = (0..20_000).map(|_| {
        rig.now += Duration::from_millis(1);
        rig.asked(LIGHT, |_| Some(CallEnd::Unable)).len()
    });
    assert!((23_000..24_400).contains(&calls.sum::<usize>()));
}

#[test]
fn the_other_owner_answers_for_a_dead_one_even_when_the_budget_is_spent() {
    for others in [answer, all_cold] {
        let mut rig = Rig::new();
        while rig.router.spend(1, rig.now) {}
        let end = |sent: &Sent| if sent.0 == 1 { Some(CallEnd::Unreachable) } else { others(sent) };
        assert_eq!(rig.run(LIGHT, end).1, [2]);
    }
}

#[test]
fn an_item_that_fails_or_stalls_is_told_from_the_others() {
    for trouble in [Some(CallEnd::BadData), Some(CallEnd::Unable), None] {
        let mut rig = Rig { stalled: vec![1], ..Rig::new() };
        let work = RoundWork { light: false, is_wide: true, partial: true, seed: 0 };
        let end = |sent: &Sent| if sent.1.contains(&1) { trouble.clone() } else { answer(sent) };
        let (sent, outcomes) = rig.run(work, end);
        assert!(sent.iter().any(|(_, items, _)| *items == [0]));
        assert_eq!(outcomes.len(), 2);
    }
}

/// A reply that counted twice, or not at all, would make a wrong answer.
#[test]
fn whatever_happens_each_item_has_one_outcome_and_an_answer_is_to_exactly_its_items() {
    use CallEnd::*;
    for seed in 0..3000 {
        let (mut random, mut rig) = (fastrand::Rng::with_seed(seed), Rig::new());
        let members = Arc::new((0..random.u16(1..8)).map(node).collect());
        let parts = (0..12).map(|item| (ObjectId::derived((seed, item)), 1)).collect_vec();
        let (routes, items) = (Placement::new(&members, &parts, None), (2..12).collect_vec());
        let light = random.bool();
        let work = RoundWork { light, is_wide: !light, partial: random.bool(), seed };
        let mut round = rig.with_view(|view| Round::start(&routes, &items, work, view));
        let (mut sent, mut waiting, mut answered) = (Vec::new(), Vec::new(), Vec::new());
        while !round.is_done() {
            while let Some(call) = round.next_call() {
                waiting.push(call.id);
                sent.push(call.items.to_vec());
            }
            assert!(!waiting.is_empty() && sent.len() < 2000, "seed {seed}");
            if random.u8(..3) == 0 {
                rig.silent = (0..7).filter(|_| random.u8(..4) == 0).collect();
                rig.now += Duration::from_millis(random.u64(..400));
                (work.partial).then(|| round.isolate(node(random.u16(..20)), rig.now));
                rig.with_view(|view| round.check(view));
                continue;
            }
            let call = waiting.swap_remove(random.usize(..waiting.len()));
            let cold = Cold((0..sent[call].len() as u32).filter(|_| random.bool()).collect());
            let failures = [cold, NoStore, Unreachable, Unable, Full, BadData];
            let verdict = failures.get(random.usize(..16)).cloned().unwrap_or(Answered);
            answered.extend((verdict == Answered).then_some(call));
            rig.with_view(|view| round.end_call(call, verdict, view));
        }
        let outcomes = round.outcomes();
        let covered = outcomes.iter().flat_map(|outcome| outcome.items.clone()).sorted();
        assert_eq!(covered.collect_vec(), items, "seed {seed}");
        for RoundOutcome { items, call, .. } in outcomes {
            assert!(!answered.contains(&call) || sent[call] == items, "seed {seed}");
        }
    }
}

#[test]
fn nodes_that_were_cut_off_agree_on_who_reads_the_store_once_they_are_back() {
    let parts = [(ObjectId::derived(0), 1)];
    let on = |ports: std::ops::Range<u16>, previous: Option<&Placement>| {
        Placement::new(&Arc::new(ports.map(node).collect()), &parts, previous)
    };
    let usual = on(0..50, None).nodes(0).collect_vec();
    for dead in [&usual[..2], &usual[..]] {
        let reader_for = |port| {
            let routes = on(0..50, Some(&on(port..port + 1, None)));
            let mut rig = Rig { router: Router::new(node(port), Instant::now()), ..Rig::new() };
            let mut round = rig.with_view(|view| Round::start(&routes, &[0], LIGHT, view));
            while let Some(RoutedCall { id, node, may_decline, .. }) = round.next_call() {
                let verdict = match all_cold(&(0, Vec::new(), may_decline)) {
                    Some(verdict) if !dead.contains(&node) => verdict,
                    _ => CallEnd::Unreachable,
                };
                rig.with_view(|view| round.end_call(id, verdict, view));
            }
            assert!(round.is_answered());
            round.outcomes()[0].node
        };
        let readers = (0..50).map(reader_for).unique().collect_vec();
        assert!(readers.len() == 1 || readers.iter().all(|it| usual.contains(it)), "{readers:?}");
    }
}

#[test]
fn a_long_silence_sends_a_call_to_a_cold_node_although_all_are_busy() {
    let mut rig = Rig { silent: vec![1], silent_for: Duration::from_secs(2), ..Rig::new() };
    rig.show_queues([60; 4]);
    let (sent, answered) = rig.run(LIGHT, all_cold);
    assert!(answered == [2] && sent.iter().all(|sent| sent.0 != 1));
}
