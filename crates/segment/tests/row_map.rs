//! Compares row maps with a plain list of addresses.

use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;
use itertools::Itertools;
use lakepin_blocks::{Error, NoCache, ObjectId, Reads, Result, run_in_memory};
use lakepin_segment::{Address, RowFinder, RowMap, RowSet};

type Place = Option<(u32, u64)>;

struct Fixture {
    map: RowMap,
    objects: [(ObjectId, Bytes); 1],
    model: Vec<Option<Address>>,
}

impl Fixture {
    fn new(files: &[Arc<str>], places: &[Place]) -> Self {
        let (object, bytes) = RowMap::write(files, places);
        let objects = [(object.id, bytes)];
        let map = run_in_memory(&objects, |reads| RowMap::open(reads, object)).unwrap().0;
        let address = |(file, position)| Address { file: files[file as usize].clone(), position };
        Self { map, objects, model: places.iter().map(|place| place.map(address)).collect() }
    }

    /// Runs of rows from unsorted files, in order or shuffled, some of them dead.
    fn random(rng: &mut Rng) -> Self {
        let mut files =
            (0..rng.u32(1..8)).map(|i| format!("s3://lake/{}", 2 * i).into()).collect_vec();
        rng.shuffle(&mut files);
        let first_position = rng.choice([0, 0, 1 << 40]).unwrap();
        let mut next_positions = vec![first_position; files.len()];
        let (longest_run, dead_share) = (rng.choice([1, 200, 5_000]).unwrap(), rng.f64().powi(4));
        let (rows, mut runs) = (rng.choice([0, 1, 1_024, 1_025, 9_000]).unwrap(), Vec::new());
        for _ in 0..rows / longest_run * 3 + 9 {
            let file = rng.usize(..files.len());
            let start = next_positions[file] + rng.u64(..2);
            next_positions[file] = start + rng.u64(1..=longest_run as u64);
            let is_live = rng.f64() >= dead_share;
            runs.push(
                (start..next_positions[file]).map(move |at| is_live.then_some((file as u32, at))),
            );
        }
        if rng.bool() {
            rng.shuffle(&mut runs);
        }
        Self::new(&files, &runs.into_iter().flatten().take(rows).collect_vec())
    }

    #[track_caller]
    fn in_one_wave<T>(&self, compute: impl FnMut(&Reads) -> Result<T>) -> T {
        let (value, waves) = run_in_memory(&self.objects, compute).unwrap();
        assert!(waves <= 1);
        value
    }

    fn live(&self) -> impl Iterator<Item = (u32, Address)> {
        (0..).zip(&self.model).filter_map(|(row, address)| Some((row, address.clone()?)))
    }
}

fn random_address(rng: &mut Rng) -> Address {
    let position = rng.choice([0, 0, 1 << 40, u64::MAX - 3_000]).unwrap() + rng.u64(..=3_000);
    Address { file: format!("s3://lake/{}", rng.u32(..15)).into(), position }
}

#[test]
fn addresses_equal_the_list() {
    for seed in 0..200 {
        let rng = &mut Rng::with_seed(seed);
        let fixture = Fixture::random(rng);
        let map = &fixture.map;
        let address =
            |(file, position)| Address { file: map.files()[file as usize].clone(), position };
        let mut places: Vec<Place> = vec![None; map.rows() as usize];
        for span in fixture.in_one_wave(|reads| map.spans(reads)) {
            span.places().for_each(|(row, place)| places[row as usize] = Some(place));
        }
        assert!(places.iter().map(|place| place.map(address)).eq(fixture.model.clone()));
        let files = fixture.live().map(|(_, address)| address.file).sorted().dedup().collect_vec();
        assert_eq!(map.files(), files);

        let live = fixture.live().collect_vec();
        let (rows, expected): (Vec<_>, Vec<_>) =
            (0..50).flat_map(|_| rng.choice(&live).cloned()).unzip();
        assert_eq!(fixture.in_one_wave(|reads| map.addresses(reads, &rows)), expected);
        let dead =
            (0..=map.rows()).find(|&row| live.binary_search_by_key(&row, |at| at.0).is_err());
        let refusal =
            run_in_memory(&fixture.objects, |reads| map.addresses(reads, dead.as_slice()));
        assert!(matches!(refusal, Err(Error::Corrupt(_))));
    }
}

#[test]
fn the_rows_at_addresses_equal_the_list() {
    for seed in 0..20 {
        let rng = &mut Rng::with_seed(seed);
        let files = ["a", "b", "c"].map(Arc::from);
        let all = (0..3).cartesian_product(0..20_000).collect_vec();
        let mut runs = all.chunks(rng.usize(1..4)).filter(|_| rng.u8(..4) > 0).collect_vec();
        rng.shuffle(&mut runs);
        let places = runs.concat().into_iter().map(|at| (rng.u8(..9) > 0).then_some(at));
        let places = places.collect_vec();
        let (object, bytes) = RowMap::write(&files, &places);
        let objects = [(object.id, bytes)];
        let finder: RowFinder =
            run_in_memory(&objects, |reads| RowMap::open(reads, object)).unwrap().0.into();
        let wanted = (0..seed * 500).map(|_| (rng.u32(..3), rng.u64(..21_000)));
        let wanted = wanted.sorted().dedup().collect_vec();
        let (found, waves) = run_in_memory(&objects, |r| finder.rows_at(r, &wanted)).unwrap();
        let mapped = (0..).zip(places).filter_map(|(row, place)| Some((row, place?)));
        let expected = mapped.filter(|(_, at)| wanted.binary_search(at).is_ok());
        assert!(found.into_iter().sorted().eq(expected.map(|(row, (file, _))| (row, file))));
        assert!(waves <= 1);
    }
}

#[test]
fn first_equals_a_sort() {
    for seed in 0..200 {
        let rng = &mut Rng::with_seed(seed);
        let fixture = Fixture::random(rng);
        for share in [1.0, 0.1, 0.001] {
            let mut expected = fixture.live().filter(|_| rng.f64() < share).collect_vec();
            let among = RowSet::from_sorted(expected.iter().map(|(row, _)| *row));
            let own = rng.choice(&expected).map(|(_, address)| address.clone());
            let after = [None, own, Some(random_address(rng))][rng.usize(..3)].clone();
            let count = rng.choice([0, 1, 10, 2_000, usize::MAX]).unwrap();
            expected.retain(|(_, address)| Some(address) > after.as_ref());
            expected.sort_by(|a, b| a.1.cmp(&b.1));
            expected.truncate(count);
            let first = |reads: &Reads| fixture.map.first(reads, &among, after.as_ref(), count);
            assert!(fixture.in_one_wave(first) == expected, "seed {seed}");
        }
    }
}

#[test]
fn rows_in_order_take_little_room_and_one_block_to_page_through() {
    let places = (0..1_000_000).map(|position| Some((0, position))).collect_vec();
    let Fixture { map, objects: [(_, bytes)], model } = Fixture::new(&["a".into()], &places);
    assert!(bytes.len() < 30_000, "{}", bytes.len());
    let reads = Reads::new(Arc::new(NoCache));
    let first = map.first(&reads, &RowSet::all(map.rows()), model[1_023].as_ref(), 10);
    assert_eq!(first, Err(Error::Pending));
    let wave = reads.take_wave();
    map.hint(&reads, 1_024..1_034);
    assert_eq!(wave, reads.take_wave());
}
