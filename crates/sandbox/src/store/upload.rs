//! Receiving a request's body into a staged file.

use std::io::Write;

use axum::body::Body;
use bytes::{Buf, BytesMut};
use futures::StreamExt;
use tempfile::NamedTempFile;
use tokio::time::Instant;

use super::Store;
use super::call::StoreCall;
use super::error::{Result, S3Error};

/// A chunk's size and signature take under 100 bytes.
const MAX_CHUNK_LINE_BYTES: usize = 1024;

fn incomplete() -> S3Error {
    S3Error::new(400, "IncompleteBody")
}

impl Store {
    pub(super) async fn receive(&self, call: &StoreCall, body: Body) -> Result<NamedTempFile> {
        let signing = call.header("x-amz-content-sha256").unwrap_or_default();
        let mut dechunker = signing.starts_with("STREAMING-").then(Dechunker::default);
        let (mut staged, mut clock) = (self.objects.stage()?, Instant::now());
        let mut pieces = body.into_data_stream();
        while let Some(piece) = pieces.next().await {
            let piece = piece.map_err(|_| incomplete())?;
            self.pacer.pace(&mut clock, piece.len() as u64).await;
            match &mut dechunker {
                Some(dechunker) => dechunker.feed(&piece, &mut staged)?,
                None => staged.write_all(&piece)?,
            }
        }
        if dechunker.is_some_and(|dechunker| !dechunker.done) {
            return Err(incomplete());
        }
        call.tally.written(staged.as_file().metadata()?.len());
        Ok(staged)
    }
}

/// Strips `aws-chunked` framing: `SIZE[;signature]\r\nDATA\r\n`, until a chunk of size 0.
#[derive(Default)]
struct Dechunker {
    pending: BytesMut,
    chunk_bytes_left: usize,
    done: bool,
}

impl Dechunker {
    fn feed(&mut self, piece: &[u8], out: &mut impl Write) -> Result<()> {
        if !self.done {
            self.pending.extend_from_slice(piece);
        }
        while !self.done && !self.pending.is_empty() {
            if self.chunk_bytes_left > 0 {
                let length = self.chunk_bytes_left.min(self.pending.len());
                out.write_all(&self.pending[..length])?;
                self.pending.advance(length);
                self.chunk_bytes_left -= length;
                continue;
            }
            let Some(end) = self.pending.iter().position(|byte| *byte == b'\n') else {
                let may_end = self.pending.len() < MAX_CHUNK_LINE_BYTES;
                return if may_end { Ok(()) } else { Err(incomplete()) };
            };
            let line = self.pending.split_to(end + 1);
            let line = String::from_utf8_lossy(&line);
            let size = line.split(';').next().unwrap_or_default().trim();
            if !size.is_empty() {
                self.chunk_bytes_left =
                    usize::from_str_radix(size, 16).map_err(|_| incomplete())?;
                self.done = self.chunk_bytes_left == 0;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn framing_is_stripped_however_it_arrives() {
        let framed =
            b"5;chunk-signature=ab\r\nhe\r\nl\r\nA\r\n0123456789\r\n0\r\ntrailer:x\r\n\r\n";
        for piece_bytes in 1..framed.len() {
            let (mut dechunker, mut out) = (Dechunker::default(), Vec::new());
            framed.chunks(piece_bytes).for_each(|piece| dechunker.feed(piece, &mut out).unwrap());
            assert!(dechunker.done);
            assert_eq!(out, b"he\r\nl0123456789");
        }
    }
}
