//! How a reader tells the indexers that an object is damaged, that it needs a version, or that it knows a later
//! generation than theirs.

use bytes::Bytes;
use lakepin_blocks::{ObjectId, ObjectRef};

use crate::error::Result;
use crate::storage::state_file::{StateContents, file_in};
use crate::storage::store::{BELL, IndexStore};
use crate::stored::encoding::{WORK_FORMAT, json};
use crate::stored::state::IndexState;

/// A report is an empty file in the indexers' folder, named for the object and with this extension.
pub const DAMAGE_EXTENSION: &str = "damaged";

/// Likewise, a request for a version is named for its snapshot.
pub const WANTED_EXTENSION: &str = "wanted";

/// Follows the snapshot's id in the name of a request for a pin, which holds the root that is being read.
const REQUEST_SUFFIX: &str = ".read.wanted";

/// Follows a generation that the state is to pass.
const GENERATION_SUFFIX: &str = ".passed.wanted";

/// Asks the indexers of `state` to build the version of a skipped snapshot before all others.
pub async fn request_version(
    store: &IndexStore,
    state: &IndexState,
    snapshot_id: i64,
) -> Result<()> {
    report(store, state, &format!("{snapshot_id}.{WANTED_EXTENSION}"), Bytes::new()).await
}

/// Asks them to check `object`, and to build what it held again if it is indeed damaged.
pub async fn report_damage(store: &IndexStore, state: &IndexState, object: ObjectId) -> Result<()> {
    report(store, state, &format!("{object}.{DAMAGE_EXTENSION}"), Bytes::new()).await
}

/// Query nodes are upgraded first, so a report goes to the folder of the format that `state` has. It goes to
/// today's in any case, since a node that hears of versions from its peers may have an old `state`.
async fn report(store: &IndexStore, state: &IndexState, name: &str, body: Bytes) -> Result<()> {
    for format in state.earlier_format.into_iter().chain([WORK_FORMAT]) {
        let location = format!("{}/{name}", store.work_location_of(format));
        store.storage().put_shared(&location, body.clone()).await?;
    }
    Ok(())
}

/// Asks the planner to keep a snapshot's files, and its version `root`, for at least a hold.
pub async fn request_pin(
    store: &IndexStore,
    state: &IndexState,
    snapshot_id: i64,
    root: ObjectRef,
) -> Result<()> {
    report(store, state, &format!("{snapshot_id}{REQUEST_SUFFIX}"), json(&root).into()).await?;
    report(store, state, BELL, Bytes::new()).await
}

/// What a query node that hears none of its peers says through the store, and what they say back.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Hail {
    /// Do other nodes still serve together?
    Question,
    /// They do.
    Answer,
}

impl Hail {
    /// The last one, which its length tells.
    pub async fn read(store: &IndexStore) -> Result<Option<Self>> {
        let size = store.storage().size(&Self::location(store)).await?;
        Ok(size.map(|size| if size == 0 { Self::Question } else { Self::Answer }))
    }

    /// Replaces the last one.
    pub async fn write(self, store: &IndexStore) -> Result<()> {
        let body = Bytes::from_static(if self == Self::Answer { b"1" } else { b"" });
        Ok(store.storage().put(&Self::location(store), body).await?)
    }

    /// Query nodes may write only names that end so.
    fn location(store: &IndexStore) -> String {
        format!("{}/peers.{WANTED_EXTENSION}", store.work_location())
    }
}

/// The snapshot that a file of the indexers' folder asks a pin for, if it does.
pub(crate) fn requested_in(name: &str) -> Option<i64> {
    name.strip_suffix(REQUEST_SUFFIX)?.parse().ok()
}

/// Asks the planner to pass the `known` generation, if the stored state has a lower one.
///
/// Readers drop such a state. After a restore, a planner's clock takes it past the generations that were lost,
/// unless an earlier clock was ahead. Then only the readers know how far it has to go.
pub async fn request_generation(store: &IndexStore, known: u64) -> Result<()> {
    let (stored, _) = StateContents::read(store.storage(), &file_in(store.location())).await?;
    if stored.state.is_some_and(|it| it.generation < known && it.earlier_format.is_none()) {
        let request = format!("{}/{known}{GENERATION_SUFFIX}", store.work_location());
        store.storage().put_shared(&request, Bytes::new()).await?;
        store.ring().await?;
    }
    Ok(())
}

/// The generation that a file of the indexers' folder asks the state to pass, if it does. It leaves room for more.
pub(crate) fn generation_in(name: &str) -> Option<u64> {
    name.strip_suffix(GENERATION_SUFFIX)?.parse::<i64>().ok()?.try_into().ok()
}
