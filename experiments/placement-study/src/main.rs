//! Takes tables through thousands of commits, and prints what each way of placing them moves.
//! See `journal/slots.md`. Run it with `cargo run --release`.

mod merges;
#[path = "../../../crates/version/src/stored/slots.rs"]
mod slots;

use std::collections::HashMap;
use std::sync::Arc;

use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_cluster::{NodeId, Profile};
use lakepin_serving::placement::{Lineup, Placement};
use lakepin_serving::spread::Spread;
use slots::Slots;

const MILLION: u64 = 1_000_000;
const SEEDS: u64 = 4;

type Part = (ObjectId, u64);
type Owners = HashMap<ObjectId, Vec<usize>>;

#[derive(Debug, Clone, Copy)]
enum Way {
    /// One bound for all parts, which rises in steps.
    Steps,
    /// Ever more parts take their owners under the next step's bound.
    Blend,
    /// A bound that follows the earlier parts.
    Prefix,
    Slots,
}

#[derive(Clone, Copy, PartialEq)]
enum Upkeep {
    None,
    DeletesOldest,
    RewritesOld,
}

#[derive(Clone, Copy)]
struct Case {
    name: &'static str,
    nodes: usize,
    has_zones: bool,
    /// The number and size of the first version's segments.
    first: (usize, u64),
    most_rows: u64,
    /// The commits that are measured.
    commits: (u64, u64),
    upkeep: Upkeep,
}

fn spread(case: Case, seed: u64, without: usize) -> Arc<Spread> {
    let member = |number: usize| {
        let node = NodeId(([127, 0, 0, seed as u8], number as u16).into());
        let zone = case.has_zones.then(|| (number % 3).to_string());
        (node, Profile::new(node, None, zone.as_deref()))
    };
    Spread::whole(&Arc::new((0..case.nodes).filter(|it| *it != without).map(member).collect()))
}

fn rows(parts: &[Part]) -> u64 {
    parts.iter().map(|part| part.1).sum()
}

fn place(way: Way, spread: &Arc<Spread>, parts: &[Part], slots: &Slots) -> Owners {
    let owners = |lineup: Lineup| -> Owners {
        let placement = Placement::on(spread.clone(), &lineup, None);
        let of = |at| placement.owners(at).map(|node| node.0.port().into()).collect();
        (0..).zip(parts).map(|(at, part)| (part.0, of(at))).collect()
    };
    match way {
        Way::Steps => owners(Lineup::of(parts)),
        Way::Prefix => owners(Lineup { founding: 0, ..Lineup::of(parts) }),
        Way::Blend => {
            let step = 1 << (rows(parts).max(16).ilog2() - 4);
            let lacking = rows(parts).next_multiple_of(step) - rows(parts);
            let padded = [parts, &[(ObjectId::derived(()), lacking + 1)]].concat();
            let mut next = owners(Lineup::of(&padded));
            next.retain(|id, _| u64::from(id.0[15]) * step / 256 > lacking);
            owners(Lineup::of(parts)).into_iter().chain(next).collect()
        }
        Way::Slots => {
            let slot_of = slots.by_part();
            owners(Lineup {
                slots: slots.list.iter().map(|it| (it.name, it.size)).collect(),
                founding: slots.founding,
                parts: parts.iter().map(|it| (it.0, slot_of[&it.0])).collect(),
            })
        }
    }
}

/// The share of all copies that have new owners.
fn moved(parts: &[Part], before: &Owners, after: &Owners) -> f64 {
    let old = parts.iter().filter(|(id, _)| before.contains_key(id));
    let copies = |id| after[id].iter().filter(|it| !before[id].contains(it)).count() as u64;
    let moved: u64 = old.map(|(id, rows)| copies(id) * rows).sum();
    moved as f64 / (2 * rows(parts)) as f64
}

fn most(values: impl IntoIterator<Item = f64>) -> f64 {
    values.into_iter().fold(0.0, f64::max)
}

fn mean(values: &[f64]) -> f64 {
    values.iter().sum::<f64>() / values.len() as f64
}

/// The busiest node's load over the mean, where living owners take turns and the zone `lost` has none.
fn busiest(nodes: usize, parts: &[Part], owners: &Owners, lost: usize) -> f64 {
    let mut loads = vec![0.0; nodes];
    for (id, rows) in parts {
        let living = owners[id].iter().filter(|node| **node % 3 != lost).collect_vec();
        living.iter().for_each(|node| loads[**node] += *rows as f64 / living.len() as f64);
    }
    most(loads) * (0..nodes).filter(|node| node % 3 != lost).count() as f64 / rows(parts) as f64
}

fn merge(parts: &mut Vec<Part>, most_rows: u64, id: ObjectId) {
    let sizes = parts.iter().map(|it| merges::SegmentSize { rows: it.1, live: it.1 }).collect_vec();
    let groups = merges::merges(&sizes, merges::segment_rows(rows(parts)).min(most_rows));
    if let Some(group) = groups.first() {
        let rows = group.iter().rev().map(|at| parts.remove(*at).1).sum();
        parts.insert(group[0], (id, rows));
    }
}

fn run(case: Case, way: Way, seed: u64) -> [f64; 6] {
    let (all, mut random) = (spread(case, seed, usize::MAX), fastrand::Rng::with_seed(seed));
    let mut ids = (0..).map(|number| ObjectId::derived((seed, number)));
    let mut id = || ids.next().unwrap();
    let (count, size) = case.first;
    let mut parts = (0..count).map(|_| (id(), random.u64(size * 9 / 10..=size))).collect_vec();
    let (first_rows, mut slots) = (rows(&parts), Slots::default().after(&parts));
    let mut before = place(way, &all, &parts, &slots);
    let [mut moves, mut ratios, mut disks, mut heirs, mut leavings] = [const { Vec::new() }; 5];
    for commit in 0..case.commits.1 {
        parts.push((id(), random.u64(150_000..250_000)));
        merge(&mut parts, case.most_rows, id());
        if case.upkeep == Upkeep::DeletesOldest && rows(&parts[1..]) > first_rows {
            parts.remove(0);
        } else if case.upkeep == Upkeep::RewritesOld && commit % 20 == 0 {
            let at = random.usize(..parts.len());
            parts[at] = (id(), parts[at].1 * random.u64(35..50) / 100);
        }
        slots = slots.after(&parts);
        if commit + 1 < case.commits.0 {
            continue;
        }
        let owners = place(way, &all, &parts, &slots);
        if commit >= case.commits.0 {
            let share = moved(&parts, &before, &owners);
            moves.push(100.0 * share);
            ratios.push(share * rows(&parts) as f64 / 200_000.0);
            disks.push(busiest(case.nodes, &parts, &owners, 3));
            heirs.push(most((0..3).map(|zone| busiest(case.nodes, &parts, &owners, zone))));
        }
        if 4 * commit > 3 * case.commits.1 && commit % (case.commits.1 / 32) == 0 {
            let others =
                place(way, &spread(case, seed, random.usize(..case.nodes)), &parts, &slots);
            leavings.push(moved(&parts, &owners, &others) * case.nodes as f64);
        }
        before = owners;
    }
    let burst = most(moves.windows(10).map(|it| it.iter().sum()));
    let heirs = if case.has_zones { mean(&heirs) } else { f64::NAN };
    [mean(&ratios), burst, mean(&disks), most(disks), heirs, mean(&leavings)]
}

#[rustfmt::skip]
fn cases() -> [Case; 10] {
    let large = 16 * MILLION;
    let billion = Case {
        name: "1B, ingest", nodes: 32, has_zones: true, first: (250, 4 * MILLION),
        most_rows: 4 * MILLION, commits: (0, 1500), upkeep: Upkeep::None,
    };
    let grown = Case { first: (0, 0), commits: (3500, 5000), ..billion };
    [
        billion,
        Case { name: "1B, the oldest deleted", upkeep: Upkeep::DeletesOldest, commits: (0, 3000), ..billion },
        Case { name: "1B, old ones rewritten", upkeep: Upkeep::RewritesOld, ..billion },
        Case { name: "1B, all merged into 16M", most_rows: large, ..billion },
        Case { name: "1B, grown from nothing", ..grown },
        Case { name: "1B, grown, no cap", most_rows: large, commits: (2000, 5000), ..grown },
        Case { name: "10B, ingest", nodes: 100, first: (2500, 4 * MILLION), commits: (0, 2000), ..billion },
        Case { name: "3.6B, grown", nodes: 100, commits: (17_000, 18_000), ..grown },
        Case { name: "100M, ingest", nodes: 12, first: (25, 4 * MILLION), most_rows: large, commits: (0, 500), ..billion },
        Case { name: "20M, ingest", nodes: 4, has_zones: false, first: (10, 2 * MILLION), most_rows: large, commits: (0, 200), ..billion },
    ]
}

fn main() {
    println!("| Table | Way | Moved | Burst, % | Disk | At worst | Heirs | Leaving |");
    for (case, way) in
        cases().into_iter().cartesian_product([Way::Steps, Way::Blend, Way::Prefix, Way::Slots])
    {
        let runs = (0..SEEDS).map(|seed| std::thread::spawn(move || run(case, way, seed)));
        let runs = runs.collect_vec().into_iter().map(|it| it.join().unwrap()).collect_vec();
        let figure =
            |at: usize| format!("{:.2}", mean(&runs.iter().map(|it| it[at]).collect_vec()));
        println!(
            "| {} on {} | {way:?} | {} |",
            case.name,
            case.nodes,
            (0..6).map(figure).join(" | ")
        );
    }
}
