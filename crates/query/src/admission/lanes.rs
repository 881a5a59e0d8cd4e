//! Which lane a query runs in.
//!
//! A piece of work cannot be moved once it has a core. So where the request does not say that it is
//! large, a query is taken to keep a core for as long as its client's last ones of the same shape did.
//! A new shape is judged by the client's last new ones. A query for which that was wrong starts again in the heavy lane.

use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::fast::FixedState;
use quick_cache::sync::Cache;

use super::{ClientId, Lane, SMALL_REQUEST_BYTES};
use crate::api::{Combine, SearchRequest, VectorSearch};

const SHAPES: usize = 16_384;
/// A query is heavy if it keeps one core for longer than this.
pub const LONGEST_LIGHT_PIECE: Duration = Duration::from_millis(20);
/// No query counts for a longer piece, so a few that find the caches cold do not make their shape heavy.
const LONGEST_LEARNT_PIECE: Duration = LONGEST_LIGHT_PIECE.saturating_mul(4);
const MOST_LIGHT_HITS: u64 = 1000;
const MOST_LIGHT_SEARCHES: usize = 4;
/// The latest query counts for one part in this many.
const SMOOTHING: u32 = 8;

/// A request without its values, and who sent it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct RequestShape {
    client: ClientId,
    digest: u64,
}

/// How long recent queries kept one core.
pub struct Lanes {
    by_shape: Cache<RequestShape, Duration>,
    /// Those that were the first of their shapes.
    new_by_client: Cache<ClientId, Duration>,
    /// How long the last of each shape ran, if it was answered.
    durations: Cache<RequestShape, Duration>,
}

impl Default for Lanes {
    fn default() -> Self {
        Self {
            by_shape: Cache::new(SHAPES),
            new_by_client: Cache::new(SHAPES),
            durations: Cache::new(SHAPES),
        }
    }
}

impl Lanes {
    pub fn of(&self, shape: RequestShape, request: &SearchRequest, has_outgrown: bool) -> Lane {
        let is_large = has_outgrown
            || request.exact
            || request.facets.is_some()
            || request.since.is_some()
            || !request.join.is_empty()
            || request.has_aggregates()
            || request.limit > Some(MOST_LIGHT_HITS)
            || request.vector.as_ref().is_some_and(is_many_searches)
            || request.has_clips_by_example()
            || expression_bytes(request) > SMALL_REQUEST_BYTES;
        if request.is_bulk() {
            Lane::Bulk
        } else if is_large || self.has_proved_heavy(shape) {
            Lane::Heavy
        } else {
            Lane::Light
        }
    }

    /// Whether earlier queries speak against the light lane. First ones often find the caches cold, and may take longer.
    pub fn has_proved_heavy(&self, shape: RequestShape) -> bool {
        match self.by_shape.get(&shape) {
            Some(piece) => piece > LONGEST_LIGHT_PIECE,
            None => self.new_by_client.get(&shape.client) > Some(2 * LONGEST_LIGHT_PIECE),
        }
    }

    pub fn duration_of(&self, shape: RequestShape) -> Option<Duration> {
        self.durations.get(&shape)
    }

    pub fn note_duration(&self, shape: RequestShape, duration: Option<Duration>) {
        match duration {
            Some(duration) => self.durations.insert(shape, duration),
            None => drop(self.durations.remove(&shape)),
        }
    }

    /// A query that did not finish shows only the least that its shape takes.
    pub fn learn(&self, shape: RequestShape, longest_piece: Duration, has_finished: bool) {
        let (known, piece) = (self.by_shape.get(&shape), longest_piece.min(LONGEST_LEARNT_PIECE));
        if has_finished || piece > known.unwrap_or(LONGEST_LIGHT_PIECE) {
            let blend = |known: Duration| (known * (SMOOTHING - 1) + piece) / SMOOTHING;
            self.by_shape.insert(shape, known.map_or(piece, blend));
            if known.is_none() {
                let earlier = self.new_by_client.get(&shape.client).unwrap_or_default();
                self.new_by_client.insert(shape.client, blend(earlier));
            }
        }
    }
}

impl RequestShape {
    pub fn of(client: ClientId, table: &str, request: &SearchRequest) -> Self {
        let SearchRequest { select, facets, distinct_by, order_by, rank, count, exact, .. } =
            request;
        let magnitude = |size: u64| size.checked_ilog2().map(|bits| bits / 2);
        let sizes = [request.limit.unwrap_or(0), expression_bytes(request) as u64 / 256];
        let parts = (request.vector.is_some(), request.text.is_some(), request.filter.is_some());
        let order = (order_by, request.sample.is_some(), request.clips.is_some());
        let outputs = (select, facets, distinct_by, order, rank, count, exact);
        let digest = FixedState::default().hash_one((table, parts, outputs, sizes.map(magnitude)));
        Self { client, digest }
    }
}

fn is_many_searches(vector: &VectorSearch) -> bool {
    vector.combine == Some(Combine::Nearest) && vector.like.len() > MOST_LIGHT_SEARCHES
}

/// The parts of a request that have to be parsed.
pub fn expressions(request: &SearchRequest) -> impl Iterator<Item = &str> {
    let words = request.text.iter().map(|text| &text.query);
    let values = request.facets.iter().flatten().chain(&request.group_by);
    request.conditions().chain(words.chain(values).map(String::as_str))
}

pub fn expression_bytes(request: &SearchRequest) -> usize {
    expressions(request).map(str::len).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn request(json: &str) -> SearchRequest {
        serde_json::from_str(json).unwrap()
    }

    #[test]
    fn a_new_shape_is_judged_by_its_clients_last_new_ones() {
        let (lanes, new) =
            (Lanes::default(), |digest| RequestShape { client: ClientId(1), digest });
        (0..2).for_each(|digest| lanes.learn(new(digest), Duration::from_secs(1), false));
        assert!(!lanes.has_proved_heavy(new(100)));
        (2..6).for_each(|digest| lanes.learn(new(digest), Duration::from_secs(1), false));
        assert!(lanes.has_proved_heavy(new(100)));
        assert!(!lanes.has_proved_heavy(RequestShape { client: ClientId(2), ..new(100) }));
        lanes.learn(new(6), Duration::ZERO, true);
        assert!(!lanes.has_proved_heavy(new(100)));
    }

    #[test]
    fn a_shape_moves_to_the_lane_that_its_own_clients_queries_earn() {
        let lanes = Lanes::default();
        let shape = |client, json| RequestShape::of(ClientId(client), "db.t", &request(json));
        let of = |client, json| lanes.of(shape(client, json), &request(json), false);
        let (narrow, wide) = (r#"{"filter": "a = 1"}"#, r#"{"select": ["*"]}"#);
        assert_eq!([of(1, narrow), of(1, wide)], [Lane::Light; 2]);

        lanes.learn(shape(1, narrow), Duration::from_millis(2), true);
        lanes.learn(shape(1, narrow), Duration::from_secs(5), true);
        lanes.learn(shape(1, wide), Duration::from_millis(400), false);
        lanes.learn(shape(1, wide), Duration::ZERO, false);
        assert_eq!(of(1, r#"{"filter": "a = 22"}"#), Lane::Light);
        assert_eq!([of(1, wide), of(2, wide)], [Lane::Heavy, Lane::Light]);
        assert_eq!(of(1, r#"{"facets": ["b"]}"#), Lane::Heavy);
        assert_eq!(of(1, r#"{"priority": "bulk"}"#), Lane::Bulk);
    }
}
