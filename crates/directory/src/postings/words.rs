//! A query's words, and what a search has left of their lists.

use lakepin_segment::text::{Phrase, Term, TextCondition, TextQuery};

use super::BandList;

/// A query by the indexes of its words.
pub(super) struct QueryWords<'a> {
    /// The scored ones come first, in their order.
    pub all: Vec<&'a str>,
    condition: TextCondition<Vec<usize>>,
}

impl<'a> QueryWords<'a> {
    pub fn of(query: &'a TextQuery) -> Option<Self> {
        let [column] = query.columns() else { return None };
        let mut all = column.terms.iter().map(whole_word).collect::<Option<_>>()?;
        let words = Self { condition: Self::bind(query.condition(), &mut all)?, all };
        let none = vec![WordRemainder { lists: &[], is_fixed: false }; words.all.len()];
        (!words.may_match(&none)).then_some(words)
    }

    /// Whether a row may match, given what is left of each word.
    pub fn may_match(&self, offers: &[WordRemainder]) -> bool {
        may_hold(&self.condition, offers)
    }

    fn bind(
        condition: &'a TextCondition,
        all: &mut Vec<&'a str>,
    ) -> Option<TextCondition<Vec<usize>>> {
        let mut each = |parts: &'a [TextCondition]| -> Option<Vec<_>> {
            parts.iter().map(|part| Self::bind(part, all)).collect()
        };
        let indexes = |phrases: &'a [Phrase], all: &mut Vec<&'a str>| -> Option<Vec<usize>> {
            let index = |term| {
                let word = whole_word(term)?;
                all.extend((!all.contains(&word)).then_some(word));
                all.iter().position(|known| *known == word)
            };
            phrases.first()?.terms.iter().map(index).collect()
        };
        Some(match condition {
            TextCondition::All(parts) => TextCondition::All(each(parts)?),
            TextCondition::Any(sides) => TextCondition::Any(each(sides)?),
            TextCondition::Has(phrases) => TextCondition::Has(indexes(phrases, all)?),
            TextCondition::Lacks(phrases) => TextCondition::Lacks(indexes(phrases, all)?),
        })
    }
}

fn whole_word(term: &Term) -> Option<&str> {
    if let Term::Word(word) = term { Some(word) } else { None }
}

/// What is left of one word in a band.
#[derive(Clone, Copy)]
pub(super) struct WordRemainder<'a> {
    pub lists: &'a [BandList],
    /// Whether the first of them holds all the rows that are being split.
    pub is_fixed: bool,
}

impl WordRemainder<'_> {
    pub fn drop_first(&mut self) {
        *self = Self { lists: &self.lists[1..], is_fixed: false };
    }
}

/// The word that is not fixed and has the shortest first list, and that list.
pub(super) fn shortest_free<'a>(offers: &[WordRemainder<'a>]) -> Option<(usize, &'a BandList)> {
    let free = offers.iter().enumerate().filter(|(_, offer)| !offer.is_fixed);
    let firsts = free.filter_map(|(word, offer)| Some((word, offer.lists.first()?)));
    firsts.min_by_key(|(_, list)| list.rows.len())
}

/// Whether a row may meet `condition`. The order of a phrase's words is left to the segments.
fn may_hold(condition: &TextCondition<Vec<usize>>, offers: &[WordRemainder]) -> bool {
    match condition {
        TextCondition::Has(words) => words.iter().all(|word| !offers[*word].lists.is_empty()),
        TextCondition::Lacks(words) => !matches!(words[..], [word] if offers[word].is_fixed),
        TextCondition::All(parts) => parts.iter().all(|part| may_hold(part, offers)),
        TextCondition::Any(sides) => sides.iter().any(|side| may_hold(side, offers)),
    }
}
