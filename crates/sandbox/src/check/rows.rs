//! A batch of rows, and which of them meet a condition or hold a phrase, found the plain way.

use std::collections::{HashMap, HashSet};

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, Float32Type, Int32Type, Int64Type, TimestampMicrosecondType};
use serde_json::Value;

use crate::mix::{Condition, Query, SELECTED};

/// Splits lowercased text into tokens. Generated notes are ASCII, which NFC leaves as it is.
pub fn tokens(lowercased: &str) -> Vec<&str> {
    lowercased.split(|c: char| !c.is_alphanumeric()).filter(|token| !token.is_empty()).collect()
}

pub struct Rows<'a> {
    batch: &'a RecordBatch,
    /// Each row's notes, which are never null.
    pub tokens: &'a [Vec<&'a str>],
    with_word: HashMap<&'a str, Vec<usize>>,
    vector_lengths: Vec<f32>,
    meeting: HashMap<Condition, BooleanBuffer>,
}

impl<'a> Rows<'a> {
    /// `words` are all that any query will ask about.
    pub fn new(batch: &'a RecordBatch, tokens: &'a [Vec<&'a str>], words: &HashSet<&str>) -> Self {
        let mut with_word: HashMap<_, Vec<_>> = HashMap::new();
        for (row, tokens) in tokens.iter().enumerate() {
            for token in tokens.iter().filter(|token| words.contains(*token)) {
                with_word.entry(*token).or_default().push(row);
            }
        }
        let mut rows =
            Self { batch, tokens, with_word, vector_lengths: Vec::new(), meeting: HashMap::new() };
        rows.vector_lengths = (0..tokens.len()).map(|row| length(rows.vector(row))).collect();
        rows
    }

    /// The rows that a query's filter, text and examples allow.
    pub fn matching(&mut self, query: &Query) -> BooleanBuffer {
        let count = self.batch.num_rows();
        let mut matching = BooleanBuffer::new_set(count);
        for condition in &query.filter {
            if !self.meeting.contains_key(condition) {
                self.meeting.insert(condition.clone(), self.evaluate(condition));
            }
            matching &= &self.meeting[condition];
        }
        if !query.text.is_empty() {
            let mut any = BooleanBuffer::new_unset(count);
            for words in &query.text {
                let mut all = BooleanBuffer::new_set(count);
                words.required.iter().for_each(|phrase| all &= &self.holding(phrase));
                words.excluded.iter().for_each(|word| all &= &!&self.holding(&[word]));
                any |= &all;
            }
            matching &= &any;
        }
        for &example in query.vector.iter().flat_map(|it| it.like.iter().chain(&it.unlike)) {
            matching &= &!&self.evaluate(&Condition::Equals("frame_id", example));
        }
        matching
    }

    /// The rows whose notes hold these words in a row.
    pub fn holding(&self, phrase: &[&str]) -> BooleanBuffer {
        let mut holds = vec![false; self.batch.num_rows()];
        for &row in self.with_word.get(phrase[0]).into_iter().flatten() {
            holds[row] = self.tokens[row].windows(phrase.len()).any(|window| window == phrase);
        }
        BooleanBuffer::collect_bool(holds.len(), |row| holds[row])
    }

    fn evaluate(&self, condition: &Condition) -> BooleanBuffer {
        match condition {
            Condition::Reviewed => {
                let reviewed = self.batch["reviewed"].as_boolean();
                self.rows_where("reviewed", |row| reviewed.value(row))
            }
            Condition::Is(column, value) => {
                let values = self.batch[column].as_string::<i32>();
                self.rows_where(column, |row| values.value(row) == value)
            }
            Condition::Equals(column, value) => match self.batch[column].data_type() {
                DataType::Int32 => {
                    let values = self.batch[column].as_primitive::<Int32Type>();
                    self.rows_where(column, |row| values.value(row) as u64 == *value)
                }
                _ => {
                    let values = self.batch[column].as_primitive::<Int64Type>();
                    self.rows_where(column, |row| values.value(row) as u64 == *value)
                }
            },
            Condition::Differs(column, value) => {
                let equal = self.evaluate(&Condition::Equals(column, *value));
                self.rows_where(column, |row| !equal.value(row))
            }
            Condition::Captured(first, last) => {
                let times = self.batch["captured_at"].as_primitive::<TimestampMicrosecondType>();
                self.rows_where("captured_at", |row| (*first..=*last).contains(&times.value(row)))
            }
        }
    }

    /// A null never meets a condition.
    fn rows_where(&self, column: &str, holds: impl FnMut(usize) -> bool) -> BooleanBuffer {
        let holding = BooleanBuffer::collect_bool(self.batch.num_rows(), holds);
        match self.batch[column].nulls() {
            Some(valid) => &holding & valid.inner(),
            None => holding,
        }
    }

    fn vector(&self, row: usize) -> &'a [f32] {
        let lists = self.batch.columns().last().expect("the embedding").as_list::<i32>();
        let (values, offsets) = (lists.values().as_primitive::<Float32Type>(), lists.offsets());
        &values.values()[offsets[row] as usize..offsets[row + 1] as usize]
    }

    /// The function that gives a row's cosine distance to `target`.
    pub fn distance_to(&self, target: &[f32]) -> impl Fn(usize) -> f64 {
        let target_length = length(target);
        move |row| {
            let lengths = target_length * self.vector_lengths[row];
            1.0 - f64::from(dot(target, self.vector(row)) / lengths)
        }
    }

    pub fn frame_id(&self, row: usize) -> i64 {
        self.batch.column(0).as_primitive::<Int64Type>().value(row)
    }

    pub fn episode_id(&self, row: usize) -> i64 {
        self.batch["episode_id"].as_primitive::<Int64Type>().value(row)
    }

    /// The selected fields, as an answer should show them.
    pub fn fields(&self, row: usize) -> Value {
        let field = |name: &str| match self.batch[name].as_string_opt::<i32>() {
            Some(strings) => Value::from(strings.value(row)),
            None => self.batch[name].as_primitive::<Int64Type>().value(row).into(),
        };
        SELECTED.iter().map(|name| (*name, field(name))).collect()
    }
}

fn length(vector: &[f32]) -> f32 {
    dot(vector, vector).sqrt()
}

/// Separate sums round less than one, and let the compiler use vector instructions.
fn dot(a: &[f32], b: &[f32]) -> f32 {
    let ((a, a_rest), (b, b_rest)) = (a.as_chunks::<16>(), b.as_chunks::<16>());
    let mut sums = [0.0; 16];
    for (a, b) in a.iter().zip(b) {
        for lane in 0..16 {
            sums[lane] += a[lane] * b[lane];
        }
    }
    sums.into_iter().chain(a_rest.iter().zip(b_rest).map(|(a, b)| a * b)).sum()
}
