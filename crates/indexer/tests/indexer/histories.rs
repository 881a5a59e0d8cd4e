//! Seeded random histories. `LAKEPIN_TEST_SEEDS=FROM..TO` runs others.

use std::time::Duration;

use fastrand::Rng;
use futures::future::join_all;
use iceberg::TableUpdate;
use iceberg::spec::{SnapshotReference, SnapshotRetention};
use lakepin_segment::Address;
use lakepin_version::IndexSpec;

use crate::harness::{Index, Lake, spec};
use crate::writer::{Content, EMBEDDING, File, LABELS, Row, Writer, update};

const CHANGES: usize = 40;
/// A task of so many rows leaves its outcome in the store.
const STORED_TASK_ROWS: usize = 20_000;

pub struct History {
    pub writer: Writer,
    random: Rng,
    next_id: i64,
}

impl History {
    pub fn new(writer: Writer, seed: u64) -> Self {
        Self { writer, random: Rng::with_seed(seed), next_id: 0 }
    }

    pub async fn change(&mut self) {
        match self.random.u32(..20) {
            0..7 => self.append().await,
            7..9 => self.delete_positions().await,
            9..11 => self.upsert().await,
            11..13 => self.rewrite(true).await,
            13..15 => self.rewrite(false).await,
            15 => self.drop_files(|content| matches!(content, Content::Data(_))).await,
            16 => self.drop_files(|content| !matches!(content, Content::Data(_))).await,
            17 => self.fold_deletes().await,
            18 => self.roll_back().await,
            _ => self.expire().await,
        }
    }

    /// New rows, some of which equal earlier ones in every column.
    fn rows(&mut self) -> Vec<Row> {
        let count = self.random.usize(..40);
        let row = |_| {
            self.next_id += 1;
            Row::new(if self.random.u8(..8) == 0 { self.next_id % 5 } else { self.next_id })
        };
        (0..count).map(row).collect()
    }

    fn some_live(&mut self) -> Vec<(Address, Row)> {
        let share = self.random.f32().powi(3);
        self.writer.state().live().into_iter().filter(|_| self.random.f32() < share).collect()
    }

    async fn append(&mut self) {
        let files = (0..self.random.usize(1..4)).map(|_| Content::Data(self.rows())).collect();
        self.writer.commit(|_| true, files).await;
    }

    async fn delete_positions(&mut self) {
        let addresses = self.some_live().into_iter().map(|(address, _)| address).collect();
        self.writer.commit(|_| true, vec![Content::Positions(addresses)]).await;
    }

    async fn upsert(&mut self) {
        let rows: Vec<Row> = self.some_live().into_iter().map(|(_, row)| row).collect();
        let ids = rows.iter().map(|row| row.id).collect();
        let rows = rows.into_iter().step_by(2).map(|row| Row { label: LABELS[1], ..row }).collect();
        self.writer.commit(|_| true, vec![Content::Ids(ids), Content::Data(rows)]).await;
    }

    /// Copy-on-write if it `updates`, and otherwise a compaction that reorders rows.
    async fn rewrite(&mut self, updates: bool) {
        let state = self.writer.state();
        let data = state.0.iter().filter(|file| matches!(file.content, Content::Data(_)));
        let chosen: Vec<&str> =
            data.map(|f| f.listed.file_path()).filter(|_| self.random.bool()).collect();
        let live = state.live().into_iter().filter(|(address, _)| chosen.contains(&&*address.file));
        let mut rows: Vec<Row> = live.map(|(_, row)| row).collect();
        if updates {
            rows.retain(|_| self.random.u8(..10) > 0);
            rows.iter_mut().step_by(4).for_each(|row| row.label = LABELS[self.random.usize(..3)]);
        } else {
            self.random.shuffle(&mut rows);
        }
        let files =
            rows.chunks(self.random.usize(20..200)).map(|rows| Content::Data(rows.to_vec()));
        self.writer
            .commit(|file| !chosen.contains(&file.listed.file_path()), files.collect())
            .await;
    }

    /// Dropping a delete file brings its rows back.
    async fn drop_files(&mut self, of_kind: fn(&Content) -> bool) {
        let kept = |file: &File| !of_kind(&file.content) || self.random.u8(..3) > 0;
        self.writer.commit(kept, Vec::new()).await;
    }

    /// Replaces the files of position deletes with one that names more, as deletion vectors do.
    async fn fold_deletes(&mut self) {
        let mut addresses: Vec<_> =
            self.some_live().into_iter().map(|(address, _)| address).collect();
        for file in self.writer.state().0 {
            if let Content::Positions(earlier) = file.content {
                addresses.extend(earlier);
            }
        }
        addresses.sort();
        let kept = |file: &File| !matches!(file.content, Content::Positions(_));
        self.writer.commit(kept, vec![Content::Positions(addresses)]).await;
    }

    /// Without the lease, another indexer starts to plan before the planner learns of it.
    pub async fn depose_planner(&self) {
        let store = Index::of(&self.writer.catalog, &self.writer.name).await.store;
        store.storage().delete(&format!("{}/planner", store.work_location())).await.unwrap();
    }

    fn other_snapshot(&mut self) -> Option<i64> {
        let others = self.writer.states.keys().copied().filter(|id| Some(*id) != self.writer.head);
        self.random.choice(others.collect::<Vec<_>>())
    }

    async fn roll_back(&mut self) {
        if let Some(snapshot) = self.other_snapshot() {
            self.writer.roll_back(snapshot).await;
        }
    }

    async fn tag(&mut self, snapshot_id: i64) {
        let retention = SnapshotRetention::Tag { max_ref_age_ms: None };
        let (ref_name, reference) =
            (format!("tag_{snapshot_id}"), SnapshotReference::new(snapshot_id, retention));
        let tag = TableUpdate::SetSnapshotRef { ref_name, reference };
        update(&self.writer.catalog, &self.writer.name, vec![tag]).await;
    }

    /// A change among few and equal rows, so that versions built in any order can share segments.
    async fn change_equal_rows(&mut self) {
        match self.random.u8(..10) {
            0..3 => {
                let rows = vec![Row::new(self.random.i64(0..2)); STORED_TASK_ROWS];
                self.writer.commit(|_| true, vec![Content::Data(rows)]).await;
            }
            3..5 => self.drop_files(|content| matches!(content, Content::Data(_))).await,
            5..7 => {
                let id = self.random.i64(0..3);
                let upsert = vec![Content::Ids(vec![id]), Content::Data(vec![Row::new(id)])];
                self.writer.commit(|_| true, upsert).await;
            }
            7 => {
                let rows = self.writer.state().live().into_values().collect();
                self.writer.commit(|_| false, vec![Content::Data(rows)]).await;
            }
            8 => self.roll_back().await,
            _ => self.append().await,
        }
        if let Some(head) = self.writer.head.filter(|_| self.random.u8(..3) == 0) {
            self.tag(head).await;
        }
    }

    async fn expire(&mut self) {
        if let Some(snapshot) = self.other_snapshot() {
            self.writer.expire(snapshot).await;
        }
    }
}

async fn run(lake: &Lake, seed: u64) {
    let writer = lake.table(&format!("seed_{seed}")).await;
    let mut history = History::new(writer, seed);
    for _ in 0..CHANGES {
        history.change().await;
        match history.random.u8(..10) {
            0 => drop(history.writer.checked_head().await),
            1 => history.depose_planner().await,
            2..6 => tokio::time::sleep(Duration::from_millis(history.random.u64(..300))).await,
            _ => {}
        }
    }
    history.writer.checked_head().await;
    history.writer.check_history().await;
}

pub fn seeds() -> std::ops::Range<u64> {
    let Ok(seeds) = std::env::var("LAKEPIN_TEST_SEEDS") else { return 0..8 };
    let (from, to) = seeds.split_once("..").expect("FROM..TO");
    from.parse().unwrap()..to.parse().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn every_version_equals_its_snapshot() {
    let run_all = async |seeds: &[u64], files_in_memory| {
        let mut lake = Lake::new().await;
        let roomy = lake.indexer().await;
        // This one hands most tasks out, matches moved rows in several rounds, and may page its ledger.
        lake.config.memory_bytes = 10_000;
        lake.config.files_in_memory = files_in_memory;
        let cramped = lake.indexer().await;
        join_all(seeds.iter().map(|seed| run(&lake, *seed))).await;
        tokio::join!(roomy.stop(), cramped.stop());
    };
    for seeds in seeds().collect::<Vec<_>>().chunks(8) {
        tokio::join!(run_all(seeds, None), run_all(seeds, Some(2)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_indexing_in_steps_equals_its_snapshot_and_can_be_gone_on_from() {
    let mut lake = Lake::new().await;
    lake.config.files_in_memory = Some(1);
    let begin = async |seed| {
        let writer = lake.table(&format!("seed_{seed}")).await;
        let mut history = History::new(writer, seed);
        for _ in 0..CHANGES / 2 {
            history.change().await;
        }
        history
    };
    let histories = join_all(seeds().take(4).map(begin)).await;
    let _indexer = lake.indexer().await;
    let go_on = async |mut history: History| {
        let first = history.writer.checked_head().await;
        for _ in 0..CHANGES / 2 {
            history.change().await;
        }
        history.writer.checked_head().await;
        history.writer.check_history().await;
        first.ledger_runs.len()
    };
    assert!(join_all(histories.into_iter().map(go_on)).await.iter().any(|runs| *runs > 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn bounds_spare_no_file_that_a_delete_reaches() {
    let mut lake = Lake::new().await;
    lake.config.files_in_memory = Some(1);
    let _indexer = lake.indexer().await;
    let run = async |seed| {
        let mut history = History::new(lake.table(&format!("seed_{seed}")).await, seed);
        history.writer.has_bounds = true;
        for _ in 0..4 {
            for _ in 0..CHANGES / 8 {
                history.change().await;
            }
            history.upsert().await;
            history.writer.checked_head().await;
        }
    };
    join_all(seeds().take(4).map(run)).await;
}

/// Changes pile up while no indexer runs, and old manifests expire. So most ways are stepwise.
#[tokio::test(flavor = "multi_thread")]
async fn stepwise_ways_over_many_changes_lead_to_their_snapshots() {
    let run = async |seed: u64| {
        let mut lake = Lake::new().await;
        lake.config.files_in_memory = Some(1 + seed as usize % 3);
        let mut writer = lake.table(&format!("seed_{seed}")).await;
        writer.manifests = Some(Default::default());
        let mut history = History { writer, random: Rng::with_seed(seed), next_id: 0 };
        for _ in 0..4 {
            let before = history.writer.head;
            for _ in 0..CHANGES / 8 {
                history.change().await;
            }
            let is_spent = |id: &i64| {
                history.writer.states.contains_key(id) && Some(*id) != history.writer.head
            };
            if let Some(before) = before.filter(is_spent).filter(|_| history.random.bool()) {
                history.writer.expire(before).await;
            }
            let indexer = lake.indexer().await;
            history.writer.checked_head().await;
            for _ in 0..CHANGES / 8 {
                history.change().await;
            }
            history.writer.checked_head().await;
            history.writer.check_parts().await;
            indexer.stop().await;
        }
        let _indexer = lake.indexer().await;
        history.writer.check_history().await;
    };
    for seeds in seeds().collect::<Vec<_>>().chunks(8) {
        join_all(seeds.iter().copied().map(run)).await;
    }
}

/// Skipped snapshots are built out of order, the tagged ones first, so their files go and come back.
#[tokio::test(flavor = "multi_thread")]
async fn long_absences_with_tags_rollbacks_and_equal_rows_leave_every_version_right() {
    let run = async |seed: u64| {
        let lake = Lake::new().await;
        let mut writer = lake.unindexed_table(&format!("seed_{seed}")).await;
        writer.change_field(EMBEDDING, None).await;
        let spec = IndexSpec { vectors: Vec::new(), ..spec() };
        lakepin_version::create(&lake.catalog, &writer.name, &spec, true).await.unwrap();
        writer.append(0..10).await;
        let (mut history, indexer) = (History::new(writer, seed), lake.indexer().await);
        history.writer.checked_head().await;
        indexer.stop().await;
        for _ in 0..CHANGES / 2 {
            history.change_equal_rows().await;
        }
        let _indexer = lake.indexer().await;
        history.writer.check_history().await;
        for id in 0..3 {
            history.roll_back().await;
            history.writer.checked_head().await;
            for deleted in [2, id] {
                history.writer.commit(|_| true, vec![Content::Ids(vec![deleted])]).await;
                history.writer.checked_head().await;
            }
        }
    };
    for seeds in seeds().collect::<Vec<_>>().chunks(8) {
        join_all(seeds.iter().copied().map(run)).await;
    }
}
