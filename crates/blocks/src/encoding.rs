//! Structured values as bytes.

use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// The one encoding of structured values in objects.
pub fn to_bytes<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    to_bytes_in(value, 0)
}

/// The same, with room for so many bytes from the start.
pub fn to_bytes_in<T: Serialize + ?Sized>(value: &T, room_bytes: usize) -> Vec<u8> {
    postcard::serialize_with_flavor(value, Output(Vec::with_capacity(room_bytes)))
        .expect("encoded types have lengths known in advance")
}

/// The length of what [`to_bytes`] gives.
pub fn encoded_len<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("encoded types have lengths known in advance")
}

/// postcard's own outputs call `memcpy` for each number.
struct Output(Vec<u8>);

impl postcard::ser_flavors::Flavor for Output {
    type Output = Vec<u8>;

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [a] => self.0.push(a),
            [a, b] => self.0.extend([a, b]),
            [a, b, c, d] => self.0.extend([a, b, c, d]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Vec<u8>> {
        Ok(self.0)
    }
}

/// The inverse of [`to_bytes`].
pub fn from_bytes<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(Error::corrupt)
}

/// The same for a value that others follow, which it returns too.
pub fn take_from_bytes<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8])> {
    postcard::take_from_bytes(bytes).map_err(Error::corrupt)
}
