//! Gives a definition back the dropped columns that a tag's version had.

use iceberg::spec::Schema;

use crate::old::Definition;

impl Definition {
    /// Adds those columns of the `built` one that have neither their id nor their name in `schema`.
    pub(crate) fn add_dropped(&mut self, built: &Self, schema: &Schema) {
        let is_dropped = |field: i32| {
            schema.field_by_id(field.abs()).is_none()
                && built.names.get(&field.abs()).is_none_or(|it| schema.field_by_name(it).is_none())
        };
        let (own, theirs) = (&mut self.columns, &built.columns);
        interleave(&mut own.vectors, &theirs.vectors, |it| it.field, is_dropped);
        interleave(&mut own.texts, &theirs.texts, |it| it.field, is_dropped);
        interleave(&mut own.filters, &theirs.filters, |it| *it, is_dropped);
        for (&field, name) in built.names.iter().filter(|(field, _)| is_dropped(**field)) {
            self.names.entry(field).or_insert_with(|| name.clone());
        }
    }
}

/// Each gets the place that it had, since the first column of a kind is the default.
fn interleave<T: Copy>(
    own: &mut Vec<T>,
    built: &[T],
    field: fn(&T) -> i32,
    is_dropped: impl Fn(i32) -> bool,
) {
    let mut at = own.len();
    for column in built.iter().rev() {
        match own.iter().position(|other| field(other) == field(column)) {
            Some(found) => at = at.min(found),
            None if is_dropped(field(column)) => own.insert(at, *column),
            None => {}
        }
    }
}
