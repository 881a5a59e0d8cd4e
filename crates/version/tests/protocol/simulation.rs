//! Two planners publish, pin and clean up while engines write, expire and roll back.
//! Half of the seeds have a catalog that refuses, drops or starves our commits or tags.
//!
//! A schedule is a seed, which decides all that happens, and one step at which a process crashes or
//! pauses for certain. The test takes seed after seed, and each step of each.
//!
//! `LAKEPIN_SCHEDULES=10000` sets how many run, and `LAKEPIN_SCHEDULE="3 117 Pause"` replays one.

mod commands;
mod misleading;

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use lakepin_version::*;
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::time::{Instant, sleep};

use crate::faults::{Bug, Fates, Fault, Process};
use crate::invariants::Invariants;
use crate::planner::Planner;
use crate::world::{DROP, Manner, PURGE, World, name, spec};

/// Half of them have a catalog that takes our tags.
const DEFAULT_SCHEDULES: usize = 800;
const BUSY: Duration = Duration::from_secs(600);
/// The longest pause, and then time for the pins and for several rounds of clean-up.
const RECOVERY: Duration = Duration::from_secs(600 + 1000);

#[derive(Debug, Clone, Copy)]
struct Schedule {
    seed: u64,
    forced: Option<(usize, Fault)>,
}

/// When the indexers lose their races, in the seeds that have a crowded catalog.
#[derive(Clone, Copy, PartialEq)]
enum Crowd {
    WithLulls,
    UnbrokenAfter(Duration),
}

#[derive(Debug, PartialEq)]
struct Outcome {
    violations: Vec<String>,
    busy_steps: usize,
    commits: usize,
    trace: Vec<(Duration, &'static str)>,
}

#[derive(Clone)]
struct Run {
    world: World,
    fates: Arc<Mutex<Fates>>,
    invariants: Arc<Mutex<Invariants>>,
    quiet_at: Instant,
}

impl Run {
    fn random(&self) -> Rng {
        self.fates.lock().random.fork()
    }

    /// Runs `work` as a process until it ends or crashes.
    async fn process<T, F: Future<Output = T>>(
        &self,
        work: impl FnOnce(Process) -> F,
    ) -> Option<T> {
        let process = Process::new(&self.world, &self.fates, &self.invariants);
        let crashed = process.crashed.clone();
        tokio::select! {
            biased;
            () = crashed.notified() => None,
            done = work(process) => Some(done),
        }
    }

    async fn restarted_planner(self) {
        loop {
            self.process(|process| self.planner(process)).await;
            sleep(Duration::from_secs(self.random().u64(1..60))).await;
        }
    }

    /// Ends when the index is dropped.
    async fn planner(&self, mut process: Process) {
        process.is_indexer = true;
        let mut timing = Timing::default();
        if process.has(Bug::ShortHold) {
            timing.hold /= 2;
        }
        if let Ok(planner) = Planner::open(process.catalog(), timing).await {
            self.plan(planner).await;
        }
    }

    async fn plan(&self, mut planner: Planner) {
        planner.trusts_old_versions = !self.invariants.lock().judges_only_files;
        let (publisher, mut collector) =
            (planner.publisher.clone(), Collector::new(planner.publisher.clone()));
        let mut random = self.random();
        // Errors are what the faults are for. The invariants judge the outcome.
        let publishing = async {
            loop {
                let merge = Instant::now() < self.quiet_at && random.u8(..8) == 0;
                match planner.step(merge).await {
                    Ok(true) => {}
                    Err(Error::NotIndexed(_)) => return,
                    _ => sleep(Duration::from_secs(random.u64(1..40))).await,
                }
            }
        };
        let tending = async {
            loop {
                let _ = publisher.tend().await;
                sleep(Duration::from_secs(3)).await;
            }
        };
        let collecting = async {
            loop {
                let _ = collector.collect(&Default::default()).await;
                sleep(Duration::from_secs(20)).await;
            }
        };
        tokio::select! {
            biased;
            () = publishing => {}
            _ = futures::future::join(tending, collecting) => {}
        }
    }

    /// If it `has_users`, commands come in between.
    async fn engines(&self, has_users: bool) {
        let (world, mut random) = (&self.world, self.random());
        while Instant::now() < self.quiet_at {
            // Some come on the heels of the last, as expiry does after a compaction.
            let longest_ms = if random.u8(..4) == 0 { 1_000 } else { 40_000 };
            sleep(Duration::from_millis(random.u64(..longest_ms))).await;
            match random.u8(..43) {
                0..11 => drop(world.append()),
                11..18 => drop(world.rewrite()),
                18..20 | 38..40 if !has_users => {}
                18..20 => drop(tokio::spawn(self.clone().keeper(random.u32(..)))),
                20..29 => world.expire(),
                29..33 => {
                    let lake = world.lake.lock();
                    let mut retained = lake.main();
                    retained.retain(|&id| lake.metadata.snapshot_by_id(id).is_some());
                    drop(lake);
                    random.choice(retained).into_iter().for_each(|id| world.move_main(id));
                }
                33..35 => world.add_column(),
                35..37 => {
                    world.remove_refs(|name| name.starts_with("lakepin"));
                    self.invariants.lock().forgive_pins();
                }
                37 => world.remove_refs(|name| name == "main"),
                40.. => {
                    let head = world.lake.lock().metadata.current_snapshot_id();
                    head.into_iter().for_each(|id| world.tag(&format!("engine-{id}"), id));
                }
                _ => drop(tokio::spawn(self.clone().operator(random.u8(..4)))),
            }
            self.invariants.lock().after_commit();
        }
        world.append();
        self.invariants.lock().after_commit();
    }

    /// Fails our commits for up to two minutes at a time, while the engines' land.
    async fn outages(self) {
        let mut random = self.random();
        while Instant::now() < self.quiet_at {
            let length = Duration::from_secs(random.u64(..120));
            self.world.lake.lock().failing_until = Instant::now() + length;
            sleep(length + Duration::from_secs(random.u64(30..200))).await;
        }
    }

    async fn crowd(self, crowd: Crowd) {
        let Crowd::UnbrokenAfter(calm) = crowd else { return self.lulls().await };
        self.world.lake.lock().manner = Manner::Willing;
        sleep(calm).await;
        self.world.lake.lock().manner = Manner::Crowded;
    }

    /// Lets the indexers win their races now and then, on a table where they lose for minutes.
    async fn lulls(self) {
        let mut random = self.random();
        while Instant::now() < self.quiet_at {
            for (manner, longest_s) in [(Manner::Crowded, 240), (Manner::Willing, 40)] {
                self.world.lake.lock().manner = manner;
                sleep(Duration::from_secs(random.u64(1..longest_s))).await;
            }
        }
    }

    /// Keeps a retained snapshot under a name.
    async fn keeper(self, choice: u32) {
        let mut retained = self.world.lake.lock().main();
        retained.truncate(3);
        let (tag, id) = (&format!("set-{choice}"), Rng::with_seed(choice.into()).choice(retained));
        let keeping = |process: Process| async move {
            let catalog = process.catalog();
            keep(&catalog, &catalog.load(&name()).await?, tag, id).await
        };
        self.process(keeping).await;
    }

    /// Alters the index, or drops it and makes it again, and tries until that has worked.
    async fn operator(self, choice: u8) {
        let filters = [["id"], ["notes"], ["\"a.b\""], ["id"]][usize::from(choice)];
        if choice == 0 {
            self.process(
                |process| async move { drop_index(&process.catalog(), &name(), PURGE).await },
            )
            .await;
        }
        let declare = |process: Process| async move {
            match create(&process.catalog(), &name(), &spec(&filters), true).await {
                Err(Error::AlreadyIndexed(_)) => {
                    // Another operator has altered it, after a `create` that failed before its commit.
                    if Index::load(&process.catalog(), &name()).await?.withheld()
                        == Some(Withheld::Unstamped)
                    {
                        let on = CommitChoice { commits: true, ..CommitChoice::default() };
                        choose_commits(&process.catalog(), &name(), on).await?;
                    }
                    let edit = |_, _: &_| Ok(spec(&filters));
                    alter(&process.catalog(), &name(), edit).await.map(|(_, after)| after)
                }
                created => created,
            }
        };
        while !matches!(self.process(declare).await, Some(Ok(_))) {}
    }
}

async fn play(schedule: Schedule, bug: Option<Bug>, crowd: Crowd) -> Outcome {
    let started = Instant::now();
    let world = World::new(6);
    // Whether two commits fall into one millisecond of the real clock must not decide anything.
    let epoch_ms = world.lake.lock().metadata.last_updated_ms();
    world.lake.lock().epoch_ms = Some(epoch_ms);
    world.lake.lock().manner = match schedule.seed % 8 {
        1 => Manner::Crowded,
        3 => Manner::RefusesTags,
        5 => Manner::DropsTags,
        7 => Manner::ReadOnly,
        _ => Manner::Willing,
    };
    let invariants = Arc::new(Mutex::new(Invariants::new(&world)));
    let run = Run { world, fates: Fates::new(schedule.seed), invariants, quiet_at: started + BUSY };
    {
        let mut fates = run.fates.lock();
        (fates.rate, fates.bug) = (fates.random.f64() * 0.01, bug);
        fates.forced.extend(schedule.forced);
    }
    tokio::spawn(run.clone().operator(3));
    tokio::spawn(run.clone().restarted_planner());
    tokio::spawn(run.clone().restarted_planner());
    if schedule.seed % 8 == 1 {
        tokio::spawn(run.clone().crowd(crowd));
    }
    if schedule.seed % 8 == 2 {
        tokio::spawn(run.clone().outages());
    }
    run.engines(true).await;
    let busy_steps = run.fates.lock().steps;
    run.fates.lock().rate = 0.0;
    if crowd != Crowd::WithLulls {
        sleep(RECOVERY).await;
    }
    if schedule.seed % 8 == 1 {
        run.world.lake.lock().manner = Manner::Willing;
    }
    sleep(RECOVERY).await;
    let mut invariants = run.invariants.lock();
    let at_rest = invariants.at_rest();
    invariants.violations.extend(at_rest.err());
    Outcome {
        violations: std::mem::take(&mut invariants.violations),
        busy_steps,
        commits: run.world.lake.lock().commits,
        trace: run.fates.lock().trace.iter().map(|&(at, what)| (at - started, what)).collect(),
    }
}

fn run(schedule: Schedule, bug: Option<Bug>) -> Outcome {
    on_virtual_clock(play(schedule, bug, Crowd::WithLulls))
}

fn on_virtual_clock<T>(play: impl Future<Output = T>) -> T {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().start_paused(true).build().unwrap().block_on(play)
}

/// Plays the range of seeds that `variable` names, and fails if any has a violation.
fn check_seeds(variable: &str, default: &str, play: impl AsyncFn(u64) -> Vec<String> + Sync) {
    let seeds = std::env::var(variable).unwrap_or(default.into());
    let (first, end) = seeds.split_once(' ').unwrap();
    let seeds: std::ops::Range<u64> = first.parse().unwrap()..end.parse().unwrap();
    let failure = |seed| {
        on_virtual_clock(play(seed)).first().map(|violation| format!("seed {seed}: {violation}"))
    };
    let failures: Vec<_> = seeds.into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{} failed:\n{}", failures.len(), failures.join("\n"));
}

/// Half are seeds alone. The others have a crash or a pause at each step of the first seeds, or at
/// steps spread over the first seed if there are too few for all.
fn schedules(count: usize) -> Vec<Schedule> {
    let at_every_step = |seed| {
        let steps = run(Schedule { seed, forced: None }, None).busy_steps;
        let faults = move |step| [Fault::Crash, Fault::Pause].map(|fault| Some((step, fault)));
        let chosen = (0..steps).step_by((4 * steps).div_ceil(count));
        chosen.flat_map(faults).map(move |forced| Schedule { seed, forced })
    };
    let forced = (0..).flat_map(at_every_step).take(count / 2);
    forced.chain((0..).map(|seed| Schedule { seed, forced: None })).take(count).collect()
}

fn chosen_schedules() -> Vec<Schedule> {
    let Ok(replayed) = std::env::var("LAKEPIN_SCHEDULE") else {
        let count = std::env::var("LAKEPIN_SCHEDULES").map(|count| count.parse().unwrap());
        return schedules(count.unwrap_or(DEFAULT_SCHEDULES));
    };
    let words: Vec<_> = replayed.split(' ').collect();
    let fault = if words.get(2) == Some(&"Crash") { Fault::Crash } else { Fault::Pause };
    let forced = words.get(1).map(|step| (step.parse().unwrap(), fault));
    vec![Schedule { seed: words[0].parse().unwrap(), forced }]
}

#[test]
fn every_schedule_keeps_the_invariants() {
    let play = |schedule| {
        let Outcome { violations, busy_steps, commits, .. } = run(schedule, None);
        (
            violations.first().map(|violation| format!("{schedule:?}: {violation}")),
            busy_steps,
            commits,
        )
    };
    let outcomes: Vec<_> = chosen_schedules().into_par_iter().map(play).collect();
    let steps: usize = outcomes.iter().map(|outcome| outcome.1).sum();
    let commits: usize = outcomes.iter().map(|outcome| outcome.2).sum();
    println!("{} schedules, {steps} steps under faults, {commits} commits", outcomes.len());
    let failures: Vec<_> = outcomes.into_iter().filter_map(|outcome| outcome.0).collect();
    assert!(failures.is_empty(), "{} failed:\n{}", failures.len(), failures.join("\n"));
}

/// B2. Lulls could hide a planner that gives up on its tags only after some minutes.
#[test]
fn indexers_that_lose_every_race_for_half_an_hour_keep_the_invariants() {
    check_seeds("LAKEPIN_CROWDED", "0 48", async |seed| {
        let crowd = Crowd::UnbrokenAfter(Duration::from_secs(seed % 3 * 150));
        play(Schedule { seed: 8 * seed + 1, forced: None }, None, crowd).await.violations
    });
}

#[test]
fn schedules_that_once_failed_keep_the_invariants() {
    for (seed, forced) in
        [(228, None), (518, None), (1468, None), (1984, None), (1, Some((694, Fault::Pause)))]
    {
        assert_eq!(run(Schedule { seed, forced }, None).violations, [""; 0], "seed {seed}");
    }
}

#[test]
fn a_schedule_replays_step_for_step() {
    for seed in 0..8 {
        let schedule = Schedule { seed, forced: Some((50, Fault::Pause)) };
        assert_eq!(run(schedule, None), run(schedule, None));
    }
}

#[test]
fn planted_bugs_are_caught() {
    let expected = [
        (Bug::NoCondition, "a commit overwrote another"),
        (Bug::NoGuard, "a late commit landed"),
        (Bug::NoExistenceCheck, "a version was published with a missing object"),
        (Bug::NoPins, "no tag keeps a snapshot that queries read"),
        (Bug::ShortHold, "an object was deleted under running queries"),
    ];
    for (bug, violation) in expected {
        let shows = |&seed: &u32| {
            run(Schedule { seed: seed.into(), forced: None }, Some(bug))
                .violations
                .iter()
                .any(|v| v == violation)
        };
        let seed = (0..2000)
            .into_par_iter()
            .by_exponential_blocks()
            .find_first(shows)
            .unwrap_or_else(|| panic!("{bug:?} went unnoticed"));
        println!("{bug:?} is caught by seed {seed}");
    }
}
