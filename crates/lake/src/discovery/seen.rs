//! What discovery knows of the catalog, and what it has yet to find out.

mod certainty;

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use lakepin_storage::StoredFile;
use lakepin_storage::{Home, folder_of};
use tokio::time::Instant;

use super::survey::{Errand, Survey};
use super::tries::Tries;
use crate::{ListedTable, Result, Revision, Storage, TableName};

/// How many tables that were seen before one call loads again. The others wait their turn.
const REVISITS_PER_CALL: usize = 32;
/// How many markers one call reads.
const PROBES_PER_CALL: usize = 16;
/// How many folders of markers one call lists, if reading each marker in turn takes more calls than that.
const FOLDERS_PER_CALL: usize = 4;
/// How long a table that only seems to be indexed is left out, if it is not seen to change.
const PASSED_OVER_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct KnownCatalog {
    pub tables: BTreeMap<TableName, DiscoveredTable>,
    /// The listings of namespaces that are under way, or have failed and are owed.
    listings: BTreeMap<Errand, NamespaceListing>,
    /// The namespaces that the last sweep has come to, since a catalog may name one twice.
    swept: HashSet<Vec<String>>,
    survey: Survey,
    /// The folder of markers that was listed last.
    last_folder: String,
    /// When the last sweep began.
    swept_at: Option<Instant>,
    /// When it was last seen to be under way, with no lapse before.
    confirmed_at: Option<Instant>,
    /// The homes of the tables that are gone, and since when, until a later sweep has had the chance
    /// to find them under new names. None if homes do not matter.
    departed: Option<Vec<(Instant, Home)>>,
}

/// How much depends on a part of a sweep.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Debt {
    /// A recent sweep stands in for it.
    Routine,
    /// Nothing does.
    Urgent,
}

#[derive(Default)]
struct NamespaceListing {
    /// Set if it is part of a sweep. It is then repeated until it succeeds.
    debt: Option<Debt>,
    tries: Tries,
}

#[derive(Default)]
pub(super) struct DiscoveredTable {
    /// The metadata file that `properties` come from.
    pub location: Option<String>,
    pub properties: Vec<String>,
    /// The metadata file that the last listing gave, if it gave any.
    pub listed: Option<String>,
    /// Whether a listing has shown this name. A load alone does not prove that it is a table's own,
    /// since a catalog may answer to other spellings too.
    is_listed: bool,
    /// None until it is loaded, and if homes do not matter.
    pub home: Option<Home>,
    /// That of the most urgent sweep that has listed it.
    debt: Option<Debt>,
    /// None if the table can have none.
    pub marker: Option<SeenRegistry>,
    /// The other places for a marker, which are yet to be read.
    pub other_markers: Vec<(String, Storage)>,
    /// Whether one of those may lead to an index.
    pub is_listed_elsewhere: bool,
    /// Reads of the marker that were refused. They are common, and so are not logged.
    pub refusals: Tries,
    pub visited_at: Option<Instant>,
    pub probed_at: Option<Instant>,
    /// When the marker was written and its size, as its folder's last listing showed.
    marker_stamp: Option<(i64, u64)>,
    /// When a metadata file was found to name the index of another table.
    pub passed_over: Option<(Arc<str>, Instant)>,
    /// Whether the last sweep gave a reason to load it again.
    pub may_have_changed: bool,
    /// Until it is, a load that fails is repeated.
    pub is_loaded: bool,
    pub tries: Tries,
}

#[derive(Clone)]
pub(super) struct SeenRegistry {
    pub storage: Storage,
    pub location: String,
    pub revision: Option<Revision>,
    pub has_contents: bool,
}

/// One piece of work.
#[derive(Debug)]
pub(super) enum DiscoveryTask {
    Run(Errand),
    /// Reads only a table's marker.
    Probe(TableName),
}

impl DiscoveredTable {
    pub fn has(&self, property: &str) -> bool {
        self.properties.iter().any(|name| name == property)
    }

    fn is_indexed(&self, property: &str) -> bool {
        self.has(property)
            || self.is_listed_elsewhere
            || self.marker.as_ref().is_some_and(|marker| marker.has_contents)
    }

    fn is_passed_over(&self) -> bool {
        self.passed_over.as_ref().is_some_and(|(_, at)| at.elapsed() < PASSED_OVER_FOR)
    }

    /// The home of the table `name`, with what a listing adds, since a load may come late or never.
    fn whole_home(&self, name: &TableName) -> Home {
        let mut home = self.home.clone().unwrap_or_else(|| Home::new(name.clone()));
        if let Some(listed) = self.listed.as_ref().filter(|_| self.listed != self.location) {
            home.add_location(folder_of(listed));
        }
        home
    }

    pub fn note_metadata_file(&mut self, location: &str) {
        self.passed_over.take_if(|(judged, _)| **judged != *location);
    }
}

impl KnownCatalog {
    pub fn new(needs_homes: bool) -> Self {
        Self { departed: needs_homes.then(Vec::new), ..Self::default() }
    }

    pub fn indexed(&self, property: &str) -> Vec<TableName> {
        let is_found = |seen: &DiscoveredTable| seen.is_indexed(property) && !seen.is_passed_over();
        self.tables.iter().filter(|(_, seen)| is_found(seen)).map(|it| it.0.clone()).collect()
    }

    pub fn has_begun(&self) -> bool {
        self.swept_at.is_some()
    }

    /// Begins a listing of the whole catalog, with the namespaces at its `top`.
    pub fn begin_sweep(&mut self, began_at: Instant, top: Vec<Vec<String>>) {
        let debt = self.note_sweep(began_at);
        self.swept.clear();
        self.take_namespaces(&[], top, Some(debt));
    }

    /// Takes in a listing of the whole catalog that was made at once.
    pub fn take_sweep(&mut self, began_at: Instant, listed: Vec<ListedTable>) {
        let debt = self.note_sweep(began_at);
        self.take_tables(|_| true, listed, Some(debt));
        // Such a listing misses no table that was renamed.
        self.swept_at = Some(Instant::now());
    }

    fn note_sweep(&mut self, began_at: Instant) -> Debt {
        let debt = if self.is_valid() { Debt::Routine } else { Debt::Urgent };
        (self.swept_at, self.confirmed_at) = (Some(began_at), Some(began_at));
        debt
    }

    /// Takes in the namespaces directly in `parent`. A sweep goes on into them.
    pub fn take_namespaces(
        &mut self,
        parent: &[String],
        found: Vec<Vec<String>>,
        debt: Option<Debt>,
    ) {
        let children: HashSet<_> = found.iter().map(Vec::as_slice).collect();
        let is_gone = |namespace: &[String]| {
            namespace.len() > parent.len()
                && namespace.starts_with(parent)
                && !(parent.len() + 1..=namespace.len()).any(|n| children.contains(&namespace[..n]))
        };
        if debt.is_some() {
            self.forget(|name| is_gone(&name.namespace));
            self.listings.retain(|errand, _| !is_gone(errand.namespace()));
            for child in found.iter().filter(|child| self.swept.insert(child.to_vec())) {
                for errand in [Errand::ListTables, Errand::ListNamespaces] {
                    let listing = self.listings.entry(errand(child.clone())).or_default();
                    listing.debt = debt.max(listing.debt.filter(|_| !listing.tries.is_refused()));
                    listing.tries.hurry();
                }
            }
        }
        self.survey.take_children(parent, found);
    }

    /// Takes in a listing that holds every table for which `covers` is true.
    pub fn take_tables(
        &mut self,
        covers: impl Fn(&TableName) -> bool,
        listed: Vec<ListedTable>,
        debt: Option<Debt>,
    ) {
        let names: HashSet<_> = listed.iter().map(|table| &table.name).collect();
        self.forget(|name| covers(name) && !names.contains(name));
        for ListedTable { name, location } in listed {
            let seen = self.tables.entry(name).or_default();
            seen.may_have_changed |=
                debt.is_some() && (location.is_none() || location != seen.location);
            seen.debt = debt.max(seen.debt.filter(|_| !seen.tries.is_refused()));
            (seen.listed, seen.is_listed) = (location, true);
        }
    }

    /// Forgets the tables that the catalog has said are gone.
    pub fn forget(&mut self, is_gone: impl Fn(&TableName) -> bool) {
        let gone: Vec<_> = self.tables.extract_if(.., |name, _| is_gone(name)).collect();
        for (name, seen) in gone {
            let counted = seen.is_listed || !self.lists_a_spelling_of(&name);
            if let Some(departed) = self.departed.as_mut().filter(|_| counted) {
                departed.push((Instant::now(), seen.whole_home(&name)));
            }
        }
    }

    /// Set if `errand` is part of a sweep.
    pub fn debt_of(&self, errand: &Errand) -> Option<Debt> {
        self.listings.get(errand)?.debt
    }

    /// Plans the survey's next request, if `spacing` has passed since its last.
    pub fn survey(&mut self, property: &str, spacing: Duration) -> Option<DiscoveryTask> {
        let tables = self.tables.iter().filter(|(_, seen)| seen.is_listed);
        let tables = tables.map(|(name, seen)| (name, seen.is_indexed(property)));
        let is_failing =
            |listing: &NamespaceListing| listing.tries.error().is_some_and(|it| it.is_transient());
        let owed = self.listings.iter().filter(|(_, it)| is_failing(it)).map(|(errand, _)| errand);
        let errand = self.survey.next(tables, owed, spacing)?;
        let tries = match &errand {
            Errand::Load(name) => &mut self.tables.get_mut(name)?.tries,
            _ => &mut self.listings.entry(errand.clone()).or_default().tries,
        };
        (!std::mem::replace(&mut tries.is_busy, true)).then_some(DiscoveryTask::Run(errand))
    }

    /// Plans the listings and the loads that have not been tried yet.
    pub fn untried(&mut self) -> Vec<DiscoveryTask> {
        let is_new = |tries: &Tries| tries.error().is_none().then_some(None);
        let mut tasks = self.choose_listings(usize::MAX, is_new);
        let new = self.choose(usize::MAX, |seen| seen.visited_at.is_none().then_some(None));
        tasks.extend(new.map(|name| DiscoveryTask::Run(Errand::Load(name))));
        tasks
    }

    /// Plans the repeats, and the loads of changed tables, that have waited longest.
    pub fn due(&mut self) -> Vec<DiscoveryTask> {
        let mut tasks = self.choose_listings(REVISITS_PER_CALL, |it| it.due_since().map(Some));
        let visits = self.choose(REVISITS_PER_CALL, |seen| {
            let is_owed = !seen.is_loaded && seen.tries.due_since().is_some();
            (seen.may_have_changed || is_owed).then_some(seen.visited_at)
        });
        tasks.extend(visits.map(|name| DiscoveryTask::Run(Errand::Load(name))));
        self.tables.values_mut().for_each(|seen| seen.may_have_changed = false);
        tasks
    }

    /// The next folders to list for new markers, each with a storage that reaches it.
    pub fn marker_folders(&mut self, property: &str) -> Vec<(String, Storage)> {
        let unindexed = self.tables.values().filter(|seen| !seen.has(property));
        let markers: Vec<_> = unindexed.filter_map(|seen| seen.marker.as_ref()).collect();
        if markers.len() <= PROBES_PER_CALL * FOLDERS_PER_CALL {
            return Vec::new();
        }
        let folders: BTreeMap<_, _> = (markers.iter())
            .filter_map(|it| Some((it.location.rsplit_once('/')?.0, &it.storage)))
            .collect();
        let (earlier, later): (Vec<_>, Vec<_>) =
            folders.into_iter().partition(|(folder, _)| **folder <= *self.last_folder);
        let next = later.into_iter().chain(earlier).take(FOLDERS_PER_CALL);
        let next: Vec<_> = next.map(|(folder, it)| (folder.to_owned(), it.clone())).collect();
        self.last_folder = next.last().map(|(folder, _)| folder.clone()).unwrap_or_default();
        next
    }

    /// Lets the markers that are new among the `files` of `folder` be read before all others.
    pub fn take_markers(&mut self, folder: &str, files: &[StoredFile]) {
        let stamp = |it: &StoredFile| (format!("{folder}/{}", it.name), (it.modified_ms, it.size));
        let stamps: BTreeMap<_, _> = files.iter().map(stamp).collect();
        for seen in self.tables.values_mut() {
            let now = seen.marker.as_ref().and_then(|it| stamps.get(&it.location)).copied();
            if now.is_some() && now != seen.marker_stamp {
                (seen.marker_stamp, seen.probed_at) = (now, None);
            }
        }
    }

    /// Plans the probes that have waited longest.
    pub fn probes(&mut self, property: &str) -> Vec<DiscoveryTask> {
        let probes = self.choose(PROBES_PER_CALL, |seen| {
            let is_due = seen.refusals.error().is_none() || seen.refusals.due_since().is_some();
            (seen.marker.is_some() && !seen.has(property) && is_due).then_some(seen.probed_at)
        });
        probes.map(DiscoveryTask::Probe).collect()
    }

    fn choose_listings(
        &mut self,
        most: usize,
        since: impl Fn(&Tries) -> DueSince,
    ) -> Vec<DiscoveryTask> {
        let listings = self.listings.iter_mut();
        let listings = listings.map(|(errand, it)| (since(&it.tries), errand, &mut it.tries));
        longest_waiting(listings, most).into_iter().map(DiscoveryTask::Run).collect()
    }

    fn choose<F: Fn(&DiscoveredTable) -> DueSince>(
        &mut self,
        most: usize,
        since: F,
    ) -> impl Iterator<Item = TableName> + use<F> {
        let tables = self.tables.iter_mut();
        longest_waiting(tables.map(|(name, seen)| (since(seen), name, &mut seen.tries)), most)
            .into_iter()
    }

    /// Whether the last try at `task` failed.
    pub fn is_failing(&mut self, task: &DiscoveryTask) -> bool {
        self.tries_at(task).is_some_and(|tries| tries.error().is_some())
    }

    /// Notes how `task` has ended. A failure is logged once, however often it repeats.
    pub fn end(&mut self, task: &DiscoveryTask, outcome: Result<()>) {
        let has_failed = outcome.is_err();
        let error = self.tries_at(task).and_then(|tries| tries.end(outcome));
        match (task, error) {
            (_, None) => {}
            (
                DiscoveryTask::Probe(table) | DiscoveryTask::Run(Errand::Load(table)),
                Some(error),
            ) => {
                tracing::warn!(%table, %error, "cannot tell whether a table is indexed");
            }
            (DiscoveryTask::Run(errand), Some(error)) => {
                let namespace = errand.namespace().join(".");
                tracing::warn!(namespace, %error, "cannot list a namespace");
            }
        }
        if let DiscoveryTask::Run(errand) = task
            && !(has_failed && self.debt_of(errand).is_some())
        {
            self.listings.remove(errand);
        }
    }

    fn tries_at(&mut self, task: &DiscoveryTask) -> Option<&mut Tries> {
        match task {
            DiscoveryTask::Probe(name) | DiscoveryTask::Run(Errand::Load(name)) => {
                self.tables.get_mut(name).map(|seen| &mut seen.tries)
            }
            DiscoveryTask::Run(errand) => {
                self.listings.get_mut(errand).map(|listing| &mut listing.tries)
            }
        }
    }
}

/// None for what is not due, and otherwise when its last turn was, if it has had one.
type DueSince = Option<Option<Instant>>;

/// The `most` idle ones of `candidates` that have waited longest. They are busy from now on.
fn longest_waiting<'a, K: Clone + 'a>(
    candidates: impl Iterator<Item = (DueSince, &'a K, &'a mut Tries)>,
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spelling_that_no_listing_has_shown_is_never_surveyed_and_is_no_neighbour() {
        let (own, other): (TableName, TableName) = ("a.t".parse().unwrap(), "A.t".parse().unwrap());
        let mut known = KnownCatalog::new(true);
        known.take_sweep(Instant::now(), vec![ListedTable { name: own.clone(), location: None }]);
        known.tables.entry(other.clone()).or_default();
        for _ in 0..50 {
            if let Some(DiscoveryTask::Run(errand)) = known.survey("indexed", Duration::ZERO) {
                assert_ne!(errand.namespace(), other.namespace);
            }
        }
        for _ in ["while it is known", "once it is forgotten"] {
            assert!(known.neighbours().homes.iter().map(|home| &home.table).eq([&own]));
            known.forget(|name| *name == other);
        }
    }

    #[test]
    fn a_loaded_table_that_no_listing_has_shown_is_a_neighbour() {
        let unlisted: TableName = "people.eu.pay".parse().unwrap();
        let mut known = KnownCatalog::new(true);
        let listed = ListedTable { name: "a.t".parse().unwrap(), location: None };
        known.take_sweep(Instant::now(), vec![listed]);
        known.tables.entry(unlisted.clone()).or_default();
        for _ in ["while it is known", "just after it has gone"] {
            assert!(known.neighbours().homes.iter().any(|home| home.table == unlisted));
            known.forget(|name| *name == unlisted);
        }
    }
}
