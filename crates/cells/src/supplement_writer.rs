//! Writes the supplements of shards.
//!
//! They are made in two steps, since each shard has entries of many segments. [`CellSets`] say which
//! cells of one segment hold each term and label. A [`SupplementWriter`] deals those among shards.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{Error, ObjectId, ObjectKind, ObjectRef, ObjectWriter, Reads, Result};
use lakepin_segment::vector::VectorPart;
use lakepin_segment::{Columns, Segment};
use serde::{Deserialize, Serialize};

use crate::arrays;
use crate::codes::{Second, code_bytes, end_of};
use crate::set_store::SetStoreWriter;
use crate::sets::{Name, StoredSet};
use crate::shard::ShardHeader;
use crate::source::{IncomingEntries, LEFT_OUT};
use crate::supplement::{ShardSupplement, SupplementHeader};

/// What a writer holds for each member of a set: in a list that grows, and then in its object.
const MEMBER_BYTES: u64 = 10;
/// The same for each set.
const SET_BYTES: u64 = 160;
/// The same for each entry.
const ENTRY_BYTES: u64 = 16;

impl IncomingEntries {
    /// Takes the sets of a supplement of the shard that it was made of. The whole `object` must be at hand.
    pub fn supplement(&mut self, reads: &Reads, object: ObjectRef) -> Result<()> {
        let supplement = ShardSupplement::open(reads, object)?;
        self.sets.retain(|(name, _)| match name.field() {
            Some(field) if name.is_term() => !supplement.has_text(field),
            field => !field.is_some_and(|field| supplement.has_filter(field)),
        });
        self.sets.extend(supplement.sets().all(reads)?);
        Ok(())
    }
}

/// The cells of one segment that hold each term and label of some columns.
#[derive(Serialize, Deserialize)]
pub struct CellSets {
    segment: ObjectId,
    cells: usize,
    sets: Vec<(Name, Bytes)>,
}

impl ObjectKind for CellSets {
    const NAME: &str = "sets of cells";
    const FORMAT: u32 = 5;
}

impl CellSets {
    /// Those of the vector `part` of a `segment`, for the columns of its `supplement`. Takes two waves at most.
    pub fn of(
        reads: &Reads,
        (segment, part): (ObjectId, &VectorPart),
        supplement: &Segment,
    ) -> Result<Self> {
        let sets = IncomingEntries::sets_of(reads, (segment, part), supplement)?;
        Ok(Self { segment, cells: part.cells(), sets })
    }

    /// An estimate of what they add to the memory of the writers of a level's supplements.
    pub fn writing_bytes(&self) -> Result<u64> {
        let mut members = 0;
        for (_, set) in &self.sets {
            StoredSet::parse(set)?.0.for_each(|_| members += 1);
        }
        let sets = self.sets.len() as u64;
        Ok(members * MEMBER_BYTES + sets * SET_BYTES + self.cells as u64 * ENTRY_BYTES)
    }
}

/// Writes the supplements of some shards. It numbers their entries one shard after another.
#[derive(Default)]
pub struct SupplementWriter {
    /// Each with its number of entries.
    shards: Vec<(ObjectId, u32)>,
    /// By segment, the cells that have entries here, each with the number of its entry.
    entries: HashMap<ObjectId, Vec<(u32, u32)>>,
    sets: BTreeMap<Name, Members>,
}

/// What the segments so far have added to one set.
#[derive(Default)]
struct Members {
    entries: Vec<u32>,
    /// Its cells in all shards of the level, and their matching rows.
    cells: u64,
    rows: u64,
}

impl SupplementWriter {
    /// Reads which cell each entry of a shard stands for, in two waves. All shards come before any segment.
    pub fn add_shard(&mut self, reads: &Reads, object: ObjectRef) -> Result<()> {
        let header: ShardHeader = reads.header(object)?;
        let codes = arrays::read(reads, object.id, &header.layers[1])?.concat();
        let codes = codes.chunks_exact(code_bytes::<Second>(header.width));
        let first: u32 = self.shards.iter().map(|(_, entries)| entries).sum();
        self.shards.push((object.id, codes.len() as u32));
        for (entry, code) in (first..).zip(codes) {
            let second: Second = end_of(code);
            let unknown = || Error::Corrupt(format!("the shard {} contradicts itself", object.id));
            let segment = header.segments.get(second.segment as usize).ok_or_else(unknown)?;
            self.entries.entry(*segment).or_default().push((second.cell(), entry));
        }
        Ok(())
    }

    /// Adds the sets of one segment.
    pub fn add_segment(&mut self, CellSets { segment, cells, sets }: CellSets) -> Result<()> {
        let mut entry_of = vec![LEFT_OUT; cells];
        for (cell, entry) in self.entries.remove(&segment).unwrap_or_default() {
            let unknown = || Error::Corrupt(format!("the segment {segment} has no cell {cell}"));
            *entry_of.get_mut(cell as usize).ok_or_else(unknown)? = entry;
        }
        for (name, set) in sets {
            let (stored, rows) = StoredSet::parse(&set)?;
            let mut own = Members { rows, ..Members::default() };
            stored.for_each(|cell| {
                own.cells += 1;
                own.entries.extend(entry_of.get(cell).filter(|entry| **entry != LEFT_OUT));
            });
            if !own.entries.is_empty() {
                let members = self.sets.entry(name).or_default();
                members.entries.append(&mut own.entries);
                members.cells += own.cells;
                members.rows += own.rows;
            }
        }
        Ok(())
    }

    /// A new object for each shard, which speaks for these `columns`.
    pub fn finish(self, columns: &Columns) -> Vec<(ObjectRef, Bytes)> {
        let mut writers: Vec<(SetStoreWriter, ObjectWriter)> =
            self.shards.iter().map(|_| Default::default()).collect();
        for (name, Members { mut entries, cells, rows }) in self.sets {
            entries.sort_unstable();
            let (mut entries, mut start) = (entries.into_iter().peekable(), 0);
            for ((writer, out), (_, count)) in writers.iter_mut().zip(&self.shards) {
                let own = entries.peeking_take_while(|entry| *entry < start + count);
                let own = own.map(|entry| entry - start).collect();
                writer.push(&name, own, rows as f64 / cells as f64, out);
                start += count;
            }
        }
        let texts = columns.texts.iter().map(|column| column.field).collect_vec();
        let finish =
            |((writer, mut out), (shard, entries)): ((SetStoreWriter, ObjectWriter), _)| {
                let (sets, labels) = writer.finish(entries, &mut out);
                let (texts, filters) = (texts.clone(), columns.filters.clone());
                out.finish(&SupplementHeader { shard, texts, filters, sets, labels })
            };
        writers.into_iter().zip(self.shards).map(finish).collect()
    }
}
