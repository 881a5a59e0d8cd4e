//! Reads the cache file: at once what the page cache has, and the rest in batches on other threads.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;

use itertools::Itertools;
use tokio::runtime::{Builder, Runtime};

use super::extents::PAGE_BYTES;
use super::{DirectFile, PageCache};

/// One thread asks the disk for this many places at once.
pub(super) const BATCH_PLACES: usize = 64;
/// Longer reads are few, or are meant to fill the page cache.
pub(super) const SHORT_READ_BYTES: usize = 32 << 10;
const MOST_THREADS: usize = 16;

/// Its threads start as they are needed. A slow disk holds up none but these.
pub(super) static READERS: LazyLock<Runtime> = LazyLock::new(|| {
    let mut threads = Builder::new_current_thread();
    threads.thread_name("cache-reader").max_blocking_threads(MOST_THREADS);
    threads.build().expect("a runtime without drivers needs nothing from the system")
});

pub(super) struct DiskRead<'a> {
    pub place: u64,
    pub room: &'a mut [u8],
    pub is_done: bool,
}

/// The bytes at `places`, end to end, and whether each place could be read. What `direct` does not
/// read stays in the page cache. It waits for the disk, and stops early once it `is_abandoned`.
pub(super) fn read_together(
    file: &File,
    direct: Option<&DirectFile>,
    places: &[Range<u64>],
    is_abandoned: impl Fn() -> bool,
) -> (Vec<u8>, Vec<bool>) {
    let neighbours = neighbours(places);
    if neighbours.len() == places.len() {
        return read_each(file, direct, places, &is_abandoned);
    }
    let spans = neighbours.iter().map(|(span, _)| span.clone()).collect_vec();
    let (mut joined, are_read) = read_each(file, direct, &spans, &is_abandoned);
    let (mut bytes, mut are_done) = (Vec::with_capacity(bytes_at(places)), Vec::new());
    for ((span, is_read), (_, own)) in split(&mut joined, &spans).zip(are_read).zip(neighbours) {
        for place in own {
            let [start, end] = [place.start, place.end].map(|at| (at - span.place) as usize);
            let room = &mut span.room[start..end];
            // A place that cannot be read must not take its neighbours with it.
            let may_be_sound = || own.len() > 1 && !is_abandoned();
            are_done
                .push(is_read || may_be_sound() && file.read_exact_at(room, place.start).is_ok());
            bytes.extend_from_slice(room);
        }
    }
    (bytes, are_done)
}

/// Cuts `places` into runs that one short read gets, each after that read's span. The disk reads whole pages, and
/// the blocks that a scan needs of a cell mostly share pages or lie in adjacent ones.
fn neighbours(mut places: &[Range<u64>]) -> Vec<(Range<u64>, &[Range<u64>])> {
    let mut runs = Vec::new();
    while let Some(first) = places.first() {
        let (mut span, mut count) = (first.clone(), 1);
        while let Some(next) = places.get(count)
            && (span.start..span.end.next_multiple_of(PAGE_BYTES) + PAGE_BYTES)
                .contains(&next.start)
            && span.end.max(next.end) - span.start <= SHORT_READ_BYTES as u64
        {
            (span.end, count) = (span.end.max(next.end), count + 1);
        }
        runs.push((span, places.split_off(..count).unwrap_or_default()));
    }
    runs
}

/// The same with a read for each place.
fn read_each(
    file: &File,
    direct: Option<&DirectFile>,
    places: &[Range<u64>],
    is_abandoned: impl Fn() -> bool,
) -> (Vec<u8>, Vec<bool>) {
    let mut bytes = vec![0; bytes_at(places)];
    let mut reads: Vec<_> = split(&mut bytes, places).collect();
    for batch in reads.chunks_mut(BATCH_PLACES).take_while(|_| !is_abandoned()) {
        direct.inspect(|direct| direct.read(batch));
        let mut due: Vec<_> = batch.iter_mut().filter(|read| !read.is_done).collect();
        due.iter().for_each(|read| PageCache::ask(file, read.place, read.room.len()));
        for read in &mut due {
            read.is_done = file.read_exact_at(read.room, read.place).is_ok();
        }
    }
    let are_done = reads.iter().map(|read| read.is_done).collect();
    (bytes, are_done)
}

/// The bytes at `places`, end to end, if the `page_cache` has them all.
pub(super) fn read_at_once(
    file: &File,
    page_cache: &PageCache,
    places: &[Range<u64>],
) -> Option<Vec<u8>> {
    let mut bytes = vec![0; bytes_at(places)];
    let is_whole = split(&mut bytes, places).all(|it| page_cache.read(file, it.place, it.room));
    is_whole.then_some(bytes)
}

pub(super) fn bytes_at(places: &[Range<u64>]) -> usize {
    places.iter().map(|place| (place.end - place.start) as usize).sum()
}

fn split<'a>(mut bytes: &'a mut [u8], places: &[Range<u64>]) -> impl Iterator<Item = DiskRead<'a>> {
    places.iter().map_while(move |place| {
        let room = bytes.split_off_mut(..(place.end - place.start) as usize)?;
        Some(DiskRead { place: place.start, room, is_done: false })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn places_in_the_same_or_the_next_page_take_one_short_read() {
        let spans = |places| neighbours(places).into_iter().map(|it| it.0).collect_vec();
        assert_eq!(
            spans(&[10..900, 20..30, 8_000..8_100, 12_288..12_300]),
            [10..8_100, 12_288..12_300]
        );
        assert_eq!(spans(&[500..900, 10..20, 100..40_000, 200..300]).len(), 4);
    }

    #[test]
    fn places_are_read_alike_directly_and_through_the_page_cache() {
        let (mut rng, file) = (fastrand::Rng::with_seed(1), tempfile::tempfile().unwrap());
        let truth: Vec<u8> = (0..1_000_000).map(|_| rng.u8(..)).collect();
        file.write_all_at(&truth, 0).unwrap();
        for direct in [DirectFile::of(&file), None] {
            let starts = (0..500).map(|_| rng.u64(..1_100_000)).collect::<Vec<_>>();
            let mut places: Vec<_> = starts.iter().map(|&at| at..at + rng.u64(1..40_000)).collect();
            for start in (0..1_003_000).step_by(1_000).filter(|_| rng.u8(..4) == 0).collect_vec() {
                places.push(start..start + rng.u64(1..3_000));
            }
            places.extend([999_000..1_000_000, 999_000..1_000_001]);
            let (mut bytes, are_done) = read_together(&file, direct.as_ref(), &places, || false);
            for (DiskRead { place, room, .. }, is_done) in split(&mut bytes, &places).zip(are_done)
            {
                let expected = truth.get(place as usize..place as usize + room.len());
                assert_eq!(is_done.then_some(&*room), expected);
            }
            assert!(!read_together(&file, direct.as_ref(), &places, || true).1.contains(&true));
        }
    }
}
