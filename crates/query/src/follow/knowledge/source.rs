//! Tells the peers that read this node's catalog from those that may read another.
//!
//! A clone, or a catalog that was left behind at a move, shows the same table with the same index. One
//! catalog may also have several addresses. Only a commit tells the two cases apart: if it appears at
//! both addresses while nodes are watching them, they lead to one catalog. Until then a node does not
//! take the other's word, and reads the catalog itself.
//!
//! A failover can part two addresses again. So the word of another address also has to agree with this
//! node's own last read, and a node that relies on it goes on reading now and then.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use lakepin_blocks::ObjectId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// Two nodes do not read a table at the same moment.
const KEPT_FILES: usize = 32;

/// The other addresses that have shown a commit of this node's catalog, as fingerprints.
pub type Addresses = Arc<Mutex<HashSet<String>>>;

/// Where a node's knowledge of one table comes from.
pub struct KnowledgeSource {
    address: String,
    joined: Addresses,
    own: Mutex<OwnReads>,
}

struct OwnReads {
    /// The table's latest metadata files, oldest first.
    files: VecDeque<StateFileRead<Instant>>,
    /// When the last read began. It showed the last of those.
    read_at: Instant,
    /// The other addresses that have agreed with that read.
    agreeing: HashSet<String>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct StateFileRead<Time> {
    id: ObjectId,
    /// Whether it appeared while the node was watching.
    is_commit: bool,
    /// When the node knew that another had taken its place.
    replaced: Option<Time>,
}

/// A [`KnowledgeSource`] for a peer. Its times are ages.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Described {
    address: String,
    files: Vec<StateFileRead<Duration>>,
}

impl KnowledgeSource {
    /// That of a node which is about to read a table at `address`.
    pub fn new(joined: Addresses, address: &str) -> Self {
        let (files, agreeing) = Default::default();
        let own = OwnReads { files, read_at: Instant::now(), agreeing };
        Self { address: address.to_owned(), joined, own: own.into() }
    }

    /// Notes a read that `began` then. Its `lineage` is the metadata file and those before it.
    pub fn note_own_read(&self, lineage: impl Iterator<Item = ObjectId>, began: Instant) {
        let OwnReads { files, read_at, agreeing } = &mut *self.own.lock();
        if std::mem::replace(read_at, began) != began {
            agreeing.clear();
        }
        let (last, is_commit) = (files.back().map(|file| file.id), !files.is_empty());
        let new: Vec<_> = lineage.take(KEPT_FILES).take_while(|id| Some(*id) != last).collect();
        for id in new.into_iter().rev() {
            files.back_mut().into_iter().for_each(|file| file.replaced = Some(Instant::now()));
            // A catalog may go back to an earlier file.
            let known = files.iter().position(|file| file.id == id).and_then(|at| files.remove(at));
            let is_commit = known.map_or(is_commit, |file| file.is_commit);
            files.push_back(StateFileRead { id, is_commit, replaced: None });
        }
        files.drain(..files.len().saturating_sub(KEPT_FILES));
    }

    pub fn describe(&self) -> Described {
        let aged = |&StateFileRead { id, is_commit, replaced }: &StateFileRead<Instant>| {
            StateFileRead { id, is_commit, replaced: replaced.map(|at| at.elapsed()) }
        };
        let files = self.own.lock().files.iter().map(aged).collect();
        Described { address: self.address.clone(), files }
    }

    /// Whether `peer` names the catalog as this node does.
    pub fn has_address_of(&self, peer: &Described) -> bool {
        self.address == peer.address
    }

    /// Whether `peer` reads the same catalog, as far as this node's own reads can show.
    pub fn is_shared_with(&self, peer: &Described) -> bool {
        if self.has_address_of(peer) {
            return true;
        }
        let (mut own, mut joined) = (self.own.lock(), self.joined.lock());
        if own.agreeing.contains(&peer.address) {
            return true;
        }
        let theirs =
            |ours: &StateFileRead<Instant>| peer.files.iter().find(|file| file.id == ours.id);
        let appeared_at_both = |ours: &StateFileRead<Instant>| {
            ours.is_commit && theirs(ours).is_some_and(|it| it.is_commit)
        };
        if own.files.iter().any(appeared_at_both) {
            joined.insert(peer.address.clone());
        }
        // One catalog cannot show us a file after it has shown them the next.
        let last = own.files.back().and_then(theirs);
        let agrees = joined.contains(&peer.address)
            && last.is_some_and(|it| it.replaced.is_none_or(|age| age <= own.read_at.elapsed()));
        own.agreeing.extend(agrees.then(|| peer.address.clone()));
        agrees
    }

    /// The age of this node's last read, if its trust in another address rests on that.
    pub fn age_of_trust(&self) -> Option<Duration> {
        let own = self.own.lock();
        (!own.agreeing.is_empty()).then(|| own.read_at.elapsed())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads a table whose metadata files are these, oldest first.
    async fn read(
        source: &KnowledgeSource,
        files: impl IntoIterator<IntoIter: DoubleEndedIterator<Item = u8>>,
    ) {
        tokio::time::advance(Duration::from_secs(1)).await;
        source.note_own_read(files.into_iter().rev().map(ObjectId::derived), Instant::now());
    }

    async fn source(address: &str, files: &[u8]) -> KnowledgeSource {
        let source = KnowledgeSource::new(Addresses::default(), address);
        for file in files {
            read(&source, [*file]).await;
        }
        source
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_commit_that_appears_at_both_addresses_shows_them_to_be_one_catalog() {
        let are_one = async |ours: &[u8], address, theirs: &[u8]| {
            let ours = source("a", ours).await;
            ours.is_shared_with(&source(address, theirs).await.describe())
        };
        assert!(are_one(&[1, 2, 3], "b", &[0, 3, 4]).await);
        // A copy that was made at commit 2, with and without commits of its own.
        assert!(!are_one(&[1, 2, 3], "b", &[2, 2]).await);
        assert!(!are_one(&[2, 7], "b", &[1, 2, 3]).await && !are_one(&[2], "b", &[1, 2]).await);
        assert!(!are_one(&[1], "b", &[1]).await);
        assert!(are_one(&[1], "a", &[2]).await);
    }

    #[tokio::test(start_paused = true)]
    async fn trust_ends_at_the_first_read_after_either_catalog_has_a_commit_of_its_own() {
        for (our_files, their_files) in [(&[2, 3][..], &[2][..]), (&[2], &[2, 4]), (&[3], &[4])] {
            let (ours, theirs) = (source("a", &[1, 2]).await, source("b", &[1, 2]).await);
            assert!(ours.is_shared_with(&theirs.describe()));
            read(&theirs, their_files.to_vec()).await;
            read(&ours, our_files.to_vec()).await;
            assert!(!ours.is_shared_with(&theirs.describe()));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn trust_outlasts_a_file_that_the_peer_missed_and_an_outage_of_our_catalog() {
        let (ours, theirs) = (source("a", &[1, 2]).await, source("b", &[1]).await);
        for last in 3..100 {
            read(&theirs, 1..=last).await;
            assert!(ours.is_shared_with(&theirs.describe()));
        }
    }
}
