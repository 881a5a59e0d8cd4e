//! The best rows lie in cells that are unlike those at the top of the ranking.

use super::*;

/// So many episodes of so many frames, which hardly move and lie about a `scene`.
fn clips(
    rng: &mut Rng,
    scene: &[f32],
    [episodes, frames]: [usize; 2],
    offset: f32,
) -> Vec<Vec<f32>> {
    let clip = |_| {
        let start = Some(plus(scene, &bell(rng, scene.len(), offset)));
        let step = |last: &Vec<f32>| Some(plus(last, &bell(rng, scene.len(), offset / 100.0)));
        std::iter::successors(start, step).take(frames).collect_vec()
    };
    (0..episodes).flat_map(clip).collect()
}

/// The directory lists only the query's own scene, and a small commit from all scenes.
#[test]
fn a_filter_that_leaves_out_the_whole_list_gets_a_longer_one() {
    let mut rng = Rng::with_seed(20);
    let scenes = [-9.0, 0.0, 9.0].map(|first| [vec![first], bell(&mut rng, 63, 1.0)].concat());
    let mut rows = scenes.iter().flat_map(|it| clips(&mut rng, it, [1500, 20], 0.5)).collect_vec();
    let commit = (0..60).map(|_| plus(rng.choice(&rows).unwrap(), &bell(&mut rng, 64, 0.1)));
    rows.extend(commit.collect_vec());
    let table = Table::new(Metric::L2, &rows, 30_000);
    let (all, matches) = (table.filter(|_| true), table.filter(|row| row[0] > -4.5));
    for (query, has_ceiling) in rows[..30_000].iter().step_by(3000).cartesian_product([false, true])
    {
        let mut ask =
            Ask { guess: Some(f64::INFINITY), listed: Some(&all), ..table.ask(query, 10) };
        if has_ceiling {
            ask.request.ceiling = Metric::L2.distance(query, &scenes[1]) + 32.0;
        }
        assert!(table.recall(query, &ask, &matches) >= 0.9);
    }
}

/// Under dot with a common mean, all queries of a table would be like one of these.
#[test]
fn no_far_query_loses_a_cell_to_the_signs_of_its_centroid() {
    let mut rng = Rng::with_seed(21);
    let scenes = [(); 2].map(|()| bell(&mut rng, 64, 1.0));
    let rows =
        (0..500).flat_map(|at| clips(&mut rng, &scenes[at % 2], [1, 100], 0.4)).collect_vec();
    for (metric, by_entries) in [(Metric::Dot, false), (Metric::Dot, true), (Metric::L2, true)] {
        let table = Table::new(metric, &rows, rows.len());
        let (matches, reads) = (table.filter(|_| true), Reads::of_objects(table.objects()));
        let (Segment { part, object, .. }, scopes) = (&table.segments[0], table.scopes(&matches));
        let cell_of = part.cell_finder(&reads, *object).unwrap();
        let round = match by_entries {
            true => ScanRound::Look { cells: 16, quick_bytes_a_row: 0.0, except: Vec::new() },
            false => ScanRound::Rank { cells: 16, quick_bytes_a_row: 0.0 },
        };
        let is_lost = |query: &Vec<f32>| {
            let scores = (0..rows.len() as u32).map(|row| table.score(query, 0, row));
            let best = cell_of(scores.position_min_by(f64::total_cmp).unwrap() as u32);
            let request = table.ask(query, 10).request;
            let (found, _) = without_rows(&scopes).begin(&reads, &request, &round).unwrap();
            !found.ranked_cells().any(|it| Some(it.cell) == best)
        };
        let lost = (0..200).map(|_| bell(&mut rng, 64, 3.0)).filter(is_lost).count();
        assert_eq!(lost, 0, "{metric}, by entries: {by_entries}");
    }
}
