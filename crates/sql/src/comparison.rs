//! The six comparison operators.

use std::ops::Range;

use lakepin_segment::filter::Key;
use lakepin_segment::filter::bound::KeyRanges;
use sqlparser::ast::BinaryOperator;

#[derive(Clone, Copy)]
pub(crate) enum Comparison {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

impl Comparison {
    pub fn of(operator: &BinaryOperator) -> Option<Self> {
        Some(match operator {
            BinaryOperator::Eq => Self::Equal,
            BinaryOperator::NotEq => Self::NotEqual,
            BinaryOperator::Lt => Self::Less,
            BinaryOperator::LtEq => Self::LessOrEqual,
            BinaryOperator::Gt => Self::Greater,
            BinaryOperator::GtEq => Self::GreaterOrEqual,
            _ => return None,
        })
    }

    /// The same comparison with its sides swapped.
    pub fn flipped(self) -> Self {
        match self {
            Self::Less => Self::Greater,
            Self::LessOrEqual => Self::GreaterOrEqual,
            Self::Greater => Self::Less,
            Self::GreaterOrEqual => Self::LessOrEqual,
            Self::Equal | Self::NotEqual => self,
        }
    }

    /// The keys whose comparison with a literal gives `outcome`. The keys that are `equal` to the
    /// literal are absent if it is null.
    pub fn keys(self, equal: Option<Range<Key>>, outcome: bool) -> KeyRanges {
        let Some(Range { start, end }) = equal else { return KeyRanges::default() };
        let (range, inside) = match self {
            Self::Equal => ((start, Some(end)), true),
            Self::NotEqual => ((start, Some(end)), false),
            Self::GreaterOrEqual => ((start, None), true),
            Self::Less => ((start, None), false),
            Self::Greater => ((end, None), true),
            Self::LessOrEqual => ((end, None), false),
        };
        let keys = KeyRanges::new([range]);
        if inside == outcome { keys } else { keys.complement() }
    }
}
