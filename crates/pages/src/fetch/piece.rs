//! How a few neighbouring rows of a narrow column are stored on the cache's disk.
//!
//! A piece is too short for a compressor to learn much from it. So each value is first told by how it
//! differs from the one before, which is little for ids, times and locations. That *body* is then coded
//! by the symbols of its page.

use std::iter::zip;

use bytes::Bytes;
use lakepin_blocks::varint::put as put_varint;
use lakepin_blocks::{take_from_bytes, to_bytes};

use super::symbols::{Coder, Symbols};
use crate::error::{Fault, Parsed, ensure};
use crate::format::bits::{take, take_prefixed, varint, zigzag};
use crate::format::{Cells, Leaf, LevelRun, PageCursor, Physical, Values};

/// Part of the name of every kept page, since the disk outlives the process.
pub const LAYOUT: u32 = 4;

/// Packs one piece of a page after another.
pub struct Packer {
    leaf: Leaf,
    coder: Option<Coder>,
    body: Vec<u8>,
}

impl Packer {
    /// One that codes no body.
    pub fn new(leaf: Leaf) -> Self {
        Self { leaf, coder: None, body: Vec::new() }
    }

    /// One that codes bodies like this `sample`, if that saves room.
    pub fn learning(self, sample: &[u8]) -> Self {
        let mut coder = Coder::learn(sample);
        let saves_room = is_shorter(coder.code(sample), sample);
        Self { coder: saves_room.then_some(coder), ..self }
    }

    /// What it takes to unpack its pieces.
    pub fn symbols(&self) -> Symbols {
        self.coder.as_ref().map(Coder::symbols).unwrap_or_default()
    }

    /// The runs and the length of the values, and then those.
    pub fn body(&mut self, Cells { runs, values }: &Cells) -> Parsed<&[u8]> {
        let Self { leaf, body, .. } = self;
        body.clear();
        body.extend(to_bytes(&(runs, values.len())));
        match leaf.physical {
            Physical::Int32 => put_steps::<4>(values, body),
            Physical::Int64 => put_steps::<8>(values, body),
            Physical::Bytes => put_endings(values, body)?,
            _ => body.extend_from_slice(values),
        }
        Ok(body)
    }

    /// The length of the body and its codes, or else zero and the body.
    pub fn pack(&mut self, cells: &Cells) -> Parsed<Vec<u8>> {
        self.body(cells)?;
        let Self { coder, body, .. } = self;
        let codes = coder.as_mut().map(|it| it.code(body)).filter(|codes| is_shorter(codes, body));
        let (len, bytes) = codes.map_or((0, &body[..]), |codes| (body.len(), codes));
        let mut packed = Vec::with_capacity(size_of::<u64>() + bytes.len());
        put_varint(&mut packed, len as u64);
        packed.extend_from_slice(bytes);
        Ok(packed)
    }
}

/// Whether it is so by enough to repay expanding them.
fn is_shorter(codes: &[u8], body: &[u8]) -> bool {
    codes.len() < body.len() - body.len() / 8
}

/// The rows of a `packed` piece of the page that has these `symbols`.
pub fn unpack(leaf: Leaf, symbols: &Symbols, packed: &Bytes) -> Parsed<PageCursor> {
    let mut rest = &packed[..];
    let body = match varint(&mut rest)? as usize {
        0 => packed.slice_ref(rest),
        len => symbols.expand(rest, len).ok_or_else(Fault::truncated)?.into(),
    };
    let ((runs, len), rest): ((Vec<LevelRun>, usize), _) =
        take_from_bytes(&body).map_err(Fault::malformed)?;
    let plain = match leaf.physical {
        Physical::Int32 => take_steps::<4>(rest, len)?.into(),
        Physical::Int64 => take_steps::<8>(rest, len)?.into(),
        Physical::Bytes => take_endings(rest, len)?.into(),
        _ => body.slice_ref(rest),
    };
    Ok(PageCursor::new(runs, Values::Plain(plain)))
}

/// Each integer of `WIDTH` bytes, less the one before.
fn put_steps<const WIDTH: usize>(plain: &[u8], out: &mut Vec<u8>) {
    let mut last = 0_i64;
    for bytes in plain.as_chunks::<WIDTH>().0 {
        let mut high = [0; 8];
        high[8 - WIDTH..].copy_from_slice(bytes);
        let value = i64::from_le_bytes(high) >> (8 * (8 - WIDTH));
        let step = value.wrapping_sub(std::mem::replace(&mut last, value));
        put_varint(out, (step << 1 ^ step >> 63) as u64);
    }
}

fn take_steps<const WIDTH: usize>(mut steps: &[u8], len: usize) -> Parsed<Vec<u8>> {
    let (mut plain, mut value) = (Vec::with_capacity(len), 0_i64);
    while !steps.is_empty() {
        value = value.wrapping_add(zigzag(&mut steps)?);
        plain.extend_from_slice(&value.to_le_bytes()[..WIDTH]);
    }
    Ok(plain)
}

/// For each byte array, how many first bytes it shares with the one before, and the others.
fn put_endings(mut plain: &[u8], out: &mut Vec<u8>) -> Parsed<()> {
    let mut last: &[u8] = &[];
    while !plain.is_empty() {
        let value = take_prefixed(&mut plain)?;
        let shared = shared_start(value, last);
        put_varint(out, shared as u64);
        put_varint(out, (value.len() - shared) as u64);
        out.extend_from_slice(&value[shared..]);
        last = value;
    }
    Ok(())
}

fn shared_start(one: &[u8], other: &[u8]) -> usize {
    let words = zip(one.as_chunks::<8>().0, other.as_chunks::<8>().0);
    let from = 8 * words.take_while(|(a, b)| a == b).count();
    from + zip(&one[from..], &other[from..]).take_while(|(a, b)| a == b).count()
}

fn take_endings(mut endings: &[u8], len: usize) -> Parsed<Vec<u8>> {
    let (mut plain, mut last) = (Vec::with_capacity(len), 0..0);
    while !endings.is_empty() {
        let (shared, own) = (varint(&mut endings)? as usize, varint(&mut endings)? as usize);
        let ending = take(&mut endings, own)?;
        ensure!(shared <= last.len(), "a kept value starts with more than the one before has");
        plain.extend(((shared + own) as u32).to_le_bytes());
        let start = plain.len();
        plain.extend_from_within(last.start..last.start + shared);
        plain.extend_from_slice(ending);
        last = start..plain.len();
    }
    Ok(plain)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::{Meaning, RowReader};

    /// Checks that the `values` come back, and returns their size once coded.
    fn round_trip(physical: Physical, values: Vec<Vec<u8>>) -> usize {
        let leaf = Leaf { physical, meaning: Meaning::Plain, max_repetition: 0, max_definition: 0 };
        let prefixed = |value: &Vec<u8>| match physical {
            Physical::Bytes => [&(value.len() as u32).to_le_bytes(), &value[..]].concat(),
            _ => value.clone(),
        };
        let count = values.len() as u32;
        let runs = vec![LevelRun { repetition: 0, definition: 0, count }];
        let cells = Cells { runs, values: values.iter().flat_map(prefixed).collect() };
        let size = |mut packer: Packer| {
            let packed = Bytes::from(packer.pack(&cells).unwrap());
            let mut piece = Some(unpack(leaf, &packer.symbols(), &packed).unwrap());
            let mut read = Cells::default();
            RowReader::new(leaf).read(0..count, &mut read, || Ok(piece.take())).unwrap();
            assert_eq!(read, cells);
            packed.len()
        };
        let sample = Packer::new(leaf).body(&cells).unwrap().to_vec();
        size(Packer::new(leaf)).min(size(Packer::new(leaf).learning(&sample)))
    }

    #[test]
    fn any_values_come_back() {
        let mut rng = fastrand::Rng::with_seed(1);
        for count in 1..500 {
            let physical = [Physical::Int32, Physical::Int64, Physical::Double, Physical::Bytes];
            let physical = physical[rng.usize(..4)];
            let value = |_| {
                let len = match physical {
                    Physical::Int32 => 4,
                    Physical::Bytes => [0, 3, 5, 300][rng.usize(..4)],
                    _ => 8,
                };
                let (usual, odd_one_in) = ([0, 0x7f, 0x80, 0xff][rng.usize(..4)], rng.u32(1..500));
                (0..len)
                    .map(|_| if rng.u32(..odd_one_in) == 0 { rng.u8(..) } else { usual })
                    .collect()
            };
            round_trip(physical, (0..count).map(value).collect());
        }
    }

    #[test]
    fn steady_times_and_numbered_locations_take_little_room() {
        let time = |row: i64| (1_767_000_000_000_000 + 33_333 * row).to_le_bytes().to_vec();
        assert!(round_trip(Physical::Int64, (0..512).map(time).collect()) < 512 * 3 / 5);
        let location = |row| format!("s3://videos/episode-44833.mp4#frame={row}").into_bytes();
        assert!(round_trip(Physical::Bytes, (0..80).map(location).collect()) < 3 * 80);
    }
}
