//! A 128-bit hash of each row's indexed values, by which a row is known again after it has moved.
//!
//! A row's fingerprint is the sum of one hash a column, and a null adds nothing. So it survives
//! renames, type promotion and the addition of a column that is null.
//!
//! A value's hash is hashed again with its field id. The id must not be a seed: XXH3 only XORs a
//! seed into a short input, so like values in neighbouring columns would get equal hashes.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, ArrowPrimitiveType, AsArray, BooleanArray};
use arrow::compute::kernels::cmp::distinct;
use arrow::datatypes::{
    DataType, Date32Type, Decimal128Type, Float32Type, Float64Type, Int32Type, Int64Type,
    Time64MicrosecondType, TimeUnit, TimestampMicrosecondType, TimestampNanosecondType,
};
use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{Block, ObjectRef, ObjectWriter, Reads, all};
use xxhash_rust::xxh3::xxh3_128;

use crate::{Error, Result};

/// Equal for two rows that a segment could not tell apart.
pub type Fingerprint = u128;

/// Few, so that a compaction reads little more than the fingerprints of the rows that it moved.
pub const ROWS_PER_BLOCK: u32 = 1024;
const BLOCK_BYTES: u32 = ROWS_PER_BLOCK * size_of::<Fingerprint>() as u32 + Block::OVERHEAD;
const NANOS_PER_DAY: i128 = 86_400_000_000_000;

/// The fingerprints of `rows` rows, whose `columns` hold the values of `fields`.
pub fn of_rows(fields: &[i32], columns: &[ArrayRef], rows: usize) -> Result<Vec<Fingerprint>> {
    let mut sums = vec![0; rows];
    for (field, column) in fields.iter().zip(columns) {
        let (hash, changes, mut term) = (hasher(column)?, changes(column), 0);
        for (row, sum) in sums.iter_mut().enumerate() {
            if row == 0 || changes.as_ref().is_none_or(|changes| changes.value(row - 1)) {
                let in_field = || [hash(row), *field as u128].map(u128::to_le_bytes);
                term = if column.is_valid(row) { xxh3_128(in_field().as_flattened()) } else { 0 };
            }
            *sum = term.wrapping_add(*sum);
        }
    }
    Ok(sums)
}

/// Whether each row but the first differs in any bit from the one before, if that is quick to tell.
/// Most labels stay the same for many rows.
fn changes(column: &ArrayRef) -> Option<BooleanArray> {
    let pairs = column.len().checked_sub(1).filter(|_| !column.data_type().is_nested())?;
    distinct(&column.slice(0, pairs), &column.slice(1, pairs)).ok()
}

/// Lays `fingerprints` out as an object. Its blocks are of one size, so its header says nothing.
pub fn write(fingerprints: &[Fingerprint]) -> (ObjectRef, Bytes) {
    blocks_of(fingerprints).finish(&())
}

/// The same object before its header.
pub fn blocks_of(fingerprints: &[Fingerprint]) -> ObjectWriter {
    let mut out = ObjectWriter::default();
    for chunk in fingerprints.chunks(ROWS_PER_BLOCK as usize) {
        out.block(chunk.iter().map(|one| one.to_le_bytes()).collect::<Vec<_>>().as_flattened());
    }
    out
}

/// One block of such an object, by its index. Takes one wave.
pub fn block(reads: &Reads, object: ObjectRef, index: u32) -> lakepin_blocks::Result<Bytes> {
    let offset = u64::from(index) * u64::from(BLOCK_BYTES);
    let len = object.header.offset.saturating_sub(offset).min(BLOCK_BYTES.into()) as u32;
    reads.bytes(object.id, Block { offset, len })
}

/// The fingerprints of the ascending `rows` of what [`write`] wrote. Takes one wave.
pub fn read(
    reads: &Reads,
    object: ObjectRef,
    rows: impl Iterator<Item = u32> + Clone,
) -> lakepin_blocks::Result<Vec<Fingerprint>> {
    let block = |index| block(reads, object, index);
    let blocks = all(rows.clone().map(|row| row / ROWS_PER_BLOCK).dedup().map(block))?;
    let mut fingerprints = Vec::new();
    for (block, (_, rows)) in blocks.iter().zip(&rows.chunk_by(|row| row / ROWS_PER_BLOCK)) {
        for row in rows {
            let lacking =
                || lakepin_blocks::Error::Corrupt(format!("{} lacks row {row}", object.id));
            let stored = block.as_chunks().0.get((row % ROWS_PER_BLOCK) as usize);
            fingerprints.push(u128::from_le_bytes(*stored.ok_or_else(lacking)?));
        }
    }
    Ok(fingerprints)
}

/// Hashes the value in a row that is not null.
type Hasher<'a> = Box<dyn Fn(usize) -> u128 + 'a>;

fn hasher(array: &dyn Array) -> Result<Hasher<'_>> {
    fn bytes<'a>(value: impl Fn(usize) -> &'a [u8] + 'a) -> Hasher<'a> {
        Box::new(move |row| xxh3_128(value(row)))
    }
    fn widened<'a, T: ArrowPrimitiveType>(
        array: &'a dyn Array,
        widen: fn(T::Native) -> i128,
    ) -> Hasher<'a> {
        let array = array.as_primitive::<T>();
        Box::new(move |row| xxh3_128(&widen(array.value(row)).to_le_bytes()))
    }
    Ok(match array.data_type() {
        DataType::Boolean => Box::new(move |row| xxh3_128(&[array.as_boolean().value(row).into()])),
        DataType::Int32 => widened::<Int32Type>(array, i128::from),
        DataType::Int64 => widened::<Int64Type>(array, i128::from),
        DataType::Decimal128(..) => widened::<Decimal128Type>(array, |unscaled| unscaled),
        DataType::Float32 => widened::<Float32Type>(array, |x| f64::from(x).to_bits().into()),
        DataType::Float64 => widened::<Float64Type>(array, |x| x.to_bits().into()),
        DataType::Time64(TimeUnit::Microsecond) => {
            widened::<Time64MicrosecondType>(array, i128::from)
        }
        DataType::Date32 => widened::<Date32Type>(array, |days| i128::from(days) * NANOS_PER_DAY),
        DataType::Timestamp(TimeUnit::Microsecond, _) => {
            widened::<TimestampMicrosecondType>(array, |micros| i128::from(micros) * 1000)
        }
        DataType::Timestamp(TimeUnit::Nanosecond, _) => {
            widened::<TimestampNanosecondType>(array, i128::from)
        }
        DataType::Utf8 => bytes(|row| array.as_string::<i32>().value(row).as_bytes()),
        DataType::LargeBinary => bytes(|row| array.as_binary::<i64>().value(row)),
        DataType::FixedSizeBinary(_) => bytes(|row| array.as_fixed_size_binary().value(row)),
        DataType::List(_) => list_hasher(array)?,
        DataType::Map(..) => map_hasher(array)?,
        other => return Err(Error::Refused(format!("a column of type {other} cannot be indexed"))),
    })
}

fn list_hasher(array: &dyn Array) -> Result<Hasher<'_>> {
    let list = array.as_list::<i32>();
    let elements = list.values();
    let hash_element = hasher(elements)?;
    Ok(Box::new(move |row| {
        let span = list.offsets()[row] as usize..list.offsets()[row + 1] as usize;
        hash_floats(elements, span.clone()).unwrap_or_else(|| {
            let hashes = span.map(|at| if elements.is_valid(at) { hash_element(at) } else { 0 });
            let hashes: Vec<[u8; 16]> = hashes.map(u128::to_le_bytes).collect();
            // A list of floats may have these very bytes: four zeros have those of one null.
            !xxh3_128(hashes.as_flattened())
        })
    }))
}

fn map_hasher(array: &dyn Array) -> Result<Hasher<'_>> {
    let map = array.as_map();
    let (hash_key, hash_value) = (hasher(map.keys())?, hasher(map.values())?);
    Ok(Box::new(move |row| {
        let entries =
            (map.offsets()[row] as usize..map.offsets()[row + 1] as usize).flat_map(|at| {
                [hash_key(at), if map.values().is_valid(at) { hash_value(at) } else { 0 }]
            });
        let hashes: Vec<[u8; 16]> = entries.map(u128::to_le_bytes).collect();
        xxh3_128(hashes.as_flattened())
    }))
}

/// Hashes a vector in one pass, if its values are all present and all fit 32 bits.
fn hash_floats(elements: &dyn Array, span: Range<usize>) -> Option<u128> {
    if elements.null_count() > 0 && span.clone().any(|at| elements.is_null(at)) {
        return None;
    }
    if let Some(floats) = elements.as_primitive_opt::<Float32Type>() {
        return Some(xxh3_128(bytemuck::cast_slice(&floats.values()[span])));
    }
    let doubles = &elements.as_primitive_opt::<Float64Type>()?.values()[span];
    let narrow = |x: &f64| (f64::from(*x as f32).to_bits() == x.to_bits()).then_some(*x as f32);
    let floats: Vec<f32> = doubles.iter().map(narrow).collect::<Option<_>>()?;
    Some(xxh3_128(bytemuck::cast_slice(&floats)))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{
        Date32Array, Float32Array, Int32Array, ListArray, StringArray, new_null_array,
    };
    use arrow::compute::cast;

    use super::*;

    fn of_column(column: ArrayRef) -> Vec<Fingerprint> {
        let rows = column.len();
        of_rows(&[1], &[column], rows).unwrap()
    }

    fn vectors() -> ArrayRef {
        Arc::new(ListArray::from_iter_primitive::<Float32Type, _, _>([
            Some(vec![Some(0.1), Some(2.0)]),
            Some(vec![Some(2.0), Some(0.1)]),
            Some(vec![Some(0.1), None]),
            Some(vec![Some(0.1), Some(0.0)]),
            Some(vec![None]),
            Some(vec![Some(0.0); 4]),
            Some(vec![]),
            None,
        ]))
    }

    #[test]
    fn promotion_keeps_fingerprints_and_different_values_differ() {
        let cases: [(ArrayRef, DataType); 4] = [
            (Arc::new(Int32Array::from(vec![Some(-1), Some(0), None])), DataType::Int64),
            (Arc::new(Float32Array::from(vec![0.1, 0.0, -0.0])), DataType::Float64),
            (
                Arc::new(Date32Array::from(vec![-3, 5])),
                DataType::Timestamp(TimeUnit::Microsecond, None),
            ),
            (vectors(), DataType::new_list(DataType::Float64, true)),
        ];
        for (column, promoted) in cases {
            let before = of_column(column.clone());
            assert!(before.iter().all_unique(), "{promoted}");
            assert_eq!(before, of_column(cast(&column, &promoted).unwrap()), "{promoted}");
        }
    }

    #[test]
    fn any_rows_are_read_back_in_one_wave() {
        let mut random = fastrand::Rng::with_seed(1);
        for (count, one_in) in [(1, 1), (2048, 1), (5000, 3), (50_000, 4000)] {
            let stored = (0..count).map(|_| random.u128(..)).collect_vec();
            let (object, bytes) = write(&stored);
            let rows = (0..count).filter(|_| random.u32(..one_in) == 0).collect_vec();
            let read = |reads: &Reads| read(reads, object, rows.iter().copied());
            let found = lakepin_blocks::run_in_memory(&[(object.id, bytes)], read).unwrap();
            assert_eq!(found, (rows.iter().map(|row| stored[*row as usize]).collect(), 1));
        }
    }

    #[test]
    fn a_row_hashes_alike_in_any_batch() {
        assert_eq!(of_column(vectors())[1..3], of_column(vectors().slice(1, 2)));
        let mut random = fastrand::Rng::with_seed(1);
        let numbers = [None, Some(0.0), Some(-0.0), Some(f32::NAN), Some(-f32::NAN), Some(1.0)];
        let numbers = Float32Array::from_iter((0..300).map(|_| random.choice(numbers).unwrap()));
        for kind in [DataType::Float32, DataType::Int64, DataType::Utf8, DataType::Boolean] {
            let column = cast(&numbers, &kind).unwrap();
            let alone = (0..column.len()).flat_map(|row| of_column(column.slice(row, 1)));
            assert_eq!(of_column(column.clone()), alone.collect_vec(), "{kind}");
        }
    }

    #[test]
    fn like_values_in_neighbouring_columns_never_collide() {
        for len in 1..=20 {
            let spell = |(first, last): (char, char)| match len {
                1 => first.to_string(),
                9.. => format!("{:-<8}{first}{last:->1$}", "", len - 9),
                _ => format!("{first}{last:->0$}", len - 1),
            };
            let values = ('0'..'8').cartesian_product('0'..'8').map(spell).unique().map(Some);
            let values = values.chain([None]).collect_vec();
            let (a, b): (Vec<_>, Vec<_>) =
                values.iter().cloned().cartesian_product(values.iter().cloned()).unzip();
            let columns = [a, b].map(|column| Arc::new(StringArray::from(column)) as ArrayRef);
            for field in 1..5 {
                let found = of_rows(&[field, field + 1], &columns, columns[0].len()).unwrap();
                assert!(found.iter().all_unique(), "{len} bytes in field {field}");
            }
        }
    }

    #[test]
    fn values_are_tied_to_their_fields_and_null_columns_add_nothing() {
        let text = |value| Arc::new(StringArray::from(vec![value])) as ArrayRef;
        let of = |fields: &[i32], columns: &[ArrayRef]| of_rows(fields, columns, 1).unwrap();
        assert_ne!(of(&[1, 2], &[text("a"), text("b")]), of(&[1, 2], &[text("b"), text("a")]));
        let null = new_null_array(&DataType::Utf8, 1);
        assert_eq!(of(&[1], &[text("a")]), of(&[1, 2], &[text("a"), null]));
    }
}
