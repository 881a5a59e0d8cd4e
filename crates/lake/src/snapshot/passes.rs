//! Goes through all files of a snapshot, for the checks that trust no index.

use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};

use super::scope::applying;
use super::{DeleteIndex, FileScope, LiveFile, Manifest, ManifestEntries, key_of, listed_twice};
use crate::{Error, Result, Table};

/// A pass holds this many manifests at a time.
pub(super) const MANIFESTS_AT_ONCE: usize = 32;
/// The manifests of up to this many files stay in memory for the next pass.
const MOST_KEPT_FILES: u64 = 1 << 18;
/// A scan holds about this many delete files at most, beside those that name no single data file.
const MOST_DELETES: usize = 1 << 20;

/// Some delete files of a snapshot.
#[derive(Default)]
pub struct Deletes(DeleteIndex);

impl Deletes {
    /// Takes those among `entries` that may apply to the data files whose keys are `wanted`.
    pub fn add(&mut self, entries: &ManifestEntries, wanted: impl Fn(u128) -> bool) {
        for delete in &entries.deletes {
            if !matches!(&delete.scope, FileScope::File(location) if !wanted(key_of(location))) {
                self.0.insert(delete);
            }
        }
    }

    /// Gives a data `file` its deletes. It gets all equality deletes that are newer and in its scope,
    /// whatever their bounds, so that it can check what the indexers do.
    pub fn attach(&self, file: &LiveFile) -> Result<LiveFile> {
        Ok(LiveFile { deletes: applying(self.0.around(file), file)?, ..file.clone() })
    }
}

impl Table {
    /// What each of `manifests` lists, in their order.
    pub fn pass<'a>(
        &'a self,
        manifests: &'a [Manifest],
    ) -> BoxStream<'a, Result<Arc<ManifestEntries>>> {
        let are_kept = Manifest::files_in(manifests) <= MOST_KEPT_FILES;
        let read = move |index: usize| async move {
            match are_kept {
                true => self.entries_of(&manifests[index]).await,
                false => self.entries_once(&manifests[index]).await.map(Arc::new),
            }
        };
        stream::iter(0..manifests.len()).map(read).buffered(MANIFESTS_AT_ONCE).boxed()
    }

    /// The data files of `manifests` with their deletes, a few at a time and in no order.
    pub async fn scan_files<'a>(
        &'a self,
        manifests: &'a [Manifest],
    ) -> Result<BoxStream<'a, Result<Vec<LiveFile>>>> {
        let counts = self.pass(manifests).map_ok(|entries| entries.deletes.len());
        let counts: Vec<_> = counts.try_collect().await?;
        let of_deletes = manifests.iter().zip(&counts).filter(|(_, deletes)| **deletes > 0);
        let of_deletes: Arc<[_]> = of_deletes.map(|(manifest, _)| manifest.clone()).collect();
        let rounds = counts.iter().sum::<usize>().div_ceil(MOST_DELETES).max(1) as u128;
        let round = move |round| {
            let of_deletes = of_deletes.clone();
            async move {
                let is_due = move |key| key % rounds == round;
                let (mut deletes, mut pass) = (Deletes::default(), self.pass(&of_deletes));
                while let Some(entries) = pass.try_next().await? {
                    deletes.add(&entries, is_due);
                }
                Ok::<_, Error>(self.pass(manifests).map(move |entries| {
                    let entries = entries?;
                    let due =
                        entries.files.iter().filter(|(file, _)| is_due(key_of(&file.location)));
                    due.map(|(file, _)| deletes.attach(file)).collect()
                }))
            }
        };
        Ok(stream::iter(0..rounds).then(round).try_flatten().boxed())
    }

    /// The same all at once, oldest first.
    pub async fn files_in(&self, manifests: &[Manifest]) -> Result<Vec<LiveFile>> {
        let mut files = self.scan_files(manifests).await?.try_concat().await?;
        files.sort_unstable_by(|a, b| a.location.cmp(&b.location));
        if let Some([twice, _]) = files.windows(2).find(|pair| pair[0].location == pair[1].location)
        {
            return Err(listed_twice(&twice.location));
        }
        files.sort_by(|a, b| a.by_age(b));
        Ok(files)
    }

    /// Those of a retained snapshot.
    pub async fn live_files(&self, snapshot_id: i64) -> Result<Vec<LiveFile>> {
        self.files_in(&self.manifests(snapshot_id).await?).await
    }
}
