//! Scores a shard's entries, and keeps those that both layers put within a limit.

use lakepin_segment::vector::CellId;

use crate::codes::SECOND_WEIGHT;
use crate::lanes::{Lanes, Read, append, each, with_lanes};
use crate::meter::{Meter, Stage};
use crate::picks::{Picks, Scored, first_lanes, prefetch_line};
use crate::probe::{Probe, ones};
use crate::stripe::Member;

/// A group's place in a shard is asked of the memory so many groups before its bits are, and those so
/// many before they are read.
const GROUPS_AHEAD: usize = 16;

/// An entry that may be listed.
#[derive(Clone, Copy)]
pub struct Entry {
    pub key: f32,
    /// The key of a row that does not lean at all.
    pub plain: f32,
    pub radius: f32,
    pub cell: CellId,
    /// The step that found it.
    pub step: u32,
}

pub struct Sieve {
    /// The lean that is hoped for.
    pub cosine: f32,
    /// No entry with a greater key is kept.
    pub limit: f32,
    pub step: u32,
    pub scanned: usize,
    pub found: Vec<Entry>,
    /// The entries that wait for their first layers to be scored.
    pub picks: Picks,
    /// Those that wait for their second, and their first layers' sums and radii.
    survivors: Picks,
    sums: Vec<f32>,
    radii: Vec<f32>,
}

/// Some of a shard's groups.
#[derive(Clone, Copy)]
pub struct Groups<'a> {
    /// By the shard's numbers for them.
    pub starts: &'a [u32],
    pub scores: &'a [f32],
    /// The stripe's number for the shard's first.
    pub first: u32,
}

impl Sieve {
    pub fn new(cosine: f32) -> Self {
        let (found, picks, survivors, sums, radii) = Default::default();
        Self { cosine, limit: f32::MAX, step: 0, scanned: 0, found, picks, survivors, sums, radii }
    }

    /// Picks the entries of the `chosen` groups, or those of them whose bits are set in `words`, until
    /// it has `enough`. Returns the groups that are left.
    pub fn pick<'a>(
        &mut self,
        probe: &Probe,
        (groups, chosen): (Groups, &'a [u32]),
        words: Option<&[u64]>,
        enough: usize,
    ) -> &'a [u32] {
        let Groups { starts, scores, first } = groups;
        let (mut picks, bitmap) =
            (std::mem::take(&mut self.picks), words.map(bytemuck::cast_slice));
        let done = with_lanes!(probe, |lanes| {
            let mut done = 0;
            while done < chosen.len() && picks.len() < enough {
                let at =
                    |ahead: usize| (chosen[(done + ahead).min(chosen.len() - 1)] - first) as usize;
                prefetch_line(&starts[at(2 * GROUPS_AHEAD)]);
                let (entries, score) = (starts[at(0)]..starts[at(0) + 1], scores[at(0)]);
                match bitmap {
                    None => picks.extend(entries, score),
                    Some::<&[u8]>(bitmap) => {
                        prefetch_line(
                            bitmap.as_ptr().wrapping_add(starts[at(GROUPS_AHEAD)] as usize / 8),
                        );
                        picks.extend_among(lanes, bitmap, entries, score);
                    }
                }
                done += 1;
            }
            done
        });
        self.picks = picks;
        &chosen[done..]
    }

    /// Scores the first layers of the picks, which are entries of `member`.
    pub fn first_layers(&mut self, probe: &Probe, member: &Member, meter: &mut dyn Meter) {
        let Self { picks, survivors, sums, radii, cosine, .. } = self;
        let (codes, terms, cosine) = (member.shard.layers()[0], probe.terms, *cosine);
        meter.lap(Stage::Picking, &|| (0, 0));
        meter.lap(Stage::First, &|| picks.lines(codes));
        let bound = terms.hope_at(self.limit);
        self.scanned += picks.len();
        with_lanes!(probe, |lanes| picks.score(
            lanes,
            terms,
            codes,
            #[inline(always)]
            |scored: Scored| {
                let hopes = each(|it| terms.hope(scored.scores[it], scored.radii[it], cosine));
                let mask = lanes.at_most(hopes, bound) & first_lanes(scored.count);
                let count = mask.count_ones() as usize;
                survivors.append(
                    lanes.kept(scored.codes, mask),
                    lanes.kept(scored.parents, mask),
                    count,
                );
                append(sums, lanes.kept(scored.sums, mask), count);
                append(radii, lanes.kept(scored.radii, mask), count);
            },
        ));
        meter.lap(Stage::First, &|| (0, 0));
    }

    /// How many entries wait for their second layers.
    pub fn waiting(&self) -> usize {
        self.survivors.len()
    }

    /// Scores those by both layers.
    pub fn second_layers(&mut self, probe: &Probe, member: &Member, meter: &mut dyn Meter) {
        let Self { survivors, sums, radii, found, .. } = self;
        let (codes, terms, all) = (member.shard.layers()[1], probe.terms, survivors.len());
        let (cosine, limit, step) = (self.cosine, self.limit, self.step);
        [&mut *sums, &mut *radii].into_iter().for_each(|it| it.extend(each(|_| 0.0)));
        with_lanes!(probe, |lanes| survivors.read(
            lanes,
            codes,
            #[inline(always)]
            |first, _, parents, Read { sums: own, ends: [factors, biases, segments, cells] }| {
                let (sums, radii) = (&sums[first..][..own.len()], &radii[first..][..own.len()]);
                let scores = each(|it| {
                    let [bias, factor] = [biases[it], factors[it]].map(f32::from_bits);
                    terms.score(parents[it], bias, factor, sums[it] + SECOND_WEIGHT * own[it])
                });
                let keys = each(|it| terms.key(terms.hope(scores[it], radii[it], cosine)));
                let plains = each(|it| terms.key(terms.hope(scores[it], radii[it], 0.0)));
                for it in ones((lanes.at_most(keys, limit) & first_lanes(all - first)).into()) {
                    let Some(segment) = member.indexes[segments[it] as usize] else { continue };
                    let cell = CellId { segment, cell: cells[it] };
                    found.push(Entry {
                        key: keys[it],
                        plain: plains[it],
                        radius: radii[it],
                        cell,
                        step,
                    });
                }
            },
        ));
        sums.clear();
        radii.clear();
        meter.lap(Stage::Second, &|| (0, all * (codes.stride + 48) / 64));
    }
}
