//! The table properties that name an index and record its state.
//!
//! The record follows the state file, and stands in for it where that is missing: in an index of
//! format 1, or after a loss.

use std::collections::{BTreeMap, HashMap};

use iceberg::TableUpdate;
use iceberg::spec::TableMetadata;
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_lake::{Properties, Table};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};

use crate::definition::{Retired, is_folder_of};
use crate::lineage::Link;
use crate::owner::Owner;
use crate::state_file::STATE_FORMAT;
use crate::tagged::Tagged;
use crate::{Definition, Entry, Error, IndexState, Result, parts};

pub(crate) const PREFIX: &str = "lakepin.";
pub(crate) const DEFINITION: &str = "lakepin.index";
/// Starts the name of a property that holds the folder of a dropped index, until that is removed.
pub(crate) const DROPPING_PREFIX: &str = "lakepin.dropping.";
/// Starts the name of a [mark](crate::handover). It stays for as long as the index.
pub(crate) const MARK_PREFIX: &str = "lakepin.address.";
/// Likewise for the mark of an [alter](crate::altering), which stays until the next.
pub(crate) const ALTER_PREFIX: &str = "lakepin.alter.";
const PENDING: &str = "lakepin.pending";
const HEAD: &str = "lakepin.head";
const ERROR: &str = "lakepin.error";
const VERSION_PREFIX: &str = "lakepin.version.";
/// Format 1 kept the head of a table without snapshots here.
const FORMAT_1_EMPTY: &str = "lakepin.empty";

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Head {
    location: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    owner: Option<Owner>,
    generation: u64,
    current: Option<Entry>,
    links: Vec<Link>,
    log: Vec<ObjectRef>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    retired: Vec<Retired>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    bound: BTreeMap<String, Entry>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    tagged: BTreeMap<String, Tagged>,
    /// Only format 1 recorded it.
    #[serde(skip_serializing)]
    condemned: Option<ObjectRef>,
}

/// A [`Head`] is stored as a pair with its format. Releases up to 0.2.0 wrote it bare, and cannot read
/// the pair. That stops an indexer of theirs, which would take the files of later versions for garbage.
fn head_in(table: &Table, key: &str) -> Result<Option<Head>> {
    if parts::whole(table, key).is_some_and(|json| json.starts_with('{')) {
        return property(table, key);
    }
    match property::<(u32, Head)>(table, key)? {
        Some((format, _)) if format > STATE_FORMAT => {
            let name = &table.name;
            Err(Error::Invalid(format!("the index of {name} has format {format}: upgrade lakepin")))
        }
        stored => Ok(stored.map(|(_, head)| head)),
    }
}

/// Whether `table` names an index, and only releases up to 0.3.0 have recorded it.
pub(crate) fn are_before_format_4(table: &Table) -> bool {
    let head = property::<(u32, IgnoredAny)>(table, HEAD);
    folder(table).is_some() && !matches!(head, Ok(Some((4.., _))))
}

/// The generation of the state that `table` records, or 0.
pub(crate) fn generation(table: &Table) -> u64 {
    head_in(table, HEAD).ok().flatten().map_or(0, |head| head.generation)
}

/// The state that `table` records, if it names an index.
pub(crate) fn recorded(table: &Table) -> Result<Option<IndexState>> {
    let definition = property::<Definition>(table, DEFINITION)?;
    let Some(definition) = definition.filter(|found| is_folder_of(table, &found.location)) else {
        return Ok(None);
    };
    let location = definition.location.clone();
    let own_head = |key| Ok::<_, Error>(head_in(table, key)?.filter(|it| it.location == location));
    let (head, of_empty) = (own_head(HEAD)?.unwrap_or_default(), own_head(FORMAT_1_EMPTY)?);
    let has_versions = head.generation > 0;
    let of_empty = of_empty.filter(|late| late.generation > head.generation);
    let (generation, current) =
        of_empty.map_or((head.generation, head.current), |late| (late.generation, late.current));
    let mut state = IndexState {
        pending: property::<Definition>(table, PENDING)?.filter(|it| it.location == location),
        generation,
        error: property(table, ERROR)?,
        owner: head.owner,
        links: head.links,
        log: head.log,
        retired: head.retired,
        bound: head.bound,
        tagged: head.tagged,
        condemned: head.condemned,
        ..IndexState::new(definition)
    };
    if let Some(current) = current.filter(|entry| state.is_defined(entry.definition)) {
        state.make_current(current, table, &[]);
    }
    state.error = state.error.take().filter(|error| state.is_defined(error.definition));
    let keys = table.metadata.properties().keys().filter(|_| has_versions);
    for key in keys.filter(|key| key.starts_with(VERSION_PREFIX)) {
        let entry = property::<Entry>(table, key)?;
        state.recent.extend(entry.and_then(|entry| Some((entry.snapshot_id?, entry))));
    }
    Ok(Some(state))
}

/// The definition with this `id`, if an `earlier` state of the table has it in one piece, as in format 1.
pub(crate) fn definition_in(earlier: &TableMetadata, id: ObjectId) -> Option<Definition> {
    let parsed = |key| serde_json::from_str::<Definition>(earlier.properties().get(key)?).ok();
    [DEFINITION, PENDING].into_iter().filter_map(parsed).find(|definition| definition.id == id)
}

/// Whether the record in `table` agrees with `state` in all that indexers could not work out again.
pub(crate) fn records_the_gist(table: &Table, state: &IndexState) -> bool {
    let gist = |state: &IndexState| {
        let current = state.current.map(|entry| (entry.snapshot_id, entry.definition));
        let pending = state.pending.as_ref().map(|pending| pending.id);
        let readings = state.kept_readings(table).into_iter().map(|(id, it)| (id, it.schema_id));
        let tags = (state.bound.clone(), state.tagged.clone(), Vec::from_iter(readings));
        (current, pending, state.owner.clone(), tags)
    };
    recorded(table).ok().flatten().is_some_and(|recorded| gist(&recorded) == gist(state))
}

/// The folder of the index that `table` names, even if the rest of its definition no longer parses.
pub(crate) fn folder(table: &Table) -> Option<String> {
    let definition: serde_json::Value = property(table, DEFINITION).ok()??;
    Some(definition.get("location")?.as_str()?.to_owned())
}

/// Whether `table` lacks the definition of any index, even of one that it has inherited.
pub(crate) fn name_no_index(table: &Table) -> bool {
    !table.metadata.properties().contains_key(DEFINITION)
}

/// Whether `table` has none of them, not even a reminder or the mark of an address. An alter may have
/// marked it since it lost them.
pub(crate) fn are_absent(table: &Table) -> bool {
    !table
        .metadata
        .properties()
        .keys()
        .any(|key| key.starts_with(PREFIX) && !key.starts_with(ALTER_PREFIX))
}

/// The properties that record `state`.
pub(crate) fn of(state: &IndexState) -> Properties {
    let head = Head {
        location: state.definition.location.clone(),
        owner: state.owner.clone(),
        generation: state.generation,
        current: state.current,
        links: state.links.clone(),
        log: state.log.clone(),
        retired: state.retired.clone(),
        bound: state.bound.clone(),
        tagged: state.tagged.clone(),
        condemned: None,
    };
    let versions = state.recent.iter().map(|(id, it)| (format!("{VERSION_PREFIX}{id}"), json(it)));
    let mut properties: Properties = versions.collect();
    properties.insert(DEFINITION.to_owned(), json(&state.definition));
    properties.insert(HEAD.to_owned(), json(&(STATE_FORMAT, head)));
    properties.extend(state.pending.iter().map(|pending| (PENDING.to_owned(), json(pending))));
    properties.extend(state.error.iter().map(|error| (ERROR.to_owned(), json(error))));
    properties
}

/// The updates that make `table` record `state`. There are none if only the generation differs.
///
/// A commit that no guard protects may land after a drop, so it names the index only if `table` has
/// ceased to. The tombstone keeps even that from bringing it back.
pub(crate) fn recording(table: &Table, state: &IndexState, is_guarded: bool) -> Vec<TableUpdate> {
    let updates = |generation| {
        let mut wanted = of(&IndexState { generation, ..state.clone() });
        if !is_guarded && folder(table).as_ref() == Some(&state.definition.location) {
            wanted.extend(parts::whole(table, DEFINITION).map(|it| (DEFINITION.into(), it.into())));
        }
        wanted.extend(marks(table));
        wanted.extend(state.address_marks().filter(|_| name_no_index(table)));
        replacing(table, wanted)
    };
    match head_in(table, HEAD) {
        Ok(Some(head)) if updates(head.generation).is_empty() => Vec::new(),
        _ => updates(state.generation),
    }
}

pub(crate) fn is_mark(key: &str) -> bool {
    key.starts_with(MARK_PREFIX) || key.starts_with(ALTER_PREFIX)
}

pub(crate) fn marks(table: &Table) -> Properties {
    let marks = table.metadata.properties().iter().filter(|(key, _)| is_mark(key));
    marks.map(|(key, value)| (key.clone(), value.clone())).collect()
}

/// The updates that make `wanted` all the properties of the index.
pub(crate) fn replacing(table: &Table, wanted: Properties) -> Vec<TableUpdate> {
    let (present, wanted) = (table.metadata.properties(), parts::split(wanted));
    let is_ours = |key: &&String| key.starts_with(PREFIX) && !key.starts_with(DROPPING_PREFIX);
    let unwanted = present.keys().filter(is_ours).filter(|key| !wanted.contains_key(*key));
    let removals: Vec<_> = unwanted.cloned().collect();
    let updates: HashMap<_, _> =
        wanted.into_iter().filter(|(key, value)| present.get(key) != Some(value)).collect();
    let set = (!updates.is_empty()).then_some(TableUpdate::SetProperties { updates });
    let removed = (!removals.is_empty()).then_some(TableUpdate::RemoveProperties { removals });
    set.into_iter().chain(removed).collect()
}

fn property<T: DeserializeOwned>(table: &Table, key: &str) -> Result<Option<T>> {
    let parsed = parts::whole(table, key).map(|json| serde_json::from_str(&json));
    parsed.transpose().map_err(|cause| {
        let remedy = "upgrade lakepin, or drop the index and create it again";
        Error::Invalid(format!("cannot read property {key} of {} ({cause}): {remedy}", table.name))
    })
}

pub(crate) fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("every key is a string or a number")
}
