//! Probes a directory whose segments show the same few things in all scenes.

use arrow::array::ListArray;
use arrow::datatypes::Float32Type;
use fastrand::Rng;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef, ObjectWriter, Reads};
use lakepin_cells::{IncomingEntries, Matches, Member, Shard, Stripe, Trainer, Tree, write_shards};
use lakepin_nearest::{Bearings, Census, Direction, MarkProbe, Sighting, Tier};
use lakepin_segment::RowSet;
use lakepin_segment::vector::{
    Approximate, CellId, MarkedPiece, Metric, Request, VectorBuilder, VectorPart,
};

const THINGS: u64 = 6;
const STRIPES: u32 = 2;
const SEGMENTS: usize = 4;

fn near(rng: &mut Rng, point: &[f32], size: f32) -> Vec<f32> {
    point
        .iter()
        .map(|value| value + size * (0..3).map(|_| 2.0 * rng.f32() - 1.0).sum::<f32>())
        .collect()
}

struct Built {
    object: ObjectId,
    part: VectorPart,
    /// By number, each with the thing that it shows.
    rows: Vec<(Vec<f32>, Option<u64>)>,
}

/// Episodes of 100 frames that drift. One in three shows a thing, for a moment or for half of its frames.
fn build(rng: &mut Rng, metric: Metric, dimensions: usize, reads: &Reads) -> Built {
    let mut rows = Vec::new();
    for _ in 0..150 {
        let scene = near(&mut Rng::with_seed(rng.u64(..5)).fork(), &vec![0.5; dimensions], 1.0);
        let (mut frame, thing) = (near(rng, &scene, 0.8), rng.u64(..3 * THINGS));
        let shown = rng.choice([40..44, 50..100]).unwrap();
        for number in 0..100 {
            frame = near(rng, &frame, 0.05);
            let thing = Some(thing).filter(|thing| *thing < THINGS && shown.contains(&number));
            let with = |thing| near(&mut Rng::with_seed(100 + thing).fork(), &frame, 0.3);
            rows.push((thing.map_or(frame.clone(), with), thing));
        }
    }
    let (mut builder, mut out) = (VectorBuilder::new(metric), ObjectWriter::default());
    let lists = rows.iter().map(|row| Some(row.0.iter().copied().map(Some)));
    builder.push(&ListArray::from_iter_primitive::<Float32Type, _, _>(lists)).unwrap();
    let (part, numbering) = builder.finish_first(&mut out).unwrap();
    let (object, bytes) = out.finish(&());
    reads.supply(object.id, 0, bytes);
    let rows = numbering.arrival_of.iter().map(|row| rows[*row as usize].clone()).collect();
    Built { object: object.id, part, rows }
}

/// A directory that two levels were merged into, without the first segment. The last one is not asked.
struct Fixture {
    metric: Metric,
    reads: Reads,
    segments: Vec<Built>,
    tree: Tree,
    shards: Vec<Shard>,
    indexes: Vec<Option<u32>>,
}

impl Fixture {
    fn new(rng: &mut Rng, metric: Metric, dimensions: usize) -> Self {
        Self::with_shards(rng, metric, dimensions, 2)
    }

    /// Each stripe has so many `shards`.
    fn with_shards(rng: &mut Rng, metric: Metric, dimensions: usize, shards: u32) -> Self {
        let (reads, mut trainer) = (Reads::of_objects([]), Trainer::new(0, metric, dimensions));
        let segments = (0..SEGMENTS).map(|_| build(rng, metric, dimensions, &reads)).collect_vec();
        for Built { object, part, .. } in &segments[..2] {
            trainer.add(&reads, (*object, part), 1.0, 2).unwrap();
        }
        let store = |(object, bytes): (ObjectRef, _)| (reads.supply(object.id, 0, bytes), object).1;
        let tree =
            Tree::open(&reads, store(trainer.finish(200_000, STRIPES).unwrap().write())).unwrap();
        let write = |sources: Vec<IncomingEntries>, each: u32| {
            write_shards(&tree, &sources, each, 0..STRIPES * each).unwrap().into_iter().map(store)
        };
        let enter = |Built { object, part, .. }: &Built| {
            IncomingEntries::of_part(&tree, *object, part).with_marks(&reads, &tree, part).unwrap()
        };
        let levels = segments.chunks(2).flat_map(|some| write(some.iter().map(enter).collect(), 1));
        let kept = |shard| {
            IncomingEntries::of_shard(&reads, shard, |id| id != segments[0].object).unwrap()
        };
        let merged = write(levels.map(kept).collect(), shards);
        let shards = merged.map(|object| Shard::open(&reads, object).unwrap()).collect_vec();
        let asked = &segments[..SEGMENTS - 1];
        let index_of = |id: &ObjectId| Some(asked.iter().position(|it| it.object == *id)? as u32);
        let indexes = shards[0].segments().iter().map(index_of).collect();
        Self { metric, reads, segments, tree, shards, indexes }
    }

    fn stripes(&self) -> impl Iterator<Item = Stripe<'_>> {
        (0..).zip(self.shards.chunks(self.shards.len() / STRIPES as usize)).map(
            |(number, shards)| {
                let members = shards.iter().map(|shard| Member::new(shard, &self.indexes));
                Stripe { tree: &self.tree, number, members: members.collect() }
            },
        )
    }

    fn request(&self, values: &[f32]) -> Request {
        let (query, metric) = (Approximate { values: values.to_vec(), error: 0.0 }, self.metric);
        Request {
            query,
            from_examples: None,
            metric,
            limit: 10,
            ceiling: f64::INFINITY,
            exhaustive: false,
        }
    }

    fn cell_of(&self, segment: u32, row: usize) -> CellId {
        let Built { object, part, .. } = &self.segments[segment as usize];
        CellId {
            segment,
            cell: part.cell_finder(&self.reads, *object).unwrap()(row as u32).unwrap(),
        }
    }

    /// Those of the stripe that knows the best background.
    fn bearings(&self, rotated: &[f32], background: Option<&[f32]>) -> Bearings {
        let all = self.stripes().map(|stripe| stripe.bearings(rotated, background, &[]).unwrap());
        all.min_by(|a, b| a.residual_length.total_cmp(&b.residual_length)).unwrap()
    }

    /// The mark that stands for a `row` of a cell.
    fn piece_of(&self, CellId { segment, cell }: CellId, row: &[f32]) -> MarkedPiece {
        let Built { object, part, .. } = &self.segments[segment as usize];
        let (outline, row) =
            (part.outline(&self.reads, *object, cell).unwrap(), self.request(row).rotated());
        let distances = outline.stretches.iter().map(|it| {
            let values = outline.centroid.iter().zip(&it.residual);
            Metric::L2.distance(
                &row,
                &values.map(|(own, more)| (1.0 + it.along) * own + more).collect_vec(),
            )
        });
        match (distances.position_min_by(f64::total_cmp), &outline.host) {
            (Some(number), _) => MarkedPiece::Stretch(number as u8),
            (None, Some(_)) => MarkedPiece::Departure,
            (None, None) => MarkedPiece::Offset,
        }
    }

    /// The true direction of a cell's stretch or departure.
    fn direction(&self, CellId { segment, cell }: CellId, piece: MarkedPiece) -> Direction {
        let Built { object, part, .. } = &self.segments[segment as usize];
        let mut outline = part.outline(&self.reads, *object, cell).unwrap();
        let (vector, background) = match piece {
            MarkedPiece::Stretch(number) => (
                outline.stretches.remove(number.into()).residual,
                vec![0.0; outline.centroid.len()],
            ),
            _ => (outline.centroid, outline.host.unwrap()),
        };
        self.bearings(&vector, Some(&background)).from_cell.direction
    }

    /// Reads all marks. Only the cells with even numbers match.
    fn probe(&self, request: &Request, direction: &Direction) -> Vec<Sighting> {
        let (direction, shares) = (direction.clone(), [1.0; _]);
        let probes = [MarkProbe {
            direction,
            shares,
            least_agreement: 3.0,
            echo: 3.0,
            most: 10_000,
            margin: 0.0,
        }];
        let matches = |&Member { shard, .. }: &Member| {
            let even = (0..shard.entries()).filter(|entry| shard.cell_of(*entry).1 % 2 == 0);
            Matches::new(shard, &RowSet::from_sorted(even), 1.0)
        };
        let of_stripe = |stripe: Stripe| {
            let matches = stripe.members.iter().map(matches).collect_vec();
            let probed = stripe.probe(request, &matches, &probes).unwrap().remove(0);
            assert_eq!(probed.marks_read, stripe.census().marks.iter().sum::<u64>());
            probed.sightings
        };
        self.stripes().flat_map(of_stripe).collect()
    }

    /// The key of a row, as segments measure keys.
    fn key(&self, query: &[f32], row: &[f32]) -> f64 {
        let [query, row] = [query, row].map(|values| self.request(values).rotated());
        match self.metric {
            Metric::Dot => {
                Metric::Dot.distance(&query, &row) / (-Metric::Dot.distance(&query, &query)).sqrt()
            }
            _ => Metric::L2.distance(&query, &row).sqrt(),
        }
    }
}

#[test]
fn a_rows_residual_leads_to_its_thing_in_other_scenes() {
    let rng = &mut Rng::with_seed(1);
    for (metric, dimensions) in [(Metric::Cosine, 100), (Metric::L2, 300), (Metric::Dot, 128)] {
        let fixture = Fixture::new(rng, metric, dimensions);
        let own = &fixture.segments[1];
        let (mut wanted, mut errors) = (0, Vec::new());
        for thing in 0..THINGS {
            let showing = |segment: u32| {
                let rows = fixture.segments[segment as usize].rows.iter().enumerate();
                let rows = rows.filter(|(_, row)| row.1 == Some(thing));
                rows.map(|(number, row)| (fixture.cell_of(segment, number), &row.0)).collect_vec()
            };
            let briefest = showing(1).into_iter().min_by_key(|it| own.part.cell_rows(it.0.cell));
            let (cell, query) = briefest.unwrap();
            let request = fixture.request(query);
            let background = own.part.background(cell.cell);
            let direction =
                fixture.bearings(&request.rotated(), Some(&background)).from_cell.direction;
            let found = fixture.probe(&request, &direction);
            assert!(found.iter().all(|it| [1, 2].contains(&it.cell.segment)));
            assert!(found.iter().all(|it| it.is_match == (it.cell.cell % 2 == 0)));
            for (cell, values) in showing(2).into_iter().unique_by(|it| it.0) {
                let piece = fixture.piece_of(cell, values);
                wanted += 1;
                if let Some(mark) = found.iter().find(|it| (it.cell, it.piece) == (cell, piece)) {
                    assert!(fixture.direction(cell, piece).cosine_with(&mark.signs) > 0.85);
                    let key = fixture.key(query, values);
                    errors.push((mark.key - key).abs() / f64::from(mark.error));
                }
            }
        }
        let close = errors.iter().filter(|error| **error < 4.0).count();
        assert!(wanted > 40 && close * 10 >= wanted * 8, "{metric:?}: {wanted}, {errors:.1?}");
    }
}

#[test]
fn a_rows_background_is_its_own_cell() {
    let rng = &mut Rng::with_seed(2);
    for metric in [Metric::L2, Metric::Dot] {
        let fixture = Fixture::new(rng, metric, 64);
        let Built { part, rows, .. } = &fixture.segments[1];
        for row in (0..20).map(|_| rng.usize(..rows.len())) {
            let centroid = part.rotated_centroid(fixture.cell_of(1, row).cell);
            let Bearings { residual_length, group_length, .. } = fixture.bearings(&centroid, None);
            assert!(residual_length.powi(2) < 0.5 * group_length.powi(2));
            let rotated = fixture.request(&rows[row].0).rotated();
            let least = fixture.bearings(&rotated, Some(&centroid)).residual_length.powi(2);
            let Bearings { residual_length, group_length, .. } = fixture.bearings(&rotated, None);
            assert!(residual_length.powi(2) - least < 0.5 * (group_length.powi(2) - least));
        }
    }
}

#[test]
fn in_few_dimensions_chance_makes_few_candidates() {
    let fixture = Fixture::new(&mut Rng::with_seed(3), Metric::L2, 3);
    let census: Census = fixture.stripes().map(|stripe| stripe.census()).sum();
    let entries: u32 = fixture.shards.iter().map(Shard::entries).sum();
    assert_eq!(census.marks[Tier::LongOffsets as usize..].iter().sum::<u64>(), u64::from(entries));
    assert!(census.marks[Tier::Bulk as usize] > 1_000);
    let rows = &fixture.segments[1].rows;
    let direction = fixture.direction(CellId { segment: 1, cell: 0 }, MarkedPiece::Stretch(0));
    assert!(direction.cosine(&direction) > 0.99);
    assert!(fixture.probe(&fixture.request(&rows[0].0), &direction).len() < 10);
}

#[test]
fn joining_marks_changes_nothing_that_a_probe_says() {
    for (dimensions, spare_bytes) in [(64, usize::MAX), (128, 30_000), (256, usize::MAX)] {
        let fixture = Fixture::with_shards(&mut Rng::with_seed(4), Metric::L2, dimensions, 8);
        let (rows, unasked) = (&fixture.segments[1].rows, vec![None; fixture.indexes.len()]);
        let probe = |seed: u64| {
            let rng = &mut Rng::with_seed(seed);
            let request = fixture.request(&rng.choice(rows).unwrap().0);
            let probes = [MarkProbe {
                direction: fixture.bearings(&request.rotated(), None).from_cell.direction,
                shares: std::array::from_fn(|_| rng.choice([0.0, 0.05, 0.4, 0.9, 1.0]).unwrap()),
                least_agreement: 1.0,
                echo: 2.0,
                most: rng.choice([10, 10_000]).unwrap(),
                margin: 1.0,
            }];
            let mut stripe = fixture.stripes().nth(rng.usize(..STRIPES as usize)).unwrap();
            if rng.u8(..4) == 0 {
                stripe.members.swap_remove(rng.usize(..8));
                stripe.members[rng.usize(..7)].indexes = &unasked;
            }
            let some = |&Member { shard, .. }: &Member| {
                Matches::new(shard, &RowSet::from_sorted((0..shard.entries()).step_by(2)), 1.0)
            };
            let matches = stripe.members.iter().map(some).collect_vec();
            (stripe.probe(&request, &matches, &probes).unwrap().remove(0), stripe.census())
        };
        let alone = (0..100).map(probe).collect_vec();
        assert!(alone.iter().map(|it| it.0.sightings.len()).sum::<usize>() > 2_000);
        let join = |shards| Shard::join_marks(shards, spare_bytes);
        assert!(fixture.shards.chunks(8).map(join).sum::<usize>() >= 8, "{dimensions}");
        assert!(fixture.shards.chunks(8).all(|shards| join(shards) == 0));
        assert!((0..100).map(probe).eq(alone));
    }
}
