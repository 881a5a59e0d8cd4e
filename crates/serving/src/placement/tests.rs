use itertools::Itertools;
use lakepin_cluster::{Capacity, Profile};

use super::*;

fn members(count: u16) -> Arc<Members> {
    Arc::new((0..count).map(|i| NodeId(([127, 0, 0, 1], 7000 + i).into())).collect())
}

fn equal_items(salt: u64, count: u64) -> Vec<(ObjectId, u64)> {
    (0..count).map(|i| (ObjectId::derived((salt, i)), 1000)).collect()
}

fn owners_in(placement: &Placement) -> Vec<Vec<NodeId>> {
    (0..placement.parts.len() as u32).map(|index| placement.owners(index).collect()).collect()
}

fn place(members: &Arc<Members>, items: &[(ObjectId, u64)]) -> Vec<Vec<NodeId>> {
    owners_in(&Placement::new(members, items, None))
}

fn sorted_loads(members: &Members, placed: &[Vec<NodeId>], ranks: usize) -> Vec<usize> {
    let load = |node| placed.iter().filter(|owners| owners[..ranks].contains(node)).count();
    members.nodes().iter().map(load).sorted_unstable().collect()
}

/// The copies that `after` has on nodes that lacked them `before`.
fn new_copies(before: &[Vec<NodeId>], after: &[Vec<NodeId>]) -> usize {
    let of_item = |(old, new): (&Vec<NodeId>, &Vec<NodeId>)| {
        new.iter().filter(|node| !old.contains(node)).count()
    };
    before.iter().zip(after).map(of_item).sum()
}

#[test]
fn twelve_equal_items_on_three_nodes_come_out_even() {
    let members = members(3);
    for salt in 0..200 {
        let placed = place(&members, &equal_items(salt, 12));
        assert!(sorted_loads(&members, &placed, 1)[2] <= 5);
        assert_eq!(sorted_loads(&members, &placed, 2), [8, 8, 8]);
        assert!(placed.iter().all(|owners| owners[0] != owners[1]));
    }
}

#[test]
fn uneven_weights_stay_within_one_item_of_the_bound() {
    let mut rng = fastrand::Rng::with_seed(1);
    for node_count in [2, 7, 50] {
        let members = members(node_count);
        let items: Vec<_> = (0..300).map(|i| (ObjectId::derived(i), 1 << rng.u32(0..12))).collect();
        let mean = items.iter().map(|item| item.1).sum::<u64>() as f64 / f64::from(node_count);
        let placed = place(&members, &items);
        for node in members.nodes() {
            let held = items.iter().zip(&placed).filter(|(_, owners)| owners.contains(node));
            let load: u64 = held.map(|(item, _)| item.1).sum();
            assert!(load as f64 <= 2.0 * 1.1 * mean + 2048.0);
        }
    }
}

#[test]
fn a_lone_node_owns_everything() {
    let members = members(1);
    assert_eq!(place(&members, &equal_items(0, 2)), [members.nodes(), members.nodes()]);
}

#[test]
fn growth_moves_items_seldom_and_fewer_than_it_adds() {
    let (members, items) = (members(12), equal_items(0, 400));
    let placed: Vec<_> = (200..=400).map(|count| place(&members, &items[..count])).collect();
    let moved: Vec<_> = placed.windows(2).map(|pair| new_copies(&pair[0], &pair[1])).collect();
    assert!(moved.iter().filter(|copies| **copies > 0).count() <= 17);
    assert!(moved.iter().sum::<usize>() < 2 * 200);
}

fn check_shares_moved(before: &Arc<Members>, after: &Arc<Members>, items: u64, most_shares: f64) {
    let moved = (0..20).map(|salt| {
        let items = equal_items(salt, items);
        new_copies(&place(before, &items), &place(after, &items))
    });
    let nodes = before.nodes().len();
    let shares = (moved.sum::<usize>() * nodes) as f64 / (20 * 2 * items) as f64;
    assert!(shares <= most_shares, "{shares} shares moved on {nodes} nodes");
}

/// Another node changes half of its side.
#[test]
fn a_node_that_leaves_moves_about_one_and_a_half_shares() {
    for (nodes, items, most_shares) in [(3, 15, 1.1), (12, 120, 2.1), (10, 2000, 1.6)] {
        check_shares_moved(&members(nodes), &members(nodes - 1), items, most_shares);
    }
}

/// Known bug B661. Release 0.5.0 met this bound.
#[test]
#[should_panic(expected = "shares moved")]
fn a_node_that_leaves_moves_little_more_than_its_share() {
    check_shares_moved(&members(10), &members(9), 2000, 1.1);
}

#[test]
fn a_node_that_leaves_one_of_two_zones_moves_little_more_than_its_share() {
    for (size, items, most_shares) in [(6, 120, 1.6), (5, 2000, 1.1)] {
        check_shares_moved(&zoned(&[size, size]), &zoned(&[size, size - 1]), items, most_shares);
    }
}

#[test]
fn a_new_node_among_a_thousand_moves_few_items() {
    let items = equal_items(0, 2000);
    assert!(new_copies(&place(&members(1000), &items), &place(&members(1001), &items)) <= 60);
}

#[test]
fn only_a_loss_lets_history_choose_owners_and_former_owners_follow_while_they_are_members() {
    let mut random = fastrand::Rng::with_seed(1);
    let items = equal_items(0, 300);
    let mut previous = Placement::new(&members(20), &items[..200], None);
    let mut has_lost = false;
    for _ in 0..50 {
        let members = if random.bool() { members(random.u16(15..25)) } else { members(20) };
        let items = &items[..random.usize(200..300)];
        let next = Placement::new(&members, items, Some(&previous));
        has_lost = next.width() < previous.width() || has_lost && next.width() == previous.width();
        let (owners, fresh) = (owners_in(&next), place(&members, items));
        assert!(has_lost || owners == fresh);
        for ranks in 1..=LEAST_OWNERS {
            let most = |placed| sorted_loads(&members, placed, ranks).pop().unwrap();
            assert!(2 * most(&owners) <= 3 * most(&fresh));
        }
        for index in 0..200 {
            let former = previous.owners(index).filter(|node| members.contains(*node));
            let expected = next.owners(index).chain(former).unique().collect_vec();
            let route = next.nodes(index).collect_vec();
            assert!(route.starts_with(&expected) && route.iter().all_unique());
        }
        previous = next;
    }
}

/// So many nodes in each zone.
fn zoned(sizes: &[u16]) -> Arc<Members> {
    let zones = sizes.iter().enumerate().flat_map(|(zone, size)| (0..*size).map(move |_| zone));
    let member = |((node, _), zone): ((_, _), usize)| {
        (node, Profile::new(node, None, Some(&zone.to_string())))
    };
    Arc::new(members(sizes.iter().sum()).iter().zip(zones).map(member).collect())
}

#[test]
fn owners_lie_in_different_zones_and_the_nodes_of_equal_zones_have_even_loads() {
    for sizes in [&[1, 1, 1][..], &[4, 4, 4], &[5, 5], &[30, 30, 30], &[2, 1], &[8, 3, 1]] {
        let members = zoned(sizes);
        let zone = |node| members.profile(members.index_of(node).unwrap()).zone;
        for salt in 0..20 {
            let placed = place(&members, &equal_items(salt, 15 * members.nodes().len() as u64));
            assert!(placed.iter().all(|owners| zone(owners[0]) != zone(owners[1])));
            let most = sorted_loads(&members, &placed, 2).pop().unwrap();
            assert!(most <= if sizes.iter().all_equal() { 33 } else { 49 }, "{sizes:?} {most}");
        }
    }
}

#[test]
fn the_parts_of_any_lost_zone_fall_evenly_on_the_other_nodes() {
    for (salt, (size, items, most)) in
        itertools::iproduct!(0..5, [(4, 32, 5), (11, 241, 12), (83, 2500, 17)])
    {
        let members = zoned(&[size; 3]);
        let zone = |node| members.profile(members.index_of(node).unwrap()).zone;
        let placed = place(&members, &equal_items(salt, items));
        for lost in members.nodes().iter().map(|node| zone(*node)).unique() {
            let loads =
                placed.iter().counts_by(|owners| owners.iter().find(|it| zone(**it) != lost));
            assert!(loads.values().all(|load| *load <= most), "{size} {:?}", loads.values().max());
        }
    }
}

#[test]
fn a_turn_asks_half_of_the_nodes_and_each_owner_has_one_of_the_two() {
    let cases = [(members(4), 2), (members(7), 4), (zoned(&[2; 3]), 3), (zoned(&[11, 11, 10]), 17)];
    for (members, most) in cases.into_iter().chain([(zoned(&[5, 5]), 5)]) {
        let placement = Placement::new(&members, &equal_items(0, 500), None);
        for turn in [Turn([0.0, 1.0, 1.0]), Turn([1.0, 0.0, 1.0])] {
            let asked = (0..500).map(|item| placement.seats(item, turn).next().unwrap().node);
            assert_eq!(asked.unique().count(), most);
        }
    }
}

const GIB: u64 = 1 << 30;

/// 200 parts of a table of 8 GiB, on so many nodes in each zone that have disks of so many MiB.
fn on_disks(sizes: &[u16], disk_mib: u32, previous: Option<&Placement>) -> Placement {
    let member = |(zone, number): (usize, u16)| {
        let node = NodeId(([127, 0, 0, 1], 100 * zone as u16 + number).into());
        let size = Capacity { disk_mib, ..Capacity::default() };
        (node, Profile { size, zone: Some(zone as u32), ..Profile::new(node, None, None) })
    };
    let nodes =
        sizes.iter().enumerate().flat_map(|(zone, size)| (0..*size).map(move |it| (zone, it)));
    let spread =
        Spread::new(&Arc::new(nodes.map(member).collect()), ObjectId::derived(0), 8 * GIB, None);
    Placement::on(spread, &Lineup::of(&equal_items(0, 200)), previous)
}

fn zone_of(node: NodeId) -> u16 {
    node.0.port() / 100
}

/// H454.
#[test]
fn three_zones_with_room_hold_an_even_copy_each_and_a_round_keeps_to_one() {
    let placement = on_disks(&[8, 8, 7], 1800, None);
    let owners = owners_in(&placement);
    assert!(owners.iter().all(|it| it.iter().copied().map(zone_of).sorted().eq(0..3)));
    let held = owners.iter().flatten().counts();
    assert!(held.iter().all(|(node, count)| *count <= if zone_of(**node) == 2 { 31 } else { 27 }));
    assert!(sorted_loads(placement.members(), &owners, 1)[22] <= 10);
    let zone_in_turn = |seed| {
        let first =
            |item| zone_of(placement.seats(item, placement.turn(seed)).next().unwrap().node);
        (0..200).map(first).all_equal_value().unwrap()
    };
    let turns = (0..2300).map(zone_in_turn).counts();
    assert!([800, 800, 700].iter().zip(0..).all(|(even, zone)| turns[&zone].abs_diff(*even) < 70));
    assert_eq!(placement.spread().lacking_for_three_copies(), 0);
}

#[test]
fn without_that_room_there_are_two_owners_and_the_lack_is_known() {
    let placement = on_disks(&[8; 3], 1024, None);
    assert!(
        owners_in(&placement).iter().all(|it| it.len() == 2 && zone_of(it[0]) != zone_of(it[1]))
    );
    assert_eq!(placement.spread().lacking_for_three_copies() / GIB, 9);
    assert_eq!(on_disks(&[8; 2], 9000, None).spread().lacking_for_three_copies(), 0);
}

#[test]
fn nothing_is_copied_for_a_lost_zone_also_by_a_node_that_knows_of_no_loss() {
    let usual = on_disks(&[8; 3], 1800, None);
    for previous in [Some(&usual), None] {
        let during = owners_in(&on_disks(&[8, 8], 1800, previous));
        assert!(
            new_copies(&owners_in(&usual), &during) == 0 && during.iter().all(|it| it.len() == 2)
        );
    }
}

#[test]
fn the_nodes_of_one_zone_come_and_go_without_moving_the_copy_of_the_next() {
    let in_zone_1 =
        |it| owners_in(&it).concat().into_iter().filter(|it| zone_of(*it) == 1).collect_vec();
    let usual = in_zone_1(on_disks(&[8; 3], 1800, None));
    for size in 1..12 {
        assert_eq!(in_zone_1(on_disks(&[8, 8, size], 1800, None)), usual);
    }
}

#[test]
fn a_part_that_comes_during_a_loss_keeps_the_living_one_of_its_usual_owners() {
    let (all, items) = (zoned(&[4; 3]), equal_items(0, 200));
    let left = Arc::new(all.iter().take(8).collect());
    let before = Placement::new(&all, &items[..100], None);
    let during =
        Placement::new(&left, &items, Some(&Placement::new(&left, &items[..100], Some(&before))));
    for (mut usual, owners) in place(&all, &items).into_iter().zip(owners_in(&during)) {
        usual.retain(|node| left.contains(*node));
        assert!(owners.starts_with(&usual));
    }
}

#[test]
fn a_lost_node_that_is_heard_of_again_while_it_leaves_owns_nothing() {
    let (all, items) = (members(4), equal_items(0, 40));
    let before = Placement::new(&all, &items, None);
    let during = Placement::new(&members(3), &items, Some(&before));
    let leaves = |(node, profile): (NodeId, Profile)| match node == all.node(3) {
        true => (node, Profile { stage: LifeStage::Leaving, ..profile }),
        false => (node, profile),
    };
    let after = Placement::new(&Arc::new(all.iter().map(leaves).collect()), &items, Some(&during));
    assert_eq!(owners_in(&after), owners_in(&during));
}

#[test]
fn after_any_history_of_members_each_part_has_two_owners_that_stay() {
    use LifeStage::{Joining, Leaving, Serving};
    for seed in 0..2000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let all = zoned([&[4][..], &[2, 2], &[2, 2, 2], &[5, 1]][seed as usize % 4]);
        let (mut stages, mut placement) = (vec![Some(Serving); all.nodes().len()], None);
        for _ in 0..12 {
            let changed = rng.usize(1..stages.len());
            stages[changed] =
                [None, None, Some(Joining), Some(Serving), Some(Leaving)][rng.usize(..5)];
            let up = all.iter().zip(&stages).filter_map(|((node, profile), stage)| {
                Some((node, Profile { stage: (*stage)?, ..profile }))
            });
            let (members, items) = (Arc::new(up.collect()), equal_items(0, rng.u64(8..16)));
            let next = Placement::new(&members, &items, placement.as_ref());
            for owners in owners_in(&next) {
                let staying = owners.iter().filter(|node| members.contains(**node));
                assert_eq!(
                    staying.unique().count(),
                    LEAST_OWNERS.min(members.nodes().len()),
                    "{seed}"
                );
            }
            placement = Some(next);
        }
    }
}

#[test]
fn no_node_owns_two_parts_while_many_own_none() {
    for members in [members(249), zoned(&[83; 3])] {
        assert!(place(&members, &equal_items(0, 68)).concat().iter().all_unique());
    }
}

#[test]
fn one_node_in_a_second_zone_does_not_stand_by_for_all_others() {
    let members = zoned(&[11, 1]);
    assert!(sorted_loads(&members, &place(&members, &equal_items(0, 180)), 2)[11] <= 33);
}

#[test]
fn a_named_node_has_the_same_share_at_any_address() {
    let shares = [7000, 9000].map(|first_port| {
        let node = |number| NodeId(([127, 0, 0, 1], first_port ^ number).into());
        let member = |it: u16| (node(it), Profile::new(node(it), Some(&it.to_string()), None));
        let members = Arc::new((0..12).map(member).collect());
        let placement = Placement::new(&members, &equal_items(0, 40), None);
        (0..12).map(|number| placement.share_of(node(number)).collect_vec()).collect_vec()
    });
    assert_eq!(shares[0], shares[1]);
}

#[test]
fn a_node_without_history_routes_to_the_owners_from_before_nodes_joined_and_began_to_leave() {
    let items = equal_items(0, 100);
    let stage = |number| match number {
        0..4 => LifeStage::Leaving,
        4..12 => LifeStage::Serving,
        _ => LifeStage::Joining,
    };
    let staged = |(number, (node, it))| (node, Profile { stage: stage(number), ..it });
    let changing: Arc<Members> = Arc::new(members(24).iter().enumerate().map(staged).collect());
    // A part that is new to a node with history is like any part to one without.
    for previous in [None, Some(&Placement::new(&changing, &[], None))] {
        let placement = Placement::new(&changing, &items, previous);
        for (index, former) in (0..).zip(place(&members(12), &items)) {
            assert!(placement.owners(index).all(|node| changing.contains(node)));
            assert!(former.iter().all(|node| placement.rank_of(*node, index).is_some()));
        }
    }
}

#[test]
fn the_owners_that_outlive_a_zone_stay_in_whatever_order_its_nodes_are_dropped() {
    let mut random = fastrand::Rng::with_seed(1);
    for (salt, size, items) in itertools::iproduct!(0..10, [4, 11], [32, 500]) {
        let (all, items) = (zoned(&[size; 3]), equal_items(salt, items));
        let usual = Placement::new(&all, &items, None);
        let mut history = || {
            let (mut left, mut placement) = (all.iter().collect_vec(), None);
            random.shuffle(&mut left[2 * usize::from(size)..]);
            while left.len() > 2 * usize::from(size) {
                left.truncate(random.usize(2 * usize::from(size)..=left.len()));
                let (members, previous) = (left.iter().copied().collect(), placement.as_ref());
                placement =
                    Some(Placement::new(&Arc::new(members), &items, previous.or(Some(&usual))));
            }
            placement.unwrap()
        };
        let (after, other) = (history(), history());
        assert_eq!(owners_in(&after), owners_in(&other));
        let zone = |node| all.profile(all.index_of(node).unwrap()).zone;
        for (mut old, new) in owners_in(&usual).into_iter().zip(owners_in(&after)) {
            old.retain(|node| after.members().contains(*node));
            assert!(new.starts_with(&old) && zone(new[0]) != zone(new[1]));
        }
        assert_eq!(owners_in(&Placement::new(&all, &items, Some(&after))), owners_in(&usual));
    }
}

/// Such are the copies of a large directory's stripes, each of which takes gigabytes of its owners' memory.
#[test]
fn few_parts_on_many_nodes_have_owners_of_their_own() {
    for salt in 0..5 {
        let items = (0..68).map(|copy| (ObjectId::derived((salt, copy)), 1)).collect_vec();
        let before = Placement::new(&zoned(&[84, 83, 83]), &items, None);
        assert!(owners_in(&before).iter().flatten().all_unique());
        let after = Placement::new(&zoned(&[84, 83]), &items, Some(&before));
        assert!(owners_in(&after).iter().flatten().counts().values().all(|count| *count <= 2));
    }
}
