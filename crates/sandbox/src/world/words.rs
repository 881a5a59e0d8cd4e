//! The vocabulary of the notes.

use std::sync::LazyLock;

use fastrand::Rng;

use super::random::zipf;

/// The number of words that notes draw from, by Zipf's law.
pub const VOCABULARY_WORDS: usize = 20_000;

pub(super) const VERBS: [&str; 8] =
    ["Pick up", "Place", "Push", "Rotate", "Stack", "Hand over", "Wipe", "Slide"];
pub(super) const PLACES: [&str; 6] =
    ["on the table", "near the sink", "in the drawer", "on the shelf", "in the bin", "on the tray"];
pub(super) const COLOURS: [(&str, [u8; 3]); 6] = [
    ("red", [220, 60, 50]),
    ("blue", [50, 110, 230]),
    ("green", [60, 180, 90]),
    ("yellow", [240, 210, 60]),
    ("orange", [245, 140, 40]),
    ("purple", [160, 80, 200]),
];
pub(super) const OBJECTS: [&str; 24] = [
    "cup", "block", "bowl", "bottle", "sponge", "towel", "marker", "spoon", "can", "plate", "lid",
    "cable", "box", "apple", "brush", "mug", "fork", "battery", "bolt", "glove", "jar", "kettle",
    "wrench", "funnel",
];

/// The most frequent words, in order. The rest are made of syllables.
const COMMON_WORDS: &str = "gripper arm grasp moving steady close open wrist camera contact lift \
    approach left right slow fast clear partly hidden aligned tilted force high low drift pause \
    release edge centre shadow glare blur finger joint limit reach retreat hover touch firm loose \
    rim handle corner wobble stable offset depth noisy bright dark cluttered wet shiny heavy light \
    soft rigid stuck bumped dropped missed regrasp collision timeout overshoot jitter torque spike \
    calibrated operator teleop autonomous recovered nudged rolled spilled crushed pinched twisted";

static VOCABULARY: LazyLock<Vec<String>> = LazyLock::new(|| {
    const CONSONANTS: &[u8] = b"bdfgklmnprstvz";
    const VOWELS: &[u8] = b"aeiou";
    const SYLLABLES: usize = CONSONANTS.len() * VOWELS.len();
    let invent = |number: usize| {
        // A multiplier without a common factor spreads the words over the alphabet.
        let code = number * 104_729 % SYLLABLES.pow(3);
        let syllables = (0..3).map(|place| code / SYLLABLES.pow(place) % SYLLABLES);
        let letters =
            syllables.flat_map(|s| [CONSONANTS[s / VOWELS.len()], VOWELS[s % VOWELS.len()]]);
        letters.map(char::from).collect()
    };
    let common = COMMON_WORDS.split(' ').map(String::from);
    common.chain((1..).map(invent)).take(VOCABULARY_WORDS).collect()
});

/// The word of a rank, from 0 for the most frequent.
pub fn word(rank: usize) -> &'static str {
    &VOCABULARY[rank]
}

/// A random word.
pub(super) fn draw(rng: &mut Rng) -> &'static str {
    word(zipf(rng, 0..VOCABULARY_WORDS))
}
