//! Binds a subquery, and the test of a column against its result.

use iceberg::spec::Schema;
use lakepin_segment::filter::bound::{Condition, Conversion, Join};
use lakepin_segment::filter::{FilterError, Predicate, Selected};
use sqlparser::ast::Expr;

use crate::binder::{Binder, Bound, Purpose};
use crate::context::{BoundSubquery, Compared, Context, Subquery};
use crate::digits::Digits;
use crate::literal::ComparedType;
use crate::operand::{FilterColumn, Operand};
use crate::select::{self, FORM, Select};
use crate::{parsed, tokenize, unsupported};

impl Subquery {
    /// The name of its table, as it was written.
    pub fn table(&self) -> Result<String, FilterError> {
        table_of(&self.sql)
    }

    /// Binds it to the `indexed` fields of its table's `schema`.
    pub fn bind(
        &self,
        schema: &Schema,
        indexed: &[i32],
        context: &Context,
    ) -> Result<BoundSubquery, FilterError> {
        let (tokens, lists) = tokenize(&self.sql)?;
        let select = Select::new(&tokens, &self.sql)?;
        let binder = Binder::new(schema, indexed, context, &lists, Purpose::Matching);
        let tokens = select.unqualified(&select.selected, schema);
        let (selected, common) = parsed(tokens, |expr| binder.selected(expr, &self.compared))?;
        let filter = select.condition.as_ref().map(|tokens| {
            let bind = |expr: &Expr| binder.when(expr, true, 0);
            let condition = context.settled(|| parsed(select.unqualified(tokens, schema), bind));
            condition.and_then(Predicate::within_limit)
        });
        Ok(BoundSubquery { selected, filter: filter.transpose()?, subquery: self.clone(), common })
    }
}

/// The tables of the subqueries of `sql`, at any depth, as far as it can be read in time.
pub fn tables_of_subqueries(sql: &str) -> Vec<String> {
    if lakepin_blocks::go_on(sql.len()).is_err() {
        return Vec::new();
    }
    let tokens = tokenize(sql).unwrap_or_default().0;
    let tables_of = |inner| table_of(inner).into_iter().chain(tables_of_subqueries(inner));
    tokens.iter().filter_map(|token| select::text_of(&token.token)).flat_map(tables_of).collect()
}

fn table_of(subquery: &str) -> Result<String, FilterError> {
    Ok(Select::new(&tokenize(subquery)?.0, subquery)?.table())
}

impl Binder<'_> {
    /// The condition under which `expr IN (sql)` has the value `outcome`.
    pub fn among_selected(&self, expr: &Expr, sql: &str, outcome: bool) -> Bound {
        let (mut column, infinity) = self.compared(expr)?;
        let digits = Digits::of_column(&column.scalar, column.kind);
        let compared = Compared { name: column.name.clone(), kind: column.kind, infinity, digits };
        let subquery = Subquery { sql: sql.into(), compared };
        let Some((common, result)) = self.context.results.lock().get(&subquery).cloned() else {
            subquery.table()?;
            self.context.open.lock().push(subquery);
            return Ok(Condition::Constant(false));
        };
        column.value.apply(column.kind.cast_to_float(common));
        let (is_null, is_listed) = (column.value.is_null(), column.value.listed(result.list));
        Ok(match outcome {
            true => is_listed,
            false if !result.has_rows => Condition::Constant(true),
            false if result.has_null => Condition::Constant(false),
            false => Condition::joined(Join::All, [is_null.is(false), is_listed.is(false)]),
        })
    }

    /// The values of `expr` as keys of what they are `compared` with, and the type of that comparison.
    fn selected(
        &self,
        expr: &Expr,
        compared: &Compared,
    ) -> Result<(Selected, ComparedType), FilterError> {
        let (column, infinity) = self.compared(expr)?;
        let mut expression = column.expression()?;
        let FilterColumn { name, scalar, kind, .. } = column;
        let common = kind.common_with(compared.kind).ok_or_else(|| {
            FilterError(format!(
                "cannot compare `{}`, which is {}, with the selected `{name}`, which is {kind}",
                compared.name, compared.kind
            ))
        })?;
        let remedy = "select a column with the same number of digits after the point";
        Digits::of_column(&scalar, kind).with(compared.digits).check(&compared.name, remedy)?;
        expression.functions.extend(kind.cast_to_float(common));
        let conversion = match (kind.scale(), compared.kind.scale()) {
            (Some(from), Some(to)) if from != to => Conversion::Scale { from, to },
            _ if infinity != compared.infinity => {
                Conversion::Infinity { from: infinity, to: compared.infinity }
            }
            _ => Conversion::None,
        };
        Ok((Selected { expression, conversion }, common))
    }

    /// One side of the comparison, and where its infinity lies.
    fn compared(&self, expr: &Expr) -> Result<(FilterColumn, i128), FilterError> {
        let operand = self.scalar(expr)?;
        match (operand.infinity(), operand) {
            (infinity, Operand::Column(column)) => Ok((column, infinity)),
            (_, Operand::Literal(_)) => Err(unsupported(expr, FORM)),
        }
    }
}
