//! How far a peer's word on a table counts.
//!
//! A clone, or a server that a failover has left behind, shows the same table with the same index, and
//! may do so at the same address. So a node believes a peer only if that has seen the metadata file of
//! the node's own last read. The two catalogs may have parted right afterwards, so the peer's word proves
//! nothing for a later time than that read. They may also have parted long before, if the node's catalog
//! has lost the commits that follow the file. So a peer's proof counts only if it is about a file that the
//! node's own catalog has had.
//!
//! Another address is more likely a clone's. It counts only once a commit has appeared at both addresses
//! while nodes were watching them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use lakepin_blocks::ObjectId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::heads::Proof;

/// Every node reads each table itself this often.
pub const OWN_READ_EVERY: Duration = Duration::from_secs(20);
/// A proof is about a file from before the commits that the indexers have yet to follow.
const KEPT_FILES: usize = 256;
/// Two nodes do not read a table at the same moment.
const TOLD_FILES: usize = 32;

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
    files: VecDeque<MetadataFile<Instant>>,
    /// When the last read began. It showed the last of those.
    read_at: Instant,
    /// The latest file of a peer that has gone on from that read. On a busy table, peers soon forget ours.
    sequel: Option<ObjectId>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct MetadataFile<Time> {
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
    files: Vec<MetadataFile<Duration>>,
    read: Duration,
}

/// What a peer's word is worth.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Trust {
    /// Its catalog has all that this node's had at its last read.
    Believed,
    /// It has not read the table since this node saw a later state.
    Behind,
    /// It may read another catalog.
    None,
}

impl KnowledgeSource {
    /// That of a node which is about to read a table at `address`.
    pub fn new(joined: Addresses, address: &str) -> Self {
        let own = OwnReads { files: VecDeque::new(), read_at: Instant::now(), sequel: None };
        Self { address: address.to_owned(), joined, own: own.into() }
    }

    /// Notes a read that `began` then. Its `lineage` is the metadata file and those before it.
    pub fn note_own_read(&self, lineage: impl Iterator<Item = ObjectId>, began: Instant) {
        let OwnReads { files, read_at, sequel } = &mut *self.own.lock();
        let (last, is_commit) = (files.back().map(|file| file.id), !files.is_empty());
        let mut new = Vec::new();
        for id in lineage.take(KEPT_FILES) {
            // A catalog that goes back to an earlier file no longer has the later ones.
            if let Some(at) = files.iter().rposition(|file| file.id == id) {
                files.truncate(at + 1);
                files[at].replaced = None;
                break;
            }
            new.push(id);
        }
        for id in new.into_iter().rev() {
            files.back_mut().into_iter().for_each(|file| file.replaced = Some(Instant::now()));
            files.push_back(MetadataFile { id, is_commit, replaced: None });
        }
        files.drain(..files.len().saturating_sub(KEPT_FILES));
        if std::mem::replace(read_at, began) != began || files.back().map(|it| it.id) != last {
            *sequel = None;
        }
    }

    /// For the reply to a peer's call.
    pub fn describe(&self) -> Described {
        let aged = |file: &MetadataFile<Instant>| MetadataFile {
            id: file.id,
            is_commit: file.is_commit,
            replaced: file.replaced.map(|at| at.elapsed()),
        };
        let own = self.own.lock();
        let files =
            own.files.range(own.files.len().saturating_sub(TOLD_FILES)..).map(aged).collect();
        Described { address: self.address.clone(), files, read: own.read_at.elapsed() }
    }

    /// Whether this node's own reads have shown that metadata `file`, or one that followed it.
    pub fn has_shown(&self, file: ObjectId) -> bool {
        self.own.lock().files.iter().rev().any(|it| it.id == file)
    }

    /// As much of a believed peer's proof as this node's own reads bear out.
    pub fn bear_out(&self, (sighting, at): Proof) -> Option<Proof> {
        let own = self.own.lock();
        let file = own.files.iter().rfind(|it| it.id == sighting.metadata_file)?;
        Some((sighting, file.replaced.into_iter().fold(at.min(own.read_at), Instant::min)))
    }

    /// When this node's last good read began.
    pub fn read_at(&self) -> Instant {
        self.own.lock().read_at
    }

    /// Whether the last reads of this node and of `peer` have shown the same file.
    pub fn is_level_with(&self, peer: &Described) -> bool {
        self.own.lock().files.back().map(|it| it.id) == peer.files.last().map(|it| it.id)
    }

    /// The trust in a reply that has just come.
    pub fn trust_in(&self, peer: &Described) -> Trust {
        let (mut own, mut joined) = (self.own.lock(), self.joined.lock());
        let theirs = |id| peer.files.iter().find(|file| file.id == id);
        if self.address != peer.address && !joined.contains(&peer.address) {
            let mut commits = own.files.iter().filter(|ours| ours.is_commit);
            if !commits.any(|ours| theirs(ours.id).is_some_and(|it| it.is_commit)) {
                return Trust::None;
            }
            joined.insert(peer.address.clone());
        }
        let own_age = own.read_at.elapsed();
        match own.files.back().and_then(|last| theirs(last.id)) {
            // One catalog cannot show us a file after it has shown them the next.
            Some(file) if file.replaced > Some(own_age) => Trust::None,
            file if file.or_else(|| theirs(own.sequel?)).is_some() => {
                own.sequel = peer.files.last().map(|it| it.id);
                Trust::Believed
            }
            _ if peer.read > own_age => Trust::Behind,
            _ => Trust::None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::heads::{Head, Sighting};
    use super::*;

    /// Reads a table whose metadata files are these, oldest first.
    async fn read(
        source: &KnowledgeSource,
        files: impl IntoIterator<IntoIter: DoubleEndedIterator<Item = u8>>,
    ) {
        tokio::time::advance(Duration::from_secs(1)).await;
        source.note_own_read(files.into_iter().rev().map(ObjectId::derived), Instant::now());
    }

    fn trust(ours: &KnowledgeSource, theirs: &KnowledgeSource) -> Trust {
        ours.trust_in(&theirs.describe())
    }

    fn believes(ours: &KnowledgeSource, theirs: &KnowledgeSource) -> bool {
        trust(ours, theirs) == Trust::Believed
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
            believes(&ours, &source(address, theirs).await)
        };
        assert!(are_one(&[1, 2, 3], "b", &[0, 3, 4]).await);
        // A copy that was made at commit 2, with and without commits of its own.
        assert!(!are_one(&[1, 2, 3], "b", &[2, 2]).await);
        assert!(!are_one(&[2, 7], "b", &[1, 2, 3]).await && !are_one(&[2], "b", &[1, 2]).await);
        assert!(!are_one(&[1], "b", &[1]).await);
        assert!(are_one(&[1], "a", &[1]).await && !are_one(&[1], "a", &[2]).await);
    }

    #[tokio::test(start_paused = true)]
    async fn trust_ends_at_the_first_read_after_either_catalog_has_a_commit_of_its_own() {
        for (our_files, their_files) in [(&[2, 3][..], &[2][..]), (&[2], &[2, 4]), (&[3], &[4])] {
            let (ours, theirs) = (source("a", &[1, 2]).await, source("b", &[1, 2]).await);
            assert!(believes(&ours, &theirs));
            read(&theirs, their_files.to_vec()).await;
            read(&ours, our_files.to_vec()).await;
            assert!(!believes(&ours, &theirs));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_that_lacks_our_file_is_behind_until_it_has_read_again() {
        let (theirs, ours) = (source("a", &[1]).await, source("a", &[1, 2]).await);
        assert_eq!(trust(&ours, &theirs), Trust::Behind);
        read(&theirs, [1, 2]).await;
        assert!(believes(&ours, &theirs));
        read(&theirs, [1]).await;
        assert_eq!(trust(&ours, &theirs), Trust::None);
    }

    /// W210, W218, W219.
    #[tokio::test(start_paused = true)]
    async fn a_peers_proof_counts_only_for_a_file_of_our_own_catalog_and_while_that_had_it() {
        let ours = source("a", &[1, 2]).await;
        let replaced_at = ours.read_at();
        read(&ours, [1, 2]).await;
        tokio::time::advance(OWN_READ_EVERY).await;
        let proved_at = |file: u8| {
            let head = Head { snapshot_id: Some(file.into()), schema_id: 0, columns: None };
            let metadata_file = ObjectId::derived(file);
            let sighting = Sighting { head, last_sequence_number: 0, metadata_file };
            ours.bear_out((sighting, Instant::now())).map(|(_, at)| at)
        };
        assert_eq!([1, 2, 3].map(proved_at), [Some(replaced_at), Some(ours.read_at()), None]);
    }

    #[tokio::test(start_paused = true)]
    async fn trust_outlasts_a_file_that_the_peer_missed_and_many_commits() {
        let (ours, theirs) = (source("a", &[1, 2]).await, source("b", &[1]).await);
        for last in 3..100 {
            read(&theirs, 1..=last).await;
            assert!(believes(&ours, &theirs));
        }
    }
}
