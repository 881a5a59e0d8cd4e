//! The keys that a test lets through, in whichever form the filter has them.

use std::hash::{Hash, Hasher};

use lakepin_blocks::{ObjectId, Result};

use super::key::{Key, KeyRef, SortedKeys};
use super::key_list::{KeyList, NamedList};
use super::ranges::KeyRanges;

/// A set of keys.
#[derive(Clone, Copy)]
pub struct KeySet<'a>(pub(super) KeySetForm<'a>);

#[derive(Clone, Copy)]
pub(super) enum KeySetForm<'a> {
    Ranges(&'a KeyRanges),
    /// With its digest.
    List(&'a KeyList, ObjectId),
}

impl Hash for KeySet<'_> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        match self.0 {
            KeySetForm::Ranges(ranges) => ranges.hash(state),
            KeySetForm::List(_, digest) => (usize::MAX, digest).hash(state),
        }
    }
}

impl KeyRanges {
    /// The same keys, as a part is searched for them.
    pub fn as_set(&self) -> KeySet<'_> {
        KeySet(KeySetForm::Ranges(self))
    }
}

impl NamedList {
    /// Its keys, once they have been supplied.
    pub fn as_set(&self) -> Result<KeySet<'_>> {
        Ok(KeySet(KeySetForm::List(self.keys()?, self.name.id)))
    }
}

impl KeySet<'_> {
    /// Whether it is a subquery's result. Those come again and again, unlike a filter's own values.
    pub fn is_of_subquery(self) -> bool {
        matches!(self.0, KeySetForm::List(..))
    }

    /// All other keys, unless it is a subquery's result.
    pub fn others(self) -> Option<KeyRanges> {
        match self.0 {
            KeySetForm::Ranges(ranges) => Some(ranges.clone().complement()),
            KeySetForm::List(..) => None,
        }
    }

    /// Whether it holds any key from `least` to `greatest`, inclusive.
    #[inline]
    pub fn overlaps(self, (least, greatest): &(Key, Key)) -> bool {
        match self.0 {
            KeySetForm::Ranges(ranges) => {
                let (inside, change) = ranges.at(least.as_ref());
                inside || change.is_some_and(|start| start <= greatest)
            }
            KeySetForm::List(list, _) => {
                list.seeker().first_from(least.as_ref()).is_some_and(|it| it <= greatest.as_ref())
            }
        }
    }

    /// The [`Key::stable_hash`] of each of its keys, if it consists of at most `most` single keys.
    pub fn hashes(self, most: usize) -> Option<Vec<u64>> {
        let ranges = match self.0 {
            KeySetForm::Ranges(ranges) => ranges,
            KeySetForm::List(list, _) => {
                return (list.count() <= most).then(|| list.iter().map(KeyRef::digest).collect());
            }
        };
        let (false, mut next) = ranges.at(Key::LEAST.as_ref()) else { return None };
        let mut hashes = Vec::new();
        while let Some(start) = next {
            let end = ranges.at(start.as_ref()).1.filter(|end| **end == start.successor())?;
            hashes.push((hashes.len() < most).then(|| start.as_ref().digest())?);
            next = ranges.at(end.as_ref()).1;
        }
        Some(hashes)
    }

    /// Those of `items`, one for each of the keys that are `held`, whose keys it has.
    pub(super) fn pick<T: Copy>(self, held: &SortedKeys, items: &[T]) -> Vec<T> {
        let (mut picked, mut start) = (Vec::new(), 0);
        match self.0 {
            KeySetForm::Ranges(ranges) => {
                while start < held.len() {
                    let (inside, change) = ranges.at(held.get(start));
                    let end =
                        change.map_or(held.len(), |it| held.first_from(it.as_ref(), start + 1));
                    if inside {
                        picked.extend(&items[start..end]);
                    }
                    start = end;
                }
            }
            KeySetForm::List(list, _) => {
                let mut seeker = list.seeker();
                while start < held.len()
                    && let Some(listed) = seeker.first_from(held.get(start))
                {
                    if listed == held.get(start) {
                        picked.push(items[start]);
                        start += 1;
                    } else {
                        start = held.first_from(listed, start + 1);
                    }
                }
            }
        }
        picked
    }
}
