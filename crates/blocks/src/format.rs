//! The formats that this release writes and reads.
//!
//! Headers are positional, so a type cannot tell from the bytes whether a later field is there.
//! While a header is parsed, its format is therefore known to every type inside it.

use std::cell::Cell;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};

use crate::{Error, Result, from_bytes};

/// The format of every object that this release writes. It also reads all earlier ones.
pub const FORMAT_VERSION: u32 = 4;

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

pub(crate) fn parse_header_payload<T: DeserializeOwned>(payload: &[u8]) -> Result<T> {
    let (format, header) = postcard::take_from_bytes::<u32>(payload).map_err(Error::corrupt)?;
    if !(1..=FORMAT_VERSION).contains(&format) {
        return Err(Error::Format(format));
    }
    let _restore = scopeguard::guard(BEING_READ.replace(format), |outer| BEING_READ.set(outer));
    from_bytes(header)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::to_bytes;

    #[derive(Debug, PartialEq, Deserialize)]
    struct Header {
        first: u8,
        #[serde(deserialize_with = "since_format_2")]
        added: u8,
        last: u8,
    }

    #[test]
    fn a_later_field_has_its_default_in_an_earlier_format() {
        let old = parse_header_payload(&to_bytes(&(1u32, [5u8, 7])));
        assert_eq!(old, Ok(Header { first: 5, added: 0, last: 7 }));
        let current = Ok(Header { first: 5, added: 6, last: 7 });
        assert_eq!(from_bytes(&[5, 6, 7]), current);
        assert_eq!(parse_header_payload(&to_bytes(&(2u32, [5u8, 6, 7]))), current);
    }
}
