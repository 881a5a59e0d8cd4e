//! Which data files one part of a check scans, and when all segments that list one have been read.
//!
//! A part has some consecutive segments, and the files that no earlier segment lists. Files that no
//! segment lists at all are dealt out by their hashes.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::str::FromStr;

use lakepin_lake::{LiveFile, key_of};
use lakepin_version::SegmentEntry;

/// One of several checks that together cover a version.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CheckShare {
    /// From zero.
    index: u64,
    of: u64,
}

impl CheckShare {
    /// The only one.
    pub const WHOLE: Self = Self { index: 0, of: 1 };

    /// Its share of a `total`, roughly.
    pub(super) fn share_of(self, total: u64) -> u64 {
        total.div_ceil(self.of)
    }

    /// So many parts that together are this one.
    pub(super) fn split(self, parts: u64) -> impl Iterator<Item = Self> {
        (0..parts).map(move |at| Self { index: self.index * parts + at, of: self.of * parts })
    }

    /// Whether it has the thing with this `hash`.
    pub(super) fn has(self, hash: u128) -> bool {
        (u128::from(hash as u64) * u128::from(self.of)) >> 64 == self.index.into()
    }

    /// The indexes of its `segments`.
    pub(super) fn among(self, segments: &[SegmentEntry]) -> Range<usize> {
        let mut starts = vec![0];
        segments.iter().for_each(|it| starts.push(starts[starts.len() - 1] + u128::from(it.rows)));
        let rows = starts.pop().expect("it ends in the sum");
        let before = |part: u64| {
            starts.partition_point(|it| it * u128::from(self.of) < rows * u128::from(part))
        };
        before(self.index)..before(self.index + 1)
    }
}

impl FromStr for CheckShare {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let number = |text: &str| text.trim().parse::<u32>().ok().map(u64::from);
        match text.split_once('/').and_then(|(part, of)| number(part).zip(number(of))) {
            Some((part, of)) if (1..=of).contains(&part) => Ok(Self { index: part - 1, of }),
            _ => Err("write a part as 3/20, where the first is 1/20"),
        }
    }
}

/// The files of one part.
pub struct Checklist {
    part: CheckShare,
    /// By the hashes of their locations.
    files: HashMap<u128, ChecklistFile>,
    /// The hashes in its share that any segment lists.
    listed: HashSet<u128>,
}

struct ChecklistFile {
    digest: u128,
    /// How many of the segments that list it have yet to be read.
    awaited: u32,
    /// Whether the snapshot has it, as every list states it.
    is_live: bool,
    is_stated_alike: bool,
}

impl Checklist {
    pub fn new(part: CheckShare) -> Self {
        Self { part, files: HashMap::new(), listed: HashSet::new() }
    }

    /// Notes that one of the part's own segments lists `file`. These come first.
    pub fn take(&mut self, file: &LiveFile) {
        let new = ChecklistFile {
            digest: file.digest(),
            awaited: 0,
            is_live: false,
            is_stated_alike: true,
        };
        self.files.entry(key_of(&file.location)).or_insert(new);
        self.expect(file);
    }

    /// Notes that an earlier segment lists `file`.
    pub fn leave(&mut self, file: &LiveFile) {
        let key = self.note_listed(file);
        self.files.remove(&key);
    }

    /// Notes that a later segment lists `file`, and says whether it must therefore be read.
    pub fn expect(&mut self, file: &LiveFile) -> bool {
        let key = self.note_listed(file);
        let Some(listed) = self.files.get_mut(&key) else { return false };
        listed.awaited += 1;
        listed.is_stated_alike &= listed.digest == file.digest();
        true
    }

    fn note_listed(&mut self, file: &LiveFile) -> u128 {
        let key = key_of(&file.location);
        self.listed.extend(self.part.has(key).then_some(key));
        key
    }

    /// Whether the part has the file whose location has this hash, if the snapshot does.
    pub fn has(&self, key: u128) -> bool {
        self.files.contains_key(&key) || self.part.has(key) && !self.listed.contains(&key)
    }

    /// Notes that the snapshot has this `file` of the part. Says whether it will be ticked off.
    pub fn confirm(&mut self, file: &LiveFile) -> bool {
        self.files.get_mut(&key_of(&file.location)).is_some_and(|listed| {
            listed.is_live = listed.is_stated_alike && listed.digest == file.digest();
            listed.is_live
        })
    }

    /// Whether the snapshot has confirmed all that the lists say.
    pub fn is_confirmed(&self) -> bool {
        self.files.values().all(|listed| listed.is_live)
    }

    /// Notes that a segment which lists `file` has been read, and says whether it was the last.
    pub fn tick(&mut self, file: &LiveFile) -> bool {
        self.files.get_mut(&key_of(&file.location)).is_some_and(|listed| {
            listed.awaited -= 1;
            listed.is_live && listed.awaited == 0
        })
    }
}
