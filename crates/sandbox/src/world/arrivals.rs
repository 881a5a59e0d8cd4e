//! The order in which a fleet sends the frames.
//!
//! Episodes start in their order and at a steady pace, so that a given number of them are under way
//! on average. Each then sends one frame for every so many that the whole fleet sends.

use std::num::NonZeroU64;
use std::ops::Range;

use super::{EPISODE_FRAMES, START_JITTER_FRAMES, World};

const LONGEST_EPISODE_FRAMES: u64 = EPISODE_FRAMES + 2 * START_JITTER_FRAMES;

impl World {
    /// The ids of the frames that arrive at some `places`, when so many `streams` send at once.
    /// With one stream, a frame's place is its id.
    pub fn arrivals(&self, streams: NonZeroU64, places: Range<u64>) -> Vec<u64> {
        let streams = streams.get();
        // No frame's time is below its id, or further above it than this.
        let delay = LONGEST_EPISODE_FRAMES * (streams - 1);
        let times = places.start..places.end + delay;
        let first = self.episode_number(times.start.saturating_sub(delay));
        let (mut earlier, mut timed) = (self.first_frame(first), Vec::new());
        for episode in first..=self.episode_number(times.end) {
            let Range { start, end } = self.frames_of(episode);
            let sent_before =
                |time: u64| time.saturating_sub(start).div_ceil(streams).min(end - start);
            let sent = sent_before(times.start)..sent_before(times.end);
            earlier += sent.start;
            timed.extend(sent.map(|frame| (start + frame * streams, start + frame)));
        }
        let (skipped, wanted) = ((places.start - earlier) as usize, places.count());
        if skipped + wanted < timed.len() {
            timed.select_nth_unstable(skipped + wanted);
            timed.truncate(skipped + wanted);
        }
        timed.sort_unstable();
        timed[skipped..].iter().map(|(_, id)| *id).collect()
    }

    /// The lowest id that is not among the first `rows` arrivals.
    pub fn first_unsent(&self, streams: NonZeroU64, rows: u64) -> u64 {
        // The episodes under way are never this many, and each sends its next frame in one round.
        let round = self.arrivals(streams, rows..rows + 4 * streams.get());
        round.into_iter().min().expect("frames never end")
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;
    use crate::world::VectorModel;

    #[test]
    fn any_places_are_those_of_one_order_in_which_every_frame_comes_once() {
        let (world, mut rng) =
            (World::new(1, 4, VectorModel::Gaussian), fastrand::Rng::with_seed(1));
        assert!(world.arrivals(NonZeroU64::MIN, 5..900).into_iter().eq(5..900));
        for streams in [2, 7, 100].map(|streams| NonZeroU64::new(streams).unwrap()) {
            let all = world.arrivals(streams, 0..80_000);
            assert!(all.iter().all_unique());
            for _ in 0..20 {
                let start = rng.usize(..70_000);
                let some = start..start + rng.usize(..3000);
                let places = some.start as u64..some.end as u64;
                assert_eq!(world.arrivals(streams, places), all[some]);
                let sent = all[..start].iter().copied().sorted();
                let dense = sent.zip(0..).take_while(|(id, place)| id == place).count();
                assert_eq!(world.first_unsent(streams, start as u64), dense as u64);
            }
        }
    }

    #[test]
    fn so_many_episodes_take_turns_and_each_keeps_its_order() {
        let world = World::new(1, 4, VectorModel::Gaussian);
        let ids = world.arrivals(NonZeroU64::new(500).unwrap(), 200_000..205_000);
        let by_episode = ids.into_iter().into_group_map_by(|id| world.episode_number(*id));
        assert!((490..560).contains(&by_episode.len()), "{}", by_episode.len());
        let is_in_turn = |ids: &Vec<u64>| ids.len() <= 11 && ids.is_sorted_by(|a, b| a + 1 == *b);
        assert!(by_episode.values().all(is_in_turn));
    }
}
