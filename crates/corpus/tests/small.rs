//! Holds the recall and the counted work of the hardest kinds, on small sizes of the corpus.
//!
//! Counts follow from the seed alone. Each limit is about a tenth above its count, and is to be lowered with it.

use clap::Parser;
use lakepin_corpus::{Measured, MeasuredWork, PROMISED_RECALL, Settings, measure};

/// The limits are on the means of the records that a query scores, of its cells, and of its rounds.
fn hold(case: &str, kinds: &str, limits: (u32, u32, f64)) {
    hold_with("--rows=150000 --seed=9 --queries=30", case, kinds, limits);
}

fn hold_with(flags: &str, case: &str, kinds: &str, limits: (u32, u32, f64)) {
    let ranker = Some("--ranker=directory").filter(|_| !flags.contains("--ranker"));
    let flags = ["corpus", "--kinds", kinds].into_iter().chain(flags.split(' ')).chain(ranker);
    let report = measure(&case.parse().unwrap(), &Settings::parse_from(flags)).unwrap();
    let kinds = &report.ways[0].1;
    for Measured { kind, recall, .. } in kinds {
        assert!(*recall >= PROMISED_RECALL, "{case}: {kind:?} has a recall of {recall:.3}");
    }
    let MeasuredWork { marks, entries, stretches, cells, rows, rounds, .. } =
        Measured::mean(case, kinds).work;
    let records = marks + entries + stretches + rows;
    println!("{case}: {records:.0} records, {cells:.0} cells, {rounds:.2} rounds");
    assert!(records <= limits.0.into() && cells <= limits.1.into() && rounds <= limits.2);
}

#[test]
fn the_reference_mix() {
    hold("reference", "^mix", (31_000, 248, 2.6));
}

#[test]
fn hits_that_share_only_an_object() {
    hold("scenes", "^(new|like, (elsewhere|top 100|one an episode))$", (136_000, 920, 3.7));
    hold("cameras-100", "^(new|like, (elsewhere|four models))$", (31_000, 170, 2.8));
}

#[test]
fn other_metrics() {
    hold("scenes:l2", "^(new|like, elsewhere)$", (131_000, 850, 4.4));
    hold("events:128:dot:lengths", "^6 frames.*(prompt|like)$", (38_000, 90, 2.9));
}

#[test]
fn long_vectors() {
    hold("scenes:768", "^(new|like, elsewhere)$", (77_000, 450, 3.9));
}

#[test]
fn other_orders_of_rows() {
    hold("scenes:streams", "^(new|like, elsewhere)$", (177_000, 1310, 6.1));
    hold("scenes:shuffled:deletes", "^(new|like, elsewhere)$", (174_000, 1210, 6.7));
}

#[test]
fn small_commits() {
    hold("clips:commits", "^commit.*: (like|unlike ten)$", (46_000, 360, 3.0));
}

/// W89.
#[test]
fn rows_that_lie_closer_than_a_centroid_is_rounded() {
    hold("switch", "^mean of 20 rows$", (103_000, 2500, 5.5));
}

/// W89.
#[test]
fn a_closer_look_keeps_tight_cells() {
    let flags = "--rows=100000 --queries=10 --ranker=segments";
    hold_with(flags, "switch", "^opposite of a row$", (58_000, 2700, 5.5));
}

/// W94. Without the closer look, these go through long lists and miss hits from a million rows on.
#[test]
fn rows_that_lean_towards_the_centre() {
    hold("short-exposure:l2", "^table's mean", (106_000, 880, 5.1));
    hold("short-flicker", "^table's mean", (69_000, 570, 5.1));
}

#[test]
fn near_hits_among_stills_take_one_scan() {
    hold("noisy-stills", "^like$", (19_000, 5, 2.2));
}

/// B92. Such a table has a directory, but its segments rank their own cells.
#[test]
fn few_segments_need_no_closer_look() {
    let flags = "--rows=225000 --segment-rows=80000 --seed=9 --queries=30 --ranker=cheapest";
    hold_with(flags, "wide-stills", "^like$", (69_000, 384, 3.2));
    hold_with(flags, "wide-stills:dot", "^like$", (71_000, 384, 3.2));
}

/// W99.
#[test]
fn tight_cells_behind_wide_ones() {
    let flags = "--rows=500000 --seed=101 --queries=18";
    hold_with(flags, "common-mean:commits", "^opposite of a row$", (690_000, 8350, 7.6));
}

/// W111.
#[test]
fn the_same_where_segments_rank_their_own_cells() {
    let flags = "--rows=500000 --seed=103 --queries=30 --ranker=cheapest --stripes=2";
    hold_with(flags, "common-mean:l2:commits", "^random direction$", (205_000, 1680, 5.5));
}

/// W114.
#[test]
fn a_mean_of_rows_near_a_cell_of_unrelated_ones() {
    let flags = "--rows=500000 --seed=201 --queries=26 --stripes=3";
    hold_with(flags, "common-mean:dot:commits", "^mean of 20 rows$", (208_000, 1960, 3.4));
}

/// W115.
#[test]
fn faint_things_in_wide_stretches() {
    let flags = "--rows=500000 --seed=202 --queries=20 --ranker=cheapest";
    hold_with(flags, "concepts:dot:shuffled", "^rare: prompt$", (1_010_000, 14_300, 6.8));
}

/// W117.
#[test]
fn a_closer_look_keeps_cells_whose_signs_err_alike() {
    let flags = "--rows=500000 --seed=202 --queries=2 --ranker=cheapest";
    hold_with(flags, "switch:l2", "^mean of 20 rows$", (715_000, 45_000, 7.7));
}

/// W118.
#[test]
fn tight_cells_beyond_a_wrong_guess() {
    let flags = "--rows=500000 --seed=202 --queries=6 --stripes=2 --shards=4";
    hold_with(flags, "common-mean:commits", "^opposite of a row$", (738_000, 8770, 7.2));
}

/// W126.
#[test]
fn things_that_are_hardly_stronger_than_the_noise() {
    let flags = "--rows=1000000 --segment-rows=80000 --seed=11 --queries=100";
    hold_with(flags, "wide-stills", "prompt$", (2_100_000, 2290, 9.4));
}

/// W100.
#[test]
fn the_best_row_of_each_of_a_few_groups() {
    let flags = "--rows=500000 --seed=101 --queries=8";
    hold_with(flags, "common-mean:dot:commits", "^new, one a model$", (690_000, 9400, 8.8));
}

/// W101.
#[test]
fn ties_among_rows_that_lie_closer_than_a_centroid_is_rounded() {
    let flags = "--rows=500000 --seed=101 --queries=1";
    hold_with(flags, "switch:l2", "^opposite of a row$", (359_000, 25_400, 5.5));
}

/// W142.
#[test]
fn glimpses_of_the_querys_scene_in_others() {
    let flags = "--rows=1000000 --seed=301 --queries=60";
    hold_with(flags, "glimpses", "^like, (other stations|one a station)$", (631_000, 5240, 8.4));
}

/// W143.
#[test]
fn episodes_that_start_alike() {
    let flags = "--rows=1000000 --seed=302 --queries=40";
    hold_with(flags, "resets", "^(new|mean of 20 rows)$", (699_000, 5980, 6.3));
}

/// H452. By this rule, as on a very large table, the first spread seldom refutes the curve alone.
#[test]
fn a_larger_spread_refutes_the_curve_where_one_cell_may_not() {
    let flags = "--rows=1000000 --seed=302 --queries=40 --rule=vain_spreads=1e-8";
    hold_with(flags, "resets", "^new$", (724_000, 6410, 8.7));
}

/// W580. The segments are so many that no look is taken for saving time.
#[test]
fn faint_glimpses_where_the_closer_look_is_dear() {
    let flags = "--rows=3000000 --segment-rows=1000 --seed=8103 --queries=60 --ranker=cheapest";
    hold_with(flags, "faint-glimpses:l2", "^like, other stations$", (1_810_000, 14_100, 9.4));
}

/// H456.
#[test]
fn leans_that_chance_supplies_cause_no_closer_look() {
    let flags = "--rows=6000000 --seed=304 --queries=200 --ranker=cheapest";
    hold_with(flags, "reference:64", "^mix: vector-new$", (288_000, 1370, 3.5));
}

/// W601.
#[test]
fn blurred_frames_of_other_scenes() {
    let flags = "--rows=1000000 --seed=303 --queries=40 --ranker=cheapest";
    hold_with(flags, "blurs", "station", (306_000, 1980, 8.3));
}

/// W601. Of the inward marks, a search first reads the share that it would on a table of 300M rows.
#[test]
fn more_blurred_frames_than_a_search_first_reads_marks_of() {
    let flags = "--rows=1000000 --seed=303 --queries=40 --rule=scored_inward=0.03";
    hold_with(flags, "blurs", "^blurred.*station", (576_000, 5150, 8.7));
}

/// W601.
#[test]
fn blurred_frames_among_kinds_of_scene() {
    let flags = "--rows=1200000 --seed=305 --queries=50 --ranker=cheapest";
    hold_with(flags, "blurs:128:looks=lit", "^blurred.*station", (310_000, 2290, 9.0));
}

/// W781.
#[test]
fn glimpses_among_kinds_of_scene() {
    let flags = "--rows=1200000 --seed=305 --queries=80 --ranker=cheapest --stripes=2 --shards=2";
    hold_with(flags, "views:l2:looks=2", "^like, other stations$", (355_000, 2080, 8.8));
}

/// W810. The rule leaves a short scan and no probe or sample, so only the inward marks lead to the other hits.
#[test]
fn rows_that_lean_towards_the_other_kind_of_scene() {
    let flags = "--rows=600000 --seed=1 --queries=40 --ranker=cheapest --rule=first_cells=32,\
        missed_in_cells=9,late_winners=99,least_agreement=99,spread_cells=0,sampled_cells=0,plainest_cells=0";
    hold_with(flags, "rare-homes-3:l2:looks=lit", "^like, other kind$", (38_000, 135, 7.6));
}

/// W811.
#[test]
fn faint_glimpses_where_an_arm_moves() {
    let flags = "--rows=1500000 --segment-rows=40000 --seed=3 --queries=60 --ranker=cheapest";
    hold_with(flags, "arm-views", "^like five", (613_000, 3690, 5.6));
}

/// W870. Few of these searches take the closer look.
#[test]
fn brief_glimpses_behind_the_cells_of_the_querys_own_scene() {
    let flags = "--rows=1200000 --segment-rows=40000 --seed=13 --queries=40";
    hold_with(flags, "brief-arm-views", "^like five", (753_000, 6440, 9.0));
}

/// W870. No marks lean inwards but those of the glimpses.
#[test]
fn brief_glimpses_in_episodes_that_do_not_wander() {
    let flags = "--rows=1200000 --segment-rows=40000 --seed=21 --queries=48";
    hold_with(flags, "steady-arm-views", "^like five", (468_000, 3480, 6.8));
}

/// W812.
#[test]
fn a_closer_look_from_a_far_kind_of_scene() {
    let flags = "--rows=300000 --seed=98102 --queries=100 --ranker=segments";
    hold_with(flags, "few-views:looks=far", "^like, other kind$", (138_000, 1470, 2.7));
}

/// W791. As on a large table, a stripe leaves most groups closed, and a first probe reads a small share of the marks.
#[test]
fn prompts_for_things_that_last_in_groups_that_are_not_opened() {
    let flags = "--rows=1000000 --queries=60 --rule=probed_marks=1,first_cells=32,\
        least_groups=0.5,least_entries=1,late_hits=9,late_cells=9";
    hold_with(flags, "lasting", "^episodes of 0.3: prompt$", (52_000, 46, 4.5));
}

/// W791. As on a large table, the scan covers a small share of the cells.
#[test]
fn prompts_for_faint_things_among_long_vectors() {
    let flags = "--rows=400000 --seed=2 --queries=60 \
        --rule=probed_marks=1,missed_in_cells=9,head_loss=0.5";
    hold_with(flags, "faint-stills:768", "^event of 0.3: prompt$", (920_000, 1200, 7.8));
}

/// W880. As on a very large table, the stripes are many, and their least work is a small share of them.
#[test]
fn each_of_many_stripes_has_enough_cells_to_judge_its_steps() {
    let flags = "--rows=3000000 --stripes=24 --queries=100 \
        --rule=least_groups=0.5,least_entries=0.5,probed_marks=1";
    hold_with(flags, "reference:64", "^mix: vector-new$", (143_000, 930, 3.9));
}

/// W881 is open. The directory does not judge so common a label, and the least work is small, as on a large table.
/// The limits are those of scanning every cell, until a fix sets its own.
#[test]
#[should_panic(expected = "has a recall of")]
fn near_cells_that_prove_to_have_no_match_do_not_excuse_the_far_groups() {
    let flags = "--rows=500000 --seed=9502 --queries=100 --rule=least_groups=0.5,least_entries=1";
    hold_with(flags, "two-models", "^other model: new, usual rows$", (550_000, 5600, 5.0));
}

/// W191.
#[test]
fn cells_behind_the_first_scan_spread_further_than_those_in_it() {
    let flags = "--rows=3000000 --queries=100 --ranker=cheapest";
    hold_with(flags, "homes-30", "^sampled", (226_000, 2200, 7.5));
}

/// W226.
#[test]
fn tight_cells_behind_wide_ones_that_do_not_vary_along_the_query() {
    for ranker in ["directory", "cheapest", "segments", "mixed"] {
        let flags = format!("--rows=220000 --seed=1 --queries=50 --ranker={ranker}");
        hold_with(&flags, "rare-rests", "^left arm$", (275_000, 4900, 6.7));
    }
}

/// W247.
#[test]
fn a_query_along_the_axes_that_the_directory_codes_in_one_bit() {
    let flags = "--rows=500000 --seed=6406 --queries=10";
    hold_with(flags, "arms:512", "^left arm$", (475_000, 9800, 7.4));
}

#[test]
fn scans_that_wait_for_the_disk_choose_the_same_rows() {
    for case in ["reference", "scenes:dot"] {
        let [warm, waiting] = ["", "--from-disk"].map(|flag| {
            let flags = format!("corpus --rows=60000 --queries=4 --nodes=3 --stripes=2 {flag}");
            let settings = Settings::parse_from(flags.split_whitespace());
            let ways = measure(&case.parse().unwrap(), &settings).unwrap().ways;
            ways.into_iter().flat_map(|it| it.1).collect::<Vec<_>>()
        });
        for (warm, waiting) in warm.iter().zip(&waiting) {
            assert_eq!(warm.digest, waiting.digest, "{case}: {}", warm.kind);
        }
        let [warm, waiting] = [warm, waiting].map(|it| Measured::mean(case, &it).work.rows);
        assert!(waiting > warm, "{case}: no scan went on after a wave");
    }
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
        hold("real", "^(new|like, elsewhere|row minus another)$", (25_000, 290, 2.7));
    }
}

#[test]
fn prompts_on_real_frames() {
    if has("LAKEPIN_TEST_DATA") && has("LAKEPIN_TEST_RESNET") {
        hold("real", "^class", (52_000, 680, 3.4));
        hold("blends:256", "^class", (169_000, 2370, 6.6));
    }
}
