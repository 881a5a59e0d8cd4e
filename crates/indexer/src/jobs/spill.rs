//! The start of a large segment, which waits in a temporary file while the rest is built.

use std::fs::File;
use std::io::{self, Seek, Write};

use bytes::Bytes;
use lakepin_blocks::ObjectRef;
use lakepin_segment::BuildError;

use super::Context;
use crate::Result;
use crate::plan::sizes::SPILLED_FROM_BYTES;

/// A small segment never has a file.
#[derive(Default)]
pub struct Spill(Option<File>);

impl Spill {
    /// About how much of an object of so many `bytes` is in memory before any is taken out.
    pub fn most_held_bytes(bytes: u64) -> usize {
        bytes.min(SPILLED_FROM_BYTES + SPILLED_FROM_BYTES / 16) as usize
    }

    /// Has `take_start` take out what has been written, if that is at least so many bytes.
    pub fn relieve(&mut self, take_start: impl FnOnce(usize) -> Option<Bytes>) -> Result<()> {
        if let Some(piece) = take_start(SPILLED_FROM_BYTES as usize) {
            let file = self.0.take().map_or_else(tempfile::tempfile, Ok);
            self.0 =
                Some(file.and_then(|file| append(file, &piece)).map_err(BuildError::of_scratch)?);
        }
        Ok(())
    }

    /// Stores the `object` that it is the start of, given the `rest`.
    pub async fn put(
        self,
        context: &Context<'_>,
        object: ObjectRef,
        rest: Bytes,
    ) -> Result<ObjectRef> {
        let Some(file) = self.0 else { return context.put((object, rest)).await };
        let mut file = append(file, &rest).map_err(BuildError::of_scratch)?;
        drop(rest);
        file.rewind().map_err(BuildError::of_scratch)?;
        context.put_file(object, file).await
    }
}

fn append(mut file: File, bytes: &[u8]) -> io::Result<File> {
    file.write_all(bytes).map(|()| file)
}
