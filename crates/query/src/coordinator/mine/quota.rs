//! `per`: the most hits for each value of a column.
//!
//! A ranking goes down its rows as ever, and asks for their values a lot at a time. So that one large
//! value does not cost all its rows, the later lots leave out the values that are full.

use std::cmp::Reverse;

use foldhash::HashMap;
use indexmap::IndexMap;
use itertools::Itertools;
use lakepin_segment::filter::bound::{Condition, Join};
use lakepin_segment::filter::{Key, Predicate};

use super::steps::{BYTES_A_NAME, NAMED_AT_ONCE, Steps};
use crate::admission::{Reservation, Use};
use crate::api::{ErrorCode, QueryError};
use crate::failure::Result;
use crate::limits::MINED_DEPTH;
use crate::protocol::mining::{MineTask, RowsOfKey};
use crate::protocol::{Matching, RowId};

/// An entry and its place in a table, both of which have room to grow.
const BYTES_A_VALUE: usize = 2 * size_of::<(Option<Key>, Usage, u64, usize)>();
/// The number of null, which counts as one value.
const NULL: u64 = 0;

pub struct Quota {
    field: i32,
    most: u64,
    /// In the order of their numbers.
    values: IndexMap<Option<Key>, Usage, foldhash::fast::RandomState>,
    memory: Vec<Reservation>,
}

/// The rows of one value.
#[derive(Default)]
struct Usage {
    kept: u64,
    passed: u64,
}

impl Quota {
    pub fn new((field, most): (i32, u64)) -> Self {
        let values = [(None, Usage::default())].into_iter().collect();
        Self { field, most, values, memory: Vec::new() }
    }

    /// The number of the value of each of `rows`.
    pub async fn values_of(&mut self, steps: &Steps<'_>, rows: Vec<RowId>) -> Result<Vec<u64>> {
        let mut numbers = vec![NULL; rows.len()];
        let sorted = rows.into_iter().zip(0..).sorted_unstable().collect_vec();
        for lot in sorted.chunks(NAMED_AT_ONCE) {
            let among = Some(lot.iter().map(|(row, _)| *row).collect());
            let (matching, task) =
                (Matching { among, ..Matching::default() }, MineTask::Values { field: self.field });
            let (places, mut bytes) = (lot.iter().copied().collect::<HashMap<RowId, usize>>(), 0);
            // The values are not held while it waits for their memory.
            let ask = || async {
                let values =
                    steps.ask::<RowsOfKey>("per", None, matching.clone(), task.clone()).await?;
                let bytes = values.iter().map(|(key, _)| bytes_of(key)).sum();
                Ok((values, steps.query.dispatch.node.admission.reserve(Use::Mined, bytes)?))
            };
            let (values, memory) = steps.patiently(ask).await?;
            for (key, rows) in values {
                let key_bytes = bytes_of(&key);
                let entry = self.values.entry(Some(key));
                rows.iter()
                    .filter_map(|row| places.get(row))
                    .for_each(|at| numbers[*at] = entry.index() as u64);
                entry.or_insert_with(|| {
                    bytes += key_bytes;
                    Usage::default()
                });
            }
            let share = bytes as f64 / memory.bytes().max(1) as f64;
            self.memory.push(memory.keep_share(share));
        }
        Ok(numbers)
    }

    pub fn is_full(&self, value: u64) -> bool {
        self.values[value as usize].kept >= self.most
    }

    /// Whether a row with this `value` is passed over, which it notes.
    pub fn passes_over(&mut self, value: u64) -> bool {
        let is_full = self.is_full(value);
        self.values[value as usize].passed += u64::from(is_full);
        is_full
    }

    /// Counts a hit with this `value`, unless that is full.
    pub fn takes(&mut self, value: u64) -> bool {
        let has_room = !self.passes_over(value);
        self.values[value as usize].kept += u64::from(has_room);
        has_room
    }

    /// Undoes that, for a row that is no hit after all.
    pub fn give_back(&mut self, value: u64) {
        self.values[value as usize].kept -= 1;
    }

    /// `matching`, without the full values that have had the most rows passed over.
    pub fn narrowing(&self, matching: Matching) -> Matching {
        let full = self.values.iter().filter(|(_, usage)| usage.passed > 0);
        let mut names = 0;
        let left_out =
            full.sorted_by_key(|(_, usage)| Reverse(usage.passed)).take_while(|(key, _)| {
                names += 1 + key.as_ref().map_or(0, Key::text_len) / BYTES_A_NAME;
                names <= NAMED_AT_ONCE
            });
        let Predicate(is_full) = Predicate::one_of(self.field, left_out.flat_map(|(key, _)| key));
        let is_null = self.is_full(NULL).then_some(Condition::Null(self.field));
        let is_left_out = Condition::joined(Join::Any, is_null.into_iter().chain([is_full]));
        Matching {
            filter: Some(Predicate::both(matching.filter, is_left_out.is(false))),
            ..matching
        }
    }
}

fn bytes_of(value: &Key) -> usize {
    BYTES_A_VALUE + value.text_len()
}

/// The refusal of a ranking that has passed over too many rows, and has only so many `hits`.
pub fn too_deep(hits: usize) -> QueryError {
    ErrorCode::TooLarge.because(format!(
        "the first {MINED_DEPTH} rows of the ranking hold only {hits} hits: lower `limit` or \
         `min_separation`, or raise `per`"
    ))
}
