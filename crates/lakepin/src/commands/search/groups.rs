//! The groups of `--group-by` and `--aggregate`, as the rows of a command's output.

use std::io::Write;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use arrow::array::{
    ArrayRef, BinaryArray, BooleanArray, Decimal128Array, Float64Array, Int64Array, RecordBatch,
    StringArray,
};
use base64::prelude::{BASE64_STANDARD, Engine};
use indexmap::IndexMap;
use itertools::Itertools;
use lakepin_query::api::{AnswerBody, CsvText, SearchRequest};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::exit;

/// Whether a `request` for one page asks for groups and no hits. It fails if it also says how to give hits.
pub fn are_the_output(request: &SearchRequest) -> anyhow::Result<bool> {
    if !request.has_aggregates() || request.limit.map_or(request.select.is_some(), |hits| hits > 0)
    {
        return Ok(false);
    }
    let SearchRequest { order_by, sample, select, cursor, .. } = request;
    let flags = [
        ("order-by", order_by.is_some()),
        ("sample", sample.is_some()),
        ("select", select.is_some()),
        ("cursor", cursor.is_some()),
    ];
    let Some((flag, _)) = flags.into_iter().find(|(_, is_given)| *is_given) else {
        return Ok(true);
    };
    bail!(exit::usage(format!(
        "--{flag} applies to hits, and only groups would be written, in the order of their keys: \
         leave it out, or ask for hits too with --limit"
    )))
}

/// The parts of the key, and then the aggregates. Values stay JSON, so no sum is rounded.
pub struct GroupRows<'a> {
    pub names: Vec<String>,
    kinds: Vec<ValueKind>,
    rows: Vec<Vec<&'a RawValue>>,
}

/// How the values of a column are written.
#[derive(Clone, Copy, PartialEq)]
enum ValueKind {
    Boolean,
    Whole,
    Double,
    Binary,
    /// Text that only looks like a number.
    Decimal,
    Text,
}

impl ValueKind {
    fn of(iceberg_type: &str) -> Self {
        match iceberg_type.split(['(', '[']).next().unwrap_or_default() {
            "boolean" => Self::Boolean,
            "int" | "long" => Self::Whole,
            "float" | "double" => Self::Double,
            "binary" | "fixed" => Self::Binary,
            "decimal" => Self::Decimal,
            _ => Self::Text,
        }
    }
}

#[derive(Deserialize)]
struct AnsweredGroup<'a> {
    #[serde(borrow)]
    key: Vec<&'a RawValue>,
    #[serde(borrow)]
    values: IndexMap<String, &'a RawValue>,
}

impl<'a> GroupRows<'a> {
    /// Those of the `answer` to a `request`. A name that is taken gets underscores.
    pub fn new(request: &SearchRequest, answer: &'a AnswerBody) -> anyhow::Result<Self> {
        let aggregates = answer.aggregates.as_ref().context("the answer has no groups")?;
        let types = &answer.aggregate_types;
        let mut names = Vec::<String>::new();
        for mut name in request.group_by.iter().chain(request.aggregates.keys()).cloned() {
            while names.contains(&name) {
                name.insert(0, '_');
            }
            names.push(name);
        }
        let row = |AnsweredGroup { mut key, values }: AnsweredGroup<'a>| {
            let value = |name| values.get(name).copied().unwrap_or(RawValue::NULL);
            key.extend(request.aggregates.keys().map(value));
            key
        };
        let groups: Vec<_> = serde_json::from_str(aggregates.get())?;
        ensure!(types.len() == names.len(), "the node names no types of groups: upgrade it");
        let kinds = types.iter().map(|it| ValueKind::of(it)).collect();
        Ok(Self { names, kinds, rows: groups.into_iter().map(row).collect() })
    }

    /// With a last column for the number of their `query` in a batch.
    pub fn of_query(mut self, mut name: String, query: &'a RawValue) -> Self {
        while self.names.contains(&name) {
            name.insert(0, '_');
        }
        self.names.push(name);
        self.kinds.push(ValueKind::Whole);
        self.rows.iter_mut().for_each(|row| row.push(query));
        self
    }

    /// The rows of both, if they have the same columns.
    #[expect(clippy::result_large_err, reason = "it is what `coalesce` takes")]
    pub fn joined(mut self, next: Self) -> Result<Self, (Self, Self)> {
        if (&self.names, &self.kinds) != (&next.names, &next.kinds) {
            return Err((self, next));
        }
        self.rows.extend(next.rows);
        Ok(self)
    }

    pub fn count(&self) -> usize {
        self.rows.len()
    }

    /// Each row as a JSON object.
    pub fn objects(&self) -> impl Iterator<Item = IndexMap<&String, &RawValue>> {
        self.rows.iter().map(|row| self.names.iter().zip(row.iter().copied()).collect())
    }

    /// Each row's values as text, but for nulls.
    pub fn texts(&self) -> impl Iterator<Item = impl Iterator<Item = Option<String>>> {
        self.rows.iter().map(|row| row.iter().map(|value| text_of(value)))
    }

    pub fn write_csv(&self, csv: CsvText, out: &mut impl Write) -> std::io::Result<()> {
        // No number is a formula, whatever it starts with.
        let cell = |(value, kind): (&&RawValue, &ValueKind)| match (text_of(value), kind) {
            (None, _) => String::new(),
            (Some(text), ValueKind::Text) => csv.text(&text),
            (Some(text), ValueKind::Binary) => csv.binary(&text),
            (Some(text), ValueKind::Double) => text,
            (Some(_), _) => value.get().to_owned(),
        };
        writeln!(out, "{}", self.names.iter().map(|name| csv.text(name)).join(","))?;
        let line = |row: &Vec<&RawValue>| row.iter().zip(&self.kinds).map(cell).join(",");
        self.rows.iter().try_for_each(|row| writeln!(out, "{}", line(row)))
    }

    /// Times, decimals and UUIDs are text. Integers that outgrow 64 bits are decimals, or beyond those text.
    pub fn to_arrow(&self) -> arrow::error::Result<RecordBatch> {
        let column = |(at, name)| {
            let texts = self.rows.iter().map(|row: &Vec<_>| text_of(row[at])).collect_vec();
            let typed = typed(&texts, self.kinds[at]);
            (name, typed.unwrap_or_else(|| Arc::new(StringArray::from(texts))), true)
        };
        RecordBatch::try_from_iter_with_nullable(self.names.iter().enumerate().map(column))
    }
}

fn typed(texts: &[Option<String>], kind: ValueKind) -> Option<ArrayRef> {
    Some(match kind {
        ValueKind::Boolean => Arc::new(BooleanArray::from(all_parsed::<bool>(texts)?)),
        ValueKind::Double => Arc::new(Float64Array::from(all_parsed::<f64>(texts)?)),
        ValueKind::Whole => match all_parsed::<i64>(texts) {
            Some(numbers) => Arc::new(Int64Array::from(numbers)),
            None => {
                let wide = Decimal128Array::from(all_parsed::<i128>(texts)?);
                wide.validate_decimal_precision(38).ok()?;
                Arc::new(wide.with_precision_and_scale(38, 0).ok()?)
            }
        },
        ValueKind::Binary => {
            let bytes = |text: &Option<String>| BASE64_STANDARD.decode(text.as_ref()?).ok();
            Arc::new(texts.iter().map(bytes).collect::<BinaryArray>())
        }
        ValueKind::Decimal | ValueKind::Text => return None,
    })
}

fn all_parsed<T: std::str::FromStr>(texts: &[Option<String>]) -> Option<Vec<Option<T>>> {
    texts.iter().map(|text| text.as_deref().map(str::parse).transpose().ok()).collect()
}

fn text_of(value: &RawValue) -> Option<String> {
    serde_json::from_str(value.get()).unwrap_or_else(|_| Some(value.get().to_owned()))
}
