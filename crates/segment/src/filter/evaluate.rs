//! Finds the rows of one segment that pass a predicate.

use std::sync::Arc;

use lakepin_blocks::{ObjectId, Reads, Result, StoredInput, all};

use super::expression::KeyTest;
use super::key_list::NamedList;
use super::part::{BinRange, FilterPart};
use super::predicate::{Condition, Join, Predicate, Within};
use crate::RowSet;
use crate::rows::{Among, narrowed};

/// How many operands' rows are held at once.
const OPERANDS_AT_ONCE: usize = 32;

type PartOf<'a, 'p> = &'a dyn Fn(i32) -> Option<&'p FilterPart>;

impl Predicate {
    /// The rows that pass, of the `rows` of segment `object`. Takes one wave at most, and none where
    /// the header decides. A field without a part is null in every row.
    pub fn evaluate<'p>(
        &self,
        reads: &Reads,
        object: ObjectId,
        rows: u32,
        part_of: &dyn Fn(i32) -> Option<&'p FilterPart>,
    ) -> Result<RowSet> {
        let plan = Undecided::new(&self.0, part_of);
        if matches!(plan, Undecided::Joined(..) | Undecided::Not(_))
            && plan.tests_only_labels()
            && let Some(passing) = &*self.of_labels(reads, object, rows, part_of)?
        {
            return Ok(passing.clone());
        }
        plan.run(reads, object, Among::All(rows))
    }

    /// The same of the `few` rows alone. Once the rows of each test's keys are in memory, it costs
    /// no more in a large segment than in a small one.
    pub fn evaluate_among<'p>(
        &self,
        reads: &Reads,
        object: ObjectId,
        rows: u32,
        few: &RowSet,
        part_of: &dyn Fn(i32) -> Option<&'p FilterPart>,
    ) -> Result<RowSet> {
        // To make a plan misses the processor's cache more often than this look-up does.
        match &*self.of_labels(reads, object, rows, part_of)? {
            Some(passing) => Ok(few.and(passing)),
            None => Undecided::new(&self.0, part_of).run(reads, object, Among::Few(few)),
        }
    }

    /// The rows that pass, if only labels are tested. A few combinations of those make most of the
    /// traffic, so their rows are kept.
    fn of_labels(
        &self,
        reads: &Reads,
        object: ObjectId,
        rows: u32,
        part_of: PartOf,
    ) -> Result<Arc<Option<RowSet>>> {
        let inputs = (object, rows, StoredInput((), part_of), self);
        reads.memo(inputs, |reads, (object, rows, part_of, filter)| {
            let plan = Undecided::new(&filter.0, part_of.1);
            let is_kept = plan.tests_only_labels() && !matches!(plan, Undecided::Constant(_));
            is_kept.then(|| plan.run(reads, object, Among::All(rows))).transpose()
        })
    }
}

/// What is left of a condition once a segment's header has decided all that it can.
enum Undecided<'c, 'p> {
    Constant(bool),
    Null(&'p FilterPart),
    Within(&'p FilterPart, &'c Within, Vec<BinRange>),
    Scanned(&'p FilterPart, &'c Within, &'c KeyTest),
    Listed(&'p FilterPart, &'c NamedList),
    Not(Box<Self>),
    Joined(Join, Vec<Self>),
}

impl<'c, 'p> Undecided<'c, 'p> {
    fn new(condition: &'c Condition, part_of: PartOf<'_, 'p>) -> Self {
        match condition {
            Condition::Constant(value) => Self::Constant(*value),
            Condition::Null(field) => part_of(*field).map_or(Self::Constant(true), Self::null),
            Condition::Within(within) => {
                let Some(part) = part_of(within.field) else { return Self::Constant(false) };
                match part.stretches(within.keys.as_set()) {
                    stretches if stretches.is_empty() => Self::Constant(false),
                    stretches if part.is_all_but_nulls(&stretches) => Self::null(part).negated(),
                    stretches => Self::Within(part, within, stretches),
                }
            }
            Condition::Scanned(within, test) => part_of(within.field)
                .map_or(Self::Constant(false), |part| Self::Scanned(part, within, test)),
            Condition::Listed(field, list) => {
                part_of(*field).map_or(Self::Constant(false), |part| Self::Listed(part, list))
            }
            Condition::Not(condition) => Self::new(condition, part_of).negated(),
            Condition::Joined(join, operands) => {
                let mut open = Vec::new();
                for operand in operands {
                    match Self::new(operand, part_of) {
                        Self::Constant(value) if value == join.decisive() => {
                            return Self::Constant(value);
                        }
                        Self::Constant(_) => {}
                        plan => open.push(plan),
                    }
                }
                match open.len() {
                    0 | 1 => open.pop().unwrap_or(Self::Constant(!join.decisive())),
                    _ => Self::Joined(*join, open),
                }
            }
        }
    }

    fn null(part: &'p FilterPart) -> Self {
        part.is_null_throughout().map_or(Self::Null(part), Self::Constant)
    }

    fn negated(self) -> Self {
        match self {
            Self::Constant(value) => Self::Constant(!value),
            plan => Self::Not(Box::new(plan)),
        }
    }

    fn tests_only_labels(&self) -> bool {
        match self {
            // A subquery's result is a label that is kept in another table.
            Self::Constant(_) | Self::Null(_) | Self::Listed(..) => true,
            Self::Within(part, ..) | Self::Scanned(part, ..) => part.has_few_keys(),
            Self::Not(plan) => plan.tests_only_labels(),
            Self::Joined(_, operands) => operands.iter().all(Self::tests_only_labels),
        }
    }

    fn run(&self, reads: &Reads, object: ObjectId, among: Among) -> Result<RowSet> {
        let rows = match self {
            Self::Constant(false) => return Ok(RowSet::empty()),
            Self::Constant(true) => return Ok(among.rows()),
            Self::Null(part) => part.null_rows(reads, object)?,
            Self::Within(part, within, stretches) => {
                part.rows_within(reads, object, within, stretches)?
            }
            Self::Scanned(part, within, test) => part.rows_passing(reads, object, within, test)?,
            Self::Listed(part, list) => part.rows_among(reads, object, list.as_set()?)?,
            Self::Not(plan) => return Ok(among.rows().and_not(&plan.run(reads, object, among)?)),
            Self::Joined(join, operands) => {
                let run = |plan: &Self, among: Among| plan.run(reads, object, among);
                return match (join, among) {
                    (Join::All, Among::Few(few)) => {
                        narrowed(few.clone(), operands, |plan, few| run(plan, Among::Few(few)))
                    }
                    _ => joined(*join, operands, |plan| run(plan, among)),
                };
            }
        };
        Ok(among.narrow(rows))
    }
}

fn joined<T>(join: Join, operands: &[T], rows_of: impl Fn(&T) -> Result<RowSet>) -> Result<RowSet> {
    let mut joined = None;
    all(operands.chunks(OPERANDS_AT_ONCE).map(|operands| {
        let mut sets = all(operands.iter().map(&rows_of))?;
        sets.extend(joined.take());
        joined = Some(match join {
            Join::All => RowSet::intersection(&sets),
            Join::Any => RowSet::union(&sets),
        });
        Ok(())
    }))?;
    Ok(joined.unwrap_or_default())
}
