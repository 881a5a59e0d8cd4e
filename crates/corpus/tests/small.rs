//! Holds the recall and the counted work of the hardest kinds, on small sizes of the corpus.
//!
//! Counts follow from the seed alone. Each limit is about a tenth above its count, and is to be lowered with it.

use clap::Parser;
use lakepin_corpus::{Measured, PROMISED_RECALL, Settings, Work, measure};

/// The limits are on the means of the records that a query scores, of its cells, and of its rounds.
fn hold(case: &str, kinds: &str, limits: (u32, u32, f64)) {
    let flags = ["corpus", "--rows=150000", "--seed=9", "--queries=30", "--kinds", kinds];
    let report = measure(&case.parse().unwrap(), &Settings::parse_from(flags)).unwrap();
    let kinds = &report.ways[0].1;
    for Measured { kind, recall, .. } in kinds {
        assert!(*recall >= PROMISED_RECALL, "{case}: {kind:?} has a recall of {recall:.3}");
    }
    let Work { marks, entries, stretches, cells, rows, rounds, .. } =
        Measured::mean(case, kinds).work;
    let records = marks + entries + stretches + rows;
    println!("{case}: {records:.0} records, {cells:.0} cells, {rounds:.2} rounds");
    assert!(records <= limits.0.into() && cells <= limits.1.into() && rounds <= limits.2);
}

#[test]
fn the_reference_mix() {
    hold("reference", "^mix", (72_000, 660, 3.5));
}

#[test]
fn hits_that_share_only_an_object() {
    hold("scenes", "^(new|like, (elsewhere|top 100|one an episode))$", (172_000, 1240, 4.4));
    hold("cameras-100", "^(new|like, (elsewhere|four models))$", (40_000, 340, 4.4));
}

#[test]
fn other_metrics() {
    hold("scenes:l2", "^(new|like, elsewhere)$", (174_000, 1220, 4.4));
    hold("events:128:dot:lengths", "^6 frames.*(prompt|like)$", (14_000, 70, 4.3));
}

#[test]
fn long_vectors() {
    hold("scenes:768", "^(new|like, elsewhere)$", (173_000, 1200, 4.4));
}

#[test]
fn other_orders_of_rows() {
    hold("scenes:streams", "^(new|like, elsewhere)$", (176_000, 1550, 4.4));
    hold("scenes:shuffled:deletes", "^(new|like, elsewhere)$", (116_000, 1310, 3.3));
}

#[test]
fn small_commits() {
    hold("clips:commits", "^commit.*: (like|unlike ten)$", (41_000, 390, 4.4));
}

/// Whether the `variable` names some outside data. CI must have all of it.
fn has(variable: &str) -> bool {
    let is_set = |name| std::env::var_os(name).is_some();
    assert!(is_set(variable) || !is_set("LAKEPIN_TEST_NO_SKIPS"), "{variable} is not set");
    is_set(variable)
}

#[test]
fn real_frames() {
    if has("LAKEPIN_TEST_DATA") {
        hold("real", "^(new|like, elsewhere|row minus another)$", (46_000, 620, 4.4));
    }
}

#[test]
fn prompts_on_real_frames() {
    if has("LAKEPIN_TEST_DATA") && std::env::var_os("LAKEPIN_TEST_RESNET").is_some() {
        hold("real", "^class", (42_000, 820, 4.4));
        hold("blends:256", "^class", (120_000, 1460, 4.4));
    }
}
