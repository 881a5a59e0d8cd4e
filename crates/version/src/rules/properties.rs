//! The table properties that name an index, and record its registration and its versions.
//!
//! The record follows the registry and the state file, and stands in for what those have lost.

use std::collections::HashMap;

use iceberg::TableUpdate;
use lakepin_blocks::ObjectId;
use lakepin_lake::{Properties, Table};
use lakepin_migrate::migrate_record;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};
use crate::metadata::judged::Judged;
use crate::metadata::locations::{is_folder_of, is_same_place, parent_of};
use crate::metadata::parts;
use crate::metadata::seal::TagSeal;
use crate::metadata::tags::{guarded_index, tagged_snapshot};
use crate::stored::encoding::{STATE_FORMAT, WORK_FORMAT, json};
use crate::stored::entry::VersionEntry;
use crate::stored::log::{LogHead, RecordedLog};
use crate::stored::registry::Registration;
use crate::stored::state::IndexState;
use crate::stored::tag_notes::TagNote;

pub(crate) const PREFIX: &str = "lakepin.";
/// Holds a [`Stamp`].
pub(crate) const STAMP: &str = "lakepin.index";
const RECORD: &str = "lakepin.record";
const HEAD: &str = "lakepin.head";
const ERROR: &str = "lakepin.error";
/// Holds a command's [proof](crate::witness), until a command next records the index.
pub(crate) const PROOF: &str = "lakepin.proof";
/// Names the index of another registry whose stamp a planner has replaced, for equally long.
const DISPLACED: &str = "lakepin.displaced";
const VERSION_PREFIX: &str = "lakepin.version.";

/// Names an index by its folder, in every format.
#[derive(Serialize, Deserialize)]
struct Stamp {
    location: String,
}

/// What leads to every version.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct RecordedState {
    location: String,
    generation: u64,
    current: Option<VersionEntry>,
    /// The state on which the commit was planned that wrote this. Its permit has judged that and its past.
    judged: Option<Judged>,
    #[serde(flatten)]
    log: RecordedLog,
}

/// The folder of the index that the properties of `table` name, unless they were copied from a table
/// with another UUID.
pub(crate) fn folder(table: &Table) -> Option<String> {
    let Stamp { location } = property(table, STAMP).ok()??;
    is_folder_of(table, &location).then_some(location)
}

/// The index that `table` names. Its guard does so too, since tags outlast a reset of the properties.
pub(crate) fn stamp(table: &Table) -> Option<ObjectId> {
    let named = folder(table).and_then(|folder| folder.rsplit('/').next()?.parse().ok());
    named.or_else(|| guarded_index(table))
}

/// The copy that `table` has of the registration of the index that it names. A drop removes it, so none
/// tells of one.
pub(crate) fn record(table: &Table) -> Result<Option<Registration>> {
    if let Some(format) = format_of(table, RECORD).filter(|&format| format > WORK_FORMAT) {
        let name = &table.name;
        return Err(Error::Invalid(format!(
            "the index of {name} has format {format}: upgrade lakepin"
        )));
    }
    let is_its = |it: &Registration| {
        it.is_sound() && it.is_live() && folder(table).as_ref() == Some(&it.location)
    };
    Ok(with_format(table, RECORD).filter(is_its).map(without_folders))
}

/// The table's writers can change its record, so that accepts no folder.
fn without_folders(mut record: Registration) -> Registration {
    record.notes.folders = Some(record.notes.folders.unwrap_or_default().only_withdrawals());
    record
}

/// Likewise, if it was recorded in an earlier format.
pub(crate) fn earlier_record(table: &Table) -> Option<Registration> {
    let migrated = record(table).ok()?.is_none().then(|| migrate_record(table))??;
    serde_json::from_value(migrated.registration).ok()
}

/// The versions that `table` records for the index that it names.
pub(crate) fn versions(table: &Table) -> Option<IndexState> {
    versions_with(table, |_| true)
}

fn versions_with(table: &Table, counts: impl Fn(&VersionEntry) -> bool) -> Option<IndexState> {
    if format_of(table, HEAD) != Some(STATE_FORMAT) {
        return serde_json::from_value(migrate_record(table)?.state).ok();
    }
    let RecordedState { location, generation, current, log, .. } = with_format(table, HEAD)?;
    let keys = table.metadata.properties().keys().filter(|key| key.starts_with(VERSION_PREFIX));
    let entries = keys.filter_map(|key| property::<VersionEntry>(table, key).ok()?);
    (folder(table)? == location).then(|| IndexState {
        current,
        generation,
        error: property(table, ERROR).ok().flatten(),
        log: LogHead::from_record(log, entries.filter(counts)),
        ..IndexState::default()
    })
}

/// The versions that `table` records for this `index`. A late commit may have added those of a dropped one.
pub(crate) fn versions_of(table: &Table, index: &Registration) -> Option<IndexState> {
    let is_its =
        |entry: &VersionEntry| index.definitions.iter().any(|it| it.id == entry.definition);
    versions_with(table, is_its).filter(|_| stamp(table) == Some(index.id))
}

/// The state of `table` that was judged when an index was last recorded in it.
pub(crate) fn judged(table: &Table) -> Option<Judged> {
    with_format::<RecordedState>(table, HEAD)?.judged
}

/// What takes the place of a lost state of `index`, and has at `least` this generation.
pub(crate) fn stand_in(table: &Table, index: &Registration, least: u64) -> IndexState {
    let recorded = versions_of(table, index).filter(|it| it.generation >= least);
    recorded.unwrap_or_else(|| IndexState::lost(least))
}

/// Whether `table` names an index, and only releases up to 0.3.0 have recorded it.
pub(crate) fn are_before_format_4(table: &Table) -> bool {
    folder(table).is_some() && format_of(table, HEAD) < Some(4)
}

/// Whether an indexer has recorded a version in `table`.
pub(crate) fn have_a_version(table: &Table) -> bool {
    versions(table).is_some_and(|recorded| recorded.current.is_some())
}

/// Whether `table` records `index` and its current snapshot, so that only details are out of date.
pub(crate) fn record_the_gist(table: &Table, index: &Registration, state: &IndexState) -> bool {
    let gist = |state: &IndexState| state.current.map(|it| (it.snapshot_id, it.definition));
    record(table) == Ok(Some(abridged(index, table)))
        && versions(table).is_some_and(|recorded| gist(&recorded) == gist(state))
}

/// The updates with which a command makes `table` name and record `index`.
pub(crate) fn stamping(table: &Table, index: &Registration) -> Vec<TableUpdate> {
    let own = versions(table).filter(|_| folder(table).as_ref() == Some(&index.location));
    updates_to(table, index, &own.unwrap_or_default(), &Properties::new())
}

/// The updates that also record the versions in `state`. There are none if only the generation and the
/// judged state differ.
pub(crate) fn recording(
    table: &Table,
    index: &Registration,
    state: &IndexState,
) -> Vec<TableUpdate> {
    let present = |key| table.metadata.properties().get(key).cloned();
    let is_apart = |it: &String| !is_same_place(parent_of(it), parent_of(&index.location));
    let displaced = folder(table).filter(is_apart).and(stamp(table)).map(|id| id.to_string());
    let others = [(PROOF, present(PROOF)), (DISPLACED, displaced.or_else(|| present(DISPLACED)))];
    let others = others.into_iter().filter_map(|(key, value)| Some((key.to_owned(), value?)));
    updates_to(table, index, state, &others.collect())
}

/// Whether the planner of another index has taken the stamp of `table` from this one.
pub(crate) fn have_displaced(table: &Table, index: ObjectId) -> bool {
    table.metadata.properties().get(DISPLACED).is_some_and(|it| it.parse().ok() == Some(index))
        && stamp(table) != Some(index)
}

fn updates_to(
    table: &Table,
    index: &Registration,
    state: &IndexState,
    others: &Properties,
) -> Vec<TableUpdate> {
    let record = abridged(index, table);
    let updates = |generation, judged| {
        let mut wanted = of(&record, state, generation, judged);
        wanted.extend(others.clone());
        replacing(table, wanted)
    };
    match with_format::<RecordedState>(table, HEAD) {
        Some(head) if updates(head.generation, head.judged).is_empty() => Vec::new(),
        _ => updates(state.generation, Some(Judged::of(table))),
    }
}

/// `index` with just the notes that `table` could not do without, so that few of its tags cost a commit.
fn abridged(index: &Registration, table: &Table) -> Registration {
    let is_covered = index.latest().covers(&table.metadata);
    let is_implied = |note: &TagNote| {
        (index.definitions.len(), note.definition, note.schema_id)
            == (1, Some(index.latest().id), None)
            && note.seal != Some(TagSeal::PLAIN)
            && table.metadata.snapshot_by_id(note.snapshot_id).is_some_and(&is_covered)
    };
    let own_seal = |seal: Option<TagSeal>| seal.filter(|it| *it != TagSeal::PLAIN);
    let is_needed = |name: &str, note: &TagNote| {
        if tagged_snapshot(table, name) != Some(note.snapshot_id) {
            return note.is_kept && note.gone_at_ms.is_none() && !is_implied(note);
        }
        match own_seal(TagSeal::of(&table.refs[name])) {
            Some(seal) if note.seal == Some(seal) => !is_implied(note),
            seal => note.holds_by_name || (!index.is_of_format_7 && seal == own_seal(note.seal)),
        }
    };
    let mut record = without_folders(index.clone());
    record.notes.planners.clear();
    record.notes.databases.clear();
    record.notes.kept_elsewhere.clear();
    record.notes.released_elsewhere.clear();
    record.notes.announced = None;
    record.notes.retain_tags(|name, note| {
        let stays = is_needed(name, note);
        note.gone_at_ms = None;
        stays
    });
    // A `keep` comes with its note, and a release for as long as a tag could bring the name back.
    let is_told = |name: &String| match index.notes.kept_note(name) {
        Some(_) => record.notes.kept_note(name).is_some(),
        None => (index.notes.tags.get(name).into_iter().flatten())
            .any(|it| table.metadata.snapshot_by_id(it.snapshot_id).is_some()),
    };
    let mut decisions = index.notes.kept_decisions.clone();
    decisions.retain(|name, _| is_told(name));
    record.notes.kept_decisions = decisions;
    record
}

fn of(
    record: &Registration,
    state: &IndexState,
    generation: u64,
    judged: Option<Judged>,
) -> Properties {
    let head = RecordedState {
        location: record.location.clone(),
        generation,
        current: state.current,
        judged,
        log: state.log.to_record(),
    };
    let version =
        |it: VersionEntry| Some((format!("{VERSION_PREFIX}{}", it.snapshot_id?), json(&it)));
    let mut properties: Properties = state.log.recent().filter_map(version).collect();
    properties.insert(STAMP.to_owned(), json(&Stamp { location: record.location.clone() }));
    properties.insert(RECORD.to_owned(), json(&(record.format(), record)));
    properties.insert(HEAD.to_owned(), json(&(STATE_FORMAT, head)));
    properties.extend(state.error.iter().map(|error| (ERROR.to_owned(), json(error))));
    properties
}

/// The updates that make `wanted` all the properties of the index.
pub(crate) fn replacing(table: &Table, wanted: Properties) -> Vec<TableUpdate> {
    let (present, wanted) = (table.metadata.properties(), parts::split(wanted));
    let is_unwanted = |key: &&String| key.starts_with(PREFIX) && !wanted.contains_key(*key);
    let removals: Vec<_> = present.keys().filter(is_unwanted).cloned().collect();
    let updates: HashMap<_, _> =
        wanted.into_iter().filter(|(key, value)| present.get(key) != Some(value)).collect();
    let set = (!updates.is_empty()).then_some(TableUpdate::SetProperties { updates });
    let removed = (!removals.is_empty()).then_some(TableUpdate::RemoveProperties { removals });
    set.into_iter().chain(removed).collect()
}

/// The record and the head are each stored as a pair with their format.
fn format_of(table: &Table, key: &str) -> Option<u32> {
    property(table, key).ok()?.map(|(format, IgnoredAny)| format)
}

/// A copy that is damaged counts as none.
fn with_format<T: DeserializeOwned>(table: &Table, key: &str) -> Option<T> {
    property(table, key).ok()?.map(|(IgnoredAny, value)| value)
}

fn property<T: DeserializeOwned>(table: &Table, key: &str) -> serde_json::Result<Option<T>> {
    parts::whole(table, key).map(|json| serde_json::from_str(&json)).transpose()
}
