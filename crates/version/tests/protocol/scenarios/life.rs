//! Clean-up, drops, and what other tables, catalogs and releases make of an index.

use super::*;

#[tokio::test(start_paused = true)]
async fn an_index_lives_its_whole_life_on_a_catalog_that_takes_no_tags_or_no_commits() {
    for manner in [Manner::RefusesTags, Manner::DropsTags, Manner::ReadOnly] {
        let world = World::new(9);
        let first = world.append();
        world.lake.lock().manner = manner;
        let mut scene = Scene::indexed(world.clone()).await;
        let catalog = Process::flawless(&world).catalog();
        assert_eq!(indexed_tables(&catalog, Duration::ZERO).await.unwrap(), [name()]);
        scene.planner.step(false).await.unwrap();
        let (second, altered) = (world.rewrite(), scene.alter(&["notes"]).await);
        scene.planner.step(false).await.unwrap();
        scene.idle(300).await;
        assert_eq!(scene.entry(AtLeast(second)).unwrap().definition, altered.id);
        assert_eq!(scene.ask(Exact(first)), Ok(first));
        assert_eq!(scene.is_recorded(), manner != Manner::ReadOnly);
        let commits = scene.commits();
        scene.idle(1000).await;
        assert_eq!(scene.commits(), commits);
        assert!(keep(&catalog, &scene.load().0, "set", None).await.is_err());
        drop_index(&catalog, &name(), PURGE).await.unwrap();
        assert!(scene.has_lost_its_index());
        assert_eq!(indexed_tables(&catalog, Duration::ZERO).await.unwrap(), []);
        assert_eq!(scene.stored(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn earlier_releases_can_read_neither_the_record_nor_the_state() {
    #[derive(Debug, Default, serde::Deserialize)]
    #[serde(default)]
    struct EarlierHead {
        #[serde(rename = "location")]
        _location: String,
    }
    let mut scene = Scene::indexed(World::new(9)).await;
    scene.publish_append().await;
    let (table, _, store) = scene.load();
    serde_json::from_str::<EarlierHead>(&table.metadata.properties()["lakepin.head"]).unwrap_err();
    let file = store.storage().get(&format!("{}/state.json", store.location())).await.unwrap();
    assert_eq!(serde_json::from_slice::<serde_json::Value>(&file).unwrap()["format"], 8);
}

#[tokio::test(start_paused = true)]
async fn a_paused_planner_cannot_publish_what_was_condemned_or_deleted() {
    for (paused_s, is_deleted) in [(140, false), (600, true)] {
        let mut scene = Scene::indexed(World::new(9)).await;
        scene.publish_append().await;
        let mut paused = Scene::new(&scene.world);
        let (root, replaces, store) = paused.next_root().await;
        scene.idle(paused_s).await;
        let segment = root.segments[0].segment.id;
        assert_eq!(scene.world.exists(&path_of(&store.location_of(segment))), !is_deleted);
        let publication = Publication { current: Some(&root), replaces, ..Publication::default() };
        let refusal = paused.planner.publisher.publish(publication).await.unwrap_err();
        assert!(
            matches!(&refusal, Error::Collected(gone) if gone.contains(&root.file_lists().next().unwrap().id) && gone.contains(&segment))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn clean_up_bounds_the_size_and_spares_what_is_kept() {
    let mut scene = Scene::indexed(World::new(9)).await;
    let mut sizes = Vec::new();
    for _ in 0..200 {
        scene.publish_append().await;
        scene.world.expire();
        scene.idle(10).await;
        sizes.push(scene.stored());
    }
    assert!(sizes[100..].iter().max() <= sizes[..100].iter().max().map(|most| most + 10).as_ref());
    let (root, replaces, store) = scene.next_root().await;
    let files: FileList = store.header(root.file_lists().next().unwrap()).await.unwrap();
    let keep = [root.segments[0].segment, root.file_lists().next().unwrap(), files.packs[0]]
        .map(|object| object.id);
    for _ in 0..5 {
        sleep(Duration::from_secs(131)).await;
        scene
            .collector
            .collect(&Unpublished { objects: keep.into(), running_since: None })
            .await
            .unwrap();
    }
    let publication = Publication { current: Some(&root), replaces, ..Publication::default() };
    scene.planner.publisher.publish(publication).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_drop_leaves_nothing_even_if_it_is_interrupted() {
    for step in 0..30 {
        let world = World::new(9);
        let untouched = world.lake.lock().metadata.properties().clone();
        let mut scene = Scene::indexed(world.clone()).await;
        scene.publish_append().await;
        scene.publish_append().await;
        let (root, replaces, _) = scene.next_root().await;
        let process = scene.fallible(0);
        process.strike(step, Fault::Loss);
        if drop_index(&process.catalog, &name(), PURGE).await.is_err() {
            let finished = scene.purge().await;
            assert!(matches!(finished, Ok(_) | Err(Error::NotIndexed(_))));
        }
        assert_eq!(scene.stored(), 0);
        let late = Publication { current: Some(&root), replaces, ..Publication::default() };
        assert!(scene.planner.publisher.publish(late).await.is_err());
        assert!(scene.has_lost_its_index());
        let lake = world.lake.lock();
        assert_eq!((lake.metadata.properties(), lake.refs().len()), (&untouched, 1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_table_with_copied_properties_leaves_the_original_index_alone() {
    let mut scene = Scene::indexed(World::new(9)).await;
    scene.publish_append().await;
    let stored = scene.stored();
    scene.world.apply(&[], vec![TableUpdate::AssignUuid { uuid: uuid::Uuid::new_v4() }]).unwrap();
    assert!(scene.has_lost_its_index());
    assert_refused(scene.purge().await, "index commits");
    choose_commits(&scene.planner.catalog, &name(), CommitChoice::default()).await.unwrap();
    assert!(!scene.world.lake.lock().metadata.properties().contains_key("lakepin.index"));
    assert_eq!(scene.stored(), stored);
}

#[tokio::test(start_paused = true)]
async fn a_drop_that_lands_late_spares_the_next_index() {
    for (seed, step) in (0..8).flat_map(|seed| (0..30).map(move |step| (seed, step))) {
        let world = World::new(9);
        world.lake.lock().manner = if seed < 4 { Manner::Willing } else { Manner::RefusesTags };
        let mut scene = Scene::indexed(world).await;
        scene.publish_append().await;
        scene.world.remove_refs(|name| name != "main");
        let process = scene.fallible(seed);
        process.strike(step, Fault::Pause);
        let catalog = &scene.planner.catalog;
        if drop_index(&process.catalog, &name(), PURGE).await.is_err() {
            drop_index(catalog, &name(), PURGE).await.ok();
        }
        let next = create(catalog, &name(), &spec(&["notes"]), true).await.unwrap();
        sleep(Duration::from_secs(600)).await;
        let found = Index::load(catalog, &name()).await.map(|index| index.definition().clone());
        assert_eq!(found, Ok(next), "seed {seed}, step {step}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_command_without_a_guard_spares_the_index_that_was_declared_meanwhile() {
    for (is_drop, step) in
        [false, true].into_iter().flat_map(|it| (0..24).map(move |step| (it, step)))
    {
        let world = World::new(9);
        let catalog = Process::flawless(&world).catalog();
        if is_drop {
            create(&catalog, &name(), &spec(&["id"]), true).await.unwrap();
        }
        let (fates, invariants) = (Fates::new(0), Arc::new(Mutex::new(Invariants::new(&world))));
        fates.lock().forced.push((step, Fault::Pause));
        let slow = Process::new(&world, &fates, &invariants).catalog();
        let slow = async {
            match is_drop {
                true => drop_index(&slow, &name(), PURGE).await.map(drop),
                false => create(&slow, &name(), &spec(&["id"]), true).await.map(drop),
            }
        };
        let meanwhile = async {
            // The slow command has come to its pause by then.
            sleep(Duration::from_secs(2)).await;
            if is_drop {
                drop_index(&catalog, &name(), PURGE).await.ok();
            }
            create(&catalog, &name(), &spec(&["notes"]), true).await
        };
        let (slow, next) = tokio::join!(slow, meanwhile);
        sleep(Duration::from_secs(600)).await;
        let found = Index::load(&catalog, &name()).await.map(|index| index.definition().clone());
        match next {
            // A drop that has yet to read the table names whichever index it finds.
            Ok(_) if is_drop && step == 0 => {}
            Ok(next) => assert_eq!(found, Ok(next), "drop {is_drop}, step {step}"),
            Err(error) => assert!(!is_drop && found.is_ok(), "step {step}: {error}, {slow:?}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_record_of_a_dropped_index_gives_the_next_no_version() {
    let mut dropped = Scene::indexed(World::new(9)).await;
    let id = dropped.publish_append().await;
    dropped.idle(5).await;
    let key = format!("lakepin.version.{id}");
    let updates = [(key.clone(), dropped.load().0.metadata.properties()[&key].clone())].into();
    dropped.purge().await.unwrap();
    let next = Scene::indexed(dropped.world).await;
    next.world.apply(&[], vec![TableUpdate::SetProperties { updates }]).unwrap();
    assert_eq!(next.ask(Exact(id)), Err(NotIndexedYet(id)));
}
