//! What clean-up and the commands may delete when the catalog or the store misleads them.

use super::*;

/// A world in which every commit has a time of its own.
pub(super) fn timed_world() -> World {
    let world = World::new(99);
    let mut lake = world.lake.lock();
    lake.epoch_ms = Some(lake.metadata.last_updated_ms());
    drop(lake);
    world
}

/// The condemned version of an expired snapshot, and a backup in which that has the tag `paper`.
async fn condemned_after_a_backup() -> (Scene, VersionEntry, crate::world::Lake) {
    let mut scene = Scene::indexed(timed_world()).await;
    let kept = scene.publish_append().await;
    scene.keep_plain("paper", kept).await;
    scene.publish_append().await;
    scene.idle(5).await;
    let (version, backup) = (scene.entry(Exact(kept)).unwrap(), scene.world.lake.lock().clone());
    scene.world.remove_refs(|name| name == "paper");
    scene.world.expire();
    while serde_json::to_value(scene.load().1).unwrap()["condemned"].is_null() {
        scene.idle(1).await;
    }
    (scene, version, backup)
}

/// B174.
#[tokio::test(start_paused = true)]
async fn a_deletion_stops_once_the_planner_has_seen_a_restore() {
    let (mut scene, version, backup) = condemned_after_a_backup().await;
    let (world, follower, store) = (&scene.world, &scene.planner.follower, scene.load().2);
    sleep(Timing::default().hold).await;
    let delete = |doomed: Vec<_>| async move {
        world.restore_backup(&backup);
        follower.refresh().await?;
        sleep(Duration::from_secs(1)).await;
        store.delete(&doomed).await
    };
    scene.collector.collect_by(&Unpublished::default(), delete).await.unwrap();
    assert!(scene.load().0.refs.contains_key("paper"));
    scene.assert_whole(version).await;
}

#[tokio::test(start_paused = true)]
async fn a_condemned_version_that_a_restore_brings_back_is_not_deleted() {
    let (mut scene, version, backup) = condemned_after_a_backup().await;
    scene.world.restore_backup(&backup);
    assert_eq!(scene.idle(600).await, []);
    assert_eq!(scene.entry(Ref("paper".into())), Ok(version));
    scene.assert_whole(version).await;
}

#[tokio::test(start_paused = true)]
async fn versions_outlast_a_wrong_backup_however_long_it_stays() {
    let mut scene = Scene::indexed(timed_world()).await;
    scene.publish_append().await;
    scene.idle(5).await;
    let (wrong, mut ids) = (scene.world.lake.lock().clone(), Vec::new());
    for _ in 0..12 {
        ids.push(scene.publish_append().await);
    }
    let versions: Vec<_> = ids.iter().map(|&id| scene.entry(Exact(id)).unwrap()).collect();
    let right = scene.world.lake.lock().clone();
    scene.world.restore_backup(&wrong);
    scene.idle(31).await;
    for _ in 0..40 {
        scene.publish_append().await;
    }
    scene.idle(1000).await;
    scene.world.restore_backup(&right);
    for (id, version) in ids.into_iter().zip(versions) {
        assert_eq!(scene.entry(Exact(id)), Ok(version));
        scene.assert_whole(version).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_catalog_that_goes_back_uncovers_no_version_that_a_merge_has_replaced() {
    // With one of these, the first version lies in a chunk that is too large for the next to swallow.
    for commits in 20..30 {
        let mut scene = Scene::indexed(timed_world()).await;
        let mut id = scene.publish_append().await;
        scene.idle(5).await;
        let earlier = scene.world.lake.lock().clone();
        for _ in 0..commits {
            id = scene.publish_append().await;
        }
        assert!(scene.planner.step(true).await.unwrap());
        let (merged, right) = (scene.entry(Exact(id)).unwrap(), scene.world.lake.lock().clone());
        scene.world.restore_backup(&earlier);
        scene.idle(31).await;
        for _ in 0..9 {
            scene.publish_append().await;
        }
        scene.idle(300).await;
        scene.world.restore_backup(&right);
        assert_eq!(scene.entry(Exact(id)), Ok(merged));
        scene.assert_whole(merged).await;
    }
}

#[tokio::test(start_paused = true)]
async fn two_commits_with_one_time_are_not_taken_for_each_other() {
    let mut real = Scene::indexed(timed_world()).await;
    let kept = real.publish_append().await;
    real.publish_append().await;
    real.idle(5).await;
    // On a catalog of pointers, each commit of ours is 1 ms after the last, wherever it is made.
    let cloned = real.world.with_cloned_catalog();
    cloned.lake.lock().epoch_ms.iter_mut().for_each(|epoch_ms| *epoch_ms -= 1000);
    real.keep_plain("paper", kept).await;
    real.planner.step(true).await.unwrap();
    let version = real.entry(Ref("paper".into())).unwrap();
    cloned.remove_refs(|name| name != "main");
    cloned.expire();
    Scene::new(&cloned).idle(600).await;
    real.assert_whole(version).await;
}

#[tokio::test(start_paused = true)]
async fn a_clone_that_lacks_commits_cannot_drop_an_index_that_is_in_its_marker() {
    let world = timed_world();
    world.lake.lock().manner = Manner::ReadOnly;
    let mut real = Scene::indexed(world).await;
    real.publish_append().await;
    let cloned = real.world.with_cloned_catalog();
    let later = real.publish_append().await;
    let version = real.entry(Exact(later)).unwrap();
    let refusal = Scene::new(&cloned).purge().await.unwrap_err();
    assert!(refusal.to_string().contains("lacks commits"));
    assert_eq!(real.entry(Exact(later)), Ok(version));
    real.assert_whole(version).await;

    // If it was a restore, an indexer settles that.
    let mut restored = Scene::new(&cloned);
    restored.idle(35).await;
    restored.purge().await.unwrap();
    assert_eq!(restored.stored(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_tag_keeps_its_version_through_a_wrong_backup_that_lacks_it() {
    let mut scene = Scene::indexed(timed_world()).await;
    let id = scene.publish_append().await;
    scene.idle(5).await;
    let wrong = scene.world.lake.lock().clone();
    scene.keep("paper", id).await;
    let version = scene.entry(Ref("paper".into())).unwrap();
    scene.alter(&["notes"]).await;
    scene.planner.step(false).await.unwrap();
    let right = scene.world.lake.lock().clone();
    scene.world.restore_backup(&wrong);
    scene.idle(1000).await;
    scene.world.restore_backup(&right);
    assert_eq!(scene.entry(Ref("paper".into())), Ok(version));
    scene.assert_whole(version).await;
}

#[tokio::test(start_paused = true)]
async fn a_clone_at_the_same_address_that_lacks_commits_deletes_no_version() {
    let mut real = Scene::indexed(timed_world()).await;
    real.publish_append().await;
    let cloned = real.world.with_cloned_catalog();
    (0..30).for_each(|_| _ = cloned.stage());
    let later = real.publish_append().await;
    let version = real.entry(Exact(later)).unwrap();
    let mut clone = Scene::new(&cloned);
    clone.idle(600).await;
    real.assert_whole(version).await;

    real.idle(31).await;
    assert_refused(clone.purge().await, OUTDATED);
    assert_eq!(real.entry(Exact(later)), Ok(version));
    real.assert_whole(version).await;
}

#[tokio::test(start_paused = true)]
async fn a_running_planner_keeps_its_files_from_a_clone_at_the_same_address() {
    let mut real = Scene::indexed(timed_world()).await;
    let kept = real.publish_append().await;
    real.publish_append().await;
    real.idle(5).await;
    let version = real.entry(Exact(kept)).unwrap();
    let dropping = Scene::new(&real.world.with_cloned_catalog());
    assert_refused(real.attending(dropping.purge()).await, UNSEEN);
    real.assert_whole(version).await;

    let mut clone = Scene::new(&real.world.with_cloned_catalog());
    clone.world.expire();
    clone.publish_append().await;
    real.idle(35).await;
    clone.planner.load().await.unwrap();
    clone.idle(600).await;
    assert_eq!(real.entry(Exact(kept)), Ok(version));
    real.assert_whole(version).await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_hides_our_commits_does_not_multiply_them() {
    let mut scene = Scene::indexed(timed_world()).await;
    scene.publish_append().await;
    scene.world.remove_refs(|name| name != "main");
    scene.world.lag();
    let commits = scene.commits();
    scene.idle(100).await;
    assert!(scene.commits() - commits <= 4);
}

#[tokio::test(start_paused = true)]
async fn one_refused_commit_does_not_leave_an_index_unrecorded() {
    let world = World::new(9);
    world.append();
    world.lake.lock().manner = Manner::ReadOnly;
    let recover = async {
        sleep(Duration::from_millis(500)).await;
        world.lake.lock().manner = Manner::Willing;
    };
    let (scene, ()) = tokio::join!(Scene::indexed(world.clone()), recover);
    let Index { table, registration, .. } = scene.index();
    assert!(registration.binding.expects_a_stamp);
    assert!(table.metadata.properties().contains_key("lakepin.record"));
}

#[tokio::test(start_paused = true)]
async fn a_lost_marker_is_written_again() {
    let world = World::new(9);
    world.lake.lock().manner = Manner::ReadOnly;
    let mut scene = Scene::indexed(world).await;
    let id = scene.publish_append().await;
    let uuid = scene.load().0.metadata.uuid();
    scene.world.lose(&format!("s3://lake/robots/_lakepin/{uuid}.json"));
    scene.idle(2).await;
    assert_eq!(scene.ask(Exact(id)), Ok(id));

    // With no process that knows it, declaring the index again brings it back.
    let version = scene.entry(Exact(id));
    scene.world.lose(&format!("s3://lake/robots/_lakepin/{uuid}.json"));
    assert_eq!(Scene::indexed(scene.world.clone()).await.entry(Exact(id)), version);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_chunk_of_the_log_is_reported_and_written_again() {
    for is_lost in [false, true] {
        let mut scene = Scene::indexed(World::new(9)).await;
        let first = scene.publish_append().await;
        for _ in 0..10 {
            scene.publish_append().await;
        }
        let (version, (_, state, store)) = (scene.entry(Exact(first)), scene.load());
        let id = &serde_json::to_value(&state).unwrap()["log"][0]["id"];
        let chunk = store.location_of(id.as_str().unwrap().parse().unwrap());
        match is_lost {
            true => scene.world.lose(&chunk),
            false => store.storage().put(&chunk, vec![7; 9999].into()).await.unwrap(),
        }
        let index = Index::load(&scene.planner.catalog, &name()).await.unwrap();
        let failure = resolve(&index, &Exact(first)).await.unwrap_err();
        assert!(matches!(failure, Error::Lake(error) if error.is_transient()));
        let report = format!("{}/{}.damaged", store.work_location(), id.as_str().unwrap());
        assert!(scene.world.exists(&path_of(&report)));
        scene.idle(140).await;
        assert_eq!(scene.entry(Exact(first)), version);
    }
}

#[tokio::test(start_paused = true)]
async fn no_tag_of_ours_outlasts_the_hold_in_a_table_without_a_head() {
    let mut scene = Scene::indexed(World::new(9)).await;
    let last = scene.publish_append().await;
    scene.world.remove_refs(|name| name == "main");
    scene.planner.step(false).await.unwrap();
    scene.idle(125).await;
    assert_eq!(scene.tagged(), [last]);
    scene.idle(300).await;
    assert_eq!(scene.tagged(), [0; 0]);
    let head = scene.publish_append().await;
    assert_eq!(scene.tagged(), [head]);
}

#[tokio::test(start_paused = true)]
async fn a_planner_that_starts_on_a_restored_file_overtakes_what_nodes_remember() {
    let mut node = Scene::indexed(timed_world()).await;
    let first = node.publish_append().await;
    node.idle(5).await;
    let (store, backup) = (node.load().2, node.world.lake.lock().clone());
    let file = format!("{}/state.json", store.location());
    let stored = store.storage().get(&file).await.unwrap();
    node.publish_append().await;
    node.world.restore_backup(&backup);
    store.storage().put(&file, stored).await.unwrap();
    // Generations follow the wall clock, which this test does not pause.
    std::thread::sleep(Duration::from_millis(60));
    Scene::new(&node.world).idle(1).await;
    assert_eq!(node.load().1.current.unwrap().snapshot_id, Some(first));
}
