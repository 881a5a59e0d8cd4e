//! What an expression looks like, whatever its names mean.

use sqlparser::ast::{
    BinaryOperator, DuplicateTreatment, Expr, Function, FunctionArg, FunctionArgExpr,
    FunctionArguments, UnaryOperator,
};

use crate::comparison::Comparison;

/// `expr` without its parentheses.
pub(crate) fn bare(mut expr: &Expr) -> &Expr {
    while let Expr::Nested(inner) = expr {
        expr = inner;
    }
    expr
}

pub(crate) fn path_of(expr: &Expr) -> Option<Vec<String>> {
    match bare(expr) {
        Expr::Identifier(name) => Some(vec![name.value.clone()]),
        Expr::CompoundIdentifier(path) => {
            Some(path.iter().map(|part| part.value.clone()).collect())
        }
        _ => None,
    }
}

/// Whether `expr` is a test or joins tests, as opposed to a value.
pub(crate) fn is_condition(expr: &Expr) -> bool {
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

/// What a list must hold.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum ListTest {
    One,
    Any,
    All,
}

impl ListTest {
    /// By any of DuckDB's names for it.
    pub fn of(function: &Function) -> Option<Self> {
        let name = function.name.to_string().to_lowercase();
        match name.strip_prefix("list_").or(name.strip_prefix("array_"))? {
            "contains" | "has" => Some(Self::One),
            "has_any" => Some(Self::Any),
            "has_all" => Some(Self::All),
            _ => None,
        }
    }
}

/// Whether it is `list_filter`, by any of DuckDB's names for that.
pub(crate) fn is_list_filter(function: &Function) -> bool {
    matches!(&*function.name.to_string().to_lowercase(), "list_filter" | "array_filter" | "filter")
}

/// The arguments of a call that has nothing else.
pub(crate) fn plain_arguments(function: &Function) -> Option<Vec<&Expr>> {
    let arguments = any_arguments(function)?.iter().map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr),
        _ => None,
    });
    arguments.collect()
}

/// The same, also if they have names or are `*`.
pub(crate) fn any_arguments(function: &Function) -> Option<&[FunctionArg]> {
    arguments_under(None, function)
}

/// The `x` of a call such as `count(DISTINCT x)`.
pub(crate) fn distinct_argument(function: &Function) -> Option<&Expr> {
    match arguments_under(Some(DuplicateTreatment::Distinct), function)? {
        [FunctionArg::Unnamed(FunctionArgExpr::Expr(expr))] => Some(expr),
        _ => None,
    }
}

fn arguments_under(
    word: Option<DuplicateTreatment>,
    function: &Function,
) -> Option<&[FunctionArg]> {
    let list = match &function.args {
        FunctionArguments::None => return Some(&[]),
        FunctionArguments::List(list) => list,
        FunctionArguments::Subquery(_) => return None,
    };
    let plain = function.parameters == FunctionArguments::None
        && (function.filter.is_none() && function.over.is_none())
        && (function.null_treatment.is_none() && function.within_group.is_empty())
        && (list.duplicate_treatment == word && list.clauses.is_empty());
    plain.then_some(&list.args)
}
