//! Which fields of a request go together. No field is ignored: what it asks for holds in the answer, or
//! the request is refused here, before it reads anything.
//!
//! A field may ask for what holds anyway, as `exact` does without a vector, or permit what is not needed, as
//! `allow_partial` does. `tests/test_field_pairs.py` tries every pair, and fails for a field that it lacks.

use iceberg::spec::MAIN_BRANCH;

use super::{
    BatchRequest, ClipSearch, ClipWindow, Combine, ErrorCode, MineRequest, Priority, QueryError,
    SearchRequest, SnapshotChoice, TextSearch, VectorSearch, may_read_a_table, parse_body,
};
use crate::limits::{CLIP_STEPS, DEFAULT_STALENESS_MS, HITS};

/// Whether it is broken, the field at fault, and the reason.
type Rule = (bool, &'static str, &'static str);

const ALWAYS_BULK: &str = "batches, `mine` and counts within `max_distance` are always bulk";
const NO_COUNTS: &str = "`mine` counts nothing: send the same query to `search`";
const NO_HEAD: &str = "it bounds the age of the head, and `snapshot` names another: leave out one \
                       of the two";

impl SearchRequest {
    /// Refuses the fields that one search cannot honour together.
    pub(crate) fn check_pairs(&self) -> Result<(), QueryError> {
        let Self { vector, text, rank, weights, order_by, distinct_by, group_by, .. } = self;
        let is_normal = self.priority == Some(Priority::Normal);
        self.clips.iter().try_for_each(|clips| clips.check_pairs(self))?;
        vector.iter().try_for_each(VectorSearch::check_pairs)?;
        text.iter().try_for_each(TextSearch::check_pairs)?;
        check([
            (
                rank.is_some() && self.has_max_distance(),
                "vector.max_distance",
                "fusion also ranks rows by their words alone: leave out one of the two",
            ),
            (
                weights.is_some() && rank.is_none(),
                "weights",
                "they weigh the rankings of `\"rank\": \"fusion\"`",
            ),
            (
                order_by.is_some() && vector.is_some(),
                "order_by",
                "the vector already ranks the hits",
            ),
            (
                self.sample.is_some() && (vector.is_some() || order_by.is_some()),
                "sample",
                "it ranks the hits, as `vector` and `order_by` do: leave out one of the two",
            ),
            (
                self.sample.is_some() && !group_by.is_empty() && self.limit == Some(0),
                "sample",
                "it chooses hits, and `limit` is 0; groups cover every matching row",
            ),
            (
                rank.is_some() && (vector.is_none() || text.is_none()),
                "rank",
                "fusion needs both `vector` and `text`",
            ),
            (
                rank.is_some() && self.since.is_some(),
                "since",
                "under fusion a row need not hold the words, so they cannot tell what is new: leave \
                 out `rank`",
            ),
            (
                distinct_by.is_some() && self.has_aggregates(),
                "distinct_by",
                "it chooses among hits, while `group_by` and `aggregates` cover every matching \
                 row: put its column in `group_by`, or count its values with `count` or `facets`",
            ),
            (
                order_by.is_some() && !group_by.is_empty() && self.limit == Some(0),
                "order_by",
                "it orders hits, and `limit` is 0; groups come in the order of their keys",
            ),
            (is_normal && self.has_max_distance() && self.has_counts(), "priority", ALWAYS_BULK),
            (
                bounds_no_head(self.max_staleness_ms, &self.snapshot) && !self.may_keep_a_bound(),
                "max_staleness_ms",
                NO_HEAD,
            ),
        ])
    }

    /// The same for a query of a batch.
    pub(crate) fn check_pairs_in_batch(&self) -> Result<(), QueryError> {
        const ONE_SNAPSHOT: &str =
            "a batch runs on one snapshot, so its queries have none and no `cursor`";
        check([
            (self.snapshot.is_some(), "snapshot", ONE_SNAPSHOT),
            (self.cursor.is_some(), "cursor", ONE_SNAPSHOT),
            (
                self.max_staleness_ms.is_some(),
                "max_staleness_ms",
                "it belongs to the batch, beside `queries`",
            ),
            (self.priority == Some(Priority::Normal), "priority", ALWAYS_BULK),
        ])?;
        self.check_pairs()
    }

    /// Whether a subquery may read a head, or it goes on with an earlier request that has read one.
    fn may_keep_a_bound(&self) -> bool {
        self.cursor.is_some()
            || self.reading.is_some()
            || !self.join.is_empty()
            || self.conditions().any(may_read_a_table)
    }
}

impl VectorSearch {
    fn check_pairs(&self) -> Result<(), QueryError> {
        let Self { values, like, prompt, image, combine, unlike, .. } = self;
        let sources = [values.is_some(), !like.is_empty(), prompt.is_some(), image.is_some()];
        check([
            (
                sources.into_iter().filter(|is_given| *is_given).count() != 1,
                "vector",
                "give either `values` or `like`, or else one `prompt` or `image`",
            ),
            (
                *combine == Some(Combine::Nearest) && !unlike.is_empty(),
                "vector.combine",
                "`nearest` ranks by each `like` row alone, so it takes no `unlike`: use `mean`",
            ),
        ])
    }
}

impl TextSearch {
    fn check_pairs(&self) -> Result<(), QueryError> {
        let has_both = self.column.is_some() && self.columns.is_some();
        check([(has_both, "text", "give either `column` or `columns`")])
    }
}

impl MineRequest {
    /// Refuses the fields that `mine` cannot honour together.
    pub(crate) fn check_pairs(&self) -> Result<(), QueryError> {
        let (search, is_separated) = (&self.search, self.mining.min_separation.is_some());
        let has_per = !self.mining.per.is_empty();
        check([
            (search.cursor.is_some(), "cursor", "`mine` gives all its hits in one stream"),
            (
                search.clips.is_some(),
                "clips",
                "`mine` gives rows: export the clips of a `search`, or use `window`",
            ),
            (search.count, "count", NO_COUNTS),
            (!search.aggregates.is_empty(), "aggregates", NO_COUNTS),
            (!search.group_by.is_empty(), "group_by", NO_COUNTS),
            (search.has_counts(), "facets", NO_COUNTS),
            (search.priority == Some(Priority::Normal), "priority", ALWAYS_BULK),
            (is_separated && search.vector.is_none(), "min_separation", "it needs a `vector`"),
            (
                is_separated && search.rank.is_some(),
                "min_separation",
                "fused scores are no distances: leave out `rank`",
            ),
            (
                has_per && search.distinct_by.is_some(),
                "per",
                "`distinct_by` also bounds the hits of a value: leave out one of the two",
            ),
            (
                has_per && search.rank.is_some(),
                "per",
                "fusion has no ranks beyond its hits: leave out `rank`",
            ),
        ])?;
        self.mining.window.iter().try_for_each(ClipWindow::check_pairs)?;
        search.check_pairs()
    }
}

impl ClipSearch {
    fn check_pairs(&self, search: &SearchRequest) -> Result<(), QueryError> {
        let SearchRequest { vector, order_by, sample, distinct_by, since, .. } = search;
        let has_facets = search.facets.iter().flatten().next().is_some();
        match vector {
            Some(vector) => self.check_example(search, vector)?,
            None => check([
                (
                    !CLIP_STEPS.contains(&self.steps.len()),
                    "clips",
                    "give two to four `steps`, or else an example in `vector.like`",
                ),
                (
                    self.within.is_none(),
                    "clips",
                    "say `within` how long the last step follows the first",
                ),
                (self.among.is_some(), "clips.among", "it is only for clips by example"),
            ])?,
        }
        check([
            (
                order_by.is_some() || sample.is_some() || distinct_by.is_some(),
                "clips",
                "each group gives one, by its score or else in the order of `by`: leave out `order_by`, `sample` and `distinct_by`",
            ),
            (
                has_facets || search.has_aggregates(),
                "clips",
                "only `count` counts them, and only with `steps`: leave out `facets`, `group_by` and `aggregates`",
            ),
            (
                since.is_some(),
                "clips",
                "`since` tells which rows are new, but a new clip may have old rows",
            ),
        ])
    }

    fn check_example(
        &self,
        search: &SearchRequest,
        vector: &VectorSearch,
    ) -> Result<(), QueryError> {
        check([
            (
                !self.steps.is_empty() || self.within.is_some(),
                "clips",
                "they are found either by `steps` and `within`, or by an example in `vector.like`",
            ),
            (
                vector.like.len() != 1,
                "clips",
                "their example is a run of rows: give `vector.like` one filter that picks them",
            ),
            (
                !vector.unlike.is_empty() || vector.combine.is_some(),
                "clips",
                "each row is compared with its own row of the example: leave out `unlike` and `combine`",
            ),
            (
                search.rank.is_some(),
                "clips",
                "the words only restrict their first rows: leave out `rank`",
            ),
            (
                search.count || vector.max_distance.is_some(),
                "clips",
                "an example finds only the best ones: leave out `count` and `max_distance`",
            ),
            (
                self.among.iter().flatten().map(|(_, rows)| rows.len()).sum::<usize>() > HITS,
                "clips.among",
                "it may name 10,000 rows at most",
            ),
        ])
    }
}

impl ClipWindow {
    fn check_pairs(&self) -> Result<(), QueryError> {
        let has_sides = self.before.is_some() || self.after.is_some();
        check([(
            self.around.is_some() == has_sides,
            "window",
            "give either `around`, or `before` and `after`",
        )])
    }
}

impl BatchRequest {
    /// Refuses the batch's own fields if it cannot honour them together. It may parse every query.
    pub(crate) fn check_pairs(&self) -> Result<(), QueryError> {
        let mut queries =
            self.queries.iter().flat_map(|it| parse_body::<SearchRequest>(it.get().as_bytes()));
        let is_idle = bounds_no_head(self.max_staleness_ms, &self.snapshot)
            && self.resume.is_none()
            && !queries.any(|query| query.may_keep_a_bound());
        check([(is_idle, "max_staleness_ms", NO_HEAD)])
    }
}

/// Whether a bound demands a fresher head than usual, of a `snapshot` that need not be the head.
fn bounds_no_head(max_staleness_ms: Option<u64>, snapshot: &Option<SnapshotChoice>) -> bool {
    max_staleness_ms.is_some_and(|ms| ms < DEFAULT_STALENESS_MS)
        && match snapshot {
            None | Some(SnapshotChoice::AtLeast(_)) => false,
            Some(SnapshotChoice::Ref(name)) => name != MAIN_BRANCH,
            Some(SnapshotChoice::Exact(_) | SnapshotChoice::AsOf(_)) => true,
        }
}

fn check<const N: usize>(rules: [Rule; N]) -> Result<(), QueryError> {
    match rules.into_iter().find(|(is_broken, ..)| *is_broken) {
        Some((_, field, reason)) => {
            Err(ErrorCode::BadRequest.because(format!("{field}: {reason}")))
        }
        None => Ok(()),
    }
}
