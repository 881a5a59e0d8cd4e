//! Joins the postings of segments and of runs, one word at a time.

use std::cmp::Reverse;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{Block, Error, ObjectRef, ObjectWriter, Reads, Result, to_bytes, varint};
use lakepin_segment::DictionaryWriter;
use lakepin_segment::text::Class;

use super::sequence::{SequenceWriter, StoredSequence, Unpacker};
use super::spans::{Moving, RowSpan, SetWriter};
use super::{
    ColumnPostings, MOST_RUN_ROWS, PostingsHead, PostingsReader, SegmentPostings,
    take_band_and_count,
};

/// Builds a run's postings. It holds all of its inputs, packed, until it finishes.
#[derive(Default)]
pub(crate) struct PostingsBuilder {
    inputs: Vec<MergedRun>,
    input_bytes: u64,
}

struct MergedRun {
    reads: Arc<Reads>,
    /// The field of each column, with the object that holds it and its head there.
    columns: Vec<(i32, ObjectRef, Block)>,
    /// The new number of each of its segments that is kept. They ascend from input to input.
    numbers: Vec<Option<u32>>,
}

impl PostingsBuilder {
    pub fn add_segment(&mut self, number: u32, postings: SegmentPostings) {
        let SegmentPostings { reads, object, columns, .. } = postings;
        let columns = columns.into_iter().map(|(field, head)| (field, object, head));
        self.add_run(reads.into(), columns.collect(), vec![Some(number)]);
    }

    /// `reads` holds all of the objects in which `columns` have their heads.
    pub fn add_run(
        &mut self,
        reads: Arc<Reads>,
        columns: Vec<(i32, ObjectRef, Block)>,
        numbers: Vec<Option<u32>>,
    ) {
        self.input_bytes += columns.iter().map(|it| it.1).dedup().map(ObjectRef::size).sum::<u64>();
        self.inputs.push(MergedRun { reads, columns, numbers });
    }

    /// An estimate of the memory that it takes at its peak.
    pub fn memory_bytes(&self) -> u64 {
        self.input_bytes + self.output_bytes()
    }

    fn output_bytes(&self) -> u64 {
        self.input_bytes / 4 * 5
    }

    /// The head of each column, after its field id. Each of the run's `segments` must have been added.
    pub fn finish(self, segments: u32, out: &mut ObjectWriter) -> Result<Vec<(i32, Block)>> {
        let added = self.inputs.iter().flat_map(|input| input.numbers.iter().flatten().copied());
        assert!(added.eq(0..segments), "a run has the postings of all its segments, in order");
        out.reserve(self.output_bytes() as usize);
        let heads = self.inputs.iter().flat_map(|input| &input.columns);
        let fields = heads.map(|(field, ..)| *field).sorted().dedup();
        let merge = |field| {
            let sources =
                self.inputs.iter().filter_map(|input| MergedColumn::open(input, field).transpose());
            Ok((field, merge(&mut sources.collect::<Result<Vec<_>>>()?, segments as usize, out)?))
        };
        fields.map(merge).collect()
    }
}

/// One column of an input.
struct MergedColumn<'a> {
    input: &'a MergedRun,
    postings: Arc<ColumnPostings>,
    /// For each of its bands: the new band, and each stretch of kept rows with its new first number.
    moves: Vec<(usize, Vec<(RowSpan, u32)>)>,
}

impl<'a> MergedColumn<'a> {
    fn open(input: &'a MergedRun, field: i32) -> Result<Option<Self>> {
        let Some((_, object, head)) = input.columns.iter().find(|it| it.0 == field) else {
            return Ok(None);
        };
        let postings = ColumnPostings::open(&input.reads, object.id, *head)?;
        if postings.segments() != input.numbers.len() {
            return Err(Error::corrupt("a run's postings miscount its segments"));
        }
        let moves = vec![Default::default(); postings.bands.len()];
        Ok(Some(Self { input, postings, moves }))
    }

    fn reader(&self) -> PostingsReader<'_> {
        self.postings.reader(&self.input.reads)
    }

    /// Each kept segment's old number and its new one.
    fn kept(&self) -> impl Iterator<Item = (usize, usize)> + use<'a> {
        let numbers = self.input.numbers.iter().enumerate();
        numbers.filter_map(|(old, new)| Some((old, (*new)? as usize)))
    }
}

fn merge(sources: &mut [MergedColumn], segments: usize, out: &mut ObjectWriter) -> Result<Block> {
    let starts = joined_starts(sources, segments, |postings| Some(&postings.starts))?;
    let bands = sources.iter().flat_map(|source| &source.postings.bands);
    let classes = bands.map(|band| band.class).sorted().dedup().collect_vec();
    let band = |(index, class)| merge_band(sources, (index, class), &starts, out);
    let bands = classes.into_iter().enumerate().map(band).try_collect()?;

    let entries =
        sources.iter().enumerate().map(|(index, MergedColumn { input, postings, .. })| {
            postings
                .words
                .entries(&input.reads, postings.object)
                .map_ok(move |it| (it.0, index, it.1))
        });
    let mut entries = entries
        .kmerge_by(|a, b| match (a, b) {
            (Ok(a), Ok(b)) => (&a.0, a.1) < (&b.0, b.1),
            _ => a.is_err(),
        })
        .peekable();
    let (mut words, mut joiner) = (DictionaryWriter::default(), ListJoiner::default());
    let mut holders = Vec::new();
    while let Some(first) = entries.next() {
        let (word, index, entry) = first?;
        let same = entries.peeking_take_while(|it| it.as_ref().is_ok_and(|it| it.0 == word));
        holders.clear();
        holders.push((&sources[index], entry));
        holders.extend(same.flatten().map(|(_, index, entry)| (&sources[index], entry)));
        let entry = joiner.write_word(&holders, out)?;
        if !entry.is_empty() {
            words.push(&word, entry, out);
        }
    }
    let head = PostingsHead { starts, bands, words: words.finish(out) };
    Ok(out.block(&to_bytes(&head)))
}

/// Where each new segment starts, given where the old ones do.
fn joined_starts(
    sources: &[MergedColumn],
    segments: usize,
    starts_of: impl Fn(&ColumnPostings) -> Option<&[u32]>,
) -> Result<Vec<u32>> {
    let mut starts = vec![0; segments + 1];
    for source in sources {
        let Some(own) = starts_of(&source.postings) else { continue };
        source.kept().for_each(|(old, new)| starts[new + 1] = own[old + 1] - own[old]);
    }
    for segment in 0..segments {
        starts[segment + 1] += starts[segment];
        if starts[segment + 1] > MOST_RUN_ROWS {
            return Err(Error::corrupt("a run would have more rows than it can number"));
        }
    }
    Ok(starts)
}

/// Writes a band's two sequences, and notes the moves of its rows. The new segments have `row_starts`.
fn merge_band(
    sources: &mut [MergedColumn],
    (index, class): (usize, Class),
    row_starts: &[u32],
    out: &mut ObjectWriter,
) -> Result<(Class, Vec<u32>, Vec<u8>)> {
    let find =
        |postings: &ColumnPostings| postings.bands.iter().position(|band| band.class == class);
    let starts = joined_starts(sources, row_starts.len() - 1, |postings| {
        find(postings).map(|band| &postings.bands[band].starts[..])
    })?;
    let (mut numbers, mut heads) = (SequenceWriter::default(), Vec::new());
    for source in sources.iter_mut() {
        let Some(at) = find(&source.postings) else { continue };
        let (band, mut moves) = (&source.postings.bands[at], Vec::<(RowSpan, u32)>::new());
        let mut rows = source.reader().cursor(&band.rows);
        for (old, new) in source.kept() {
            let shift = row_starts[new].wrapping_sub(source.postings.starts[old]);
            let span = band.span(old);
            rows.for_each(span.rows(), |row| numbers.push(row.wrapping_add(shift), out))?;
            match moves.last_mut() {
                Some((last, _)) if last.end == span.start => last.end = span.end,
                _ => moves.push((span, starts[new])),
            }
        }
        source.moves[at] = (index, moves);
    }
    numbers.finish(&mut heads, out);
    if !class.is_exact() {
        let mut sum = 0u32;
        numbers.push(sum, out);
        for source in sources.iter() {
            let Some(at) = find(&source.postings) else { continue };
            let band = &source.postings.bands[at];
            let mut lengths = source.reader().cursor(&band.lengths);
            for number in source.moves[at].1.iter().flat_map(|(span, _)| span.rows()) {
                let beyond = band.length(&mut lengths, number)?.wrapping_sub(class.shortest());
                sum = sum.wrapping_add(beyond);
                numbers.push(sum, out);
            }
        }
    }
    numbers.finish(&mut heads, out);
    Ok((class, starts, heads))
}

/// Joins the lists of one word after another, reusing its buffers.
#[derive(Default)]
struct ListJoiner {
    unpacker: Unpacker,
    set: SetWriter,
    entry: Vec<u8>,
}

impl ListJoiner {
    /// Writes the lists of a word that has these entries in its `holders`, and returns its own.
    fn write_word(
        &mut self,
        holders: &[(&MergedColumn, Bytes)],
        out: &mut ObjectWriter,
    ) -> Result<&[u8]> {
        let Self { unpacker, set, entry } = self;
        let mut lists = Vec::with_capacity(holders.iter().map(|it| it.0.moves.len()).sum());
        for (source, bytes) in holders {
            let bytes = &mut &bytes[..];
            while !bytes.is_empty() {
                let (band, count) = take_band_and_count(bytes, source.moves.len())?;
                let (band, moves) = &source.moves[band];
                lists.push(((*band, Reverse(count)), source, moves, StoredSequence::take(bytes)?));
            }
        }
        lists.sort_by_key(|it| it.0);
        entry.clear();
        for parts in lists.chunk_by(|a, b| a.0 == b.0) {
            for (_, source, moves, rows) in parts.iter().filter(|it| !it.2.is_empty()) {
                let (moving, place) =
                    (&mut Moving::new(moves), (&*source.input.reads, source.postings.object));
                unpacker.for_each_group(rows, place, |numbers| set.copy(numbers, moving, out))?;
            }
            if !set.is_empty() {
                let (band, Reverse(count)) = parts[0].0;
                [band as u64, count.into()].into_iter().for_each(|it| varint::put(entry, it));
                set.finish(entry, out);
            }
        }
        Ok(entry)
    }
}
