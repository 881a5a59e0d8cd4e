//! Tells the peers that read this node's catalog from those that may read another.
//!
//! A clone, or a catalog that was left behind at a move, shows the same table with the same index. One
//! catalog may also have several addresses. Only a commit tells the two cases apart: if it appears at
//! both addresses while nodes are watching them, they lead to one catalog. Until then a node does not
//! take the other's word, and reads the catalog itself.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashSet;
use lakepin_blocks::ObjectId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Two nodes do not see every commit, nor at the same moment.
const KEPT_COMMITS: usize = 16;

/// The addresses that are known to lead to this node's catalog, as fingerprints.
pub type Addresses = Arc<Mutex<HashSet<String>>>;

/// Where a node's knowledge of one table comes from.
pub struct Source {
    addresses: Addresses,
    /// The metadata file that it read last, and what it tells its peers.
    known: Mutex<(ObjectId, Described)>,
}

/// A [`Source`] for a peer.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Described {
    address: String,
    /// The latest metadata files that were seen to appear in its catalog.
    commits: VecDeque<ObjectId>,
}

impl Source {
    /// That of a node whose first read of the table at `address` gave this metadata `file`.
    pub fn new(addresses: Addresses, address: &str, file: ObjectId) -> Self {
        addresses.lock().insert(address.to_owned());
        let described = Described { address: address.to_owned(), commits: VecDeque::new() };
        Self { addresses, known: (file, described).into() }
    }

    pub fn note_own_read(&self, file: ObjectId) {
        let (last, own) = &mut *self.known.lock();
        if std::mem::replace(last, file) != file {
            own.note_commit(file);
        }
    }

    pub fn describe(&self) -> Described {
        self.known.lock().1.clone()
    }

    /// Whether `peer` reads the same catalog. If so, the commits that it has seen count as seen here.
    pub fn is_shared_with(&self, peer: &Described) -> bool {
        let ((_, own), mut addresses) = (&mut *self.known.lock(), self.addresses.lock());
        if !addresses.contains(&peer.address) {
            if !peer.commits.iter().any(|file| own.commits.contains(file)) {
                return false;
            }
            addresses.insert(peer.address.clone());
        }
        peer.commits.back().inspect(|file| own.note_commit(**file));
        true
    }
}

impl Described {
    fn note_commit(&mut self, file: ObjectId) {
        if !self.commits.contains(&file) {
            self.commits.push_back(file);
            self.commits.drain(..self.commits.len().saturating_sub(KEPT_COMMITS));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn source(address: &str, files: &[u8]) -> Source {
        let source = Source::new(Addresses::default(), address, ObjectId::derived(files[0]));
        files.iter().for_each(|file| source.note_own_read(ObjectId::derived(file)));
        source
    }

    #[test]
    fn only_a_commit_that_appears_at_both_addresses_shows_them_to_be_one_catalog() {
        let are_one = |ours: &[u8], theirs: &[u8]| {
            source("a", ours).is_shared_with(&source("b", theirs).describe())
        };
        assert!(are_one(&[1, 2, 3], &[0, 3, 4]));
        // A copy that was made at commit 2, with and without commits of its own.
        assert!(!are_one(&[1, 2, 3], &[2, 2]) && !are_one(&[2, 7], &[1, 2, 3]));
        assert!(!are_one(&[1], &[1]));
        assert!(source("a", &[1]).is_shared_with(&source("a", &[2]).describe()));
    }
}
