//! Joins the filter parts of segments, key after key.

use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectWriter, Reads, Result, all};

use super::bin::{ParsedBin, Posting};
use super::key::KeyRef;
use super::part::FilterPart;
use super::write::PartWriter;
use crate::{JoinedRows, RowSet};

/// A part with all of its keys and rows.
pub(crate) struct StoredFilter {
    part: FilterPart,
    nulls: RowSet,
    /// By bin.
    payloads: Vec<Bytes>,
}

impl StoredFilter {
    /// Takes one wave.
    pub fn of(reads: &Reads, object: ObjectId, part: &FilterPart) -> Result<Self> {
        let nulls = part.null_rows(reads, object);
        let payloads =
            all(part.bins.iter().map(|bin| part.inlined.bytes(reads, object, bin.block)));
        Ok(Self { part: part.clone(), nulls: nulls?, payloads: payloads? })
    }

    /// By bin, but for those that have one key.
    fn parse(&self) -> Result<Vec<Option<ParsedBin<'_>>>> {
        let bins = self.part.bins.iter().zip(&self.payloads);
        bins.map(|(bin, it)| (!bin.alone).then(|| ParsedBin::parse(it, self.part.rows)).transpose())
            .collect()
    }

    fn keys<'a>(
        &'a self,
        parsed: &'a [Option<ParsedBin>],
    ) -> impl Iterator<Item = (KeyRef<'a>, Posting<'a>)> {
        itertools::izip!(&self.part.bins, &self.payloads, parsed).flat_map(
            |(bin, payload, parsed)| {
                let alone = bin.alone.then(|| (bin.span.start.as_ref(), Posting::Encoded(payload)));
                alone.into_iter().chain(parsed.iter().flat_map(ParsedBin::iter))
            },
        )
    }
}

impl FilterPart {
    /// The layers of a list's elements are built again instead.
    pub(crate) fn can_join(&self) -> bool {
        self.layers.is_empty()
    }

    /// Writes the part that has these `pieces` of its `inputs`.
    pub(crate) fn join(
        inputs: &[&StoredFilter],
        pieces: &[JoinedRows],
        out: &mut ObjectWriter,
    ) -> Result<Self> {
        let nulls = RowSet::from_sorted(pieces.iter().flat_map(|piece| {
            inputs[piece.input].nulls.iter_range(piece.rows.clone()).map(|row| piece.moved(row))
        }));
        let parsed: Vec<_> = inputs.iter().map(|input| input.parse()).try_collect()?;
        let keys = inputs.iter().zip(&parsed).enumerate().map(|(index, (input, parsed))| {
            input.keys(parsed).map(move |(key, posting)| (key, index, posting))
        });
        let mut keys = keys.kmerge_by(|a, b| (a.0, a.1) < (b.0, b.1)).peekable();
        let of_input = pieces.iter().into_group_map_by(|piece| piece.input);
        let of_input = (0..inputs.len()).map(|input| &of_input[&input][..]).collect_vec();

        let rows = inputs.iter().map(|input| input.part.rows).sum();
        let mut writer = PartWriter::new(rows, inputs[0].part.list, &nulls, out);
        let (mut numbers, mut first) = (Vec::with_capacity(rows as usize), 0);
        while let Some((key, input, posting)) = keys.next() {
            let mut own = of_input[input];
            posting.for_each(inputs[input].part.rows, |row| {
                if row >= own[0].rows.end {
                    own = &own[1..];
                }
                numbers.push(own[0].moved(row));
            })?;
            if keys.peek().is_none_or(|next| next.0 != key) {
                // They are a few ascending runs, which this sort only merges.
                numbers[first..].sort();
                writer.push(key, &numbers[first..]);
                first = numbers.len();
            }
        }
        Ok(writer.finish(numbers.into_iter()))
    }
}
