//! The columns that a filter names, and what brackets take of them.

use iceberg::spec::{PrimitiveType, Type};
use itertools::Itertools;
use lakepin_segment::filter::FilterError;
use lakepin_segment::filter::bound::{
    Function, check_indexed, name_of, resolve_path, type_of, up_to_list,
};
use sqlparser::ast::{self, AccessExpr, Expr, FunctionArguments, Ident, Subscript};

use crate::binder::Binder;
use crate::literal::ComparedType;
use crate::operand::{FilterColumn, Operand, OperandShape};
use crate::syntax::path_of;
use crate::tested::Tested;

impl Binder<'_> {
    /// A word such as `current_date` is parsed as a call, but a column of that name goes first.
    pub fn column_named_like<'c>(&self, call: &'c ast::Function) -> Option<&'c Ident> {
        let name = call.name.0.first()?.as_ident()?;
        let is_column = || self.is_column(std::slice::from_ref(&name.value));
        (call.args == FunctionArguments::None && is_column()).then_some(name)
    }

    /// Whether `path` starts with a lambda's parameter, or names a column.
    pub fn is_column(&self, path: &[String]) -> bool {
        self.lambda.borrow().as_ref().is_some_and(|it| path[0].eq_ignore_ascii_case(&it.parameter))
            || resolve_path(path, self.schema).is_ok()
    }

    /// A map's value by key or a list's element by index, if `root` and `chain` spell one.
    pub fn subscripted(
        &self,
        root: &Expr,
        chain: &[AccessExpr],
        depth: usize,
    ) -> Result<Option<Operand>, FilterError> {
        let Some((outer, index, inner)) =
            around_subscript(root, chain).filter(|_| !self.is_in_lambda())
        else {
            return Ok(None);
        };
        let field = resolve_path(&outer, self.schema)?;
        let is_in_list =
            |inner| up_to_list(self.schema, inner).pop().is_some_and(|it| it.id == field);
        let field = match type_of(self.schema, field)? {
            Type::Map(_) if inner.is_empty() => return self.entry(field, index, depth),
            Type::List(_) if inner.is_empty() => field,
            Type::List(_) => match resolve_path(&[outer, inner].concat(), self.schema)? {
                inner if is_in_list(inner) => inner,
                _ => return Ok(None),
            },
            // Making it a filter column would not help.
            _ => return Ok(None),
        };
        Ok(Some(Operand::Column(self.element(field, index, depth)?)))
    }

    fn entry(
        &self,
        field: i32,
        index: &Expr,
        depth: usize,
    ) -> Result<Option<Operand>, FilterError> {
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
        map.value.apply([Function::entry(&key, map.kind.has_number_keys())]);
        Ok(Some(Operand::Column(FilterColumn { shape: OperandShape::Scalar, ..map })))
    }

    pub fn column(&self, path: &[Ident]) -> Result<FilterColumn, FilterError> {
        let path = path.iter().map(|part| part.value.clone()).collect_vec();
        match &mut *self.lambda.borrow_mut() {
            Some(lambda) => self.of_parameter(lambda, &path),
            None => self.column_of(resolve_path(&path, self.schema)?),
        }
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
        Ok(FilterColumn { value: Tested::column(field), name, scalar, kind, shape })
    }
}

/// The names before the one subscript of `chain`, that subscript, and the names after it.
fn around_subscript<'e>(
    root: &Expr,
    chain: &'e [AccessExpr],
) -> Option<(Vec<String>, &'e Expr, Vec<String>)> {
    let (mut outer, mut index, mut inner) = (path_of(root)?, None, Vec::new());
    for access in chain {
        match (access, index) {
            (AccessExpr::Dot(name), None) => outer.extend(path_of(name)?),
            (AccessExpr::Dot(name), Some(_)) => inner.extend(path_of(name)?),
            (AccessExpr::Subscript(Subscript::Index { index: first }), None) => index = Some(first),
            (AccessExpr::Subscript(_), _) => return None,
        }
    }
    Some((outer, index?, inner))
}
