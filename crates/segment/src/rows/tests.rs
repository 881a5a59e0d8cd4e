//! Compares sets of rows with tree sets.

use std::collections::BTreeSet;

use super::*;

/// Runs of rows, from scattered to solid.
fn random_rows(rng: &mut fastrand::Rng) -> BTreeSet<u32> {
    let end = rng.choice([0, 1, 64, 130, 5_000, 40_000]).unwrap();
    let gap = rng.choice([1, 2, 30, 600, 5_000]).unwrap();
    let run = rng.choice([1, 3, 200]).unwrap();
    let (mut rows, mut next) = (BTreeSet::new(), rng.u32(0..gap));
    while next < end {
        let run_end = end.min(next + rng.u32(1..=run));
        rows.extend(next..run_end);
        next = run_end + rng.u32(0..gap);
    }
    rows
}

#[track_caller]
fn assert_same<'a>(set: &RowSet, expected: impl IntoIterator<Item = &'a u32>) {
    let expected = expected.into_iter().copied().collect_vec();
    assert_eq!(set.iter().collect_vec(), expected);
    assert_eq!(set.len() as usize, expected.len());
    assert_eq!(set.end(), expected.last().map_or(0, |last| last + 1));
}

#[test]
fn algebra_equals_a_tree_set() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..1_000 {
        let models = [(); 3].map(|()| random_rows(&mut rng));
        let sets = models.each_ref().map(|rows| RowSet::from_sorted(rows.iter().copied()));
        let ([a, b, c], [left, right, _]) = (&models, &sets);
        assert_same(&left.and(right), a.intersection(b));
        assert_same(&left.or(right), a.union(b));
        assert_same(&left.and_not(right), a.difference(b));
        assert_same(&RowSet::union(&sets), (a | b).union(c));
        assert_eq!(left.and_len(right) as usize, a.intersection(b).count());
        assert_eq!(left == right, a == b);
        let rows = rng.u32(0..6_000);
        assert_same(&RowSet::all(rows).and(left), a.range(..rows));
        assert_same(&RowSet::from_words(left.to_words(40_000)), a);
    }
}

#[test]
fn stored_rows_among_a_few_equal_a_tree_set() {
    let mut rng = fastrand::Rng::with_seed(4);
    for _ in 0..3_000 {
        let (model, few) = (random_rows(&mut rng), random_rows(&mut rng));
        let stored = RowSet::from_sorted(model.iter().copied()).encode();
        let rows = rng.choice([40_000, 40_001, 1 << 24]).unwrap();
        let runs =
            few.iter().map(|&row| row..row + 1).coalesce(|run, next| match run.end == next.start {
                true => Ok(run.start..next.end),
                false => Err((run, next)),
            });
        let among = RowSet::from_ranges(runs.collect_vec().into_iter());
        assert_same(&among, &few);
        assert_same(&Postings::new(&stored, rows).unwrap().among(&among), model.intersection(&few));
        model.last().inspect(|&&last| assert!(Postings::new(&stored, last).is_err()));
    }
}

#[test]
fn ranges_equal_a_tree_set() {
    let mut rng = fastrand::Rng::with_seed(2);
    for _ in 0..500 {
        let model = random_rows(&mut rng);
        let set: RowSet = model.iter().rev().copied().collect();
        let longest = rng.choice([1, 5, 256, 2_000]).unwrap();
        let partition = Partition::new((0..rng.usize(0..200)).map(|_| rng.u32(1..=longest)));
        let (mut touched, mut window_of) = (Vec::new(), set.windows());
        for part in 0..partition.rows().checked_sub(1).map_or(0, |row| partition.part_of(row) + 1) {
            let Range { start, end } = partition.range(part);
            assert_eq!(partition.part_of(rng.u32(start..end)), part);
            let expected = model.range(start..end).copied().collect_vec();
            touched.extend(expected.first().map(|_| part));
            assert_eq!(set.count_range(start..end) as usize, expected.len());
            assert_eq!(set.iter_range(start..end).collect_vec(), expected);
            let window = window_of(start..end.min(start + 256));
            let near = expected.iter().map(|row| row - start).filter(|at| *at < 256).collect_vec();
            assert_eq!((window.count() as usize, window.iter().collect_vec()), (near.len(), near));
            assert_eq!(set.contains(start), model.contains(&start));
        }
        assert_eq!(partition.touched_by(&set), touched);
    }
}

#[test]
fn encoding_round_trips_and_survives_damage() {
    let mut rng = fastrand::Rng::with_seed(3);
    for _ in 0..1_000 {
        let model = random_rows(&mut rng);
        let mut bytes = RowSet::from_sorted(model.iter().copied()).encode();
        assert_same(&RowSet::decode(&bytes, 40_000).unwrap(), &model);
        let mut bits = RowBits::new(40_000);
        bits.insert_encoded(&bytes).unwrap();
        assert_same(&bits.finish(), &model);
        let Some(&last) = model.last() else { continue };
        assert!(RowSet::decode(&bytes, last).is_err());
        let place = rng.usize(..bytes.len());
        bytes[place] = rng.u8(..);
        assert!(RowSet::decode(&bytes, 40_000).map_or(true, |set| set.end() <= 40_000));
    }
}
