//! Footers from old versions of Dremio. They hold a list in field 15 of a column's metadata, which
//! the format has since given to the length of a Bloom filter. Readers made by Thrift's compiler
//! skip a field of the wrong type, but the `parquet` crate's does not.

use super::bits::{byte, varint, zigzag};
use super::header::skip;
use crate::error::Parsed;

const LIST: u8 = 9;
const STRUCT: u8 = 12;
/// The fields, with their types, from a footer to its row groups, their columns, the metadata of
/// each, and that list.
const PATH: [(i64, u8); 4] = [(4, LIST), (1, LIST), (3, STRUCT), (15, LIST)];
/// A field's first byte gives how far its number is from the last. This is past all known fields.
const FAR_AHEAD: u8 = 15 << 4;

/// The `footer` with those lists under a number that readers skip, if it has any.
pub fn without_private_fields(footer: &[u8]) -> Option<Vec<u8>> {
    let mut from_end = Vec::new();
    find(&mut { footer }, &PATH, &mut from_end).ok().filter(|()| !from_end.is_empty())?;
    let mut repaired = footer.to_vec();
    for distance in from_end {
        repaired[footer.len() - distance] = FAR_AHEAD | LIST;
    }
    Some(repaired)
}

/// Reads a struct, and notes how far from the end of `input` each field at the end of `path` starts.
fn find(input: &mut &[u8], path: &[(i64, u8)], found: &mut Vec<usize>) -> Parsed<()> {
    let mut field = 0i64;
    loop {
        let (distance, head) = (input.len(), byte(input)?);
        let (step, kind) = (head >> 4, head & 15);
        if head == 0 {
            return Ok(());
        }
        field = if step == 0 { zigzag(input)? } else { field.wrapping_add(step.into()) };
        match (path[0] == (field, kind), &path[1..], kind) {
            (true, [], _) => {
                found.extend((step > 0).then_some(distance));
                skip(input, kind, 0)?;
            }
            (true, inner, STRUCT) => find(input, inner, found)?,
            (true, inner, _) => {
                let short = byte(input)? >> 4;
                let items = if short == 15 { varint(input)? } else { short.into() };
                (0..items).try_for_each(|_| find(input, inner, found))?;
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
        assert!(decode(&usual).is_ok() && without_private_fields(&usual).is_none());
        assert!(decode(&private).is_err());
        let repaired = decode(&without_private_fields(&private).unwrap()).unwrap();
        assert_eq!(repaired.row_group(0).column(0).compressed_size(), 24);
    }
}
