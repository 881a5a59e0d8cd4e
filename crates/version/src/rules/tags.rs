//! Which of the tags that a name has been on a snapshot a table has.
//!
//! 1. A tag of `keep` says so by its [`TagMark`].
//! 2. For an engine's tag it does not matter, as long as its snapshot has had only one definition, and all
//!    those tags would be searched like a new one.
//! 3. Otherwise its [`Trail`] leads back to a file in which it was seen, or to the commit that set it. It
//!    came after a takeover only if both the files and the clocks say so.
//! 4. If the trail breaks off before either, it is in doubt, unless it reaches back before the first takeover.

use crate::metadata::mark::TagMark;
use crate::metadata::milestone::Milestone;
use crate::metadata::trail::Trail;
use crate::stored::tag_notes::{Sightings, TagNote};

/// What a tag of the table is searched with.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Tag {
    /// By rule 1 or 2.
    Noted(TagNote),
    /// By its trail, so a planner must keep it in sight.
    Traced(TagNote),
    /// It has no note yet, and would get this one, unless its snapshot gets no version.
    New(Option<TagNote>),
    /// It may be any of several tags with different definitions.
    InDoubt,
}

/// The tags that one name has been on one snapshot.
pub(crate) struct Candidates {
    /// In the order in which they were noted.
    pub notes: Vec<TagNote>,
    /// What a new tag would get.
    pub fresh: Option<TagNote>,
}

/// What else is known of a tag whose trail leads to no sighting.
pub(crate) struct Hints {
    /// What a new tag got when its trail began, if there have been takeovers since.
    pub of_its_time: Option<TagNote>,
    /// Whether its snapshot had had no other definition by then.
    pub is_from_the_first: bool,
    /// Whether it is dated before a takeover that it follows by the files, as in a clone of an idle table.
    pub is_dated_earlier: bool,
}

impl Tag {
    pub fn note(self) -> Option<TagNote> {
        match self {
            Self::Noted(note) | Self::Traced(note) => Some(note),
            Self::New(_) | Self::InDoubt => None,
        }
    }

    /// Its note once a planner has looked.
    pub fn note_to_be(self) -> Option<TagNote> {
        if let Self::New(fresh) = self { fresh } else { self.note() }
    }
}

impl Candidates {
    /// Rules 1 and 2, which need no trail. Nor do notes that no planner has yet looked for.
    pub fn at_a_glance(
        &self,
        mark: Option<TagMark>,
        is_fresh: impl Fn(&TagNote) -> bool,
    ) -> Option<Tag> {
        if let Some(note) = self.with_mark(mark) {
            return Some(Tag::Noted(note));
        }
        let unmarked = self.notes.iter().copied().rfind(|it| it.mark.is_none());
        if self.notes.iter().all(is_fresh) {
            return Some(unmarked.map_or(Tag::New(self.fresh), Tag::Noted));
        }
        unmarked.filter(|_| self.seen().next().is_none()).map(Tag::Traced)
    }

    /// The tag that was seen in `file`.
    pub fn seen_in(&self, file: Milestone) -> Option<TagNote> {
        self.seen().filter(|(_, seen)| seen.include(file)).last().map(|(note, _)| note)
    }

    /// The tag that `trail` leads back to. An engine may have given a kept one another age.
    fn recognise(&self, trail: &Trail) -> Option<TagNote> {
        trail.files.iter().find_map(|&(file, mark)| {
            let kept = self.with_mark(mark).map(|it| it.unmarked(Some(Sightings::at(file))));
            kept.or_else(|| self.seen_in(file))
        })
    }

    /// Rules 3 and 4.
    pub fn trace(&self, trail: &Trail, hints: impl FnOnce() -> Hints) -> Tag {
        let unseen = self.notes.iter().rfind(|it| it.mark.is_none() && it.seen.is_none());
        if let Some(note) = self.recognise(trail).or(unseen.copied()) {
            return Tag::Traced(note);
        }
        let (hints, oldest) = (hints(), trail.oldest());
        if hints.is_dated_earlier {
            return Tag::InDoubt;
        }
        let then = hints.of_its_time.map(|it| it.unmarked(Some(Sightings::at(oldest))));
        let born_then = then.map_or(Tag::New(self.fresh), Tag::Traced);
        if !trail.before.is_empty() {
            return born_then;
        }
        let definition = born_then.note_to_be().and_then(|it| it.definition);
        let is_all_one = then.is_some() || self.notes.iter().all(|it| it.definition == definition);
        let alike = self.seen().filter(|(note, _)| note.definition == definition);
        match hints.is_from_the_first && is_all_one {
            true => alike.last().map_or(born_then, |(note, _)| Tag::Traced(note)),
            false => Tag::InDoubt,
        }
    }

    fn with_mark(&self, mark: Option<TagMark>) -> Option<TagNote> {
        self.notes.iter().copied().find(|it| it.mark.is_some() && it.mark == mark)
    }

    fn seen(&self) -> impl Iterator<Item = (TagNote, Sightings)> {
        self.notes.iter().filter_map(|note| Some((*note, note.seen?)))
    }
}
