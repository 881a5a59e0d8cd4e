//! The JSON of the registry, the state file and the record.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};

/// The format of the registry and the record. A release stops at a later one.
pub(crate) const STATE_FORMAT: u32 = 5;
/// That of the state file, which also says whose indexers may work on the index. It has the fields of
/// format 5, but the tasks and the ledger have changed since.
pub(crate) const WORK_FORMAT: u32 = 6;

pub(crate) fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("every key is a string or a number")
}

/// The JSON of `contents`, with today's format among its fields.
pub(crate) fn encode<T: Serialize>(contents: &T) -> Bytes {
    encode_as(STATE_FORMAT, contents)
}

/// The same with another `format`.
pub(crate) fn encode_as<T: Serialize>(format: u32, contents: &T) -> Bytes {
    #[derive(Serialize)]
    struct Stored<'a, T> {
        format: u32,
        #[serde(flatten)]
        contents: &'a T,
    }
    json(&Stored { format, contents }).into()
}

/// What [`encode`] wrote to `location`, unless it is damaged or of an earlier format.
pub(crate) fn decode<T: DeserializeOwned>(location: &str, bytes: &[u8]) -> Result<Option<T>> {
    Ok(decode_up_to(STATE_FORMAT, location, bytes)?.map(|(_, contents)| contents))
}

/// The same with its format, which may be as late as `newest`.
pub(crate) fn decode_up_to<T: DeserializeOwned>(
    newest: u32,
    location: &str,
    bytes: &[u8],
) -> Result<Option<(u32, T)>> {
    #[derive(Deserialize)]
    struct Stored {
        format: u32,
    }
    match serde_json::from_slice(bytes) {
        Ok(Stored { format }) if format > newest => {
            Err(Error::Invalid(format!("{location} has format {format}: upgrade lakepin")))
        }
        Ok(Stored { format: format @ STATE_FORMAT.. }) => {
            Ok(serde_json::from_slice(bytes).ok().map(|contents| (format, contents)))
        }
        _ => Ok(None),
    }
}
