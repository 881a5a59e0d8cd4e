//! Deletes that name rows by their values.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::row::{RowConverter, SortField};
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::{ListType, MapType, NestedField, NestedFieldRef, Schema, StructType, Type};
use lakepin_pages::{FileFacts, Projection, Scan, ScanOptions};
use roaring::RoaringTreemap;
use xxhash_rust::xxh3::xxh3_128;

use super::{DeleteFile, DeleteKind, LiveFile, PARALLEL_READS};
use crate::{Error, Result, Table};

/// Rows' keys as 128-bit hashes.
type KeyHashes = HashSet<u128, foldhash::fast::RandomState>;

impl Table {
    /// The positions that the equality deletes among `data.deletes` remove.
    pub(super) async fn deleted_by_value(&self, data: &LiveFile) -> Result<RoaringTreemap> {
        let mut by_fields = BTreeMap::<_, Vec<_>>::new();
        for delete in &data.deletes {
            if let DeleteKind::Equality(fields) = &delete.kind {
                by_fields.entry(fields).or_default().push(delete);
            }
        }
        let mut deleted = RoaringTreemap::new();
        for (fields, deletes) in by_fields {
            let schema = self.with_dropped_columns(self.metadata.current_schema())?;
            let projection = Projection::new(&schema, fields, self.name_mapping()?.as_ref())?;
            let reads: Vec<_> =
                deletes.iter().map(|file| self.deleted_keys(file, &projection)).collect();
            let sets: Vec<_> = stream::iter(reads).buffered(PARALLEL_READS).try_collect().await?;
            let source = self.storage.source(&data.location, data.size)?;
            let mut scan =
                Scan::open(&source, &projection, &data.facts, ScanOptions::default()).await?;
            let mut start = 0;
            while let Some(batch) = scan.next().await? {
                let keys = keys_of(batch.columns(), &data.location)?;
                // An intersection walks the smaller set, so many small deletes stay cheap.
                let present: KeyHashes = keys.iter().copied().collect();
                let gone: KeyHashes =
                    sets.iter().flat_map(|set| set.intersection(&present)).copied().collect();
                let rows = (start..).zip(&keys).filter(|(_, key)| gone.contains(key));
                deleted.extend(rows.map(|(position, _)| position));
                start += keys.len() as u64;
            }
        }
        Ok(deleted)
    }

    async fn deleted_keys(
        &self,
        delete: &DeleteFile,
        projection: &Projection,
    ) -> Result<Arc<KeyHashes>> {
        let read = async {
            let source = self.storage.source(&delete.location, delete.size)?;
            let mut scan =
                Scan::open(&source, projection, &FileFacts::default(), ScanOptions::default())
                    .await?;
            let mut keys = KeyHashes::default();
            while let Some(batch) = scan.next().await? {
                keys.extend(keys_of(batch.columns(), &delete.location)?);
            }
            let bytes = keys.capacity() * size_of::<u128>();
            Ok((keys, bytes))
        };
        // A promotion changes the keys' bytes.
        let types: Vec<_> = projection.schema().fields().iter().map(|f| f.data_type()).collect();
        self.parsed.get((delete, types), read).await
    }

    /// `schema` with the table's other columns put in, since deletes by a dropped one still apply.
    pub fn with_dropped_columns(&self, schema: &Schema) -> Result<Schema> {
        let mut schemas: Vec<_> = self.metadata.schemas_iter().collect();
        schemas.sort_by_key(|schema| std::cmp::Reverse(schema.schema_id()));
        let mut ids = schema.field_id_to_fields().keys().copied().collect();
        let own = schema.as_struct().fields().to_vec();
        let fields = schemas.iter().fold(own, |all, old| united(all, old.as_struct(), &mut ids));
        let schema = Schema::builder().with_fields(fields).build();
        schema.map_err(|cause| Error::unreadable(&self.metadata_location, cause))
    }
}

/// `fields` with those of `older` whose ids are not among the `ids` in use. A replaced table can have
/// an id in another place, as when a struct's field has become a column.
fn united(
    mut fields: Vec<NestedFieldRef>,
    older: &StructType,
    ids: &mut HashSet<i32>,
) -> Vec<NestedFieldRef> {
    for old in older.fields() {
        if let Some(field) = fields.iter_mut().find(|field| field.id == old.id) {
            unite(field, old, ids);
        } else if let Some(unused) = unused_part(old, ids) {
            let name = format!("{} (dropped field {})", old.name, old.id);
            fields.push(NestedField { name, required: false, ..unused }.into());
        }
    }
    fields
}

fn unite(field: &mut NestedFieldRef, old: &NestedField, ids: &mut HashSet<i32>) {
    match (&mut *Arc::make_mut(field).field_type, &*old.field_type) {
        (Type::Struct(own), Type::Struct(old)) => {
            *own = StructType::new(united(own.fields().to_vec(), old, ids));
        }
        (Type::List(own), Type::List(old)) => {
            unite(&mut own.element_field, &old.element_field, ids);
        }
        (Type::Map(own), Type::Map(old)) => unite(&mut own.value_field, &old.value_field, ids),
        _ => {}
    }
}

/// `field` without whatever has one of the `ids`, to which its own are added.
fn unused_part(field: &NestedField, ids: &mut HashSet<i32>) -> Option<NestedField> {
    if !ids.insert(field.id) {
        return None;
    }
    let mut part = |inner: &NestedFieldRef| unused_part(inner, ids).map(Arc::new);
    let field_type = match &*field.field_type {
        Type::Struct(inner) => {
            let fields: Vec<_> = inner.fields().iter().filter_map(part).collect();
            (!fields.is_empty()).then(|| Type::Struct(StructType::new(fields)))?
        }
        Type::List(list) => Type::List(ListType::new(part(&list.element_field)?)),
        Type::Map(map) => Type::Map(MapType::new(part(&map.key_field)?, part(&map.value_field)?)),
        primitive => primitive.clone(),
    };
    Some(NestedField { field_type: field_type.into(), ..field.clone() })
}

/// Arrow's row format gives equal bytes to equal values, and null equals null in it.
fn keys_of(columns: &[ArrayRef], location: &str) -> Result<Vec<u128>> {
    let fields = columns.iter().map(|column| SortField::new(column.data_type().clone())).collect();
    let rows = RowConverter::new(fields).and_then(|converter| converter.convert_columns(columns));
    let rows = rows.map_err(|cause| Error::unreadable(location, cause))?;
    Ok(rows.iter().map(|row| xxh3_128(row.as_ref())).collect())
}
