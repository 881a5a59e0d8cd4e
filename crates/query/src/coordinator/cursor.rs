//! Where the next page of a ranking starts.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use chrono::{DateTime, Utc};
use lakepin_blocks::{from_bytes, to_bytes};
use lakepin_cluster::{ClusterKey, TAG_BYTES};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::sides::SideOrigin;
use super::source::Origin;
use crate::api::{Encoded, ErrorCode, QueryError, SearchRequest};
use crate::limits;
use crate::protocol::{Place, RankedRow};

const PURPOSE: &[u8] = b"cursor 4";
/// Starts each cursor. Those of earlier releases have an earlier prefix, or are signed bytes in bare Base64.
const PREFIX: &str = "4.";
const EARLIER_PREFIXES: [&str; 2] = ["2.", "3."];
const FOREIGN: &str =
    "`cursor` is not a `next_cursor` of this query: send it unchanged, with the same request";

/// All that any node needs to continue a ranking. It is signed, since it names what nodes read and
/// how deep they search.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Cursor {
    /// The index version of the last page.
    pub origin: Origin,
    /// Those of the tables that its subqueries read.
    pub sides: Vec<SideOrigin>,
    /// The last request's `snapshot`, encoded. The next may leave it out, but not ask for another.
    pub snapshot: Vec<u8>,
    pub progress: PagingProgress,
    /// The vector of the first page's prompt or picture.
    pub encoded: Option<Encoded>,
}

/// What the pages so far have returned.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct PagingProgress {
    /// The number of hits.
    pub hits: usize,
    /// The last hit of an exact ranking.
    pub last: Option<Place>,
    /// The [`hit_id`] of each hit of an approximate ranking, ascending. A deeper search may find a row that an
    /// earlier page missed, so no score can tell the place. An exact ranking lists its first
    /// groups here.
    #[serde(with = "gaps")]
    pub seen: Vec<u64>,
    /// The last hit of an exact ranking whose group is in `seen`.
    pub last_listed: Option<Place>,
    /// The ranks that fusion sums, which the first page fixes.
    pub window: Option<usize>,
    /// What `now()` stands for, which the first page fixes too.
    pub now: Option<DateTime<Utc>>,
    /// The `staleness_ms` of the first page, and when that was asked for.
    pub staleness: Option<(u64, DateTime<Utc>)>,
}

impl PagingProgress {
    /// The greatest possible age of a stale answer, on this page.
    pub fn staleness_ms(&self) -> Option<u64> {
        let (first_ms, at) = self.staleness?;
        Some(first_ms + u64::try_from((Utc::now() - at).num_milliseconds()).unwrap_or(0))
    }

    /// The same for answers that are at least so many `ms` old now.
    pub fn with_staleness(self, ms: Option<u64>) -> Self {
        Self { staleness: self.staleness_ms().max(ms).map(|ms| (ms, Utc::now())), ..self }
    }

    pub fn has_seen(&self, id: u64) -> bool {
        self.seen.binary_search(&id).is_ok()
    }

    /// Whether `seen` lists every hit so far.
    pub fn has_seen_all(&self) -> bool {
        self.seen.len() == self.hits
    }

    /// Whether `seen` will list the groups of a further page of an exact ranking, with so many `hits`.
    pub fn will_list(&self, hits: usize) -> bool {
        self.hits.saturating_add(hits) <= limits::HITS
    }

    /// The progress after a further `page` of an exact ranking.
    pub fn passing(&self, page: &[RankedRow]) -> Self {
        let hits = self.hits.saturating_add(page.len());
        let listed = page.iter().filter_map(|row| row.group).filter(|_| self.will_list(page.len()));
        let last = page.last().map(|row| &row.place).or(self.last.as_ref()).cloned();
        let seen = self.seeing(listed);
        let last_listed = if seen.seen.len() == hits { &last } else { &self.last_listed }.clone();
        Self { hits, last, last_listed, ..seen }
    }

    /// The progress after a further page of an approximate ranking.
    pub fn seeing(&self, ids: impl IntoIterator<Item = u64>) -> Self {
        let mut seen = self.seen.clone();
        seen.extend(ids);
        seen.sort_unstable();
        let Self { window, now, staleness, .. } = *self;
        Self { hits: seen.len(), seen, window, now, staleness, ..Self::default() }
    }
}

/// What tells a hit from others in every version of its snapshot: its group, or else its address.
/// The rows of a file get numbers that lie close together, which keeps a cursor short.
pub fn hit_id(group: Option<u64>, file: &str, position: u64) -> u64 {
    group.unwrap_or_else(|| xxh3_64(file.as_bytes()).wrapping_add(position))
}

impl Cursor {
    pub fn encode(&self, key: ClusterKey, table: &str, request: &SearchRequest) -> String {
        let mut bytes = to_bytes(self);
        bytes.extend(key.tag(&[PURPOSE, &ranking(table, request), &bytes]).as_bytes());
        format!("{PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode(bytes))
    }

    pub fn decode(
        text: &str,
        key: ClusterKey,
        table: &str,
        request: &SearchRequest,
    ) -> Result<Self, QueryError> {
        let bytes_of = |text| BASE64_URL_SAFE_NO_PAD.decode(text).unwrap_or_default();
        let earlier = EARLIER_PREFIXES.iter().find_map(|prefix| text.trim().strip_prefix(prefix));
        if bytes_of(earlier.unwrap_or(text.trim())).len() > TAG_BYTES {
            let cause = "the cursor is of an earlier release: start again at the first page";
            return Err(ErrorCode::SnapshotExpired.because(cause));
        }
        let bytes = text.trim().strip_prefix(PREFIX).map(bytes_of).unwrap_or_default();
        (bytes.split_last_chunk::<TAG_BYTES>())
            .filter(|(body, tag)| key.has_tagged(&[PURPOSE, &ranking(table, request), body], tag))
            .and_then(|(body, _)| from_bytes::<Self>(body).ok())
            .filter(|cursor| {
                request.snapshot.is_none() || to_bytes(&request.snapshot) == cursor.snapshot
            })
            .filter(|cursor| is_same_now(request.now, cursor.progress.now))
            .ok_or_else(|| ErrorCode::BadRequest.because(FOREIGN))
    }
}

/// Whether a later request's `now` means what an `earlier` one has fixed.
pub fn is_same_now(now: Option<DateTime<Utc>>, earlier: Option<DateTime<Utc>>) -> bool {
    now.zip(earlier).is_none_or(|(a, b)| a.timestamp_micros() == b.timestamp_micros())
}

/// The parts of the request that decide the ranking.
fn ranking(table: &str, request: &SearchRequest) -> Vec<u8> {
    let SearchRequest { vector, text, filter, distinct_by, order_by, rank, weights, .. } = request;
    let mut bytes = to_bytes(&(table, vector, text, filter, distinct_by, order_by, rank, weights));
    bytes.extend(request.since.iter().flat_map(to_bytes));
    bytes.extend(request.sample.iter().flat_map(|sample| to_bytes(&("sample", sample))));
    bytes.extend(request.clips.iter().flat_map(|clips| to_bytes(&("clips", clips))));
    bytes.extend(request.join.iter().flat_map(|joined| to_bytes(&joined)));
    bytes
}

/// Ascending numbers as the gaps between them, which take fewer bytes.
mod gaps {
    use std::mem::replace;

    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(numbers: &[u64], serializer: S) -> Result<S::Ok, S::Error> {
        let mut last = 0;
        serializer.collect_seq(
            numbers.iter().map(|&number| number.wrapping_sub(replace(&mut last, number))),
        )
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u64>, D::Error> {
        let mut numbers = Vec::<u64>::deserialize(deserializer)?;
        for place in 1..numbers.len() {
            numbers[place] = numbers[place].wrapping_add(numbers[place - 1]);
        }
        Ok(numbers)
    }
}

#[cfg(test)]
mod tests {
    use lakepin_blocks::{ObjectId, ObjectWriter};

    use super::*;
    use crate::api::{SnapshotChoice, SnapshotId};

    fn cursor() -> Cursor {
        Cursor {
            origin: Origin {
                root: ObjectWriter::default().finish(&()).0,
                as_written: true,
                snapshot_id: Some(1),
                tag: None,
                meaning: ObjectId::derived(1),
            },
            sides: Vec::new(),
            snapshot: to_bytes(&Some(SnapshotChoice::Exact(SnapshotId(1)))),
            progress: PagingProgress::default().seeing([u64::MAX, 7, 1 << 40]),
            encoded: Some(Encoded { input: 7, values: vec![0.5], model: "a".into() }),
        }
    }

    #[test]
    fn a_cursor_serves_only_its_own_ranking_snapshot_and_cluster() {
        let request = SearchRequest { filter: Some("a = 1".into()), ..Default::default() };
        let (cursor, key) = (cursor(), ClusterKey::new(Some("ours")));
        let text = cursor.encode(key, "db.t", &request);
        let decode = |request| Cursor::decode(&text, key, "db.t", &request);
        let of_snapshot = |id| {
            let snapshot = Some(SnapshotChoice::Exact(SnapshotId(id)));
            SearchRequest { snapshot, ..request.clone() }
        };

        assert_eq!(decode(SearchRequest { limit: Some(50), ..request.clone() }).unwrap(), cursor);
        assert!(decode(of_snapshot(1)).is_ok() && decode(of_snapshot(2)).is_err());
        assert!(decode(SearchRequest::default()).is_err());
        assert!(Cursor::decode(&text, key, "db.other", &request).is_err());
        assert!(Cursor::decode(&text, ClusterKey::new(None), "db.t", &request).is_err());
        let is_refused = |cut| Cursor::decode(&text[..cut], key, "db.t", &request).is_err();
        assert!((0..text.len()).all(is_refused));
    }

    #[test]
    fn a_cursor_of_an_earlier_release_has_expired() {
        let (key, request, body) =
            (ClusterKey::new(None), SearchRequest::default(), b"another layout");
        let tag = key.tag(&[b"cursor", b"another form of the request", body]);
        let text = BASE64_URL_SAFE_NO_PAD.encode([&body[..], tag.as_bytes()].concat());
        for text in [format!("2.{text}"), format!("3.{text}"), text] {
            let error = Cursor::decode(&text, key, "db.t", &request).unwrap_err();
            assert_eq!(error.code, ErrorCode::SnapshotExpired);
        }
    }

    /// Without a cluster key anyone can sign.
    #[test]
    fn damage_under_a_valid_signature_causes_no_panic() {
        crate::fuzz::fuzz(&to_bytes(&cursor()), |body| from_bytes::<Cursor>(body).is_ok());
    }
}
