//! The other tables that subqueries read. Each is pinned to one version for all of a query's pages, or
//! for all of a batch, as the searched table is.

use std::sync::Arc;

use lakepin_blocks::to_bytes;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};
use xxhash_rust::xxh3::xxh3_64;

use super::kept::KeptNames;
use super::origin::{Origin, tag_of};
use super::plan::bad;
use super::reading::is_as_written;
use crate::api::{
    ErrorCode, Note, QueryError, Reading, SearchRequest, SideNames, SideSnapshot, SideSnapshots,
    SnapshotChoice, SnapshotName,
};
use crate::failure::{Failure, Result};
use crate::follow::{FollowedTable, Freshness, Staleness};
use crate::limits::SIDE_TABLES;
use crate::mount::Version;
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

type Check = dyn Fn(&str) -> SideOutcome<()> + Send + Sync;

/// One version of a table that a subquery reads.
#[derive(Clone)]
pub struct Side {
    table: Arc<FollowedTable>,
    pub version: Arc<Version>,
    pub origin: SideOrigin,
    pub staleness: Staleness,
    found: HowFound,
}

/// What a cursor or a batch remembers of a [`Side`].
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct SideOrigin {
    pub table: Arc<str>,
    pub version: Origin,
    /// Whether it is read as it was before its first snapshot.
    pub is_empty: bool,
    /// A digest of the choice that it was found for, if a request made one.
    chosen: Option<u64>,
}

#[derive(Clone, Copy)]
enum HowFound {
    AsHead,
    ByName,
    ByOrigin,
}

/// The sides that a query or a batch has pinned so far, and the way to further ones.
#[derive(Clone)]
pub struct Sides {
    rights: Rights,
    /// For a table that the request does not name.
    usual: Option<SnapshotChoice>,
    freshness: Freshness,
    kept: KeptNames,
    /// By each name under which a table was asked for.
    pinned: Vec<(String, SideOutcome<Side>)>,
}

/// The version that a query searches, and whether it is read with its snapshot's own schema.
pub type Searched<'a> = (&'a Arc<Version>, bool);

impl Sides {
    /// For a request that chooses this `snapshot` of the searched table.
    pub fn new(rights: Rights, snapshot: &Option<SnapshotChoice>, freshness: Freshness) -> Self {
        let usual = snapshot.clone().filter(|choice| matches!(choice, SnapshotChoice::AsOf(_)));
        Self { rights, usual, freshness, kept: KeptNames::default(), pinned: Vec::new() }
    }

    /// For one that sends this `reading` back.
    pub fn repeating(self, reading: Option<&Reading>) -> Self {
        Self { kept: KeptNames::of(reading), ..self }
    }

    /// Pins the versions that earlier pages or requests have read, and then the `chosen` ones.
    pub async fn begin(
        &mut self,
        node: &Node,
        earlier: &[SideOrigin],
        chosen: &SideSnapshots,
        deadline: Instant,
    ) -> SideOutcome<()> {
        for origin in earlier {
            let table = Box::pin(self.table(node, &origin.table, deadline)).await?;
            let side = Box::pin(Side::resume(node, table, origin.clone(), deadline)).await;
            let side = side.map_err(|failure| of_side(&origin.table, failure))?;
            self.pinned.push((origin.table.to_string(), Ok(side)));
        }
        for (name, choice) in chosen {
            let side = Box::pin(self.pin(node, name, WantedSide::Chosen(choice), deadline)).await?;
            side.check(choice)?;
        }
        Ok(())
    }

    /// The version of the table of this `name`. The table that is `searched` has that one, unless the
    /// request has chosen another.
    pub async fn of(
        &mut self,
        node: &Node,
        name: &str,
        searched: Searched<'_>,
        deadline: Instant,
    ) -> SideOutcome<Side> {
        self.pin(node, name, WantedSide::Usual(searched), deadline).await
    }

    /// Pins a `choice` that one query of a batch makes for all of them.
    pub async fn choose(
        &mut self,
        node: &Node,
        name: &str,
        choice: &Option<SideSnapshot>,
        deadline: Instant,
    ) {
        // The failure comes again for each query that names the table.
        _ = self.pin(node, name, WantedSide::Chosen(choice), deadline).await;
    }

    /// Goes on with `side`, which has taken the place of another version of its snapshot.
    pub fn replace(&mut self, side: &Side) {
        let all = self.pinned.iter_mut().flat_map(|(_, side)| side);
        all.filter(|it| it.origin.table == side.origin.table).for_each(|it| *it = side.clone());
    }

    /// Those that it has pinned.
    pub fn all(&self) -> impl Iterator<Item = &Side> {
        self.pinned.iter().flat_map(|(_, side)| side)
    }

    async fn pin(
        &mut self,
        node: &Node,
        name: &str,
        wanted: WantedSide<'_>,
        deadline: Instant,
    ) -> SideOutcome<Side> {
        if let Some((_, side)) = self.pinned.iter().find(|(known, _)| known == name) {
            return side.clone();
        }
        if self.pinned.len() >= SIDE_TABLES {
            return Err(bad("filter", format!("subqueries may name at most {SIDE_TABLES} tables")));
        }
        let side = match self.table(node, name, deadline).await {
            Ok(table) => self.version_of(node, table, wanted, deadline).await,
            Err(error) => Err(error),
        };
        self.pinned.push((name.to_owned(), side.clone()));
        side
    }

    /// The right comes first, so that a refusal does not tell whether the table exists.
    async fn table(
        &self,
        node: &Node,
        name: &str,
        deadline: Instant,
    ) -> SideOutcome<Arc<FollowedTable>> {
        if let Rights::Checked(check) = &self.rights {
            check(name)?;
        }
        let table = timeout_at(deadline, node.tables.table_named(name)).await.map_err(late);
        table.flatten().map_err(|error| of_side(name, error.into()))
    }

    async fn version_of(
        &self,
        node: &Node,
        table: Arc<FollowedTable>,
        wanted: WantedSide<'_>,
        deadline: Instant,
    ) -> SideOutcome<Side> {
        if let Some(side) = self.all().find(|side| side.origin.table == table.name) {
            return Ok(side.clone());
        }
        let (choice, schema_id) = match wanted {
            WantedSide::Usual((version, as_written)) if version.name.table == table.name => {
                let pinned = (version.clone(), Staleness::default());
                return Ok(Side::new(table, pinned, as_written, None, HowFound::AsHead));
            }
            WantedSide::Usual(_) => (self.usual.clone(), None),
            WantedSide::Chosen(None) => (None, None),
            WantedSide::Chosen(Some(chosen)) => (Some(chosen.choice()), chosen.schema_id()),
        };
        let failed = |failure| of_side(&table.name, failure);
        let pinned = self.kept.pin(node, &table, choice, self.freshness, deadline);
        let (pinned, choice) = pinned.await.map_err(failed)?;
        let is_named = super::names_one_snapshot(&choice);
        let reader =
            SearchRequest { reading: schema_id.map(Reading::of_schema), ..Default::default() };
        let as_written =
            is_as_written(&reader, &pinned.0, is_named).map_err(|it| failed(it.into()))?;
        let found = if is_named { HowFound::ByName } else { HowFound::AsHead };
        let mut side = Side::new(table, pinned, as_written, tag_of(&choice), found);
        if let WantedSide::Chosen(chosen) = wanted {
            (side.origin.is_empty, side.origin.chosen) = (chosen.is_none(), Some(digest(chosen)));
        }
        Ok(side)
    }
}

#[derive(Clone, Copy)]
enum WantedSide<'a> {
    Usual(Searched<'a>),
    Chosen(&'a Option<SideSnapshot>),
}

impl Side {
    fn new(
        table: Arc<FollowedTable>,
        (version, staleness): (Arc<Version>, Staleness),
        as_written: bool,
        tag: Option<String>,
        found: HowFound,
    ) -> Self {
        let own = Origin::new(&version, as_written, tag);
        let origin =
            SideOrigin { table: table.name.clone(), version: own, is_empty: false, chosen: None };
        Self { table, version, origin, staleness, found }
    }

    async fn resume(
        node: &Node,
        table: Arc<FollowedTable>,
        mut origin: SideOrigin,
        deadline: Instant,
    ) -> Result<Self> {
        table.observer.uses.note();
        let mut version =
            timeout_at(deadline, table.version(origin.version.root)).await.map_err(late)?;
        if let Err(Failure::IndexLost(lost)) = version {
            let successor = origin.version.successor(node, &table, &lost, deadline).await?;
            (version, origin.version) = (Ok(successor.0), successor.1);
        }
        let (staleness, found) = (Staleness::default(), HowFound::ByOrigin);
        Ok(Self { table, version: version?, origin, staleness, found })
    }

    /// The version of its snapshot to go on with, now that a file of this one is `lost`.
    pub async fn successor(&self, node: &Node, lost: &str, deadline: Instant) -> Result<Self> {
        let (version, own) =
            self.origin.version.successor(node, &self.table, lost, deadline).await?;
        Ok(Self {
            version,
            origin: SideOrigin { version: own, ..self.origin.clone() },
            ..self.clone()
        })
    }

    /// The ref that named it, if one did.
    pub fn tag(&self) -> Option<String> {
        self.origin.version.tag.clone()
    }

    pub fn as_written(&self) -> bool {
        self.origin.version.as_written
    }

    fn name(&self) -> Option<SnapshotName> {
        self.version.snapshot_name(self.as_written()).filter(|_| !self.origin.is_empty)
    }

    /// Refuses a `choice` that it is not known to meet.
    pub fn check(&self, choice: &Option<SideSnapshot>) -> SideOutcome<()> {
        let is_met = match (choice.as_ref().map(SideSnapshot::choice), self.name()) {
            _ if self.origin.chosen == Some(digest(choice)) => true,
            (None, own) => own.is_none(),
            (Some(SnapshotChoice::Exact(id)), Some(own)) => {
                let schema_id = choice.as_ref().and_then(SideSnapshot::schema_id);
                own.id == id && schema_id.is_none_or(|it| it == own.schema_id)
            }
            (Some(SnapshotChoice::AtLeast(id)), Some(_)) => self.version.descends_from(id.0),
            _ => false,
        };
        let cause = "all pages of a query, and all queries of a batch, read one snapshot of it";
        is_met
            .then_some(())
            .ok_or_else(|| bad("side_snapshots", format!("{}: {cause}", self.origin.table)))
    }

    /// Refuses an `earlier` reading by which its columns stood for something else.
    pub fn check_reading(&self, earlier: &Reading) -> SideOutcome<()> {
        let (own, start) = (self.note(), format!("{}: ", self.origin.table));
        match earlier.notes(Note::Side).find(|note| note.starts_with(&start)) {
            Some(note) if note != own => {
                Err(bad("reading", format!("the columns of {} have changed", self.origin.table)))
            }
            _ => Ok(()),
        }
    }

    /// What an answer's reading says of it.
    pub fn note(&self) -> String {
        let reading = self.version.reading(self.as_written());
        let digests =
            [Note::Columns, Note::NameMapping].map(|it| reading.note(it).unwrap_or_default());
        format!("{}: {}", self.origin.table, digests.join(" ").trim_end())
    }

    /// Has its snapshot kept for a cursor's next page, or for a batch.
    pub async fn keep(&self, deadline: Instant) -> SideOutcome<()> {
        match self.found {
            HowFound::AsHead => {}
            HowFound::ByOrigin => self.table.pins.note_page(&self.version),
            HowFound::ByName => {
                let pinned = self.table.pins.await_pin(&self.version, deadline).await;
                pinned.map_err(|error| of_side(&self.origin.table, error.into()))?;
            }
        }
        Ok(())
    }

    /// Asks again for its snapshot to be kept, as work that goes on does.
    pub fn renew_pin(&self) {
        self.table.pins.renew_pin(&self.version);
    }
}

fn digest(choice: &Option<SideSnapshot>) -> u64 {
    xxh3_64(&to_bytes(&choice.as_ref().map(|it| (it.choice(), it.schema_id()))))
}

/// An answer's `side_snapshots`.
pub fn names_of(sides: &[Side]) -> SideNames {
    sides.iter().map(|side| (side.origin.table.to_string(), side.name())).collect()
}

/// The client must not take it for a failure of the searched table.
pub fn of_side(table: &str, failure: Failure) -> QueryError {
    let QueryError { code, message } = failure.for_client(true);
    code.because(format!("subquery of {table}: {message}"))
}

pub fn late(_: tokio::time::error::Elapsed) -> QueryError {
    ErrorCode::DeadlineExceeded.because("no answer within the deadline")
}
