//! What holds for every search, and for odd or damaged input.

use std::future::ready;

use futures::FutureExt;
use lakepin_blocks::{Cache, UnboundedCache};

use super::*;

#[test]
fn an_exhaustive_search_equals_a_scan_and_its_bounds_hold() {
    let mut rng = Rng::with_seed(1);
    let dimensions = [1, 2, 5, 64, 100, 300];
    for ((shape, metric), dimensions) in
        (0..SHAPES).cartesian_product(METRICS).cartesian_product(dimensions)
    {
        let rows = awkward(&mut rng, shape, 1500, dimensions);
        let table = Table::new(metric, &rows, 800);
        for round in 0..6 {
            let (scope, row) = (rng.usize(..2), rng.u32(..700));
            let Some(code) = table.approximate(scope, row) else { continue };
            let query = &table.segments[scope].vectors[row as usize];
            let group_of = |scope: usize, row: u32| (row as u64 / 9 + scope as u64) % 23;
            let mut request = table.ask(query, *rng.choice(&[1, 10, 2000]).unwrap());
            request.request.exhaustive = true;
            request.group_of = (round % 3 == 0).then_some(&group_of);
            if round % 2 == 0 && metric.can_rank(&code.values) {
                request.request.query = code;
            }
            let share = *rng.choice(&[1.0, 0.3, 0.01]).unwrap();
            let matches = table.filter(|_| rng.f32() < share);
            let found = table.search(&request, &matches);
            let case = format!("shape {shape}, {metric}, {dimensions} dimensions, round {round}");
            for candidate in &found.candidates {
                let score = table.score(query, row_of(candidate).0, candidate.row);
                assert!(
                    (candidate.bounds().0..=candidate.bounds().1).contains(&score),
                    "{case}: {score} {candidate:?}"
                );
            }
            let [hits, best] = table.compare(query, &request, &matches, &found);
            assert_eq!(hits, best, "{case}");

            request.request.ceiling = best.last().copied().unwrap_or(f64::INFINITY);
            let found = table.search(&request, &matches);
            let [hits, best] = table.compare(query, &request, &matches, &found);
            assert_eq!(hits, best, "{case}, under the last score");
        }
    }
}

#[test]
fn the_candidates_do_not_depend_on_how_the_segments_are_dealt_out() {
    let mut rng = Rng::with_seed(13);
    for metric in METRICS {
        let mut rows = walks(&mut rng, 200_000, 40);
        rng.shuffle(&mut rows[150_000..]);
        let table = Table::new(metric, &rows, 17_000);
        for round in 0..40 {
            let noise = *rng.choice(&[0.05, 0.5, 3.0]).unwrap();
            let query = plus(&rows[rng.usize(..rows.len())], &bell(&mut rng, 40, noise));
            let group_of = |scope: usize, row: u32| (u64::from(row) / 500 + scope as u64) % 50;
            let mut ask = table.ask(&query, *rng.choice(&[1, 10, 300]).unwrap());
            ask.group_of = (round % 4 == 0).then_some(&group_of);
            let [looks, glanced_rows] = [(); 2].map(|()| rng.u64(..2) << 40);
            ask.budget = Budget { quick: rng.u64(..400_000), glanced_rows, looks: looks > 0 };
            let share = *rng.choice(&[1.0, 0.05, 0.005]).unwrap();
            let matches = table.filter(|_| rng.f32() < share);
            let alone = table.search(&ask, &matches).candidates;
            ask.holders = rng.usize(2..=12);
            assert_eq!(table.search(&ask, &matches).candidates, alone, "{metric}, round {round}");
        }
    }
}

#[test]
fn frames_in_order_are_encoded_in_several_batches() {
    let mut rng = Rng::with_seed(10);
    let rows = walks(&mut rng, 70_000, 24);
    let table = Table::new(Metric::L2, &rows, 70_000);
    let matches = table.filter(|_| true);
    for row in (0..70_000).step_by(2_333) {
        let (vector, code) =
            (&table.segments[0].vectors[row], table.approximate(0, row as u32).unwrap());
        assert!(Metric::L2.distance(vector, &code.values).sqrt() <= f64::from(code.error));
        assert_eq!(table.search(&table.ask(vector, 1), &matches).candidates[0].row, row as u32);
    }
}

#[test]
fn a_cold_scan_takes_one_wave_that_names_its_rows_and_agrees_with_a_warm_one() {
    let mut rng = Rng::with_seed(4);
    let table = Table::new(Metric::Cosine, &walks(&mut rng, 40_000, 64), 10_000);
    for share in [1.0, 0.1, 0.002].repeat(10) {
        let (query, matches) = (bell(&mut rng, 64, 1.0), table.filter(|_| rng.f32() < share));
        let named = RefCell::new(Vec::new());
        let will_need = |scope, rows| named.borrow_mut().push((scope, rows));
        let request =
            Ask { budget: Budget { quick: u64::MAX, ..NO_BUDGET }, ..table.ask(&query, 10) };
        let search = |reads: &Reads| request.run(reads, &table.scopes(&matches), &will_need);
        let (cold, waves) = run_in_memory(&table.objects(), search).unwrap();
        // The first wave is that of the permutations, which `hint` puts with the postings.
        assert_eq!(waves, 2);
        assert_eq!(cold.candidates, table.search(&request, &matches).candidates);
        let disk = table.objects().into_iter().collect::<foldhash::HashMap<_, _>>().into();
        let slow =
            Reads::new(Arc::new(UnboundedCache { disk, is_slow: true, ..Default::default() }));
        let from_disk = slow.run(|| ready(search(&slow)), |_| ready(Err(Error::Pending)));
        assert_eq!(from_disk.now_or_never().unwrap().unwrap().candidates, cold.candidates);
        for found in cold.candidates {
            assert!(
                named
                    .borrow()
                    .iter()
                    .any(|(scope, rows)| *scope == row_of(&found).0 && rows.contains(&found.row))
            );
        }
    }
    let reads = Reads::new(Arc::new(NoCache));
    table.segments.iter().for_each(|segment| segment.part.hint(&reads, segment.object));
    assert_eq!(reads.take_wave().len(), 2);
}

#[test]
fn a_scan_that_waits_for_the_disk_scores_each_row_once_and_agrees_with_a_warm_one() {
    let mut rng = Rng::with_seed(18);
    for metric in METRICS {
        let table = Table::new(metric, &awkward(&mut rng, 1, 20_000, 64), 5_000);
        let disk = || table.objects().into_iter().collect::<foldhash::HashMap<_, _>>().into();
        let slow = Arc::new(UnboundedCache { disk: disk(), is_slow: true, ..Default::default() });
        let group_of = |scope: usize, row: u32| (u64::from(row) + scope as u64) % 300;
        for round in 0..30 {
            let share = *rng.choice(&[1.0, 0.1, 0.01]).unwrap();
            let (query, matches) = (bell(&mut rng, 64, 1.0), table.filter(|_| rng.f32() < share));
            let request = table.ask(&query, *rng.choice(&[1, 10, 200]).unwrap()).request;
            let address = |row: &u32| Address { file: "".into(), position: (*row).into() };
            let segments = Segments {
                scopes: &table.scopes(&matches),
                group_of: rng.bool().then_some(&group_of),
                addresses_of: &|_, rows| Ok(rows.iter().map(address).collect()),
                will_need: &|_, _| {},
            };
            let (warm, whole) = (Reads::of_objects(table.objects()), &ScanRound::ScanAll);
            let (mut found, mut passes) = segments.begin(&warm, &request, whole).unwrap();
            if rng.bool() {
                slow.memory.write().clear();
            }
            let reads = Reads::new(slow.clone());
            let scan = || ready(segments.scan(&reads, &request, whole, &mut passes[0]));
            let waited = reads.run(scan, |_| ready(Err(Error::Pending))).now_or_never().unwrap();
            found.add(waited.unwrap(), &mut request.clone());
            let expected = segments.run(&warm, &request, whole).unwrap();
            assert_eq!(found.candidates, expected.candidates, "{metric}, round {round}");
            let rows: u32 = matches.iter().map(RowSet::len).sum();
            assert!(found.scored.rows <= rows.into(), "{metric}, round {round}");
        }
    }
}

#[test]
fn a_handful_of_far_matches_are_all_found() {
    let mut rng = Rng::with_seed(5);
    let mut rows = walks(&mut rng, 10_000, 32);
    rows.iter_mut().step_by(850).for_each(|row| row[0] = 100.0);
    let table = Table::new(Metric::L2, &rows, 10_000);
    let matches = table.filter(|vector| vector[0] == 100.0);
    assert_eq!(table.recall(&rows[1], &table.ask(&rows[1], 10), &matches), 1.0);
    assert_eq!(table.search(&table.ask(&rows[1], 20), &matches).candidates.len(), 12);
    assert_eq!(table.search(&table.ask(&rows[1], 20), &table.filter(|_| false)).candidates, []);
    assert_eq!(
        table.search(&table.ask(&rows[1], 10_000), &table.filter(|_| true)).candidates.len(),
        10_000
    );
}

#[test]
fn of_identical_vectors_the_first_come_back_or_all_if_exhaustive() {
    let mut rng = Rng::with_seed(6);
    let mut rows = walks(&mut rng, 20_000, 40);
    let twin = bell(&mut rng, 40, 1.0);
    rows.iter_mut().step_by(4).for_each(|row| row.clone_from(&twin));
    for metric in [Metric::Cosine, Metric::L2] {
        let table = Table::new(metric, &rows, 20_000);
        for query in [twin.clone(), plus(&twin, &bell(&mut rng, 40, 0.1))] {
            let (mut ask, twins) = (table.ask(&query, 10), table.filter(|row| row == twin));
            let found = table.search(&ask, &table.filter(|_| true)).candidates;
            assert_eq!(
                found.iter().map(|row| row.row).collect_vec(),
                twins[0].iter().take(10).collect_vec()
            );
            ask.request.exhaustive = true;
            let found = table.search(&ask, &table.filter(|_| true)).candidates;
            assert_eq!(found.len(), 5_000);
            assert!(found.iter().map(Candidate::score).all_equal());
        }
    }
}

#[test]
fn vectors_without_a_score_keep_a_number_and_never_hit() {
    let row = |index: usize| match index % 10 {
        0..=3 => None,
        4 => Some(vec![Some(1.0), Some(f64::NAN)]),
        5 => Some(vec![Some(1.0), None]),
        6 => Some(vec![Some(0.0), Some(-0.0)]),
        7 => Some(if index % 20 == 7 { vec![] } else { vec![Some(f64::INFINITY); 3] }),
        _ => Some(vec![Some(1.0), Some(index as f64)]),
    };
    let lists = LargeListArray::from_iter_primitive::<Float64Type, _, _>((0..1010).map(row))
        .slice(10, 1000);
    for (metric, rankable) in [(Metric::Cosine, vec![8, 9]), (Metric::L2, vec![6, 8, 9])] {
        let (mut builder, mut out) = (VectorBuilder::new(metric), ObjectWriter::default());
        builder.push(&lists).unwrap();
        let (part, numbering) = builder.finish_first(&mut out).unwrap();
        let (object, bytes) = out.finish(&());
        let (reads, object) = (Reads::of_objects([(object.id, bytes)]), object.id);
        let expected = (0..1000).filter(|row| rankable.contains(&(row % 10)));
        let expected: RowSet = expected.map(|row| numbering.number_of[row]).collect();
        assert_eq!(part.rankable(&reads, object).unwrap(), expected);
        assert_eq!(part.approximate(&reads, object, numbering.number_of[4]), Ok(None));
        let request = Table { metric, segments: vec![] }.ask(&[1.0, 1.0], 5000);
        let scope = VectorScope { segment: 0, object, part: &part, rows: &RowSet::all(1000) };
        let found = request.run(&reads, &[scope], &|_, _| {});
        assert_eq!(
            found.unwrap().candidates.iter().map(|found| found.row).collect::<RowSet>(),
            expected
        );
    }
    assert_eq!(values(&lists, 8), Some(vec![1.0, 18.0]));
    assert_eq!((values(&lists, 0), values(&lists, 5)), (None, None));
}

#[test]
fn a_column_without_vectors_finds_nothing() {
    let table = Table::new(Metric::Cosine, &vec![vec![0.0; 4]; 10], 5);
    assert_eq!(table.segments[0].part.dimensions(), None);
    assert_eq!(table.search(&table.ask(&[1.0; 4], 3), &table.filter(|_| true)).candidates, []);
}

#[test]
fn wrong_columns_are_refused_with_the_cause() {
    let mut builder = VectorBuilder::new(Metric::L2);
    let pairs =
        FixedSizeListArray::from_iter_primitive::<Float32Type, _, _>([Some([Some(1.0); 2])], 2);
    builder.push(&pairs).unwrap();
    let mut cause = |array: &dyn Array| builder.push(array).unwrap_err().to_string();
    assert_eq!(cause(&array(&[vec![1.0; 3]])), "a vector has 3 dimensions, and earlier ones 2");
    assert_eq!(
        cause(&Int32Array::from(vec![1])),
        "vectors are lists of floats or doubles, not Int32"
    );
    assert!(cause(&array(&[vec![1.0; 70_000]])).contains("the most is 65536"));
}

#[test]
fn a_damaged_header_never_panics() {
    let mut rng = Rng::with_seed(7);
    let mut table = Table::new(Metric::L2, &walks(&mut rng, 1200, 8), 1200);
    let (header, matches) = (to_bytes(&table.segments[0].part), table.filter(|_| true));
    let (mut refused, mut corrupt) = (0, 0);
    for _ in 0..3000 {
        let mut damaged = header.clone();
        damaged[rng.usize(..header.len())] = rng.u8(..);
        let Ok(part) = from_bytes(&damaged) else {
            refused += 1;
            continue;
        };
        table.segments[0].part = part;
        let request = table.ask(&[0.5; 8], 1200);
        let found = run_in_memory(&table.objects(), |reads| {
            request.run(reads, &table.scopes(&matches), &|_, _| {})
        });
        corrupt += usize::from(matches!(found, Err(Error::Corrupt(_))));
    }
    assert!(refused > 0 && corrupt > 0);
}

#[test]
fn resident_signs_give_the_same_candidates_without_being_read() {
    let mut rng = Rng::with_seed(15);
    let table = Table::new(Metric::L2, &walks(&mut rng, 20_000, 70), 10_000);
    let queries = (0..20).map(|_| bell(&mut rng, 70, 1.0)).collect_vec();
    let matches = table.filter(|_| rng.f32() < 0.3);
    let search_all = || {
        let cache = Arc::new(UnboundedCache::default());
        table.objects().into_iter().for_each(|(object, bytes)| cache.keep_stored(object, 0, bytes));
        let (reads, scopes) = (Reads::new(cache.clone()), table.scopes(&matches));
        let search = |query| table.ask(query, 10).run(&reads, &scopes, &|_, _| {}).unwrap();
        (queries.iter().map(|query| search(query).candidates).collect_vec(), cache.weight())
    };
    let (expected, shelved_bytes) = search_all();

    let reads = Reads::of_objects(table.objects());
    let load = |Segment { object, bytes, part, .. }: &Segment| {
        assert!(FirstLayer::new(part).share_with(part).is_none());
        let (mut layer, ends) = (FirstLayer::new(part), (0..=7).map(|at| bytes.len() * at / 7));
        ends.for_each(|end| layer.extend(&reads, *object, part, end as u64).unwrap());
        layer.share_with(part).unwrap()
    };
    let layers = table.segments.iter().map(load).collect_vec();
    let (found, cached_bytes) = search_all();
    assert!(found == expected && cached_bytes < shelved_bytes / 2);
    drop(layers);
    assert_eq!(search_all(), (expected, shelved_bytes));
}
