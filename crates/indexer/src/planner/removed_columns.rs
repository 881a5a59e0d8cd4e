//! Recognises the rows of segments that were built with columns which the index no longer has.
//!
//! Their fingerprints still have those columns' hashes, so new files are surveyed again with these columns. A row
//! that matches in more columns also matches in the indexed ones, so a wrong guess at them only costs work.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_segment::filter::column_type;
use lakepin_version::SegmentEntry;

use super::PARALLEL_READS;
use super::tasks::Tasks;
use crate::jobs::{FilePiece, Surveyed};
use crate::{Error, Result};

impl Tasks {
    /// Each set of such columns that any of `segments` has, as far as the table still has them.
    pub async fn removed_columns(&self, segments: &[SegmentEntry]) -> Result<Vec<Vec<i32>>> {
        let reads = segments.iter().map(|entry| self.segments.fields_of(entry)).collect_vec();
        let mut sets: Vec<Vec<i32>> =
            stream::iter(reads).buffered(PARALLEL_READS).try_collect().await?;
        let (indexed, schema) = (self.shape.columns.fields(), &self.shape.schema);
        for fields in &mut sets {
            fields.retain(|it| !indexed.contains(it) && column_type(schema, *it).is_some());
        }
        Ok(sets.into_iter().filter(|fields| !fields.is_empty()).unique().collect())
    }

    /// Surveys `pieces` with some further `fields`. Those may have been removed because they cannot be read.
    pub async fn survey_with(
        &self,
        fields: Vec<i32>,
        pieces: &[FilePiece],
    ) -> Result<Vec<Surveyed>> {
        let mut tasks = self.clone();
        Arc::make_mut(&mut tasks.shape).columns.filters.extend(fields);
        match tasks.survey(pieces).await {
            Err(Error::Mistyped(_) | Error::Refused(_)) => Ok(Vec::new()),
            surveyed => Ok(surveyed?.0),
        }
    }
}
