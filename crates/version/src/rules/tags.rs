//! Which of the tags that a name has been on a snapshot a table has.
//!
//! 1. A tag of `keep` says so by its [`Mark`].
//! 2. For an engine's tag it does not matter, as long as all those would be searched like a new one.
//! 3. Otherwise its [`Trail`] leads back to a file in which it was seen, or to the commit that set it.
//! 4. If the metadata log ends before either, it is the tag that was seen last, unless anything speaks
//!    for another. It is then in doubt.

use itertools::Itertools;

use crate::metadata::mark::Mark;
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
    /// The files in which the tag was missed, and whether that was in this table's catalog or a bound one.
    pub absences: Vec<(Milestone, bool)>,
    /// Its note in the table's record.
    pub recorded: Option<TagNote>,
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
        mark: Option<Mark>,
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
        let tag = match trail.before.is_empty() && !self.notes.is_empty() {
            true => self.beyond_the_log(oldest, &hints),
            false => Tag::New(self.fresh),
        };
        // No tag gets today's definition if it is older than that one's takeover.
        let is_todays =
            |it: &TagNote| self.fresh.is_some_and(|new| new.definition == it.definition);
        match hints.of_its_time {
            Some(then)
                if !is_todays(&then) && tag.note_to_be().is_some_and(|it| is_todays(&it)) =>
            {
                Tag::Traced(then.unmarked(Some(Sightings::at(oldest))))
            }
            _ => tag,
        }
    }

    /// The tag was set in the `oldest` file or earlier, so it is none that came after that.
    fn beyond_the_log(&self, oldest: Milestone, hints: &Hints) -> Tag {
        let earliest = self.seen().min_by_key(|(_, seen)| seen.first.updated_ms());
        let earlier = self.seen().filter(|(_, seen)| !oldest.may_lead_to(seen.first));
        let possible = earliest.into_iter().chain(earlier).collect_vec();
        let kept = self.notes.iter().filter(|it| it.mark.is_some());
        let all = possible.iter().map(|(note, _)| note).chain(kept);
        let is_certain = |(note, seen): &&(TagNote, Sightings)| {
            let may_be_ours = |&(file, is_ours): &(Milestone, bool)| {
                !oldest.may_lead_to(file) && (is_ours || !file.may_lead_to(seen.last))
            };
            !hints.absences.iter().any(may_be_ours)
                && (all.clone().all(|other| other.definition == note.definition)
                    || hints.recorded.is_some_and(|it| it.is_like(note)))
        };
        let last = possible.iter().max_by_key(|(_, seen)| seen.last.updated_ms());
        match (last.filter(is_certain), self.fresh) {
            (Some((note, _)), _) => Tag::Traced(*note),
            (None, Some(fresh)) if all.clone().all(|it| it.definition == fresh.definition) => {
                Tag::New(self.fresh)
            }
            (None, _) => Tag::InDoubt,
        }
    }

    fn with_mark(&self, mark: Option<Mark>) -> Option<TagNote> {
        self.notes.iter().copied().find(|it| it.mark.is_some() && it.mark == mark)
    }

    fn seen(&self) -> impl Iterator<Item = (TagNote, Sightings)> {
        self.notes.iter().filter_map(|note| Some((*note, note.seen?)))
    }
}
