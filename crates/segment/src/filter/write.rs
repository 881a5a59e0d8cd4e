//! Lays out a column's sorted keys as bins and slices.

use std::ops::Range;

use lakepin_blocks::ObjectWriter;

use super::bin::EntriesWriter;
use super::key::{Key, KeyRef};
use super::part::{Bin, FilterPart};
use super::slices::{Band, BitSlices, MAX_SLICES};
use crate::RowSet;
use crate::dictionary::shared_prefix_len;
use crate::inlined::Inlined;
use crate::rows::encode_sorted;

/// A key has a bin of its own, which queries keep in memory, once it is in this many rows...
const ALONE_MIN_ROWS: usize = 512;
/// ...and in one row out of this many.
const ALONE_FROM_ONE_IN: usize = 512;
/// The header holds no more of a key than this, or than what tells it from its neighbour.
const HEADER_KEY_BYTES: usize = 96;
/// With fewer bins than this, a wide range reads them fast enough.
const SLICED_MIN_BINS: usize = 8;

/// Writes the blocks of one [`FilterPart`].
pub(super) struct PartWriter<'a> {
    out: &'a mut ObjectWriter,
    /// Where the part starts.
    offset: u64,
    part: FilterPart,
    open: EntriesWriter<'a>,
    /// The last key of the last bin that was written.
    written: Option<KeyRef<'a>>,
    /// How many rows each bin holds, the open one last.
    rows_by_bin: Vec<usize>,
}

impl<'a> PartWriter<'a> {
    pub fn new(rows: u32, list: bool, nulls: &RowSet, out: &'a mut ObjectWriter) -> Self {
        let (offset, null_count) = (out.position(), nulls.len());
        let nulls = (1..rows).contains(&null_count).then(|| out.block(&nulls.encode()));
        let part = FilterPart {
            rows,
            list,
            key_count: 0,
            null_count,
            nulls,
            bins: vec![],
            slices: vec![],
            inlined: Inlined::default(),
            layers: vec![],
        };
        let open = EntriesWriter::default();
        Self { out, offset, part, open, written: None, rows_by_bin: vec![0] }
    }

    /// Adds a `key` above all others, with its ascending `rows`.
    pub fn push(&mut self, key: KeyRef<'a>, rows: &[u32]) {
        let common = rows.len() >= ALONE_MIN_ROWS.max(self.part.rows as usize / ALONE_FROM_ONE_IN);
        let alone = common && key.bytes().len() <= HEADER_KEY_BYTES;
        if common || self.open.is_full() {
            self.close(Some(key));
        }
        self.part.key_count = self.part.key_count.saturating_add(1);
        self.rows_by_bin[self.part.bins.len()] += rows.len();
        if alone {
            let mut payload = Vec::new();
            encode_sorted(rows, &mut payload);
            self.write_bin(key.owned()..key.owned().successor(), true, &payload, key);
        } else {
            self.open.push(key, rows);
        }
    }

    /// Ends the part. `rows` are all those that were pushed, in the same order.
    pub fn finish(mut self, mut rows: impl Iterator<Item = u32>) -> FilterPart {
        self.close(None);
        let Self { out, offset, mut part, rows_by_bin, .. } = self;
        part.inlined = Inlined::since(offset, out, part.rows);
        if part.list || part.has_few_keys() || part.bins.len() < SLICED_MIN_BINS {
            return part;
        }
        // Bands are equal in bytes, since those are what the end of a range costs.
        let slice_count = MAX_SLICES.min((part.bins.len() + 1).ilog2());
        let (bands, start) = ((1 << slice_count) - 1, part.bins[0].block.offset);
        let mut band_of = vec![0; part.rows as usize];
        for (bin, count) in part.bins.iter_mut().zip(rows_by_bin) {
            bin.band = 1 + ((bin.block.offset - start) * bands / (out.position() - start)) as Band;
            rows.by_ref().take(count).for_each(|row| band_of[row as usize] = bin.band);
        }
        let BitSlices(slices) = BitSlices::new(&band_of, slice_count);
        part.slices = slices.iter().map(|slice| out.block(&slice.encode())).collect();
        part
    }

    /// Writes the open bin, which the key `next` follows.
    fn close(&mut self, next: Option<KeyRef<'_>>) {
        let open = std::mem::take(&mut self.open);
        let (Some(&first), Some(&last)) = (open.keys.first(), open.keys.last()) else { return };
        let start = shortened(first, self.written)
            .map_or_else(|| first.owned(), |start| Key::Bytes(start.into()));
        let end = shortened(last, next).and_then(Key::after_prefix);
        let end = end.unwrap_or_else(|| last.owned().successor());
        self.write_bin(start..end, false, &open.payload(), last);
    }

    fn write_bin(&mut self, span: Range<Key>, alone: bool, payload: &[u8], last: KeyRef<'a>) {
        self.part.bins.push(Bin { span, alone, band: 0, block: self.out.block(payload) });
        self.written = Some(last);
        self.rows_by_bin.push(0);
    }
}

/// The start of a long `key`, up to where it differs from its `neighbour`.
fn shortened<'k>(key: KeyRef<'k>, neighbour: Option<KeyRef<'_>>) -> Option<&'k [u8]> {
    let bytes = key.bytes();
    let shared = shared_prefix_len(bytes, neighbour.map_or(&[], KeyRef::bytes));
    let len = HEADER_KEY_BYTES.max(shared + 1);
    (len < bytes.len()).then(|| &bytes[..len])
}
