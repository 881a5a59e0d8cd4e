//! Which version a request for a snapshot gets.

use super::*;

#[tokio::test(start_paused = true)]
async fn an_empty_table_has_a_version_until_its_first_snapshot_has_one() {
    let mut scene = Scene::indexed(World::new(9)).await;
    assert_eq!(scene.load().1.current, None);
    scene.planner.step(false).await.unwrap();
    scene.world.add_column();
    scene.planner.step(false).await.unwrap();
    let (table, state, store) = scene.load();
    let root: Root = store.header(state.current.unwrap().root).await.unwrap();
    assert_eq!(root, Root::new(&table, &scene.definition(), None).unwrap());
    let first = scene.world.append();
    assert_eq!(scene.load().1.current, state.current);
    assert_eq!(scene.ask(AtLeast(first)), Err(NotIndexedYet(first)));
    scene.planner.step(false).await.unwrap();
    assert_eq!(scene.ask(AtLeast(first)), Ok(first));
    assert!(scene.load().1.generation > state.generation);
}

#[tokio::test(start_paused = true)]
async fn exact_and_ref_serve_every_retained_snapshot_since_the_index() {
    let world = World::new(9);
    let (before, first) = (world.append(), world.append());
    let mut scene = Scene::indexed(world.clone()).await;
    let mut ids = vec![first, world.append_to("audit")];
    for _ in 0..100 {
        ids.push(world.append());
        ids.push(scene.publish_append().await);
    }
    scene.keep_plain("training-set", ids[2]).await;
    assert_eq!(scene.ask(Ref("training-set".into())), Err(NotIndexedYet(ids[2])));
    let current = scene.load().1.current;
    while scene.planner.step(false).await.unwrap() {}
    scene.idle(600).await;
    assert_eq!(scene.load().1.current, current);
    assert!(ids.iter().all(|&id| scene.ask(Exact(id)) == Ok(id)));
    assert_eq!(scene.ask(Ref("training-set".into())), Ok(ids[2]));
    assert_eq!(scene.ask(Ref("audit".into())), Ok(ids[1]));
    assert_eq!(scene.ask(Ref("nothing".into())), Err(Unknown));
    assert_eq!(scene.ask(Exact(before)), Err(BeforeIndex));
    assert_eq!(scene.ask(AtLeast(before)).ok(), ids.last().copied());
    let property_bytes: usize =
        scene.load().0.metadata.properties().values().map(String::len).sum();
    assert!(property_bytes < 6000, "{property_bytes}");
    world.expire();
    assert_eq!(scene.ask(Exact(ids[5])), Err(Expired));
    assert_eq!(scene.ask(AtLeast(ids[5])).ok(), ids.last().copied());
    assert_eq!(scene.ask(Exact(-5)), Err(Unknown));
}

#[tokio::test(start_paused = true)]
async fn a_rollback_abandons_what_it_undoes() {
    let mut scene = Scene::indexed(World::new(9)).await;
    let (s1, s2) = (scene.publish_append().await, scene.publish_append().await);
    scene.world.move_main(s1);
    assert_eq!(scene.ask(AtLeast(s2)), Err(Abandoned));
    assert_eq!(scene.ask(AtLeast(s1)), Err(NotIndexedYet(s1)));
    let s3 = scene.publish_append().await;
    assert_eq!((scene.ask(AtLeast(s1)), scene.ask(Exact(s2))), (Ok(s3), Ok(s2)));
    scene.idle(150).await;
    scene.world.expire();
    assert_eq!((scene.ask(AtLeast(s2)), scene.ask(Exact(s2))), (Err(Abandoned), Err(Expired)));
    let staged = scene.world.append_to("audit");
    assert_eq!(scene.ask(AtLeast(staged)), Err(Aside(Some("audit".into()))));
    scene.world.move_main(staged);
    scene.planner.step(false).await.unwrap();
    assert_eq!(scene.ask(AtLeast(staged)), Ok(staged));
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_that_main_never_held_is_not_blamed_on_a_rollback() {
    let mut scene = Scene::indexed(World::new(9)).await;
    scene.publish_append().await;
    let (picked, dropped) = (scene.world.append_to("audit"), scene.world.append_to("trial"));
    scene.publish_append().await;
    let copy = scene.world.cherry_pick(picked);
    assert_eq!(scene.ask(AtLeast(picked)), Err(CherryPicked(copy)));
    assert_eq!(scene.ask(AtLeast(dropped)), Err(Aside(Some("trial".into()))));
    scene.world.remove_refs(|name| name == "audit" || name == "trial");
    assert_eq!(scene.ask(AtLeast(picked)), Err(CherryPicked(copy)));
    assert_eq!(scene.ask(AtLeast(dropped)), Err(Stranded));
}

#[tokio::test(start_paused = true)]
async fn a_staged_snapshot_is_awaited_while_main_can_still_move_to_it() {
    let mut scene = Scene::indexed(World::new(9)).await;
    scene.publish_append().await;
    let (staged, rival) = (scene.world.stage(), scene.world.stage());
    assert_eq!(scene.ask(AtLeast(staged)), Err(Aside(None)));
    scene.world.move_main(staged);
    scene.planner.step(false).await.unwrap();
    assert_eq!(
        (scene.ask(AtLeast(staged)), scene.ask(AtLeast(rival))),
        (Ok(staged), Err(Stranded))
    );
}

#[tokio::test(start_paused = true)]
async fn history_that_expired_while_no_indexer_ran_is_recovered_or_admitted_lost() {
    for (metadata_files, is_recovered) in [(9, true), (1, true), (1, false)] {
        let mut scene = Scene::indexed(World::new(metadata_files)).await;
        let s1 = scene.publish_append().await;
        let [s2, _, s4] = [(); 3].map(|()| scene.world.append());
        scene.world.remove_refs(|name| name != "main");
        scene.world.expire();
        scene.world.forget_expired_parents();
        let mut scene = Scene::new(&scene.world);
        assert_eq!(scene.ask(AtLeast(s1)), Err(Resolution::Untraced));
        scene.world.add_column();
        if !is_recovered {
            scene.world.delete_unlogged_metadata();
        }
        scene.planner.step(false).await.unwrap();
        assert_eq!(scene.ask(AtLeast(s4)), Ok(s4));
        let expected = if is_recovered { [Ok(s4), Ok(s4)] } else { [Err(Expired), Err(Unknown)] };
        assert_eq!([scene.ask(AtLeast(s1)), scene.ask(AtLeast(s2))], expected);
    }
}

#[tokio::test(start_paused = true)]
async fn as_of_gives_the_head_at_that_time_or_admits_that_it_is_gone() {
    let mut scene = Scene::indexed(World::new(9)).await;
    let mut ids = Vec::new();
    for _ in 0..4 {
        ids.push(scene.publish_append().await);
    }
    scene.world.move_main(ids[2]);
    scene.planner.step(false).await.unwrap();
    scene.world.log_heads(&[(ids[0], 10), (ids[1], 20), (ids[2], 30), (ids[3], 40), (ids[2], 50)]);
    let heads = |scene: &Scene| [5, 10, 19, 25, 35, 45, 55].map(|ms| scene.ask(AsOf(ms)));
    let [s0, s1, s2, s3] = [0, 1, 2, 3].map(|at| Ok(ids[at]));
    let before = [Err(Unknown), s0.clone(), s0.clone(), s1, s2.clone(), s3, s2.clone()];
    assert_eq!(heads(&scene), before);

    // PyIceberg's expiry leaves holes in the log.
    scene.world.remove_refs(|name| name != "main");
    scene.world.tag("first", ids[0]);
    scene.world.expire();
    scene.world.log_heads(&[(ids[0], 10), (ids[2], 30), (ids[2], 50)]);
    let gone = || Err(Expired);
    assert_eq!(heads(&scene), [Err(Unknown), s0, gone(), gone(), gone(), gone(), s2]);
}

#[tokio::test(start_paused = true)]
async fn as_of_does_not_take_a_visit_to_an_expired_leaf_for_a_fast_forward() {
    let mut scene = Scene::indexed(World::new(99)).await;
    let world = scene.world.clone();
    let (base, leaf) = (scene.publish_append().await, scene.publish_append().await);
    world.move_main(base);
    let (left, staged) = (scene.publish_append().await, world.stage());
    world.move_main(leaf);
    world.move_main(staged);
    scene.planner.step(false).await.unwrap();
    world.remove_refs(|name| name != "main");
    world.tag("base", base);
    world.tag("left", left);
    world.expire();
    // The leaf was the head from 30 to 40 ms after this.
    let at = world.lake.lock().metadata.last_updated_ms();
    world.log_heads(&[(base, at + 10), (left, at + 20), (staged, at + 40)]);
    let files = world.lake.lock().metadata.metadata_log().to_vec();
    files.iter().for_each(|file| world.lose(&file.metadata_file));
    assert_eq!(scene.ask(AsOf(at + 35)), Err(Expired));
    assert_eq!((scene.ask(AsOf(at + 20)), scene.ask(AsOf(at + 45))), (Ok(left), Ok(staged)));
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_of_a_branch_that_expired_unseen_is_known_for_what_it_was() {
    let mut scene = Scene::indexed(World::new(9)).await;
    scene.publish_append().await;
    let [first, second, _] = [(); 3].map(|()| scene.world.append_to("audit"));
    scene.world.expire();
    scene.world.forget_expired_parents();
    assert!(scene.planner.step(false).await.unwrap());
    scene.planner.publisher.look_up_reigns(&mut Default::default()).await.unwrap();
    for id in [first, second] {
        assert_eq!(scene.ask(Exact(id)), Err(Expired));
        assert_eq!(scene.ask(AtLeast(id)), Err(Aside(Some("audit".into()))));
    }
    scene.world.remove_refs(|name| name == "audit");
    assert_eq!(scene.ask(AtLeast(first)), Err(Stranded));
}

#[tokio::test(start_paused = true)]
async fn history_that_expires_while_a_planner_cannot_publish_is_recorded() {
    let mut scene = Scene::indexed(World::new(9)).await;
    let first = scene.publish_append().await;
    let [_, second, _] = [(); 3].map(|()| scene.world.append());
    scene.world.expire();
    scene.planner.follower.refresh().await.unwrap();
    scene.planner.publisher.look_up_reigns(&mut Default::default()).await.unwrap();
    (0..12).for_each(|_| scene.world.add_column());
    let head = scene.publish_append().await;
    assert_eq!([scene.ask(AtLeast(first)), scene.ask(AtLeast(second))], [Ok(head), Ok(head)]);
}
