//! Our tags, which keep expiry from the files that queries read.

use super::*;

#[tokio::test(start_paused = true)]
async fn pins_last_the_hold_and_no_longer() {
    let mut scene = Scene::indexed(World::new(9)).await;
    let s1 = scene.publish_append().await;
    let s2 = scene.world.rewrite();
    scene.planner.step(false).await.unwrap();
    assert_eq!(scene.tagged(), [s2, s1]);
    scene.idle(129).await;
    assert_eq!(scene.tagged(), [s2, s1]);
    assert!(
        tags(&scene.load().0)
            .iter()
            .all(|tag| tag.expires_at_ms.is_none() == tag.is_guard && !tag.is_stale())
    );
    scene.idle(14).await;
    assert_eq!(scene.tagged(), [s2]);
    // The guard lets go even of a snapshot whose successor is never indexed.
    let s3 = scene.world.append();
    scene.idle(145).await;
    assert_eq!(scene.tagged(), [s3]);
    scene.idle(400).await;
    let commits = scene.commits();
    scene.idle(1000).await;
    assert_eq!(scene.commits(), commits);
}

#[tokio::test(start_paused = true)]
async fn a_pin_that_one_planner_has_lost_is_set_by_the_next() {
    let mut scene = Scene::indexed(World::new(9)).await;
    let first = scene.publish_append().await;
    scene.world.rewrite();
    scene.planner.step(false).await.unwrap();
    sleep(Duration::from_secs(120)).await;
    // This planner sees neither the rollback to the pinned snapshot nor the rewrite after it.
    let mut other = Scene::new(&scene.world);
    scene.world.move_main(first);
    other.planner.step(false).await.unwrap();
    scene.world.rewrite();
    other.planner.step(false).await.unwrap();
    scene.world.remove_refs(|name| name.contains("-pin-"));
    scene.idle(125).await;
    assert!(scene.tagged().contains(&first));
    scene.idle(60).await;
    assert!(!scene.tagged().contains(&first));
}

#[tokio::test(start_paused = true)]
async fn beside_a_busy_writer_versions_are_tagged_first_in_few_commits() {
    let mut scene = Scene::indexed(World::new(9)).await;
    let (world, before) = (scene.world.clone(), scene.commits());
    let writer = tokio::spawn(async move {
        for second in 1..=600 {
            _ = if second % 100 == 0 { world.rewrite() } else { world.append() };
            sleep(Duration::from_secs(1)).await;
        }
    });
    // As an indexer does. Otherwise a version's wait would pass for a pause of the writer.
    let (follower, publisher) = (scene.planner.follower.clone(), scene.planner.publisher.clone());
    tokio::spawn(async move {
        loop {
            sleep(Duration::from_millis(250)).await;
            follower.refresh().await.unwrap();
            publisher.tend().await.unwrap();
        }
    });
    let mut versions = 0;
    while !writer.is_finished() {
        scene.idle(1).await;
        versions += usize::from(scene.planner.step(false).await.unwrap());
        let (served, tagged) = (scene.load().1.current.unwrap().snapshot_id, scene.tagged());
        let lake = scene.world.lake.lock();
        assert!(tagged.iter().any(|&id| lake.has_files_of(id, served.unwrap())));
    }
    let ours = scene.commits() - before - 600;
    assert!(versions >= 140 && ours <= 160, "{versions} versions, {ours} commits");
    scene.idle(4).await;
    assert!(scene.is_recorded());
}

#[tokio::test(start_paused = true)]
async fn a_version_waits_while_the_writers_win_every_race() {
    let mut scene = Scene::indexed(World::new(9)).await;
    scene.publish_append().await;
    scene.world.lake.lock().manner = Manner::Crowded;
    let mut process = Process::flawless(&scene.world);
    process.is_indexer = true;
    scene.planner = Planner::open(process.catalog(), Timing::default()).await.unwrap();
    let (world, head) = (scene.world.clone(), scene.world.rewrite());
    tokio::spawn(async move {
        sleep(Duration::from_secs(600)).await;
        world.lake.lock().manner = Manner::Willing;
    });
    let began = Instant::now();
    scene.planner.step(false).await.unwrap();
    assert!((600..605).contains(&began.elapsed().as_secs()) && scene.tagged().contains(&head));
}

#[tokio::test(start_paused = true)]
async fn a_version_waits_out_an_outage_of_commits_however_long() {
    for outage_seconds in [10, 30, 50, 600] {
        let mut scene = Scene::indexed(World::new(9)).await;
        scene.publish_append().await;
        let began = Instant::now();
        scene.world.lake.lock().failing_until = began + Duration::from_secs(outage_seconds);
        let served = scene.publish_append().await;
        assert!(began.elapsed() < Duration::from_secs(outage_seconds + 5));
        assert!(scene.tagged().contains(&served), "{outage_seconds} s");
    }
}

#[tokio::test(start_paused = true)]
async fn an_index_that_is_stuck_lets_go_of_its_snapshot_in_the_end() {
    let mut scene = Scene::indexed(World::new(9)).await;
    let (served, head) = (scene.publish_append().await, scene.world.rewrite());
    scene.idle(700).await;
    assert_eq!(scene.tagged(), [head, served]);
    scene.idle(100).await;
    assert_eq!(scene.tagged(), [head]);
}

#[tokio::test(start_paused = true)]
async fn the_served_snapshot_is_pinned_while_a_compaction_is_still_being_indexed() {
    let mut scene = Scene::indexed(World::new(9)).await;
    for seconds_of_appends in [20, 150, 170] {
        let mut served = 0;
        for _ in 0..seconds_of_appends {
            scene.idle(1).await;
            served = scene.publish_append().await;
        }
        scene.world.rewrite();
        let before = scene.commits();
        scene.idle(1).await;
        assert!(scene.tagged().contains(&served));
        scene.planner.step(false).await.unwrap();
        assert_eq!(scene.commits(), before + 1);
    }
}

#[tokio::test(start_paused = true)]
async fn where_expiry_follows_each_rewrite_every_served_snapshot_is_kept() {
    let mut scene = Scene::indexed(World::new(9)).await;
    scene.world.append();
    let mut served = vec![scene.publish_append().await];
    scene.world.expire();
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(125) {
        served.push(scene.world.rewrite());
        scene.planner.step(false).await.unwrap();
        scene.world.expire();
        scene.idle(1).await;
    }
    let table = scene.load().0;
    assert!(served.len() > 30);
    served.retain(|&id| table.metadata.snapshot_by_id(id).is_none());
    assert_eq!(served, [0; 0]);
}

#[tokio::test(start_paused = true)]
async fn tags_that_go_while_a_version_is_stored_are_set_again_before_it_is_served() {
    for after_ms in (0..1500).step_by(20) {
        let mut scene = Scene::indexed(World::new(9)).await;
        scene.publish_append().await;
        scene.world.rewrite();
        let process = scene.fallible(0);
        let mut planner = process.planner().await;
        let engine = async {
            sleep(Duration::from_millis(after_ms)).await;
            scene.world.remove_refs(|name| name != "main");
            process.invariants.lock().forgive_pins();
            Instant::now()
        };
        let publishing = async { planner.step(false).await.map(|_| Instant::now()).unwrap() };
        let (published_at, removed_at) = tokio::join!(publishing, engine);
        // The last read and the write take four steps.
        if published_at > removed_at + Duration::from_millis(4 * 60) {
            assert_eq!(scene.tagged().len(), 2, "{after_ms} ms");
        }
        process.invariants.lock().after_commit();
        assert_eq!(process.invariants.lock().violations, [""; 0], "{after_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_rollback_does_not_rest_on_a_pin_that_another_planner_is_releasing() {
    for (seed, step) in (0..4).flat_map(|seed| (0..12).map(move |step| (seed, step))) {
        let mut scene = Scene::indexed(World::new(9)).await;
        let first = scene.publish_append().await;
        scene.world.rewrite();
        scene.planner.step(false).await.unwrap();
        scene.idle(5).await;
        let process = scene.fallible(seed);
        let releasing = process.planner().await.publisher;
        releasing.tend().await.unwrap();
        sleep(Duration::from_secs(145)).await;
        process.strike(step, Fault::Pause);
        let rolling_back = async {
            sleep(Duration::from_secs(1)).await;
            scene.world.move_main(first);
            scene.planner.step(false).await.unwrap();
        };
        let _ = tokio::join!(releasing.tend(), rolling_back);
        sleep(Duration::from_secs(600)).await;
        let (tagged, lake) = (scene.tagged(), scene.world.lake.lock());
        assert!(tagged.iter().any(|&id| lake.has_files_of(id, first)), "seed {seed}, step {step}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_version_also_waits_for_the_pin_of_the_snapshot_that_it_supersedes() {
    let mut scene = Scene::indexed(World::new(9)).await;
    let (served, head) = (scene.publish_append().await, scene.world.rewrite());
    scene.idle(5).await;
    scene.world.remove_refs(|name| name.contains("-pin-"));
    assert_eq!(scene.tagged(), [head]);
    scene.planner.step(false).await.unwrap();
    assert_eq!(scene.tagged(), [head, served]);
}

/// An index whose planner has committed, on a catalog that then takes no commit for `seconds`.
async fn denied_for(seconds: u64) -> Scene {
    let mut scene = Scene::indexed(World::new(9)).await;
    scene.publish_append().await;
    scene.idle(5).await;
    let world = scene.world.clone();
    world.lake.lock().manner = Manner::ReadOnly;
    tokio::spawn(async move {
        sleep(Duration::from_secs(seconds)).await;
        world.lake.lock().manner = Manner::Willing;
    });
    scene
}

#[tokio::test(start_paused = true)]
async fn a_version_waits_out_denials_of_a_catalog_that_has_taken_our_commits() {
    for seconds in [1, 17, 30, 100, 1000] {
        let mut scene = denied_for(seconds).await;
        let head = scene.world.rewrite();
        scene.planner.step(false).await.unwrap();
        assert!(scene.tagged().contains(&head), "{seconds} s");
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_denial_is_reported_and_lets_another_planner_try() {
    let mut scene = denied_for(100).await;
    let (head, publisher) = (scene.world.rewrite(), scene.planner.publisher.clone());
    let waited = tokio::time::timeout(Duration::from_secs(60), scene.planner.step(false)).await;
    publisher.tend().await.ok();
    assert!(waited.is_err() && scene.ask(AtLeast(head)).is_err() && publisher.is_stalled());
    assert!(scene.load().1.error.unwrap().message.contains("no commits"));
    scene.planner.step(false).await.unwrap();
    assert!(scene.tagged().contains(&head) && scene.load().1.error.is_none());
}

#[tokio::test(start_paused = true)]
async fn the_served_snapshot_counts_as_expired_once_an_engine_has_removed_its_tags_and_expired_it()
{
    let mut scene = Scene::indexed(World::new(9)).await;
    let served = scene.publish_append().await;
    scene.world.remove_refs(|name| name != "main");
    scene.world.rewrite();
    scene.world.expire();
    assert_eq!(scene.ask(Exact(served)), Err(Expired));
}

#[tokio::test(start_paused = true)]
async fn the_first_version_after_a_long_denial_has_its_tags() {
    let (mut scene, began) = (denied_for(100).await, Instant::now());
    while began.elapsed() < Duration::from_secs(100) {
        scene.world.rewrite();
        scene.planner.step(false).await.unwrap();
        sleep(Duration::from_secs(1)).await;
    }
    let head = scene.world.rewrite();
    scene.planner.step(false).await.unwrap();
    assert!(scene.tagged().contains(&head));
}

#[tokio::test(start_paused = true)]
async fn one_refusal_of_tags_that_had_gone_does_not_turn_them_off() {
    for is_restarted in [false, true] {
        let mut scene = Scene::indexed(World::new(9)).await;
        scene.publish_append().await;
        scene.world.remove_refs(|name| name != "main");
        if is_restarted {
            scene = Scene::new(&scene.world);
        }
        let (world, head) = (scene.world.clone(), scene.world.rewrite());
        world.lake.lock().manner = Manner::RefusesTags;
        tokio::spawn(async move {
            sleep(Duration::from_millis(200)).await;
            world.lake.lock().manner = Manner::Willing;
        });
        scene.planner.step(false).await.unwrap();
        assert!(scene.tagged().contains(&head));
    }
}

#[tokio::test(start_paused = true)]
async fn a_planner_that_keeps_stepping_down_still_releases_its_pins() {
    let mut scene = Scene::indexed(World::new(9)).await;
    scene.publish_append().await;
    let head = scene.world.rewrite();
    scene.planner.step(false).await.unwrap();
    for _ in 0..15 {
        let publisher = Publisher::new(scene.planner.follower.clone(), Timing::default());
        for _ in 0..13 {
            sleep(Duration::from_secs(1)).await;
            publisher.tend().await.unwrap();
        }
    }
    assert_eq!(scene.tagged(), [head]);
}

#[tokio::test(start_paused = true)]
async fn what_the_guard_has_left_is_pinned_if_an_expiry_that_began_before_takes_its_new_snapshot() {
    lose_the_guards_new_snapshot(false).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_planner_pins_what_the_guard_has_left() {
    lose_the_guards_new_snapshot(true).await;
}

/// B121.
#[tokio::test(start_paused = true)]
async fn a_new_planner_pins_the_last_snapshot_that_has_the_files_of_the_current_version() {
    for has_expired in [false, true] {
        let mut scene = Scene::indexed(World::new(9)).await;
        let served = scene.publish_append().await;
        scene.idle(5).await;
        let left = if has_expired { scene.world.append() } else { served };
        let victim = scene.world.append();
        scene.idle(145).await;
        let head = scene.world.rewrite();
        scene.idle(145).await;
        assert_eq!(scene.tagged(), [head, victim]);
        let snapshot_ids = [victim].into_iter().chain(has_expired.then_some(served)).collect();
        scene.world.apply(&[], vec![TableUpdate::RemoveSnapshots { snapshot_ids }]).unwrap();
        scene = Scene::new(&scene.world);
        scene.idle(5).await;
        assert_eq!(scene.tagged(), [head, left]);
    }
}

async fn lose_the_guards_new_snapshot(changes_planner: bool) {
    for is_compaction_seen in [false, true] {
        let mut scene = Scene::indexed(World::new(9)).await;
        let read = scene.publish_append().await;
        scene.idle(5).await;
        let victim = scene.publish_append().await;
        scene.world.rewrite();
        if is_compaction_seen {
            scene.planner.step(false).await.unwrap();
        }
        if changes_planner {
            scene = Scene::new(&scene.world);
        }
        let removal = TableUpdate::RemoveSnapshots { snapshot_ids: vec![victim] };
        scene.world.apply(&[], vec![removal]).unwrap();
        scene.publish_append().await;
        for (seconds, is_kept) in [(0, true), (100, true), (400, false)] {
            scene.idle(seconds).await;
            scene.world.expire();
            assert_eq!(
                scene.load().0.metadata.snapshot_by_id(read).is_some(),
                is_kept,
                "kept after {seconds} s"
            );
        }
    }
}
