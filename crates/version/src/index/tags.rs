//! What the users' tags are searched with.
//!
//! A table does not show when a tag was set, nor which indexes have served it. So nothing is inferred:
//!
//! 1. A tag whose [seal](TagSeal) names one of this index's definitions has that one, unless it was released
//!    and could not be removed.
//! 2. Any other has the definition that `keep` has noted for its name and its snapshot.
//! 3. Without such a note, it is refused.

use itertools::iproduct;

use crate::index::Index;
use crate::index::upgrading::tags::EarlierRule;
use crate::metadata::seal::TagSeal;
use crate::metadata::tags::{kept, tagged_snapshot};
use crate::stored::log::versions::Versions;
use crate::stored::tag_notes::TagNote;

impl Index {
    /// What the table's tag `name` is searched with, unless it is refused.
    pub(crate) fn served_tag(&self, log: &Versions, name: &str) -> Option<TagNote> {
        let id = tagged_snapshot(&self.table, name)?;
        if !self.registration.is_of_format_7 {
            return EarlierRule::new(self, log).note(name);
        }
        self.by_seal(name).or_else(|| self.registration.notes.by_name(name, id))
    }

    /// The same for all its tags, with their names.
    pub(crate) fn served_tags(&self, log: &Versions) -> Vec<(String, TagNote)> {
        let names = kept(&self.table).into_iter().map(|tag| tag.name);
        names.filter_map(|name| self.served_tag(log, &name).map(|note| (name, note))).collect()
    }

    /// The note that the seal of the tag `name` stands for, even if the registry has lost it.
    pub(crate) fn by_seal(&self, name: &str) -> Option<TagNote> {
        let Self { table, registration, .. } = self;
        let tag = table.refs.get(name)?;
        let (id, seal) = (tag.snapshot_id, TagSeal::of(tag).filter(|it| *it != TagSeal::PLAIN)?);
        let schemas = table.metadata.schemas_iter().map(|it| Some(it.schema_id())).chain([None]);
        let possible = iproduct!(schemas, &registration.definitions)
            .map(|(schema_id, it)| TagNote { schema_id, ..TagNote::new(id, it.id) }.sealed(name));
        let noted = registration.notes.tags_on(name, id).copied();
        noted.chain(possible).find(|note| note.seal == Some(seal)).filter(|note| !note.is_void)
    }

    /// What a snapshot is searched with now, unless it gets no version.
    pub(crate) fn present_note(&self, log: &Versions, snapshot_id: i64) -> Option<TagNote> {
        let metadata = &self.table.metadata;
        let snapshot = metadata.snapshot_by_id(snapshot_id)?;
        match log.entry(snapshot_id).filter(|it| self.known(it.definition).is_some()) {
            Some(version) => Some(TagNote {
                schema_id: version.later_schema(metadata),
                ..TagNote::new(snapshot_id, version.definition)
            }),
            None => self.latest().covers(metadata)(snapshot)
                .then(|| TagNote::new(snapshot_id, self.definition_at(snapshot).id)),
        }
    }
}
