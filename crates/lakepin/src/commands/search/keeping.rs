//! `--keep` of `search` and `mine`: finds every snapshot that the queries read, and tags them all before any
//! row is written. The queries then name those snapshots, and mean what they meant without the flag.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use lakepin_lake::{Catalog, Table, TableName};
use lakepin_query::api::{
    AnswerBody, ErrorCode, Reading, SearchRequest, SideNames, SideSnapshot, SideSnapshots,
    SnapshotChoice, SnapshotId, SnapshotName, sides_to_repeat,
};
use lakepin_sql::tables_of_subqueries;

use super::{ApiClient, summary};
use crate::exit;

const TRIES: usize = 3;

/// Keeps what `queries` read of `table` and of others under `name`, and makes them name it. They must
/// agree on `snapshot`. If all of them are refused, or a name is taken, it leaves no tag.
pub async fn keep(
    mut queries: Vec<&mut SearchRequest>,
    table: &TableName,
    name: &str,
    client: &mut ApiClient,
    catalog: &Catalog,
) -> anyhow::Result<()> {
    let Some(first) = queries.first() else { return Ok(()) };
    let (mut snapshot, mut sides) = (first.snapshot.clone(), first.side_snapshots.clone());
    ensure!(
        queries.iter().all(|query| query.side_snapshots == sides),
        exit::usage("--keep keeps one snapshot of each table: name it with --side-snapshot")
    );
    ensure!(
        queries.iter().all(|query| query.cursor.is_none()),
        exit::usage("--keep cannot go with a cursor")
    );
    ensure!(
        queries.iter().all(|query| query.since.is_none()),
        exit::usage(
            "--keep cannot keep the snapshot of --since: keep both with `lakepin keep`, and name \
             them by --since and --ref"
        )
    );
    for _ in 0..TRIES {
        let read = Read::by(&queries, &snapshot, &sides, table, client).await?;
        let tags = read.tags(table, name, catalog).await?;
        // Expiry can take a served snapshot while the next is being indexed.
        if let Some(tag) = tags.iter().find(|tag| tag.has_expired()) {
            tag.ask_for_next(&mut snapshot, &mut sides)?;
            continue;
        }
        let mut are_served = Vec::new();
        for Tag { table, name, snapshot, .. } in &tags {
            let checked = lakepin_version::require_keepable(catalog, table, name, snapshot.id.0);
            are_served.push(checked.await.with_context(|| {
                format!("cannot keep snapshot {} of {}", snapshot.id, table.name)
            })?);
        }
        read.rehearse(&tags, are_served[0], client).await?;
        // The searched table's tag comes last. Without the others, its name would read newer labels.
        for tag in &tags[1..] {
            tag.set(catalog).await?;
        }
        if let Err(error) = tags[0].set(catalog).await {
            let tag = Tag { table: catalog.load(table).await?, ..tags[0].clone() };
            ensure!(tag.has_expired(), error);
            sides = sides_to_repeat(&read.sides);
            tag.ask_for_next(&mut snapshot, &mut sides)?;
            continue;
        }
        // Answers for a name have no age.
        read.staleness_ms.inspect(|ms| eprintln!("{}", summary::staleness(*ms)));
        for query in &mut queries {
            **query = read.fixed(query, SnapshotChoice::Ref(name.to_owned()), &tags);
        }
        return Ok(());
    }
    let cause = "each snapshot that was served had expired before it could be kept";
    Err(ErrorCode::IndexBehind.because(cause).into())
}

/// All that some queries read.
struct Read {
    snapshot: SnapshotName,
    /// The other snapshots, which their subqueries read.
    sides: SideNames,
    /// A query of each kind that asks for no rows, and how it was read.
    trials: BTreeMap<Kind, (SearchRequest, Reading)>,
    staleness_ms: Option<u64>,
}

/// Queries of one kind search the same columns and read the same tables.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Kind {
    schema_id: Option<i32>,
    vector: Option<Option<String>>,
    text: Option<(Option<String>, Option<Vec<String>>)>,
    tables: BTreeSet<String>,
}

impl Kind {
    fn of(query: &SearchRequest) -> Self {
        Self {
            schema_id: query.reading.as_ref().map(|reading| reading.schema_id),
            vector: query.vector.as_ref().map(|it| it.column.clone()),
            text: query.text.as_ref().map(|it| (it.column.clone(), it.columns.clone())),
            tables: query
                .conditions()
                .flat_map(tables_of_subqueries)
                .chain(query.join.values().map(|it| it.table.clone()))
                .collect(),
        }
    }
}

impl Read {
    /// Asks a node. A query that it refuses reads nothing, so the next of its kind is tried.
    async fn by(
        queries: &[&mut SearchRequest],
        snapshot: &Option<SnapshotChoice>,
        chosen: &SideSnapshots,
        table: &TableName,
        client: &mut ApiClient,
    ) -> anyhow::Result<Self> {
        let (mut read, mut refusal) = (None::<Self>, None);
        for query in queries {
            let kind = Kind::of(query);
            if read.as_ref().is_some_and(|it| it.trials.contains_key(&kind)) {
                continue;
            }
            let mut trial = SearchRequest { snapshot: snapshot.clone(), ..without_rows(query) };
            trial.side_snapshots = chosen.clone();
            trial.side_snapshots.extend(read.iter().flat_map(|it| sides_to_repeat(&it.sides)));
            let answer = match tried(query, &trial, client).await {
                Ok(answer) => answer,
                Err(error) if exit::is_worth_a_retry(&error) => return Err(error),
                Err(error) => {
                    refusal.get_or_insert(error);
                    continue;
                }
            };
            let read_sides = answer.other_sides(&table.to_string());
            let snapshot =
                answer.snapshot.context(exit::not_found("the table has no snapshot to keep"))?;
            let reading = answer.reading.unwrap_or(Reading::of_schema(snapshot.schema_id));
            let (sides, trials, staleness_ms) = Default::default();
            let read = read.get_or_insert(Self { snapshot, sides, trials, staleness_ms });
            read.staleness_ms = read.staleness_ms.max(answer.staleness_ms);
            read.sides.extend(read_sides);
            read.trials.insert(kind, (trial, reading));
        }
        read.ok_or_else(|| refusal.expect("a query was tried"))
    }

    /// The tags that keep it, that of the `searched` table first.
    async fn tags(
        &self,
        searched: &TableName,
        name: &str,
        catalog: &Catalog,
    ) -> anyhow::Result<Vec<Tag>> {
        let (table, snapshot) = (catalog.load(searched).await?, self.snapshot.clone());
        let mut tags = vec![Tag { table, snapshot, name: name.to_owned(), side: None }];
        for (side, snapshot) in &self.sides {
            let Some(snapshot) = snapshot.clone() else { continue };
            let table = catalog.load(&side.parse().map_err(anyhow::Error::msg)?).await?;
            let is_second = snapshot.id != self.snapshot.id && table.name.resembles(searched);
            let name = if is_second { format!("{name}-side") } else { name.to_owned() };
            tags.push(Tag { table, snapshot, name, side: Some(side.clone()) });
        }
        Ok(tags)
    }

    /// A name that `is_served` keeps its definition, and any other gets its snapshot's. So what was read by
    /// a name must first prove to mean the same without it.
    async fn rehearse(
        &self,
        tags: &[Tag],
        is_served: bool,
        client: &mut ApiClient,
    ) -> anyhow::Result<()> {
        let name = &tags[0].name;
        let choice = match is_served {
            true => SnapshotChoice::Ref(name.clone()),
            false => SnapshotChoice::Exact(self.snapshot.id),
        };
        for (trial, _) in self.trials.values().filter(|(_, reading)| reading.has_refs()) {
            let answer = client.answer(&self.fixed(trial, choice.clone(), tags)).await;
            answer.with_context(|| format!("`{name}` would not give the same answer"))?;
        }
        Ok(())
    }

    /// `query` on the snapshot of this `choice`, with all else that it reads.
    fn fixed(&self, query: &SearchRequest, choice: SnapshotChoice, tags: &[Tag]) -> SearchRequest {
        let own = query.reading.as_ref();
        let names: BTreeSet<_> = tags.iter().map(|tag| &tag.name).collect();
        let reading = match self.trials.get(&Kind::of(query)) {
            Some((_, reading)) => reading.for_another_query(own, names),
            None => own.cloned().unwrap_or(Reading::of_schema(self.snapshot.schema_id)),
        };
        SearchRequest {
            snapshot: Some(choice),
            side_snapshots: sides_to_repeat(&self.sides),
            reading: Some(reading),
            ..query.clone()
        }
    }
}

/// The answer to the `trial` of `query`, unless a node refuses the counts or the limit that the trial lacks.
/// It is asked for those with a filter that no row passes.
async fn tried(
    query: &SearchRequest,
    trial: &SearchRequest,
    client: &mut ApiClient,
) -> anyhow::Result<AnswerBody> {
    let answer = client.answer(trial).await?;
    if query.has_counts() || query.limit > Some(0) {
        let SearchRequest { snapshot, side_snapshots, .. } = trial.clone();
        let (filter, reading) = (Some("FALSE".into()), answer.reading.clone());
        let whole = SearchRequest { filter, reading, snapshot, side_snapshots, ..query.clone() };
        client.answer(&whole).await?;
    }
    Ok(answer)
}

/// It reads the tables that `query` reads, for as little work as that takes.
fn without_rows(query: &SearchRequest) -> SearchRequest {
    let mut aggregates = query.aggregates.clone();
    aggregates.retain(|_, sql| !tables_of_subqueries(sql).is_empty());
    SearchRequest { limit: Some(0), aggregates, ..query.clone().without_counts() }
}

/// A tag to set.
#[derive(Clone)]
struct Tag {
    table: Table,
    snapshot: SnapshotName,
    name: String,
    /// The table's name in `side_snapshots`, unless this is the searched snapshot.
    side: Option<String>,
}

impl Tag {
    fn has_expired(&self) -> bool {
        self.table.metadata.snapshot_by_id(self.snapshot.id.0).is_none()
    }

    /// Makes the choice of its table wait for the head, unless that names the very snapshot.
    fn ask_for_next(
        &self,
        snapshot: &mut Option<SnapshotChoice>,
        sides: &mut SideSnapshots,
    ) -> anyhow::Result<()> {
        let choice = match self.side.as_ref().map(|side| sides.get(side)) {
            None => snapshot.clone(),
            Some(Some(chosen)) => chosen.as_ref().map(SideSnapshot::choice),
            Some(None) => snapshot.clone().filter(|it| matches!(it, SnapshotChoice::AsOf(_))),
        };
        let takes_any = matches!(choice, None | Some(SnapshotChoice::AtLeast(_)));
        let head = self.table.metadata.current_snapshot_id().filter(|_| takes_any);
        let gone = format!("snapshot {} of {} has expired", self.snapshot.id, self.table.name);
        let next = SnapshotChoice::AtLeast(SnapshotId(head.context(exit::not_found(gone))?));
        match &self.side {
            Some(side) => _ = sides.insert(side.clone(), Some(SideSnapshot::Chosen(next))),
            None => *snapshot = Some(next),
        }
        Ok(())
    }

    async fn set(&self, catalog: &Catalog) -> anyhow::Result<()> {
        let Self { table, name, snapshot: SnapshotName { id, schema_id, .. }, side } = self;
        let kept = lakepin_version::keep(catalog, table, name, Some(id.0)).await;
        kept.with_context(|| {
            format!("cannot keep snapshot {id} of {} by `lakepin keep`", table.name)
        })?;
        if let Some(side) = side {
            eprintln!("{side}: kept snapshot {id} as {name}, for --side-snapshot {side}={name}");
            return Ok(());
        }
        eprintln!("{}", crate::commands::keep::confirmation(id.0, name));
        let own_schema = table.metadata.snapshot_by_id(id.0).and_then(|kept| kept.schema_id());
        if own_schema.is_some_and(|own| own != *schema_id) {
            eprintln!(
                "the table's columns have changed since that snapshot: --ref names them as they \
                 were then, and --repeat as they are now"
            );
        }
        Ok(())
    }
}
