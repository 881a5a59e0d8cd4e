//! The other tables that subqueries and joins read. Each stays at one version for all of a query's pages, or
//! for all of a batch, as the searched table is. So is the earlier snapshot that `since` names.

use std::sync::Arc;

use iceberg::spec::MAIN_BRANCH;
use itertools::Itertools;
use lakepin_blocks::to_bytes;
use lakepin_version::{Resolution, WantedSnapshot};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};
use xxhash_rust::xxh3::xxh3_64;

use super::plan::bad;
use super::source::{Origin, Source, Wanted, kept_names};
use super::version_choice::late;
use crate::api::{
    ErrorCode, Note, QueryError, Reading, SearchRequest, SideNames, SideSnapshot, SideSnapshots,
    Since, SnapshotChoice, SnapshotName,
};
use crate::failure::Result;
use crate::follow::FollowedTable;
use crate::limits::SIDE_TABLES;
use crate::node::Node;

type SideOutcome<T> = std::result::Result<T, QueryError>;

/// Which tables a query's sender may search.
#[derive(Clone)]
pub enum Rights {
    /// Every table.
    All,
    /// Those whose names this does not refuse.
    Checked(Arc<Check>),
}

impl Rights {
    /// Refuses a table that the sender may not search, or no longer.
    pub fn check(&self, table: &str) -> SideOutcome<()> {
        match self {
            Self::All => Ok(()),
            Self::Checked(check) => check(table),
        }
    }
}

type Check = dyn Fn(&str) -> SideOutcome<()> + Send + Sync;

/// One version of a table that a subquery reads.
#[derive(Clone)]
pub struct Side {
    pub source: Source,
    /// A digest of the choice that it was found for, if a request made one.
    chosen: Option<u64>,
    /// Whether it is whatever version the query itself searches.
    is_searched: bool,
}

/// What a cursor or a batch remembers of a [`Side`].
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct SideOrigin {
    pub table: Arc<str>,
    pub version: Origin,
    /// Whether it is read as it was before its first snapshot.
    pub is_empty: bool,
    /// A digest of the choice that it was found for, if a request made one.
    pub chosen: Option<u64>,
}

/// The sides that a query or a batch has taken so far, and the way to further ones.
#[derive(Clone)]
pub struct Sides {
    rights: Rights,
    /// The table that the request searches, and how it chooses its snapshot.
    table: Arc<str>,
    searched: Wanted,
    /// By each name under which a table was asked for.
    taken: Vec<TakenSide>,
    /// How many more it may take.
    room: usize,
    /// Whether the request must stay with the heads that it takes, since it may have given part of its answer.
    pub is_bound: bool,
}

#[derive(Clone)]
struct TakenSide {
    name: String,
    /// The digest of a choice of `since`, or of one that some queries of a batch make for themselves.
    /// Nothing else reads it.
    only_for: Option<u64>,
    side: SideOutcome<Side>,
}

impl Sides {
    /// For a request that wants the `searched` snapshot of `table`.
    pub fn new(rights: Rights, table: &FollowedTable, searched: Wanted) -> Self {
        let (table, taken) = (table.name.clone(), Vec::new());
        Self { rights, table, searched, taken, room: SIDE_TABLES, is_bound: true }
    }

    /// Goes on for a query that sends this `reading` back.
    pub fn repeat(&mut self, reading: Option<&Reading>) {
        self.searched.kept = kept_names(reading);
    }

    /// Takes the versions that earlier pages or requests have read, and then the `chosen` ones.
    pub async fn begin(
        &mut self,
        node: &Node,
        earlier: &[SideOrigin],
        chosen: &SideSnapshots,
        deadline: Instant,
    ) -> SideOutcome<()> {
        for origin in earlier {
            let side = Box::pin(self.resumed(node, origin, deadline)).await?;
            self.add(&origin.table, None, Ok(side));
        }
        for (name, choice) in chosen {
            let side =
                Box::pin(self.take(node, name, WantedSide::Chosen(choice), deadline)).await?;
            side.check(choice)?;
        }
        Ok(())
    }

    /// The same for one `query`, which may also have a `since`.
    pub async fn begin_query(
        &mut self,
        node: &Node,
        earlier: &[SideOrigin],
        query: &SearchRequest,
        deadline: Instant,
    ) -> SideOutcome<()> {
        let Some(since) = &query.since else {
            return self.begin(node, earlier, &query.side_snapshots, deadline).await;
        };
        let is_of_since = |it: &SideOrigin| it.chosen == WantedSide::Since(since).only_for();
        let (own, others): (Vec<_>, Vec<_>) = earlier.iter().cloned().partition(is_of_since);
        self.resume_own(node, &own, deadline).await;
        Box::pin(self.since(node, since, deadline)).await?;
        self.begin(node, &others, &query.side_snapshots, deadline).await
    }

    /// The version of the snapshot that `since` names.
    pub async fn since(
        &mut self,
        node: &Node,
        since: &Since,
        deadline: Instant,
    ) -> SideOutcome<Side> {
        let table = self.table.clone();
        self.take(node, &table, WantedSide::Since(since), deadline)
            .await
            .map_err(|error| of_since(error.code.because(without_side(&table, &error.message))))
    }

    /// Takes what queries of a batch chose for themselves in its `earlier` requests. A failure is only theirs.
    pub async fn resume_own(&mut self, node: &Node, earlier: &[SideOrigin], deadline: Instant) {
        for origin in earlier {
            let side = Box::pin(self.resumed(node, origin, deadline)).await;
            self.add(&origin.table, origin.chosen, side);
        }
    }

    async fn resumed(
        &self,
        node: &Node,
        origin: &SideOrigin,
        deadline: Instant,
    ) -> SideOutcome<Side> {
        let table = self.table(node, &origin.table, deadline).await?;
        let source = origin.version.resume(node, &table, origin.is_empty, deadline).await;
        let source = source.map_err(|error| of_side(&origin.table, error))?;
        Ok(Side { source, chosen: origin.chosen, is_searched: false })
    }

    /// The version of the table of this `name`. The table that is `searched` has that one, unless the
    /// request has chosen another.
    pub async fn of(
        &mut self,
        node: &Node,
        name: &str,
        searched: &Source,
        deadline: Instant,
    ) -> SideOutcome<Side> {
        self.take(node, name, WantedSide::Usual(searched), deadline).await
    }

    /// The sides of one `query` of a batch: its own choices, and for other tables the batch's. All
    /// queries that make the same choice get the same version.
    pub async fn of_query(
        &mut self,
        node: &Node,
        query: &SearchRequest,
        deadline: Instant,
    ) -> SideOutcome<Self> {
        self.repeat(query.reading.as_ref());
        let mut own = Vec::new();
        for (name, choice) in &query.side_snapshots {
            own.push((
                name,
                Box::pin(self.take(node, name, WantedSide::Own(choice), deadline)).await?,
            ));
        }
        let is_chosen = |side: &Side| own.iter().any(|(_, it)| it.table() == side.table());
        let mut taken: Vec<_> = (own.iter())
            .map(|(name, side)| TakenSide {
                name: name.to_string(),
                only_for: None,
                side: Ok(side.clone()),
            })
            .collect();
        let shared = self.taken.iter().filter(|it| it.only_for.is_none());
        taken.extend(shared.filter(|it| !it.side.as_ref().is_ok_and(is_chosen)).cloned());
        if let Some(since) = &query.since {
            let side = Box::pin(self.since(node, since, deadline)).await?;
            let (name, only_for) = (self.table.to_string(), side.chosen);
            taken.push(TakenSide { name, only_for, side: Ok(side) });
        }
        Ok(Self { taken, ..self.clone() })
    }

    /// Goes on with `side`, which has taken the place of another version of its snapshot.
    pub fn replace(&mut self, side: &Side) {
        let all = self.taken.iter_mut().flat_map(|it| &mut it.side);
        all.filter(|it| it.identity() == side.identity()).for_each(|it| *it = side.clone());
    }

    /// Refuses a table that the sender may not search, or no longer.
    pub fn check_right(&self, name: &str) -> SideOutcome<()> {
        self.rights.check(name)
    }

    /// Those that it has taken.
    pub fn all(&self) -> impl Iterator<Item = &Side> {
        self.taken.iter().flat_map(|it| &it.side)
    }

    /// Has their snapshots kept for a stream. One that only some queries have chosen fails only those.
    pub async fn keep(&mut self, deadline: impl Fn() -> Instant) -> SideOutcome<()> {
        for TakenSide { only_for, side, .. } in &mut self.taken {
            let Ok(taken) = side else { continue };
            match taken.keep(deadline()).await {
                Err(error) if only_for.is_some() => *side = Err(error),
                kept => kept?,
            }
        }
        Ok(())
    }

    /// What a batch must remember: the versions for all its queries, and those that some chose for themselves.
    pub fn origins(&self) -> [Vec<SideOrigin>; 2] {
        [false, true].map(|is_own| {
            let taken = self.taken.iter().filter(|it| it.only_for.is_some() == is_own);
            let sides = taken.flat_map(|it| &it.side).filter(|it| !it.is_searched);
            let origins = sides.map(|side| side.origin());
            origins.unique_by(|it| (it.table.clone(), it.chosen)).collect()
        })
    }

    async fn take(
        &mut self,
        node: &Node,
        name: &str,
        wanted: WantedSide<'_>,
        deadline: Instant,
    ) -> SideOutcome<Side> {
        let only_for = wanted.only_for();
        let known = self.taken.iter_mut().find(|it| it.name == name && it.only_for == only_for);
        if let Some(TakenSide { side, .. }) = known {
            if let (Ok(side), WantedSide::Usual(searched)) = (&mut *side, wanted)
                && side.is_searched
            {
                *side = Side::searched(searched, self.is_bound);
            }
            return side.clone();
        }
        if self.room == 0 {
            let cause = format!(
                "subqueries, joins and `since` may read at most {SIDE_TABLES} tables or snapshots"
            );
            return Err(bad("filter", cause));
        }
        let side = match self.table(node, name, deadline).await {
            Ok(table) => self.version_of(node, table, wanted, deadline).await,
            Err(error) => Err(error),
        };
        self.add(name, only_for, side.clone());
        side
    }

    fn add(&mut self, name: &str, only_for: Option<u64>, side: SideOutcome<Side>) {
        self.taken.push(TakenSide { name: name.to_owned(), only_for, side });
        self.room = self.room.saturating_sub(1);
    }

    /// The right comes first, so that a refusal does not tell whether the table exists.
    async fn table(
        &self,
        node: &Node,
        name: &str,
        deadline: Instant,
    ) -> SideOutcome<Arc<FollowedTable>> {
        self.check_right(name)?;
        let table = timeout_at(deadline, node.tables.table_named(name)).await.map_err(late);
        table.flatten().map_err(|error| of_side(name, error))
    }

    async fn version_of(
        &self,
        node: &Node,
        table: Arc<FollowedTable>,
        wanted: WantedSide<'_>,
        deadline: Instant,
    ) -> SideOutcome<Side> {
        let alike = self.taken.iter().filter(|it| it.only_for == wanted.only_for());
        let mut known = alike.flat_map(|it| &it.side).filter(|it| !it.is_searched);
        if let Some(side) = known.find(|side| *side.table() == table.name) {
            return Ok(side.clone());
        }
        let chosen = match wanted {
            WantedSide::Usual(searched) if searched.table.name == table.name => {
                return Ok(Side::searched(searched, self.is_bound));
            }
            WantedSide::Usual(_) => None,
            WantedSide::Since(since) => {
                let earlier = Wanted { choice: Some(since.snapshot.clone()), ..Wanted::default() };
                let source = match (earlier.open(node, &table, deadline).await, &since.snapshot) {
                    // A follower names the snapshot of its last answer, which no tag keeps.
                    (Err(error), SnapshotChoice::Exact(id))
                        if error.code == ErrorCode::SnapshotExpired =>
                    {
                        let held = timeout_at(deadline, Source::lately_served(&table, id.0));
                        Box::pin(held).await.map_err(late)??.ok_or(error)?
                    }
                    (source, _) => source?,
                };
                return Ok(Side { source, chosen: wanted.only_for(), is_searched: false });
            }
            WantedSide::Chosen(chosen) | WantedSide::Own(chosen) => Some(chosen),
        };
        let failed = |error| of_side(&table.name, error);
        let choice = match chosen {
            None => {
                let choice = Box::pin(self.usual_choice(&table, deadline)).await;
                choice.map_err(|failure| failed(failure.for_client(true)))?
            }
            Some(chosen) => chosen.as_ref().map(SideSnapshot::choice),
        };
        let wanted = Wanted { choice, ..self.searched.clone() };
        let source = wanted.open(node, &table, deadline).await.map_err(failed)?;
        let schema = chosen.and_then(|it| it.as_ref()?.schema_id()).map(Reading::of_schema);
        let mut source = source.read_as(schema.as_ref()).map_err(failed)?;
        (source.is_empty, source.is_bound) =
            (chosen == Some(&None), source.is_bound || self.is_bound);
        Ok(Side { source, chosen: chosen.map(digest), is_searched: false })
    }

    /// For a `table` that the request does not name. A time holds for every table, and a ref for each
    /// that has one of that name. Only a table that is known to have none is read at its head.
    async fn usual_choice(
        &self,
        table: &FollowedTable,
        deadline: Instant,
    ) -> Result<Option<SnapshotChoice>> {
        let holds = match &self.searched.choice {
            Some(SnapshotChoice::AsOf(_)) => true,
            Some(SnapshotChoice::Ref(name)) if name != MAIN_BRANCH => {
                table.observer.uses.note();
                let wanted = WantedSnapshot::Ref(name.clone());
                let found = timeout_at(deadline, table.observer.resolve(&wanted)).await;
                found.map_err(late)?? != Resolution::Unknown
            }
            _ => false,
        };
        Ok(self.searched.choice.clone().filter(|_| holds))
    }
}

#[derive(Clone, Copy)]
enum WantedSide<'a> {
    Usual(&'a Source),
    Chosen(&'a Option<SideSnapshot>),
    /// Chosen by one query of a batch.
    Own(&'a Option<SideSnapshot>),
    Since(&'a Since),
}

impl WantedSide<'_> {
    fn only_for(self) -> Option<u64> {
        match self {
            Self::Usual(_) | Self::Chosen(_) => None,
            Self::Own(choice) => Some(digest(choice)),
            Self::Since(since) => Some(xxh3_64(&to_bytes(&("since", &since.snapshot)))),
        }
    }
}

impl Side {
    fn searched(searched: &Source, is_bound: bool) -> Self {
        let mut source = searched.clone();
        source.is_bound |= is_bound;
        Self { source, chosen: None, is_searched: true }
    }

    pub fn table(&self) -> &Arc<str> {
        &self.source.table.name
    }

    pub fn origin(&self) -> SideOrigin {
        let (version, is_empty) = (self.source.origin(), self.source.is_empty);
        SideOrigin { table: self.table().clone(), version, is_empty, chosen: self.chosen }
    }

    /// What it shares with any version that takes its place.
    pub fn identity(&self) -> (Arc<str>, Option<u64>, Option<i64>) {
        (self.table().clone(), self.chosen, self.name().map(|it| it.id.0))
    }

    pub fn name(&self) -> Option<SnapshotName> {
        self.source.view.snapshot_name().filter(|_| !self.source.is_empty)
    }

    /// Refuses a `choice` that it is not known to meet.
    pub fn check(&self, choice: &Option<SideSnapshot>) -> SideOutcome<()> {
        let is_met = match (choice.as_ref().map(SideSnapshot::choice), self.name()) {
            _ if self.chosen == Some(digest(choice)) => true,
            (None, own) => own.is_none(),
            (Some(SnapshotChoice::Exact(id)), Some(own)) => {
                let schema_id = choice.as_ref().and_then(SideSnapshot::schema_id);
                own.id == id && schema_id.is_none_or(|it| it == own.schema_id)
            }
            (Some(SnapshotChoice::AtLeast(id)), Some(_)) => self.source.view.descends_from(id.0),
            _ => false,
        };
        let cause = "all pages of a query, and all requests of a batch, read one snapshot of it";
        is_met
            .then_some(())
            .ok_or_else(|| bad("side_snapshots", format!("{}: {cause}", self.table())))
    }

    /// Refuses an `earlier` reading by which its columns stood for something else.
    pub fn check_reading(&self, earlier: &Reading) -> SideOutcome<()> {
        let (own, start) = (self.note(), format!("{}: ", self.table()));
        match earlier.notes(Note::Side).find(|note| note.starts_with(&start)) {
            Some(note) if note != own => {
                Err(bad("reading", format!("the columns of {} have changed", self.table())))
            }
            _ => Ok(()),
        }
    }

    /// What an answer's reading says of it.
    pub fn note(&self) -> String {
        let reading = self.source.view.reading();
        let digests =
            [Note::Columns, Note::NameMapping].map(|it| reading.note(it).unwrap_or_default());
        format!("{}: {}", self.table(), digests.join(" ").trim_end())
    }

    /// Has its snapshot kept for a cursor's next page, or for a batch.
    pub async fn keep(&self, deadline: Instant) -> SideOutcome<()> {
        if self.is_searched {
            return Ok(());
        }
        self.source.keep(deadline).await.map_err(|error| of_side(self.table(), error))
    }
}

fn digest(choice: &Option<SideSnapshot>) -> u64 {
    xxh3_64(&to_bytes(&choice.as_ref().map(|it| (it.choice(), it.schema_id()))))
}

/// An answer's `side_snapshots`.
pub fn names_of(sides: &[Side]) -> SideNames {
    sides.iter().map(|side| (side.table().to_string(), side.name())).collect()
}

/// The client must not take it for a failure of the searched table.
pub fn of_side(table: &str, QueryError { code, message }: QueryError) -> QueryError {
    code.because(start_of_refusal(table) + &message)
}

pub fn of_since(QueryError { code, message }: QueryError) -> QueryError {
    code.because(format!("since.snapshot: {message}"))
}

/// `message` without what [`of_side`] has put before it.
pub fn without_side<'a>(table: &str, message: &'a str) -> &'a str {
    message.strip_prefix(&start_of_refusal(table)).unwrap_or(message)
}

fn start_of_refusal(table: &str) -> String {
    format!("subquery of {table}: ")
}
