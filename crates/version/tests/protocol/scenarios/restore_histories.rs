//! Commands, backups and restores in any order, beside an indexer and a node that each read only at their turn.
//!
//! - No command since the last restore of `_lakepin` is undone, and the node follows it.
//! - The indexer writes back what it knew, at any address. With commits, so does the table.
//! - No commit follows an `off` until the next `on`, and every address finds the index.
//!
//! `RESTORE_SEEDS=10000` sets how many random histories run.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;

use super::restores::{Backup, IMPORTS};
use super::*;
use crate::invariants::{Verdict, require};
use crate::world::Lake;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Life,
    Words,
    Folder,
    Consent,
    Name,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Event {
    /// Each subject has two values, of which `true` is `bind`, the second definition, and so on.
    Decide(Subject, bool),
    OnDies,
    BackUp,
    Restore,
    Lose,
    BackUpCatalog,
    RestoreCatalog,
    Restart,
    IndexersTurn,
    NodesTurn,
}

use Event::*;
use Subject::*;

struct History {
    world: World,
    head: i64,
    indexers_address: &'static str,
    indexer: Option<Planner>,
    node: Option<Follower>,
    backup: Backup,
    /// Whether the registry has been lost since, so that later decisions do not follow the backup's.
    is_abandoned: bool,
    catalog_backup: Lake,
    /// The last value that a command has confirmed.
    last: BTreeMap<Subject, bool>,
    /// The subjects that were decided since the last restore.
    fresh: BTreeSet<Subject>,
    /// Those whose last decision the indexer has read.
    known: BTreeSet<Subject>,
    /// Those whose last decision the table records.
    recorded: BTreeSet<Subject>,
    is_off: bool,
    /// Whether the registry has gone back since the indexer's last turn.
    has_gone_back: bool,
    checked: usize,
}

impl History {
    async fn new(has_commits: bool, indexers_address: &'static str) -> Self {
        let world = World::new(9);
        let head = world.append();
        create(&Process::flawless(&world).catalog(), &name(), &spec(&["id"]), has_commits)
            .await
            .unwrap();
        let (last, fresh, known, recorded) = Default::default();
        let (backup, catalog_backup) = (Backup::of(&world), world.lake.lock().clone());
        let mut history = Self {
            world,
            head,
            indexers_address,
            indexer: None,
            node: None,
            backup,
            is_abandoned: false,
            catalog_backup,
            last,
            fresh,
            known,
            recorded,
            is_off: !has_commits,
            has_gone_back: false,
            checked: 0,
        };
        for event in [IndexersTurn, NodesTurn, BackUp, BackUpCatalog] {
            history.take(event).await.unwrap();
        }
        history
    }

    fn catalog(&self, address: &str) -> Catalog {
        Process::flawless(&self.world).catalog().with_fingerprint(address)
    }

    /// What a process at `address` finds as it starts.
    async fn index(&self, address: &str) -> Option<Index> {
        match Index::load(&self.catalog(address), &name()).await {
            Err(Error::NotIndexed(_)) => None,
            index => Some(index.unwrap()),
        }
    }

    async fn run(&self, subject: Subject, value: bool) -> Result<()> {
        let (catalog, name, imports) = (&self.catalog(""), &name(), &[IMPORTS.to_owned()][..]);
        match (subject, value) {
            (Life, true) => bind(catalog, name, BindOptions::default()).await.map(drop),
            (Life, false) => {
                drop_index(catalog, name, DropOptions { removes_guard: false, ..DROP })
                    .await
                    .map(drop)
            }
            (Words, _) => {
                let edit = |_, _: &_| Ok(spec(&[if value { "notes" } else { "id" }]));
                alter_with(catalog, name, edit, true).await.map(drop)
            }
            (Folder, true) => change_folders(catalog, name, [imports, &[]], true).await,
            (Folder, false) => change_folders(catalog, name, [&[], imports], true).await,
            (Consent, commits) => {
                let choice = CommitChoice { commits, removes_guard: false, needs_no_witness: true };
                choose_commits(catalog, name, choice).await.map(drop)
            }
            (Name, true) => {
                keep_with(catalog, &catalog.load(name).await?, "paper", Some(self.head), true)
                    .await
                    .map(drop)
            }
            (Name, false) => {
                release_with(catalog, &catalog.load(name).await?, "paper", true).await.map(drop)
            }
        }
    }

    fn forget(&mut self, subject: Subject) {
        for subjects in [&mut self.fresh, &mut self.known, &mut self.recorded] {
            subjects.remove(&subject);
        }
    }

    async fn decide(&mut self, subject: Subject, value: bool) -> Verdict {
        let before = self.index("").await;
        // Without an index or a note, these have only the table to go by.
        let has_nothing_to_end = match &before {
            None => (subject, value) != (Life, true),
            Some(index) => (subject, value) == (Name, false) && !self.value_in(index, Name),
        };
        if has_nothing_to_end {
            return Ok(());
        }
        if (subject, value) == (Name, true) && !self.world.lake.lock().refs().contains_key("paper")
        {
            self.world.tag("paper", self.head);
        }
        let commits = self.world.lake.lock().commits;
        let outcome = self.run(subject, value).await;
        let has_committed = self.world.lake.lock().commits != commits;
        self.forget(subject);
        if matches!(subject, Life | Consent) {
            // A drop ends the consent, and either command may take the record away.
            self.forget(Consent);
            self.recorded.clear();
        }
        if subject == Consent {
            self.is_off = !value && (self.is_off || outcome.is_ok());
        }
        if outcome.is_ok() {
            self.last.insert(subject, value);
            self.fresh.insert(subject);
            let is_recorded =
                matches!((subject, value), (Words, _) | (Folder, false)) && has_committed;
            // Nothing orders this and what an indexer remembers from before, if the registry goes back again.
            let may_fork = self.has_gone_back && self.indexer.is_some();
            self.recorded.extend((is_recorded && !may_fork).then_some(subject));
        }
        require(
            !(has_committed && self.is_off) || subject == Consent,
            "a command commits after an off",
        )
    }

    fn value_in(&self, index: &Index, subject: Subject) -> bool {
        match subject {
            Life => true,
            Words => index.latest().columns.filters == [2],
            Folder => index.folders().all.contains(IMPORTS),
            Consent => {
                matches!(index.registration.binding.commits, lakepin_version::Consent::On(_))
            }
            Name => index.registration.notes.by_name("paper", self.head).is_some(),
        }
    }

    fn check(
        &mut self,
        index: Option<&Index>,
        subjects: BTreeSet<Subject>,
        fault: &str,
    ) -> Verdict {
        for subject in subjects {
            let found = index.map(|it| self.value_in(it, subject));
            let Some(found) = found.or((subject == Life).then_some(false)) else { continue };
            self.checked += 1;
            require(found == self.last[&subject], &format!("{fault}: {subject:?}"))?;
        }
        Ok(())
    }

    /// It lasts until a catalog that has gone back no longer passes for one that lags.
    async fn indexers_turn(&mut self) -> Verdict {
        let commits = self.world.lake.lock().commits;
        for _ in 0..3 {
            if self.indexer.is_none() {
                let catalog = self.catalog(self.indexers_address);
                self.indexer = Planner::open(catalog, Timing::default()).await.ok();
            }
            let Some(planner) = &mut self.indexer else { break };
            if let Err(Error::NotIndexed(_)) = planner.step(false).await {
                self.take_indexer();
            } else {
                _ = planner.publisher.tend().await;
            }
            sleep(Duration::from_secs(31)).await;
        }
        let has_committed = self.world.lake.lock().commits != commits;
        require(!(has_committed && self.is_off), "an indexer commits after an off")?;
        if self.indexer.is_none() {
            return Ok(());
        }
        self.has_gone_back = false;
        let Some(index) = self.index("").await else {
            // One that is not bound may have known only the record.
            return require(
                !self.indexers_address.is_empty() && self.known.is_empty(),
                "the index is lost",
            );
        };
        let served = index.state.current.map(|it| it.definition);
        require(served == Some(index.latest().id), "another definition than the latest serves")?;
        self.check(Some(&index), self.known.clone(), "a restore undoes what the indexer knew")?;
        self.known.extend(self.fresh.iter().filter(|it| **it != Life));
        Ok(())
    }

    fn take_indexer(&mut self) {
        self.indexer = None;
        self.known.clear();
    }

    async fn nodes_turn(&mut self) -> Verdict {
        for _ in 0..2 {
            if let Some(node) = &self.node
                && node.refresh().await.is_err()
            {
                self.node = None;
            }
            sleep(Duration::from_secs(31)).await;
        }
        if self.node.is_none() {
            self.node = Follower::open(&self.catalog("node"), &name()).await.ok();
        }
        let index = self.node.as_ref().map(Follower::latest);
        self.check(index.as_ref(), self.fresh.clone(), "a running node ignores a command")
    }

    async fn take(&mut self, event: Event) -> Verdict {
        match event {
            Decide(subject, value) => self.decide(subject, value).await?,
            OnDies => {
                self.world.lake.lock().failing_until = Instant::now() + Duration::from_secs(3600);
                self.decide(Consent, true).await?;
                self.world.lake.lock().failing_until = Instant::now();
            }
            BackUp => (self.backup, self.is_abandoned) = (Backup::of(&self.world), false),
            Restore => {
                self.backup.restore(&self.world);
                self.has_gone_back = true;
                self.fresh.clear();
                if self.is_abandoned {
                    self.known.clear();
                    self.recorded.clear();
                }
            }
            Lose => {
                Backup::default().restore(&self.world);
                self.fresh.clear();
                (self.is_abandoned, self.has_gone_back) = (true, true);
            }
            BackUpCatalog => self.catalog_backup = self.world.lake.lock().clone(),
            RestoreCatalog => {
                self.world.restore_backup(&self.catalog_backup);
                self.recorded.clear();
                // A registry that has forgotten a name takes no note of its release, and the tag is back.
                self.known.retain(|it| *it != Name || self.last[&Name]);
                // With a restore of `_lakepin`, that leaves no trace of an `off`.
                self.is_off = false;
            }
            Restart => self.take_indexer(),
            IndexersTurn => self.indexers_turn().await?,
            NodesTurn => self.nodes_turn().await?,
        }
        let (index, elsewhere) = (self.index("").await, self.index("node").await);
        require(index.is_some() == elsewhere.is_some(), "another address finds no index")?;
        self.check(
            index.as_ref(),
            self.fresh.clone(),
            "a command since the last restore is undone",
        )?;
        self.check(index.as_ref(), self.recorded.clone(), "a restore undoes what the table records")
    }
}

/// How many values were checked.
fn play(setting: u64, events: &[Event]) -> usize {
    let (has_commits, address) = (setting % 2 == 1, if setting % 4 < 2 { "" } else { "other" });
    let play = async {
        let mut history = History::new(has_commits, address).await;
        for (at, &event) in events.iter().enumerate() {
            if let Err(fault) = history.take(event).await {
                panic!("{fault}, in setting {setting} after {:?}", &events[..=at]);
            }
        }
        history.checked
    };
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().start_paused(true).build().unwrap().block_on(play)
}

/// L608, W609, S610, L612 and H631.
#[test]
fn the_histories_that_broke_the_order_by_numbers_hold() {
    let [drop, bind] = [false, true].map(|it| Decide(Life, it));
    let [alter_back, alter] = [false, true].map(|it| Decide(Words, it));
    let [withdraw, accept] = [false, true].map(|it| Decide(Folder, it));
    let [off, on] = [false, true].map(|it| Decide(Consent, it));
    let [release, keep] = [false, true].map(|it| Decide(Name, it));
    for turn in [IndexersTurn, NodesTurn] {
        let histories: [&[Event]; 12] = [
            &[alter, alter_back, turn, Restore, drop, turn],
            &[alter, alter_back, turn, Restore, alter, turn],
            &[alter, turn, Restore, alter_back, turn],
            &[drop, bind, turn, Restore, on, turn],
            &[accept, BackUp, alter, withdraw, turn, Restore, accept, turn],
            &[accept, BackUp, withdraw, turn, Restore, turn],
            &[keep, BackUp, alter, keep, turn, Restore, release, turn],
            &[keep, turn, Restore, turn],
            &[OnDies, BackUp, off, Restore, turn, keep, bind, turn],
            &[off, accept, turn, Lose, turn],
            &[on, RestoreCatalog, turn],
            &[off, Restore, turn],
        ];
        for (events, setting) in itertools::iproduct!(histories, 0..4) {
            play(setting, events);
        }
    }
}

#[test]
fn no_history_of_restores_undoes_a_decision() {
    let seeds = std::env::var("RESTORE_SEEDS").map_or(300, |it| it.parse().unwrap());
    let commands = itertools::iproduct!([Life, Words, Folder, Consent, Name], [false, true]);
    let mut all: Vec<_> = commands.map(|(subject, value)| Decide(subject, value)).collect();
    all.extend([OnDies, BackUp, Restore, Lose, BackUpCatalog, RestoreCatalog, Restart]);
    all.extend([Decide(Life, true), Restore, IndexersTurn, IndexersTurn, NodesTurn]);
    let run = |seed| {
        // Each history has only some kinds of event, so that those meet often.
        let mut random = fastrand::Rng::with_seed(seed);
        let kinds: Vec<_> = all.iter().copied().filter(|_| random.u8(..3) > 0).collect();
        let events: Vec<_> = (0..40).map(|_| *random.choice(&kinds).unwrap()).collect();
        play(seed, &events)
    };
    let checked: usize = (0..seeds).into_par_iter().map(run).sum();
    assert!(checked as u64 > 30 * seeds, "only {checked} values were checked");
}
