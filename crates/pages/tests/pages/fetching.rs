//! What fetches ask of the store.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, Int64Array, LargeBinaryArray, ListArray, RecordBatch, StringArray};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::DataType;
use fastrand::Rng;
use futures::future::{BoxFuture, join_all};
use iceberg::spec::Schema;
use lakepin_pages::{BackgroundThreads, FetchCost, Fetcher, Projection, Scan, ScanOptions};
use parquet::file::metadata::ParquetMetaDataReader;
use parquet::file::properties::{EnabledStatistics, WriterProperties};

use crate::support::*;

const ROWS: usize = 3000;

/// A key, a note, a vector and a picture.
fn frames() -> (Schema, RecordBatch) {
    let rng = &mut Rng::with_seed(0);
    let embeddings: Vec<_> = (0..ROWS).map(|_| Some(random_vector(rng, 64))).collect();
    let pictures = (0..ROWS).map(|_| (0..500).map(|_| rng.u8(..)).collect::<Vec<u8>>());
    table(vec![
        Arc::new(Int64Array::from_iter_values(0..ROWS as i64)) as ArrayRef,
        Arc::new(StringArray::from_iter_values((0..ROWS).map(|row| format!("cup {}", row / 9)))),
        vectors(&embeddings),
        Arc::new(LargeBinaryArray::from_iter_values(pictures)),
    ])
}

fn small_pages(has_offset_index: bool) -> WriterProperties {
    WriterProperties::builder()
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_offset_index_disabled(!has_offset_index)
        .set_dictionary_page_size_limit(20_000)
        .set_write_batch_size(100)
        .set_data_page_row_count_limit(200)
        .set_max_row_group_row_count(Some(2000))
        .build()
}

#[tokio::test]
async fn warm_columns_and_hot_vectors_need_no_reads() {
    let (schema, batch) = frames();
    let file = TestFile::write(&batch, small_pages(false)).await;
    let narrow = (&Projection::new(&schema, &[1, 2], None).unwrap(), &batch.columns()[..2]);
    let hits = (&Projection::new(&schema, &[1, 2, 3], None).unwrap(), &batch.columns()[..3]);
    let (_, map) = file.scan(hits.0, None).await.unwrap();
    let cache = Arc::<UnboundedCache>::default();
    let fetcher = Fetcher::new(cache.clone());
    let warming = fetcher.warm(file.mapped(&map), hits.0).await.unwrap().cost;
    assert!(warming.bytes < 100_000 && warming.waves == 1, "{warming:?}");
    assert_eq!(fetcher.warm(file.mapped(&map), hits.0).await.unwrap().cost, FetchCost::default());
    assert_eq!(
        file.check_fetch(&fetcher, &map, narrow, &[0, 7, 1999, 2000, 2999]).await,
        FetchCost::default()
    );

    file.store.reads.lock().clear();
    let of_cache = fetcher.clone().without_store();
    file.check_fetch(&of_cache, &map, narrow, &[700]).await;
    assert!(of_cache.fetch(file.mapped(&map), hits.0, &[700]).await.is_err());
    let cost = file.check_fetch(&fetcher, &map, hits, &[700, 701, 705, 2900]).await;
    assert_eq!((cost.requests, cost.waves, file.store.reads.lock().len()), (2, 1, 2));
    assert_eq!(file.check_fetch(&fetcher, &map, hits, &[701, 2900]).await, FetchCost::default());

    cache.memory.write().clear();
    assert_eq!(file.check_fetch(&fetcher, &map, narrow, &[1, 2500]).await, FetchCost::default());
}

#[tokio::test]
async fn vectors_that_are_read_once_use_the_cache_and_do_not_enter_it() {
    let (schema, batch) = frames();
    let file = TestFile::write(&batch, small_pages(false)).await;
    let vectors = (&Projection::new(&schema, &[3], None).unwrap(), &batch.columns()[2..3]);
    let (_, map) = file.scan(vectors.0, None).await.unwrap();
    let usual = Fetcher::new(Arc::<UnboundedCache>::default());
    let once = usual.clone().reading_once();
    for (fetcher, requests) in [(&once, 1), (&usual, 1), (&once, 0)] {
        assert_eq!(file.check_fetch(fetcher, &map, vectors, &[700]).await.requests, requests);
    }
}

#[tokio::test]
async fn a_long_text_is_warmed_only_where_there_is_room() {
    let rng = &mut Rng::with_seed(0);
    let texts = (0..ROWS).map(|_| (0..1000).map(|_| rng.alphanumeric()).collect::<String>());
    let (schema, batch) = table(vec![
        Arc::new(Int64Array::from_iter_values(0..ROWS as i64)) as ArrayRef,
        Arc::new(StringArray::from_iter_values(texts)),
    ]);
    let file = TestFile::write(&batch, small_pages(false)).await;
    let key = (&Projection::new(&schema, &[1], None).unwrap(), &batch.columns()[..1]);
    let both = (&every_field(&schema), batch.columns());
    let (_, map) = file.scan(key.0, None).await.unwrap();
    let fetcher = Fetcher::new(Arc::<UnboundedCache>::default());
    let frugal = fetcher.clone().short_of_room();
    assert!(frugal.warm(file.mapped(&map), both.0).await.unwrap().cost.bytes < 100_000);
    assert_eq!(file.check_fetch(&fetcher, &map, key, &[0, 2999]).await, FetchCost::default());
    assert_eq!(file.check_fetch(&fetcher, &map, both, &[0]).await.waves, 1);
    fetcher.warm(file.mapped(&map), both.0).await.unwrap();
    assert_eq!(file.check_fetch(&fetcher, &map, both, &[1000, 2999]).await, FetchCost::default());
}

#[tokio::test]
async fn texts_take_less_room_than_a_piece_alone_could_learn_to_save() {
    let rng = &mut Rng::with_seed(0);
    let word = |rng: &mut Rng| String::from_iter((0..6).map(|_| rng.lowercase())) + " ";
    let words = Vec::from_iter((0..60).map(|_| word(rng)));
    let texts = (0..ROWS).map(|_| String::from_iter((0..20).map(|_| &*words[rng.usize(..60)])));
    let (schema, batch) = table(vec![Arc::new(StringArray::from_iter_values(texts)) as ArrayRef]);
    let file = TestFile::write(&batch, Default::default()).await;
    let texts = (&every_field(&schema), batch.columns());
    let (_, map) = file.scan(texts.0, None).await.unwrap();
    let fetcher = Fetcher::new(Arc::<UnboundedCache>::default());
    let pages = fetcher.warm(file.mapped(&map), texts.0).await.unwrap().pages;
    assert_eq!(file.check_fetch(&fetcher, &map, texts, &[0, 2999]).await, FetchCost::default());
    // LZ4 takes three bytes a word.
    let bytes: u64 = pages.iter().map(|(_, bytes)| bytes).sum();
    assert!(bytes < 2 * 20 * ROWS as u64, "{bytes}");
}

#[tokio::test]
async fn pictures_are_sifted_from_huge_pages_in_small_reads() {
    use parquet::basic::{Compression, Encoding};
    use parquet::file::properties::WriterVersion::{PARQUET_1_0, PARQUET_2_0};

    let rng = &mut Rng::with_seed(0);
    let mut picture = |row| {
        let mut bytes = vec![0; rng.usize(40_000..80_000)];
        rng.fill(&mut bytes);
        (row % 7 != 3).then_some(bytes)
    };
    let mut pictures = Vec::from_iter((0..700).map(&mut picture));
    pictures[600] = pictures[5].clone();
    let pictures = Arc::new(LargeBinaryArray::from_iter(pictures)) as ArrayRef;
    let lengths = (0..700).map(|row| [2, 0, 0, 1, 0, 3, 1][row % 7]);
    let cameras = ListArray::new(
        field(100, "element", pictures.data_type().clone(), true).into(),
        OffsetBuffer::from_lengths(lengths),
        pictures.clone(),
        Some((0..700).map(|row| row % 7 != 2).collect()),
    );
    let (schema, batch) = table(vec![pictures, Arc::new(cameras)]);
    let (all, none) = (every_field(&schema), Projection::new(&schema, &[], None).unwrap());
    let zstd = Compression::ZSTD(Default::default());
    for (version, codec, encoding) in [
        (PARQUET_1_0, zstd, None),
        (PARQUET_2_0, zstd, None),
        (PARQUET_1_0, zstd, Some(Encoding::PLAIN)),
        (PARQUET_2_0, Compression::UNCOMPRESSED, Some(Encoding::PLAIN)),
        (PARQUET_2_0, Compression::SNAPPY, Some(Encoding::DELTA_LENGTH_BYTE_ARRAY)),
    ] {
        let properties = WriterProperties::builder()
            .set_writer_version(version)
            .set_compression(codec)
            .set_statistics_enabled(EnabledStatistics::None)
            .set_offset_index_disabled(true)
            .set_dictionary_enabled(encoding.is_none())
            .set_encoding(encoding.unwrap_or(Encoding::PLAIN))
            .set_dictionary_page_size_limit(1 << 30)
            .set_data_page_size_limit(1 << 30);
        let file = TestFile::write(&batch, properties.build()).await;
        let (_, map) = file.scan(&none, None).await.unwrap();
        let rows = [0, 2, 3, 4, 5, 600, 699];
        file.check_fetch(&uncached(), &map, (&all, batch.columns()), &rows).await;
        assert!(file.store.reads.lock().iter().all(|read| read.end - read.start <= 4 << 20));
    }
}

#[tokio::test]
async fn fetches_share_a_page_that_is_large_only_once_it_is_decompressed() {
    let logs = StringArray::from_iter_values((0..5000).map(|row| format!("{row:010000}")));
    let (schema, batch) = table(vec![Arc::new(logs) as ArrayRef]);
    let properties = WriterProperties::builder()
        .set_compression(parquet::basic::Compression::ZSTD(Default::default()))
        .set_dictionary_enabled(false)
        .set_data_page_size_limit(1 << 30);
    let file = TestFile::write(&batch, properties.build()).await;
    let (projection, fetcher) = (every_field(&schema), uncached());
    let (_, map) = file.scan(&projection, None).await.unwrap();
    file.store.reads.lock().clear();
    let (logs, positions) = ((&projection, batch.columns()), Vec::from_iter(0..20));
    join_all(positions.chunks(1).map(|row| file.check_fetch(&fetcher, &map, logs, row))).await;
    assert_eq!(file.store.reads.lock().len(), 2, "one load tells its size, and one sift follows");

    // One that is refused its rows takes nothing from the others, even if they want the same.
    let full = |_| Err(lakepin_pages::Error::Invalid("full".into()));
    let all = Vec::from_iter(0..5000);
    let greedy = fetcher.fetch_metered(file.mapped(&map), &projection, &all, full);
    let rows = [&[0, 4999][..], &[0], &[30, 31, 2500]];
    let modest = join_all(rows.map(|rows| file.check_fetch(&fetcher, &map, logs, rows)));
    assert!(tokio::join!(greedy, modest).0.is_err());
    assert_eq!(file.store.reads.lock().len(), 4);
}

#[tokio::test]
async fn huge_pages_of_short_texts_are_cached() {
    use parquet::file::properties::WriterVersion::{PARQUET_1_0, PARQUET_2_0};
    let text = |row: usize| (row % 11 != 3).then(|| format!("{row:0width$}", width = row % 2600));
    let texts = Arc::new(StringArray::from_iter((0..32_000).map(text))) as ArrayRef;
    let lists = ListArray::new(
        field(100, "element", DataType::Utf8, true).into(),
        OffsetBuffer::from_lengths((0..32_000).map(|row| [3, 0, 0, 1][row % 4])),
        texts.clone(),
        Some((0..32_000).map(|row| row % 4 != 2).collect()),
    );
    let (schema, batch) = table(vec![texts, Arc::new(lists)]);
    let (projection, positions) = (every_field(&schema), Vec::from_iter(0..32_000));
    for version in [PARQUET_1_0, PARQUET_2_0] {
        let properties = WriterProperties::builder()
            .set_writer_version(version)
            .set_compression(parquet::basic::Compression::ZSTD(Default::default()))
            .set_dictionary_enabled(false)
            .set_encoding(parquet::basic::Encoding::PLAIN)
            .set_data_page_row_count_limit(1 << 30)
            .set_data_page_size_limit(1 << 30);
        let file = TestFile::write(&batch, properties.build()).await;
        let (_, map) = file.scan(&projection, None).await.unwrap();
        let all = (&projection, batch.columns());
        let cold = file.check_fetch(&uncached(), &map, all, &[0, 3, 31_999]).await;
        assert!(cold.waves > 1, "nothing was sifted");
        let fetcher = Fetcher::new(Arc::<UnboundedCache>::default());
        fetcher.warm(file.mapped(&map), &projection).await.unwrap();
        assert_eq!(file.check_fetch(&fetcher, &map, all, &positions).await, FetchCost::default());
    }
}

/// tests/fixtures/write.py made the file, and has the same formula.
#[tokio::test]
async fn rows_that_span_huge_pages_are_sifted_whole() {
    let file = TestFile::new(&include_bytes!("../fixtures/pyarrow-21-pictures.parquet")[..]).await;
    let pictures = LargeBinaryArray::from_iter_values((0..45).map(|byte| vec![byte; 11_000_000]));
    let element = field(100, "element", DataType::LargeBinary, true).into();
    let cameras =
        ListArray::new(element, OffsetBuffer::from_lengths([3; 15]), Arc::new(pictures), None);
    let (schema, batch) = table(vec![Arc::new(cameras)]);
    let (_, map) = file.scan(&Projection::new(&schema, &[], None).unwrap(), None).await.unwrap();
    let all = (&every_field(&schema), batch.columns());
    for rows in [&[4][..], &[5, 8], &[0, 9, 12, 13, 14]] {
        let fetcher = Fetcher::new(Arc::<UnboundedCache>::default());
        let cost = file.check_fetch(&fetcher, &map, all, rows).await;
        assert!(cost.waves > 1, "nothing was sifted");
    }
}

#[tokio::test]
async fn a_full_disk_takes_pages_that_are_warmed_or_often_loaded() {
    let (schema, batch) = frames();
    let file = TestFile::write(&batch, small_pages(false)).await;
    let narrow = (&Projection::new(&schema, &[1, 2], None).unwrap(), &batch.columns()[..2]);
    let (_, map) = file.scan(narrow.0, None).await.unwrap();
    let cache = Arc::new(UnboundedCache { is_full: true, ..Default::default() });
    let fetcher = Fetcher::new(cache.clone());
    let one_a_page = Vec::from_iter((0..ROWS as u64).step_by(200));
    let mut fetches = 0;
    while file.check_fetch(&fetcher, &map, narrow, &one_a_page).await != FetchCost::default() {
        fetches += 1;
        assert!(fetches < 100_000);
    }
    assert!(fetches > 5);

    let fetcher = Fetcher::new(Arc::new(UnboundedCache { is_full: true, ..Default::default() }));
    fetcher.warm(file.mapped(&map), narrow.0).await.unwrap();
    assert_eq!(file.check_fetch(&fetcher, &map, narrow, &one_a_page).await, FetchCost::default());
}

#[tokio::test(start_paused = true)]
async fn concurrent_fetches_share_a_load_even_if_its_starter_gives_up() {
    let (schema, batch) = frames();
    let file = TestFile::write(&batch, small_pages(false)).await;
    let key = (&Projection::new(&schema, &[1], None).unwrap(), &batch.columns()[..1]);
    let (_, map) = file.scan(key.0, None).await.unwrap();
    file.store.reads.lock().clear();
    file.store.mishaps.lock().push(Mishap::Stall(Duration::from_millis(100)));
    let fetcher = uncached();
    let impatient = fetcher.fetch(file.mapped(&map), key.0, &[0]);
    assert!(tokio::time::timeout(Duration::from_millis(1), impatient).await.is_err());
    let positions: Vec<u64> = (0..20).collect();
    join_all(positions.chunks(1).map(|row| file.check_fetch(&fetcher, &map, key, row))).await;
    assert_eq!(file.store.reads.lock().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_fetch_that_moves_to_the_background_takes_over_its_loads() {
    struct Unused;
    impl BackgroundThreads for Unused {
        fn spawn(&self, _: BoxFuture<'static, ()>) {
            panic!("the page is loaded again");
        }

        fn blocking_threads(&self) -> &tokio::runtime::Handle {
            unreachable!()
        }
    }
    let (schema, batch) = frames();
    let file = TestFile::write(&batch, small_pages(false)).await;
    let key = (&Projection::new(&schema, &[1], None).unwrap(), &batch.columns()[..1]);
    let ((_, map), fetcher) = (file.scan(key.0, None).await.unwrap(), uncached());
    file.store.mishaps.lock().push(Mishap::Stall(Duration::from_millis(100)));
    let urgent = fetcher.fetch(file.mapped(&map), key.0, &[0]);
    assert!(tokio::time::timeout(Duration::from_millis(1), urgent).await.is_err());
    file.check_fetch(&fetcher.in_background(&Unused), &map, key, &[0]).await;
}

#[tokio::test]
async fn the_scan_leaves_pictures_alone_and_fetches_find_them() {
    let (schema, batch) = frames();
    let pictures = (&Projection::new(&schema, &[4], None).unwrap(), &batch.columns()[3..]);
    for has_offset_index in [true, false] {
        let file = TestFile::write(&batch, small_pages(has_offset_index)).await;
        let (_, map) =
            file.scan(&Projection::new(&schema, &[1], None).unwrap(), None).await.unwrap();
        let metadata = ParquetMetaDataReader::new().parse_and_finish(&file.bytes).unwrap();
        let stored: i64 =
            metadata.row_groups().iter().map(|group| group.column(3).compressed_size()).sum();
        let read: u64 = file.store.reads.lock().iter().map(|range| range.end - range.start).sum();
        assert!(read <= file.source.size - stored as u64 + (64 << 10));

        let cache = Arc::<UnboundedCache>::default();
        let fetcher = Fetcher::new(cache.clone());
        let first = file.check_fetch(&fetcher, &map, pictures, &[5, 1500]).await;
        assert_eq!(first.waves, if has_offset_index { 1 } else { 2 });
        cache.memory.write().clear();
        let later = file.check_fetch(&fetcher, &map, pictures, &[900]).await;
        assert!(later.waves == 1 && later.bytes < 200_000, "{later:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_larger_than_the_read_ahead_streams_and_is_fetched_in_several_waves() {
    let rng = &mut Rng::with_seed(0);
    let distinct: Vec<_> = (0..97).map(|_| random_vector(rng, 1024)).collect();
    let embeddings: Vec<_> = (0..20_000).map(|row| Some(distinct[row % 97].clone())).collect();
    let (schema, batch) =
        table(vec![Arc::new(Int64Array::from_iter_values(0..20_000)), vectors(&embeddings)]);
    let plain = WriterProperties::builder().set_dictionary_enabled(false).build();
    let file = TestFile::write(&batch, plain).await;
    let projection = every_field(&schema);
    let map = file.check(&projection, batch.columns()).await;
    let half: Vec<u64> = (0..20_000).step_by(2).collect();
    let cost = file.check_fetch(&uncached(), &map, (&projection, batch.columns()), &half).await;
    assert!(cost.waves > 1 && cost.bytes < file.source.size * 11 / 10, "{cost:?}");
}

#[tokio::test]
async fn a_meter_hears_of_the_values_and_can_end_the_fetch() {
    let (schema, batch) = frames();
    let file = TestFile::write(&batch, small_pages(true)).await;
    let pictures = Projection::new(&schema, &[4], None).unwrap();
    let (_, map) = file.scan(&pictures, None).await.unwrap();
    let (fetcher, full) = (uncached(), lakepin_pages::Error::Invalid("full".into()));
    for (most_bytes, fits) in [(1400, false), (1600, true)] {
        let meter = |bytes| if bytes <= most_bytes { Ok(()) } else { Err(full.clone()) };
        let fetched =
            fetcher.fetch_metered(file.mapped(&map), &pictures, &[1, 2, 900], meter).await;
        assert_eq!(fetched.err(), (!fits).then(|| full.clone()));
    }
}

#[tokio::test]
async fn pages_on_a_slow_disk_are_not_read_from_the_store() {
    let (schema, batch) = frames();
    let file = TestFile::write(&batch, small_pages(false)).await;
    let narrow = (&Projection::new(&schema, &[1, 2], None).unwrap(), &batch.columns()[..2]);
    let (_, map) = file.scan(narrow.0, None).await.unwrap();
    let fetcher = Fetcher::new(Arc::new(UnboundedCache { is_slow: true, ..Default::default() }));
    fetcher.warm(file.mapped(&map), narrow.0).await.unwrap();
    assert_eq!(fetcher.warm(file.mapped(&map), narrow.0).await.unwrap().cost, FetchCost::default());
    assert_eq!(file.check_fetch(&fetcher, &map, narrow, &[0, 7, 2999]).await, FetchCost::default());
}

#[tokio::test]
async fn long_entries_of_a_dictionary_are_scanned_a_few_at_a_time() {
    let texts = StringArray::from_iter_values(std::iter::repeat_n("x".repeat(3 << 20), 40));
    let (schema, batch) = table(vec![Arc::new(texts) as ArrayRef]);
    let properties = WriterProperties::builder().set_dictionary_page_size_limit(1 << 30).build();
    let file = TestFile::write(&batch, properties).await;
    let (projection, options) = (every_field(&schema), ScanOptions::default());
    let mut scan = Scan::open(&file.source, &projection, &file.facts, options).await.unwrap();
    let mut rows = 0;
    while let Some(batch) = scan.next().await.unwrap() {
        assert!(batch.num_rows() <= 4, "{}", batch.num_rows());
        rows += batch.num_rows();
    }
    assert_eq!(rows, 40);
}
