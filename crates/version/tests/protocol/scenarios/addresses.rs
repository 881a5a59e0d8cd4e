//! A catalog at another address, which is the same one, a restored one or a clone.

use lakepin_version::{CreateOptions, create_with};

use super::deleting::timed_world;
use super::*;

impl Scene {
    /// What an indexer does when it starts.
    pub(super) async fn claiming(world: &World, address: &str) -> Self {
        let scene = Self::at(world, address);
        scene.claim().await;
        scene
    }

    /// If the last planner had a later table, this one first waits in case its own catalog lags.
    async fn claim(&self) {
        self.index();
        self.planner.follower.claim().await.unwrap();
        sleep(Duration::from_secs(30)).await;
    }

    /// Whether its indexers take the lease from those at the `other` address.
    fn outranks(&self, other: &str) -> bool {
        let index = self.index();
        index.registration.rank_of(index.address()) < index.registration.rank_of(other)
    }

    /// Declares an index with an `--index-location` of its own.
    pub(super) async fn create_apart(&self) -> Result<Definition> {
        let catalog = self.planner.catalog.clone().with_index_location(Some("s3://lake/apart"))?;
        let options = CreateOptions { needs_no_witness: true, allows_commits: true };
        create_with(&catalog, &name(), &spec(&["id"]), options).await
    }

    /// Leaves no version that there was before in use, and cleans up.
    pub(super) async fn replace_everything(&mut self) {
        for _ in 0..12 {
            self.world.rewrite();
            self.planner.step(false).await.unwrap();
        }
        self.idle(200).await;
        self.world.expire();
        self.idle(600).await;
    }
}

#[tokio::test(start_paused = true)]
async fn whatever_a_clone_does_the_original_keeps_its_versions_and_takes_its_index_back() {
    for (commits_since, is_dropped) in [(0, false), (0, true), (11, false), (11, true)] {
        let mut real = Scene::indexed(World::new(9)).await;
        let mut ids = vec![real.publish_append().await];
        real.idle(5).await;
        let cloned = real.world.with_cloned_catalog();
        for _ in 0..commits_since {
            ids.push(real.publish_append().await);
        }
        (0..30).for_each(|_| _ = cloned.stage());
        let versions: Vec<_> = ids.iter().map(|&id| real.entry(Exact(id)).unwrap()).collect();
        let before = real.index();

        let mut clone = Scene::claiming(&cloned, "clone").await;
        assert_refused(clone.try_to_alter(&["notes"]).await, UNBOUND);
        clone.replace_everything().await;
        assert_eq!(clone.definition().id, before.definition().id);
        if is_dropped {
            assert_refused(clone.purge().await, UNBOUND);
        }
        // A node of the original may reach its catalog at any address.
        for reader in [&real, &Scene::at(&real.world, "replica")] {
            let index = reader.index();
            assert_eq!(
                (index.definition(), index.current()),
                (before.definition(), before.current())
            );
            for (&id, &version) in ids.iter().zip(&versions) {
                assert_eq!(reader.entry(Exact(id)), Ok(version));
                reader.assert_whole(version).await;
            }
        }

        real.claim().await;
        assert!(real.outranks("clone"));
        assert_refused(real.attending(clone.purge()).await, UNBOUND);
        assert_ne!(clone.create_apart().await.unwrap().location, before.definition().location);
        let next = real.publish_append().await;
        assert_eq!(real.idle(600).await, []);
        assert_eq!(real.ask(AtLeast(next)), Ok(next));
        assert!(ids.iter().zip(&versions).all(|(&id, &it)| real.entry(Exact(id)) == Ok(it)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_drop_in_a_clone_that_was_never_used_leaves_the_files() {
    let mut real = Scene::indexed(World::new(9)).await;
    real.publish_append().await;
    let (clone, stored) = (Scene::at(&real.world.with_cloned_catalog(), "clone"), real.stored());
    assert_refused(clone.purge().await, UNBOUND);
    for catalog in [&clone.planner.catalog, &real.planner.catalog] {
        tend_drops(catalog, &name(), lakepin_blocks::ObjectId::random()).await.unwrap();
    }
    assert_eq!(real.stored(), stored);
}

#[tokio::test(start_paused = true)]
async fn one_catalog_at_two_addresses_has_one_index() {
    let mut first = Scene::indexed(World::new(9)).await;
    let old = first.publish_append().await;
    let old = first.entry(Exact(old)).unwrap();
    let mut second = Scene::claiming(&first.world, "proxy").await;
    let altered = second.attending(second.bind_and_alter(&["notes"])).await;
    first.publish_append().await;
    let head = second.publish_append().await;
    assert_eq!(first.entry(AtLeast(head)).unwrap().definition, altered.id);
    second.replace_everything().await;
    assert!(second.load().2.header::<Root>(old.root).await.is_err());
    second.purge().await.unwrap();
    assert_eq!(second.stored(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_catalog_that_is_restored_elsewhere_goes_on_and_withstands_its_own_clones() {
    let mut lost = Scene::indexed(World::new(9)).await;
    let first = lost.publish_append().await;
    let (version, backup) = (lost.entry(Exact(first)), lost.world.with_cloned_catalog());
    let stale = lost.world.with_cloned_catalog();
    lost.publish_append().await;
    let mut restored = Scene::claiming(&backup, "new").await;
    assert_eq!(restored.entry(Exact(first)), version);
    restored.replace_everything().await;
    let current = restored.load().1.current.unwrap();

    assert_refused(lost.purge().await, OUTDATED);
    Scene::claiming(&stale, "stale").await;
    assert!(restored.outranks("stale"));
    let mut clone = Scene::claiming(&backup.with_cloned_catalog(), "clone").await;
    clone.replace_everything().await;
    assert_eq!(restored.index().current(), Some(current));
    restored.assert_whole(current).await;
    restored.claim().await;
    let next = restored.publish_append().await;
    assert_eq!(restored.ask(AtLeast(next)), Ok(next));
    assert!(restored.outranks("clone"));
}

#[tokio::test(start_paused = true)]
async fn a_catalog_keeps_its_versions_whichever_others_take_the_index_in_turn() {
    for seed in 0..16 {
        let mut random = fastrand::Rng::with_seed(seed);
        let world = World::new(9);
        world.append();
        world.lake.lock().manner = if seed % 2 == 0 { Manner::Willing } else { Manner::ReadOnly };
        let mut first = Scene::indexed(world.clone()).await;
        let id = first.publish_append().await;
        first.idle(5).await;
        let mut worlds = vec![world.clone(), world.with_cloned_catalog()];
        worlds.push(world.with_cloned_catalog());
        worlds[2].lake.lock().commits += crate::world::CLONE_COMMITS;
        for (clone, world) in worlds.iter().enumerate() {
            (0..10 * clone).for_each(|_| _ = world.stage());
        }
        let mut served = [first.entry(Exact(id)).unwrap(); 3];
        for _ in 0..8 {
            let turn = random.usize(..3);
            let address = |catalog: usize| ["", "second", "third"][catalog];
            let mut scene = Scene::claiming(&worlds[turn], address(turn)).await;
            scene.world.rewrite();
            scene.planner.step(false).await.unwrap();
            scene.idle(200).await;
            scene.world.expire();
            scene.idle(random.u64(..600)).await;
            served[turn] = scene.load().1.current.unwrap();
            for catalog in (0..3).filter(|&it| served[it].snapshot_id != Some(id)) {
                let reader = Scene::at(&worlds[catalog], address(catalog));
                assert_eq!(reader.index().current(), Some(served[catalog]), "seed {seed}");
                reader.assert_whole(served[catalog]).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_alter_from_another_address_outlives_a_look_that_lacks_its_mark() {
    let mut first = Scene::indexed(World::new(9)).await;
    first.publish_append().await;
    first.idle(5).await;
    first.world.lag();
    let second = Scene::at(&first.world.without_lag(), "direct");
    let altered = second.bind_and_alter(&["notes"]).await;
    first.planner.load().await.unwrap();
    first.planner.follower.claim().await.unwrap();
    assert_eq!(second.pending().as_ref(), Some(&altered));
    first.world.catch_up();
    first.planner.load().await.unwrap();
    first.planner.follower.claim().await.unwrap();
    let head = first.publish_append().await;
    assert_eq!(second.entry(AtLeast(head)).unwrap().definition, altered.id);
    second.purge().await.unwrap();
    assert_eq!(second.stored(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_bound_address_stands_for_no_other_on_its_server() {
    let (world, server) = (World::new(9), "0123456789abcdef");
    world.append();
    let first = Process::flawless(&world).catalog().with_fingerprint(server);
    create(&first, &name(), &spec(&["id"]), true).await.unwrap();
    let mut real = Scene::claiming(&world, &format!("{server}-real")).await;
    let id = real.publish_append().await;
    real.idle(5).await;
    let version = real.entry(Exact(id)).unwrap();
    let clone = Scene::at(&world.with_cloned_catalog(), &format!("{server}-staging"));
    assert_refused(clone.try_to_alter(&["notes"]).await, UNBOUND);
    assert_eq!(real.pending(), None);
    assert_refused(clone.purge().await, UNBOUND);
    real.assert_whole(version).await;
}

#[tokio::test(start_paused = true)]
async fn a_running_planner_refuses_the_alter_of_a_clone_at_its_own_address() {
    let mut real = Scene::indexed(World::new(9)).await;
    real.publish_append().await;
    let own = real.alter(&["id", "notes"]).await;
    let clone = Scene::new(&real.world.with_cloned_catalog());
    assert_refused(real.attending(clone.try_to_alter(&["notes"])).await, UNSEEN);
    assert_eq!(real.pending().as_ref(), Some(&own));
    real.idle(40).await;
    assert_eq!(clone.pending().as_ref(), Some(&own));
    let head = real.publish_append().await;
    assert_eq!(real.entry(AtLeast(head)).unwrap().definition, own.id);
}

#[tokio::test(start_paused = true)]
async fn an_alter_outlives_a_planner_whose_replica_lacks_its_mark() {
    let mut scene = Scene::indexed(World::new(9)).await;
    scene.publish_append().await;
    for filter in ["notes", "id", "notes"] {
        scene.idle(5).await;
        // Commits take their times from the wall clock.
        std::thread::sleep(Duration::from_millis(2));
        scene.world.lag();
        let altered = Scene::new(&scene.world.without_lag()).alter(&[filter]).await;
        scene.idle(20).await;
        scene.world.catch_up();
        let head = scene.publish_append().await;
        assert_eq!(scene.entry(AtLeast(head)).unwrap().definition, altered.id);
    }
    let table = scene.load().0;
    assert!(!table.metadata.properties().contains_key("lakepin.proof"));
}

#[tokio::test(start_paused = true)]
async fn an_alter_outlives_a_lagging_replica_although_a_writers_clock_is_fast() {
    let mut scene = Scene::indexed(World::new(9)).await;
    scene.publish_append().await;
    scene.idle(5).await;
    let now_ms = scene.load().0.metadata.last_updated_ms();
    scene.world.lake.lock().epoch_ms = Some(now_ms + 20_000);
    scene.world.append();
    scene.world.lake.lock().epoch_ms = Some(now_ms + 10_000);
    scene.world.lag();
    let direct = Scene::new(&scene.world.without_lag());
    let altered = direct.alter(&["notes"]).await;
    scene.planner.follower.refresh().await.unwrap();
    let commits = scene.commits();
    let publishing = tokio::time::timeout(Duration::from_secs(5), scene.planner.step(false));
    assert!(!matches!(publishing.await, Ok(Ok(true))));
    for _ in 0..20 {
        sleep(Duration::from_secs(1)).await;
        scene.planner.follower.refresh().await.unwrap();
        let has_hidden_guard = scene.commits() > commits;
        match scene.planner.publisher.tend().await {
            Err(Error::Lake(lakepin_lake::Error::Conflict(_))) if has_hidden_guard => {}
            tended => tended.unwrap(),
        }
        scene.collector.collect(&Unpublished::default()).await.unwrap();
        let state = direct.load().1;
        assert_eq!(direct.pending().as_ref(), Some(&altered));
        assert_eq!(state.current.unwrap().definition, direct.definition().id);
    }
    scene.world.catch_up();
    let head = scene.publish_append().await;
    assert_eq!(scene.entry(AtLeast(head)).unwrap().definition, altered.id);
}

#[tokio::test(start_paused = true)]
async fn an_alter_outlives_a_planner_that_loses_the_catalog_after_one_lagging_read() {
    let mut scene = Scene::indexed(World::new(9)).await;
    scene.publish_append().await;
    scene.idle(5).await;
    scene.world.lag();
    let altered = Scene::new(&scene.world.without_lag()).alter(&["notes"]).await;
    scene.planner.follower.refresh().await.unwrap();
    scene.world.catch_up();
    sleep(Duration::from_secs(40)).await;
    scene.planner.publisher.tend().await.ok();
    let head = scene.publish_append().await;
    assert_eq!(scene.entry(AtLeast(head)).unwrap().definition, altered.id);
}

#[tokio::test(start_paused = true)]
async fn the_alters_of_a_clone_hold_up_no_version_of_the_original() {
    let mut real = Scene::indexed(World::new(9)).await;
    real.publish_append().await;
    real.idle(5).await;
    let clone = Scene::new(&real.world.with_cloned_catalog());
    (0..30).for_each(|_| _ = clone.world.stage());
    let own = real.alter(&["id", "notes"]).await;
    real.idle(1).await;
    for filters in [&["notes"][..], &["id"], &["notes"]] {
        let altering = real.attending(clone.try_to_alter(filters));
        let publishing = async {
            for _ in 0..3 {
                real.idle(7).await;
                let began = Instant::now();
                let head = real.publish_append().await;
                assert!(began.elapsed() < Duration::from_secs(10));
                assert_eq!(real.entry(AtLeast(head)).unwrap().definition, own.id);
            }
        };
        assert_refused(tokio::join!(altering, publishing).0, "a clone");
        assert_eq!((clone.definition().id, clone.pending()), (own.id, None));
    }
    real.idle(15).await;
    assert_eq!(real.pending(), None);
}

/// An index on a catalog without commits, its first snapshot, and the indexer that has taken it to a
/// second address.
async fn moved_without_a_mark() -> (Scene, i64, Scene) {
    let world = timed_world();
    world.lake.lock().manner = Manner::ReadOnly;
    let mut old = Scene::indexed(world).await;
    let first = old.publish_append().await;
    old.publish_append().await;
    let moved = Scene::claiming(&old.world, "second").await;
    (old, first, moved)
}

#[tokio::test(start_paused = true)]
async fn an_alter_at_an_address_that_was_left_without_a_mark_lasts() {
    let (old, _, mut moved) = moved_without_a_mark().await;
    let altered = old.alter(&["notes"]).await;
    moved.publish_append().await;
    assert_eq!(old.alter(&["notes"]).await.id, altered.id);
    let head = moved.publish_append().await;
    assert_eq!(old.entry(AtLeast(head)).unwrap().definition, altered.id);
}

#[tokio::test(start_paused = true)]
async fn a_rollback_to_before_a_move_without_a_mark_brings_no_old_state_back() {
    let (old, first, mut moved) = moved_without_a_mark().await;
    let altered = moved.bind_and_alter(&["notes"]).await;
    moved.publish_append().await;
    moved.world.move_main(first);
    for _ in 0..2 {
        moved.planner.step(false).await.unwrap();
        let current = old.index().current().unwrap();
        assert_eq!((current.snapshot_id, current.definition), (Some(first), altered.id));
        moved.world.expire();
    }
}

#[tokio::test(start_paused = true)]
async fn an_alter_outlives_indexers_that_go_back_and_forth_without_a_mark() {
    let (mut old, _, _) = moved_without_a_mark().await;
    old.planner.load().await.unwrap();
    old.planner.follower.claim().await.unwrap();
    let altered = old.alter(&["notes"]).await;
    old.publish_append().await;
    let mut moved = Scene::claiming(&old.world, "second").await;
    let head = moved.publish_append().await;
    assert_eq!(moved.entry(AtLeast(head)).unwrap().definition, altered.id);
}

#[tokio::test(start_paused = true)]
async fn an_alter_outlives_indexers_that_go_back_before_any_write() {
    let (old, _, moved) = moved_without_a_mark().await;
    let altered = moved.bind_and_alter(&["notes"]).await;
    let mut back = Scene::claiming(&old.world, "").await;
    let head = back.publish_append().await;
    assert_eq!(back.entry(AtLeast(head)).unwrap().definition, altered.id);
}

#[tokio::test(start_paused = true)]
async fn an_alter_shows_at_an_address_that_was_left_without_a_mark() {
    let (old, _, mut moved) = moved_without_a_mark().await;
    let altered = moved.bind_and_alter(&["notes"]).await;
    moved.planner.step(false).await.unwrap();
    assert_eq!(moved.load().1.current.unwrap().definition, altered.id);
    assert_eq!(old.index().current().unwrap().definition, altered.id);
}

#[tokio::test(start_paused = true)]
async fn a_tag_keeps_its_definition_at_an_address_that_was_left_without_a_mark() {
    let (old, first, mut moved) = moved_without_a_mark().await;
    let (head, created) = (old.ask(Ref("main".into())).unwrap(), old.definition().id);
    let definition = |name: &str| old.entry(Ref(name.into())).map(|it| it.definition);
    let altered = moved.bind_and_alter(&["notes"]).await.id;
    moved.keep_plain("draft", first).await;
    moved.planner.step(false).await.unwrap();
    moved.world.set_clock();
    moved.keep_plain("paper", head).await;
    assert_eq!(definition("paper"), Ok(altered));
    moved.idle(1).await;
    assert_eq!([definition("paper"), definition("draft")], [Ok(altered), Ok(created)]);
    moved.publish_append().await;
    assert_eq!([definition("paper"), definition("draft")], [Ok(altered), Ok(created)]);
}

#[tokio::test(start_paused = true)]
async fn an_address_that_was_left_without_a_mark_follows_after_any_commit() {
    let (old, _, mut moved) = moved_without_a_mark().await;
    let altered = moved.bind_and_alter(&["notes"]).await;
    moved.planner.step(false).await.unwrap();
    moved.idle(1).await;
    let updates = [("comment".into(), "frames".into())].into();
    moved.world.apply(&[], vec![TableUpdate::SetProperties { updates }]).unwrap();
    moved.idle(1).await;
    let followed = old.load().1;
    assert_eq!(old.definition().id, altered.id);
    moved.idle(1).await;
    assert_eq!(old.load().1.generation, followed.generation);
}

#[tokio::test(start_paused = true)]
async fn a_clones_alter_without_a_mark_leaves_the_original_its_tags() {
    let world = timed_world();
    world.lake.lock().manner = Manner::ReadOnly;
    let mut real = Scene::indexed(world).await;
    let head = real.publish_append().await;
    real.keep_plain("paper", head).await;
    let version = Ok(real.entry(Ref("paper".into())).unwrap());
    let mut clone = Scene::claiming(&real.world.with_cloned_catalog(), "clone").await;
    assert_refused(clone.try_to_alter(&["notes"]).await, UNBOUND);
    clone.planner.step(false).await.unwrap();
    real.world.append();
    assert_eq!(real.entry(Ref("paper".into())), version);
}

#[tokio::test(start_paused = true)]
async fn an_outdated_clone_without_a_mark_is_not_taken_for_the_original() {
    let world = timed_world();
    world.lake.lock().manner = Manner::ReadOnly;
    let mut real = Scene::indexed(world).await;
    real.publish_append().await;
    let cloned = real.world.with_cloned_catalog();
    real.publish_append().await;
    real.publish_append().await;
    let clone = Scene::claiming(&cloned, "clone").await;
    assert_refused(clone.try_to_alter(&["notes"]).await, UNBOUND);
    assert_eq!(real.pending(), None);
}
