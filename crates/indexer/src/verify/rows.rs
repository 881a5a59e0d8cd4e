//! What the segments hold of each data file, and what the file itself holds, in one form.
//!
//! The keys and terms are read back from the segments' own postings and summed under a hash with a
//! random key, so no mistake in the indexer's fingerprints or bookkeeping can hide a difference.

use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasher, Hash, RandomState};
use std::sync::Arc;

use arrow::array::ArrayRef;
use iceberg::spec::Schema;
use itertools::Itertools;
use lakepin_blocks::Reads;
use lakepin_lake::{LiveFile, Table};
use lakepin_pages::{Projection, Scan, ScanOptions};
use lakepin_segment::filter::elements_of;
use lakepin_segment::vector::{Approximate, Metric, values};
use lakepin_segment::{Columns, Segment, SegmentBuilder};
use lakepin_version::{Root, SegmentEntry};
use roaring::RoaringTreemap;

use crate::jobs::SegmentLayout;
use crate::plan::matching::FileRow;
use crate::{Result, added_fingerprints, fingerprint};

/// The memory for decoded vectors. A larger table has those of a random sample compared.
const VECTOR_BYTES: u64 = 256 << 20;
const BYTES_BESIDE_A_VECTOR: u64 = 64;

/// The live rows of one file.
#[derive(Default)]
pub struct LiveFileRows {
    pub positions: RoaringTreemap,
    pub count: u64,
    /// By field, over each key and term with its row's position.
    sums: BTreeMap<i32, u64>,
    /// By field and position, the sampled vectors that have a score.
    vectors: HashMap<(i32, u64), Approximate>,
    /// Over each fingerprint with its row's position. The next compaction will rely on them.
    fingerprints: u64,
    /// Whether any fingerprint is of other columns, and so matches none.
    has_void_fingerprints: bool,
}

/// Compares the indexed columns of one version.
pub struct ColumnChecker {
    schema: Schema,
    columns: Columns,
    /// Those of the columns' fields that have not been dropped.
    fingerprinted: Vec<i32>,
    projection: Projection,
    hasher: RandomState,
    /// One row in so many has its vectors compared.
    sample_step: u64,
}

impl ColumnChecker {
    pub fn new(table: &Table, root: &Root) -> Result<Self> {
        // `exact` may still search a column that has been dropped.
        let schema = table.with_dropped_columns(&root.schema)?;
        let columns = root.columns.only(|field| schema.field_by_id(field.abs()).is_some());
        let fingerprinted = columns.only(|it| root.schema.field_by_id(it.abs()).is_some()).fields();
        let bytes_of = |length: &usize| (length * size_of::<f32>()) as u64 + BYTES_BESIDE_A_VECTOR;
        let vector_bytes = root.live_rows() * root.dimensions.values().map(bytes_of).sum::<u64>();
        Ok(Self {
            projection: Projection::new(&schema, &columns.fields(), root.name_mapping.as_ref())?,
            schema,
            columns,
            fingerprinted,
            hasher: RandomState::new(),
            sample_step: vector_bytes / VECTOR_BYTES + 1,
        })
    }

    /// Adds the live rows of a segment to those of their `files`.
    pub fn add_segment(
        &self,
        reads: &Reads,
        (entry, segment, layout): (&SegmentEntry, &Segment, &SegmentLayout),
        files: &mut BTreeMap<Arc<str>, LiveFileRows>,
    ) -> Result<()> {
        let take = |location| files.remove(location).unwrap_or_default();
        let mut rows = layout.files.iter().map(take).collect_vec();
        let live = || layout.spans.iter().flat_map(|span| span.places());
        let mut places = vec![None; segment.rows().max(layout.rows) as usize];
        let numbers = layout.spans.iter().flat_map(|span| span.rows());
        let fingerprints =
            added_fingerprints::of_segment(reads, entry, &self.fingerprinted, numbers)?;
        let is_void = Segment::open(reads, entry.segment)?.fields().any(|field| {
            !self.fingerprinted.contains(&field) || entry.added_fingerprints.contains_key(&field)
        });
        for ((row, (file, position)), fingerprint) in live().zip(fingerprints) {
            places[row as usize] = Some((file, position));
            let rows = &mut rows[file as usize];
            self.add_row(rows, position, fingerprint);
            rows.has_void_fingerprints |= is_void;
            for column in self.columns.vectors.iter().filter(|_| self.is_sampled(position)) {
                if let Some(part) = segment.vector(column.field)
                    && let Some(vector) = part.approximate(reads, segment.id(), row)?
                {
                    rows.vectors.insert((column.field, position), vector);
                }
            }
        }
        self.add_postings(reads, segment, &places, &mut rows)?;
        files.extend(layout.files.iter().cloned().zip(rows).filter(|(_, rows)| rows.count > 0));
        Ok(())
    }

    /// Reads `file`. Returns its live rows, and what differs in the values that were `indexed`.
    pub async fn scan(
        &self,
        table: &Table,
        file: &LiveFile,
        indexed: &LiveFileRows,
    ) -> Result<(LiveFileRows, Vec<String>)> {
        let deleted = table.deleted_positions(file).await?;
        let source = table.storage.source(&file.location, file.size)?;
        let options = ScanOptions::default();
        let mut scan = Scan::open(&source, &self.projection, &file.facts, options).await?;
        let (mut live, mut differing, mut positions) = (LiveFileRows::default(), Vec::new(), 0..);
        while let Some(batch) = scan.next().await? {
            let place = |position| (!deleted.contains(position)).then_some((0, position));
            let places = positions.by_ref().take(batch.num_rows()).map(place).collect_vec();
            self.add_batch(batch.columns(), &places, &mut live)?;
            differing.extend(self.differing_vectors(batch.columns(), &places, indexed));
        }
        let differs = |field: &i32| {
            live.sums.get(field).unwrap_or(&0) != indexed.sums.get(field).unwrap_or(&0)
        };
        differing.extend(self.columns.fields().into_iter().filter(differs));
        let name = |field: i32| {
            let mut filters = self.columns.filters.iter().copied();
            let list = filters.find(|list| elements_of(&self.schema, *list) == Some(field));
            self.schema.name_by_field_id(list.unwrap_or(field.abs()))
        };
        let names = differing.into_iter().filter_map(name).unique();
        let mut faults = names.map(|name| format!("its values of {name}")).collect_vec();
        let has_other_fingerprints =
            live.fingerprints != indexed.fingerprints && !indexed.has_void_fingerprints;
        faults.extend((faults.is_empty() && has_other_fingerprints).then(|| "its values".into()));
        Ok((live, faults))
    }

    /// Indexes the rows afresh, and takes their keys and terms from that.
    fn add_batch(
        &self,
        batch: &[ArrayRef],
        places: &[Option<FileRow>],
        to: &mut LiveFileRows,
    ) -> Result<()> {
        let arrays = |fields: &[i32]| fields.iter().map(|it| self.array(batch, *it)).collect_vec();
        let fields = &self.fingerprinted;
        let fingerprints = fingerprint::of_rows(fields, &arrays(fields), places.len())?;
        for (place, fingerprint) in places.iter().zip(fingerprints) {
            place.inspect(|(_, position)| self.add_row(to, *position, fingerprint));
        }
        let columns = Columns { vectors: Vec::new(), ..self.columns.clone() };
        if columns.fields().is_empty() {
            return Ok(());
        }
        let mut builder = SegmentBuilder::new(&columns, &self.schema)?;
        builder.push(&arrays(&columns.fields()))?;
        let built = builder.finish()?;
        let reads = Reads::of_objects([(built.object.id, built.bytes)]);
        let segment = Segment::open(&reads, built.object)?;
        self.add_postings(&reads, &segment, places, std::slice::from_mut(to))
    }

    fn add_row(&self, rows: &mut LiveFileRows, position: u64, fingerprint: u128) {
        rows.positions.insert(position);
        rows.count += 1;
        rows.fingerprints = rows.fingerprints.wrapping_add(self.hash((position, fingerprint)));
    }

    /// A null adds nothing, as a column that the segment lacks does not.
    fn add_postings(
        &self,
        reads: &Reads,
        segment: &Segment,
        places: &[Option<FileRow>],
        files: &mut [LiveFileRows],
    ) -> Result<()> {
        let weigh = |(file, position): FileRow| (file as usize, self.hash(position) | 1);
        let weights = places.iter().map(|place| place.map(weigh)).collect_vec();
        let mut sums = BTreeMap::new();
        let mut add = |field: i32, hash: u64, rows: &mut dyn Iterator<Item = u32>| {
            let sums = sums.entry(field).or_insert_with(|| vec![0u64; files.len()]);
            for (file, weight) in rows.filter_map(|row| *weights.get(row as usize)?) {
                sums[file] = sums[file].wrapping_add(hash.wrapping_mul(weight));
            }
        };
        for (field, part) in segment.filters().filter(|it| self.columns.filters.contains(&it.0)) {
            let nulls = part.null_rows(reads, segment.id())?;
            add(field, self.hash(()), &mut (0..part.rows()).filter(|row| !nulls.contains(*row)));
            part.for_each_key(reads, segment.id(), |key, rows| {
                add(field, self.hash(key), &mut rows.iter().copied());
            })?;
            for (position, layer) in part.layers().iter().enumerate() {
                layer.for_each_key(reads, segment.id(), |key, rows| {
                    add(field, self.hash((position, key)), &mut rows.iter().copied());
                })?;
            }
        }
        let is_searched = |field| self.columns.texts.iter().any(|column| column.field == field);
        for column in segment.texts().words(reads)?.into_iter().filter(|it| is_searched(it.field)) {
            for (row, length) in (0..).zip(column.lengths).filter(|(_, it)| it.is_some()) {
                add(column.field, self.hash(length), &mut [row].into_iter());
            }
            for word in column.words {
                let (term, rows, repeats) = word?;
                add(column.field, self.hash(&term), &mut rows.iter());
                for (row, count) in repeats.iter() {
                    add(column.field, self.hash((&term, count)), &mut [row].into_iter());
                }
            }
        }
        for (field, sums) in sums {
            for (rows, sum) in files.iter_mut().zip(sums) {
                let total = rows.sums.entry(field).or_default();
                *total = total.wrapping_add(sum);
            }
        }
        Ok(())
    }

    /// The fields in which a sampled vector lies farther from its code than the code admits.
    fn differing_vectors(
        &self,
        batch: &[ArrayRef],
        places: &[Option<FileRow>],
        indexed: &LiveFileRows,
    ) -> Vec<i32> {
        let live = places.iter().enumerate().filter_map(|(row, place)| Some((row, (*place)?.1)));
        let sampled = live.filter(|(_, position)| self.is_sampled(*position)).collect_vec();
        let differing = self.columns.vectors.iter().filter(|column| {
            let array = self.array(batch, column.field);
            sampled.iter().any(|&(row, position)| {
                let vector = values(&array, row).filter(|it| column.metric.can_rank(it));
                match (vector, indexed.vectors.get(&(column.field, position))) {
                    (Some(vector), Some(code)) => !stands_for(code, vector, column.metric),
                    (vector, code) => vector.is_some() != code.is_some(),
                }
            })
        });
        differing.map(|column| column.field).collect()
    }

    /// Each file's first row is among the sampled ones, however small the file is.
    fn is_sampled(&self, position: u64) -> bool {
        position == 0 || self.hash(position).is_multiple_of(self.sample_step)
    }

    fn array(&self, batch: &[ArrayRef], field: i32) -> ArrayRef {
        let index = self.columns.fields().iter().position(|other| *other == field);
        batch[index.expect("every column is read")].clone()
    }

    fn hash(&self, value: impl Hash) -> u64 {
        self.hasher.hash_one(value)
    }
}

fn stands_for(code: &Approximate, mut vector: Vec<f32>, metric: Metric) -> bool {
    if metric == Metric::Cosine {
        let length = vector.iter().map(|x| f64::from(*x).powi(2)).sum::<f64>().sqrt();
        vector.iter_mut().for_each(|x| *x = (f64::from(*x) / length) as f32);
    }
    vector.len() == code.values.len()
        && Metric::L2.distance(&vector, &code.values).sqrt() <= f64::from(code.error)
}
