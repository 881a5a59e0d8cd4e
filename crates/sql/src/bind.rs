//! Turns an expression into the condition under which it is true, or false.
//!
//! Null makes a third outcome, so "false" is not "not true". Asking for one outcome at a time
//! carries `NOT` down to the comparisons, where it becomes other ranges of keys.

use itertools::Itertools;
use lakepin_segment::filter::bound::{Condition, Join, KeyRange, KeyRanges, excerpt, go_on};
use lakepin_segment::filter::{FilterError, Key};
use sqlparser::ast::{BinaryOperator, Expr, InTarget, UnaryOperator};

use crate::binder::{Binder, Bound, Purpose, join_for};
use crate::comparison::Comparison;
use crate::digits::Digits;
use crate::literal::{ComparedType, Literal};
use crate::operand::{EqualRanges, Operand, Subject};
use crate::syntax::{ListTest, bare, is_condition};
use crate::{MAX_DEPTH, exact_key, select, too_deep, unsupported};

const GRAMMAR: &str = "use comparisons of a column with a literal, BETWEEN, IN, IS NULL, \
                       LIKE, ILIKE, list_contains(column, value), AND, OR and NOT";

impl Binder<'_> {
    pub fn equal_ranges(
        &self,
        operand: &Operand,
        literals: &[Literal],
    ) -> Result<(Subject, EqualRanges), FilterError> {
        let ranges = operand.equal_ranges(literals)?;
        if self.purpose == Purpose::Picking
            && let Some(kind) = operand.kind()
        {
            literals.iter().try_for_each(|literal| exact_key::check(literal, kind))?;
        }
        Ok(ranges)
    }

    /// The condition under which `expr` has the value `outcome`.
    pub fn when(&self, expr: &Expr, outcome: bool, depth: usize) -> Bound {
        if depth > MAX_DEPTH {
            return Err(too_deep());
        }
        let inner = |expr, outcome| self.when(expr, outcome, depth + 1);
        match bare(expr) {
            chain @ Expr::BinaryOp {
                op: op @ (BinaryOperator::And | BinaryOperator::Or), ..
            } => {
                let operands = operands_of(chain, op).into_iter().map(|one| inner(one, outcome));
                let join = join_for(*op == BinaryOperator::And, outcome);
                let joined =
                    operands.process_results(|operands| Condition::joined(join, operands))?;
                go_on().map(|()| joined)
            }
            Expr::UnaryOp { op: UnaryOperator::Not, expr } => inner(expr, !outcome),
            Expr::IsTrue(expr) => Ok(inner(expr, true)?.is(outcome)),
            Expr::IsNotTrue(expr) => Ok(inner(expr, true)?.is(!outcome)),
            Expr::IsFalse(expr) => Ok(inner(expr, false)?.is(outcome)),
            Expr::IsNotFalse(expr) => Ok(inner(expr, false)?.is(!outcome)),
            Expr::BinaryOp {
                left,
                op: op @ (BinaryOperator::Eq | BinaryOperator::NotEq),
                right,
            } if is_condition(left)
                && let Expr::Value(value) = bare(right)
                && let sqlparser::ast::Value::Boolean(value) = value.value =>
            {
                inner(left, (value == outcome) == (*op == BinaryOperator::Eq))
            }
            test => self.test(test, outcome),
        }
    }

    /// Binds an expression that holds no other condition.
    fn test(&self, test: &Expr, outcome: bool) -> Bound {
        match test {
            Expr::IsNull(expr) | Expr::IsUnknown(expr) => Ok(self.null(expr)?.is(outcome)),
            Expr::IsNotNull(expr) | Expr::IsNotUnknown(expr) => Ok(self.null(expr)?.is(!outcome)),
            Expr::IsNotDistinctFrom(left, right) => Ok(self.same(left, right)?.is(outcome)),
            Expr::IsDistinctFrom(left, right) => Ok(self.same(left, right)?.is(!outcome)),
            Expr::BinaryOp { left, op, right } => match Comparison::of(op) {
                Some(comparison) => self.compare(left, comparison, right, outcome),
                None => Err(unsupported(test, GRAMMAR)),
            },
            Expr::Between { expr, negated, low, high } => {
                self.between(expr, low, high, outcome != *negated)
            }
            Expr::In { expr, target: InTarget::List(list), negated, global: false } => {
                let outcome = outcome != *negated;
                match select::text_in(list) {
                    Some(subquery) => self.among_selected(expr, subquery, outcome),
                    None => self.among(&self.scalar(expr)?, &self.literals(list)?.0, outcome),
                }
            }
            Expr::In { .. } => Err(unsupported(test, "list the values, as in IN (1, 2, 3)")),
            Expr::Like { negated, any: false, expr, pattern, escape_char }
            | Expr::ILike { negated, any: false, expr, pattern, escape_char } => {
                let ignores_case = matches!(test, Expr::ILike { .. });
                self.like(expr, pattern, escape_char.as_deref(), ignores_case, outcome != *negated)
            }
            Expr::SimilarTo { .. } | Expr::RLike { .. } => {
                Err(unsupported(test, "use LIKE or ILIKE, or a text query to find words"))
            }
            Expr::Function(function) if let Some(test) = ListTest::of(function) => {
                self.list_test(function, test, outcome)
            }
            Expr::Identifier(_)
            | Expr::CompoundIdentifier(_)
            | Expr::CompoundFieldAccess { .. }
            | Expr::Value(_) => self.flag(test, outcome),
            _ => Err(unsupported(test, GRAMMAR)),
        }
    }

    pub fn null(&self, expr: &Expr) -> Bound {
        if let Some(shape) = self.container(expr)? {
            return Ok(shape.value.is_null());
        }
        Ok(match self.operand(expr)? {
            Operand::Column(column) => column.value.is_null(),
            Operand::Literal(literal) => Condition::Constant(literal == Literal::Null),
        })
    }

    /// Equality under which null equals null.
    fn same(&self, left: &Expr, right: &Expr) -> Bound {
        let both_null = Condition::joined(Join::All, [self.null(left)?, self.null(right)?]);
        let equal = self.compare(left, Comparison::Equal, right, true)?;
        Ok(Condition::joined(Join::Any, [both_null, equal]))
    }

    /// A boolean column or literal on its own.
    fn flag(&self, expr: &Expr, outcome: bool) -> Bound {
        let subject = self.scalar(expr)?;
        if subject.kind().is_some_and(|kind| kind != ComparedType::Boolean) || subject.is_quoted() {
            let name = excerpt(expr);
            return Err(FilterError(format!(
                "`{name}` is not a condition; compare a column with a value, as in model = 'v7'"
            )));
        }
        let value = Literal::Typed(ComparedType::Boolean, Key::Number(outcome.into()));
        let (subject, ranges) = self.equal_ranges(&subject, &[value])?;
        Ok(subject.within(KeyRanges::new(ranges.into_iter().flatten().map(closed))))
    }

    fn compare(&self, left: &Expr, comparison: Comparison, right: &Expr, outcome: bool) -> Bound {
        let (subject, comparison, literal) = match self.operand(left)? {
            Operand::Literal(literal) => (self.scalar(right)?, comparison.flipped(), literal),
            Operand::Column(_) => (self.scalar(left)?, comparison, self.literal(right)?),
        };
        let (subject, mut equal) = self.equal_ranges(&subject, &[literal])?;
        Ok(subject.within(comparison.keys(equal.pop().flatten(), outcome)))
    }

    fn between(&self, expr: &Expr, low: &Expr, high: &Expr, outcome: bool) -> Bound {
        let comparisons = [Comparison::GreaterOrEqual, Comparison::LessOrEqual];
        let tests = if let Operand::Literal(_) = self.operand(expr)? {
            let test = |(comparison, bound)| self.compare(expr, comparison, bound, outcome);
            comparisons.into_iter().zip([low, high]).map(test).try_collect()?
        } else {
            let bounds = [self.literal(low)?, self.literal(high)?];
            let (subject, equal) = self.equal_ranges(&self.scalar(expr)?, &bounds)?;
            let test = |(comparison, equal): (Comparison, _)| comparison.keys(equal, outcome);
            comparisons
                .into_iter()
                .zip(equal)
                .map(test)
                .map(|keys| subject.within(keys))
                .collect_vec()
        };
        Ok(Condition::joined(join_for(true, outcome), tests))
    }

    /// The values of a `list`, and the digits of a type that holds them all.
    pub fn literals(&self, list: &[Expr]) -> Result<(Vec<Literal>, Digits), FilterError> {
        let (mut literals, mut digits) = (Vec::new(), Digits::default());
        let mut add = |expr: &Expr| {
            let literal = self.literal(expr)?;
            digits = digits.with(Digits::of_literal(&literal, expr));
            literals.push(literal);
            Ok::<_, FilterError>(())
        };
        for item in list {
            match self.lists.behind(item) {
                Some(mut values) => values.try_for_each(|value| add(&value))?,
                None => add(item)?,
            }
        }
        Ok((literals, digits))
    }

    pub fn among(&self, subject: &Operand, literals: &[Literal], outcome: bool) -> Bound {
        let (subject, equal) = self.equal_ranges(subject, literals)?;
        Ok(subject.among(equal, outcome))
    }
}

impl Subject {
    pub fn among(&self, equal: EqualRanges, outcome: bool) -> Condition {
        let has_null = equal.contains(&None);
        let keys = KeyRanges::new(equal.into_iter().flatten().map(closed));
        match *self {
            _ if outcome => self.within(keys),
            _ if has_null => Condition::Constant(false),
            Self::List(field) => Condition::joined(
                Join::All,
                [Condition::Null(field).is(false), self.within(keys).is(false)],
            ),
            _ => self.within(keys.complement()),
        }
    }
}

fn closed(range: std::ops::Range<Key>) -> KeyRange {
    (range.start, Some(range.end))
}

/// The operands of a `chain` of `operator`, found without recursion.
fn operands_of<'e>(chain: &'e Expr, operator: &BinaryOperator) -> Vec<&'e Expr> {
    let (mut operands, mut unread) = (Vec::new(), vec![chain]);
    while let Some(expr) = unread.pop() {
        match bare(expr) {
            Expr::BinaryOp { left, op, right } if op == operator => unread.extend([&**right, left]),
            operand => operands.push(operand),
        }
    }
    operands
}
