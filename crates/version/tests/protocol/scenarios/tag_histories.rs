//! One name on one snapshot through random histories, against a model that knows every answer and refusal.

use lakepin_blocks::ObjectId;
use rayon::prelude::*;

use super::*;
use crate::world::Lake;

const LOGGED_FILES: usize = 12;
const ADDRESSES: [&str; 4] = ["", "", "", "other"];

/// The tag `paper` in one catalog.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Tag {
    Absent,
    Plain,
    Sealed(ObjectId),
}

struct Run {
    random: fastrand::Rng,
    head: i64,
    /// The real table and a clone.
    histories: [(World, Tag); 2],
    backups: Vec<(Lake, Tag)>,
    /// The definition that the snapshot has.
    present: ObjectId,
    /// That which `keep` has confirmed last. Only a release ends it.
    noted: Option<ObjectId>,
    alters: usize,
    has_commits: bool,
    /// Whether they bear the catalog's time. Others come a millisecond after the commit before.
    dates_our_commits: bool,
}

async fn plan(world: &World, address: &str) {
    let mut scene = Scene::claiming(world, address).await;
    scene.idle(2).await;
    while scene.planner.step(false).await.unwrap() {}
    scene.idle(2).await;
}

impl Run {
    /// Returns what it did, and whether a command ended as the model says.
    async fn step(&mut self) -> (String, bool) {
        let at = usize::from(self.random.u8(..4) == 0);
        let address = if at == 1 { "clone" } else { self.random.choice(ADDRESSES).unwrap() };
        let (event, (world, tag)) = (self.random.u8(..18), self.histories[at].clone());
        let scene = Scene::at(&world, address);
        let (catalog, table) = (&scene.planner.catalog, scene.load().0);
        world.set_clock();
        if !matches!(event, 0..3 | 8 | 9) && !self.dates_our_commits {
            let mut lake = world.lake.lock();
            lake.epoch_ms = Some(lake.metadata.last_updated_ms() - lake.commits as i64);
        }
        let mut is_right = true;
        match (event, at) {
            (0, _) => {
                world.remove_refs(|name| name == "paper");
                self.histories[at].1 = Tag::Absent;
            }
            (1 | 2, _) => {
                world.tag("paper", self.head);
                self.histories[at].1 = Tag::Plain;
            }
            (3, _) => {
                let is_done = release_with(catalog, &table, "paper", true).await.is_ok();
                is_right = is_done == (address.is_empty() && self.release(tag));
            }
            (4 | 16 | 17, _) => {
                let is_done =
                    keep_with(catalog, &table, "paper", Some(self.head), true).await.is_ok();
                is_right = is_done == (address.is_empty() && self.keep(tag));
            }
            (5..8, _) => plan(&world, address).await,
            (8, _) => (0..=LOGGED_FILES).for_each(|_| world.remove_refs(|_| false)),
            (9, _) => world.reset_properties(),
            (10 | 11, 0) => {
                self.alters += 1;
                let metric = [Metric::Cosine, Metric::L2][self.alters % 2];
                let spec =
                    IndexSpec { vectors: vec![("embedding".into(), metric)], ..spec(&["id"]) };
                // A table that was restored looks like a clone.
                let (own, name) = (Process::flawless(&world).catalog(), name());
                let altered = alter_with(&own, &name, |_, _| Ok(spec.clone()), true).await;
                self.present = altered.unwrap().1.id;
                plan(&world, "").await;
            }
            (12 | 13, 0) => self.backups.push((world.lake.lock().clone(), tag)),
            (14, 0) if !self.backups.is_empty() => {
                let (lake, tag) = self.random.choice(&self.backups).unwrap();
                world.restore_backup(lake);
                self.histories[0].1 = *tag;
            }
            (15, _) => world.delete_unlogged_metadata(),
            _ => {}
        }
        (format!("{event}@{address}"), is_right)
    }

    fn definition_of(&self, tag: Tag) -> Option<ObjectId> {
        if let Tag::Sealed(definition) = tag { Some(definition) } else { self.noted }
    }

    /// What a `keep` at the bound address does. Says whether it succeeds.
    fn keep(&mut self, tag: Tag) -> bool {
        if tag == Tag::Absent && !self.has_commits {
            return false;
        }
        let definition = self.definition_of(tag).unwrap_or(self.present);
        self.noted = Some(definition);
        if self.has_commits {
            self.histories[0].1 = Tag::Sealed(definition);
        }
        true
    }

    /// Likewise.
    fn release(&mut self, tag: Tag) -> bool {
        if self.has_commits {
            self.histories[0].1 = Tag::Absent;
        }
        self.noted.take().is_some() || (self.has_commits && tag != Tag::Absent)
    }

    /// Says whether the tag was served.
    fn check(&self, at: usize, address: &str, may_wait: bool) -> std::result::Result<bool, String> {
        let (world, tag) = &self.histories[at];
        let expected = match tag {
            Tag::Absent if self.noted.is_some() => Err(Resolution::LostTag),
            Tag::Absent => Err(Unknown),
            _ => self.definition_of(*tag).ok_or(UnknownDefinition),
        };
        match Scene::at(world, address).entry(Ref("paper".into())).map(|it| it.definition) {
            answer if answer == expected => Ok(answer.is_ok()),
            Err(NotIndexedYet(_)) if may_wait && expected.is_ok() => Ok(false),
            answer => Err(format!("{answer:?} at {address:?} for {tag:?}, and not {expected:?}")),
        }
    }
}

/// How many answers were checked.
async fn run(seed: u64) -> usize {
    let (mut random, world) = (fastrand::Rng::with_seed(seed), World::new(LOGGED_FILES));
    let (is_read_only, has_consent) = (seed % 4 == 2, seed % 4 != 3);
    world.set_clock();
    world.lake.lock().manner = if is_read_only { Manner::ReadOnly } else { Manner::Willing };
    let catalog = Process::flawless(&world).catalog();
    let present = create(&catalog, &name(), &spec(&["id"]), has_consent).await.unwrap().id;
    let (head, cloned_at) = (Scene::new(&world).publish_append().await, random.usize(..20));
    let mut run = Run {
        random,
        head,
        histories: [(world.clone(), Tag::Absent), (world.with_cloned_catalog(), Tag::Absent)],
        backups: Vec::new(),
        present,
        noted: None,
        alters: 0,
        has_commits: has_consent && !is_read_only,
        dates_our_commits: seed.is_multiple_of(3),
    };
    let (mut told, mut served) = (Vec::new(), 0);
    for step in 0..60 {
        if step == cloned_at {
            // Twice, so that its files have other names than the first clone's.
            let clone = world.with_cloned_catalog().with_cloned_catalog();
            run.histories[1] = (clone, run.histories[0].1);
        }
        // Both catalogs go by one clock.
        run.histories.iter().for_each(|(world, _)| world.set_clock());
        let (event, is_right) = run.step().await;
        told.push(event);
        assert!(is_right, "seed {seed}: the last command ended otherwise: {told:?}");
        for (at, address) in [(0, ""), (0, "other"), (0, "node"), (1, "clone")] {
            let verdict = run.check(at, address, true);
            served +=
                usize::from(verdict.unwrap_or_else(|it| panic!("seed {seed}: {it}: {told:?}")));
        }
    }
    plan(&world, "").await;
    let verdict = run.check(0, "node", false);
    served
        + usize::from(verdict.unwrap_or_else(|it| panic!("seed {seed} ends with {it}: {told:?}")))
}

#[test]
fn a_tag_has_the_definition_of_its_seal_or_else_that_of_its_note() {
    let seeds = std::env::var("TAG_SEEDS").map_or(100, |it| it.parse().unwrap());
    let run = |seed| {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().start_paused(true).build().unwrap().block_on(run(seed))
    };
    let served: usize = (0..seeds).into_par_iter().map(run).sum();
    assert!(served as u64 > 40 * seeds, "only {served} answers were checked");
}
