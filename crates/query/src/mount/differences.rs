//! Sends a root as its difference from one that the receiver has, since most of it stays as it was.

use std::collections::VecDeque;
use std::io::{Read, Write};

use bytes::Bytes;
use foldhash::HashMap;
use lakepin_blocks::ObjectRef;
use parking_lot::Mutex;

use crate::protocol::Relayed;

/// A node that lags by more versions than this gets a whole root.
const KEPT_ROOTS: usize = 4;
const LEVEL: i32 = 3;
const LEAST_WINDOW_LOG: u32 = 10;

/// The stored roots that a node has last received or sent, the latest first.
#[derive(Default)]
pub(super) struct RecentRoots(Mutex<VecDeque<CachedDifference>>);

struct CachedDifference {
    object: ObjectRef,
    bytes: Bytes,
    /// From other roots, as far as those were asked for.
    differences: HashMap<ObjectRef, Bytes>,
}

impl RecentRoots {
    pub fn latest(&self) -> Option<(ObjectRef, Bytes)> {
        self.0.lock().front().map(|kept| (kept.object, kept.bytes.clone()))
    }

    pub fn keep(&self, object: ObjectRef, bytes: Bytes) {
        let mut roots = self.0.lock();
        if roots.iter().all(|kept| kept.object != object) {
            roots.push_front(CachedDifference { object, bytes, differences: HashMap::default() });
            roots.truncate(KEPT_ROOTS);
        }
    }

    /// The root `object`, which has these `bytes`, for a node that has the root `base`.
    pub fn send(&self, object: ObjectRef, bytes: Bytes, base: ObjectRef) -> Relayed {
        self.keep(object, bytes.clone());
        self.difference(object, base).map_or(Relayed::Whole(bytes), Relayed::Difference)
    }

    fn difference(&self, object: ObjectRef, base: ObjectRef) -> Option<Bytes> {
        let mut roots = self.0.lock();
        let old = roots.iter().find(|kept| kept.object == base)?.bytes.clone();
        let new = roots.iter_mut().find(|kept| kept.object == object)?;
        let encode = || encode(&old, &new.bytes).expect("it writes to memory");
        Some(new.differences.entry(base).or_insert_with(encode).clone())
    }
}

impl Relayed {
    /// The stored bytes of `object`, which the caller verifies.
    pub(super) fn restore(self, object: ObjectRef, base: &[u8]) -> Option<Bytes> {
        let difference = match self {
            Self::Whole(bytes) => return Some(bytes),
            Self::Difference(difference) => difference,
        };
        let (decoder, mut bytes) =
            (zstd::Decoder::with_ref_prefix(&difference[..], base).ok()?, Vec::new());
        decoder.take(object.size()).read_to_end(&mut bytes).ok()?;
        Some(bytes.into())
    }
}

fn encode(old: &[u8], new: &[u8]) -> std::io::Result<Bytes> {
    let mut encoder = zstd::Encoder::with_ref_prefix(Vec::new(), LEVEL, old)?;
    encoder.long_distance_matching(true)?;
    encoder
        .window_log((old.len() + new.len()).next_power_of_two().ilog2().max(LEAST_WINDOW_LOG))?;
    encoder.write_all(new)?;
    Ok(encoder.finish()?.into())
}

#[cfg(test)]
mod tests {
    use lakepin_blocks::ObjectWriter;

    use super::*;

    #[test]
    fn a_root_travels_in_about_the_bytes_that_changed_unless_its_base_is_unknown() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut entry = || Vec::from_iter(std::iter::repeat_with(|| random.u8(..)).take(150));
        let store = |entries: &[Vec<u8>]| {
            let mut out = ObjectWriter::default();
            out.block(&entries.concat());
            out.finish(&())
        };
        for segments in [20, 2_000, 15_000] {
            let mut entries = Vec::from_iter((0..segments).map(|_| entry()));
            let (base, old) = store(&entries);
            entries.splice(segments / 2..segments / 2 + 8, [entry()]);
            entries.push(entry());
            let ((object, new), roots) = (store(&entries), RecentRoots::default());
            assert!(matches!(roots.send(object, new.clone(), base), Relayed::Whole(_)));
            roots.keep(base, old.clone());
            let sent = roots.send(object, new.clone(), base);
            assert!(
                matches!(&sent, Relayed::Difference(bytes) if bytes.len() < 1000),
                "{segments}"
            );
            assert_eq!(sent.restore(object, &old), Some(new));
        }
    }
}
