//! Lost messages, paused planners, and files or catalogs that are lost or put back.

use super::*;

#[tokio::test(start_paused = true)]
async fn a_lost_state_file_is_restored_from_the_record() {
    let mut scene = Scene::indexed(World::new(9)).await;
    let first = scene.publish_append().await;
    scene.idle(5).await;
    let second = scene.publish_append().await;
    let (_, lost, store) = scene.load();
    scene.world.lose(&format!("{}/state.json", store.location()));
    // Generations follow the wall clock, which this test does not pause.
    std::thread::sleep(Duration::from_millis(30));
    let mut restarted = Scene::new(&scene.world);
    assert_eq!(restarted.ask(AtLeast(first)), Ok(first));
    restarted.planner.step(false).await.unwrap();
    assert_eq!(restarted.ask(AtLeast(first)), Ok(second));
    assert!(scene.load().1.generation > lost.generation);
}

#[tokio::test(start_paused = true)]
async fn a_catalog_that_lags_changes_nothing_and_one_that_was_restored_is_followed() {
    let mut scene = Scene::indexed(World::new(9)).await;
    let first = scene.publish_append().await;
    let backup = scene.world.lake.lock().metadata.clone();
    let second = scene.publish_append().await;
    scene.world.restore(backup);
    assert_eq!(scene.ask(AtLeast(second)), Err(Unknown));
    assert!(scene.planner.step(false).await.is_err());
    assert_eq!(scene.load().1.current.unwrap().snapshot_id, Some(second));
    sleep(Duration::from_secs(30)).await;
    scene.planner.step(false).await.unwrap();
    assert_eq!(scene.ask(AtLeast(first)), Ok(first));
}

#[tokio::test(start_paused = true)]
async fn an_older_state_file_that_is_put_back_is_overtaken() {
    for is_restarted in [false, true] {
        let mut scene = Scene::indexed(World::new(9)).await;
        scene.publish_append().await;
        let (_, _, store) = scene.load();
        let location = format!("{}/state.json", store.location());
        let backup = store.storage().get(&location).await.unwrap();
        for _ in 0..10 {
            scene.publish_append().await;
        }
        let newest = scene.load().1;
        store.storage().put(&location, backup).await.unwrap();
        assert_eq!(scene.load().1, newest);
        let mut planning = if is_restarted { Scene::new(&scene.world) } else { scene };
        // Generations follow the wall clock, which this test does not pause.
        std::thread::sleep(Duration::from_millis(30));
        let next = planning.publish_append().await;
        assert_eq!(planning.ask(AtLeast(next)), Ok(next));
        assert!(planning.load().1.generation > newest.generation);
    }
}

#[tokio::test(start_paused = true)]
async fn an_older_state_file_yields_to_the_record_and_to_the_writers_clocks() {
    let mut scene = Scene::indexed(World::new(9)).await;
    scene.publish_append().await;
    let store = scene.load().2;
    let location = format!("{}/state.json", store.location());
    let backup = store.storage().get(&location).await.unwrap();
    let altered = scene.alter(&["notes"]).await;
    scene.publish_append().await;
    scene.idle(140).await;
    store.storage().put(&location, backup).await.unwrap();
    let mut restarted = Scene::new(&scene.world);
    assert_eq!(restarted.definition(), altered);

    let ahead_ms = restarted.load().0.metadata.last_updated_ms() + 30_000;
    scene.world.lake.lock().epoch_ms = Some(ahead_ms);
    restarted.publish_append().await;
    assert!(restarted.load().1.generation > ahead_ms.unsigned_abs());
}

#[tokio::test(start_paused = true)]
async fn a_lost_message_at_any_step_leaves_exactly_one_new_version() {
    for step in 0..20 {
        let mut scene = Scene::indexed(World::new(9)).await;
        scene.publish_append().await;
        let (id, generation) = (scene.world.append(), scene.load().1.generation);
        let (root, replaces, _) = scene.next_root().await;
        let process = scene.fallible(0);
        let publisher = process.planner().await.publisher;
        process.strike(step, Fault::Loss);
        let publish = || {
            publisher.publish(Publication {
                current: Some(&root),
                replaces,
                ..Publication::default()
            })
        };
        if publish().await.is_err() {
            assert_eq!(
                scene.load().1.generation,
                generation,
                "a commit that landed was reported as failed"
            );
            publish().await.unwrap();
        }
        assert_eq!((scene.ask(AtLeast(id)), scene.load().1.replaced), (Ok(id), generation));
        assert_eq!(process.invariants.lock().violations, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_paused_planner_cannot_put_an_older_record_in_the_table() {
    for (seed, step) in (0..4).flat_map(|seed| (0..10).map(move |step| (seed, step))) {
        let mut scene = Scene::indexed(World::new(9)).await;
        scene.publish_append().await;
        scene.idle(5).await;
        scene.publish_append().await;
        let process = scene.fallible(seed);
        let paused = process.planner().await.publisher;
        sleep(Duration::from_secs(5)).await;
        process.strike(step, Fault::Pause);
        let overtaking = async {
            sleep(Duration::from_secs(2)).await;
            scene.publish_append().await;
            scene.idle(140).await;
            assert!(scene.is_recorded());
        };
        let _ = tokio::join!(paused.tend(), overtaking);
        // A commit can land long after its sender has given up.
        sleep(Duration::from_secs(600)).await;
        assert!(scene.is_recorded(), "seed {seed}, step {step}");
    }
}

#[tokio::test(start_paused = true)]
async fn lost_objects_are_noticed_and_a_lost_log_is_rebuilt() {
    let mut scene = Scene::indexed(World::new(9)).await;
    let mut ids = Vec::new();
    for _ in 0..10 {
        ids.push(scene.publish_append().await);
    }
    let (_, state, store) = scene.load();
    let chunk =
        serde_json::to_value(&state).unwrap()["log"][0]["id"].as_str().unwrap().parse().unwrap();
    let segment =
        store.header::<Root>(state.current.unwrap().root).await.unwrap().segments[0].segment.id;
    for object in [chunk, segment] {
        scene.world.lose(&store.location_of(object));
    }
    assert!(scene.idle(300).await.contains(&segment));
    scene.planner.step(true).await.unwrap();
    while scene.planner.step(false).await.unwrap() {}
    assert!(ids.iter().all(|&id| scene.ask(Exact(id)) == Ok(id)));
}
