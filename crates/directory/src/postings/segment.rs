//! Deals one segment's postings into bands and lists.

use itertools::Itertools;
use lakepin_blocks::{Block, Error, ObjectRef, ObjectWriter, Reads, Result, all, to_bytes, varint};
use lakepin_segment::text::{Class, ColumnWords};
use lakepin_segment::{DictionaryWriter, Segment};

use super::PostingsHead;
use super::sequence::SequenceWriter;
use super::spans::{RowSpan, SetWriter};

/// The postings of a run that would cover only one segment.
pub struct SegmentPostings {
    /// Holds all of their blocks.
    pub(super) reads: Reads,
    pub(super) object: ObjectRef,
    /// The head of each column, after its field id.
    pub(super) columns: Vec<(i32, Block)>,
}

impl SegmentPostings {
    /// Takes one wave, which reads all postings of `segment` but no positions.
    pub fn of(reads: &Reads, segment: &Segment) -> Result<Self> {
        let mut out = ObjectWriter::default();
        let columns = segment.texts().words(reads)?.into_iter();
        let columns = all(columns.map(|column| Ok((column.field, write(column, &mut out)?))))?;
        let (object, bytes) = out.finish(&());
        let reads = Reads::of_objects([(object.id, bytes)]);
        Ok(Self { reads, object, columns })
    }
}

fn write(ColumnWords { lengths, words, .. }: ColumnWords, out: &mut ObjectWriter) -> Result<Block> {
    let rows = (0..).zip(&lengths).filter_map(|(row, length)| Some((row, (*length)?)));
    let by_class = rows.into_group_map_by(|(_, length)| Class::of(*length));
    let mut head =
        PostingsHead { starts: vec![0, lengths.len() as u32], ..PostingsHead::default() };
    // By row: its band, and its number there.
    let mut places = vec![(u8::MAX, 0); lengths.len()];
    for (band, (class, rows)) in (0..).zip(by_class.into_iter().sorted_by_key(|it| it.0)) {
        let (mut numbers, mut heads) = (SequenceWriter::default(), Vec::new());
        for (number, &(row, _)) in (0..).zip(&rows) {
            places[row as usize] = (band, number);
            numbers.push(row, out);
        }
        numbers.finish(&mut heads, out);
        if !class.is_exact() {
            let mut sum = 0u32;
            numbers.push(sum, out);
            for (_, length) in &rows {
                sum = sum.wrapping_add(length - class.shortest());
                numbers.push(sum, out);
            }
        }
        numbers.finish(&mut heads, out);
        head.bands.push((class, vec![0, rows.len() as u32], heads));
    }

    let (mut dictionary, mut set) = (DictionaryWriter::default(), SetWriter::default());
    // By band: the rows that hold a word once, and the others after their counts.
    let mut dealt = vec![(Vec::new(), Vec::new()); head.bands.len()];
    for word in words {
        let (word, rows, repeats) = word?;
        let mut repeats = repeats.iter().peekable();
        for row in rows.iter() {
            let (band, number) = places[row as usize];
            let null = || Error::corrupt("a null text holds a word");
            let (once, often) = dealt.get_mut(usize::from(band)).ok_or_else(null)?;
            match repeats.next_if(|(repeated, _)| *repeated == row) {
                Some((_, count)) => often.push((count, number)),
                None => RowSpan::of(number).add_to(once),
            }
        }
        let mut entry = Vec::new();
        for (band, (once, often)) in dealt.iter_mut().enumerate() {
            let mut finish = |count: u32, set: &mut SetWriter, out: &mut ObjectWriter| {
                [band as u64, count.into()].into_iter().for_each(|it| varint::put(&mut entry, it));
                set.finish(&mut entry, out);
            };
            often.sort_by_key(|(count, _)| std::cmp::Reverse(*count));
            for rows in often.chunk_by(|a, b| a.0 == b.0) {
                rows.iter().for_each(|(_, number)| set.push(RowSpan::of(*number), out));
                finish(rows[0].0, &mut set, out);
            }
            often.clear();
            if !once.is_empty() {
                once.drain(..).for_each(|span| set.push(span, out));
                finish(1, &mut set, out);
            }
        }
        dictionary.push(&word, &entry, out);
    }
    head.words = dictionary.finish(out);
    Ok(out.block(&to_bytes(&head)))
}
