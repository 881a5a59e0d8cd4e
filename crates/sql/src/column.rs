//! The columns that a filter names, and the entries of maps.

use iceberg::spec::{PrimitiveType, Type};
use itertools::Itertools;
use lakepin_segment::filter::bound::{Function, check_indexed, name_of, resolve_path, type_of};
use lakepin_segment::filter::{Expression, FilterError};
use sqlparser::ast::{self, AccessExpr, Expr, FunctionArguments, Ident, Subscript};

use crate::binder::Binder;
use crate::literal::ComparedType;
use crate::operand::{FilterColumn, Operand, OperandShape};
use crate::syntax::path_of;

impl Binder<'_> {
    /// A word such as `current_date` is parsed as a call, but a column of that name goes first.
    pub fn column_named_like<'c>(&self, call: &'c ast::Function) -> Option<&'c Ident> {
        let name = call.name.0.first()?.as_ident()?;
        let is_column = || resolve_path(std::slice::from_ref(&name.value), self.schema).is_ok();
        (call.args == FunctionArguments::None && is_column()).then_some(name)
    }

    /// A map's value by key, if `root` and `chain` spell one.
    pub fn entry(
        &self,
        root: &Expr,
        chain: &[AccessExpr],
        depth: usize,
    ) -> Result<Option<Operand>, FilterError> {
        let [fields @ .., AccessExpr::Subscript(Subscript::Index { index })] = chain else {
            return Ok(None);
        };
        let names = fields.iter().map(|field| match field {
            AccessExpr::Dot(name) => path_of(name),
            AccessExpr::Subscript(_) => None,
        });
        let Some(path) = [path_of(root)].into_iter().chain(names).collect::<Option<Vec<_>>>()
        else {
            return Ok(None);
        };
        let field = resolve_path(&path.concat(), self.schema)?;
        // Making it a filter column would not help.
        if !type_of(self.schema, field).is_ok_and(|kind| matches!(kind, Type::Map(_))) {
            return Ok(None);
        }
        let mut map = self.column_of(field)?;
        let OperandShape::Map { key: key_kind } = map.shape else { return Ok(None) };
        let key = match self.operand_at(index, depth + 1)? {
            Operand::Literal(literal) => literal.typed(key_kind).ok().flatten(),
            Operand::Column(_) => None,
        };
        let Some((_, key)) = key.filter(|(kind, _)| *kind == key_kind) else {
            let (name, example) = (map.name, key_kind.example());
            return Err(FilterError(format!("a key of `{name}` is {key_kind}, such as {example}")));
        };
        let is_number =
            !matches!(map.kind, ComparedType::Text | ComparedType::Uuid | ComparedType::Binary);
        map.expression.functions.push(Function::entry(&key, is_number));
        Ok(Some(Operand::Column(FilterColumn { shape: OperandShape::Scalar, ..map })))
    }

    pub fn column(&self, path: &[Ident]) -> Result<FilterColumn, FilterError> {
        let path = path.iter().map(|part| part.value.clone()).collect_vec();
        self.column_of(resolve_path(&path, self.schema)?)
    }

    pub fn column_of(&self, field: i32) -> Result<FilterColumn, FilterError> {
        check_indexed(self.schema, field, self.indexed)?;
        let primitive =
            |kind: &Type| kind.as_primitive_type().cloned().unwrap_or(PrimitiveType::Binary);
        let (scalar, shape) = match &type_of(self.schema, field)? {
            Type::List(list) => (primitive(&list.element_field.field_type), OperandShape::List),
            Type::Map(map) => {
                let key = ComparedType::of_column(&primitive(&map.key_field.field_type));
                (primitive(&map.value_field.field_type), OperandShape::Map { key })
            }
            scalar => (primitive(scalar), OperandShape::Scalar),
        };
        let (name, kind) = (name_of(self.schema, field), ComparedType::of_column(&scalar));
        Ok(FilterColumn { expression: Expression::column(field), name, scalar, kind, shape })
    }
}
