//! The JSON of the registry, the state file and the record.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};

/// The format of the registry, the state file and the record. A release stops at a later one.
pub(crate) const STATE_FORMAT: u32 = 5;

pub(crate) fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("every key is a string or a number")
}

/// The JSON of `contents`, with today's format among its fields.
pub(crate) fn encode<T: Serialize>(contents: &T) -> Bytes {
    #[derive(Serialize)]
    struct Stored<'a, T> {
        format: u32,
        #[serde(flatten)]
        contents: &'a T,
    }
    json(&Stored { format: STATE_FORMAT, contents }).into()
}

/// What [`encode`] wrote to `location`, unless it is damaged or of an earlier format.
pub(crate) fn decode<T: DeserializeOwned>(location: &str, bytes: &[u8]) -> Result<Option<T>> {
    #[derive(Deserialize)]
    struct Stored {
        format: u32,
    }
    match serde_json::from_slice(bytes) {
        Ok(Stored { format: STATE_FORMAT }) => Ok(serde_json::from_slice(bytes).ok()),
        Ok(Stored { format }) if format > STATE_FORMAT => {
            Err(Error::Invalid(format!("{location} has format {format}: upgrade lakepin")))
        }
        _ => Ok(None),
    }
}
