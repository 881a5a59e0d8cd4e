//! `count`, `sum`, `avg`, `min` and `max`.

use iceberg::spec::{PrimitiveType, Schema};
use lakepin_segment::filter::bound::{AggregateForm, Condition, Fold, Join, Measure, excerpt};
use lakepin_segment::filter::{Aggregate, FilterError, Grouping, Predicate};
use sqlparser::ast::{self, DataType, Expr, FunctionArg, FunctionArgExpr};

use crate::binder::{Binder, Purpose};
use crate::context::Context;
use crate::literal::ComparedType;
use crate::operand::{FilterColumn, Operand};
use crate::syntax::{any_arguments, bare, distinct_argument, is_condition, plain_arguments};
use crate::{parsed, tokenize};

const AGGREGATES: &str = "write count(*), count(DISTINCT column), or count, sum, avg, min or max of a filter column, \
    or sum or avg of a condition, as in avg(outcome = 'failure')";

type BoundAggregate = Result<Aggregate, FilterError>;

/// Binds the aggregate `sql` of the `indexed` fields of `schema`, and adds the measures that it needs
/// to `grouping`.
pub fn aggregate(
    grouping: &mut Grouping,
    sql: &str,
    schema: &Schema,
    indexed: &[i32],
    context: &Context,
) -> BoundAggregate {
    if sql.trim().is_empty() {
        return Err(FilterError(format!("it is empty; {AGGREGATES}")));
    }
    let (tokens, lists) = tokenize(sql)?;
    let binder = Binder::new(schema, indexed, context, &lists, Purpose::Matching);
    let bind = |expr: &Expr| match bare(expr) {
        Expr::Function(call) => measure_call(grouping, &binder, call),
        _ => Err(refused(expr, AGGREGATES)),
    };
    context.settled(|| parsed(tokens, bind))
}

fn measure_call(grouping: &mut Grouping, binder: &Binder, call: &ast::Function) -> BoundAggregate {
    let name = call.name.to_string().to_lowercase();
    let argument = match plain_arguments(call).as_deref() {
        Some(&[argument]) => without_cast(argument),
        _ if name == "count" && is_of_all_rows(call) => {
            return count(grouping, Condition::Constant(true));
        }
        _ if name == "count"
            && let Some(argument) = distinct_argument(call) =>
        {
            let Operand::Column(column) = binder.scalar(argument)? else {
                return Err(refused(call, AGGREGATES));
            };
            let measure = grouping.place_of(Measure::Distinct(column.expression()?));
            return Ok(Aggregate { measure, form: AggregateForm::Count });
        }
        _ => return Err(refused(call, AGGREGATES)),
    };
    let of_case = condition_of_case(argument, &name);
    let argument = of_case.unwrap_or(argument);
    let is_flag = of_case.is_some()
        || is_condition(argument)
        || binder.scalar(argument).is_ok_and(|it| it.kind() == Some(ComparedType::Boolean));
    let column = || match binder.scalar(argument)? {
        Operand::Column(column) => Ok(column),
        Operand::Literal(_) => Err(refused(call, AGGREGATES)),
    };
    // Its patterns count once, however often it is bound.
    let when = |outcome| {
        binder.patterns.set(0);
        binder.when(argument, outcome, 0)
    };
    let is_known = || match is_flag {
        true if of_case.is_some() => Ok(Condition::Constant(true)),
        true => {
            let outcomes = [when(true)?, when(false)?];
            Ok(Condition::joined(Join::Any, outcomes))
        }
        false => Ok::<_, FilterError>(binder.null(argument)?.is(false)),
    };
    match name.as_str() {
        "count" => count(grouping, is_known()?),
        "min" | "max" => extreme(grouping, column()?, name == "min"),
        "sum" | "avg" => {
            let (measure, decimal_scale) = match is_flag {
                true => (counting(when(true)?)?, None),
                false => summing(column()?)?,
            };
            let (measure, known) =
                (grouping.place_of(measure), grouping.place_of(counting(is_known()?)?));
            let form = match name.as_str() {
                "sum" => AggregateForm::Sum { known, decimal_scale },
                _ => AggregateForm::Mean { known, scale: decimal_scale.unwrap_or(0) },
            };
            Ok(Aggregate { measure, form })
        }
        _ => Err(refused(call, AGGREGATES)),
    }
}

fn count(grouping: &mut Grouping, condition: Condition) -> BoundAggregate {
    Ok(Aggregate { measure: grouping.place_of(counting(condition)?), form: AggregateForm::Count })
}

fn extreme(grouping: &mut Grouping, column: FilterColumn, is_least: bool) -> BoundAggregate {
    let is_bytes = !column.kind.has_number_keys();
    let (of, shown) = column.counted()?;
    let measure = match is_bytes {
        true => Measure::Bytes { is_least, of },
        false => Measure::Numbers(if is_least { Fold::Least } else { Fold::Greatest }, of),
    };
    Ok(Aggregate { measure: grouping.place_of(measure), form: AggregateForm::Extreme(shown) })
}

fn counting(condition: Condition) -> Result<Measure, FilterError> {
    Predicate::within_limit(condition).map(Measure::Count)
}

/// With the scale of the values, if they are decimals.
fn summing(column: FilterColumn) -> Result<(Measure, Option<u32>), FilterError> {
    let expression = column.expression()?;
    let FilterColumn { name, scalar, kind, .. } = column;
    match kind {
        ComparedType::Exact { scale } => {
            let is_decimal = matches!(scalar, PrimitiveType::Decimal { .. });
            Ok((Measure::Numbers(Fold::Sum, expression), is_decimal.then_some(scale)))
        }
        ComparedType::Float | ComparedType::Double => {
            Ok((Measure::Numbers(Fold::SumOfFloats, expression), None))
        }
        _ => Err(FilterError(format!(
            "`{name}` is {kind}, and sum and avg take a number or a condition; use count, min or max"
        ))),
    }
}

/// DuckDB takes the mean of a condition only as `avg((a = b)::INT)`.
fn without_cast(expr: &Expr) -> &Expr {
    use DataType::{BigInt, Int, Integer};
    match bare(expr) {
        Expr::Cast { expr, data_type: Int(_) | Integer(_) | BigInt(_), .. }
            if is_condition(expr) =>
        {
            expr
        }
        expr => expr,
    }
}

/// The condition of `CASE WHEN a = b THEN 1 ELSE 0 END`, if the `function` only counts where it holds.
fn condition_of_case<'a>(expr: &'a Expr, function: &str) -> Option<&'a Expr> {
    let Expr::Case { operand: None, conditions, else_result: Some(otherwise), .. } = expr else {
        return None;
    };
    let is = |result: &Expr, digit: &str| match (function, bare(result)) {
        ("sum", Expr::Value(number)) => number.to_string() == digit,
        ("avg", Expr::Value(number)) => number.to_string().trim_end_matches(".0") == digit,
        _ => false,
    };
    let [when] = &conditions[..] else { return None };
    (is(&when.result, "1") && is(otherwise, "0")).then_some(&when.condition)
}

/// Whether its argument is `*` or left out, and it has nothing else.
fn is_of_all_rows(call: &ast::Function) -> bool {
    matches!(any_arguments(call), Some([] | [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)]))
}

fn refused(part: impl std::fmt::Display, remedy: &str) -> FilterError {
    FilterError(format!("`{}` is not supported as an aggregate; {remedy}", excerpt(part)))
}
