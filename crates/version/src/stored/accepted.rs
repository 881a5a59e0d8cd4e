//! The folders from which an index reads its table. Only a command widens them, since a table's writers
//! choose every location that the table names.

use std::collections::BTreeMap;

use itertools::Itertools;
use lakepin_lake::{Table, TableFolders};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::error::Result;
use crate::stored::decision::Decision;
use crate::stored::encoding::json;

/// What an operator has accepted for one index.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accepted {
    /// Orders the lists of release 0.6.0, whose changes are no `decisions`. At 0 the folders are unknown.
    #[serde(rename = "revision")]
    origin: u64,
    #[serde(flatten)]
    folders: TableFolders,
    /// For each folder that a command has named, the last one that took it in.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    decisions: BTreeMap<String, FolderDecision>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct FolderDecision {
    accepts: bool,
    decision: Decision,
}

type Decided<'a> = (&'a String, &'a FolderDecision);

impl Accepted {
    /// Where `table` lies now.
    pub(crate) fn present(table: &Table) -> Self {
        Self { origin: 1, folders: table.storage.present_folders(), decisions: BTreeMap::new() }
    }

    /// All that a table's own record can say, since its writers could make up any folder.
    pub(crate) fn only_withdrawals(mut self) -> Self {
        self.decisions.retain(|_, it| !it.accepts);
        Self { decisions: self.decisions, ..Self::default() }
    }

    pub(crate) fn says_anything(&self) -> bool {
        *self != Self::default()
    }

    pub(crate) fn digest(&self) -> u64 {
        xxh3_64(json(self).as_bytes())
    }

    /// If they are unknown, only a folder that a catalog would choose for the name of `table` is sure to be its own.
    pub fn folders(&self, table: &Table) -> TableFolders {
        if self.origin > 0 {
            return self.folders.clone();
        }
        let mut folders = table.storage.namesake_folders();
        apply(&mut folders, &self.decisions);
        folders
    }

    /// Decides whether it `accepts` a `folder` of `table`, and so all those within it.
    pub(crate) fn decide(&mut self, table: &Table, folder: &str, accepts: bool) -> Result<()> {
        (self.folders, self.origin) = (self.folders(table), self.origin.max(1));
        let mut named = TableFolders::default();
        named.add(folder)?;
        match accepts {
            true => self.folders.add(folder)?,
            false => _ = self.folders.remove(folder)?,
        }
        let within = self.decisions.keys().filter(|it| lies_in(it, folder)).cloned();
        for folder in within.chain(named.all).unique().collect_vec() {
            let decided = self.decisions.entry(folder).or_default();
            decided.accepts = accepts;
            decided.decision.renew();
        }
        Ok(())
    }

    /// This, with whatever `copy` proves that it has lost. Where folders overlap, what the copy has not heard of
    /// goes first, since it was decided after the loss.
    pub(crate) fn with_copy(&self, copy: &Self) -> Self {
        let is_known = |(folder, ours): &Decided| {
            let theirs = copy.decisions.get(*folder);
            theirs.is_some_and(|it| it == *ours || it.decision.follows(&ours.decision))
        };
        let unheard = self.decisions.iter().filter(|it| !is_known(it)).collect_vec();
        let is_later = |(folder, theirs): &Decided| {
            let undoes = |(other, ours): &Decided| {
                !ours.accepts && (lies_in(other, folder) || lies_in(folder, other))
            };
            self.decisions.get(*folder).is_none_or(|it| theirs.decision.follows(&it.decision))
                && !(theirs.accepts && unheard.iter().any(undoes))
        };
        let later = copy.decisions.iter().filter(is_later).collect_vec();
        let mut all = self.clone();
        if copy.origin > self.origin {
            (all.origin, all.folders) = (copy.origin, copy.folders.clone());
        } else if later.is_empty() {
            return all;
        }
        all.decisions.extend(later.into_iter().map(|(folder, it)| (folder.clone(), it.clone())));
        apply(&mut all.folders, &all.decisions);
        all
    }
}

/// A decision takes in the earlier ones within its folder. So an accepted folder within a withdrawn one is the
/// later of the two, and the withdrawals come first.
fn apply(folders: &mut TableFolders, decisions: &BTreeMap<String, FolderDecision>) {
    // A record may name anything, and what is no folder changes nothing.
    for (folder, decided) in decisions.iter().sorted_by_key(|(_, it)| it.accepts) {
        match decided.accepts {
            true => _ = folders.add(folder),
            false => _ = folders.remove(folder),
        }
    }
}

/// Whether `inner` is the `outer` folder, or lies in it.
fn lies_in(inner: &str, outer: &str) -> bool {
    let mut alone = TableFolders { all: [inner.to_owned()].into(), ..TableFolders::default() };
    alone.remove(outer).unwrap_or(false)
}
