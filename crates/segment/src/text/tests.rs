//! Compares matching and ranking with a scan.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{Int32Array, LargeStringArray, StringArray, StringViewArray};
use bytes::Bytes;
use fastrand::Rng;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectWriter, Reads, Result, UnboundedCache, all, run_in_memory};

use super::*;
use crate::{Mask, Numbering, RowSet, TextColumn};

type Column = Vec<Option<String>>;

/// A segment's text parts, beside what they were built from.
struct Fixture {
    object: ObjectId,
    bytes: Bytes,
    parts: Vec<(i32, std::sync::Arc<TextPart>)>,
    mask: Option<Mask>,
    /// By field, and then by row number.
    columns: Vec<Column>,
}

impl Fixture {
    fn new(columns: Vec<Column>, numbering: &Numbering, analyzer: Analyzer) -> Self {
        let (mut out, mut parts) = (ObjectWriter::default(), Vec::new());
        for (field, texts) in (0..).zip(&columns) {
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
            parts.push((field, builder.finish(numbering, &mut out).into()));
        }
        let (object, bytes) = out.finish(&());
        let numbered = |texts: &Column| {
            numbering.arrival_of.iter().map(|&at| texts[at as usize].clone()).collect()
        };
        let columns = columns.iter().map(numbered).collect();
        Self { object: object.id, bytes, parts, mask: None, columns }
    }

    fn plain(texts: impl IntoIterator<Item = &'static str>, analyzer: Analyzer) -> Self {
        let texts = texts.into_iter().map(|text| Some(text.to_owned())).collect_vec();
        let numbering = Numbering::by_arrival(texts.len() as u32);
        Self::new(vec![texts], &numbering, analyzer)
    }

    /// Most have two columns, and some lack the second.
    fn random(rng: &mut Rng, vocabulary: u32) -> Self {
        let rows = rng.choice([0, 1, 70, 600, 2_500]).unwrap();
        let columns = (0..rng.choice([1, 2, 2]).unwrap()).map(|_| column(rng, rows, vocabulary));
        let (columns, mut arrival_of) = (columns.collect(), (0..rows).collect_vec());
        if rng.bool() {
            rng.shuffle(&mut arrival_of);
        }
        let fixture = Self::new(columns, &Numbering::new(arrival_of), Analyzer::default());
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

    fn texts(&self) -> Texts<'_> {
        Texts { parts: &self.parts }
    }

    /// The tokens of `row` in each of the first `columns`.
    fn tokens(&self, row: u32, columns: usize) -> Vec<Option<Vec<&str>>> {
        let text =
            |field| self.columns.get(field).and_then(|it: &Column| it[row as usize].as_ref());
        (0..columns).map(|field| Some(text(field)?.split_whitespace().collect())).collect()
    }
}

fn column(rng: &mut Rng, rows: u32, vocabulary: u32) -> Column {
    let lengths = rng.choice([0..5, 3..4, 2..20, 25..45, 1..300]).unwrap();
    let (null_share, repeat_share) = (rng.choice([0.0, 0.2]).unwrap(), rng.f64().powi(2));
    let mut text = String::new();
    let next_text = |_| {
        if rng.f64() >= repeat_share {
            text = (0..rng.u32(lengths.clone())).map(|_| word(rng, vocabulary)).join(" ");
        }
        (rng.f64() >= null_share).then(|| text.clone())
    };
    (0..rows).map(next_text).collect()
}

/// A word whose rank is about Zipf.
fn word(rng: &mut Rng, vocabulary: u32) -> String {
    format!("w{}", f64::from(vocabulary).powf(rng.f64()) as u32)
}

/// A query, as the interface defines it.
enum Naive {
    /// The last word may end in a star.
    Phrase(Vec<String>),
    Not(Box<Self>),
    All(Vec<Self>),
    Any(Vec<Self>),
}

fn is_word(token: &str, wanted: &str) -> bool {
    wanted.strip_suffix('*').map_or(token == wanted, |start| token.starts_with(start))
}

impl Naive {
    fn random(rng: &mut Rng, vocabulary: u32, depth: u32) -> Self {
        let kind = if depth == 0 { 9 } else { rng.u8(..9) };
        let count = rng.choice([2, 2, 3]).unwrap();
        let mut inner = || Self::random(rng, vocabulary, depth - 1);
        match kind {
            0 => Self::Not(inner().into()),
            1..3 => Self::All((0..count).map(|_| inner()).collect()),
            3..6 => Self::Any((0..count).map(|_| inner()).collect()),
            _ => {
                let len = rng.choice([1, 1, 1, 1, 1, 2, 2, 3]).unwrap();
                let mut words = (0..len).map(|_| word(rng, vocabulary + 2)).collect_vec();
                words[len - 1].extend((rng.u8(..6) == 0).then_some('*'));
                Self::Phrase(words)
            }
        }
    }

    fn spell(&self, rng: &mut Rng) -> String {
        let short = rng.bool();
        let mut joined = |parts: &[Self], gap| parts.iter().map(|part| part.spell(rng)).join(gap);
        match self {
            Self::Phrase(words) if short => words.join("-"),
            Self::Phrase(words) => format!("\"{}\"", words.join(" ")),
            Self::Not(inner) => {
                format!("{}({})", if short { "-" } else { "NOT " }, inner.spell(rng))
            }
            Self::All(parts) => joined(parts, if short { " " } else { " AND " }),
            Self::Any(sides) => format!("({})", joined(sides, " OR ")),
        }
    }

    fn holds(&self, row: &[Option<Vec<&str>>]) -> bool {
        match self {
            Self::Phrase(words) => row.iter().flatten().any(|tokens| {
                tokens
                    .windows(words.len())
                    .any(|it| it.iter().zip(words).all(|(a, b)| is_word(a, b)))
            }),
            Self::Not(inner) => !inner.holds(row),
            Self::All(parts) => parts.iter().all(|part| part.holds(row)),
            Self::Any(sides) => sides.iter().any(|side| side.holds(row)),
        }
    }

    fn words(&self, wanted: bool) -> Vec<&str> {
        match self {
            Self::Phrase(words) => words.iter().filter(|_| wanted).map(|word| &**word).collect(),
            Self::Not(inner) => inner.words(!wanted),
            Self::All(parts) | Self::Any(parts) => {
                parts.iter().flat_map(|part| part.words(wanted)).collect()
            }
        }
    }
}

/// A score, a scope and a row.
type Hit = (f64, usize, u32);
/// A scope, a row, and its tokens in each searched column.
type LiveRow<'a> = (usize, u32, Vec<Option<Vec<&'a str>>>);

/// Scores every live matching row.
fn scan(rows: &[LiveRow], columns: usize, query: &Naive) -> Vec<Hit> {
    let terms: BTreeSet<_> = query.words(true).into_iter().map(|w| (w.ends_with('*'), w)).collect();
    let mut scores = vec![0.0; rows.len()];
    for column in 0..columns {
        let texts = || rows.iter().filter_map(|row| row.2[column].as_ref());
        let total = texts().count() as f64;
        let average = texts().map(Vec::len).sum::<usize>() as f64 / total;
        let mut in_column = vec![0.0; rows.len()];
        for (_, term) in &terms {
            let count =
                |tokens: &[&str]| tokens.iter().filter(|it| is_word(it, term)).count() as f64;
            let df = texts().filter(|tokens| count(tokens) > 0.0).count() as f64;
            let idf = (1.0 + (total - df + 0.5) / (df + 0.5)).ln();
            for (score, row) in in_column.iter_mut().zip(rows) {
                let tokens = row.2[column].as_deref().unwrap_or_default();
                let (tf, len) = (count(tokens), tokens.len() as f64);
                if tf > 0.0 {
                    *score += idf * tf * 2.2 / (tf + 1.2 * (0.25 + 0.75 * len / average));
                }
            }
        }
        scores.iter_mut().zip(in_column).for_each(|(sum, score)| *sum += score);
    }
    let matches = |row: &LiveRow| row.2.iter().any(Option::is_some) && query.holds(&row.2);
    let hits = scores.into_iter().zip(rows).filter(|(_, row)| matches(row));
    hits.map(|(score, row)| (score, row.0, row.1)).sorted_by(|a, b| b.0.total_cmp(&a.0)).collect()
}

/// Searches as a query node does, among the rows that `filter` accepts.
fn search(
    reads: &Reads,
    fixtures: &[Fixture],
    query: &TextQuery,
    filter: impl Fn(u32) -> bool,
    ceiling: Option<f64>,
) -> Result<Vec<Hit>> {
    let mut statistics = Vec::new();
    let parts = all(fixtures.iter().map(|fixture| {
        fixture.texts().hint(reads, query);
        fixture.texts().statistics(reads, query, fixture.mask.as_ref())
    }))?;
    parts.iter().for_each(|part| Statistics::add_columns(&mut statistics, part));
    let among = all(fixtures.iter().map(|fixture| {
        let rows = fixture.texts().matches(reads, query)?;
        Ok(RowSet::from_sorted(rows.iter().filter(|&row| fixture.is_live(row) && filter(row))))
    }))?;
    let scopes =
        fixtures.iter().zip(&among).map(|(of, rows)| TextScope { texts: of.texts(), rows });
    let ranking = Bm25Ranking::new(reads, query, &statistics, &scopes.collect_vec(), ceiling)?;
    let ties: Vec<ScoreTie> = ranking.try_collect()?;
    assert!(ties.is_sorted_by(|a, b| a.score > b.score), "a tie came in pieces");
    let mut hits = Vec::new();
    for ScoreTie { score, rows } in ties {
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

fn parse(query: &str, columns: usize, analyzer: Analyzer) -> TextQuery {
    let columns = (0..columns as i32).map(|field| TextColumn { field, analyzer }).collect_vec();
    TextQuery::parse(query, &columns).unwrap()
}

fn hits_of(fixtures: &[Fixture], query: &str, analyzer: Analyzer) -> Vec<Hit> {
    search_cold(fixtures, &parse(query, 1, analyzer)).0
}

fn rows_of(texts: &[&'static str], query: &str, analyzer: Analyzer) -> Vec<u32> {
    let hits = hits_of(&[Fixture::plain(texts.to_vec(), analyzer)], query, analyzer);
    hits.iter().map(|hit| hit.2).sorted().collect()
}

#[test]
fn matches_and_scores_equal_a_scan_cold_and_warm() {
    let mut compared = 0;
    for seed in 0..80 {
        let rng = &mut Rng::with_seed(seed);
        let (vocabulary, columns) =
            (rng.choice([4, 30, 2_000]).unwrap(), 1 + seed as usize % 4 / 3);
        let fixtures =
            (0..rng.usize(1..=3)).map(|_| Fixture::random(rng, vocabulary)).collect_vec();
        let warm = Reads::new(Arc::new(UnboundedCache::default()));
        let mut live_rows = Vec::new();
        for (scope, fixture) in fixtures.iter().enumerate() {
            warm.supply(fixture.object, 0, fixture.bytes.clone());
            let live = (0..fixture.columns[0].len() as u32).filter(|row| fixture.is_live(*row));
            live_rows.extend(live.map(|row| (scope, row, fixture.tokens(row, columns))));
        }
        for depth in (0..4).cycle().take(24) {
            let naive = Naive::random(rng, vocabulary, depth);
            let spelled = naive.spell(rng);
            let query = parse(&spelled, columns, Analyzer::default());
            let mut expected = scan(&live_rows, columns, &naive);
            let (cold, waves) = search_cold(&fixtures, &query);
            assert!(cold == expected && waves <= 1, "seed {seed}: {spelled} in {waves} waves");
            compared += expected.len();

            let (first, share) = (&fixtures[0], rng.choice([0.003, 0.1, 0.9]).unwrap());
            let rows = 0..first.columns[0].len() as u32;
            let few: RowSet = rows.filter(|&row| first.is_live(row) && rng.f64() < share).collect();
            let among = |reads: &Reads| first.texts().matches_among(reads, &query, &few);
            let (found, waves) =
                run_in_memory(&[(first.object, first.bytes.clone())], among).unwrap();
            let hits = expected.iter().filter(|hit| hit.1 == 0 && few.contains(hit.2));
            let hits: RowSet = hits.map(|hit| hit.2).collect();
            assert!(found == hits && waves <= 1, "seed {seed}: {spelled} among a few");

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
    assert_eq!(rows_of(&notes, "\"gripper slipped\"", Analyzer::default()), [0, 100_000, 199_999]);
}

#[test]
fn stemming_is_opt_in() {
    let notes = ["Cups slipping", "the cup slipped", "a slipper"];
    let stemming = Analyzer { stem: true, ..Analyzer::default() };
    assert_eq!(rows_of(&notes, "\"cup slipped\"", Analyzer::default()), [1]);
    assert_eq!(rows_of(&notes, "\"cup slipped\"", stemming), [0, 1]);
    assert_eq!(rows_of(&notes, "slip*", stemming), [0, 1, 2]);
    assert_eq!(rows_of(&notes, "cups-slipped*", stemming), [0, 1]);
}

#[test]
fn text_is_found_as_people_type_it() {
    let long = format!("{}z", "k".repeat(80)).leak();
    let notes = ["机械臂抓取失败", "取抓", "Café", "ＵＲ５ｅ-2", "UR5e-7 dropped 2 cups", long];
    let plain = Analyzer { words: Words::Plain, ..Analyzer::default() };
    for (query, folded_rows, plain_rows) in [
        ("抓取", &[0][..], &[][..]),
        ("cafe", &[2], &[]),
        ("CAFÉ", &[2], &[2]),
        ("UR5e-2", &[3], &[]),
        ("kkk*", &[5], &[5]),
    ] {
        assert_eq!(rows_of(&notes, query, Analyzer::default()), folded_rows, "{query}");
        assert_eq!(rows_of(&notes, query, plain), plain_rows, "{query}");
    }
}

#[test]
fn a_column_of_numbers_is_refused() {
    let refusal = TextBuilder::default().push(&Int32Array::from(vec![1])).unwrap_err();
    assert_eq!(refusal.to_string(), "a text column must hold strings, not Int32");
}
