//! The time and the results of subqueries, which a filter's text does not settle.
//!
//! Binding does no I/O. A filter whose subqueries have no result yet is refused, and its [`Context`]
//! lists them. The caller runs each one, tells the context, and binds the filter again.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use chrono::{DateTime, Utc};
use foldhash::HashMap;
use lakepin_segment::filter::bound::NANOS_PER_MICRO;
use lakepin_segment::filter::{FilterError, Key, NamedList, Predicate, Selected};
use parking_lot::Mutex;

use crate::digits::Digits;
use crate::literal::{ComparedType, Literal};

/// What the filters of one query depend on, beside their table.
pub struct Context {
    /// What `now()` stands for.
    pub now: Now,
    /// Each with the type in which its values are compared.
    pub(crate) results: Mutex<HashMap<Subquery, (ComparedType, SubqueryResult)>>,
    pub(crate) open: Mutex<Vec<Subquery>>,
}

impl Context {
    /// With `now` for `now()`, and no results yet.
    pub fn at(now: DateTime<Utc>) -> Self {
        Self { now: Now::new(now), results: Mutex::default(), open: Mutex::default() }
    }

    /// The subqueries for which the last filter was refused.
    pub fn take_open(&self) -> Vec<Subquery> {
        std::mem::take(&mut self.open.lock())
    }

    /// Takes in the `result` of a subquery that was `bound`.
    pub fn answer(&self, bound: BoundSubquery, result: SubqueryResult) {
        self.results.lock().insert(bound.subquery, (bound.common, result));
    }

    /// What `bind` gives, unless it has met a subquery without a result.
    pub(crate) fn settled<T>(
        &self,
        bind: impl FnOnce() -> Result<T, FilterError>,
    ) -> Result<T, FilterError> {
        let bound = bind().inspect_err(|_| self.open.lock().clear())?;
        let is_settled = self.open.lock().is_empty();
        is_settled.then_some(bound).ok_or_else(|| FilterError("a subquery cannot run here".into()))
    }
}

/// A subquery as it was written, with the type of what its values are compared with.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Subquery {
    pub(crate) sql: Arc<str>,
    pub(crate) compared: Compared,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) struct Compared {
    pub name: String,
    pub kind: ComparedType,
    pub infinity: i128,
    pub digits: Digits,
}

/// A subquery that is bound to the schema of its table.
pub struct BoundSubquery {
    /// Its values.
    pub selected: Selected,
    /// Its rows.
    pub filter: Option<Predicate>,
    pub(crate) subquery: Subquery,
    pub(crate) common: ComparedType,
}

/// What a subquery has found.
#[derive(Debug, Clone)]
pub struct SubqueryResult {
    /// Whether any row passed its filter.
    pub has_rows: bool,
    /// Whether one of them had null.
    pub has_null: bool,
    /// The values of the others.
    pub list: NamedList,
}

/// The time that `now()` stands for in all the filters of one query.
#[derive(Debug)]
pub struct Now {
    time: DateTime<Utc>,
    is_used: AtomicBool,
}

impl Now {
    /// Stands for `time`, to the microsecond.
    fn new(time: DateTime<Utc>) -> Self {
        Self { time, is_used: false.into() }
    }

    /// The time, if a filter has depended on it.
    pub fn used(&self) -> Option<DateTime<Utc>> {
        self.is_used.load(Relaxed).then_some(self.time)
    }

    pub(crate) fn as_literal(&self, kind: ComparedType) -> Literal {
        self.is_used.store(true, Relaxed);
        let instant = i128::from(self.time.timestamp_micros()) * NANOS_PER_MICRO;
        Literal::Typed(kind, Key::Number(instant))
    }
}
