//! Checks a request against an index version, and binds its names to fields.

use chrono::{DateTime, Utc};
use iceberg::spec::{Schema, Type};
use itertools::Itertools;
use lakepin_segment::filter::{
    Expression, Pick, Predicate, ValueReach, check_single_valued, column_type, resolve_column,
    resolve_indexed,
};
use lakepin_segment::text::TextQuery;
use lakepin_segment::vector::Metric;
use lakepin_segment::{Columns, VectorColumn};
use lakepin_sql::Context;
use lakepin_version::Root;

use super::aggregates::Aggregates;
use super::wide_schema::{JoinedColumns, WideSchema};
use crate::api::{
    ClipSearch, Combine, ErrorCode, QueryError, Sample, SearchRequest, TextMode, TextSearch,
    VectorSearch,
};
use crate::limits;
use crate::mount::View;
use crate::protocol::{Matching, Order, UsableVectors};

type Result<T> = std::result::Result<T, QueryError>;

/// A request that can run on one index version.
#[derive(Debug)]
pub struct Plan {
    /// The rows that `count` counts, but for the example rows.
    pub matching: Matching,
    pub ranking: RankBy,
    pub max_distance: Option<f64>,
    /// Whether vectors are searched exhaustively.
    exact: bool,
    pub limit: usize,
    /// The fields that are fetched of each hit.
    pub select: Vec<i32>,
    /// What becomes of those, if joined columns are selected.
    pub joined: Option<JoinedColumns>,
    pub distinct_by: Option<i32>,
    /// What each facet counts by, and the type of its values.
    pub facets: Vec<(Expression, Type)>,
    pub aggregates: Option<Aggregates>,
    /// If present, they take the place of the ranking and of the counts.
    pub clips: Option<ClipPlan>,
    /// What `now()` stands for, if a filter uses it.
    pub now: Option<DateTime<Utc>>,
}

#[derive(Debug)]
pub struct ClipPlan {
    pub by: Vec<i32>,
    pub order: i32,
    /// The type of `order`.
    pub kind: Type,
    /// Without them, the plan's vector has the example.
    pub steps: Option<ClipSteps>,
}

#[derive(Debug)]
pub struct ClipSteps {
    pub conditions: Vec<Predicate>,
    pub within: ValueReach,
}

#[derive(Debug)]
pub enum RankBy {
    Nearest(VectorPlan),
    Fusion(VectorPlan),
    Bm25,
    Sorted(Order),
}

#[derive(Debug)]
pub struct VectorPlan {
    pub column: VectorColumn,
    /// Either these or `like` are present.
    pub values: Option<Vec<f32>>,
    pub like: Vec<Pick>,
    pub unlike: Vec<Pick>,
    /// Whether each of several `like` rows ranks by itself.
    pub takes_nearest: bool,
}

impl Plan {
    /// The request's pairs of fields have been checked. It is refused while a subquery has no result in `context`.
    pub fn new(request: &SearchRequest, view: &View, context: &Context) -> Result<Self> {
        Self::with_joins(request, view, None, context)
    }

    /// The same for a request that has `joins`. Its tests of their columns are still to be answered.
    pub fn with_joins(
        request: &SearchRequest,
        view: &View,
        joins: Option<&WideSchema>,
        context: &Context,
    ) -> Result<Self> {
        let names = Names { joins, ..Names::new(view, context) };
        let vector = request.vector.as_ref().map(|vector| names.vector(vector)).transpose()?;
        let filter = request.filter.as_deref().filter(|filter| !filter.trim().is_empty());
        let matching = Matching {
            filter: filter.map(|filter| names.predicate("filter", filter)).transpose()?,
            text: request.text.as_ref().map(|text| names.text(text)).transpose()?,
            vector: vector.as_ref().map(|it| UsableVectors::of(&view.root, it.column.field)),
            either: request.rank.is_some(),
            ..Matching::default()
        };
        let max_distance = request.vector.as_ref().and_then(|vector| vector.max_distance);
        let ranking = match (vector, &request.order_by, &request.text) {
            (Some(vector), ..) if request.rank.is_some() => RankBy::Fusion(vector),
            (Some(vector), ..) => RankBy::Nearest(vector),
            (_, Some(order_by), _) => RankBy::Sorted(names.order(order_by)?),
            _ if let Some(sample) = &request.sample => RankBy::Sorted(names.sample(sample)?),
            (.., Some(_)) => RankBy::Bm25,
            _ => RankBy::Sorted(Order::Address),
        };
        let limit = request.limit.map_or(limits::DEFAULT_HITS, |limit| limit as usize);
        if limit > limits::HITS {
            return Err(bad(
                "limit",
                format!("at most {}, not {limit}: page with `cursor`", limits::HITS),
            ));
        }
        let facets = request.facets.as_deref().unwrap_or_default();
        let select = match &request.select {
            Some(select) => names.select(select)?,
            None => view.default_fields(),
        };
        let (joined, (schema, filters)) =
            (joins.and_then(|it| it.columns(&select)), names.widest());
        Ok(Self {
            matching,
            ranking,
            max_distance,
            exact: request.exact,
            limit,
            select: joined.as_ref().map_or(select, |it| it.fetched.clone()),
            joined,
            distinct_by: request
                .distinct_by
                .as_ref()
                .map(|name| names.scalar("distinct_by", name))
                .transpose()?,
            facets: facets.iter().map(|name| names.facet(name)).try_collect()?,
            aggregates: Aggregates::new(request, schema, filters, context)?,
            clips: request.clips.as_ref().map(|clips| names.clips(clips)).transpose()?,
            now: context.now.used(),
        })
    }

    /// The plan in words, for `explain`.
    pub fn describe(&self) -> String {
        let matching = match (&self.matching.filter, &self.matching.text) {
            (Some(_), Some(_)) => "intersect the filter's and the words' postings",
            (Some(_), None) => "read the filter's postings",
            (None, Some(_)) => "read the words' postings",
            (None, None) => "take all live rows",
        };
        let ranking = match &self.ranking {
            RankBy::Nearest(_) if self.clips.is_some() && self.exact => {
                "align the example with every matching group, rerank by the table's vectors"
            }
            RankBy::Nearest(_) if self.clips.is_some() => {
                "align the example with the nearest groups, rerank by the table's vectors"
            }
            _ if self.clips.is_some() => "list the rarest step, and the others near it",
            RankBy::Nearest(_) if self.exact => {
                "scan every matching row, rerank by the table's vectors all that may be hits"
            }
            RankBy::Fusion(_) if self.exact => {
                "scan every matching row's vector, rank by BM25, fuse the ranks"
            }
            RankBy::Nearest(_) => "scan the nearest matching cells, rerank by the table's vectors",
            RankBy::Fusion(_) => "rank by vector and by BM25, fuse the ranks",
            RankBy::Bm25 => "rank by BM25 with live statistics",
            RankBy::Sorted(Order::Address) => "order by file and position",
            RankBy::Sorted(Order::Sample { .. }) => "order by the hash of every matching key",
            RankBy::Sorted(_) => "order by the column's index",
        };
        format!("{matching}, {ranking}, fetch {} columns of {} rows", self.select.len(), self.limit)
    }

    /// The rows that the vector ranks. The search itself passes over those that have no vector.
    pub fn ranked_by_vector(&self) -> Matching {
        let Matching { filter, text, .. } = &self.matching;
        let text = text.clone().filter(|_| !matches!(self.ranking, RankBy::Fusion(_)));
        Matching { filter: filter.clone(), text, ..Matching::default() }
    }
}

/// The columns that a request may name.
struct Names<'a> {
    root: &'a Root,
    schema: &'a Schema,
    columns: &'a Columns,
    /// Those of the index's definition that the schema has. The version may lack some.
    declared: &'a Columns,
    /// The first of each kind serves a request that names none.
    defaults: &'a Columns,
    context: &'a Context,
    joins: Option<&'a WideSchema>,
}

impl<'a> Names<'a> {
    fn new(view: &'a View, context: &'a Context) -> Self {
        let (declared, defaults) = (view.declared_columns(), view.default_columns());
        let (root, schema, columns) = (&view.root, view.schema(), view.columns());
        Self { root, schema, columns, declared, defaults, context, joins: None }
    }

    /// The schema that has the joined columns too, and its filter columns.
    fn widest(&self) -> (&'a Schema, &'a [i32]) {
        self.joins.map_or((self.schema, &self.columns.filters), |it| (&it.schema, &it.filters))
    }

    fn vector_column(&self, search: &VectorSearch) -> Result<VectorColumn> {
        self.one_of("vector", search.column.as_deref(), |it| &it.vectors, |it| it.field)
    }

    fn vector(&self, search: &VectorSearch) -> Result<VectorPlan> {
        let column = self.vector_column(search)?;
        let values = search.values.as_ref().or(search.encoded.as_ref().map(|it| &it.values));
        if values.is_none() && search.like.is_empty() {
            return Err(bad("vector", "this kind of request takes no `prompt` or `image`"));
        }
        let values = values.map(|values| {
            self.check_values(values, column).map_err(|cause| bad("vector.values", cause))?;
            Ok(values.clone())
        });
        Ok(VectorPlan {
            column,
            takes_nearest: search.combine == Some(Combine::Nearest) && search.like.len() > 1,
            values: values.transpose()?,
            like: self.examples("like", &search.like)?,
            unlike: self.examples("unlike", &search.unlike)?,
        })
    }

    fn examples(&self, field: &str, filters: &[String]) -> Result<Vec<Pick>> {
        let pick = |(index, sql): (usize, &String)| {
            lakepin_sql::pick(sql, self.schema, &self.columns.filters, self.context)
                .map_err(|cause| bad(&example_name(field, index, filters.len()), cause))
        };
        filters.iter().enumerate().map(pick).collect()
    }

    fn check_values(
        &self,
        values: &[f32],
        column: VectorColumn,
    ) -> std::result::Result<(), String> {
        if let Some(&dimensions) = self.root.dimensions.get(&column.field)
            && dimensions != values.len()
        {
            let name = self.name(column.field);
            let cause = format!(
                "{} values were given, but `{name}` has {dimensions} dimensions",
                values.len()
            );
            return Err(cause);
        }
        if !column.metric.can_rank(values) {
            return Err("they must be finite and, under cosine, not all zero".into());
        }
        if column.metric == Metric::Dot && values.iter().all(|value| *value == 0.0) {
            return Err("they are all zero, so every row would tie".into());
        }
        Ok(())
    }

    fn text(&self, search: &TextSearch) -> Result<TextQuery> {
        let names = match (&search.column, &search.columns) {
            (_, Some(names)) if !(1..=limits::TEXT_COLUMNS).contains(&names.len()) => {
                return Err(bad(
                    "text.columns",
                    format!("name 1 to {} columns", limits::TEXT_COLUMNS),
                ));
            }
            (_, Some(names)) => names.iter().map(|name| Some(&**name)).collect(),
            (name, None) => vec![name.as_deref()],
        };
        let column = |name| self.one_of("text", name, |it| &it.texts, |it| it.field);
        let columns: Vec<_> = names.into_iter().map(column).try_collect()?;
        let names = self
            .columns
            .texts
            .iter()
            .map(|it| self.name(it.field))
            .filter(|it| !it.is_empty())
            .collect_vec();
        let query = match search.mode {
            None | Some(TextMode::Grammar) => {
                TextQuery::parse_in_index(&search.query, &columns, &names)
            }
            Some(TextMode::Any) => TextQuery::any_word(&search.query, &columns),
        };
        query.map_err(|cause| bad("text.query", cause))
    }

    fn predicate(&self, part: &str, sql: &str) -> Result<Predicate> {
        let (schema, filters) = self.widest();
        lakepin_sql::predicate_at(sql, schema, filters, self.context)
            .map_err(|cause| bad(part, cause))
    }

    fn order(&self, order_by: &str) -> Result<Order> {
        let (name, descending) = match order_by.trim().rsplit_once(char::is_whitespace) {
            Some((name, direction)) if direction.eq_ignore_ascii_case("desc") => (name, true),
            Some((name, direction)) if direction.eq_ignore_ascii_case("asc") => (name, false),
            _ => (order_by, false),
        };
        let name = name.trim();
        if name.contains([' ', ',']) && resolve_column(name, self.schema).is_err() {
            return Err(bad(
                "order_by",
                format!("give one column and ASC or DESC, not `{order_by}`"),
            ));
        }
        Ok(Order::Column { field: self.scalar("order_by", name)?, descending })
    }

    fn clips(&self, ClipSearch { by, order, steps, within, .. }: &ClipSearch) -> Result<ClipPlan> {
        let by = by.iter().map(|name| self.scalar("clips.by", name)).try_collect()?;
        let order = self.scalar("clips.order", order)?;
        let kind =
            column_type(self.schema, order).ok_or_else(|| bad("clips.order", "it has no type"))?;
        lakepin_sql::check_has_distances(&kind).map_err(|cause| bad("clips.order", cause))?;
        let Some(within) = within else { return Ok(ClipPlan { by, order, kind, steps: None }) };
        let within =
            lakepin_sql::reach(within, &kind).map_err(|cause| bad("clips.within", cause))?;
        let step = |(index, sql): (usize, &String)| {
            lakepin_sql::predicate_at(sql, self.schema, &self.columns.filters, self.context)
                .map_err(|cause| bad(&format!("clips.steps[{index}]"), cause))
        };
        let conditions = steps.iter().enumerate().map(step).try_collect()?;
        Ok(ClipPlan { by, order, kind, steps: Some(ClipSteps { conditions, within }) })
    }

    fn sample(&self, Sample { seed, key }: &Sample) -> Result<Order> {
        let key = key.iter().map(|name| self.scalar("sample.key", name)).try_collect()?;
        Ok(Order::Sample { seed: *seed, key })
    }

    fn select(&self, names: &[String]) -> Result<Vec<i32>> {
        let columns = self.schema.as_struct().fields();
        let mut fields = Vec::new();
        for name in names.iter().unique() {
            match name.trim() {
                "*" => fields.extend(columns.iter().map(|column| column.id)),
                _ if let Some(joins) = self.joins => {
                    let name = name.trim().strip_suffix(".*").unwrap_or(name);
                    let field = resolve_column(name, &joins.schema);
                    fields.extend(joins.selected(field.map_err(|cause| bad("select", cause))?));
                }
                _ => fields.push(self.field("select", name)?),
            }
        }
        Ok(fields.into_iter().unique().collect())
    }

    /// A filter column with one value a row.
    fn scalar(&self, part: &str, name: &str) -> Result<i32> {
        if resolve_column(name, self.widest().0)
            .is_ok_and(|field| WideSchema::table_of(field).is_some())
        {
            let cause = "a joined column may stand only in `select`, `filter`, `facets`, `group_by` \
                         and `aggregates`";
            return Err(bad(part, cause));
        }
        resolve_indexed(name, self.schema, &self.columns.filters)
            .and_then(|field| check_single_valued(self.schema, field).map(|()| field))
            .map_err(|cause| bad(part, cause))
    }

    fn facet(&self, sql: &str) -> Result<(Expression, Type)> {
        let (schema, filters) = self.widest();
        lakepin_sql::expression(sql, schema, filters, self.context)
            .map_err(|cause| bad("facets", cause))
    }

    /// The one of the index's `kind` columns that `name` means, or else the default.
    fn one_of<C: Copy>(
        &self,
        kind: &str,
        name: Option<&str>,
        of_kind: fn(&Columns) -> &Vec<C>,
        field_of: fn(&C) -> i32,
    ) -> Result<C> {
        let wanted = name.map(|name| self.field(&format!("{kind}.column"), name)).transpose()?;
        let is_present = |column: &&C| self.schema.field_by_id(field_of(column)).is_some();
        let present = of_kind(self.columns).iter().filter(is_present);
        let mut declared = of_kind(self.declared).iter().filter(is_present).map(field_of);
        let wanted = wanted.or(of_kind(self.defaults).iter().find(is_present).map(field_of));
        let is_named = |column: &&C| wanted == Some(field_of(column));
        present.clone().find(is_named).copied().ok_or_else(|| {
            let known =
                present.map(|column| format!("`{}`", self.name(field_of(column)))).join(", ");
            match name {
                _ if let Some(lacking) = declared.find(|field| Some(*field) == wanted) => {
                    let cause = format!(
                        "`{}` was dropped or changed after this snapshot, which cannot be searched \
                         by it until shortly after the table's next commit of data",
                        self.name(lacking)
                    );
                    bad(kind, cause)
                }
                Some(name) if !known.is_empty() => {
                    let cause = format!(
                        "`{name}` is not one of the index's {kind} columns: {known}; `lakepin index \
                         alter` adds one"
                    );
                    bad(kind, cause)
                }
                None if !known.is_empty() => {
                    let cause = format!(
                        "the default column was removed, or this snapshot lacks it: name one of \
                         {known}, or set a default with `lakepin index alter`"
                    );
                    bad(&format!("{kind}.column"), cause)
                }
                _ => bad(kind, format!("the index has no {kind} column")),
            }
        })
    }

    fn field(&self, part: &str, name: &str) -> Result<i32> {
        resolve_column(name, self.schema).map_err(|cause| bad(part, cause))
    }

    fn name(&self, field: i32) -> &str {
        self.schema.name_by_field_id(field).unwrap_or_default()
    }
}

/// The column that `search` ranks by.
pub fn vector_column(search: &VectorSearch, view: &View) -> Result<VectorColumn> {
    Names::new(view, &Context::at(Utc::now())).vector_column(search)
}

/// Says why `column` cannot be searched by `values`, if it cannot.
pub fn check_values(
    values: &[f32],
    column: VectorColumn,
    view: &View,
) -> std::result::Result<(), String> {
    Names::new(view, &Context::at(Utc::now())).check_values(values, column)
}

/// `fixed_now` is what `now()` stood for on an earlier page.
pub fn context_of(request: &SearchRequest, fixed_now: Option<DateTime<Utc>>) -> Context {
    Context::at(fixed_now.or(request.now).unwrap_or_else(Utc::now))
}

pub fn bad(part: &str, cause: impl std::fmt::Display) -> QueryError {
    ErrorCode::BadRequest.because(format!("{part}: {cause}"))
}

/// Whether the request's columns, filters, facets and words are few enough to be quick to parse.
pub fn is_short(request: &SearchRequest) -> bool {
    const FILTER_BYTES: usize = 1024;
    const NAMES: usize = 100;
    const TEXT_BYTES: usize = 256;
    let values = request.facets.iter().flatten().chain(&request.group_by);
    let expressions = request.conditions().chain(values.map(String::as_str));
    request.select.as_ref().is_none_or(|names| names.len() <= NAMES)
        && expressions.map(str::len).sum::<usize>() <= FILTER_BYTES
        && request.text.as_ref().is_none_or(|text| text.query.len() <= TEXT_BYTES)
}

/// How a message names the filter at `index` of the `count` in the request's `vector.<field>`.
pub fn example_name(field: &str, index: usize, count: usize) -> String {
    if count == 1 { format!("vector.{field}") } else { format!("vector.{field}[{index}]") }
}
