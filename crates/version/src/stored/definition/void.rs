//! Field ids that a restore of the catalog has made *void*, so that they go to other columns.
//!
//! Such a field gets an id that no schema has. It is then a dropped column, followed by its name alone.
//! Where expiry has removed the schemas that would tell that from a rename, the field is *in doubt*, and
//! no column stands for it.

use std::borrow::Cow;

use itertools::Itertools;
use lakepin_lake::TableMetadata;
use serde::{Deserialize, Serialize};

use crate::stored::definition::Definition;

/// Tables count their field ids up from 1, and those that Iceberg reserves lie far above.
const FIRST_VOID_ID: i32 = 1 << 30;

/// The schema that added a field, and its name there. No rename changes that, and a restore does.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Birth {
    schema_id: i32,
    name: String,
}

impl Birth {
    /// The first schema of `table` that has `field`, and its name there.
    fn first_sign(table: &TableMetadata, field: i32) -> Option<Self> {
        let named = table
            .schemas_iter()
            .filter_map(|it| Some((it.schema_id(), it.name_by_field_id(field)?)));
        named.min().map(|(schema_id, name)| Self { schema_id, name: name.to_owned() })
    }

    /// Whether `table` shows that `field` was not added in this way.
    fn is_undone(&self, table: &TableMetadata, field: i32) -> bool {
        let first = Self::first_sign(table, field);
        match table.schema_by_id(self.schema_id) {
            Some(_) => first.as_ref() != Some(self),
            None => first.is_some_and(|first| first.schema_id < self.schema_id),
        }
    }
}

/// The names that the retained schemas give to `field`.
pub(super) fn names_of(table: &TableMetadata, field: i32) -> impl Iterator<Item = &str> {
    table.schemas_iter().filter_map(move |schema| schema.name_by_field_id(field))
}

impl Definition {
    /// Writes down when its fields were added, where `table` shows that no earlier schema had them.
    pub(crate) fn note_births(&mut self, table: &TableMetadata) {
        for field in self.columns.fields().into_iter().map(i32::abs) {
            let is_birth = |first: &Birth| {
                first.schema_id == 0 || table.schema_by_id(first.schema_id - 1).is_some()
            };
            self.births
                .extend(Birth::first_sign(table, field).filter(is_birth).map(|it| (field, it)));
        }
    }

    /// The same, with other ids for the fields that are void in `table`.
    pub(crate) fn voided(&self, table: &TableMetadata) -> Cow<'_, Self> {
        let is_void = |&field: &i32| {
            (field > table.last_column_id() && field < FIRST_VOID_ID)
                || self.births.get(&field).is_some_and(|birth| birth.is_undone(table, field))
        };
        let fields = self.columns.fields().into_iter().map(i32::abs).unique().collect_vec();
        let mut voided = Cow::Borrowed(self);
        let unused = (FIRST_VOID_ID..).filter(|id| !fields.contains(id));
        for (field, id) in fields.iter().copied().filter(is_void).zip(unused) {
            voided.to_mut().renumber(field, id);
        }
        voided
    }

    /// The fields that are in doubt.
    pub(crate) fn doubts(&self, table: &TableMetadata) -> Vec<i32> {
        let this = self.voided(table);
        this.columns.only(|field| this.is_in_doubt(table, field)).fields()
    }

    /// Whether `table` has `field`, but under none of the names that it is known to have had. No
    /// restore takes a field that the table began with. A definition from format 1 may know no name.
    pub(super) fn is_in_doubt(&self, table: &TableMetadata, field: i32) -> bool {
        let birth = self.births.get(&field);
        let steps = self.followed.get(&field).into_iter().flatten();
        let noted = steps.filter(|step| step.column == field).map(|step| &step.name);
        let known = noted.chain(self.names.get(&field)).chain(birth.map(|birth| &birth.name));
        let mut names = names_of(table, field).peekable();
        birth.is_none_or(|birth| birth.schema_id > 0)
            && known.clone().next().is_some()
            && names.peek().is_some()
            && names.all(|name| known.clone().all(|known| known != name))
    }

    fn renumber(&mut self, field: i32, id: i32) {
        let vectors = self.columns.vectors.iter_mut().map(|it| &mut it.field);
        let texts = self.columns.texts.iter_mut().map(|it| &mut it.field);
        let all = vectors.chain(texts).chain(&mut self.columns.filters);
        // A shape has the negated id of its list or struct.
        all.filter(|it| it.abs() == field).for_each(|it| *it = it.signum() * id);
        let name = self.names.remove(&field);
        self.names.extend(name.map(|name| (id, name)));
        self.followed.remove(&field);
        self.stand_ins.remove(&field);
        self.births.remove(&field);
    }
}
