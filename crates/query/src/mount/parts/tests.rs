//! H453: the owners of a billion rows' segments on 32 nodes, from version to version.

use std::collections::HashMap;

use lakepin_cluster::{NodeId, Profile};

use super::*;

const NODES: u16 = 32;

type Owners = HashMap<ObjectId, Vec<NodeId>>;

struct Table {
    segments: Vec<(ObjectId, u64)>,
    slots: Slots,
    random: fastrand::Rng,
}

impl Table {
    fn new(seed: u64) -> Self {
        let random = fastrand::Rng::with_seed(seed);
        let mut table = Self { segments: Vec::new(), slots: Slots::default(), random };
        (0..250).for_each(|_| table.add(3_600_000..4_000_000));
        table.slots = table.slots.after(&table.segments);
        table
    }

    fn add(&mut self, rows: std::ops::Range<u64>) {
        self.segments.push((ObjectId::derived(self.random.u64(..)), self.random.u64(rows)));
    }

    /// Appends a small segment, or merges seven of them.
    fn ingest(&mut self) {
        let is_small = |(_, rows): &(ObjectId, u64)| *rows < 250_000;
        if self.segments.iter().filter(|it| is_small(it)).count() < 7 {
            return self.add(150_000..250_000);
        }
        let rows = self.segments.extract_if(.., |it| is_small(it)).map(|it| it.1).sum();
        self.add(rows..rows + 1);
    }

    /// As a node that has just started finds them.
    fn owners(&self, nodes: impl Iterator<Item = u16>) -> Owners {
        let member = |number: u16| {
            let node = NodeId(([127, 0, 0, 1], number).into());
            (node, Profile::new(node, None, Some(&(number % 3).to_string())))
        };
        let spread = Spread::whole(&Arc::new(nodes.map(member).collect()));
        let placement = Placement::on(spread, &lineup(&self.slots, &self.segments), None);
        (0..)
            .zip(&self.segments)
            .map(|(at, (id, _))| (*id, placement.owners(at).collect()))
            .collect()
    }

    fn check_leaving(&self) {
        let before = self.owners(0..NODES);
        let moved_without = |gone| {
            let owners = self.owners((0..NODES).filter(|node| *node != gone));
            self.shares(&owners, |id, owner| !before[&id].contains(&owner))
        };
        let moved = (0..NODES).map(moved_without).sum::<f64>() / f64::from(NODES);
        assert!(moved < 7.0, "a node that leaves moves {moved} shares");
    }

    /// The rows of the copies that `counts` picks, in a node's even shares.
    fn shares(&self, owners: &Owners, counts: impl Fn(ObjectId, NodeId) -> bool) -> f64 {
        let copies = |id: &ObjectId| owners[id].iter().filter(|node| counts(*id, **node)).count();
        let rows: u64 = self.segments.iter().map(|(id, rows)| copies(id) as u64 * rows).sum();
        let all: u64 = self.segments.iter().map(|(_, rows)| 2 * rows).sum();
        rows as f64 * f64::from(NODES) / all as f64
    }
}

/// Takes tables through 800 versions, in each of which `upkeep` may change old segments.
fn check(upkeep: impl Fn(&mut Table, u32)) {
    for seed in 0..2 {
        let mut table = Table::new(seed);
        let mut before = table.owners(0..NODES);
        for version in 0..800 {
            table.ingest();
            upkeep(&mut table, version);
            table.slots = table.slots.after(&table.segments);
            let owners = table.owners(0..NODES);
            let has_moved = |(id, now): &(&_, &Vec<_>)| before.get(id).is_some_and(|it| it != *now);
            assert_eq!(
                owners.iter().filter(has_moved).count(),
                0,
                "segments moved in version {version}"
            );
            for node in (0..NODES).filter(|_| version % 25 == 0) {
                let held = table.shares(&owners, |_, owner| owner.0.port() == node);
                assert!(held < 1.15, "{held} shares in version {version}");
            }
            before = owners;
        }
        table.check_leaving();
    }
}

#[test]
fn appending_and_merging_move_no_segment() {
    check(|_, _| {});
}

#[test]
fn deleting_the_oldest_segments_moves_no_other() {
    check(|table, version| _ = table.segments.drain(..usize::from(version % 20 == 0)));
}

#[test]
fn rewriting_old_segments_moves_no_other() {
    check(|table, version| {
        if version % 20 == 0 {
            let (_, rows) = table.segments.remove(table.random.usize(..200));
            table.add(rows / 3..rows / 2);
        }
    });
}

#[test]
#[should_panic(expected = "segments moved")]
fn without_the_slots_of_the_version_before_they_do() {
    check(|table, _| table.slots = Slots::default());
}

#[test]
#[should_panic(expected = "a node that leaves moves")] // H540 is open.
fn a_node_that_leaves_moves_no_more_of_a_table_that_grew_from_nothing() {
    let mut table = Table { segments: Vec::new(), slots: Slots::default(), ..Table::new(0) };
    for _ in 0..500 {
        table.add(1_300_000..1_500_000);
        table.slots = table.slots.after(&table.segments);
    }
    table.check_leaving();
}

#[test]
#[should_panic(expected = "segments moved")]
fn h627_deleting_most_of_a_table_moves_none_of_the_rest() {
    let mut table = Table::new(0);
    let before = table.owners(0..NODES);
    table.segments.truncate(100);
    table.slots = table.slots.after(&table.segments);
    let moved = table.shares(&table.owners(0..NODES), |id, owner| !before[&id].contains(&owner));
    assert!(moved == 0.0, "segments moved: {moved} shares");
}
