//! A row's address, written as a filter on the columns that hits have for it.

use iceberg::spec::Schema;
use lakepin_segment::Address;
use lakepin_segment::filter::resolve_column;
use sqlparser::ast::{BinaryOperator, Expr, Value};

use crate::syntax::bare;

/// Reads `_file = '…' AND _position = 17`, in either order. A table's own column keeps its name,
/// and ours then has more underscores.
pub fn address(sql: &str, schema: &Schema) -> Option<Address> {
    crate::parsed(crate::tokenize(sql).ok()?.0, |expr| Ok(address_in(expr, schema))).ok()?
}

fn address_in(expr: &Expr, schema: &Schema) -> Option<Address> {
    let Expr::BinaryOp { left, op: BinaryOperator::And, right } = bare(expr) else { return None };
    let value_of = |wanted: &str| {
        [left, right].into_iter().find_map(|test| {
            let Expr::BinaryOp { left, op: BinaryOperator::Eq, right } = bare(test) else {
                return None;
            };
            let (Expr::Identifier(name), Expr::Value(value)) = (bare(left), bare(right)) else {
                return None;
            };
            let is_ours = name.value.strip_prefix('_')?.trim_start_matches('_') == wanted
                && resolve_column(&name.value, schema).is_err();
            is_ours.then_some(&value.value)
        })
    };
    match (value_of("file")?, value_of("position")?) {
        (
            Value::SingleQuotedString(file),
            Value::Number(position, _) | Value::SingleQuotedString(position),
        ) => Some(Address { file: file.as_str().into(), position: position.parse().ok()? }),
        _ => None,
    }
}
