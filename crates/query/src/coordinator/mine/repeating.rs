//! Holds a set that is mined again to its first hits.
//!
//! An approximate ranking changes with the index's segments, although the snapshot is the same. So the
//! set's `reading` gets a digest of its question and of its hits. The same question with that reading
//! then gets the same hits or a refusal, and with `among` it finds them by an exact search.

use std::fmt;

use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::MinedRow;
use crate::api::{AnswerBody, Mining, Note, QueryError, Reading, SearchRequest};
use crate::coordinator::plan::bad;

/// By how much of itself a score may differ on another machine.
const ROUNDING: f64 = 1e-6;
const OTHER_HITS: &str = "the ranking is approximate, and no longer has the hits that it had then, as \
    after a merge of the index's segments. A repeat of the set's Parquet file finds them again, \
    unless the ranking is fused. Leave out `reading` to mine a new set";
const NOT_ITS_HITS: &str =
    "these are not the hits that the `reading` records: was their file edited?";
const NEEDS_READING: &str = "it repeats an approximate vector ranking, so send it with the same \
    request, snapshots and `reading` as gave those hits";

/// The positions of the only rows that may be hits, by file.
pub type Among = HashMap<String, HashSet<u64>>;

/// What a request with an approximate ranking must agree with.
pub struct Repeat {
    /// A digest of the fields that choose its hits, but for its joins.
    fields: u64,
    /// The table and a digest of each of those.
    joins: Vec<(String, u64)>,
    is_fused: bool,
    earlier: Option<Found>,
    among: Option<Among>,
}

/// What a reading notes of a set.
#[derive(Clone, Copy)]
struct Found {
    /// A digest of the request's fields, and of the snapshots and the time that they were read with.
    question: u64,
    hits: u64,
    worst_score: f64,
}

impl Repeat {
    /// Absent if the ranking is exact. With `among`, it turns the request into one for just those hits.
    pub fn of(
        search: &mut SearchRequest,
        mining: &mut Mining,
        limit: usize,
    ) -> Result<Option<Self>, QueryError> {
        let SearchRequest { vector, text, filter, distinct_by, rank, weights, .. } = &*search;
        let asked =
            (vector, text, filter, distinct_by, rank, weights, mining.min_separation, limit);
        let is_approximate = vector.is_some() && !search.exact && !search.has_max_distance();
        let earlier = search.reading.as_ref().and_then(|it| Found::parse(it.note(Note::Hits)?));
        let mut repeat = is_approximate.then(|| Self {
            fields: digest(&asked)
                ^ search.since.as_ref().map_or(0, |it| digest(&it.key))
                ^ search.since.as_ref().and_then(|it| it.now).map_or(0, |it| digest(&it))
                ^ mining.per.iter().next().map_or(0, |per| digest(&per)),
            joins: search.join.iter().map(|it| (it.1.table.clone(), digest(&it))).collect(),
            is_fused: rank.is_some(),
            earlier,
            among: None,
        });
        let Some(among) = mining.among.take() else { return Ok(repeat) };
        let (Some(own @ Self { is_fused: false, .. }), Some(earlier), Some(vector)) =
            (&mut repeat, earlier, &mut search.vector)
        else {
            return Err(bad("among", NEEDS_READING));
        };
        let of_file = |(file, positions): (_, Vec<_>)| (file, positions.into_iter().collect());
        own.among = Some(among.into_iter().map(of_file).collect());
        vector.max_distance = Some(earlier.worst_score + earlier.worst_score.abs() * ROUNDING);
        // The earlier hits met these three, and no others will pass `check`.
        (search.distinct_by, mining.min_separation, mining.per) = Default::default();
        Ok(repeat)
    }

    pub fn among(&self) -> Option<&Among> {
        self.among.as_ref()
    }

    /// What the same question found before, where an answer says this `about` itself. A join that was added since
    /// changes no hit: it keeps every row, and the same filter cannot name it. Its table may have been read before.
    fn earlier(&self, about: &AnswerBody) -> Option<Found> {
        let mut questions = self.joins.iter().powerset().flat_map(|added| {
            let new_tables = added.iter().map(|(table, _)| table.as_str()).powerset();
            new_tables.map(|new_tables| self.question(about, &added, &new_tables)).collect_vec()
        });
        self.earlier.filter(|earlier| questions.contains(&earlier.question))
    }

    /// A digest of the question without some `joins`, and without the snapshots of some `tables`.
    fn question(&self, about: &AnswerBody, joins: &[&(String, u64)], tables: &[&str]) -> u64 {
        let others = self.joins.iter().filter(|joined| !joins.contains(joined));
        let fields = others.fold(self.fields, |all, (_, digest)| all ^ digest);
        let is_read = |table: &str| !tables.iter().any(|it| it.eq_ignore_ascii_case(table));
        let sides = about.side_snapshots.iter().filter(|(table, _)| is_read(table));
        let sides = sides.map(|(_, snapshot)| Some(snapshot.as_ref()?.id));
        let sides: Vec<_> = sides.chain(about.since.as_ref().map(|it| Some(it.id))).collect();
        digest(&(fields, about.snapshot.as_ref().map(|it| it.id), sides, about.now))
    }

    /// Refuses `among` for another question than the earlier one, before any long work.
    pub fn check_question(&self, about: &AnswerBody) -> Result<(), QueryError> {
        match (&self.among, self.earlier(about)) {
            (Some(_), None) => Err(bad("among", NEEDS_READING)),
            _ => Ok(()),
        }
    }

    /// The reading of `about` with a note of these `hits`, unless the same question had others.
    pub fn check(&self, about: AnswerBody, hits: &[MinedRow]) -> Result<Reading, QueryError> {
        let mut found =
            Found { question: self.question(&about, &[], &[]), hits: 0, worst_score: 0.0 };
        for MinedRow { address, score, .. } in hits {
            // Only fused scores depend on the other hits, and only they are the same to the last bit.
            let fused = score.filter(|_| self.is_fused).map_or(0, f64::to_bits);
            let place = xxh3_64_with_seed(address.file.as_bytes(), address.position);
            found.hits = found.hits.wrapping_add(xxh3_64_with_seed(&fused.to_le_bytes(), place));
            found.worst_score = score.unwrap_or_default();
        }
        match self.earlier(&about) {
            Some(earlier) if earlier.hits != found.hits => Err(match self.among {
                Some(_) => bad("among", NOT_ITS_HITS),
                None => bad("reading", OTHER_HITS),
            }),
            earlier => {
                Ok(about.reading.unwrap_or_default().with_note(Note::Hits, earlier.or(Some(found))))
            }
        }
    }
}

impl Found {
    fn parse(note: &str) -> Option<Self> {
        let mut parts = note.split(' ');
        let mut digest = || u64::from_str_radix(parts.next()?, 16).ok();
        let (question, hits) = (digest()?, digest()?);
        let worst_score = parts.next()?.parse().ok().filter(|score: &f64| score.is_finite())?;
        Some(Self { question, hits, worst_score })
    }
}

impl fmt::Display for Found {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x} {:016x} {}", self.question, self.hits, self.worst_score)
    }
}

/// Files keep it for years, so it is made of the request's public form.
fn digest(parts: &impl serde::Serialize) -> u64 {
    xxh3_64(&serde_json::to_vec(parts).expect("a request is JSON"))
}
