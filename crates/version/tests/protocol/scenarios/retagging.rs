//! A name is removed from a snapshot, and comes back after an alter.

use itertools::iproduct;
use lakepin_blocks::ObjectId;

use super::deleting::timed_world;
use super::*;

/// The definition of the tag `paper` for a node at `address`.
fn paper_at(world: &World, address: &str) -> std::result::Result<ObjectId, Resolution> {
    Scene::at(world, address).entry(Ref("paper".into())).map(|it| it.definition)
}

/// The head was tagged `paper`, and then indexed again with another definition by the planner at `address`.
async fn altered_under_a_tag(manner: Manner, address: &str) -> (Scene, i64, [ObjectId; 2]) {
    let world = timed_world();
    world.lake.lock().manner = manner;
    let mut first = Scene::indexed(world).await;
    let head = first.publish_append().await;
    first.world.tag("paper", head);
    let definitions = [first.definition().id, first.alter(&["notes"]).await.id];
    let mut scene = Scene::claiming(&first.world, address).await;
    scene.planner.step(false).await.unwrap();
    scene.idle(140).await;
    (scene, head, definitions)
}

/// Commits until the metadata log has forgotten everything before.
async fn outlast_the_log(scene: &mut Scene, is_watched: bool) {
    for number in 0..101 {
        let updates = [("number".into(), number.to_string())].into();
        scene.world.apply(&[], vec![TableUpdate::SetProperties { updates }]).unwrap();
        scene.idle(u64::from(is_watched && number % 10 == 0)).await;
        if is_watched {
            scene.world.delete_unlogged_metadata();
        }
    }
}

fn settings() -> impl Iterator<Item = (Manner, &'static str)> {
    iproduct!([Manner::Willing, Manner::ReadOnly], ["", "moved"])
}

#[tokio::test(start_paused = true)]
async fn an_engines_new_tag_has_the_new_definition_at_any_address_and_after_any_time() {
    for ((manner, address), is_late) in iproduct!(settings(), [false, true]) {
        let (mut scene, head, [_, new]) = altered_under_a_tag(manner, address).await;
        let (world, case) = (scene.world.clone(), format!("{manner:?} {address:?} {is_late}"));
        world.remove_refs(|name| name == "paper");
        scene.idle(1).await;
        if is_late {
            outlast_the_log(&mut scene, true).await;
        }
        world.set_clock();
        world.tag("paper", head);
        for _ in 0..2 {
            assert_eq!(
                ["", "moved", "node"].map(|it| paper_at(&world, it)),
                [new; 3].map(Ok),
                "{case}"
            );
            scene.idle(140).await;
        }
        outlast_the_log(&mut scene, true).await;
        assert_eq!(paper_at(&world, address), Ok(new), "{case}");
        assert_eq!(paper_at(&world, "node"), Ok(new), "{case}");
        scene.bind(false).await;
        scene.idle(1).await;
        scene.alter(&["id", "notes"]).await;
        while scene.planner.step(false).await.unwrap() {}
        assert_eq!(paper_at(&world, "node"), Ok(new), "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_tag_has_its_old_definition_at_any_address() {
    for (manner, address) in settings() {
        let (mut scene, _, [old, _]) = altered_under_a_tag(manner, address).await;
        let backup = scene.world.lake.lock().clone();
        scene.world.remove_refs(|name| name == "paper");
        scene.idle(140).await;
        scene.world.restore_backup(&backup);
        while scene.planner.step(false).await.unwrap_or(true) {
            sleep(Duration::from_secs(30)).await;
        }
        scene.idle(40).await;
        outlast_the_log(&mut scene, false).await;
        while scene.planner.step(false).await.unwrap() {}
        assert_eq!(paper_at(&scene.world, "node"), Ok(old), "{manner:?} {address:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_tag_that_may_be_either_is_refused_until_it_is_set_anew() {
    for (address, is_restored) in iproduct!(["", "moved"], [false, true]) {
        let (mut scene, head, [old, new]) = altered_under_a_tag(Manner::ReadOnly, address).await;
        let (world, backup) = (scene.world.clone(), scene.world.lake.lock().clone());
        world.remove_refs(|name| name == "paper");
        scene.idle(1).await;
        if is_restored {
            world.restore_backup(&backup)
        } else {
            world.set_clock();
            world.tag("paper", head)
        }
        outlast_the_log(&mut scene, false).await;
        let traced = paper_at(&world, "node");
        match is_restored {
            true => assert!(traced == Ok(old) || traced == Err(NotIndexedYet(head)), "{traced:?}"),
            false => assert_eq!(traced, Ok(new)),
        }
        world.delete_unlogged_metadata();
        scene.idle(5).await;
        assert_eq!(paper_at(&world, "node"), Err(Resolution::UnknownDefinition));
        world.remove_refs(|name| name == "paper");
        scene.idle(1).await;
        world.set_clock();
        world.tag("paper", head);
        assert_eq!(paper_at(&world, "node"), Ok(new));
    }
}

#[tokio::test(start_paused = true)]
async fn a_name_that_is_kept_anew_at_an_unbound_address_changes_only_in_that_catalog() {
    for (is_clone, is_released) in iproduct!([false, true], [false, true]) {
        let (mut real, head, [old, new]) = altered_under_a_tag(Manner::Willing, "").await;
        let world = if is_clone { real.world.with_cloned_catalog() } else { real.world.clone() };
        let user = Scene::at(&world, "user");
        match is_released {
            true => _ = release(&user.planner.catalog, &user.load().0, "paper").await.unwrap(),
            false => world.remove_refs(|name| name == "paper"),
        }
        keep(&user.planner.catalog, &user.load().0, "paper", Some(head)).await.unwrap();
        let expected = [Ok(new), Ok(if is_clone { old } else { new })];
        assert_eq!([paper_at(&world, "user"), paper_at(&real.world, "")], expected);
        outlast_the_log(&mut real, false).await;
        real.idle(600).await;
        assert_eq!([paper_at(&world, "user"), paper_at(&real.world, "")], expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_clone_from_before_a_tag_does_not_pass_for_its_removal() {
    let world = timed_world();
    world.lake.lock().manner = Manner::ReadOnly;
    let mut real = Scene::indexed(world).await;
    let (head, old) = (real.publish_append().await, real.definition().id);
    let cloned = real.world.with_cloned_catalog();
    real.world.tag("paper", head);
    real.alter(&["notes"]).await;
    real.planner.step(false).await.unwrap();
    Scene::claiming(&cloned, "clone").await.idle(40).await;
    real.idle(40).await;
    assert_eq!(paper_at(&real.world, ""), Ok(old));
}
