//! Compares matching and ranking with a scan.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{Int32Array, LargeStringArray, StringArray, StringViewArray};
use bytes::Bytes;
use fastrand::Rng;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectWriter, Reads, Result, UnboundedCache, all, run_in_memory};

use super::*;
use crate::{Mask, Numbering, RowSet};

/// A segment's text part, beside what it was built from.
struct Fixture {
    object: ObjectId,
    bytes: Bytes,
    part: TextPart,
    mask: Option<Mask>,
    /// By row number.
    texts: Vec<Option<String>>,
}

impl Fixture {
    fn new(texts: Vec<Option<String>>, numbering: &Numbering, analyzer: Analyzer) -> Self {
        let mut builder = TextBuilder::new(analyzer);
        for (index, batch) in texts.chunks(700).enumerate() {
            let batch = batch.iter().map(Option::as_deref);
            match index % 3 {
                0 => builder.push(&StringArray::from_iter(batch)),
                1 => builder.push(&LargeStringArray::from_iter(batch)),
                _ => builder.push(&StringViewArray::from_iter(batch)),
            }
            .unwrap();
        }
        let mut out = ObjectWriter::default();
        let part = builder.finish(numbering, &mut out);
        let (object, bytes) = out.finish(&());
        let texts = numbering.arrival_of.iter().map(|&at| texts[at as usize].clone()).collect();
        Self { object: object.id, bytes, part, mask: None, texts }
    }

    fn plain(texts: impl IntoIterator<Item = &'static str>, analyzer: Analyzer) -> Self {
        let texts = texts.into_iter().map(|text| Some(text.to_owned())).collect_vec();
        let numbering = Numbering::by_arrival(texts.len() as u32);
        Self::new(texts, &numbering, analyzer)
    }

    fn random(rng: &mut Rng, vocabulary: u32) -> Self {
        let rows = rng.choice([0, 1, 70, 600, 2_500]).unwrap();
        let lengths = rng.choice([0..5, 3..4, 2..20, 25..45, 1..300]).unwrap();
        let (null_share, repeat_share) = (rng.choice([0.0, 0.2]).unwrap(), rng.f64().powi(2));
        let mut text = String::new();
        let mut next_text = |_| {
            if rng.f64() >= repeat_share {
                text = (0..rng.u32(lengths.clone())).map(|_| word(rng, vocabulary)).join(" ");
            }
            (rng.f64() >= null_share).then(|| text.clone())
        };
        let texts = (0..rows).map(&mut next_text).collect();
        let mut arrival_of = (0..rows).collect_vec();
        if rng.bool() {
            rng.shuffle(&mut arrival_of);
        }
        let fixture = Self::new(texts, &Numbering::new(arrival_of), Analyzer::default());
        let dead_share = rng.choice([0.0, 0.02, 0.4, 1.0]).unwrap();
        fixture.without(&(0..rows).filter(|_| rng.f64() < dead_share).collect())
    }

    fn without(self, dead: &RowSet) -> Self {
        let (object, bytes) = Mask::write(dead);
        let mask = Mask::open(&Reads::of_objects([(object.id, bytes)]), object).unwrap();
        Self { mask: (!dead.is_empty()).then_some(mask), ..self }
    }

    fn is_live(&self, row: u32) -> bool {
        self.mask.as_ref().is_none_or(|mask| !mask.dead().contains(row))
    }
}

/// A word whose rank is about Zipf.
fn word(rng: &mut Rng, vocabulary: u32) -> String {
    format!("w{}", f64::from(vocabulary).powf(rng.f64()) as u32)
}

/// The words, whether they are a phrase, and whether they are excluded.
type NaiveClause = (Vec<String>, bool, bool);

fn random_query(rng: &mut Rng, vocabulary: u32) -> (String, Vec<Vec<NaiveClause>>) {
    let clause = |rng: &mut Rng| {
        let len = rng.choice([1, 1, 1, 1, 2, 2, 3]).unwrap();
        ((0..len).map(|_| word(rng, vocabulary + 2)).collect(), rng.bool(), rng.u8(..5) == 0)
    };
    let side = |rng: &mut Rng| (0..rng.usize(1..=2)).map(|_| clause(rng)).collect_vec();
    let sides = (0..rng.choice([1, 1, 2, 4]).unwrap()).map(|_| side(rng)).collect_vec();
    let spell = |(words, phrase, excluded): &NaiveClause| {
        let body = if *phrase { format!("\"{}\"", words.join(" ")) } else { words.join("-") };
        if *excluded { format!("-{body}") } else { body }
    };
    (sides.iter().map(|side| side.iter().map(spell).join(" ")).join(" OR "), sides)
}

/// A score, a scope and a row.
type Hit = (f64, usize, u32);

/// Scores every live matching row as the interface defines it.
fn scan(rows: &[(usize, u32, Vec<&str>)], sides: &[Vec<NaiveClause>]) -> Vec<Hit> {
    let total = rows.len() as f64;
    let average = rows.iter().map(|row| row.2.len()).sum::<usize>() as f64 / total;
    let terms: BTreeSet<_> = sides.iter().flatten().filter(|c| !c.2).flat_map(|c| &c.0).collect();
    let with_df = |term: &&String| rows.iter().filter(|row| row.2.contains(&&***term)).count();
    let df = terms.iter().map(with_df).collect_vec();
    let meets = |tokens: &[&str], (words, phrase, excluded): &NaiveClause| match phrase {
        true => *excluded != tokens.windows(words.len()).any(|window| window == &words[..]),
        false => *excluded != words.iter().all(|word| tokens.contains(&&**word)),
    };
    let score = |tokens: &[&str]| {
        let weights = terms.iter().zip(&df).filter(|(term, _)| tokens.contains(&&****term));
        weights.fold(0.0, |score, (term, &df)| {
            let tf = tokens.iter().filter(|token| token == term).count() as f64;
            let idf = (1.0 + (total - df as f64 + 0.5) / (df as f64 + 0.5)).ln();
            score + idf * tf * 2.2 / (tf + 1.2 * (0.25 + 0.75 * tokens.len() as f64 / average))
        })
    };
    let matching = rows
        .iter()
        .filter(|row| sides.iter().any(|side| side.iter().all(|clause| meets(&row.2, clause))));
    let hits = matching.map(|(scope, row, tokens)| (score(tokens), *scope, *row));
    hits.sorted_by(|a, b| b.0.total_cmp(&a.0)).collect()
}

/// Searches as a query node does, among the rows that `filter` accepts.
fn search(
    reads: &Reads,
    fixtures: &[Fixture],
    query: &TextQuery,
    filter: impl Fn(u32) -> bool,
    ceiling: Option<f64>,
) -> Result<Vec<Hit>> {
    let mut statistics = Statistics::default();
    let parts = all(fixtures.iter().map(|Fixture { object, part, mask, .. }| {
        part.hint(reads, *object, query);
        part.statistics(reads, *object, query.scored_terms(), mask.as_ref())
    }))?;
    parts.into_iter().for_each(|part| statistics += part);
    let among = all(fixtures.iter().map(|fixture| {
        let rows = fixture.part.matches(reads, fixture.object, query)?;
        Ok(RowSet::from_sorted(rows.iter().filter(|&row| fixture.is_live(row) && filter(row))))
    }))?;
    let scopes = fixtures.iter().zip(&among);
    let scopes = scopes.map(|(of, rows)| Scope { object: of.object, part: &of.part, rows });
    let ranking = Ranking::new(reads, query, &statistics, &scopes.collect_vec(), ceiling)?;
    let ties: Vec<Tie> = ranking.try_collect()?;
    assert!(ties.is_sorted_by(|a, b| a.score > b.score), "a tie came in pieces");
    let mut hits = Vec::new();
    for Tie { score, rows } in ties {
        for (scope, rows) in rows {
            assert!(!rows.is_empty());
            hits.extend(rows.iter().map(|row| (score, scope, row)));
        }
    }
    Ok(hits)
}

fn search_cold(fixtures: &[Fixture], query: &TextQuery) -> (Vec<Hit>, usize) {
    let objects = fixtures.iter().map(|of| (of.object, of.bytes.clone())).collect_vec();
    run_in_memory(&objects, |reads| search(reads, fixtures, query, |_| true, None)).unwrap()
}

fn hits_of(fixtures: &[Fixture], query: &str, analyzer: Analyzer) -> Vec<Hit> {
    search_cold(fixtures, &TextQuery::parse(query, analyzer).unwrap()).0
}

#[test]
fn matches_and_scores_equal_a_scan_cold_and_warm() {
    let mut compared = 0;
    for seed in 0..60 {
        let rng = &mut Rng::with_seed(seed);
        let vocabulary = rng.choice([4, 30, 2_000]).unwrap();
        let fixtures =
            (0..rng.usize(1..=3)).map(|_| Fixture::random(rng, vocabulary)).collect_vec();
        let warm = Reads::new(Arc::new(UnboundedCache::default()));
        let mut live_rows = Vec::new();
        for (scope, fixture) in fixtures.iter().enumerate() {
            warm.supply(fixture.object, 0, fixture.bytes.clone());
            for (row, text) in (0..).zip(&fixture.texts).filter(|(row, _)| fixture.is_live(*row)) {
                live_rows
                    .extend(text.iter().map(|it| (scope, row, it.split_whitespace().collect())));
            }
        }
        for _ in 0..25 {
            let (spelled, sides) = random_query(rng, vocabulary);
            let query = TextQuery::parse(&spelled, Analyzer::default()).unwrap();
            let mut expected = scan(&live_rows, &sides);
            let (cold, waves) = search_cold(&fixtures, &query);
            assert!(cold == expected && waves <= 1, "seed {seed}: {spelled} in {waves} waves");
            compared += expected.len();

            let step = rng.choice([1, 2, 11]).unwrap();
            let ceiling = rng.choice(&expected).map(|hit| hit.0).filter(|_| rng.bool());
            expected.retain(|hit| hit.2 % step == 0 && ceiling.is_none_or(|most| hit.0 <= most));
            let found = search(&warm, &fixtures, &query, |row| row % step == 0, ceiling).unwrap();
            assert!(found == expected, "seed {seed}: {spelled} under {ceiling:?}");
        }
    }
    assert!(compared > 100_000);
}

#[test]
fn dead_rows_leave_no_trace_in_scores() {
    let notes = |slipped| [vec!["it slipped"; slipped], vec!["it was dropped"; 5]].concat();
    let masked = [Fixture::plain(notes(50), Analyzer::default()).without(&(0..49).collect())];
    let fresh = [Fixture::plain(notes(1), Analyzer::default())];
    let [masked, fresh] = [masked, fresh].map(|fixtures| {
        let hits = hits_of(&fixtures, "slipped OR dropped", Analyzer::default());
        hits.iter().map(|hit| hit.0).collect_vec()
    });
    assert_eq!((masked.len(), &masked), (6, &fresh));
}

#[test]
fn a_phrase_is_found_among_many_rows_with_its_words() {
    let mut notes = vec!["slipped gripper"; 200_000];
    [0, 100_000, 199_999].into_iter().for_each(|row| notes[row] = "gripper slipped");
    let fixtures = [Fixture::plain(notes, Analyzer::default())];
    let hits = hits_of(&fixtures, "\"gripper slipped\"", Analyzer::default());
    assert_eq!(hits.iter().map(|hit| hit.2).collect_vec(), [0, 100_000, 199_999]);
}

#[test]
fn stemming_is_opt_in() {
    let notes = ["Cups slipping", "the cup slipped", "a slipper"];
    for (stem, expected) in [(false, vec![1]), (true, vec![0, 1])] {
        let fixtures = [Fixture::plain(notes, Analyzer { stem })];
        let hits = hits_of(&fixtures, "\"cup slipped\"", Analyzer { stem });
        assert_eq!(hits.iter().map(|hit| hit.2).collect_vec(), expected);
    }
}

#[test]
fn a_column_of_numbers_is_refused() {
    let refusal = TextBuilder::default().push(&Int32Array::from(vec![1])).unwrap_err();
    assert_eq!(refusal.0, "a text column must hold strings, not Int32");
}
