//! What the catalog and the index's files say of an index. No node need be running.

use std::io::{Write, stdout};
use std::time::Duration;

use anyhow::Context;
use bytesize::ByteSize;
use indicatif::HumanCount;
use lakepin_lake::{Catalog, Table, TableName};
use lakepin_query::api::{IndexStatus, SnapshotId};
use lakepin_version::Error::NotIndexed;
use lakepin_version::{Definition, Index, IndexStore, Progress, Root};

use crate::commands::refusals;
use crate::commands::vectorless::Vectorless;
use crate::exit;

const REBUILDING: &str = "versions are missing or of an earlier release, so indexers build them";
const MISSING: &str = "dropped, or renamed without a trace. `lakepin index alter` adds a column";
const LEFT_OUT: &str = "is not indexed, since a data file holds it with another type: the \
                        indexer's log names the file, and `lakepin index alter --remove` gives the \
                        column up";
const DAMAGED: &str = "the current version is damaged until an indexer has repaired it";

#[derive(serde::Serialize)]
struct Status {
    name: String,
    /// `building`, `behind`, `current` or `failing`.
    state: &'static str,
    index: IndexStatus,
    /// What replaces `index` once it is built.
    pending: Option<IndexStatus>,
    /// Whether the head or a tag waits for a version that it had, as after the upgrade of formats 1 to 3.
    rebuilding: bool,
    id: String,
    /// Rises with each create, alter, drop, rename and bind.
    revision: u64,
    bound_to: Option<String>,
    created_as: String,
    /// Whether this address of the catalog is bound.
    is_bound_here: bool,
    /// Whether lakepin may commit to the table.
    commits: bool,
    /// The kept tags that the table has lost.
    lost_tags: Vec<String>,
    /// The declared columns that no column of the table is known to stand for.
    missing_columns: Vec<String>,
    location: String,
    table_snapshot: Option<SnapshotId>,
    indexed_snapshot: Option<SnapshotId>,
    rows: u64,
    segments: usize,
    index_bytes: u64,
    /// Rows done and rows in all, of the work in hand.
    progress: Option<[u64; 2]>,
    /// Objects deleted and objects in all, during a large clean-up.
    cleaning: Option<[u64; 2]>,
    error: Option<String>,
    /// What is indexed, but probably not as its writer meant, or cannot be served.
    warnings: Vec<String>,
    without_vector: Vec<Vectorless>,
}

pub async fn print(
    catalog: &Catalog,
    name: Option<TableName>,
    as_json: bool,
) -> anyhow::Result<()> {
    let is_listing = name.is_none();
    let names = match name {
        Some(name) => vec![name],
        None => lakepin_version::indexed_tables(catalog, Duration::ZERO).await?,
    };
    let mut outcome = Ok(());
    for name in names {
        let status = async { Status::of(Index::load(catalog, &name).await?).await };
        match status.await.with_context(|| format!("cannot show {name}")) {
            Ok(status) if as_json => writeln!(stdout(), "{}", serde_json::to_string(&status)?)?,
            Ok(status) => writeln!(stdout(), "{}", status.to_text())?,
            // The copy of an indexed table only seems to have an index.
            Err(error) if is_listing && matches!(error.downcast_ref(), Some(NotIndexed(_))) => {}
            // A table that cannot be read hides no other. The last such error ends the command.
            Err(error) => {
                if let Err(earlier) = std::mem::replace(&mut outcome, Err(error)) {
                    exit::report(&earlier);
                }
            }
        }
    }
    outcome
}

/// Rows done and rows in all. Progress is only shown, so trouble in reading it is not an error.
pub async fn progress(store: &IndexStore) -> Option<[u64; 2]> {
    let work = Progress::read(store).await?;
    let amounts = [[work.rows_done, work.rows], [work.background_rows_done, work.background_rows]];
    amounts.into_iter().find(|[_, rows]| *rows > 0)
}

impl Status {
    async fn of(index: Index) -> anyhow::Result<Self> {
        let Index { table, registration, state, store, .. } = &index;
        let current = index.current();
        let mut error = state.error.as_ref().map(|error| error.message.clone());
        let mut note_loss = |cause: lakepin_version::Error| {
            if !cause.is_loss() {
                return Err(cause);
            }
            error.get_or_insert_with(|| format!("{DAMAGED}: {cause}"));
            Ok(())
        };
        let root = match current {
            Some(entry) => {
                let root = store.run(|reads| Root::open(reads, entry.root)).await;
                root.map(Some).or_else(|cause| note_loss(cause).map(|()| None))?
            }
            None => None,
        };
        let head = table.metadata.current_snapshot_id();
        let is_current = state.is_caught_up(table);
        let is_settled = is_current && root.is_some() && index.pending().is_none();
        let (mut warnings, without_vector) = match &root {
            Some(root) => {
                // A damaged segment is for `error` to tell of.
                let without_vector = Vectorless::count(root, store).await.unwrap_or_default();
                let strays = root.describe_strays(store).await;
                let mut warnings = strays.or_else(|cause| note_loss(cause).map(|()| Vec::new()))?;
                let refusal = refusals::of_root(&index, root);
                warnings.extend(refusal.map(|cause| format!("queries are refused: {cause}")));
                warnings.extend(left_out(index.definition(), table, root));
                (warnings, without_vector)
            }
            None => Default::default(),
        };
        warnings.extend(index.missing_choice().await?);
        let cleaning =
            Progress::read(store).await.map(|it| [it.objects_deleted, it.objects_to_delete]);
        Ok(Self {
            warnings,
            without_vector,
            name: table.name.to_string(),
            state: match current {
                _ if error.is_some() => "failing",
                None => "building",
                Some(_) if is_current => "current",
                Some(_) => "behind",
            },
            index: columns(index.definition(), table, root.as_ref()),
            rebuilding: index.is_rebuilding().await?,
            pending: index.pending().map(|pending| columns(pending, table, root.as_ref())),
            id: registration.id.to_string(),
            revision: registration.revision,
            bound_to: registration.binding.name.as_ref().map(ToString::to_string),
            created_as: registration.created_in.to_string(),
            is_bound_here: index.is_bound(),
            commits: index.may_commit(),
            lost_tags: index.lost_tags().into_iter().map(|(name, _)| name.to_owned()).collect(),
            missing_columns: index.latest().missing_columns(&table.metadata),
            location: registration.location.clone(),
            table_snapshot: head.map(SnapshotId),
            indexed_snapshot: current.and_then(|entry| entry.snapshot_id).map(SnapshotId),
            rows: root.as_ref().map_or(0, Root::live_rows),
            segments: root.as_ref().map_or(0, |root| root.segments.len()),
            index_bytes: root.as_ref().map_or(0, |root| root.index_bytes),
            progress: if is_settled { None } else { progress(store).await },
            cleaning: cleaning.filter(|[_, objects]| *objects > 0),
            error,
        })
    }

    /// How the binding differs from this table and address, if it does.
    fn binding(&self) -> Option<String> {
        let other = match &self.bound_to {
            None => "no table",
            Some(name) if *name != self.name => name,
            Some(_) if self.is_bound_here => return None,
            Some(_) => "another catalog address",
        };
        Some(format!("to {other}: `lakepin index bind` changes that"))
    }

    fn to_text(&self) -> String {
        let id = |id: Option<SnapshotId>| id.map_or("none".to_owned(), |id| id.to_string());
        let size = format!(
            "rows: {}; segments: {}; {}",
            HumanCount(self.rows),
            self.segments,
            ByteSize(self.index_bytes)
        );
        let list = |names: &[String]| (!names.is_empty()).then(|| names.join(", "));
        let lines = [
            ("table", Some(self.name.clone())),
            ("state", Some(self.state.to_owned())),
            ("error", self.error.clone()),
            ("warning", (!self.warnings.is_empty()).then(|| self.warnings.join("; "))),
            ("upgrade", self.rebuilding.then(|| REBUILDING.to_owned())),
            ("binding", self.binding()),
            ("commits", (!self.commits).then(|| "none: `lakepin doctor` says why".to_owned())),
            ("lost tags", list(&self.lost_tags)),
            ("index", Some(describe(&self.index))),
            ("missing", list(&self.missing_columns).map(|it| format!("{it}: {MISSING}"))),
            ("becoming", self.pending.as_ref().map(describe)),
            (
                "snapshot",
                Some(format!(
                    "{} (the table is at {})",
                    id(self.indexed_snapshot),
                    id(self.table_snapshot)
                )),
            ),
            ("size", Some(size)),
            (
                "vectors",
                self.without_vector.iter().map(ToString::to_string).reduce(|a, b| a + "; " + &b),
            ),
            (
                "working",
                self.progress.map(|[done, rows]| {
                    format!("{} of {} rows", HumanCount(done), HumanCount(rows))
                }),
            ),
            (
                "cleaning",
                self.cleaning.map(|[done, objects]| {
                    format!("{} of {} objects", HumanCount(done), HumanCount(objects))
                }),
            ),
            ("id", Some(format!("{} (created in {})", self.id, self.created_as))),
            ("location", Some(self.location.clone())),
        ];
        lines
            .into_iter()
            .filter_map(|(label, text)| Some(format!("{label:<9} {}\n", text?)))
            .collect()
    }
}

fn columns(definition: &Definition, table: &Table, root: Option<&Root>) -> IndexStatus {
    let schema = table.metadata.current_schema();
    IndexStatus::new(&definition.columns_in(&table.metadata, schema), schema, root)
}

/// Tells of the columns that have taken a dropped one's place, and that `root` goes without.
fn left_out(definition: &Definition, table: &Table, root: &Root) -> Vec<String> {
    let (declared, held) = (definition.columns.fields(), root.columns.fields());
    let is_left_out = |field: &i32| {
        root.definition == definition.id && !declared.contains(field) && !held.contains(field)
    };
    let wanted = definition.columns_in(&table.metadata, &root.schema).fields().into_iter();
    let names = wanted.filter(is_left_out).filter_map(|it| root.schema.name_by_field_id(it));
    names.map(|name| format!("column {name} {LEFT_OUT}")).collect()
}

fn describe(index: &IndexStatus) -> String {
    let vectors =
        index.vector.iter().map(|vector| format!("{} ({})", vector.column, vector.metric));
    let texts = index.text.iter().map(|text| {
        let (plain, stem) = (text.plain.then_some(" (plain)"), text.stem.then_some(" (stemmed)"));
        [&*text.column, plain.unwrap_or(""), stem.unwrap_or("")].concat()
    });
    let kinds = [
        ("vector", vectors.collect()),
        ("text", texts.collect()),
        ("filter", index.filter.clone()),
    ];
    let present = kinds.iter().filter(|(_, names)| !names.is_empty());
    present
        .map(|(kind, names)| format!("{kind} {}", names.join(", ")))
        .collect::<Vec<_>>()
        .join("; ")
}
