//! A flag's value that names columns.

/// Names between commas. A comma within double quotes or brackets belongs to its name.
#[derive(Clone)]
pub struct ColumnList(Vec<String>);

impl From<&str> for ColumnList {
    fn from(list: &str) -> Self {
        let (mut is_quoted, mut open_brackets) = (false, 0);
        let names = list.split(|c| {
            is_quoted ^= c == '"';
            open_brackets += i32::from(!is_quoted && matches!(c, '(' | '['));
            open_brackets -= i32::from(!is_quoted && matches!(c, ')' | ']'));
            c == ',' && !is_quoted && open_brackets <= 0
        });
        Self(names.map(str::trim).filter(|name| !name.is_empty()).map(str::to_owned).collect())
    }
}

/// The names of every use of a flag, or `None` if it was not used.
pub fn names(uses: &Option<Vec<ColumnList>>) -> Option<Vec<String>> {
    Some(uses.as_ref()?.iter().flat_map(|list| list.0.clone()).collect())
}
