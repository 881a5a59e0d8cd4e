//! The sides of a comparison: columns and literals.

use std::ops::Range;

use iceberg::spec::Type;
use itertools::Itertools;
use sqlparser::ast::{BinaryOperator, CastKind, Expr, Ident, TypedString, UnaryOperator, Value};

use super::bind::{Binder, bare};
use super::comparison::Comparison;
use super::literal::{Kind, Literal};
use super::unsupported;
use crate::filter::columns::{check_indexed, name_of, resolve_path, type_of};
use crate::filter::predicate::Condition;
use crate::filter::ranges::KeyRanges;
use crate::filter::{FilterError, Key, excerpt};

/// DuckDB's names for one function.
const LIST_CONTAINS: [&str; 4] = ["list_contains", "list_has", "array_contains", "array_has"];

pub(super) enum Operand {
    Column(FilterColumn),
    Literal(Literal),
}

pub(super) struct FilterColumn {
    pub field: i32,
    name: String,
    /// That of its elements, if it is a `list`.
    kind: Kind,
    pub list: bool,
}

/// What a comparison tests, once its type is settled.
pub(super) enum Subject {
    Scalar(i32),
    List(i32),
    Constant(Option<Key>),
}

impl Subject {
    pub fn within(&self, keys: KeyRanges) -> Condition {
        match self {
            Self::Scalar(field) => Condition::within(*field, false, keys),
            Self::List(field) => Condition::within(*field, true, keys),
            Self::Constant(key) => {
                Condition::Constant(key.as_ref().is_some_and(|key| keys.at(key.as_ref()).0))
            }
        }
    }
}

/// For each literal that is not null, the subject's keys that equal it. An empty range still tells
/// the lesser keys from the greater.
type EqualRanges = Vec<Option<Range<Key>>>;

impl Operand {
    /// Its type. Null and quoted literals have none until they are compared.
    pub fn kind(&self) -> Option<Kind> {
        match self {
            Self::Column(column) => Some(column.kind),
            Self::Literal(literal) => literal.kind(),
        }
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
        let typed = |literal: &Literal| {
            let unreadable = |text| self.mismatch(common, &format!("'{}'", excerpt(text)));
            literal.typed(common).map_err(unreadable)
        };
        let (subject, kind) = match self {
            Self::Column(column) if column.list => (Subject::List(column.field), column.kind),
            Self::Column(column) => (Subject::Scalar(column.field), column.kind),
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
        match bare(expr) {
            Expr::Identifier(name) => self.column(std::slice::from_ref(name)),
            Expr::CompoundIdentifier(path) => self.column(path),
            expr => literal_of(expr).map(Operand::Literal),
        }
    }

    /// An operand that is not a list.
    pub fn scalar(&self, expr: &Expr) -> Result<Operand, FilterError> {
        match self.operand(expr)? {
            Operand::Column(FilterColumn { list: true, name, .. }) => Err(FilterError(format!(
                "`{name}` is a list; test it with list_contains({}, value) or IS NULL",
                excerpt(expr)
            ))),
            operand => Ok(operand),
        }
    }

    /// An operand that is compared with a column, and so must not be one.
    pub fn literal(&self, expr: &Expr) -> Result<Literal, FilterError> {
        let Some(path) = path_of(expr) else { return literal_of(bare(expr)) };
        let name = excerpt(path.join("."));
        Err(FilterError(match resolve_path(&path, self.schema) {
            Ok(_) => format!(
                "`{name}` is a column where a value belongs; compare one column with a literal"
            ),
            Err(_) => {
                format!("there is no column `{name}`; write a string in single quotes: '{name}'")
            }
        }))
    }

    fn column(&self, path: &[Ident]) -> Result<Operand, FilterError> {
        let path = path.iter().map(|part| part.value.clone()).collect_vec();
        let field = resolve_path(&path, self.schema)?;
        check_indexed(self.schema, field, self.indexed)?;
        let name = name_of(self.schema, field).to_owned();
        let (scalar, list) = match type_of(self.schema, field)? {
            Type::List(list) => (&*list.element_field.field_type, true),
            scalar => (scalar, false),
        };
        let kind = scalar.as_primitive_type().map_or(Kind::Binary, Kind::of_column);
        Ok(Operand::Column(FilterColumn { field, name, kind, list }))
    }
}

fn path_of(expr: &Expr) -> Option<Vec<String>> {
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
        Expr::Function(function) => {
            LIST_CONTAINS.contains(&function.name.to_string().to_lowercase().as_str())
        }
        Expr::BinaryOp { op, .. } => {
            matches!(op, BinaryOperator::And | BinaryOperator::Or) || Comparison::of(op).is_some()
        }
        Expr::UnaryOp { op, .. } => *op == UnaryOperator::Not,
        Expr::In { .. } | Expr::Between { .. } | Expr::Like { .. } => true,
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
        _ if is_condition(expr) => {
            return Err(refused(
                "join conditions with AND, OR and NOT; a < b < c is a < b AND b < c",
            ));
        }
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
