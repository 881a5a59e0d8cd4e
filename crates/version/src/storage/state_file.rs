//! What an index's state file holds.

use bytes::Bytes;
use lakepin_lake::{FileLook, Revision, Storage};

use serde::{Deserialize, Serialize};

use crate::error::Result;
use crate::stored::encoding::{STATE_FORMAT, WORK_FORMAT, decode_with_format, encode};
use crate::stored::state::IndexState;

/// A state or a tombstone. It has neither if the file is missing, damaged or of an earlier format.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct StateContents {
    /// The state of an index that has its files.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub state: Option<IndexState>,
    /// A *tombstone*: the folder of an index that was purged. Nothing ever replaces one, and nothing
    /// else allows the folder to be emptied.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dropped: Option<String>,
}

impl StateContents {
    pub fn of(state: IndexState) -> Self {
        Self { state: Some(state), dropped: None }
    }

    pub fn tombstone(folder: &str) -> Self {
        Self { state: None, dropped: Some(folder.to_owned()) }
    }

    pub fn encode(&self) -> Bytes {
        encode(if self.state.is_some() { WORK_FORMAT } else { STATE_FORMAT }, self)
    }

    /// A tombstone is the same in every format.
    pub fn parse(location: &str, bytes: &[u8]) -> Result<Self> {
        #[derive(Deserialize)]
        struct Tombstone {
            dropped: String,
        }
        let tombstone = || serde_json::from_slice(bytes).map(|it: Tombstone| it.dropped).ok();
        let Some((format, mut contents)) = decode_with_format::<Self>(location, bytes)? else {
            return Ok(Self { state: None, dropped: tombstone() });
        };
        if let Some(state) = &mut contents.state {
            state.earlier_format = Some(format).filter(|format| *format < WORK_FORMAT);
        }
        Ok(contents)
    }

    /// What the file at `location` holds, and its revision if it exists.
    pub async fn read(storage: &Storage, location: &str) -> Result<(Self, Option<Revision>)> {
        match storage.get_if_changed(location, None).await? {
            FileLook::Changed(bytes, at) => Ok((Self::parse(location, &bytes)?, Some(at))),
            _ => Ok((Self::default(), None)),
        }
    }
}

/// Where the state of the index in `folder` lies.
pub(crate) fn file_in(folder: &str) -> String {
    format!("{folder}/state.json")
}

/// Where the copy of that state lies that stands in for it if the table records none.
pub(crate) fn copy_in(folder: &str) -> String {
    format!("{folder}/state-copy.json")
}
