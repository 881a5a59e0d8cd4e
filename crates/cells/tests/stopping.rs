//! Searches a directory that is large enough for them to stop early. Its cells have no rows.

use std::sync::{Arc, LazyLock};

use fastrand::Rng;
use iceberg::spec::{NestedField, PrimitiveType, Schema};
use itertools::Itertools;
use lakepin_blocks::{ObjectId, Reads};
use lakepin_cells::{
    CellSearch, IncomingEntries, Member, Shard, Stripe, Trainer, Tree, write_shards,
};
use lakepin_nearest::{CellListing, Inquiry, Rule};
use lakepin_segment::filter::Key;
use lakepin_segment::vector::{Approximate, Metric, Request, VectorPart};

const CELLS: usize = 120_000;
const SCENES: u64 = 600;
const LABEL: i32 = 2;
/// Only so many cells lie further along the last axis than their scenes do. They lie no further from those.
const HUBS: usize = 12;
/// The axes after so many vary little.
const MAIN_AXES: usize = 64;
/// A sixth of the scenes lie below this on the first axis.
const FAR_SITE: f32 = -1.0;

fn near(rng: &mut Rng, point: &[f32], size: f32) -> Vec<f32> {
    let moved = |(axis, value): (usize, &f32)| {
        let bell = 2.0 * (0..3).map(|_| rng.f32() - 0.5).sum::<f32>();
        value + bell * if axis < MAIN_AXES { size } else { size / 20.0 }
    };
    point.iter().enumerate().map(moved).collect()
}

fn scene(number: u64, width: usize) -> Vec<f32> {
    near(&mut Rng::with_seed(number), &vec![0.0; width], 1.0)
}

struct Fixture {
    centroids: Vec<Vec<f32>>,
    /// The cells of the far site.
    far: Vec<u32>,
    tree: Tree,
    /// What its shards take.
    bytes: u64,
    reads: Reads,
    /// One for each stripe.
    shards: Vec<Shard>,
}

/// The second is long enough for principal axes.
static FIXTURES: LazyLock<[Fixture; 2]> = LazyLock::new(|| [MAIN_AXES, 512].map(fixture));

/// Every cell has the labels 0 and 1: the first in all its rows, and the second in one. The far site has 2.
fn fixture(width: usize) -> Fixture {
    let (rng, scenes) =
        (&mut Rng::with_seed(1), (0..SCENES).map(|it| scene(it, width)).collect_vec());
    let mut far = Vec::new();
    let centroid = |cell: usize| {
        let scene = rng.choice(&scenes).unwrap();
        far.extend((scene[0] < FAR_SITE).then_some(cell as u32));
        let mut point = near(rng, scene, if cell < HUBS { 0.3 } else { 0.8 });
        point[width - 1] = scene[width - 1] + if cell < HUBS { 6.0 } else { 0.0 };
        point
    };
    let centroids = (0..CELLS).map(centroid).collect_vec();
    let cells = centroids.iter().map(|point| (point.clone(), 4.0, 100)).collect_vec();
    let (part, mut trainer) =
        (VectorPart::without_rows(&cells), Trainer::new(1, Metric::L2, width));
    trainer.add_with(&part, (0..256).map(|_| near(rng, &vec![0.0; width], 1.0)).collect(), 0.4);
    let tree = trainer.finish(100 * CELLS as u64, 2).unwrap();

    let (mut source, all) = (
        IncomingEntries::of_part(&tree, ObjectId::random(), &part),
        (0..CELLS as u32).collect_vec(),
    );
    source.add_label(LABEL, Key::Number(0), &all, 100 * CELLS as u64);
    source.add_label(LABEL, Key::Number(1), &all, CELLS as u64);
    source.add_label(LABEL, Key::Number(2), &far, 100 * far.len() as u64);
    source.end_labels(LABEL, false);
    let reads = Reads::of_objects([]);
    let write = |sources: &[IncomingEntries]| {
        let written = write_shards(&tree, sources, 1, 0..2).unwrap().into_iter();
        written.map(|(object, bytes)| (reads.supply(object.id, 0, bytes), object).1).collect_vec()
    };
    let again = |object| IncomingEntries::of_shard(&reads, object, |_| true).unwrap();
    let merged = write(&write(&[source]).into_iter().map(again).collect_vec());
    let bytes = merged.iter().map(|object| object.size()).sum();
    let shards = merged.into_iter().map(|object| Shard::open(&reads, object).unwrap()).collect();
    Fixture { centroids, far, tree, bytes, reads, shards }
}

fn list(fixture: &Fixture, query: &[f32], sql: Option<&str>) -> Vec<CellListing> {
    list_for(Inquiry::of_cells(256), fixture, query, sql)
}

fn list_for(
    inquiry: Inquiry,
    fixture: &Fixture,
    query: &[f32],
    sql: Option<&str>,
) -> Vec<CellListing> {
    let label = NestedField::optional(LABEL, "label", PrimitiveType::Long.into());
    let schema = Schema::builder().with_fields([Arc::new(label)]).build().unwrap();
    let query = Approximate { values: query.to_vec(), error: 0.0 };
    let search = CellSearch {
        filter: sql.map(|sql| lakepin_sql::predicate(sql, &schema, &[LABEL]).unwrap()),
        text: None,
        request: Request {
            query,
            from_examples: None,
            metric: Metric::L2,
            limit: 10,
            ceiling: f64::INFINITY,
            exhaustive: false,
        },
        is_distinct: false,
        inquiry,
    };
    let Fixture { tree, reads, shards, .. } = fixture;
    let list = |(number, shard)| {
        let members = vec![Member::new(shard, &[Some(0)])];
        Stripe { tree, number, members }.list(reads, &search).unwrap()
    };
    (0..).zip(shards).map(list).collect()
}

/// How many of the ten cells that are nearest to `query` are listed, and the entries that were scanned.
fn listed_of_nearest(fixture: &Fixture, query: &[f32]) -> (usize, u64) {
    let distance = |cell: &usize| Metric::L2.distance(query, &fixture.centroids[*cell]);
    let nearest = (0..CELLS)
        .map(|cell| (distance(&cell), cell))
        .k_smallest_by(10, |a, b| a.0.total_cmp(&b.0));
    let listings = list(fixture, query, None);
    let listed =
        listings.iter().flat_map(|it| &it.cells).map(|it| it.cell.cell as usize).collect_vec();
    assert!(listed.iter().all_unique() && listed.len() < CELLS / 10);
    (
        nearest.filter(|it| listed.contains(&it.1)).count(),
        listings.iter().map(|it| it.scanned).sum(),
    )
}

#[test]
fn a_query_in_a_scene_lists_its_nearest_cells_from_a_part_of_the_entries() {
    for fixture in &*FIXTURES {
        let (rng, mut listed, mut scanned) = (&mut Rng::with_seed(2), 0, 0);
        for number in 0..40 {
            let query = near(rng, &scene(number, fixture.centroids[0].len()), 0.8);
            let (own, entries) = listed_of_nearest(fixture, &query);
            (listed, scanned) = (listed + own, scanned + entries / 40);
        }
        assert!(listed >= 394 && scanned < CELLS as u64 * 2 / 3, "{listed} in {scanned}");
    }
}

#[test]
fn a_remote_query_lists_the_cells_that_point_at_it_from_groups_of_any_rank() {
    let rng = &mut Rng::with_seed(3);
    for (fixture, _) in FIXTURES.iter().cartesian_product(0..20) {
        let mut query = near(rng, &vec![0.0; fixture.centroids[0].len()], 0.5);
        *query.last_mut().unwrap() += 40.0;
        assert_eq!(listed_of_nearest(fixture, &query).0, 10);
    }
}

#[test]
fn a_first_layer_of_long_vectors_has_bits_for_the_principal_axes_alone() {
    let entry_bytes = FIXTURES[1].bytes / CELLS as u64;
    assert_eq!(entry_bytes, (256 / 8 + 8) + (512 / 8 + 16));
}

#[test]
fn a_label_that_few_rows_of_each_cell_have_gets_a_longer_list() {
    let query = near(&mut Rng::with_seed(4), &scene(0, MAIN_AXES), 0.8);
    let cells =
        |sql| list(&FIXTURES[0], &query, sql).iter().map(|it| it.cells.len()).sum::<usize>();
    let [all, full, thin] = [None, Some("label = 0"), Some("label = 1")].map(cells);
    assert!(full == all && thin > all * 3 / 2, "{all}, {full} and {thin}");
}

/// W793. As on a large table, the least work that the rule asks for is a small share of the groups.
#[test]
fn near_groups_without_a_match_do_not_excuse_the_far_ones() {
    let (fixture, rng, mut listed) = (&FIXTURES[0], &mut Rng::with_seed(5), 0);
    let rule = Rule { least_groups: 1.0, ..Rule::USUAL };
    let near_scenes = (0..SCENES).map(|it| scene(it, MAIN_AXES)).filter(|it| it[0] > -FAR_SITE);
    let queries = near_scenes.cycle().take(400).map(|it| near(rng, &it, 0.8));
    for query in queries {
        let distance = |cell: &u32| Metric::L2.distance(&query, &fixture.centroids[*cell as usize]);
        let nearest = fixture.far.iter().map(|cell| (distance(cell), *cell));
        let nearest = nearest.k_smallest_by(10, |a, b| a.0.total_cmp(&b.0));
        let inquiry = Inquiry { rule, ..Inquiry::of_cells(64) };
        let listings = list_for(inquiry, fixture, &query, Some("label = 2"));
        let cells = listings.iter().flat_map(|it| &it.cells).map(|it| it.cell.cell).collect_vec();
        listed += nearest.filter(|it| cells.contains(&it.1)).count();
    }
    assert!(listed >= 3_900, "{listed} of 4,000");
}
