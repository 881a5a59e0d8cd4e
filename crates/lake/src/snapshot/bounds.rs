//! Column statistics, which show that a delete file cannot touch a data file.

use iceberg::metadata_columns::RESERVED_FIELD_ID_DELETE_FILE_PATH as FILE_PATH;
use iceberg::spec::{DataFile, Datum, PrimitiveLiteral, PrimitiveType};

/// The ranges of a file's integer and string columns, which is what keys are.
pub(super) struct Bounds(Box<[Column]>);

struct Column {
    field: i32,
    lower: Bound,
    upper: Bound,
    may_hold_null: bool,
}

#[derive(PartialEq, PartialOrd)]
enum Bound {
    Integer(i64),
    Text(Box<str>),
}

impl Bound {
    /// Times are left out, since a date may be promoted to a timestamp, which changes its unit.
    fn of(datum: &Datum) -> Option<Self> {
        match (datum.data_type(), datum.literal()) {
            (PrimitiveType::Int, PrimitiveLiteral::Int(int)) => Some(Self::Integer((*int).into())),
            (PrimitiveType::Long, PrimitiveLiteral::Long(long)) => Some(Self::Integer(*long)),
            (_, PrimitiveLiteral::String(text)) => Some(Self::Text(text.as_str().into())),
            _ => None,
        }
    }
}

impl Bounds {
    pub fn of(file: &DataFile) -> Self {
        let column = |(&field, lower)| {
            Some(Column {
                field,
                lower: Bound::of(lower)?,
                upper: Bound::of(file.upper_bounds().get(&field)?)?,
                may_hold_null: file.null_value_counts().get(&field) != Some(&0),
            })
        };
        Self(file.lower_bounds().iter().filter_map(column).collect())
    }

    /// The data file that a file of position deletes names, if its bounds leave only one.
    pub fn only_path(file: &DataFile) -> Option<String> {
        let lower = file.lower_bounds().get(&FILE_PATH)?;
        match lower.literal() {
            PrimitiveLiteral::String(path)
                if file.upper_bounds().get(&FILE_PATH) == Some(lower) =>
            {
                Some(path.clone())
            }
            _ => None,
        }
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        2 * size_of_val(&*self.0)
    }

    /// False only if no row of one file equals a row of the other in `field`. Null equals null.
    pub fn may_meet(&self, other: &Self, field: i32) -> bool {
        let (Some(a), Some(b)) = (self.column(field), other.column(field)) else { return true };
        (a.may_hold_null && b.may_hold_null) || (a.lower <= b.upper && b.lower <= a.upper)
    }

    /// False only if a file of position deletes does not name `location`.
    pub fn may_name(&self, location: &str) -> bool {
        match self.column(FILE_PATH) {
            Some(Column { lower: Bound::Text(lower), upper: Bound::Text(upper), .. }) => {
                **lower <= *location && *location <= **upper
            }
            _ => true,
        }
    }

    fn column(&self, field: i32) -> Option<&Column> {
        self.0.iter().find(|column| column.field == field)
    }
}
