//! Bad tables, damaged index files and indexers that die.

use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use bytes::Bytes;
use lakepin_blocks::ObjectRef;
use lakepin_version::{FileList, IndexSpec, Root, report_damage};

use crate::harness::{Index, Lake, eventually, segment_ids};
use crate::writer::{Content, Row, Writer};

#[tokio::test(flavor = "multi_thread")]
async fn a_corrupt_file_stops_only_its_own_table_and_only_until_it_is_removed() {
    let lake = Lake::new().await;
    let (mut bad, mut good) = (lake.table("bad").await, lake.table("good").await);
    bad.append(0..10).await;
    let file = bad.state().0[0].listed.clone();
    let garbage = Bytes::from(vec![7; file.file_size_in_bytes() as usize]);
    bad.table().await.storage.put(file.file_path(), garbage).await.unwrap();
    let _indexer = lake.indexer().await;
    assert!(bad.recorded_error().await.contains(file.file_path()));
    good.append(0..10).await;
    good.checked_head().await;

    bad.commit(|_| false, vec![Content::Data(vec![Row::new(1)])]).await;
    bad.checked_head().await;
    assert_eq!(Index::of(&lake.catalog, &bad.name).await.state.error, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_column_has_the_length_of_most_of_its_vectors() {
    let lake = Lake::new().await;
    let (mut writer, _indexer) = (lake.table("t").await, lake.indexer().await);
    let rows = |ids: std::ops::Range<i64>, dimensions| {
        ids.map(move |id| Row { dimensions, ..Row::new(id) })
    };
    let expect = async |writer: &Writer, dimensions: usize, strays: u32| {
        let root = writer.checked_head().await;
        let lengths = root.dimensions.values().copied().collect::<Vec<_>>();
        let stray = root.segments.iter().filter(|s| root.strays.contains_key(&s.segment.id));
        assert_eq!((lengths, stray.map(|s| s.live).sum()), (vec![dimensions], strays));
        root
    };
    writer.commit(|_| true, vec![Content::Data(rows(0..1, 3).collect())]).await;
    expect(&writer, 3, 0).await;
    let mixed = rows(1..2, 16).chain(rows(2..20, 8)).chain(rows(20..21, 0)).chain(rows(21..22, 16));
    writer.commit(|_| true, vec![Content::Data(mixed.collect())]).await;
    let root = expect(&writer, 8, 3).await;
    let store = Index::of(&lake.catalog, &writer.name).await.store;
    let [found] = &root.describe_strays(&store).await.unwrap()[..] else { panic!() };
    let first_file = writer.state().0[0].listed.file_path().to_owned();
    assert!(found.contains("but 3 of its vectors") && found.ends_with(&first_file), "{found}");

    // Segments of one length merge, and in the end the new length is that of most.
    for commit in 0..7 {
        writer
            .commit(|_| true, vec![Content::Data(rows(30 + commit..31 + commit, 16).collect())])
            .await;
        expect(&writer, 8, 4 + commit as u32).await;
    }
    let is_merged = async || (writer.checked_head().await.segments.len() == 3).then_some(());
    eventually("a merge", is_merged).await;
    expect(&writer, 8, 10).await;
    writer.commit(|_| true, vec![Content::Ids((2..15).collect())]).await;
    expect(&writer, 16, 7).await;
    writer.commit(|_| false, vec![Content::Data(rows(50..51, 4).collect())]).await;
    expect(&writer, 4, 0).await;
}

/// A table whose first two segments share a file, and whose first has a mask.
async fn tangled(lake: &Lake, name: &str) -> (Writer, Root) {
    let mut writer = lake.table(name).await;
    for ids in [0..20, 20..40] {
        writer.append(ids).await;
        writer.checked_head().await;
    }
    writer.commit(|_| false, vec![Content::Data((1..40).rev().map(Row::new).collect())]).await;
    writer.checked_head().await;
    writer.append(40..60).await;
    let root = writer.checked_head().await;
    (writer, root)
}

async fn is_repaired(writer: &Writer, object: ObjectRef) -> Option<()> {
    let index = Index::of(&writer.catalog, &writer.name).await;
    let versions = lakepin_version::Versions::load(&index.state, &index.store).await.unwrap();
    for entry in versions.retained(&index.table) {
        let root: Root = index.store.header(entry.root).await.ok()?;
        let mut objects: Vec<_> = root.segments.iter().flat_map(|entry| entry.objects()).collect();
        objects.extend(root.indexers_objects());
        for list in root.file_lists() {
            let files: FileList = index.store.header(list).await.ok()?;
            objects.extend(files.packs);
        }
        (!objects.contains(&object)).then_some(())?;
    }
    Some(())
}

#[tokio::test(flavor = "multi_thread")]
async fn each_kind_of_corrupt_object_is_rebuilt_in_every_version_once_reported() {
    tokio::join!(corrupt_each_kind(false), corrupt_each_kind(true));
}

/// B210. The repair stumbles over the list, and a failed try is otherwise followed by a minute's pause.
#[tokio::test(flavor = "multi_thread")]
async fn a_repair_that_finds_more_damage_is_tried_again_at_once() {
    let lake = Lake::new().await;
    let (mut writer, _indexer) = (lake.table("t").await, lake.indexer().await);
    writer.append(0..10).await;
    let older = writer.checked_head().await.segments.remove(0);
    writer.commit(|_| false, vec![Content::Data((10..20).map(Row::new).collect())]).await;
    writer.checked_head().await;
    let Index { store, state, .. } = Index::of(&lake.catalog, &writer.name).await;
    for object in [older.files.unwrap().object, older.segment] {
        let mut bytes = store.get_whole(object.id).await.unwrap().to_vec();
        bytes[1] ^= 1;
        store.put(object.id, bytes.into()).await.unwrap();
    }
    report_damage(&store, &state, older.segment.id).await.unwrap();
    let repair = eventually("a repair", async || is_repaired(&writer, older.segment).await);
    tokio::time::timeout(Duration::from_secs(59), repair).await.expect("no pause");
    writer.check_history().await;
}

async fn corrupt_each_kind(is_paged: bool) {
    let mut lake = Lake::new().await;
    lake.config.files_in_memory = is_paged.then_some(1);
    let _indexer = lake.indexer().await;
    let case = async |kind: &str| {
        let (writer, _) = tangled(&lake, kind).await;
        // A merge of the ledger may have made another version since.
        let index = Index::of(&lake.catalog, &writer.name).await;
        let before = index.root().await;
        let list = before.segments[0].files.unwrap().object;
        let files: FileList = index.store.header(list).await.unwrap();
        let object = match kind {
            "segment" => before.segments[0].segment,
            "row_map" => before.segments[0].row_map,
            "mask" => before.segments[0].mask.unwrap(),
            "fingerprints" => before.segments[0].fingerprints,
            "page_map" => files.packs[0],
            "list" => list,
            "ledger" => before.ledger[0],
            "shard" => before.ledger_runs[0].shards[0],
            _ => index.state.current.unwrap().root,
        };
        let mut bytes = index.store.get_whole(object.id).await.unwrap().to_vec();
        bytes[1] ^= 1;
        index.store.put(object.id, bytes.into()).await.unwrap();
        report_damage(&index.store, &index.state, before.segments[2].segment.id).await.unwrap();
        assert_eq!(lakepin_indexer::verify(&index.loaded).await.unwrap().problems.len(), 1);

        eventually(kind, async || is_repaired(&writer, object).await).await;
        let after = segment_ids(&writer.checked_head().await);
        assert!(after.contains(&before.segments[1].segment.id), "{kind}");
        // Without its root or its ledger, the parent's version is the cheaper start.
        let from_parent = ["root", "ledger", "shard"].contains(&kind);
        assert!(from_parent || after.contains(&before.segments[2].segment.id), "a false report");
        writer.check_history().await;
    };
    let kinds = [
        "segment",
        "row_map",
        "mask",
        "fingerprints",
        "page_map",
        "list",
        "root",
        "ledger",
        "shard",
    ];
    let kinds = kinds.into_iter().filter(|&kind| is_paged || kind != "shard");
    futures::future::join_all(kinds.map(case)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_segment_that_is_lost_during_a_stepwise_change_is_built_again() {
    // The files go in a burial, or else the lost segment has more of them than one step takes.
    let case = async |kept_files: usize| {
        let mut lake = Lake::new().await;
        lake.config.files_in_memory = Some(1);
        let mut writer = lake.table("t").await;
        writer
            .commit(|_| true, (0..30).map(|id| Content::Data(vec![Row::new(id)])).collect())
            .await;
        let indexer = lake.indexer().await;
        let lost = writer.checked_head().await.segments.pop().unwrap();
        indexer.stop().await;
        let Index { store, state, .. } = Index::of(&lake.catalog, &writer.name).await;
        for object in lost.objects() {
            store.storage().delete(&store.location_of(object.id)).await.unwrap();
        }
        report_damage(&store, &state, lost.segment.id).await.unwrap();
        let mut numbers = 0..;
        writer.commit(|_| numbers.next().unwrap() >= 30 - kept_files, Vec::new()).await;
        let _indexer = lake.indexer().await;
        eventually("the repair", async || is_repaired(&writer, lost.segment).await).await;
        writer.checked_head().await;
    };
    tokio::join!(case(1), case(30));
}

#[tokio::test(flavor = "multi_thread")]
async fn clean_up_notices_a_lost_object_and_removes_what_no_version_needs() {
    let mut lake = Lake::new().await;
    lake.config.timing.hold = Duration::from_secs(2);
    let _indexer = lake.indexer().await;
    let (mut writer, before) = tangled(&lake, "t").await;
    let store = Index::of(&lake.catalog, &writer.name).await.store;
    let lost = before.segments[1].segment;
    store.storage().delete(&store.location_of(lost.id)).await.unwrap();
    eventually("the repair", async || is_repaired(&writer, lost).await).await;

    let earlier: Vec<i64> = writer.states.keys().copied().collect();
    writer.commit(|_| false, vec![Content::Data(vec![Row::new(99)])]).await;
    for snapshot in earlier {
        writer.expire(snapshot).await;
    }
    eventually("the clean-up", async || {
        let stored = store.list().await.unwrap();
        let is_old = |(object, _): &(_, u64)| segment_ids(&before).contains(object);
        (!stored.iter().any(is_old)).then_some(())
    })
    .await;
    writer.checked_head().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn another_indexer_takes_over_from_one_that_stops_or_dies() {
    let lake = Lake::new().await;
    let (mut writer, first) = (lake.table("t").await, lake.indexer().await);
    writer.checked_head().await;
    let second = lake.indexer().await;
    first.stop().await;
    writer.append(0..10).await;
    writer.checked_head().await;
    let _third = lake.indexer().await;
    second.kill().await;
    writer.append(10..20).await;
    writer.checked_head().await;
}

/// A data file whose readers wait, because a named pipe stands in its place.
struct Stalled {
    path: PathBuf,
    bytes: Vec<u8>,
}

impl Stalled {
    fn new(writer: &Writer, file: usize) -> Self {
        let path = PathBuf::from(&writer.state().0[file].listed.file_path()["file://".len()..]);
        let bytes = std::fs::read(&path).unwrap();
        std::fs::remove_file(&path).unwrap();
        assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
        Self { path, bytes }
    }

    /// Fails the reads that wait, and puts the file back.
    fn release(self) {
        let _pipe = std::fs::File::options().read(true).write(true).open(&self.path).unwrap();
        std::fs::write(self.path.with_extension("new"), self.bytes).unwrap();
        std::fs::rename(self.path.with_extension("new"), self.path).unwrap();
    }
}

/// Waits for a file in the work folder whose name holds `part`, and returns its location up to
/// there.
async fn task_file(writer: &Writer, part: &str) -> String {
    let store = Index::of(&writer.catalog, &writer.name).await.store;
    let find = async || {
        let files = store.storage().list(&store.work_location()).await.unwrap();
        files.iter().find_map(|file| Some(file.name.split_once(part)?.0.to_owned()))
    };
    format!("{}/{}", store.work_location(), eventually(part, find).await)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_indexing_resumes_with_the_tasks_that_were_done() {
    let lake = Lake::new().await;
    let mut writer = lake.table("t").await;
    writer.append(0..50_000).await;
    writer.append(50_000..50_100).await;
    let stalled = Stalled::new(&writer, 1);
    let indexer = lake.indexer().await;
    task_file(&writer, ".done").await;
    indexer.kill().await;
    stalled.release();
    let built_before = Index::of(&lake.catalog, &writer.name).await.store.list().await.unwrap();

    let _indexer = lake.indexer().await;
    let root = Index::at_head(&lake.catalog, &writer.name).await.root().await;
    assert_eq!(root.segments.iter().map(|entry| entry.live).collect::<Vec<_>>(), [50_000, 100]);
    assert!(built_before.iter().any(|(object, _)| *object == root.segments[0].segment.id));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_indexing_by_ranges_resumes_at_a_later_head() {
    let mut lake = Lake::new().await;
    lake.config.files_in_memory = Some(1);
    let mut writer = lake.table("t").await;
    writer.manifests = Some(Default::default());
    for start in (0..5).map(|file| 31_250 * file) {
        writer.append(start..start + 31_250).await;
    }
    let stalled = Stalled::new(&writer, 4);
    let indexer = lake.indexer().await;
    let store = Index::of(&lake.catalog, &writer.name).await.store;
    eventually("the other ranges", async || {
        let files = store.storage().list(&store.work_location()).await.unwrap();
        (files.iter().filter(|file| file.name.ends_with(".done")).count() >= 4).then_some(())
    })
    .await;
    indexer.kill().await;
    stalled.release();
    let built_before = store.list().await.unwrap().into_iter().map(|it| it.0).collect::<Vec<_>>();
    writer.append(200_000..200_010).await;

    let _indexer = lake.indexer().await;
    let index = Index::at_head(&lake.catalog, &writer.name).await;
    let segments = segment_ids(&index.root().await);
    assert!(segments.iter().filter(|id| built_before.contains(id)).count() >= 3, "{segments:?}");
    assert_eq!(lakepin_indexer::verify(&index.loaded).await.unwrap().problems, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn tasks_notice_a_file_that_is_listed_twice() {
    let mut lake = Lake::new().await;
    lake.config.files_in_memory = Some(1);
    let case = async |name: &str, is_indexed_before: bool| {
        let mut writer = lake.table(name).await;
        writer.manifests = Some(Default::default());
        let files = (0..8).map(|id| Content::Data(vec![Row::new(id)])).collect();
        let first = writer.commit(|_| true, files).await;
        writer.append(8..9).await;
        if is_indexed_before {
            let indexer = lake.indexer().await;
            writer.checked_head().await;
            indexer.stop().await;
        }
        writer.cherry_pick(first).await;
        writer
    };
    let writers = [case("later", true).await, case("first", false).await];
    let _indexer = lake.indexer().await;
    for writer in writers {
        let error = writer.recorded_error().await;
        assert!(error.contains(".parquet twice"), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_task_whose_worker_falls_silent_is_taken_again() {
    let mut lake = Lake::new().await;
    let mut writer = lake.table("t").await;
    writer.append(0..200_000).await;
    writer.append(200_000..200_100).await;
    // With room for one task, which stalls, the planner must offer the other.
    lake.config.memory_bytes = 1;
    let stalled = Stalled::new(&writer, 0);
    let _indexer = lake.indexer().await;
    let claim = task_file(&writer, ".task.").await + ".claim";
    writer.table().await.storage.put(&claim, Bytes::new()).await.unwrap();
    stalled.release();
    let index = Index::at_head(&lake.catalog, &writer.name).await;
    assert_eq!(lakepin_indexer::verify(&index.loaded).await.unwrap().problems, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_crowd_does_not_wait_for_a_worker_that_lives_but_never_finishes() {
    let lake = Lake::new().await;
    let mut writer = lake.unindexed_table("t").await;
    for start in (0..10).map(|file| 31_250 * file) {
        writer.append(start..start + 31_250).await;
    }
    let spec = IndexSpec { filters: vec!["id".into()], ..IndexSpec::default() };
    lakepin_version::create(&lake.catalog, &writer.name, &spec, true).await.unwrap();
    let store = Index::of(&lake.catalog, &writer.name).await.store;
    let beat = async |file: &str| store.storage().put(file, Bytes::new()).await.unwrap();
    for worker in 0..16 {
        beat(&format!("{}/{worker:032x}.worker", store.work_location())).await;
    }
    let _planner = lake.indexer().await;
    let claim = task_file(&writer, ".task.").await + ".claim";
    beat(&claim).await;
    let _worker = lake.indexer().await;
    let index = tokio::select! {
        index = Index::at_head(&lake.catalog, &writer.name) => index,
        () = eventually("a backup", async || (beat(&claim).await, None).1) => unreachable!(),
    };
    assert_eq!(index.root().await.live_rows(), 312_500);
    assert_eq!(lakepin_indexer::verify(&index.loaded).await.unwrap().problems, [""; 0]);
}
