//! The first scan of a large table, under right and wrong guesses of the last hit.

use super::*;
use crate::{Forecast, Prospect};

/// The guesses lie so far from the best hit, in multiples of the way from there to the last.
const GUESSES: [f64; 8] = [-1e9, -1.0, 0.0, 0.5, 0.9, 1.0, 2.0, f64::INFINITY];

/// What a directory would list that ranks as the segments do.
pub(super) fn listing(
    reads: &Reads,
    scopes: &[VectorScope],
    request: &Request,
    cells: usize,
    guess: f64,
) -> lakepin_blocks::Result<CellListing> {
    let round = ScanRound::Rank { cells, quick_bytes_a_row: 0.0 };
    let (RoundFindings { mut ranked, surrounding, open, .. }, blurred) =
        without_rows(scopes).begin(reads, request, &round)?;
    let ends = keep_best(&mut ranked, cells);
    let entry = |cell, key, plain| ListedCell { cell, key, plain, error: 0.0 };
    let mut listed = ranked.iter().map(|&(key, cell, plain)| entry(cell, key as f32, plain));
    let blurred_cells = blurred.iter().flat_map(Pass::cells).map(|&cell| entry(cell, 0.0, 0.0));
    let prospect =
        Prospect { rows: 1e6, most_hits: 1e6, deviation: 0.0, bar_lead: 0.0, head_loss: 1.0 };
    let mut listing = CellListing {
        cells: listed.by_ref().take(cells).chain(blurred_cells).collect(),
        behind: listed.collect(),
        surrounding: surrounding.iter().map(|&(key, cell)| (key as f32, cell)).collect(),
        reach: ends.map_or(f32::MAX, |it| it.plain),
        lean: 0.0,
        origin: 0.0,
        unit: 1.0,
        prospect,
        is_complete: ranked.len() < cells,
        blur: if blurred.is_empty() { f64::NEG_INFINITY } else { f64::INFINITY },
        effort: open.effort,
        scanned: 0,
    };
    let own = Forecast::of(std::slice::from_ref(&listing), request.limit).unwrap().likely_cut;
    if own.is_finite() {
        listing.prospect.bar_lead = request.keys()(guess) - own;
    }
    Ok(listing)
}

/// The recall of a random search under each of the guesses. However its cells are dealt out to holders
/// and passes, it must take the same rounds and give the same candidates, and enough of them.
fn recalls(rng: &mut Rng, table: &Table, query: &[f32], case: &str) -> [f64; GUESSES.len()] {
    let group_of = |scope: usize, row: u32| (u64::from(row) / 100 + 7 * scope as u64) % 150;
    let mut ask = table.ask(query, *rng.choice(&[1, 3, 10, 100]).unwrap());
    ask.group_of = (rng.u8(..4) == 0).then_some(&group_of);
    let share = *rng.choice(&[1.0, 0.05, 0.002]).unwrap();
    let matches = table.filter(|_| rng.f32() < share);
    let rows =
        matches.iter().enumerate().flat_map(|(at, rows)| rows.iter().map(move |it| (at, it)));
    let best = table.best(query, &ask, rows);
    let [first, last] = [best.first(), best.last()].map(|it| it.copied().unwrap_or_default());
    GUESSES.map(|way| {
        ask.guess = Some(first + way * (last - first).max(0.01 * first.abs()).max(1e-300));
        (ask.holders, ask.pass_cells) = (1, usize::MAX);
        let Outcome { candidates: alone, rounds, .. } = table.search(&ask, &matches);
        (ask.holders, ask.pass_cells) = (rng.usize(1..=12), rng.usize(1..10));
        let dealt = table.search(&ask, &matches);
        assert!(dealt.candidates == alone && dealt.rounds == rounds, "{case}, guess {way}");
        let hits = table.best(query, &ask, alone.iter().map(row_of));
        assert!(hits.len() == best.len() && alone.iter().map(row_of).all_unique(), "{case}, {way}");
        1.0 - hits.iter().filter(|hit| **hit > last).count() as f64 / best.len().max(1) as f64
    })
}

#[test]
fn no_guess_costs_recall_or_makes_hits_depend_on_the_holders() {
    METRICS.into_par_iter().for_each(|metric| {
        let mut rng = Rng::with_seed(16);
        let mut rows = walks(&mut rng, 200_000, 40);
        rng.shuffle(&mut rows[150_000..]);
        let table = Table::new(metric, &rows, 17_000);
        let of_round = |round| {
            let noise = *rng.choice(&[0.05, 0.5, 3.0]).unwrap();
            let query = plus(&rows[rng.usize(..rows.len())], &bell(&mut rng, 40, noise));
            recalls(&mut rng, &table, &query, &format!("{metric}, round {round}"))
        };
        let rounds = (0..150).map(of_round).collect_vec();
        for (at, way) in GUESSES.iter().enumerate() {
            let recall = rounds.iter().map(|it| it[at]).sum::<f64>() / rounds.len() as f64;
            assert!(recall >= 0.95, "{metric}, guess {way}: {recall}");
        }
    });
}

#[test]
fn a_search_of_awkward_rows_ends_with_enough_hits_whatever_the_guess() {
    (0..SHAPES).into_par_iter().for_each(|shape| {
        let mut rng = Rng::with_seed(17);
        for metric in METRICS {
            let rows = awkward(&mut rng, shape, 6000, 24);
            let table = Table::new(metric, &rows, 1000);
            for query in rows.iter().step_by(600).filter(|row| metric.can_rank(row)) {
                recalls(&mut rng, &table, query, &format!("shape {shape}, {metric}"));
            }
        }
    });
}
