//! Which calls of light queries a node takes while its cores are full.
//!
//! A gate hears only of its own queries, and of the mean of their calls. Among many coordinators each has too
//! few to hold any back, and a few full nodes hardly move that mean. The node that is called sees all of its
//! load. So it refuses a call that would wait too long, before that costs anything. The coordinator then asks
//! another node with a copy, or refuses the query.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use foldhash::HashMap;

use super::priority::ClientId;
use crate::fading::Fading;

/// The gates of up to so many nodes hold back an overload by themselves, and lose no work by that.
pub(super) const FEW_NODES: usize = 12;
/// A call may always wait for this long, or for one part in so many of its time if that is more.
const SHORT_WAIT: Duration = Duration::from_millis(100);
const PARTS_OF_PATIENCE: u32 = 50;
/// It may wait this much longer after a calm time, so a burst is only late. Waits use that up by their excess
/// and by how long they last. It comes back once the node has refused nothing for as long.
const GRACE: Duration = Duration::from_secs(1);
/// So few calls for each core are not the cause of a wait, and refusing them would not shorten it.
const HARMLESS_CALLS: usize = 8;
/// A client's work counts for about this long.
const USE_LASTS: Duration = Duration::from_secs(2);

/// What a node knows of a call as it comes.
#[derive(Clone, Copy)]
pub struct Offer {
    /// Whose query it belongs to.
    pub client: ClientId,
    /// How long ago that query came to its coordinator.
    pub query_age: Duration,
    /// How long the caller will wait.
    pub patience: Duration,
}

/// One node's door for calls.
pub struct Intake {
    is_among_many: bool,
    harmless_calls: usize,
    /// When it took the last of so many.
    taken_at: VecDeque<Instant>,
    grace: Duration,
    refused_at: Option<Instant>,
    /// When the last call came, and how long it would have waited.
    offered: (Instant, Duration),
    /// The CPU seconds of each client's recent calls, and the most of those.
    uses: HashMap<ClientId, Fading>,
    most_use: Fading,
    swept_at: Instant,
}

impl Intake {
    /// That of a calm node with so many cores.
    pub fn new(cores: usize, now: Instant) -> Self {
        Self {
            is_among_many: false,
            harmless_calls: HARMLESS_CALLS * cores,
            taken_at: VecDeque::new(),
            grace: GRACE,
            refused_at: None,
            offered: (now, Duration::ZERO),
            uses: HashMap::default(),
            most_use: Fading::zero(now),
            swept_at: now,
        }
    }

    /// Takes in how many `nodes` share the cluster's queries.
    pub fn note_nodes(&mut self, nodes: usize) {
        self.is_among_many = nodes > FEW_NODES;
    }

    /// Whether to take a call, behind work that will keep the cores for the time of this `backlog`.
    ///
    /// An older query may wait for longer, since more work would be lost with it. So may that of a client who
    /// uses less of the node, by as much. The new queries of the greediest client thus go first.
    pub fn takes(&mut self, offer: Offer, backlog: Duration, now: Instant) -> bool {
        self.note_backlog(backlog, now);
        let least = SHORT_WAIT.max(offer.patience / PARTS_OF_PATIENCE);
        let longest = least + self.grace + offer.query_age.min(least);
        let is_too_long = self.is_among_many
            && backlog > longest
            && backlog.div_duration_f64(longest) * self.greed_of(offer.client, now) > 1.0;
        if self.taken_at.len() == self.harmless_calls {
            if is_too_long && now.duration_since(self.taken_at[0]) < backlog {
                self.refused_at = Some(now);
                return false;
            }
            self.taken_at.pop_front();
        }
        self.taken_at.push_back(now);
        true
    }

    /// Takes in that a call of a `client` has `worked` for so long.
    pub fn note_work(&mut self, client: ClientId, worked: Duration, now: Instant) {
        let own = self.uses.entry(client).or_insert(Fading::zero(now));
        *own = Fading { value: own.at(now, USE_LASTS) + worked.as_secs_f64(), since: now };
        if own.value > self.most_use.at(now, USE_LASTS) {
            self.most_use = *own;
        }
        if now.duration_since(self.swept_at) > USE_LASTS {
            self.swept_at = now;
            self.uses.retain(|_, it| now.duration_since(it.since) < 5 * USE_LASTS);
        }
    }

    fn note_backlog(&mut self, backlog: Duration, now: Instant) {
        let (then, earlier) = std::mem::replace(&mut self.offered, (now, backlog));
        let passed = now.duration_since(then);
        let excess = earlier.saturating_sub(SHORT_WAIT);
        let full = passed.min(excess);
        let used = full.mul_f64(excess.div_duration_f64(GRACE / 2));
        let calm_for = self.refused_at.map_or(passed, |at| now.duration_since(at + GRACE));
        self.grace = GRACE.min(self.grace.saturating_sub(used) + calm_for.min(passed - full));
    }

    /// A client's recent work, as a share of the greatest.
    fn greed_of(&self, client: ClientId, now: Instant) -> f64 {
        let own = self.uses.get(&client).map_or(0.0, |it| it.at(now, USE_LASTS));
        own / self.most_use.at(now, USE_LASTS).max(f64::MIN_POSITIVE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// How many calls of each client one core refuses from the fifth second on, and the longest wait then.
    /// Calls take a millisecond, come at these `rates` a millisecond, and also wait for some other `lag`.
    fn run(rates: &[f64], lag: Duration) -> (Vec<usize>, Duration) {
        let (start, mut random) = (Instant::now(), fastrand::Rng::with_seed(1));
        let (mut intake, mut free_at) = (Intake::new(1, start), start);
        let (mut refused, mut longest) = (vec![0; rates.len()], Duration::ZERO);
        intake.note_nodes(100);
        for tick in 0..100_000 {
            let (now, counts) = (start + tick * MS / 10, tick > 50_000);
            for client in (0..rates.len()).filter(|it| random.f64() < rates[*it] / 10.0) {
                let (id, wait) = (ClientId(client as u64), free_at.duration_since(now));
                let offer = Offer { client: id, query_age: Duration::ZERO, patience: 5000 * MS };
                if intake.takes(offer, wait + lag, now) {
                    free_at = free_at.max(now) + MS;
                    intake.note_work(id, MS, now);
                    longest = longest.max(wait * u32::from(counts));
                } else {
                    refused[client] += usize::from(counts);
                }
            }
        }
        (refused, longest)
    }

    /// H373.
    #[test]
    fn an_overload_keeps_the_core_full_and_the_waits_short() {
        for clients in [1, 200] {
            let (refused, longest) = run(&vec![2.0 / clients as f64; clients], Duration::ZERO);
            let refused: usize = refused.iter().sum();
            assert!((4700..5300).contains(&refused), "{clients}: {refused}");
            assert!(longest < 400 * MS, "{clients}: {longest:?}");
        }
    }

    #[test]
    fn a_modest_client_is_not_refused_beside_a_greedy_one() {
        let (refused, _) = run(&[0.2, 4.0], Duration::ZERO);
        assert!(refused[0] == 0 && refused[1] > 0, "{refused:?}");
    }

    #[test]
    fn neither_bursts_nor_few_calls_on_a_starved_node_are_refused() {
        assert_eq!(run(&[0.98], Duration::ZERO).0, [0]);
        assert_eq!(run(&[0.005], 200 * MS).0, [0]);
    }
}
