//! Lists rows by their groups, and finds where they lie in the table.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use foldhash::HashMap;
use itertools::Itertools;
use lakepin_blocks::{from_bytes, go_on};
use lakepin_segment::Address;
use lakepin_segment::filter::bound::Condition;
use lakepin_segment::filter::{Key, Predicate};
use serde::de::DeserializeOwned;

use crate::admission::{Reservation, Use};
use crate::api::{ErrorCode, QueryError};
use crate::coordinator::directory::DirectoryLookup;
use crate::coordinator::dispatch::Dispatch;
use crate::coordinator::fetched::Located;
use crate::coordinator::plan::ClipPlan;
use crate::coordinator::tallies::TallyCollector;
use crate::failure::Result;
use crate::limits::CLIP_ROWS;
use crate::protocol::clips::{
    BYTES_A_LISTED_ROW, ClipTask, Group, GroupSearch, ListedRow, ListedRows, RowsByFile,
    bytes_of_group,
};
use crate::protocol::{Counting, Matching, RowId, SegmentTask, Tally};

/// So many rows take about a millisecond to sort.
const LIGHT_ROWS: usize = 1 << 15;
/// A call names a group three times, and is held as it is, as a copy, and encoded with room to grow.
const NAME_COPIES: usize = 12;
const ADDRESSES_AT_ONCE: usize = 1 << 16;

/// Rows by group, each by ascending `order`.
pub type Listed = BTreeMap<Group, Vec<ListedRow>>;

/// A group, with ascending and disjoint ranges of `order`.
type Near<'a> = (&'a Group, Vec<RangeInclusive<i128>>);

/// Asks the segments about the groups of one query.
#[derive(Clone, Copy)]
pub struct GroupLister<'a> {
    pub dispatch: &'a Dispatch<'a>,
    pub directory: DirectoryLookup<'a>,
    pub clips: &'a ClipPlan,
}

/// The places of some rows in the table.
pub(super) struct Addresses(HashMap<RowId, Address>);

impl GroupLister<'_> {
    /// The `matching` rows, if they lie `near`. Absent if they are more than the `most`.
    pub(super) async fn list(
        self,
        mut matching: Matching,
        near: Option<Vec<Near<'_>>>,
        most: usize,
    ) -> Result<Option<(Listed, Reservation)>> {
        let (by, order) = (self.clips.by.clone(), Some(self.clips.order));
        let mut memory = self.dispatch.node.admission.allowance(Use::Clips);
        if let Some(near) = &near
            && memory.covers(NAME_COPIES * near.iter().map(|it| text_bytes(it.0)).sum::<usize>())
        {
            matching = self.in_groups(matching, near.iter().map(|it| it.0));
        }
        let _memory = memory.finish()?;
        let near =
            near.map(|near| near.into_iter().map(|(group, it)| (group.clone(), it)).collect());
        self.list_by(matching, GroupSearch { by, order, near, most }).await
    }

    /// The group of each of some `rows` that is in one, whatever its `order`.
    pub(super) async fn groups_of(self, rows: &[RowId]) -> Result<Vec<Group>> {
        let (by, most) = (self.clips.by.clone(), rows.len());
        let search = GroupSearch { by, order: None, near: None, most };
        let listed = self.list_by(among(rows.iter().copied().sorted().collect()), search).await?;
        let (listed, _memory) =
            listed.ok_or_else(|| ErrorCode::Internal.because("a row lies in several groups"))?;
        let of_rows =
            listed.iter().flat_map(|(group, rows)| rows.iter().map(move |it| (it.1, group)));
        let group_of: HashMap<_, _> = of_rows.collect();
        Ok(rows.iter().filter_map(|row| group_of.get(row).copied()).cloned().collect())
    }

    /// The number of the `matching` rows.
    pub(super) async fn count(self, matching: Matching) -> Result<u64> {
        let Self { dispatch, directory, .. } = self;
        let (shares, _memory) =
            TallyCollector { dispatch, directory }.shares(matching, Counting::default()).await?;
        shares.iter().map(|share| Ok(from_bytes::<Tally>(&share.tally)?.all.rows)).sum()
    }

    /// Those `matching` rows that may be in one of some `groups`.
    fn in_groups<'a>(
        self,
        matching: Matching,
        groups: impl Iterator<Item = &'a Group> + Clone,
    ) -> Matching {
        self.clips.by.iter().enumerate().fold(matching, |matching, (at, field)| {
            narrowed(matching, Predicate::one_of(*field, groups.clone().map(|it| &it[at])).0)
        })
    }

    pub(super) async fn addresses(self, rows: impl Iterator<Item = RowId>) -> Result<Addresses> {
        let (rows, mut addresses) =
            (rows.sorted_unstable().dedup().collect_vec(), HashMap::default());
        for rows in rows.chunks(ADDRESSES_AT_ONCE) {
            let replies = self.ask::<RowsByFile>(among(rows.to_vec()), ClipTask::Addresses).await?;
            for (file, rows) in replies.into_iter().flatten() {
                let address = |position| Address { file: Arc::clone(&file), position };
                addresses.extend(rows.into_iter().map(|(row, position)| (row, address(position))));
            }
        }
        if !rows.iter().all(|row| addresses.contains_key(row)) {
            return Err(ErrorCode::Internal.because("a clip's row has no address").into());
        }
        Ok(Addresses(addresses))
    }

    /// Each node's reply.
    pub(super) async fn ask<T: DeserializeOwned + Send>(
        self,
        matching: Matching,
        task: ClipTask,
    ) -> Result<Vec<T>> {
        let segments = self.directory.segments_matching(&matching).await?;
        let task = SegmentTask::Clips(task);
        let replies = self.dispatch.ask(fastrand::u64(..), &segments, matching, task).await?;
        Ok(replies.into_iter().map(|(_, reply)| reply).collect())
    }

    async fn list_by(
        self,
        matching: Matching,
        search: GroupSearch,
    ) -> Result<Option<(Listed, Reservation)>> {
        let (node, most) = (self.dispatch.node, search.most);
        let replies =
            self.ask::<Option<ListedRows>>(matching, ClipTask::List(search.into())).await?;
        let Some(replies) = replies.into_iter().collect::<Option<Vec<_>>>() else {
            return Ok(None);
        };
        let rows: usize = replies.iter().flatten().map(|(_, rows)| rows.len()).sum();
        if rows > most {
            return Ok(None);
        }
        let group_bytes: usize =
            replies.iter().flatten().map(|(group, _)| bytes_of_group(group)).sum();
        let memory = node.admission.reserve(Use::Clips, group_bytes + rows * BYTES_A_LISTED_ROW)?;
        let sort = || {
            let mut listed = Listed::new();
            for (group, rows) in replies.into_iter().flatten() {
                listed.entry(group).or_default().extend(rows);
            }
            listed.values_mut().for_each(|rows| rows.sort_unstable());
            listed
        };
        Ok(Some((node.compute(rows <= LIGHT_ROWS, sort).await, memory)))
    }
}

impl Addresses {
    /// What one takes in a table that has room to grow, beside its row in a list and in a sort.
    pub const BYTES_A_ROW: usize =
        2 * size_of::<(RowId, Address)>() + size_of::<RowId>() + size_of::<(u64, ListedRow)>();

    /// That of a row which was asked for.
    pub fn of(&self, row: RowId) -> &Address {
        &self.0[&row]
    }

    pub fn located(&self, row: RowId) -> Located {
        (self.of(row).clone(), row.segment)
    }

    /// Puts some `rows` in the table's order. Each is looked up once, since they may be millions.
    pub fn sort(&self, rows: &mut [ListedRow]) -> lakepin_blocks::Result<()> {
        let mut by_file = BTreeMap::<&str, Vec<_>>::new();
        for row in &*rows {
            let Address { file, position } = self.of(row.1);
            go_on(file.len())?;
            by_file.entry(file).or_default().push((*position, *row));
        }
        let mut places = rows.iter_mut();
        for mut of_file in by_file.into_values() {
            go_on(of_file.len())?;
            of_file.sort_unstable_by_key(|(position, _)| *position);
            of_file.into_iter().zip(&mut places).for_each(|((_, row), place)| *place = row);
        }
        Ok(())
    }
}

/// The length of a `group`'s texts.
pub(super) fn text_bytes(group: &Group) -> usize {
    group.iter().map(Key::text_len).sum()
}

/// Only these ascending `rows`.
pub(super) fn among(rows: Vec<RowId>) -> Matching {
    Matching { among: Some(rows), ..Matching::default() }
}

pub(super) fn narrowed(matching: Matching, condition: Condition) -> Matching {
    Matching { filter: Some(Predicate::both(matching.filter, condition)), ..matching }
}

pub(super) fn too_large(what: &str, remedy: &str) -> QueryError {
    ErrorCode::TooLarge.because(format!("clips: {what} more than {CLIP_ROWS} rows: {remedy}"))
}

#[cfg(test)]
mod tests {
    use lakepin_blocks::{Error, Patience};

    use super::*;

    #[test]
    fn h625_rows_are_sorted_as_in_the_table_but_only_while_somebody_waits() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut rows = (0..500).map(|number| (7, RowId { segment: 0, number })).collect_vec();
        let mut address =
            || Address { file: rng.u8(..20).to_string().into(), position: rng.u64(..) };
        let addresses = Addresses(rows.iter().map(|(_, row)| (*row, address())).collect());
        let expected = rows.iter().copied().sorted_by_key(|it| addresses.of(it.1)).collect_vec();
        let patience = Patience::default();
        assert_eq!(patience.watch(|| addresses.sort(&mut rows)), Ok(()));
        assert_eq!(rows, expected);
        patience.end();
        assert_eq!(patience.watch(|| addresses.sort(&mut rows)), Err(Error::Late));
    }
}
