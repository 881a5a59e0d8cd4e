//! Rare events: something unusual is in view for a few frames of otherwise unrelated episodes.

use std::ops::Range;

use super::random::{RandomStream, weighted};

/// The least and the most frames that an event of some kind lasts, with the share of such kinds in
/// percent. An event lasts 6 frames on average.
const LENGTHS: [((u64, u64), u32); 4] = [((1, 1), 45), ((2, 4), 25), ((6, 12), 20), ((20, 40), 10)];
/// One episode in this many holds an event, and so one frame in 1,000.
const EPISODES_PER_EVENT: u64 = 30;
/// A new kind appears after this many events, so each kind stays rare as the table grows.
const EVENTS_PER_KIND: u64 = 12;
const FIRST_KINDS: u64 = 20;
/// The weakest kind moves a frame half as far as the next episode of its scene lies. The strongest
/// moves it twice as far as any other frame lies.
const STRENGTHS: Range<f32> = 0.25..1.5;

/// One appearance of something rare.
#[derive(Clone, Debug)]
pub struct Event {
    /// What appears. All events of a kind move their frames in the same direction.
    pub kind: u64,
    /// The ids of the frames that show it.
    pub frames: Range<u64>,
    /// The length of the step that it adds to a frame of length 1.
    pub strength: f32,
}

impl Event {
    /// The event of the episode that has these frames, if it has one.
    pub(super) fn of(seed: u64, episode: u64, frames: &Range<u64>) -> Option<Self> {
        let mut rng = RandomStream::Event.rng(seed, [episode]);
        if rng.u64(..EPISODES_PER_EVENT) != 0 {
            return None;
        }
        let kind = rng.u64(..FIRST_KINDS.max(episode / (EPISODES_PER_EVENT * EVENTS_PER_KIND)));
        let mut kind_rng = RandomStream::EventKind.rng(seed, [kind]);
        let (shortest, longest) = weighted(&mut kind_rng, &LENGTHS);
        let usual = STRENGTHS.start * (STRENGTHS.end / STRENGTHS.start).powf(kind_rng.f32());
        let length = rng.u64(shortest..=longest);
        let start = rng.u64(frames.start..=frames.end - length);
        Some(Self {
            kind,
            frames: start..start + length,
            strength: usual * (0.8 + 0.4 * rng.f32()),
        })
    }
}
