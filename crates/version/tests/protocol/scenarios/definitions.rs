//! Definitions, and which of them a version has.

use lakepin_lake::TableMetadata;

use super::*;

#[tokio::test(start_paused = true)]
async fn a_kept_name_keeps_its_definition() {
    for is_witnessed in [false, true] {
        let mut scene = Scene::indexed(World::new(9)).await;
        let (catalog, head) = (scene.planner.catalog.clone(), scene.publish_append().await);
        let mut sets = Vec::new();
        for (set, filter) in [("a", "notes"), ("b", "id"), ("c", "notes")] {
            keep(&catalog, &scene.load().0, set, None).await.unwrap();
            sets.push((set, scene.entry(Exact(head)).unwrap()));
            match is_witnessed {
                true => scene.attending(scene.alter(&[filter])).await,
                false => scene.alter(&[filter]).await,
            };
            scene.planner.step(false).await.unwrap();
        }
        let skipped = scene.world.append();
        scene.keep("unbuilt", skipped).await;
        let before = scene.definition().id;
        scene.world.append();
        let latest = scene.alter(&["id", "notes"]).await.id;
        while scene.planner.step(false).await.unwrap() {}
        assert_eq!(scene.entry(Ref("unbuilt".into())).unwrap().definition, before);
        scene.world.move_main(skipped);
        scene.planner.step(false).await.unwrap();
        scene.idle(600).await;
        assert_eq!(scene.entry(Ref("unbuilt".into())).unwrap().definition, before);
        assert_eq!(scene.entry(Exact(skipped)).unwrap().definition, latest);
        let store = scene.load().2;
        for &(set, entry) in &sets {
            assert_eq!(scene.entry(Ref(set.into())), Ok(entry));
            store.header::<Root>(entry.root).await.unwrap();
        }

        scene.world.remove_refs(|name| name == "a" || name == "b");
        keep(&catalog, &scene.load().0, "a", Some(head)).await.unwrap();
        assert_eq!(scene.entry(Ref("a".into())), Ok(sets[0].1));
        release(&catalog, &scene.load().0, "a").await.unwrap();
        keep(&catalog, &scene.load().0, "a", Some(head)).await.unwrap();
        assert_eq!(scene.entry(Ref("a".into())), scene.entry(Exact(head)));
        scene.idle(600).await;
        // An alter that no planner has witnessed may be a clone's, so the version before it stays.
        assert_eq!(scene.load().1.altered_away().any(|it| it == sets[1].1), !is_witnessed);
        assert_eq!(store.header::<Root>(sets[1].1.root).await.is_err(), is_witnessed);
    }
}

#[tokio::test(start_paused = true)]
async fn an_engines_tag_never_has_two_metrics_wherever_the_planner_stalls() {
    for step in 0..50 {
        let mut scene = Scene::indexed(World::new(9)).await;
        let head = scene.publish_append().await;
        let old = scene.entry(Exact(head));
        let altered = scene.change_metric(Metric::L2).await;
        let process = scene.fallible(1);
        let mut stalling = process.planner().await;
        process.strike(step, Fault::Pause);
        let tagging = async {
            sleep(Duration::from_secs(3)).await;
            scene.keep_plain("set", head).await;
            scene.entry(Ref("set".into()))
        };
        let (_, first) = tokio::join!(stalling.step(false), tagging);
        process.fates.lock().forced.clear();
        while stalling.step(false).await.unwrap() {}
        assert_eq!(scene.entry(Exact(head)).unwrap().definition, altered.id);
        assert!(first == old || first == scene.entry(Exact(head)), "step {step}");
        let now = scene.entry(Ref("set".into())).map(|it| it.definition);
        assert_eq!(now, first.map(|it| it.definition), "step {step}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_column_that_takes_a_dropped_ones_name_is_indexed_whatever_renames_came_before() {
    for renames in [&[][..], &["other", "id"], &["other", "third", "other", "id"]] {
        let scene = Scene::indexed(World::new(9)).await;
        let filters = || {
            let table = scene.load().0;
            scene.definition().columns_in(&table.metadata, table.metadata.current_schema()).filters
        };
        renames.iter().for_each(|name| scene.world.set_column(1, Some(name)));
        for (dropped, added) in [(1, 6), (6, 7)] {
            scene.world.set_column(dropped, None);
            assert_eq!(filters(), [0; 0]);
            scene.world.set_column(added, Some("id"));
            assert_eq!(filters(), [added]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_old_definition_serves_until_the_altered_one_is_built() {
    let mut scene = Scene::indexed(World::new(9)).await;
    scene.publish_append().await;
    let old = scene.index();
    let catalog = scene.planner.catalog.clone();
    let new = scene.alter(&["ID", "\"a.b\""]).await;
    assert_eq!(new.columns.filters, [1, 3]);
    assert_eq!(alter(&catalog, &name(), |spec, _| Ok(spec)).await.unwrap().1, new);
    scene.load();
    let error = Some(IndexerError { definition: new.id, message: "a file is ORC".into() });
    scene.planner.publisher.report_error(error.clone()).await.unwrap();
    let (stale, replaces, _) = scene.next_root().await;
    let state = scene.load().1;
    assert_eq!(
        (&scene.definition(), state.current, state.error),
        (old.definition(), old.state.current, error)
    );
    scene.planner.step(false).await.unwrap();
    let state = scene.load().1;
    assert_eq!((scene.definition(), scene.pending(), state.error), (new, None, None));
    let late = Publication { current: Some(&stale), replaces, ..Publication::default() };
    assert!(matches!(scene.planner.publisher.publish(late).await, Err(Error::Outdated(_))));
}

#[tokio::test(start_paused = true)]
async fn create_names_what_is_wrong() {
    let catalog = Process::flawless(&World::new(9)).catalog();
    let text =
        |name: &str| IndexSpec { texts: vec![(name.into(), Default::default())], ..spec(&[]) };
    let vector = |name: &str| {
        let mut spec = spec(&[]);
        spec.vectors.push((name.into(), spec.vectors[0].1));
        spec
    };
    let refused = [
        (spec(&["notez"]), "notes"),
        (text("id"), "a text column is a string"),
        (vector("notes"), "a list of floats"),
        (vector("EMBEDDING"), "named twice"),
        (IndexSpec::default(), "needs a vector, text or filter column"),
        (IndexSpec { max_segment_rows: Some(0), ..spec(&[]) }, "1 to 16777216"),
    ];
    for (spec, cause) in refused {
        let error = create(&catalog, &name(), &spec, true).await.unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
    let at = |location| catalog.clone().with_index_location(Some(location));
    assert!(at("here").err().unwrap().to_string().contains("relative"));
    assert!(at("hdfs://x/y").err().unwrap().to_string().contains("s3://"));
    assert_eq!(indexed_tables(&catalog, Duration::ZERO).await.unwrap(), []);
    let definition = create(&catalog, &name(), &text("notes"), true).await.unwrap();
    assert!(definition.location.starts_with("s3://lake/robots/_lakepin/frames-"));
    assert_eq!(create(&catalog, &name(), &text("NOTES"), true).await, Ok(definition));
    assert_eq!(
        create(&catalog, &name(), &spec(&[]), true).await,
        Err(Error::AlreadyIndexed(name()))
    );
    assert_eq!(indexed_tables(&catalog, Duration::ZERO).await.unwrap(), [name()]);
}

#[tokio::test(start_paused = true)]
async fn a_name_that_was_kept_before_its_version_keeps_its_definition() {
    let mut scene = Scene::indexed(World::new(9)).await;
    scene.publish_append().await;
    let (head, before) = (scene.world.append(), scene.definition().id);
    keep(&scene.planner.catalog, &scene.load().0, "paper", Some(head)).await.unwrap();
    let altered = scene.alter(&["notes"]).await.id;
    scene.planner.step(false).await.unwrap();
    assert_eq!(scene.entry(Ref("paper".into())), Err(NotIndexedYet(head)));
    while scene.planner.step(false).await.unwrap() {}
    scene.idle(600).await;
    assert_eq!(scene.entry(Ref("paper".into())).unwrap().definition, before);
    assert_eq!(scene.entry(Exact(head)).unwrap().definition, altered);
}

#[tokio::test(start_paused = true)]
async fn a_tag_on_the_head_of_an_alter_keeps_the_new_definition_when_the_log_is_lost() {
    let mut scene = Scene::indexed(World::new(9)).await;
    let head = scene.publish_append().await;
    let altered = scene.alter(&["notes"]).await.id;
    scene.planner.step(false).await.unwrap();
    scene.keep_plain("paper", head).await;
    for _ in 0..10 {
        scene.publish_append().await;
    }
    let (_, state, store) = scene.load();
    let log = &serde_json::to_value(&state).unwrap()["log"];
    scene.world.lose(&store.location_of(log[0]["id"].as_str().unwrap().parse().unwrap()));
    scene.idle(300).await;
    while scene.planner.step(false).await.unwrap() {}
    assert_eq!(scene.entry(Ref("paper".into())).unwrap().definition, altered);
}

#[tokio::test(start_paused = true)]
async fn a_commit_after_a_restore_gets_no_retired_definition() {
    let mut scene = Scene::indexed(World::new(9)).await;
    scene.publish_append().await;
    let backup = scene.world.lake.lock().metadata.clone();
    scene.publish_append().await;
    let altered = scene.alter(&["notes"]).await.id;
    scene.planner.step(false).await.unwrap();
    let index = scene.index();
    // Snapshots take their times from the wall clock.
    std::thread::sleep(Duration::from_millis(2));
    scene.world.restore(backup);
    let (id, lake) = (scene.world.append(), scene.world.lake.lock());
    let restored = TableMetadata::parse("restored", &lake.json, None).unwrap();
    assert_eq!(index.definition_at(restored.snapshot_by_id(id).unwrap()).id, altered);
}

#[tokio::test(start_paused = true)]
async fn a_column_stays_indexed_when_the_schemas_that_led_to_it_are_removed() {
    let mut scene = Scene::indexed(World::new(9)).await;
    for (field, name) in [(1, Some("key")), (1, None), (6, Some("key")), (6, Some("serial"))] {
        scene.world.set_column(field, name);
        scene.planner.step(false).await.unwrap();
    }
    let filters_without_old_schemas = || {
        let table = scene.load().0;
        let mut json = serde_json::to_value(&scene.world.lake.lock().metadata).unwrap();
        json["schemas"] = serde_json::json!([table.metadata.current_schema()]);
        let cleaned = TableMetadata::parse("cleaned", json.to_string().as_bytes(), None).unwrap();
        scene.definition().columns_in(&cleaned, cleaned.current_schema()).filters
    };
    assert_eq!(filters_without_old_schemas(), [6]);
    scene.world.set_column(6, None);
    scene.world.set_column(7, Some("serial"));
    assert_eq!(filters_without_old_schemas(), [7]);
}

#[tokio::test(start_paused = true)]
async fn an_alter_that_came_before_the_first_version_is_recorded_before_and_after_a_keep() {
    let mut scene = Scene::indexed(World::new(9)).await;
    let altered = scene.alter(&["notes"]).await.id.to_string();
    let is_recorded =
        |scene: &Scene| scene.load().0.metadata.properties()["lakepin.record"].contains(&altered);
    let manner = std::mem::replace(&mut scene.world.lake.lock().manner, Manner::ReadOnly);
    scene.publish_append().await;
    scene.world.lake.lock().manner = manner;
    assert!(is_recorded(&scene));
    keep(&scene.planner.catalog, &scene.load().0, "paper", None).await.unwrap();
    assert!(is_recorded(&scene));
}

#[tokio::test(start_paused = true)]
async fn keep_records_a_later_schema_that_the_planner_has_yet_to() {
    let mut scene = Scene::indexed(World::new(9)).await;
    let head = scene.publish_append().await;
    scene.idle(60).await;
    scene.world.add_column();
    assert!(scene.planner.step(false).await.unwrap());
    let schema_id = scene.entry(Exact(head)).unwrap().schema_id;
    let is_recorded = |scene: &Scene| {
        let record = scene.load().0.metadata.properties()["lakepin.record"].clone();
        let (_, record): (u32, Registration) = serde_json::from_str(&record).unwrap();
        record.notes.tags_on("paper", head).any(|note| note.schema_id == Some(schema_id))
    };
    assert!(!is_recorded(&scene));
    keep(&scene.planner.catalog, &scene.load().0, "paper", None).await.unwrap();
    assert!(is_recorded(&scene));
}

#[tokio::test(start_paused = true)]
async fn an_alter_on_the_record_of_keep_spares_the_tags_definition() {
    let mut scene = Scene::indexed(World::new(9)).await;
    scene.publish_append().await;
    scene.idle(60).await;
    scene.world.add_column();
    assert!(scene.planner.step(false).await.unwrap());
    keep(&scene.planner.catalog, &scene.load().0, "paper", None).await.unwrap();
    let (kept, store) = (scene.definition(), scene.load().2);
    scene.world.lose(&format!("{}/state.json", store.location()));
    let mut scene = Scene::new(&scene.world);
    let altered = scene.alter(&["notes"]).await;
    assert!(scene.index().known(kept.id).is_some());
    assert!(scene.planner.step(false).await.unwrap());
    let definitions = ["paper", "main"].map(|it| scene.entry(Ref(it.into())).unwrap().definition);
    assert_eq!(definitions, [kept.id, altered.id]);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_learns_of_a_tags_own_version_also_learns_its_note() {
    let mut scene = Scene::indexed(World::new(9)).await;
    let first = scene.publish_append().await;
    scene.publish_append().await;
    scene.alter(&["notes"]).await;
    scene.planner.step(false).await.unwrap();
    let version = scene.entry(Exact(first)).unwrap();
    scene.keep("paper", first).await;
    let node = Scene::new(&scene.world).planner.follower;
    scene.world.move_main(first);
    scene.planner.step(false).await.unwrap();
    node.refresh_versions().await.unwrap();
    assert_eq!(resolve(&node.latest(), &Ref("paper".into())).await, Ok(Resolution::Root(version)));
}
