//! What the ledger says of the key index, so that a new planner need not go through all files.

use std::sync::Arc;

use lakepin_blocks::{ObjectId, to_bytes};
use lakepin_lake::{FilesOutline, Manifest};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::key_files::KeyedFile;
use crate::key_run::KeyKind;

/// One note. Only that of a manifest is relied on, so all of those go if a run is lost.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Note {
    /// The runs hold all other files of a manifest, and do not take those for gone.
    Unkeyed(Arc<Unkeyed>),
    /// A run holds these files in vain.
    Gone(Arc<Gone>),
}

/// The files of a manifest that no run of one kind is known to hold.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Unkeyed {
    /// The kind.
    pub kind: KeyKind,
    /// The manifest's digest.
    pub manifest: u128,
    /// Their places among its data files.
    pub files: RoaringBitmap,
    /// What deletes may reach them.
    pub extent: FilesOutline,
}

/// The files of a run that have left the table. Its next merge drops them.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Gone {
    /// Their numbers.
    pub files: RoaringBitmap,
    /// Their rows.
    pub rows: u64,
}

impl Gone {
    /// Some numbered `files`.
    pub fn of(files: &[(u32, KeyedFile)]) -> Self {
        let rows = files.iter().map(|(_, file)| u64::from(file.rows)).sum();
        Self { files: files.iter().map(|(number, _)| *number).collect(), rows }
    }

    /// Those and some `others`.
    pub fn and(&self, others: &Self) -> Self {
        Self { files: &self.files | &others.files, rows: self.rows + others.rows }
    }
}

/// Notes by their keys in the ledger. It is cheap to clone.
#[derive(Clone, Default)]
pub struct Notes(pub imbl::HashMap<u128, Note>);

impl Notes {
    /// The note of a `manifest`, if it has one.
    pub fn unkeyed(&self, kind: &KeyKind, manifest: &Manifest) -> Option<&Arc<Unkeyed>> {
        match self.0.get(&manifest_key(kind, manifest.digest()))? {
            Note::Unkeyed(unkeyed) => Some(unkeyed),
            Note::Gone(_) => None,
        }
    }

    /// Gives a `manifest` a new one.
    pub fn set_unkeyed(
        &mut self,
        kind: &KeyKind,
        manifest: &Manifest,
        files: RoaringBitmap,
        extent: FilesOutline,
    ) {
        let mut note = Unkeyed { kind: kind.clone(), manifest: manifest.digest(), files, extent };
        note.files.optimize();
        self.0.insert(manifest_key(kind, note.manifest), Note::Unkeyed(Arc::new(note)));
    }

    /// The fields of the key of each manifest's note.
    pub fn key_fields(&self) -> impl Iterator<Item = &[i32]> {
        self.0.values().filter_map(|note| match note {
            Note::Unkeyed(unkeyed) => Some(&unkeyed.kind.fields[..]),
            Note::Gone(_) => None,
        })
    }

    /// Keeps only the notes of manifests that are `wanted`.
    pub fn retain_unkeyed(&mut self, wanted: impl Fn(&Unkeyed) -> bool) {
        let is_unwanted = |note: &Note| matches!(note, Note::Unkeyed(it) if !wanted(it));
        let unwanted = self.0.iter().filter(|(_, note)| is_unwanted(note)).map(|(key, _)| *key);
        unwanted.collect::<Vec<_>>().iter().for_each(|key| _ = self.0.remove(key));
    }

    /// What has gone of the run whose first object this is.
    pub fn gone(&self, run: ObjectId) -> Arc<Gone> {
        match self.0.get(&u128::from_le_bytes(run.0)) {
            Some(Note::Gone(gone)) => gone.clone(),
            _ => Arc::default(),
        }
    }

    /// Notes that anew. A run that is no longer there has nothing.
    pub fn set_gone(&mut self, run: ObjectId, mut gone: Gone) {
        gone.files.optimize();
        match gone.files.is_empty() {
            true => self.0.remove(&u128::from_le_bytes(run.0)),
            false => self.0.insert(u128::from_le_bytes(run.0), Note::Gone(Arc::new(gone))),
        };
    }
}

fn manifest_key(kind: &KeyKind, manifest: u128) -> u128 {
    xxh3_128(&to_bytes(&(kind, manifest)))
}
