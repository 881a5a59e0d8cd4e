//! Builds nested Arrow arrays from the levels and values of leaves.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Int32Array, Int64Array, ListArray, MapArray,
    NullBufferBuilder, StructArray, UInt32Array, new_null_array,
};
use arrow::buffer::{Buffer, NullBuffer, OffsetBuffer};
use arrow::compute::{nullif, take};
use arrow::datatypes::{DataType, Int64Type};
use iceberg::metadata_columns::{
    RESERVED_FIELD_ID_LAST_UPDATED_SEQUENCE_NUMBER, RESERVED_FIELD_ID_ROW_ID,
};

use super::FileFacts;
use super::bind::{FieldContents, FieldSource, Presence, ProjectionPlan};
use super::convert::convert;
use crate::error::{Fault, Parsed, ensure};
use crate::format::{Cells, Leaf, LevelRun};

impl ProjectionPlan {
    /// The projected columns of the rows at `positions`, from the `cells` of each slot.
    pub fn assemble(
        &self,
        cells: Vec<Cells>,
        facts: &FileFacts,
        positions: impl ExactSizeIterator<Item = u64> + Clone,
    ) -> Parsed<Vec<ArrayRef>> {
        let slots = cells.into_iter().map(|cells| (cells.runs, cells.values.into())).collect();
        let assembler = Assembler { slots, facts };
        let column = |(id, source): &(i32, FieldSource)| {
            let array = assembler.array(source, ListDepth::default(), positions.len());
            let array = array.map_err(|fault| fault.in_field(*id))?;
            Ok(inherit_lineage(*id, array, facts, positions.clone()))
        };
        self.columns.iter().map(column).collect()
    }
}

/// Picks the entries that are elements of the innermost list around a field, or rows if it has none.
#[derive(Clone, Copy, Default)]
struct ListDepth {
    repetition: u8,
    definition: u8,
}

impl ListDepth {
    /// That of the elements of a `list` at this place.
    fn inside(self, list: Presence) -> Self {
        Self { repetition: self.repetition + 1, definition: list.defined + 1 }
    }

    fn holds(self, run: &LevelRun) -> bool {
        run.repetition <= self.repetition && run.definition >= self.definition
    }
}

struct Assembler<'a> {
    slots: Vec<(Vec<LevelRun>, Buffer)>,
    facts: &'a FileFacts,
}

impl Assembler<'_> {
    /// The `len` values that `source` has at `place`.
    fn array(&self, source: &FieldSource, place: ListDepth, len: usize) -> Parsed<ArrayRef> {
        let (presence, name, data_type, parts) = match source {
            FieldSource::Stored { mapped_to: Some(id), data_type, .. }
                if matches!(self.facts.constant(*id), Some(Some(_))) =>
            {
                return self.absent(*id, &new_null_array(data_type, 1), None, place, len);
            }
            FieldSource::Stored { presence, name, data_type, parts, .. } => {
                (*presence, name, data_type, parts)
            }
            FieldSource::Absent { id, default, parent } => {
                return self.absent(*id, default, *parent, place, len);
            }
            &FieldSource::Shape { presence, is_list } => {
                let nulls = self.nulls(presence, place, len)?;
                let lengths = match is_list {
                    true => self.offsets(presence, place)?.lengths().map(|it| it as i32).collect(),
                    false => vec![0; len],
                };
                return Ok(Arc::new(Int32Array::try_new(lengths.into(), nulls)?));
            }
        };
        let nulls = self.nulls(presence, place, len)?;
        match (parts, data_type) {
            (FieldContents::Values(leaf), _) => {
                values(leaf, &self.slots[presence.slot].1, nulls, len, data_type).map_err(|fault| {
                    let in_column = |cause| format!("in column {name}, {cause}");
                    match fault {
                        Fault::Malformed(cause) => Fault::Malformed(in_column(cause)),
                        Fault::Mistyped(cause, field) => Fault::Mistyped(in_column(cause), field),
                        other => other,
                    }
                })
            }
            (FieldContents::Struct(children), DataType::Struct(fields)) => {
                let children = children.iter().map(|child| self.array(child, place, len));
                let children = children.collect::<Parsed<_>>()?;
                Ok(Arc::new(StructArray::try_new_with_length(
                    fields.clone(),
                    children,
                    nulls,
                    len,
                )?))
            }
            (FieldContents::List(element), DataType::List(field) | DataType::Map(field, _)) => {
                let (inner, offsets) = (place.inside(presence), self.offsets(presence, place)?);
                let elements = self.array(element, inner, offsets[offsets.len() - 1] as usize)?;
                if matches!(data_type, DataType::List(_)) {
                    return Ok(Arc::new(ListArray::try_new(
                        field.clone(),
                        offsets,
                        elements,
                        nulls,
                    )?));
                }
                let entries = elements.as_struct().clone();
                Ok(Arc::new(MapArray::try_new(field.clone(), offsets, entries, nulls, false)?))
            }
            _ => unreachable!("a plan's parts follow its types"),
        }
    }

    fn offsets(&self, list: Presence, place: ListDepth) -> Parsed<OffsetBuffer<i32>> {
        offsets(&self.slots[list.slot].0, place, place.inside(list))
    }

    fn nulls(
        &self,
        presence: Presence,
        place: ListDepth,
        len: usize,
    ) -> Parsed<Option<NullBuffer>> {
        let mut nulls = NullBufferBuilder::new(len);
        for run in self.slots[presence.slot].0.iter().filter(|run| place.holds(run)) {
            ensure!(nulls.len() + run.count as usize <= len, "the leaves of a column disagree");
            if run.definition >= presence.defined {
                nulls.append_n_non_nulls(run.count as usize);
            } else {
                nulls.append_n_nulls(run.count as usize);
            }
        }
        ensure!(nulls.len() == len, "the leaves of a column disagree");
        Ok(nulls.finish())
    }

    fn absent(
        &self,
        id: i32,
        default: &ArrayRef,
        parent: Option<Presence>,
        place: ListDepth,
        len: usize,
    ) -> Parsed<ArrayRef> {
        let value = match self.facts.constant(id) {
            Some(Some(constant)) => constant.to_array(default.data_type())?,
            None if default.is_valid(0) => default.clone(),
            _ => return Ok(new_null_array(default.data_type(), len)),
        };
        let repeated = take(&value, &UInt32Array::from_value(0, len), None)?;
        let nulls = parent.map(|parent| self.nulls(parent, place, len)).transpose()?;
        match nulls.flatten() {
            Some(nulls) => Ok(nullif(&repeated, &BooleanArray::new(!nulls.inner(), None))?),
            None => Ok(repeated),
        }
    }
}

fn values(
    leaf: &Leaf,
    plain: &Buffer,
    nulls: Option<NullBuffer>,
    len: usize,
    data_type: &DataType,
) -> Parsed<ArrayRef> {
    let count = len - nulls.as_ref().map_or(0, NullBuffer::null_count);
    if count == 0 {
        return Ok(new_null_array(data_type, len));
    }
    let dense = convert(leaf, plain.clone(), count, data_type)?;
    ensure!(dense.len() == count, "there are fewer values than levels");
    let Some(nulls) = nulls else { return Ok(dense) };
    let mut indices = vec![0; len];
    nulls.valid_indices().zip(0..).for_each(|(place, index)| indices[place] = index);
    Ok(take(&dense, &UInt32Array::new(indices.into(), Some(nulls)), None)?)
}

/// The offsets of the lists at `outer`, whose elements are at `inner`.
fn offsets(runs: &[LevelRun], outer: ListDepth, inner: ListDepth) -> Parsed<OffsetBuffer<i32>> {
    let mut offsets = Vec::new();
    let mut elements = 0i32;
    for run in runs {
        let each = i32::from(inner.holds(run));
        let end = elements.checked_add(each * run.count as i32);
        let end = end.ok_or_else(|| Fault::malformed("a batch has over 2^31 list elements"))?;
        if outer.holds(run) {
            offsets.extend((0..run.count as i32).map(|list| elements + list * each));
        }
        elements = end;
    }
    offsets.push(elements);
    Ok(OffsetBuffer::new(offsets.into()))
}

/// Fills the nulls of a row lineage column with what the rows inherit from their file.
fn inherit_lineage(
    id: i32,
    stored: ArrayRef,
    facts: &FileFacts,
    positions: impl Iterator<Item = u64>,
) -> ArrayRef {
    let (first, step) = match (id, facts.first_row_id) {
        (RESERVED_FIELD_ID_ROW_ID, Some(first_row_id)) => (first_row_id, 1),
        (RESERVED_FIELD_ID_LAST_UPDATED_SEQUENCE_NUMBER, Some(_)) => (facts.sequence_number, 0),
        _ => return stored,
    };
    let Some(values) = stored.as_primitive_opt::<Int64Type>() else { return stored };
    let inherited = positions.map(|position| first.wrapping_add(step * position as i64));
    let filled = values.iter().zip(inherited).map(|(own, inherited)| own.unwrap_or(inherited));
    Arc::new(Int64Array::from_iter_values(filled))
}
