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
async fn an_engines_tag_on_the_head_of_that_alter_is_refused_until_it_is_kept() {
    for address in ["", "moved"] {
        let (mut scene, head, [_, new]) = altered_under_a_tag(address).await;
        let world = scene.world.clone();
        world.remove_refs(|name| name == "paper");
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
async fn an_engines_tag_is_searched_like_its_snapshot() {
    let mut scene = Scene::indexed(timed_world()).await;
    let (older, head) = (scene.publish_append().await, scene.publish_append().await);
    let first = scene.definition().id;
    scene.world.tag("older", older);
    scene.world.tag("paper", head);
    scene.idle(2).await;
    let with_a_column = scene.alter(&["id", "notes"]).await.id;
    scene.planner.step(false).await.unwrap();
    assert_eq!(paper_at(&scene.world, "node"), Ok(with_a_column));

    scene.publish_append().await;
    let last = scene.change_metric(Metric::L2).await.id;
    scene.planner.step(false).await.unwrap();
    let later = scene.publish_append().await;
    scene.world.tag("later", later);
    let definitions = |scene: &Scene| {
        ["older", "paper", "later"].map(|it| scene.entry(Ref(it.into())).map(|it| it.definition))
    };
    assert_eq!(definitions(&scene), [first, with_a_column, last].map(Ok));
    scene.world.move_main(older);
    scene.planner.step(false).await.unwrap();
    assert_eq!(definitions(&scene), [Err(UnknownDefinition), Ok(with_a_column), Ok(last)]);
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
        scene.world.tag("older", older);
        scene.world.tag("paper", head);
        for _ in 0..new_indexes {
            scene = with_a_new_index(scene).await;
        }
        scene.world.tag("later", head);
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
async fn an_index_that_comes_back_refuses_only_the_tags_that_its_successor_has_served() {
    check_tags_of_an_index_that_comes_back(true).await;
}

#[tokio::test(start_paused = true)]
async fn it_also_refuses_those_that_its_planner_had_not_seen() {
    check_tags_of_an_index_that_comes_back(false).await;
}

async fn check_tags_of_an_index_that_comes_back(was_seen: bool) {
    let mut scene = Scene::indexed(timed_world()).await;
    let index = Some(scene.definition().id);
    let own = scene.change_metric(Metric::L2).await.id;
    let (older, _) = (scene.publish_append().await, scene.publish_append().await);
    scene.world.tag("older", older);
    if was_seen {
        scene.idle(2).await;
    }
    let mut scene = with_a_new_index(scene).await;
    let head = scene.publish_append().await;
    scene.world.tag("paper", head);
    let options = lakepin_version::BindOptions { index, ..Default::default() };
    lakepin_version::bind(&scene.planner.catalog, &name(), options).await.unwrap();
    let mut scene = Scene::claiming(&scene.world, "").await;
    while scene.planner.step(false).await.unwrap() {}
    let answers = ["older", "paper"].map(|it| scene.entry(Ref(it.into())).map(|it| it.definition));
    let older = if was_seen { Ok(own) } else { Err(UnknownDefinition) };
    assert_eq!(answers, [older, Err(UnknownDefinition)]);
}

/// B162.
#[tokio::test(start_paused = true)]
async fn a_kept_name_that_an_engine_moves_with_its_age_is_an_engines_tag() {
    let (mut scene, _, [_, new]) = altered_under_a_tag("").await;
    let mut reference = scene.load().0.refs["paper"].clone();
    reference.snapshot_id = scene.publish_append().await;
    let update = TableUpdate::SetSnapshotRef { ref_name: "paper".into(), reference };
    scene.world.apply(&[], vec![update]).unwrap();
    assert_eq!(paper_at(&scene.world, "node"), Ok(new));
    scene.idle(5).await;
    assert_eq!(paper_at(&scene.world, "node"), Ok(new));
    scene.change_metric(Metric::Cosine).await;
    scene.planner.step(false).await.unwrap();
    assert_eq!(paper_at(&scene.world, "node"), Err(UnknownDefinition));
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
async fn a_name_that_is_kept_anew_at_an_unbound_address_changes_only_in_that_catalog() {
    let ends = [(false, true), (true, true), (true, false)];
    for (is_clone, (is_lost, is_released)) in iproduct!([false, true], ends) {
        let (mut real, head, [old, new]) = altered_under_a_tag("").await;
        let world = if is_clone { real.world.with_cloned_catalog() } else { real.world.clone() };
        let user = Scene::at(&world, "user");
        if is_lost {
            world.remove_refs(|name| name == "paper");
        }
        if is_released {
            release(&user.planner.catalog, &user.load().0, "paper").await.unwrap();
        }
        keep(&user.planner.catalog, &user.load().0, "paper", Some(head)).await.unwrap();
        let own = if is_released { new } else { old };
        let expected = [Ok(own), Ok(if is_clone { old } else { own })];
        assert_eq!([paper_at(&world, "user"), paper_at(&real.world, "")], expected);
        outlast_the_log(&real);
        real.idle(600).await;
        assert_eq!([paper_at(&world, "user"), paper_at(&real.world, "")], expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_name_that_has_had_two_definitions_gets_the_last_or_is_refused() {
    for (second, third) in iproduct!(["", "user"], ["", "user"]) {
        let (mut real, head, [_, new]) = altered_under_a_tag("").await;
        let user = Scene::at(&real.world, second);
        release(&user.planner.catalog, &user.load().0, "paper").await.unwrap();
        user.keep("paper", head).await;
        let latest = real.alter(&["notes"]).await.id;
        while real.planner.step(false).await.unwrap() {}
        real.world.remove_refs(|name| name == "paper");
        real.idle(600).await;

        let (user, is_known) = (Scene::at(&real.world, third), [second, third] == ["", ""]);
        let kept = keep(&user.planner.catalog, &user.load().0, "paper", None).await;
        assert_eq!(kept.is_ok(), is_known, "{second:?} {third:?}");
        if !is_known {
            assert!(!user.load().0.refs.contains_key("paper"));
            release(&user.planner.catalog, &user.load().0, "paper").await.unwrap();
            user.keep("paper", head).await;
        }
        real.idle(2).await;
        while real.planner.step(false).await.unwrap() {}
        assert_eq!(paper_at(&real.world, "node"), Ok(if is_known { new } else { latest }));
    }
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
