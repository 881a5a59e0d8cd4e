//! Millions of distinct keys in order, in about the bytes that tell them apart.
//!
//! A list is cut into pages, each small enough for one call between nodes and one entry of a cache.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::hash::{Hash, Hasher};
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{Error, ObjectId, Result, Weight, go_on};
use serde::{Deserialize, Serialize};

use super::key::{Key, KeyRef, SortedKeys};

/// A page is full with keys that take this much before they are packed.
const PAGE_BYTES: usize = 1 << 20;
/// Runs are merged once they hold this much beside twice the result of the last merge.
const UNMERGED_BYTES: usize = 8 << 20;
const NUMBER_BYTES: usize = size_of::<u128>();

/// Some neighbouring keys of a [`KeyList`].
#[derive(Debug, Hash, Serialize, Deserialize)]
pub struct KeyPage {
    len: usize,
    layout: KeyLayout,
    bytes: Bytes,
}

#[derive(Debug, Hash, Serialize, Deserialize)]
enum KeyLayout {
    /// Each key's distance from the `least`, in so many bytes. Padding lets each be read as 16.
    Numbers { least: i128, width: usize },
    /// Keys of one length.
    Even { width: usize },
    /// Where each key ends.
    Uneven(Vec<u32>),
}

impl KeyPage {
    fn of(keys: &SortedKeys) -> Self {
        let (len, mut bytes) = (keys.len(), Vec::new());
        let all = (0..len).map(|index| keys.get(index));
        let layout =
            if let (Key::Number(least), Key::Number(most)) = (keys.get(0), keys.get(len - 1)) {
                let width = NUMBER_BYTES - most.abs_diff(least).leading_zeros() as usize / 8;
                for key in all {
                    let Key::Number(number) = key else { continue };
                    bytes.extend(&number.abs_diff(least).to_le_bytes()[..width]);
                }
                bytes.extend([0; NUMBER_BYTES]);
                KeyLayout::Numbers { least, width }
            } else {
                let lengths = all.map(|key| key.bytes()).inspect(|key| bytes.extend(*key));
                let lengths = lengths.map(<[u8]>::len).collect_vec();
                let end_of = |end: &mut u32, length: &usize| {
                    *end += *length as u32;
                    Some(*end)
                };
                match lengths.iter().all_equal_value() {
                    Ok(&width) => KeyLayout::Even { width },
                    Err(_) => KeyLayout::Uneven(lengths.iter().scan(0, end_of).collect()),
                }
            };
        Self { len, layout, bytes: bytes.into_boxed_slice().into() }
    }

    /// Its memory.
    pub fn bytes(&self) -> usize {
        let ends =
            if let KeyLayout::Uneven(ends) = &self.layout { size_of_val(&ends[..]) } else { 0 };
        size_of::<Self>() + self.bytes.len() + ends
    }

    /// A page comes from a peer, so one that is damaged must give some key and no panic.
    #[inline]
    fn get(&self, index: usize) -> KeyRef<'_> {
        let from = |start: usize| self.bytes.get(start..).unwrap_or_default();
        let (start, length) = match self.layout {
            KeyLayout::Numbers { least, width } => {
                let word = from(index.wrapping_mul(width)).first_chunk().copied();
                let beyond = u128::MAX.unbounded_shl((width as u32).wrapping_mul(8));
                let distance = u128::from_le_bytes(word.unwrap_or_default()) & !beyond;
                return Key::Number(least.wrapping_add_unsigned(distance));
            }
            KeyLayout::Even { width } => (index.wrapping_mul(width), width),
            KeyLayout::Uneven(ref ends) => {
                let end_of = |index: usize| ends.get(index).map_or(0, |end| *end as usize);
                let start = end_of(index.wrapping_sub(1));
                (start, end_of(index).saturating_sub(start))
            }
        };
        Key::Bytes(from(start).get(..length).unwrap_or_default())
    }

    fn last(&self) -> KeyRef<'_> {
        self.get(self.len.saturating_sub(1))
    }
}

/// Distinct keys of one type, ascending. Lists of the same keys have the same pages.
#[derive(Debug, Default, Hash, Serialize, Deserialize)]
pub struct KeyList(pub Vec<Arc<KeyPage>>);

impl KeyList {
    /// The number of its keys.
    pub fn count(&self) -> usize {
        self.0.iter().map(|page| page.len).sum()
    }

    /// Its memory.
    pub fn bytes(&self) -> usize {
        self.0.iter().map(|page| page.bytes()).sum()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = KeyRef<'_>> {
        self.0.iter().flat_map(|page| (0..page.len).map(|index| page.get(index)))
    }

    pub(super) fn seeker(&self) -> KeySeeker<'_> {
        KeySeeker { pages: &self.0, index: 0 }
    }
}

impl Weight for KeyList {
    fn weight(&self) -> usize {
        self.bytes()
    }
}

/// Looks up ascending keys, each in steps that grow with its distance from the last.
#[derive(Clone, Copy)]
pub(super) struct KeySeeker<'a> {
    pages: &'a [Arc<KeyPage>],
    /// In the first of the `pages`.
    index: usize,
}

impl<'a> KeySeeker<'a> {
    /// The least key of the list that is not below `key`.
    #[inline]
    pub fn first_from(&mut self, key: KeyRef<'_>) -> Option<KeyRef<'a>> {
        if self.pages.first()?.last() < key {
            let passed = self.pages.partition_point(|page| page.last() < key);
            (self.pages, self.index) = (&self.pages[passed..], 0);
        }
        let page = self.pages.first()?;
        let (mut end, mut step) = (self.index, 1);
        while end < page.len && page.get(end) < key {
            (self.index, end, step) = (end + 1, page.len.min(end + step), 2 * step);
        }
        while self.index < end {
            let middle = self.index.midpoint(end);
            if page.get(middle) < key { self.index = middle + 1 } else { end = middle }
        }
        Some(page.get(self.index))
    }
}

/// What a node needs to find a [`KeyList`].
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ListName {
    /// A digest of its keys, so what is kept under it outlasts the commits that do not change them.
    pub id: ObjectId,
    /// The number of its pages.
    pub pages: u32,
    /// Its memory.
    pub bytes: usize,
    /// A node that has it for as long as the query runs.
    pub holder: SocketAddr,
}

/// A list within a predicate. Only its name travels, and whoever receives that supplies the keys.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NamedList {
    /// Where it is found.
    pub name: ListName,
    #[serde(skip)]
    keys: OnceLock<Arc<KeyList>>,
}

impl NamedList {
    /// The list of this `name`, which has these `keys`.
    pub fn new(name: ListName, keys: Arc<KeyList>) -> Self {
        Self { name, keys: keys.into() }
    }

    /// The number of its keys, once it has them.
    pub fn count(&self) -> usize {
        self.keys.get().map_or(0, |keys| keys.count())
    }

    /// Gives it the keys that its name stands for.
    pub fn supply(&self, keys: Arc<KeyList>) {
        self.keys.get_or_init(|| keys);
    }

    pub(super) fn keys(&self) -> Result<&KeyList> {
        Ok(self.keys.get().ok_or_else(|| Error::corrupt("a subquery's keys were not supplied"))?)
    }
}

impl Hash for NamedList {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.id.hash(state);
    }
}

impl PartialEq for NamedList {
    fn eq(&self, other: &Self) -> bool {
        self.name.id == other.name.id
    }
}

impl Eq for NamedList {}

/// Packs ascending keys.
#[derive(Default)]
struct KeyPacker {
    list: KeyList,
    /// Those that are in no page yet. The last key is always among them.
    open: SortedKeys,
}

impl KeyPacker {
    /// Adds `key`, unless it is the last one again. It is false if `key` lies below that one.
    #[inline]
    fn push(&mut self, key: KeyRef<'_>) -> bool {
        match self.open.len().checked_sub(1).map(|last| key.cmp(&self.open.get(last))) {
            Some(Ordering::Less) => return false,
            Some(Ordering::Equal) => return true,
            _ => {}
        }
        if self.open.bytes() >= PAGE_BYTES {
            self.end_page();
        }
        self.open.push(key);
        true
    }

    fn end_page(&mut self) {
        let open = std::mem::take(&mut self.open);
        self.list.0.extend((open.len() > 0).then(|| KeyPage::of(&open).into()));
    }

    fn finish(&mut self) -> KeyList {
        self.end_page();
        std::mem::take(&mut self.list)
    }
}

/// Makes one list of keys that come in ascending runs, which may overlap.
#[derive(Default)]
pub struct KeyUnion {
    /// The first is the result of the last merge.
    runs: Vec<KeyList>,
    run_bytes: usize,
    open: KeyPacker,
}

impl KeyUnion {
    #[inline]
    pub(super) fn push(&mut self, key: KeyRef<'_>) -> Result<()> {
        if !self.open.push(key) {
            let run = self.open.finish();
            self.open.push(key);
            self.add(run)?;
        }
        Ok(())
    }

    /// The list of some `keys` that are bytes, in any order.
    pub fn of_bytes(keys: impl Iterator<Item = Vec<u8>>) -> Result<KeyList> {
        let mut union = Self::default();
        keys.sorted_unstable().try_for_each(|key| union.push(Key::Bytes(&key)))?;
        union.finish()
    }

    /// Adds all keys of `run`.
    pub fn add(&mut self, run: KeyList) -> Result<()> {
        self.run_bytes += run.bytes();
        self.runs.extend((!run.0.is_empty()).then_some(run));
        if self.run_bytes > 2 * self.runs.first().map_or(0, KeyList::bytes) + UNMERGED_BYTES {
            let merged = merged(std::mem::take(&mut self.runs))?;
            (self.run_bytes, self.runs) = (merged.bytes(), vec![merged]);
        }
        Ok(())
    }

    /// Its memory.
    pub fn bytes(&self) -> usize {
        self.run_bytes + self.open.list.bytes()
    }

    /// Lists that are no larger than the result will be.
    pub fn known_parts(&self) -> impl Iterator<Item = &KeyList> {
        self.runs.first().into_iter().chain([&self.open.list])
    }

    /// All its keys.
    pub fn finish(mut self) -> Result<KeyList> {
        self.runs.push(self.open.finish());
        merged(self.runs)
    }
}

/// Each page is freed as soon as it has been read.
fn merged(mut runs: Vec<KeyList>) -> Result<KeyList> {
    runs.retain(|run| !run.0.is_empty());
    if runs.len() <= 1 {
        return Ok(runs.pop().unwrap_or_default());
    }
    let start = |run: KeyList| {
        let mut later = run.0.into_iter();
        Some(Unread { page: later.next()?, index: 0, later })
    };
    let mut unread: BinaryHeap<Unread> = runs.into_iter().filter_map(start).collect();
    let mut writer = KeyPacker::default();
    while let Some(mut least) = unread.peek_mut() {
        go_on(16)?;
        writer.push(least.page.get(least.index));
        least.index += 1;
        if least.index >= least.page.len {
            match least.later.next() {
                Some(page) => (least.page, least.index) = (page, 0),
                None => drop(PeekMut::pop(least)),
            }
        }
    }
    Ok(writer.finish())
}

/// The rest of a run. The one with the least next key is the greatest, as a heap wants it.
struct Unread {
    page: Arc<KeyPage>,
    index: usize,
    later: std::vec::IntoIter<Arc<KeyPage>>,
}

impl Ord for Unread {
    fn cmp(&self, other: &Self) -> Ordering {
        other.page.get(other.index).cmp(&self.page.get(self.index))
    }
}

impl PartialOrd for Unread {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Unread {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Unread {}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_union_of_runs_equals_a_set_and_finds_what_that_does() {
        let mut rng = fastrand::Rng::with_seed(1);
        for round in 0..24 {
            let span = i128::MAX >> rng.u8(..126);
            let mut key = || match round % 3 {
                0 => Key::Number(rng.i128(-span..span)),
                1 => Key::Bytes((rng.i128(..) % span).to_be_bytes().into()),
                _ => Key::Bytes((rng.i128(..) % span).to_string().into_bytes().into()),
            };
            let (mut union, mut expected) = (KeyUnion::default(), BTreeSet::<Key>::new());
            for length in [0, 1, 3, 1000, if round < 6 { 150_000 } else { 2 }] {
                let run = (0..length).map(|_| key()).sorted().collect_vec();
                run.iter().for_each(|key| union.push(key.as_ref()).unwrap());
                expected.extend(run);
            }
            let (list, mut at_once) = (union.finish().unwrap(), KeyUnion::default());
            assert!(list.iter().eq(expected.iter().map(Key::as_ref)));
            expected.iter().for_each(|key| at_once.push(key.as_ref()).unwrap());
            assert_eq!(ObjectId::derived(&list), ObjectId::derived(at_once.finish().unwrap()));

            let held = expected.iter().step_by(97).cloned();
            let mut seeker = list.seeker();
            for sought in (0..500).map(|_| key()).chain(held).sorted() {
                let first = expected.range(&sought..).next().map(Key::as_ref);
                assert_eq!(seeker.first_from(sought.as_ref()), first);
            }
        }
    }
}
