//! An engine removes all of the table's properties.

use super::*;

impl World {
    fn reset_properties(&self) {
        let properties = self.lake.lock().metadata.properties().clone();
        let removals = properties.into_keys().filter(|key| key.starts_with("lakepin.")).collect();
        self.apply(&[], vec![TableUpdate::RemoveProperties { removals }]).unwrap();
    }

    /// Like Trino's, it keeps the history and the tags.
    fn replace_table(&self) -> i64 {
        self.remove_refs(|name| name == "main");
        self.reset_properties();
        self.append()
    }
}

/// An index, and the version of its tag `paper`.
async fn with_a_kept_snapshot() -> (Scene, Entry) {
    let mut scene = Scene::indexed(World::new(99)).await;
    let id = scene.publish_append().await;
    scene.world.tag("paper", id);
    scene.publish_append().await;
    scene.idle(5).await;
    let version = scene.entry(paper()).unwrap();
    (scene, version)
}

fn paper() -> Wanted {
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
    let altered = restored.alter(&["notes"]).await;
    restored.publish_append().await;
    let head = restored.world.replace_table();
    restored.planner.step(false).await.unwrap();
    restored.idle(5).await;
    assert!(restored.is_recorded());
    assert_eq!(restored.entry(AtLeast(head)).unwrap().definition, altered.id);
    assert_ne!(lost.load().1.definition, altered);
}

#[tokio::test(start_paused = true)]
async fn a_clone_without_the_properties_has_no_share_in_the_index() {
    for address in ["", "clone"] {
        let (real, _) = with_a_kept_snapshot().await;
        real.renew_lease().await;
        let cloned = real.world.with_cloned_catalog();
        cloned.reset_properties();
        cloned.append();
        if !address.is_empty() {
            cloned.replace_table();
        }
        assert!(!is_indexed(&cloned, address).await);
        let catalog = Process::flawless(&cloned).catalog().with_fingerprint(address);
        let own = create(&catalog, &name(), &spec(&["id"])).await.unwrap();
        assert_ne!(own.location, real.load().2.location());
    }
}

#[tokio::test(start_paused = true)]
async fn a_dropped_index_whose_files_stay_does_not_come_back_with_a_replace() {
    let (real, _) = with_a_kept_snapshot().await;
    let clone = Scene::claiming(&real.world.with_cloned_catalog(), "clone").await;
    assert_eq!(drop_index(&clone.planner.catalog, &name()).await.unwrap().len(), 1);
    clone.world.replace_table();
    assert!(!is_indexed(&clone.world, "clone").await);
    assert_eq!(clone.planner.load().await.unwrap_err(), Error::NotIndexed(name()));
    real.world.replace_table();
    assert!(is_indexed(&real.world, "").await);
}

#[tokio::test(start_paused = true)]
async fn an_index_that_an_earlier_release_dropped_does_not_come_back() {
    let (scene, _) = with_a_kept_snapshot().await;
    scene.world.lose(&format!("{}/state.json", scene.load().2.location()));
    scene.world.replace_table();
    assert!(!is_indexed(&scene.world, "").await);
    assert_eq!(scene.planner.load().await.unwrap_err(), Error::NotIndexed(name()));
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
    scene.renew_lease().await;
    scene.world.reset_properties();
    create(catalog, &name(), &spec(&["id"])).await.unwrap();
    let is_ours = async || {
        let found = orphans(catalog, store.storage(), "s3://lake/robots/_lakepin").await.unwrap();
        found.iter().map(|orphan| orphan.is_ours).collect::<Vec<_>>()
    };
    assert_eq!(is_ours().await, [false]);
    scene.world.remove_refs(|name| name == "paper");
    assert_eq!(is_ours().await, [true]);
}
