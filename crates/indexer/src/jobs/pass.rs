//! Goes through a task's pieces, past the files that are gone or that the store does not give.
//!
//! One such file would otherwise cost the work on all the others. The version then has a *hole* for it, and is
//! not published. The next try goes on from that version.

use std::sync::Arc;

use arrow::array::ArrayRef;
use futures::StreamExt;
use futures::stream::BoxStream;
use lakepin_blocks::ObjectId;
use roaring::RoaringTreemap;

use super::Context;
use super::packs::Packer;
use super::scan::{FilePiece, PieceReader, open_all};
use crate::plan::holes::{Hole, Holes};
use crate::{Error, Result};

/// Once the store has failed over so many files in a row, the others are left to the next try.
const MOST_FAILURES: usize = 16;

/// Which files a task goes past.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Skips {
    None,
    Missing,
    /// Those too, and those over which the store fails.
    Unreadable,
}

/// One task's way through its pieces.
pub struct Pass<'a> {
    pieces: &'a [FilePiece],
    readers: BoxStream<'static, Result<PieceReader>>,
    skips: Skips,
    /// How many pieces it has begun.
    begun: usize,
    /// That of the last, until it has ended or failed.
    reader: Option<PieceReader>,
    holes: Holes,
    /// The store's last failure, and how many it has had since a piece ended.
    failure: Option<(Hole, usize)>,
    has_read_any: bool,
}

impl<'a> Pass<'a> {
    /// Opens the first of `pieces`.
    pub fn new(context: &Context<'_>, pieces: &'a [FilePiece], skips: Skips) -> Self {
        let (readers, holes) = (open_all(context, pieces).boxed(), Holes::default());
        Self {
            pieces,
            readers,
            skips,
            begun: 0,
            reader: None,
            holes,
            failure: None,
            has_read_any: false,
        }
    }

    /// Begins the next piece that can be opened, and returns its index.
    pub async fn next_piece(&mut self) -> Result<Option<usize>> {
        while self.begun < self.pieces.len() {
            self.begun += 1;
            if let Some((hole, MOST_FAILURES..)) = &self.failure {
                self.holes.insert(self.location(), hole.clone());
                continue;
            }
            let opened = self.readers.next().await;
            self.reader = self.bear(opened.ok_or_else(|| Error::Bug("a piece is lost".into()))?)?;
            if self.reader.is_some() {
                return Ok(Some(self.begun - 1));
            }
        }
        Ok(None)
    }

    /// The next rows of that piece, as [`PieceReader::next`] gives them. They end early if it fails.
    pub async fn next_rows(&mut self) -> Result<Option<(Vec<u64>, Vec<ArrayRef>)>> {
        let Some(reader) = &mut self.reader else { return Ok(None) };
        let read = reader.next().await;
        Ok(self.bear(read)?.flatten())
    }

    /// Ends that piece, and hands any page map that it asks for to `packer`. Unless the piece has failed,
    /// it returns the positions of its live rows and the id of that map.
    pub async fn end_piece(
        &mut self,
        context: &Context<'_>,
        packer: &mut Packer,
    ) -> Result<Option<(RoaringTreemap, Option<ObjectId>)>> {
        let Some(mut reader) = self.reader.take() else { return Ok(None) };
        let live = std::mem::take(&mut reader.live);
        let Some(map) = self.bear(reader.page_map().await)? else { return Ok(None) };
        self.has_read_any = true;
        self.failure.iter_mut().for_each(|(_, in_a_row)| *in_a_row = 0);
        let Some((id, bytes)) = map else { return Ok(Some((live, None))) };
        packer.add(context, id, bytes).await?;
        Ok(Some((live, Some(id))))
    }

    /// The files that it went past. If the store gave it none, another indexer may do better.
    pub fn finish(self, context: &Context<'_>) -> Result<Holes> {
        context.has_holes.update(|it| it || !self.holes.is_empty());
        match self.failure {
            Some((hole, _)) if !self.has_read_any => Err(hole.error()),
            _ => Ok(self.holes),
        }
    }

    fn location(&self) -> Arc<str> {
        self.pieces[self.begun - 1].file.location.clone()
    }

    /// The value of a `read` of the last piece, unless it has failed in a way that leaves a hole.
    fn bear<T>(&mut self, read: Result<T>) -> Result<Option<T>> {
        let hole = match read {
            Ok(value) => return Ok(Some(value)),
            Err(Error::Missing(cause)) if self.skips >= Skips::Missing => {
                Hole::Missing(cause.into())
            }
            Err(Error::Unavailable(cause)) if self.skips >= Skips::Unreadable => {
                let (hole, earlier) = (Hole::Unavailable(cause.into()), self.failure.take());
                self.failure.insert((hole, earlier.map_or(0, |it| it.1) + 1)).0.clone()
            }
            Err(error) => return Err(error),
        };
        self.reader = None;
        self.holes.insert(self.location(), hole);
        Ok(None)
    }
}
