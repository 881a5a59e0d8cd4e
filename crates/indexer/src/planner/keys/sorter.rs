//! Sorts the keys of equality deletes, which after a backlog are more than memory holds.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use itertools::Itertools;
use tokio::task::spawn_blocking;

use crate::{Error, Result};

const ENTRY_BYTES: usize = size_of::<u128>();
/// What is read at a time of each stretch in the file.
const READ_BYTES: u64 = 16 << 10;

/// Takes entries in any order. Few never leave memory.
pub struct Sorter {
    most_held: usize,
    held: Vec<u128>,
    file: Option<Arc<File>>,
    /// The bytes of the file that are each sorted.
    stretches: Vec<Range<u64>>,
}

/// Gives them back in ascending order.
pub struct Sorted(Box<dyn Iterator<Item = io::Result<u128>> + Send>);

impl Sorter {
    /// One that holds about so many entries at most.
    pub fn new(most_held: usize) -> Self {
        Self { most_held, held: Vec::new(), file: None, stretches: Vec::new() }
    }

    /// Takes more.
    pub async fn add(mut self, entries: Vec<u128>) -> Result<Self> {
        self.held.extend(entries);
        if self.held.len() < self.most_held {
            return Ok(self);
        }
        spawn_blocking(|| self.spill()).await?.map_err(of_scratch)
    }

    fn spill(mut self) -> io::Result<Self> {
        let file = self.file.take().map_or_else(|| tempfile::tempfile().map(Arc::new), Ok)?;
        let (start, mut out) =
            (self.stretches.last().map_or(0, |it| it.end), BufWriter::new(&*file));
        self.stretches.push(start..start + (self.held.len() * ENTRY_BYTES) as u64);
        self.held.sort_unstable();
        self.held.drain(..).try_for_each(|entry| out.write_all(&entry.to_le_bytes()))?;
        out.into_inner()?;
        Ok(Self { file: Some(file), ..self })
    }

    /// All that it has taken.
    pub fn finish(mut self) -> Sorted {
        self.held.sort_unstable();
        let mut all: Vec<Box<dyn Iterator<Item = _> + Send>> =
            vec![Box::new(self.held.into_iter().map(Ok))];
        for (file, stretch) in self.file.iter().cycle().cloned().zip(self.stretches) {
            let read = move |start: u64| {
                let mut bytes = vec![0; READ_BYTES.min(stretch.end - start) as usize];
                file.read_exact_at(&mut bytes, start)?;
                Ok(bytes.as_chunks().0.iter().copied().map(u128::from_le_bytes).collect_vec())
            };
            all.push(Box::new(stretch.step_by(READ_BYTES as usize).map(read).flatten_ok()));
        }
        // An error goes first.
        let merged = || all.into_iter().kmerge_by(|a, b| a.as_ref().ok() < b.as_ref().ok());
        Sorted(Box::new(std::iter::once_with(merged).flatten()))
    }
}

impl Sorted {
    /// Up to so many of the lowest, and the others.
    pub async fn split(mut self, count: usize) -> Result<(Vec<u128>, Self)> {
        let take = move || Ok((self.0.by_ref().take(count).try_collect()?, self));
        spawn_blocking(take).await?.map_err(of_scratch)
    }
}

fn of_scratch(error: io::Error) -> Error {
    let folder = tempfile::env::temp_dir();
    Error::Scratch(format!(
        "cannot keep deleted keys in {} (set TMPDIR): {error}",
        folder.display()
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn entries_come_back_sorted_however_few_are_held() {
        let mut random = fastrand::Rng::with_seed(1);
        let entries = Vec::from_iter((0..10_000).map(|_| random.u128(..5000) << 100));
        for most_held in [1, 1024, 3000, 20_000] {
            let mut sorter = Sorter::new(most_held);
            for some in entries.chunks(512) {
                sorter = sorter.add(some.to_vec()).await.unwrap();
                assert!(sorter.held.len() < most_held);
            }
            let (first, others) = sorter.finish().split(700).await.unwrap();
            let (others, _) = others.split(usize::MAX).await.unwrap();
            assert!(first.iter().chain(&others).eq(entries.iter().sorted()));
        }
    }
}
