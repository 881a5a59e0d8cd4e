//! Which delete files apply to which data file, by the Iceberg spec's rules of scan planning.

use std::collections::HashMap;
use std::sync::Arc;

use super::manifests::{Content, Entry, Partition};
use super::{DeleteFile, DeleteKind, LiveFile};
use crate::{Error, Result};

type Candidates<'a> = Vec<(&'a Arc<DeleteFile>, &'a Entry)>;

/// A snapshot's delete files, by the data that they can reach.
#[derive(Default)]
pub(super) struct DeleteIndex<'a> {
    by_file: HashMap<&'a str, Candidates<'a>>,
    by_partition: HashMap<&'a Partition, Candidates<'a>>,
    global: Candidates<'a>,
}

impl<'a> DeleteIndex<'a> {
    pub fn of(entries: impl Iterator<Item = &'a Entry>) -> Self {
        let mut index = Self::default();
        for entry in entries {
            let Content::Deletes { file, target } = &entry.content else { continue };
            let candidates = match (target, &file.kind) {
                (Some(target), _) => index.by_file.entry(target).or_default(),
                (None, DeleteKind::Equality(_)) if entry.partition.is_whole_table => {
                    &mut index.global
                }
                (None, _) => index.by_partition.entry(&entry.partition).or_default(),
            };
            candidates.push((file, entry));
        }
        index
    }

    pub fn applying_to(&self, entry: &Entry, data: &LiveFile) -> Result<Vec<Arc<DeleteFile>>> {
        let written = data.facts.sequence_number;
        let applies = |(file, deletes): &&(&Arc<DeleteFile>, &Entry)| match &file.kind {
            DeleteKind::Vector { .. } => file.sequence_number >= written,
            DeleteKind::Positions => {
                file.sequence_number >= written && deletes.bounds.may_name(&data.location)
            }
            DeleteKind::Equality(fields) => {
                file.sequence_number > written
                    && fields.iter().all(|&field| deletes.bounds.may_meet(&entry.bounds, field))
            }
        };
        let scopes = [
            self.by_file.get(&*data.location),
            self.by_partition.get(&entry.partition),
            Some(&self.global),
        ];
        let candidates = scopes.into_iter().flatten().flatten();
        let mut files: Vec<_> = candidates.filter(applies).map(|&(file, _)| file.clone()).collect();
        files.sort_unstable();
        files.dedup();
        match files.iter().filter(|file| matches!(file.kind, DeleteKind::Vector { .. })).count() {
            0 => {}
            // A deletion vector holds all of the file's earlier position deletes.
            1 => files.retain(|file| file.kind != DeleteKind::Positions),
            _ => return Err(Error::unreadable(&data.location, "it has several deletion vectors")),
        }
        Ok(files)
    }
}
