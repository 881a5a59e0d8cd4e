//! A catalog in a temporary folder, indexers in this process, and checks of versions against the
//! model.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::num::NonZero;
use std::time::Duration;

use lakepin_blocks::Reads;
use lakepin_indexer::IndexerConfig;
use lakepin_lake::{Catalog, CatalogConfig, Table, TableName};
use lakepin_segment::text::{Analyzer, TextQuery};
use lakepin_segment::vector::Metric;
use lakepin_segment::{Address, Mask, RowMap, RowSet, Segment};
use lakepin_version::{IndexSpec, IndexState, IndexStore, Root, SegmentEntry, Timing, Versions};
use tempfile::TempDir;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::writer::{Row, WORDS, Writer};

/// Only a test that hangs comes near this.
const PATIENCE: Duration = Duration::from_secs(180);

pub struct Lake {
    pub catalog: Catalog,
    pub folder: TempDir,
    /// In memory where that is possible, since SQLite shuts everybody out while a commit waits for the disk.
    catalog_folder: TempDir,
    pub config: IndexerConfig,
}

impl Lake {
    pub async fn new() -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init().ok();
        let folder = TempDir::new().unwrap();
        let mut config = IndexerConfig::with_cores(NonZero::new(2).unwrap());
        config.timing = Timing { commit_gap: Duration::from_millis(50), ..Timing::default() };
        let catalog_folder = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap();
        Self { catalog: connect(&catalog_folder).await, folder, catalog_folder, config }
    }

    /// A new table with an index on all its columns.
    pub async fn table(&self, name: &str) -> Writer {
        let writer = self.unindexed_table(name).await;
        lakepin_version::create(&self.catalog, &writer.name, &spec(), true).await.unwrap();
        writer
    }

    pub async fn unindexed_table(&self, name: &str) -> Writer {
        let location = format!("file://{}", self.folder.path().display());
        Writer::create(&self.catalog, name, &location).await
    }

    pub async fn indexer(&self) -> Indexer {
        let (catalog, config) = (connect(&self.catalog_folder).await, self.config);
        let (stop, stopped) = oneshot::channel::<()>();
        let run = lakepin_indexer::run(catalog, config, async { drop(stopped.await) });
        Indexer { stop, task: tokio::spawn(run) }
    }
}

async fn connect(folder: &TempDir) -> Catalog {
    let uri = format!("sqlite:///{}/catalog.db", folder.path().display());
    // The histories that Spark wrote are replayed without their files being copied.
    let allowed_locations = std::env::var("LAKEPIN_TEST_DATA").into_iter().collect();
    let config = CatalogConfig { create: true, allowed_locations, ..CatalogConfig::new(uri) };
    Catalog::connect(&config).await.unwrap()
}

pub fn spec() -> IndexSpec {
    IndexSpec {
        vectors: vec![("embedding".into(), Metric::L2)],
        texts: vec![("notes".into(), Analyzer::default())],
        filters: vec!["id".into(), "label".into()],
        ..IndexSpec::default()
    }
}

pub struct Indexer {
    stop: oneshot::Sender<()>,
    task: JoinHandle<lakepin_indexer::Result<()>>,
}

impl Indexer {
    pub async fn stop(self) {
        drop(self.stop);
        self.task.await.unwrap().unwrap();
    }

    /// Ends it without a chance to hand anything over.
    pub async fn kill(self) {
        self.task.abort();
        self.task.await.unwrap_err();
    }
}

/// The first value that `probe` gives.
pub async fn eventually<T>(what: &str, mut probe: impl AsyncFnMut() -> Option<T>) -> T {
    let poll = async {
        loop {
            match probe().await {
                Some(value) => return value,
                None => sleep(Duration::from_millis(25)).await,
            }
        }
    };
    timeout(PATIENCE, poll).await.unwrap_or_else(|_| panic!("waited in vain for {what}"))
}

/// What a `read` of the catalog gives, once SQLite's lock has come to it. Nothing is fair about that lock.
pub async fn in_turn<T, E: Display>(read: impl AsyncFn() -> Result<T, E>) -> T {
    eventually("the catalog's lock", async || match read().await.map_err(|it| it.to_string()) {
        Err(why)
            if why.contains("database is locked") || why.contains("database did not answer") =>
        {
            None
        }
        outcome => Some(outcome.unwrap()),
    })
    .await
}

/// An index as one read of the catalog shows it.
pub struct Index {
    pub table: Table,
    pub state: IndexState,
    pub store: IndexStore,
    pub loaded: lakepin_version::Index,
}

impl Index {
    pub async fn of(catalog: &Catalog, name: &TableName) -> Self {
        let loaded = in_turn(async || lakepin_version::Index::load(catalog, name).await).await;
        let lakepin_version::Index { table, state, store, .. } = loaded.clone();
        Self { table, state, store, loaded }
    }

    /// Waits until the head is served under the current schema and the latest definition.
    pub async fn at_head(catalog: &Catalog, name: &TableName) -> Self {
        eventually(&format!("the head of {name}"), async || {
            let index = Self::of(catalog, name).await;
            let (current, table) = (index.state.current?, &index.table.metadata);
            let is_fresh = current.snapshot_id == table.current_snapshot_id()
                && current.schema_id == table.current_schema_id();
            (is_fresh && index.loaded.pending().is_none()).then_some(index)
        })
        .await
    }

    pub async fn root(&self) -> Root {
        self.store.header(self.state.current.unwrap().root).await.unwrap()
    }

    /// The addresses of the live rows that `pick` finds in the segments of `root`, sorted.
    pub async fn find(
        &self,
        root: &Root,
        pick: impl Fn(&Reads, &Segment) -> lakepin_blocks::Result<RowSet>,
    ) -> Vec<Address> {
        let in_segment = |reads: &Reads, entry: &SegmentEntry| {
            let mut rows = pick(reads, &entry.open(reads)?)?;
            if let Some(mask) = entry.mask {
                rows = rows.and_not(Mask::open(reads, mask)?.dead());
            }
            RowMap::open(reads, entry.row_map)?.addresses(reads, &rows.iter().collect::<Vec<_>>())
        };
        let in_all =
            |reads: &Reads| lakepin_blocks::all(root.segments.iter().map(|s| in_segment(reads, s)));
        let mut found = self.store.run(in_all).await.unwrap().concat();
        found.sort();
        found
    }

    pub async fn filter(&self, root: &Root, sql: &str) -> Vec<Address> {
        let predicate = lakepin_sql::predicate(sql, &root.schema, &root.columns.filters).unwrap();
        let pick = |reads: &Reads, segment: &Segment| segment.passing(reads, &predicate);
        self.find(root, pick).await
    }

    /// Checks that searches of `root` find each of the `live` rows once, by its own values.
    pub async fn check(&self, root: &Root, live: &BTreeMap<Address, Row>) {
        let having = |test: &dyn Fn(&Row) -> bool| -> Vec<Address> {
            live.iter().filter(|(_, row)| test(row)).map(|(address, _)| address.clone()).collect()
        };
        let context = format!("{} at {:?}", self.table.name, root.snapshot);
        let every = self.find(root, |_, segment| Ok(RowSet::all(segment.rows()))).await;
        assert_eq!(every, having(&|_| true), "{context}");
        // Together these tell every id from every other.
        let ids: BTreeSet<i64> = live.values().map(|row| row.id).collect();
        for bit in 0..ids.last().map_or(0, |last| last.max(&1).ilog2() + 1) {
            let has_bit = |id: i64| id >> bit & 1 == 1;
            let listed: String =
                ids.iter().filter(|id| has_bit(**id)).map(|id| format!(",{id}")).collect();
            let expected = having(&|row| has_bit(row.id));
            assert_eq!(
                self.filter(root, &format!("id IN (-1{listed})")).await,
                expected,
                "{context}"
            );
        }
        for (sql, label) in [("label = 'bad'", Some("bad")), ("label IS NULL", None)] {
            let expected = having(&|row| row.label == label);
            assert_eq!(self.filter(root, sql).await, expected, "{sql} in {context}");
        }
        for word in WORDS {
            let expected = having(&|row| row.word == word);
            assert_eq!(self.text(root, word).await, expected, "{word} in {context}");
        }
    }

    pub async fn text(&self, root: &Root, word: &str) -> Vec<Address> {
        let query = TextQuery::parse(word, &root.columns.texts).unwrap();
        let pick = |reads: &Reads, segment: &Segment| segment.texts().matches(reads, &query);
        self.find(root, pick).await
    }
}

impl Writer {
    /// Waits for the head's version, checks it in every way, and returns it.
    pub async fn checked_head(&self) -> Root {
        let index = Index::at_head(&self.catalog, &self.name).await;
        let root = index.root().await;
        index.check(&root, &self.state().live()).await;
        let report = lakepin_indexer::verify(&index.loaded).await.unwrap();
        assert_eq!((report.problems, report.rows), (vec![], self.state().live().len() as u64));
        root
    }

    /// Checks that the parts of a `verify` of the head add up to the whole.
    pub async fn check_parts(&self) {
        let index = Index::at_head(&self.catalog, &self.name).await;
        let report = lakepin_indexer::verify(&index.loaded).await.unwrap();
        let (mut rows, mut files, mut segments) = (0, 0, 0);
        for part in ["1/3", "2/3", "3/3"].map(|part| part.parse().unwrap()) {
            let version = index.state.current.unwrap();
            let part = lakepin_indexer::verify_part(&index.loaded, version, part, &|_, _| {})
                .await
                .unwrap();
            assert_eq!(part.problems, [""; 0]);
            (rows, files, segments) =
                (rows + part.rows, files + part.files, segments + part.segments);
        }
        assert_eq!((rows, files, segments), (report.rows, report.files, report.segments));
    }

    /// Waits until every retained snapshot has a version, and checks each.
    pub async fn check_history(&self) {
        let (index, versions) = eventually(&format!("all versions of {}", self.name), async || {
            let index = Index::of(&self.catalog, &self.name).await;
            let versions = Versions::load(&index.state, &index.store).await.unwrap();
            self.states.keys().all(|id| versions.entry(*id).is_some()).then_some((index, versions))
        })
        .await;
        for (id, state) in &self.states {
            let root: Root = index.store.header(versions.entry(*id).unwrap().root).await.unwrap();
            assert_eq!(root.snapshot_id(), Some(*id));
            index.check(&root, &state.live()).await;
        }
    }

    /// Waits for the indexer to record an error, and returns its message.
    pub async fn recorded_error(&self) -> String {
        let error = async || Index::of(&self.catalog, &self.name).await.state.error;
        eventually("an error", error).await.message
    }
}

/// The names of the segments themselves, which change only when rows are indexed.
pub fn segment_ids(root: &Root) -> Vec<lakepin_blocks::ObjectId> {
    root.segments.iter().map(|entry| entry.segment.id).collect()
}
