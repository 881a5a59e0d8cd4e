//! What release 0.5.0 searched the tags with. Nodes go by that until the upgrade, which writes it down.
//!
//! 1. A tag of `keep` has the definition that its seal names, and is refused if that is none of this
//!    index's. Once an engine has moved it, its seal no longer counts.
//! 2. A tag that an even earlier release has noted has the definition of its note.
//! 3. Any other tag is searched like its snapshot, unless that snapshot has had definitions that give one
//!    query different answers, or a note without a definition says that another index may have served it.

use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_lake::{Catalog, Snapshot, Table};

use crate::error::Result;
use crate::index::Index;
use crate::index::find::Standing;
use crate::metadata::seal::TagSeal;
use crate::metadata::since::Since;
use crate::metadata::tags::{KeptTag, kept, tagged_snapshot};
use crate::rules::properties;
use crate::stored::log::versions::Versions;
use crate::stored::notes::{DoneElsewhere, Notes};
use crate::stored::registry::Registration;
use crate::stored::tag_notes::TagNote;

/// Those rules, for an index that has not been upgraded.
pub(crate) struct EarlierRule<'a> {
    index: &'a Index,
    log: &'a Versions,
}

impl<'a> EarlierRule<'a> {
    pub fn new(index: &'a Index, log: &'a Versions) -> Self {
        Self { index, log }
    }

    /// Makes each name that is kept or being served hold by today's rule.
    pub fn write_down(&self, notes: &mut Notes) {
        let Self { index, log } = self;
        let is_ours = |it: &DoneElsewhere| {
            it.addresses.contains(index.address())
                || it.table.as_ref().is_some_and(|then| then.is_logged_by(&index.table))
        };
        for deed in std::mem::take(&mut notes.kept_elsewhere).into_iter().filter(is_ours) {
            let sealed = notes.tags_on(&deed.name, deed.snapshot_id).filter(|it| it.seal.is_some());
            if let Ok(&note) = sealed.unique_by(|it| it.definition).exactly_one().map_err(drop) {
                notes.keep(&deed.name, note);
            }
        }
        let releases = std::mem::take(&mut notes.released_elsewhere).into_iter();
        releases
            .filter(|it| index.is_bound() && is_ours(it))
            .for_each(|it| notes.release(&it.name));
        notes.retain_tags(|name, note| {
            // A clone may lack the tags of its original, which are plain only while there is one definition.
            let may_be_elsewhere = !index.is_bound()
                && tagged_snapshot(&index.table, name) != Some(note.snapshot_id)
                && note.gone_at_ms.is_none()
                && self.is_undisputed(name, note);
            note.holds_by_name = note.is_kept || may_be_elsewhere;
            note.definition.is_some()
        });
        for (name, note) in index.served_tags(log) {
            // A tag that is neither noted nor indexed may be from after a backup that was put back.
            let is_noted = notes.tags_on(&name, note.snapshot_id).next().is_some();
            if is_noted || log.entry(note.snapshot_id).is_some() || !note.gives_way {
                notes.give_name(&name, note);
            }
        }
    }

    /// Whether a tag that the table lacks would be served with this `note`.
    fn is_undisputed(&self, name: &str, note: &TagNote) -> bool {
        let Index { table, registration, .. } = self.index;
        let notes = registration.notes.tags_on(name, note.snapshot_id).copied().collect_vec();
        notes.iter().all(|it| it.definition == note.definition)
            && (!note.gives_way
                || registration.definitions.len() == 1
                || (table.metadata.snapshot_by_id(note.snapshot_id))
                    .is_some_and(|it| self.like_its_snapshot(it, &notes).is_some()))
    }

    /// What the table's tag `name` is searched with, unless it is refused.
    pub fn note(&self, name: &str) -> Option<TagNote> {
        let Index { table, registration, state, .. } = self.index;
        let id = tagged_snapshot(table, name)?;
        let seal = self.seal_of(name);
        if seal.is_some_and(|it| it != TagSeal::PLAIN) {
            return self.index.by_seal(name);
        }
        let notes = registration.notes.tags_on(name, id).copied();
        let notes = notes.filter(|it| it.seal.is_none_or(|it| it == TagSeal::PLAIN));
        let notes = notes.chain(self.restored_note(name, id)).collect_vec();
        let is_earlier =
            |it: &TagNote| it.seal.is_none() && !it.gives_way && it.gone_at_ms.is_none();
        if seal.is_some() || notes.iter().any(is_earlier) {
            // Only a restore brings back a tag that a planner has seen go.
            let may_be_back = seal.is_some() || !state.is_continued_by(table);
            let mut own = notes.iter().filter(|it| may_be_back || it.gone_at_ms.is_none());
            // Those releases gave all kept tags one seal, so it tells nothing where the notes disagree.
            match own.clone().min_by_key(|it| (it.seal != seal, !is_earlier(it))) {
                Some(note) if own.all(|it| it.definition == note.definition) => {
                    return note.definition.and(Some(*note));
                }
                None if seal.is_some() && self.may_be_of_another_index(id) => return None,
                _ => {}
            }
        }
        self.like_its_snapshot(table.metadata.snapshot_by_id(id)?, &notes)
    }

    /// The seal of the tag `name`, unless that was made for another snapshot.
    fn seal_of(&self, name: &str) -> Option<TagSeal> {
        let tag = self.index.table.refs.get(name)?;
        let mut notes = self.index.registration.notes.tags.get(name).into_iter().flatten();
        TagSeal::of(tag).filter(|&seal| {
            seal == TagSeal::PLAIN
                || !notes.any(|it| it.snapshot_id != tag.snapshot_id && it.seal == Some(seal))
        })
    }

    /// For a tag that has had these `notes`.
    fn like_its_snapshot(&self, snapshot: &Snapshot, notes: &[TagNote]) -> Option<TagNote> {
        let (index, metadata) = (self.index, &self.index.table.metadata);
        let present = index.present_note(self.log, snapshot.snapshot_id())?;
        let served = self.definitions_of(snapshot).into_iter().map(Some);
        let had = notes.iter().chain([&present]).map(|it| it.definition).chain(served);
        let had: Vec<_> = had.unique().map(|id| index.known(id?)).collect::<Option<_>>()?;
        let is_its = |it: &&TagNote| it.seal.is_none() && it.definition == present.definition;
        let note = notes.iter().rfind(is_its).copied();
        (had.iter().tuple_combinations().all(|(a, b)| a.answers_like(b, metadata, snapshot)))
            .then(|| note.unwrap_or(TagNote { gives_way: true, ..present }))
    }

    /// All the definitions that have served `snapshot`: its first, and those that took it over as the head.
    fn definitions_of(&self, snapshot: &Snapshot) -> Vec<ObjectId> {
        let Index { table, registration, state, .. } = self.index;
        let (notes, mut all) = (&registration.notes, vec![self.index.definition_at(snapshot).id]);
        let follows = |since: Since| since.followers(&table.metadata)(snapshot);
        let last = notes.unconfirmed(state.current, state.generation);
        if let Some((first, later)) = notes.takeovers.split_first()
            && !last.is_some_and(|it| follows(it.since))
        {
            let named = later.iter().filter(|it| it.snapshot_ids.contains(&snapshot.snapshot_id()));
            let is_corrected = named.clone().next().is_some_and(|it| it.since == Since::NEVER);
            let born = later.iter().rfind(|it| follows(it.since)).unwrap_or(first);
            all.extend(named.chain((!is_corrected).then_some(born)).map(|it| it.definition));
        }
        all
    }

    /// Whether a tag on this snapshot can be older than the index. Before format 6, a node does not read
    /// all the versions that give the tags their notes.
    fn may_be_of_another_index(&self, snapshot_id: i64) -> bool {
        self.index.state.earlier_format.is_none_or(|format| format >= 6)
            && self.index.latest().first_snapshot() == Some(snapshot_id)
    }

    /// What the table's record gives the tag `name`, if a restore has brought back one of formats 1 to 4.
    fn restored_note(&self, name: &str, id: i64) -> Option<TagNote> {
        let Index { table, state, registration, .. } = self.index;
        let record =
            (!state.is_continued_by(table)).then(|| properties::earlier_record(table))??;
        let notes = &Some(&record).filter(|it| it.id == registration.id)?.notes;
        let served = notes.definition_at(&table.metadata, table.metadata.snapshot_by_id(id)?);
        let implied = TagNote::new(id, served.unwrap_or(record.definitions.first()?.id));
        Some(notes.tags_on(name, id).next().copied().unwrap_or(implied))
    }
}

/// Makes each name kept that holds only since an earlier release has served it, so that its loss is reported and
/// `keep` brings it back. The upgrade to format 7 left those as they were, so the tag may have gone already.
pub(super) fn keep_given_names(notes: &mut Notes, table: &Table) {
    for (name, notes) in &mut notes.tags {
        if notes.iter().all(|it| !it.is_kept) {
            let tagged = tagged_snapshot(table, name);
            let recency = |it: &&mut TagNote| {
                (Some(it.snapshot_id) == tagged, it.gone_at_ms.unwrap_or(i64::MAX))
            };
            let last = notes.iter_mut().filter(|it| it.holds_by_name).max_by_key(recency);
            last.into_iter().for_each(|it| it.is_kept = true);
        }
    }
}

/// Notes without a definition, for the tags that `table` got while an `index` that has not been upgraded
/// did not serve it. Another index may have.
pub(crate) async fn doubts_on_return(
    catalog: &Catalog,
    table: &Table,
    index: &Registration,
) -> Result<Notes> {
    let mut doubts = Notes::default();
    if index.is_of_format_7
        || matches!(Index::find(catalog, table.clone()).await?,
            Standing::Owns(it) if it.registration.id == index.id)
    {
        return Ok(doubts);
    }
    for KeptTag { name, snapshot_id, .. } in kept(table) {
        if index.notes.tags_on(&name, snapshot_id).all(|it| it.gone_at_ms.is_some()) {
            let note = TagNote::new(snapshot_id, index.id);
            doubts.add_tag(&name, TagNote { definition: None, gives_way: true, ..note });
        }
    }
    Ok(doubts)
}
