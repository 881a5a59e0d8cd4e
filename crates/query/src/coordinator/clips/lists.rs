//! For each row of an example, the list of the groups that have the nearest rows.
//!
//! A list's *floor* is the score of its last group. A group that is in no list has no row nearer than that to the
//! list's own, so none of its clips scores below the mean of the rows' floors. That holds under every metric.

use std::cmp::Reverse;

use foldhash::{HashMap, HashSet};
use futures::future::OptionFuture;
use futures::{FutureExt, StreamExt, stream};
use itertools::Itertools;
use lakepin_nearest::SearchWork;
use lakepin_segment::VectorColumn;
use lakepin_segment::filter::Predicate;
use lakepin_segment::filter::bound::{Condition, Join};
use lakepin_segment::vector::Candidate;

use super::cost;
use crate::admission::{Reservation, Use};
use crate::coordinator::aim::Aim;
use crate::coordinator::any_example::searches_at_once;
use crate::coordinator::cells::CellSearcher;
use crate::failure::Result;
use crate::protocol::{Matching, RowId};

/// What a group takes among those of a round and those of all rounds, in tables that have room to grow.
const BYTES_A_GROUP: usize = 3 * size_of::<(u64, Sighting)>() + 2 * size_of::<u64>();

/// The lists of one example.
pub struct NearestGroups<'a> {
    cells: CellSearcher<'a>,
    column: VectorColumn,
    by: &'a [i32],
    /// The rows that may begin a clip, and those that may follow.
    firsts: Matching,
    others: Matching,
    lists: Vec<List<'a>>,
    /// The groups that were given, by their [`Candidate::id`].
    given: HashSet<u64>,
    memory: Vec<Reservation>,
}

/// That of some equal rows of the example.
struct List<'a> {
    values: &'a [f32],
    /// Whether it is for a first row that has to match more than the others.
    is_first: bool,
    /// Its rows' share of the example.
    weight: f64,
}

/// A group in the lists of one round.
struct Sighting {
    /// The sum of its leads over their ends.
    lead: usize,
    row: RowId,
}

/// What the lists hold at some depth.
pub struct ListedGroups {
    /// A row of each group that no earlier round has had, with the likeliest hits first.
    pub new: Vec<RowId>,
    /// The least score of a clip of any group that no round has had.
    pub floor: f64,
}

impl<'a> NearestGroups<'a> {
    /// Those of an `example`, whose clips must begin at one of the `firsts` if there are any, and go on in the `others`.
    pub fn new(
        cells: CellSearcher<'a>,
        (column, by): (VectorColumn, &'a [i32]),
        example: &'a [Vec<f32>],
        firsts: Option<Matching>,
        others: Matching,
    ) -> Self {
        let (mut lists, weight) = (Vec::<List>::new(), 1.0 / example.len() as f64);
        // Under dot a zero row scores 0 with any other, and so adds nothing to the floor.
        for (at, values) in example.iter().enumerate().filter(|it| column.metric.can_aim_at(it.1)) {
            let is_first = at == 0 && firsts.is_some();
            match lists.iter_mut().find(|it| !it.is_first && it.values == values) {
                Some(list) => list.weight += weight,
                None => lists.push(List { values, is_first, weight }),
            }
        }
        let (firsts, (given, memory)) = (firsts.unwrap_or_default(), Default::default());
        Self { cells, column, by, firsts, others, lists, given, memory }
    }

    /// Lists so many groups for each row, and takes what that [costs](cost) from the `budget`. It gives up
    /// if it would cost more, which it judges by one search at most.
    pub async fn round(&mut self, depth: usize, budget: &mut f64) -> Result<Option<ListedGroups>> {
        let is_dear = |work| self.lists.len() as f64 * cost::of_search(depth, &work) > *budget;
        if is_dear(SearchWork::default()) {
            return Ok(None);
        }
        let Self { cells, column, by, ref firsts, ref others, .. } = *self;
        let search = async |list: &List<'_>| {
            let aim = Aim::at_row(column, list.values.to_vec());
            let matching = if list.is_first { firsts } else { others }.clone();
            let (mut rows, work) = cells.candidates_and_work(&aim, matching, depth, by).await?;
            let floor = Candidate::keep_best(&mut rows, depth);
            Result::Ok((rows, list.weight * floor, work))
        };
        let mut searches = self.lists.iter().map(|list| search(list).boxed()).collect_vec();
        let trial = OptionFuture::from(searches.pop()).await.transpose()?;
        if trial.as_ref().is_some_and(|(.., work)| is_dear(*work)) {
            return Ok(None);
        }
        let searches = stream::iter(searches).buffered(searches_at_once(depth));
        let mut searches = stream::iter(trial.map(Ok)).chain(searches);
        let (mut sightings, mut floor) = (HashMap::<u64, Sighting>::default(), 0.0);
        while let Some((rows, part_of_floor, work)) = searches.next().await.transpose()? {
            *budget -= cost::of_search(depth, &work);
            let (known, rows) = (sightings.len(), rows.iter().unique_by(|it| it.id()).enumerate());
            for (rank, it) in rows.filter(|(_, it)| !self.given.contains(&it.id())) {
                let row = RowId { segment: it.cell.segment, number: it.row };
                let sighting = sightings.entry(it.id()).or_insert(Sighting { lead: 0, row });
                sighting.lead += depth.saturating_sub(rank);
            }
            let bytes = (sightings.len() - known) * BYTES_A_GROUP;
            self.memory.push(cells.dispatch.node.admission.reserve(Use::Clips, bytes)?);
            floor += part_of_floor;
            // A list that is short has every group with a clip.
            if floor == f64::INFINITY {
                break;
            }
        }
        self.given.extend(sightings.keys());
        let new = sightings.into_values().sorted_unstable_by_key(|it| (Reverse(it.lead), it.row));
        Ok(Some(ListedGroups { new: new.map(|it| it.row).collect(), floor }))
    }
}

/// The parts of a `filter` that test only the columns of `by`, and so hold for all rows of a clip.
pub fn of_whole_groups(Predicate(filter): &Predicate, by: &[i32]) -> Option<Predicate> {
    let mut parts = match filter {
        Condition::Joined(Join::All, parts) => parts.clone(),
        whole => vec![whole.clone()],
    };
    parts.retain_mut(|part| {
        let mut fields = Vec::new();
        part.visit_fields(&mut |field| fields.push(*field));
        !fields.is_empty() && fields.iter().all(|field| by.contains(field))
    });
    (!parts.is_empty()).then(|| Predicate(Condition::joined(Join::All, parts)))
}
