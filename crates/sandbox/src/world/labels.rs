//! What is recorded about an episode and its frames.

use std::ops::Range;

use fastrand::Rng;

use super::events::Event;
use super::random::{RandomStream, weighted, zipf};
use super::words::{self, COLOURS, OBJECTS, PLACES, VERBS};

/// The number of sites. A site's scenes look alike.
pub const SITES: u64 = 20;
/// The number of robots. Each works at one site.
pub const ROBOTS: u64 = 500;
/// Each model with its share of the episodes, in percent.
const MODELS: [(&str, u32); 9] = [
    ("v1", 2),
    ("v2", 3),
    ("v3", 4),
    ("v4", 6),
    ("v5", 9),
    ("v6", 14),
    ("v7", 30),
    ("v8", 22),
    ("v9", 10),
];
/// Each outcome with its share of the episodes, in percent.
const OUTCOMES: [(Option<&str>, u32); 5] = [
    (Some("success"), 50),
    (Some("failure"), 30),
    (Some("retry"), 14),
    (Some("aborted"), 1),
    (None, 5),
];

/// 2026-01-01T00:00:00.
const FIRST_FRAME_MICROS: i64 = 1_767_225_600_000_000;
const FRAME_MICROS: i64 = 33_333;

/// When a frame was captured.
pub fn captured_at_micros(frame_id: u64) -> i64 {
    FIRST_FRAME_MICROS + frame_id as i64 * FRAME_MICROS
}

/// A model, as often as it occurs in the table.
pub fn draw_model(rng: &mut Rng) -> &'static str {
    weighted(rng, &MODELS)
}

/// The value of the `site` column.
pub fn site_name(site: u64) -> String {
    format!("lab-{site:02}")
}

/// One clip of a robot at work.
pub struct Episode {
    seed: u64,
    /// The value of `episode_id`.
    pub number: u64,
    /// The ids of its frames.
    pub frames: Range<u64>,
    /// The place that the camera sees.
    pub scene: u64,
    /// The lab that the scene is in.
    pub site: u64,
    /// The value of `robot_id`.
    pub robot: u64,
    /// The policy that drove the robot.
    pub model: &'static str,
    /// How it ended, if that is known.
    pub outcome: Option<&'static str>,
    /// The thing that is handled, the same throughout a scene.
    pub object: &'static str,
    /// The rare event in it, if there is one.
    pub event: Option<Event>,
    /// The object's colour, as an index into the list of colours.
    pub(super) colour: usize,
    /// The frames in which the object slips.
    pub(super) slip: Range<u64>,
    reviewed_share: f32,
    instruction: String,
}

impl Episode {
    /// An episode in one of the first `scenes` scenes.
    pub(super) fn new(
        seed: u64,
        number: u64,
        frames: Range<u64>,
        scenes: u64,
        event: Option<Event>,
    ) -> Self {
        let mut rng = RandomStream::Episode.rng(seed, [number]);
        let scene = rng.u64(..scenes);
        let mut scene_rng = RandomStream::Scene.rng(seed, [scene]);
        let (site, colour) = (scene % SITES, scene_rng.usize(..COLOURS.len()));
        let object = OBJECTS[zipf(&mut scene_rng, 0..OBJECTS.len())];
        let outcome = weighted(&mut rng, &OUTCOMES);
        let slips = rng.f32() < if outcome == Some("success") { 0.02 } else { 0.16 };
        let slip_start = rng.u64(frames.start..frames.end - 30);
        let (verb, place) = (VERBS[rng.usize(..VERBS.len())], PLACES[rng.usize(..PLACES.len())]);
        let mut instruction = format!("{verb} the {} {object} {place}:", COLOURS[colour].0);
        for _ in 0..rng.usize(2..=5) {
            instruction.extend([" ", words::draw(&mut rng)]);
        }
        Self {
            seed,
            number,
            scene,
            site,
            robot: site + SITES * rng.u64(..ROBOTS / SITES),
            model: draw_model(&mut rng),
            outcome,
            object,
            event,
            colour,
            slip: slip_start..slip_start + if slips { rng.u64(20..100) } else { 0 },
            reviewed_share: if rng.f32() < 0.2 { 1.0 } else { 0.125 },
            instruction,
            frames,
        }
    }

    /// The object's colour, as the notes name it.
    pub fn colour_name(&self) -> &'static str {
        COLOURS[self.colour].0
    }

    /// Whether a frame is reviewed. Relabelling gives a frame a new `revision`.
    pub fn is_reviewed(&self, frame_id: u64, revision: u64) -> bool {
        RandomStream::Frame.rng(self.seed, [frame_id, revision]).f32() < self.reviewed_share
    }

    /// The episode's instruction and topic, then words that differ from frame to frame.
    pub fn notes(&self, frame_id: u64, revision: u64, out: &mut String) {
        out.clone_from(&self.instruction);
        if self.slip.contains(&frame_id) {
            out.extend([", ", self.object, " slipped"]);
        }
        out.push(',');
        self.drawn_words(frame_id, revision).for_each(|word| out.extend([" ", word]));
    }

    fn drawn_words(&self, frame_id: u64, revision: u64) -> impl Iterator<Item = &'static str> {
        let mut rng = RandomStream::Notes.rng(self.seed, [frame_id, revision]);
        (0..rng.usize(1..=7)).map(move |_| words::draw(&mut rng))
    }

    /// The words that the notes of all its frames hold.
    pub fn shared_words(&self) -> impl Iterator<Item = &str> {
        self.instruction.split([' ', ':']).filter(|word| !word.is_empty())
    }

    /// The other words of a frame's notes.
    pub fn frame_words(&self, frame_id: u64, revision: u64) -> impl Iterator<Item = &'static str> {
        let slipped = self.slip.contains(&frame_id).then_some("slipped");
        slipped.into_iter().chain(self.drawn_words(frame_id, revision))
    }
}
