//! What a text column tells of a whole segment: its terms, and how well each can score.

use lakepin_blocks::{Reads, Result, all};

use super::part::TextReader;
use super::prefix::Prefix;
use super::{Phrase, Repeats, Term, TextCondition, TextQuery, Texts};
use crate::{RowSet, Set};

/// A row's length, and how often it holds a term.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Peak {
    /// The row's number of tokens.
    pub length: u32,
    /// How many of them are the term.
    pub count: u32,
}

/// One term of one segment, dead rows included.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TermOutline {
    /// How many rows hold it.
    pub rows: u32,
    /// Ascending in length and in count. For each row there is a peak that is no longer and has no
    /// lower count. Unlike a score, that stays true whatever the table's statistics become.
    pub peaks: Vec<Peak>,
}

/// One text column of one segment, dead rows included.
pub struct TextOutline {
    /// Its field id.
    pub field: i32,
    /// How many of its rows are not null, and their tokens.
    pub totals: [u64; 2],
    /// Its terms, in order.
    pub terms: Vec<(Vec<u8>, TermOutline)>,
}

/// All that one text column of one segment holds but positions, dead rows included.
pub struct ColumnWords {
    /// Its field id.
    pub field: i32,
    /// How many of its rows are not null, and their tokens.
    pub totals: [u64; 2],
    /// Each row's number of tokens, unless it is null.
    pub lengths: Vec<Option<u32>>,
    /// Each term in order, with its rows and its repeats.
    pub words: Box<dyn Iterator<Item = Result<Word>>>,
}

type Word = (Vec<u8>, RowSet, Repeats);

impl Texts<'_> {
    /// The words of each column. Takes one wave.
    pub fn words(self, reads: &Reads) -> Result<Vec<ColumnWords>> {
        all(self.parts.iter().map(|(field, part)| {
            let reader = TextReader { reads, object: part.object, part };
            let words = Prefix { reader, start: "", stem: None }.words();
            let lengths = reader.lengths()?;
            let lengths = (0..part.rows()).map(|row| lengths.of(row)).collect();
            Ok(ColumnWords {
                field: *field,
                totals: part.totals(),
                lengths,
                words: Box::new(words?),
            })
        }))
    }

    /// Visits each term of each column with its rows, dead ones included. Takes one wave.
    pub fn for_each_term(
        self,
        reads: &Reads,
        mut visit: impl FnMut(i32, Vec<u8>, &RowSet),
    ) -> Result<()> {
        let columns = all(self.parts.iter().map(|(field, part)| {
            let reader = TextReader { reads, object: part.object, part };
            Ok((*field, Prefix { reader, start: "", stem: None }.words()?))
        }))?;
        for (field, mut words) in columns {
            words.try_for_each(|word| word.map(|(term, rows, _)| visit(field, term, &rows)))?;
        }
        Ok(())
    }
}

impl TermOutline {
    /// Takes in the `new` peak of some row.
    pub fn add_peak(&mut self, new: Peak) {
        let covers =
            |one: Peak, other: Peak| one.length <= other.length && one.count >= other.count;
        if !self.peaks.iter().any(|peak| covers(*peak, new)) {
            self.peaks.retain(|peak| !covers(new, *peak));
            self.peaks.insert(self.peaks.partition_point(|peak| peak.length < new.length), new);
        }
    }
}

impl TextQuery {
    /// Those of the `groups` of rows in which a row may match, given those in which a row `may_hold`
    /// a term in a column.
    pub fn may_match<S: Set>(
        &self,
        groups: &S,
        may_hold: &dyn Fn(i32, &Term) -> Result<S>,
    ) -> Result<S> {
        self.condition().may_be_met(groups, may_hold)
    }
}

impl TextCondition {
    fn may_be_met<S: Set>(
        &self,
        groups: &S,
        may_hold: &dyn Fn(i32, &Term) -> Result<S>,
    ) -> Result<S> {
        let each = |parts: &[Self]| all(parts.iter().map(|it| it.may_be_met(groups, may_hold)));
        let with_all_terms = |Phrase { field, terms }: &Phrase| {
            Ok(S::in_all(all(terms.iter().map(|term| may_hold(*field, term)))?))
        };
        Ok(match self {
            Self::Has(phrases) => S::in_any(all(phrases.iter().map(with_all_terms))?),
            Self::Lacks(_) => groups.clone(),
            Self::All(parts) => S::in_all(each(parts)?),
            Self::Any(sides) => S::in_any(each(sides)?),
        })
    }
}
