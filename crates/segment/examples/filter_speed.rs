//! Measures the filter index and the sets of rows on ten generated segments.
//!
//!     cargo run --release -p lakepin-segment --example filter_speed [ROWS_PER_SEGMENT]

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use arrow::array::*;
use fastrand::Rng;
use iceberg::spec::{NestedField, PrimitiveType, Schema};
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectWriter, Reads, UnboundedCache, to_bytes};
use lakepin_segment::filter::{Expression, FilterBuilder, FilterPart};
use lakepin_segment::{Numbering, Partition, RowSet};
use roaring::RoaringBitmap;

const SEGMENTS: u32 = 10;
const EPISODE_ROWS: u32 = 200;
const CELL_ROWS: u32 = 128;

struct Segment {
    object: ObjectId,
    parts: Vec<FilterPart>,
}

struct Table {
    schema: Schema,
    rows: u32,
    segments: Vec<Segment>,
    reads: Reads,
}

fn main() -> Result<()> {
    let rows = std::env::args().nth(1).map_or(Ok(1_000_000), |rows| rows.parse())?;
    let table = Table::build(rows)?;
    table.measure_filters()?;
    table.measure_values()?;
    for (shape, run) in [("by episode", 70), ("by frame", 1)] {
        for share in [0.002, 0.02, 0.2] {
            print!("word in {share} of the rows, {shape}: ");
            measure_sets(rows, share, run);
        }
    }
    Ok(())
}

/// The columns of the rows from `first` on, in order of arrival.
fn columns(first: u32, rows: u32, rng: &mut Rng) -> Vec<(&'static str, PrimitiveType, ArrayRef)> {
    use PrimitiveType::{Boolean, Double, Float, Long, String, Timestamp};
    let ids = || (first..first + rows).map(i64::from);
    let episodes = || ids().map(|id| id / i64::from(EPISODE_ROWS));
    let labels = |of| episodes().map(move |e| Rng::with_seed(e as u64 * 31 + of).u64(..of));
    let times = ids().map(|id| id * 33_333 + rng.i64(0..500)).collect_vec();
    let mut scores = || (0..rows).map(|_| rng.f64()).collect_vec();
    let (confidence, torque) = (scores().into_iter().map(|score| score as f32), scores());
    let uris = ids().map(|id| format!("s3://videos/{:08x}/{id}.png", id / 200 * 2_654_435_761));
    vec![
        ("frame_id", Long, Arc::new(Int64Array::from_iter_values(ids()))),
        ("episode_id", Long, Arc::new(Int64Array::from_iter_values(episodes()))),
        ("captured_at", Timestamp, Arc::new(TimestampMicrosecondArray::from(times))),
        (
            "model",
            String,
            Arc::new(StringArray::from_iter_values(labels(8).map(|m| format!("v{m}")))),
        ),
        (
            "reviewed",
            Boolean,
            Arc::new(labels(3).map(|label| Some(label > 0)).collect::<BooleanArray>()),
        ),
        ("confidence", Float, Arc::new(Float32Array::from_iter_values(confidence))),
        ("torque", Double, Arc::new(Float64Array::from(torque))),
        ("uri", String, Arc::new(StringArray::from_iter_values(uris))),
    ]
}

/// Cell order: an episode falls into a few stretches of frames, which land far apart.
fn cell_order(rows: u32, rng: &mut Rng) -> Numbering {
    let mut stretches = (0..rows).step_by(67).collect_vec();
    rng.shuffle(&mut stretches);
    Numbering::new(stretches.into_iter().flat_map(|start| start..rows.min(start + 67)).collect())
}

impl Table {
    fn build(rows: u32) -> Result<Self> {
        let (mut rng, reads) = (Rng::with_seed(1), Reads::new(Arc::new(UnboundedCache::default())));
        let (mut segments, mut fields) = (Vec::new(), Vec::new());
        for segment in 0..SEGMENTS {
            let (numbering, mut out) = (cell_order(rows, &mut rng), ObjectWriter::default());
            let mut parts = Vec::new();
            for (id, (name, kind, array)) in (0..).zip(columns(segment * rows, rows, &mut rng)) {
                let (started, start) = (Instant::now(), out.position());
                let mut builder = FilterBuilder::new(&kind.clone().into());
                for start in (0..array.len()).step_by(8_192) {
                    builder.push(&array.slice(start, 8_192.min(array.len() - start)))?;
                }
                let part = builder.finish(&numbering, &mut out);
                if segment + 1 == SEGMENTS {
                    let [nanos, bytes, header] = [
                        started.elapsed().as_nanos() as f64,
                        (out.position() - start) as f64,
                        to_bytes(&part).len() as f64,
                    ]
                    .map(|total| total / f64::from(rows));
                    println!(
                        "{name:12} a row: {nanos:4.0} ns, {bytes:5.2} B, header {header:.3} B"
                    );
                    fields.push(NestedField::optional(id, name, kind.into()).into());
                }
                parts.push(part);
            }
            let (object, bytes) = out.finish(&());
            reads.supply(object.id, 0, bytes);
            segments.push(Segment { object: object.id, parts });
        }
        Ok(Self { schema: Schema::builder().with_fields(fields).build()?, rows, segments, reads })
    }

    fn evaluate(&self, sql: &str) -> Result<Vec<RowSet>> {
        let predicate = lakepin_sql::predicate(sql, &self.schema, &[0, 1, 2, 3, 4, 5, 6, 7])?;
        let evaluate = |Segment { object, parts }: &Segment| {
            predicate.evaluate(&self.reads, *object, self.rows, &|field| parts.get(field as usize))
        };
        Ok(self.segments.iter().map(evaluate).try_collect()?)
    }

    /// Parses and evaluates filters with random literals.
    fn measure_filters(&self) -> Result<()> {
        let total = u64::from(self.rows * SEGMENTS);
        let time = |row: u64| {
            chrono::DateTime::from_timestamp_micros(row as i64 * 33_333).unwrap_or_default()
        };
        let filters: [(&str, &dyn Fn(u64) -> String); 8] = [
            ("two labels", &|row| format!("model = 'v{}' AND reviewed", row % 8)),
            ("key", &|row| format!("frame_id = {row}")),
            ("episode", &|row| format!("episode_id = {}", row / 200)),
            ("string key", &|row| {
                format!("uri = 's3://videos/{:08x}/{row}.png'", row / 200 * 2_654_435_761)
            }),
            ("1,000 keys", &|row| {
                format!(
                    "frame_id IN ({})",
                    (0..1_000).map(|n| (row + n * 7_919_113) % total).join(",")
                )
            }),
            ("window of 1%", &|row| {
                format!("captured_at BETWEEN '{}' AND '{}'", time(row), time(row + total / 100))
            }),
            ("window of 30%", &|row| {
                format!("captured_at BETWEEN '{}' AND '{}'", time(row), time(row + total * 3 / 10))
            }),
            ("random float", &|row| format!("confidence > {:.6}", row as f64 / total as f64)),
        ];
        let mut rng = Rng::with_seed(2);
        for (name, filter) in filters {
            println!(
                "{name}: {:.0} us",
                median_micros(|| self.evaluate(&filter(rng.u64(..total))))
            );
        }
        let long = format!("frame_id IN ({})", (0..100_000).map(|n| n * 97).join(", "));
        let started = Instant::now();
        self.evaluate(&long)?;
        println!("100,000 keys: {:?}", started.elapsed());
        Ok(())
    }

    fn measure_values(&self) -> Result<()> {
        let reads = &self.reads;
        for sql in ["TRUE", "model = 'v7' AND reviewed", "confidence < 0.00001"] {
            let matches = self.evaluate(sql)?;
            let each = || self.segments.iter().zip(&matches);
            let facets = |field: usize| {
                let column = Expression::column(0);
                median_micros(|| {
                    each()
                        .map(|(s, rows)| {
                            s.parts[field].facets(
                                reads,
                                s.object,
                                rows,
                                (&column, usize::MAX),
                                None,
                            )
                        })
                        .collect_vec()
                })
            };
            let newest = median_micros(|| {
                each()
                    .map(|(s, rows)| s.parts[2].in_order(reads, s.object, rows, true, None, 10))
                    .collect_vec()
            });
            let (model, episode) = (facets(3), facets(1));
            println!(
                "{sql}: facets of model {model:.0} us, of episode_id {episode:.0} us; newest ten {newest:.0} us"
            );
        }
        let started = Instant::now();
        for Segment { object, parts } in &self.segments {
            parts[1].column(reads, *object)?;
        }
        println!("first use of episode_id's forward view: {:?}", started.elapsed());
        Ok(())
    }
}

/// Times `word AND model AND reviewed` minus a mask, then the cells with a match, against roaring.
fn measure_sets(rows: u32, word_share: f64, run: u32) {
    const WORDS: usize = 16;
    let mut rng = Rng::with_seed(3);
    let mut random = |share: f64, run: u32| {
        let starts = (0..rows).step_by(run as usize).filter(|_| rng.f64() < share);
        let numbers = starts.flat_map(|start| start..rows.min(start + run));
        let mut roaring = RoaringBitmap::from_iter(numbers);
        roaring.optimize();
        (RowSet::from_sorted(&roaring), roaring)
    };
    let shares = [(0.125, run), (0.66, run), (0.01, run)];
    let mut segment =
        |_| (shares.map(|(s, run)| random(s, run)), [(); WORDS].map(|()| random(word_share, run)));
    let segments = (0..SEGMENTS).map(&mut segment).collect_vec();
    let cells = Partition::new((0..rows.div_ceil(CELL_ROWS)).map(|_| CELL_ROWS));
    let mut turns = (0..WORDS).cycle();
    let ours = median_micros(|| {
        let word = turns.next().unwrap_or(0);
        for ([model, reviewed, dead], words) in &segments {
            let rows = model.0.and(&reviewed.0).and(&words[word].0).and_not(&dead.0);
            black_box(cells.touched_by(&rows));
        }
    });
    let roaring = median_micros(|| {
        let word = turns.next().unwrap_or(0);
        for ([model, reviewed, dead], words) in &segments {
            let rows = (&words[word].1 & &model.1 & &reviewed.1) - &dead.1;
            black_box(rows.iter().map(|row| row / CELL_ROWS).dedup().collect_vec());
        }
    });
    println!("{ours:.0} us, roaring {roaring:.0} us");
}

fn median_micros<T>(mut work: impl FnMut() -> T) -> f64 {
    let time = |_| {
        let started = Instant::now();
        black_box(work());
        started.elapsed()
    };
    let times = (0..101).map(time).sorted().collect_vec();
    times[times.len() / 2].as_secs_f64() * 1e6
}
