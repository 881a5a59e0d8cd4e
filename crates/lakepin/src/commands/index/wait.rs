//! `--wait`: progress until a definition has a version.

use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use lakepin_version::{Definition, Error, Follower, Index};

const POLL_PERIOD: Duration = Duration::from_millis(250);
/// How long nothing may happen before the user is reminded that an indexer must run.
const HINT_AFTER: Duration = Duration::from_secs(10);
/// How long the store or the catalog may fail before waiting ends.
const CATALOG_PATIENCE: Duration = Duration::from_secs(60);
const HINT: &str = "no indexer has begun yet: is `lakepin indexer` running? On a REST catalog with \
    many namespaces, one that runs already can take minutes to find a new table";
const TEMPLATE: &str = "{spinner} indexing {wide_bar} {human_pos}/{human_len} rows, {eta} left";

pub async fn until_published(follower: &Follower, definition: &Definition) -> anyhow::Result<()> {
    let bar = ProgressBar::new(0)
        .with_style(ProgressStyle::with_template(TEMPLATE)?)
        .with_finish(ProgressFinish::AndClear);
    let mut hint_at = Some(Instant::now() + HINT_AFTER);
    let mut last_load = Instant::now();
    loop {
        tokio::time::sleep(POLL_PERIOD).await;
        match follower.refresh_state().await {
            Err(Error::Lake(error))
                if error.is_transient() && last_load.elapsed() < CATALOG_PATIENCE =>
            {
                continue;
            }
            loaded => loaded?,
        };
        last_load = Instant::now();
        let index = follower.latest();
        let Index { state, store, .. } = &index;
        if index.current().is_some_and(|entry| entry.definition == definition.id) {
            return Ok(());
        }
        ensure!(index.latest().id == definition.id, "the index was altered again meanwhile");
        if let Some(error) = state.error.as_ref().filter(|error| error.definition == definition.id)
        {
            bail!("the indexer cannot build the index, and keeps trying: {}", error.message);
        }
        if let Some([done, rows]) = super::status::progress(store).await {
            bar.set_length(rows);
            bar.set_position(done);
            hint_at = None;
        } else if hint_at.take_if(|at| *at < Instant::now()).is_some() {
            bar.suspend(|| eprintln!("{HINT}"));
        }
        bar.tick();
    }
}
