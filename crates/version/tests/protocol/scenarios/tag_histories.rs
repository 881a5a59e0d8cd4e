//! One name on one snapshot through random histories, against a model that knows each tag's definition.

use lakepin_blocks::ObjectId;
use rayon::prelude::*;

use super::*;
use crate::world::Lake;

const LOGGED_FILES: usize = 12;
const ADDRESSES: [&str; 3] = ["", "", "other"];

/// What is true of the tag `paper` in one history.
#[derive(Debug, Clone)]
struct Truth {
    definition: ObjectId,
    is_kept: bool,
}

struct History {
    world: World,
    truth: Option<Truth>,
    /// The definition that `keep` confirmed last. No restore takes that back.
    confirmed: Option<ObjectId>,
    /// Whether the name is still owed, unless a command at an unbound address may pass for a clone's.
    is_owed: Option<bool>,
}

impl History {
    fn note_command(&mut self, address: &str, is_keep: bool) {
        self.is_owed = self.is_owed.filter(|_| address.is_empty()).and(Some(is_keep));
    }

    fn answer(&self, address: &str) -> std::result::Result<ObjectId, Resolution> {
        Scene::at(&self.world, address).entry(Ref("paper".into())).map(|it| it.definition)
    }

    /// Says whether the tag was served.
    fn check(
        &self,
        address: &str,
        may_wait: bool,
        is_altered: bool,
    ) -> std::result::Result<bool, String> {
        let Some(truth) = &self.truth else { return Ok(false) };
        match self.answer(address) {
            Ok(definition) if definition == truth.definition => Ok(true),
            Err(NotIndexedYet(_)) if may_wait => Ok(false),
            Err(Resolution::UnknownDefinition) if is_altered && !truth.is_kept => Ok(false),
            answer => Err(format!("{answer:?} at {address:?} for {truth:?}")),
        }
    }

    async fn plan(&mut self, address: &str) {
        let mut scene = Scene::claiming(&self.world, address).await;
        scene.idle(2).await;
        while scene.planner.step(false).await.unwrap() {}
        scene.idle(2).await;
    }
}

struct Run {
    random: fastrand::Rng,
    head: i64,
    /// The real table and a clone.
    histories: [History; 2],
    backups: Vec<(Lake, Option<Truth>)>,
    alters: usize,
    /// Whether they bear the catalog's time. Others come a millisecond after the commit before.
    dates_our_commits: bool,
}

impl Run {
    async fn step(&mut self) -> String {
        let at = usize::from(self.random.u8(..4) == 0);
        let address = if at == 1 { "clone" } else { self.random.choice(ADDRESSES).unwrap() };
        let (event, history) = (self.random.u8(..16), &mut self.histories[at]);
        let (world, scene) = (history.world.clone(), Scene::at(&history.world, address));
        let (catalog, table) = (&scene.planner.catalog, scene.load().0);
        let new = Truth { definition: scene.definition().id, is_kept: false };
        world.set_clock();
        let is_engines = matches!((event, &history.truth), (0..4, None) | (0 | 1 | 8 | 9, _));
        if !is_engines && !self.dates_our_commits {
            let mut lake = world.lake.lock();
            lake.epoch_ms = Some(lake.metadata.last_updated_ms() - lake.commits as i64);
        }
        match (event, history.truth.is_some(), at) {
            (0..4, false, _) => {
                world.tag("paper", self.head);
                history.truth = Some(new);
            }
            (0..2, true, _) => {
                world.remove_refs(|name| name == "paper");
                history.truth = None;
            }
            (2, true, _) if release(catalog, &table, "paper").await.is_ok() => {
                history.truth = None;
                history.note_command(address, false);
            }
            (4, ..) => self.keep(at, address, new).await,
            (5..8, ..) => history.plan(address).await,
            (8, ..) => (0..=LOGGED_FILES).for_each(|_| world.remove_refs(|_| false)),
            (9, ..) => world.reset_properties(),
            (10 | 11, _, 0) => self.alter().await,
            (12 | 13, _, 0) => {
                self.backups.push((world.lake.lock().clone(), history.truth.clone()))
            }
            (14, _, 0) if !self.backups.is_empty() => {
                let (lake, truth) = self.random.choice(&self.backups).unwrap();
                world.restore_backup(lake);
                history.truth.clone_from(truth);
            }
            (15, ..) => world.delete_unlogged_metadata(),
            _ => {}
        }
        format!("{event}@{address}")
    }

    /// A tag that is served or lost goes on as it was, and any other gets today's definition.
    async fn keep(&mut self, at: usize, address: &str, new: Truth) {
        // A clone seems to have lost what its original has kept since.
        let confirmed = self.histories[at].confirmed.or(self.histories[0].confirmed);
        let history = &mut self.histories[at];
        let scene = Scene::at(&history.world, address);
        let index = Index::load(&scene.planner.catalog, &scene.load().0.name).await.unwrap();
        let is_lost = history.truth.is_none()
            && history.is_owed.unwrap_or_else(|| !index.lost_tags().is_empty());
        let definition = match history.answer(address) {
            Err(NotIndexedYet(_)) => return,
            Err(_) if is_lost => confirmed.unwrap(),
            answer => answer.unwrap_or(new.definition),
        };
        if keep(&scene.planner.catalog, &scene.load().0, "paper", Some(self.head)).await.is_ok() {
            history.truth = Some(Truth { definition, is_kept: true });
            history.confirmed = Some(definition);
            history.note_command(address, true);
        }
    }

    async fn alter(&mut self) {
        let real = &mut self.histories[0];
        self.alters += 1;
        Scene::new(&real.world).change_metric([Metric::Cosine, Metric::L2][self.alters % 2]).await;
        real.plan("").await;
    }
}

/// How many answers were checked.
async fn run(seed: u64) -> usize {
    let (mut random, world) = (fastrand::Rng::with_seed(seed), World::new(LOGGED_FILES));
    world.set_clock();
    world.lake.lock().manner = [Manner::Willing, Manner::ReadOnly][usize::from(seed % 3 == 2)];
    let head = Scene::indexed(world.clone()).await.publish_append().await;
    let history = |world, is_owed| History { world, truth: None, confirmed: None, is_owed };
    let clone = history(world.with_cloned_catalog(), None);
    let (histories, cloned_at) = ([history(world, Some(false)), clone], random.usize(..20));
    let mut run = Run {
        random,
        head,
        histories,
        backups: Vec::new(),
        alters: 0,
        dates_our_commits: seed.is_multiple_of(3),
    };
    let (mut told, mut served) = (Vec::new(), 0);
    for step in 0..60 {
        let [real, clone] = &mut run.histories;
        if step == cloned_at {
            // Twice, so that its files have other names than the first clone's.
            clone.world = real.world.with_cloned_catalog().with_cloned_catalog();
            clone.truth.clone_from(&real.truth);
            clone.confirmed = real.confirmed.or(clone.confirmed);
        }
        // Both catalogs go by one clock.
        run.histories.iter().for_each(|history| history.world.set_clock());
        told.push(run.step().await);
        for (at, address) in [(0, ""), (0, "other"), (0, "node"), (1, "clone")] {
            let verdict = run.histories[at].check(address, true, run.alters > 0);
            served +=
                usize::from(verdict.unwrap_or_else(|it| panic!("seed {seed}: {it}: {told:?}")));
        }
    }
    run.histories[0].plan("").await;
    let verdict = run.histories[0].check("node", false, run.alters > 0);
    served
        + usize::from(verdict.unwrap_or_else(|it| panic!("seed {seed} ends with {it}: {told:?}")))
}

#[test]
fn a_tag_has_the_definition_that_its_snapshot_had_when_it_was_set() {
    let seeds = std::env::var("TAG_SEEDS").map_or(100, |it| it.parse().unwrap());
    let run = |seed| {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().start_paused(true).build().unwrap().block_on(run(seed))
    };
    let served: usize = (0..seeds).into_par_iter().map(run).sum();
    assert!(served as u64 > 40 * seeds, "only {served} answers were checked");
}
