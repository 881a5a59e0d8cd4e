//! Checks what `mine` adds to a search, and binds its names to fields.

use lakepin_segment::filter::{Key, ValueReach, check_single_valued, column_type, resolve_indexed};
use lakepin_segment::vector::Metric;
use lakepin_separation::Separation;

use super::MinedRow;
use crate::api::{ClipWindow, Mining, QueryError, SearchRequest};
use crate::coordinator::plan::{RankBy, bad};
use crate::coordinator::query::Query;
use crate::limits::{DEFAULT_HITS, MINED_HITS};

type Result<T> = std::result::Result<T, QueryError>;

/// A hit is held in a list that has room to grow, and once more while the next list is made of it.
const BYTES_A_HIT: usize = 3 * size_of::<MinedRow>();
/// What each stage holds beside that, on this node and as its share of the others' work.
const WORKING_BYTES_A_HIT: usize = 256;

pub struct MinePlan {
    /// Above zero.
    pub separation: Option<f64>,
    /// A column, and the most hits for each of its values.
    pub per: Option<(i32, u64)>,
    pub window: Option<WindowPlan>,
}

pub struct WindowPlan {
    pub by: i32,
    pub order: i32,
    /// How far it reaches back and ahead, if at all.
    pub reaches: [Option<ValueReach>; 2],
    pub merges: bool,
}

/// The hits that a request wants.
pub fn checked_limit(search: &SearchRequest) -> Result<usize> {
    match search.limit.unwrap_or(DEFAULT_HITS as u64) {
        limit if limit <= MINED_HITS as u64 => Ok(limit as usize),
        limit => Err(bad("limit", format!("at most {MINED_HITS}, not {limit}"))),
    }
}

impl MinePlan {
    pub fn new(Mining { min_separation, per, window, .. }: &Mining, query: &Query) -> Result<Self> {
        let refusal = match (min_separation, &query.plan.ranking) {
            (None, _) => None,
            (Some(..0.0), _) => Some("it is a distance, from 0 up"),
            (_, RankBy::Nearest(vector)) if vector.column.metric == Metric::Dot => {
                Some("the column's metric is `dot`, whose scores are no distances")
            }
            _ => None,
        };
        if let Some(cause) = refusal {
            return Err(bad("min_separation", cause));
        }
        let window = window.as_ref().map(|window| WindowPlan::new(window, query)).transpose()?;
        let per = per.iter().map(|(name, most)| Ok((scalar("per", name, query)?, *most))).next();
        Ok(Self {
            separation: min_separation.filter(|least| *least > 0.0),
            per: per.transpose()?,
            window,
        })
    }

    /// The memory that so many `hits` take while they are found.
    pub fn bytes(&self, hits: usize) -> usize {
        hits * (BYTES_A_HIT + self.separation.map_or(0, |_| Separation::BYTES_A_KEPT))
    }

    /// About the most that finding them takes, with the lists of candidates, the replies that bring
    /// those, and the rows around the hits.
    pub fn peak_bytes(&self, hits: usize, ranking: &RankBy) -> usize {
        let is_by_vector = matches!(ranking, RankBy::Nearest(_) | RankBy::Fusion(_));
        let stages = 1 + usize::from(is_by_vector) + usize::from(self.window.is_some());
        self.bytes(hits) + stages * hits * WORKING_BYTES_A_HIT
    }
}

impl WindowPlan {
    fn new(window: &ClipWindow, query: &Query) -> Result<Self> {
        let ClipWindow { by, order, around, before, after, merge } = window;
        let (by, order) = (scalar("window.by", by, query)?, scalar("window.order", order, query)?);
        let kind = column_type(query.dispatch.view.schema(), order)
            .ok_or_else(|| bad("window.order", "it has no type"))?;
        let reach = |side: &Option<String>| {
            let reach = side.as_ref().or(around.as_ref()).map(|it| lakepin_sql::reach(it, &kind));
            reach.transpose().map_err(|cause| bad("window", cause))
        };
        Ok(Self {
            by,
            order,
            reaches: [reach(before)?, reach(after)?],
            merges: merge.unwrap_or(true),
        })
    }

    /// The least and the greatest key of `order` in a clip whose first and last `hits` have these.
    pub fn bounds(&self, hits: [i128; 2]) -> [i128; 2] {
        let around = |side: usize| self.reaches[side]?.around(&Key::Number(hits[side]));
        [around(0).map_or(hits[0], |it| *it.start()), around(1).map_or(hits[1], |it| *it.end())]
    }
}

/// The filter column `name`, which has one value a row.
fn scalar(part: &str, name: &str, query: &Query) -> Result<i32> {
    let (schema, columns) = (query.dispatch.view.schema(), query.dispatch.view.columns());
    resolve_indexed(name, schema, &columns.filters)
        .and_then(|field| check_single_valued(schema, field).map(|()| field))
        .map_err(|cause| bad(part, cause))
}
