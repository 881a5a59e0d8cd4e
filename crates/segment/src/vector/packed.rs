//! Sends a long list of plain numbers between nodes as one run of bytes. Name it in `#[serde(with)]`.
//!
//! Coding them one by one took as long as the searches that they are for. Nothing that is stored may use this,
//! since the bytes are those of the memory.

use std::marker::PhantomData;

use bytemuck::Pod;
use serde::de::{Error, Visitor};
use serde::{Deserializer, Serializer};

const _: () = assert!(cfg!(target_endian = "little"), "all nodes must order bytes alike");

/// Writes the `values`.
pub fn serialize<T: Pod, S: Serializer>(values: &[T], to: S) -> Result<S::Ok, S::Error> {
    to.serialize_bytes(bytemuck::cast_slice(values))
}

/// Reads them again.
pub fn deserialize<'a, T: Pod, D: Deserializer<'a>>(from: D) -> Result<Vec<T>, D::Error> {
    from.deserialize_bytes(Packed(PhantomData))
}

struct Packed<T>(PhantomData<T>);

impl<T: Pod> Visitor<'_> for Packed<T> {
    type Value = Vec<T>;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "values of {} bytes each", size_of::<T>())
    }

    fn visit_bytes<E: Error>(self, bytes: &[u8]) -> Result<Vec<T>, E> {
        if !bytes.len().is_multiple_of(size_of::<T>()) {
            return Err(E::invalid_length(bytes.len(), &self));
        }
        Ok(bytes.chunks_exact(size_of::<T>()).map(bytemuck::pod_read_unaligned).collect())
    }
}

#[cfg(test)]
mod tests {
    use lakepin_blocks::{from_bytes, to_bytes};

    #[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
    struct Message(u8, #[serde(with = "super")] Vec<f64>);

    #[test]
    fn values_come_back_from_any_alignment_and_a_part_of_one_is_refused() {
        let message = Message(1, vec![0.5, -3.0, f64::INFINITY]);
        assert_eq!(from_bytes(&to_bytes(&message)), Ok(message));
        assert!(from_bytes::<Message>(&[1, 3, 0, 0, 0]).is_err());
    }
}
