//! A batch of rows, and which of them meet a condition or hold a phrase, found the plain way.

use arrow::array::{Array, AsArray, BooleanBufferBuilder, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, Float32Type, Int32Type, Int64Type, TimestampMicrosecondType};
use foldhash::{HashMap, HashSet};
use serde_json::Value;

use crate::mix::{FilterClause, MixQuery, SELECTED};

/// Splits lowercased text into tokens. Generated notes are ASCII, which NFC leaves as it is.
pub fn tokens(lowercased: &str) -> Vec<&str> {
    lowercased.split(|c: char| !c.is_alphanumeric()).filter(|token| !token.is_empty()).collect()
}

/// Its values and its length.
type Vector<'a> = (&'a [f32], f32);

pub struct TableRows<'a> {
    batch: &'a RecordBatch,
    /// Each row's notes, which are never null.
    pub tokens: &'a [Vec<&'a str>],
    with_word: HashMap<&'a str, Vec<usize>>,
    vectors: Vec<Vector<'a>>,
    meeting: HashMap<FilterClause, BooleanBuffer>,
}

impl<'a> TableRows<'a> {
    /// `words` are all that any query will ask about.
    pub fn new(batch: &'a RecordBatch, tokens: &'a [Vec<&'a str>], words: &HashSet<&str>) -> Self {
        let mut with_word: HashMap<_, Vec<_>> = HashMap::default();
        for (row, tokens) in tokens.iter().enumerate() {
            for token in tokens.iter().filter(|token| words.contains(*token)) {
                with_word.entry(*token).or_default().push(row);
            }
        }
        let lists = batch.columns().last().expect("the embedding").as_list::<i32>();
        let values = lists.values().as_primitive::<Float32Type>().values();
        let vectors = lists.offsets().windows(2).map(|at| &values[at[0] as usize..at[1] as usize]);
        let vectors = vectors.map(|vector| (vector, length(vector))).collect();
        Self { batch, tokens, with_word, vectors, meeting: HashMap::default() }
    }

    /// The rows that a query's filter, text and examples allow.
    pub fn matching(&mut self, query: &MixQuery) -> BooleanBuffer {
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
            matching &= &!&self.evaluate(&FilterClause::Equals("frame_id", example));
        }
        matching
    }

    /// The rows whose notes hold these words in a row.
    pub fn holding(&self, phrase: &[&str]) -> BooleanBuffer {
        let mut holds = BooleanBufferBuilder::new(self.tokens.len());
        holds.append_n(self.tokens.len(), false);
        for &row in self.with_word.get(phrase[0]).into_iter().flatten() {
            let has_phrase = || self.tokens[row].windows(phrase.len()).any(|it| it == phrase);
            holds.set_bit(row, phrase.len() == 1 || has_phrase());
        }
        holds.finish()
    }

    fn evaluate(&self, condition: &FilterClause) -> BooleanBuffer {
        match condition {
            FilterClause::Reviewed => {
                let reviewed = self.batch["reviewed"].as_boolean();
                self.rows_where("reviewed", |row| reviewed.value(row))
            }
            FilterClause::Is(column, value) => {
                let values = self.batch[column].as_string::<i32>();
                self.rows_where(column, |row| values.value(row) == value)
            }
            FilterClause::Equals(column, value) => match self.batch[column].data_type() {
                DataType::Int32 => {
                    let values = self.batch[column].as_primitive::<Int32Type>();
                    self.rows_where(column, |row| values.value(row) as u64 == *value)
                }
                _ => {
                    let values = self.batch[column].as_primitive::<Int64Type>();
                    self.rows_where(column, |row| values.value(row) as u64 == *value)
                }
            },
            FilterClause::Differs(column, value) => {
                let equal = self.evaluate(&FilterClause::Equals(column, *value));
                self.rows_where(column, |row| !equal.value(row))
            }
            FilterClause::Captured(first, last) => {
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

    /// Those of some `rows` whose cosine distance to `target` is not beyond the `farthest`.
    pub fn near(&self, target: &[f32], rows: &BooleanBuffer, farthest: f64) -> Vec<usize> {
        near(&self.vectors, target, rows, farthest)
    }

    /// That distance of one row.
    pub fn distance(&self, target: &[f32], row: usize) -> f64 {
        distance((target, length(target)), self.vectors[row])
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

#[multiversion::multiversion(targets("x86_64+avx512f+avx512vl", "x86_64+avx2"))]
fn near(all: &[Vector], target: &[f32], rows: &BooleanBuffer, farthest: f64) -> Vec<usize> {
    let (target, mut found) = ((target, length(target)), Vec::new());
    for row in rows.set_indices() {
        if distance(target, all[row]) <= farthest {
            found.push(row);
        }
    }
    found
}

#[inline(always)]
fn distance(a: Vector, b: Vector) -> f64 {
    1.0 - f64::from(dot(a.0, b.0) / (a.1 * b.1))
}

#[inline(always)]
fn length(vector: &[f32]) -> f32 {
    dot(vector, vector).sqrt()
}

/// Separate sums round less than one, and let the compiler use vector instructions.
#[inline(always)]
fn dot(a: &[f32], b: &[f32]) -> f32 {
    let ((a, a_rest), (b, b_rest)) = (a.as_chunks::<16>(), b.as_chunks::<16>());
    let mut sums = [0.0; 16];
    for (a, b) in a.iter().zip(b) {
        for lane in 0..16 {
            sums[lane] += a[lane] * b[lane];
        }
    }
    let mut sum = 0.0;
    for lane in sums {
        sum += lane;
    }
    for (a, b) in a_rest.iter().zip(b_rest) {
        sum += a * b;
    }
    sum
}
