use std::collections::BTreeMap;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::Int64Type;
use iceberg::TableUpdate;
use iceberg::spec::{MAIN_BRANCH, SnapshotReference, SnapshotRetention};
use itertools::Itertools;
use parquet::basic::{Encoding, PageType};
use parquet::file::reader::{FileReader, SerializedFileReader};

use super::expire::remove;
use crate::table::{GeneratedTable, read_columns};
use crate::testing::TestLake;

/// The live rows of a snapshot by frame id, which must be unique.
async fn rows_of(generated: &GeneratedTable, snapshot_id: i64) -> BTreeMap<i64, RecordBatch> {
    let table = generated.load().await.unwrap();
    let snapshot = table.metadata.snapshot_by_id(snapshot_id).unwrap();
    let mut rows = BTreeMap::new();
    let manifests = generated.manifests(&table, snapshot).await.unwrap();
    let files = generated.files_where(&table, &manifests, |_| true, |_, _| true).await.unwrap();
    for file in files.values() {
        let deleted = generated.deleted(&table, &file.deletes).await.unwrap();
        let batches = read_columns(&table, &file.data, |_| true).await.unwrap().map(Result::unwrap);
        let single =
            batches.flat_map(|batch| (0..batch.num_rows()).map(move |row| batch.slice(row, 1)));
        for (row, _) in single.zip(0..).filter(|(_, position)| !deleted.contains(*position)) {
            let id = row["frame_id"].as_primitive::<Int64Type>().value(0);
            assert!(rows.insert(id, row).is_none(), "frame {id} is there twice");
        }
    }
    rows
}

async fn head_id(generated: &GeneratedTable) -> i64 {
    generated.head(&generated.load().await.unwrap()).unwrap().0
}

#[tokio::test]
async fn relabelling_changes_some_rows_and_compaction_none() {
    let lake = TestLake::new();
    lake.write("--rows 1500 --dimensions 5 --file-rows 400 --shuffle").await;
    lake.write("--rate 10000 --commit-every 10ms --duration 50ms").await;
    let generated = lake.open().await;
    let appended = rows_of(&generated, head_id(&generated).await).await;
    assert!(appended.keys().copied().eq(0..2000));
    assert_eq!(appended[&1999].columns(), generated.world.rows(&[1999], 0).columns());

    for _ in 0..8 {
        lake.write("--relabel --relabel-rows 70").await;
    }
    let relabelled = rows_of(&generated, head_id(&generated).await).await;
    assert!(relabelled.keys().eq(appended.keys()));
    let changed = appended.values().zip(relabelled.values()).filter(|(old, new)| old != new);
    assert!((70..=560).contains(&changed.count()));

    lake.write("--compact --file-rows 1200").await;
    assert_eq!(rows_of(&generated, head_id(&generated).await).await, relabelled);
    let files = generated.current_files(&generated.load().await.unwrap()).await.unwrap();
    assert!(files.len() == 2 && files.values().all(|file| file.deletes.is_empty()));
}

#[tokio::test]
async fn a_table_of_several_streams_goes_on_where_it_stopped() {
    let lake = TestLake::new();
    lake.write("--rows 1500 --dimensions 5 --streams 4").await;
    lake.write("--rate 10000 --commit-every 10ms --duration 50ms").await;
    let generated = lake.open().await;
    let (head, complete) = generated.head(&generated.load().await.unwrap()).unwrap();
    let rows = rows_of(&generated, head).await;
    assert!(rows.len() == 2000 && (800..2000).contains(&complete), "{complete}");
    assert!(rows.keys().copied().take(complete as usize).eq(0..complete as i64));
    let (last, row) = rows.last_key_value().unwrap();
    assert_eq!(row.columns(), generated.world.rows(&[*last as u64], 0).columns());
}

#[tokio::test]
async fn deletion_takes_its_share_of_the_live_rows() {
    let lake = TestLake::new();
    lake.write("--rows 2000 --dimensions 5 --file-rows 700 --delete-share 0.5").await;
    lake.write("--delete-share 0.5").await;
    let generated = lake.open().await;
    assert!((400..600).contains(&rows_of(&generated, head_id(&generated).await).await.len()));
}

#[tokio::test]
async fn expiry_deletes_files_unless_a_tag_needs_them() {
    let lake = TestLake::new();
    lake.write("--rows 600 --dimensions 5 --file-rows 200").await;
    let generated = lake.open().await;
    let (table, first) = (generated.load().await.unwrap(), head_id(&generated).await);
    let reference = SnapshotReference::new(first, SnapshotRetention::Tag { max_ref_age_ms: None });
    let tag = TableUpdate::SetSnapshotRef { ref_name: "keep".into(), reference };
    generated.catalog.commit(&table, vec![], vec![tag]).await.unwrap();
    let data_files = || std::fs::read_dir(lake.0.path().join("frames/data")).unwrap().count();

    lake.write("--relabel --compact --expire --retain 0s").await;
    assert_eq!(data_files(), 3 + 1);
    assert_eq!(rows_of(&generated, first).await.len(), 600);

    let untag = TableUpdate::RemoveSnapshotRef { ref_name: "keep".into() };
    generated.catalog.commit(&table, vec![], vec![untag]).await.unwrap();
    lake.write("--expire --retain 0s").await;
    assert_eq!(data_files(), 1);
    assert_eq!(rows_of(&generated, head_id(&generated).await).await.len(), 600);
}

#[tokio::test]
async fn an_expiry_goes_on_after_an_append_but_not_after_a_rollback_to_its_victim() {
    let lake = TestLake::new();
    lake.write("--rows 600 --dimensions 5").await;
    let generated = lake.open().await;
    let first = generated.load().await.unwrap().metadata.current_snapshot().unwrap().clone();
    lake.write("--relabel").await;
    let (stale, victims) = (generated.load().await.unwrap(), [first.clone()]);
    let set_head = async |id| {
        let reference = SnapshotReference::new(id, SnapshotRetention::branch(None, None, None));
        let update = TableUpdate::SetSnapshotRef { ref_name: MAIN_BRANCH.into(), reference };
        generated.catalog.commit(&stale, vec![], vec![update]).await.unwrap();
    };

    set_head(first.snapshot_id()).await;
    remove(&generated.catalog, &stale, &victims).await.map(drop).unwrap_err();
    assert_eq!(rows_of(&generated, head_id(&generated).await).await.len(), 600);

    set_head(stale.metadata.current_snapshot_id().unwrap()).await;
    lake.write("--rate 10000 --commit-every 10ms --duration 50ms").await;
    let after = remove(&generated.catalog, &stale, &victims).await.unwrap();
    assert!(after.metadata.snapshot_by_id(first.snapshot_id()).is_none());
    assert_eq!(rows_of(&generated, head_id(&generated).await).await.len(), 1100);
}

/// PyIceberg 0.12 on pyarrow 27 wrote a dictionary of 2,176,264 bytes, two pages that used it, and
/// then plain v2 pages of 1,056,787 bytes.
#[tokio::test]
async fn the_default_layout_has_the_pages_of_pyiceberg() {
    let lake = TestLake::new();
    lake.write("--rows 8000").await;
    let path = std::fs::read_dir(lake.0.path().join("frames/data")).unwrap().exactly_one().unwrap();
    let file = SerializedFileReader::try_from(&*path.unwrap().path()).unwrap();
    let group = file.get_row_group(0).unwrap();
    assert!(group.metadata().columns().iter().all(|chunk| chunk.offset_index_offset().is_none()));
    let vectors = group.get_column_page_reader(group.num_columns() - 1).unwrap();
    let pages: Vec<_> = vectors.map(Result::unwrap).collect();
    let is_about =
        |page: usize, bytes: usize| pages[page].buffer().len().abs_diff(bytes) < bytes / 15;
    assert!(pages[0].page_type() == PageType::DICTIONARY_PAGE && is_about(0, 2_176_264));
    assert!(pages[1..].iter().all(|page| page.page_type() == PageType::DATA_PAGE_V2));
    assert!(pages[1..3].iter().all(|page| page.encoding() == Encoding::RLE_DICTIONARY));
    assert!(pages[3].encoding() == Encoding::PLAIN && is_about(3, 1_056_787));
}

#[tokio::test]
async fn writers_that_take_turns_append_each_frame_once() {
    let lake = TestLake::new();
    lake.write("--dimensions 5").await;
    tokio::join!(
        lake.write("--rows 100 --turn 2/3"),
        lake.write("--rows 100 --turn 0/3"),
        lake.write("--rows 100 --turn 1/3")
    );
    let generated = lake.open().await;
    assert!(rows_of(&generated, head_id(&generated).await).await.into_keys().eq(0..300));
}
