//! The JSON of the registry, the state file and the record.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};

/// The first format that has a registry. What holds no [upgraded](crate::index::upgrading) index stays in it.
pub(crate) const STATE_FORMAT: u32 = 5;
/// Today's format, which also says whose indexers may work on an index. A release stops at a later one.
pub(crate) const WORK_FORMAT: u32 = 8;

pub(crate) fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("every key is a string or a number")
}

/// The JSON of `contents`, with this `format` among its fields.
pub(crate) fn encode<T: Serialize>(format: u32, contents: &T) -> Bytes {
    #[derive(Serialize)]
    struct Stored<'a, T> {
        format: u32,
        #[serde(flatten)]
        contents: &'a T,
    }
    json(&Stored { format, contents }).into()
}

/// What [`encode`] wrote to `location`, unless it is damaged or from before the registry.
pub(crate) fn decode<T: DeserializeOwned>(location: &str, bytes: &[u8]) -> Result<Option<T>> {
    Ok(decode_with_format(location, bytes)?.map(|(_, contents)| contents))
}

/// The same with its format.
pub(crate) fn decode_with_format<T: DeserializeOwned>(
    location: &str,
    bytes: &[u8],
) -> Result<Option<(u32, T)>> {
    #[derive(Deserialize)]
    struct Stored {
        format: u32,
    }
    match serde_json::from_slice(bytes) {
        Ok(Stored { format }) if format > WORK_FORMAT => {
            Err(Error::Invalid(format!("{location} has format {format}: upgrade lakepin")))
        }
        Ok(Stored { format: format @ STATE_FORMAT.. }) => {
            Ok(serde_json::from_slice(bytes).ok().map(|contents| (format, contents)))
        }
        _ => Ok(None),
    }
}
