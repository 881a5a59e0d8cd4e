//! `count` and `facets`, which are whole or fail.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use itertools::Itertools;
use lakepin_segment::filter::Key;

use super::query::Query;
use crate::api::{ErrorCode, Facet};
use crate::failure::Result;
use crate::limits::FACET_VALUES;
use crate::protocol::{Matching, RowId, Tally, Task};

type Facets = BTreeMap<String, Vec<Facet>>;

impl Query<'_> {
    /// Each of the two that the request asks for, over the rows that could hit.
    pub async fn count_and_facets(
        &self,
        except: &[RowId],
    ) -> Result<(Option<u64>, Option<Facets>)> {
        let (request, fields) = (self.request, &self.plan.facets);
        let mut sum = Tally { rows: 0, facets: vec![BTreeMap::new(); fields.len()] };
        if request.count || !fields.is_empty() {
            let matching = Matching { except: except.to_vec(), ..self.plan.matching.clone() };
            let tallies = self
                .on_segments(fastrand::u64(..), matching, Task::Tally { facets: fields.clone() })
                .await?;
            tallies.into_iter().for_each(|tally| sum += tally);
        }
        let facets = request.facets.as_ref().map(|names| {
            let facet = |((name, field), counts): ((&String, _), _)| {
                Ok((name.clone(), self.facet(name, field, counts)?))
            };
            names
                .iter()
                .zip(fields.iter().copied())
                .zip(sum.facets)
                .map(facet)
                .collect::<Result<_>>()
        });
        Ok((request.count.then_some(sum.rows), facets.transpose()?))
    }

    /// Largest first, then by value, with null last.
    fn facet(
        &self,
        name: &str,
        field: i32,
        counts: BTreeMap<Option<Key>, u64>,
    ) -> Result<Vec<Facet>> {
        if counts.len() > FACET_VALUES {
            let cause = format!(
                "facets: `{name}` has more than {FACET_VALUES} values among the matching rows: narrow the filter"
            );
            return Err(ErrorCode::TooLarge.because(cause).into());
        }
        let kind = &self
            .schema
            .field_by_id(field)
            .expect("the plan names fields of its schema")
            .field_type;
        let sorted =
            counts.into_iter().sorted_by_key(|(value, count)| (Reverse(*count), value.is_none()));
        let json = |value: Option<Key>| value.map(|value| value.to_json(kind)).unwrap_or_default();
        Ok(sorted.map(|(value, count)| Facet { value: json(value), count }).collect())
    }
}
