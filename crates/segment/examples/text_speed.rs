//! Times the text part and the row map on one core, warm.
//!
//! `cargo run --release -p lakepin-segment --example text_speed -- notes|distinct|long|FILE [RUN]`
//!
//! It builds ten segments from generated texts, or from the lines of FILE drawn at random. Rows are
//! numbered in shuffled runs of RUN (50), as an episode's frames are by their cells.

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::StringArray;
use fastrand::Rng;
use itertools::Itertools;
use lakepin_blocks::{ObjectWriter, Reads, Result, UnboundedCache};
use lakepin_segment::text::{
    Analyzer, Bm25Ranking, Statistics, TextBuilder, TextPart, TextQuery, TextScope, Texts,
};
use lakepin_segment::{Numbering, RowMap, RowSet, TextColumn};

const SEGMENTS: usize = 10;
const LIMIT: usize = 10;

struct Built {
    parts: [(i32, Arc<TextPart>); 1],
    map: RowMap,
    one_in_twenty: RowSet,
}

impl Built {
    fn texts(&self) -> Texts<'_> {
        Texts { parts: &self.parts }
    }
}

/// Between half and three halves of `count` words, Zipf over 20,000.
fn words(rng: &mut Rng, count: u32) -> String {
    let count = rng.u32(count / 2..=count * 3 / 2);
    (0..count).map(|_| format!("w{}", 20_000f64.powf(rng.f64()) as u32)).join(" ")
}

fn texts(rng: &mut Rng, kind: &str, lines: &[&str]) -> Vec<String> {
    match kind {
        "distinct" => (0..1_000_000).map(|_| words(rng, 15)).collect(),
        "long" => (0..30_000).map(|_| words(rng, 500)).collect(),
        "notes" => (0..5_000)
            .flat_map(|_| {
                let episode = words(rng, 11);
                let phases = [(); 20].map(|()| vec![format!("{episode} {}", words(rng, 4)); 10]);
                phases.into_iter().flatten()
            })
            .collect(),
        _ => (0..1_000_000).map(|_| lines[rng.usize(..lines.len())].to_owned()).collect(),
    }
}

fn build(reads: &Reads, rng: &mut Rng, texts: &[String], run_rows: usize) -> anyhow::Result<Built> {
    let rows = texts.len() as u32;
    let arrivals = (0..rows).collect_vec();
    let mut runs = arrivals.chunks(run_rows).collect_vec();
    rng.shuffle(&mut runs);
    let numbering = Numbering::new(runs.concat());
    let batches = texts.chunks(8_192).map(StringArray::from_iter_values).collect_vec();

    let start = Instant::now();
    let (mut builder, mut out) = (TextBuilder::new(Analyzer::default()), ObjectWriter::default());
    batches.iter().try_for_each(|batch| builder.push(batch))?;
    let part = builder.finish(&numbering, &mut out);
    out.block(&lakepin_blocks::to_bytes(&part));
    let (object, bytes) = out.finish(&());
    let elapsed = start.elapsed();

    let places = numbering.arrival_of.iter().map(|&at| Some((0, at.into()))).collect_vec();
    let (map, map_bytes) = RowMap::write(&[object.id.to_string().into()], &places);
    let [text, header, row_map] = [bytes.len(), object.header.len as usize, map_bytes.len()]
        .map(|bytes| bytes as f64 / f64::from(rows));
    let build = elapsed / rows;
    println!(
        "a row: {build:?}, {text:.1} B of text ({header:.2} in the header), {row_map:.2} of map"
    );
    reads.supply(object.id, 0, bytes);
    reads.supply(map.id, 0, map_bytes);
    let one_in_twenty = (0..rows).filter(|_| rng.u8(..20) == 0).collect();
    Ok(Built { parts: [(1, part.into())], map: RowMap::open(reads, map)?, one_in_twenty })
}

/// Finds the top ten. Returns the matching rows, and the time to match, to rank and to break ties.
fn search(
    reads: &Reads,
    segments: &[Built],
    query: &TextQuery,
    filtered: bool,
) -> Result<(u32, [Duration; 3])> {
    let start = Instant::now();
    let mut among = Vec::new();
    for segment in segments {
        let rows = segment.texts().matches(reads, query)?;
        among.push(if filtered { rows.and(&segment.one_in_twenty) } else { rows });
    }
    let matched = start.elapsed();
    let (mut statistics, mut scopes) = (Vec::new(), Vec::new());
    for (texts, rows) in segments.iter().map(Built::texts).zip(&among) {
        Statistics::add_columns(&mut statistics, &texts.statistics(reads, query, None)?);
        scopes.push(TextScope { texts, rows });
    }
    let (mut ranking, mut best) =
        (Bm25Ranking::new(reads, query, &statistics, &scopes, None)?, vec![]);
    while best.iter().map(|(_, rows): &(_, RowSet)| rows.len() as usize).sum::<usize>() < LIMIT {
        let Some(tie) = ranking.next() else { break };
        best.extend(tie?.rows);
    }
    let ranked = start.elapsed();
    for (scope, rows) in &best {
        black_box(segments[*scope].map.first(reads, rows, None, LIMIT)?);
    }
    Ok((among.iter().map(RowSet::len).sum(), [matched, ranked - matched, start.elapsed() - ranked]))
}

/// Fills each `_` of `pattern` from neighbouring words of `texts`, so common words are asked often.
fn draw_query(rng: &mut Rng, texts: &[String], pattern: &str) -> anyhow::Result<TextQuery> {
    let mut spelled = pattern.to_owned();
    while spelled.contains('_') {
        let tokens = Analyzer::default().terms(&texts[rng.usize(..texts.len())]);
        let spare = tokens.len().saturating_sub(spelled.matches('_').count());
        for token in &tokens[rng.usize(..=spare)..] {
            spelled = spelled.replacen('_', token, 1);
        }
    }
    Ok(TextQuery::parse(&spelled, &[TextColumn { field: 1, analyzer: Analyzer::default() }])?)
}

fn main() -> anyhow::Result<()> {
    let kind = std::env::args().nth(1).unwrap_or("notes".into());
    let run_rows = std::env::args().nth(2).map_or(Ok(50), |rows| rows.parse())?;
    let is_generated = ["notes", "distinct", "long"].contains(&&*kind);
    let file = if is_generated { String::new() } else { std::fs::read_to_string(&kind)? };
    let (lines, rng) = (file.lines().collect_vec(), &mut Rng::with_seed(1));
    let cache = Arc::new(UnboundedCache::default());
    let reads = Reads::new(cache.clone());
    let (mut segments, mut sample) = (Vec::new(), Vec::new());
    for _ in 0..SEGMENTS {
        sample = texts(rng, &kind, &lines);
        segments.push(build(&reads, rng, &sample, run_rows)?);
    }
    println!("query: mean matches; mean us to match, rank, break ties; slowest; mean first time");
    let any_of = |words| (format!("any of {words}"), vec!["_"; words].join(" OR "));
    let shapes = ["_", "_ _", "_ _ _", "\"_ _\"", "_ filtered"].map(|it| (it.into(), it.into()));
    for (name, pattern) in shapes.into_iter().chain([2, 4, 12, 100].map(any_of)) {
        let filtered = pattern.ends_with("filtered");
        let count = if pattern.len() > 30 { 10 } else { 200 };
        let draw = |_| draw_query(rng, &sample, pattern.trim_end_matches("filtered"));
        let queries: Vec<TextQuery> = (0..count).map(draw).try_collect()?;
        let run = || queries.iter().map(|query| search(&reads, &segments, query, filtered));
        let (first, again): (Vec<_>, Vec<_>) = (run().try_collect()?, run().try_collect()?);
        let total = |(_, times): &(u32, [Duration; 3])| times.iter().sum::<Duration>().as_micros();
        let mean =
            |step: usize| again.iter().map(|it| it.1[step].as_micros()).sum::<u128>() / count;
        println!(
            "{name:>10}: {:>8}; {:>4} {:>6} {:>4}; {:>6}; {:>6}",
            again.iter().map(|it| u128::from(it.0)).sum::<u128>() / count,
            mean(0),
            mean(1),
            mean(2),
            again.iter().map(total).max().unwrap_or(0),
            first.iter().map(total).sum::<u128>() / count,
        );
    }
    println!("{} MB were kept in memory", cache.weight() / 1_000_000);
    Ok(())
}
