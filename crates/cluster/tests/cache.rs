//! The node cache against a model in which every byte is a function of its object and offset.

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use lakepin_blocks::{Block, Cache, ObjectId, Reads};
use lakepin_cluster::NodeCache;

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

fn id(object: u64) -> ObjectId {
    ObjectId::derived(object)
}

fn truth(object: u64, range: Range<u64>) -> Bytes {
    range.map(|at| ((at ^ object << 32).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 56) as u8).collect()
}

async fn warm(cache: &NodeCache, object: u64, range: Range<u64>) {
    cache.warm(id(object), range.start, truth(object, range)).await;
}

/// What a wave would get: from the page cache, or else from the disk.
async fn stored(cache: &NodeCache, object: u64, range: Range<u64>) -> Option<Bytes> {
    match cache.stored(id(object), range.clone()) {
        None => cache.read_stored(vec![(id(object), range)]).await.remove(0),
        ready => ready,
    }
}

fn random_range(rng: &mut fastrand::Rng, object_bytes: u64) -> Range<u64> {
    let (start, scale) = (rng.u64(..object_bytes), rng.u32(4..20));
    start..object_bytes.min(start + rng.u64(1..1 << scale))
}

fn bytes_in(dir: &Path) -> u64 {
    std::fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().metadata().unwrap().len()).sum()
}

#[tokio::test]
async fn with_room_to_spare_it_holds_exactly_what_was_kept() {
    let cache = NodeCache::open(None, 0, 64 * MIB);
    let mut kept = vec![vec![false; MIB as usize]; 20];
    let mut rng = fastrand::Rng::with_seed(1);
    for step in 0..4000 {
        let (object, range) = (rng.u64(..20), random_range(&mut rng, MIB));
        let model = &mut kept[object as usize];
        let span = range.start as usize..range.end as usize;
        if step % 200 == 0 {
            cache.forget_objects([id(object)]);
            model.fill(false);
        } else if step % 4 == 0 {
            warm(&cache, object, range).await;
            model[span].fill(true);
        } else {
            let expected = (!model[span].contains(&false)).then(|| truth(object, range.clone()));
            assert_eq!(cache.holds(id(object), range.clone()), expected.is_some());
            assert!(stored(&cache, object, range).await == expected);
        }
    }
    let held = kept.iter().flatten().filter(|is_kept| **is_kept).count() as u64;
    for (object, kept) in (0..).zip(&kept) {
        let held = kept.iter().filter(|is_kept| **is_kept).count() as u64;
        assert_eq!(cache.disk_bytes_of(id(object)), held);
    }
    assert_eq!(cache.stats().disk_bytes, held);
    let room: u64 = (0..20).map(|object| cache.disk_room_of(id(object))).sum();
    assert_eq!(cache.free_disk_bytes(), cache.disk_capacity() - room);
}

#[test]
fn readers_that_race_eviction_never_get_a_wrong_byte() {
    let dir = tempfile::tempdir().unwrap();
    let cache = NodeCache::open(Some(dir.path()), 0, MIB);
    let objects: Vec<Bytes> = (0..8).map(|object| truth(object, 0..512 * KIB)).collect();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let work = |seed| {
        let mut rng = fastrand::Rng::with_seed(seed);
        for step in 0..20_000 {
            let (object, range) = (rng.u64(..8), random_range(&mut rng, 512 * KIB));
            let expected = objects[object as usize].slice(range.start as usize..range.end as usize);
            let read = match step % 3 {
                0 => {
                    runtime.block_on(cache.read_stored(vec![(id(object), range.clone())])).remove(0)
                }
                _ => cache.stored(id(object), range.clone()),
            };
            match read {
                Some(_) if step % 10 == 0 => cache.forget_stored(id(object), range),
                Some(bytes) => assert!(bytes == expected),
                None => cache.keep_stored(id(object), range.start, expected),
            }
        }
    };
    std::thread::scope(|scope| (0..4).for_each(|seed| drop(scope.spawn(move || work(seed)))));
    assert!(cache.stats().disk_hits > 0);
    assert!(bytes_in(dir.path()) <= MIB);
}

#[tokio::test]
async fn what_is_read_survives_a_scan_and_retired_space_is_used_first() {
    let cache = NodeCache::open(None, 0, 8 * MIB);
    warm(&cache, 0, 0..MIB).await;
    for object in 1..100 {
        warm(&cache, object, 0..MIB).await;
        assert!(stored(&cache, 0, 0..MIB).await.is_some());
    }
    let held = || (1..99).filter(|object| cache.holds(id(*object), 0..MIB)).collect::<Vec<_>>();
    let before = held();
    cache.forget_objects([id(99)]);
    warm(&cache, 100, 0..MIB).await;
    assert!(before.len() >= 4 && held() == before && cache.holds(id(100), 0..MIB));
}

/// Opens the folder of an `old` cache as the next process would. Unless that was closed, it is as if killed.
fn reopen(old: NodeCache, dir: &Path, bytes: u64) -> NodeCache {
    drop(old);
    // The old writer thread keeps the file locked until it has seen the end of its queue.
    std::fs::File::open(dir.join("lakepin.cache")).unwrap().lock().unwrap();
    NodeCache::open(Some(dir), 0, bytes)
}

/// B765.
#[tokio::test]
async fn a_cache_that_is_never_closed_keeps_all_that_it_held_and_no_wrong_byte() {
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(4));
    let mut cache = NodeCache::open(Some(dir.path()), 0, 4 * MIB);
    for _ in 0..30 {
        for _ in 0..rng.u32(1..2_000) >> rng.u32(..8) {
            let (object, range) = (rng.u64(..20), random_range(&mut rng, 512 * KIB));
            match rng.u32(..20) {
                0 => cache.forget_stored(id(object), range),
                _ => warm(&cache, object, range).await,
            }
        }
        let ranges = (0..2_000).map(|_| (rng.u64(..20), random_range(&mut rng, 512 * KIB)));
        let ranges = ranges.map(|(it, range)| (it, cache.holds(id(it), range.clone()), range));
        let ranges = Vec::from_iter(ranges);
        cache = reopen(cache, dir.path(), 4 * MIB);
        for (object, was_held, range) in ranges {
            match stored(&cache, object, range.clone()).await {
                Some(bytes) => assert!(bytes == truth(object, range)),
                None => assert!(!was_held),
            }
        }
        let room: u64 = (0..20).map(|object| cache.disk_room_of(id(object))).sum();
        assert_eq!(cache.free_disk_bytes(), cache.disk_capacity() - room);
    }
}

/// B765.
#[tokio::test]
async fn a_lock_that_outlasts_its_process_a_little_is_waited_for() {
    let dir = tempfile::tempdir().unwrap();
    let old = NodeCache::open(Some(dir.path()), 0, 4 * MIB);
    warm(&old, 1, 0..MIB).await;
    std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_millis(100));
        drop(old);
    });
    assert!(NodeCache::open(Some(dir.path()), 0, 4 * MIB).holds(id(1), 0..MIB));
}

#[tokio::test]
async fn only_an_intact_cache_is_reopened_and_only_as_far_as_it_fits() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("notes.txt"), "mine").unwrap();
    let reopen = async |old: NodeCache, bytes| reopen(old, dir.path(), bytes);
    let cache = NodeCache::open(Some(dir.path()), 0, 8 * MIB);
    warm(&cache, 1, 0..6 * MIB).await;
    cache.close().await;

    let cache = reopen(cache, 8 * MIB).await;
    assert!(stored(&cache, 1, 5..6 * MIB).await == Some(truth(1, 5..6 * MIB)));
    cache.close().await;

    let cache = reopen(cache, 2 * MIB).await;
    assert!(stored(&cache, 1, 0..MIB).await == Some(truth(1, 0..MIB)));
    assert!(bytes_in(dir.path()) <= 2 * MIB + 4);

    // The old list still names what the smaller file has lost.
    let cache = reopen(cache, 8 * MIB).await;
    assert!(cache.holds(id(1), 0..MIB) && !cache.holds(id(1), 5 * MIB..6 * MIB));
    warm(&cache, 2, 0..MIB).await;
    cache.close().await;

    let file = std::fs::File::options().write(true).open(dir.path().join("lakepin.cache")).unwrap();
    file.write_all_at(&[0x55; 4], 20).unwrap();
    assert_eq!(reopen(cache, 2 * MIB).await.stats().disk_bytes, 0);
    assert_eq!(std::fs::read(dir.path().join("notes.txt")).unwrap(), b"mine");
}

#[tokio::test]
async fn a_shared_truncated_or_unusable_disk_only_misses() {
    let dir = tempfile::tempdir().unwrap();
    let [first, second] = [(); 2].map(|()| NodeCache::open(Some(dir.path()), 0, 2 * MIB));
    warm(&first, 1, 0..MIB).await;
    warm(&second, 2, 0..MIB).await;
    assert!(stored(&first, 1, 0..MIB).await == Some(truth(1, 0..MIB)));
    assert!(stored(&second, 2, 0..MIB).await == Some(truth(2, 0..MIB)));

    let file = dir.path().join("lakepin.cache");
    std::fs::write(&file, "").unwrap();
    let first = Arc::new(first);
    let reads = Reads::new(first.clone());
    assert!(reads.bytes(id(1), Block { offset: 0, len: 9000 }).is_err() && reads.read_disk().await);
    assert!(stored(&first, 1, 0..MIB).await.is_none() && !first.holds(id(1), 0..9000));

    for cache in [
        NodeCache::open(Some(&file), 0, MIB),
        NodeCache::open(None, 0, 0),
        NodeCache::open(None, 0, 1),
    ] {
        warm(&cache, 1, 0..KIB).await;
        assert!(cache.stored(id(1), 0..KIB).is_none() && cache.disk_capacity() == 0);
    }
}

#[test]
fn memory_fits_large_values_and_keeps_hot_ones_within_its_limit() {
    let cache = NodeCache::open(None, 256 * MIB, MIB);
    cache.keep_value((id(0), 0), Arc::new(7_u8), 16 << 20);
    for offset in 0..5000 {
        assert!(cache.value((id(0), 0)).is_some());
        cache.keep_value((id(1), offset), Arc::new(()), 1 << 20);
        assert!(cache.stats().memory_bytes <= 256 * MIB);
    }
    cache.set_aside(100 * MIB);
    assert!((200 * MIB..=256 * MIB).contains(&cache.stats().memory_bytes));
    cache.forget_objects([id(0), id(1)]);
    assert_eq!(cache.stats().memory_bytes, 100 * MIB);

    let off = NodeCache::open(None, 0, 0);
    off.keep_value((id(0), 0), Arc::new(()), 0);
    assert!(off.value((id(0), 0)).is_none());
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn with_no_disk_ranges_are_kept_within_the_memory_limit() {
    let cache = NodeCache::open(None, 8 * MIB, 0);
    warm(&cache, 1, 0..MIB).await;
    assert!(cache.stored(id(1), 7..MIB) == Some(truth(1, 7..MIB)));
    assert!(cache.memory_capacity() + cache.disk_capacity() <= 8 * MIB);
}

#[tokio::test]
async fn protected_objects_stay_until_they_are_released() {
    let cache = NodeCache::open(None, 0, 8 * MIB);
    cache.protect(id(100), [id(0)]);
    for object in 0..10 {
        warm(&cache, object, 0..3 * MIB).await;
    }
    assert!(cache.holds(id(0), 0..3 * MIB) && !cache.holds(id(1), 0..3 * MIB));

    cache.protect(id(100), (10..14).map(id));
    for object in 10..14 {
        warm(&cache, object, 0..3 * MIB).await;
    }
    warm(&cache, 20, 0..MIB).await;
    let held = (0..=20).filter(|object| cache.holds(id(*object), 0..MIB));
    assert!(held.eq([10, 11, 12]) && cache.disk_bytes_of(id(11)) == 3 * MIB);
}

#[tokio::test]
async fn small_objects_fill_the_disk_by_pages_and_leave_room_for_protected_ones() {
    let cache = NodeCache::open(None, 0, 16 * MIB);
    cache.protect(id(0), [id(0)]);
    for object in 1..=4000 {
        warm(&cache, object, 0..300).await;
    }
    assert!((1..=4000).all(|object| cache.disk_room_of(id(object)) == NodeCache::room_for(300)));
    cache.forget_objects((1..=4000).step_by(3).map(id));
    for start in (0..MIB).step_by(5000) {
        warm(&cache, 0, start..start + 100).await;
    }
    let all = 0..cache.disk_capacity();
    warm(&cache, 0, all.clone()).await;
    assert!(stored(&cache, 0, all.clone()).await == Some(truth(0, all)));
}

#[cfg(target_os = "linux")]
fn empty_page_cache(dir: &std::path::Path) {
    for entry in std::fs::read_dir(dir).unwrap() {
        let file = std::fs::File::open(entry.unwrap().path()).unwrap();
        file.sync_data().unwrap();
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn what_the_page_cache_lacks_is_read_only_in_a_wave() {
    // The usual temporary directory may be in memory.
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let cache = NodeCache::open(Some(dir.path()), 0, 64 * MIB);
    warm(&cache, 1, 0..32 * MIB).await;
    empty_page_cache(dir.path());
    warm(&cache, 3, 0..MIB).await;
    assert!(cache.stored(id(3), 0..MIB).is_some());

    let mut rng = fastrand::Rng::with_seed(2);
    let ranges: Vec<_> = (0..300).map(|_| random_range(&mut rng, 32 * MIB)).collect();
    assert!(ranges.iter().all(|range| cache.stored(id(1), range.clone()).is_none()));
    let wave = ranges.iter().flat_map(|range| [(id(1), range.clone()), (id(2), range.clone())]);
    let read = cache.read_stored(wave.collect()).await;
    for (range, read) in ranges.into_iter().zip(read.chunks(2)) {
        assert!(read == [Some(truth(1, range.clone())), None]);
        // What is asked for again and again comes to stay.
        let mut waves = 0;
        while cache.stored(id(1), range.clone()).is_none() {
            assert!(stored(&cache, 1, range.clone()).await == read[0] && waves < 500);
            waves += 1;
        }
    }
    assert_eq!(cache.stats().disk_misses, 0);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn after_many_hits_a_miss_is_still_left_to_a_wave() {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (cache, mut rng) =
        (NodeCache::open(Some(dir.path()), 0, 64 * MIB), fastrand::Rng::with_seed(3));
    warm(&cache, 1, 0..32 * MIB).await;
    for range in (0..300).map(|_| random_range(&mut rng, 32 * MIB)) {
        assert!(cache.stored(id(1), range.clone()) == Some(truth(1, range)));
    }
    empty_page_cache(dir.path());
    // The first try starts a read, which a fast disk may finish within the call.
    let hits = (1..30).filter_map(|at| cache.stored(id(1), at * MIB..at * MIB + 2000));
    assert!(hits.count() <= 1);
}
