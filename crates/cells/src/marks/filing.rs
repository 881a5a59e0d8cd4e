//! Puts the marks of a new shard into lists, and finds out whether they recur.

use itertools::{Itertools, izip};
use lakepin_blocks::{ObjectId, ObjectWriter, Reads, Result};

use super::keys::{KeyShape, Winners};
use super::lines::SignLine;
use super::lists::{MarkLists, StoredLists, bounds_of, contradiction};
use super::mark::{TIERS, Tail, Tier};
use super::marking::Marking;
use super::whitening::axes_of;
use crate::arrays;

/// One mark in so many is tested for an echo, but no fewer and no more than these.
const MARKS_A_TEST: usize = 256;
const TESTS: (usize, usize) = (64, 512);
/// A test reads about so many marks.
const READ_A_TEST: f32 = 32_768.0;
/// Chance alone passes a test at most this often.
const FALSE_ECHOES: f32 = 0.01;

/// Marks on their way into a shard.
#[derive(Default)]
pub struct Unfiled {
    pub(super) signs: Vec<u8>,
    pub(super) records: Vec<FiledMark>,
}

pub(super) struct FiledMark {
    pub tier: Tier,
    pub winners: Winners,
    pub tail: Tail,
}

/// One of those, with the number of its entry in the new shard.
pub struct Loose<'a> {
    among: &'a Unfiled,
    index: u32,
    entry: u32,
}

/// Where an entry's cell lies.
#[derive(Clone, Copy)]
pub struct Home {
    pub group: u32,
    pub segment: u32,
    pub cell: u32,
}

impl Unfiled {
    /// The marks of a shard, which has `stored` these `lists`. Takes one wave.
    pub(crate) fn of_lists(
        reads: &Reads,
        object: ObjectId,
        lists: &MarkLists,
        stored: &StoredLists,
    ) -> Result<Self> {
        let winners = arrays::read(reads, object, &stored.winners)?.concat();
        if winners.len() != lists.tails().len() * size_of::<Winners>() {
            return Err(contradiction(object));
        }
        let tiers = Tier::ALL.into_iter().flat_map(|tier| lists.marks_of(tier).map(move |_| tier));
        let mut records = Vec::with_capacity(lists.tails().len());
        for (tier, &winners, &tail) in izip!(tiers, winners.as_chunks().0, lists.tails()) {
            records.push(FiledMark { tier, winners, tail });
        }
        Ok(Self { signs: lists.signs().bytes.to_vec(), records })
    }

    /// What a mark takes here and in the store, for vectors of so many `dimensions`.
    pub fn bytes_a_mark(dimensions: usize) -> u64 {
        (axes_of(dimensions) / 8 + size_of::<FiledMark>()) as u64
    }

    pub(crate) fn bytes(&self) -> usize {
        self.signs.len() + size_of_val(&self.records[..])
    }

    /// Those whose entries have a `new_number`.
    pub(crate) fn moved(
        &self,
        new_number: impl Fn(u32) -> Option<u32>,
    ) -> impl Iterator<Item = Loose<'_>> {
        (0..).zip(&self.records).filter_map(move |(index, record)| {
            Some(Loose { among: self, index, entry: new_number(record.tail.entry())? })
        })
    }
}

impl Loose<'_> {
    fn record(&self) -> &FiledMark {
        &self.among.records[self.index as usize]
    }
}

/// Writes the `marks` of a shard of a `stripe`, whose entries have these `homes`.
pub fn file(
    marking: &Marking,
    stripe: u32,
    marks: Vec<Loose>,
    homes: &[Home],
    out: &mut ObjectWriter,
) -> StoredLists {
    let radial = marks.iter().filter(|mark| mark.record().tail.is_radial()).count() as u32;
    let (lists, winners) = sorted(marking.axes(), marks);
    out.reserve(lists.bytes() + size_of_val(&winners[..]) + lists.bytes() / 1024);
    let mut write = |bytes: &[u8]| arrays::write(bytes, out);
    StoredLists {
        axes: lists.axes,
        shapes: lists.shapes,
        recurrences: Tier::ALL.map(|tier| recurrence(&lists, tier, (marking, stripe), homes)),
        radial,
        starts: write(&lists.starts.iter().flat_map(|start| start.to_le_bytes()).collect_vec()),
        signs: write(&lists.signs().bytes[..winners.len() * lists.axes / 8]),
        tails: write(&lists.tails),
        winners: write(winners.as_flattened()),
    }
}

/// A counting sort by tier and key.
fn sorted(axes: usize, marks: Vec<Loose>) -> (MarkLists, Vec<Winners>) {
    let (mut counts, mut firsts) = ([0; TIERS], [0; TIERS + 1]);
    marks.iter().for_each(|mark| counts[mark.record().tier as usize] += 1);
    let shapes = counts.map(KeyShape::suiting);
    (0..TIERS).for_each(|tier| firsts[tier + 1] = firsts[tier] + shapes[tier].lists());
    let list_of = |&FiledMark { tier, winners, .. }: &FiledMark| {
        firsts[tier as usize] + shapes[tier as usize].key(winners) as usize
    };
    let mut starts = vec![0; firsts[TIERS] + 1];
    marks.iter().for_each(|mark| starts[list_of(mark.record())] += 1);
    (1..starts.len()).for_each(|list| starts[list] += starts[list - 1]);

    let (stride, tail_bytes) = (axes / 8, size_of::<Tail>());
    let (mut signs, mut tails) =
        (SignLine::zeroed_for(marks.len() * stride), vec![0; marks.len() * tail_bytes]);
    let mut winners = vec![Winners::default(); marks.len()];
    for mark in marks.iter().rev() {
        let (record, signs_from) = (mark.record(), mark.index as usize * stride);
        let start = &mut starts[list_of(record)];
        *start -= 1;
        let (place, tail) =
            (*start as usize, Tail { entry: mark.entry.to_le_bytes(), ..record.tail });
        bytemuck::cast_slice_mut(&mut signs)[place * stride..][..stride]
            .copy_from_slice(&mark.among.signs[signs_from..][..stride]);
        tails[place * tail_bytes..][..tail_bytes].copy_from_slice(bytemuck::bytes_of(&tail));
        winners[place] = record.winners;
    }
    let bounds = bounds_of(shapes, &starts);
    (MarkLists { axes, shapes, first_entries: vec![0], starts, bounds, signs, tails }, winners)
}

/// Probes a `tier` with the signs of some of its own marks.
fn recurrence(
    lists: &MarkLists,
    tier: Tier,
    (marking, stripe): (&Marking, u32),
    homes: &[Home],
) -> f32 {
    let (marks, mut found) = (lists.marks_of(tier), Vec::new());
    let tests = (marks.len() / MARKS_A_TEST).clamp(TESTS.0, TESTS.1).min(marks.len());
    let bar = (2.0 * (marks.len() as f32 / FALSE_ECHOES).ln()).sqrt();
    let recurs = |test: &usize| {
        let own = lists.mark(tier, marks.start + (test * marks.len() / tests) as u32, 0.0);
        let mut aim = marking.aim(stripe, &own.signs.direction());
        lists.probe(&mut aim, tier, READ_A_TEST / marks.len() as f32, bar, &mut found);
        found
            .drain(..)
            .any(|echo| homes[echo.entry as usize].is_far_from(homes[own.entry as usize]))
    };
    (0..tests).filter(recurs).count() as f32 / tests.max(1) as f32
}

impl Home {
    /// The cells of one episode mostly follow one another.
    fn is_far_from(self, other: Self) -> bool {
        self.group != other.group
            && (self.segment != other.segment || self.cell.abs_diff(other.cell) > 2)
    }
}
