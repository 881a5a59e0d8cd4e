//! Scores a shard's entries, and keeps those that both layers put within a limit.

use lakepin_nearest::{CandidateCell, ListedCell, floor_margin};
use lakepin_segment::prefetch_line;
use lakepin_segment::vector::CellId;

use crate::codes::{Layer, Second};
use crate::lanes::probe::{CodeProbe, ones};
use crate::lanes::{Lanes, each, with_lanes};
use crate::meter::{WorkKind, WorkMeter};
use crate::outliers::Outliers;
use crate::picks::{LOT, Picks, ScoredPicks, Survivors, first_lanes};
use crate::stripe::Member;

/// So many bits of a bitmap can be read at once, from any place on.
const PIECE_BITS: u32 = 56;
/// So many groups are looked up together, so that their waits for the memory overlap.
const GROUPS_AT_ONCE: usize = 64;

/// A centroid may lie so many deviations of its codes' error nearer than they say.
const CODE_DEVIATIONS: f32 = 3.0;

pub struct Sieve {
    /// The lean that is hoped for.
    pub cosine: f32,
    /// See [`crate::space::Space::doubt`].
    doubt: f32,
    /// The deviation of the error of both layers' product with a direction, for each unit of an entry's factor.
    error: f32,
    /// No entry with a greater key is kept.
    pub limit: f32,
    /// The least that it has been.
    pub least_limit: f32,
    /// An entry is named wherever it ranks, if its floor is within this.
    pub reach: f32,
    /// No floor grants a cell more lean than this.
    pub lean: f32,
    pub scanned: usize,
    pub found: Vec<CandidateCell>,
    /// The entries whose floors were within reach, whatever their keys.
    /// Tight cells rank behind wide ones, of which more is hoped.
    pub reaching: Vec<ListedCell>,
    /// The entries that wait for their first layers to be scored.
    pub picks: Picks,
    /// Those that wait for their second.
    survivors: Survivors,
    pieces: Vec<EntryBits>,
}

/// Some entries of one group: a bit for each from `start` on.
#[derive(Clone, Copy, Default)]
struct EntryBits {
    start: u32,
    parent: f32,
    word: u64,
}

/// Some of a shard's groups.
#[derive(Clone, Copy)]
pub struct ChosenGroups<'a> {
    /// By the shard's numbers for them.
    pub starts: &'a [u32],
    pub scores: &'a [f32],
    /// The stripe's number for the shard's first.
    pub first: u32,
}

/// A group's first entry, the end of its entries, and its score.
type GroupSpan = (u32, u32, f32);

impl ChosenGroups<'_> {
    #[inline(always)]
    fn prefetch(self, groups: &[u32]) {
        for group in groups {
            prefetch_line(self.starts.as_ptr().wrapping_add((group - self.first) as usize));
            prefetch_line(self.scores.as_ptr().wrapping_add((group - self.first) as usize));
        }
    }

    /// The spans of those of `groups` that have entries, and how many they are. Their `words` are asked
    /// of the memory.
    #[inline(always)]
    fn spans(self, groups: &[u32], words: Option<&[u64]>) -> ([GroupSpan; GROUPS_AT_ONCE], usize) {
        let (mut spans, mut count) = ([(0, 0, 0.0); GROUPS_AT_ONCE], 0);
        for group in groups.iter().map(|group| (group - self.first) as usize) {
            let (start, end) = (self.starts[group], self.starts[group + 1]);
            if let Some(words) = words {
                prefetch_line(words.as_ptr().wrapping_add(start as usize / 64));
                prefetch_line(words.as_ptr().wrapping_add(end as usize / 64));
            }
            spans[count] = (start, end, self.scores[group]);
            count += usize::from(start < end);
        }
        (spans, count)
    }
}

/// The pieces of `spans` that have a bit set in `words`, with those bits. They are kept in `room`.
///
/// How many pieces a span has, and which have a bit, is too random to branch on.
#[inline(always)]
fn matching_pieces<'a>(
    spans: &[GroupSpan],
    words: &[u64],
    room: &'a mut Vec<EntryBits>,
) -> &'a [EntryBits] {
    let all = spans.iter().map(|span| (span.1 - span.0).div_ceil(PIECE_BITS) as usize).sum();
    room.resize(room.len().max(all), EntryBits::default());
    let (bitmap, mut count, mut span, mut done) = (bytemuck::cast_slice(words), 0, 0, 0);
    for _ in 0..all {
        let (first, end, parent) = spans[span];
        let (start, left) = (first + done, end - first - done);
        let bits = word_at(bitmap, start as usize / 8) >> (start % 8);
        let word = bits & !(u64::MAX << left.min(PIECE_BITS));
        room[count] = EntryBits { start, parent, word };
        count += usize::from(word != 0);
        span += usize::from(left <= PIECE_BITS);
        done = std::hint::select_unpredictable(left <= PIECE_BITS, 0, done + PIECE_BITS);
    }
    &room[..count]
}

/// Bits beyond the end of the `bitmap` are zero.
#[inline(always)]
fn word_at(bitmap: &[u8], byte: usize) -> u64 {
    #[cold]
    fn last(bytes: &[u8]) -> u64 {
        bytes.iter().rfold(0, |word, byte| word << 8 | u64::from(*byte))
    }
    match bitmap.get(byte..byte + 8) {
        Some(bytes) => bytemuck::pod_read_unaligned(bytes),
        None => last(bitmap.get(byte..).unwrap_or_default()),
    }
}

impl Sieve {
    pub fn new(cosine: f32, doubt: f32, error: f32) -> Self {
        let (found, reaching, pieces) = (Vec::with_capacity(2 * LOT), Vec::new(), Vec::new());
        let [limit, reach] = [f32::MAX; 2];
        let (picks, survivors) = (Picks::with_room_for_a_lot(), Survivors::with_room_for_a_lot());
        Self {
            cosine,
            doubt,
            error,
            limit,
            least_limit: limit,
            reach,
            lean: 0.0,
            scanned: 0,
            found,
            reaching,
            picks,
            survivors,
            pieces,
        }
    }

    /// Picks the entries of the `chosen` groups, or those of them whose bits are set in `words`, until
    /// it has a lot. Returns the groups that are left.
    pub fn pick<'a>(
        &mut self,
        probe: &CodeProbe,
        groups: ChosenGroups,
        mut chosen: &'a [u32],
        words: Option<&[u64]>,
    ) -> &'a [u32] {
        let Self { picks, pieces, .. } = self;
        with_lanes!(probe, |lanes| {
            while !chosen.is_empty() && picks.len() < LOT {
                let some = chosen.split_off(..GROUPS_AT_ONCE.min(chosen.len())).unwrap_or_default();
                let (spans, count) = groups.spans(some, words);
                groups.prefetch(&chosen[..GROUPS_AT_ONCE.min(chosen.len())]);
                let Some(words) = words else {
                    for &(start, end, parent) in &spans[..count] {
                        picks.extend(start..end, parent);
                    }
                    continue;
                };
                for piece in matching_pieces(&spans[..count], words, pieces) {
                    picks.extend_among(lanes, piece.start, piece.word, piece.parent);
                }
            }
        });
        chosen
    }

    /// Scores the first layers of the picks, which are `codes`.
    pub fn first_layers(&mut self, probe: &CodeProbe, codes: Layer, meter: &mut dyn WorkMeter) {
        let Self { picks, survivors, cosine, .. } = self;
        let (terms, cosine) = (probe.terms, *cosine);
        meter.lap(WorkKind::Picking, &|| (0, 0));
        meter.lap(WorkKind::First, &|| picks.lines(codes.rows));
        let doubt = self.doubt;
        let [bound, cut] = [self.limit, self.reach + self.lean].map(|key| terms.hope_at(key));
        self.scanned += picks.len();
        with_lanes!(probe, |lanes| picks.score(
            lanes,
            terms,
            codes,
            #[inline(always)]
            |scored: ScoredPicks| {
                let ScoredPicks { parents, factors, mut scores, .. } = scored;
                if doubt > 0.0 {
                    scores = each(|it| scores[it] - doubt * factors[it] * parents[it].abs().sqrt());
                }
                let hopes = each(|it| terms.hope(scores[it], scored.radii[it], cosine));
                let plains = each(|it| terms.hope(scores[it], scored.radii[it], 0.0));
                let mask = lanes.at_most(hopes, bound) | lanes.at_most(plains, cut);
                let mask = mask & first_lanes(scored.count);
                if mask != 0 {
                    survivors.add(lanes, &scored, mask);
                }
            },
        ));
        meter.lap(WorkKind::First, &|| (0, 0));
    }

    /// The same for picks that are numbers of `outliers`.
    pub fn outliers_first_layers(
        &mut self,
        probe: &CodeProbe,
        outliers: &Outliers,
        meter: &mut dyn WorkMeter,
    ) {
        let earlier = self.survivors.picks.len();
        self.first_layers(probe, outliers.codes(), meter);
        for code in &mut self.survivors.picks.codes[earlier..] {
            *code = outliers.places[*code as usize].0;
        }
    }

    /// How many entries wait for their second layers.
    pub fn waiting(&self) -> usize {
        self.survivors.picks.len()
    }

    /// Scores those by both layers.
    pub fn second_layers(&mut self, probe: &CodeProbe, member: &Member, meter: &mut dyn WorkMeter) {
        let Self { survivors, found, reaching, cosine, error, limit, reach, lean, .. } = self;
        let (layers, terms, all) = (member.shard.layers(), probe.terms, survivors.picks.len());
        with_lanes!(probe, |lanes| survivors.score(
            lanes,
            terms,
            layers[1],
            #[inline(always)]
            |ScoredPicks { parents, scores, radii, factors, count, .. }, ends| {
                let keys = each(|it| terms.key(terms.hope(scores[it], radii[it], *cosine)));
                let plains = each(|it| terms.key(terms.hope(scores[it], radii[it], 0.0)));
                let errors = each(|it| {
                    let margin = CODE_DEVIATIONS * *error * factors[it] * terms.arm(parents[it]);
                    plains[it] - terms.key(terms.hope(scores[it], radii[it], 0.0) - margin)
                });
                let floors =
                    each(|it| plains[it] - floor_margin(plains[it] - keys[it], errors[it], *lean));
                let (kept, reach) = (lanes.at_most(keys, *limit), lanes.at_most(floors, *reach));
                for it in ones(((kept | reach) & first_lanes(count)).into()) {
                    let second = Second::of_lane(ends, it);
                    let Some(segment) = member.indexes[second.segment as usize] else { continue };
                    let cell = CellId { segment, cell: second.cell() };
                    let (key, plain) = (keys[it], plains[it]);
                    let listed = ListedCell { cell, key, plain, error: errors[it] };
                    if kept >> it & 1 == 1 {
                        found.push(CandidateCell {
                            listed,
                            radius: radii[it],
                            factor: factors[it],
                        });
                    }
                    if reach >> it & 1 == 1 {
                        reaching.push(listed);
                    }
                }
            },
        ));
        meter.lap(WorkKind::Second, &|| (0, all * (layers[1].rows.stride + 48) / 64));
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn the_picks_are_the_matching_entries_of_the_chosen_groups() {
        let (mut rng, probe) = (fastrand::Rng::with_seed(1), CodeProbe::new(&[1.0; 64], None));
        for _ in 0..300 {
            let sizes =
                (0..rng.u32(..300)).map(|_| rng.u32(..300).saturating_sub(100)).collect_vec();
            let starts = (0..=sizes.len()).map(|end| sizes[..end].iter().sum()).collect_vec();
            let scores = sizes.iter().map(|_| rng.f32()).collect_vec();
            let (rounds, length) = (rng.u8(..5), rng.usize(..500));
            let word = |_| (0..rounds).fold(u64::MAX, |word, _| word & rng.u64(..));
            let words = Some((0..length).map(word).collect_vec()).filter(|_| rng.u8(..4) > 0);
            let chosen = (7..7 + sizes.len() as u32).filter(|_| rng.bool()).collect_vec();
            let (groups, mut sieve) = (
                ChosenGroups { starts: &starts, scores: &scores, first: 7 },
                Sieve::new(0.0, 0.0, 0.0),
            );
            let (mut left, mut picked) = (&chosen[..], Vec::new());
            while !left.is_empty() {
                left = sieve.pick(&probe, groups, left, words.as_deref());
                let Picks { codes, parents } = std::mem::take(&mut sieve.picks);
                picked.extend(codes.into_iter().zip_eq(parents));
            }
            let has = |words: &Vec<u64>, it: u32| {
                words.get(it as usize / 64).unwrap_or(&0) >> (it % 64) & 1 == 1
            };
            let of_group = |group: usize| {
                (starts[group]..starts[group + 1]).zip(std::iter::repeat(scores[group]))
            };
            let all = chosen.iter().flat_map(|group| of_group(*group as usize - 7));
            assert_eq!(
                picked,
                all.filter(|it| words.as_ref().is_none_or(|words| has(words, it.0))).collect_vec()
            );
        }
    }
}
