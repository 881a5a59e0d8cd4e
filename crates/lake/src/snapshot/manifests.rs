//! Reads manifests, and keeps of each live entry only what is needed.

use std::sync::Arc;

use iceberg::spec::{
    DataContentType, DataFile, DataFileFormat, Literal, Manifest, ManifestEntry, ManifestFile,
    ManifestList, ManifestStatus, PartitionSpec, PrimitiveLiteral, Transform,
};
use lakepin_pages::{Constant, FileFacts};

use super::bounds::Bounds;
use super::{DeleteFile, DeleteKind, LiveFile};
use crate::{Error, Result, Table};

/// About what an entry takes beyond its own size and its bounds: names and constants.
const ENTRY_HEAP_BYTES: usize = 256;

/// A live entry of a manifest.
pub(super) struct Entry {
    pub partition: Partition,
    pub bounds: Bounds,
    pub content: Content,
}

pub(super) enum Content {
    /// With no deletes yet: those depend on the snapshot.
    Data(LiveFile),
    Deletes {
        file: Arc<DeleteFile>,
        /// The only data file that it names, if that is known.
        target: Option<String>,
    },
}

/// Two files are in one partition if both their specs and their values are equal.
#[derive(PartialEq, Eq, Hash)]
pub(super) struct Partition {
    spec_id: i32,
    /// In their widest types, so that a promotion does not split a partition.
    values: Vec<Option<Literal>>,
    pub is_whole_table: bool,
}

impl Table {
    pub(super) async fn manifest_list(&self, snapshot_id: i64) -> Result<ManifestList> {
        let snapshot = self.metadata.snapshot_by_id(snapshot_id);
        let snapshot = snapshot.ok_or_else(|| Error::Missing(format!("snapshot {snapshot_id}")))?;
        let location = snapshot.manifest_list();
        if snapshot.encryption_key_id().is_some() {
            return Err(Error::unreadable(location, ENCRYPTED));
        }
        let (bytes, version) = (self.storage.get(location).await?, self.metadata.format_version());
        parse(location, move || Ok(ManifestList::parse_with_version(&bytes, version)?)).await
    }

    pub(super) async fn manifest(&self, file: &ManifestFile) -> Result<Arc<Vec<Entry>>> {
        let location = &file.manifest_path;
        let read = async {
            if file.key_metadata.is_some() {
                return Err(Error::unreadable(location, ENCRYPTED));
            }
            let (bytes, file) = (self.storage.get(location).await?, file.clone());
            let entries =
                parse(location, move || live_entries(&Manifest::parse_avro(&bytes)?, &file))
                    .await?;
            let weight =
                |entry: &Entry| size_of::<Entry>() + ENTRY_HEAP_BYTES + entry.bounds.bytes();
            let bytes = entries.iter().map(weight).sum();
            Ok((entries, bytes))
        };
        // Entries inherit from the list, which an upgrade of the table's format can change.
        self.parsed.get((location, file.sequence_number, file.first_row_id), read).await
    }
}

const ENCRYPTED: &str = "it is encrypted, which is not supported";

type Parsed<T> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;

/// Parses off the async threads, which also turns a panic of the Avro reader into an error.
async fn parse<T: Send + 'static>(
    location: &str,
    work: impl FnOnce() -> Parsed<T> + Send + 'static,
) -> Result<T> {
    let parsed = tokio::task::spawn_blocking(work).await.unwrap_or_else(|lost| Err(lost.into()));
    parsed.map_err(|cause| Error::unreadable(location, cause))
}

fn live_entries(manifest: &Manifest, listed: &ManifestFile) -> Parsed<Vec<Entry>> {
    let spec = manifest.metadata().partition_spec();
    let mut next_row_id = listed.first_row_id.map(i64::try_from).transpose()?;
    let mut entries = Vec::new();
    for entry in manifest.entries().iter().filter(|entry| entry.is_alive()) {
        let file = entry.data_file();
        let about = |cause: &str| format!("it lists {}, but {cause}", file.file_path());
        check_format(file).map_err(|cause| about(&cause))?;
        let sequence_number = sequence_number(entry, listed)
            .ok_or_else(|| about("that has no sequence number to inherit"))?;
        let content = if file.content_type() == DataContentType::Data {
            let first_row_id = next_row_id.map(|next| file.first_row_id().unwrap_or(next));
            if file.first_row_id().is_none() {
                next_row_id = next_row_id.map(|id| id.saturating_add_unsigned(file.record_count()));
            }
            Content::Data(LiveFile {
                location: file.file_path().into(),
                size: file.file_size_in_bytes(),
                rows: file.record_count(),
                facts: FileFacts {
                    constants: constants(spec, file),
                    first_row_id,
                    sequence_number,
                },
                deletes: Vec::new(),
            })
        } else {
            deletes(file, sequence_number).map_err(about)?
        };
        let partition = Partition {
            spec_id: listed.partition_spec_id,
            values: file.partition().iter().map(|value| value.map(widened)).collect(),
            is_whole_table: spec.is_unpartitioned(),
        };
        entries.push(Entry { partition, bounds: Bounds::of(file), content });
    }
    let counted = listed.added_files_count.zip(listed.existing_files_count);
    match counted.map(|(added, existing)| added as usize + existing as usize) {
        // Avro that is cut at the end of a block still parses.
        Some(count) if entries.len() < count => {
            Err(format!("it has {} live files, but its list counts {count}", entries.len()).into())
        }
        _ => Ok(entries),
    }
}

fn check_format(file: &DataFile) -> std::result::Result<(), String> {
    match (file.file_format(), file.content_type()) {
        _ if file.key_metadata().is_some_and(|key| !key.is_empty()) => Err(ENCRYPTED.to_owned()),
        (DataFileFormat::Parquet, _) => Ok(()),
        (DataFileFormat::Puffin, DataContentType::PositionDeletes) => Ok(()),
        (format, _) => Err(format!("that is {format} and only Parquet is supported: rewrite it")),
    }
}

fn sequence_number(entry: &ManifestEntry, listed: &ManifestFile) -> Option<i64> {
    let inherits = entry.status() == ManifestStatus::Added || listed.sequence_number == 0;
    entry.sequence_number().or(inherits.then_some(listed.sequence_number))
}

fn constants(spec: &PartitionSpec, file: &DataFile) -> Vec<(i32, Option<Constant>)> {
    let fields = spec.fields().iter().zip(file.partition().iter());
    let constant = |value: &Literal| value.as_primitive_literal().as_ref().map(Constant::from);
    fields
        .filter(|(field, _)| field.transform == Transform::Identity)
        .map(|(field, value)| (field.source_id, value.and_then(constant)))
        .collect()
}

fn widened(value: &Literal) -> Literal {
    match value {
        Literal::Primitive(PrimitiveLiteral::Int(int)) => Literal::long(*int),
        Literal::Primitive(PrimitiveLiteral::Float(float)) => Literal::double(float.0),
        value => value.clone(),
    }
}

fn deletes(file: &DataFile, sequence_number: i64) -> std::result::Result<Content, &'static str> {
    let (kind, target) = if file.content_type() == DataContentType::EqualityDeletes {
        let fields = file.equality_ids().filter(|fields| !fields.is_empty());
        (DeleteKind::Equality(fields.ok_or("that names no equality fields")?), None)
    } else if file.file_format() == DataFileFormat::Puffin {
        let whole = |number: Option<i64>| number.and_then(|number| u64::try_from(number).ok());
        let place = whole(file.content_offset()).zip(whole(file.content_size_in_bytes()));
        let (offset, len) = place.ok_or("does not say where its deletion vector lies")?;
        let target = file.referenced_data_file().ok_or("that refers to no data file")?;
        (DeleteKind::Vector { offset, len }, Some(target))
    } else {
        (DeleteKind::Positions, file.referenced_data_file().or_else(|| Bounds::only_path(file)))
    };
    let (location, size) = (file.file_path().into(), file.file_size_in_bytes());
    let file = Arc::new(DeleteFile { sequence_number, location, kind, size });
    Ok(Content::Deletes { file, target })
}
