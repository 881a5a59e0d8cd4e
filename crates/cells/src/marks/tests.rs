//! Compares the lists with a naive pass over the residuals that they were made of.

use fastrand::Rng;
use itertools::Itertools;
use lakepin_blocks::{ObjectWriter, Reads};
use lakepin_nearest::{TIERS, Tier};
use lakepin_segment::vector::kernels::{FlatRows, dot};
use lakepin_segment::vector::{CellOutline, MarkedPiece, Stretch};

use super::keys::winners;
use super::mark::AgreeingMark;
use super::*;
use crate::axes::add;
use crate::direction::direction;
use crate::space::{FrameOfReference, Space};

const ENTRIES: u32 = 1_500;
const STRETCHES: usize = 8;

fn bell(rng: &mut Rng, width: usize, size: f32) -> Vec<f32> {
    (0..width).map(|_| size * (0..4).map(|_| rng.f32() - 0.5).sum::<f32>()).collect()
}

struct Fixture {
    space: Space,
    marking: Marking,
    lists: MarkLists,
    recurrences: [f32; TIERS],
    outline: Box<dyn Fn(u32) -> CellOutline>,
}

impl Fixture {
    /// Residuals of this `size`, which drift along a few axes and show one of so many `things`. Their marks
    /// are stored, read back and filed again, as by a merge.
    fn new(width: usize, is_dot: bool, size: f32, things: u64) -> Self {
        let centre = bell(&mut Rng::with_seed(0), width, 20.0 * size);
        let frame = if is_dot {
            FrameOfReference::Dot(direction(&centre))
        } else {
            FrameOfReference::Plain
        };
        let space = Space { centre: centre.clone(), unit: 50.0 * f64::from(size), frame };
        let drift = |seed| direction(&bell(&mut Rng::with_seed(seed).fork(), width, 1.0));
        let drifts = (u64::MAX - 8..u64::MAX).map(drift).collect_vec();
        let outline = move |entry: u32| {
            let rng = &mut Rng::with_seed(entry.into()).fork();
            let mut centroid = bell(rng, width, 5.0 * size);
            add(&mut centroid, 1.0, &centre);
            let stretch = |_| {
                let (mut residual, along) = (bell(rng, width, 0.1 * size), 0.1 * (rng.f32() - 0.5));
                for (drift, weight) in drifts.iter().zip(bell(rng, drifts.len(), 7.0 * size)) {
                    add(&mut residual, weight, drift);
                }
                let thing = &mut Rng::with_seed(rng.u64(..things)).fork();
                add(&mut residual, 1.0, &bell(thing, width, size));
                let mut offset = residual.clone();
                add(&mut offset, along, &centroid);
                Stretch { along, residual, radius: dot(&offset, &offset).sqrt() as f32 }
            };
            let stretches = (0..STRETCHES).map(stretch).collect();
            CellOutline { centroid, radius: size, stretches, host: None }
        };
        let mut sample = Outlines::default();
        (0..ENTRIES).step_by(2).for_each(|entry| sample.add(outline(entry)));
        let marking = sample.finish(&space, 2, &|_| space.centre.clone()).unwrap();
        let mut marker = MarkMaker::new(&space, &marking);
        (0..ENTRIES).for_each(|entry| marker.add(entry, 1, outline(entry), &space.centre));
        let homes = (0..ENTRIES).map(|it| Home { group: it, segment: it, cell: 0 }).collect_vec();
        let store = |marks: Unfiled| {
            let (mut out, loose) =
                (ObjectWriter::default(), marks.moved(|it| Some(ENTRIES - 1 - it)));
            let stored = file(&marking, 1, loose.collect(), &homes, &mut out);
            let (object, bytes) = out.finish(&());
            let reads = Reads::of_objects([(object.id, bytes)]);
            let lists = MarkLists::open(&reads, object.id, &stored).unwrap();
            (Unfiled::of_lists(&reads, object.id, &lists, &stored).unwrap(), lists, stored)
        };
        let (_, lists, StoredLists { recurrences, .. }) = store(store(marker.finish()).0);
        assert!(marking.fits(width) && lists.are_among(ENTRIES) && !lists.are_among(ENTRIES - 1));
        Self { space, marking, lists, recurrences, outline: Box::new(outline) }
    }

    fn whitened(&self, residual: &[f32]) -> Vec<f32> {
        self.marking.whitening.whiten(residual, self.space.unit)
    }

    fn all(&self, tier: Tier) -> Vec<AgreeingMark> {
        self.lists.marks_of(tier).map(|number| self.lists.mark(tier, number, 0.0)).collect()
    }
}

fn number_of(mark: &AgreeingMark) -> usize {
    let MarkedPiece::Stretch(number) = mark.piece else { panic!("{mark:?} is no stretch") };
    number.into()
}

#[test]
fn a_probe_finds_what_a_naive_pass_over_its_lists_does() {
    let rng = &mut Rng::with_seed(1);
    for width in [64, 128, 192, 256, 768] {
        let fixture = Fixture::new(width, false, 1.0, 100);
        let (lists, marks) = (&fixture.lists, fixture.all(Tier::Bulk));
        let outlines = (0..ENTRIES).map(&fixture.outline).collect_vec();
        let whitened = |mark: &AgreeingMark| {
            fixture.whitened(&outlines[mark.entry as usize].stretches[number_of(mark)].residual)
        };
        let shape = lists.shapes[Tier::Bulk as usize];
        let key = |mark| shape.key(winners(&fixture.marking.turned(1, &whitened(mark))));
        let (keys, mut expected_count, mut found_count) =
            (marks.iter().map(key).collect_vec(), 0, 0);
        for _ in 0..12 {
            let (towards, least) =
                (direction(&whitened(rng.choice(&marks).unwrap())), 2.0 + 2.0 * rng.f32());
            let (mut aim, mut found) = (fixture.marking.aim(1, &towards), Vec::new());
            let end = rng.choice([0.02, 0.3, 1.0]).unwrap();
            let [read, _] = lists.probe(&mut aim, Tier::Bulk, end, least, &mut found);

            let unit =
                fixture.marking.full_agreement(&towards) / std::f32::consts::FRAC_2_PI.sqrt();
            let best = aim.keys.first(shape, (end * shape.lists() as f32).ceil() as usize);
            let listed = marks.iter().zip(&keys).filter(|(_, key)| best.contains(key));
            let agreeing = |(mark, _): (&AgreeingMark, _)| {
                ((mark.entry, mark.piece), unit * dot(&towards, &mark.signs.direction()) as f32)
            };
            let listed: foldhash::HashMap<_, _> = listed.map(agreeing).collect();
            assert_eq!(read, listed.len() as u64);
            assert!(found.iter().map(|mark| (mark.entry, mark.piece)).all_unique());
            for mark in &found {
                let naive = listed[&(mark.entry, mark.piece)];
                assert!(mark.agreement >= least && (mark.agreement - naive).abs() < 0.05);
            }
            expected_count += listed.values().filter(|agreement| **agreement >= least).count();
            found_count += found.len();
        }
        assert!(expected_count > 100 && found_count * 100 >= expected_count * 98, "{width}");
    }
}

#[test]
fn the_best_lists_hold_most_marks_of_a_thing_and_things_recur() {
    for width in [256, 768] {
        let fixture = Fixture::new(width, false, 1.0, 100);
        let mut found = [Vec::new(), Vec::new()];
        for entry in 0..20 {
            let towards = fixture.whitened(&(fixture.outline)(entry).stretches[0].residual);
            let mut aim = fixture.marking.aim(1, &towards);
            for (found, share) in found.iter_mut().zip([0.02, 1.0]) {
                fixture.lists.probe(&mut aim, Tier::Bulk, share, 6.0, found);
            }
        }
        let [best, all] = found.map(|found| found.len());
        assert!(all > 20 * 90 && best * 10 > all * 6, "{width}: {best} of {all}");
        assert!(fixture.recurrences[Tier::Bulk as usize] > 0.9);
        assert!(Fixture::new(width, false, 1.0, u64::MAX).recurrences[Tier::Bulk as usize] < 0.02);
    }
}

#[test]
fn scores_err_by_as_much_as_they_say() {
    let rng = &mut Rng::with_seed(1);
    let shapes = [(64, 1e-20), (192, 1.0), (256, 1e20), (768, 1.0), (1088, 1.0)];
    for ((width, size), is_dot) in shapes.into_iter().cartesian_product([false, true]) {
        let fixture = Fixture::new(width, is_dot, size, 100);
        let (space, marks) = (&fixture.space, fixture.all(Tier::Bulk));
        let error = |_| {
            let (mark, mut query) =
                (rng.choice(&marks).unwrap(), (fixture.outline)(rng.u32(..)).centroid);
            let CellOutline { centroid, stretches, .. } = (fixture.outline)(mark.entry);
            let Stretch { along, residual, .. } = &stretches[number_of(mark)];
            add(&mut query, rng.f32(), residual);
            let (point, _) = space.query(query.clone());
            let score = |vector: &Vec<f32>| {
                let own = space.point(vector.clone());
                let squares = dot(&own, &own) + dot(&point, &point);
                (if is_dot { -dot(&own, &point) } else { squares - 2.0 * dot(&own, &point) }) as f32
            };
            let (gains, mut mean) = (Gains::new(space, &fixture.marking, &query), residual.clone());
            add(&mut mean, 1.0 + along, &centroid);
            let product = gains
                .products(
                    FlatRows { bytes: mark.signs.bits(), stride: mark.signs.bits().len() },
                    &[0],
                )
                .sum();
            (gains.score(mark, product, score(&centroid)) - score(&mean)) / gains.error(mark)
        };
        let errors = (0..400).map(error).collect_vec();
        let (mean, deviation) =
            (errors.iter().sum::<f32>() / 400.0, (dot(&errors, &errors) / 400.0).sqrt());
        assert!(
            mean.abs() < 0.25 && (0.8..1.2).contains(&deviation),
            "{width}: {mean}, {deviation}"
        );
    }
}
