//! A run's index of its segments' cells, in which a cell takes the role of a row.
//!
//! It has an *entry* for each cell: the cell's centroid, and the terms and labels that occur in it. A
//! vector search ranks the entries that may match, and then visits only the segments of the best.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use itertools::Itertools;
use lakepin_blocks::{Error, ObjectId, ObjectWriter, Reads, Result, all};
use lakepin_segment::filter::{FilterPart, Key, Predicate, Test};
use lakepin_segment::text::{Term, TextQuery};
use lakepin_segment::vector::{Found, Overview, OverviewBuilder, Request};
use lakepin_segment::{
    BuildError, Dictionary, DictionaryWriter, Numbering, RowBits, RowSet, Segment, varint,
};
use serde::{Deserialize, Serialize};

use crate::column::{MOST_BLOCKS, has_few_keys};

/// What every node knows of a run's cells.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct CellsOutline {
    /// The vector column.
    pub field: i32,
    pub dimensions: usize,
    /// By segment: whether its cells have entries.
    pub covers: Vec<bool>,
    /// Where the entries' blocks end in the body. They start where the run's lists end.
    pub end: u64,
}

/// A run's entries, as its owners mount them.
#[derive(Debug, Serialize, Deserialize)]
pub struct Cells {
    overview: Overview,
    /// By field: for each term, the set of entries.
    texts: Vec<(i32, Dictionary)>,
    labels: Vec<(i32, Labels)>,
}

/// The values of one filter column in the cells of those segments that have few.
#[derive(Debug, Serialize, Deserialize)]
struct Labels {
    /// A list column whose rows are the entries.
    values: FilterPart,
    /// The stored set of the entries of all other segments, which may hold any value.
    unlisted: Vec<u8>,
    /// The stored set of the entries that pass any negation: they may hold a null, or a list.
    nullable: Vec<u8>,
}

/// What a ranking of cells is for.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CellSearch {
    /// A matching row passes this.
    pub filter: Option<Predicate>,
    /// A matching row holds this.
    pub text: Option<TextQuery>,
    /// The vector to rank by.
    pub request: Request,
    /// How many cells are wanted.
    pub cells: usize,
}

impl Cells {
    /// The best cells that may hold a match. `indexes` names each of the run's segments that counts.
    pub(crate) fn rank(
        &self,
        reads: &Reads,
        body: ObjectId,
        search: &CellSearch,
        indexes: &[Option<u32>],
    ) -> Result<Found> {
        if self.overview.dimensions() != Some(search.request.query.values.len()) {
            return Err(Error::corrupt("a run's cells have another length than the query"));
        }
        let entries = RowSet::all(self.overview.len());
        let may_pass = |test: Test| self.may_pass(reads, body, test, &entries);
        let may_hold = |field, term: &Term| self.may_hold(reads, body, field, term);
        let filtered = search.filter.as_ref().map(|filter| filter.may_hold(&entries, &may_pass));
        let worded = search.text.as_ref().map(|text| text.may_match(&entries, &may_hold));
        let sets = all(filtered.into_iter().chain(worded))?;
        let may_match = RowSet::intersection(sets.iter().chain([&entries]));
        self.overview.rank(reads, body, &search.request, search.cells, &may_match, indexes)
    }

    fn may_pass(&self, reads: &Reads, body: ObjectId, test: Test, all: &RowSet) -> Result<RowSet> {
        let (Test::Within(field, keys) | Test::NullOrWithin(field, keys)) = test else {
            return Ok(all.clone());
        };
        let Some((_, labels)) = self.labels.iter().find(|(id, _)| *id == field) else {
            return Ok(all.clone());
        };
        let Some(listed) = labels.values.rows_with(reads, body, keys, MOST_BLOCKS)? else {
            return Ok(all.clone());
        };
        let with = |set: RowSet, name: &str, stored: &[u8]| {
            let more = reads.memo((body, field, name), || RowSet::decode(stored, all.len()))?;
            Ok(set.or(&more))
        };
        let holders = with(listed, "unlisted", &labels.unlisted)?;
        match test {
            Test::NullOrWithin(..) => with(holders, "nullable", &labels.nullable),
            _ => Ok(holders),
        }
    }

    fn may_hold(&self, reads: &Reads, body: ObjectId, field: i32, term: &Term) -> Result<RowSet> {
        let Some((_, terms)) = self.texts.iter().find(|(id, _)| *id == field) else {
            return Ok(RowSet::empty());
        };
        let entries = self.overview.len();
        let find = || {
            let (start, word) = match term {
                Term::Word(word) => (None, Some(word)),
                Term::Prefix { start, stem } => (Some(start.as_bytes()), stem.as_ref()),
            };
            if start.is_some_and(|start| terms.locate_start(start).nth(MOST_BLOCKS).is_some()) {
                return Ok(RowSet::all(entries));
            }
            let starting = start.map(|start| terms.starting_with(reads, body, start)).transpose();
            let whole = word.map(|word| terms.get(reads, body, word.as_bytes())).transpose()?;
            let mut bits = RowBits::new(entries);
            for stored in starting?.into_iter().flatten().map(|it| it.1).chain(whole.flatten()) {
                bits.insert_encoded(&stored)?;
            }
            Ok(bits.finish())
        };
        reads.memo((body, "entries", field, term), find).map(Arc::unwrap_or_clone)
    }
}

/// A value, with the cells that hold it.
type Label = (Key, Vec<u32>);

/// The terms and labels in each cell of one segment.
#[derive(Default)]
pub struct CellContents {
    terms: Vec<(i32, Vec<u8>, Vec<u32>)>,
    labels: Vec<(i32, Vec<Label>)>,
}

impl CellContents {
    /// Those of the cells of the vector column `field`. Takes two waves at most.
    pub fn of(reads: &Reads, segment: &Segment, field: i32) -> Result<Self> {
        let Some(part) = segment.vector(field) else { return Ok(Self::default()) };
        let cell_of = part.cell_finder(reads, segment.id())?;
        let cells_of = |rows: &mut dyn Iterator<Item = u32>| {
            let mut cells = rows.filter_map(&cell_of).dedup().collect_vec();
            cells.sort_unstable();
            cells.dedup();
            cells
        };
        let mut terms = Vec::new();
        let worded = segment.texts().for_each_term(reads, |field, term, rows| {
            terms.push((field, term, cells_of(&mut rows.iter())));
        });
        let few_keys = segment.filters().filter(|(_, column)| has_few_keys(column));
        let labels = all(few_keys.map(|(field, column)| {
            let mut values = Vec::new();
            column.for_each_key(reads, segment.id(), |key, rows| {
                values.push((key.into_owned(), cells_of(&mut rows.iter().copied())));
            })?;
            Ok((field, values))
        }));
        worded?;
        Ok(Self { terms, labels: labels? })
    }
}

/// Ascending entries by their order of arrival, each as its distance from the one before.
#[derive(Default)]
struct Arrivals {
    last: u32,
    gaps: Vec<u8>,
}

impl Arrivals {
    fn extend(&mut self, first_entry: u32, cells: impl IntoIterator<Item = u32>) {
        for entry in cells.into_iter().map(|cell| first_entry + cell) {
            varint::put(&mut self.gaps, (entry - self.last).into());
            self.last = entry;
        }
    }

    fn numbered(&self, numbering: &Numbering) -> Vec<u32> {
        let (mut gaps, mut arrival) = (&self.gaps[..], 0);
        let numbers = std::iter::from_fn(|| {
            arrival += varint::take(&mut gaps).ok()? as usize;
            Some(numbering.number_of[arrival])
        });
        numbers.sorted_unstable().collect()
    }
}

#[derive(Default)]
struct LabelsBuilder {
    values: BTreeMap<Key, Arrivals>,
    listed: Arrivals,
    /// The listed entries that hold one value in each row.
    single_valued: Arrivals,
}

/// Builds a run's entries. It takes every segment of the run, in the run's order.
pub struct CellsBuilder {
    field: i32,
    overview: OverviewBuilder,
    covers: Vec<bool>,
    entries: u32,
    texts: BTreeMap<i32, HashMap<Vec<u8>, Arrivals>>,
    labels: BTreeMap<i32, LabelsBuilder>,
}

impl CellsBuilder {
    /// A builder for the cells of the vector column `field`.
    pub fn new(field: i32) -> Self {
        let (overview, covers, texts, labels) = Default::default();
        Self { field, overview, covers, entries: 0, texts, labels }
    }

    /// Adds the next segment.
    pub fn push(
        &mut self,
        segment: &Segment,
        contents: CellContents,
    ) -> std::result::Result<(), BuildError> {
        let (part, first) = (segment.vector(self.field), self.entries);
        let is_covered = self.overview.push(part)?;
        self.covers.push(is_covered);
        let Some(cells) = part.filter(|_| is_covered).map(|part| part.cells() as u32) else {
            return Ok(());
        };
        self.entries += cells;
        for (field, term, cells) in contents.terms {
            self.texts.entry(field).or_default().entry(term).or_default().extend(first, cells);
        }
        for (field, values) in contents.labels {
            let labels = self.labels.entry(field).or_default();
            labels.listed.extend(first, 0..cells);
            if segment.filter(field).is_some_and(|it| !it.is_list() && !it.extent().has_nulls) {
                labels.single_valued.extend(first, 0..cells);
            }
            for (key, cells) in values {
                labels.values.entry(key).or_default().extend(first, cells);
            }
        }
        Ok(())
    }

    /// Writes the entries, unless no segment has a vector.
    pub(crate) fn finish(
        self,
        out: &mut ObjectWriter,
    ) -> std::result::Result<Option<(CellsOutline, Cells)>, BuildError> {
        let (overview, numbering) = self.overview.finish(out)?;
        let Some(dimensions) = overview.dimensions() else { return Ok(None) };
        let entries = RowSet::all(overview.len());
        let set_of = |arrivals: &Arrivals| RowSet::from_sorted(arrivals.numbered(&numbering));
        let (mut texts, mut labels) = (Vec::new(), Vec::new());
        for (field, terms) in self.texts {
            let mut dictionary = DictionaryWriter::default();
            for (term, arrivals) in terms.into_iter().sorted_unstable_by(|a, b| a.0.cmp(&b.0)) {
                dictionary.push(&term, &set_of(&arrivals).encode(), out);
            }
            texts.push((field, dictionary.finish(out)));
        }
        for (field, LabelsBuilder { values, listed, single_valued }) in self.labels {
            let numbered = values.iter().map(|(key, it)| (key, it.numbered(&numbering)));
            let numbered = numbered.filter(|(_, entries)| !entries.is_empty()).collect_vec();
            let postings = numbered.iter().map(|(key, entries)| (*key, &entries[..]));
            let values = FilterPart::of_postings(entries.len(), postings, out);
            let [unlisted, nullable] =
                [listed, single_valued].map(|known| entries.and_not(&set_of(&known)).encode());
            labels.push((field, Labels { values, unlisted, nullable }));
        }
        let (field, covers, end) = (self.field, self.covers, out.position());
        Ok(Some((
            CellsOutline { field, dimensions, covers, end },
            Cells { overview, texts, labels },
        )))
    }
}
