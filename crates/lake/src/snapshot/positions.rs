//! Deletes that name positions: position delete files and deletion vectors.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::metadata_columns::{
    RESERVED_FIELD_ID_DELETE_FILE_PATH, RESERVED_FIELD_ID_DELETE_FILE_POS,
};
use lakepin_pages::{FileFacts, Projection, Scan, ScanOptions};
use roaring::RoaringTreemap;

use super::{Delete, DeleteFile, DeleteKind, LiveFile, PARALLEL_READS};
use crate::{Error, Result, Table};

const VECTOR_MAGIC: [u8; 4] = [0xD1, 0xD3, 0x39, 0x64];

/// Deleted positions by data file.
type ByFile = HashMap<Arc<str>, RoaringTreemap>;

impl Table {
    /// The positions of `data` that `delete` names. An equality delete names none.
    pub(super) async fn named_by(
        &self,
        delete: &DeleteFile,
        data: &LiveFile,
    ) -> Result<RoaringTreemap> {
        match delete.kind {
            DeleteKind::Equality(_) => Ok(RoaringTreemap::new()),
            DeleteKind::Positions => {
                let by_file = self.positions_in(delete).await?;
                Ok(by_file.get(&*data.location).cloned().unwrap_or_default())
            }
            DeleteKind::Vector { offset, len } => {
                let range = offset..offset.saturating_add(len);
                let blob = self.storage.get_range(&delete.location, range).await?;
                decode_vector(&blob).map_err(|cause| Error::unreadable(&delete.location, cause))
            }
        }
    }

    /// The data files that the position deletes among `deletes` name. One may come more than once.
    pub(super) async fn files_named_by(
        &self,
        deletes: impl Iterator<Item = &Arc<Delete>>,
    ) -> Result<Vec<Arc<str>>> {
        let (mut named, mut reads) = (Vec::new(), Vec::new());
        for delete in deletes.filter(|delete| delete.file.kind == DeleteKind::Positions) {
            reads.push(self.positions_in(&delete.file));
        }
        let mut reads = stream::iter(reads).buffer_unordered(PARALLEL_READS);
        while let Some(by_file) = reads.try_next().await? {
            named.extend(by_file.keys().cloned());
        }
        Ok(named)
    }

    async fn positions_in(&self, delete: &DeleteFile) -> Result<Arc<ByFile>> {
        self.parsed.get(delete, Box::pin(self.read_positions(delete))).await
    }

    async fn read_positions(&self, delete: &DeleteFile) -> Result<(ByFile, usize)> {
        let fields = [RESERVED_FIELD_ID_DELETE_FILE_PATH, RESERVED_FIELD_ID_DELETE_FILE_POS];
        let projection = Projection::new(self.metadata.current_schema(), &fields, None)?;
        let source = self.storage.source(&delete.location, delete.size)?;
        let mut scan =
            Scan::open(&source, &projection, &FileFacts::default(), ScanOptions::default()).await?;
        let malformed = || Error::unreadable(&delete.location, "a row lacks its file or position");
        let mut by_file = ByFile::new();
        while let Some(batch) = scan.next().await? {
            let files = batch.column(0).as_string_opt::<i32>().ok_or_else(malformed)?;
            let positions =
                batch.column(1).as_primitive_opt::<Int64Type>().ok_or_else(malformed)?;
            for (file, position) in files.iter().zip(positions) {
                let position = position.and_then(|position| u64::try_from(position).ok());
                let (file, position) = file.zip(position).ok_or_else(malformed)?;
                match by_file.get_mut(file) {
                    Some(deleted) => deleted.insert(position),
                    None => by_file.entry(file.into()).or_default().insert(position),
                };
            }
        }
        let bytes = by_file.iter().map(|(file, rows)| file.len() + rows.serialized_size()).sum();
        Ok((by_file, bytes))
    }
}

/// A `deletion-vector-v1` blob is a big-endian length, the magic, a bitmap and a CRC-32.
fn decode_vector(blob: &[u8]) -> std::result::Result<RoaringTreemap, String> {
    let framed =
        blob.split_first_chunk().and_then(|(len, rest)| Some((len, rest.split_last_chunk()?)));
    let (len, (body, checksum)) = framed.ok_or("a deletion vector is cut short")?;
    if u32::from_be_bytes(*len) as usize != body.len() {
        return Err("a deletion vector has the wrong length".to_owned());
    }
    if u32::from_be_bytes(*checksum) != crc32fast::hash(body) {
        return Err("a deletion vector fails its checksum".to_owned());
    }
    let bitmap = body.strip_prefix(&VECTOR_MAGIC).ok_or("a blob is not a deletion vector")?;
    RoaringTreemap::deserialize_from(bitmap)
        .map_err(|cause| format!("bad deletion vector: {cause}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_vector_decodes_only_if_every_byte_is_right() {
        let positions = RoaringTreemap::from_iter([0, 7, 70_000, 1 << 33]);
        let mut body = VECTOR_MAGIC.to_vec();
        positions.serialize_into(&mut body).unwrap();
        let (len, checksum) = (body.len() as u32, crc32fast::hash(&body));
        let blob = [&len.to_be_bytes()[..], &body, &checksum.to_be_bytes()].concat();
        assert_eq!(decode_vector(&blob), Ok(positions));
        for at in 0..blob.len() {
            let mut damaged = blob.clone();
            damaged[at] ^= 1;
            assert!(decode_vector(&damaged).is_err() && decode_vector(&blob[..at]).is_err());
        }
    }
}
