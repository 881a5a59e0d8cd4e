//! `count`, `facets` and `aggregates`, which are whole or fail.

use std::collections::BTreeMap;

use iceberg::spec::Type;
use lakepin_segment::filter::bound::{Condition, Measure};
use lakepin_segment::filter::{Count, Expression, Grouping, Key, Predicate, Total};
use serde_json::value::RawValue;

use super::aim::Aim;
use super::join::Joins;
use super::plan::Plan;
use super::tallies::TallyCollector;
use super::wide_schema::WideSchema;
use crate::admission::{Admission, Reservation, Use};
use crate::api::{ErrorCode, Facet, SearchRequest};
use crate::failure::Result;
use crate::limits::{AGGREGATE_GROUPS, FACET_VALUES, GROUPS};
use crate::protocol::{Counting, Matching, Tally};

/// Tallies of this size are brief to add up.
const BRIEF_BYTES: usize = 32 << 10;

/// Those of an answer's counts that its request asks for.
#[derive(Default)]
pub struct Counted {
    pub rows: Option<u64>,
    pub groups: Option<u64>,
    pub facets: Option<BTreeMap<String, Vec<Facet>>>,
    pub aggregates: Option<Box<RawValue>>,
    /// To be held until the answer has been sent.
    pub memory: Vec<Reservation>,
}

/// Adds the tallies up to what a request asks for.
#[derive(Clone, Copy)]
pub struct MatchCounter<'a> {
    pub tallies: TallyCollector<'a>,
    pub admission: &'a Admission,
    pub request: &'a SearchRequest,
    pub plan: &'a Plan,
    pub joins: Option<&'a Joins>,
}

impl MatchCounter<'_> {
    /// Counts the rows that could hit.
    pub async fn count_and_facets(self, aim: Option<&Aim>) -> Result<Counted> {
        let (request, facets) = (self.request, &self.plan.facets);
        if !request.has_counts() {
            return Ok(Counted::default());
        }
        let matching = self.plan.matching.clone().for_aim(aim);
        let is_joined =
            |expression: &Expression| WideSchema::table_of(expression.field()).is_some();
        let grouping = self.plan.aggregates.as_ref().map(|it| &it.grouping);
        let joined_grouping = grouping.filter(|it| it.expressions().any(is_joined));
        let counting = Counting {
            facets: facets.iter().map(|it| &it.0).filter(|it| !is_joined(it)).cloned().collect(),
            grouping: grouping.filter(|_| joined_grouping.is_none()).cloned(),
            distinct_by: self.plan.distinct_by,
            is_by_keys: false,
        };
        let mut sum = Tally::empty(&counting);
        let (shares, mut memory) =
            match request.count || !counting.facets.is_empty() || counting.grouping.is_some() {
                true => Box::pin(self.tallies.shares(matching.clone(), counting)).await?,
                false => (Vec::new(), self.admission.allowance(Use::Counts)),
            };
        let mut _joined_memory = Vec::new();
        if let Some((joins, grouping)) = self.joins.zip(joined_grouping) {
            let totals = joins.totals(self.tallies, matching.clone(), grouping);
            (sum.totals, _joined_memory) = Box::pin(totals).await?;
        }
        let encoded_bytes: usize = shares.iter().map(|share| share.bytes()).sum();
        let aggregates = self.plan.aggregates.as_ref();
        let add_up = || {
            for share in shares {
                if !memory.covers(encoded_bytes + with_answer(&sum) + share.bytes()) {
                    break;
                }
                let more: Tally = lakepin_blocks::from_bytes(&share.tally)?;
                if !memory.covers(encoded_bytes + with_answer(&sum) + with_answer(&more)) {
                    break;
                }
                sum += more;
            }
            if let Some(it) = aggregates.filter(|_| sum.totals.count() <= AGGREGATE_GROUPS) {
                memory.covers(with_answer(&sum) + it.json_bytes(&sum.totals));
            }
            Result::Ok(())
        };
        self.admission.cores.compute(encoded_bytes <= BRIEF_BYTES, add_up).await?;
        let mut memory = memory.finish()?;
        if sum.groups() > GROUPS {
            let cause = format!(
                "distinct_by: more than {GROUPS} groups would have to be counted, in all and by \
                 facet value: narrow the filter, or count without `distinct_by`"
            );
            return Err(ErrorCode::TooLarge.because(cause).into());
        }
        let (mut listed, mut own_facets) = (BTreeMap::new(), sum.facets.into_iter());
        for (name, (expression, kind)) in
            request.facets.as_deref().unwrap_or_default().iter().zip(facets)
        {
            let counts = match self.joins.filter(|_| is_joined(expression)) {
                Some(joins) => {
                    Box::pin(self.joined_facet(joins, expression, &matching, &mut memory)).await?
                }
                None => {
                    let counted =
                        |(value, count): (_, Count)| (value, count.rows, self.groups(&count));
                    own_facets.next().into_iter().flatten().map(counted).collect()
                }
            };
            listed.insert(name.clone(), facet(name, kind, counts)?);
        }
        let is_brief = encoded_bytes <= BRIEF_BYTES && joined_grouping.is_none();
        let write = || aggregates.map(|it| it.to_json(&sum.totals)).transpose();
        let aggregates = self.admission.cores.compute(is_brief, write).await?;
        Ok(Counted {
            aggregates,
            rows: request.count.then_some(sum.all.rows),
            groups: self.groups(&sum.all).filter(|_| request.count),
            facets: request.facets.as_ref().map(|_| listed),
            memory,
        })
    }

    fn groups(self, count: &Count) -> Option<u64> {
        self.plan.distinct_by.map(|_| count.groups.len() as u64)
    }

    /// The values of a joined column are groups, whose `distinct_by` may be null too.
    async fn joined_facet(
        self,
        joins: &Joins,
        expression: &Expression,
        matching: &Matching,
        memory: &mut Vec<Reservation>,
    ) -> Result<Vec<CountedValue>> {
        let (mut grouping, distinct_by) = (Grouping::default(), self.plan.distinct_by);
        grouping.by.push(expression.clone());
        grouping.place_of(Measure::Count(Predicate(Condition::Constant(true))));
        if let Some(field) = distinct_by {
            grouping.place_of(Measure::Count(Predicate(Condition::Null(field))));
            grouping.place_of(Measure::Distinct(Expression::column(field)));
        }
        let (totals, held) = joins.totals(self.tallies, matching.clone(), &grouping).await?;
        memory.extend(held);
        let count = |total: &Total| match total {
            Total::Sum(count) => count.unwrap_or(0) as u64,
            Total::Distinct(values) => values.count() as u64,
            _ => 0,
        };
        let counted = |(key, totals): (Vec<&Option<Key>>, &[Total])| {
            let groups = distinct_by.map(|_| count(&totals[1]).min(1) + count(&totals[2]));
            (key[0].clone(), count(&totals[0]), groups)
        };
        Ok(totals.in_any_order().map(counted).collect())
    }
}

/// A facet's value, with its rows and perhaps their groups.
type CountedValue = (Option<Key>, u64, Option<u64>);

/// Largest first, then by value, with null last.
fn facet(name: &str, kind: &Type, mut counts: Vec<CountedValue>) -> Result<Vec<Facet>> {
    if counts.len() > FACET_VALUES {
        let cause = format!(
            "facets: `{name}` has more than {FACET_VALUES} values among the matching rows: narrow the filter"
        );
        return Err(ErrorCode::TooLarge.because(cause).into());
    }
    counts.sort_by(|(a, a_rows, _), (b, b_rows, _)| {
        (b_rows, a.is_none(), a).cmp(&(a_rows, b.is_none(), b))
    });
    let facet = |(value, count, groups): CountedValue| Facet {
        value: value.map(|value| value.to_json(kind)).unwrap_or_default(),
        count,
        groups,
    };
    Ok(counts.into_iter().map(facet).collect())
}

/// Facets are in memory once more as an answer. The JSON of groups is counted apart.
fn with_answer(tally: &Tally) -> usize {
    2 * tally.bytes() - tally.totals.bytes()
}
