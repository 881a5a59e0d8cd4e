//! Commands come one after another, while engines write and an indexer plans, cleans up, holds its lease
//! and loses messages. Half of the commands die, pause or lose a message at a random step. They come from
//! the table's owner, through another spelling of its name, and from clones of its catalog.
//!
//! Nothing that the owner had confirmed may be lost. A stranger's alter or drop must be refused, or else,
//! where lakepin makes no commits, be undone by one command with no file gone.
//!
//! `LAKEPIN_COMMANDS="0 2000"` sets the range of seeds.

use std::collections::BTreeMap;

use iceberg::TableUpdate;
use lakepin_blocks::ObjectId;
use lakepin_lake::{Catalog, TableName};
use lakepin_version::{Consent, alter_with};

use super::*;
use crate::invariants::{Verdict, require};
use crate::planner::{mourn, renew_lease};
use crate::world::now;

const DEFAULT_SEEDS: &str = "0 24";
const BUSY: Duration = Duration::from_secs(900);
const FILTERS: [&str; 3] = ["id", "notes", "\"a.b\""];

#[derive(Debug, Clone, Copy, PartialEq)]
enum Command {
    /// To one of the filters, whose place in the list is one below its field's id.
    Alter(usize),
    Drop,
    Purge,
    Create,
    Bind,
    Keep(u32),
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Sender {
    Owner,
    Spelling,
    CloneElsewhere,
    /// A clone at the same address.
    Twin,
    /// One in which the table has been renamed.
    RenamedTwin,
}

struct Operator {
    run: Run,
    random: Rng,
    /// The clone of the catalog, which may be outdated.
    clone: World,
    makes_commits: bool,
    allows_commits: bool,
    /// The definition of each name that `keep` has confirmed.
    kept: BTreeMap<String, Option<ObjectId>>,
    /// Each command so far, with its fault and its error.
    told: Vec<String>,
}

impl Command {
    async fn run(self, catalog: &Catalog, table: &TableName, allows_commits: bool) -> Result<()> {
        match self {
            Self::Alter(to) => {
                alter_with(catalog, table, |_, _| Ok(spec(&[FILTERS[to]])), true).await.map(drop)
            }
            Self::Drop | Self::Purge => {
                drop_index(catalog, table, if self == Self::Purge { PURGE } else { DROP })
                    .await
                    .map(drop)
            }
            Self::Create => create(catalog, table, &spec(&["id"]), allows_commits).await.map(drop),
            Self::Bind => bind(catalog, table, BindOptions::default()).await.map(drop),
            Self::Keep(tag) => {
                keep(catalog, &catalog.load(table).await?, &tag.to_string(), None).await.map(drop)
            }
        }
    }
}

impl Run {
    /// One indexer, which never stops.
    async fn indexer(self) {
        let catalog = Process::new(&self.world, &self.fates, &self.invariants).catalog();
        let open = || async {
            loop {
                match Planner::open(catalog.clone(), Timing::default()).await {
                    Ok(planner) => return planner,
                    Err(_) => sleep(Duration::from_secs(2)).await,
                }
            }
        };
        let mut planner = open().await;
        loop {
            let (follower, publisher) = (planner.follower.clone(), planner.publisher.clone());
            let store = follower.latest().store;
            let renewing = async {
                while !matches!(follower.refresh().await, Err(Error::NotIndexed(_))) {
                    _ = renew_lease(&store).await;
                    sleep(Duration::from_secs(5)).await;
                }
            };
            let hearing = async {
                loop {
                    _ = publisher.hear_readers().await;
                    sleep(Duration::from_millis(400)).await;
                }
            };
            tokio::select! { biased; () = renewing => {}, () = hearing => {}, () = self.plan(planner) => {} }
            planner = tokio::select! { biased; never = mourn(&catalog, &store) => match never {}, it = open() => it };
        }
    }
}

impl Operator {
    fn index(&self) -> Option<Index> {
        match now(Index::load(&Process::flawless(&self.run.world).catalog(), &name())) {
            Err(Error::NotIndexed(_)) => None,
            index => Some(index.unwrap()),
        }
    }

    /// Says whether the command was confirmed.
    async fn send(&mut self, sender: Sender, command: Command, is_struck: bool) -> bool {
        let (world, table, address) = match sender {
            Sender::Owner => (&self.run.world, "robots.frames", ""),
            Sender::Spelling => (&self.run.world, "robots.FRAMES", ""),
            Sender::CloneElsewhere => (&self.clone, "robots.frames", "elsewhere"),
            Sender::Twin => (&self.clone, "robots.frames", ""),
            Sender::RenamedTwin => (&self.clone, "robots.trial", ""),
        };
        let fault = self.random.choice([
            Fault::Crash,
            Fault::Crash,
            Fault::Crash,
            Fault::Loss,
            Fault::Loss,
            Fault::Pause,
        ]);
        let strike = fault.filter(|_| is_struck).map(|fault| (self.random.usize(..60), fault));
        let (fates, table) = (Fates::new(self.random.u64(..)), table.parse::<TableName>().unwrap());
        fates.lock().forced.extend(strike);
        let mut process = Process::new(world, &fates, &self.run.invariants);
        if sender == Sender::RenamedTwin {
            process.table = table.clone();
        }
        let catalog = process.catalog().with_fingerprint(address).for_command(true);
        let outcome = tokio::select! {
            biased;
            () = process.crashed.notified() => Err("it died".to_owned()),
            done = command.run(&catalog, &table, self.allows_commits) => done.map_err(|it| it.to_string()),
        };
        self.told.push(format!("{sender:?} {command:?} {strike:?}: {outcome:?}"));
        outcome.is_ok()
    }

    /// A command that may be interrupted, and must then work when it is repeated.
    async fn insist(&mut self, command: Command) -> Verdict {
        let is_struck = self.random.bool();
        let is_done = (is_struck && self.send(Sender::Owner, command, true).await)
            || self.send(Sender::Owner, command, false).await;
        require(is_done, "a command of the owner failed without a fault")
    }

    async fn owners_turn(&mut self, command: Command, before: &Index) -> Verdict {
        let is_struck = self.random.bool();
        let is_confirmed = self.send(Sender::Owner, command, is_struck).await;
        let is_decision =
            matches!(command, Command::Alter(_) | Command::Drop | Command::Purge | Command::Bind);
        require(is_confirmed || is_struck || !is_decision, "the owner's decision was refused")?;
        let Some(after) = self.index() else {
            require(matches!(command, Command::Drop | Command::Purge), "the index is gone")?;
            let registry = now(self.registry_of(before).read()).unwrap();
            if command == Command::Purge
                && registry.get(before.registration.id).unwrap().life == Life::Purged
            {
                self.kept.clear();
                return self.insist(Command::Create).await;
            }
            return self.undo_drop(before).await;
        };
        match command {
            _ if !is_confirmed => Ok(()),
            Command::Drop | Command::Purge => Err("a confirmed drop has no effect".into()),
            Command::Alter(to) => require(
                after.latest().columns.filters == [to as i32 + 1],
                "a confirmed alter has no effect",
            ),
            Command::Keep(tag) => {
                let (name, notes) = (tag.to_string(), &after.registration.notes);
                let note = after
                    .table
                    .refs
                    .get(&name)
                    .and_then(|it| notes.tags_on(&name, it.snapshot_id).find(|it| it.is_kept));
                self.kept.insert(name, note.ok_or("a confirmed keep has no note")?.definition);
                Ok(())
            }
            Command::Create | Command::Bind => {
                require(after.latest().id == before.latest().id, "the definition changed")
            }
        }
    }

    fn registry_of(&self, index: &Index) -> RegistryFile {
        RegistryFile::beside(&index.table, index.store.location())
    }

    async fn strangers_turn(
        &mut self,
        sender: Sender,
        command: Command,
        before: &Index,
    ) -> Verdict {
        if self.random.u8(..4) > 0 {
            self.clone = self.run.world.with_cloned_catalog();
        }
        let is_struck = self.random.bool();
        self.send(sender, command, is_struck).await;
        let makes_commits = self.makes_commits && before.may_commit();
        let may_pass = match sender {
            Sender::Twin | Sender::RenamedTwin => !makes_commits,
            _ => false,
        };
        match self.index() {
            Some(after) if after.latest().id == before.latest().id => {
                let consent =
                    |index: &Index| matches!(index.registration.binding.commits, Consent::On(_));
                // Any `create` under the listed name and at a bound address can give it.
                let gives_it = matches!(sender, Sender::Spelling | Sender::Twin)
                    && command == Command::Create
                    && consent(&after);
                require(
                    consent(&after) == consent(before) || gives_it,
                    "a stranger changed the consent",
                )
            }
            _ if !may_pass => Err("a stranger altered or dropped the index".into()),
            Some(_) => {
                self.insist(Command::Alter(before.latest().columns.filters[0] as usize - 1)).await
            }
            None => self.undo_drop(before).await,
        }
    }

    async fn undo_drop(&mut self, before: &Index) -> Verdict {
        sleep(Duration::from_secs(self.random.u64(..100))).await;
        self.insist(Command::Bind).await?;
        let after = self.index().ok_or("a bind did not undo a drop")?;
        let log = now(Versions::load(&after.state, &after.store)).unwrap();
        let served = before.current().and_then(|entry| entry.snapshot_id);
        let retained = served.filter(|&id| after.table.metadata.snapshot_by_id(id).is_some());
        require(after.latest().id == before.latest().id, "a bind brought another definition")?;
        require(retained.is_none_or(|id| log.entry(id).is_some()), "a drop cost a version")
    }

    async fn work(&mut self) -> Verdict {
        use {Command::*, Sender::*};
        self.insist(Create).await?;
        while Instant::now() < self.run.quiet_at {
            // An indexer has found a new index by then, and commits may have landed late.
            let (decided, pause_s) =
                (self.index().map(|it| it.latest().id), self.random.u64(15..40));
            sleep(Duration::from_secs(pause_s)).await;
            let before = self.index().filter(|it| Some(it.latest().id) == decided);
            let before = before.ok_or("a decision was undone")?;
            let (alter, keep) = (Alter(self.random.usize(..3)), Keep(self.random.u32(..)));
            let command =
                self.random.choice([alter, alter, keep, keep, Drop, Purge, Create, Bind]).unwrap();
            match self
                .random
                .choice([Owner, Owner, Owner, Spelling, CloneElsewhere, Twin, Twin, RenamedTwin])
                .unwrap()
            {
                sender if sender == Owner || command == Bind => {
                    self.owners_turn(command, &before).await?
                }
                sender => self.strangers_turn(sender, command, &before).await?,
            }
        }
        Ok(())
    }

    async fn rest(&self) -> Verdict {
        let decided = self.index().map(|it| it.latest().id);
        self.run.fates.lock().rate = 0.0;
        sleep(Duration::from_secs(700)).await;
        let index = self
            .index()
            .filter(|it| Some(it.latest().id) == decided)
            .ok_or("a decision was undone")?;
        for (name, &definition) in &self.kept {
            let found = now(resolve(&index, &WantedSnapshot::Ref(name.clone()))).unwrap();
            let is_kept =
                matches!(found, Resolution::Root(it) if Some(it.definition) == definition);
            require(is_kept, "a kept snapshot was lost")?;
        }
        let mut keys = index.table.metadata.properties().keys().chain(index.table.refs.keys());
        require(
            self.makes_commits || !keys.any(|it| it.starts_with("lakepin")),
            "a commit lacked the consent",
        )?;
        let mut invariants = self.run.invariants.lock();
        invariants.after_commit();
        invariants.at_rest()
    }
}

async fn play(seed: u64) -> Vec<String> {
    let world = World::new(if seed.is_multiple_of(5) { 2 } else { 30 });
    let (manner, deletes_metadata, allows_commits) = match seed % 6 {
        0 => (Manner::Willing, false, true),
        1 => (Manner::RefusesTags, false, true),
        2 => (Manner::DropsTags, false, true),
        3 => (Manner::ReadOnly, false, true),
        4 => (Manner::Willing, true, false),
        _ => (Manner::Willing, true, true),
    };
    {
        let mut lake = world.lake.lock();
        (lake.epoch_ms, lake.manner) = (Some(lake.metadata.last_updated_ms()), manner);
    }
    let deletes =
        ("write.metadata.delete-after-commit.enabled".into(), deletes_metadata.to_string());
    world.apply(&[], vec![TableUpdate::SetProperties { updates: [deletes].into() }]).unwrap();
    let invariants = Arc::new(Mutex::new(Invariants::new(&world)));
    invariants.lock().judges_only_files = true;
    let run = Run { world, fates: Fates::new(seed), invariants, quiet_at: Instant::now() + BUSY };
    {
        let mut fates = run.fates.lock();
        (fates.rate, fates.only_loses) = (fates.random.f64() * 0.01, true);
    }
    let mut operator = Operator {
        run: run.clone(),
        random: run.random(),
        clone: run.world.with_cloned_catalog(),
        makes_commits: manner != Manner::ReadOnly && allows_commits,
        allows_commits,
        kept: BTreeMap::new(),
        told: Vec::new(),
    };
    tokio::spawn(run.clone().indexer());
    let (mut verdict, ()) = tokio::join!(operator.work(), run.engines(false));
    if verdict.is_ok() {
        verdict = operator.rest().await;
    }
    let violations = std::mem::take(&mut run.invariants.lock().violations);
    let with_story = |violation| format!("{violation}, after\n  {}", operator.told.join("\n  "));
    verdict.err().into_iter().chain(violations).map(with_story).collect()
}

#[test]
fn no_stranger_and_no_interrupted_command_costs_a_decision_or_a_file() {
    check_seeds("LAKEPIN_COMMANDS", DEFAULT_SEEDS, play);
}
