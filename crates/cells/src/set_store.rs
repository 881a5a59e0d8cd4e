//! The sets of a shard's entries that one object holds: the shard itself, or a supplement of it.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};

use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectWriter, Reads, Result};
use lakepin_segment::{Dictionary, DictionaryWriter};

use crate::labels::{Label, Labels};
use crate::sets::{self, Name};

/// Locates those sets.
#[derive(Clone, Copy)]
pub(crate) struct SetStore<'a> {
    pub object: ObjectId,
    pub keyed: &'a Dictionary,
    pub labels: &'a [Labels],
}

/// An object never changes, so its name stands for all of them.
impl Hash for SetStore<'_> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.object.hash(state);
    }
}

impl SetStore<'_> {
    /// Each set in its stored form.
    pub fn all(self, reads: &Reads) -> Result<Vec<(Name, Bytes)>> {
        let keyed = self.keyed.starting_with(reads, self.object, &[])?;
        let mut sets = keyed.into_iter().map(|(key, set)| (Name::Keyed(key), set)).collect_vec();
        for labels in self.labels {
            labels.part.for_each_key(reads, self.object, |key, entries| {
                let key = key.into_owned();
                let rows = (labels.rows_a_cell(&key) * entries.len() as f32).round() as u64;
                sets.push((Name::Label(labels.field, key), sets::encode(entries, rows).into()));
            })?;
        }
        Ok(sets)
    }
}

/// Takes sets in the order of their names.
#[derive(Default)]
pub(crate) struct SetStoreWriter {
    keyed: DictionaryWriter,
    labels: BTreeMap<i32, Vec<Label>>,
}

impl SetStoreWriter {
    pub fn push(
        &mut self,
        name: &Name,
        entries: Vec<u32>,
        rows_a_cell: f64,
        out: &mut ObjectWriter,
    ) {
        match name {
            _ if entries.is_empty() => {}
            Name::Keyed(key) => {
                let rows = (rows_a_cell * entries.len() as f64).round() as u64;
                self.keyed.push(key, &sets::encode(&entries, rows), out);
            }
            Name::Label(field, key) => {
                let label = Label { key: key.clone(), entries, rows_a_cell: rows_a_cell as f32 };
                self.labels.entry(*field).or_default().push(label);
            }
        }
    }

    /// Ends the sets of a shard of so many `entries`.
    pub fn finish(self, entries: u32, out: &mut ObjectWriter) -> (Dictionary, Vec<Labels>) {
        let keyed = self.keyed.finish(out);
        let labels =
            self.labels.iter().map(|(field, all)| Labels::write(*field, entries, all, out));
        (keyed, labels.collect())
    }
}
