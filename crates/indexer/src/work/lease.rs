//! Chooses one planner for a table. The last indexer to write the lease holds it.
//!
//! Indexers at another catalog address may follow a clone. So those whose address has the better
//! [rank](lakepin_version::Registration::rank_of) take the lease whenever another holds it.

use std::cmp::Ordering;
use std::time::Duration;

use lakepin_blocks::ObjectId;
use lakepin_version::Progress;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::pace::Heartbeats;
use super::worker::IDLE_PAUSE;
use crate::Result;
use crate::site::Site;
use crate::work_folder::{FolderContents, WorkFile};

/// How often the planner of an idle table renews the lease.
const IDLE_BEAT_INTERVAL: Duration = Duration::from_secs(20);
/// How long an idle table may go without a planner. Only pins and clean-up wait for one.
const IDLE_BEAT_TIMEOUT: Duration = Duration::from_secs(45);
/// How often the planner looks whether the lease is due.
const TICK: Duration = Duration::from_millis(100);
/// Once a planner has been silent for this long and the table has a planner again, the others go
/// by the slow pace for a while. Otherwise planners that stall would oust each other without end.
const LONG_PAUSE: Duration = Duration::from_millis(700);
const WARY_FOR: Duration = Duration::from_secs(30);
/// A planner that lives removes a request for this snapshot's version.
const NO_SNAPSHOT: i64 = -1;

#[derive(Serialize, Deserialize)]
struct LeaseRecord {
    holder: ObjectId,
    /// That of the holder's catalog.
    address: String,
    /// Makes each write differ from the last.
    beat: ObjectId,
}

/// Judges, from one listing after another, whether the planner is dead.
struct Vigil {
    /// The pace of a planner that has not faltered.
    pace: Heartbeats,
    /// Since when something has waited for a planner.
    needed_since: Option<Instant>,
    /// For how long, at the last listing, a planner at work had been silent.
    pause: Duration,
    /// When a long pause last ended, because that planner or another spoke.
    faltered_at: Option<Instant>,
}

impl Vigil {
    fn new(pace: Heartbeats, faltered_at: Option<Instant>) -> Self {
        Self { pace, needed_since: None, pause: Duration::ZERO, faltered_at }
    }

    /// Takes in a listing of time `now`, whose newest sign of life was first seen at `heard_at`.
    fn is_dead(&mut self, now: Instant, heard_at: Instant, is_needed: bool) -> bool {
        self.needed_since = is_needed.then(|| self.needed_since.unwrap_or(now));
        let was_at_work = self.needed_since.is_some_and(|since| since <= heard_at);
        let pause = if was_at_work { now - heard_at } else { Duration::ZERO };
        if std::mem::replace(&mut self.pause, pause) > LONG_PAUSE && heard_at >= now {
            self.faltered_at = Some(now);
        }
        let is_wary = self.faltered_at.is_some_and(|at| now - at < WARY_FOR);
        let pace = if is_wary { Heartbeats::SLOW } else { self.pace };
        now - heard_at > IDLE_BEAT_TIMEOUT
            || self.needed_since.is_some_and(|since| now - since.max(heard_at) > pace.timeout)
    }
}

/// One indexer's view of a table's lease.
pub struct Lease<'a>(pub &'a Site);

impl Lease<'_> {
    /// Returns once this indexer has written the lease, because it was free or its holder is
    /// silent. One that `was_ousted` while it lived is slow to take another for dead.
    pub async fn acquire(&self, was_ousted: bool) -> Result<()> {
        let mut listings = self.0.listing.subscribe();
        let mut vigil = Vigil::new(
            Heartbeats::quickest_in(self.0.folder.location()),
            was_ousted.then(Instant::now),
        );
        let mut knocked_at = None;
        loop {
            listings.changed().await.ok();
            let Some(listing) = listings.borrow_and_update().clone() else { continue };
            let is_dead = listing.planner.map(|lease| {
                let heard_at = lease.since.max(listing.pulse.unwrap_or(lease).since);
                vigil.is_dead(listing.at, heard_at, self.0.needs_planner())
            });
            knocked_at.take_if(|_| is_dead != Some(true));
            if !self.0.is_fit_to_plan() {
                continue;
            }
            let (folder, record) = (&self.0.folder, self.record());
            let Some(is_dead) = is_dead else {
                if folder.create(WorkFile::Planner, &record).await? {
                    return Ok(());
                }
                continue;
            };
            let is_ours = match self.rank_against_holder().await? {
                Ordering::Less => true,
                Ordering::Equal => is_dead,
                Ordering::Greater => is_dead && self.knock(&listing, &mut knocked_at).await?,
            };
            if is_ours {
                return folder.put(WorkFile::Planner, &record).await;
            }
        }
    }

    /// How our address ranks beside the holder's. It makes no request while no other has planned.
    async fn rank_against_holder(&self) -> Result<Ordering> {
        if !self.0.has_rivals() {
            return Ok(Ordering::Equal);
        }
        let latest = self.0.index();
        let (index, ours) = (&latest.registration, latest.address());
        let held = self.0.folder.get::<LeaseRecord>(WorkFile::Planner).await?;
        let is_bound = |address| index.binding.has_address(address);
        // Bound addresses lead to one catalog, so their indexers stand in for each other.
        let rival = held.as_ref().filter(|held| !(is_bound(ours) && is_bound(&held.address)));
        Ok(rival.map_or(Ordering::Equal, |it| index.rank_of(ours).cmp(&index.rank_of(&it.address))))
    }

    /// A planner is silent while its own table needs nothing, whatever ours does. So this leaves it a
    /// request, and says whether that has lain there for longer than an idle planner takes to look.
    async fn knock(
        &self,
        listing: &FolderContents,
        knocked_at: &mut Option<Instant>,
    ) -> Result<bool> {
        if let Some(at) = knocked_at.filter(|_| listing.wanted.contains(&NO_SNAPSHOT)) {
            return Ok(listing.at - at > IDLE_PAUSE + Heartbeats::SLOW.timeout);
        }
        self.0.folder.put(WorkFile::Wanted(NO_SNAPSHOT), &()).await?;
        *knocked_at = Some(Instant::now());
        Ok(false)
    }

    /// Renews the lease, and returns when another indexer has taken it.
    pub async fn keep(&self, progress: impl Fn() -> Progress + Sync) {
        let is_at_work = || progress() != Progress::default() || self.0.needs_planner();
        let (pace, held_at) =
            (Heartbeats::quickest_in(self.0.folder.location()), Mutex::new(Instant::now()));
        let renew = async {
            // The first look is early, since all who saw the same silence have written the lease.
            sleep(pace.interval).await;
            let (mut reported, mut tried_at) = (None, None::<Instant>);
            loop {
                sleep(TICK).await;
                let now = Some(progress());
                let is_busy = now != reported || is_at_work();
                let interval = if is_busy { Heartbeats::SLOW.interval } else { IDLE_BEAT_INTERVAL };
                if tried_at.is_some_and(|at| at.elapsed() < interval) {
                    continue;
                }
                tried_at = Some(Instant::now());
                match self.renew(now.filter(|_| now != reported)).await {
                    Ok(true) => (reported, *held_at.lock()) = (now, Instant::now()),
                    Ok(false) => return,
                    Err(error) => tracing::warn!(%error, "cannot renew the lease"),
                }
            }
        };
        let is_due = || {
            held_at.lock().elapsed() < Heartbeats::SLOW.timeout
                && self.0.is_fit_to_plan()
                && is_at_work()
        };
        tokio::select! {
            () = renew => {}
            never = pace.beat(&self.0.folder, WorkFile::Pulse, is_due) => match never {},
        }
    }

    /// Lets another indexer take over at once, if this one holds the lease.
    pub async fn release(&self) -> Result<()> {
        if self.holder().await? == Some(self.0.me) {
            self.0.folder.delete(WorkFile::Planner).await?;
        }
        Ok(())
    }

    /// Also reports any `progress`.
    async fn renew(&self, progress: Option<Progress>) -> Result<bool> {
        if self.holder().await?.is_some_and(|id| id != self.0.me) {
            return Ok(false);
        }
        // One that is unfit lets the lease run out, in case another is not.
        if self.0.is_fit_to_plan() {
            self.0.folder.put(WorkFile::Planner, &self.record()).await?;
            if let Some(progress) = progress {
                progress.write(&self.0.store).await?;
            }
        }
        Ok(true)
    }

    async fn holder(&self) -> Result<Option<ObjectId>> {
        Ok(self.0.folder.get::<LeaseRecord>(WorkFile::Planner).await?.map(|record| record.holder))
    }

    fn record(&self) -> LeaseRecord {
        let address = self.0.index().address().to_owned();
        LeaseRecord { holder: self.0.me, address, beat: ObjectId::random() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Lists every 100 ms, with work waiting from `needed_ms` on. Returns when the planner, whose
    /// beats come at the times that `beats`, is first taken for dead.
    fn death_ms(needed_ms: u64, beats: impl Fn(u64) -> bool) -> Option<u64> {
        let (start, mut vigil) = (Instant::now(), Vigil::new(Heartbeats::QUICK, None));
        let mut heard_at = start;
        (0..1000).map(|tick| tick * 100).find(|&ms| {
            let now = start + Duration::from_millis(ms);
            if beats(ms) {
                heard_at = now;
            }
            vigil.is_dead(now, heard_at, ms >= needed_ms)
        })
    }

    #[test]
    fn silence_counts_only_while_work_waits() {
        assert_eq!(death_ms(0, |_| true), None);
        assert_eq!(death_ms(0, |ms| ms <= 5000), Some(6100));
        assert_eq!(death_ms(9000, |ms| ms <= 5000), Some(10_100));
        assert_eq!(death_ms(u64::MAX, |ms| ms <= 5000), Some(50_100));
    }

    #[test]
    fn a_planner_that_has_stalled_gets_longer_for_a_while() {
        let stalls_until = |end| move |ms| ms <= end && !(1100..2000).contains(&ms);
        assert_eq!(death_ms(0, stalls_until(5000)), Some(8100));
        assert_eq!(death_ms(0, stalls_until(40_000)), Some(41_100));
        // It was only slow to notice that there is work.
        assert_eq!(death_ms(1100, stalls_until(5000)), Some(6100));
    }
}
