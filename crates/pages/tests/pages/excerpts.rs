//! Vectors read from parts of pages.

use fastrand::Rng;
use lakepin_blocks::Weight;
use lakepin_pages::Error;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::properties::{WriterProperties, WriterPropertiesBuilder, WriterVersion};

use crate::support::*;

const ROWS: usize = 2500;
/// Well under a page, and enough for a row and a Huffman table before it.
const SMALL_READ_BYTES: u64 = 70 << 10;

fn zstd(level: i32) -> Compression {
    Compression::ZSTD(ZstdLevel::try_new(level).unwrap())
}

fn layout(codec: Compression, version: WriterVersion, dictionary: bool) -> WriterPropertiesBuilder {
    WriterProperties::builder()
        .set_compression(codec)
        .set_writer_version(version)
        .set_dictionary_enabled(dictionary)
        .set_encoding(parquet::basic::Encoding::PLAIN)
}

/// Checks `count` rows one by one, and returns the share that took one small read.
async fn small_share(
    rng: &mut Rng,
    rows: &[Option<Vec<f32>>],
    layout: WriterProperties,
    count: usize,
) -> f64 {
    let (schema, batch) = table(vec![vectors(rows)]);
    let file = TestFile::write(&batch, layout).await;
    let expected = (&every_field(&schema), batch.columns());
    let (_, map) = file.scan(expected.0, None).await.unwrap();
    assert!(map.weight() < rows.iter().flatten().map(|row| row.len() / 12).sum::<usize>() + 4096);
    let mut small = 0;
    for _ in 0..count {
        let cost =
            file.check_fetch(&uncached(), &map, expected, &[rng.u64(..rows.len() as u64)]).await;
        assert_eq!(cost.waves, 1, "a recipe failed its own checksum");
        small += usize::from(cost.bytes <= SMALL_READ_BYTES && cost.requests <= 1);
    }
    let several = random_positions(rng, rows.len(), 40);
    assert_eq!(file.check_fetch(&uncached(), &map, expected, &several).await.waves, 1);
    small as f64 / count as f64
}

#[tokio::test]
async fn a_vector_takes_one_small_read_in_the_usual_layouts() {
    let rng = &mut Rng::with_seed(0);
    let mut rows: Vec<Option<Vec<f32>>> = Vec::new();
    for row in 0..ROWS {
        rows.push(match rng.u8(..100) {
            0 => None,
            1 => Some(Vec::new()),
            2..10 if row > 0 => rows[row - 1 - rng.usize(..row.min(20))].clone(),
            _ => Some(random_vector(rng, 256)),
        });
    }
    for codec in [Compression::UNCOMPRESSED, Compression::SNAPPY, zstd(1), zstd(3), zstd(9)] {
        for version in [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0] {
            for dictionary in [false, true] {
                let share =
                    small_share(rng, &rows, layout(codec, version, dictionary).build(), 100).await;
                assert!(share >= 0.9, "{codec} {version:?} {dictionary}: {share}");
            }
        }
    }
}

#[tokio::test]
async fn a_short_vector_takes_one_small_read_too() {
    let rng = &mut Rng::with_seed(0);
    let rows: Vec<_> = (0..16 * ROWS).map(|_| Some(random_vector(rng, 16))).collect();
    let usual = layout(zstd(1), WriterVersion::PARQUET_1_0, true).build();
    assert!(small_share(rng, &rows, usual, 100).await >= 0.9);
}

#[tokio::test]
async fn vectors_of_few_distinct_values_take_their_dictionary_and_a_piece() {
    let rng = &mut Rng::with_seed(0);
    let half = |x: f32| f32::from_bits(x.to_bits() & !0x1fff);
    let mut rows: Vec<_> = (0..ROWS)
        .map(|_| Some(random_vector(rng, 256).into_iter().map(half).collect::<Vec<_>>()))
        .collect();
    for row in rows.iter_mut().step_by(7) {
        // Long repeats are stored as runs, between the packed indices.
        row.iter_mut().for_each(|row| row[rng.usize(..256)..].fill(0.0));
        row.take_if(|_| rng.bool());
    }
    let (schema, batch) = table(vec![vectors(&rows)]);
    let expected = (&every_field(&schema), batch.columns());
    for version in [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0] {
        let file = TestFile::write(&batch, layout(zstd(1), version, true).build()).await;
        let (_, map) = file.scan(expected.0, None).await.unwrap();
        for row in (0..ROWS as u64 - 1).step_by(3) {
            let cost = file.check_fetch(&uncached(), &map, expected, &[row, row + 1]).await;
            assert!(cost.waves == 1 && cost.bytes < 2 * SMALL_READ_BYTES, "{row}: {cost:?}");
        }
    }
}

#[tokio::test]
async fn any_vectors_in_any_layout_are_right() {
    let mut shares = Vec::new();
    for seed in 0..60 {
        println!("seed {seed}");
        let rng = &mut Rng::with_seed(seed);
        let (dimensions, oddness) =
            (rng.usize(64..800), rng.choice([0.0, 0.01, 0.1, 0.9]).unwrap());
        let mut rows: Vec<Option<Vec<f32>>> = vec![Some(random_vector(rng, dimensions))];
        while rows.len() < 300_000 / dimensions {
            let mut row = random_vector(rng, dimensions);
            let earlier = rows[rng.usize(..rows.len())].clone().unwrap_or_default();
            let shared = rng.usize(..=earlier.len().min(dimensions));
            match if rng.f64() < oddness { rng.u8(..7) } else { 7 } {
                0 => rows.extend(vec![None; rng.usize(1..4)]),
                1 => rows.extend(vec![Some(earlier); rng.usize(1..30)]),
                2 => row[..shared].copy_from_slice(&earlier[..shared]),
                3 => row[shared..].fill(0.0),
                4 => row.iter_mut().for_each(|x| *x = (*x * 100.0).round()),
                5 => row.iter_mut().for_each(|x| *x = f32::from_bits(rng.u32(..))),
                6 => row.truncate(shared),
                _ => {}
            }
            rows.push(Some(row));
        }
        let codecs = [Compression::SNAPPY, zstd(1), zstd(2), zstd(3), zstd(7), zstd(15)];
        let version = rng.choice([WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0]).unwrap();
        let layout = layout(rng.choice(codecs).unwrap(), version, rng.bool())
            .set_data_page_size_limit(rng.usize(100_000..1_500_000))
            .set_dictionary_page_size_limit(rng.usize(100_000..1_000_000));
        shares.push(small_share(rng, &rows, layout.build(), 60).await);
    }
    // Both the recipes and the way around them were tried.
    assert!(shares.iter().filter(|&&share| share > 0.8).count() > 20, "{shares:?}");
    assert!(shares.iter().any(|&share| share < 0.2), "{shares:?}");
}

#[tokio::test]
async fn a_changed_byte_is_noticed_or_harmless() {
    let rng = &mut Rng::with_seed(0);
    let rows: Vec<_> = (0..500).map(|_| Some(random_vector(rng, 256))).collect();
    let (schema, batch) = table(vec![vectors(&rows)]);
    let projection = every_field(&schema);
    for level in [1, 3] {
        let file =
            TestFile::write(&batch, layout(zstd(level), WriterVersion::PARQUET_1_0, false).build())
                .await;
        let (_, map) = file.scan(&projection, None).await.unwrap();
        let mut noticed = 0;
        for row in (0..500).step_by(2) {
            file.check_fetch(&uncached(), &map, (&projection, batch.columns()), &[row]).await;
            let read = file.store.reads.lock().pop().unwrap();
            // A read may start with a Huffman table, which is as likely to be hit as the rest.
            let end = if rng.bool() { read.end } else { read.start + 40 };
            let mut bytes = file.bytes.to_vec();
            bytes[rng.u64(read.start..end) as usize] ^= rng.u8(1..);
            let damaged = TestFile::new(bytes).await;
            match uncached().fetch(damaged.mapped(&map), &projection, &[row]).await {
                Ok(fetched) => {
                    assert_eq!(fetched.columns, without_ids(batch.slice(row as usize, 1).columns()))
                }
                Err(Error::Corrupt { .. }) => noticed += 1,
                Err(other) => panic!("{other}"),
            }
        }
        assert!(noticed > 125, "{noticed}");
    }
}
