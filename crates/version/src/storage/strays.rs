//! Vectors of another length than most in their column.
//!
//! A segment's vectors of one column all have one length, so such rows lie in segments of their own.
//! They match text and filters like any other, and a vector search passes over them.

use lakepin_segment::RowMap;

use crate::error::Result;
use crate::storage::store::IndexStore;
use crate::stored::root::Root;

impl Root {
    /// For each column that has vectors of another length, a sentence that counts them and names a
    /// data file.
    pub async fn describe_strays(&self, store: &IndexStore) -> Result<Vec<String>> {
        let mut sentences = Vec::new();
        for (field, &usual) in &self.dimensions {
            let strays = self.segments.iter().filter_map(|entry| {
                let vectors = *self.strays.get(&entry.segment.id)?.get(field)?;
                (vectors.dimensions != usual).then_some((entry, vectors))
            });
            let name = self.schema.name_by_field_id(*field);
            let (Some((first, example)), Some(name)) = (strays.clone().next(), name) else {
                continue;
            };
            let rows: u64 = strays.map(|(entry, vectors)| vectors.live_in(entry)).sum();
            let row_map = store.run(|reads| RowMap::open(reads, first.row_map)).await?;
            let file = row_map.files().first().map_or("", |file| file);
            sentences.push(format!(
                "column {name} has {usual} dimensions, but {rows} of its vectors have another \
                 length and are never found by vector, such as one of {} in {file}",
                example.dimensions
            ));
        }
        Ok(sentences)
    }
}
