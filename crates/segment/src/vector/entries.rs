//! Entries: a finer picture of each cell than its centroid, for queries that are like no row.
//!
//! An entry is the mean of a stretch of consecutive rows that lie close together, such as a few
//! frames. It is stored as the signs of its offset from the centroid. Every row lies near its entry,
//! so a pass over the entries sees what sets any row apart, in a small share of the time that a pass
//! over the rows takes.

use itertools::{Itertools, izip};
use lakepin_blocks::{
    Block, Error, ObjectWriter, Reads, Result, Weight, all, from_bytes, to_bytes,
};
use serde::{Deserialize, Serialize};

use super::codes::{self, Coarse, coarse_bytes};
use super::floats::{add_bytes, quantise};
use super::part::VectorPart;
use super::points::Points;
use super::query::RankableScope;
use super::simd::{FlatRows, masked_sums, vectorised};
use super::stretches;

/// The entries of this many cells share a block.
pub(super) const BLOCK_CELLS: usize = 1024;
/// With fewer rows an entry than this, a part has no entries, and its rows are scanned instead.
const LEAST_ROWS_AN_ENTRY: usize = 3;

/// The entries of some consecutive cells, as they are stored.
#[derive(Default, Serialize, Deserialize)]
struct StoredEntries {
    /// How many each cell has.
    counts: Vec<u16>,
    /// For each cell, how far its rows lie from their entries at most.
    radii: Vec<f32>,
    /// Each is a row of the first layer.
    codes: bytes::Bytes,
}

/// Gathers the entries of a part, cell by cell.
#[derive(Default)]
pub(super) struct EntriesBuilder {
    counts: Vec<u16>,
    radii: Vec<f32>,
    codes: Vec<u8>,
    pub rows: usize,
}

impl EntriesBuilder {
    /// Adds the cell of these `rows`, in the order of their tour. `ordinary` is the squared radius
    /// that most rows are within, and points are measured in `unit`s.
    pub fn push(
        &mut self,
        points: &Points,
        rows: &[u32],
        centroid: (&[i8], f32),
        ordinary: f32,
        unit: f32,
    ) {
        let stretches = stretches::cut(points, rows, (ordinary, 1.0), ordinary);
        let (means, width) = (points.means(&stretches), centroid.0.len());
        let (mut offset, mut code) = (vec![0.0; width], vec![0; coarse_bytes(width)]);
        let mut widest = 0.0;
        for (entry, stretch) in (0..).zip(&stretches) {
            let gaps = stretch.iter().map(|&row| points.distance(row, &means, entry));
            widest = gaps.fold(widest, f32::max);
            let (mean, step) = means.get(entry);
            offset.fill(0.0);
            add_bytes(&mut offset, mean, step * unit);
            add_bytes(&mut offset, centroid.0, -centroid.1 * unit);
            codes::encode_coarse(&mut offset, &mut code);
            self.codes.extend(&code);
        }
        self.counts.push(stretches.len() as u16);
        self.radii.push(widest.sqrt() * unit);
        self.rows += rows.len();
    }

    /// Adds the cells of a stored `block`, whose `rows` are counted apart.
    pub fn push_stored(&mut self, block: &[u8]) -> Result<()> {
        let StoredEntries { counts, radii, codes } = from_bytes(block)?;
        self.counts.extend(counts);
        self.radii.extend(radii);
        self.codes.extend_from_slice(&codes);
        Ok(())
    }

    pub fn finish(self, width: usize, out: &mut ObjectWriter) -> Vec<Block> {
        if self.codes.len() / coarse_bytes(width) * LEAST_ROWS_AN_ENTRY > self.rows {
            return Vec::new();
        }
        let mut codes = bytes::Bytes::from(self.codes);
        let write = |(counts, radii): (&[u16], &[f32])| {
            let entries: usize = counts.iter().map(|&count| usize::from(count)).sum();
            let codes = codes.split_to(entries * coarse_bytes(width));
            out.block(&to_bytes(&StoredEntries {
                counts: counts.into(),
                radii: radii.into(),
                codes,
            }))
        };
        self.counts.chunks(BLOCK_CELLS).zip(self.radii.chunks(BLOCK_CELLS)).map(write).collect()
    }
}

/// The entries of one block. Lengths are measured in the part's typical one.
struct EntryBlock {
    /// Where each cell's entries start, and then where the last ones end.
    starts: Vec<u32>,
    radii: Vec<f32>,
    signs: Vec<u8>,
    /// What a set bit of each stands for.
    scales: Vec<f32>,
    /// How much further each lies from the part's centre than its centroid does, squared.
    offsets: Vec<f32>,
}

impl Weight for EntryBlock {
    fn weight(&self) -> usize {
        let Self { starts, radii, signs, scales, offsets } = self;
        starts.weight() + radii.weight() + signs.weight() + scales.weight() + offsets.weight()
    }
}

impl EntryBlock {
    fn decode(bytes: &[u8], part: &VectorPart, first_cell: usize) -> Result<Self> {
        let StoredEntries { counts, radii, codes } = from_bytes(bytes)?;
        let ends = counts.iter().scan(0, |end, &count| {
            *end += u32::from(count);
            Some(*end)
        });
        let starts = [0].into_iter().chain(ends).collect_vec();
        let (count, cells) =
            (starts[counts.len()] as usize, BLOCK_CELLS.min(part.cells() - first_cell));
        if [counts.len(), radii.len(), codes.len()]
            != [cells, cells, count * coarse_bytes(part.width)]
        {
            return Err(Error::corrupt("a block of entries has the wrong length"));
        }
        let (rows, per_unit) = (part.coarse_rows(&codes), 1.0 / part.typical_length);
        let (picks, mut sums) = ((0..count as u32).collect_vec(), vec![0; count]);
        let mut entries = Self {
            radii,
            signs: Vec::with_capacity(count * part.width / 8),
            scales: Vec::with_capacity(count),
            offsets: Vec::with_capacity(count),
            starts: Vec::new(),
        };
        for (cell, (&start, &end)) in (first_cell as u32..).zip(starts.iter().tuple_windows()) {
            let ((centroid, step), own) = (part.centroid(cell), start as usize..end as usize);
            masked_sums(centroid, rows, &picks[own.clone()], &mut sums[own.clone()]);
            let centroid_sum: i32 = centroid.iter().map(|&value| i32::from(value)).sum();
            for entry in own {
                let row = rows.get(entry as u32);
                let (radius, scale) =
                    (Coarse::of(row).radius * per_unit, Coarse::of(row).scale * per_unit);
                let product = (2 * sums[entry] - centroid_sum) as f32 * scale * (step * per_unit);
                entries.signs.extend(&row[..part.width / 8]);
                entries.scales.push(scale);
                entries.offsets.push(radius * radius + 2.0 * product);
            }
        }
        Ok(Self { starts, ..entries })
    }
}

/// What the entries say of some cells.
#[derive(Default)]
pub(super) struct Lifts {
    /// How much better than the centroid's score that of the best entry is. It is measured in the
    /// part's typical length, squared, or under dot in that length times the query's.
    pub gains: Vec<f32>,
    /// How far the rows lie from their entries at most.
    pub radii: Vec<f32>,
    /// How many entries were scored.
    pub scored: u64,
}

/// The lifts of `cells`, which are in ascending order, in one wave.
pub(super) fn lifts(
    reads: &Reads,
    target: &RankableScope,
    is_dot: bool,
    cells: &[u32],
) -> Result<Lifts> {
    let (part, block_of) = (target.part, |cell: u32| cell as usize / BLOCK_CELLS);
    let blocks = all(cells.chunk_by(|&a, &b| block_of(a) == block_of(b)).map(|cells| {
        let index = block_of(cells[0]);
        let decode = |bytes: &[u8]| EntryBlock::decode(bytes, part, index * BLOCK_CELLS);
        Ok((cells, reads.decoded(target.object, part.header.entries[index], decode)?))
    }))?;
    let mut bytes = vec![0; part.width];
    let arm = quantise(&target.arm, &mut bytes);
    let (of_product, of_offset) = match is_dot {
        true => ((f64::from(arm.step) / target.arm_length) as f32, 0.0),
        false => (2.0 * arm.step / part.typical_length, 1.0),
    };
    let (mut lifts, mut picks, mut sums, mut gains) = (Lifts::default(), vec![], vec![], vec![]);
    for (cells, entries) in blocks {
        let signs = FlatRows { bytes: &entries.signs, stride: part.width / 8 };
        let start =
            |cell: u32, end: usize| entries.starts[cell as usize % BLOCK_CELLS + end] as usize;
        for cells in cells.chunk_by(|a, b| a + 1 == *b) {
            let own = start(cells[0], 0)..start(cells[cells.len() - 1], 1);
            lifts.scored += own.len() as u64;
            picks.clear();
            picks.extend(own.start as u32..own.end as u32);
            sums.resize(own.len(), 0);
            gains.resize(own.len(), 0.0);
            masked_sums(&bytes, signs, &picks, &mut sums);
            let columns = [&entries.scales[own.clone()], &entries.offsets[own.clone()]];
            write_gains(&sums, arm.sum, columns, [of_product, of_offset], &mut gains);
            for &cell in cells {
                let gains = &gains[start(cell, 0) - own.start..start(cell, 1) - own.start];
                lifts.gains.push(
                    gains
                        .iter()
                        .fold(f32::MIN, |best, &gain| if gain > best { gain } else { best }),
                );
                lifts.radii.push(entries.radii[cell as usize % BLOCK_CELLS]);
            }
        }
    }
    Ok(lifts)
}

vectorised! {
    fn write_gains(sums: &[i32], arm_sum: i32, columns: [&[f32]; 2], factors: [f32; 2], gains: &mut [f32]) {
        for (gain, sum, scale, offset) in izip!(gains, sums, columns[0], columns[1]) {
            let signed_sum = sum.wrapping_mul(2).wrapping_sub(arm_sum) as f32;
            *gain = signed_sum * scale * factors[0] - offset * factors[1];
        }
    }
}
