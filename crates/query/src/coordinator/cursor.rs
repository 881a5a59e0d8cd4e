//! Where the next page of a ranking starts.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use lakepin_blocks::{ObjectRef, from_bytes, to_bytes};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::api::{ErrorCode, QueryError, SearchRequest};
use crate::protocol::Place;

/// All that any node needs to continue a ranking.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Cursor {
    /// The index version of the first page.
    pub root: ObjectRef,
    /// Whether the first page used its snapshot's own schema.
    pub as_written: bool,
    pub progress: Progress,
}

/// What the pages so far have returned.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// The number of hits.
    pub hits: usize,
    /// The last hit of an exact ranking.
    pub last: Option<Place>,
    /// Each row or group of an approximate ranking, ascending. A deeper search may find a row that an
    /// earlier page missed, so no score can mark the place.
    #[serde(with = "gaps")]
    pub seen: Vec<u64>,
    /// The ranks that fusion sums, which the first page fixes.
    pub window: Option<usize>,
}

impl Progress {
    pub fn has_seen(&self, id: u64) -> bool {
        self.seen.binary_search(&id).is_ok()
    }

    /// The progress after a further page of an approximate ranking.
    pub fn seeing(&self, ids: impl IntoIterator<Item = u64>) -> Self {
        let mut seen = self.seen.clone();
        seen.extend(ids);
        seen.sort_unstable();
        Self { hits: seen.len(), last: None, seen, window: self.window }
    }
}

impl Cursor {
    pub fn encode(&self, table: &str, request: &SearchRequest) -> String {
        let mut bytes = to_bytes(self);
        bytes.extend(checksum(&bytes, table, request));
        BASE64_URL_SAFE_NO_PAD.encode(bytes)
    }

    pub fn decode(text: &str, table: &str, request: &SearchRequest) -> Result<Self, QueryError> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text.trim()).unwrap_or_default();
        let body =
            bytes.split_last_chunk().filter(|(body, sum)| **sum == checksum(body, table, request));
        body.and_then(|(body, _)| from_bytes(body).ok()).ok_or_else(|| {
            ErrorCode::BadRequest.because("`cursor` is not a `next_cursor` of this query: send it unchanged, with the same request")
        })
    }
}

/// Ties a cursor to the parts of the request that decide the ranking.
fn checksum(body: &[u8], table: &str, request: &SearchRequest) -> [u8; 8] {
    let SearchRequest { vector, text, filter, distinct_by, order_by, rank, .. } = request;
    let ranking = to_bytes(&(table, vector, text, filter, distinct_by, order_by, rank));
    xxh3_64_with_seed(body, xxh3_64(&ranking)).to_le_bytes()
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
    use lakepin_blocks::ObjectWriter;

    use super::*;

    #[test]
    fn a_cursor_serves_only_its_own_ranking() {
        let request = SearchRequest { filter: Some("a = 1".into()), ..Default::default() };
        let progress = Progress::default().seeing([u64::MAX, 7, 1 << 40]);
        let cursor =
            Cursor { root: ObjectWriter::default().finish(&()).0, as_written: true, progress };
        let text = cursor.encode("db.t", &request);

        let longer_page = SearchRequest { limit: Some(50), ..request.clone() };
        assert_eq!(Cursor::decode(&text, "db.t", &longer_page).unwrap(), cursor);
        assert!(Cursor::decode(&text, "db.other", &request).is_err());
        assert!(Cursor::decode(&text, "db.t", &SearchRequest::default()).is_err());
        assert!((0..text.len()).all(|cut| Cursor::decode(&text[..cut], "db.t", &request).is_err()));
    }
}
