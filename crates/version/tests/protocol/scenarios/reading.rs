//! The pins that nodes ask for, and what those may cost the table.

use super::*;

const HOLD_SECONDS: u64 = 130;

impl Scene {
    /// What a node and the planner do for a running batch.
    async fn ask_for_pin(&self, snapshot_id: i64, version: VersionEntry) {
        let (_, state, store) = self.load();
        request_pin(&store, &state, snapshot_id, version.root).await.unwrap();
        self.planner.publisher.hear_readers().await.unwrap();
    }

    async fn read(&mut self, version: VersionEntry, seconds: u64) {
        for _ in 0..seconds.div_ceil(20) {
            self.ask_for_pin(version.snapshot_id.unwrap(), version).await;
            self.idle(20).await;
        }
    }

    fn protection(&self, snapshot_id: i64) -> Protection {
        match self.entry(WantedSnapshot::Protected(snapshot_id)) {
            Err(Resolution::Protected(protection)) => protection,
            other => panic!("{other:?}"),
        }
    }

    /// The versions of so many snapshots that have files of their own, and no pin any more.
    async fn older_versions(&mut self, count: usize) -> Vec<VersionEntry> {
        let (mut versions, mut id) = (Vec::new(), self.publish_append().await);
        for _ in 0..count {
            versions.push(self.entry(Exact(id)).unwrap());
            id = self.world.rewrite();
            self.planner.step(false).await.unwrap();
        }
        self.idle(3 * HOLD_SECONDS).await;
        assert_eq!(self.tagged(), [id]);
        versions
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_is_kept_while_it_is_read_for_one_more_commit() {
    let mut scene = Scene::indexed(World::new(9)).await;
    let first = scene.publish_append().await;
    let version = scene.entry(Exact(first)).unwrap();
    scene.idle(10).await;
    let before = scene.commits();
    scene.read(version, 600).await;
    assert_eq!(scene.commits(), before);
    let head = scene.world.rewrite();
    scene.planner.step(false).await.unwrap();
    scene.read(version, 3600).await;
    assert_eq!(scene.protection(first), Protection::Pinned);
    scene.idle(HOLD_SECONDS).await;
    assert!(scene.tagged().contains(&first));
    scene.idle(HOLD_SECONDS).await;
    assert_eq!(scene.tagged(), [head]);
    // The writer's, the tags, the record, and the release of each pin.
    assert_eq!(scene.commits(), before + 5);
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_that_has_expired_keeps_its_files_and_its_version_while_it_is_read() {
    let mut scene = Scene::indexed(World::new(9)).await;
    let first = scene.publish_append().await;
    let (version, heir) = (scene.entry(Exact(first)).unwrap(), scene.publish_append().await);
    scene.world.expire();
    scene.world.forget_expired_parents();
    assert_eq!(scene.entry(Exact(first)), Err(Expired));
    let head = scene.world.rewrite();
    scene.planner.step(false).await.unwrap();
    scene.read(version, 8 * HOLD_SECONDS).await;
    assert_eq!(scene.tagged(), [head, heir]);
    scene.assert_whole(version).await;
    scene.idle(5 * HOLD_SECONDS).await;
    assert_eq!(scene.tagged(), [head]);
    assert!(!scene.world.exists(&path_of(&scene.load().2.location_of(version.root.id))));
}

#[tokio::test(start_paused = true)]
async fn an_expired_snapshot_keeps_its_files_although_the_link_to_its_child_is_lost() {
    let mut scene = Scene::indexed(World::new(2)).await;
    let first = scene.publish_append().await;
    let version = scene.entry(Exact(first)).unwrap();
    scene.idle(10).await;
    scene.world.append();
    scene.world.remove_refs(|name| name != "main");
    scene.world.expire();
    scene.world.forget_expired_parents();
    for _ in 0..4 {
        scene.world.append();
    }
    let heir = scene.publish_append().await;
    let head = scene.world.rewrite();
    scene.planner.step(false).await.unwrap();
    scene.read(version, 8 * HOLD_SECONDS).await;
    assert_eq!(scene.tagged(), [head, heir]);
    scene.assert_whole(version).await;
    scene.idle(5 * HOLD_SECONDS).await;
    assert_eq!(scene.tagged(), [head]);
}

#[tokio::test(start_paused = true)]
async fn a_reader_of_one_snapshot_after_another_gets_one_commit_for_each_hold() {
    let mut scene = Scene::indexed(World::new(9)).await;
    let versions = scene.older_versions(60).await;
    let (before, began, mut late) = (scene.commits(), Instant::now(), 0);
    for &version in &versions {
        let id = version.snapshot_id.unwrap();
        scene.ask_for_pin(id, version).await;
        let is_late = scene.protection(id) == Protection::Late;
        late += usize::from(is_late);
        scene.idle(15).await;
        assert!(is_late || scene.protection(id) == Protection::Pinned);
    }
    scene.idle(5 * HOLD_SECONDS).await;
    assert!((45..=57).contains(&late), "{late}");
    assert!((scene.commits() - before) as u64 <= 3 + began.elapsed().as_secs() / HOLD_SECONDS);
    assert_eq!(scene.tagged().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_never_stops_holds_expiry_back_for_six_hours() {
    let mut scene = Scene::indexed(World::new(9)).await;
    let version = scene.older_versions(1).await[0];
    let id = version.snapshot_id.unwrap();
    for _ in 0..2 {
        scene.read(version, 10_000).await;
        assert!(scene.tagged().contains(&id));
        scene.idle(3 * HOLD_SECONDS).await;
    }
    scene.read(version, 2000).await;
    assert!(!scene.tagged().contains(&id));
    assert_eq!(scene.protection(id), Protection::Late);
    // A new planner counts afresh.
    let mut scene = Scene::new(&scene.world);
    scene.idle(1).await;
    assert_eq!(scene.protection(id), Protection::Coming);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known bug B3")]
async fn a_snapshot_that_has_been_read_for_over_six_hours_outlasts_an_expiry() {
    let mut scene = Scene::indexed(World::new(9)).await;
    let version = scene.older_versions(1).await[0];
    scene.read(version, 22_000).await;
    scene.world.expire();
    assert_eq!(scene.entry(Exact(version.snapshot_id.unwrap())), Ok(version), "known bug B3");
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_that_a_user_keeps_gets_no_pin() {
    let mut scene = Scene::indexed(World::new(9)).await;
    let version = scene.older_versions(1).await[0];
    keep(&scene.planner.catalog, &scene.load().0, "paper", version.snapshot_id).await.unwrap();
    let before = scene.commits();
    scene.read(version, HOLD_SECONDS).await;
    assert_eq!(scene.protection(version.snapshot_id.unwrap()), Protection::Settled);
    assert_eq!(scene.commits(), before);
}

#[tokio::test(start_paused = true)]
async fn a_commit_for_readers_that_fails_counts_against_no_version() {
    let mut scene = Scene::indexed(World::new(9)).await;
    let version = scene.older_versions(1).await[0];
    scene.world.lake.lock().failing_until = Instant::now() + Duration::from_secs(60);
    scene.ask_for_pin(version.snapshot_id.unwrap(), version).await;
    let mut failures = 0;
    for _ in 0..50 {
        failures += usize::from(scene.planner.publisher.tend().await.is_err());
        sleep(Duration::from_secs(1)).await;
    }
    assert!(failures == 3 && !scene.planner.publisher.is_stalled());
    scene.read(version, HOLD_SECONDS).await;
    assert_eq!(scene.protection(version.snapshot_id.unwrap()), Protection::Pinned);
}
