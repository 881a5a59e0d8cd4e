//! Which definition the snapshots around an alter have.

use super::deleting::timed_world;
use super::*;

impl Scene {
    async fn publish(&mut self, definition: &Definition, id: i64) -> Result<IndexState> {
        let (table, state, store) = self.load();
        let root =
            self.planner.fill(Root::new(&table, definition, Some(id))?, None, &store).await?;
        let replaces = state.current.map(|entry| entry.root);
        let publication = Publication { current: Some(&root), replaces, ..Publication::default() };
        self.planner.publisher.publish(publication).await
    }

    /// Checks that a rebuild would give each snapshot the definition that its version has.
    #[track_caller]
    fn assert_rebuilt_alike(&self) {
        let index = self.index();
        for snapshot in index.table.metadata.snapshots() {
            let version = self.entry(Exact(snapshot.snapshot_id())).unwrap();
            assert_eq!(index.definition_at(snapshot).id, version.definition);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_head_that_was_committed_during_a_takeover_is_kept_with_the_new_definition() {
    let mut scene = Scene::indexed(World::new(9)).await;
    let built = scene.publish_append().await;
    let altered = scene.alter(&["notes"]).await;
    let (_skipped, head) = (scene.world.append(), scene.world.append());
    scene.publish(&altered, built).await.unwrap();
    keep(&scene.planner.catalog, &scene.load().0, "paper", Some(head)).await.unwrap();
    while scene.planner.step(false).await.unwrap() {}
    assert_eq!(scene.entry(Ref("paper".into())).unwrap().definition, altered.id);
    scene.assert_rebuilt_alike();
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_that_a_rollback_has_given_the_new_definition_keeps_it() {
    let mut scene = Scene::indexed(World::new(9)).await;
    let first = scene.publish_append().await;
    scene.publish_append().await;
    scene.publish_append().await;
    let altered = scene.alter(&["notes"]).await;
    scene.planner.step(false).await.unwrap();
    scene.world.move_main(first);
    scene.planner.step(false).await.unwrap();
    scene.publish_append().await;
    assert_eq!(scene.entry(Exact(first)).unwrap().definition, altered.id);
    scene.assert_rebuilt_alike();
}

#[tokio::test(start_paused = true)]
async fn an_outdated_clones_planner_gives_no_later_snapshot_the_new_definition() {
    let mut real = Scene::indexed(timed_world()).await;
    real.publish_append().await;
    let cloned = real.world.with_cloned_catalog();
    real.publish_append().await;
    real.publish_append().await;
    real.alter(&["notes"]).await;
    real.planner.step(false).await.unwrap();
    assert!(Scene::claiming(&cloned, "clone").await.planner.step(false).await.unwrap());
    real.idle(35).await;
    real.publish_append().await;
    real.assert_rebuilt_alike();
}

#[tokio::test(start_paused = true)]
async fn a_takeover_that_was_cut_short_changes_no_snapshots_definition() {
    for step in 0..30 {
        let mut scene = Scene::indexed(World::new(9)).await;
        scene.publish_append().await;
        scene.alter(&["notes"]).await;
        let process = scene.fallible(1);
        let mut dying = process.planner().await;
        process.strike(step, Fault::Loss);
        dying.step(false).await.ok();
        scene.publish_append().await;
        scene.assert_rebuilt_alike();
    }
}

#[tokio::test(start_paused = true)]
async fn a_takeover_that_was_cut_short_defines_no_later_snapshot() {
    let mut cut_short = 0;
    for step in 0..30 {
        let mut scene = Scene::indexed(World::new(9)).await;
        scene.publish_append().await;
        let altered = scene.alter(&["notes"]).await;
        let process = scene.fallible(1);
        let mut dying = process.planner().await;
        process.strike(step, Fault::Loss);
        dying.step(false).await.ok();
        let serving = scene.index().definition().id;
        let announced = scene.index().registration.notes.announced.clone();
        cut_short += usize::from(announced.is_some() && serving != altered.id);
        let kept = scene.world.append();
        keep(&scene.planner.catalog, &scene.load().0, "paper", Some(kept)).await.unwrap();
        scene.alter(&[]).await;
        let head = scene.world.append();
        let index = scene.index();
        let snapshot = index.table.metadata.snapshot_by_id(head).unwrap();
        assert_eq!(index.definition_at(snapshot).id, serving);
        while scene.planner.step(false).await.unwrap() {}
        for wanted in [Ref("paper".into()), Exact(kept)] {
            assert_eq!(scene.entry(wanted).unwrap().definition, serving);
        }
    }
    assert!(cut_short > 0);
}

#[tokio::test(start_paused = true)]
async fn a_takeover_that_was_cut_short_changes_no_tag_that_a_clone_sets_meanwhile() {
    for step in 0..30 {
        let mut scene = Scene::indexed(timed_world()).await;
        let head = scene.publish_append().await;
        scene.change_metric(Metric::L2).await;
        scene.world.lake.lock().manner = Manner::ReadOnly;
        let clone = scene.world.with_cloned_catalog();
        let definition =
            |name: &str| Scene::at(&clone, "clone").entry(Ref(name.into())).map(|it| it.definition);
        let world = scene.world.clone();
        let tag = async |name| {
            Scene::new(&world).keep_plain(name, head).await;
            clone.set_clock();
            clone.tag(name, head);
            clone.set_clock();
            (name, definition(name).unwrap())
        };
        let is_unchanged = |(name, first)| definition(name) == Ok(first);
        let before = tag("before").await;
        let process = scene.fallible(1);
        let mut dying = process.planner().await;
        process.strike(step, Fault::Loss);
        dying.step(false).await.ok();
        assert!(is_unchanged(before), "{step}");
        let between = tag("between").await;
        while scene.planner.step(false).await.unwrap() {}
        assert!(is_unchanged(before) && is_unchanged(between), "{step}");
    }
}

/// W119.
#[tokio::test(start_paused = true)]
async fn commits_after_a_restore_have_the_new_definition_whatever_their_clocks_say() {
    for alters_first in [false, true] {
        let mut scene = Scene::indexed(timed_world()).await;
        scene.publish_append().await;
        scene.idle(5).await;
        let backup = scene.world.lake.lock().clone();
        for _ in 0..4 {
            scene.idle(20).await;
            scene.world.set_clock();
            scene.publish_append().await;
        }
        if alters_first {
            scene.change_metric(Metric::L2).await;
            scene.planner.step(false).await.unwrap();
        }
        scene.world.restore_backup(&backup);
        scene.idle(35).await;
        while scene.planner.step(false).await.unwrap() {}
        let new = scene.change_metric(Metric::L2).await.id;
        while scene.planner.step(false).await.unwrap() {}
        {
            let mut lake = scene.world.lake.lock();
            lake.epoch_ms = Some(backup.metadata.last_updated_ms() + 1000);
        }
        let (skipped, _) = (scene.world.append(), scene.world.append());
        while scene.planner.step(false).await.unwrap() {}
        assert_eq!(scene.entry(Exact(skipped)).unwrap().definition, new, "{alters_first}");
    }
}
