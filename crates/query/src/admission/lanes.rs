//! Which lane a query runs in.
//!
//! A piece of work cannot be moved once it has a core. So where the request does not say that it is
//! large, a query is taken to keep a core for as long as its client's last ones of the same shape did.

use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::fast::FixedState;
use quick_cache::sync::Cache;

use super::{ClientId, Lane, SMALL_REQUEST_BYTES};
use crate::api::{Combine, SearchRequest, VectorSearch};

const SHAPES: usize = 16_384;
/// A query is heavy if it keeps one core for longer than this.
const LONGEST_LIGHT_PIECE: Duration = Duration::from_millis(20);
/// No query counts for a longer piece, so a few that find the caches cold do not make their shape heavy.
const LONGEST_LEARNT_PIECE: Duration = LONGEST_LIGHT_PIECE.saturating_mul(4);
const MOST_LIGHT_HITS: u64 = 1000;
const MOST_LIGHT_SEARCHES: usize = 4;
/// The latest query counts for one part in this many.
const SMOOTHING: u32 = 8;

/// A request without its values, and who sent it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct RequestShape(u64);

/// For each shape, how long its recent queries kept one core.
pub struct Lanes(Cache<RequestShape, Duration>);

impl Default for Lanes {
    fn default() -> Self {
        Self(Cache::new(SHAPES))
    }
}

impl Lanes {
    pub fn of(&self, shape: RequestShape, request: &SearchRequest) -> Lane {
        let is_large = request.exact
            || request.facets.is_some()
            || request.has_aggregates()
            || request.limit > Some(MOST_LIGHT_HITS)
            || request.vector.as_ref().is_some_and(is_many_searches)
            || expression_bytes(request) > SMALL_REQUEST_BYTES;
        if request.is_bulk() {
            Lane::Bulk
        } else if is_large || self.0.get(&shape) > Some(LONGEST_LIGHT_PIECE) {
            Lane::Heavy
        } else {
            Lane::Light
        }
    }

    /// A query that did not finish shows only the least that its shape takes.
    pub fn learn(&self, shape: RequestShape, longest_piece: Duration, has_finished: bool) {
        let (known, piece) = (self.0.get(&shape), longest_piece.min(LONGEST_LEARNT_PIECE));
        if has_finished || piece > known.unwrap_or(LONGEST_LIGHT_PIECE) {
            let blend = |known: Duration| (known * (SMOOTHING - 1) + piece) / SMOOTHING;
            self.0.insert(shape, known.map_or(piece, blend));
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
        let outputs = (select, facets, distinct_by, order_by, rank, count, exact);
        Self(FixedState::default().hash_one((client, table, parts, outputs, sizes.map(magnitude))))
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
    fn a_shape_moves_to_the_lane_that_its_own_clients_queries_earn() {
        let lanes = Lanes::default();
        let shape = |client, json| RequestShape::of(ClientId(client), "db.t", &request(json));
        let of = |client, json| lanes.of(shape(client, json), &request(json));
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
