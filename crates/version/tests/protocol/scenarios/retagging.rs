//! A name is removed from a snapshot, and comes back after an alter.

use itertools::iproduct;
use lakepin_blocks::ObjectId;

use super::deleting::timed_world;
use super::*;

/// The definition of the tag `paper` for a node at `address`.
fn paper_at(world: &World, address: &str) -> std::result::Result<ObjectId, Resolution> {
    Scene::at(world, address).entry(Ref("paper".into())).map(|it| it.definition)
}

/// The head was kept as `paper`, and then indexed again with another metric by the planner at `address`.
async fn altered_under_a_tag(address: &str) -> (Scene, i64, [ObjectId; 2]) {
    let mut first = Scene::indexed(timed_world()).await;
    let head = first.publish_append().await;
    first.keep("paper", head).await;
    let definitions = [first.definition().id, first.change_metric(Metric::L2).await.id];
    let mut scene = Scene::claiming(&first.world, address).await;
    scene.planner.step(false).await.unwrap();
    scene.idle(140).await;
    (scene, head, definitions)
}

/// Commits until the metadata log has forgotten everything before.
fn outlast_the_log(scene: &Scene) {
    for number in 0..101 {
        let updates = [("number".into(), number.to_string())].into();
        scene.world.apply(&[], vec![TableUpdate::SetProperties { updates }]).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_tag_that_an_engine_sets_anew_has_its_kept_definition_until_a_release() {
    for address in ["", "moved"] {
        let (mut scene, head, [old, new]) = altered_under_a_tag(address).await;
        let world = scene.world.clone();
        world.remove_refs(|name| name == "paper");
        world.tag("paper", head);
        for _ in 0..2 {
            assert_eq!(["", "moved", "node"].map(|it| paper_at(&world, it)), [old; 3].map(Ok));
            scene.idle(140).await;
        }
        let user = Scene::new(&world);
        release(&user.planner.catalog, &user.load().0, "paper").await.unwrap();
        world.tag("paper", head);
        for _ in 0..2 {
            let answers = ["", "moved", "node"].map(|it| paper_at(&world, it));
            assert_eq!(answers, [const { Err(UnknownDefinition) }; 3], "{address:?}");
            scene.idle(140).await;
        }
        Scene::new(&world).keep("paper", head).await;
        assert_eq!(paper_at(&world, "node"), Ok(new));
    }
}

#[tokio::test(start_paused = true)]
async fn an_engines_tag_has_the_definition_that_served_when_it_was_kept() {
    let mut scene = Scene::indexed(timed_world()).await;
    let (older, head) = (scene.publish_append().await, scene.publish_append().await);
    let first = scene.definition().id;
    scene.world.tag("unkept", head);
    scene.keep_plain("early", head).await;
    let second = scene.change_metric(Metric::L2).await.id;
    scene.planner.step(false).await.unwrap();
    scene.keep_plain("late", head).await;
    scene.keep_plain("older", older).await;
    scene.keep("own", older).await;
    while scene.planner.step(false).await.unwrap() {}
    assert_eq!(scene.entry(Exact(older)).unwrap().definition, first);
    for moves_main in [false, true] {
        if moves_main {
            scene.world.move_main(older);
            scene.planner.step(false).await.unwrap();
        }
        scene.idle(600).await;
        let found = ["unkept", "early", "late", "older", "own"]
            .map(|it| scene.entry(Ref(it.into())).map(|it| it.definition));
        assert_eq!(found, [Err(UnknownDefinition), Ok(first), Ok(second), Ok(second), Ok(first)]);
    }
}

/// W151.
#[tokio::test(start_paused = true)]
async fn a_name_that_was_kept_with_another_index_is_refused_until_it_is_kept_again() {
    let (scene, head, _) = altered_under_a_tag("").await;
    let scene = with_a_new_index(scene).await;
    assert_eq!(paper_at(&scene.world, ""), Err(UnknownDefinition));
    scene.keep("paper", head).await;
    assert_eq!(paper_at(&scene.world, ""), Ok(scene.definition().id));
}

/// Drops the index, and creates one with the first metric.
async fn with_a_new_index(scene: Scene) -> Scene {
    let options = DropOptions { forces: true, ..DropOptions::default() };
    drop_index(&scene.planner.catalog, &name(), options).await.unwrap();
    let mut scene = Scene::indexed(scene.world).await;
    scene.planner.step(false).await.unwrap();
    scene.idle(5).await;
    scene
}

/// W176.
#[tokio::test(start_paused = true)]
async fn an_engines_tag_that_is_older_than_the_index_is_refused_until_it_is_kept() {
    for (is_changed, new_indexes) in iproduct!([false, true], 1..=2) {
        let mut scene = Scene::indexed(timed_world()).await;
        if is_changed {
            scene.change_metric(Metric::L2).await;
        }
        let (older, head) = (scene.publish_append().await, scene.publish_append().await);
        scene.keep_plain("older", older).await;
        scene.keep_plain("paper", head).await;
        for _ in 0..new_indexes {
            scene = with_a_new_index(scene).await;
        }
        scene.keep_plain("later", head).await;
        let of = |scene: &Scene, tag: &str| scene.entry(Ref(tag.into())).map(|it| it.definition);
        let new = scene.definition().id;
        let expected = Err(UnknownDefinition);
        assert_eq!([of(&scene, "paper"), of(&scene, "later")], [expected.clone(), Ok(new)]);
        scene.world.move_main(older);
        scene.planner.step(false).await.unwrap();
        assert_eq!(of(&scene, "older"), expected);
        scene.keep("older", older).await;
        assert_eq!(of(&scene, "older"), Ok(new));
    }
}

/// W176.
#[tokio::test(start_paused = true)]
async fn an_index_that_comes_back_serves_only_the_tags_that_were_kept_with_it() {
    let mut scene = Scene::indexed(timed_world()).await;
    let index = Some(scene.definition().id);
    let own = scene.change_metric(Metric::L2).await.id;
    let (older, _) = (scene.publish_append().await, scene.publish_append().await);
    scene.keep_plain("older", older).await;
    let mut scene = with_a_new_index(scene).await;
    let head = scene.publish_append().await;
    scene.keep_plain("paper", head).await;
    let options = lakepin_version::BindOptions { index, ..Default::default() };
    lakepin_version::bind(&scene.planner.catalog, &name(), options).await.unwrap();
    let mut scene = Scene::claiming(&scene.world, "").await;
    while scene.planner.step(false).await.unwrap() {}
    let answers = ["older", "paper"].map(|it| scene.entry(Ref(it.into())).map(|it| it.definition));
    assert_eq!(answers, [Ok(own), Err(UnknownDefinition)]);
}

/// B162.
#[tokio::test(start_paused = true)]
async fn a_kept_name_that_an_engine_moves_with_its_age_is_an_engines_tag() {
    let (mut scene, _, [_, new]) = altered_under_a_tag("").await;
    let mut reference = scene.load().0.refs["paper"].clone();
    reference.snapshot_id = scene.publish_append().await;
    let update = TableUpdate::SetSnapshotRef { ref_name: "paper".into(), reference };
    scene.world.apply(&[], vec![update]).unwrap();
    scene.idle(5).await;
    assert_eq!(paper_at(&scene.world, "node"), Err(UnknownDefinition));
    keep(&scene.planner.catalog, &scene.load().0, "paper", None).await.unwrap();
    scene.change_metric(Metric::Cosine).await;
    scene.planner.step(false).await.unwrap();
    assert_eq!(paper_at(&scene.world, "node"), Ok(new));
}

#[tokio::test(start_paused = true)]
async fn a_restored_tag_has_its_old_definition_at_any_address() {
    for address in ["", "moved"] {
        let (mut scene, _, [old, _]) = altered_under_a_tag(address).await;
        let backup = scene.world.lake.lock().clone();
        scene.world.remove_refs(|name| name == "paper");
        scene.idle(140).await;
        scene.world.restore_backup(&backup);
        while scene.planner.step(false).await.unwrap_or(true) {
            sleep(Duration::from_secs(30)).await;
        }
        scene.idle(40).await;
        outlast_the_log(&scene);
        while scene.planner.step(false).await.unwrap() {}
        assert_eq!(paper_at(&scene.world, "node"), Ok(old), "{address:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_unbound_address_changes_no_name() {
    for (is_clone, is_lost) in iproduct!([false, true], [false, true]) {
        let (real, head, [old, _]) = altered_under_a_tag("").await;
        let world = if is_clone { real.world.with_cloned_catalog() } else { real.world.clone() };
        if is_lost {
            world.remove_refs(|name| name == "paper");
        }
        let (user, before) = (Scene::at(&world, "user"), real.index().registration);
        let (catalog, table) = (&user.planner.catalog, &user.load().0);
        assert_refused(release(catalog, table, "paper").await, UNBOUND);
        assert_refused(keep(catalog, table, "paper", Some(head)).await, UNBOUND);
        assert_eq!((real.index().registration, &user.load().0.refs), (before, &table.refs));
        assert!(is_lost || paper_at(&world, "user") == Ok(old));
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_name_that_has_had_two_definitions_gets_the_last() {
    let (mut real, head, [_, new]) = altered_under_a_tag("").await;
    release(&real.planner.catalog, &real.load().0, "paper").await.unwrap();
    real.keep("paper", head).await;
    real.alter(&["notes"]).await;
    while real.planner.step(false).await.unwrap() {}
    real.world.remove_refs(|name| name == "paper");
    real.idle(600).await;
    keep(&real.planner.catalog, &real.load().0, "paper", None).await.unwrap();
    real.idle(2).await;
    while real.planner.step(false).await.unwrap() {}
    assert_eq!(paper_at(&real.world, "node"), Ok(new));
}

#[tokio::test(start_paused = true)]
async fn a_clone_from_before_a_tag_does_not_pass_for_its_removal() {
    let mut real = Scene::indexed(timed_world()).await;
    let (head, old) = (real.publish_append().await, real.definition().id);
    let cloned = real.world.with_cloned_catalog();
    real.keep("paper", head).await;
    real.alter(&["notes"]).await;
    real.planner.step(false).await.unwrap();
    Scene::claiming(&cloned, "clone").await.idle(40).await;
    real.idle(40).await;
    assert_eq!(paper_at(&real.world, ""), Ok(old));
}

#[tokio::test(start_paused = true)]
async fn an_outdated_clone_at_the_same_address_cannot_release_a_plain_tag() {
    let mut real = Scene::indexed(timed_world()).await;
    let (head, kept) = (real.publish_append().await, real.definition().id);
    real.keep_plain("paper", head).await;
    let clone = Scene::new(&real.world.with_cloned_catalog());
    real.publish_append().await;
    assert_refused(
        release(&clone.planner.catalog, &clone.load().0, "paper").await,
        "--unwitnessed",
    );
    assert_eq!(paper_at(&real.world, ""), Ok(kept));
}
