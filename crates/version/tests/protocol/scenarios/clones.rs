//! What a clone of the catalog can still do to the original's index.

use lakepin_version::alter_with;

use super::deleting::timed_world;
use super::*;

/// An index whose indexers are down, and the version of its first snapshot.
async fn unattended(manner: Manner) -> (Scene, VersionEntry) {
    let world = timed_world();
    world.lake.lock().manner = manner;
    let mut real = Scene::indexed(world).await;
    let first = real.publish_append().await;
    real.publish_append().await;
    real.idle(5).await;
    let version = real.entry(Exact(first)).unwrap();
    (real, version)
}

impl Scene {
    /// Whether the root of `version` is still stored in this `store`.
    fn has(&self, store: &IndexStore, version: VersionEntry) -> bool {
        self.world.exists(&path_of(&store.location_of(version.root.id)))
    }
}

#[tokio::test(start_paused = true)]
async fn a_bind_undoes_the_drop_of_a_clone_at_an_earlier_address_and_retires_that() {
    let (old, version) = unattended(Manner::Willing).await;
    let mut moved = Scene::claiming(&old.world, "new").await;
    moved.publish_append().await;
    let store = moved.load().2;
    let clone = Scene::new(&moved.world.with_cloned_catalog());
    drop_index(&clone.planner.catalog, &name(), DROP).await.unwrap();
    assert!(moved.has(&store, version));
    moved.bind(false).await;
    assert!(clone.purge().await.is_err());
    assert_eq!(moved.entry(Exact(version.snapshot_id.unwrap())), Ok(version));
    moved.assert_whole(version).await;
}

#[tokio::test(start_paused = true)]
async fn a_second_alter_undoes_that_of_a_clone_at_the_same_address_while_the_indexers_were_down() {
    let (mut real, version) = unattended(Manner::Willing).await;
    let columns = real.definition().columns;
    let mut clone = Scene::new(&real.world.with_cloned_catalog());
    clone.alter(&["notes"]).await;
    clone.planner.step(false).await.unwrap();
    real.idle(35).await;
    real.alter(&["id"]).await;
    real.planner.step(false).await.unwrap();
    assert_eq!(real.definition().columns, columns);
    assert_eq!(real.entry(Exact(version.snapshot_id.unwrap())), Ok(version));
}

#[tokio::test(start_paused = true)]
async fn the_planner_of_a_clone_at_the_same_address_costs_no_definition() {
    let (mut real, version) = unattended(Manner::Willing).await;
    Scene::new(&real.world.with_cloned_catalog()).replace_everything().await;
    real.idle(35).await;
    let head = real.publish_append().await;
    let rebuilt = real.entry(AtLeast(head)).unwrap();
    assert_eq!(rebuilt.definition, version.definition);
    real.assert_whole(rebuilt).await;
}

#[tokio::test(start_paused = true)]
async fn a_replaced_clone_at_the_same_address_may_search_but_not_drop() {
    let (real, _) = unattended(Manner::Willing).await;
    real.keep_plain("paper", real.load().0.metadata.current_snapshot_id().unwrap()).await;
    let cloned = real.world.with_cloned_catalog();
    cloned.reset_properties();
    cloned.replace_table();
    let found = Index::load(&Process::flawless(&cloned).catalog(), &name()).await;
    assert_eq!(found.unwrap().definition(), &real.definition());
    assert_refused(real.attending(Scene::new(&cloned).purge()).await, UNSEEN);
    real.assert_whole(real.entry(Ref("paper".into())).unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn a_create_in_a_clone_at_the_same_address_changes_nothing() {
    let (real, _) = unattended(Manner::Willing).await;
    let before = real.index();
    let cloned = real.world.with_cloned_catalog();
    cloned.reset_properties();
    let own =
        create(&Process::flawless(&cloned).catalog(), &name(), &spec(&["id"]), true).await.unwrap();
    assert_eq!(&own, before.definition());
    assert_eq!((real.index().registration, real.load().1), (before.registration, before.state));
}

#[tokio::test(start_paused = true)]
async fn an_idle_index_outlives_a_replace_after_a_drop_in_a_clone_at_the_same_address() {
    let (real, version) = unattended(Manner::Willing).await;
    let store = real.load().2;
    real.world.tag("paper", version.snapshot_id.unwrap());
    let clone = Scene::new(&real.world.with_cloned_catalog());
    assert_refused(real.attending(clone.purge()).await, UNSEEN);
    assert!(real.has(&store, version));
    real.world.replace_table();
    assert!(Index::load(&real.planner.catalog, &name()).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn the_alter_of_a_clone_that_takes_no_commits_leaves_the_version_that_undoes_it() {
    let (mut real, _) = unattended(Manner::ReadOnly).await;
    let clone = Scene::new(&real.world.with_cloned_catalog());
    let before = real.index();
    // Only a commit of its own tells it from the original (L92).
    clone.world.stage();
    assert_refused(real.attending(clone.try_to_alter(&["notes"])).await, "--unwitnessed");
    let edit = |_, _: &_| Ok(spec(&["notes"]));
    real.attending(alter_with(&clone.planner.catalog, &name(), edit, true)).await.unwrap();
    real.idle(40).await;
    real.replace_everything().await;
    assert_eq!(real.alter(&["id"]).await.columns, before.definition().columns);
    assert_eq!(real.load().1.altered_away().next(), before.current());
    real.assert_whole(before.current().unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn a_clone_that_takes_no_commits_cannot_purge_the_index_and_a_bind_undoes_its_drop() {
    let (real, version) = unattended(Manner::ReadOnly).await;
    let clone = Scene::new(&real.world.with_cloned_catalog());
    assert_eq!(real.attending(clone.purge()).await.unwrap().staying.len(), 1);
    real.bind(false).await;
    assert_eq!(real.entry(Exact(version.snapshot_id.unwrap())), Ok(version));
    real.assert_whole(version).await;
}

#[tokio::test(start_paused = true)]
async fn no_failed_request_of_the_planner_and_no_pause_of_a_clone_lets_that_alter() {
    for (fault, step) in
        [Fault::Loss, Fault::Pause].into_iter().flat_map(|it| (0..40).map(move |step| (it, step)))
    {
        let (real, version) = unattended(Manner::Willing).await;
        let (indexer, clone) =
            (real.fallible(0), Scene::new(&real.world.with_cloned_catalog()).fallible(0));
        let (publisher, store) = (indexer.planner().await.publisher, real.load().2);
        let struck = if fault == Fault::Loss { &indexer } else { &clone };
        struck.strike(step, fault);
        let hearing = tokio::spawn(async move {
            loop {
                renew_lease(&store).await.unwrap();
                _ = publisher.hear_readers().await;
                sleep(Duration::from_millis(400)).await;
            }
        });
        alter(&clone.catalog, &name(), |_, _| Ok(spec(&["notes"]))).await.ok();
        assert_eq!(real.index().latest().id, version.definition, "{fault:?} at step {step}");
        hearing.abort();
    }
}

#[tokio::test(start_paused = true)]
async fn a_clone_gives_a_kept_name_no_other_definition_after_a_restore_of_the_registry() {
    let (mut real, _) = unattended(Manner::Willing).await;
    let (cloned, (table, _, store)) = (real.world.with_cloned_catalog(), real.load());
    let mut files =
        ["state", "record"].map(|it| format!("{}/{it}.json", store.location())).to_vec();
    files.push(RegistryFile::beside(&table, store.location()).location().to_owned());
    let backup: Vec<_> = files.iter().map(|file| now(store.storage().get(file)).unwrap()).collect();
    let altered = real.alter(&["notes"]).await;
    real.planner.step(false).await.unwrap();
    let id = keep(&real.planner.catalog, &real.load().0, "paper", None).await.unwrap();
    for (file, bytes) in files.iter().zip(backup) {
        store.storage().put(file, bytes).await.unwrap();
    }
    let clone = Scene::at(&cloned, "clone");
    assert_refused(keep(&clone.planner.catalog, &clone.load().0, "paper", Some(id)).await, UNBOUND);
    let mut real = Scene::claiming(&real.world, "").await;
    while real.planner.step(false).await.unwrap() {}
    assert_eq!(real.entry(Ref("paper".into())).unwrap().definition, altered.id);
}

#[tokio::test(start_paused = true)]
async fn an_interrupted_bind_lets_no_clone_purge_an_index_that_has_no_stamp() {
    for step in (0..60).step_by(4) {
        let (real, version) = unattended(Manner::ReadOnly).await;
        let (command, store) = (real.fallible(0), real.load().2);
        command.strike(step, Fault::Loss);
        bind(&command.catalog, &name(), BindOptions::default()).await.ok();
        real.attending(Scene::new(&real.world.with_cloned_catalog()).purge()).await.unwrap();
        assert!(real.has(&store, version), "step {step}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_clone_at_an_earlier_address_purges_nothing_while_the_real_planner_runs() {
    let (old, version) = unattended(Manner::Willing).await;
    let mut moved = Scene::claiming(&old.world, "new").await;
    moved.publish_append().await;
    let store = moved.load().2;
    let clone = Scene::new(&moved.world.with_cloned_catalog());
    assert_refused(moved.attending(clone.purge()).await, UNSEEN);
    assert!(moved.has(&store, version));
    assert_eq!(moved.entry(Exact(version.snapshot_id.unwrap())), Ok(version));
    moved.assert_whole(version).await;
}
