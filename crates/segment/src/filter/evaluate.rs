//! Finds the rows of one segment that pass a predicate.

use std::sync::Arc;

use itertools::Itertools;
use lakepin_blocks::{ITEM_STEPS, ObjectId, Reads, Result, StoredInput, all, go_on};

use super::elements::{LAYERS, Multiplicities};
use super::expression::KeyTest;
use super::grouping::FilterColumns;
use super::key::Key;
use super::key_list::NamedList;
use super::named_rows::NamedRows;
use super::part::{BinRange, FilterPart};
use super::predicate::{Condition, ElementTest, Join, Predicate, Quantifier, Within};
use super::ranges::KeyRanges;
use crate::rows::{Among, narrowed};
use crate::{RowBits, RowSet};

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

impl Condition {
    /// Whether a row passes whose columns are all null.
    pub fn holds_for_nulls(&self) -> bool {
        matches!(Undecided::new(self, &|_| None), Undecided::Constant(true))
    }
}

/// What is left of a condition once a segment's header has decided all that it can.
enum Undecided<'c, 'p> {
    Constant(bool),
    Null(&'p FilterPart),
    Within(&'p FilterPart, &'c Within, Vec<BinRange>),
    /// The same, if the rows are not worth keeping.
    WithinOnce(&'p FilterPart, &'c Within, Vec<BinRange>),
    Scanned(&'p FilterPart, &'c Within, &'c KeyTest),
    Listed(&'p FilterPart, &'c NamedList),
    /// With the parts that it reads.
    Elements(Vec<(i32, &'p FilterPart)>, &'c ElementTest),
    /// With the part of each field.
    Tuples(Vec<Option<&'p FilterPart>>, &'c [i32], &'c NamedList),
    InSegments(&'c NamedRows),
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
            Condition::Elements(test) if part_of(test.list.shape).is_none() => {
                Self::Constant(false)
            }
            Condition::Elements(test) => {
                let ids = [&test.list.shape].into_iter().chain(test.list.columns.keys());
                Self::Elements(ids.filter_map(|&id| Some((id, part_of(id)?))).collect(), test)
            }
            Condition::Tuples(fields, list) => {
                Self::Tuples(fields.iter().map(|field| part_of(*field)).collect(), fields, list)
            }
            Condition::InSegments(rows) => Self::InSegments(rows),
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

    /// The same as a step towards a result that is kept. Only the tests of labels are then apt to come again.
    fn for_once(self) -> Self {
        match self {
            Self::Within(part, within, stretches) if !part.has_few_keys() => {
                Self::WithinOnce(part, within, stretches)
            }
            Self::Not(plan) => plan.for_once().negated(),
            Self::Joined(join, plans) => {
                Self::Joined(join, plans.into_iter().map(Self::for_once).collect())
            }
            plan => plan,
        }
    }

    fn tests_only_labels(&self) -> bool {
        match self {
            // A subquery's result is a label that is kept in another table.
            Self::Constant(_) | Self::Null(_) | Self::Listed(..) => true,
            Self::Within(part, ..) | Self::Scanned(part, ..) => part.has_few_keys(),
            Self::WithinOnce(..) | Self::Elements(..) | Self::Tuples(..) | Self::InSegments(_) => {
                false
            }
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
            Self::WithinOnce(part, within, stretches) => {
                part.gather(reads, object, within.keys.as_set(), stretches)?
            }
            Self::Scanned(part, within, test) => part.rows_passing(reads, object, within, test)?,
            Self::Listed(part, list) => part.rows_among(reads, object, list.as_set()?)?,
            Self::Elements(parts, test) => {
                let inputs = (object, StoredInput((), &parts[..]), *test);
                Arc::unwrap_or_clone(reads.memo(inputs, |reads, (object, parts, test)| {
                    ElementSearch { reads, object, parts: parts.1, test }.rows()
                })?)
            }
            Self::InSegments(rows) => return rows.of(reads, object, among),
            Self::Tuples(parts, fields, list) => {
                // Without any part, all rows have the tuple of the first.
                let rows = parts.iter().flatten().next().map(|part| part.rows);
                let inputs =
                    (object, StoredInput((), &parts[..]), rows.unwrap_or(1), *fields, *list);
                let listed = reads.memo(inputs, |reads, (object, parts, rows, fields, list)| {
                    let part_of = &|field| parts.1[fields.iter().position(|it| *it == field)?];
                    FilterColumns { reads, object, rows, part_of }
                        .rows_with_tuples(fields, list.keys()?)
                })?;
                match rows {
                    Some(_) => Arc::unwrap_or_clone(listed),
                    None => return Self::Constant(!listed.is_empty()).run(reads, object, among),
                }
            }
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

/// Puts the elements at each position of a list to a test in turn.
struct ElementSearch<'a> {
    reads: &'a Reads,
    object: ObjectId,
    /// The list's shape comes first.
    parts: &'a [(i32, &'a FilterPart)],
    test: &'a ElementTest,
}

impl ElementSearch<'_> {
    fn rows(&self) -> Result<RowSet> {
        let longest = self.parts[0].1.longest();
        match &self.test.quantifier {
            Quantifier::At(index) if !(1..=longest.into()).contains(&index.unsigned_abs()) => {
                Ok(RowSet::empty())
            }
            &Quantifier::At(index @ 1..) => self.passing_at(index as u32 - 1),
            Quantifier::At(index) => {
                let (from_end, mut found) = (index.unsigned_abs() as u32, RowSet::empty());
                all((from_end..=longest).map(|length| {
                    let rows = self.with_lengths(length, Some(length + 1));
                    let passing = self.passing_at(length - from_end);
                    found = found.or(&rows?.and(&passing?));
                    Ok(())
                }))?;
                Ok(found)
            }
            Quantifier::Count(wanted) => {
                let holds_for = |count: u32| wanted.holds_for(Key::Number(count.into()));
                let verdicts = all((1..=longest).map(holds_for))?;
                let positions = (0..longest).map(|position| self.passing_at(position));
                // Most filters ask only whether any element passes.
                if verdicts.iter().all_equal() {
                    let mut any = RowBits::new(self.parts[0].1.rows);
                    let added = all(positions.map(|it| it.map(|passing| any.insert_set(&passing))));
                    let lists = holds_for(0)?.then(|| self.with_lengths(0, None)).transpose()?;
                    let any = added.map(|_| any.finish())?;
                    return Ok(match (lists, verdicts.contains(&true)) {
                        (Some(lists), true) => lists,
                        (Some(lists), false) => lists.and_not(&any),
                        (None, true) => any,
                        (None, false) => RowSet::empty(),
                    });
                }
                let (lists, mut counts) = (self.with_lengths(0, None), Multiplicities::default());
                all(positions.map(|passing| passing.map(|it| counts.add(it))))?;
                counts.rows_where(lists?, holds_for)
            }
        }
    }

    /// The rows that have an element at `position`, which passes.
    fn passing_at(&self, position: u32) -> Result<RowSet> {
        go_on(ITEM_STEPS)?;
        let ElementTest { list, condition, .. } = self.test;
        let passing = match position {
            ..LAYERS => self.run(condition, &|id| self.part(id)?.layers.get(position as usize)),
            _ => self.run(&condition.at_late(list, position), &|id| self.part(id)),
        };
        // A layer is null where a list has ended, too.
        match Undecided::new(condition, &|_| None) {
            Undecided::Constant(false) => passing,
            _ => Ok(self.with_lengths(position + 1, None)?.and(&passing?)),
        }
    }

    fn with_lengths(&self, least: u32, end: Option<u32>) -> Result<RowSet> {
        let key = |length: u32| Key::Number(length.into());
        let lengths = KeyRanges::new([(key(least), end.map(key))]);
        self.run(&Condition::within(self.test.list.shape, false, lengths), &|id| self.part(id))
    }

    fn run(&self, condition: &Condition, part_of: PartOf) -> Result<RowSet> {
        let among = Among::All(self.parts[0].1.rows);
        Undecided::new(condition, part_of).for_once().run(self.reads, self.object, among)
    }

    fn part(&self, id: i32) -> Option<&FilterPart> {
        self.parts.iter().find(|(other, _)| *other == id).map(|(_, part)| *part)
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
