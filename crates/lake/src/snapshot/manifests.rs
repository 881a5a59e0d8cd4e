//! Reads manifests, and keeps of each live entry only what is needed.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use iceberg::metadata_columns::RESERVED_FIELD_ID_DELETE_FILE_PATH as FILE_PATH;
use iceberg::spec::{PartitionSpec, PrimitiveLiteral, Transform};
use lakepin_blocks::to_bytes;
use lakepin_pages::{Constant, FileFacts};
use xxhash_rust::xxh3::xxh3_64;

use super::age::MomentReader;
use super::avro::{AvroRecord, AvroResult, PartitionTypes, parse, property, records};
use super::bounds::{Bounds, BoundsReader};
use super::list::{ENCRYPTED, Manifest};
use super::{Delete, DeleteFile, DeleteKind, FileScope, LiveFile, PARALLEL_READS};
use crate::{Result, Table, TableMetadata};

/// About what an entry takes beyond its bounds.
const ENTRY_BYTES: usize = 400;

// The spec's codes for an entry's `status`, and for a file's `content`.
const ADDED: i64 = 1;
const DELETED: i64 = 2;
const DATA: i64 = 0;
const POSITION_DELETES: i64 = 1;
const EQUALITY_DELETES: i64 = 2;

/// The live entries of a manifest.
#[derive(Default)]
pub struct ManifestEntries {
    /// The data files, with no deletes: those depend on the snapshot.
    pub files: Vec<(Arc<LiveFile>, Bounds)>,
    pub(super) deletes: Vec<Arc<Delete>>,
    /// The sum of the digests of both.
    pub(super) digest: u128,
}

impl ManifestEntries {
    pub(super) fn equalities(&self) -> impl Iterator<Item = &Arc<Delete>> {
        self.deletes.iter().filter(|delete| delete.key_fields().is_some())
    }

    fn len(&self) -> usize {
        self.files.len() + self.deletes.len()
    }
}

impl Table {
    /// What each of `manifests` lists. Those that were read lately are not read again.
    pub async fn entries(&self, manifests: &[&Manifest]) -> Result<Vec<Arc<ManifestEntries>>> {
        let reads: Vec<_> = manifests.iter().map(|manifest| self.entries_of(manifest)).collect();
        stream::iter(reads).buffered(PARALLEL_READS).try_collect().await
    }

    /// What `manifest` lists, for a pass over many. Nothing of it stays in memory.
    pub async fn entries_once(&self, manifest: &Manifest) -> Result<ManifestEntries> {
        let (bytes, listed) = (self.storage.get(&manifest.location).await?, manifest.clone());
        let table = self.metadata.clone();
        parse(&manifest.location, move || live_entries(&bytes, &listed, &table)).await
    }

    /// Whether `manifest` lists a data file or a delete file whose location `is_wanted`.
    pub(crate) async fn lists_any(
        &self,
        manifest: Manifest,
        is_wanted: impl Fn(&str) -> bool + Send + 'static,
    ) -> Result<bool> {
        let ManifestEntries { files, deletes, .. } = self.entries_once(&manifest).await?;
        Ok(files.iter().any(|(file, _)| is_wanted(&file.location))
            || deletes.iter().any(|delete| is_wanted(&delete.file.location)))
    }

    pub(super) async fn entries_of(&self, manifest: &Manifest) -> Result<Arc<ManifestEntries>> {
        let read = async {
            let entries = self.entries_once(manifest).await?;
            let bounds: usize = entries.files.iter().map(|(_, bounds)| bounds.bytes()).sum();
            let bytes = bounds + entries.len() * ENTRY_BYTES;
            Ok((entries, bytes))
        };
        // Entries inherit from the list, which an upgrade of the table's format can change.
        self.parsed.get(manifest, Box::pin(read)).await
    }
}

const MALFORMED: &str = "an entry lacks a required field";

fn live_entries(
    avro: &[u8],
    listed: &Manifest,
    table: &TableMetadata,
) -> AvroResult<ManifestEntries> {
    let spec_id = match listed.spec_id {
        Some(id) => id,
        None => property(avro, "partition-spec-id")?.map_or(Ok(0), |id| id.parse())?,
    };
    let spec = table.partition_spec_by_id(spec_id).ok_or("the table lacks its partition spec")?;
    let schema = property(avro, "schema")?.and_then(|json| serde_json::from_str(&json).ok());
    let mut reader = EntryReader {
        listed,
        spec,
        partition_types: PartitionTypes::of(avro)?,
        bounds: BoundsReader::new(schema.as_ref(), table),
        moments: MomentReader::new(schema.as_ref()),
        next_row_id: listed.first_row_id,
    };
    let mut entries = ManifestEntries::default();
    for record in records(avro)? {
        let record = record?;
        let entry = AvroRecord::of(&record).ok_or(MALFORMED)?;
        if entry.integer("status").ok_or(MALFORMED)? != DELETED {
            let file = entry.record("data_file").ok_or(MALFORMED)?;
            let location = file.text("file_path").ok_or(MALFORMED)?;
            let read = reader.read(entry, file, location, &mut entries);
            read.map_err(|cause| format!("it lists {location}, but {cause}"))?;
        }
    }
    match listed.live_files {
        // Avro that is cut at the end of a block still parses.
        Some(count) if (entries.len() as u64) < count => {
            Err(format!("it has {} live files, but its list counts {count}", entries.len()).into())
        }
        _ => Ok(entries),
    }
}

/// Reads the live entries of one manifest, in order.
struct EntryReader<'a> {
    listed: &'a Manifest,
    spec: &'a PartitionSpec,
    partition_types: PartitionTypes,
    bounds: BoundsReader,
    moments: MomentReader,
    next_row_id: Option<i64>,
}

impl EntryReader<'_> {
    fn read(
        &mut self,
        entry: AvroRecord,
        file: AvroRecord,
        location: &str,
        to: &mut ManifestEntries,
    ) -> AvroResult<()> {
        let content = file.integer("content").unwrap_or(DATA);
        let is_puffin = is_puffin(file, content)?;
        let inherits = entry.integer("status") == Some(ADDED) || self.listed.sequence_number == 0;
        let sequence_number = (entry.integer("sequence_number"))
            .or(inherits.then_some(self.listed.sequence_number))
            .ok_or("that has no sequence number to inherit")?;
        let added_by = entry.integer("snapshot_id").or(self.listed.added_by);
        let partition = file.record("partition").ok_or(MALFORMED)?;
        let (location, size) = (location.into(), file.size("file_size_in_bytes").ok_or(MALFORMED)?);
        let bounds = self.bounds.read(file);
        let partition_hash = hash_of_partition(self.spec, &self.partition_types, partition);
        if content == DATA {
            let rows = file.size("record_count").ok_or(MALFORMED)?;
            let first_row_id = self.first_row_id(file.integer("first_row_id"), rows);
            let constants = self.constants(partition);
            let facts = FileFacts { constants, first_row_id, sequence_number };
            let (partition, deletes, moment) =
                (partition_hash, Vec::new(), self.moments.read(file));
            let file =
                LiveFile { location, size, rows, facts, partition, added_by, deletes, moment };
            to.digest = to.digest.wrapping_add(file.digest());
            to.files.push((Arc::new(file), bounds));
            return Ok(());
        }
        let (kind, target) = deletes(file, content, is_puffin, &bounds)?;
        let (scope, fields) = match (target, &kind) {
            (Some(target), _) => (FileScope::File(target), &[][..]),
            (None, DeleteKind::Equality(key)) if self.spec.is_unpartitioned() => {
                (FileScope::Table, &key[..])
            }
            (None, DeleteKind::Equality(key)) => (FileScope::Partition(partition_hash), &key[..]),
            (None, _) => (FileScope::Partition(partition_hash), &[FILE_PATH][..]),
        };
        let bounds = bounds.of_fields(fields);
        let file = Arc::new(DeleteFile { sequence_number, location, kind, size, added_by });
        let delete = Delete { file, scope, bounds };
        to.digest = to.digest.wrapping_add(delete.digest());
        to.deletes.push(Arc::new(delete));
        Ok(())
    }

    fn constants(&self, partition: AvroRecord) -> Vec<(i32, Option<Constant>)> {
        let constant = |field| {
            Some(match (partition.literal(field)?, self.partition_types.scale(field)) {
                (PrimitiveLiteral::Int128(digits), Some(scale)) => Constant::decimal(digits, scale),
                (literal, _) => Constant::from(&literal),
            })
        };
        (self.spec.fields().iter())
            .filter(|field| field.transform == Transform::Identity)
            .map(|field| (field.source_id, constant(field)))
            .collect()
    }

    /// A file without one of its `own` takes the manifest's next.
    fn first_row_id(&mut self, own: Option<i64>, rows: u64) -> Option<i64> {
        let next = self.next_row_id.as_mut()?;
        Some(own.unwrap_or_else(|| std::mem::replace(next, next.saturating_add_unsigned(rows))))
    }
}

/// Refuses all files but Parquet and deletion vectors.
fn is_puffin(file: AvroRecord, content: i64) -> AvroResult<bool> {
    let format = file.text("file_format").ok_or(MALFORMED)?.to_ascii_lowercase();
    match (format.as_str(), content) {
        _ if file.bytes("key_metadata").is_some_and(|key| !key.is_empty()) => Err(ENCRYPTED.into()),
        ("parquet", DATA | POSITION_DELETES | EQUALITY_DELETES) => Ok(false),
        ("puffin", POSITION_DELETES) => Ok(true),
        ("parquet", _) => Err(format!("that has the unknown content {content}").into()),
        _ => Err(format!("that is {format} and only Parquet is supported: rewrite it").into()),
    }
}

/// Two files are in one partition if both their specs and their values are equal. The values are
/// taken in their widest types, so that a promotion does not split a partition.
fn hash_of_partition(spec: &PartitionSpec, types: &PartitionTypes, partition: AvroRecord) -> u64 {
    let constant = |(value, scale): (Option<_>, _)| {
        Some(match (value?, scale) {
            (PrimitiveLiteral::Int128(digits), Some(scale)) => shortest_decimal(digits, scale),
            (value, _) => Constant::from(&widened(value)),
        })
    };
    let values: Vec<_> = partition
        .literals()
        .zip(types.scales().chain(std::iter::repeat(None)))
        .map(constant)
        .collect();
    xxh3_64(&to_bytes(&(spec.spec_id(), values)))
}

/// Equal numbers give one constant, whatever their scales.
fn shortest_decimal(mut digits: i128, mut scale: i32) -> Constant {
    while scale > 0 && digits % 10 == 0 {
        (digits, scale) = (digits / 10, scale - 1);
    }
    Constant::decimal(digits, scale)
}

/// Floats are equal by their bits, so that the two zeros differ, and all NaNs are one.
fn widened(value: PrimitiveLiteral) -> PrimitiveLiteral {
    let bits = |float: f64| if float.is_nan() { f64::NAN } else { float }.to_bits() as i64;
    match value {
        PrimitiveLiteral::Int(int) => PrimitiveLiteral::Long(int.into()),
        PrimitiveLiteral::Float(float) => PrimitiveLiteral::Long(bits(float.0.into())),
        PrimitiveLiteral::Double(float) => PrimitiveLiteral::Long(bits(float.0)),
        value => value,
    }
}

/// How a delete file names rows, and the only data file that it names, if that is known.
fn deletes(
    file: AvroRecord,
    content: i64,
    is_puffin: bool,
    bounds: &Bounds,
) -> AvroResult<(DeleteKind, Option<Arc<str>>)> {
    let referenced = file.text("referenced_data_file");
    let (kind, target) = if content == EQUALITY_DELETES {
        let fields = file.field_ids("equality_ids").filter(|fields| !fields.is_empty());
        (DeleteKind::Equality(fields.ok_or("that names no equality fields")?), None)
    } else if is_puffin {
        let place = file.size("content_offset").zip(file.size("content_size_in_bytes"));
        let (offset, len) = place.ok_or("does not say where its deletion vector lies")?;
        (DeleteKind::Vector { offset, len }, Some(referenced.ok_or("that refers to no data file")?))
    } else {
        (DeleteKind::Positions, referenced.or(bounds.only_path()))
    };
    Ok((kind, target.map(Arc::from)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partitions_of_floats_are_equal_by_their_bits() {
        let single = |float: f32| widened(PrimitiveLiteral::Float(float.into()));
        let double = |float: f64| widened(PrimitiveLiteral::Double(float.into()));
        assert_eq!([single(1.5), single(-f32::NAN)], [double(1.5), double(f64::NAN)]);
        assert_ne!(double(0.0), double(-0.0));
    }
}
