//! What a root says of the directory of cells of one vector column.

use std::sync::Arc;

use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_segment::{Columns, VectorColumn};
use serde::{Deserialize, Serialize};

use crate::stored::supplement::{self, Supplement};

/// The directory of one column's cells. Some segments may be in none of its levels.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellDirectory {
    /// The column.
    pub column: VectorColumn,
    /// The length of the vectors that it is for.
    pub dimensions: usize,
    /// The tree that all its levels share.
    pub tree: ObjectRef,
    /// Into how many stripes the tree divides its groups.
    pub stripes: u32,
    /// How many copies of each stripe the query nodes may hold.
    pub most_copies: u32,
    /// How many more rows may be entered before the tree is trained again.
    pub rows_until_training: u64,
    /// No segment is in two of them.
    pub levels: Vec<Level>,
}

/// The entries of some segments.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Level {
    /// The segments. The version may no longer have all of them.
    pub segments: Arc<[ObjectId]>,
    /// Equally many for each stripe, in the order of their groups.
    pub shards: Arc<[ObjectRef]>,
    /// The sets of the columns that it has gained since, oldest first. Each has an object for each shard.
    pub supplements: Vec<Supplement<Arc<[ObjectRef]>>>,
}

impl CellDirectory {
    /// Every object that it names.
    pub fn objects(&self) -> impl Iterator<Item = ObjectRef> {
        [self.tree].into_iter().chain(self.levels.iter().flat_map(Level::objects))
    }

    /// The segments that its levels cover.
    pub fn segments(&self) -> impl Iterator<Item = ObjectId> {
        self.levels.iter().flat_map(|level| level.segments.iter().copied())
    }

    /// The shards of one stripe, in all levels.
    pub fn shards_of(&self, stripe: u32) -> impl Iterator<Item = ObjectRef> {
        self.places_of(stripe).map(|(level, number)| level.shards[number])
    }

    /// The supplements of each of those.
    pub fn supplements_of(&self, stripe: u32) -> impl Iterator<Item = Vec<ObjectRef>> {
        self.places_of(stripe).map(|(level, number)| level.supplements_of(number))
    }

    fn places_of(&self, stripe: u32) -> impl Iterator<Item = (&Level, usize)> {
        self.levels.iter().flat_map(move |level| {
            let each = level.shards.len() / self.stripes.max(1) as usize;
            (0..level.shards.len())
                .skip(stripe as usize * each)
                .take(each)
                .map(move |at| (level, at))
        })
    }
}

impl Level {
    /// One that has just been written.
    pub fn new(segments: Arc<[ObjectId]>, shards: Arc<[ObjectRef]>) -> Self {
        Self { segments, shards, supplements: Vec::new() }
    }

    /// Every object that it names.
    pub fn objects(&self) -> impl Iterator<Item = ObjectRef> {
        self.shards.iter().chain(self.supplements.iter().flat_map(|it| it.stored.iter())).copied()
    }

    /// The supplements of the shard of this `number`, oldest first.
    pub fn supplements_of(&self, number: usize) -> Vec<ObjectRef> {
        self.supplements.iter().filter_map(|it| it.stored.get(number)).copied().collect()
    }

    /// Lets go of what it has gained for other columns than these.
    pub fn keep_only(&mut self, columns: &Columns) {
        supplement::keep_only(&mut self.supplements, columns);
    }

    /// Names it among all levels.
    pub fn id(&self) -> ObjectId {
        self.shards[0].id
    }

    /// The size of its objects.
    pub fn bytes(&self) -> u64 {
        self.objects().map(ObjectRef::size).sum()
    }
}
