//! The formats that this release writes and reads.
//!
//! Each kind of object has a format of its own, which is stored before its header. Headers are
//! positional, so any change to one needs a new format.

use std::cell::Cell;
use std::cmp::Ordering;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

use crate::{Error, Result, from_bytes};

/// The format of this release's indexes. Each kind of object that this release changes takes it.
pub const FORMAT_VERSION: u32 = 5;

/// The earliest format that a kind of object must read.
const FIRST_FORMAT: u32 = 4;

/// The header of one kind of object.
///
/// To change a kind, freeze a copy of its released structs in a module named for their format, raise
/// [`FORMAT`](Self::FORMAT) to [`FORMAT_VERSION`], and convert in [`from_earlier`](Self::from_earlier).
pub trait ObjectKind: Serialize + DeserializeOwned {
    /// What messages call it.
    const NAME: &str;
    /// The format in which it is written: the [`FORMAT_VERSION`] of the release that last changed it.
    const FORMAT: u32;

    /// Parses a `header` of an earlier `format`.
    fn from_earlier(format: u32, _header: &[u8]) -> Result<Self> {
        Err(Error::Corrupt(format!("no {} has format {format}", Self::NAME)))
    }
}

/// An object without a header. Another locates its blocks, and that one's format covers them.
impl ObjectKind for () {
    const NAME: &str = "body";
    const FORMAT: u32 = FIRST_FORMAT;
}

thread_local! {
    static BEING_READ: Cell<u32> = const { Cell::new(FORMAT_VERSION) };
}

/// The format of the header that is being parsed. Outside a header it is the current one.
pub fn format_being_read() -> u32 {
    BEING_READ.get()
}

/// For `deserialize_with` on a field that format 1 lacks, and that then has its default.
pub fn since_format_2<'a, T: Deserialize<'a> + Default, D: Deserializer<'a>>(
    from: D,
) -> std::result::Result<T, D::Error> {
    if format_being_read() < 2 { Ok(T::default()) } else { T::deserialize(from) }
}

/// The same for a field that formats 1 and 2 lack.
pub fn since_format_3<'a, T: Deserialize<'a> + Default, D: Deserializer<'a>>(
    from: D,
) -> std::result::Result<T, D::Error> {
    if format_being_read() < 3 { Ok(T::default()) } else { T::deserialize(from) }
}

/// The same for a field that formats 1 to 3 lack.
pub fn since_format_4<'a, T: Deserialize<'a> + Default, D: Deserializer<'a>>(
    from: D,
) -> std::result::Result<T, D::Error> {
    if format_being_read() < 4 { Ok(T::default()) } else { T::deserialize(from) }
}

/// For `deserialize_with` on a field that format 3 lacks, beside `skip_serializing`.
pub fn before_format_3<'a, T: Deserialize<'a> + Default, D: Deserializer<'a>>(
    from: D,
) -> std::result::Result<T, D::Error> {
    if format_being_read() < 3 { T::deserialize(from) } else { Ok(T::default()) }
}

/// For `deserialize_with` on a field that only format 1 has, beside `skip_serializing`.
pub fn only_in_format_1<'a, T: Deserialize<'a> + Default, D: Deserializer<'a>>(
    from: D,
) -> std::result::Result<T, D::Error> {
    if format_being_read() == 1 { T::deserialize(from) } else { Ok(T::default()) }
}

pub(crate) fn parse_header_payload<T: ObjectKind>(payload: &[u8]) -> Result<T> {
    let (format, header) = postcard::take_from_bytes::<u32>(payload).map_err(Error::corrupt)?;
    // The structs of format 4 also read the earlier ones.
    let _restore = scopeguard::guard(BEING_READ.replace(format), |outer| BEING_READ.set(outer));
    match format.max(FIRST_FORMAT).cmp(&T::FORMAT) {
        Ordering::Equal => from_bytes(header),
        Ordering::Less => T::from_earlier(format.max(FIRST_FORMAT), header),
        Ordering::Greater => Err(Error::Format { kind: T::NAME, found: format, known: T::FORMAT }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::to_bytes;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Header {
        first: u8,
        added: Option<u8>,
        last: u8,
    }

    impl ObjectKind for Header {
        const NAME: &str = "sample";
        const FORMAT: u32 = 5;

        fn from_earlier(_format: u32, header: &[u8]) -> Result<Self> {
            from_bytes(header).map(|(first, last)| Self { first, added: None, last })
        }
    }

    #[test]
    fn each_kind_reads_its_own_formats() {
        let earlier = parse_header_payload(&to_bytes(&(4u32, [5u8, 7])));
        assert_eq!(earlier, Ok(Header { first: 5, added: None, last: 7 }));
        let current = to_bytes(&(5u32, [5u8, 1, 6, 7]));
        assert_eq!(
            parse_header_payload(&current),
            Ok(Header { first: 5, added: Some(6), last: 7 })
        );
        let later = Error::Format { kind: "body", found: 5, known: 4 };
        assert_eq!(parse_header_payload::<()>(&current), Err(later));
    }
}
