//! Binds an expression that stands for a value.

use lakepin_segment::filter::FilterError;
use lakepin_segment::filter::bound::{excerpt, go_on};
use sqlparser::ast::{
    BinaryOperator, CastKind, CeilFloorKind, DataType, DateTimeField, Expr, TypedString,
    UnaryOperator, Value,
};

use crate::binder::Binder;
use crate::function::{ARITHMETIC, as_date};
use crate::literal::{ComparedType, Literal};
use crate::operand::{FilterColumn, Operand, OperandShape};
use crate::syntax::{bare, is_condition, path_of};
use crate::unsupported;

const MAX_FUNCTIONS: usize = 16;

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
                let remedy = "a map or a list takes one pair of brackets, outside any lambda, \
                              as in labels['key'] or state[1]";
                self.subscripted(root, access_chain, depth)?
                    .ok_or_else(|| unsupported(expr, remedy))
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
                let remedy = || match is_bare_date(expr) {
                    true => "a date needs quotes, as in '2026-01-01'".to_owned(),
                    false => format!("{ARITHMETIC}; store any other result in a column of its own"),
                };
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
            Operand::Column(FilterColumn { shape: OperandShape::List, name, .. }) => {
                Err(FilterError(format!(
                    "`{name}` is a list; test it with list_contains({}, value), list_has_any, an index, len or IS NULL",
                    excerpt(expr)
                )))
            }
            Operand::Column(map @ FilterColumn { shape: OperandShape::Map { .. }, .. }) => {
                Err(map.is_a_map())
            }
            operand => Ok(operand),
        }
    }

    /// An operand that is compared with a column, and so must not be one.
    pub fn literal(&self, expr: &Expr) -> Result<Literal, FilterError> {
        let name = match path_of(expr) {
            Some(path) if !self.is_column(&path) => {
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

/// Whether `expr` is only numbers with dashes or slashes between them.
fn is_bare_date(mut expr: &Expr) -> bool {
    use BinaryOperator::{Divide, Minus};
    while let Expr::BinaryOp { left, op: Minus | Divide, right } = expr
        && matches!(**right, Expr::Value(_))
    {
        expr = left;
    }
    matches!(expr, Expr::Value(_))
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
    let (Some(kind), Value::SingleQuotedString(text)) = (ComparedType::of_sql(data_type), text)
    else {
        return Err(refused("write the value without a cast"));
    };
    let key = kind.parse(text).ok_or_else(|| {
        let (text, example) = (excerpt(text), kind.example());
        FilterError(format!("'{text}' is not {kind}; write one such as {example}"))
    })?;
    Ok(Literal::Typed(kind, key))
}
