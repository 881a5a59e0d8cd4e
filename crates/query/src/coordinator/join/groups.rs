//! Groups and measures the matching rows by joined columns.

use std::any::TypeId;
use std::sync::Arc;

use foldhash::HashMap;
use iceberg::spec::Type;
use itertools::Itertools;
use lakepin_blocks::{Cache, ObjectId, Weight, from_bytes};
use lakepin_segment::filter::bound::Condition;
use lakepin_segment::filter::{
    Expression, Grouping, JoinedGrouping, KeyList, Lookup, NamedList, Totals, ValuesByKey,
    column_type,
};

use super::{Joined, Joins};
use crate::admission::{Reservation, Use};
use crate::api::ErrorCode;
use crate::coordinator::aside::Aside;
use crate::coordinator::dispatch::Dispatch;
use crate::coordinator::plan::bad;
use crate::coordinator::source::Source;
use crate::coordinator::tallies::TallyCollector;
use crate::coordinator::wide_schema::{WideSchema, own_id};
use crate::failure::Result;
use crate::key_lists::HeldList;
use crate::limits::{AGGREGATE_GROUPS, GROUP_BY, JOINED_GROUPS};
use crate::protocol::{Counting, Matching, Tally};

/// The ranks of so many parts of a group's key fit in one number.
const MOST_PARTS: usize = GROUP_BY + 1;

/// A list of this size is brief to name.
const BRIEF_BYTES: usize = 1 << 20;

impl Joins {
    /// The totals of the `matching` rows by a `grouping` that has joined columns, with their memory.
    pub async fn totals(
        &self,
        tallies: TallyCollector<'_>,
        matching: Matching,
        grouping: &Grouping,
    ) -> Result<(Totals, Vec<Reservation>)> {
        let (dispatch, node) = (tallies.dispatch, tallies.dispatch.node);
        let (mut numbers, mut _lists) = (HashMap::default(), Vec::new());
        for of in JoinedGrouping::numbers_in(grouping) {
            let Some(at) = WideSchema::table_of(of.field()) else { continue };
            let table = &self.tables[at];
            let (list, _memory) =
                table.values_of(&[of], dispatch, ValuesByKey::into_numbers).await?;
            let (lookup, held) = table.lookup(&list, dispatch).await?;
            numbers.insert(of, lookup);
            _lists.push(held);
        }
        let mut joined = JoinedGrouping::new(grouping, WideSchema::table_of, &numbers);
        if joined.own.by.len() + joined.tables.len() > MOST_PARTS {
            let cause = format!(
                "with one for each joined table in place of that table's columns, also those in \
                 `aggregates`, it has more than {MOST_PARTS} expressions"
            );
            return Err(bad("group_by", cause).into());
        }
        // One table at a time, since its values take several times as much while they are found.
        let mut values = Vec::new();
        for (at, expressions) in &joined.tables {
            let (table, finish) =
                (&self.tables[*at], |it: ValuesByKey| it.finish(expressions.len()));
            let found = table.values_of(expressions, dispatch, finish).await?;
            let (lookup, held) = table.lookup(&found.0.classes, dispatch).await?;
            joined.own.lookups.push(lookup);
            values.push(found);
            _lists.push(held);
        }
        let (own, _own_memory) = totals_by_keys(tallies, matching, joined.own.clone()).await?;
        let values = values.iter().map(|it| &*it.0).collect_vec();
        let mut memory = node.admission.allowance(Use::Counts);
        let regroup = || {
            joined.totals(
                &own,
                &values,
                (AGGREGATE_GROUPS, &mut |bytes| memory.covers_growing(bytes)),
            )
        };
        let totals = node.compute(false, regroup).await?;
        Ok((totals, memory.finish()?))
    }
}

impl Joined {
    /// Offers the nodes a `list` that has a number for each key.
    async fn lookup(
        &self,
        list: &KeyList,
        asking: &Dispatch<'_>,
    ) -> Result<(Lookup, Arc<HeldList>)> {
        let publish = || asking.node.key_lists.publish(KeyList(list.0.clone()));
        let (name, held) = asking.node.compute(list.bytes() <= BRIEF_BYTES, publish).await?;
        let (fields, list) = (self.own_key[..].into(), NamedList::new(name, held.keys.clone()));
        Ok((Lookup { fields, list }, held))
    }

    /// What some `expressions` of the wider schema are for each key, in the form that `finish` gives.
    /// It is kept for as long as the table has these rows.
    async fn values_of<T: Weight>(
        &self,
        expressions: &[&Expression],
        asking: &Dispatch<'_>,
        finish: impl FnOnce(ValuesByKey) -> lakepin_blocks::Result<T>,
    ) -> Result<(Arc<T>, Vec<Reservation>)> {
        let (node, mut source) = (asking.node, self.source.clone());
        let own = |it: &&Expression| Expression { field: own_id(it.field()), ..(*it).clone() };
        let expressions = expressions.iter().map(own).collect_vec();
        let rows = source.view.root.segments.iter().map(|it| it.live_rows_id()).collect_vec();
        let question = (&source.table.name, rows, source.is_empty, &self.key, &expressions);
        let key = (ObjectId::derived((TypeId::of::<T>(), question)), 0);
        let values = match node.cache.value(key).and_then(|it| it.downcast::<T>().ok()) {
            Some(kept) => kept,
            None => loop {
                match Box::pin(self.find_values(&source, &expressions, asking)).await {
                    Ok((values, _memory)) => {
                        let values = Arc::new(node.compute(false, || finish(values)).await?);
                        node.cache.keep_value(key, values.clone(), values.weight());
                        break values;
                    }
                    Err(failure) => {
                        self.recover(&mut source, node, failure, asking.deadline).await?
                    }
                }
            },
        };
        let mut memory = node.admission.allowance(Use::Counts);
        memory.covers(values.weight());
        Ok((values, memory.finish()?))
    }

    async fn find_values(
        &self,
        source: &Source,
        expressions: &[Expression],
        asking: &Dispatch<'_>,
    ) -> Result<(ValuesByKey, Vec<Reservation>)> {
        let (node, mut values) = (asking.node, ValuesByKey::default());
        if source.is_empty {
            return Ok((values, Vec::new()));
        }
        let time = tokio::time::Instant::now()..asking.deadline;
        let aside = Aside::new(node, &source.view, time);
        let tallies = TallyCollector { dispatch: &aside.dispatch, directory: aside.directory() };
        // A key whose list is empty is in no group of the values, but is not one without a partner.
        let is_list = |it: &Expression| {
            matches!(column_type(source.view.schema(), it.field()), Some(Type::List(_)))
        };
        let keys_alone = expressions.iter().all(is_list).then_some(None);
        let mut memory = node.admission.allowance(Use::Counts);
        for (place, value) in (0..).zip(expressions.iter().map(Some).chain(keys_alone)) {
            let mut grouping = Grouping::default();
            grouping
                .by
                .extend(self.key.iter().copied().map(Expression::column).chain(value.cloned()));
            let matching = self.rows_where(Condition::Constant(true));
            let (groups, _memory) = totals_by_keys(tallies, matching, grouping).await?;
            let covers = |bytes| memory.covers_growing(bytes);
            node.compute(false, || values.add(&groups, (self.key.len(), place), covers)).await;
            if !memory.covers(0) {
                break;
            }
        }
        let memory = memory.finish()?;
        asking.absorb(aside.dispatch.finish().0);
        Ok((values, memory))
    }
}

/// The totals of a `grouping` that has a join's key or its classes, and so may have far more groups than an answer may.
async fn totals_by_keys(
    tallies: TallyCollector<'_>,
    matching: Matching,
    grouping: Grouping,
) -> Result<(Totals, Vec<Reservation>)> {
    let node = tallies.dispatch.node;
    let counting = Counting { grouping: Some(grouping), is_by_keys: true, ..Counting::default() };
    let (shares, mut memory) = Box::pin(tallies.shares(matching, counting)).await?;
    let add_up = || {
        let (mut sum, encoded_bytes) =
            (Totals::default(), shares.iter().map(|it| it.bytes()).sum::<usize>());
        for share in &shares {
            let more = from_bytes::<Tally>(&share.tally)?.totals;
            if sum.count() > JOINED_GROUPS
                || !memory.covers(encoded_bytes + 2 * (sum.bytes() + more.bytes()))
            {
                break;
            }
            sum += more;
        }
        Result::Ok(sum)
    };
    let sum = node.compute(false, add_up).await?;
    if sum.count() > JOINED_GROUPS {
        let cause = format!(
            "to count by joined columns, their table is grouped by its key and the matching rows by their \
             values, and either forms more than {JOINED_GROUPS} groups: narrow the filter, or join a smaller table"
        );
        return Err(ErrorCode::TooLarge.because(cause).into());
    }
    memory.keep_only(sum.bytes());
    Ok((sum, memory.finish()?))
}
