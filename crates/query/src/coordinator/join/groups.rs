//! Groups and measures the matching rows by joined columns.

use std::sync::Arc;

use foldhash::HashMap;
use futures::future::try_join_all;
use iceberg::spec::Type;
use itertools::Itertools;
use lakepin_blocks::{Cache, ObjectId, from_bytes};
use lakepin_segment::filter::bound::Condition;
use lakepin_segment::filter::{
    Expression, Grouping, JoinedGrouping, JoinedValues, Totals, column_type,
};

use super::{Joined, Joins};
use crate::admission::{Allowance, Reservation, Use};
use crate::api::ErrorCode;
use crate::coordinator::aside::Aside;
use crate::coordinator::dispatch::Dispatch;
use crate::coordinator::plan::bad;
use crate::coordinator::source::Source;
use crate::coordinator::tallies::TallyCollector;
use crate::coordinator::wide_schema::{WideSchema, own_id};
use crate::failure::Result;
use crate::limits::{AGGREGATE_GROUPS, GROUP_BY, JOINED_GROUPS};
use crate::protocol::{Counting, Matching, Tally};

/// The ranks of so many parts of a group's key fit in one number.
const MOST_PARTS: usize = GROUP_BY + 1;

impl Joins {
    /// The totals of the `matching` rows by a `grouping` that has joined columns, with their memory.
    pub async fn totals(
        &self,
        tallies: TallyCollector<'_>,
        matching: Matching,
        grouping: &Grouping,
    ) -> Result<(Totals, Vec<Reservation>)> {
        let table_of = |field| WideSchema::table_of(field).map(|place| &self.tables[place]);
        let joined = JoinedGrouping::new(grouping, |field| Some(&table_of(field)?.own_key[..]));
        if joined.own.by.len() > MOST_PARTS {
            let cause = format!(
                "with the columns of `on` in place of the joined ones, it has more than {MOST_PARTS} expressions"
            );
            return Err(bad("group_by", cause).into());
        }
        let dispatch = tallies.dispatch;
        let wanted =
            joined.joined().filter_map(|it| Some((it, table_of(it.field())?))).collect_vec();
        let values = wanted
            .iter()
            .map(|(expression, table)| table.values_of(expression, dispatch))
            .collect_vec();
        let ((own, _own_memory), values) = tokio::try_join!(
            totals_by_keys(tallies, matching, joined.own.clone()),
            try_join_all(values)
        )?;
        let values: HashMap<_, _> =
            wanted.iter().map(|it| it.0).zip(values.iter().map(|it| &*it.0)).collect();
        let mut memory = dispatch.node.admission.allowance(Use::Counts);
        let regroup = || {
            joined.totals(
                &own,
                &values,
                (AGGREGATE_GROUPS, &mut |bytes| memory.covers_growing(bytes)),
            )
        };
        let totals = dispatch.node.compute(false, regroup).await?;
        Ok((totals, memory.finish()?))
    }
}

impl Joined {
    /// What an `expression` of the wider schema is for each key. It is kept for as long as the table has these rows.
    async fn values_of(
        &self,
        expression: &Expression,
        asking: &Dispatch<'_>,
    ) -> Result<(Arc<JoinedValues>, Vec<Reservation>)> {
        let (node, mut source) = (asking.node, self.source.clone());
        let expression = Expression { field: own_id(expression.field()), ..expression.clone() };
        let rows = source.view.root.segments.iter().map(|it| it.live_rows_id()).collect_vec();
        let question = (&source.table.name, rows, source.is_empty, &self.key, &expression);
        let key = (ObjectId::derived(("joined values", question)), 0);
        let values = match node.cache.value(key).and_then(|it| it.downcast::<JoinedValues>().ok()) {
            Some(kept) => kept,
            None => loop {
                match Box::pin(self.find_values(&source, &expression, asking)).await {
                    Ok(values) => {
                        let values = Arc::new(values);
                        node.cache.keep_value(key, values.clone(), values.bytes());
                        break values;
                    }
                    Err(failure) => {
                        self.recover(&mut source, node, failure, asking.deadline).await?
                    }
                }
            },
        };
        let mut memory = node.admission.allowance(Use::Counts);
        memory.covers(values.bytes());
        Ok((values, memory.finish()?))
    }

    async fn find_values(
        &self,
        source: &Source,
        expression: &Expression,
        asking: &Dispatch<'_>,
    ) -> Result<JoinedValues> {
        let mut values = JoinedValues::default();
        if source.is_empty {
            return Ok(values);
        }
        let time = tokio::time::Instant::now()..asking.deadline;
        let aside = Aside::new(asking.node, &source.view, time);
        let tallies = TallyCollector { dispatch: &aside.dispatch, directory: aside.directory() };
        // A key whose list is empty is in no group of the values, but is not one without a partner.
        let is_list =
            matches!(column_type(source.view.schema(), expression.field()), Some(Type::List(_)));
        for value in [Some(expression)].into_iter().chain(is_list.then_some(None)) {
            let mut grouping = Grouping::default();
            grouping
                .by
                .extend(self.key.iter().copied().map(Expression::column).chain(value.cloned()));
            let matching = self.rows_where(Condition::Constant(true));
            let (groups, _memory) = totals_by_keys(tallies, matching, grouping).await?;
            asking.node.compute(false, || values.add(&groups, self.key.len())).await;
        }
        asking.absorb(aside.dispatch.finish().0);
        Ok(values)
    }
}

/// The totals of a `grouping` that has a join's key, and so far more groups than an answer may.
async fn totals_by_keys(
    tallies: TallyCollector<'_>,
    matching: Matching,
    grouping: Grouping,
) -> Result<(Totals, Vec<Reservation>)> {
    let node = tallies.dispatch.node;
    let counting = Counting { grouping: Some(grouping), is_by_keys: true, ..Counting::default() };
    let shares = Box::pin(tallies.shares(matching, counting)).await?;
    let add_up = |memory: &mut Allowance| {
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
    let mut memory = node.admission.allowance(Use::Counts);
    let sum = node.compute(false, || add_up(&mut memory)).await?;
    if sum.count() > JOINED_GROUPS {
        let cause = format!(
            "to count by a joined column, the rows of both tables are grouped by the key, and form more \
             than {JOINED_GROUPS} such groups: narrow the filter, or join a smaller table"
        );
        return Err(ErrorCode::TooLarge.because(cause).into());
    }
    Ok((sum, memory.finish()?))
}
