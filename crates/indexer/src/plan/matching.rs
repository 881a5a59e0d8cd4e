//! Pairs indexed rows with the places that rows of the same values have moved to.

use roaring::RoaringTreemap;

use crate::fingerprint::Fingerprint;

/// A file, by its index in some list, and a position in it.
pub type FileRow = (u32, u64);

/// Ends a chain.
const END: u32 = u32::MAX;

/// A multiset of places whose rows no segment has claimed yet.
///
/// Fingerprints are hashes already, so their low bits choose a chain. A general hash table took
/// twice the memory, and a tenth of a compaction's time.
pub struct Unclaimed {
    /// The start of each chain in `places`.
    chains: Vec<u32>,
    places: Vec<RowLink>,
    /// Rows mostly move in runs, so the place after the last one claimed is tried first.
    likely: usize,
}

struct RowLink {
    fingerprint: Fingerprint,
    position: u64,
    /// None once the place is claimed.
    file: Option<u32>,
    next: u32,
}

impl Unclaimed {
    /// The memory that a row takes, here and in the layout that it is taken from.
    pub const BYTES_PER_ROW: u64 = 96;

    /// An empty set for about so many `rows`.
    pub fn with_capacity(rows: usize) -> Self {
        let chains = vec![END; rows.next_power_of_two()];
        Self { chains, places: Vec::with_capacity(rows), likely: 0 }
    }

    /// Records that a row with this `fingerprint` lies at a place.
    pub fn insert(&mut self, fingerprint: Fingerprint, (file, position): FileRow) {
        let this = u32::try_from(self.places.len()).expect("a task's rows are bounded by memory");
        let chain = self.chain_of(fingerprint);
        let next = std::mem::replace(&mut self.chains[chain], this);
        self.places.push(RowLink { fingerprint, position, file: Some(file), next });
    }

    /// Takes one place that holds a row with this `fingerprint`.
    pub fn claim(&mut self, fingerprint: Fingerprint) -> Option<FileRow> {
        let fits = |link: &RowLink| link.fingerprint == fingerprint && link.file.is_some();
        let is_likely = self.places.get(self.likely).is_some_and(fits);
        let index = if is_likely { self.likely } else { self.find(fingerprint)? };
        self.likely = index + 1;
        let link = &mut self.places[index];
        Some((link.file.take()?, link.position))
    }

    /// Unlinks the claimed places that it passes, so that equal rows cost no more than others.
    fn find(&mut self, fingerprint: Fingerprint) -> Option<usize> {
        let chain = self.chain_of(fingerprint);
        let (mut before, mut index) = (None::<usize>, self.chains[chain] as usize);
        loop {
            let RowLink { fingerprint: found, file, next, .. } = *self.places.get(index)?;
            match (file, before) {
                (Some(_), _) if found == fingerprint => return Some(index),
                (Some(_), _) => before = Some(index),
                (None, Some(before)) => self.places[before].next = next,
                (None, None) => self.chains[chain] = next,
            }
            index = next as usize;
        }
    }

    fn chain_of(&self, fingerprint: Fingerprint) -> usize {
        fingerprint as usize & (self.chains.len() - 1)
    }

    /// The positions that are left in each of the `files`.
    pub fn into_rest(self, files: usize) -> Vec<RoaringTreemap> {
        let mut rest = vec![RoaringTreemap::new(); files];
        for RowLink { file, position, .. } in self.places {
            file.map(|file| rest[file as usize].insert(position));
        }
        rest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_place_is_claimed_once_or_left() {
        for seed in 0..50 {
            let mut random = fastrand::Rng::with_seed(seed);
            let rows: Vec<Fingerprint> = (0..100).map(|_| random.u128(..30)).collect();
            let mut unclaimed = Unclaimed::with_capacity(seed as usize);
            for (position, fingerprint) in rows.iter().enumerate() {
                unclaimed.insert(*fingerprint, (0, position as u64));
            }
            let mut left: RoaringTreemap = (0..100).collect();
            for _ in 0..100 {
                let wanted = random.u128(..35);
                match unclaimed.claim(wanted) {
                    Some((_, at)) => assert!(rows[at as usize] == wanted && left.remove(at)),
                    None => assert!(left.iter().all(|at| rows[at as usize] != wanted)),
                }
            }
            assert_eq!(unclaimed.into_rest(1), [left]);
        }
    }
}
