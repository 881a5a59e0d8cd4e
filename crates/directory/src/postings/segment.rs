//! Deals one segment's postings into bands and lists.

use lakepin_blocks::{Block, Error, ObjectRef, ObjectWriter, Reads, Result, all, to_bytes, varint};
use lakepin_segment::text::{Class, ColumnWords, Peak, Repeats, TermOutline, TextOutline};
use lakepin_segment::{DictionaryWriter, MAX_SEGMENT_ROWS, RowSet, Segment};

use super::PostingsHead;
use super::sequence::SequenceWriter;
use super::spans::SetWriter;

/// A class is one byte.
const MOST_BANDS: usize = 256;
const _: () = assert!(MAX_SEGMENT_ROWS as u64 * MOST_BANDS as u64 <= 1 << u32::BITS);

/// The postings of a run that would cover only one segment.
pub struct SegmentPostings {
    /// Holds all of their blocks.
    pub(super) reads: Reads,
    pub(super) object: ObjectRef,
    /// The head of each column, after its field id.
    pub(super) columns: Vec<(i32, Block)>,
}

impl SegmentPostings {
    /// Those of `segment`, and the outline of each column. Takes one wave, which reads no positions.
    pub fn with_outlines(reads: &Reads, segment: &Segment) -> Result<(Self, Vec<TextOutline>)> {
        let mut out = ObjectWriter::default();
        let written = all(segment.texts().words(reads)?.into_iter().map(|it| write(it, &mut out)))?;
        let (columns, outlines) =
            written.into_iter().map(|(head, it)| ((it.field, head), it)).unzip();
        let (object, bytes) = out.finish(&());
        let reads = Reads::of_objects([(object.id, bytes)]);
        Ok((Self { reads, object, columns }, outlines))
    }
}

fn write(column: ColumnWords, out: &mut ObjectWriter) -> Result<(Block, TextOutline)> {
    let ColumnWords { field, totals, lengths, words } = column;
    let (mut head, mut dealer) = write_bands(&lengths, out);
    let (mut dictionary, mut terms, mut entry) =
        (DictionaryWriter::default(), Vec::new(), Vec::new());
    for word in words {
        let (word, rows, repeats) = word?;
        entry.clear();
        let outline = dealer.write_lists(&rows, &repeats, &mut entry, out)?;
        dictionary.push(&word, &entry, out);
        terms.push((word, outline));
    }
    head.words = dictionary.finish(out);
    Ok((out.block(&to_bytes(&head)), TextOutline { field, totals, terms }))
}

/// Writes the two sequences of each band.
fn write_bands(lengths: &[Option<u32>], out: &mut ObjectWriter) -> (PostingsHead, Dealer) {
    let mut by_class = vec![Vec::new(); MOST_BANDS];
    for (row, length) in (0..).zip(lengths).filter_map(|(row, length)| Some((row, (*length)?))) {
        by_class[Class::of(length).index()].push((row, length));
    }
    let mut head =
        PostingsHead { starts: vec![0, lengths.len() as u32], ..PostingsHead::default() };
    let mut dealer = Dealer { places: vec![Place::NULL; lengths.len()], ..Dealer::default() };
    for (band, rows) in by_class.into_iter().filter(|rows| !rows.is_empty()).enumerate() {
        let class = Class::of(rows[0].1);
        let (mut numbers, mut heads) = (SequenceWriter::default(), Vec::new());
        for (number, &(row, _)) in rows.iter().enumerate() {
            dealer.places[row as usize] = Place::new(band, number);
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
        let lengths = rows.into_iter().map(|(_, length)| length).collect();
        dealer.bands.push(DealtBand { class, lengths, once: Vec::new(), often: Vec::new() });
    }
    (head, dealer)
}

/// A row's band, and its number there.
#[derive(Clone, Copy)]
struct Place(u32);

impl Place {
    const NULL: Self = Self(u32::MAX);

    fn new(band: usize, number: usize) -> Self {
        Self((number * MOST_BANDS + band) as u32)
    }

    fn band(self) -> usize {
        self.0 as usize % MOST_BANDS
    }

    fn number(self) -> u32 {
        self.0 / MOST_BANDS as u32
    }
}

/// Deals the rows of one word after another.
#[derive(Default)]
struct Dealer {
    /// By row.
    places: Vec<Place>,
    bands: Vec<DealtBand>,
    /// Room for the rows of a word, and for their places.
    rows: Vec<u32>,
    set: SetWriter,
}

struct DealtBand {
    class: Class,
    /// By number.
    lengths: Vec<u32>,
    /// The rows that hold the word once, and the others after their counts.
    once: Vec<u32>,
    often: Vec<(u32, u32)>,
}

impl Dealer {
    /// Writes the lists of a word that has these `rows` and `repeats`, and fills its `entry`.
    fn write_lists(
        &mut self,
        rows: &RowSet,
        repeats: &Repeats,
        entry: &mut Vec<u8>,
        out: &mut ObjectWriter,
    ) -> Result<TermOutline> {
        self.deal(rows, repeats).ok_or_else(|| Error::corrupt("a null text holds a word"))?;
        let mut outline = TermOutline { rows: rows.len(), peaks: Vec::new() };
        for (band, DealtBand { class, lengths, once, often }) in self.bands.iter_mut().enumerate() {
            let mut write = |count: u32, numbers: &[u32]| {
                // The last peak has the highest count, and mostly covers all later lists.
                if outline
                    .peaks
                    .last()
                    .is_none_or(|it| it.count < count || it.length > class.shortest())
                {
                    let own = numbers.iter().map(|number| lengths[*number as usize]);
                    let length = if class.is_exact() { None } else { own.min() };
                    outline.add_peak(Peak { length: length.unwrap_or(class.shortest()), count });
                }
                [band as u64, count.into()].into_iter().for_each(|it| varint::put(entry, it));
                self.set.write(numbers, entry, out);
            };
            often.sort_by_key(|(count, _)| std::cmp::Reverse(*count));
            for rows in often.chunk_by(|a, b| a.0 == b.0) {
                self.rows.clear();
                self.rows.extend(rows.iter().map(|(_, number)| number));
                write(rows[0].0, &self.rows);
            }
            if !once.is_empty() {
                write(1, once);
            }
            often.clear();
            once.clear();
        }
        Ok(outline)
    }

    fn deal(&mut self, rows: &RowSet, repeats: &Repeats) -> Option<()> {
        for (row, count) in repeats.iter() {
            let place = self.places[row as usize];
            self.bands.get_mut(place.band())?.often.push((count, place.number()));
        }
        let rest = (!repeats.rows().is_empty()).then(|| rows.and_not(repeats.rows()));
        rest.as_ref().unwrap_or(rows).list_into(&mut self.rows);
        // In a loop of their own, the look-ups wait for the memory together.
        self.rows.iter_mut().for_each(|row| *row = self.places[*row as usize].0);
        for place in self.rows.iter().copied().map(Place) {
            self.bands.get_mut(place.band())?.once.push(place.number());
        }
        Some(())
    }
}
