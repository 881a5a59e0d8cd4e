//! A shard, as it is stored and mounted.
//!
//! Its entries lie in the order of their groups. Their codes and marks are mounted whole, so ranking
//! reads nothing. The sets of entries are read like any other blocks.

use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::OnceLock;

use itertools::Itertools;
use lakepin_blocks::{Block, Error, ObjectId, ObjectKind, ObjectRef, Reads, Result, from_bytes};
use lakepin_segment::Dictionary;
use serde::{Deserialize, Serialize};

use crate::arrays;
use crate::codes::{self, Layer, Second, code_bytes, end_of};
use crate::labels::Labels;
use crate::leans;
use crate::marks::{self, Gauge, InwardMarks, MarkLists, ShardMarks, StoredLists};
use crate::outliers::Outliers;
use crate::ranks::last_places;
use crate::set_store::SetStore;
use crate::sets::StoredSet;
use crate::tree::Tree;
use crate::wide::{self, Wide};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ShardHeader {
    pub width: usize,
    pub first_group: u32,
    /// The number of entries of each group from that one on.
    pub sizes: Vec<u32>,
    /// The segments that entries name by their numbers.
    pub segments: Vec<ObjectId>,
    /// The blocks of each layer of the codes.
    pub layers: [Vec<Block>; 2],
    /// The stored set of the outliers.
    pub outliers: Vec<u8>,
    pub sets: Dictionary,
    pub labels: Vec<Labels>,
    pub marks: Option<StoredLists>,
}

impl ObjectKind for ShardHeader {
    const NAME: &str = "shard";
    const FORMAT: u32 = 5;

    /// Format 4 ends before the marks.
    fn from_earlier(_format: u32, header: &[u8]) -> Result<Self> {
        let (width, first_group, sizes, segments, layers, outliers, sets, labels) =
            from_bytes(header)?;
        Ok(Self {
            width,
            first_group,
            sizes,
            segments,
            layers,
            outliers,
            sets,
            labels,
            marks: None,
        })
    }
}

/// A mounted shard.
pub struct Shard {
    pub(crate) id: ObjectId,
    pub(crate) header: ShardHeader,
    /// The first entry of each of its groups, and then the end.
    pub(crate) starts: Vec<u32>,
    layers: [Vec<u8>; 2],
    marks: Option<ShardMarks>,
    pub(crate) outliers: Outliers,
    /// The entries of each segment.
    by_segment: OnceLock<Vec<Vec<u32>>>,
    wide: OnceLock<Vec<Wide>>,
    inward: OnceLock<Option<InwardMarks>>,
}

/// A shard never changes, so its name stands for all of it.
impl Hash for Shard {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.id.hash(state);
    }
}

impl Shard {
    /// Reads a shard's header, codes and marks, in two waves.
    pub fn open(reads: &Reads, object: ObjectRef) -> Result<Self> {
        let mut header: ShardHeader = reads.header(object)?;
        let read = |blocks: &Vec<Block>| arrays::read(reads, object.id, blocks);
        let [first, second] = header.layers.each_ref().map(read);
        let marks = header.marks.as_ref().map(|stored| MarkLists::open(reads, object.id, stored));
        let (marks, layers) = (marks.transpose()?, [first?.concat(), second?.concat()]);
        let sizes = std::mem::take(&mut header.sizes);
        let entries: usize = sizes.iter().map(|size| *size as usize).sum();
        let contradiction =
            || Error::Corrupt(format!("the shard {} contradicts itself", object.id));
        let count = u32::try_from(entries).map_err(|_| contradiction())?;
        let [first, second] = codes::layers(&layers, count);
        let is_whole = entries.checked_mul(code_bytes::<Second>(header.width))
            == Some(layers[1].len())
            && marks.iter().all(|marks| marks.are_among(count));
        if !(is_whole && [first, second].iter().all(|layer| layer.is_valid(count, header.width))) {
            return Err(contradiction());
        }
        let ends = sizes.iter().scan(0, |end, size| {
            *end += size;
            Some(*end)
        });
        let (starts, mut outliers): (Vec<_>, _) =
            ([0].into_iter().chain(ends).collect(), vec![0; entries.div_ceil(64)]);
        StoredSet::parse(&header.outliers)?.0.add_to(&mut outliers);
        let outliers = Outliers::new(&outliers, &starts, first.rows);
        let marks = marks.zip(header.marks.as_ref());
        let marks = marks.map(|(lists, stored)| ShardMarks::new(lists, stored, count));
        let (by_segment, wide, inward) = Default::default();
        let shard = Self {
            id: object.id,
            header,
            starts,
            layers,
            marks,
            outliers,
            by_segment,
            wide,
            inward,
        };
        let is_named = |entry| (shard.cell_of(entry).0 as usize) < shard.segments().len();
        (0..shard.entries()).all(is_named).then_some(shard).ok_or_else(contradiction)
    }

    /// Moves the marks of a stripe's `shards` together, level by level, which makes probes faster and changes no
    /// answer. It takes up to `spare_bytes` more memory meanwhile. Returns how many shards' marks it moved,
    /// which it does only once.
    pub fn join_marks<'a>(shards: impl IntoIterator<Item = &'a Self>, spare_bytes: usize) -> usize {
        // Joined marks are freed together, and so are the shards of a level.
        let marked = shards.into_iter().filter_map(|it| Some((it.segments(), it.marks()?)));
        marked.into_group_map().values().map(|level| marks::join(level, spare_bytes)).sum()
    }

    /// The blocks of its codes and marks, which no search reads now that it is open.
    pub fn mounted_blocks(&self) -> impl Iterator<Item = Block> {
        let marks = self.header.marks.iter().flat_map(StoredLists::blocks);
        self.header.layers.iter().flatten().chain(marks).copied()
    }

    /// The name of its object.
    pub fn id(&self) -> ObjectId {
        self.id
    }

    /// How many entries it has.
    pub fn entries(&self) -> u32 {
        self.starts[self.starts.len() - 1]
    }

    /// The sets that it was written with.
    pub(crate) fn sets(&self) -> SetStore<'_> {
        SetStore { object: self.id, keyed: &self.header.sets, labels: &self.header.labels }
    }

    /// The marks of its entries, unless some of those were entered without any.
    pub(crate) fn marks(&self) -> Option<&ShardMarks> {
        self.marks.as_ref()
    }

    /// The segments that it covers, by number.
    pub fn segments(&self) -> &[ObjectId] {
        &self.header.segments
    }

    /// The number of an entry's segment, and its cell there.
    pub fn cell_of(&self, entry: u32) -> (u32, u32) {
        let second: Second = end_of(self.layers()[1].rows.get(entry));
        (second.segment, second.cell())
    }

    pub(crate) fn groups(&self) -> Range<u32> {
        self.header.first_group..self.header.first_group + self.starts.len() as u32 - 1
    }

    /// The group of each of some `entries`.
    pub(crate) fn groups_of(&self, entries: &[u32]) -> Vec<u32> {
        let own = last_places(&self.starts, entries).into_iter();
        own.map(|group| self.header.first_group + group).collect()
    }

    /// Its entries of any of the tree's groups.
    pub(crate) fn entries_of_group(&self, group: u32) -> Range<u32> {
        let own = group.wrapping_sub(self.header.first_group) as usize;
        self.starts.get(own..own + 2).map_or(0..0, |bounds| bounds[0]..bounds[1])
    }

    pub(crate) fn layers(&self) -> [Layer<'_>; 2] {
        codes::layers(&self.layers, self.entries())
    }

    /// Its wide entries, given the `tree` that it was written for.
    pub(crate) fn wide(&self, tree: &Tree) -> &[Wide] {
        self.wide
            .get_or_init(|| wide::entries(tree, self.layers(), self.groups().start, &self.starts))
    }

    /// Whether it may have been written for a `tree`.
    pub(crate) fn fits(&self, tree: &Tree) -> bool {
        self.header.width == tree.space.width()
            && (self.entries() == 0 || self.layers()[0].signs == tree.space.head())
            && self.groups().end <= tree.groups.len()
    }

    /// Finds its inward marks for its `tree`, which the first search would otherwise do. That takes about 3 µs an entry.
    pub fn find_inward_marks(&self, tree: &Tree) {
        self.inward(tree);
    }

    pub(crate) fn inward(&self, tree: &Tree) -> Option<&InwardMarks> {
        let find = || {
            let (marking, (lists, place)) = (tree.marking()?, self.marks()?.place());
            if !self.fits(tree) || lists.axes() != marking.axes() {
                return None;
            }
            let gauge = Gauge::new(&tree.space, marking, (&lists, place), self.entries());
            let leans = leans::of(tree, gauge, self.layers(), self.groups().start, &self.starts);
            Some(InwardMarks::of(leans, (&lists, place), tree.space.axis().is_some()))
        };
        self.inward.get_or_init(find).as_ref()
    }

    pub(crate) fn entries_of_segment(&self, number: usize) -> &[u32] {
        let invert = || {
            let mut lists = vec![Vec::new(); self.segments().len()];
            (0..self.entries()).for_each(|entry| lists[self.cell_of(entry).0 as usize].push(entry));
            lists.iter_mut().for_each(Vec::shrink_to_fit);
            lists
        };
        &self.by_segment.get_or_init(invert)[number]
    }
}
