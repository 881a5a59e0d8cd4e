//! How far back a table's metadata files show a tag on its snapshot.

use std::collections::{BTreeMap, HashMap};
use std::iter::successors;
use std::sync::Arc;

use futures::{StreamExt, stream};
use iceberg::spec::{MetadataLog, SnapshotReference};
use itertools::Itertools;
use lakepin_lake::Table;
use parking_lot::Mutex;
use serde::Deserialize;

use crate::error::Result;
use crate::metadata::mark::TagMark;
use crate::metadata::milestone::Milestone;
use crate::metadata::tags::is_our_name;

const PARALLEL_READS: usize = 8;
/// A query or a publication may have to wait until so many files are read.
const MOST_FILES: usize = 1000;

type TrailRefs = BTreeMap<String, SnapshotReference>;

/// The unbroken run of metadata files that have a tag.
#[derive(Debug, Default)]
pub(crate) struct Trail {
    /// Newest first, each with the tag's mark there. The first is the table's own.
    pub files: Vec<(Milestone, Option<TagMark>)>,
    /// Files from before the tag was set. There are none unless the trail reaches back that far.
    pub before: Vec<Milestone>,
}

/// Reads trails, and each metadata file only once. Clones share what they have read.
#[derive(Debug, Clone, Default)]
pub(crate) struct Trails(Arc<Mutex<HashMap<String, TrailFile>>>);

/// What is known of one metadata file.
#[derive(Debug, Default)]
struct TrailFile {
    previous: Option<MetadataLog>,
    /// The users' tags, once it has been read.
    tags: Option<Arc<TrailRefs>>,
}

impl Trail {
    pub fn oldest(&self) -> Milestone {
        self.files.last().expect("the table has the tag").0
    }

    /// Whether the tag had been set by the time of `file`, which may belong to another history.
    pub fn began_by(&self, file: Milestone) -> bool {
        let is_later = self.oldest().may_lead_to(file) && !file.may_lead_to(self.oldest());
        self.files.iter().any(|(it, _)| it.is(file))
            || (is_later && !self.before.iter().any(|it| it.is(file)))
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
        let (snapshot_id, mut trail) = (table.refs[name].snapshot_id, Trail::default());
        trail.files.push((Milestone::of(table), TagMark::of(&table.refs[name])));
        // The oldest file in one log has the next log.
        while !is_known(trail.oldest()) {
            let earlier = self.files_before(table).into_iter().skip(trail.files.len() - 1);
            let (locations, files): (Vec<_>, Vec<_>) = earlier.unzip();
            let count = files.iter().take_while_inclusive(|file| !is_known(**file)).count();
            if count == 0 {
                break;
            }
            let reads = locations[..count].iter().map(|it| self.tags_in(table, it)).collect_vec();
            let mut reads = stream::iter(reads).buffered(PARALLEL_READS).enumerate();
            while let Some((at, tags)) = reads.next().await {
                let Some(tags) = tags? else { return Ok(trail) };
                match tags.get(name).filter(|it| it.snapshot_id == snapshot_id) {
                    Some(tag) => trail.files.push((files[at], TagMark::of(tag))),
                    None => return Ok(Trail { before: files[at..].to_vec(), ..trail }),
                }
            }
        }
        Ok(trail)
    }

    /// Those that are known to have led to `table`, newest first. Now and then it forgets all others.
    fn files_before(&self, table: &Table) -> Vec<(String, Milestone)> {
        self.learn(&table.metadata_location, &table.refs, table.metadata.metadata_log());
        let mut known = self.0.lock();
        let previous = |location: &str| known.get(location)?.previous.as_ref();
        let files =
            successors(previous(&table.metadata_location), |it| previous(&it.metadata_file));
        let files = files.take(MOST_FILES).map(|it| {
            (it.metadata_file.clone(), Milestone::new(&it.metadata_file, it.timestamp_ms))
        });
        let files = files.collect_vec();
        if known.len() > 2 * MOST_FILES {
            *known =
                files.iter().filter_map(|(location, _)| known.remove_entry(location)).collect();
        }
        files
    }

    /// None if the file is gone or unreadable.
    async fn tags_in(&self, table: &Table, location: &str) -> Result<Option<Arc<TrailRefs>>> {
        #[derive(Deserialize)]
        #[serde(rename_all = "kebab-case")]
        struct Metadata {
            refs: Option<TrailRefs>,
            metadata_log: Option<Vec<MetadataLog>>,
        }
        if let Some(tags) = self.0.lock().get(location).and_then(|it| it.tags.clone()) {
            return Ok(Some(tags));
        }
        let json = match table.storage.get_json(location).await {
            Err(error) if error.is_transient() => return Err(error.into()),
            json => json.unwrap_or_default(),
        };
        Ok(serde_json::from_slice(&json).ok().map(|Metadata { refs, metadata_log }| {
            self.learn(location, &refs.unwrap_or_default(), &metadata_log.unwrap_or_default())
        }))
    }

    /// Takes in the file at `location`, and returns its users' tags.
    fn learn(&self, location: &str, refs: &TrailRefs, log: &[MetadataLog]) -> Arc<TrailRefs> {
        let mut known = self.0.lock();
        if let Some(tags) = known.get(location).and_then(|it| it.tags.clone()) {
            return tags;
        }
        let later = log.iter().skip(1).map(|it| &*it.metadata_file).chain([location]);
        for (previous, file) in log.iter().zip(later) {
            known
                .entry(file.to_owned())
                .or_default()
                .previous
                .get_or_insert_with(|| previous.clone());
        }
        let mut tags = refs.clone();
        tags.retain(|name, it| !it.is_branch() && !is_our_name(name));
        // Few commits change them, so most files share theirs.
        let others = known.values().filter_map(|it| it.tags.as_ref());
        let same = others.unique_by(|it| Arc::as_ptr(it)).find(|it| ***it == tags).cloned();
        let tags = same.unwrap_or_else(|| tags.into());
        known.entry(location.to_owned()).or_default().tags.insert(tags).clone()
    }
}
