//! `count`, `facets` and `aggregates`, which are whole or fail.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use iceberg::spec::Type;
use itertools::Itertools;
use lakepin_segment::filter::{Count, Key};
use serde_json::value::RawValue;

use super::aim::Aim;
use super::plan::Plan;
use super::tallies::TallyCollector;
use crate::admission::{Admission, Reservation, Use};
use crate::api::{ErrorCode, Facet, SearchRequest};
use crate::failure::Result;
use crate::limits::{AGGREGATE_GROUPS, FACET_VALUES, GROUPS};
use crate::protocol::{Counting, Tally};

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
}

impl MatchCounter<'_> {
    /// Counts the rows that could hit.
    pub async fn count_and_facets(self, aim: Option<&Aim>) -> Result<Counted> {
        let (request, facets) = (self.request, &self.plan.facets);
        let counting = Counting {
            facets: facets.iter().map(|(expression, _)| expression.clone()).collect(),
            grouping: self.plan.aggregates.as_ref().map(|it| it.grouping.clone()),
            distinct_by: self.plan.distinct_by,
        };
        if !request.has_counts() {
            return Ok(Counted::default());
        }
        let mut sum = Tally::empty(&counting);
        let shares =
            Box::pin(self.tallies.shares(self.plan.matching.clone().for_aim(aim), counting))
                .await?;
        let encoded_bytes: usize = shares.iter().map(|share| share.bytes()).sum();
        let mut memory = self.admission.allowance(Use::Counts);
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
        let memory = memory.finish()?;
        if sum.groups() > GROUPS {
            let cause = format!(
                "distinct_by: more than {GROUPS} groups would have to be counted, in all and by \
                 facet value: narrow the filter, or count without `distinct_by`"
            );
            return Err(ErrorCode::TooLarge.because(cause).into());
        }
        let listed = request.facets.as_ref().map(|names| {
            itertools::izip!(names, facets, sum.facets)
                .map(|(name, (_, kind), counts)| {
                    Ok((name.clone(), self.facet(name, kind, counts)?))
                })
                .collect::<Result<_>>()
        });
        let write = || aggregates.map(|it| it.to_json(&sum.totals)).transpose();
        let aggregates = self.admission.cores.compute(encoded_bytes <= BRIEF_BYTES, write).await?;
        Ok(Counted {
            aggregates,
            rows: request.count.then_some(sum.all.rows),
            groups: self.groups(&sum.all).filter(|_| request.count),
            facets: listed.transpose()?,
            memory,
        })
    }

    fn groups(self, count: &Count) -> Option<u64> {
        self.plan.distinct_by.map(|_| count.groups.len() as u64)
    }

    /// Largest first, then by value, with null last.
    fn facet(
        self,
        name: &str,
        kind: &Type,
        counts: BTreeMap<Option<Key>, Count>,
    ) -> Result<Vec<Facet>> {
        if counts.len() > FACET_VALUES {
            let cause = format!(
                "facets: `{name}` has more than {FACET_VALUES} values among the matching rows: narrow the filter"
            );
            return Err(ErrorCode::TooLarge.because(cause).into());
        }
        let facet = |(value, count): (Option<Key>, Count)| Facet {
            value: value.map(|value| value.to_json(kind)).unwrap_or_default(),
            count: count.rows,
            groups: self.groups(&count),
        };
        let order = |(value, count): &(Option<Key>, Count)| (Reverse(count.rows), value.is_none());
        Ok(counts.into_iter().sorted_by_key(order).map(facet).collect())
    }
}

/// Facets are in memory once more as an answer. The JSON of groups is counted apart.
fn with_answer(tally: &Tally) -> usize {
    2 * tally.bytes() - tally.totals.bytes()
}
