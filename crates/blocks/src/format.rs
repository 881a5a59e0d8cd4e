//! The formats that this release writes and reads.
//!
//! Each kind of object has a format of its own, which is stored before its header. Headers are
//! positional, so any change to one needs a new format.

use std::cmp::Ordering;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Error, Result, from_bytes};

/// The format of this release's indexes. Each kind of object that this release changes takes it.
pub const FORMAT_VERSION: u32 = 5;

/// The header of one kind of object.
///
/// To change a kind, freeze a copy of its released structs in a module named for their format, raise
/// [`FORMAT`](Self::FORMAT) to [`FORMAT_VERSION`], and convert in [`from_earlier`](Self::from_earlier).
pub trait ObjectKind: Serialize + DeserializeOwned {
    /// What messages call it.
    const NAME: &str;
    /// The format in which it is written: the [`FORMAT_VERSION`] of the release that last changed it.
    const FORMAT: u32;
    /// The earliest format that it reads. An object from before counts as lost, and so is built again.
    const FIRST_FORMAT: u32 = 4;

    /// Parses a `header` of an earlier `format`.
    fn from_earlier(format: u32, _header: &[u8]) -> Result<Self> {
        Err(obsolete::<Self>(format))
    }
}

/// An object without a header. Another locates its blocks, and that one's format covers them.
impl ObjectKind for () {
    const NAME: &str = "body";
    const FORMAT: u32 = 4;
}

pub(crate) fn parse_header_payload<T: ObjectKind>(payload: &[u8]) -> Result<T> {
    let (format, header) = postcard::take_from_bytes::<u32>(payload).map_err(Error::corrupt)?;
    match format.cmp(&T::FORMAT) {
        Ordering::Equal => from_bytes(header),
        Ordering::Less if format < T::FIRST_FORMAT => Err(obsolete::<T>(format)),
        Ordering::Less => T::from_earlier(format, header),
        Ordering::Greater => Err(Error::Format { kind: T::NAME, found: format, known: T::FORMAT }),
    }
}

fn obsolete<T: ObjectKind>(format: u32) -> Error {
    Error::Corrupt(format!("a {} of format {format} is no longer read", T::NAME))
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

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
        let obsolete = parse_header_payload::<Header>(&to_bytes(&(3u32, [5u8, 7])));
        assert!(matches!(obsolete, Err(Error::Corrupt(_))));
        let later = Error::Format { kind: "body", found: 5, known: 4 };
        assert_eq!(parse_header_payload::<()>(&current), Err(later));
    }
}
