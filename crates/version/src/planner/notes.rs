//! What a planner writes into the registry, so that every version can be built again as it was.
//!
//! A takeover is *announced* before its version is published, and *confirmed* after. So one that was cut
//! short never counts, and one that has served counts for good, whatever becomes of the state.

use std::collections::HashSet;
use std::sync::Arc;

use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_lake::{Table, TableMetadata};

use crate::index::Index;
use crate::metadata::since::Since;
use crate::planner::tag_notes::TagSurvey;
use crate::rules::lineage::Lineage;
use crate::stored::consent::{Consent, Withheld};
use crate::stored::entry::VersionEntry;
use crate::stored::log::versions::Versions;
use crate::stored::notes::{Announcement, Notes, Takeover};
use crate::stored::registry::Registration;
use crate::stored::root::Root;

/// When a planner looks for the notes that are due.
#[derive(Clone, Copy)]
pub(super) enum Moment<'a> {
    /// Before a publication, with the version that is to become the current one, and the snapshots
    /// that [no planner has seen](unseen_heads).
    Publishing(Option<&'a Root>, &'a [i64]),
    /// At any other time, when no version waits for them.
    Tending,
}

/// The registration of `index` with all that must be noted now, if there is any.
pub(super) fn with_due_notes(
    index: &Index,
    log: &Versions,
    moment: Moment<'_>,
) -> Option<Registration> {
    let coming = if let Moment::Publishing(root, _) = moment { root } else { None };
    let tags = TagSurvey::new(index, log, coming);
    let (metadata, address) = (&index.table.metadata, index.address().to_owned());
    let mut noted = Registration::clone(&index.registration);
    tags.note(&mut noted.notes);
    if !noted.notes.planners.contains(&address) {
        noted.notes.planners.push(address.clone());
    }
    // A clone's writers say nothing of the original's.
    let is_contradicted = index.is_bound() && index.withheld() == Some(Withheld::OldEngine);
    if is_contradicted && noted.binding.commits != Consent::Suspended {
        noted.choose(Consent::Suspended, noted.binding.expects_a_stamp);
    }
    if noted.notes.confirm(index.state.current, index.state.generation) {
        correct(index, &mut noted.notes, log, None);
    }
    if !index.may_lag() {
        noted.notes.homes.insert(metadata.location().to_owned());
    }
    let is_behind = index.may_lag() || index.state.generation < noted.notes.least_generation;
    if let (Moment::Publishing(_, unseen), Some(current), false) =
        (moment, index.state.current, is_behind)
    {
        let named: HashSet<_> =
            noted.notes.takeovers.iter().flat_map(|it| it.snapshot_ids.clone()).collect();
        let unseen = unseen.iter().filter(|id| !named.contains(id));
        noted.notes.correct(metadata, unseen.map(|&id| (id, current.definition)));
    }
    if let Some(root) = coming.filter(|_| !is_behind) {
        announce(index, &mut noted.notes, log, root);
        correct(index, &mut noted.notes, log, root.snapshot_id());
        for definition in [index.definition()].into_iter().chain(index.pending()) {
            let mut followed = definition.clone();
            followed.note_columns(metadata);
            if followed != *definition {
                noted.note_columns(Arc::new(followed), &address);
            }
        }
    }
    (noted != *index.registration).then_some(noted)
}

/// The snapshots that `main` has gained on top of one that `log` knows. They get the definition that
/// serves, whatever their writers' clocks say and whichever sequence numbers a restore has given out again.
pub(super) fn unseen_heads(table: &TableMetadata, log: &Versions) -> Vec<i64> {
    let is_known = |id: i64| log.link(id).is_some() || log.entry(id).is_some();
    let lineage = Lineage { table, log };
    let main = lineage.line(table.current_snapshot_id());
    let mut unseen = main.take_while_inclusive(|&id| !is_known(id)).collect_vec();
    if !unseen.pop().is_some_and(is_known) {
        unseen.clear();
    }
    unseen.retain(|&id| table.snapshot_by_id(id).is_some());
    unseen
}

/// Announces the takeover that the `coming` version needs, if any, in place of one that was cut short.
fn announce(index: &Index, notes: &mut Notes, log: &Versions, coming: &Root) {
    let (metadata, definition) = (&index.table.metadata, coming.definition);
    let lacks = |notes: &Notes, id: i64, definition| {
        let snapshot = metadata.snapshot_by_id(id);
        snapshot.is_some_and(|it| notes.definition_at(metadata, it) != Some(definition))
    };
    // The registry may have lost that of the current version.
    if let Some(VersionEntry { snapshot_id: Some(id), definition, .. }) = index.state.current
        && Some(id) != coming.snapshot_id()
        && lacks(notes, id, definition)
    {
        notes.takeovers.push(takeover(notes, &index.table, definition, vec![id]));
    }
    let is_needed = notes.last_takeover().is_none_or(|last| last.definition != definition)
        || coming.snapshot_id().is_some_and(|id| lacks(notes, id, definition));
    notes.announced.take_if(|it| !is_needed || !it.is_of(definition, coming.snapshot_id()));
    if !is_needed || notes.announced.is_some() {
        return;
    }
    let lineage = Lineage { table: metadata, log };
    let main = lineage.line(metadata.current_snapshot_id());
    let on_top = main.take_while(|&id| Some(id) != coming.snapshot_id());
    let on_top = on_top.filter(|&id| log.entry(id).is_none() && lacks(notes, id, definition));
    let new =
        takeover(notes, &index.table, definition, on_top.chain(coming.snapshot_id()).collect());
    let (snapshot_id, generation) = (coming.snapshot_id(), index.state.generation + 1);
    // The first takes over from none, so there is nothing that it could wrongly end.
    match notes.takeovers.is_empty() {
        true => notes.takeovers.push(new),
        false => notes.announced = Some(Announcement { takeover: new, snapshot_id, generation }),
    }
}

/// The table may have gone back, and a definition that goes on serving must not reach back with it.
fn takeover(notes: &Notes, table: &Table, definition: ObjectId, ids: Vec<i64>) -> Takeover {
    let last = notes.last_takeover().filter(|last| last.definition == definition);
    let since = last.map_or_else(|| Since::of(&table.metadata), |last| last.since);
    Takeover { definition, snapshot_ids: ids, since }
}

/// A takeover in another history, which gave out the same sequence numbers, may claim any snapshot.
fn correct(index: &Index, notes: &mut Notes, log: &Versions, coming: Option<i64>) {
    let metadata = &index.table.metadata;
    let heads = [coming, index.state.current.and_then(|it| it.snapshot_id)];
    let others = metadata.snapshots().filter(|it| !heads.contains(&Some(it.snapshot_id())));
    let versions =
        others.filter_map(|it| log.entry(it.snapshot_id())).chain(log.left_behind(metadata));
    let served = versions.filter_map(|it| Some((it.snapshot_id?, index.known(it.definition)?.id)));
    notes.correct(metadata, served);
}
