//! The table properties and tags of formats 1 to 4. Format 1 kept its whole state in them.

use lakepin_blocks::ObjectId;
use lakepin_lake::{Table, TableMetadata};
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

use crate::folder;
use crate::old::{Definition, OldState, OldVersion};

const DEFINITION: &str = "lakepin.index";
const PENDING: &str = "lakepin.pending";

/// The state that `table` records, and its format.
pub(crate) fn recorded(table: &Table) -> Option<(u32, OldState)> {
    let definition: Value = property(table, DEFINITION)?;
    let location = named_folder(table)?;
    let is_own = |it: &Map<_, _>| it.get("location").is_some_and(|found| *found == *location);
    let bare = |key| property(table, key).filter(is_own);
    let paired = property(table, "lakepin.head").filter(|(_, head)| is_own(head));
    let (format, mut head) =
        paired.unwrap_or_else(|| (1, bare("lakepin.head").unwrap_or_default()));
    let generation = |head: &Map<_, _>| head.get("generation").and_then(Value::as_u64);
    let has_versions = generation(&head) > Some(0);
    // Format 1 kept the head of a table without snapshots apart.
    if let Some(empty) = bare("lakepin.empty").filter(|it| generation(it) > generation(&head)) {
        head.extend(empty.into_iter().filter(|(key, _)| key == "generation" || key == "current"));
    }
    head.insert("definition".into(), definition);
    head.insert("pending".into(), bare(PENDING).into());
    let mut state: OldState = serde_json::from_value(head.into()).ok()?;
    let served = state.current.map(|entry| entry.definition);
    if let Some(pending) = state.pending.take_if(|pending| Some(pending.id) == served) {
        state.definition = pending;
    }
    state.current.take_if(|entry| entry.definition != state.definition.id);
    let keys = table.metadata.properties().keys();
    let keys = keys.filter(|key| has_versions && key.starts_with("lakepin.version."));
    let entries = keys.filter_map(|key| property::<OldVersion>(table, key));
    state.recent = entries.filter_map(|entry| Some((entry.snapshot_id?, entry))).collect();
    Some((format, state))
}

/// The folder of the index that the properties of `table` name.
pub(crate) fn named_folder(table: &Table) -> Option<String> {
    let definition: Value = property(table, DEFINITION)?;
    Some(definition["location"].as_str()?.to_owned()).filter(|it| folder::is_for(it, table))
}

/// Whether the properties of `table` name this `index`, or else its guard.
pub(crate) fn names(table: &Table, index: ObjectId) -> bool {
    let is_its_guard =
        |tag: &String| tag.starts_with("lakepin-head-") && tag.ends_with(&index.to_string());
    match named_folder(table) {
        Some(named) => folder::id_of(&named) == Some(index),
        None => table.refs.keys().any(is_its_guard),
    }
}

/// Whether `index drop` has erased this `index` from `table`, but has not removed its files.
pub(crate) fn is_dropping(table: &Table, index: ObjectId) -> bool {
    let mut properties = table.metadata.properties().iter();
    properties
        .any(|(key, it)| key.starts_with("lakepin.dropping.") && folder::id_of(it) == Some(index))
}

/// Whether an engine has reset the properties. An alter may have marked the table since.
pub(crate) fn is_absent(table: &Table) -> bool {
    let mut keys = table.metadata.properties().keys();
    !keys.any(|key| key.starts_with("lakepin.") && !key.starts_with("lakepin.alter."))
}

/// The definitions in an earlier metadata file.
pub(crate) fn definitions_in(metadata: &TableMetadata) -> impl Iterator<Item = Definition> {
    let parsed = |key| serde_json::from_str(metadata.properties().get(key)?).ok();
    [DEFINITION, PENDING].into_iter().filter_map(parsed)
}

/// A long value lies in several properties. One that is damaged counts as none.
fn property<T: DeserializeOwned>(table: &Table, key: &str) -> Option<T> {
    let properties = table.metadata.properties();
    let value = properties.get(key)?;
    let Some(hash) = value.strip_prefix("parts:") else { return serde_json::from_str(value).ok() };
    let parts = (0..).map_while(|number| properties.get(&format!("lakepin.part.{hash}.{number}")));
    serde_json::from_str(&parts.map(String::as_str).collect::<String>()).ok()
}
