//! Writes shards: puts entries in the order of their groups, and their sets with them.

use std::iter::repeat_n;
use std::ops::Range;

use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef, ObjectWriter, Result};
use lakepin_segment::RowSet;
use lakepin_segment::vector::kernels::FlatRows;
use rayon::prelude::*;

use crate::arrays;
use crate::codes::{First, Second, code_bytes, end_of};
use crate::marks::{self, Home, Loose, Marking, StoredLists};
use crate::set_store::SetStoreWriter;
use crate::sets::{self, Name, StoredSet};
use crate::shard::ShardHeader;
use crate::source::{IncomingEntries, LEFT_OUT};
use crate::space::Space;
use crate::tree::Tree;

/// So many sets are put into their new order side by side, and more if they are too small to be worth waking threads for.
const SETS_AT_ONCE: usize = 32;
const SET_BYTES_AT_ONCE: usize = 256 << 10;

/// The shards of these `numbers` in a level of so many `shards_a_stripe`, as new objects. They get the
/// entries that `sources` have for their groups.
pub fn write_shards(
    tree: &Tree,
    sources: &[IncomingEntries],
    shards_a_stripe: u32,
    numbers: Range<u32>,
) -> Result<Vec<(ObjectRef, Bytes)>> {
    let mut pieces = Vec::new();
    for (index, source) in sources.iter().enumerate() {
        pieces.extend(source.sets.iter().map(|(name, set)| (name, (index, &set[..]))));
    }
    pieces.sort_by_key(|(name, _)| *name);
    let (names, pieces): (Vec<&Name>, Vec<_>) = pieces.into_iter().unzip();
    let mut rest = &pieces[..];
    let mut sets = names
        .chunk_by(|a, b| a == b)
        .map(|same| (same[0], rest.split_off(..same.len()).expect("each name has its piece")));
    let mut writers = numbers
        .clone()
        .map(|number| ShardAssembler::new(tree.groups_of_shard(shards_a_stripe, number)))
        .collect_vec();
    let segments = sources.iter().flat_map(|source| source.segments.iter().flatten().copied());
    let segments = segments.sorted_unstable().dedup().collect_vec();
    let places = Places::of(sources, &segments, &mut writers, &tree.space);

    let outliers = sources.iter().map(|source| &source.outliers[..]).enumerate();
    let outliers = places.deal(&outliers.filter(|(_, set)| !set.is_empty()).collect_vec())?.0;
    loop {
        let (mut names, mut pieces, mut bytes) = (Vec::new(), Vec::new(), 0);
        while (names.len() < SETS_AT_ONCE || bytes < SET_BYTES_AT_ONCE)
            && let Some((name, own)) = sets.next()
        {
            bytes += own.iter().map(|(_, set)| set.len()).sum::<usize>();
            names.push(name);
            pieces.push(own);
        }
        if names.is_empty() {
            break;
        }
        let dealt: Vec<_> =
            pieces.par_iter().map(|pieces| places.deal(pieces)).collect::<Result<_>>()?;
        for (name, (lists, rows_a_cell)) in names.into_iter().zip(dealt) {
            for (writer, list) in writers.iter_mut().zip(lists) {
                writer.sets.push(name, list, rows_a_cell, &mut writer.out);
            }
        }
    }
    let are_marked = sources.iter().all(|it| it.marks.is_some() || it.groups.is_empty());
    let finish = |(index, (mut writer, outliers)): (usize, (ShardAssembler, Vec<u32>))| {
        let marks = tree.marking().filter(|_| are_marked).map(|marking| {
            let stripe = (numbers.start + index as u32) / shards_a_stripe;
            writer.write_marks(tree, (marking, stripe), places.marks(sources, index))
        });
        writer.finish(tree, &segments, &outliers, marks)
    };
    Ok(writers.into_iter().zip(outliers).enumerate().map(finish).collect())
}

/// Where each entry of each source goes: its number among those of all the new shards.
struct Places {
    of_sources: Vec<Vec<u32>>,
    /// The first number of each shard, and then the end.
    starts: Vec<u32>,
}

impl Places {
    /// Puts the entries in the order of their groups, and hands their codes to the `writers`.
    fn of(
        sources: &[IncomingEntries],
        segments: &[ObjectId],
        writers: &mut [ShardAssembler],
        space: &Space,
    ) -> Self {
        let width = space.width();
        let entries = sources.iter().enumerate().flat_map(|(index, source)| {
            source.groups.iter().zip(0..).map(move |(group, entry)| (*group, index, entry))
        });
        let number = |id: &Option<ObjectId>| {
            id.map_or(0, |id| segments.partition_point(|it| *it < id) as u32)
        };
        let numbers =
            sources.iter().map(|it| it.segments.iter().map(number).collect_vec()).collect_vec();
        let mut starts = vec![0];
        let mut of_sources = sources.iter().map(|it| vec![LEFT_OUT; it.groups.len()]).collect_vec();
        let (entries, mut place) = (entries.sorted_unstable().collect_vec(), 0);
        for writer in writers {
            let from = &entries[entries.partition_point(|entry| entry.0 < writer.groups.start)..];
            let groups = writer.groups.clone();
            for &(group, index, entry) in from.iter().take_while(|entry| groups.contains(&entry.0))
            {
                let [first, second] = &sources[index].layers;
                let first =
                    FlatRows { bytes: first, stride: code_bytes::<First>(space.head()) }.get(entry);
                let second =
                    FlatRows { bytes: second, stride: code_bytes::<Second>(width) }.get(entry);
                let mut end: Second = end_of(second);
                end.segment = numbers[index][end.segment as usize];
                writer.sizes[(group - groups.start) as usize] += 1;
                writer.layers[0].extend_from_slice(first);
                writer.layers[1].extend(second[..width / 8].iter().chain(bytemuck::bytes_of(&end)));
                of_sources[index][entry as usize] = place;
                place += 1;
            }
            starts.push(place);
        }
        Self { of_sources, starts }
    }

    /// The marks that `sources` have for the new shard of this `index`, each with its entry there.
    fn marks<'a>(
        &self,
        sources: &'a [IncomingEntries],
        index: usize,
    ) -> impl Iterator<Item = Loose<'a>> {
        let own = self.starts[index]..self.starts[index + 1];
        let lots = sources.iter().zip(&self.of_sources).flat_map(|(source, places)| {
            source.marks.iter().flatten().map(move |lot| (lot, places))
        });
        lots.flat_map(move |(lot, places)| {
            let own = own.clone();
            lot.moved(move |entry| {
                let place = places[entry as usize];
                own.contains(&place).then(|| place - own.start)
            })
        })
    }

    /// Each shard's entries among the `pieces` of one set, and the set's matching rows for each cell.
    fn deal(&self, pieces: &[(usize, &[u8])]) -> Result<(Vec<Vec<u32>>, f64)> {
        let (mut places, mut rows) = (Vec::new(), 0);
        for (source, bytes) in pieces {
            let ((stored, more), of_source) = (StoredSet::parse(bytes)?, &self.of_sources[*source]);
            places.reserve(bytes.len());
            stored.for_each(|entry| places.push(of_source.get(entry).copied().unwrap_or(LEFT_OUT)));
            rows += more;
        }
        let rows_a_cell = rows as f64 / places.len().max(1) as f64;
        sort(&mut places, self.starts[self.starts.len() - 1]);
        let list = |(&start, &end): (&u32, &u32)| {
            let [from, to] =
                [start, end].map(|bound| places.partition_point(|place| *place < bound));
            places[from..to].iter().map(|place| place - start).collect()
        };
        Ok((self.starts.iter().tuple_windows().map(list).collect(), rows_a_cell))
    }
}

/// Sorts distinct `places`, and may drop those that are not below `end`. Many go through a bitmap.
fn sort(places: &mut Vec<u32>, end: u32) {
    let words = end.div_ceil(64) as usize;
    if places.len() < words / 16 {
        return places.sort_unstable();
    }
    let mut bits = vec![0; words];
    places
        .drain(..)
        .filter(|place| *place < end)
        .for_each(|it| bits[it as usize / 64] |= 1 << (it % 64));
    RowSet::from_words(bits).list_into(places);
}

/// Lays out one shard.
struct ShardAssembler {
    groups: Range<u32>,
    sizes: Vec<u32>,
    layers: [Vec<u8>; 2],
    out: ObjectWriter,
    sets: SetStoreWriter,
}

impl ShardAssembler {
    fn new(groups: Range<u32>) -> Self {
        let (layers, out, sets) = Default::default();
        Self { sizes: vec![0; groups.len()], groups, layers, out, sets }
    }

    fn write_marks<'a>(
        &mut self,
        tree: &Tree,
        (marking, stripe): (&Marking, u32),
        marks: impl Iterator<Item = Loose<'a>>,
    ) -> StoredLists {
        let seconds = self.layers[1].chunks(code_bytes::<Second>(tree.space.width()));
        let groups =
            (0..).zip(&self.sizes).flat_map(|(group, size)| repeat_n(group, *size as usize));
        let home = |(group, code)| {
            let second: Second = end_of(code);
            Home { group, segment: second.segment, cell: second.cell() }
        };
        let homes = groups.zip(seconds).map(home).collect_vec();
        marks::file(marking, stripe, marks.collect(), &homes, &mut self.out)
    }

    fn finish(
        self,
        tree: &Tree,
        segments: &[ObjectId],
        outliers: &[u32],
        marks: Option<StoredLists>,
    ) -> (ObjectRef, Bytes) {
        let Self { groups, sizes, layers, mut out, sets } = self;
        let (sets, labels) = sets.finish(sizes.iter().sum(), &mut out);
        let layers = layers.map(|codes| arrays::write(&codes, &mut out));
        out.finish(&ShardHeader {
            width: tree.space.width(),
            first_group: groups.start,
            sizes,
            segments: segments.to_vec(),
            layers,
            outliers: sets::encode(outliers, 0),
            sets,
            labels,
            marks,
        })
    }
}
