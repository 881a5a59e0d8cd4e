//! Checks the rules of [`lakepin_version::look_up`] against every short history of one table, its
//! copies and a clone of its catalog.
//!
//! Every history starts with one indexed table. An indexer's turn is an event like any other, so
//! histories in which the indexers are down are included. A command is one atomic step. Leases,
//! clean-up, spellings and catalogs without commits are left to the protocol's simulation.
//!
//! `LAKEPIN_DEPTH=5` sets the most events in a history.

mod events;
mod promises;
mod rules;
mod world;

use std::collections::{BTreeMap, HashSet};

use itertools::Itertools;
use rayon::prelude::*;

use crate::events::{Event, steps};
use crate::promises::{Promise, answers, broken_by};
use crate::rules::{Flaw, Rules};
use crate::world::World;

const DEFAULT_DEPTH: usize = 6;
/// Bounds the memory for worlds that are yet to be compared with those already seen.
const WORLDS_AT_ONCE: usize = 1024;

#[derive(Default)]
struct Findings {
    steps: usize,
    /// The shortest history that breaks each promise.
    broken: BTreeMap<Promise, String>,
}

type Reached = (World, Vec<Event>);

/// Checks every step from one world, and returns where they lead if the search `goes_on`.
fn expand(
    rules: Rules,
    (world, history): &Reached,
    goes_on: bool,
) -> (Findings, Vec<(u128, Reached)>) {
    let (old, mut findings, mut next) = (answers(rules, world), Findings::default(), Vec::new());
    for (event, after) in steps(rules, world) {
        let history = || history.iter().copied().chain([event]);
        findings.steps += 1;
        for promise in broken_by(event, (world, &old), (&after, &answers(rules, &after))) {
            findings.broken.entry(promise).or_insert_with(|| history().join("; "));
        }
        if goes_on {
            next.push((after.digest(), (after, history().collect())));
        }
    }
    (findings, next)
}

/// Searches breadth first, to `depth` events or until the `awaited` promise breaks.
fn explore(rules: Rules, depth: usize, awaited: Option<Promise>) -> Findings {
    let (mut frontier, mut seen) = (vec![(World::first(), Vec::new())], HashSet::new());
    let mut all = Findings::default();
    for events in 1..=depth {
        for worlds in std::mem::take(&mut frontier).chunks(WORLDS_AT_ONCE) {
            let expanded: Vec<_> =
                worlds.par_iter().map(|it| expand(rules, it, events < depth)).collect();
            for (findings, next) in expanded {
                all.steps += findings.steps;
                all.broken = findings.broken.into_iter().chain(all.broken).collect();
                frontier.extend(
                    next.into_iter().filter_map(|(key, it)| seen.insert(key).then_some(it)),
                );
            }
            if awaited.is_some_and(|promise| all.broken.contains_key(&promise)) {
                return all;
            }
        }
    }
    all
}

#[test]
fn no_history_breaks_a_promise() {
    let depth = std::env::var("LAKEPIN_DEPTH").map_or(DEFAULT_DEPTH, |it| it.parse().unwrap());
    let Findings { steps, broken } = explore(Rules(None), depth, None);
    println!("{steps} steps in histories of up to {depth} events");
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn each_flaw_breaks_its_promise() {
    let expected = [
        (Flaw::NameGoesFirst, Promise::OwnStampHolds),
        (Flaw::NameCountsForNothing, Promise::ServedWithoutCopies),
        (Flaw::NameCountsAtAnyAddress, Promise::CloneElsewhereChangesNothing),
        (Flaw::BorrowerNeedsNoStamp, Promise::StrangerGetsNothing),
        (Flaw::BorrowerNeedsNoVacancy, Promise::OriginalGoesFirst),
        (Flaw::HeirMayLag, Promise::IndexerTakesNothing),
        (Flaw::AnyAddressDecides, Promise::CloneElsewhereChangesNothing),
        (Flaw::DeciderMayLag, Promise::OutdatedCloneCannotDecide),
        (Flaw::RecordHealsNothing, Promise::RecordOutlivesRegistry),
    ];
    for (flaw, promise) in expected {
        let Findings { broken, .. } = explore(Rules(Some(flaw)), DEFAULT_DEPTH, Some(promise));
        let history =
            broken.get(&promise).unwrap_or_else(|| panic!("{flaw:?} breaks only {broken:?}"));
        println!("{flaw:?} breaks {promise:?}: {history}");
    }
}
