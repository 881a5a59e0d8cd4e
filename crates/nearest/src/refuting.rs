//! Tests the ranking's curve of gaps on cells that the ranking would not have chosen.
//!
//! Those are a *spread* from all depths of the table, and the cells whose marks lean towards the query's scene. One
//! rule judges both. Their *surprise* is the chance that as many cells as were tried hold some that lean so far. The
//! spread tries a few dozen. A probe picks from the whole table, so what it tries grows with that, and so do its freaks.
//!
//! A refuted curve costs a look at all cells. So the surprise must be smaller, the smaller the share of the cells that
//! the search has scanned. Looks that chance has caused then add the same part to the work at any size of table.

use itertools::Itertools;

use crate::rule::Rule;

/// What a search has tried. Each chance is that which the curve gave to a cell that leans far enough to matter.
pub(crate) struct Trials {
    /// How many cells the spread has.
    pub spread: usize,
    pub of_spread: Vec<f64>,
    /// The chances of the cells that a mark has led to by leaning towards the query's scene.
    pub to_scene: Vec<f64>,
    /// How many cells may match, and how many are scanned.
    pub cells: u64,
    pub scanned: u64,
}

/// What the trials say of the curve.
#[derive(Debug, PartialEq)]
pub(crate) enum CurveVerdict {
    Holds,
    /// Only freaks could explain the spread, so a larger one must tell.
    Doubtful,
    Refuted,
}

impl Trials {
    pub fn judge(&self, rule: &Rule) -> CurveVerdict {
        let (spread, cells) = (self.spread as f64, self.cells as f64);
        let scanned = (self.scanned as f64 / cells).min(1.0);
        let probed = (rule.probed_cells * cells).max(self.to_scene.len() as f64);
        let refutes = |chances, tried, vain: f64| {
            surprise(chances, tried, rule.freak_chance) < (vain * scanned).min(0.5)
        };
        if refutes(&self.of_spread, spread, rule.vain_spreads)
            || refutes(&self.to_scene, probed, rule.vain_probes)
        {
            CurveVerdict::Refuted
        } else if surprise(&self.of_spread, spread, 0.0) < rule.freak_chance {
            CurveVerdict::Doubtful
        } else {
            CurveVerdict::Holds
        }
    }
}

/// About the chance that so many `tried` cells hold some as rare as those that have these `chances`, if each is
/// also a `freak` with that chance.
fn surprise(chances: &[f64], tried: f64, freak: f64) -> f64 {
    let mut ln_orders = 0.0;
    let of_rarest = |(count, chance): (u32, &f64)| {
        ln_orders += f64::from(count).ln();
        f64::from(count) * (tried * (chance + freak)).ln() - ln_orders
    };
    (1..)
        .zip(chances.iter().sorted_by(|a, b| a.total_cmp(b)))
        .map(of_rarest)
        .fold(0.0, f64::min)
        .exp()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of 2,000 searches that refute the curve. Their probes meet cells that follow it, freaks, and so
    /// many `times` as many cells that do neither.
    fn refuted(cells: u64, times: f64) -> f64 {
        let (rule, mut rng) = (Rule::USUAL, fastrand::Rng::with_seed(cells));
        let (tried, scanned) = (rule.probed_cells * cells as f64, 2 * cells.isqrt() + 300);
        let mut draw = |expected: f64| {
            let (mut sum, mut all) = (0.0, Vec::new());
            loop {
                sum -= (1.0 - rng.f64()).ln();
                if sum > expected {
                    break all;
                }
                all.push(sum / expected);
            }
        };
        let refutes = |_: &u32| {
            let usual = draw(tried * 1e-3).into_iter().map(|it| it * 1e-3);
            let others = draw((1.0 + times) * tried * rule.freak_chance);
            let to_scene = usual.chain(others.iter().map(|_| 1e-12)).collect();
            let trials = Trials { spread: 0, of_spread: Vec::new(), to_scene, cells, scanned };
            trials.judge(&rule) == CurveVerdict::Refuted
        };
        (0..2000).filter(refutes).count() as f64 / 2000.0
    }

    /// H456. The cells are those of a million to ten billion rows, and each limit is twice what the rule aims at.
    #[test]
    fn chance_refutes_the_curve_more_seldom_as_a_look_gets_dearer() {
        for (cells, most) in [(10_000, 0.15), (1_000_000, 0.007), (100_000_000, 0.0006)] {
            assert!(refuted(cells, 0.0) <= most, "{cells}: {}", refuted(cells, 0.0));
        }
    }

    #[test]
    fn a_kind_of_cell_that_is_commoner_than_freaks_refutes_it_at_any_size() {
        for cells in [1_000_000, 100_000_000] {
            assert!(refuted(cells, 20.0) > 0.95, "{cells}: {}", refuted(cells, 20.0));
        }
    }

    #[test]
    fn one_freak_of_the_spread_asks_for_a_larger_one_where_a_look_is_dear() {
        let verdict = |cells| {
            let (of_spread, to_scene) = (vec![1e-12], Vec::new());
            Trials { spread: 48, of_spread, to_scene, cells, scanned: 400 }.judge(&Rule::USUAL)
        };
        assert_eq!(
            [2_000, 1_000_000].map(verdict),
            [CurveVerdict::Refuted, CurveVerdict::Doubtful]
        );
    }
}
