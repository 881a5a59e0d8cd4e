//! Turns a column's Arrow arrays into keys, and sorts its rows by them.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::{CastOptions, cast, cast_with_options};
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int64Type};
use arrow::error::ArrowError;
use iceberg::arrow::type_to_arrow_type;
use iceberg::spec::{PrimitiveType, Type};
use indexmap::{Equivalent, IndexSet};
use itertools::{Itertools, izip};
use lakepin_blocks::{ObjectWriter, to_bytes};

use super::FilterPart;
use super::calendar::{NANOS_PER_DAY, NANOS_PER_MICRO};
use super::elements::LAYERS;
use super::expression::entry_key;
use super::key::{Key, KeyRef, float_rank};
use super::layers::{self, Element};
use super::write::PartWriter;
use crate::radix::sort_by_word;
use crate::{BuildError, Numbering};

/// Builds the [`FilterPart`] of one column.
pub struct FilterBuilder {
    /// The type of the column, of its list's elements, or of its map's values.
    scalar: Type,
    /// The type of its map's keys.
    map_key: Option<Type>,
    /// A row may have any number of keys.
    list: bool,
    rows: u32,
    /// The null rows, by arrival.
    nulls: Vec<u32>,
    /// Each value as a number, or as its place in `interned`.
    codes: Vec<i64>,
    /// The row of each of `codes`, by arrival.
    arrivals: Vec<u32>,
    /// The position of each in its list, if this builds the column of a list's elements.
    positions: Option<Vec<u32>>,
    /// How many of those have no layer.
    late_elements: usize,
    /// The distinct keys of a type that 64 bits cannot hold.
    interned: IndexSet<Key, foldhash::fast::RandomState>,
    /// The length of all their bytes.
    interned_bytes: usize,
}

impl FilterBuilder {
    /// Starts the index of a `column` that [`check_indexable`](super::check_indexable) accepts.
    pub fn new(column: &Type) -> Self {
        let (scalar, map_key) = match column {
            Type::List(list) => (&*list.element_field.field_type, None),
            Type::Map(map) => (&*map.value_field.field_type, Some(&*map.key_field.field_type)),
            scalar => (scalar, None),
        };
        let (scalar, map_key, list) = (scalar.clone(), map_key.cloned(), !column.is_primitive());
        let (nulls, codes, arrivals, positions, interned) = Default::default();
        Self {
            scalar,
            map_key,
            list,
            rows: 0,
            nulls,
            codes,
            arrivals,
            positions,
            late_elements: 0,
            interned,
            interned_bytes: 0,
        }
    }

    /// Starts the index of the elements of such a `column`, which is a list.
    pub fn of_elements(column: &Type) -> Self {
        Self { positions: Some(Vec::new()), ..Self::new(column) }
    }

    /// An estimate of the memory that it holds, with what it will write.
    pub fn held_bytes(&self) -> u64 {
        // Its code, its arrival and its encoded row.
        const VALUE_BYTES: usize = 16;
        // The key, its hash, and its place in a table that is half empty.
        const KEY_BYTES: usize = 64;
        let positions = self.positions.as_deref().map_or(0, size_of_val);
        // A key's bytes are written once more, to a buffer that is copied as it grows.
        (positions
            + self.codes.len() * VALUE_BYTES
            + self.interned.len() * KEY_BYTES
            + 3 * self.interned_bytes) as u64
    }

    /// The same for what [`Self::finish`] takes beyond that, and gives back.
    pub fn sorting_bytes(&self) -> u64 {
        // The key of a late element is copied, after its position.
        let late_key_bytes = 64 + self.interned_bytes / self.interned.len().max(1);
        (self.late_elements * late_key_bytes
            + self.codes.len() * size_of::<i128>()
            + self.interned.len() * size_of::<(KeyRef, u32)>()) as u64
    }

    /// Adds the next rows.
    pub fn push(&mut self, array: &dyn Array) -> Result<(), BuildError> {
        let first = self.rows;
        self.rows = u32::try_from(first as usize + array.len())
            .map_err(|_| BuildError::Values("too many rows for one segment".into()))?;
        let mut arrivals = (first..self.rows).map(Some).collect_vec();
        if let Some(nulls) = array.logical_nulls() {
            let null_rows = arrivals.iter_mut().zip(&nulls).filter(|(_, valid)| !valid);
            self.nulls.extend(null_rows.filter_map(|(arrival, _)| arrival.take()));
        }
        let known_keys = self.interned.len();
        let pushed = match array.data_type() {
            DataType::Null => Ok(()),
            _ if let Some(key) = self.map_key.clone() => self.push_maps(array, &key, &arrivals),
            _ if self.list => self.push_lists(array, &arrivals),
            _ => self.push_values(array, arrivals.into_iter()),
        };
        let length = |key: &Key| if let Key::Bytes(bytes) = key { bytes.len() } else { 0 };
        self.interned_bytes += self.interned[known_keys..].iter().map(length).sum::<usize>();
        let found = array.data_type();
        pushed.map_err(|cause| {
            BuildError::Values(format!("cannot index {found} as a filter: {cause}"))
        })
    }

    fn push_lists(
        &mut self,
        array: &dyn Array,
        arrivals: &[Option<u32>],
    ) -> Result<(), ArrowError> {
        use DataType::{FixedSizeList, LargeList, List};
        let (List(element) | LargeList(element) | FixedSizeList(element, _)) = array.data_type()
        else {
            return Err(ArrowError::CastError("the column is a list".into()));
        };
        let lists = cast(array, &LargeList(element.clone()))?;
        let lists = lists.as_list::<i64>();
        let offsets = lists.offsets();
        let (start, end) = (offsets[0] as usize, offsets[lists.len()] as usize);
        let elements = || {
            let lists = arrivals.iter().zip(offsets.lengths());
            lists.flat_map(|(&arrival, len)| {
                (0..len as u32).map(move |position| (position, arrival))
            })
        };
        let values = lists.values().slice(start, end - start);
        if let Some(positions) = &mut self.positions {
            let nulls = values.logical_nulls();
            let held = elements().enumerate().filter(|(index, (_, arrival))| {
                arrival.is_some() && nulls.as_ref().is_none_or(|it| it.is_valid(*index))
            });
            for (_, (position, _)) in held {
                self.late_elements += usize::from(position >= LAYERS);
                positions.push(position);
            }
        }
        self.push_values(&values, elements().map(|(_, arrival)| arrival))
    }

    /// Adds each entry whose value is not null, as one key.
    fn push_maps(
        &mut self,
        array: &dyn Array,
        key_type: &Type,
        arrivals: &[Option<u32>],
    ) -> Result<(), ArrowError> {
        let not_a_map = || ArrowError::CastError("the column is a map".into());
        let maps = array.as_map_opt().ok_or_else(not_a_map)?;
        let (keys, values) =
            (widened(maps.keys(), key_type)?, widened(maps.values(), &self.scalar)?);
        for (bounds, arrival) in maps.value_offsets().windows(2).zip(arrivals) {
            for entry in bounds[0] as usize..bounds[1] as usize {
                if let Some(arrival) = *arrival
                    && let Some(key) = key_at(&keys, entry, key_type)
                    && let Some(value) = key_at(&values, entry, &self.scalar)
                {
                    let entry = entry_key(&to_bytes(&key.owned()), value);
                    self.codes.push(self.interned.insert_full(entry).0 as i64);
                    self.arrivals.push(arrival);
                }
            }
        }
        Ok(())
    }

    /// Adds each of `values` that is not null and has a row in `arrivals`.
    fn push_values(
        &mut self,
        values: &dyn Array,
        arrivals: impl Iterator<Item = Option<u32>>,
    ) -> Result<(), ArrowError> {
        let values = widened(values, &self.scalar)?;
        let (interned, mut last) = (&mut self.interned, None);
        let mut intern = |key| match last {
            // Most labels stay the same for many rows.
            Some((last_key, code)) if last_key == key => code,
            _ => {
                let index = interned.get_index_of::<KeyRef>(&key);
                last.insert((
                    key,
                    index.unwrap_or_else(|| interned.insert_full(key.owned()).0) as i64,
                ))
                .1
            }
        };
        let (codes, rows) = (&mut self.codes, &mut self.arrivals);
        let push = |(code, arrival): (Option<i64>, Option<u32>)| {
            if let Some((code, arrival)) = code.zip(arrival) {
                codes.push(code);
                rows.push(arrival);
            }
        };
        match values.data_type() {
            DataType::Int64 => {
                values.as_primitive::<Int64Type>().iter().zip(arrivals).for_each(push)
            }
            DataType::Float64 => {
                let ranks = values.as_primitive::<Float64Type>().iter().map(|v| v.map(float_rank));
                ranks.zip(arrivals).for_each(push);
            }
            DataType::Decimal128(..) => {
                let digits = values.as_primitive::<Decimal128Type>().iter();
                let codes = digits.map(|digits| digits.map(Key::Number).map(&mut intern));
                codes.zip(arrivals).for_each(push);
            }
            _ => {
                let values = values.as_binary::<i64>().iter();
                values
                    .map(|bytes| bytes.map(Key::Bytes).map(&mut intern))
                    .zip(arrivals)
                    .for_each(push);
            }
        }
        Ok(())
    }

    /// Writes the index, with its rows as `numbering` numbers them.
    pub fn finish(self, numbering: &Numbering, out: &mut ObjectWriter) -> FilterPart {
        let Self { scalar, list, rows, nulls, mut codes, arrivals, positions, interned, .. } = self;
        let interned = interned.iter().map(Key::as_ref).zip(0..).sorted_unstable().collect_vec();
        if !interned.is_empty() {
            let rank_of =
                Numbering::new(interned.iter().map(|&(_, code)| code).collect()).number_of;
            codes.iter_mut().for_each(|code| *code = rank_of[*code as usize].into());
        }
        let unit = nanos_per_unit(&scalar);
        let key_of = |code: i128| match interned.get(code as usize) {
            Some(&(key, _)) => key,
            None => Key::Number(code * unit),
        };

        let number_of = |arrival: u32| numbering.number_of[arrival as usize];
        let nulls = nulls.into_iter().map(number_of).collect();
        if let Some(positions) = positions {
            let elements = izip!(positions, codes, arrivals).map(|(position, code, arrival)| {
                Element { position, row: number_of(arrival), code }
            });
            return layers::write(elements.collect(), (rows, &nulls), key_of, out);
        }

        let sorted = sorted_values(codes, arrivals, numbering);
        let mut writer = PartWriter::new(rows, list, &nulls, out);
        let mut numbers = Vec::new();
        for tie in sorted.chunk_by(|a, b| { a.code } == { b.code }) {
            numbers.clear();
            numbers.extend(tie.iter().map(|value| value.row));
            writer.push(key_of(tie[0].code.into()), &numbers);
        }
        writer.finish(sorted.iter().map(|value| value.row))
    }
}

#[derive(Clone, Copy, PartialEq)]
#[repr(Rust, packed(4))]
struct RowValue {
    code: i64,
    row: u32,
}

/// The distinct values that have these `codes` and ascending `arrivals`, by code and then by row.
fn sorted_values(codes: Vec<i64>, arrivals: Vec<u32>, numbering: &Numbering) -> Vec<RowValue> {
    let mut values = values_by_row(&codes, arrivals, numbering);
    let least = codes.into_iter().fold(i64::MAX, i64::min);
    sort_by_word(&mut values, |value| value.code.wrapping_sub(least) as u64);
    values.dedup();
    values
}

fn values_by_row(codes: &[i64], arrivals: Vec<u32>, numbering: &Numbering) -> Vec<RowValue> {
    let rows = numbering.arrival_of.len() as u32;
    // With one value in each row, no branch waits for the memory.
    if arrivals.iter().copied().eq(0..rows) {
        let value = |(row, arrival): (u32, &u32)| RowValue { code: codes[*arrival as usize], row };
        return (0..rows).zip(&numbering.arrival_of).map(value).collect();
    }
    let mut starts = vec![0u32; rows as usize + 1];
    arrivals.into_iter().for_each(|arrival| starts[arrival as usize + 1] += 1);
    starts.iter_mut().fold(0, |before, start| {
        *start += before;
        *start
    });
    let mut values = Vec::with_capacity(codes.len());
    for (row, &arrival) in (0..).zip(&numbering.arrival_of) {
        for place in starts[arrival as usize]..starts[arrival as usize + 1] {
            values.push(RowValue { code: codes[place as usize], row });
        }
    }
    values
}

/// The key of each of some `values` of a `scalar` type, unless it is null.
pub fn keys_of(values: &dyn Array, scalar: &Type) -> Result<Vec<Option<Key>>, ArrowError> {
    let values = widened(values, scalar)?;
    Ok((0..values.len()).map(|index| key_at(&*values, index, scalar).map(KeyRef::owned)).collect())
}

/// The same `values` in one of four types.
fn widened(values: &dyn Array, scalar: &Type) -> Result<ArrayRef, ArrowError> {
    use PrimitiveType::{Binary, Decimal, Double, Fixed, Float, String, Uuid};
    let declared =
        type_to_arrow_type(scalar).map_err(|cause| ArrowError::CastError(cause.to_string()))?;
    let wide = match scalar.as_primitive_type() {
        Some(Decimal { .. }) => &declared,
        Some(Float | Double) => &DataType::Float64,
        Some(String | Uuid | Fixed(_) | Binary) => &DataType::LargeBinary,
        Some(_) => &DataType::Int64,
        None => return Err(ArrowError::CastError("it is not a scalar".into())),
    };
    let strictly = CastOptions { safe: false, ..CastOptions::default() };
    cast_with_options(&cast_with_options(values, &declared, &strictly)?, wide, &strictly)
}

/// The key at `index` of a [`widened`] array, unless it is null.
fn key_at<'a>(values: &'a dyn Array, index: usize, scalar: &Type) -> Option<KeyRef<'a>> {
    values.is_valid(index).then(|| match values.data_type() {
        DataType::Int64 => {
            let number = values.as_primitive::<Int64Type>().value(index);
            Key::Number(i128::from(number) * nanos_per_unit(scalar))
        }
        DataType::Float64 => {
            Key::Number(float_rank(values.as_primitive::<Float64Type>().value(index)).into())
        }
        DataType::Decimal128(..) => {
            Key::Number(values.as_primitive::<Decimal128Type>().value(index))
        }
        _ => Key::Bytes(values.as_binary::<i64>().value(index)),
    })
}

/// What a date or time is multiplied by to become a key. It is 1 for other types.
fn nanos_per_unit(scalar: &Type) -> i128 {
    match scalar.as_primitive_type() {
        Some(PrimitiveType::Date) => NANOS_PER_DAY,
        Some(PrimitiveType::Time | PrimitiveType::Timestamp | PrimitiveType::Timestamptz) => {
            NANOS_PER_MICRO
        }
        _ => 1,
    }
}

impl Equivalent<Key> for KeyRef<'_> {
    fn equivalent(&self, key: &Key) -> bool {
        *self == key.as_ref()
    }
}
