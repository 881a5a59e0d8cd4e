//! The sides of a comparison: columns, functions of them, and literals.

use std::ops::Range;

use sqlparser::ast::{
    BinaryOperator, CastKind, CeilFloorKind, DataType, DateTimeField, Expr, TypedString,
    UnaryOperator, Value,
};

use super::bind::{Binder, bare};
use super::column::{FilterColumn, Shape};
use super::comparison::Comparison;
use super::function::{ARITHMETIC, as_date};
use super::lists::ListTest;
use super::literal::{Kind, Literal};
use super::unsupported;
use crate::filter::calendar::{INFINITY, Step};
use crate::filter::columns::resolve_path;
use crate::filter::expression::{Expression, Function};
use crate::filter::predicate::Condition;
use crate::filter::ranges::KeyRanges;
use crate::filter::{FilterError, Key, excerpt, go_on};

const MAX_FUNCTIONS: usize = 16;

pub(super) enum Operand {
    Column(FilterColumn),
    Literal(Literal),
}

/// What a comparison tests, once its type is settled.
pub(super) enum Subject {
    Scalar(Expression),
    List(i32),
    Constant(Option<Key>),
}

impl Subject {
    pub fn within(&self, keys: KeyRanges) -> Condition {
        match self {
            Self::Scalar(value) => value.within(keys),
            Self::List(field) => Condition::within(*field, true, keys),
            Self::Constant(key) => {
                Condition::Constant(key.as_ref().is_some_and(|key| keys.at(key.as_ref()).0))
            }
        }
    }
}

/// For each literal that is not null, the subject's keys that equal it. An empty range still tells
/// the lesser keys from the greater.
pub(super) type EqualRanges = Vec<Option<Range<Key>>>;

impl Operand {
    /// Its type. Null and quoted literals have none until they are compared.
    pub fn kind(&self) -> Option<Kind> {
        match self {
            Self::Column(column) => Some(column.kind),
            Self::Literal(literal) => literal.kind(),
        }
    }

    /// The value of `function` for it, which is of type `kind`. Quoted text counts as a string.
    pub fn applying(mut self, function: Function, kind: Kind) -> Self {
        match &mut self {
            Self::Column(column) => column.expression.functions.push(function),
            Self::Literal(Literal::Null) => {}
            Self::Literal(Literal::Typed(_, key)) => *key = function.apply(key.as_ref()),
            Self::Literal(Literal::Quoted(text)) => {
                let key = function.apply(Key::Bytes(text.as_bytes()));
                return Self::Literal(Literal::Typed(kind, key));
            }
        }
        self.with_kind(kind)
    }

    /// The value of `step` for this date or timestamp, which is of type `kind`.
    pub fn stepping(mut self, step: Step, kind: Kind) -> Self {
        if let Self::Literal(Literal::Typed(own, key)) = &mut self {
            *key = own.with_infinity(key.clone(), INFINITY);
        }
        let infinity = self.infinity();
        self.applying(Function::Time { step, infinity }, kind)
    }

    /// Where its infinity lies, if it is a date or a timestamp.
    pub fn infinity(&self) -> i128 {
        match self {
            Self::Column(column) if !column.expression.is_computed_time() => {
                column.kind.infinity().unwrap_or(INFINITY)
            }
            _ => INFINITY,
        }
    }

    pub fn with_kind(mut self, new: Kind) -> Self {
        if let Self::Column(FilterColumn { kind, .. }) | Self::Literal(Literal::Typed(kind, _)) =
            &mut self
        {
            *kind = new;
        }
        self
    }

    pub fn is_quoted(&self) -> bool {
        matches!(self, Self::Literal(Literal::Quoted(_)))
    }

    /// Compares it with `literals`, all in the one type that can hold each of them.
    pub fn equal_ranges(
        &self,
        literals: &[Literal],
    ) -> Result<(Subject, EqualRanges), FilterError> {
        let mut kinds = self.kind().into_iter().chain(literals.iter().filter_map(Literal::kind));
        let first = kinds.next().unwrap_or(Kind::Text);
        let common = kinds.try_fold(first, |common, kind| {
            common.common_with(kind).ok_or_else(|| self.mismatch(first, &kind.to_string()))
        })?;
        let typed = |literal: &Literal| -> Result<_, FilterError> {
            go_on()?;
            let unreadable = |text| self.mismatch(common, &format!("'{}'", excerpt(text)));
            let value = literal.typed(common).map_err(unreadable)?;
            Ok(value.map(|(kind, key)| (kind, kind.with_infinity(key, self.infinity()))))
        };
        let (subject, kind) = match self {
            Self::Column(column) if column.shape == Shape::List => {
                (Subject::List(column.expression.field), column.kind)
            }
            Self::Column(column) => (Subject::Scalar(column.expression.clone()), column.kind),
            Self::Literal(literal) => {
                let (kind, key) = typed(literal)?.unzip();
                (Subject::Constant(key), kind.unwrap_or(common))
            }
        };
        let equal = |literal| Ok(typed(literal)?.map(|value| kind.equal_range(common, value)));
        Ok((subject, literals.iter().map(equal).collect::<Result<_, FilterError>>()?))
    }

    fn mismatch(&self, kind: Kind, other: &str) -> FilterError {
        let subject = match self {
            Self::Column(column) => format!("`{}`, which is {}", column.name, column.kind),
            Self::Literal(_) => kind.to_string(),
        };
        let example = kind.example();
        FilterError(format!(
            "cannot compare {other} with {subject}; write a value such as {example}"
        ))
    }
}

impl Binder<'_> {
    pub fn operand(&self, expr: &Expr) -> Result<Operand, FilterError> {
        self.operand_at(expr, 0)
    }

    /// An operand that is neither a list nor a map.
    pub fn scalar(&self, expr: &Expr) -> Result<Operand, FilterError> {
        self.scalar_at(expr, 0)
    }

    /// An operand that lies within `depth` functions.
    pub fn operand_at(&self, expr: &Expr, depth: usize) -> Result<Operand, FilterError> {
        go_on()?;
        if depth > MAX_FUNCTIONS {
            return Err(FilterError(format!("functions nest at most {MAX_FUNCTIONS} levels deep")));
        }
        match bare(expr) {
            Expr::Identifier(name) => self.column(std::slice::from_ref(name)).map(Operand::Column),
            Expr::CompoundIdentifier(path) => self.column(path).map(Operand::Column),
            Expr::CompoundFieldAccess { root, access_chain } => {
                let remedy = "only a map takes brackets, as in labels['key']";
                self.entry(root, access_chain, depth)?.ok_or_else(|| unsupported(expr, remedy))
            }
            _ if is_condition(expr) => Err(unsupported(
                bare(expr),
                "join conditions with AND, OR and NOT; a < b < c is a < b AND b < c",
            )),
            Expr::Function(call) => match self.column_named_like(call) {
                Some(name) => self.column(std::slice::from_ref(name)).map(Operand::Column),
                None => self.call(call, depth),
            },
            Expr::Floor {
                expr: quotient,
                field: CeilFloorKind::DateTimeField(DateTimeField::NoDateTime),
            } => {
                let remedy =
                    "divide a numeric column by a number other than 0, as in floor(force / 10)";
                self.floor(quotient, depth)?.ok_or_else(|| unsupported(bare(expr), remedy))
            }
            Expr::BinaryOp { left, op, right } => {
                let value = self.arithmetic((left, op, right), depth)?;
                let remedy = || format!("{ARITHMETIC}; a date needs quotes, as in '2026-01-01'");
                value.ok_or_else(|| unsupported(bare(expr), &remedy()))
            }
            Expr::Cast {
                kind: CastKind::Cast | CastKind::DoubleColon,
                expr: time,
                data_type,
                ..
            } if !matches!(bare(time), Expr::Value(_)) => {
                let date = as_date(self.scalar_at(time, depth + 1)?);
                let remedy = "only a timestamp can be cast, to DATE: compare the column itself";
                date.filter(|_| *data_type == DataType::Date)
                    .ok_or_else(|| unsupported(expr, remedy))
            }
            expr => literal_of(expr).map(Operand::Literal),
        }
    }

    pub fn scalar_at(&self, expr: &Expr, depth: usize) -> Result<Operand, FilterError> {
        match self.operand_at(expr, depth)? {
            Operand::Column(FilterColumn { shape: Shape::List, name, .. }) => {
                Err(FilterError(format!(
                    "`{name}` is a list; test it with list_contains({}, value), list_has_any, len or IS NULL",
                    excerpt(expr)
                )))
            }
            Operand::Column(map @ FilterColumn { shape: Shape::Map { .. }, .. }) => {
                Err(map.is_a_map())
            }
            operand => Ok(operand),
        }
    }

    /// An operand that is compared with a column, and so must not be one.
    pub fn literal(&self, expr: &Expr) -> Result<Literal, FilterError> {
        let name = match path_of(expr) {
            Some(path) if resolve_path(&path, self.schema).is_err() => {
                let name = excerpt(path.join("."));
                return Err(FilterError(format!(
                    "there is no column `{name}`; write a string in single quotes: '{name}', \
                     and a boolean as TRUE or FALSE"
                )));
            }
            Some(path) => excerpt(path.join(".")),
            None => match self.operand(expr)? {
                Operand::Literal(literal) => return Ok(literal),
                Operand::Column(column) => column.name,
            },
        };
        Err(FilterError(format!(
            "`{name}` is a column where a value belongs; compare one column with a literal"
        )))
    }
}

pub(super) fn path_of(expr: &Expr) -> Option<Vec<String>> {
    match bare(expr) {
        Expr::Identifier(name) => Some(vec![name.value.clone()]),
        Expr::CompoundIdentifier(path) => {
            Some(path.iter().map(|part| part.value.clone()).collect())
        }
        _ => None,
    }
}

/// Whether `expr` is a test or joins tests, as opposed to a value.
pub(super) fn is_condition(expr: &Expr) -> bool {
    match bare(expr) {
        Expr::Function(function) => ListTest::of(function).is_some(),
        Expr::BinaryOp { op, .. } => {
            matches!(op, BinaryOperator::And | BinaryOperator::Or) || Comparison::of(op).is_some()
        }
        Expr::UnaryOp { op, .. } => *op == UnaryOperator::Not,
        Expr::In { .. } | Expr::Between { .. } | Expr::Like { .. } | Expr::ILike { .. } => true,
        Expr::IsNull(_) | Expr::IsNotNull(_) | Expr::IsUnknown(_) | Expr::IsNotUnknown(_) => true,
        Expr::IsTrue(_) | Expr::IsNotTrue(_) | Expr::IsFalse(_) | Expr::IsNotFalse(_) => true,
        Expr::IsDistinctFrom(..) | Expr::IsNotDistinctFrom(..) => true,
        _ => false,
    }
}

fn literal_of(expr: &Expr) -> Result<Literal, FilterError> {
    let refused = |remedy| unsupported(expr, remedy);
    let (data_type, text) = match expr {
        Expr::Value(value) => {
            return Literal::of(&value.value)
                .ok_or_else(|| refused("write a number, or a string in single quotes"));
        }
        Expr::UnaryOp { op: op @ (UnaryOperator::Minus | UnaryOperator::Plus), expr: inner } => {
            let signed = literal_of(bare(inner))?.signed(*op == UnaryOperator::Minus);
            return signed.ok_or_else(|| refused("only numbers have a sign"));
        }
        Expr::TypedString(TypedString { data_type, value, .. }) => (data_type, &value.value),
        Expr::Cast {
            kind: CastKind::Cast | CastKind::DoubleColon,
            expr,
            data_type,
            format: None,
        } if let Expr::Value(value) = bare(expr) => (data_type, &value.value),
        _ => {
            return Err(refused(
                "compare the column itself with a literal, and compute values before the query",
            ));
        }
    };
    let (Some(kind), Value::SingleQuotedString(text)) = (Kind::of_sql(data_type), text) else {
        return Err(refused("write the value without a cast"));
    };
    let key = kind.parse(text).ok_or_else(|| {
        let (text, example) = (excerpt(text), kind.example());
        FilterError(format!("'{text}' is not {kind}; write one such as {example}"))
    })?;
    Ok(Literal::Typed(kind, key))
}
