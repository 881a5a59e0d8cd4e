//! Holds a long list of a table's metadata in pieces, most of which the table's next state has too.
//!
//! A commit adds to the end of the list, and an expiry takes from its front. So a piece ends at an item
//! that is chosen by its snapshot's id and not by its place, and is the same in both states.

use std::sync::Arc;

use foldhash::HashMap;
use iceberg::spec::SnapshotLog;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::cursor::Cursor;

const MEAN_PIECE_ITEMS: u64 = 128;

/// A snapshot, or an entry of the log of heads.
pub(super) trait Item: Clone + Serialize {
    fn read(cursor: &mut Cursor) -> Option<Self>;

    fn snapshot_id(&self) -> i64;

    /// The places of a few that stand for `all`.
    fn notable(_all: &[Self]) -> Vec<usize> {
        Vec::new()
    }

    fn ends_a_piece(&self) -> bool {
        xxh3_64(&self.snapshot_id().to_le_bytes()).is_multiple_of(MEAN_PIECE_ITEMS)
    }
}

impl Item for SnapshotLog {
    fn read(cursor: &mut Cursor) -> Option<Self> {
        cursor.value()
    }

    fn snapshot_id(&self) -> i64 {
        self.snapshot_id
    }
}

/// Some neighbouring items, and at least one.
pub(super) struct Piece<T> {
    pub items: Box<[T]>,
    pub digest: u128,
    notable: Box<[usize]>,
}

/// The length and the digest of the JSON that a piece was read from.
type Source = (usize, u128);

#[derive(Clone)]
pub(super) struct Pieces<T>(Vec<(Arc<Piece<T>>, Option<Source>)>);

/// A piece, for a process that has named those that it holds.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum SentPiece<T> {
    /// Its place among those.
    Held(usize),
    New(Vec<T>),
}

impl<T> Default for Pieces<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Item> Piece<T> {
    fn new(items: Vec<T>) -> Arc<Self> {
        let (digest, notable) = (xxh3_128(&lakepin_blocks::to_bytes(&items)), T::notable(&items));
        Arc::new(Self { items: items.into(), digest, notable: notable.into() })
    }
}

impl<T: Item> Pieces<T> {
    /// Reads a JSON array, or a null. Text that has made one of these pieces is only hashed. It fails with
    /// the place of the item that is not valid, if there is one.
    pub fn read_next(&self, cursor: &mut Cursor) -> Result<Self, Option<usize>> {
        if cursor.takes("null") {
            return Ok(Self::default());
        }
        cursor.expect("[").ok_or(None)?;
        let whole = self.0.iter().filter(|(it, _)| it.items.last().is_some_and(T::ends_a_piece));
        let by_first: HashMap<_, _> = whole.map(|it| (it.0.items[0].snapshot_id(), it)).collect();
        let (mut next, mut items) = (Self::default(), Vec::new());
        let mut start = cursor.rest();
        let read = cursor.members("]", |cursor| {
            if items.is_empty() {
                start = cursor.rest();
            }
            let item = T::read(cursor)?;
            let known = items.is_empty().then(|| by_first.get(&item.snapshot_id())).flatten();
            if let Some(&known @ &(_, Some((length, digest)))) = known
                && start.get(..length).map(xxh3_128) == Some(digest)
            {
                cursor.0 = &start[length..];
                next.0.push(known.clone());
                return Some(());
            }
            let is_last = item.ends_a_piece();
            items.push(item);
            if is_last {
                let text = &start[..start.len() - cursor.0.len()];
                let source = (text.len(), xxh3_128(text));
                next.0.push((Piece::new(std::mem::take(&mut items)), Some(source)));
            }
            Some(())
        });
        read.ok_or_else(|| Some(next.len() + items.len()))?;
        next.0.extend((!items.is_empty()).then(|| (Piece::new(items), None)));
        Ok(self.shared_with(next))
    }

    /// Cuts other `items` into pieces.
    pub fn next_of(&self, items: &[T]) -> Self {
        let pieces = items.split_inclusive(T::ends_a_piece);
        self.shared_with(Self(pieces.map(|items| (Piece::new(items.to_vec()), None)).collect()))
    }

    fn shared_with(&self, mut next: Self) -> Self {
        let held: HashMap<_, _> = self.iter().map(|piece| (piece.digest, piece)).collect();
        for (piece, _) in &mut next.0 {
            held.get(&piece.digest).inspect(|held| piece.clone_from(held));
        }
        next
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Arc<Piece<T>>> + Clone {
        self.0.iter().map(|(piece, _)| piece)
    }

    pub fn items(&self) -> impl DoubleEndedIterator<Item = &T> + Clone {
        self.iter().flat_map(|piece| &piece.items)
    }

    /// See [`Item::notable`].
    pub fn notable(&self) -> impl Iterator<Item = &T> {
        self.iter().flat_map(|piece| piece.notable.iter().map(|at| &piece.items[*at]))
    }

    pub fn len(&self) -> usize {
        self.iter().map(|piece| piece.items.len()).sum()
    }

    pub fn digests(&self) -> Vec<u128> {
        self.iter().map(|piece| piece.digest).collect()
    }

    /// These pieces for one who holds those with some `digests`, unless it lacks over `most_items`.
    pub fn sent_to(&self, digests: &[u128], most_items: usize) -> Option<Vec<SentPiece<T>>> {
        let held: HashMap<_, _> = digests.iter().zip(0..).collect();
        let lacking = self.iter().filter(|piece| !held.contains_key(&piece.digest));
        let sent = |piece: &Arc<Piece<T>>| match held.get(&piece.digest) {
            Some(place) => SentPiece::Held(*place),
            None => SentPiece::New(piece.items.to_vec()),
        };
        (lacking.map(|piece| piece.items.len()).sum::<usize>() <= most_items)
            .then(|| self.iter().map(sent).collect())
    }

    /// What was `sent` to the holder of these.
    pub fn received(&self, sent: Vec<SentPiece<T>>) -> Option<Self> {
        let piece = |sent: SentPiece<T>| match sent {
            SentPiece::Held(place) => self.0.get(place).cloned(),
            SentPiece::New(items) => (!items.is_empty()).then(|| (Piece::new(items), None)),
        };
        sent.into_iter().map(piece).collect::<Option<_>>().map(Self)
    }
}
