//! Rows as JSON. Arrow's encoders write most types; these write the ones where lakepin differs.

use std::io::{self, Write};
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::TimeUnit::{Microsecond, Nanosecond};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, FieldRef, Float32Type, Float64Type,
    Time64MicrosecondType, TimestampMicrosecondType, TimestampNanosecondType,
};
use arrow::error::ArrowError;
use arrow::json::writer::{Encoder, EncoderFactory, EncoderOptions, NullableEncoder, make_encoder};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use iceberg::spec::{PrimitiveType, Type};
use lakepin_pages::UUID_EXTENSION;
use lakepin_segment::filter::Key;
use serde::Serialize;
use serde_json::ser::Formatter;
use uuid::Uuid;

const NANOS_PER_DAY: i128 = 86_400_000_000_000;

static OPTIONS: LazyLock<EncoderOptions> = LazyLock::new(|| {
    EncoderOptions::default().with_explicit_nulls(true).with_encoder_factory(Arc::new(Values))
});

/// The rows of a batch as JSON objects, one after another.
pub struct JsonRows<'a> {
    /// Each column's quoted name and its colon, and its values.
    columns: Vec<(Vec<u8>, NullableEncoder<'a>)>,
    ahead: Range<usize>,
    object: Vec<u8>,
}

impl<'a> JsonRows<'a> {
    /// Starts before the first row.
    pub fn new(batch: &'a RecordBatch) -> Result<Self, ArrowError> {
        let mut columns = Vec::new();
        for (field, column) in batch.schema_ref().fields().iter().zip(batch.columns()) {
            let mut name = Vec::new();
            write_json(field.name(), &mut name);
            name.push(b':');
            columns.push((name, make_encoder(field, column, &OPTIONS)?));
        }
        Ok(Self { columns, ahead: 0..batch.num_rows(), object: Vec::new() })
    }

    /// The next row, if any remains.
    pub fn next_row(&mut self) -> Option<&[u8]> {
        let row = self.ahead.next()?;
        self.object.clear();
        enclose(b"{}", &mut self.columns, &mut self.object, |(name, column), out| {
            out.extend_from_slice(name);
            write_nullable(column, row, out);
        });
        Some(&self.object)
    }

    /// The same row's values, each by itself.
    pub fn next_values(&mut self) -> Option<impl Iterator<Item = String>> {
        let row = self.ahead.next()?;
        Some(self.columns.iter_mut().map(move |(_, column)| {
            let mut json = Vec::new();
            write_nullable(column, row, &mut json);
            String::from_utf8(json).expect("JSON is UTF-8")
        }))
    }
}

/// Writes the next row in the place of each raw value, so that no row is parsed or held twice.
impl Formatter for JsonRows<'_> {
    fn write_raw_fragment<W: Write + ?Sized>(&mut self, out: &mut W, raw: &str) -> io::Result<()> {
        let row = self.next_row().unwrap_or(raw.as_bytes());
        lakepin_blocks::go_on(row.len()).map_err(io::Error::other)?;
        out.write_all(row)
    }
}

#[derive(Debug)]
struct Values;

impl EncoderFactory for Values {
    fn make_default_encoder<'a>(
        &self,
        field: &'a FieldRef,
        array: &'a dyn Array,
        options: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        let encoder: Box<dyn Encoder> = match array.data_type() {
            DataType::Float32 => {
                let floats = array.as_primitive::<Float32Type>();
                by(|row, out| write_float(floats.value(row), out))
            }
            DataType::Float64 => {
                let floats = array.as_primitive::<Float64Type>();
                by(|row, out| write_float(floats.value(row), out))
            }
            DataType::Binary => {
                by(|row, out| write_base64(array.as_binary::<i32>().value(row), out))
            }
            DataType::LargeBinary => {
                by(|row, out| write_base64(array.as_binary::<i64>().value(row), out))
            }
            DataType::FixedSizeBinary(16)
                if field.extension_type_name() == Some(UUID_EXTENSION) =>
            {
                by(|row, out| {
                    let uuid = Uuid::from_slice(array.as_fixed_size_binary().value(row));
                    write_json(&uuid.expect("any 16 bytes are a UUID"), out)
                })
            }
            DataType::FixedSizeBinary(_) => {
                by(|row, out| write_base64(array.as_fixed_size_binary().value(row), out))
            }
            DataType::Decimal128(..) => {
                let decimals = ArrayFormatter::try_new(array, &FormatOptions::default())?;
                by(move |row, out| write_json(&decimals.value(row).to_string(), out))
            }
            DataType::Date32 => {
                time_encoder::<Date32Type>(array, NANOS_PER_DAY, PrimitiveType::Date)
            }
            DataType::Time64(Microsecond) => {
                time_encoder::<Time64MicrosecondType>(array, 1000, PrimitiveType::Time)
            }
            DataType::Timestamp(unit @ (Microsecond | Nanosecond), zone) => {
                let kind = if zone.is_some() {
                    PrimitiveType::Timestamptz
                } else {
                    PrimitiveType::Timestamp
                };
                match unit {
                    Microsecond => time_encoder::<TimestampMicrosecondType>(array, 1000, kind),
                    _ => time_encoder::<TimestampNanosecondType>(array, 1, kind),
                }
            }
            DataType::List(element) => list_encoder(element, array, options)?,
            DataType::Map(..) => map_encoder(array, options)?,
            _ => return Ok(None),
        };
        Ok(Some(NullableEncoder::new(encoder, array.nulls().cloned())))
    }
}

/// Arrow's own writes an error's text in the place of a time that is too far away for it.
fn time_encoder<T: ArrowPrimitiveType<Native: Into<i128>>>(
    array: &dyn Array,
    nanos_each: i128,
    kind: PrimitiveType,
) -> Box<dyn Encoder + '_> {
    let (ticks, kind) = (array.as_primitive::<T>(), Type::Primitive(kind));
    by(move |row, out| {
        let time: Key = Key::Number(ticks.value(row).into() * nanos_each);
        write_json(&time.to_json(&kind), out);
    })
}

/// Arrow's own does not hand on the element's field, which tells a UUID from other bytes.
fn list_encoder<'a>(
    element: &'a FieldRef,
    array: &'a dyn Array,
    options: &'a EncoderOptions,
) -> Result<Box<dyn Encoder + 'a>, ArrowError> {
    let list = array.as_list::<i32>();
    let mut values = make_encoder(element, list.values(), options)?;
    Ok(by(move |row, out| {
        enclose(b"[]", span(list.value_offsets(), row), out, |item, out| {
            write_nullable(&mut values, item, out);
        });
    }))
}

/// A map is an object. A key that is not a string is named by its own JSON text.
fn map_encoder<'a>(
    array: &'a dyn Array,
    options: &'a EncoderOptions,
) -> Result<Box<dyn Encoder + 'a>, ArrowError> {
    let map = array.as_map();
    let fields = map.entries().fields();
    let mut keys = make_encoder(&fields[0], map.keys(), options)?;
    let mut values = make_encoder(&fields[1], map.values(), options)?;
    Ok(by(move |row, out| {
        enclose(b"{}", span(map.value_offsets(), row), out, |entry, out| {
            let start = out.len();
            keys.encode(entry, out);
            if out[start] != b'"' {
                write_json(&String::from_utf8_lossy(&out.split_off(start)), out);
            }
            out.push(b':');
            write_nullable(&mut values, entry, out);
        });
    }))
}

fn span(offsets: &[i32], row: usize) -> Range<usize> {
    offsets[row] as usize..offsets[row + 1] as usize
}

fn by<'a>(write: impl FnMut(usize, &mut Vec<u8>) + 'a) -> Box<dyn Encoder + 'a> {
    struct By<F>(F);
    impl<F: FnMut(usize, &mut Vec<u8>)> Encoder for By<F> {
        fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
            self.0(row, out);
        }
    }
    Box::new(By(write))
}

fn enclose<T>(
    [open, close]: &[u8; 2],
    items: impl IntoIterator<Item = T>,
    out: &mut Vec<u8>,
    mut write: impl FnMut(T, &mut Vec<u8>),
) {
    out.push(*open);
    for (index, item) in items.into_iter().enumerate() {
        if index > 0 {
            out.push(b',');
        }
        write(item, out);
    }
    out.push(*close);
}

fn write_nullable(column: &mut NullableEncoder<'_>, row: usize, out: &mut Vec<u8>) {
    if column.is_null(row) { out.extend_from_slice(b"null") } else { column.encode(row, out) }
}

/// JSON has no numbers for NaN and the infinities, and null would mean a missing value.
fn write_float<F: Serialize + Into<f64> + Copy>(value: F, out: &mut Vec<u8>) {
    match value.into() {
        f64::INFINITY => write_json("Infinity", out),
        f64::NEG_INFINITY => write_json("-Infinity", out),
        wide if wide.is_nan() => write_json("NaN", out),
        _ => write_json(&value, out),
    }
}

fn write_base64(bytes: &[u8], out: &mut Vec<u8>) {
    write_json(&BASE64_STANDARD.encode(bytes), out);
}

fn write_json(value: &(impl Serialize + ?Sized), out: &mut impl Write) {
    serde_json::to_writer(out, value).expect("strings and finite numbers always encode");
}
