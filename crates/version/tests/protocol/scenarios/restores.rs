//! A backup of `_lakepin` is put back. [Random histories](super::restore_histories) have one folder and one name.

use bytes::Bytes;
use object_store::path::Path;

use super::*;

pub const IMPORTS: &str = "s3://lake/imports";

/// The files that change. Objects never do, and no test here runs a clean-up.
#[derive(Default)]
pub struct Backup(Vec<(Path, Bytes)>);

impl Backup {
    pub fn of(world: &World) -> Self {
        let read =
            |path: &Path| now(async { world.bucket.get(path).await?.bytes().await }).unwrap();
        let mut paths = world.written.lock().clone();
        paths.retain(|it| it.extension() == Some("json"));
        Self(paths.into_iter().map(|path| (path.clone(), read(&path))).collect())
    }

    pub fn restore(&self, world: &World) {
        Self::of(world).0.iter().for_each(|(path, _)| world.lose(&format!("s3://lake/{path}")));
        for (path, bytes) in &self.0 {
            now(Process::flawless(world).put(path, bytes.clone().into())).unwrap();
        }
    }
}

impl Scene {
    async fn without_commits() -> Self {
        let world = World::new(9);
        create(&Process::flawless(&world).catalog(), &name(), &spec(&["id"]), false).await.unwrap();
        Self::new(&world)
    }

    /// A `+` accepts the folder under [`IMPORTS`] that follows it, and a `-` withdraws it.
    async fn change_folders(&self, changes: &str) {
        for (sign, folder) in changes.split_whitespace().map(|it| it.split_at(1)) {
            let folder = &[format!("{IMPORTS}{folder}")][..];
            let change = if sign == "+" { [folder, &[]] } else { [&[], folder] };
            _ = change_folders(&self.planner.catalog, &name(), change, true).await;
        }
    }

    /// Those that a new process finds accepted.
    async fn imports(&self) -> Vec<String> {
        let all = Index::load(&self.planner.catalog, &name()).await.unwrap().folders().all;
        all.iter().filter_map(|it| Some(it.strip_prefix(IMPORTS)?.to_owned())).collect()
    }
}

/// S610.
#[tokio::test(start_paused = true)]
async fn each_folder_has_its_last_decision_whatever_lies_in_or_around_it() {
    let cases: [(_, _, _, &[&str]); 8] = [
        ("+/a", "-/a", "+/b", &["/b"]),
        ("+/a", "+/b", "-/a", &["/b"]),
        ("+/a", "-/a +/a/b", "", &["/a/b"]),
        ("+/a/b +/a/c", "-/a", "+/a/b", &["/a/b"]),
        ("+/a/b", "+/a/c", "-/a", &[]),
        ("+/a/b", "+/a", "-/a/b", &[]),
        ("", "+/a", "-/a", &[]),
        ("+/a/b", "-/a/b +/a", "+/c", &["/a", "/c"]),
    ];
    for (saved, lost, later, expected) in cases {
        let mut scene = Scene::without_commits().await;
        scene.change_folders(saved).await;
        let backup = Backup::of(&scene.world);
        scene.change_folders(lost).await;
        scene.idle(1).await;
        backup.restore(&scene.world);
        scene.change_folders(later).await;
        scene.idle(1).await;
        assert_eq!(scene.imports().await, expected, "{saved}, {lost}, {later}");
    }
}

/// S610.
#[tokio::test(start_paused = true)]
async fn a_record_tells_of_withdrawals_and_releases_but_accepts_no_folder() {
    let mut scene = Scene::indexed(World::new(9)).await;
    let head = scene.publish_append().await;
    scene.change_folders("+/a/b +/c").await;
    scene.keep("paper", head).await;
    let backup = Backup::of(&scene.world);
    scene.change_folders("-/a +/d").await;
    release(&scene.planner.catalog, &scene.load().0, "paper").await.unwrap();
    scene.idle(10).await;
    backup.restore(&scene.world);
    assert_eq!(scene.imports().await, ["/c"]);
    assert_eq!(scene.ask(Ref("paper".into())), Err(Unknown));
}

#[tokio::test(start_paused = true)]
async fn an_address_that_is_not_bound_writes_back_no_decision_of_a_record() {
    let mut scene = Scene::indexed(World::new(9)).await;
    let head = scene.publish_append().await;
    scene.change_folders("+/a").await;
    scene.keep("paper", head).await;
    let (backup, catalog) = (Backup::of(&scene.world), scene.world.lake.lock().clone());
    let first = scene.definition().id;
    scene.change_folders("-/a").await;
    scene.alter(&["notes"]).await;
    release(&scene.planner.catalog, &scene.load().0, "paper").await.unwrap();
    scene.idle(10).await;
    let clone = scene.world.with_cloned_catalog();
    backup.restore(&scene.world);
    scene.world.restore_backup(&catalog);

    Scene::at(&clone, "clone").idle(3).await;
    let Index { registration, .. } = Index::load(&scene.planner.catalog, &name()).await.unwrap();
    assert!(registration.notes.planners.contains(&"clone".to_owned()));
    assert!(
        registration.latest().id == first && registration.notes.by_name("paper", head).is_some()
    );
    assert_eq!(scene.imports().await, ["/a"]);
}

/// W611.
#[tokio::test(start_paused = true)]
async fn the_lost_commands_in_their_order_give_each_name_its_definition_again() {
    let mut scene = Scene::without_commits().await;
    scene.publish_append().await;
    let (backup, names) = (Backup::of(&scene.world), [("first", "notes"), ("second", "\"a.b\"")]);
    for is_repeated in [false, true] {
        for (tag, filter) in names {
            scene.alter(&[filter]).await;
            while scene.planner.step(false).await.unwrap() {}
            if !is_repeated {
                scene.world.tag(tag, scene.load().0.metadata.current_snapshot_id().unwrap());
            }
            keep(&scene.planner.catalog, &scene.load().0, tag, None).await.unwrap();
            scene.publish_append().await;
        }
        while scene.planner.step(false).await.unwrap() {}
        let definitions = names.map(|(tag, _)| scene.entry(Ref(tag.into())).unwrap().definition);
        let index = scene.index();
        assert_eq!(definitions.map(|it| index.known(it).unwrap().columns.filters[0]), [2, 3]);
        backup.restore(&scene.world);
        scene = Scene::new(&scene.world);
    }
}

/// H630.
#[tokio::test(start_paused = true)]
async fn a_clones_later_commits_hold_up_no_planner_at_a_better_address() {
    let mut scene = Scene::without_commits().await;
    scene.publish_append().await;
    let mut clone = Scene::at(&scene.world.with_cloned_catalog(), "clone");
    for _ in 0..3 {
        clone.publish_append().await;
    }
    let mut restarted = Scene::new(&scene.world);
    let head = restarted.publish_append().await;
    assert_eq!(restarted.ask(AtLeast(head)), Ok(head));
}

/// B655.
#[tokio::test(start_paused = true)]
async fn a_paused_planner_cannot_put_an_older_copy_of_the_state_back() {
    let mut overtaken = 0;
    for step in 0..12 {
        let mut scene = Scene::without_commits().await;
        scene.publish_append().await;
        let process = scene.fallible(0);
        let paused = process.planner().await.publisher;
        process.strike(step, Fault::Pause);
        let overtaking = async {
            sleep(Duration::from_secs(2)).await;
            scene.publish_append().await;
            scene.idle(1).await;
            Instant::now()
        };
        let (woken_at, ended_at) =
            tokio::join!(async { (paused.tend().await, Instant::now()).1 }, overtaking);
        overtaken += usize::from(woken_at > ended_at);
        let (_, state, store) = scene.load();
        let copy =
            store.storage().get(&format!("{}/state-copy.json", store.location())).await.unwrap();
        let root = state.current.unwrap().root.id.to_string();
        assert!(String::from_utf8_lossy(&copy).contains(&root), "step {step}");
    }
    assert!(overtaken > 2);
}

/// H633.
#[tokio::test(start_paused = true)]
async fn entries_that_name_another_folder_block_no_command_and_stay_as_they_are() {
    let mut scene = Scene::without_commits().await;
    scene.publish_append().await;
    let (old, mut backup) = (scene.index().registration.id, Backup::of(&scene.world));
    for (_, bytes) in &mut backup.0 {
        *bytes = String::from_utf8_lossy(bytes).replace("/_lakepin/", "/elsewhere/").into();
    }
    backup.restore(&scene.world);
    let mut scene = Scene::indexed(scene.world).await;
    let head = scene.publish_append().await;
    assert_eq!(scene.ask(AtLeast(head)), Ok(head));
    let Index { table, registration, .. } = scene.index();
    let file = RegistryFile::beside(&table, &registration.location);
    let stored = table.storage_for(file.location()).get(file.location()).await.unwrap();
    let stored: Registry = serde_json::from_slice(&stored).unwrap();
    assert!(registration.id != old && stored.get(old).unwrap().binding.has_name(&name()));
}

/// B721.
#[tokio::test(start_paused = true)]
async fn a_release_outlasts_a_backup_without_the_name_and_then_one_with_it() {
    let mut scene = Scene::without_commits().await;
    let head = scene.publish_append().await;
    let older = Backup::of(&scene.world);
    scene.keep_plain("paper", head).await;
    let newer = Backup::of(&scene.world);
    release(&scene.planner.catalog, &scene.load().0, "paper").await.unwrap();
    for backup in [older, newer] {
        scene.idle(1).await;
        backup.restore(&scene.world);
    }
    scene.idle(1).await;
    assert_eq!(scene.ask(Ref("paper".into())), Err(UnknownDefinition));
}
