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
    assert!(tags(&scene.load().0).iter().all(|tag| tag.expires_at_ms.is_some() && !tag.is_stale()));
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
async fn a_pin_that_one_planner_could_not_set_is_set_by_the_next() {
    let mut scene = Scene::indexed(World::new(9)).await;
    let first = scene.publish_append().await;
    scene.world.rewrite();
    scene.planner.step(false).await.unwrap();
    sleep(Duration::from_secs(120)).await;
    // This planner sees neither the rollback to the pinned snapshot nor the rewrite after it.
    let mut other = Scene::new(&scene.world);
    scene.world.lake.lock().manner = Manner::ReadOnly;
    scene.world.move_main(first);
    other.planner.step(false).await.unwrap();
    scene.world.rewrite();
    other.planner.step(false).await.unwrap();
    scene.world.lake.lock().manner = Manner::Willing;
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
async fn versions_go_on_while_the_writers_win_every_race_and_are_tagged_after() {
    let mut scene = Scene::indexed(World::new(9)).await;
    scene.publish_append().await;
    scene.world.lake.lock().manner = Manner::Crowded;
    let mut process = Process::flawless(&scene.world);
    process.is_indexer = true;
    scene.planner = Planner::open(process.catalog(), Timing::default()).await.unwrap();
    let (began, mut served) = (Instant::now(), Vec::new());
    for _ in 0..10 {
        served.push(scene.world.rewrite());
        scene.planner.step(false).await.unwrap();
    }
    assert!(began.elapsed() < Duration::from_secs(4));
    scene.world.lake.lock().manner = Manner::Willing;
    scene.idle(5).await;
    assert!(served.iter().all(|id| scene.tagged().contains(id)));
}

#[tokio::test(start_paused = true)]
async fn a_version_waits_out_an_outage_of_commits_but_is_never_stale() {
    for (outage_seconds, is_tagged) in [(10, true), (30, true), (600, false)] {
        let mut scene = Scene::indexed(World::new(9)).await;
        scene.publish_append().await;
        let (world, began) = (scene.world.clone(), Instant::now());
        world.lake.lock().manner = Manner::Failing;
        tokio::spawn(async move {
            sleep(Duration::from_secs(outage_seconds)).await;
            world.lake.lock().manner = Manner::Willing;
        });
        let served = scene.publish_append().await;
        assert!(began.elapsed() < Duration::from_secs(35));
        assert_eq!(scene.tagged().contains(&served), is_tagged, "{outage_seconds} s");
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
