//! `list[i]` and `len(list_filter(list, lambda d: condition))`.

use iceberg::spec::Type;
use lakepin_segment::filter::bound::{
    ElementColumn, TestedList, excerpt, name_of, resolve_path, up_to_list,
};
use lakepin_segment::filter::{FilterError, Key, column_path, elements_of};
use sqlparser::ast::{Expr, Function};

use crate::binder::{Binder, Lambda};
use crate::literal::{ComparedType, Literal};
use crate::operand::{FilterColumn, Operand, OperandShape};
use crate::syntax::{bare, path_of, plain_arguments};
use crate::tested::Tested;
use crate::unsupported;

pub(crate) const COUNTED: &str = "write len(list_filter(detections, lambda d: d.score > 0.9)) > 0";

impl Binder<'_> {
    /// The element at `index` of the list that the filter column `field` is.
    pub fn element(
        &self,
        field: i32,
        index: &Expr,
        depth: usize,
    ) -> Result<FilterColumn, FilterError> {
        let column = self.column_of(field)?;
        let index = match self.operand_at(index, depth + 1) {
            Ok(Operand::Literal(Literal::Typed(
                ComparedType::Exact { scale: 0 },
                Key::Number(it),
            ))) if let Ok(index) = i64::try_from(it) => index,
            _ => {
                let remedy =
                    "an index is a whole number: 1 is a list's first element, and -1 its last";
                return Err(unsupported(format!("{}[{index}]", column.name), remedy));
            }
        };
        let mut list = self.tested_list(field)?;
        let elements = self.add_elements(&mut list, &column)?;
        let (name, value) =
            (format!("{}[{index}]", column.name), Tested::element(list, elements, index));
        Ok(FilterColumn { name, value, shape: OperandShape::Scalar, ..column })
    }

    /// How many elements a `call` of `list_filter` keeps.
    pub fn filtered_length(&self, call: &Function) -> Result<FilterColumn, FilterError> {
        let arguments = plain_arguments(call).unwrap_or_default();
        let (list, parameter, body) = match arguments[..] {
            [list, lambda]
                if let Expr::Lambda(lambda) = bare(lambda)
                    && let [parameter] = &lambda.params[..] =>
            {
                (list, parameter.name.value.clone(), &lambda.body)
            }
            _ => {
                return Err(unsupported(call, &format!("its lambda has one parameter: {COUNTED}")));
            }
        };
        let field = match (path_of(list), bare(list)) {
            (Some(path), _) => resolve_path(&path, self.schema)?,
            _ if let Operand::Column(column) = self.operand(list)?
                && column.shape == OperandShape::List =>
            {
                column.value.field()
            }
            _ => return Err(unsupported(call, &format!("it takes a list column: {COUNTED}"))),
        };
        let list = self.tested_list(field)?;
        let length = self.column_of(list.shape)?;
        self.lambda.replace(Some(Lambda { parameter, field, list }));
        let condition = self.when(body, true, 0);
        let Lambda { list, .. } = self.lambda.take().expect("lambdas do not nest");
        Ok(FilterColumn {
            name: excerpt(format!("len({call})")),
            value: Tested::count(list, condition?),
            ..length
        })
    }

    /// What `path` means in the lambda that is being bound.
    pub fn of_parameter(
        &self,
        lambda: &mut Lambda,
        path: &[String],
    ) -> Result<FilterColumn, FilterError> {
        let Lambda { parameter, field, list } = lambda;
        let name = excerpt(path.join("."));
        if !path[0].eq_ignore_ascii_case(parameter) {
            return Err(FilterError(format!(
                "a lambda tests only its parameter `{}`; test `{name}` outside it, with AND",
                excerpt(parameter)
            )));
        }
        let own =
            column_path(self.schema, *field).unwrap_or_default().into_iter().map(str::to_owned);
        let field = match &path[1..] {
            [] => *field,
            inner => {
                resolve_path(&own.chain(inner.iter().cloned()).collect::<Vec<_>>(), self.schema)?
            }
        };
        let column = self.column_of(field)?;
        if self.tested_list(field)?.shape != list.shape {
            return Err(FilterError(format!("`{name}` is no field of the list's elements")));
        }
        let value = Tested::column(self.add_elements(list, &column)?);
        Ok(FilterColumn { name, value, shape: OperandShape::Scalar, ..column })
    }

    /// The list that `field` is or lies in, with none of its columns yet.
    fn tested_list(&self, field: i32) -> Result<TestedList, FilterError> {
        match up_to_list(self.schema, field).pop() {
            Some(list) if matches!(*list.field_type, Type::List(_)) => Ok(TestedList {
                shape: self.shape(list.id)?.value.field(),
                columns: Default::default(),
            }),
            _ => Err(FilterError(format!("`{}` is not a list", name_of(self.schema, field)))),
        }
    }

    /// Adds the column of the elements of a filter `column` to those of its `list`, and gives its id.
    fn add_elements(
        &self,
        list: &mut TestedList,
        column: &FilterColumn,
    ) -> Result<i32, FilterError> {
        let (field, name) = (column.value.field(), &column.name);
        let id = elements_of(self.schema, field).filter(|id| self.indexed.contains(id));
        let id = id.ok_or_else(|| {
            FilterError(format!(
                "the index lacks the positions of the elements of `{name}`; \
                 run `lakepin index alter` with --add-filter {name}"
            ))
        })?;
        list.columns.insert(id, ElementColumn { field, is_number: column.kind.has_number_keys() });
        Ok(id)
    }
}
