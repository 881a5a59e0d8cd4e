//! Tells the indexers of the index files that this node found lost or corrupt.

use futures::{StreamExt, stream};
use lakepin_version::report_damage;
use tokio::time::Instant;

use crate::follow::observer::Observer;
use crate::mount::Objects;

const PARALLEL_REPORTS: usize = 32;

/// A drop removes files too, and a report would then stay in its folder for ever. So each waits
/// for a later read of the catalog, which shows that the index lives.
pub(super) async fn report(observer: &Observer, objects: &Objects) {
    let (store, damaged) = (objects.store(), &objects.damaged);
    loop {
        _ = damaged.subscribe().wait_for(|damaged| !damaged.is_empty()).await;
        let (objects, found_at) = (damaged.send_replace(Default::default()), Instant::now());
        _ = observer.state.subscribe().wait_for(|state| state.observation.read_at > found_at).await;
        let state = observer.index().state;
        let report = async |object| {
            if let Err(error) = report_damage(store, &state, object).await {
                tracing::warn!(%object, %error, "cannot report a damaged index file");
            }
        };
        stream::iter(objects).for_each_concurrent(PARALLEL_REPORTS, report).await;
    }
}
