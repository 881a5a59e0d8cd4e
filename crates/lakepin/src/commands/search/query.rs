//! The flags that make a request.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use chrono::{DateTime, Utc};
use itertools::Itertools;
use lakepin_lake::TableName;
use lakepin_query::api::{
    ClipSearch, Combine, JoinedTable, Rank, Sample, SearchRequest, SideSnapshot, Since,
    SnapshotChoice, SnapshotId, TextMode, parse_time,
};
use serde::de::DeserializeOwned;

use super::snapshot_text::SnapshotText;
use super::{ApiClient, vector_file};
use crate::commands::column_list::{ColumnList, names};
use crate::exit;

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Query")]
pub struct QueryArgs {
    /// Rank by distance to the one row that this filter picks. Repeat it for several examples
    #[arg(long, value_name = "FILTER", group = "ranking")]
    like: Vec<String>,
    /// How several --like rows rank: by their mean, or each row by the nearest of them [default: mean]
    #[arg(long, value_name = "HOW", value_parser = ["mean", "nearest"])]
    combine: Option<String>,
    /// Move away from the one row that this filter picks. It may be repeated
    #[arg(long, value_name = "FILTER")]
    unlike: Vec<String>,
    /// Rank by distance to this vector: a JSON array, a .json or .npy file, or - for standard input
    #[arg(long, value_name = "VECTOR", group = "ranking")]
    vector: Option<String>,
    /// Rank by distance to this text, which the column's encoder turns into a vector
    #[arg(long, value_name = "TEXT", group = "ranking", allow_hyphen_values = true)]
    prompt: Option<String>,
    /// Rank by distance to this picture, in the same way. - is standard input
    #[arg(long, value_name = "FILE", group = "ranking")]
    image: Option<PathBuf>,
    /// Only rows whose score is at most this match. Such a ranking does not end at 10,000 hits
    #[arg(long, value_name = "SCORE", allow_negative_numbers = true)]
    max_distance: Option<f64>,
    /// The vector column [default: the index's first]
    #[arg(long, value_name = "COL")]
    vector_column: Option<String>,
    /// Words, "phrases", -exclusions and OR
    #[arg(long, value_name = "QUERY", allow_hyphen_values = true)]
    text: Option<String>,
    /// How --text is read. With `any` it is plain text, of which a row needs any one word
    #[arg(long, value_name = "MODE", value_parser = ["grammar", "any"])]
    text_mode: Option<String>,
    /// The text column, or several [default: the index's first]
    #[arg(long, value_name = "COL,…", alias = "text-columns")]
    text_column: Option<Vec<ColumnList>>,
    /// A SQL WHERE expression over filter columns
    #[arg(long, value_name = "SQL", allow_hyphen_values = true)]
    filter: Option<String>,
    /// Join another table by these filter columns, so that ALIAS.COL can be selected, tested and counted. It may be repeated
    #[arg(long, value_name = "ALIAS=TABLE:COL,…", value_parser = joined_table)]
    join: Vec<(String, JoinedTable)>,
    /// Only rows whose key matched no row in this earlier snapshot: a tag if the table has it, or else an id or an ISO 8601 time
    #[arg(long, value_name = "ID|TIME|TAG", allow_negative_numbers = true, value_parser = SnapshotText::with_times)]
    since: Option<SnapshotText>,
    /// The filter columns that tell which rows are the same, for --since
    #[arg(long, value_name = "COL,…")]
    since_key: Option<Vec<ColumnList>>,
    /// What now() stands for in the snapshot of --since, as a follower prints it [default: the same as --now]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since_now: Option<DateTime<Utc>>,
    /// What now() stands for in filters, such as 2027-01-04T10:00:00Z
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    now: Option<DateTime<Utc>>,
    /// The columns of each hit [default: all but vectors, variants and binary columns]
    #[arg(long, value_name = "COL,…")]
    select: Option<Vec<ColumnList>>,
    /// The most hits, up to 10,000 [default: 10]
    #[arg(long, value_name = "N")]
    limit: Option<u64>,
    /// Answer from this snapshot or a descendant
    #[arg(long, value_name = "ID", group = "when", allow_negative_numbers = true)]
    at_least: Option<i64>,
    /// Answer from exactly this snapshot
    #[arg(long, value_name = "ID", group = "when", allow_negative_numbers = true)]
    snapshot: Option<i64>,
    /// Answer from the snapshot that this tag names. Subqueries read it too, in each table that has it
    #[arg(long = "ref", value_name = "TAG", group = "when")]
    tag: Option<String>,
    /// Answer from the snapshot that was the head at this ISO 8601 time, by default in UTC
    #[arg(long, value_name = "TIME", group = "when", value_parser = parse_time)]
    as_of: Option<chrono::DateTime<chrono::Utc>>,
    /// Answer the subqueries and joins of this table from the snapshot of this tag, or else with this id. It may be repeated
    #[arg(long, value_name = "TABLE=ID|TAG", value_parser = side_snapshot)]
    side_snapshot: Vec<(String, SnapshotText)>,
    /// Accept a snapshot that was the head this long ago, as in an outage [default: 60,000]
    #[arg(long, value_name = "MS")]
    max_staleness_ms: Option<u64>,
    /// How long a page may take [default: 5,000, or 60,000 with --all or for clips by example]
    #[arg(long, value_name = "MS")]
    deadline_ms: Option<u64>,
    /// List what cannot be read instead of failing
    #[arg(long)]
    pub allow_partial: bool,
    /// Only the best hit of each value of this filter column
    #[arg(long, value_name = "COL")]
    distinct_by: Option<String>,
    /// Count the matching rows
    #[arg(long)]
    count: bool,
    /// Count the matching rows by each value of these filter columns, or of a function of one such
    /// as date_trunc('day', captured_at)
    #[arg(long, value_name = "COL,…")]
    facets: Option<Vec<ColumnList>>,
    /// Group the matching rows by up to four columns or functions of one, such as floor(force / 10)
    #[arg(long, value_name = "COL,…")]
    group_by: Option<Vec<ColumnList>>,
    /// Work this out for each group, such as "rate=avg(outcome = 'failure')". It may be repeated
    #[arg(long, value_name = "[NAME=]SQL", alias = "aggregates")]
    aggregate: Vec<String>,
    /// Order by a filter column, such as "captured_at DESC"
    #[arg(long, value_name = "ORDER")]
    order_by: Option<String>,
    /// Rank the matches in a fair order that this seed fixes
    #[arg(long, value_name = "SEED")]
    sample: Option<u64>,
    /// The filter columns that tell rows apart for --sample, such as frame_id
    #[arg(long, value_name = "COL,…")]
    sample_key: Option<Vec<ColumnList>>,
    /// Find clips whose rows meet two to four such filters in turn. Repeat it for each
    #[arg(long, value_name = "FILTER", allow_hyphen_values = true)]
    step: Vec<String>,
    /// How far a clip's last step may lie after its first: a length of time such as 3s, or a number
    #[arg(long, value_name = "LENGTH")]
    within: Option<String>,
    /// The filter columns that a clip's rows share, such as episode_id. With --like, that picks an example's rows
    #[arg(long, value_name = "COL,…")]
    clips_by: Option<Vec<ColumnList>>,
    /// The filter column in which a clip's rows follow each other, such as captured_at
    #[arg(long, value_name = "COL")]
    clips_order: Option<String>,
    /// Combine the vector and text rankings
    #[arg(long, value_name = "HOW", value_parser = ["fusion"])]
    rank: Option<String>,
    /// How much the vector ranking counts under --rank fusion [default: 1]
    #[arg(long, value_name = "WEIGHT")]
    vector_weight: Option<f64>,
    /// How much the text ranking counts under --rank fusion [default: 1]
    #[arg(long, value_name = "WEIGHT")]
    text_weight: Option<f64>,
    /// Continue from the next_cursor of the same query, as --format json prints it
    #[arg(long, value_name = "CURSOR", allow_hyphen_values = true)]
    cursor: Option<String>,
    /// Search vectors exhaustively
    #[arg(long)]
    exact: bool,
    /// Show the plan and its costs
    #[arg(long)]
    explain: bool,
    /// Start from this JSON request, or - for standard input. Flags replace its fields
    #[arg(long, value_name = "FILE")]
    request: Option<PathBuf>,
}

impl QueryArgs {
    /// Reads each flag that names a tag as that tag, whatever else it may look like.
    pub async fn find_tags(&mut self, client: &ApiClient) -> anyhow::Result<()> {
        if let Some(table) =
            self.side_snapshot.iter().map(|it| it.0.to_lowercase()).duplicates().next()
        {
            bail!(exit::usage(format!("--side-snapshot names {table} twice")));
        }
        if let Some(text) = &mut self.since {
            text.prefer_tag(client.clone()).await.context("--since")?;
        }
        for (table, text) in &mut self.side_snapshot {
            text.prefer_tag(client.for_table(table)).await.context("--side-snapshot")?;
        }
        Ok(())
    }

    /// The request that the flags make of `table`.
    pub fn request(&self, table: &TableName) -> anyhow::Result<SearchRequest> {
        self.applied_to(self.base()?, table)
    }

    /// The request that --request names, or else an empty one.
    pub fn base<T: DeserializeOwned + Default>(&self) -> anyhow::Result<T> {
        let Some(file) = &self.request else { return Ok(T::default()) };
        super::read_input(file)
            .and_then(|json| Ok(serde_json::from_slice(&json)?))
            .context(exit::usage(format!("cannot read {}", file.display())))
    }

    /// A request for no hits, whose answer has the columns that the flags select.
    pub fn columns(&self) -> SearchRequest {
        let (select, snapshot) = (names(&self.select), self.snapshot_choice());
        let max_staleness_ms = self.max_staleness_ms;
        SearchRequest {
            select,
            join: self.join.iter().cloned().collect(),
            snapshot,
            max_staleness_ms,
            limit: Some(0),
            ..SearchRequest::default()
        }
    }

    fn snapshot_choice(&self) -> Option<SnapshotChoice> {
        (self.at_least.map(|id| SnapshotChoice::AtLeast(SnapshotId(id))))
            .or(self.snapshot.map(|id| SnapshotChoice::Exact(SnapshotId(id))))
            .or(self.tag.clone().map(SnapshotChoice::Ref))
            .or(self.as_of.map(SnapshotChoice::AsOf))
    }

    /// `base`, which searches `table`, with the fields that flags replace.
    pub fn applied_to(
        &self,
        base: SearchRequest,
        table: &TableName,
    ) -> anyhow::Result<SearchRequest> {
        self.clone().replace_fields(base, &table.to_string())
    }

    fn replace_fields(self, base: SearchRequest, searched: &str) -> anyhow::Result<SearchRequest> {
        let snapshot = self.snapshot_choice();
        let values = self.vector.as_deref().map(vector_file::read).transpose();
        let values = values.context(exit::usage("cannot read --vector"))?;
        let (mut vector, mut text) = (base.vector, base.text);
        let image = self.image.as_deref().map(super::read_input).transpose();
        let image = image.context(exit::usage("cannot read --image"))?;
        let image = image.map(|bytes| BASE64_STANDARD.encode(bytes).into());
        if values.is_some() || !self.like.is_empty() || self.prompt.is_some() || image.is_some() {
            let vector = vector.get_or_insert_default();
            (vector.values, vector.like) = (values, self.like);
            (vector.prompt, vector.image) = (self.prompt, image);
        }
        if !self.unlike.is_empty() {
            let needs = exit::usage("--unlike needs --vector or --like");
            vector.as_mut().context(needs)?.unlike = self.unlike;
        }
        if let Some(how) = self.combine {
            let combine = if how == "nearest" { Combine::Nearest } else { Combine::Mean };
            vector.as_mut().context(exit::usage("--combine needs --like"))?.combine = Some(combine);
        }
        if let Some(score) = self.max_distance {
            ensure!(score.is_finite(), exit::usage("--max-distance must be a finite number"));
            let needs = exit::usage("--max-distance needs --vector or --like");
            vector.as_mut().context(needs)?.max_distance = Some(score);
        }
        if let Some(query) = self.text {
            text.get_or_insert_default().query = query;
        }
        if let Some(column) = self.vector_column {
            let needs = exit::usage("--vector-column needs --vector or --like");
            vector.as_mut().context(needs)?.column = Some(column);
        }
        if let Some(columns) = names(&self.text_column) {
            let text = text.as_mut().context(exit::usage("--text-column needs --text"))?;
            (text.column, text.columns) = (None, Some(columns));
        }
        if let Some(mode) = self.text_mode {
            let text = text.as_mut().context(exit::usage("--text-mode needs --text"))?;
            text.mode = Some(if mode == "any" { TextMode::Any } else { TextMode::Grammar });
        }
        let mut weights = base.weights;
        if self.vector_weight.or(self.text_weight).is_some() {
            let weights = weights.get_or_insert_default();
            weights.vector = self.vector_weight.or(weights.vector);
            weights.text = self.text_weight.or(weights.text);
            let are_finite = weights.both().iter().all(|weight| weight.is_finite());
            ensure!(are_finite, exit::usage("a weight must be a finite number"));
        }
        let mut side_snapshots = base.side_snapshots;
        // An earlier record names its own snapshot again if a subquery read that, which must follow.
        if snapshot.is_some() && snapshot != base.snapshot {
            side_snapshots.retain(|table, it| match it {
                Some(read @ SideSnapshot::Answered { .. })
                    if table.eq_ignore_ascii_case(searched) =>
                {
                    Some(read.choice()) != base.snapshot
                }
                _ => true,
            });
        }
        // A time also chooses the snapshots of subqueries, in place of those that a record has from
        // its answer.
        if self.as_of.is_some() && (base.snapshot.is_some() || base.reading.is_some()) {
            side_snapshots.retain(|_, it| it.as_ref().is_some_and(|it| it.schema_id().is_none()));
        }
        for (table, text) in self.side_snapshot {
            side_snapshots.retain(|other, _| !other.eq_ignore_ascii_case(&table));
            side_snapshots.insert(table, Some(SideSnapshot::Chosen(text.choice)));
        }
        if let Some(alias) = self.join.iter().map(|it| &it.0).duplicates().next() {
            bail!(exit::usage(format!("--join names {alias} twice")));
        }
        let recorded = base.since.as_ref().filter(|_| self.since.is_none());
        let now = self.since_now.or(recorded.and_then(|it| it.now));
        let (earlier, key) = base.since.map(|it| (it.snapshot, it.key)).unzip();
        let earlier = self.since.map(|it| it.choice).or(earlier);
        let since = match (earlier, names(&self.since_key).or(key)) {
            (Some(snapshot), Some(key)) => Some(Since { snapshot, key, now }),
            (None, None) if now.is_some() => bail!(exit::usage("--since-now needs --since")),
            (None, None) => None,
            _ => bail!(exit::usage("--since and --since-key need each other")),
        };
        let (seed, key) = base.sample.map(|it| (it.seed, it.key)).unzip();
        let sample = match (self.sample.or(seed), names(&self.sample_key).or(key)) {
            (Some(seed), Some(key)) => Some(Sample { seed, key }),
            (None, None) => None,
            _ => bail!(exit::usage("--sample and --sample-key need each other")),
        };
        let recorded = base.clips.unwrap_or_default();
        let clips = ClipSearch {
            by: names(&self.clips_by).unwrap_or(recorded.by),
            order: self.clips_order.unwrap_or(recorded.order),
            steps: if self.step.is_empty() { recorded.steps } else { self.step },
            within: self.within.or(recorded.within),
            among: recorded.among,
        };
        let clips = Some(clips).filter(|clips| *clips != ClipSearch::default());
        ensure!(
            clips.as_ref().is_none_or(|it| !it.by.is_empty() && !it.order.is_empty()),
            exit::usage(
                "clips need --clips-by and --clips-order, with --like or else --within and each --step"
            )
        );
        let aggregates = Some(named_aggregates(&self.aggregate)?).filter(|it| !it.is_empty());
        Ok(SearchRequest {
            side_snapshots,
            since,
            join: base.join.into_iter().chain(self.join).collect(),
            group_by: names(&self.group_by).unwrap_or(base.group_by),
            aggregates: aggregates.unwrap_or(base.aggregates),
            vector,
            text,
            filter: self.filter.or(base.filter),
            now: self.now.or(base.now),
            select: names(&self.select).or(base.select),
            limit: self.limit.or(base.limit),
            snapshot: snapshot.or(base.snapshot),
            max_staleness_ms: self.max_staleness_ms.or(base.max_staleness_ms),
            reading: base.reading,
            deadline_ms: self.deadline_ms.or(base.deadline_ms),
            allow_partial: self.allow_partial || base.allow_partial,
            distinct_by: self.distinct_by.or(base.distinct_by),
            count: self.count || base.count,
            facets: names(&self.facets).or(base.facets),
            order_by: self.order_by.or(base.order_by),
            sample,
            clips,
            rank: self.rank.map(|_| Rank::Fusion).or(base.rank),
            weights,
            cursor: self.cursor.or(base.cursor),
            exact: self.exact || base.exact,
            explain: self.explain || base.explain,
            priority: base.priority,
        })
    }
}

fn joined_table(flag: &str) -> Result<(String, JoinedTable), String> {
    const FORM: &str =
        "write an alias, =, a table, : and its key, as in ep=robots.episodes:episode_id";
    let (alias, rest) = flag.split_once('=').ok_or(FORM)?;
    let (table, key) = rest.split_once(':').ok_or(FORM)?;
    let on = names(&Some(vec![key.into()])).unwrap_or_default();
    Ok((alias.trim().to_owned(), JoinedTable { table: table.trim().to_owned(), on }))
}

fn side_snapshot(flag: &str) -> Result<(String, SnapshotText), &'static str> {
    let (table, name) =
        flag.split_once('=').ok_or("write a table, = and a snapshot's id or a tag")?;
    Ok((table.trim().to_owned(), SnapshotText::new(name)))
}

/// One without a name has its SQL for a name.
fn named_aggregates(flags: &[String]) -> anyhow::Result<BTreeMap<String, String>> {
    let mut named = BTreeMap::new();
    for flag in flags {
        let parts = flag.split_once('=').filter(|(name, _)| !name.contains('('));
        let (name, sql) = parts.unwrap_or((flag, flag));
        let is_new = named.insert(name.trim().to_owned(), sql.to_owned()).is_none();
        ensure!(is_new, exit::usage(format!("--aggregate names `{name}` twice")));
    }
    Ok(named)
}
