//! Catalogs of tables that all have one UUID, and lakepin's own storage with the real registry.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, LazyLock};

use lakepin_blocks::ObjectId;
use lakepin_lake::TableName;
use lakepin_version::{Definition, Registration, Registry};
use xxhash_rust::xxh3::Xxh3Default;

/// The first address of the real catalog, its second, and that of a clone.
pub const ADDRESSES: [&str; 3] = [HOME, MOVED, ELSEWHERE];
pub const HOME: &str = "home";
pub const MOVED: &str = "moved";
pub const ELSEWHERE: &str = "elsewhere";

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Name {
    Frames,
    Trial,
    Old,
}

impl Name {
    pub const ALL: [Self; 3] = [Self::Frames, Self::Trial, Self::Old];

    pub fn full(self) -> &'static TableName {
        static NAMES: LazyLock<[TableName; 3]> =
            LazyLock::new(|| Name::ALL.map(|name| format!("robots.{name:?}").parse().unwrap()));
        &NAMES[self as usize]
    }
}

#[derive(Clone, PartialEq, Hash)]
pub struct Table {
    pub name: Name,
    /// A bit for each snapshot that it has had. The highest is the head.
    pub snapshots: u32,
    /// The index that its guard names.
    pub stamp: Option<ObjectId>,
    pub record: Option<Record>,
    /// It follows renames and differs in a copy. The rules never see it.
    pub identity: u32,
}

#[derive(Clone, PartialEq)]
pub struct Record(pub Arc<Registration>);

#[derive(Clone, Hash)]
pub struct Catalog {
    pub address: &'static str,
    tables: [Option<Table>; 3],
}

#[derive(Clone, Default)]
pub struct Store {
    pub registry: Registry,
    /// Each index's newest snapshot, unless its state is lost or a `bind` has waived it.
    pub newest: BTreeMap<ObjectId, u32>,
}

#[derive(Clone, Hash)]
pub struct World {
    /// The real one, and perhaps a clone.
    pub catalogs: Vec<Catalog>,
    pub store: Store,
    pub catalog_backup: Catalog,
    pub store_backup: Option<Arc<Store>>,
    /// What a running `CREATE OR REPLACE` has loaded.
    pub replacing: Option<Table>,
    /// The last number that anything has got.
    count: u32,
    pub truth: Truth,
}

/// What only the promises know.
#[derive(Clone, Default, Hash)]
pub struct Truth {
    /// The definition of each index that is live after the last command on it.
    pub confirmed: BTreeMap<ObjectId, ObjectId>,
    /// By its identity, the index on which a table has made the last command.
    pub owned: BTreeMap<u32, ObjectId>,
    /// The indexes that were declared in a clone at another address.
    pub foreign: Vec<ObjectId>,
    /// The indexes in whose place a `bind` has put another.
    pub superseded: Vec<ObjectId>,
    /// Whether there has been a copy, or a clone at the same address.
    pub has_twins: bool,
    /// Whether the registry has been lost or restored.
    pub has_loss: bool,
}

impl Table {
    pub fn head(&self) -> u32 {
        self.snapshots.ilog2()
    }
}

impl Catalog {
    pub fn tables(&self) -> impl Iterator<Item = &Table> {
        self.tables.iter().flatten()
    }

    pub fn load(&self, name: Name) -> Option<&Table> {
        self.tables[name as usize].as_ref()
    }

    pub fn put(&mut self, table: Table) {
        let at = table.name as usize;
        self.tables[at] = Some(table);
    }

    pub fn remove(&mut self, name: Name) {
        self.tables[name as usize] = None;
    }
}

impl Store {
    pub fn has_newest(&self, index: ObjectId, table: &Table) -> bool {
        self.newest.get(&index).is_none_or(|newest| table.snapshots >> newest & 1 == 1)
    }
}

impl World {
    /// One table, which has no index yet.
    pub fn bare() -> Self {
        let table =
            Table { name: Name::Frames, snapshots: 1, stamp: None, record: None, identity: 0 };
        let catalog = Catalog { address: HOME, tables: [Some(table), None, None] };
        let (store, store_backup, replacing, count, truth) = Default::default();
        let catalogs = vec![catalog.clone()];
        Self { catalogs, store, catalog_backup: catalog, store_backup, replacing, count, truth }
    }

    /// The ids of decisions are random, so it takes in only which of them are equal.
    pub fn digest(&self) -> u128 {
        let mut hasher = Xxh3Default::new();
        self.hash(&mut hasher);
        let stores = [&self.store].into_iter().chain(self.store_backup.as_deref());
        let catalogs = self.catalogs.iter().chain([&self.catalog_backup]);
        let records =
            catalogs.flat_map(Catalog::tables).filter_map(|it| Some(&it.record.as_ref()?.0));
        let indexes = stores.flat_map(|it| it.registry.indexes()).chain(records);
        let mut seen = Vec::new();
        for decisions in indexes.filter_map(|it| it.decisions.as_ref()) {
            for ids in [decisions.binding.ids(), decisions.definition.ids()] {
                seen.extend(ids);
                ids.len().hash(&mut hasher);
                ids.iter()
                    .for_each(|id| seen.iter().position(|it: &u64| it == id).hash(&mut hasher));
            }
        }
        hasher.digest128()
    }

    pub fn new_number(&mut self) -> u32 {
        self.count += 1;
        self.count
    }

    pub fn new_definition(&mut self) -> Definition {
        static DEFINITIONS: LazyLock<Vec<Definition>> =
            LazyLock::new(|| (0..u32::BITS).map(definition).collect());
        DEFINITIONS[self.new_number() as usize].clone()
    }
}

fn definition(number: u32) -> Definition {
    let json = serde_json::json!({
        "id": format!("{number:032x}"),
        "columns": {"vectors": [], "texts": [], "filters": []},
        "names": {},
        "location": "",
        "since": {"last_sequence_number": 0, "last_commit_ms": 0},
    });
    serde_json::from_str(&json.to_string()).unwrap()
}

/// Takes in all that the events change.
fn hash_index(index: &Registration, hasher: &mut impl Hasher) {
    let Registration { id, revision, life, binding, notes, .. } = index;
    (id, revision, life, binding, index.latest().id, &notes.tags).hash(hasher);
}

impl Hash for Record {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hash_index(&self.0, hasher);
    }
}

impl Hash for Store {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (&self.newest, self.registry.indexes().len()).hash(hasher);
        self.registry.indexes().iter().for_each(|index| hash_index(index, hasher));
    }
}
