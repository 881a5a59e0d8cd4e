//! How far down a ranking a search must scan, judged by the rows that it has seen.
//!
//! Each scanned cell shows how far its best row lay from its key. The lower tail of those gaps gives
//! each unscanned cell its chance of a row that beats the cut. That takes in whatever the keys do not
//! know: how many rows match, how they spread, and how good the keys are for this query.
//!
//! Keys are estimates, and a ranking begins with the lucky ones. Where their errors outweigh the differences
//! between the cells, later cells are about as good as earlier ones. So the gaps are measured from a line that
//! is fitted to the scanned cells, and a key counts only for as much as it has shown itself to tell.
//!
//! A ranking also begins with cells of one kind, and most scanned cells are of that. So the curve is not taken at its
//! word. It is credited with no more hits than the scanned cells have shown, and for the unscanned ones it is at least as
//! wide as the sample just behind the scan.
//!
//! The gaps are those of the signs' estimates, which spread further than the rows do. A fit to few cells needs that
//! slack, as does a table whose residuals recur. Otherwise, the more cells it has, the more of the signs' known noise is taken out of it.

use std::cmp::Ordering;

use itertools::Itertools;

use crate::rule::{GROWTH, Rule};

/// Fewer gaps than this tell nothing of their tail.
pub(crate) const FEWEST_GAPS: usize = 24;
/// The signs cause at most this share of the gaps' variance, as they do where rows spread evenly along all axes.
const MOST_NOISE: f64 = 0.36;
/// Shares of the lowest gaps, and how many deviations below the median their mean lies on a bell curve.
const TAILS: [(f64, f64); 3] = [(0.25, 1.271), (0.1, 1.755), (0.02, 2.421)];
/// A tail is judged by at least so many gaps.
const FEWEST_IN_TAIL: usize = 5;
/// Before any cell is scanned, the slope of the line is taken to be 1, with this deviation.
const SLOPE_DEVIATION: f64 = 0.15;
/// A cell surely beats the cut if its signs say so by this many of their deviations.
const SURE_DEVIATIONS: f64 = 4.0;
/// So many scored cells stand for the next ones of a ranking.
const FRONTIER_CELLS: usize = 32;
/// The deviation that those show counts for this much of itself, which leaves out its standard error.
const FRONTIER_TRUST: f64 = 0.8;
/// The chances of a ranking are added up from about so many of its cells.
const SAMPLED_CELLS: usize = 512;

/// The chance that a standard normal value is below `value`, within a hundredth of itself. After
/// Börjesson and Sundberg (IEEE Transactions on Communications, 1979).
pub fn chance_below(value: f32) -> f32 {
    let (far, weight) = (value.abs(), 0.339);
    let density = (-far * far / 2.0).exp() / std::f32::consts::TAU.sqrt();
    let tail = density / ((1.0 - weight) * far + weight * (far * far + 5.51).sqrt());
    if value < 0.0 { tail } else { 1.0 - tail }
}

/// What the scans so far have shown. All scores are keys.
pub(crate) struct Evidence {
    /// The score that a row must beat.
    pub cut: f64,
    /// How far a row would usually lie from its key, if rows spread evenly along all axes.
    pub by_chance: f64,
    /// The usual deviation that the signs add to a cell's best score.
    pub noise: f64,
    /// What the gaps are made of.
    pub causes: Causes,
    /// The keys of the cells whose rows may be among the best.
    pub winners: Vec<f64>,
    /// How many of those cells hold the very best.
    pub hit_cells: usize,
    /// The last key among the cells in which a row could beat the cut by going half of the way from its key to its bound.
    pub last_in_reach: f64,
    /// The key and the best score of each scanned cell that had a row to score.
    pub bests: Vec<(f64, f64)>,
}

/// What sets the best rows of cells apart from their keys.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Causes {
    /// Mere chance, as the directory's marks show.
    Chance,
    /// Chance and things, which those marks show to recur or cannot tell from the rows' drift.
    Things,
    /// No marks tell.
    Unknown,
    /// What the stretches of a closer look leave.
    BeyondStretches,
}

/// What a search should do.
#[derive(Debug, PartialEq)]
pub(crate) enum NextMove {
    Stop,
    /// Scan so many more cells of the ranking.
    Scan(usize),
    /// The ranking is too short.
    RankMore,
}

/// Judges a ranking, given the ascending keys of its `scanned` cells and of the `rest`.
pub(crate) fn judge(
    scanned: &[f64],
    rest: &[f64],
    is_complete: bool,
    evidence: &Evidence,
    rule: &Rule,
) -> NextMove {
    if rest.is_empty() && is_complete {
        return NextMove::Stop;
    }
    let early = early_end(scanned);
    let late = evidence.winners.iter().filter(|key| Some(*key) >= scanned.get(scanned.len() / 2));
    let is_calm = late.count() as f64 <= rule.late_winners + evidence.winners.len() as f64 / 10.0;
    let Some(gaps) = Gaps::fit(evidence, scanned, rule).filter(|_| evidence.cut.is_finite()) else {
        let are_early = !scanned.is_empty() && evidence.winners.iter().all(|key| *key < early);
        // Cells may have had no row to score for lack of matches, which says nothing of later ones.
        let is_hopeless = rest.first().or(scanned.last()).is_some_and(|key| evidence.cut < *key);
        // A few wide cells are too few for a fit, but others like them may follow.
        let are_ruled_out = Some(&evidence.last_in_reach) < scanned.get(scanned.len() / 2);
        return if are_early && is_hopeless && are_ruled_out {
            NextMove::Stop
        } else {
            grow(scanned, rest)
        };
    };
    let stride = (scanned.len() + rest.len()).div_ceil(SAMPLED_CELLS);
    let chances = |gaps: &Gaps, keys: &[f64], cut: f64| -> Vec<f64> {
        let of_some = |some: &[f64]| some.len() as f64 * gaps.chance(cut, some[some.len() / 2]);
        keys.chunks(stride).map(of_some).collect()
    };
    // The cut moves by up to two deviations, while the scanned cells promise far more hits than they held.
    let held = gaps.flattery * (evidence.hit_cells + 1) as f64;
    let cuts = (0..8).map(|quarters| evidence.cut - gaps.deviation * f64::from(quarters) / 4.0);
    // Where only the best row of a group counts, many more cells may keep their promise and yet hold no hit.
    let is_sure = |it: &&(f64, f64)| it.1 + SURE_DEVIATIONS * evidence.noise < evidence.cut;
    let beaten =
        evidence.bests.iter().filter(is_sure).count().saturating_sub(evidence.winners.len());
    // Nor does a cell without a match promise anything, and a filter may leave out just the nearest.
    let scored = evidence.bests.iter().copied().sorted_unstable_by(by_key).collect_vec();
    let keys = scored.iter().map(|it| it.0).collect_vec();
    let promised = |cut: f64| {
        let by_curve = chances(&gaps, &keys, cut).iter().sum::<f64>() / gaps.share;
        // A curve that promises more than the signs have shown does not fit, which is no reason to scan less.
        // Only in a closer look is it meant to, since the keys there already hold how the rows lean.
        let shown = scored.iter().filter(|it| it.1 <= cut).count() as f64;
        let is_look = evidence.causes == Causes::BeyondStretches;
        by_curve.min(if is_look { f64::INFINITY } else { shown + shown.sqrt() }) - beaten as f64
    };
    let cut = cuts.take_while(|cut| promised(*cut) >= held).last().unwrap_or(evidence.cut);
    let next = gaps.at_frontier(rest.first().copied().unwrap_or(f64::INFINITY), &scored, scanned);
    // The ranking truly begins behind the near cells that a filter has emptied.
    let emptied = (scanned.len() as f64 - scored.len() as f64 / gaps.share) as usize;
    let (seen, unseen) = (chances(&next, &scanned[emptied..], cut), chances(&next, rest, cut));
    // The signs flatter the rows that are near hits by chance, but not the things that make a long tail.
    let flattered = if evidence.causes == Causes::Things { 0.0 } else { promised(cut) };
    let hits = flattered.max(evidence.hit_cells as f64).max(1.0);
    let allowed = hits * rule.missed_in_cells;
    let mut missed = if is_complete { 0.0 } else { beyond(&[seen, unseen.clone()].concat()) };
    if missed + unseen.iter().sum::<f64>() <= allowed {
        return if is_calm { NextMove::Stop } else { grow(scanned, rest) };
    }
    // A fit to few cells may be far off, so it is tested on more before it leads to a long scan or list.
    let most = GROWTH * scanned.len();
    if missed > allowed {
        return if rest.len() < scanned.len() / 2 {
            NextMove::RankMore
        } else {
            NextMove::Scan(rest.len().min(most))
        };
    }
    let last = unseen.iter().rposition(|chance| {
        missed += chance;
        missed > gaps.aim * allowed
    });
    NextMove::Scan(rest.len().min(most).min(stride * last.map_or(1, |last| last + 1)))
}

/// The first cells are the query's own neighbourhood, and unlike those that are in question. They end at this key.
fn early_end(scanned: &[f64]) -> f64 {
    scanned.get(scanned.len() / GROWTH).copied().unwrap_or(f64::NEG_INFINITY)
}

fn grow(scanned: &[f64], rest: &[f64]) -> NextMove {
    let more = (GROWTH - 1) * scanned.len().max(1);
    if rest.is_empty() { NextMove::RankMore } else { NextMove::Scan(more.min(rest.len())) }
}

/// The hits behind a ranking whose stretches have these `chances`. Each doubling of its length is
/// taken to bring as much less as the last one did.
fn beyond(chances: &[f64]) -> f64 {
    let (first_half, last) = chances.split_at(chances.len() / 2);
    let [before, last] =
        [&first_half[first_half.len() / 2..], last].map(|part| part.iter().sum::<f64>());
    let ratio = (last / before).min(0.9);
    last * ratio / (1.0 - ratio)
}

/// How the best rows of cells lie about their keys.
pub(crate) struct Gaps {
    /// The share of the cells that have a row to score, or that of the last ones if it is greater.
    share: f64,
    /// A gap is a cell's best score less so many times its key.
    slope: f64,
    median: f64,
    deviation: f64,
    /// The share of the gaps' deviation that was left in it, once the signs' noise was taken out.
    of_rows: f64,
    /// Beyond two deviations, the curve is stretched so many times.
    tail: f64,
    /// The scanned cells may promise so many times the hits that they held.
    flattery: f64,
    /// The rule's aim. A fit to many cells changes little with more, and so needs less slack.
    aim: f64,
}

impl Gaps {
    /// From the `scanned` cells that are not early. A tail that is heavier than a bell curve's
    /// gives the greater deviation.
    pub fn fit(evidence: &Evidence, scanned: &[f64], rule: &Rule) -> Option<Self> {
        let early = early_end(scanned);
        let is_later = |(key, best): &(f64, f64)| *key >= early && (best - key).is_finite();
        let mut later: Vec<_> = evidence.bests.iter().copied().filter(is_later).collect();
        let count = Some(later.len()).filter(|count| *count >= FEWEST_GAPS)?;
        let slope = slope(&mut later);
        let mut gaps: Vec<f64> = later.iter().map(|(key, best)| best - slope * key).collect();
        let (lower, &mut median, _) = gaps.select_nth_unstable_by(count / 2, f64::total_cmp);
        lower.sort_unstable_by(f64::total_cmp);
        let tails =
            TAILS.iter().map(|(share, depth)| (&lower[..(share * count as f64) as usize], depth));
        let deviations = tails
            .filter(|(tail, _)| tail.len() >= FEWEST_IN_TAIL)
            .map(|(tail, depth)| (median - tail.iter().sum::<f64>() / tail.len() as f64) / depth);
        let for_fewness = 1.0 + FEWEST_GAPS as f64 / 2.0 / count as f64;
        let deviation = for_fewness * deviations.fold(f64::MIN_POSITIVE, f64::max);
        let tail =
            (deviation / evidence.by_chance / rule.even_gaps).max(1.0).min(rule.longest_tail);
        let tail = match evidence.causes {
            Causes::Things | Causes::BeyondStretches => rule.tail_of_things,
            Causes::Chance | Causes::Unknown => tail,
        };
        let trust = (1.0 - rule.first_cells as f64 / count as f64).max(0.0);
        let trust = if evidence.causes == Causes::Chance { trust } else { 0.0 };
        let of_signs = (evidence.noise / deviation).powi(2).min(MOST_NOISE);
        let of_rows = (1.0 - trust * of_signs).sqrt();
        let deviation = deviation * of_rows;
        let share_from = |start: f64| {
            let scored = later.iter().filter(|it| it.0 >= start).count();
            let cells = scanned.len() - scanned.partition_point(|key| *key < start);
            scored as f64 / cells.max(scored).max(1) as f64
        };
        let last = scanned.get(scanned.len() - scanned.len() / GROWTH).copied().unwrap_or(early);
        let share = share_from(early).max(share_from(last));
        let flattery = rule.promised_hits.powf(1.0 - trust);
        let aim = rule.aim.powf(1.0 - trust / 2.0);
        Some(Self { share, slope, median, deviation, of_rows, tail, flattery, aim })
    }

    /// The curve for the unscanned cells, which begin at the key `frontier`. The `scored` cells just behind that may
    /// only widen it. As far as they are too few, the last ones before it stand in.
    fn at_frontier(&self, frontier: f64, scored: &[(f64, f64)], scanned: &[f64]) -> Self {
        let count = FRONTIER_CELLS.min(scored.len());
        let start = scored.partition_point(|it| it.0 < frontier).min(scored.len() - count);
        let near = &scored[start..][..count];
        let below = |(key, best): &(f64, f64)| (best - self.slope * key - self.median).min(0.0);
        let squares = near.iter().map(|it| below(it).powi(2)).filter(|it| it.is_finite());
        let deviation = (2.0 * squares.sum::<f64>() / count as f64).sqrt();
        let cells = scanned.partition_point(|key| *key <= near[count - 1].0)
            - scanned.partition_point(|key| *key < near[0].0);
        Self {
            deviation: self.deviation.max(FRONTIER_TRUST * self.of_rows * deviation),
            share: self.share.max(count as f64 / cells.max(count) as f64),
            ..*self
        }
    }

    /// The chance that a cell of this `key` has a row that beats the `cut`.
    fn chance(&self, cut: f64, key: f64) -> f64 {
        self.share * self.chance_if_scored(cut, key)
    }

    /// The same for a cell that has a row to score.
    pub fn chance_if_scored(&self, cut: f64, key: f64) -> f64 {
        let gap = cut - self.slope * key;
        let deviations = ((gap - self.median) / self.deviation).clamp(-12.0, 12.0);
        let deviations = deviations.max((deviations + 2.0) / self.tail - 2.0);
        chance_below(deviations as f32).into()
    }
}

fn by_key(a: &(f64, f64), b: &(f64, f64)) -> Ordering {
    a.0.total_cmp(&b.0).then(a.1.total_cmp(&b.1))
}

/// How much of a difference between the keys of some `cells` shows in their best scores, from none to all.
/// It is that of the line through the medians of the outer thirds, as far as those lie apart enough to tell.
fn slope(cells: &mut [(f64, f64)]) -> f64 {
    let (count, third) = (cells.len(), cells.len() / 3);
    let (first, _, rest) = cells.select_nth_unstable_by(third, by_key);
    let last = rest.select_nth_unstable_by(count - 2 * third - 2, by_key).2;
    let [first, last] = [first, last].map(|cells| {
        let mut bests: Vec<f64> = cells.iter().map(|(_, best)| *best).collect();
        let [low, median, high] =
            [1, 2, 3].map(|it| *bests.select_nth_unstable_by(it * third / 4, f64::total_cmp).1);
        // On a bell curve, that is about the deviation of the median.
        (
            cells.select_nth_unstable_by(third / 2, by_key).1.0,
            median,
            (high - low) / (third as f64).sqrt(),
        )
    });
    let (rise, run, error) = (last.1 - first.1, last.0 - first.0, first.2.hypot(last.2));
    let trust = (1.0 + (error / run / SLOPE_DEVIATION).powi(2)).recip();
    if run > 0.0 { (1.0 + trust * (rise / run - 1.0)).clamp(0.0, 1.0) } else { 1.0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chances_are_those_of_the_bell_curve() {
        for (value, chance) in [(0.0, 0.5), (-1.0, 0.158_655), (-4.0, 3.167e-5), (2.0, 0.977_25)] {
            assert!((chance_below(value) / chance - 1.0).abs() < 0.01, "{value}");
        }
    }

    /// The keys differ by far more than the rows do, and the list ends with a quarter of the cells.
    #[test]
    fn a_search_does_not_stop_on_keys_that_tell_nothing() {
        let mut rng = fastrand::Rng::with_seed(3);
        let mut bell = || (0..12).map(|_| rng.f64() - 0.5).sum::<f64>();
        for _ in 0..20 {
            let keys = (0..4096).map(|_| bell()).sorted_by(f64::total_cmp).collect_vec();
            let bests = keys[..1024].iter().map(|key| (*key, 0.01 * bell())).collect_vec();
            let best = bests.iter().k_smallest_by(10, |a, b| a.1.total_cmp(&b.1)).collect_vec();
            let (cut, winners) = (best[9].1, best.iter().map(|it| it.0).collect());
            let evidence = Evidence {
                cut,
                winners,
                hit_cells: 10,
                by_chance: 1.0,
                noise: 0.0,
                causes: Causes::Unknown,
                last_in_reach: f64::INFINITY,
                bests,
            };
            assert_eq!(
                judge(&keys[..1024], &[], false, &evidence, &Rule::USUAL),
                NextMove::RankMore
            );
            let verdict = judge(&keys[..1024], &keys[1024..], true, &evidence, &Rule::USUAL);
            assert!(matches!(verdict, NextMove::Scan(more) if more > 2048), "{verdict:?}");
        }
    }

    /// W144 and W142. The nearest cells have no match, or are all of one group. Marks have led to the hits so far.
    #[test]
    fn near_cells_that_can_hold_no_hit_do_not_excuse_the_rest() {
        let mut rng = fastrand::Rng::with_seed(4);
        let mut bell = || (0..12).map(|_| rng.f64() - 0.5).sum::<f64>();
        let far = |place: usize| 1.0 + place as f64 / 4000.0;
        let keys =
            (0..400).map(|it| f64::from(it) / 4000.0).chain((0..1000).map(far)).collect_vec();
        let bests = keys[..440].iter().map(|key| (*key, key + 0.1 * bell())).collect_vec();
        for unscored in [400, 0] {
            let evidence = Evidence {
                cut: 0.9,
                winners: vec![f64::NEG_INFINITY; 10],
                hit_cells: 10,
                by_chance: 1.0,
                noise: 0.0,
                causes: Causes::Unknown,
                last_in_reach: f64::INFINITY,
                bests: bests[unscored..].to_vec(),
            };
            let verdict = judge(&keys[..440], &keys[440..], true, &evidence, &Rule::USUAL);
            assert!(matches!(verdict, NextMove::Scan(more) if more > 200), "{verdict:?}");
        }
    }

    /// W870. The list ends soon after the cells that have no match, while its last cells still have a fair chance.
    #[test]
    fn near_cells_without_a_match_do_not_excuse_a_short_list() {
        let mut rng = fastrand::Rng::with_seed(7);
        let mut bell = || (0..12).map(|_| rng.f64() - 0.5).sum::<f64>();
        let far = |place: usize| 1.0 + place as f64 / 40_000.0;
        let keys = (0..640).map(|it| f64::from(it) / 4000.0).chain((0..640).map(far)).collect_vec();
        let bests = keys[640..].iter().map(|key| (*key, key + 0.1 * bell())).collect_vec();
        let cut = bests.iter().map(|it| it.1).k_smallest_by(4, f64::total_cmp).last().unwrap();
        let evidence = Evidence {
            cut,
            winners: vec![f64::NEG_INFINITY; 4],
            hit_cells: 4,
            by_chance: 1.0,
            noise: 0.0,
            causes: Causes::Chance,
            last_in_reach: f64::INFINITY,
            bests,
        };
        assert_eq!(judge(&keys, &[], false, &evidence, &Rule::USUAL), NextMove::RankMore);
    }

    /// W144.
    #[test]
    fn gaps_that_look_like_a_bell_curve_are_not_trusted_where_residuals_recur() {
        let mut rng = fastrand::Rng::with_seed(5);
        let keys = (0..8000).map(|it| f64::from(it) / 8000.0).collect_vec();
        let row = |key: &f64| (*key, key + 0.05 * (0..12).map(|_| rng.f64() - 0.5).sum::<f64>());
        let rows = keys.iter().map(row).collect_vec();
        let best = rows.iter().k_smallest_by(10, |a, b| a.1.total_cmp(&b.1)).collect_vec();
        let [usual, recurring] = [Causes::Unknown, Causes::Things].map(|causes| {
            let stops = |&done: &usize| {
                let evidence = Evidence {
                    cut: best[9].1,
                    winners: best.iter().map(|it| it.0).collect(),
                    hit_cells: 10,
                    by_chance: 1.0,
                    noise: 0.0,
                    causes,
                    last_in_reach: f64::INFINITY,
                    bests: rows[..done].to_vec(),
                };
                judge(&keys[..done], &keys[done..], true, &evidence, &Rule::USUAL) == NextMove::Stop
            };
            (256..).step_by(16).find(stops).unwrap()
        });
        assert!(recurring > usual + usual / 4, "{usual} and {recurring} cells");
    }

    /// W191. The first cells hold rows near their keys. The gaps of the later ones spread five times as far.
    #[test]
    fn narrow_gaps_of_the_first_cells_do_not_excuse_wide_ones_behind_them() {
        let mut rng = fastrand::Rng::with_seed(6);
        let later = (0..800).map(|it| 1.6 + f64::from(it) / 800.0);
        let keys = (0..150).map(|it| 0.9 + f64::from(it) / 1000.0).chain(later).collect_vec();
        let is_scanned = |place: &usize| *place < 150 || place.is_multiple_of(20);
        let (scanned, rest): (Vec<_>, Vec<_>) = (0..keys.len()).partition(is_scanned);
        let [scanned, rest] = [scanned, rest].map(|it| it.iter().map(|at| keys[*at]).collect_vec());
        let mut stops = 0;
        for _ in 0..200 {
            let row = |&key: &f64| {
                let bell = (0..12).map(|_| rng.f64() - 0.5).sum::<f64>();
                (key, key + if key < 1.6 { 0.15 + 0.1 * bell } else { 0.5 * bell })
            };
            let bests = scanned.iter().map(row).collect_vec();
            let best = bests.iter().k_smallest_by(10, |a, b| a.1.total_cmp(&b.1)).collect_vec();
            let evidence = Evidence {
                cut: best[9].1,
                winners: best.iter().map(|it| it.0).collect(),
                hit_cells: 10,
                by_chance: 1.0,
                noise: 0.0,
                causes: Causes::Chance,
                last_in_reach: f64::INFINITY,
                bests,
            };
            let verdict = judge(&scanned, &rest, true, &evidence, &Rule::USUAL);
            stops += usize::from(verdict == NextMove::Stop);
        }
        // A sample can be unlucky.
        println!("{stops} stops");
        assert!(stops <= 10);
    }

    /// Rows lie about their cells' keys with some `noise`, and only a `share` of the cells have one.
    #[test]
    fn a_search_scans_as_far_as_the_noise_demands_and_misses_few_hits() {
        let mut rng = fastrand::Rng::with_seed(2);
        let mut scanned_before = 0;
        for (noise, share) in [(0.05, 1.0), (0.5, 1.0), (0.5, 0.1), (3.0, 0.1)] {
            let (mut missed, mut scanned) = (0, 0);
            for _ in 0..100 {
                let mut bell = || (0..12).map(|_| rng.f64() - 0.5).sum::<f64>();
                let keys = (0..20_000).map(|_| bell()).sorted_by(f64::total_cmp).collect_vec();
                let rows = keys.iter().map(|key| (*key, key + noise * bell())).collect_vec();
                let rows = rows.into_iter().filter(|_| rng.f64() < share).collect_vec();
                let best = |rows: &[(f64, f64)]| {
                    rows.iter().copied().k_smallest_by(10, |a, b| a.1.total_cmp(&b.1)).collect_vec()
                };
                let (mut listed, mut done) = (1024, 256);
                let cut = loop {
                    let bests =
                        rows[..rows.partition_point(|row| row.0 <= keys[done - 1])].to_vec();
                    let winners = best(&bests);
                    let cut = winners.get(9).map_or(f64::INFINITY, |row| row.1);
                    let evidence = Evidence {
                        cut,
                        winners: winners.iter().map(|it| it.0).collect(),
                        hit_cells: winners.len(),
                        by_chance: noise,
                        noise: 0.0,
                        causes: Causes::Unknown,
                        last_in_reach: bests.last().map_or(f64::NEG_INFINITY, |it| it.0),
                        bests,
                    };
                    match judge(
                        &keys[..done],
                        &keys[done..listed],
                        listed == keys.len(),
                        &evidence,
                        &Rule::USUAL,
                    ) {
                        NextMove::Stop => break cut,
                        NextMove::Scan(more) => done += more,
                        NextMove::RankMore => listed = keys.len().min(GROWTH * listed),
                    }
                };
                missed +=
                    best(&rows).iter().filter(|row| row.0 > keys[done - 1] && row.1 < cut).count();
                scanned += done / 100;
            }
            assert!(
                missed <= 25 && scanned > scanned_before,
                "{noise} {share}: {missed} in {scanned}"
            );
            scanned_before = scanned;
        }
    }
}
