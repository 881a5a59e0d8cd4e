//! Pairs indexed rows with the places that rows of the same values have moved to.

use foldhash::{HashMap, HashMapExt};
use roaring::RoaringTreemap;

use crate::fingerprint::Fingerprint;

/// A file, by its index in some list, and a position in it.
pub type Place = (u32, u64);

/// A multiset of places whose rows no segment has claimed yet.
pub struct Unclaimed {
    /// For each fingerprint, the start of its chain in `places`.
    first: HashMap<Fingerprint, usize>,
    places: Vec<Link>,
}

struct Link {
    file: u32,
    claimed: bool,
    position: u64,
    /// The next place with the same fingerprint, or this one at the end of a chain.
    next: usize,
}

impl Unclaimed {
    /// The memory that a row takes, at the table's emptiest.
    pub const BYTES_PER_ROW: u64 = 96;

    /// An empty set with room for `rows`.
    pub fn with_capacity(rows: usize) -> Self {
        Self { first: HashMap::with_capacity(rows), places: Vec::with_capacity(rows) }
    }

    /// Records that a row with this `fingerprint` lies at a place.
    pub fn insert(&mut self, fingerprint: Fingerprint, (file, position): Place) {
        let this = self.places.len();
        let next = self.first.insert(fingerprint, this).unwrap_or(this);
        self.places.push(Link { file, claimed: false, position, next });
    }

    /// Takes one place that holds a row with this `fingerprint`.
    pub fn claim(&mut self, fingerprint: Fingerprint) -> Option<Place> {
        let first = self.first.get_mut(&fingerprint)?;
        let link = &mut self.places[*first];
        *first = link.next;
        let was_claimed = std::mem::replace(&mut link.claimed, true);
        (!was_claimed).then_some((link.file, link.position))
    }

    /// The positions that are left in each of the `files`.
    pub fn into_rest(self, files: usize) -> Vec<RoaringTreemap> {
        let mut rest = vec![RoaringTreemap::new(); files];
        for link in self.places.iter().filter(|link| !link.claimed) {
            rest[link.file as usize].insert(link.position);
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
            let mut unclaimed = Unclaimed::with_capacity(0);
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
