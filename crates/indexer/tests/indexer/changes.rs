//! What each kind of commit does to the index, and what it costs.

use lakepin_segment::Address;
use lakepin_version::{IndexSpec, Root};

use crate::harness::{Index, Lake, eventually, segment_ids, spec};
use crate::writer::{Content, Row, Writer};

fn live_rows(root: &Root) -> Vec<u32> {
    root.segments.iter().map(|entry| entry.live).collect()
}

fn addresses(writer: &Writer, test: impl Fn(&Row) -> bool) -> Vec<Address> {
    writer.state().live().into_iter().filter(|(_, row)| test(row)).map(|(at, _)| at).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn deletes_become_masks() {
    let lake = Lake::new().await;
    let (mut writer, _indexer) = (lake.table("t").await, lake.indexer().await);
    assert_eq!(writer.checked_head().await.snapshot, None);
    writer.append(0..300).await;
    let before = writer.checked_head().await;

    let in_third_row_group = addresses(&writer, |row| row.id == 250);
    writer.commit(|_| true, vec![Content::Positions(in_third_row_group)]).await;
    let after = writer.checked_head().await;
    assert_eq!((segment_ids(&after), live_rows(&after)), (segment_ids(&before), vec![299]));
    assert_eq!(after.segments[0].row_map, before.segments[0].row_map);

    // An equality delete spares the rows of its own commit.
    let new = Row { label: Some("bad"), ..Row::new(0) };
    writer.commit(|_| true, vec![Content::Ids(vec![0]), Content::Data(vec![new])]).await;
    assert_eq!(live_rows(&writer.checked_head().await), [298, 1]);
    writer.commit(|_| true, vec![Content::Positions(addresses(&writer, |row| row.id == 0))]).await;
    assert_eq!(live_rows(&writer.checked_head().await), [298]);

    writer.commit(|_| false, Vec::new()).await;
    assert_eq!(writer.checked_head().await.index_bytes, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn compaction_and_copy_on_write_index_only_rows_that_are_new() {
    let lake = Lake::new().await;
    let (mut writer, _indexer) = (lake.table("t").await, lake.indexer().await);
    for ids in [0..5, 5..10, 8..15] {
        writer.append(ids).await;
        writer.checked_head().await;
    }
    let before = writer.checked_head().await;
    let mut rows: Vec<Row> =
        writer.state().live().into_values().filter(|row| row.id != 0).collect();
    rows.sort_by_key(|row| -row.id);
    writer.commit(|_| false, vec![Content::Data(rows.clone())]).await;
    let compacted = writer.checked_head().await;
    assert_eq!(
        (segment_ids(&compacted), live_rows(&compacted)),
        (segment_ids(&before), vec![4, 5, 7])
    );

    rows[0].word = "slipped";
    writer.commit(|_| false, vec![Content::Data(rows)]).await;
    let updated = writer.checked_head().await;
    assert_eq!(segment_ids(&updated)[..3], segment_ids(&before));
    assert_eq!(live_rows(&updated), [4, 5, 6, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_takes_up_the_older_version() {
    let lake = Lake::new().await;
    let (mut writer, _indexer) = (lake.table("t").await, lake.indexer().await);
    let first = writer.append(0..50).await;
    let before = writer.checked_head().await;
    writer
        .commit(|_| true, vec![Content::Ids((0..20).collect()), Content::Data(vec![Row::new(99)])])
        .await;
    writer.checked_head().await;
    writer.roll_back(first).await;
    assert_eq!(writer.checked_head().await.segments, before.segments);
    writer.append(50..60).await;
    assert_eq!(live_rows(&writer.checked_head().await), [50, 10]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_indexer_catches_up_after_its_last_snapshot_expired() {
    let lake = Lake::new().await;
    let (mut writer, indexer) = (lake.table("t").await, lake.indexer().await);
    let mut expiring = vec![writer.append(0..10).await];
    let before = writer.checked_head().await;
    indexer.stop().await;
    expiring.extend([writer.append(10..20).await, writer.append(20..30).await]);
    writer.append(30..40).await;
    for snapshot in expiring {
        writer.expire(snapshot).await;
    }
    let _indexer = lake.indexer().await;
    assert_eq!(writer.checked_head().await.segments[0], before.segments[0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn skipped_snapshots_get_versions_that_share_the_heads_segment() {
    let lake = Lake::new().await;
    let mut writer = lake.table("t").await;
    for commit in 0..20 {
        writer.append(commit * 10..commit * 10 + 10).await;
    }
    let _indexer = lake.indexer().await;
    let head = writer.checked_head().await;
    writer.check_history().await;
    let stored = Index::of(&lake.catalog, &writer.name).await.store.list().await.unwrap();
    let fingerprints =
        stored.iter().filter(|(_, size)| *size == head.segments[0].fingerprints.size());
    let segments = stored.iter().filter(|(_, size)| *size >= head.segments[0].segment.size());
    assert_eq!((head.segments.len(), segments.count()), (1, 1));
    assert_eq!(fingerprints.count(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn small_segments_merge_and_mostly_dead_ones_are_rewritten() {
    let lake = Lake::new().await;
    let (mut writer, _indexer) = (lake.table("t").await, lake.indexer().await);
    let sizes_become = async |writer: &Writer, wanted: &[(u32, u32)]| {
        eventually("a merge", async || {
            let root = writer.checked_head().await;
            root.segments.iter().map(|s| (s.rows, s.live)).eq(wanted.iter().copied()).then_some(())
        })
        .await;
    };
    for commit in 0..8 {
        writer.checked_head().await;
        writer.append(commit * 10..commit * 10 + 10).await;
    }
    sizes_become(&writer, &[(80, 80)]).await;
    writer.commit(|_| true, vec![Content::Ids((0..50).collect())]).await;
    sizes_become(&writer, &[(30, 30)]).await;
}

/// H453.
#[tokio::test(flavor = "multi_thread")]
async fn a_segment_keeps_its_slot_whichever_planner_publishes_the_next_version() {
    let lake = Lake::new().await;
    let mut writer = lake.table("t").await;
    let indexer = lake.indexer().await;
    writer.append(0..1000).await;
    writer.checked_head().await;
    writer.append(1000..1020).await;
    let before = writer.checked_head().await.segment_slots;
    indexer.stop().await;
    let _indexer = lake.indexer().await;
    writer.append(1020..1030).await;
    let root = writer.checked_head().await;
    let slots = &root.segment_slots;
    assert_eq!((slots.founding, &slots.list[..2]), (1, &before.list[..]));
    let slot_of = |id| slots.by_part()[id];
    assert_eq!(segment_ids(&root).iter().map(slot_of).collect::<Vec<_>>(), [0, 1, 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn segments_may_be_capped_below_the_size_of_a_file() {
    let lake = Lake::new().await;
    let mut writer = lake.unindexed_table("t").await;
    writer.append(0..130).await;
    writer.append(130..250).await;
    let capped = IndexSpec { max_segment_rows: Some(100), ..spec() };
    lakepin_version::create(&lake.catalog, &writer.name, &capped, true).await.unwrap();
    let _indexer = lake.indexer().await;
    assert_eq!(live_rows(&writer.checked_head().await), [100, 100, 50]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_commit_is_split_over_tasks() {
    let lake = Lake::new().await;
    let (mut writer, _indexer) = (lake.table("t").await, lake.indexer().await);
    writer.append(0..1).await;
    writer.checked_head().await;
    writer.append(1..100_001).await;
    let index = Index::at_head(&lake.catalog, &writer.name).await;
    assert_eq!(live_rows(&index.root().await), [1, 50_000, 50_000]);
    assert_eq!(lakepin_indexer::verify(&index.loaded).await.unwrap().problems, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_or_an_index_may_be_dropped_and_made_again() {
    let lake = Lake::new().await;
    let (mut writer, _indexer) = (lake.table("t").await, lake.indexer().await);
    writer.append(0..10).await;
    writer.checked_head().await;
    lake.catalog.drop_table(&writer.name).await.unwrap();
    let mut writer = lake.table("t").await;
    writer.append(10..15).await;
    assert_eq!(live_rows(&writer.checked_head().await), [5]);

    let store = Index::of(&lake.catalog, &writer.name).await.store;
    writer.append(15..20).await;
    let purge = lakepin_version::DropOptions {
        purges: true,
        needs_no_witness: true,
        forces: true,
        names_location: false,
        removes_guard: true,
    };
    lakepin_version::drop_index(&lake.catalog, &writer.name, purge).await.unwrap();
    lakepin_version::create(&lake.catalog, &writer.name, &spec(), true).await.unwrap();
    assert_eq!(live_rows(&writer.checked_head().await), [10]);
    let left = store.storage().list(store.location()).await.unwrap();
    assert_eq!(left.iter().map(|file| &*file.name).collect::<Vec<_>>(), ["state.json"]);
}
