//! Deletes many files without crowding out the other writes to their folder.
//!
//! S3 counts each key of a request against the 3,500 writes a second that it takes for one prefix, and
//! reports a key that it has throttled inside a successful reply.

use std::time::Duration;

use futures::{StreamExt, stream};
use object_store::ObjectStore;
use object_store::path::Path;
use tokio::time::{Instant, sleep, sleep_until};

use super::Storage;
use crate::{Error, Result};

const BATCH_KEYS: usize = 250;
const PARALLEL_BATCHES: usize = 2;
/// Batches begin this far apart, which makes 2,000 keys a second.
const BATCH_SPACING: Duration = Duration::from_millis(125);
/// The pauses before the keys that have failed are sent again.
const PAUSES_MS: [u64; 3] = [250, 500, 1000];

impl Storage {
    /// Removes those of the files with these `names` below `folder` that exist. One that the store
    /// will not delete keeps no other from being deleted, and is then the error.
    pub async fn delete_in(
        &self,
        folder: &str,
        names: impl IntoIterator<Item = String>,
    ) -> Result<()> {
        let (store, folder_path) = self.resolve(folder)?;
        let path_of = |name| Path::parse(format!("{folder_path}/{name}"));
        let paths: std::result::Result<Vec<_>, _> = names.into_iter().map(path_of).collect();
        let paths = paths.map_err(|error| Error::of_store(folder, error.into()))?;
        let spacing =
            if self.locate(folder)?.bucket.is_some() { BATCH_SPACING } else { Duration::ZERO };
        delete_all(&*store, paths, spacing).await.map_err(|error| Error::of_store(folder, error))
    }
}

async fn delete_all(
    store: &dyn ObjectStore,
    paths: Vec<Path>,
    spacing: Duration,
) -> object_store::Result<()> {
    let mut next_turn = Instant::now();
    let batches: Vec<_> = paths.chunks(BATCH_KEYS).map(<[Path]>::to_vec).collect();
    let deletions = stream::iter(batches).map(|batch| {
        let turn = next_turn.max(Instant::now());
        next_turn = turn + spacing;
        async move {
            if turn > Instant::now() {
                sleep_until(turn).await;
            }
            delete_batch(store, batch).await
        }
    });
    let (mut deletions, mut outcome) = (deletions.buffer_unordered(PARALLEL_BATCHES), Ok(()));
    while let Some(of_batch) = deletions.next().await {
        outcome = outcome.and(of_batch?);
    }
    outcome
}

/// The inner error is that of some keys, and the outer that of all, as when the store is down.
async fn delete_batch(
    store: &dyn ObjectStore,
    mut paths: Vec<Path>,
) -> object_store::Result<object_store::Result<()>> {
    let (keys, mut pauses) = (paths.len(), PAUSES_MS.into_iter());
    loop {
        let sent = stream::iter(paths.clone()).map(Ok).boxed();
        let outcomes: Vec<_> = store.delete_stream(sent).collect().await;
        // The outcomes are in the order of the keys, unless the request has failed after its own retries.
        let is_by_key = outcomes.len() == paths.len() && keys > 1;
        let failed = paths.into_iter().zip(outcomes).filter_map(|(path, outcome)| match outcome {
            Ok(_) | Err(object_store::Error::NotFound { .. }) => None,
            Err(error) => Some((path, error)),
        });
        let (left, mut errors): (Vec<_>, Vec<_>) = failed.unzip();
        let Some(error) = errors.pop() else { return Ok(Ok(())) };
        match pauses.next() {
            Some(pause_ms) if is_by_key => sleep(Duration::from_millis(pause_ms)).await,
            None if is_by_key && left.len() < keys => return Ok(Err(error)),
            _ => return Err(error),
        }
        paths = left;
    }
}
