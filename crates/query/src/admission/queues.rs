//! What the delays of calls say about each node's cores.

use std::time::Duration;

use foldhash::HashMap;
use itertools::Itertools;
use lakepin_cluster::NodeId;
use tokio::time::Instant;

/// A query waits in about six such queues, one after another.
const TOLERATED_DELAY: Duration = Duration::from_millis(25);
/// A node whose queue has stood for this many rounds is congested.
const ROUNDS_TO_CONGEST: u32 = 8;
/// How fast a peer's shortest delay is forgotten, each round.
const DISTANCE_DRIFT: Duration = Duration::from_micros(100);
const CONGESTED_FOR: Duration = Duration::from_secs(2);
const HOT_FOR: Duration = Duration::from_secs(30);

/// The queues of this node and of the peers that it has called.
pub struct Queues {
    me: NodeId,
    by_node: HashMap<NodeId, Queue>,
}

/// The delays that one node has caused lately.
#[derive(Default)]
struct Queue {
    /// The shortest, which is the network's and not a queue's.
    distance: Option<Duration>,
    late_this_round: u32,
    prompt_this_round: u32,
    late_rounds: u32,
    prompt_rounds: u32,
    congested_at: Option<Instant>,
    hot_at: Option<Instant>,
}

impl Queues {
    pub fn new(me: NodeId) -> Self {
        Self { me, by_node: HashMap::default() }
    }

    pub fn note(&mut self, node: NodeId, delay: Duration) {
        self.by_node.entry(node).or_default().note(delay);
    }

    /// Returns for how many rounds now most delays of some node have been long.
    ///
    /// A congested node is hot only if another peer was prompt all the while. Otherwise all are full,
    /// or this one is, and more owners would only crowd the caches. This node is no yardstick, since
    /// its own delays pass through fewer queues.
    pub fn end_round(&mut self) -> u32 {
        let heard = self
            .by_node
            .iter_mut()
            .filter_map(|(node, queue)| queue.end_round().then_some((*node, queue)));
        let mut heard = heard.collect_vec();
        let has_prompt_peer = (heard.iter())
            .any(|(node, queue)| *node != self.me && queue.prompt_rounds >= ROUNDS_TO_CONGEST);
        for (_, queue) in heard.iter_mut().filter(|(_, it)| it.late_rounds >= ROUNDS_TO_CONGEST) {
            queue.congested_at = Some(Instant::now());
            if has_prompt_peer {
                queue.hot_at = queue.congested_at;
            }
        }
        heard.iter().map(|(_, queue)| queue.late_rounds).max().unwrap_or(0)
    }

    pub fn is_congested(&self, node: NodeId) -> bool {
        self.by_node.get(&node).is_some_and(Queue::is_congested)
    }

    pub fn hot_nodes(&self) -> Vec<NodeId> {
        let is_hot = |queue: &Queue| queue.hot_at.is_some_and(|at| at.elapsed() < HOT_FOR);
        self.by_node.iter().filter(|(_, queue)| is_hot(queue)).map(|(node, _)| *node).collect()
    }
}

impl Queue {
    fn note(&mut self, delay: Duration) {
        let distance = self.distance.map_or(delay, |distance| distance.min(delay));
        self.distance = Some(distance);
        if delay - distance > TOLERATED_DELAY {
            self.late_this_round += 1;
        } else {
            self.prompt_this_round += 1;
        }
    }

    /// Returns whether the round had any delay to go by.
    fn end_round(&mut self) -> bool {
        let late = std::mem::take(&mut self.late_this_round);
        let prompt = std::mem::take(&mut self.prompt_this_round);
        if late + prompt == 0 {
            return false;
        }
        self.distance = self.distance.map(|distance| distance + DISTANCE_DRIFT);
        (self.late_rounds, self.prompt_rounds) = match late >= prompt {
            true => (self.late_rounds + 1, 0),
            false => (0, self.prompt_rounds.saturating_add(1)),
        };
        true
    }

    fn is_congested(&self) -> bool {
        self.congested_at.is_some_and(|at| at.elapsed() < CONGESTED_FOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn node(port: u16) -> NodeId {
        NodeId(([127, 0, 0, 1], port).into())
    }

    #[test]
    fn a_queue_stands_but_a_far_peer_or_one_pause_does_not() {
        let late_rounds = |rounds: &[[u64; 3]]| {
            let mut queues = Queues::new(node(0));
            let end = |delays_ms: &[u64; 3]| {
                delays_ms.iter().for_each(|ms| queues.note(node(1), Duration::from_millis(*ms)));
                queues.end_round()
            };
            rounds.iter().map(end).collect::<Vec<_>>()
        };
        assert_eq!(late_rounds(&[[1, 1, 1], [90, 2, 80], [70, 99, 60]]), [0, 1, 2]);
        assert_eq!(late_rounds(&[[1, 1, 1], [900, 900, 900], [1, 50, 1]]), [0, 1, 0]);
        assert_eq!(late_rounds(&[[80, 82, 81], [83, 80, 90]]), [0, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_congested_node_is_hot_only_beside_a_peer_that_stays_prompt() {
        let hot_beside = |other_is_late: fn(u32) -> bool| {
            let mut queues = Queues::new(node(0));
            for round in 0..4 * ROUNDS_TO_CONGEST {
                for (port, is_late) in [(0, false), (1, true), (2, other_is_late(round))] {
                    let delay_ms = if is_late && round > 0 { 90 } else { 1 };
                    queues.note(node(port), Duration::from_millis(delay_ms));
                }
                queues.end_round();
            }
            assert!(queues.is_congested(node(1)));
            queues.hot_nodes()
        };
        assert_eq!(hot_beside(|_| false), [node(1)]);
        assert_eq!(hot_beside(|_| true), []);
        assert_eq!(hot_beside(|round| round % 3 == 0), []);
    }
}
