//! Finds the version that answers a request for a snapshot.

use iceberg::spec::{MAIN_BRANCH, SnapshotReference};
use itertools::Itertools;
use lakepin_lake::{Table, TableMetadata};

use crate::error::Result;
use crate::index::Index;
use crate::index::as_of::head_at;
use crate::index::resolution::{Resolution, WantedSnapshot};
use crate::metadata::tags::{is_our_name, tagged_snapshot};
use crate::rules::lineage::Lineage;
use crate::stored::entry::VersionEntry;
use crate::stored::log::versions::Versions;
use crate::stored::state::IndexState;
use crate::stored::tag_notes::TagNote;

/// Resolves `wanted` against `index`. It reads the log only if the state itself does not settle it.
pub async fn resolve(index: &Index, wanted: &WantedSnapshot) -> Result<Resolution> {
    let Index { table, state, store, .. } = index;
    let wanted = match wanted {
        WantedSnapshot::AsOf(at_ms) => match head_at(index, *at_ms).await? {
            Ok(id) => &WantedSnapshot::Exact(id),
            Err(refusal) => return Ok(refusal),
        },
        WantedSnapshot::Protected(id) if table.metadata.snapshot_by_id(*id).is_some() => {
            return Ok(Resolution::Protected(index.protection(*id)));
        }
        WantedSnapshot::Held(id) if state.has_lately_served(*id) => {
            let entry = Versions::load(state, store).await?.entry(*id);
            return Ok(entry.map_or(Resolution::Expired, Resolution::Root));
        }
        WantedSnapshot::Protected(id) | WantedSnapshot::Held(id) => &WantedSnapshot::Exact(*id),
        wanted => wanted,
    };
    if let WantedSnapshot::AtLeast(id) | WantedSnapshot::Exact(id) = wanted
        && index.may_yet_show(*id)
    {
        return Ok(Resolution::Unknown);
    }
    let recent = Versions::recent(&state.log);
    if let WantedSnapshot::Ref(name) = wanted
        && tagged_snapshot(table, name).is_some_and(|id| recent.entry(id).is_none())
    {
        return Ok(answer(index, &Versions::load(state, store).await?, wanted));
    }
    match (answer(index, &recent, wanted), wanted) {
        // The log may have a version that suits a tag better than one that the state keeps for another.
        (Resolution::Root(found), _) if !state.log.kept().contains(&found) => {
            Ok(Resolution::Root(found))
        }
        (found @ Resolution::NotIndexedYet(_), WantedSnapshot::AtLeast(_)) => Ok(found),
        _ => Ok(answer(index, &Versions::load(state, store).await?, wanted)),
    }
}

impl Index {
    /// Whether the table and the state show that `main` has left snapshot `id`. It reads nothing.
    pub fn has_left(&self, id: i64) -> bool {
        let recent = Versions::recent(&self.state.log);
        // Peers name each new snapshot before it is read here, and all of `main` would be searched for it.
        let is_known = Lineage { table: &self.table.metadata, log: &recent }.link(id).is_some();
        is_known
            && !self.may_yet_show(id)
            && answer(self, &recent, &WantedSnapshot::AtLeast(id)).is_off_main()
    }

    /// The sequence number of a recent snapshot, also if that has expired. It reads nothing.
    pub fn sequence_number_of(&self, id: i64) -> Option<i64> {
        if let Some(snapshot) = self.table.metadata.snapshot_by_id(id) {
            return Some(snapshot.sequence_number());
        }
        let link = Versions::recent(&self.state.log).link(id).filter(|_| !self.has_older_table());
        link.map(|link| link.sequence_number)
    }

    /// Whether the table may lack snapshot `id` only because it is older than the state.
    fn may_yet_show(&self, id: i64) -> bool {
        self.has_older_table() && self.table.metadata.snapshot_by_id(id).is_none()
    }
}

fn answer(index: &Index, log: &Versions, wanted: &WantedSnapshot) -> Resolution {
    let Index { table, state, .. } = index;
    let lineage = Lineage { table: &table.metadata, log };
    match wanted {
        WantedSnapshot::AtLeast(id) => at_least(table, state, lineage, *id),
        WantedSnapshot::Exact(id) => exact(index, lineage, *id),
        WantedSnapshot::Line { from, to } => {
            let main = lineage.line(table.metadata.current_snapshot_id());
            let leads_there = main.skip_while(|id| id != to).any(|id| id == *from);
            state.current.filter(|_| leads_there).map_or(Resolution::Unknown, Resolution::Root)
        }
        WantedSnapshot::Descent { from, to } => descent(state, lineage, *from, *to),
        WantedSnapshot::Ref(name) => {
            match tagged_snapshot(table, name).filter(|_| !is_our_name(name)) {
                Some(id) => by_tag(index, lineage, id, index.served_tag(log, name)),
                None => by_ref(index, lineage, name),
            }
        }
        WantedSnapshot::AsOf(_) | WantedSnapshot::Protected(_) | WantedSnapshot::Held(_) => {
            unreachable!("it has become `Exact`")
        }
    }
}

/// For a name that is not one of the users' tags.
fn by_ref(index: &Index, lineage: Lineage<'_>, name: &str) -> Resolution {
    let table = &index.table;
    let implicit = table.metadata.current_snapshot_id().filter(|_| name == MAIN_BRANCH);
    let Some(id) = table.refs.get(name).map(|found| found.snapshot_id).or(implicit) else {
        let lost = index.lost_tags().into_iter().filter(|(owed, _)| *owed == name);
        let lost: Vec<_> = lost.map(|(_, id)| exact(index, lineage, id)).collect();
        return match lost.is_empty() {
            true => Resolution::Unknown,
            // An expiry that raced with `keep` takes the tag with its snapshot.
            _ if lost.contains(&Resolution::Expired) && !index.has_older_table() => {
                Resolution::Expired
            }
            false => Resolution::LostTag,
        };
    };
    exact(index, lineage, id)
}

fn by_tag(index: &Index, lineage: Lineage<'_>, id: i64, note: Option<TagNote>) -> Resolution {
    match (note, exact(index, lineage, id)) {
        (_, refusal @ (Resolution::Expired | Resolution::Unknown)) => refusal,
        (Some(note), _) => {
            let version = lineage.log.version_for(&note, lineage.table);
            version.map_or(Resolution::NotIndexedYet(id), Resolution::Root)
        }
        (None, Resolution::BeforeIndex) => Resolution::BeforeIndex,
        (None, _) => Resolution::UnknownDefinition,
    }
}

fn exact(index: &Index, lineage: Lineage<'_>, id: i64) -> Resolution {
    let Some(snapshot) = lineage.table.snapshot_by_id(id) else {
        let is_known = lineage.link(id).is_some()
            || lineage.log.entry(id).is_some()
            || lineage.table.snapshots().any(|child| child.parent_snapshot_id() == Some(id));
        return if is_known { Resolution::Expired } else { Resolution::Unknown };
    };
    let is_head = lineage.table.current_snapshot_id() == Some(id);
    match lineage.log.entry(id) {
        Some(entry) => Resolution::Root(entry),
        None if is_head || index.latest().covers(lineage.table)(snapshot) => {
            Resolution::NotIndexedYet(id)
        }
        None => Resolution::BeforeIndex,
    }
}

fn at_least(table: &Table, state: &IndexState, lineage: Lineage<'_>, id: i64) -> Resolution {
    let main = lineage.line(lineage.table.current_snapshot_id());
    let main = main.take_while_inclusive(|&ancestor| ancestor != id).collect_vec();
    if main.last() == Some(&id) {
        let is_new_enough =
            |entry: &VersionEntry| entry.snapshot_id.is_some_and(|s| main.contains(&s));
        return state
            .current
            .filter(is_new_enough)
            .map_or(Resolution::NotIndexedYet(id), Resolution::Root);
    }
    let Some(link) = lineage.link(id) else { return Resolution::Unknown };
    let was_on_main = lineage.log.link(id).is_some()
        || table.metadata.history().iter().any(|entry| entry.snapshot_id == id);
    let mut branches = table.refs.iter().filter(|(_, found)| found.is_branch());
    let snapshot = table.metadata.snapshot_by_id(id);
    let is_staged = snapshot.is_some_and(|it| it.summary().is_staged)
        && snapshot.and_then(|it| it.parent_snapshot_id()) == main.first().copied();
    let leads_to_it =
        |branch: &SnapshotReference| lineage.line(Some(branch.snapshot_id)).any(|it| it == id);
    if let Some(copy) = main.iter().find(|&&copy| is_picked_from(&table.metadata, copy, id)) {
        return Resolution::CherryPicked(*copy);
    }
    let branch = branches.find(|(_, branch)| leads_to_it(branch)).map(|(name, _)| name.clone());
    if !was_on_main && (is_staged || branch.is_some()) {
        return Resolution::Aside(branch);
    }
    let left_behind = if was_on_main { Resolution::Abandoned } else { Resolution::Stranded };
    // It is not on the known part of `main`. Could it be further back, beyond a gap?
    let Some(oldest) = lineage.gap_before(&main, &link) else { return left_behind };
    // A table of format 1 has no sequence numbers, so only the snapshot's own line can rule that out.
    let is_unordered = oldest.sequence_number == 0;
    match lineage.log.link(oldest.id) {
        Some(_) if is_unordered && lineage.is_untraced(id) => Resolution::Untraced,
        Some(_) => Resolution::Expired,
        None => Resolution::Untraced,
    }
}

fn descent(state: &IndexState, lineage: Lineage<'_>, from: i64, to: i64) -> Resolution {
    let line = lineage.line(Some(to)).take_while_inclusive(|&it| it != from).collect_vec();
    if line.last() == Some(&from) {
        return state.current.map_or(Resolution::Unknown, Resolution::Root);
    }
    let Some(link) = lineage.link(to).and(lineage.link(from)) else { return Resolution::Unknown };
    match lineage.gap_before(&line, &link) {
        None => Resolution::Stranded,
        Some(_) if lineage.is_untraced(to) || lineage.is_untraced(from) => Resolution::Untraced,
        Some(_) => Resolution::Expired,
    }
}

fn is_picked_from(table: &TableMetadata, copy: i64, source: i64) -> bool {
    table.snapshot_by_id(copy).is_some_and(|it| it.summary().picked_from == Some(source))
}
