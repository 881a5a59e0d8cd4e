//! A version as a request sees it: with its snapshot's own schema, or with the table's current one.

use std::ops::Deref;
use std::sync::Arc;

use iceberg::spec::Schema;
use lakepin_segment::Columns;

use super::{Version, light_fields};
use crate::api::{Reading, SnapshotName};
use crate::protocol::Selection;

/// A version, and the schema that names its columns.
#[derive(Clone)]
pub struct View {
    pub version: Arc<Version>,
    /// Whether that is the snapshot's own.
    pub as_written: bool,
}

impl View {
    /// With the table's schema at the time when `version` was made.
    pub fn current(version: &Arc<Version>) -> Self {
        Self { version: version.clone(), as_written: false }
    }

    /// With the schema that its snapshot was written with.
    pub fn written(version: &Arc<Version>) -> Self {
        Self { version: version.clone(), as_written: true }
    }

    /// This view, and then the version's other one.
    pub fn and_other(&self) -> [Self; 2] {
        [self.clone(), Self { as_written: !self.as_written, ..self.clone() }]
    }

    pub fn schema(&self) -> &Schema {
        self.schema_of(self.as_written)
    }

    /// What the reading of each of its queries has.
    pub fn reading(&self) -> &Reading {
        &self.readings[usize::from(self.as_written)]
    }

    /// The indexed columns. A column whose values a later schema changed is indexed for that one alone.
    pub fn columns(&self) -> &Columns {
        if self.as_written { &self.columns_as_written } else { &self.root.columns }
    }

    /// The columns of the index's definition that the schema has. The version may lack some.
    pub fn declared_columns(&self) -> &Columns {
        let as_written = self.root.declared_as_written.as_ref().filter(|_| self.as_written);
        as_written.unwrap_or(self.columns())
    }

    /// The first of each kind serves a request that names none.
    pub fn default_columns(&self) -> &Columns {
        match &self.root.defaults {
            Some(defaults) if self.as_written => &defaults.as_written,
            Some(defaults) => &defaults.as_served,
            None => self.declared_columns(),
        }
    }

    /// The columns of a query that selects none.
    pub fn default_fields(&self) -> Vec<i32> {
        light_fields::of(self.schema().as_struct(), &self.root.columns.vectors)
    }

    pub fn selection(&self, fields: Vec<i32>) -> Selection {
        Selection { fields, as_written: self.as_written }
    }

    pub fn snapshot_name(&self) -> Option<SnapshotName> {
        let (it, schema_id) = (self.root.snapshot.as_ref()?, self.schema().schema_id());
        Some(SnapshotName::new(it.id, it.sequence_number, schema_id, it.committed_at_ms))
    }
}

impl PartialEq for View {
    fn eq(&self, other: &Self) -> bool {
        (self.name.root, self.as_written) == (other.name.root, other.as_written)
    }
}

impl Deref for View {
    type Target = Version;

    fn deref(&self) -> &Version {
        &self.version
    }
}
