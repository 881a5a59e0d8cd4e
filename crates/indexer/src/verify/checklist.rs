//! Tells when all segments that list a data file have been read, in 20 bytes a file.

use lakepin_lake::LiveFile;

/// Stands for a file that has been handed out.
const DONE: u32 = u32::MAX;

/// The data files of a snapshot.
pub struct Checklist {
    digests: Vec<u128>,
    /// For each, how many of the segments that list it have yet to be read.
    awaited: Vec<u32>,
}

impl Checklist {
    pub fn new(mut digests: Vec<u128>) -> Self {
        digests.sort_unstable();
        Self { awaited: vec![0; digests.len()], digests }
    }

    /// Whether the snapshot has `file`.
    pub fn has(&self, file: &LiveFile) -> bool {
        self.index_of(file).is_some()
    }

    /// Notes that one more segment lists `file`.
    pub fn expect(&mut self, file: &LiveFile) {
        self.index_of(file).inspect(|index| self.awaited[*index] += 1);
    }

    /// Notes that one of those has been read, and says whether it was the last.
    pub fn tick(&mut self, file: &LiveFile) -> bool {
        let Some(index) = self.index_of(file) else { return false };
        let awaited = &mut self.awaited[index];
        *awaited = if *awaited == 1 { DONE } else { *awaited - 1 };
        *awaited == DONE
    }

    /// Whether it has said so of `file`.
    pub fn is_done(&self, file: &LiveFile) -> bool {
        self.index_of(file).is_some_and(|index| self.awaited[index] == DONE)
    }

    fn index_of(&self, file: &LiveFile) -> Option<usize> {
        self.digests.binary_search(&file.digest()).ok()
    }
}
