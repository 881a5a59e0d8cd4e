//! Groups and measures the matching rows by joined columns.

use std::any::TypeId;
use std::sync::Arc;

use foldhash::HashMap;
use iceberg::spec::Type;
use itertools::Itertools;
use lakepin_blocks::{Cache, ObjectId, Weight, from_bytes};
use lakepin_segment::filter::bound::Condition;
use lakepin_segment::filter::{
    ByKey, Expression, Grouping, JoinedGrouping, KeyList, Lookup, NamedList, NumbersByKey, Totals,
    ValuesByKey, column_type,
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
        let measured = JoinedGrouping::numbers_in(grouping).into_iter();
        let measured = measured.filter_map(|it| Some((WideSchema::table_of(it.field())?, it)));
        for (at, expressions) in measured.into_group_map() {
            let table = &self.tables[at];
            let (list, _memory) = table.values_of::<NumbersByKey>(&expressions, dispatch).await?;
            let (first, held) = table.lookup(&list, dispatch).await?;
            let lookups = (0..).map(|place| Lookup { place, ..first.clone() });
            numbers.extend(expressions.into_iter().zip(lookups));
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
            let table = &self.tables[*at];
            let found = table.values_of::<ValuesByKey>(expressions, dispatch).await?;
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
    /// Offers the nodes a `list` that has numbers for each key, and looks up the first.
    async fn lookup(
        &self,
        list: &KeyList,
        asking: &Dispatch<'_>,
    ) -> Result<(Lookup, Arc<HeldList>)> {
        let publish = || asking.node.key_lists.publish(KeyList(list.0.clone()));
        let (name, held) = asking.node.compute(list.bytes() <= BRIEF_BYTES, publish).await?;
        let (fields, list) = (self.own_key[..].into(), NamedList::new(name, held.keys.clone()));
        Ok((Lookup { fields, list, place: 0 }, held))
    }

    /// What some `expressions` of the wider schema are for each key, as `V` gathers that.
    /// It is kept for as long as the table has these rows.
    async fn values_of<V: ByKey>(
        &self,
        expressions: &[&Expression],
        asking: &Dispatch<'_>,
    ) -> Result<(Arc<V::Whole>, Vec<Reservation>)> {
        let (node, mut source) = (asking.node, self.source.clone());
        let own = |it: &&Expression| Expression { field: own_id(it.field()), ..(*it).clone() };
        let expressions = expressions.iter().map(own).collect_vec();
        let rows = source.view.root.segments.iter().map(|it| it.live_rows_id()).collect_vec();
        let question = (&source.table.name, rows, source.is_empty, &self.key, &expressions);
        let key = (ObjectId::derived((TypeId::of::<V::Whole>(), question)), 0);
        let values = match node.cache.value(key).and_then(|it| it.downcast::<V::Whole>().ok()) {
            Some(kept) => kept,
            None => loop {
                match Box::pin(self.find_values::<V>(&source, &expressions, asking)).await {
                    Ok((values, _memory)) => {
                        let finish = || values.finish(expressions.len());
                        let values = Arc::new(node.compute(false, finish).await?);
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

    async fn find_values<V: ByKey>(
        &self,
        source: &Source,
        expressions: &[Expression],
        asking: &Dispatch<'_>,
    ) -> Result<(V, Vec<Reservation>)> {
        let (node, mut values) = (asking.node, V::default());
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
