//! Compares the runs' rankings and statistics with a scan of the texts.

use std::sync::Arc;

use arrow::array::{ArrayRef, StringArray};
use fastrand::Rng;
use iceberg::spec::{NestedField, PrimitiveType, Schema};
use itertools::Itertools;
use lakepin_blocks::{Error, Reads};
use lakepin_segment::text::{Analyzer, Bm25, Statistics, Term, TextCondition, TextQuery};
use lakepin_segment::{
    Address, Columns, Mask, RowMap, RowSet, Segment, SegmentBuilder, TextColumn,
};

use crate::{LiveRows, Run, RunBuilder, ScoredRow, SegmentSummary, TextWindow};

const NOTES: TextColumn = TextColumn {
    field: 1,
    analyzer: Analyzer { stem: false, words: lakepin_segment::text::Words::Folded },
};

fn schema() -> Schema {
    let notes = NestedField::optional(1, "notes", PrimitiveType::String.into());
    Schema::builder().with_fields([notes.into()]).build().unwrap()
}

fn word(rng: &mut Rng) -> String {
    format!("w{}", 300f64.powf(rng.f64()) as u32)
}

/// A segment beside what it was made of.
struct Known {
    segment: Segment,
    live: LiveRows,
    texts: Vec<Option<Vec<String>>>,
    addresses: Vec<Address>,
    dead: RowSet,
}

impl Known {
    /// Neighbouring rows share some words. Some segments have long rows, and some lack the column.
    fn new(rng: &mut Rng, number: usize, reads: &Reads) -> Self {
        let (rows, most_words) = (rng.usize(1..2_500), rng.choice([2, 6, 6, 90]).unwrap());
        let (has_column, mut topic) = (rng.u8(..8) > 0, Vec::new());
        let text = |_| {
            if rng.u8(..40) == 0 {
                topic = (0..rng.usize(..4)).map(|_| word(rng)).collect();
            }
            let own = (0..rng.usize(..most_words)).map(|_| word(rng)).collect_vec();
            (has_column && rng.u8(..30) > 0).then(|| [topic.clone(), own].concat())
        };
        let texts = (0..rows).map(text).collect();
        Self::of(rng, number, texts, reads)
    }

    fn of(rng: &mut Rng, number: usize, texts: Vec<Option<Vec<String>>>, reads: &Reads) -> Self {
        let (rows, has_column) = (texts.len(), texts.iter().any(Option::is_some));
        let column: StringArray =
            texts.iter().map(|it| it.as_ref().map(|it| it.join(" "))).collect();
        let columns = match has_column {
            true => Columns { texts: vec![NOTES], ..Columns::default() },
            false => Columns { filters: vec![1], ..Columns::default() },
        };
        let mut builder = SegmentBuilder::new(&columns, &schema()).unwrap();
        builder.push(&[Arc::new(column) as ArrayRef]).unwrap();
        let built = builder.finish().unwrap();

        let files: [Arc<str>; 3] =
            [0, 1, 2].map(|it| format!("{}-{number}-{it}", rng.u8(..)).into());
        let places = (0..rows as u64).map(|row| Some((rng.u32(..3), row))).collect_vec();
        let address = |&(file, position): &(u32, u64)| Address {
            file: files[file as usize].clone(),
            position,
        };
        let dead_share = rng.choice([0.0, 0.0, 0.01, 0.4, 0.99]).unwrap();
        let dead: RowSet = (0..rows as u32).filter(|_| rng.f64() < dead_share).collect();
        let (row_map, mask) = (RowMap::write(&files, &places), Mask::write(&dead));
        let objects = [(built.object, built.bytes), row_map, mask];
        objects.iter().for_each(|(object, bytes)| reads.supply(object.id, 0, bytes.clone()));
        let mask = (!dead.is_empty()).then(|| Mask::open(reads, objects[2].0).unwrap().into());
        Self {
            segment: Segment::open(reads, objects[0].0).unwrap(),
            live: LiveRows { row_map: RowMap::open(reads, objects[1].0).unwrap().into(), mask },
            addresses: places.iter().flatten().map(address).collect(),
            texts,
            dead,
        }
    }

    fn live_texts(&self) -> impl Iterator<Item = (u32, &[String])> {
        let texts = (0..).zip(&self.texts).filter_map(|(row, it)| Some((row, it.as_deref()?)));
        texts.filter(|(row, _)| !self.dead.contains(*row))
    }

    fn statistics(&self, terms: &[Term]) -> Statistics {
        let rows_with = |term| self.live_texts().filter(|it| count(it.1, term) > 0).count() as u64;
        Statistics {
            rows: self.live_texts().count() as u64,
            tokens: self.live_texts().map(|(_, text)| text.len() as u64).sum(),
            rows_with: terms.iter().map(rows_with).collect(),
        }
    }
}

fn count(text: &[String], term: &Term) -> u32 {
    text.iter().filter(|word| matches!(term, Term::Word(it) if it == *word)).count() as u32
}

/// Whether `text` meets `condition` in some order of its words, as far as a run can tell.
fn may_meet(text: &[String], condition: &TextCondition) -> bool {
    match condition {
        TextCondition::Has(phrases) => phrases[0].terms.iter().all(|term| count(text, term) > 0),
        TextCondition::Lacks(phrases) => {
            !matches!(&phrases[0].terms[..], [it] if count(text, it) > 0)
        }
        TextCondition::All(parts) => parts.iter().all(|part| may_meet(text, part)),
        TextCondition::Any(sides) => sides.iter().any(|side| may_meet(text, side)),
    }
}

fn finish(builder: RunBuilder, reads: &Reads) -> Run {
    let built = builder.finish().unwrap();
    reads.supply(built.outline.0.id, 0, built.outline.1);
    reads.supply(built.body.0.id, 0, built.body.1);
    Run::open(reads, built.outline.0).unwrap()
}

/// A run that was merged from smaller ones, one of them without postings, and that lost some segments.
fn merged_run(rng: &mut Rng, reads: &Arc<Reads>) -> (Run, Vec<Known>) {
    let (mut merged, mut kept) = (RunBuilder::default(), Vec::new());
    for part in 0..4 {
        let mut builder = RunBuilder::default();
        let mut segments = (0..4).map(|it| Known::new(rng, 4 * part + it, reads)).collect_vec();
        for known in &segments {
            builder.add_segment(SegmentSummary::of(reads, &known.segment, &schema()).unwrap());
        }
        let run = finish(builder, reads);
        let gone = segments.remove(rng.usize(..4)).segment.id();
        merged.add_run(reads, &run, |segment| segment != gone).unwrap();
        kept.extend(segments);
    }
    (finish(merged, reads), kept)
}

#[test]
fn rankings_and_statistics_equal_a_scan() {
    let shapes =
        ["_", "_ _", "_ OR _ OR _", "\"_ _\" _", "_ -_", "(_ OR _) (_ OR -_)", "_ -\"_ _\""];
    let mut hits = 0;
    for seed in 0..4 {
        let (rng, reads) = (&mut Rng::with_seed(seed), &Arc::new(Reads::of_objects([])));
        let (run, segments) = merged_run(rng, reads);
        for shape in shapes.into_iter().cycle().take(70) {
            let spelled =
                shape.chars().map(|c| if c == '_' { word(rng) } else { c.into() }).join("");
            let query = &TextQuery::parse(&spelled, &[NOTES]).unwrap();
            let terms = &query.columns()[0].terms;
            let asked =
                segments.iter().map(|it| (rng.u8(..5) > 0).then_some(&it.live)).collect_vec();
            let known = || asked.iter().positions(Option::is_some).map(|at| (at, &segments[at]));

            let expected = known().map(|(at, it)| (at, vec![it.statistics(terms)])).collect_vec();
            let mut statistics = Statistics::default();
            expected.iter().for_each(|(_, more)| statistics += &more[0]);
            assert_eq!(run.statistics(reads, &asked, query).unwrap(), Some(expected), "{spelled}");

            let (bm25, mut all) = (Bm25::new(&statistics, terms.len()), Vec::new());
            for (segment, known) in known() {
                for (row, text) in known.live_texts().filter(|it| may_meet(it.1, query.condition()))
                {
                    let score =
                        bm25.score(terms.iter().map(|it| count(text, it)), text.len() as u32);
                    let address = known.addresses[row as usize].clone();
                    all.push(ScoredRow { score, address, segment, row });
                }
            }
            all.sort_by(|a, b| b.score.total_cmp(&a.score).then(a.address.cmp(&b.address)));
            for skipped in [0, rng.usize(..=all.len().min(30)), rng.usize(..=all.len())] {
                let after = all[..skipped].last().map(|it| (it.score, &it.address));
                let depth = rng.choice([1, 11, 200]).unwrap();
                let wanted = TextWindow { query, statistics: &statistics, after, depth };
                let ties = run.search(reads, &asked, wanted).unwrap().expect(&spelled);
                let found = run.locate(reads, &asked, wanted, &ties).unwrap();
                assert_eq!(found, all[skipped..all.len().min(skipped + depth)], "{spelled}");
                hits += found.len();
            }
        }
    }
    assert!(hits > 20_000, "{hits}");
}

#[test]
fn a_search_that_has_nothing_at_hand_takes_few_waves() {
    let (rng, reads) = (&mut Rng::with_seed(2), &Arc::new(Reads::of_objects([])));
    let (run, segments) = merged_run(rng, reads);
    let asked = segments.iter().map(|it| Some(&it.live)).collect_vec();
    for spelled in ["w1", "w2 w3", "w1 OR w2 OR w9", "w4 -w1"] {
        let query = &TextQuery::parse(spelled, &[NOTES]).unwrap();
        let mut statistics = Statistics::default();
        segments.iter().for_each(|it| statistics += &it.statistics(&query.columns()[0].terms));
        let wanted = TextWindow { query, statistics: &statistics, after: None, depth: 10 };
        let rank = |reads: &Reads| {
            run.locate(reads, &asked, wanted, &run.search(reads, &asked, wanted)?.unwrap())
        };
        let (cold, mut waves) = (Reads::of_objects([]), 0);
        while rank(&cold) == Err(Error::Pending) {
            for (object, block) in cold.take_wanted() {
                cold.supply(object, block.offset, reads.stored(object, block).unwrap());
            }
            waves += 1;
        }
        assert_eq!(rank(&cold), rank(reads));
        assert!(waves <= 12, "{spelled} took {waves} waves");
    }
}

#[test]
fn what_runs_cannot_rank_well_is_left_to_the_segments() {
    for spelled in ["w1*", "w1 -w2*", "-w1", "w1 OR -w2"] {
        assert!(
            !TextWindow::is_supported(&TextQuery::parse(spelled, &[NOTES]).unwrap()),
            "{spelled}"
        );
    }
    let reads = &Arc::new(Reads::of_objects([]));
    let (run, segments) = merged_run(&mut Rng::with_seed(1), reads);
    let query =
        &TextQuery::parse(&(1..100).map(|it| format!("w{it}")).join(" OR "), &[NOTES]).unwrap();
    let mut statistics = Statistics::default();
    segments.iter().for_each(|it| statistics += &it.statistics(&query.columns()[0].terms));
    let asked = segments.iter().map(|it| Some(&it.live)).collect_vec();
    let wanted = TextWindow { query, statistics: &statistics, after: None, depth: 10 };
    assert!(run.search(reads, &asked, wanted).unwrap().is_none());
}

#[test]
fn a_tie_too_large_to_list_is_left_to_the_segments() {
    let (rng, reads) = (&mut Rng::with_seed(1), &Reads::of_objects([]));
    let texts = (0..200_000).map(|row| Some(vec![["a", "b", "a", "c"][row % 4].to_owned()]));
    let (known, mut builder) = (Known::of(rng, 0, texts.collect(), reads), RunBuilder::default());
    builder.add_segment(SegmentSummary::of(reads, &known.segment, &schema()).unwrap());
    let run = finish(builder, reads);
    let is_answered = |word| {
        let query = &TextQuery::parse(word, &[NOTES]).unwrap();
        let statistics = &known.statistics(&query.columns()[0].terms);
        let wanted = TextWindow { query, statistics, after: None, depth: 10 };
        run.search(reads, &[Some(&known.live)], wanted).unwrap().is_some()
    };
    assert!(is_answered("b") && !is_answered("a"));
}
