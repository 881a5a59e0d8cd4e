//! Values that a file does not store: partition values, defaults and inherited row lineage.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, BooleanArray, Decimal128Array, Float64Array, Int32Array, Int64Array,
    LargeBinaryArray, ListArray, MapArray, StructArray, new_empty_array, new_null_array,
};
use arrow::buffer::OffsetBuffer;
use arrow::compute::concat;
use arrow::datatypes::DataType;
use iceberg::spec::{Literal, NestedField, PrimitiveLiteral, Struct, Type};
use serde::{Deserialize, Serialize};

use super::convert::{cast_exactly, decimals};
use crate::error::{Fault, Parsed};

/// What a file's manifest entry says about its rows.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileFacts {
    /// Identity partition values by source field id. `None` is null.
    pub constants: Vec<(i32, Option<Constant>)>,
    /// The `_row_id` that position 0 inherits, in a v3 table.
    pub first_row_id: Option<i64>,
    /// The `_last_updated_sequence_number` that rows inherit, if `first_row_id` is set.
    pub sequence_number: i64,
}

impl FileFacts {
    /// The partition's value for a field, if the file is partitioned by it.
    pub(super) fn constant(&self, id: i32) -> Option<Option<&Constant>> {
        let found = self.constants.iter().find(|(field, _)| *field == id);
        found.map(|(_, value)| value.as_ref())
    }
}

/// A primitive value. The type of its field gives it meaning, so it survives a promotion.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Constant(ConstantValue);

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
enum ConstantValue {
    Boolean(bool),
    Int(i32),
    Long(i64),
    /// A decimal at its field's scale, as a default has it.
    Unscaled(i128),
    DoubleBits(u64),
    Bytes(Vec<u8>),
    Decimal {
        digits: i128,
        scale: i32,
    },
}

impl From<&PrimitiveLiteral> for Constant {
    fn from(literal: &PrimitiveLiteral) -> Self {
        Self(match literal {
            PrimitiveLiteral::Boolean(value) => ConstantValue::Boolean(*value),
            PrimitiveLiteral::Int(value) => ConstantValue::Int(*value),
            PrimitiveLiteral::Long(value) => ConstantValue::Long(*value),
            PrimitiveLiteral::Float(value) => {
                ConstantValue::DoubleBits(f64::from(value.0).to_bits())
            }
            PrimitiveLiteral::Double(value) => ConstantValue::DoubleBits(value.0.to_bits()),
            PrimitiveLiteral::String(text) => ConstantValue::Bytes(text.clone().into_bytes()),
            PrimitiveLiteral::Binary(bytes) => ConstantValue::Bytes(bytes.clone()),
            PrimitiveLiteral::Int128(unscaled) => ConstantValue::Unscaled(*unscaled),
            PrimitiveLiteral::UInt128(uuid) => ConstantValue::Bytes(uuid.to_be_bytes().into()),
            PrimitiveLiteral::AboveMax => ConstantValue::Long(i64::MAX),
            PrimitiveLiteral::BelowMin => ConstantValue::Long(i64::MIN),
        })
    }
}

impl Constant {
    /// The number that has these `digits` at `scale`, whatever scale its field comes to have.
    pub fn decimal(digits: i128, scale: i32) -> Self {
        Self(ConstantValue::Decimal { digits, scale })
    }

    /// An array that holds only this value.
    pub(super) fn to_array(&self, data_type: &DataType) -> Parsed<ArrayRef> {
        let natural: ArrayRef = match &self.0 {
            ConstantValue::Boolean(value) => Arc::new(BooleanArray::from(vec![*value])),
            ConstantValue::Int(value) => Arc::new(Int32Array::from(vec![*value])),
            ConstantValue::Long(value) => Arc::new(Int64Array::from(vec![*value])),
            ConstantValue::DoubleBits(bits) => {
                Arc::new(Float64Array::from(vec![f64::from_bits(*bits)]))
            }
            ConstantValue::Bytes(bytes) => Arc::new(LargeBinaryArray::from_iter_values([bytes])),
            ConstantValue::Decimal { digits, scale } => {
                return decimals(vec![*digits], *scale, data_type);
            }
            ConstantValue::Unscaled(value) => {
                let &DataType::Decimal128(precision, scale) = data_type else {
                    return Err(Fault::mistyped(format!("a decimal stands for a {data_type}")));
                };
                let array = Decimal128Array::from(vec![*value]);
                Arc::new(array.with_precision_and_scale(precision, scale)?)
            }
        };
        cast_exactly(&natural, data_type)
    }
}

/// What a struct's default, `values`, means for its field at `index`.
pub fn child_default<'a>(
    values: &'a Struct,
    index: usize,
    field: &'a NestedField,
) -> Option<&'a Literal> {
    values.iter().nth(index).flatten().or(field.initial_default.as_ref())
}

/// An array that holds only `literal`, which is of type `of`.
pub fn literal_array(literal: Option<&Literal>, of: &Type, arrow: &DataType) -> Parsed<ArrayRef> {
    let Some(literal) = literal else { return Ok(new_null_array(arrow, 1)) };
    let mismatch = || Fault::malformed(format!("a default is not a {of}"));
    Ok(match (literal, of, arrow) {
        (Literal::Primitive(value), ..) => Constant::from(value).to_array(arrow)?,
        (Literal::Struct(values), Type::Struct(of), DataType::Struct(arrow)) => {
            let children = of.fields().iter().zip(arrow).enumerate().map(|(i, (field, arrow))| {
                literal_array(child_default(values, i, field), &field.field_type, arrow.data_type())
            });
            let children = children.collect::<Parsed<_>>()?;
            Arc::new(StructArray::try_new_with_length(arrow.clone(), children, None, 1)?)
        }
        (Literal::List(items), Type::List(of), DataType::List(element)) => {
            let items = literals_array(items, &of.element_field, element.data_type())?;
            let offsets = OffsetBuffer::from_lengths([items.len()]);
            Arc::new(ListArray::try_new(element.clone(), offsets, items, None)?)
        }
        (Literal::Map(map), Type::Map(of), DataType::Map(entry, _)) => {
            let DataType::Struct(pair) = entry.data_type() else { return Err(mismatch()) };
            let (keys, values): (Vec<_>, Vec<_>) =
                map.clone().into_iter().map(|(key, value)| (Some(key), value)).unzip();
            let columns = vec![
                literals_array(&keys, &of.key_field, pair[0].data_type())?,
                literals_array(&values, &of.value_field, pair[1].data_type())?,
            ];
            let entries = StructArray::try_new(pair.clone(), columns, None)?;
            let offsets = OffsetBuffer::from_lengths([keys.len()]);
            Arc::new(MapArray::try_new(entry.clone(), offsets, entries, None, false)?)
        }
        _ => return Err(mismatch()),
    })
}

fn literals_array(
    literals: &[Option<Literal>],
    field: &NestedField,
    arrow: &DataType,
) -> Parsed<ArrayRef> {
    let mut arrays = vec![new_empty_array(arrow)];
    for literal in literals {
        arrays.push(literal_array(literal.as_ref(), &field.field_type, arrow)?);
    }
    Ok(concat(&arrays.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)
}
