//! What discovery knows of the catalog, and what it has yet to find out.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::Listed;
use super::survey::{Errand, Survey};
use super::tries::Tries;
use crate::storage::Home;
use crate::{Result, Revision, Storage, TableName};

/// How many tables that were seen before one call loads again. The others wait their turn.
const REVISITS_PER_CALL: usize = 32;
/// How many markers one call reads.
const PROBES_PER_CALL: usize = 16;
/// How long a table that only seems to be indexed is left out, if it is not seen to change.
const PASSED_OVER_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Known {
    pub tables: BTreeMap<TableName, Seen>,
    /// The listings of namespaces that are under way, or have failed and are owed.
    listings: BTreeMap<Errand, Listing>,
    /// The namespaces that the last sweep has come to, since a catalog may name one twice.
    swept: HashSet<Vec<String>>,
    survey: Survey,
    /// When the last listing of the whole catalog began.
    pub swept_at: Option<Instant>,
}

#[derive(Default)]
struct Listing {
    /// Whether it is part of a sweep. It is then repeated until it succeeds.
    is_owed: bool,
    tries: Tries,
}

#[derive(Default)]
pub(super) struct Seen {
    /// The metadata file that `properties` come from.
    pub location: Option<String>,
    pub properties: Vec<String>,
    pub home: Option<Home>,
    /// None if the table can have none.
    pub marker: Option<Marker>,
    /// Reads of the marker that were refused. They are common, and so are not logged.
    pub refusals: Tries,
    pub visited_at: Option<Instant>,
    pub probed_at: Option<Instant>,
    /// When a metadata file was found to name the index of another table.
    pub passed_over: Option<(Arc<str>, Instant)>,
    /// Whether the last sweep gave a reason to load it again.
    pub may_have_changed: bool,
    /// Until it is, a load that fails is repeated.
    pub is_loaded: bool,
    pub tries: Tries,
}

#[derive(Clone)]
pub(super) struct Marker {
    pub storage: Storage,
    pub location: String,
    pub revision: Option<Revision>,
    pub has_contents: bool,
}

/// One piece of work.
#[derive(Debug)]
pub(super) enum Task {
    Run(Errand),
    /// Reads only a table's marker.
    Probe(TableName),
}

impl Seen {
    pub fn has(&self, property: &str) -> bool {
        self.properties.iter().any(|name| name == property)
    }

    fn is_indexed(&self, property: &str) -> bool {
        self.has(property) || self.marker.as_ref().is_some_and(|marker| marker.has_contents)
    }

    fn is_passed_over(&self) -> bool {
        self.passed_over.as_ref().is_some_and(|(_, at)| at.elapsed() < PASSED_OVER_FOR)
    }

    pub fn note_metadata_file(&mut self, location: &str) {
        self.passed_over.take_if(|(judged, _)| **judged != *location);
    }
}

impl Known {
    pub fn indexed(&self, property: &str) -> Vec<TableName> {
        let is_found = |seen: &Seen| seen.is_indexed(property) && !seen.is_passed_over();
        self.tables.iter().filter(|(_, seen)| is_found(seen)).map(|it| it.0.clone()).collect()
    }

    /// Begins a listing of the whole catalog, with the namespaces at its `top`.
    pub fn begin_sweep(&mut self, began_at: Instant, top: Vec<Vec<String>>) {
        self.swept_at = Some(began_at);
        self.swept.clear();
        self.take_namespaces(&[], top, true);
    }

    /// Takes in a listing of the whole catalog that was made at once.
    pub fn take_sweep(&mut self, began_at: Instant, listed: Vec<Listed>) {
        self.swept_at = Some(began_at);
        self.take_tables(|_| true, listed, true);
    }

    /// Takes in the namespaces directly in `parent`. A sweep goes on into them.
    pub fn take_namespaces(&mut self, parent: &[String], found: Vec<Vec<String>>, is_sweep: bool) {
        let is_gone = |namespace: &[String]| {
            namespace.len() > parent.len()
                && namespace.starts_with(parent)
                && !found.iter().any(|child| namespace.starts_with(child))
        };
        if is_sweep {
            self.take_tables(|name| is_gone(&name.namespace), Vec::new(), true);
            self.listings.retain(|errand, _| !is_gone(errand.namespace()));
            for child in found.iter().filter(|child| self.swept.insert(child.to_vec())) {
                for errand in [Errand::ListTables, Errand::ListNamespaces] {
                    self.listings.entry(errand(child.clone())).or_default().is_owed = true;
                }
            }
        }
        self.survey.take_children(parent, found);
    }

    /// Takes in a listing that holds every table for which `covers` is true.
    pub fn take_tables(
        &mut self,
        covers: impl Fn(&TableName) -> bool,
        listed: Vec<Listed>,
        is_sweep: bool,
    ) {
        let names: HashSet<_> = listed.iter().map(|table| &table.name).collect();
        self.tables.retain(|name, _| !covers(name) || names.contains(name));
        for Listed { name, location } in listed {
            let seen = self.tables.entry(name.clone()).or_default();
            // Its metadata may never be readable.
            seen.home = seen.home.take().or_else(|| Home::new(name, None, location.as_ref()?));
            seen.may_have_changed |= is_sweep && (location.is_none() || location != seen.location);
        }
    }

    /// Whether `errand` is part of a sweep.
    pub fn is_owed(&self, errand: &Errand) -> bool {
        self.listings.get(errand).is_some_and(|listing| listing.is_owed)
    }

    /// Plans the survey's next request, if `spacing` has passed since its last.
    pub fn survey(&mut self, property: &str, spacing: Duration) -> Option<Task> {
        let tables = self.tables.iter().map(|(name, seen)| (name, seen.is_indexed(property)));
        let is_failing =
            |listing: &Listing| listing.tries.error().is_some_and(|it| it.is_transient());
        let owed = self.listings.iter().filter(|(_, it)| is_failing(it)).map(|(errand, _)| errand);
        let errand = self.survey.next(tables, owed, spacing)?;
        let tries = match &errand {
            Errand::Load(name) => &mut self.tables.get_mut(name)?.tries,
            _ => &mut self.listings.entry(errand.clone()).or_default().tries,
        };
        (!std::mem::replace(&mut tries.is_busy, true)).then_some(Task::Run(errand))
    }

    /// Plans the listings and the loads that have not been tried yet.
    pub fn untried(&mut self) -> Vec<Task> {
        let is_new = |tries: &Tries| tries.error().is_none().then_some(None);
        let mut tasks = self.choose_listings(usize::MAX, is_new);
        let new = self.choose(usize::MAX, |seen| seen.visited_at.is_none().then_some(None));
        tasks.extend(new.map(|name| Task::Run(Errand::Load(name))));
        tasks
    }

    /// Plans the repeats, the loads of changed tables and the probes that have waited longest.
    pub fn due(&mut self, property: &str) -> Vec<Task> {
        let mut tasks = self.choose_listings(REVISITS_PER_CALL, |it| it.due_since().map(Some));
        let visits = self.choose(REVISITS_PER_CALL, |seen| {
            let is_owed = !seen.is_loaded && seen.tries.due_since().is_some();
            (seen.may_have_changed || is_owed).then_some(seen.visited_at)
        });
        tasks.extend(visits.map(|name| Task::Run(Errand::Load(name))));
        self.tables.values_mut().for_each(|seen| seen.may_have_changed = false);
        let probes = self.choose(PROBES_PER_CALL, |seen| {
            let is_due = seen.refusals.error().is_none() || seen.refusals.due_since().is_some();
            (seen.marker.is_some() && !seen.has(property) && is_due).then_some(seen.probed_at)
        });
        tasks.extend(probes.map(Task::Probe));
        tasks
    }

    fn choose_listings(&mut self, most: usize, since: impl Fn(&Tries) -> Waiting) -> Vec<Task> {
        let listings = self.listings.iter_mut();
        let listings = listings.map(|(errand, it)| (since(&it.tries), errand, &mut it.tries));
        longest_waiting(listings, most).into_iter().map(Task::Run).collect()
    }

    fn choose<F: Fn(&Seen) -> Waiting>(
        &mut self,
        most: usize,
        since: F,
    ) -> impl Iterator<Item = TableName> + use<F> {
        let tables = self.tables.iter_mut();
        longest_waiting(tables.map(|(name, seen)| (since(seen), name, &mut seen.tries)), most)
            .into_iter()
    }

    /// Whether the last try at `task` failed.
    pub fn is_failing(&mut self, task: &Task) -> bool {
        self.tries_at(task).is_some_and(|tries| tries.error().is_some())
    }

    /// Notes how `task` has ended. A failure is logged once, however often it repeats.
    pub fn end(&mut self, task: &Task, outcome: Result<()>) {
        let has_failed = outcome.is_err();
        let error = self.tries_at(task).and_then(|tries| tries.end(outcome));
        match (task, error) {
            (_, None) => {}
            (Task::Probe(table) | Task::Run(Errand::Load(table)), Some(error)) => {
                tracing::warn!(%table, %error, "cannot tell whether a table is indexed");
            }
            (Task::Run(errand), Some(error)) => {
                let namespace = errand.namespace().join(".");
                tracing::warn!(namespace, %error, "cannot list a namespace");
            }
        }
        if let Task::Run(errand) = task
            && !(has_failed && self.is_owed(errand))
        {
            self.listings.remove(errand);
        }
    }

    fn tries_at(&mut self, task: &Task) -> Option<&mut Tries> {
        match task {
            Task::Probe(name) | Task::Run(Errand::Load(name)) => {
                self.tables.get_mut(name).map(|seen| &mut seen.tries)
            }
            Task::Run(errand) => self.listings.get_mut(errand).map(|listing| &mut listing.tries),
        }
    }
}

/// None for what is not due, and otherwise when its last turn was, if it has had one.
type Waiting = Option<Option<Instant>>;

/// The `most` idle ones of `candidates` that have waited longest. They are busy from now on.
fn longest_waiting<'a, K: Clone + 'a>(
    candidates: impl Iterator<Item = (Waiting, &'a K, &'a mut Tries)>,
    most: usize,
) -> Vec<K> {
    let mut due: Vec<_> =
        candidates.filter(|(since, _, tries)| since.is_some() && !tries.is_busy).collect();
    due.sort_by_key(|(since, ..)| *since);
    let start = |(_, key, tries): (_, &K, &mut Tries)| {
        tries.is_busy = true;
        key.clone()
    };
    due.into_iter().take(most).map(start).collect()
}
