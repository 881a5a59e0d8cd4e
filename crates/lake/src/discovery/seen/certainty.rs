//! How complete and how recent the knowledge of the tables' homes is.

use std::time::Duration;

use lakepin_storage::{ANY_TABLE, Home, Neighbours};
use tokio::time::Instant;

use super::{Debt, DiscoveredTable, KnownCatalog};
use crate::TableName;
use crate::discovery::survey::Errand;
use crate::discovery::tries::Tries;

/// The shortest pause between the sweeps that keep the homes of tables known.
const SWEEP_PAUSE: Duration = Duration::from_secs(15);
/// In a large catalog with a quota the pause is longer, to about two requests a second.
const SWEEP_PAUSE_PER_NAMESPACE: Duration = Duration::from_secs(1);
/// How old a sweep may be for a table that is about to be served or indexed.
const RECENT: Duration = Duration::from_secs(1);
/// For how long what earlier sweeps have found stands in for a look that fails.
const GRACE: Duration = Duration::from_secs(45);

impl KnownCatalog {
    fn pause(&self) -> Duration {
        SWEEP_PAUSE.max(SWEEP_PAUSE_PER_NAMESPACE * self.swept.len() as u32)
    }

    fn valid_until(&self) -> Option<Instant> {
        Some(self.confirmed_at? + self.pause() + GRACE)
    }

    pub(super) fn is_valid(&self) -> bool {
        self.valid_until().is_some_and(|end| Instant::now() < end)
    }

    /// Whether a listing has shown a name that differs from this one at most in its spelling.
    pub(super) fn lists_a_spelling_of(&self, name: &TableName) -> bool {
        let folded = name.folded();
        self.tables.iter().any(|(other, seen)| seen.is_listed && other.folded() == folded)
    }

    /// The tables whose folders count: all that are known, but for other spellings of listed ones.
    /// While the listing of its own namespace fails, a name may be another table's.
    fn tenants(&self) -> impl Iterator<Item = (&TableName, &DiscoveredTable)> {
        let is_unlistable = |name: &TableName| {
            let listing = self.listings.get(&Errand::ListTables(name.namespace.clone()));
            listing.is_some_and(|listing| listing.tries.error().is_some())
        };
        self.tables.iter().filter(move |(name, seen)| {
            seen.is_listed || is_unlistable(name) || !self.lists_a_spelling_of(name)
        })
    }

    /// The listings and the first loads that have had no answer, each with the tables that it is about.
    fn open_looks(&self) -> impl Iterator<Item = (TableName, Option<Debt>, &Tries)> {
        let listings = self.listings.iter().filter(|(_, listing)| listing.debt.is_some());
        let listings = listings.map(|(errand, it)| (any_table_in(errand), it.debt, &it.tries));
        let loads = self.tenants().filter(|(_, seen)| seen.location.is_none());
        let loads = loads.map(|(name, seen)| (name.clone(), seen.debt, &seen.tries));
        listings.chain(loads).filter(|(.., tries)| !tries.is_refused())
    }

    /// Whether a part of a sweep with at least this `debt` has yet to end its first try.
    pub fn is_sweeping(&self, debt: Debt) -> bool {
        self.open_looks().any(|(_, its, tries)| its >= Some(debt) && tries.error().is_none())
    }

    /// Whether it is time for a sweep, or the last is not recent for a table that was `opened_at` a time.
    pub fn needs_sweep(&mut self, opened_at: Option<Instant>) -> bool {
        if self.is_valid() && self.is_sweeping(Debt::Routine) {
            self.confirmed_at = Some(Instant::now());
        }
        let is_stale = |at: Instant| opened_at.is_some_and(|opened_at| at + RECENT < opened_at);
        self.confirmed_at.is_none_or(|at| at.elapsed() >= self.pause() || is_stale(at))
    }

    pub fn neighbours(&mut self) -> Neighbours {
        let whole_since = self.swept_at.filter(|_| self.open_looks().next().is_none());
        let departed = self.departed.get_or_insert_default();
        departed.retain(|(since, _)| Some(*since) > whole_since);
        let mut homes: Vec<_> = departed.iter().map(|(_, home)| home.clone()).collect();
        homes.extend(self.tenants().map(|(name, seen)| seen.whole_home(name)));
        let closed = self.listings.iter().filter(|(errand, listing)| {
            matches!(errand, Errand::ListTables(_)) && listing.tries.is_refused()
        });
        homes.extend(closed.map(|(errand, _)| Home::new(any_table_in(errand))));
        let unknown = self.open_looks().filter_map(|(name, debt, tries)| {
            (debt == Some(Debt::Urgent) || tries.failing_for() > GRACE).then_some(name)
        });
        let (unknown, valid_until) = (unknown.collect(), self.valid_until());
        Neighbours { homes, unknown, valid_until, ..Neighbours::default() }
    }
}

fn any_table_in(errand: &Errand) -> TableName {
    TableName { namespace: errand.namespace().to_vec(), name: ANY_TABLE.into() }
}
