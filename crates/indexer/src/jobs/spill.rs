//! The start of a large segment, which waits in a temporary file while the rest is built.

use std::fs::File;
use std::io::{self, Seek, Write};

use bytes::Bytes;
use lakepin_blocks::ObjectRef;
use lakepin_segment::{BuildError, SegmentBuilder};

use super::Context;
use crate::Result;
use crate::plan::sizes::SPILLED_FROM_BYTES;

/// A small segment never has a file.
#[derive(Default)]
pub struct Spill(Option<File>);

impl Spill {
    /// Takes what `builder` has written, if that is much.
    pub fn relieve(&mut self, builder: &mut SegmentBuilder) -> Result<()> {
        if let Some(piece) = builder.take_start(SPILLED_FROM_BYTES as usize) {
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
