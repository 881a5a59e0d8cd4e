//! How far back a table's metadata log shows a tag on its snapshot.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use futures::{StreamExt, stream};
use iceberg::spec::SnapshotReference;
use itertools::Itertools;
use lakepin_lake::Table;
use parking_lot::Mutex;
use serde::Deserialize;

use crate::error::Result;
use crate::metadata::mark::Mark;
use crate::metadata::milestone::{Milestone, files_of};

const PARALLEL_READS: usize = 8;

type Refs = BTreeMap<String, SnapshotReference>;

/// The unbroken run of metadata files that have a tag.
#[derive(Debug, Default)]
pub(crate) struct Trail {
    /// Newest first, each with the tag's mark there. The first is the table's own.
    pub files: Vec<(Milestone, Option<Mark>)>,
    /// The logged files from before the tag was set. There are none unless the log shows that.
    pub before: Vec<Milestone>,
}

/// Reads trails, and each metadata file only once. Clones share what they have read.
#[derive(Debug, Clone, Default)]
pub(crate) struct Trails(Arc<Mutex<HashMap<String, Arc<Refs>>>>);

impl Trail {
    pub fn oldest(&self) -> Milestone {
        self.files.last().expect("the table has the tag").0
    }

    /// Whether the tag had been set by the time of `file`, which may belong to another history.
    pub fn began_by(&self, file: Milestone) -> bool {
        self.oldest().may_lead_to(file) && !self.before.iter().any(|it| it.is(file))
    }
}

impl Trails {
    /// That of the tag `name` of `table`, back to the first file that `is_known` at most.
    pub async fn read(
        &self,
        table: &Table,
        name: &str,
        is_known: impl Fn(Milestone) -> bool,
    ) -> Result<Trail> {
        self.move_to(table);
        let files = files_of(table).take_while_inclusive(|(_, file)| !is_known(*file));
        let reads = files.map(|(location, _)| self.refs_in(table, location)).collect_vec();
        let mut reads = stream::iter(reads).buffered(PARALLEL_READS);
        let files = files_of(table).map(|(_, file)| file).collect_vec();
        let (snapshot_id, mut trail) = (table.refs[name].snapshot_id, Trail::default());
        while let Some(refs) = reads.next().await.transpose()?.flatten() {
            let rest = &files[trail.files.len()..];
            match refs.get(name).filter(|it| !it.is_branch() && it.snapshot_id == snapshot_id) {
                Some(tag) => trail.files.push((rest[0], Mark::of(tag))),
                None => return Ok(Trail { before: rest.to_vec(), ..trail }),
            }
        }
        Ok(trail)
    }

    /// Takes in the file of `table`, and forgets those that it no longer logs.
    fn move_to(&self, table: &Table) {
        let mut known = self.0.lock();
        if known.insert(table.metadata_location.to_string(), table.refs.clone()).is_none() {
            let logged: HashSet<_> = files_of(table).map(|(location, _)| location).collect();
            known.retain(|location, _| logged.contains(&**location));
        }
    }

    /// None if the file is gone or unreadable, which ends the log.
    async fn refs_in(&self, table: &Table, location: &str) -> Result<Option<Arc<Refs>>> {
        #[derive(Deserialize)]
        struct Metadata {
            refs: Option<Refs>,
        }
        let own = (*table.metadata_location == *location).then(|| table.refs.clone());
        if let Some(known) = own.or_else(|| self.0.lock().get(location).cloned()) {
            return Ok(Some(known));
        }
        let json = match table.storage.get_json(location).await {
            Err(error) if error.is_transient() => return Err(error.into()),
            json => json.unwrap_or_default(),
        };
        let Ok(Metadata { refs }) = serde_json::from_slice(&json) else { return Ok(None) };
        let refs = Arc::new(refs.unwrap_or_default());
        self.0.lock().insert(location.to_owned(), refs.clone());
        Ok(Some(refs))
    }
}
