//! All that can happen. Commands and indexers change the registry with the product's own methods.

use std::fmt;
use std::sync::Arc;

use lakepin_blocks::ObjectId;
use lakepin_version::{IndexLookup, Life, Registration, Registry, Right, TagNote};

use crate::rules::Rules;
use crate::world::{ELSEWHERE, MOVED, Name, Record, Store, Table, World};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Create,
    Alter,
    DropIndex,
    Bind(ObjectId),
    Keep,
    Index,
    Write,
    DropTable,
    RenameTo(Name),
    RegisterAs(Name),
    Replace,
    ReplaceWithoutGuard,
    BeginReplace,
    FinishReplace,
    BackUp,
    RestoreCatalog,
    RestoreTable,
    MoveCatalog,
    CloneElsewhere,
    CloneInPlace,
    LoseFolders,
    LoseRegistry,
    RestoreStore,
}

#[derive(Clone, Copy)]
pub struct Event {
    pub kind: Kind,
    /// The catalog, which is 0 for the real one.
    pub at: usize,
    pub table: Option<Name>,
}

impl fmt::Display for Event {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let table = self.table.map(|name| format!("{name:?}: ")).unwrap_or_default();
        write!(f, "{table}{:?}{}", self.kind, if self.at > 0 { " in the clone" } else { "" })
    }
}

/// Takes an event that is possible, and its effect.
type Offer<'a> = &'a mut dyn FnMut(Kind, &dyn Fn(&mut World));

pub fn steps(rules: Rules, world: &World) -> Vec<(Event, World)> {
    let mut steps = Vec::new();
    let mut add = |kind, at, table, effect: &dyn Fn(&mut World)| {
        let mut after = world.clone();
        effect(&mut after);
        steps.push((Event { kind, at, table }, after));
    };
    for (at, catalog) in world.catalogs.iter().enumerate() {
        for table in catalog.tables() {
            let offer: Offer = &mut |kind, effect| add(kind, at, Some(table.name), effect);
            let place = Place { at, address: catalog.address, table };
            place.lakepin_steps(world, rules.verdict(&world.store, catalog, table), offer);
            place.engine_steps(world, offer);
        }
    }
    for table in world.catalog_backup.tables() {
        if world.catalogs[0]
            .tables()
            .all(|it| it.name == table.name || it.identity != table.identity)
        {
            add(Kind::RestoreTable, 0, Some(table.name), &|it| it.catalogs[0].put(table.clone()));
        }
    }
    operator_steps(world, &mut |kind, effect| add(kind, 0, None, effect));
    steps
}

impl World {
    /// One table, which has been indexed.
    pub fn first() -> Self {
        let (bare, mut world) = (Self::bare().catalog_backup, Self::bare());
        let place = Place { at: 0, address: bare.address, table: bare.load(Name::Frames).unwrap() };
        place.create(&mut world);
        let index = world.store.registry.indexes()[0].clone();
        place.index(&mut world, &index);
        world
    }
}

/// A table in one of the catalogs.
#[derive(Clone, Copy)]
struct Place<'a> {
    at: usize,
    address: &'static str,
    table: &'a Table,
}

impl Place<'_> {
    fn lakepin_steps(self, world: &World, verdict: IndexLookup, offer: Offer) {
        let (registry, record) = (&world.store.registry, self.table.record.as_ref());
        let known = record.map_or_else(|| registry.clone(), |it| registry.with_record(&it.0));
        if let IndexLookup::Served(index, right @ Right::Follow { .. }) = &verdict {
            offer(Kind::Keep, &|world| self.keep(world, index));
            offer(Kind::Index, &|world| self.index(world, index));
            if right.may_decide() {
                offer(Kind::Alter, &|world| {
                    let definition = world.new_definition();
                    self.decide(world, index, |index| index.alter(definition));
                });
                let end = |index: &mut Registration| index.end(Life::Dropped { at_ms: 0 });
                offer(Kind::DropIndex, &|world| self.decide(world, index, end));
            }
        } else if self.may_create(&known) {
            offer(Kind::Create, &|world| self.create(world));
        }
        for index in known.indexes().iter().filter(|_| self.at == 0) {
            let former = match &verdict {
                IndexLookup::Served(its, right) if its.id == index.id && right.may_decide() => {
                    continue;
                }
                IndexLookup::Served(its, Right::Follow { .. }) if its.id != index.id => {
                    Some(&**its)
                }
                _ => None,
            };
            offer(Kind::Bind(index.id), &|world| self.bind(world, index, former));
        }
    }

    fn may_create(self, known: &Registry) -> bool {
        known.indexes().iter().any(|index| index.binding.has_address(self.address))
            || known.indexes().iter().all(|index| !index.is_live())
    }

    fn create(self, world: &mut World) {
        let new =
            Registration::new(world.new_definition(), self.table.name.full().clone(), self.address);
        world.truth.foreign.extend((self.address == ELSEWHERE).then_some(new.id));
        self.confirm(world, new);
    }

    fn bind(self, world: &mut World, index: &Registration, former: Option<&Registration>) {
        if let Some(former) = former.filter(|it| self.table.stamp == Some(it.id)) {
            world.store.registry.supersede(former, index.id, self.address);
            world.truth.superseded.push(former.id);
        }
        world.truth.superseded.retain(|id| *id != index.id);
        let mut index = index.clone();
        index.bind(self.table.name.full().clone(), self.address, false);
        world.store.newest.remove(&index.id);
        self.confirm(world, index);
    }

    fn decide(
        self,
        world: &mut World,
        index: &Registration,
        change: impl FnOnce(&mut Registration),
    ) {
        let mut index = self.renamed(index);
        world.store.registry.put(index.clone());
        change(&mut index);
        self.confirm(world, index);
    }

    fn keep(self, world: &mut World, index: &Registration) {
        let (note, mut index) =
            (TagNote::new(self.table.head().into(), index.latest().id), index.clone());
        index.notes.add_tag("paper", note);
        self.note(world, index);
    }

    fn index(self, world: &mut World, index: &Registration) {
        world.store.newest.insert(index.id, self.table.head());
        let is_bound = index.binding.has_address(self.address);
        self.note(world, if is_bound { self.renamed(index) } else { index.clone() });
    }

    fn renamed(self, index: &Registration) -> Registration {
        let (name, mut index) = (self.table.name.full(), index.clone());
        if !index.binding.has_name(name) {
            index.rename(Some(name.clone()));
        }
        index
    }

    /// An address that is not bound adds only notes to the registry.
    fn note(self, world: &mut World, index: Registration) {
        let registry = &mut world.store.registry;
        if index.binding.has_address(self.address) {
            registry.put(index.clone());
        } else if let Some(stored) = registry.get(index.id) {
            registry
                .put(Registration { notes: index.notes.clone(), ..Registration::clone(stored) });
        }
        self.record(world, index);
    }

    fn confirm(self, world: &mut World, index: Registration) {
        let (truth, identity) = (&mut world.truth, self.table.identity);
        truth.confirmed.remove(&index.id);
        truth.owned.retain(|&table, &mut its| table != identity && its != index.id);
        if index.is_live() {
            truth.confirmed.insert(index.id, index.latest().id);
            truth.owned.insert(identity, index.id);
        }
        world.store.registry.put(index.clone());
        self.record(world, index);
    }

    fn record(self, world: &mut World, index: Registration) {
        let stamp = index.is_live().then_some(index.id);
        let record = stamp.map(|_| Record(Arc::new(index)));
        world.catalogs[self.at].put(Table { stamp, record, ..*self.table });
    }

    fn engine_steps(self, world: &World, offer: Offer) {
        let Self { at, table, .. } = self;
        offer(Kind::Write, &|world| {
            let snapshots = table.snapshots | 1 << world.new_number();
            world.catalogs[at].put(Table { snapshots, ..table.clone() });
        });
        offer(Kind::DropTable, &|world| world.catalogs[at].remove(table.name));
        let free = Name::ALL.into_iter().filter(|&name| world.catalogs[at].load(name).is_none());
        for name in free.clone() {
            offer(Kind::RenameTo(name), &|world| {
                world.catalogs[at].remove(table.name);
                world.catalogs[at].put(Table { name, ..table.clone() });
            });
        }
        if at > 0 {
            return;
        }
        for name in free {
            offer(Kind::RegisterAs(name), &|world| {
                let identity = world.new_number();
                world.catalogs[0].put(Table { name, identity, ..table.clone() });
                world.truth.has_twins = true;
            });
        }
        let replace = |world: &mut World, loaded: &Table, stamp| {
            world.catalogs[0].put(Table { stamp, record: None, ..*loaded });
        };
        offer(Kind::Replace, &|world| replace(world, table, table.stamp));
        offer(Kind::ReplaceWithoutGuard, &|world| replace(world, table, None));
        match &world.replacing {
            None => offer(Kind::BeginReplace, &|world| world.replacing = Some(table.clone())),
            Some(loaded) if (loaded.name, loaded.identity) == (table.name, table.identity) => {
                offer(Kind::FinishReplace, &|world| {
                    replace(world, loaded, loaded.stamp);
                    world.replacing = None;
                });
            }
            Some(_) => {}
        }
    }
}

fn operator_steps(world: &World, offer: Offer) {
    let real = &world.catalogs[0];
    offer(Kind::BackUp, &|world| {
        world.catalog_backup = real.clone();
        world.store_backup = Some(Arc::new(world.store.clone()));
    });
    offer(Kind::RestoreCatalog, &|world| {
        world.catalogs[0] = world.catalog_backup.clone();
        world.catalogs[0].address = real.address;
    });
    offer(Kind::MoveCatalog, &|world| world.catalogs[0].address = MOVED);
    if world.catalogs.len() == 1 {
        offer(Kind::CloneElsewhere, &|world| {
            world.catalogs.push(real.clone());
            world.catalogs[1].address = ELSEWHERE;
        });
        offer(Kind::CloneInPlace, &|world| {
            world.catalogs.push(real.clone());
            world.truth.has_twins = true;
        });
    }
    offer(Kind::LoseFolders, &|world| world.store.newest.clear());
    let put_back = |world: &mut World, store| (world.store, world.truth.has_loss) = (store, true);
    offer(Kind::LoseRegistry, &|world| put_back(world, Store::default()));
    if let Some(backup) = &world.store_backup {
        offer(Kind::RestoreStore, &|world| put_back(world, Store::clone(backup)));
    }
}
