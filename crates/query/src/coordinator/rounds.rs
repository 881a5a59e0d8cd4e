//! Finds the first rows of an exact ranking without asking most segments.
//!
//! The directory bounds the best sort key in each segment, and the segment's row map its lowest
//! address. Segments are asked in the order of those bounds, in rounds that grow. After each round,
//! those that cannot beat the last row found so far are dropped.

use std::cmp::Ordering;
use std::sync::Arc;

use lakepin_segment::filter::Extent;
use lakepin_segment::{Address, RowSet};

use super::directory::{DirectoryLookup, FEW_SEGMENTS};
use super::dispatch::Dispatch;
use crate::failure::{Failure, Result};
use crate::mount::{LowestAddresses, PartKind};
use crate::protocol::{Call, Matching, Order, Place, RankedRow, SegmentTask, SortKey, Window};

/// Each round asks this many times the segments of the one before.
const GROWTH: usize = 8;

/// A segment, with a key that none of its rows comes before. Without one, it must be asked.
type BoundedSegment = (u32, Option<SortKey>);

/// Ranks in the segments, a few at a time.
#[derive(Clone, Copy)]
pub struct SegmentRounds<'a> {
    pub dispatch: &'a Dispatch<'a>,
    pub directory: DirectoryLookup<'a>,
}

impl SegmentRounds<'_> {
    /// The `matching` rows of `segments` in a `window` of the ranking by `order`.
    pub async fn first_in_rounds(
        self,
        session: u64,
        segments: RowSet,
        matching: &Matching,
        order: &Order,
        window: &Window,
    ) -> Result<Vec<RankedRow>> {
        if segments.is_empty() {
            return Ok(Vec::new());
        }
        let ask = async |segments: RowSet, if_warm, ranked: &mut Vec<RankedRow>| {
            let task = SegmentTask::First { order: order.clone(), window: window.clone(), if_warm };
            let found =
                self.dispatch.ask::<Vec<_>>(session, &segments, matching.clone(), task).await?;
            ranked.extend(found.into_iter().flat_map(|(_, rows)| rows));
            order.keep_first(ranked, window.depth);
            Result::Ok(())
        };
        let mut ranked = Vec::new();
        let segments = match segments.len() {
            // The directory would have to read blocks, and could spare only a few segments.
            ..=FEW_SEGMENTS if matching.filter.is_none() && matching.among.is_none() => segments,
            _ => self.directory.segments_matching(matching).await?.and(&segments),
        };
        // Nothing bounds the hashes of a segment.
        if segments.len() <= FEW_SEGMENTS || matches!(order, Order::Sample { .. }) {
            return ask(segments, false, &mut ranked).await.map(|()| ranked);
        }
        let (mut waiting, lowest) = tokio::try_join!(
            self.bounds(&segments, matching, order, window.after.as_ref()),
            self.lowest_addresses(),
        )?;
        waiting.sort_unstable_by(|(a, a_key), (b, b_key)| {
            compare(order, a_key.as_ref(), b_key.as_ref())
                .then_with(|| lowest.rank(*a).cmp(&lowest.rank(*b)))
        });
        let mut size = 1;
        while !waiting.is_empty() {
            // After a round that had to read the store, each further one would likely cost a wave.
            size = if size > 1 && self.dispatch.has_read_store() {
                waiting.len()
            } else {
                size * GROWTH
            };
            let unbounded = waiting.partition_point(|(_, key)| key.is_none());
            let segments_of = |bounds: &[BoundedSegment]| bounds.iter().map(|it| it.0).collect();
            let count = waiting.len().min(unbounded + size);
            // The first rows by BM25 seldom rule out enough segments to be worth a wave.
            let if_warm = matches!(order, Order::Bm25(_))
                && count < waiting.len()
                && !self.dispatch.rules.may_skip;
            match ask(segments_of(&waiting[..count]), if_warm, &mut ranked).await {
                Err(Failure::NotWarm) => {
                    return ask(segments_of(&waiting), false, &mut ranked).await.map(|()| ranked);
                }
                asked => asked?,
            }
            waiting.drain(..count);
            if let Some(RankedRow { place: cut, .. }) = ranked.get(window.depth.saturating_sub(1)) {
                waiting.truncate(waiting.partition_point(|(segment, key)| {
                    let by_address = || lowest.of(*segment).cmp(&Some(&cut.address));
                    compare(order, key.as_ref(), Some(&cut.key)).then_with(by_address).is_le()
                }));
            }
        }
        Ok(ranked)
    }

    /// The bounds of those of `segments` that may have a row beyond `after`.
    async fn bounds(
        self,
        segments: &RowSet,
        matching: &Matching,
        order: &Order,
        after: Option<&Place>,
    ) -> Result<Vec<BoundedSegment>> {
        let directory = &self.dispatch.version.directory;
        Ok(match (order, &matching.text) {
            (Order::Bm25(statistics), Some(text)) => {
                let search = |reads: &_| directory.best_scores(reads, text, statistics, segments);
                let mut scores =
                    self.directory.consult(false, search).await?.unwrap_or_default().into_iter();
                let mut next_key = || scores.next().filter(|it| it.is_finite()).map(SortKey::Score);
                segments.iter().map(|segment| (segment, next_key())).collect()
            }
            (&Order::Column { field, descending }, _) => {
                let bound = |segment| {
                    let Some(extent) = directory.extent(field, segment) else {
                        return Some((segment, None));
                    };
                    let (first, last) = first_and_last(extent, descending);
                    let is_passed =
                        after.is_some_and(|at| order.compare_keys(&last, &at.key).is_lt());
                    (!is_passed).then_some((segment, Some(first)))
                };
                segments.iter().filter_map(bound).collect()
            }
            _ => segments.iter().map(|segment| (segment, Some(SortKey::None))).collect(),
        })
    }

    /// The lowest address in each segment, as far as the segments' owners can be reached. Only those
    /// whose row maps are new to this node are asked, and they answer from their headers. One that stalls
    /// may have no row for the query, so this takes only half of its time.
    async fn lowest_addresses(self) -> Result<Arc<LowestAddresses>> {
        let version = self.dispatch.version;
        let ask = async |segments: Vec<u32>| {
            let call = |segments: &[u32], may_decline| Call::LowestAddresses {
                version: version.name.clone(),
                segments: segments.to_vec(),
                may_decline,
            };
            let routes = version.placement(PartKind::Segment);
            let replies = self.dispatch.gather_until::<Vec<Option<Address>>>(
                self.dispatch.half_time(),
                "addresses",
                &*routes,
                &segments,
                call,
            );
            Ok(replies
                .await?
                .into_iter()
                .flat_map(|(asked, it)| asked.into_iter().zip(it))
                .collect())
        };
        match version.lowest_addresses(ask).await {
            Err(failure) if !failure.is_overload() => version.known_lowest_addresses().await,
            found => found,
        }
    }
}

/// An unknown key comes first.
fn compare(order: &Order, one: Option<&SortKey>, other: Option<&SortKey>) -> Ordering {
    match (one, other) {
        (Some(one), Some(other)) => order.compare_keys(one, other),
        _ => one.is_some().cmp(&other.is_some()),
    }
}

/// The keys between which a segment's rows lie, with nulls last.
fn first_and_last(extent: &Extent, descending: bool) -> (SortKey, SortKey) {
    let Some((least, greatest)) = extent.keys.clone() else {
        return (SortKey::None, SortKey::None);
    };
    let (first, last) = if descending { (greatest, least) } else { (least, greatest) };
    (SortKey::Value(first), if extent.has_nulls { SortKey::None } else { SortKey::Value(last) })
}
