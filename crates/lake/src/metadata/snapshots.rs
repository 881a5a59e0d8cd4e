//! A table's snapshots by their ids. A state shares with the one before it all that its commit has left alone.

use std::sync::Arc;

use foldhash::HashSet;

use super::Snapshot;
use super::pieces::{Piece, Pieces};

#[derive(Clone, Default)]
pub(super) struct Snapshots {
    pub pieces: Pieces<Snapshot>,
    places: imbl::OrdMap<i64, (Arc<Piece<Snapshot>>, usize)>,
    count: usize,
}

/// An iterator that knows its length.
#[derive(Clone)]
struct Counted<I>(I, usize);

impl Snapshots {
    /// Those of a later state, which has these `pieces`.
    pub fn next(&self, pieces: Pieces<Snapshot>) -> Self {
        // The id of a piece that goes may be in one that stays, if a writer has repeated it.
        if self.places.len() != self.count {
            return Self::default().next(pieces);
        }
        let digests = |pieces: &Pieces<_>| HashSet::from_iter(pieces.digests());
        let (old, new, mut places) = (digests(&self.pieces), digests(&pieces), self.places.clone());
        for piece in self.pieces.iter().filter(|piece| !new.contains(&piece.digest)) {
            piece.items.iter().for_each(|it| _ = places.remove(&it.snapshot_id()));
        }
        for piece in pieces.iter().filter(|piece| !old.contains(&piece.digest)) {
            let ids = piece.items.iter().map(Snapshot::snapshot_id);
            places.extend(ids.enumerate().map(|(at, id)| (id, (piece.clone(), at))));
        }
        Self { count: pieces.len(), pieces, places }
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Snapshot> + Clone {
        Counted(self.pieces.items(), self.count)
    }

    pub fn get(&self, id: i64) -> Option<&Snapshot> {
        self.up_to(id)?.last()
    }

    /// A snapshot and its retained ancestors.
    pub fn line_from(&self, head: Option<i64>) -> impl Iterator<Item = &Snapshot> + Clone {
        let line = std::iter::successors(head.and_then(|id| self.up_to(id)), |up_to| {
            let (child, before) = up_to.split_last()?;
            let id = child.parent_snapshot_id()?;
            let is_next = before.last().is_some_and(|it| it.snapshot_id() == id);
            if is_next { Some(before) } else { self.up_to(id) }
        });
        // Corrupt metadata may hold a cycle.
        line.filter_map(<[_]>::last).take(self.count)
    }

    /// The snapshot's piece as far as itself.
    fn up_to(&self, id: i64) -> Option<&[Snapshot]> {
        self.places.get(&id).map(|(piece, at)| &piece.items[..=*at])
    }
}

impl<I: Iterator> Iterator for Counted<I> {
    type Item = I::Item;

    fn next(&mut self) -> Option<I::Item> {
        self.0.next().inspect(|_| self.1 -= 1)
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.1, Some(self.1))
    }
}

impl<I: Iterator> ExactSizeIterator for Counted<I> {}
