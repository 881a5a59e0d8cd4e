//! What one column of a projection holds, and where the schema has it.

use iceberg::spec::{
    ListType, Literal, NestedField, NestedFieldRef, PrimitiveType, StructType, Type,
};

use super::constant::child_default;

/// A field, or the shape of one.
#[derive(Debug)]
pub struct TargetField {
    /// The structs and lists around the field, each list with its element, and then the field.
    pub path: Vec<NestedFieldRef>,
    /// It holds a list's length, or 0 for a struct, and is null where the field is.
    pub is_shape: bool,
}

impl TargetField {
    /// A field's id stands for the field, and its negative for its shape. The negative of a scalar in a
    /// list stands for the list of those.
    pub fn find(columns: &StructType, id: i32) -> Option<Self> {
        let own = id.checked_abs()?;
        let mut target = Self { path: path_to(columns, own)?, is_shape: false };
        let is_element = target.field().id != own;
        match (&*target.field().field_type, id < 0) {
            (_, false) => return (!is_element).then_some(target),
            (Type::List(_), _) if is_element => return Some(target),
            (Type::Primitive(_), _) => return target.is_in_list().then_some(target),
            (Type::List(_) | Type::Struct(_), _) => target.is_shape = true,
            _ => return None,
        }
        (!target.is_in_list()).then_some(target)
    }

    pub fn id(&self) -> i32 {
        if self.is_shape { -self.field().id } else { self.field().id }
    }

    pub fn field(&self) -> &NestedField {
        &self.path[self.path.len() - 1]
    }

    pub fn is_in_list(&self) -> bool {
        self.path.iter().rev().skip(1).any(|field| matches!(*field.field_type, Type::List(_)))
    }

    /// Its dotted name, in which a list's element has no part.
    pub fn name(&self) -> String {
        let pairs = self.path.windows(2);
        let inner = pairs.filter(|pair| pair[0].field_type.is_struct()).map(|pair| &pair[1]);
        let names: Vec<&str> = self.path[..1].iter().chain(inner).map(|it| &*it.name).collect();
        names.join(".")
    }

    /// Its type in one value of the path's field at `depth`. A list around it makes it a list.
    pub fn type_from(&self, depth: usize) -> Type {
        match (&self.path[depth..], &*self.path[depth].field_type) {
            _ if self.is_shape => PrimitiveType::Int.into(),
            ([_], own) => own.clone(),
            (_, Type::List(list)) => {
                let (id, inner) = (list.element_field.id, self.type_from(depth + 1));
                Type::List(ListType::new(NestedField::list_element(id, inner, false).into()))
            }
            _ => self.type_from(depth + 1),
        }
    }

    /// Its value where a file lacks the path's field at `depth`.
    pub fn default_from(&self, depth: usize) -> Option<Literal> {
        self.value_in(self.path[depth].initial_default.as_ref()?, depth)
    }

    fn value_in(&self, value: &Literal, depth: usize) -> Option<Literal> {
        match (&self.path[depth..], value, &*self.path[depth].field_type) {
            ([_], Literal::List(items), _) if self.is_shape => {
                Some(Literal::int(items.len() as i32))
            }
            ([_], ..) => Some(if self.is_shape { Literal::int(0) } else { value.clone() }),
            ([_, child, ..], Literal::Struct(values), Type::Struct(parent)) => {
                let index = parent.fields().iter().position(|field| field.id == child.id)?;
                self.value_in(child_default(values, index, child)?, depth + 1)
            }
            (_, Literal::List(items), _) => {
                let inner = |item: &Option<Literal>| self.value_in(item.as_ref()?, depth + 1);
                Some(Literal::List(items.iter().map(inner).collect()))
            }
            _ => None,
        }
    }
}

/// That to a scalar element ends at its list.
fn path_to(parent: &StructType, id: i32) -> Option<Vec<NestedFieldRef>> {
    parent.fields().iter().find_map(|field| match &*field.field_type {
        _ if field.id == id => Some(vec![field.clone()]),
        Type::Struct(inner) => Some([vec![field.clone()], path_to(inner, id)?].concat()),
        Type::List(ListType { element_field: element, .. }) => {
            if element.id == id && element.field_type.is_primitive() {
                return Some(vec![field.clone()]);
            }
            let Type::Struct(inner) = &*element.field_type else { return None };
            Some([vec![field.clone(), element.clone()], path_to(inner, id)?].concat())
        }
        _ => None,
    })
}
