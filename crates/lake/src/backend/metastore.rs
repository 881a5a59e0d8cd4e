//! What Glue and the Hive metastore have in common: one level of databases, and tables of any kind,
//! whose parameters mark those of Iceberg.

use super::ListedTable;
use super::pointer::Swap;
use crate::{Error, Properties, Result, TableName};

/// Writers copy a table's properties into its entry, and remove only those that they remove themselves.
const OUR_PROPERTIES: &str = "lakepin.";
const KIND: &str = "table_type";
pub(super) const POINTER: &str = "metadata_location";
const PREVIOUS_POINTER: &str = "previous_metadata_location";

/// The database that holds the table.
pub(super) fn database(name: &TableName) -> Result<&str> {
    match &name.namespace[..] {
        [database] => Ok(database),
        _ => Err(Error::Config(format!("this catalog names a table database.table, not {name}"))),
    }
}

/// The metadata file of the table with these parameters, unless it is a view or of another format.
pub(super) fn pointer(parameters: &Properties) -> Option<String> {
    parameters.get(KIND).filter(|kind| kind.eq_ignore_ascii_case("iceberg"))?;
    parameters.get(POINTER).cloned()
}

/// The table in a listing, if it is one of Iceberg's.
pub(super) fn listed(database: &str, name: &str, parameters: &Properties) -> Option<ListedTable> {
    let name = TableName { namespace: vec![database.to_owned()], name: name.to_owned() };
    Some(ListedTable { name, location: Some(pointer(parameters)?) })
}

/// The parameters of a new table.
pub(super) fn first_parameters(metadata_file: &str) -> Properties {
    let parameters = [("EXTERNAL", "TRUE"), (KIND, "ICEBERG"), (POINTER, metadata_file)];
    parameters.into_iter().map(|(key, value)| (key.to_owned(), value.to_owned())).collect()
}

/// The parameters after `swap`, provided that these point at its old file.
pub(super) fn swapped(mut parameters: Properties, swap: &Swap) -> Option<Properties> {
    pointer(&parameters).filter(|found| *found == swap.old)?;
    parameters.retain(|key, _| !key.starts_with(OUR_PROPERTIES));
    parameters.insert(POINTER.to_owned(), swap.new.clone());
    parameters.insert(PREVIOUS_POINTER.to_owned(), swap.old.clone());
    Some(parameters)
}
