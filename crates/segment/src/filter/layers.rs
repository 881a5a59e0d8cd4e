//! The layout of the column of a list's elements.

use itertools::Itertools;
use lakepin_blocks::ObjectWriter;

use super::elements::{LAYERS, late_prefix};
use super::expression::entry_key;
use super::key::{Key, KeyRef};
use super::part::FilterPart;
use super::write::PartWriter;
use crate::{RowBits, RowSet};

/// One that is not null.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Element {
    pub position: u32,
    /// Orders as its key does.
    pub code: i64,
    pub row: u32,
}

/// Writes the `elements` of so many `rows`, of which some are `nulls`.
pub(super) fn write<'k>(
    mut elements: Vec<Element>,
    (rows, nulls): (u32, &RowSet),
    key_of: impl Fn(i128) -> KeyRef<'k>,
    out: &mut ObjectWriter,
) -> FilterPart {
    elements.sort_unstable();
    let (mut rest, mut layers) = (&elements[..], Vec::new());
    while rest.first().is_some_and(|next| next.position < LAYERS) {
        let layer;
        (layer, rest) =
            rest.split_at(rest.partition_point(|it| it.position as usize == layers.len()));
        let mut held = RowBits::new(rows);
        layer.iter().for_each(|element| held.insert(element.row));
        let writer = PartWriter::new(rows, false, &RowSet::all(rows).and_not(&held.finish()), out);
        let keys = ties(layer).map(|tie| key_of(tie[0].code.into()));
        layers.push(with_keys(writer, layer, keys));
    }
    let late_key =
        |tie: &[Element]| entry_key(&late_prefix(tie[0].position), key_of(tie[0].code.into()));
    let keys = ties(rest).map(late_key).collect_vec();
    let writer = PartWriter::new(rows, true, nulls, out);
    FilterPart { layers, ..with_keys(writer, rest, keys.iter().map(|key| key.as_ref())) }
}

fn ties(sorted: &[Element]) -> impl Iterator<Item = &[Element]> {
    sorted.chunk_by(|a, b| (a.position, a.code) == (b.position, b.code))
}

/// Writes the `sorted` elements, whose ties have these `keys`.
fn with_keys<'a, 'k: 'a>(
    mut writer: PartWriter<'a>,
    sorted: &[Element],
    keys: impl Iterator<Item = KeyRef<'k>>,
) -> FilterPart {
    let mut rows = Vec::new();
    for (tie, key) in ties(sorted).zip(keys) {
        rows.clear();
        rows.extend(tie.iter().map(|element| element.row));
        writer.push(key, &rows);
    }
    writer.finish(sorted.iter().map(|element| element.row))
}

impl FilterPart {
    /// Its layers by position, if it is a column of elements. Those that it lacks are null throughout.
    pub fn layers(&self) -> &[Self] {
        &self.layers
    }

    /// It and its layers, as a header lists them.
    pub(crate) fn into_parts(mut self) -> impl Iterator<Item = Self> {
        let layers = std::mem::take(&mut self.layers);
        [self].into_iter().chain(layers)
    }

    /// The inverse of [`Self::into_parts`], for all `parts` of a header with their columns' ids.
    pub(crate) fn gathered(parts: Vec<(i32, Self)>) -> Vec<(i32, Self)> {
        let mut columns = Vec::<(i32, Self)>::new();
        for (field, part) in parts {
            match columns.last_mut() {
                Some((last, column)) if *last == field => column.layers.push(part),
                _ => columns.push((field, part)),
            }
        }
        columns
    }

    /// The greatest length, if it is the shape of a list.
    pub(super) fn longest(&self) -> u32 {
        match self.extent().keys {
            Some((_, Key::Number(longest))) => u32::try_from(longest).unwrap_or(0),
            _ => 0,
        }
    }
}
