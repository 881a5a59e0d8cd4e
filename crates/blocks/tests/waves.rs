//! What goes into a wave, and what is at hand after it.

use std::any::Any;
use std::future::ready;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use lakepin_blocks::{
    Block, Cache, CacheKey, Error, NoCache, ObjectId, ObjectWriter, Reads, UnboundedCache, Wave,
    all, run_in_memory,
};
use parking_lot::Mutex;

/// An object whose block `i` holds `lengths[i]` times the byte `i`.
fn object_of(lengths: impl IntoIterator<Item = usize>) -> (ObjectId, Vec<Block>, Bytes) {
    let mut writer = ObjectWriter::default();
    let blocks = lengths.into_iter().zip(0..).map(|(len, i)| writer.block(&vec![i; len])).collect();
    let (object, bytes) = writer.finish(&());
    (object.id, blocks, bytes)
}

fn slice(bytes: &Bytes, range: Range<u64>) -> Bytes {
    bytes.slice(range.start as usize..range.end as usize)
}

fn covers(outer: &Range<u64>, inner: &Range<u64>) -> bool {
    outer.start <= inner.start && inner.end <= outer.end
}

#[test]
fn a_wave_covers_what_was_wanted_and_is_not_repeated() {
    let mut rng = fastrand::Rng::with_seed(1);
    let objects = [(); 2].map(|()| {
        object_of((0..60).map(|_| rng.choice([0, 900, 50_000, 200_000, 1_200_000]).unwrap()))
    });
    for _ in 0..300 {
        let reads = Reads::new(Arc::new(NoCache));
        let mut wanted = Vec::new();
        for _wave in 0..3 {
            for _ in 0..rng.usize(..12) {
                let (id, blocks, _) = rng.choice(&objects).unwrap();
                let first = rng.usize(..blocks.len() - 3);
                let span = &blocks[first..=first + rng.usize(..3)];
                let len = span.iter().map(|block| block.len).sum();
                reads.hint(*id, Block { offset: span[0].offset, len });
                wanted.extend(span.iter().map(|&block| (*id, block)));
            }
            let wave = reads.take_wave();
            assert!(wave.is_sorted_by(|a, b| (a.0, a.1.end) < (b.0, b.1.end)));
            for (id, range) in wave {
                let (_, _, bytes) = objects.iter().find(|object| object.0 == id).unwrap();
                reads.supply(id, range.start, slice(bytes, range));
            }
            for &(id, block) in &wanted {
                reads.hint(id, block);
            }
            assert_eq!(reads.take_wave(), []);
        }
        assert!(wanted.iter().take(4).all(|&(id, block)| reads.bytes(id, block).is_ok()));
    }
}

#[test]
fn near_ranges_are_joined_up_to_a_limit() {
    let (id, blocks, _) = object_of([10, 1_000, 10, 200_000, 10, 600_000, 600_000]);
    let wave_of = |indexes: &[usize]| {
        let reads = Reads::new(Arc::new(NoCache));
        for &index in indexes {
            assert_eq!(reads.bytes(id, blocks[index]), Err(Error::Pending));
        }
        reads.take_wave().into_iter().map(|(_, range)| range).collect::<Vec<_>>()
    };
    assert_eq!(wave_of(&[2, 0, 2, 4]), [0..blocks[2].range().end, blocks[4].range()]);
    assert_eq!(wave_of(&[5, 6]), [blocks[5].range(), blocks[6].range()]);
}

#[test]
fn a_block_is_at_hand_if_any_supplied_range_covers_it() {
    let mut rng = fastrand::Rng::with_seed(2);
    let (id, blocks, bytes) = object_of((0..20).map(|_| rng.usize(..6)));
    for _ in 0..2_000 {
        let (reads, mut supplied) = (Reads::new(Arc::new(NoCache)), Vec::new());
        for _ in 0..rng.usize(..10) {
            let start = rng.u64(..bytes.len() as u64);
            let range = start..rng.u64(start..=(start + 40).min(bytes.len() as u64));
            reads.supply(id, start, slice(&bytes, range.clone()));
            supplied.push(range);
        }
        for (&block, index) in blocks.iter().zip(0..) {
            let payload = vec![index; (block.len - Block::OVERHEAD) as usize];
            let is_covered = supplied.iter().any(|range| covers(range, &block.range()));
            let expected = if is_covered { Ok(payload.into()) } else { Err(Error::Pending) };
            assert_eq!(reads.bytes(id, block), expected);
            assert_eq!(reads.bytes(ObjectId([0xFF; 16]), block), Err(Error::Pending));
        }
    }
}

#[test]
fn all_shares_a_wave_that_collect_would_split() {
    let (id, blocks, bytes) = object_of([1, 200_000, 1, 200_000, 1]);
    let (objects, apart) = ([(id, bytes)], [blocks[0], blocks[2], blocks[4]]);
    let together = |reads: &Reads| all(apart.map(|block| reads.bytes(id, block)));
    let in_turn = |reads: &Reads| apart.iter().map(|&block| reads.bytes(id, block)).collect();
    let (payloads, waves) = run_in_memory(&objects, together).unwrap();
    assert_eq!(waves, 1);
    assert_eq!(run_in_memory(&objects, in_turn), Ok((payloads, 3)));
    assert_eq!(all([Err(Error::Pending), Ok(1), Err(Error::Late)]), Err(Error::Late));
}

#[test]
fn values_outlive_a_query_and_are_told_apart_by_inputs_and_computation() {
    let (id, blocks, bytes) = object_of([3]);
    let cache = Arc::new(UnboundedCache::default());
    let (first, second) = (Reads::new(cache.clone()), Reads::new(cache));
    first.supply(id, 0, bytes);
    for reads in [&first, &second] {
        assert_eq!(*reads.decoded(id, blocks[0], |bytes| Ok(bytes.to_vec())).unwrap(), [0; 3]);
    }
    let doubled = |reads: &Reads, n: u8| reads.memo(n, |_, n| Ok(vec![2 * n])).unwrap();
    assert_eq!((&*doubled(&first, 1), &*doubled(&first, 2)), (&vec![2], &vec![4]));
    assert!(Arc::ptr_eq(&doubled(&first, 1), &doubled(&second, 1)));
    assert_eq!(*first.memo(1u8, |_, n| Ok(vec![3 * n])).unwrap(), [3]);
    assert_eq!(second.take_wave(), []);
}

/// A disk that holds one object until any of it is found to be damaged.
struct Disk(Mutex<Option<Bytes>>);

impl Cache for Disk {
    fn value(&self, _: CacheKey) -> Option<Arc<dyn Any + Send + Sync>> {
        None
    }

    fn keep_value(&self, _: CacheKey, _: Arc<dyn Any + Send + Sync>, _: usize) {}

    fn stored(&self, _: ObjectId, range: Range<u64>) -> Option<Bytes> {
        self.0.lock().as_ref().map(|bytes| slice(bytes, range))
    }

    fn keep_stored(&self, _: ObjectId, _: u64, _: Bytes) {}

    fn forget_stored(&self, _: ObjectId, _: Range<u64>) {
        *self.0.lock() = None;
    }
}

#[test]
fn damage_on_disk_is_a_miss_and_damage_in_the_store_an_error() {
    let (id, blocks, bytes) = object_of([4, 4]);
    let mut damaged = bytes.to_vec();
    damaged[blocks[1].offset as usize] ^= 1;
    let disk = Arc::new(Disk(Mutex::new(Some(damaged.clone().into()))));
    let reads = Reads::new(disk.clone());
    assert!(reads.bytes(id, blocks[0]).is_ok());
    assert_eq!(reads.bytes(id, blocks[1]), Err(Error::Pending));
    assert!(disk.0.lock().is_none());
    assert_eq!(reads.take_wave(), [(id, blocks[1].range())]);
    reads.supply(id, 0, damaged.into());
    assert!(matches!(reads.bytes(id, blocks[1]), Err(Error::Corrupt(_))));
}

#[test]
fn a_slow_disk_is_read_before_the_store_is_asked_for_what_it_lacks_or_has_damaged() {
    let [(held, blocks, bytes), (lacked, _, others)] = [(); 2].map(|()| object_of([4, 4, 4]));
    for (is_damaged, needs_other) in [(false, false), (false, true), (true, false)] {
        let cache = Arc::new(UnboundedCache { is_slow: true, ..Default::default() });
        let mut on_disk = bytes.to_vec();
        on_disk[blocks[1].offset as usize] ^= u8::from(is_damaged);
        cache.keep_stored(held, 0, on_disk.into());
        let (reads, mut waves) = (Reads::new(cache), Vec::new());
        let wanted = [(held, blocks[0]), (held, blocks[1]), (lacked, blocks[0])];
        let wanted = &wanted[..2 + usize::from(needs_other)];
        let compute = || {
            reads.hint(lacked, blocks[2]);
            ready(all(wanted.iter().map(|&(object, block)| reads.bytes(object, block))))
        };
        let fetch = |wave: Wave| {
            for (object, range) in &wave {
                let whole = if *object == held { &bytes } else { &others };
                reads.supply(*object, range.start, slice(whole, range.clone()));
            }
            waves.push(wave);
            ready(Ok::<_, Error>(()))
        };
        let payloads = reads.run(compute, fetch).now_or_never().unwrap().unwrap();
        assert_eq!(payloads[..2], [vec![0; 4], vec![1; 4]]);
        assert_eq!(waves.len(), usize::from(is_damaged || needs_other));
        let of_held = waves.iter().flatten().filter(|(object, _)| *object == held);
        assert!(of_held.map(|it| it.1.clone()).eq(is_damaged.then(|| blocks[1].range())));
        assert_eq!(reads.damaged(), None);
    }
}

/// A disk that holds an object, and has only some of its blocks ready.
struct PartlyReady {
    bytes: Bytes,
    ready: Vec<Block>,
    tries: Mutex<usize>,
    waves: Mutex<Vec<Wave>>,
}

impl Cache for PartlyReady {
    fn value(&self, _: CacheKey) -> Option<Arc<dyn Any + Send + Sync>> {
        None
    }

    fn keep_value(&self, _: CacheKey, _: Arc<dyn Any + Send + Sync>, _: usize) {}

    fn stored(&self, _: ObjectId, range: Range<u64>) -> Option<Bytes> {
        *self.tries.lock() += 1;
        self.ready.iter().any(|it| it.range() == range).then(|| slice(&self.bytes, range))
    }

    fn read_stored(&self, wave: Wave) -> BoxFuture<'_, Vec<Option<Bytes>>> {
        let read = wave.iter().map(|(_, range)| Some(slice(&self.bytes, range.clone()))).collect();
        self.waves.lock().push(wave);
        Box::pin(ready(read))
    }

    fn holds(&self, _: ObjectId, _: Range<u64>) -> bool {
        true
    }

    fn keep_stored(&self, _: ObjectId, _: u64, _: Bytes) {}

    fn forget_stored(&self, _: ObjectId, _: Range<u64>) {}
}

#[test]
fn a_disks_wave_leaves_out_what_is_ready_and_a_cold_disk_is_hardly_asked() {
    let (id, blocks, bytes) = object_of([10; 60]);
    for (ready_one_in, in_wave, most_tries) in [(1, 1, 60), (2, 31, 60), (100, 60, 5)] {
        let is_ready = |place: &usize| place.is_multiple_of(ready_one_in);
        let ready = (1..60).filter(is_ready).map(|place| blocks[place]).collect();
        let (tries, waves) = Default::default();
        let disk = Arc::new(PartlyReady { bytes: bytes.clone(), ready, tries, waves });
        let reads = Reads::new(disk.clone());
        assert_eq!(reads.bytes(id, blocks[0]), Err(Error::Pending));
        assert!(blocks[1..].iter().all(|block| reads.hint_disk(id, *block)));
        assert_eq!(reads.read_disk().now_or_never(), Some(true));
        for (byte, block) in (0..).zip(&blocks) {
            assert_eq!(reads.bytes(id, *block).unwrap(), vec![byte; 10]);
        }
        assert_eq!(disk.waves.lock().concat().len(), in_wave);
        assert!(*disk.tries.lock() <= most_tries);
    }
}

#[test]
fn blocks_that_are_read_together_equal_those_that_are_read_alone() {
    let mut rng = fastrand::Rng::with_seed(3);
    let (id, blocks, bytes) = object_of((0..40).map(|_| rng.usize(..9000)));
    for _ in 0..500 {
        let (first, step) = (rng.usize(..40), rng.usize(1..4));
        let some: Vec<_> =
            blocks[first..].iter().copied().step_by(step).take(rng.usize(..6)).collect();
        let mut on_disk = bytes[..rng.usize(bytes.len() / 2..=bytes.len())].to_vec();
        if let Some(byte) = on_disk.get_mut(rng.usize(..4 * bytes.len())) {
            *byte ^= 1;
        }
        let [together, alone] = [(); 2].map(|()| {
            let cache = Arc::new(UnboundedCache::default());
            cache.keep_stored(id, 0, on_disk.clone().into());
            Reads::new(cache)
        });
        for (read, &block) in together.each(id, &some).zip(&some) {
            let truth = block.verify(id, slice(&bytes, block.range()));
            // Once damage is found, this disk forgets the whole object.
            let expected = if alone.bytes(id, block).is_ok() || read.is_ok() {
                truth
            } else {
                Err(Error::Pending)
            };
            assert_eq!(read, expected);
        }
    }
}

#[test]
fn a_computation_that_never_waits_stops_at_its_deadline() {
    let deadline = std::time::Instant::now() + std::time::Duration::from_millis(20);
    let reads = Reads::of_objects([]);
    let step = || reads.kept((ObjectId::derived(1), 0), || Ok(vec![0_u8]));
    lakepin_blocks::Patience::default().until(Some(deadline)).watch(|| {
        assert_eq!(std::iter::repeat_with(step).find_map(Result::err), Some(Error::Late));
        assert!(std::time::Instant::now() >= deadline);
        assert!((0..100).all(|_| step().is_err()));
    });
}
