//! The marks whose rows [lean](super::leaning) furthest towards a centre, as blurred or dim frames do.
//!
//! Such rows are nearer to all queries around that centre, but each cell has its own way there, so no direction finds
//! them. A mounted shard therefore copies their marks side by side, and a search scores them from the start.
//!
//! A row leans so too while another scene hides a part of its own. It is then a hit for that scene alone, wherever
//! it lies among the others. So where more marks lean than chance explains, a search also *sifts* all of those for the
//! ones that point to its scene.
//!
//! Leans are estimates, and those towards near centres crowd out the others. So a second copy holds the marks that go
//! furthest towards the table's centre, which each knows exactly. A query from another kind of scene lies that way.

use std::f32::consts::FRAC_2_PI;

use itertools::Itertools;
use lakepin_nearest::Direction;

use super::aim::Rounded;
use super::leaning::Lean;
use super::lists::MarkLists;
use super::mark::{GREATEST_BIAS, Half, Tail};

/// At least one in so many of a shard's stretches is copied, and at most one in so many.
const ONE_IN: [usize; 2] = [64, 8];
/// Marks lean beyond chance as far as they are so many times as many as their mirror images, and so many deviations more.
const BEYOND_CHANCE: (f32, f32) = (4.0, 3.0);
/// Others of their sort are hidden among those of chance, so this many times as many are sifted.
const SIFTED: usize = 2;
/// A mark points to a scene if it seems to have this cosine. A glimpse has about twice as much.
const POINTING: f32 = 0.25;

/// Those of one shard.
pub struct InwardMarks {
    /// Those that go furthest come first.
    pub lists: MarkLists,
    /// How many are to be sifted.
    pub sifted: u32,
    /// Those that go furthest towards the table's centre, in that order. They are read as far as the others.
    pub central: MarkLists,
}

impl InwardMarks {
    /// Those of a shard whose marks have these `leans`, and this `place` in some `lists`.
    ///
    /// A mark is of its stretch's mean, which blur that comes and goes moves half as far as the row at its height.
    /// So each copy goes twice as far beyond the last as its mark does. Under dot, that makes it longer.
    pub fn of(leans: Vec<Lean>, (lists, place): (&MarkLists, usize), is_dot: bool) -> Self {
        let [fewest, most] = ONE_IN.map(|it| leans.len().div_ceil(it));
        // Under dot, a row gains nothing by lying nearer to the table's centre.
        let central = central(&leans, if is_dot { 0 } else { fewest }, lists, place);
        let mirrored = leans.iter().map(|it| it.mirrored);
        let mirrored = mirrored.k_largest_relaxed_by(most, f32::total_cmp).collect_vec();
        let mut furthest = leans
            .into_iter()
            .k_largest_relaxed_by(most, |a, b| a.way.total_cmp(&b.way))
            .collect_vec();
        let is_beyond_chance = |(place, lean): &(usize, &Lean)| {
            let (count, (times, deviations)) = ((place + 1) as f32, BEYOND_CHANCE);
            let others = mirrored.partition_point(|it| *it >= lean.way);
            count >= times * others as f32 + deviations * count.sqrt()
        };
        let beyond = furthest.iter().enumerate().rfind(is_beyond_chance).map_or(0, |it| it.0 + 1);
        let sifted = most.min(SIFTED * beyond);
        furthest.truncate(sifted.max(fewest));
        let last = furthest.last().map_or(0.0, |it| it.way);
        let copy = |lean: &Lean| {
            let mut tail = lists.tails()[lean.number as usize];
            let hope = (lean.worth * (lean.way - last)).min(GREATEST_BIAS as f32);
            match is_dot {
                true => tail.along = Half::of(tail.along.get() + hope / 2.0 / lean.squared_length),
                false => tail.bias = Half::of(tail.bias.get() - hope),
            }
            (lean.number, within(tail, lists, place))
        };
        Self { lists: lists.copy_of(furthest.iter().map(copy)), sifted: sifted as u32, central }
    }

    /// The memory that they take.
    pub fn bytes(&self) -> usize {
        self.lists.bytes() + self.central.bytes()
    }

    /// The numbers of the sifted ones from `start` on that point to any of some `scenes`, in ascending order.
    pub fn pointing(&self, start: u32, scenes: &[Direction]) -> Vec<u32> {
        let least = POINTING * (FRAC_2_PI * self.lists.axes as f32).sqrt();
        let numbers = (start..self.sifted).take_while(|_| !scenes.is_empty()).collect_vec();
        let of_scene = |scene: &Direction| {
            let products = Rounded::new(scene.values()).products(self.lists.signs(), &numbers);
            (start..).zip(products).filter(|(_, product)| *product >= least).map(|it| it.0)
        };
        scenes.iter().map(of_scene).kmerge().dedup().collect()
    }
}

/// A copy of the marks of so many `leans` as `count` that go furthest towards the table's centre.
fn central(leans: &[Lean], count: usize, lists: &MarkLists, place: usize) -> MarkLists {
    let tails = lists.tails();
    let ways = leans.iter().map(|it| (tails[it.number as usize].way_inwards(), it.number));
    let furthest = ways.k_largest_relaxed_by(count, |a, b| a.0.total_cmp(&b.0)).collect_vec();
    let last = furthest.last().map_or(0.0, |(way, _)| *way);
    lists.copy_of(furthest.iter().map(|&(way, number)| {
        let tail = within(tails[number as usize], lists, place);
        (number, Tail { bias: Half::of(tail.bias.get() - (way - last)), ..tail })
    }))
}

/// A `tail` of some `lists`, with its entry as the shard at that `place` numbers it.
fn within(tail: Tail, lists: &MarkLists, place: usize) -> Tail {
    Tail { entry: (tail.entry() - lists.first_entries[place]).to_le_bytes(), ..tail }
}
