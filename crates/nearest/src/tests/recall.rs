//! How many of the best rows a search finds, and in how many cells.

use super::*;
use crate::search::BUDGET;

#[test]
fn recall_holds_on_awkward_data() {
    let cases = (0..SHAPES).cartesian_product(METRICS).cartesian_product([1, 3, 48]).collect_vec();
    cases.into_par_iter().enumerate().for_each(|(seed, ((shape, metric), dimensions))| {
        let mut rng = Rng::with_seed(seed as u64);
        let mut rows = awkward(&mut rng, shape, 48_000, dimensions);
        let queries = (0..30).map(|_| rows.swap_remove(rng.usize(..rows.len()))).collect_vec();
        let table = Table::new(metric, &rows, 32_000);
        let recall_of = |query: &Vec<f32>| {
            let share = *rng.choice(&[1.0, 0.05]).unwrap();
            table.recall(query, &table.ask(query, 10), &table.filter(|_| rng.f32() < share))
        };
        let recalls =
            queries.iter().filter(|query| metric.can_rank(query)).map(recall_of).collect_vec();
        let recall = recalls.iter().sum::<f64>() / recalls.len() as f64;
        assert!(recall >= 0.95, "shape {shape}, {metric}, {dimensions} dimensions: {recall}");
    });
}

/// Three episodes of one scene, of which one clip each has been moved to a small commit.
/// That of an ordinary round which is given every cell.
fn recall_of_a_scan(table: &Table, queries: &[Vec<f32>]) -> f64 {
    let (matches, reads) = (table.filter(|_| true), Reads::of_objects(table.objects()));
    let scopes = table.scopes(&matches);
    let cells = scopes.iter().flat_map(|&VectorScope { segment, part, .. }| {
        (0..part.cells() as u32).map(move |cell| CellId { segment, cell })
    });
    let (cells, bar) = (cells.collect(), f64::INFINITY);
    let round = ScanRound::Scan {
        cells,
        bar,
        again: Vec::new(),
        earlier_bar: bar,
        glances: false,
        is_close: false,
        late_key: f64::INFINITY,
    };
    let address = |&row: &u32| Address { file: "".into(), position: row.into() };
    let segments = Segments {
        scopes: &scopes,
        group_of: None,
        addresses_of: &|_, rows| Ok(rows.iter().map(address).collect()),
        will_need: &|_, _| {},
    };
    let hits = queries.iter().map(|query| {
        let ask = table.ask(query, 10);
        let candidates = segments.run(&reads, &ask.request, &round).unwrap().candidates;
        let found = Outcome { candidates, cells: 0, sent: 0, rounds: Default::default() };
        let [hits, best] = table.compare(query, &ask, &matches, &found);
        hits.iter().filter(|&hit| Some(hit) <= best.last()).count()
    });
    hits.sum::<usize>() as f64 / (10 * queries.len()) as f64
}

#[test]
fn the_signs_lose_no_clip_of_a_small_commit() {
    let recall_of = |seed: u64| {
        let (mut rng, mut rows, mut clips) = (Rng::with_seed(seed), Vec::new(), Vec::new());
        let scene = bell(&mut rng, 128, 1.0);
        for _ in 0..3 {
            let start = Some(plus(&scene, &bell(&mut rng, 128, 0.45)));
            let step = |last: &Vec<f32>| Some(plus(last, &bell(&mut rng, 128, 0.04)));
            let mut frames = std::iter::successors(start, step).take(100).collect_vec();
            clips.extend(frames.drain(50..60));
            rows.extend(frames);
        }
        let table = Table::new(Metric::L2, &[&rows[..], &clips].concat(), rows.len());
        let outwards = |frame: &Vec<f32>| frame.iter().map(|value| 1.5 * value).collect_vec();
        recall_of_a_scan(&table, &clips.iter().map(outwards).collect_vec())
    };
    let recalls: Vec<_> = (0..1000).into_par_iter().map(recall_of).collect();
    let low = recalls.iter().enumerate().filter(|(_, recall)| **recall < 0.95).collect_vec();
    assert!(low.is_empty(), "{low:?}");
}

#[test]
fn the_signs_lose_no_frame_of_the_clip_that_tops_every_query_under_dot() {
    let recall_of = |seed: u64| {
        let (mut rng, mut rows) = (Rng::with_seed(seed), Vec::new());
        for _ in 0..8 {
            let start = Some(plus(&[3.0; 128], &bell(&mut rng, 128, 0.3)));
            let step = |last: &Vec<f32>| Some(plus(last, &bell(&mut rng, 128, 0.01)));
            rows.extend(std::iter::successors(start, step).take(100));
        }
        let table = Table::new(Metric::Dot, &rows, rows.len());
        recall_of_a_scan(&table, &rows.iter().step_by(50).cloned().collect_vec())
    };
    let recalls: Vec<_> = (0..300).into_par_iter().map(recall_of).collect();
    let low = recalls.iter().enumerate().filter(|(_, recall)| **recall < 0.95).collect_vec();
    assert!(low.is_empty(), "{low:?}");
}

#[test]
fn the_codes_find_the_best_rows_whatever_the_scales_of_dimensions_and_rows() {
    for (metric, scale) in METRICS.into_iter().cartesian_product([1e3, 1e4]) {
        let mut rng = Rng::with_seed(14);
        let centres = (0..200).map(|_| bell(&mut rng, 48, 1.0)).collect_vec();
        let mut row = |centre: usize| {
            let mut row = plus(&centres[centre], &bell(&mut rng, 48, 0.3));
            match metric {
                Metric::Dot if centre.is_multiple_of(8) => row = bell(&mut rng, 48, 2.2),
                Metric::Dot => {}
                _ => row[0] = 3.0 * scale * f32::from(rng.u8(..2)),
            }
            row
        };
        let rows = (0..40_000).map(|index| row(index / 200)).collect_vec();
        let (table, queries) = (Table::new(metric, &rows, 20_000), (0..30).map(row));
        let (matches, budget) = (table.filter(|_| true), Budget { quick: u64::MAX, ..NO_BUDGET });
        let recall_of = |query: Vec<f32>| {
            table.recall(&query, &Ask { budget, ..table.ask(&query, 10) }, &matches)
        };
        let recall = queries.map(recall_of).sum::<f64>() / 30.0;
        assert!(recall >= 0.95, "{metric}, a scale of {scale}: {recall}");
    }
}

#[test]
fn recall_holds_for_each_kind_of_query_with_few_cells_and_candidates() {
    let mut rng = Rng::with_seed(3);
    let mut rows = walks(&mut rng, 600_000, 96);
    rng.shuffle(&mut rows[570_000..]);
    let table = Table::new(Metric::L2, &rows, 150_000);
    let cells: usize = table.segments.iter().map(|segment| segment.part.cells()).sum();
    for kind in ["near", "like", "far", "rare", "anti-correlated", "distinct"] {
        let (mut recall, mut scanned, mut candidates) = (0.0, 0, 0);
        for _ in 0..25 {
            let (scope, row) = (rng.usize(..4), rng.u32(..150_000));
            let (example, code) = (
                &table.segments[scope].vectors[row as usize],
                table.approximate(scope, row).unwrap(),
            );
            let noise = match kind {
                "like" => 0.0,
                "far" => 5.0,
                _ => 0.3,
            };
            let query = plus(example, &bell(&mut rng, 96, noise));
            let group_of = |scope: usize, row: u32| {
                table.segments[scope].vectors[row as usize][0].mul_add(9.0, 99.0) as u64
            };
            let mut request = table.ask(&query, 10);
            request.group_of = (kind == "distinct").then_some(&group_of);
            if kind == "like" {
                request.request.query = code;
            }
            let matches = table.filter(|vector| match kind {
                "rare" => rng.f32() < 0.005,
                "anti-correlated" => Metric::Dot.distance(vector, &query) > 5.0,
                _ => true,
            });
            let found = table.search(&request, &matches);
            recall += table.recall(&query, &request, &matches) / 25.0;
            (scanned, candidates) =
                (scanned + found.cells as usize, candidates + found.candidates.len());
        }
        assert!(recall >= 0.96, "{kind}: recall {recall}");
        // That filter removes the near rows of the best cells, so their centroids mislead.
        let most_cells = cells / if kind == "anti-correlated" { 2 } else { 4 };
        assert!(scanned / 25 < most_cells, "{kind}: {} of {cells} cells", scanned / 25);
        assert!(candidates / 25 <= 17, "{kind}: {} candidates", candidates / 25);
    }
}

#[test]
fn a_cluster_that_is_scattered_over_many_segments_is_found_whole() {
    let mut rng = Rng::with_seed(9);
    let centres = (0..1000).map(|_| bell(&mut rng, 128, 1.0)).collect_vec();
    let mut member = || plus(&centres[rng.usize(..1000)], &bell(&mut rng, 128, 0.4));
    let table = Table::new(Metric::Cosine, &(0..40_000).map(|_| member()).collect_vec(), 2000);
    let matches = table.filter(|_| true);
    for limit in [1, 10] {
        let queries = (0..40).map(|_| member());
        let recall = queries
            .map(|query| table.recall(&query, &table.ask(&query, limit), &matches))
            .sum::<f64>()
            / 40.0;
        assert!(recall >= 0.95, "limit {limit}: {recall}");
    }
}

#[test]
fn rows_that_stick_out_are_found_in_few_cells() {
    let mut rng = Rng::with_seed(11);
    for (metric, frames, strength) in
        [(Metric::Cosine, 1, 0.5), (Metric::L2, 6, 0.7), (Metric::Dot, 40, 2.0)]
    {
        let events = (0..20).map(|_| bell(&mut rng, 128, strength)).collect_vec();
        let table = Table::new(metric, &stills_with(&mut rng, &events, frames, 0.3), 80_000);
        let matches = table.filter(|_| true);
        let (mut recall, mut cells) = (0.0, 0);
        for event in &events {
            let prompt = event.iter().map(|value| value * 10.0).collect_vec();
            let ask = table.ask(&prompt, 10);
            recall += table.recall(&prompt, &ask, &matches) / 20.0;
            cells += table.search(&ask, &matches).cells / 20;
        }
        assert!(recall >= 0.97 && cells < 400, "{metric}: {recall} in {cells} cells");
    }
}

#[test]
fn rows_that_hide_in_the_noise_are_found_by_the_closer_look() {
    let mut rng = Rng::with_seed(12);
    let events = (0..10).map(|_| bell(&mut rng, 256, 0.35)).collect_vec();
    let rows = stills_with(&mut rng, &events, 1, 0.7);
    let rows = rows.iter().map(|row| plus(row, &[1.5; 256])).collect_vec();
    for metric in [Metric::Cosine, Metric::Dot] {
        let table = Table::new(metric, &rows, 80_000);
        let (matches, budget) = (table.filter(|_| true), Budget { looks: true, ..NO_BUDGET });
        let ask = |query| Ask { budget, ..table.ask(query, 10) };
        let recall: f64 =
            events.iter().map(|event| table.recall(event, &ask(event), &matches)).sum();
        assert!(recall / 10.0 >= 0.97, "{metric}: {recall}");
    }
}

/// B92. Without a directory they take the closer look, and their wide cells rule out few.
#[test]
fn near_hits_among_noisy_stills_take_a_bounded_closer_look() {
    let mut rng = Rng::with_seed(12);
    let events = (0..10).map(|_| bell(&mut rng, 256, 0.35)).collect_vec();
    let rows = stills_with(&mut rng, &events, 1, 0.7);
    let rows = rows.iter().map(|row| plus(row, &[1.5; 256])).collect_vec();
    let between = plus(&rows[5], &rows[6]).iter().map(|sum| sum / 2.0).collect_vec();
    let cells = [(Metric::Cosine, &rows[5]), (Metric::Dot, &between)].map(|(metric, query)| {
        let table = Table::new(metric, &rows, 80_000);
        let (matches, budget) = (table.filter(|_| true), Budget { looks: true, ..NO_BUDGET });
        table.search(&Ask { budget, ..table.ask(query, 10) }, &matches).cells
    });
    println!("{cells:?} cells");
    assert!(cells.iter().all(|it| *it <= 1820));
}

#[test]
fn near_hits_leave_the_closer_look_few_cells() {
    let rows = walks(&mut Rng::with_seed(22), 120_000, 64);
    let table = Table::new(Metric::Cosine, &rows, 60_000);
    let (matches, budget) = (table.filter(|_| true), Budget { looks: true, ..NO_BUDGET });
    let Rule { first_cells, sampled_cells, plainest_cells, .. } = Rule::USUAL;
    for row in rows.iter().step_by(12_000) {
        let cells = table.search(&Ask { budget, ..table.ask(row, 10) }, &matches).cells;
        assert!(cells as usize <= first_cells + sampled_cells + plainest_cells, "{cells}");
    }
}

#[test]
fn faint_events_in_shuffled_rows_are_found_for_a_third_of_a_scan() {
    let mut rng = Rng::with_seed(15);
    let (mut rows, events) =
        (walks(&mut rng, 240_000, 128), [(); 10].map(|()| bell(&mut rng, 128, 0.45)));
    for event in events.iter().flat_map(|event| [event; 12]) {
        let start = rng.usize(..rows.len() - 20);
        rows[start..start + rng.usize(1..20)].iter_mut().for_each(|row| *row = plus(row, event));
    }
    rng.shuffle(&mut rows);
    let table = Table::new(Metric::Dot, &rows, 80_000);
    let scan: u64 = table.segments.iter().map(|it| Effort::of_all(&it.part).scan_bytes).sum();
    let look: u64 = table.segments.iter().map(|it| Effort::of_all(&it.part).entry_bytes).sum();
    assert!(look < scan / 3, "{look} of {scan} bytes");
    let (matches, budget) = (table.filter(|_| true), Budget { looks: true, ..NO_BUDGET });
    let recall_of = |event| table.recall(event, &Ask { budget, ..table.ask(event, 10) }, &matches);
    let recall = events.iter().map(|event| recall_of(event)).sum::<f64>() / 10.0;
    assert!(recall >= 0.97, "{recall}");
}

/// Whether a closer look has scanned the best row's cell, or has followed its scan.
fn was_looked_at_closely(outcome: &Outcome) -> bool {
    outcome.rounds.iter().any(|round| match round {
        ScanRound::Scan { cells, is_close, .. } => {
            *is_close && cells.contains(&outcome.candidates[0].cell)
        }
        ScanRound::ScanAll => true,
        ScanRound::Rank { .. } | ScanRound::ScanHidden { .. } => false,
        ScanRound::Look { except, .. } => except.contains(&outcome.candidates[0].cell),
    })
}

#[test]
fn a_query_in_the_middle_of_the_table_gets_a_closer_look() {
    let mut rng = Rng::with_seed(19);
    let rows = walks(&mut rng, 240_000, 64);
    let table = Table::new(Metric::L2, &rows, 80_000);
    let (matches, budget) = (table.filter(|_| true), Budget { looks: true, ..NO_BUDGET });
    for _ in 0..10 {
        let sum = (0..20).fold(vec![0.0; 64], |sum, _| plus(&sum, rng.choice(&rows).unwrap()));
        let mean = sum.iter().map(|value| value / 20.0).collect_vec();
        let ask = Ask { budget, ..table.ask(&mean, 10) };
        assert!(was_looked_at_closely(&table.search(&ask, &matches)));
        assert!(table.recall(&mean, &ask, &matches) >= 0.9);
    }
}

/// The directory's coverage says that the table has a billion rows.
#[test]
fn weak_hits_get_their_closer_look_on_a_table_of_any_size() {
    let mut rng = Rng::with_seed(18);
    let mut rows = walks(&mut rng, 240_000, 128);
    let events = [(); 10].map(|()| bell(&mut rng, 128, 0.3));
    for event in events.iter().flat_map(|event| [event; 12]) {
        let start = rng.usize(..rows.len() - 20);
        rows[start..start + 20].iter_mut().for_each(|row| *row = plus(row, event));
    }
    let table = Table::new(Metric::L2, &rows, 80_000);
    let differences = (0..10).map(|at| 5_000 * at).map(|row| {
        rows[row].iter().zip(&rows[row + 30]).map(|(a, b)| 20.0 * (a - b)).collect_vec()
    });
    let matches = table.filter(|_| true);
    let recall_of = |query: Vec<f32>| {
        let ask = Ask { budget: BUDGET, guess: Some(f64::INFINITY), ..table.ask(&query, 10) };
        assert!(was_looked_at_closely(&table.search(&ask, &matches)));
        table.recall(&query, &ask, &matches)
    };
    let prompts = events.iter().map(|event| event.iter().map(|it| 5.0 * it).collect());
    let recall = prompts.chain(differences).map(recall_of).sum::<f64>() / 20.0;
    assert!(recall >= 0.97, "{recall}");
}

/// The example's own scene has rows that are nearly as good, which must not pass for strong hits.
#[test]
fn an_odd_example_finds_the_rows_that_are_odd_in_its_way() {
    let mut rng = Rng::with_seed(16);
    let scenes = (0..150).map(|_| bell(&mut rng, 128, 0.9)).collect_vec();
    let things = (0..20_000).map(|_| bell(&mut rng, 128, 1.0)).collect_vec();
    let starts =
        (0..1600).map(|at| plus(&scenes[at % 150], &bell(&mut rng, 128, 0.3))).collect_vec();
    let frames = starts.iter().flat_map(|start| std::iter::repeat_n(start, 150));
    let rows = frames.map(|start| plus(start, &things[rng.usize(..things.len())])).collect_vec();
    let table = Table::new(Metric::L2, &rows, 80_000);
    let (matches, budget) = (table.filter(|_| true), Budget { looks: true, ..NO_BUDGET });
    let recall_of = |row| table.recall(row, &Ask { budget, ..table.ask(row, 10) }, &matches);
    let recall = rows.iter().step_by(12_000).map(|row| recall_of(row)).sum::<f64>() / 20.0;
    assert!(recall >= 0.95, "{recall}");
}

#[test]
fn vectors_too_tiny_for_their_codes_are_not_taken_for_copies() {
    let mut rng = Rng::with_seed(14);
    for (metric, size) in
        [Metric::L2, Metric::Dot].into_iter().cartesian_product([1e-39, 1e-41, 1e-43])
    {
        let rows = (0..5000).map(|_| bell(&mut rng, 64, size)).collect_vec();
        let table = Table::new(metric, &rows, 5000);
        for query in [bell(&mut rng, 64, size), bell(&mut rng, 64, 1.0)] {
            let recall = table.recall(&query, &table.ask(&query, 10), &table.filter(|_| true));
            assert_eq!(recall, 1.0, "{metric}, {size}");
        }
    }
}

#[test]
fn a_glance_spares_many_holders_most_of_their_second_layers() {
    let mut rng = Rng::with_seed(15);
    let table = Table::new(Metric::L2, &walks(&mut rng, 320_000, 96), 10_000);
    let matches = table.filter(|_| rng.f32() < 0.05);
    let queries = (0..40).map(|_| bell(&mut rng, 96, 1.0)).collect_vec();
    let [with, without] = [0, u64::MAX].map(|glanced_rows| {
        let (budget, mut recall, mut refined) = (Budget { glanced_rows, ..NO_BUDGET }, 0.0, 0);
        for query in &queries {
            let ask = Ask { budget, holders: 32, ..table.ask(query, 10) };
            recall += table.recall(query, &ask, &matches) / queries.len() as f64;
            refined += table.search(&ask, &matches).sent;
        }
        assert!(recall >= 0.95, "{recall}");
        refined
    });
    assert!(2 * with < without, "{with} and {without}");
}
