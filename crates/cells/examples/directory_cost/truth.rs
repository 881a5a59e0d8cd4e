//! Finds queries' true hits. It makes the rows of every cell that may hold one, by its exact centroid.

use std::ops::Range;

use itertools::Itertools;
use lakepin_sandbox::mix::{FilterClause, LIMIT, MixQuery};
use lakepin_sandbox::world::{self, Episode, World};
use lakepin_segment::RowSet;
use lakepin_segment::filter::Key;
use lakepin_segment::vector::CellId;
use lakepin_segment::vector::kernels::{FlatRows, byte_products, dot, quantise};
use parking_lot::Mutex;
use rayon::prelude::*;

use crate::table::{Mark, Outline, field};

/// The rows of so many cells are made at most: of cells that all rows match, and of others.
const MOST_CELLS: (usize, usize) = (16_000, 128_000);
/// So many centroids stay in the processor's cache while all queries are compared with them.
const BLOCK_CELLS: u32 = 512;

/// The mix's vector queries require single words.
pub fn words_of(query: &MixQuery) -> impl Iterator<Item = &'static str> {
    query.text.iter().flat_map(|words| words.required.iter().flatten()).copied()
}

pub fn vector_of(query: &MixQuery) -> &[f32] {
    &query.vector.as_ref().expect("a vector query").values
}

fn passes(condition: &FilterClause, episode: &Episode, frame: u64) -> bool {
    match condition {
        FilterClause::Reviewed => episode.is_reviewed(frame, 0),
        FilterClause::Captured(first, last) => {
            (*first..=*last).contains(&world::captured_at_micros(frame))
        }
        FilterClause::Differs(_, number) => episode.number != *number,
        FilterClause::Equals("episode_id", number) => episode.number == *number,
        // These hold for whole episodes, so the cells' sets have decided them.
        FilterClause::Is(..) | FilterClause::Equals(..) => true,
    }
}

/// One query's search for the cells that may hold a hit.
struct Seeker<'a> {
    query: &'a MixQuery,
    marks: Vec<Mark>,
    rotated: Vec<f32>,
    bytes: Vec<i8>,
    step: f32,
    /// The greatest cosine between a row's residual and the way to the query that is reckoned with.
    lean: f32,
    most: usize,
    /// Cells, each after the greatest similarity of a row that is reckoned with, and the least of those
    /// that can still be among the `most`.
    best: Mutex<(Vec<(f32, CellId)>, f32)>,
}

impl<'a> Seeker<'a> {
    fn new(query: &'a MixQuery, outlines: &[Outline], deviations: f32) -> Self {
        let schema = world::schema();
        let label = |condition: &FilterClause| {
            let (name, key) = match condition {
                FilterClause::Reviewed => ("reviewed", Key::Number(1)),
                FilterClause::Is(name, value) => (*name, Key::Bytes(value.as_bytes().into())),
                FilterClause::Equals("robot_id", value) => {
                    ("robot_id", Key::Number((*value).into()))
                }
                _ => return None,
            };
            Some(Mark::Label(field(&schema, name), key))
        };
        let words = words_of(query).map(|word| Mark::Word(word.into()));
        let rotated = crate::request(vector_of(query).to_vec()).rotated();
        let mut bytes = vec![0; rotated.len()];
        let arm = rotated.iter().zip(outlines[0].part.centre()).map(|(a, b)| a - b).collect_vec();
        let residuals = outlines.iter().flat_map(|it| &it.residuals).take(256);
        let squared = |it: &Vec<f32>| dot(it, &arm).powi(2) / dot(it, it) / dot(&arm, &arm);
        let squares = residuals.map(squared).collect_vec();
        let variance = squares.iter().sum::<f64>() / squares.len() as f64;
        Self {
            query,
            marks: words.chain(query.filter.iter().filter_map(label)).collect(),
            step: quantise(&rotated, &mut bytes).step,
            rotated,
            bytes,
            lean: (deviations * variance.sqrt() as f32).min(1.0),
            most: if query.text.is_empty() { MOST_CELLS.0 } else { MOST_CELLS.1 },
            best: Mutex::new((Vec::new(), f32::MIN)),
        }
    }

    fn matching_cells(&self, outline: &Outline) -> RowSet {
        let time = |stretch: Option<&crate::table::Stretch>| {
            world::captured_at_micros(stretch.map_or(0, |it| it.frames.start))
        };
        let (start, end) = (time(outline.stretches.first()), time(outline.stretches.last()));
        let is_out = |it: &_| matches!(it, FilterClause::Captured(a, b) if *b < start || end < *a);
        let all = if self.query.filter.iter().any(is_out) { 0 } else { outline.part.cells() };
        self.marks
            .iter()
            .fold(RowSet::all(all as u32), |cells, it| cells.and(&outline.cells_with(it)))
    }

    fn offer(&self, found: Vec<(f32, CellId)>) {
        let (cells, least) = &mut *self.best.lock();
        cells.extend(found);
        if cells.len() > self.most * 3 / 2 {
            *least = cells.select_nth_unstable_by(self.most, |a, b| b.0.total_cmp(&a.0)).1.0;
            cells.truncate(self.most);
        }
    }

    /// The cells of the hits, best first.
    fn finish(self, world: &World, outlines: &[Outline]) -> Vec<CellId> {
        let (query, mut hits) = (self.query, Vec::<(f32, CellId)>::new());
        let mut vector = vec![0.0; world.dimensions()];
        let cells = self.best.into_inner().0.into_iter().sorted_by(|a, b| b.0.total_cmp(&a.0));
        for (hope, id) in cells.take(self.most) {
            if hits.get(LIMIT - 1).is_some_and(|last| last.0 > hope) {
                break;
            }
            let stretch = &outlines[id.segment as usize].stretches[id.cell as usize];
            let episode = world.episode_of(stretch.frames.start);
            let lacking = words_of(query).filter(|word| !episode.shared_words().contains(word));
            let lacking = lacking.collect_vec();
            for frame in stretch.rows(&episode) {
                if query.filter.iter().all(|it| passes(it, &episode, frame))
                    && lacking.iter().all(|word| episode.frame_words(frame, 0).contains(word))
                {
                    world.embed(&episode, frame, &mut vector);
                    let score = dot(&vector, vector_of(query)) as f32;
                    hits.insert(hits.partition_point(|hit| hit.0 >= score), (score, id));
                    hits.truncate(LIMIT);
                }
            }
        }
        hits.into_iter().map(|hit| hit.1).collect()
    }
}

/// Offers each of the `seekers` the cells of one `segment`.
fn compare(seekers: &[Seeker], segment: u32, outline: &Outline) {
    let (part, cells) = (&outline.part, outline.part.cells() as u32);
    let bytes = (0..cells).map(|cell| part.centroid(cell).0).collect_vec().concat();
    let centroids = FlatRows { bytes: bytemuck::cast_slice(&bytes), stride: part.centre().len() };
    let unit = dot(&seekers[0].rotated, &seekers[0].rotated).sqrt() as f32;
    let shapes = (0..cells).map(|it| (part.centroid(it).1, part.radii(it)[0] / unit));
    let (shapes, mut products) = (shapes.collect_vec(), vec![0; BLOCK_CELLS as usize]);
    let matching = seekers.iter().map(|it| it.matching_cells(outline)).collect_vec();
    let mut look_at = |block: Range<u32>, seeker: &Seeker, matching: &RowSet| {
        let (picks, least) = (matching.iter_range(block).collect_vec(), seeker.best.lock().1);
        byte_products(&seeker.bytes, centroids, &picks, &mut products[..picks.len()]);
        let (base, mut found) = (dot(&seeker.rotated, part.centre()) as f32, Vec::new());
        for (cell, product) in picks.into_iter().zip(&products) {
            let (step, radius) = shapes[cell as usize];
            let similarity = (base + *product as f32 * step * seeker.step) / (unit * unit);
            let distance = (2.0 - radius * radius - 2.0 * similarity).max(0.0).sqrt();
            // The constant covers the roundings.
            let hope = similarity + seeker.lean * radius * distance + 0.002;
            found.extend((hope > least).then_some((hope, CellId { segment, cell })));
        }
        seeker.offer(found);
    };
    for start in (0..cells).step_by(BLOCK_CELLS as usize) {
        for (seeker, matching) in seekers.iter().zip(&matching) {
            look_at(start..cells.min(start + BLOCK_CELLS), seeker, matching);
        }
    }
}

/// The cells of each query's hits, best first. It misses a row whose residual leans to the query by more
/// than so many `deviations`.
pub fn hits(
    world: &World,
    outlines: &[Outline],
    queries: &[&MixQuery],
    deviations: f32,
) -> Vec<Vec<CellId>> {
    let seekers: Vec<_> =
        queries.par_iter().map(|it| Seeker::new(it, outlines, deviations)).collect();
    outlines.par_iter().enumerate().for_each(|(segment, it)| compare(&seekers, segment as u32, it));
    seekers.into_par_iter().with_max_len(1).map(|seeker| seeker.finish(world, outlines)).collect()
}
