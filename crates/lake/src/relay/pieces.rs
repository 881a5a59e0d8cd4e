//! Cuts a metadata file into pieces, most of which the table's next file has too.
//!
//! A commit adds a snapshot in the middle of the file, and an expiry takes some from the front. So a cut
//! is chosen by the bytes before it and not by its offset, and falls between the same two snapshots in both.

use std::ops::Range;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

const MEAN_PIECE_BYTES: u64 = 16 << 10;
/// So many bytes before the end of an object decide on a cut. In a snapshot they hold a name or a count.
const DECIDING_BYTES: usize = 256;

/// A file, and the digest and place of each of its pieces, in order.
pub(super) struct PiecedFile {
    pub json: Bytes,
    pieces: Vec<(u64, Range<usize>)>,
    digest: u128,
}

/// A metadata file, for a process that has some of its pieces.
#[derive(Debug, Serialize, Deserialize)]
pub struct Patch {
    /// The digest of each piece, and its bytes if the receiver lacks them.
    pieces: Vec<(u64, Option<Bytes>)>,
    digest: u128,
}

impl PiecedFile {
    pub fn new(json: Bytes) -> Self {
        let (mut cuts, mut last_end) = (vec![0], 0);
        for end in json.iter().positions(|byte| *byte == b'}').map(|at| at + 1) {
            let chance = xxh3_64(&json[end.saturating_sub(DECIDING_BYTES)..end]) % MEAN_PIECE_BYTES;
            cuts.extend((chance < (end - last_end) as u64).then_some(end));
            last_end = end;
        }
        let places = cuts.into_iter().chain([json.len()]).tuple_windows();
        let pieces = places.map(|(start, end)| (xxh3_64(&json[start..end]), start..end)).collect();
        Self { digest: xxh3_128(&json), pieces, json }
    }

    pub fn digests(&self) -> Vec<u64> {
        self.pieces.iter().map(|(digest, _)| *digest).collect()
    }

    /// This file, for one who has the `held` pieces.
    pub fn patch_for(&self, held: &[u64]) -> Patch {
        let held: HashSet<_> = held.iter().collect();
        let piece = |(digest, place): &(u64, Range<usize>)| {
            (*digest, (!held.contains(digest)).then(|| self.json.slice(place.clone())))
        };
        Patch { pieces: self.pieces.iter().map(piece).collect(), digest: self.digest }
    }

    /// The file that `patch` makes of this one, if that is the very file which it was made from.
    pub fn patched(&self, patch: &Patch) -> Option<Self> {
        let held: HashMap<_, _> = self.pieces.iter().cloned().collect();
        let mut json = Vec::with_capacity(self.json.len() + patch.new_bytes());
        let mut pieces = Vec::with_capacity(patch.pieces.len());
        for (digest, new) in &patch.pieces {
            let bytes = new.as_deref().or_else(|| Some(&self.json[held.get(digest)?.clone()]))?;
            pieces.push((*digest, json.len()..json.len() + bytes.len()));
            json.extend_from_slice(bytes);
        }
        let digest = xxh3_128(&json);
        (digest == patch.digest).then(|| Self { json: json.into(), pieces, digest })
    }
}

impl Patch {
    /// The bytes of the file that it carries.
    pub(super) fn new_bytes(&self) -> usize {
        self.pieces.iter().flat_map(|(_, new)| new).map(Bytes::len).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn table(snapshots: Range<u64>) -> PiecedFile {
        let snapshot = |id| {
            let list = xxh3_128(&u64::to_le_bytes(id));
            format!(
                r#"{{"snapshot-id":{id},"manifest-list":"{list}","summary":{{}},"schema-id":0}}"#
            )
        };
        let log = snapshots.clone().map(|id| format!(r#"{{"snapshot-id":{id}}}"#)).join(",");
        let (head, snapshots) = (snapshots.end, snapshots.map(snapshot).join(","));
        PiecedFile::new(format!(r#"{{"head":{head},"all":[{snapshots}],"log":[{log}]}}"#).into())
    }

    #[test]
    fn a_commit_and_an_expiry_take_few_bytes_however_long_the_history() {
        for count in [5_000, 100_000] {
            let (old, new) = (table(0..count), table(700..count + 3));
            let patch = new.patch_for(&old.digests());
            assert!(patch.new_bytes() < 16 * MEAN_PIECE_BYTES as usize, "{}", patch.new_bytes());
            assert_eq!(old.patched(&patch).unwrap().json, new.json);
        }
    }

    #[test]
    fn any_file_is_made_of_any_other_and_can_be_patched_in_turn() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut held = PiecedFile::new(Bytes::new());
        for _ in 0..100 {
            let mut json = held.json.to_vec();
            let start = random.usize(..=json.len());
            let (end, added) = (random.usize(start..=json.len()), random.usize(..100_000));
            json.splice(start..end, (0..added).map(|_| random.u8(b'a'..=b'}')));
            let patch = PiecedFile::new(json.clone().into()).patch_for(&held.digests());
            held = held.patched(&patch).unwrap();
            assert_eq!(held.json, json);
        }
    }

    #[test]
    fn a_patch_for_other_bytes_makes_no_file() {
        let (old, new) = (table(0..5_000), table(0..5_001));
        let patch = new.patch_for(&old.digests());
        assert!(table(9_000..9_001).patched(&patch).is_none());
        let json = old.json.iter().map(|byte| if *byte == b'7' { b'8' } else { *byte }).collect();
        assert!(PiecedFile { json, ..old }.patched(&patch).is_none());
    }
}
