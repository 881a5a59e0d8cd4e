//! Footers that other readers take, and the `parquet` crate refuses: for fields that nobody needs, or
//! for their number of row groups.

use parquet::errors::ParquetError;
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataOptions, ParquetMetaDataReader};

use super::bits::{byte, varint, zigzag};
use super::header::skip;
use crate::error::{Parsed, ensure};

/// The fields, each with its type, that lead from a footer to one of its parts.
type Path = [(i64, u8)];

const BINARY: u8 = 8;
const LIST: u8 = 9;
const STRUCT: u8 = 12;
/// Old versions of Dremio hold a list in field 15 of a column's metadata, which the format has since
/// given to the length of a Bloom filter.
const PRIVATE_LISTS: &Path = &[(4, LIST), (1, LIST), (3, STRUCT), (15, LIST)];
/// The keys and values of the file's metadata, and its writer's name. PyArrow stores any bytes there.
const NOTES: [&Path; 3] = [&[(5, LIST), (1, BINARY)], &[(5, LIST), (2, BINARY)], &[(6, BINARY)]];
/// A field's first byte gives how far its number is from the last. This is past all known fields.
const FAR_AHEAD: u8 = 15 << 4;
const ROW_GROUPS: &Path = &[(4, LIST)];
/// Before its release 60, the crate counts row groups in an `i16`. `iceberg` decides our release.
const MOST_GROUPS: usize = 1 << 15;
/// Starts a list of structs whose length follows.
const LONG_LIST: u8 = 15 << 4 | STRUCT;

/// Decodes a Parquet file's `footer`, without its last eight bytes. The row groups' ordinals may repeat.
pub fn decode_footer(footer: &[u8]) -> Result<ParquetMetaData, ParquetError> {
    decode_in_parts(footer).or_else(|cause| decode_in_parts(&repaired(footer).ok_or(cause)?))
}

/// Gives the crate copies of `footer` that each list as many of its row groups as it takes.
fn decode_in_parts(footer: &[u8]) -> Result<ParquetMetaData, ParquetError> {
    let options = ParquetMetaDataOptions::new().with_encoding_stats_as_mask(false);
    let decode =
        |it: &[u8]| ParquetMetaDataReader::decode_metadata_with_options(it, Some(&options));
    decode(footer).or_else(|cause| {
        let CutFooter { before, groups, after } = CutFooter::of(footer).map_err(|_| cause)?;
        let with_only = |groups: &[&[u8]]| {
            // The length is a varint of three bytes.
            let len = groups.len();
            let head = [LONG_LIST, len as u8 | 0x80, (len >> 7) as u8 | 0x80, (len >> 14) as u8];
            decode(&[before, &head, &groups.concat(), after].concat())
                .map(ParquetMetaData::into_builder)
        };
        let mut all = Vec::new();
        for part in groups.chunks(MOST_GROUPS) {
            all.extend(with_only(part)?.take_row_groups());
        }
        Ok(with_only(&[])?.set_row_groups(all).build())
    })
}

/// A footer, cut around its list of row groups.
struct CutFooter<'a> {
    before: &'a [u8],
    groups: Vec<&'a [u8]>,
    after: &'a [u8],
}

impl<'a> CutFooter<'a> {
    fn of(footer: &'a [u8]) -> Parsed<Self> {
        let mut start = footer.len();
        find(&mut { footer }, ROW_GROUPS, &mut |_, list| start = footer.len() - list.len())?;
        let ((before, mut after), mut groups) = (footer.split_at(start), Vec::new());
        for _ in 0..list_len(&mut after)? {
            let group = after;
            // An empty struct is one byte, so a damaged footer could list very many.
            ensure!(group.first() != Some(&0), "a row group has no fields");
            skip(&mut after, STRUCT, 0)?;
            groups.push(&group[..group.len() - after.len()]);
        }
        Ok(Self { before, groups, after })
    }
}

fn list_len(input: &mut &[u8]) -> Parsed<u64> {
    let short = byte(input)? >> 4;
    if short == 15 { varint(input) } else { Ok(short.into()) }
}

/// The `footer` with the private lists under a number that readers skip, and with blank notes, if that
/// changes it.
fn repaired(footer: &[u8]) -> Option<Vec<u8>> {
    let mut repaired = footer.to_vec();
    let start_of = |rest: &[u8]| footer.len() - rest.len();
    find(&mut { footer }, PRIVATE_LISTS, &mut |field, _| {
        if field[0] >> 4 > 0 {
            repaired[start_of(field)] = FAR_AHEAD | LIST;
        }
    })
    .ok()?;
    for path in NOTES {
        find(&mut { footer }, path, &mut |_, mut value| {
            let len = varint(&mut value).unwrap_or(0) as usize;
            repaired[start_of(value)..].iter_mut().take(len).for_each(|byte| *byte = b' ');
        })
        .ok()?;
    }
    (repaired != footer).then_some(repaired)
}

/// Reads a struct. For each field at the end of `path`, `found` gets the input from its start on, and
/// from its value on.
fn find(input: &mut &[u8], path: &Path, found: &mut impl FnMut(&[u8], &[u8])) -> Parsed<()> {
    let mut field = 0i64;
    loop {
        let (start, head) = (*input, byte(input)?);
        let (step, kind) = (head >> 4, head & 15);
        if head == 0 {
            return Ok(());
        }
        field = if step == 0 { zigzag(input)? } else { field.wrapping_add(step.into()) };
        match (path[0] == (field, kind), &path[1..], kind) {
            (true, [], _) => {
                found(start, input);
                skip(input, kind, 0)?;
            }
            (true, inner, STRUCT) => find(input, inner, found)?,
            (true, inner, _) => {
                (0..list_len(input)?).try_for_each(|_| find(input, inner, found))?;
            }
            // A boolean field has its value in its type.
            (false, _, 1 | 2) => {}
            (false, ..) => skip(input, kind, 0)?,
        }
    }
}

#[cfg(test)]
mod tests {
    use parquet::file::metadata::ParquetMetaDataReader;

    use super::*;

    /// A footer with one row of one integer column, whose metadata ends with `last_field`.
    fn footer(last_field: &[u8]) -> Vec<u8> {
        let schema = b"\x15\x02\x19\x2c\x48\x01r\x15\x02\x00\x15\x02\x25\x00\x18\x01c\x00\x16\x02";
        let column = b"\x19\x1c\x19\x1c\x26\x08\x1c\x15\x02\x19\x15\x00\x19\x18\x01c";
        let sizes = b"\x15\x00\x16\x02\x16\x30\x16\x30\x26\x08";
        [&schema[..], column, sizes, last_field, b"\x00\x00\x16\x30\x16\x02\x00\x00"].concat()
    }

    #[test]
    fn only_a_list_in_the_place_of_a_bloom_filters_length_is_hidden() {
        let decode = ParquetMetaDataReader::decode_metadata;
        let (usual, private) = (footer(b"\x65\x10"), footer(b"\x69\x1c\x25\x2c\x00"));
        assert!(decode(&usual).is_ok() && repaired(&usual).is_none());
        assert!(decode(&private).is_err());
        let metadata = decode(&repaired(&private).unwrap()).unwrap();
        assert_eq!(metadata.row_group(0).column(0).compressed_size(), 24);
    }
}
