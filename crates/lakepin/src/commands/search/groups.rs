//! The groups of `--group-by` and `--aggregate`, as the rows of a command's output.

use std::io::Write;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Float64Array, Int64Array, RecordBatch, StringArray};
use indexmap::IndexMap;
use itertools::Itertools;
use lakepin_query::api::SearchRequest;
use serde::Deserialize;
use serde_json::value::RawValue;

use super::csv::as_text;

/// The parts of the key, and then the aggregates. Values stay JSON, so no sum is rounded.
pub struct GroupRows<'a> {
    pub names: Vec<String>,
    rows: Vec<Vec<&'a RawValue>>,
}

#[derive(Deserialize)]
struct AnsweredGroup<'a> {
    #[serde(borrow)]
    key: Vec<&'a RawValue>,
    #[serde(borrow)]
    values: IndexMap<String, &'a RawValue>,
}

impl<'a> GroupRows<'a> {
    /// From the `aggregates` of the answer to a `request`. A name that is taken gets underscores.
    pub fn new(request: &SearchRequest, aggregates: &'a RawValue) -> serde_json::Result<Self> {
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
        Ok(Self { names, rows: groups.into_iter().map(row).collect() })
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

    pub fn write_csv(&self, out: &mut impl Write) -> std::io::Result<()> {
        // JSON has a decimal as a string. No number is a formula, whatever it starts with.
        let cell = |value: &&RawValue| match text_of(value) {
            Some(text) if is_string(value) && text.parse::<f64>().is_err() => as_text(&text),
            Some(_) => value.get().to_owned(),
            None => String::new(),
        };
        writeln!(out, "{}", self.names.iter().map(|name| as_text(name)).join(","))?;
        self.rows.iter().try_for_each(|row| writeln!(out, "{}", row.iter().map(cell).join(",")))
    }

    /// A column is text unless it has booleans, doubles or integers of 64 bits.
    pub fn to_arrow(&self) -> arrow::error::Result<RecordBatch> {
        let column = |(at, name)| {
            let values = self.rows.iter().map(|row: &Vec<_>| row[at]).collect_vec();
            (name, typed(&values), true)
        };
        RecordBatch::try_from_iter_with_nullable(self.names.iter().enumerate().map(column))
    }
}

fn typed(values: &[&RawValue]) -> ArrayRef {
    let texts = values.iter().map(|value| text_of(value)).collect_vec();
    let has_strings = values.iter().any(|value| is_string(value));
    let has_fractions = values.iter().any(|it| !is_string(it) && it.get().contains(['.', 'e']));
    if let Some(numbers) = all_parsed::<i64>(&texts).filter(|_| !has_strings) {
        Arc::new(Int64Array::from(numbers))
    } else if let Some(flags) = all_parsed::<bool>(&texts).filter(|_| !has_strings) {
        Arc::new(BooleanArray::from(flags))
    } else if let Some(numbers) = all_parsed::<f64>(&texts).filter(|_| has_fractions) {
        Arc::new(Float64Array::from(numbers))
    } else {
        Arc::new(StringArray::from(texts))
    }
}

fn all_parsed<T: std::str::FromStr>(texts: &[Option<String>]) -> Option<Vec<Option<T>>> {
    texts.iter().map(|text| text.as_deref().map(str::parse).transpose().ok()).collect()
}

fn is_string(value: &RawValue) -> bool {
    value.get().starts_with('"')
}

fn text_of(value: &RawValue) -> Option<String> {
    serde_json::from_str(value.get()).unwrap_or_else(|_| Some(value.get().to_owned()))
}
