//! The order in which data files are indexed.
//!
//! The frames of one video lie in files that are neighbours in time, and their cell needs them in one
//! batch. Within a commit, the files' names need not say which those are, but their times' bounds do.

use std::cmp::Ordering;

use serde_json::Value as Json;

use super::LiveFile;
use super::avro::AvroRecord;

/// The time of a file's newest row, which rows that come late do not move. It only orders files, so it is
/// neither stored nor compared.
#[derive(Debug, Clone, Copy, Default, Eq)]
pub struct Moment(Option<i64>);

impl PartialEq for Moment {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl LiveFile {
    /// Sorts files, oldest first. Those of one commit stay together if they have a partition's value.
    pub fn by_age<'a>(&'a self, other: &'a Self) -> Ordering {
        let age = |it: &'a Self| {
            (it.facts.sequence_number, &it.facts.constants, it.moment.0, &it.location)
        };
        age(self).cmp(&age(other))
    }
}

/// Reads the moments in one manifest, by the first timestamp column of its schema.
pub(super) struct MomentReader(Option<i32>);

impl MomentReader {
    pub fn new(schema: Option<&Json>) -> Self {
        let fields = schema.and_then(|it| it["fields"].as_array()).into_iter().flatten();
        let is_time =
            |it: &&Json| it["type"].as_str().is_some_and(|it| it.starts_with("timestamp"));
        Self(fields.filter(is_time).filter_map(|it| it["id"].as_i64()?.try_into().ok()).min())
    }

    pub fn read(&self, file: AvroRecord) -> Moment {
        let bound = file.by_field("upper_bounds").find(|(field, _)| Some(*field) == self.0);
        let bytes = bound.and_then(|(_, entry)| entry.bytes("value")?.try_into().ok());
        Moment(bytes.map(i64::from_le_bytes))
    }
}
