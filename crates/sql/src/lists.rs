//! Tests and functions of lists, and of the structs that hold filter columns.

use iceberg::spec::Type;
use itertools::Itertools;
use lakepin_segment::filter::FilterError;
use lakepin_segment::filter::bound::{
    Condition, Join, fields_in, name_of, resolve_path, up_to_list,
};
use sqlparser::ast::{Expr, Function};

use crate::binder::{Binder, Bound, join_for};
use crate::digits::Digits;
use crate::function::FUNCTIONS;
use crate::literal::{ComparedType, Literal};
use crate::operand::{FilterColumn, Operand, OperandShape};
use crate::syntax::{ListTest, bare, is_list_filter, path_of, plain_arguments};
use crate::unsupported;

const ONE_TYPE: &str = "give the list's values one type";

impl Binder<'_> {
    pub fn list_test(&self, function: &Function, test: ListTest, outcome: bool) -> Bound {
        let refused = |remedy| unsupported(function, remedy);
        let arguments = plain_arguments(function).unwrap_or_default();
        let arguments = arguments.into_iter().map(bare).collect_vec();
        let (list, (mut values, digits)) = match (test, &arguments[..]) {
            (ListTest::One, &[list, value]) => (list, self.literals(std::slice::from_ref(value))?),
            (ListTest::One, _) => return Err(refused("write list_contains(column, value)")),
            (_, &[list, Expr::Array(values)]) | (ListTest::Any, &[Expr::Array(values), list]) => {
                let (values, digits) = self.literals(&values.elem)?;
                (list, (as_one_list(values).ok_or_else(|| refused(ONE_TYPE))?, digits))
            }
            _ => return Err(refused("give a list column and then values, as in ['a', 'b']")),
        };
        if test == ListTest::One && values == [Literal::Null] {
            return Err(refused("no element equals NULL: look for a value"));
        }
        values.retain(|value| *value != Literal::Null);
        let column = self.operand(list)?;
        let Operand::Column(FilterColumn { shape: OperandShape::List, value, name, scalar, kind }) =
            &column
        else {
            return Err(refused("its first argument is not a list column: use = or IN"));
        };
        if values.iter().all(|value| value.kind() != Some(ComparedType::Double)) {
            let remedy = "write fewer digits, so that each value fits the column's type";
            Digits::of_column(scalar, *kind).with(digits).check(name, remedy)?;
        }
        if test != ListTest::All {
            return self.among(&column, &values, outcome);
        }
        let (subject, equal) = self.equal_ranges(&column, &values)?;
        let each = equal.into_iter().map(|keys| subject.among(vec![keys], outcome));
        let all = Condition::joined(join_for(true, outcome), each);
        Ok(Condition::joined(Join::All, [value.is_null().is(false), all]))
    }

    /// `len(list)`.
    pub fn length(&self, call: &Function, list: &Expr) -> Result<FilterColumn, FilterError> {
        if self.is_in_lambda() {
            return Err(unsupported(call, "a lambda tests one element, and lambdas do not nest"));
        }
        if let Expr::Function(filter) = bare(list)
            && is_list_filter(filter)
        {
            return self.filtered_length(filter);
        }
        let field = path_of(list).map(|path| resolve_path(&path, self.schema)).transpose()?;
        match field.and_then(|field| up_to_list(self.schema, field).pop()) {
            Some(list) if matches!(*list.field_type, Type::List(_)) => self.shape(list.id),
            _ => Err(unsupported(call, &format!("it takes a list column; {FUNCTIONS}"))),
        }
    }

    /// The shape of `expr`, if that names a struct or a list of structs.
    pub fn container(&self, expr: &Expr) -> Result<Option<FilterColumn>, FilterError> {
        let path = path_of(expr).filter(|_| !self.is_in_lambda());
        let field = path.and_then(|path| resolve_path(&path, self.schema).ok());
        let outer = field.and_then(|field| up_to_list(self.schema, field).pop());
        let container = outer.filter(|it| !fields_in(&it.field_type).is_empty());
        container.map(|container| self.shape(container.id)).transpose()
    }

    /// `list_transform(detections, lambda d: d.label)`, which is DuckDB's `detections.label`.
    pub fn transformed(
        &self,
        call: &Function,
        list: &Expr,
        lambda: &Expr,
    ) -> Result<FilterColumn, FilterError> {
        let path = || {
            let Expr::Lambda(lambda) = bare(lambda) else { return None };
            let ([parameter], list, body) =
                (&lambda.params[..], path_of(list)?, path_of(&lambda.body)?)
            else {
                return None;
            };
            let field = self.schema.field_by_id(resolve_path(&list, self.schema).ok()?)?;
            let is_of_element = matches!(*field.field_type, Type::List(_))
                && body[0].eq_ignore_ascii_case(&parameter.name.value);
            is_of_element.then(|| [&list, &body[1..]].concat())
        };
        let remedy = "it can only take a field of a list's structs, as detections.label does";
        let path =
            path().filter(|_| !self.is_in_lambda()).ok_or_else(|| unsupported(call, remedy))?;
        self.column_of(resolve_path(&path, self.schema)?)
    }

    pub fn shape(&self, field: i32) -> Result<FilterColumn, FilterError> {
        let name = name_of(self.schema, field);
        if !self.indexed.contains(&-field) {
            return Err(FilterError(format!(
                "the index lacks the length and the nulls of `{name}` itself; \
                 run `lakepin index alter` with --add-filter {name}"
            )));
        }
        Ok(FilterColumn { name: format!("len({name})"), ..self.column_of(-field)? })
    }
}

/// In a list, unlike after `IN`, quoted text takes the type of the other values before the column's.
fn as_one_list(values: Vec<Literal>) -> Option<Vec<Literal>> {
    let mut kinds = values.iter().filter_map(Literal::kind);
    let Some(first) = kinds.next() else { return Some(values) };
    let common = kinds.try_fold(first, ComparedType::common_with)?;
    let typed = |value| match value {
        Literal::Quoted(text) => Some(Literal::Typed(common, common.parse(&text)?)),
        value => Some(value),
    };
    values.into_iter().map(typed).collect()
}
