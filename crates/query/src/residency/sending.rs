//! Gives peers what the disk has, in the time that queries leave.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{Cache, ObjectId};
use lakepin_cluster::{LifeStage, NodeCache};
use lakepin_serving::residency::Urgency;

use super::spare_time::SpareTime;
use crate::api::ErrorCode;
use crate::calls::reply_of_size;
use crate::failure::Result;
use crate::mount::COPY_CHUNK_BYTES;

/// What can wait is sent in pieces of about this size, so that no query waits long behind one.
pub const PIECE_BYTES: u64 = 1 << 20;

/// How a node stands towards its own queries.
#[derive(Clone, Copy)]
pub struct SenderState {
    /// Whether any are being answered from its copies.
    pub is_relied_on: bool,
    /// Whether they wait for its cores.
    pub is_busy: bool,
    pub stage: LifeStage,
}

pub struct Sender {
    pub(super) cache: Arc<NodeCache>,
    pub(super) spare_time: Arc<SpareTime>,
}

impl Sender {
    /// The reply to a peer's `Call::Chunk`.
    pub async fn chunk(
        &self,
        (object, range): (ObjectId, Range<u64>),
        urgency: Urgency,
        state: SenderState,
    ) -> Result<Bytes> {
        let bytes = match range.end.checked_sub(range.start) {
            Some(len @ 1..=COPY_CHUNK_BYTES) if self.cache.holds(object, range.clone()) => {
                self.turn(len, urgency, state).await?;
                self.cache.read_stored(vec![(object, range)]).await.pop().flatten()
            }
            _ => None,
        };
        Ok(reply_of_size(&bytes, bytes.as_ref().map_or(0, Bytes::len)))
    }

    /// The reply to a peer's `Call::Pages`.
    pub async fn pages(
        &self,
        pages: &[ObjectId],
        urgency: Urgency,
        state: SenderState,
    ) -> Result<Bytes> {
        let whole = |page: &ObjectId| {
            let len = self.cache.disk_bytes_of(*page);
            let is_whole = (1..=COPY_CHUNK_BYTES).contains(&len) && self.cache.holds(*page, 0..len);
            is_whole.then_some((*page, 0..len))
        };
        let mut bytes = 0;
        let first = pages.iter().map(whole).take_while_inclusive(|page| {
            bytes += page.as_ref().map_or(0, |(_, range)| range.end);
            bytes < PIECE_BYTES
        });
        let first = first.collect_vec();
        let mut read = Vec::new().into_iter();
        if bytes > 0 {
            self.turn(bytes, urgency, state).await?;
            let wave = first.iter().flatten().cloned().collect();
            read = self.cache.read_stored(wave).await.into_iter();
        }
        let pages = first.into_iter().map(|page| page.and_then(|_| read.next()?)).collect_vec();
        Ok(reply_of_size(&pages, bytes as usize))
    }

    /// While all nodes start, a busy one sends nothing, since further copies can wait. One that
    /// leaves has little time.
    async fn turn(&self, bytes: u64, urgency: Urgency, state: SenderState) -> Result<()> {
        let SenderState { is_relied_on, is_busy, stage } = state;
        let is_joining = stage == LifeStage::Joining;
        let urgency = if stage == LifeStage::Leaving { Urgency::Awaited } else { urgency };
        let is_paced = is_relied_on && (is_busy || urgency.yields());
        if is_paced && (is_busy && is_joining || !self.spare_time.try_turn(bytes, urgency).await) {
            return Err(ErrorCode::Overloaded
                .because("the node is too busy to send copies")
                .into());
        }
        Ok(())
    }
}
