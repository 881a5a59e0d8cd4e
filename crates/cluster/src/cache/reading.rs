//! Reads the cache file: at once what the page cache has, and the rest in batches on other threads.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};

use super::{DirectFile, PageCache};

/// One thread asks the disk for this many places at once.
pub(super) const BATCH_PLACES: usize = 64;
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
    fn places_are_read_alike_directly_and_through_the_page_cache() {
        let (mut rng, file) = (fastrand::Rng::with_seed(1), tempfile::tempfile().unwrap());
        let truth: Vec<u8> = (0..1_000_000).map(|_| rng.u8(..)).collect();
        file.write_all_at(&truth, 0).unwrap();
        for direct in [DirectFile::of(&file), None] {
            let starts = (0..500).map(|_| rng.u64(..1_100_000)).collect::<Vec<_>>();
            let mut places: Vec<_> = starts.iter().map(|&at| at..at + rng.u64(1..40_000)).collect();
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
