//! An engine removes all of the table's properties.

use lakepin_lake::TableName;

use super::*;
use crate::shelf::Shelf;
use crate::world::Lake;

impl World {
    pub(super) fn reset_properties(&self) {
        let properties = self.lake.lock().metadata.properties().clone();
        let removals = properties.into_keys().filter(|key| key.starts_with("lakepin.")).collect();
        self.apply(&[], vec![TableUpdate::RemoveProperties { removals }]).unwrap();
    }

    /// Like Trino's, it keeps the history and the tags.
    pub(super) fn replace_table(&self) -> i64 {
        self.remove_refs(|name| name == "main");
        self.reset_properties();
        self.append()
    }

    /// A replace that `began_with` an earlier table undoes the commits since then.
    fn replace_table_from(&self, began_with: Option<&Lake>) {
        began_with.into_iter().for_each(|earlier| self.restore_backup(earlier));
        std::thread::sleep(Duration::from_millis(5));
        self.replace_table();
    }

    fn outlast_the_metadata_log(&self) {
        std::thread::sleep(Duration::from_millis(5));
        (0..101).for_each(|_| _ = self.append());
    }
}

/// An index, and the version of its tag `paper`.
async fn with_a_kept_snapshot() -> (Scene, VersionEntry) {
    let mut scene = Scene::indexed(World::new(99)).await;
    let id = scene.publish_append().await;
    scene.keep_plain("paper", id).await;
    scene.publish_append().await;
    scene.idle(5).await;
    let version = scene.entry(paper()).unwrap();
    (scene, version)
}

fn paper() -> WantedSnapshot {
    Ref("paper".into())
}

async fn is_indexed(world: &World, address: &str) -> bool {
    let catalog = Process::flawless(world).catalog().with_fingerprint(address);
    Index::load(&catalog, &name()).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn an_index_outlives_a_replace_that_resets_the_properties() {
    for (is_running, overlaps) in [(true, false), (false, false), (true, true), (false, true)] {
        let (mut scene, version) = with_a_kept_snapshot().await;
        if overlaps {
            let began_with = scene.world.lake.lock().clone();
            scene.publish_append().await;
            scene.world.restore_backup(&began_with);
            scene.world.stage();
            std::thread::sleep(Duration::from_millis(5));
        }
        let head = scene.world.replace_table();
        if !is_running {
            scene = Scene::new(&scene.world);
        }
        scene.planner.step(false).await.unwrap();
        scene.idle(300).await;
        assert_eq!((scene.ask(AtLeast(head)), scene.entry(paper())), (Ok(head), Ok(version)));
        assert!(scene.is_recorded());
    }
}

#[tokio::test(start_paused = true)]
async fn it_outlives_one_that_began_with_the_guard_of_an_earlier_release() {
    let (mut scene, version) = with_a_kept_snapshot().await;
    let earlier = scene.world.with_cloned_catalog();
    earlier.remove_refs(|name| name.starts_with("lakepin-"));
    earlier.tag("lakepin-head-7-8576809613c72907", version.snapshot_id.unwrap());
    let began_with = earlier.lake.lock().clone();
    scene.publish_append().await;
    scene.publish_append().await;
    scene.world.replace_table_from(Some(&began_with));
    assert!(scene.planner.load().await.is_ok());
    assert_eq!(scene.entry(paper()), Ok(version));
}

#[tokio::test(start_paused = true)]
async fn a_new_index_outlives_one_that_began_before_the_last_was_dropped() {
    let (scene, _) = with_a_kept_snapshot().await;
    let began_with = scene.world.lake.lock().clone();
    scene.purge().await.unwrap();
    Scene::indexed(scene.world.clone()).await.publish_append().await;
    scene.world.replace_table_from(Some(&began_with));
    assert!(is_indexed(&scene.world, "").await);
}

#[tokio::test(start_paused = true)]
async fn an_index_whose_guard_has_lapsed_outlives_many_commits_and_a_replace() {
    let (scene, _) = with_a_kept_snapshot().await;
    scene.world.remove_refs(|name| name.starts_with("lakepin-"));
    scene.world.outlast_the_metadata_log();
    scene.world.replace_table();
    assert!(is_indexed(&scene.world, "").await);
}

#[tokio::test(start_paused = true)]
async fn removed_properties_come_back_by_a_running_planner_or_by_another_create() {
    let (mut scene, version) = with_a_kept_snapshot().await;
    scene.world.reset_properties();
    scene.idle(5).await;
    assert!(scene.is_recorded());
    scene.world.reset_properties();
    assert_eq!(Scene::indexed(scene.world.clone()).await.entry(paper()), Ok(version));
}

#[tokio::test(start_paused = true)]
async fn a_reset_keeps_what_was_altered_since_a_move_to_another_address() {
    let (lost, _) = with_a_kept_snapshot().await;
    let mut restored = Scene::claiming(&lost.world.with_cloned_catalog(), "new").await;
    let altered = restored.bind_and_alter(&["notes"]).await;
    restored.publish_append().await;
    let head = restored.world.replace_table();
    restored.planner.step(false).await.unwrap();
    restored.idle(5).await;
    assert!(restored.is_recorded());
    assert_eq!(restored.entry(AtLeast(head)).unwrap().definition, altered.id);
    assert_eq!(lost.definition().id, altered.id);
}

#[tokio::test(start_paused = true)]
async fn a_clone_without_the_properties_has_no_say_in_the_index() {
    for (address, cause) in [("", UNSEEN), ("clone", UNBOUND)] {
        let (real, version) = with_a_kept_snapshot().await;
        let cloned = real.world.with_cloned_catalog();
        cloned.reset_properties();
        cloned.append();
        if !address.is_empty() {
            cloned.replace_table();
        }
        let clone = Scene::at(&cloned, address);
        let found = create(&clone.planner.catalog, &name(), &spec(&["id"]), true).await.unwrap();
        assert_refused(real.attending(clone.try_to_alter(&["notes"])).await, cause);
        assert_refused(real.attending(clone.purge()).await, cause);
        assert_eq!((real.index().latest(), real.entry(paper())), (&found, Ok(version)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_dropped_index_whose_files_stay_does_not_come_back_with_a_replace() {
    let (real, _) = with_a_kept_snapshot().await;
    let clone = Scene::claiming(&real.world.with_cloned_catalog(), "clone").await;
    assert_refused(clone.purge().await, UNBOUND);
    clone.world.replace_table();
    real.world.replace_table();
    assert!(is_indexed(&real.world, "").await);

    assert_eq!(drop_index(&real.planner.catalog, &name(), DROP).await.unwrap().staying.len(), 1);
    for (scene, address) in [(real, ""), (clone, "clone")] {
        scene.world.replace_table();
        assert!(!is_indexed(&scene.world, address).await && scene.has_lost_its_index());
    }
}

/// A scene whose index was dropped through a second address, and still has its files.
async fn dropped_elsewhere(overlaps: bool) -> Scene {
    let (scene, _) = with_a_kept_snapshot().await;
    let began_with = scene.world.lake.lock().clone();
    let proxy = Scene::at(&scene.world, "proxy");
    assert_refused(proxy.purge().await, UNBOUND);
    proxy.bind(true).await;
    assert_eq!(drop_index(&proxy.planner.catalog, &name(), DROP).await.unwrap().staying.len(), 1);
    scene.world.replace_table_from(overlaps.then_some(&began_with));
    scene
}

#[tokio::test(start_paused = true)]
async fn nor_does_it_at_another_address_of_the_same_catalog() {
    let scene = dropped_elsewhere(false).await;
    assert!(!is_indexed(&scene.world, "").await);
    assert!(scene.has_lost_its_index());
    scene.world.outlast_the_metadata_log();
    assert!(!is_indexed(&scene.world, "").await);
}

#[tokio::test(start_paused = true)]
async fn nor_does_it_there_with_a_replace_that_began_before_the_drop() {
    assert!(!is_indexed(&dropped_elsewhere(true).await.world, "").await);
}

#[tokio::test(start_paused = true)]
async fn an_index_that_has_gone_on_since_a_clones_drop_outlives_a_replace() {
    for (address, cause) in [("clone", UNBOUND), ("", OUTDATED)] {
        let (mut real, version) = with_a_kept_snapshot().await;
        let clone = Scene::at(&real.world.with_cloned_catalog(), address);
        real.publish_append().await;
        assert_refused(clone.purge().await, cause);
        std::thread::sleep(Duration::from_millis(5));
        real.publish_append().await;
        real.world.outlast_the_metadata_log();
        real.world.replace_table();
        assert_eq!(real.entry(paper()), Ok(version));
    }
}

#[tokio::test(start_paused = true)]
async fn so_does_one_that_has_not_gone_on() {
    let (real, version) = with_a_kept_snapshot().await;
    let clone = Scene::at(&real.world.with_cloned_catalog(), "clone");
    assert_refused(clone.purge().await, UNBOUND);
    // Appends alone keep the table's time here, by which its log would show that it lacks the drop.
    std::thread::sleep(Duration::from_millis(5));
    real.world.add_column();
    real.world.outlast_the_metadata_log();
    real.world.replace_table();
    assert_eq!(real.entry(paper()), Ok(version));
}

#[tokio::test(start_paused = true)]
async fn a_moved_index_can_be_altered_straight_after_a_replace() {
    let (lost, version) = with_a_kept_snapshot().await;
    let moved = Scene::claiming(&lost.world.with_cloned_catalog(), "new").await;
    moved.world.replace_table_from(None);
    let altered = moved.bind_and_alter(&["notes"]).await;
    assert_eq!((moved.pending(), moved.entry(paper())), (Some(altered), Ok(version)));
}

#[tokio::test(start_paused = true)]
async fn an_index_that_is_not_recorded_again_outlives_its_state_file() {
    let (scene, _) = with_a_kept_snapshot().await;
    scene.world.replace_table_from(None);
    scene.alter(&["notes"]).await;
    scene.world.lose(&format!("{}/state.json", scene.load().2.location()));
    assert!(is_indexed(&scene.world, "").await);
}

#[tokio::test(start_paused = true)]
async fn it_also_does_if_nothing_was_written_since_the_replace() {
    let (scene, _) = with_a_kept_snapshot().await;
    let store = scene.load().2;
    let file = format!("{}/state.json", store.location());
    let backup = store.storage().get(&file).await.unwrap();
    scene.world.replace_table_from(None);
    scene.world.lose(&file);
    let has_outlived = is_indexed(&scene.world, "").await;
    store.storage().put(&file, backup).await.unwrap();
    assert!(is_indexed(&scene.world, "").await);
    assert!(has_outlived);
}

/// Whether an alter that no planner has built takes over after a replace.
async fn outlives_a_replace(overlaps: bool, is_of_a_clone: bool) -> bool {
    let (mut scene, _) = with_a_kept_snapshot().await;
    let began_with = scene.world.lake.lock().clone();
    let world = if is_of_a_clone { scene.world.with_cloned_catalog() } else { scene.world.clone() };
    let before = scene.definition();
    match is_of_a_clone {
        true => assert_refused(
            scene.attending(Scene::new(&world).try_to_alter(&["notes"])).await,
            UNSEEN,
        ),
        false => _ = Scene::new(&world).alter(&["notes"]).await,
    }
    scene.world.replace_table_from(overlaps.then_some(&began_with));
    scene = Scene::new(&scene.world);
    scene.idle(40).await;
    let head = scene.publish_append().await;
    scene.entry(AtLeast(head)).unwrap().definition != before.id
}

#[tokio::test(start_paused = true)]
async fn an_alter_that_no_planner_has_seen_outlives_a_replace_unless_it_is_a_clones() {
    assert!(outlives_a_replace(false, false).await);
    assert!(!outlives_a_replace(false, true).await);
}

#[tokio::test(start_paused = true)]
async fn a_clones_alter_while_no_planner_runs_outlives_a_replace_until_a_second_undoes_it() {
    let (scene, version) = with_a_kept_snapshot().await;
    let before = scene.definition();
    let altered = Scene::new(&scene.world.with_cloned_catalog()).alter(&["notes"]).await;
    scene.world.replace_table_from(None);
    let mut scene = Scene::new(&scene.world);
    scene.idle(40).await;
    let head = scene.publish_append().await;
    assert_eq!(scene.entry(AtLeast(head)).unwrap().definition, altered.id);
    let undo = |_, table: &Table| Ok(before.spec(&table.metadata));
    alter(&scene.planner.catalog, &name(), undo).await.unwrap();
    scene.publish_append().await;
    assert_eq!(scene.definition().columns, before.columns);
    assert_eq!(scene.entry(paper()), Ok(version));
}

#[tokio::test(start_paused = true)]
async fn it_also_outlives_a_replace_that_began_before_it() {
    assert!(outlives_a_replace(true, false).await);
}

#[tokio::test(start_paused = true)]
async fn a_lost_state_file_and_a_replace_cost_only_a_rebuild() {
    let (scene, version) = with_a_kept_snapshot().await;
    scene.world.lose(&format!("{}/state.json", scene.load().2.location()));
    scene.world.replace_table();
    let mut restarted = Scene::new(&scene.world);
    while restarted.planner.step(false).await.unwrap() {}
    let rebuilt = restarted.entry(paper()).unwrap();
    assert_eq!(
        (rebuilt.snapshot_id, rebuilt.definition),
        (version.snapshot_id, version.definition)
    );
}

#[tokio::test(start_paused = true)]
async fn an_index_that_no_marker_listed_outlives_a_replace() {
    let (scene, version) = with_a_kept_snapshot().await;
    let uuid = scene.load().0.metadata.uuid();
    scene.world.lose(&format!("s3://lake/robots/_lakepin/{uuid}.json"));
    Scene::new(&scene.world).idle(1).await;
    scene.world.replace_table();
    assert_eq!(scene.entry(paper()), Ok(version));
}

#[tokio::test(start_paused = true)]
async fn an_orphan_that_alone_serves_a_kept_snapshot_needs_force() {
    let (scene, _) = with_a_kept_snapshot().await;
    let (catalog, store) = (&scene.planner.catalog, scene.load().2);
    renew_lease(&store).await.unwrap();
    scene.world.reset_properties();
    create(catalog, &name(), &spec(&["id"]), true).await.unwrap();
    let is_ours = async |catalog: &Catalog| {
        let found = orphans(catalog, store.storage(), "s3://lake/robots/_lakepin").await.unwrap();
        found.iter().map(|orphan| orphan.is_ours).collect::<Vec<_>>()
    };
    assert_eq!(is_ours(catalog).await, [false; 0]);

    // A copy gets an index of its own, and outlives its original.
    let (shelf, copy) = (Shelf::default(), scene.world.with_cloned_catalog());
    let trial: TableName = "robots.trial".parse().unwrap();
    *shelf.tables.lock() = [(name(), scene.world.clone()), (trial.clone(), copy.clone())].into();
    create(&shelf.catalog(), &trial, &spec(&["id"]), true).await.unwrap();
    shelf.tables.lock().remove(&name());
    assert_eq!(is_ours(&shelf.catalog()).await, [false]);
    copy.remove_refs(|name| name == "paper");
    assert_eq!(is_ours(&shelf.catalog()).await, [true]);
}

#[tokio::test(start_paused = true)]
async fn an_alter_through_another_address_outlives_a_replace() {
    let (scene, _) = with_a_kept_snapshot().await;
    let altered = Scene::at(&scene.world, "proxy").bind_and_alter(&["notes"]).await;
    scene.world.replace_table_from(None);
    assert_eq!(scene.index().latest().id, altered.id);
}
