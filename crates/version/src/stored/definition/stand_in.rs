//! A column that took a dropped one's place by a rename keeps it when that rename is undone.
//!
//! Iceberg then gives the schema the id that it had before the rename. So the snapshots of one schema
//! differ in their columns, and only their order tells which have the stand-in.

use std::borrow::Cow;
use std::collections::BTreeSet;

use iceberg::spec::Schema;
use lakepin_lake::{Snapshot, TableMetadata};
use serde::{Deserialize, Serialize};

use crate::metadata::since::Since;
use crate::stored::definition::Definition;
use crate::stored::definition::line::LineStep;
use crate::stored::definition::void::names_of;

/// A column that was seen to stand for an indexed one, and that has had another name.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ColumnStandIn {
    arrival: LineStep,
    /// Its names until then. They tell it from a column that gets its id after a restore.
    names: BTreeSet<String>,
    since: Since,
}

impl Definition {
    /// The definition as it applies to `snapshot` under that snapshot's own schema.
    pub fn as_of(&self, table: &TableMetadata, snapshot: &Snapshot) -> Cow<'_, Self> {
        if self.stand_ins.is_empty() {
            return Cow::Borrowed(self);
        }
        let mut then = self.clone();
        for stand_ins in then.stand_ins.values_mut() {
            stand_ins.retain(|it| it.since.followers(table)(snapshot));
        }
        Cow::Owned(then)
    }

    pub(super) fn note_stand_in(&mut self, table: &TableMetadata, field: i32) {
        let arrival = self.line(table, table.current_schema(), field).last_arrival();
        let names: BTreeSet<_> = names_of(table, arrival.column).map(str::to_owned).collect();
        let mut noted = self.stand_ins.get(&field).into_iter().flatten();
        if arrival.column != field
            && names.len() > 1
            && noted.all(|it| it.arrival.column != arrival.column)
        {
            let stand_in = ColumnStandIn { arrival, names, since: Since::of(table) };
            self.stand_ins.entry(field).or_default().push(stand_in);
        }
    }

    /// How the column of `target` that has stood for `field` came to do so, if there is one.
    pub(super) fn stand_in(
        &self,
        table: &TableMetadata,
        target: &Schema,
        field: i32,
    ) -> Option<LineStep> {
        let is_there = |ColumnStandIn { arrival, names, .. }: &&ColumnStandIn| {
            target.field_by_id(arrival.column).is_some()
                && names_of(table, arrival.column).any(|name| names.contains(name))
        };
        self.stand_ins.get(&field)?.iter().find(is_there).map(|it| it.arrival.clone())
    }
}
