//! What a commit does not have to read or build.

use std::collections::HashMap;

use iceberg::TableUpdate;
use iceberg::spec::{SnapshotReference, SnapshotRetention};
use lakepin_version::{IndexSpec, Root, Versions, report_damage};

use crate::harness::{Index, Lake, eventually, segment_ids, spec};
use crate::writer::{Content, File, Row, Writer, update};

/// More than the planner builds without looking for a staged version.
const LARGE: i64 = 260_000;

async fn upsert(writer: &mut Writer, ids: &[i64]) {
    let rows = ids.iter().map(|id| Row::new(*id)).collect();
    writer.commit(|_| true, vec![Content::Ids(ids.to_vec()), Content::Data(rows)]).await;
}

/// Data files of ten rows each.
fn files(numbers: std::ops::Range<i64>) -> Vec<Content> {
    numbers.map(|at| Content::Data((10 * at..10 * at + 10).map(Row::new).collect())).collect()
}

async fn head(writer: &Writer) -> Root {
    Index::at_head(&writer.catalog, &writer.name).await.root().await
}

async fn verified_head(writer: &Writer) -> Root {
    let index = Index::at_head(&writer.catalog, &writer.name).await;
    assert_eq!(lakepin_indexer::verify(&index.loaded).await.unwrap().problems, [""; 0]);
    index.root().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_column_is_read_once_whichever_planner_meets_the_next_delete() {
    let lake = Lake::new().await;
    let mut writer = lake.unindexed_table("t").await;
    // So many rows, numbered by their vectors, that the row map is looked up and not gone through.
    writer.append(0..30_000).await;
    let key_is_no_filter = IndexSpec { filters: vec!["label".into()], ..spec() };
    lakepin_version::create(&lake.catalog, &writer.name, &key_is_no_filter, true).await.unwrap();
    let indexer = lake.indexer().await;
    let before = head(&writer).await;
    upsert(&mut writer, &[7, 29_999]).await;
    assert_eq!(head(&writer).await.segments[0].files, before.segments[0].files);
    indexer.stop().await;

    let (storage, file) = (writer.table().await.storage, writer.state().0[0].listed.clone());
    let bytes = storage.get(file.file_path()).await.unwrap();
    storage.delete(file.file_path()).await.unwrap();
    let _indexer = lake.indexer().await;
    for round in 0..12 {
        upsert(&mut writer, &[7, 100 + round, 2000 * round + 1000]).await;
        assert_eq!(head(&writer).await.live_rows(), 30_000);
    }
    let are_merged = async || (head(&writer).await.key_runs.len() <= 5).then_some(());
    eventually("merges of the runs", are_merged).await;
    upsert(&mut writer, &[7, 100, 1000, 0]).await;
    storage.put(file.file_path(), bytes).await.unwrap();
    let after = verified_head(&writer).await;
    assert_eq!(after.segments[0].segment, before.segments[0].segment);
    assert_eq!(after.segments[0].live, 30_000 - 27);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_upsert_reads_no_old_file_if_the_schema_names_its_key() {
    let mut lake = Lake::new().await;
    lake.config.files_in_memory = Some(2);
    let mut writer = lake.table("t").await;
    writer.commit(|_| true, files(0..5)).await;
    writer.make_id_the_identifier().await;
    let _indexer = lake.indexer().await;
    eventually("a run of keys", async || head(&writer).await.key_runs.pop()).await;

    let (storage, file) = (writer.table().await.storage, writer.state().0[0].listed.clone());
    let bytes = storage.get(file.file_path()).await.unwrap();
    storage.delete(file.file_path()).await.unwrap();
    upsert(&mut writer, &[7, 42]).await;
    assert_eq!(head(&writer).await.live_rows(), 50);
    storage.put(file.file_path(), bytes).await.unwrap();
    writer.checked_head().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_upsert_by_any_other_key_waits_only_for_the_files_that_may_hold_it() {
    let mut lake = Lake::new().await;
    lake.config.files_in_memory = Some(2);
    let (mut writer, _indexer) = (lake.table("t").await, lake.indexer().await);
    writer.has_bounds = true;
    writer.commit(|_| true, files(0..5)).await;
    head(&writer).await;

    let (storage, between) = (writer.table().await.storage, writer.state().0[2].listed.clone());
    let bytes = storage.get(between.file_path()).await.unwrap();
    storage.delete(between.file_path()).await.unwrap();
    upsert(&mut writer, &[9, 40]).await;
    assert_eq!(head(&writer).await.live_rows(), 50);
    storage.put(between.file_path(), bytes).await.unwrap();
    upsert(&mut writer, &[9, 10, 25]).await;
    assert_eq!(writer.checked_head().await.live_rows(), 50);
}

#[tokio::test(flavor = "multi_thread")]
async fn tasks_take_many_expired_files_out_of_the_segments_and_the_runs_of_keys() {
    let mut lake = Lake::new().await;
    lake.config.files_in_memory = Some(1);
    let (mut writer, _indexer) = (lake.table("t").await, lake.indexer().await);
    writer.manifests = Some(Default::default());
    writer.commit(|_| true, files(0..21)).await;
    upsert(&mut writer, &[7, 207]).await;
    let before = writer.checked_head().await;
    let stays = |file: &File| !matches!(&file.content, Content::Data(rows) if rows[0].id < 200);
    writer.commit(stays, Vec::new()).await;
    assert_eq!(writer.checked_head().await.live_rows(), 9);
    let is_dropped = async || {
        let runs = head(&writer).await.key_runs;
        (runs.iter().filter(|run| before.key_runs.contains(run)).count() <= 1).then_some(())
    };
    eventually("the end of the expired files' keys", is_dropped).await;
    upsert(&mut writer, &[8, 208]).await;
    writer.checked_head().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_ledger_does_not_grow_with_the_equality_deletes() {
    let lake = Lake::new().await;
    let (mut writer, _indexer) = (lake.table("t").await, lake.indexer().await);
    writer.append(0..300).await;
    writer.commit(|_| true, (0..100).map(|id| Content::Ids(vec![id])).collect()).await;
    let bytes: u64 = writer.checked_head().await.ledger.iter().map(|chunk| chunk.size()).sum();
    assert!(bytes < 100 * 30, "{bytes}");
}

/// The file is mapped before it is cut into tasks, and its run of keys is large enough for a filter.
#[tokio::test(flavor = "multi_thread")]
async fn upserts_reach_their_rows_in_a_large_file() {
    let lake = Lake::new().await;
    let mut writer = lake.table("t").await;
    writer.append(0..300_000).await;
    let _indexer = lake.indexer().await;
    assert!(head(&writer).await.segments.len() > 3);
    for round in 0..6 {
        let (old, new) = ((round..300_000).step_by(3_000), (0..100).map(|id| 400_000 + id));
        upsert(&mut writer, &old.chain(new).collect::<Vec<_>>()).await;
        assert_eq!(head(&writer).await.live_rows(), 300_100);
    }
    verified_head(&writer).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_delete_leaves_the_file_lists_alone() {
    let lake = Lake::new().await;
    let (mut writer, _indexer) = (lake.table("t").await, lake.indexer().await);
    writer.append(0..100).await;
    let before = writer.checked_head().await;
    let first = writer.state().live().into_keys().take(1).collect();
    writer.commit(|_| true, vec![Content::Ids(vec![50]), Content::Positions(first)]).await;
    assert!(writer.checked_head().await.file_lists().eq(before.file_lists()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_ledger_or_run_of_keys_is_made_again() {
    let lake = Lake::new().await;
    let _indexer = lake.indexer().await;
    let case = async |kind: &str| {
        let mut writer = lake.table(kind).await;
        let parent = writer.append(0..100).await;
        writer.checked_head().await;
        upsert(&mut writer, &[1, 2]).await;
        let before = writer.checked_head().await;
        // Its version would be a cheaper start than one without a ledger.
        writer.expire(parent).await;
        let object = match kind {
            "ledger" => *before.ledger.last().unwrap(),
            "header" => before.key_runs[0][0],
            _ => before.key_runs[0][1],
        };
        let Index { store, state, .. } = Index::of(&lake.catalog, &writer.name).await;
        store.storage().delete(&store.location_of(object.id)).await.unwrap();
        report_damage(&store, &state, object.id).await.unwrap();
        let is_gone = async || head(&writer).await.objects().all(|one| one != object).then_some(());
        eventually(kind, is_gone).await;

        // The rows of the first upsert come back, and another dies.
        let is_data = |content: &Content| matches!(content, Content::Data(_));
        writer.commit(|file| is_data(&file.content), vec![Content::Ids(vec![3])]).await;
        let after = writer.checked_head().await;
        assert_eq!(segment_ids(&after)[..2], segment_ids(&before));
    };
    futures::future::join_all(["ledger", "header", "shard"].map(case)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_without_live_rows_leaves_its_list_even_after_the_ledger_was_lost() {
    let lake = Lake::new().await;
    let (mut writer, _indexer) = (lake.table("t").await, lake.indexer().await);
    let data = |ids: std::ops::Range<i64>| Content::Data(ids.map(Row::new).collect());
    let parent = writer.commit(|_| true, vec![data(0..1), data(1..100)]).await;
    writer.checked_head().await;
    writer.commit(|_| true, vec![Content::Ids(vec![0])]).await;
    let before = writer.checked_head().await;
    assert_eq!(before.segments[0].files.unwrap().count, 2);
    writer.expire(parent).await;
    let (Index { store, state, .. }, lost) =
        (Index::of(&lake.catalog, &writer.name).await, before.ledger[0]);
    store.storage().delete(&store.location_of(lost.id)).await.unwrap();
    report_damage(&store, &state, lost.id).await.unwrap();
    eventually("a new ledger", async || {
        (!head(&writer).await.ledger.contains(&lost)).then_some(())
    })
    .await;

    writer
        .commit(|file| !matches!(&file.content, Content::Data(rows) if rows.len() == 1), Vec::new())
        .await;
    assert_eq!(verified_head(&writer).await.segments[0].files.unwrap().count, 1);
}

/// Commits a large append to the branch `staged` alone. Returns its snapshot.
async fn stage(lake: &Lake, writer: &mut Writer) -> i64 {
    let base = writer.append(0..10).await;
    let indexer = lake.indexer().await;
    head(writer).await;
    indexer.stop().await;
    let staged = writer.append(10..10 + LARGE).await;
    let reference = SnapshotReference::new(staged, SnapshotRetention::branch(None, None, None));
    let branch = TableUpdate::SetSnapshotRef { ref_name: "staged".into(), reference };
    update(&writer.catalog, &writer.name, vec![branch]).await;
    writer.roll_back(base).await;
    staged
}

#[tokio::test(flavor = "multi_thread")]
async fn what_was_staged_on_a_branch_is_not_built_again_when_it_reaches_main() {
    let lake = Lake::new().await;
    let mut writers = HashMap::new();
    for way in ["fast_forward", "cherry_pick"] {
        let mut writer = lake.table(way).await;
        let staged = stage(&lake, &mut writer).await;
        writers.insert(way, (writer, staged));
    }
    let _indexer = lake.indexer().await;
    for (way, (mut writer, staged)) in writers {
        let on_branch: Root = eventually("the branch's version", async || {
            let index = Index::of(&lake.catalog, &writer.name).await;
            let entry = Versions::load(&index.state, &index.store).await.unwrap().entry(staged)?;
            index.store.header(entry.root).await.ok()
        })
        .await;
        if way == "fast_forward" {
            writer.roll_back(staged).await;
        } else {
            writer.append(LARGE + 10..LARGE + 20).await;
            head(&writer).await;
            writer.cherry_pick(staged).await;
        }
        let index = Index::at_head(&lake.catalog, &writer.name).await;
        let large = |root: &Root| {
            let large = root.segments.iter().filter(|entry| entry.live > 20);
            large.map(|entry| entry.segment).collect::<Vec<_>>()
        };
        assert_eq!(large(&index.root().await), large(&on_branch), "{way}");
        verified_head(&writer).await;
    }
}
