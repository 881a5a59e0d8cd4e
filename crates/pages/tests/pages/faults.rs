//! Corrupt files, failing stores and corrupt caches.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, Int64Array, LargeBinaryArray};
use fastrand::Rng;
use lakepin_blocks::{Block, ObjectRef, ObjectWriter, Reads};
use lakepin_pages::{Error, Fetcher, PageMap, Projection, Scan, ScanOptions};
use object_store::ObjectStoreExt;
use parquet::basic::Compression;
use parquet::file::properties::{EnabledStatistics, WriterProperties};

use crate::round_trip::{random_properties, random_table};
use crate::support::*;

async fn numbers() -> (TestFile, PageMap, Projection, Vec<ArrayRef>) {
    let (schema, batch) = table(vec![Arc::new(Int64Array::from_iter_values(0..1000))]);
    let file = TestFile::write(&batch, Default::default()).await;
    let projection = every_field(&schema);
    let map = file.check(&projection, batch.columns()).await;
    (file, map, projection, batch.columns().to_vec())
}

#[tokio::test(flavor = "multi_thread")]
async fn corrupt_bytes_never_panic_and_never_pass_a_fetch() {
    let mut refused = 0;
    for seed in 0..60 {
        let rng = &mut Rng::with_seed(seed);
        let (schema, batch) = random_table(rng, 100);
        let file = TestFile::write(&batch, random_properties(rng, &batch)).await;
        let projection = every_field(&schema);
        let map = file.check(&projection, batch.columns()).await;
        let all: Vec<u64> = (0..100).collect();
        for _ in 0..40 {
            let mut bytes = file.bytes.to_vec();
            let at = rng.usize(..bytes.len());
            bytes[at] ^= rng.u8(1..);
            let damaged = TestFile::new(bytes).await;
            if let Err(error) = damaged.scan(&projection, None).await {
                let message = error.to_string();
                assert!(matches!(error, Error::Corrupt { .. }), "{message}");
                assert!(message.contains("a.parquet") && !message.contains("panic"), "{message}");
            }
            match uncached().fetch(damaged.mapped(&map), &projection, &all).await {
                Ok(fetched) => assert_eq!(fetched.columns, without_ids(batch.columns())),
                Err(Error::Corrupt { .. }) => refused += 1,
                Err(other) => panic!("seed {seed}: {other}"),
            }
        }
    }
    assert!(refused > 500, "{refused}");
}

/// Checksums stop a damaged map in practice, so this one is given a checksum that fits the damage.
#[tokio::test]
async fn a_nonsensical_page_map_never_panics() {
    let mut opened = 0;
    for seed in 0..30 {
        let rng = &mut Rng::with_seed(seed);
        let (schema, batch) = match seed % 2 {
            0 => random_table(rng, 400),
            _ => table(vec![vectors(
                &(0..400).map(|_| Some(random_vector(rng, 256))).collect::<Vec<_>>(),
            )]),
        };
        let properties =
            WriterProperties::builder().set_compression(Compression::ZSTD(Default::default()));
        let file =
            TestFile::write(&batch, properties.set_dictionary_enabled(rng.bool()).build()).await;
        let (projection, options) =
            (every_field(&schema), ScanOptions { rows: None, map_pages: true, page_map: None });
        let scan = Scan::open(&file.source, &projection, &file.facts, options).await.unwrap();
        let (_, stored) = scan.page_map().await.unwrap();
        for _ in 0..200 {
            let mut payload = stored[..stored.len() - Block::OVERHEAD as usize].to_vec();
            let at = rng.usize(..payload.len());
            payload[at] = rng.u8(..);
            let mut writer = ObjectWriter::default();
            let object = ObjectRef { id: writer.id(), header: writer.block(&payload) };
            let reads = Reads::of_objects([(object.id, writer.finish(&()).1)]);
            let Ok(map) = PageMap::open(&reads, object) else { continue };
            opened += 1;
            let fetched = uncached()
                .fetch(file.mapped(&map), &projection, &random_positions(rng, 400, 8))
                .await;
            // A load that panics is reported as abandoned, which is `Unavailable`.
            assert!(!matches!(fetched, Err(Error::Unavailable { .. })), "seed {seed}: {fetched:?}");
        }
    }
    assert!(opened > 1000, "{opened}");
}

#[tokio::test]
async fn files_that_are_not_parquet_are_refused() {
    let (file, _, projection, _) = numbers().await;
    for bytes in
        [&b""[..], b"PAR1", b"PAR1\xff\xff\xff\x7fPAR1", &file.bytes[..500], &file.bytes[500..]]
    {
        let scanned = TestFile::new(bytes.to_vec()).await.scan(&projection, None).await;
        assert!(matches!(scanned, Err(Error::Corrupt { .. })));
    }
}

#[tokio::test]
async fn errors_tell_denied_from_gone_from_misused() {
    let (file, map, projection, expected) = numbers().await;
    let fetcher = uncached();
    let fetch = async |positions| fetcher.fetch(file.mapped(&map), &projection, positions).await;
    assert!(matches!(fetch(&[1000]).await, Err(Error::Invalid(_))));
    assert!(matches!(fetch(&[2, 2]).await, Err(Error::Invalid(_))));

    file.store.mishaps.lock().push(Mishap::Deny);
    assert!(matches!(fetch(&[1]).await, Err(Error::Unavailable { .. })));
    file.check_fetch(&fetcher, &map, (&projection, &expected), &[1]).await;

    file.store.delete(&file.source.path).await.unwrap();
    let fetched = uncached().fetch(file.mapped(&map), &projection, &[1]).await;
    assert!(matches!(fetched, Err(Error::NotFound { .. })));
    assert!(matches!(file.scan(&projection, None).await, Err(Error::NotFound { .. })));
}

#[tokio::test]
async fn a_corrupt_cache_is_read_around() {
    let (file, map, projection, expected) = numbers().await;
    let all: Vec<u64> = (0..1000).collect();
    for at in 0.. {
        let cache = Arc::<UnboundedCache>::default();
        let fetcher = Fetcher::new(cache.clone());
        fetcher.warm(file.mapped(&map), &projection).await.unwrap();
        if cache.disk.read().values().all(|kept| kept.len() <= at) {
            return assert!(at > 0, "nothing was kept");
        }
        for kept in cache.disk.write().values_mut() {
            let mut bytes = kept.to_vec();
            bytes[at % kept.len()] ^= 1;
            *kept = bytes.into();
        }
        assert_eq!(
            file.check_fetch(&fetcher, &map, (&projection, &expected), &all).await.requests,
            1
        );
    }
}

#[tokio::test(start_paused = true)]
async fn no_damaged_value_stays_cached_of_a_column_that_the_indexer_left_alone() {
    let rng = &mut Rng::with_seed(0);
    for (len, has_offset_index) in [(100, false), (100, true), (2000, false), (2000, true)] {
        let values: Vec<Vec<u8>> =
            (0..1000).map(|_| (0..len).map(|_| rng.u8(..)).collect()).collect();
        let (schema, batch) = table(vec![Arc::new(LargeBinaryArray::from_iter_values(&values))]);
        let properties = WriterProperties::builder()
            .set_statistics_enabled(EnabledStatistics::None)
            .set_offset_index_disabled(!has_offset_index);
        let sound = TestFile::write(&batch, properties.build()).await;
        let (all, none) = (every_field(&schema), Projection::new(&schema, &[], None).unwrap());
        let (_, map) = sound.scan(&none, None).await.unwrap();
        let mut bytes = sound.bytes.to_vec();
        bytes[sound.bytes.windows(len).position(|it| it == values[5]).unwrap()] ^= 1;
        let damaged = TestFile::new(bytes).await;

        let fetcher = Fetcher::new(Arc::<UnboundedCache>::default());
        fetcher.warm(damaged.mapped(&map), &all).await.unwrap();
        fetcher.fetch(damaged.mapped(&map), &all, &[5]).await.unwrap();
        // Unlike `advance`, this lets the reads that are under way end first.
        tokio::time::sleep(Duration::from_secs(60)).await;
        if !has_offset_index {
            // The checksums of the first reading stay, and the second differs from it.
            let refused = fetcher.fetch(sound.mapped(&map), &all, &[5]).await.err().unwrap();
            assert!(refused.to_string().contains("empty cache folders"), "{refused}");
            continue;
        }
        let fetch = async || sound.check_fetch(&fetcher, &map, (&all, batch.columns()), &[5]).await;
        assert!(fetch().await.requests > 0);
        assert_eq!(fetch().await.requests, 0);
    }
}

#[test]
fn waiting_scans_leave_the_blocking_threads_to_others() {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.max_blocking_threads(1).enable_all().build().unwrap();
    let scanning = async {
        let (schema, batch) = table(vec![Arc::new(Int64Array::from_iter_values(0..100_000))]);
        let file = TestFile::write(&batch, Default::default()).await;
        let (projection, mut scans) = (every_field(&schema), Vec::new());
        for _ in 0..3 {
            let scan = Scan::open(&file.source, &projection, &file.facts, ScanOptions::default());
            let mut scan = scan.await.unwrap();
            let rows = scan.next().await.unwrap().unwrap().num_rows();
            scans.push((scan, rows));
        }
        for (mut scan, mut rows) in scans.into_iter().rev() {
            while let Some(batch) = scan.next().await.unwrap() {
                rows += batch.num_rows();
            }
            assert_eq!(rows, batch.num_rows());
        }
    };
    runtime
        .block_on(async { tokio::time::timeout(Duration::from_secs(60), scanning).await.unwrap() });
}
