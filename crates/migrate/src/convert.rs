//! The migration itself, which does no I/O.

use std::collections::BTreeMap;

use itertools::Itertools;
use lakepin_lake::Table;
use serde_json::{Value, json};

use crate::gather::OldIndex;
use crate::history::OldHistory;
use crate::old::{Definition, OldState, OldWords};
use crate::{folder, record};

/// An index as format 5 stores it.
pub struct Migrated {
    /// What the registry says of it.
    pub registration: Value,
    /// Its versions, without those that hold work of formats 1 to 3.
    pub state: Value,
    /// The versions for a new chunk that is set aside, if other catalogs have some of their own.
    pub aside: Value,
    /// Whether another catalog was promised another definition. Only a user can say which is the clone.
    pub is_in_doubt: bool,
}

/// Migrates an `index`, with the definitions and versions that it has for `table` at `address`.
pub fn migrate(index: &OldIndex, table: &Table, address: &str) -> Migrated {
    let own = index.state.for_table(table, address);
    Migrated {
        registration: registration(index, &own, table, address),
        state: state(index, &own),
        aside: json!(index.aside.iter().filter(|entry| entry.is_trusted).collect_vec()),
        is_in_doubt: index.state.disputes(&own, table),
    }
}

/// What the properties of `table` alone say, if they are of an earlier format.
pub fn migrate_record(table: &Table) -> Option<Migrated> {
    let (format, state) = record::recorded(table)?;
    let index = OldIndex::new(folder::id_of(&state.definition.location)?, format, state);
    Some(migrate(&index, table, ""))
}

/// No address is bound for being the one that migrates, and no index gets the consent to commits.
fn registration(index: &OldIndex, own: &OldState, table: &Table, address: &str) -> Value {
    let history = OldHistory::new(index, own, table);
    let owner = own.owner.as_ref().map(|owner| &owner.table).or(index.presumed_owner.as_ref());
    let is_dropping = record::is_dropping(table, index.id);
    // Release 0.4.0 would go on to delete the files of such an index. Any other drop may be a clone's.
    let is_dropped = is_dropping
        && owner == Some(&table.name)
        && index.state.is_only_of(address)
        && own.seen.as_ref().is_some_and(|seen| seen.is_known_to(table));
    let life = match is_dropped {
        true => json!({"dropped": {"at_ms": table.metadata.last_updated_ms()}}),
        false => json!("live"),
    };
    // Without its name, it serves only the tables that still have its stamp.
    let is_given_up = is_dropping || (index.is_given_up && !record::names(table, index.id));
    let name = owner.filter(|_| is_dropped || !is_given_up);
    json!({
        "id": index.id,
        "location": index.folder,
        "revision": 1,
        "life": life,
        "created_in": owner.unwrap_or(&table.name),
        "binding": {
            "name": name,
            "earlier_names": owner.filter(|_| name.is_none()).as_slice(),
            "addresses": own.first_addresses(),
            "is_stamped": index.is_stamped,
        },
        "definitions": history.definitions().iter().map(definition).collect_vec(),
        "notes": {
            "tags": history.tags(),
            "takeovers": history.takeovers(),
            "homes": own.owner.as_ref().map(|owner| &owner.folder).as_slice(),
        },
    })
}

/// The `index create` that declared an index of format 1 may be repeated, although it now means other words.
fn definition(old: &Definition) -> Value {
    let mut new = json!(old);
    if old.columns.texts.iter().any(|it| matches!(it.analyzer.words, OldWords::Format1)) {
        new["has_unchosen_words"] = true.into();
    }
    new
}

fn state(index: &OldIndex, own: &OldState) -> Value {
    let current = own.current.filter(|entry| entry.is_trusted);
    let others = || index.state.other_lines(own);
    let displaced: BTreeMap<_, _> = others()
        .filter_map(|it| {
            Some((&it.owner.as_ref()?.catalog, it.current.filter(|it| it.is_trusted)?))
        })
        .collect();
    let bound = [own].into_iter().chain(others()).flat_map(|it| it.bound.values());
    let kept = bound.filter(|entry| entry.is_trusted).unique_by(|entry| entry.root);
    let mut recent = own.recent.clone();
    recent.retain(|_, entry| entry.is_trusted);
    json!({
        "current": current,
        "generation": own.generation,
        "replaced": own.replaced,
        "error": current.and(own.error.as_ref()),
        "planner": current.and(own.owner.as_ref()).map(|owner| &owner.catalog),
        "table_sequence_number": own.table_sequence_number,
        "seen": own.seen,
        "set_aside": own.set_aside,
        "displaced": displaced,
        "kept": kept.collect_vec(),
        "served": own.served,
        "readings": current.map_or(&[][..], |_| &own.readings),
        "spent": own.spent,
        "recent": recent,
        "links": own.links,
        "side_links": own.side_links,
        "reigns": own.reigns,
        "log": own.log,
        "condemned": own.condemned,
    })
}
