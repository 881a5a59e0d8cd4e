//! What a batch has fixed, so that the queries which are sent later mean the same.

use std::sync::Arc;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use chrono::{DateTime, Utc};
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef, to_bytes};
use lakepin_cluster::TAG_BYTES;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use super::cursor::is_same_now;
use super::plan::bad;
use super::reading::view_for;
use super::repeats::RepeatedTables;
use super::sides::{Rights, SideOrigin, Sides};
use super::source::Source;
use crate::api::{BatchRequest, ErrorCode, QueryError, Reading, SnapshotChoice, SnapshotId};
use crate::failure::{Failure, Result};
use crate::follow::FollowedTable;
use crate::limits::DEFAULT_STALENESS_MS;
use crate::mount::{Version, View};
use crate::node::Node;

const PURPOSE: &[u8] = b"resume";
const SIDES_PURPOSE: &[u8] = b"sides";

type Signature = [u8; TAG_BYTES];

#[derive(Serialize, Deserialize)]
pub struct Resume {
    pub snapshot_id: Option<i64>,
    /// The first version, which outlasts its snapshot's expiry by the hold.
    root: ObjectRef,
    /// Vouches for the root. All else could be asked for by any request.
    signature: Signature,
    /// A kept name also keeps its index's definition, which the snapshot's id does not.
    pub tag: Option<String>,
    /// The time at which a subquery reads a table that no earlier request has read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub as_of: Option<DateTime<Utc>>,
    /// A digest of the first request's `snapshot`, and its `max_staleness_ms`.
    #[serde(default)]
    asked: Option<(ObjectId, Option<u64>)>,
    reading: Reading,
    searched: ObjectId,
    pub now: DateTime<Utc>,
    /// The versions that its subqueries read, and what vouches for them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    sides: Option<SignedSides>,
    /// The same for those that some queries chose for themselves.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    own_sides: Option<SignedSides>,
    /// The greatest `staleness_ms` of all those versions, and when that was.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub staleness: Option<(u64, DateTime<Utc>)>,
}

type SignedSides = (Vec<SideOrigin>, Signature);

impl Resume {
    pub fn new(
        node: &Node,
        Source { view, tag, .. }: &Source,
        (choice, max_staleness_ms): (Option<SnapshotChoice>, Option<u64>),
        now: DateTime<Utc>,
    ) -> Self {
        let (tag, reading) = (tag.clone(), view.reading().clone());
        let (snapshot_id, root) = (view.snapshot_id(), view.name.root);
        let signature = signature_of(node, root).into();
        let asked = Some((ObjectId::derived(to_bytes(&choice)), max_staleness_ms));
        let as_of = if let Some(SnapshotChoice::AsOf(time)) = choice { Some(time) } else { None };
        Self {
            snapshot_id,
            root,
            signature,
            tag,
            as_of,
            asked,
            reading,
            searched: searched(view),
            now,
            sides: None,
            own_sides: None,
            staleness: None,
        }
    }

    /// The versions that the batch's subqueries have read so far, as [`Sides::origins`] gave them.
    pub fn sides(&self, node: &Node) -> std::result::Result<[&[SideOrigin]; 2], QueryError> {
        let both = [&self.sides, &self.own_sides];
        let is_signed = |(origins, signature): &SignedSides| {
            node.cluster.key().has_tagged(&[SIDES_PURPOSE, &to_bytes(origins)], signature)
        };
        match both.into_iter().flatten().all(is_signed) {
            true => Ok(both.map(|sides| sides.as_ref().map_or(&[][..], |it| &it.0))),
            false => Err(bad("resume", "it is not this cluster's: run the batch again")),
        }
    }

    /// A query's own version that could not be read this time stays, so that it gets no other later.
    pub fn set_sides(&mut self, node: &Node, sides: &Sides) {
        let [shared, own] = sides.origins();
        let own = own.into_iter().chain(self.own_sides.take().into_iter().flat_map(|it| it.0));
        let own = own.unique_by(|it| (it.table.clone(), it.chosen)).collect_vec();
        [self.sides, self.own_sides] = [shared, own].map(|origins| {
            let signature = node.cluster.key().tag(&[SIDES_PURPOSE, &to_bytes(&origins)]).into();
            (!origins.is_empty()).then_some((origins, signature))
        });
    }

    pub fn encode(&self) -> String {
        BASE64_URL_SAFE_NO_PAD.encode(serde_json::to_vec(self).expect("it has no maps"))
    }

    /// That of `request`, whose other fields must not ask for another batch.
    pub fn of(request: &BatchRequest) -> std::result::Result<Option<Self>, QueryError> {
        let Some(text) = &request.resume else { return Ok(None) };
        let json = BASE64_URL_SAFE_NO_PAD.decode(text.trim()).unwrap_or_default();
        let resume: Self = serde_json::from_slice(&json)
            .map_err(|_| bad("resume", "send a response's header `Lakepin-Resume` unchanged"))?;
        match resume.contradicted_by(request) {
            Some(field) => {
                Err(bad(field, "the batch of `resume` began with another: leave it out"))
            }
            None => Ok(Some(resume)),
        }
    }

    fn contradicted_by(&self, request: &BatchRequest) -> Option<&'static str> {
        if !is_same_now(request.now, Some(self.now)) {
            return Some("now");
        }
        let (choice, max_staleness_ms) = self.asked?;
        let is_same_snapshot = match &request.snapshot {
            None => true,
            Some(SnapshotChoice::Exact(id)) => Some(id.0) == self.snapshot_id,
            given => ObjectId::derived(to_bytes(given)) == choice,
        };
        let first_ms = max_staleness_ms.unwrap_or(DEFAULT_STALENESS_MS);
        let is_stricter = request.max_staleness_ms.is_some_and(|ms| ms < first_ms);
        (!is_same_snapshot).then_some("snapshot").or(is_stricter.then_some("max_staleness_ms"))
    }

    /// What the batch reads of its `table`.
    pub async fn take_source(
        &self,
        node: &Node,
        table: &Arc<FollowedTable>,
        rights: &Rights,
        deadline: Instant,
    ) -> std::result::Result<Source, QueryError> {
        let take = async || {
            let source = self.take_as_known(node, table, deadline).await;
            source.map_err(|failure| table.refusal(failure, self.snapshot_id, true))
        };
        match take().await {
            Err(error) if error.code == ErrorCode::BadRequest => {}
            source => return source,
        }
        let mut repeated = RepeatedTables::default();
        repeated.add(&table.name, Some(&self.reading), &Default::default());
        let doubt = repeated.catch_up(node, rights, deadline).await;
        take().await.map_err(|error| doubt.cast_on(error))
    }

    async fn take_as_known(
        &self,
        node: &Node,
        table: &Arc<FollowedTable>,
        deadline: Instant,
    ) -> Result<Source> {
        let is_alike = |version: &Version| {
            (version.snapshot_id(), searched(version)) == (self.snapshot_id, self.searched)
        };
        let by_name = match self.tag.clone().map(SnapshotChoice::Ref) {
            Some(name) => Some(node.take_version(table, Some(&name), deadline).await),
            None => None,
        };
        let version = match by_name {
            Some(Ok(version)) if is_alike(&version) => version,
            // The name may have moved to a snapshot that is not served yet, or may still be the only way.
            Some(Err(failure)) if !failure.is_absence() => {
                let version = self.by_snapshot(node, table, deadline).await;
                version.ok().filter(|version| is_alike(version)).ok_or(failure)?
            }
            _ => self.by_snapshot(node, table, deadline).await?,
        };
        if version.snapshot_id() != self.snapshot_id {
            return Err(bad("resume", "the table got its first snapshot during the batch").into());
        }
        if !is_alike(&version) {
            let cause = "the index was altered during the batch: run it again, or on a kept name";
            return Err(bad("resume", cause).into());
        }
        let view = view_for(Some(&self.reading), &View::written(&version))?;
        Ok(Source::found_before(table, view, self.tag.clone()))
    }

    /// The snapshot's version or, once the table has forgotten the snapshot, the first one.
    async fn by_snapshot(
        &self,
        node: &Node,
        table: &Arc<FollowedTable>,
        deadline: Instant,
    ) -> Result<Arc<Version>> {
        let exact = self.snapshot_id.map(|id| SnapshotChoice::Exact(SnapshotId(id)));
        let is_signed =
            || node.cluster.key().has_tagged(&[PURPOSE, &to_bytes(&self.root)], &self.signature);
        let gone = match node.take_version(table, exact.as_ref(), deadline).await {
            Err(gone) if gone.is_absence() && is_signed() => gone,
            version => return version,
        };
        let late = |_| ErrorCode::DeadlineExceeded.because("the index was not read in time");
        match timeout_at(deadline, table.version(self.root)).await.map_err(late)? {
            Err(Failure::IndexLost(_)) => Err(gone),
            version => version,
        }
    }
}

fn signature_of(node: &Node, root: ObjectRef) -> impl Into<Signature> {
    node.cluster.key().tag(&[PURPOSE, &to_bytes(&root)])
}

/// Stands for the vector and text columns, with their order, metrics and words.
fn searched(version: &Version) -> ObjectId {
    ObjectId::derived(to_bytes(&(&version.root.columns.vectors, &version.root.columns.texts)))
}
