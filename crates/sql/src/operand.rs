//! The sides of a comparison: columns, functions of them, and literals.

use std::ops::Range;

use iceberg::spec::{PrimitiveType, Type};
use lakepin_segment::filter::bound::{
    CalendarStep, Condition, Function, INFINITY, KeyRanges, excerpt, go_on,
};
use lakepin_segment::filter::{Expression, FilterError, Key};

use crate::literal::{ComparedType, Literal};
use crate::tested::Tested;

pub(crate) enum Operand {
    Column(FilterColumn),
    Literal(Literal),
}

/// A filter column, or a function of one.
pub(crate) struct FilterColumn {
    pub value: Tested,
    pub name: String,
    /// The type of the column, of its list's elements or of its map's values.
    pub scalar: PrimitiveType,
    /// That of the expression's values.
    pub kind: ComparedType,
    pub shape: OperandShape,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum OperandShape {
    Scalar,
    List,
    Map { key: ComparedType },
}

impl FilterColumn {
    /// What a facet counts by, and the type that shows its values.
    pub fn counted(self) -> Result<(Expression, Type), FilterError> {
        let shown = match self.kind {
            _ if matches!(self.shape, OperandShape::Map { .. }) => return Err(self.is_a_map()),
            ComparedType::Float => PrimitiveType::Float,
            ComparedType::Double => PrimitiveType::Double,
            ComparedType::Date => PrimitiveType::Date,
            ComparedType::Timestamp { nanos: false, zoned: false } => PrimitiveType::Timestamp,
            ComparedType::Timestamp { nanos: false, zoned: true } => PrimitiveType::Timestamptz,
            _ => self.scalar.clone(),
        };
        Ok((self.expression()?, shown.into()))
    }

    /// Its values, for something other than a test.
    pub fn expression(&self) -> Result<Expression, FilterError> {
        self.value.clone().into_expression().ok_or_else(|| {
            FilterError(format!(
                "`{}` can only be tested, since it is of a list's elements; compare it with a value",
                self.name
            ))
        })
    }

    pub fn is_a_map(&self) -> FilterError {
        FilterError(format!("`{0}` is a map; take one of its values, as in {0}['key']", self.name))
    }
}

/// What a comparison tests, once its type is settled.
pub(crate) enum Subject {
    Scalar(Tested),
    List(i32),
    Constant(Option<Key>),
}

impl Subject {
    pub fn within(&self, keys: KeyRanges) -> Condition {
        match self {
            Self::Scalar(value) => value.within(keys),
            Self::List(field) => Condition::within(*field, true, keys),
            Self::Constant(key) => {
                Condition::Constant(key.as_ref().is_some_and(|key| keys.at(key.as_ref()).0))
            }
        }
    }
}

/// For each literal that is not null, the subject's keys that equal it. An empty range still tells
/// the lesser keys from the greater.
pub(crate) type EqualRanges = Vec<Option<Range<Key>>>;

impl Operand {
    /// Its type. Null and quoted literals have none until they are compared.
    pub fn kind(&self) -> Option<ComparedType> {
        match self {
            Self::Column(column) => Some(column.kind),
            Self::Literal(literal) => literal.kind(),
        }
    }

    /// The value of `function` for it, which is of type `kind`. Quoted text counts as a string.
    pub fn applying(mut self, function: Function, kind: ComparedType) -> Self {
        match &mut self {
            Self::Column(column) => column.value.apply([function]),
            Self::Literal(Literal::Null) => {}
            Self::Literal(Literal::Typed(_, key)) => *key = function.apply(key.as_ref()),
            Self::Literal(Literal::Quoted(text)) => {
                let key = function.apply(Key::Bytes(text.as_bytes()));
                return Self::Literal(Literal::Typed(kind, key));
            }
        }
        self.with_kind(kind)
    }

    /// The value of `step` for this date or timestamp, which is of type `kind`.
    pub fn stepping(mut self, step: CalendarStep, kind: ComparedType) -> Self {
        if let Self::Literal(Literal::Typed(own, key)) = &mut self {
            *key = own.with_infinity(key.clone(), INFINITY);
        }
        let infinity = self.infinity();
        self.applying(Function::Time { step, infinity }, kind)
    }

    /// Where its infinity lies, if it is a date or a timestamp.
    pub fn infinity(&self) -> i128 {
        match self {
            Self::Column(column) if !column.value.is_computed_time() => {
                column.kind.infinity().unwrap_or(INFINITY)
            }
            _ => INFINITY,
        }
    }

    pub fn with_kind(mut self, new: ComparedType) -> Self {
        if let Self::Column(FilterColumn { kind, .. }) | Self::Literal(Literal::Typed(kind, _)) =
            &mut self
        {
            *kind = new;
        }
        self
    }

    pub fn is_quoted(&self) -> bool {
        matches!(self, Self::Literal(Literal::Quoted(_)))
    }

    /// Compares it with `literals`, all in the one type that can hold each of them.
    pub fn equal_ranges(
        &self,
        literals: &[Literal],
    ) -> Result<(Subject, EqualRanges), FilterError> {
        let mut kinds = self.kind().into_iter().chain(literals.iter().filter_map(Literal::kind));
        let first = kinds.next().unwrap_or(ComparedType::Text);
        let common = kinds.try_fold(first, |common, kind| {
            common.common_with(kind).ok_or_else(|| self.mismatch(first, &kind.to_string()))
        })?;
        let typed = |literal: &Literal| -> Result<_, FilterError> {
            go_on()?;
            let unreadable = |text| self.mismatch(common, &format!("'{}'", excerpt(text)));
            let value = literal.typed(common).map_err(unreadable)?;
            Ok(value.map(|(kind, key)| (kind, kind.with_infinity(key, self.infinity()))))
        };
        let (subject, kind) = match self {
            Self::Column(column) if column.shape == OperandShape::List => {
                (Subject::List(column.value.field()), column.kind)
            }
            Self::Column(column) => (Subject::Scalar(column.value.clone()), column.kind),
            Self::Literal(literal) => {
                let (kind, key) = typed(literal)?.unzip();
                (Subject::Constant(key), kind.unwrap_or(common))
            }
        };
        let equal = |literal| Ok(typed(literal)?.map(|value| kind.equal_range(common, value)));
        Ok((subject, literals.iter().map(equal).collect::<Result<_, FilterError>>()?))
    }

    fn mismatch(&self, kind: ComparedType, other: &str) -> FilterError {
        let subject = match self {
            Self::Column(column) => format!("`{}`, which is {}", column.name, column.kind),
            Self::Literal(_) => kind.to_string(),
        };
        let example = kind.example();
        let is_moment = matches!(kind, ComparedType::Date | ComparedType::Timestamp { .. });
        let relative = if is_moment { ", or now() - INTERVAL 1 DAY" } else { "" };
        FilterError(format!(
            "cannot compare {other} with {subject}; write a value such as {example}{relative}"
        ))
    }
}
