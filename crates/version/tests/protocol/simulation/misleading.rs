//! The same processes, misled: the catalog lags for up to ten minutes or is restored, requests are
//! repeated or land late, and replies are wrong. An operator also removes orphans. Queries may suffer,
//! but no needed file may go, and the index must catch up.
//!
//! `LAKEPIN_MISLED="0 2000"` sets the range of seeds.

use super::*;

const DEFAULT_SEEDS: &str = "0 96";
const BUSY: Duration = Duration::from_secs(1200);

impl Run {
    /// If it `recedes`, a replica goes back to an earlier table, and does not just stop.
    async fn mislead(self, recedes: bool) {
        let (world, mut random) = (&self.world, self.random());
        while Instant::now() < self.quiet_at {
            sleep(Duration::from_secs(random.u64(..200))).await;
            let longest_s = if random.bool() { 40 } else { 600 };
            let length = Duration::from_secs(random.u64(..longest_s));
            if recedes {
                let earlier = world.lake.lock().clone();
                sleep(Duration::from_secs(random.u64(..longest_s))).await;
                if random.bool() {
                    *world.replica.lock() = Some(earlier);
                    sleep(length).await;
                    world.catch_up();
                } else {
                    world.restore_backup(&earlier);
                    self.invariants.lock().after_commit();
                }
                continue;
            }
            if random.bool() {
                world.lag();
                sleep(length).await;
                world.catch_up();
                continue;
            }
            let backup = world.lake.lock().clone();
            sleep(length).await;
            world.restore_backup(&backup);
            self.invariants.lock().after_commit();
        }
    }

    async fn remove_orphans(self) {
        while Instant::now() < self.quiet_at {
            sleep(Duration::from_secs(self.random().u64(..200))).await;
            let removal = |process: Process| async move {
                let catalog = process.catalog();
                let storage = catalog.load(&name()).await?.storage;
                let found = orphans(&catalog, &storage, "s3://lake/robots/_lakepin").await?;
                remove_orphans(&catalog, found, Duration::from_secs(45), false).await
            };
            self.process(removal).await;
        }
    }
}

async fn play(seed: u64, recedes: bool) -> Vec<String> {
    let world = World::new(if seed.is_multiple_of(3) { 2 } else { 30 });
    {
        let mut lake = world.lake.lock();
        lake.epoch_ms = Some(lake.metadata.last_updated_ms());
        lake.manner = match seed % 8 {
            3 => Manner::RefusesTags,
            7 => Manner::ReadOnly,
            _ => Manner::Willing,
        };
    }
    let invariants = Arc::new(Mutex::new(Invariants::new(&world)));
    invariants.lock().judges_only_files = true;
    let run = Run { world, fates: Fates::new(seed), invariants, quiet_at: Instant::now() + BUSY };
    {
        let mut fates = run.fates.lock();
        (fates.rate, fates.mischief) = (fates.random.f64() * 0.003, fates.random.f64() * 0.02);
    }
    tokio::spawn(run.clone().operator(3));
    tokio::spawn(run.clone().restarted_planner());
    tokio::spawn(run.clone().restarted_planner());
    tokio::spawn(run.clone().remove_orphans());
    tokio::join!(run.engines(true), run.clone().mislead(recedes));
    {
        let mut fates = run.fates.lock();
        (fates.rate, fates.mischief) = (0.0, 0.0);
    }
    // After the longest pause. The last restore may have been to a table without an index.
    sleep(Duration::from_secs(700)).await;
    run.clone().operator(3).await;
    run.world.append();
    sleep(Duration::from_secs(400)).await;
    let mut invariants = run.invariants.lock();
    invariants.after_commit();
    let at_rest = invariants.at_rest();
    invariants.violations.drain(..).chain(at_rest.err()).collect()
}

#[test]
fn no_lag_restore_or_wrong_reply_costs_a_needed_file() {
    check_seeds("LAKEPIN_MISLED", DEFAULT_SEEDS, async |seed| play(seed, false).await);
}

#[test]
fn a_replica_that_goes_back_for_minutes_costs_no_needed_file() {
    check_seeds("LAKEPIN_MISLED", DEFAULT_SEEDS, async |seed| play(seed, true).await);
}
