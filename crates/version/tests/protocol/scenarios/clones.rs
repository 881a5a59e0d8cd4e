//! What a clone of the catalog can still do to the original's index.

use super::deleting::timed_world;
use super::*;

/// An index whose indexers are down, and the version of its first snapshot.
async fn unattended(manner: Manner) -> (Scene, Entry) {
    let world = timed_world();
    world.lake.lock().manner = manner;
    let mut real = Scene::indexed(world).await;
    let first = real.publish_append().await;
    real.publish_append().await;
    real.idle(5).await;
    let version = real.entry(Exact(first)).unwrap();
    (real, version)
}

impl Scene {
    /// Whether the root of `version` is still stored in this `store`.
    fn has(&self, store: &IndexStore, version: Entry) -> bool {
        self.world.exists(&path_of(&store.location_of(version.root.id)))
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known bug L11")]
async fn a_clone_at_an_earlier_address_cannot_drop_the_index() {
    let (old, version) = unattended(Manner::Willing).await;
    let mut moved = Scene::claiming(&old.world, "new").await;
    moved.publish_append().await;
    let store = moved.load().2;
    let clone = Scene::new(&moved.world.with_cloned_catalog());
    drop_index(&clone.planner.catalog, &name()).await.ok();
    assert!(moved.has(&store, version), "known bug L11");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known bug L11")]
async fn the_planner_of_a_clone_at_the_same_address_cannot_alter_the_index() {
    let (real, version) = unattended(Manner::Willing).await;
    let mut clone = Scene::new(&real.world.with_cloned_catalog());
    clone.alter(&["notes"]).await;
    clone.planner.step(false).await.unwrap();
    assert_eq!(real.load().1.latest().id, version.definition, "known bug L11");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known bug L11")]
async fn the_planner_of_a_clone_at_the_same_address_cleans_up_no_version() {
    let (real, version) = unattended(Manner::Willing).await;
    let store = real.load().2;
    Scene::new(&real.world.with_cloned_catalog()).replace_everything().await;
    assert!(real.has(&store, version), "known bug L11");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known bug L11")]
async fn a_clone_without_the_properties_does_not_find_the_index_by_a_replace() {
    let (real, _) = unattended(Manner::Willing).await;
    real.world.tag("paper", real.load().0.metadata.current_snapshot_id().unwrap());
    let cloned = real.world.with_cloned_catalog();
    cloned.reset_properties();
    cloned.replace_table();
    let found = Index::load(&Process::flawless(&cloned).catalog(), &name()).await;
    assert!(found.is_err(), "known bug L11");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known bug L11")]
async fn a_clone_without_the_properties_does_not_find_the_index_by_a_create() {
    let (real, _) = unattended(Manner::Willing).await;
    let cloned = real.world.with_cloned_catalog();
    cloned.reset_properties();
    let own = create(&Process::flawless(&cloned).catalog(), &name(), &spec(&["id"])).await.unwrap();
    assert_ne!(own.location, real.load().2.location(), "known bug L11");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known bug L11")]
async fn an_idle_index_outlives_a_replace_after_a_drop_in_a_clone_at_the_same_address() {
    let (real, version) = unattended(Manner::Willing).await;
    let store = real.load().2;
    real.world.tag("paper", version.snapshot_id.unwrap());
    real.renew_lease().await;
    let clone = Scene::new(&real.world.with_cloned_catalog());
    drop_index(&clone.planner.catalog, &name()).await.ok();
    assert!(real.has(&store, version));
    real.world.replace_table();
    assert!(Index::load(&real.planner.catalog, &name()).await.is_ok(), "known bug L11");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known bug L11")]
async fn a_clone_that_takes_no_commits_cannot_alter_the_index() {
    let (mut real, version) = unattended(Manner::ReadOnly).await;
    real.renew_lease().await;
    let clone = Scene::new(&real.world.with_cloned_catalog());
    alter(&clone.planner.catalog, &name(), |_, _| Ok(spec(&["notes"]))).await.ok();
    real.idle(40).await;
    assert_eq!(real.load().1.latest().id, version.definition, "known bug L11");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known bug L11")]
async fn a_clone_that_takes_no_commits_cannot_drop_the_index() {
    let (real, _) = unattended(Manner::ReadOnly).await;
    real.renew_lease().await;
    let clone = Scene::new(&real.world.with_cloned_catalog());
    drop_index(&clone.planner.catalog, &name()).await.ok();
    assert!(Index::load(&real.planner.catalog, &name()).await.is_ok(), "known bug L11");
}
