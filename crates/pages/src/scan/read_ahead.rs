//! Parallel reads of column chunks, ahead of one blocking reader and in bounded memory.

use std::ops::Range;

use bytes::Bytes;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use crate::FileSource;
use crate::error::{Parsed, Result, ensure};

/// The most that one request reads, which takes about 45 ms at 90 MB/s.
pub const WINDOW_BYTES: u64 = 4 << 20;
/// Requests go out until this much is on its way or waiting, enough for about 500 MB/s.
pub const AHEAD_BYTES: u64 = 64 << 20;
const AHEAD_REQUESTS: usize = 64;

/// The bytes of one request.
struct RequestedBytes {
    range: Range<u64>,
    /// When it is needed: the row group, and how far through its chunk.
    due: (usize, u64),
    /// The bytes that the reader has yet to release.
    unread: u64,
    state: WindowState,
}

enum WindowState {
    Unsent,
    Sent(JoinHandle<Result<Bytes>>),
    Arrived(Bytes),
    Released,
}

/// Serves the bytes of chunks that are read front to back, side by side within a row group.
pub struct ReadAhead {
    pub source: FileSource,
    pub whole_file: Option<Bytes>,
    runtime: Handle,
    /// In the order of the file.
    windows: Vec<RequestedBytes>,
    /// Indices of windows, the most urgent last.
    queue: Vec<usize>,
    held_bytes: u64,
    held_windows: usize,
}

impl ReadAhead {
    /// Starts to read `chunks`, each given with its row group. It sends nothing if it has the `whole_file`.
    pub fn start(
        source: FileSource,
        mut chunks: Vec<(usize, Range<u64>)>,
        whole_file: Option<Bytes>,
    ) -> Parsed<Self> {
        chunks.sort_by_key(|(_, range)| range.start);
        let mut windows: Vec<RequestedBytes> = Vec::new();
        for (group, chunk) in chunks {
            let overlaps = windows.last().is_some_and(|last| last.range.end > chunk.start);
            ensure!(!overlaps, "two column chunks overlap at byte {}", chunk.start);
            for start in chunk.clone().step_by(WINDOW_BYTES as usize) {
                let end = chunk.end.min(start + WINDOW_BYTES);
                let due = (group, ((start - chunk.start) << 16) / (chunk.end - chunk.start));
                match windows.last_mut() {
                    Some(last)
                        if last.range.end == start && end - last.range.start <= WINDOW_BYTES =>
                    {
                        last.range.end = end;
                        last.unread += end - start;
                        last.due = last.due.min(due);
                    }
                    _ => {
                        let (range, unread) = (start..end, end - start);
                        windows.push(RequestedBytes {
                            range,
                            due,
                            unread,
                            state: WindowState::Unsent,
                        });
                    }
                }
            }
        }
        let mut queue: Vec<usize> = (0..windows.len()).collect();
        queue.sort_by_key(|&index| std::cmp::Reverse(windows[index].due));
        let runtime = Handle::current();
        let mut reads =
            Self { source, whole_file, runtime, windows, queue, held_bytes: 0, held_windows: 0 };
        reads.fill();
        Ok(reads)
    }

    /// Waits for the bytes that are needed first.
    pub async fn await_first(&mut self) -> Result<()> {
        let sent = self.windows.iter_mut().filter(|it| matches!(it.state, WindowState::Sent(_)));
        let Some(first) = sent.min_by_key(|window| window.due) else { return Ok(()) };
        first.arrive(&self.source).await
    }

    /// The bytes of `range`, which lies in the part of a chunk that is not yet released. Blocks.
    pub fn bytes(&mut self, range: Range<u64>) -> Parsed<Bytes> {
        let touched = self.touched(&range);
        touched.clone().for_each(|index| self.send(index));
        let mut parts = Vec::new();
        for window in &mut self.windows[touched] {
            if matches!(window.state, WindowState::Sent(_)) {
                self.runtime.block_on(window.arrive(&self.source))?;
            }
            let WindowState::Arrived(bytes) = &window.state else {
                unreachable!("a chunk is read front to back")
            };
            parts.push(bytes.slice(window.overlap(&range)));
        }
        Ok(if parts.len() == 1 { parts.swap_remove(0) } else { parts.concat().into() })
    }

    /// Says that `range` will not be asked for again.
    pub fn release(&mut self, range: Range<u64>) {
        for index in self.touched(&range) {
            let window = &mut self.windows[index];
            window.unread -= window.overlap(&range).len() as u64;
            if window.unread == 0 {
                window.state = WindowState::Released;
                self.held_bytes -= window.range.end - window.range.start;
                self.held_windows -= 1;
            }
        }
        self.fill();
    }

    fn touched(&self, range: &Range<u64>) -> Range<usize> {
        self.windows.partition_point(|window| window.range.end <= range.start)
            ..self.windows.partition_point(|window| window.range.start < range.end)
    }

    fn fill(&mut self) {
        while self.held_bytes < AHEAD_BYTES && self.held_windows < AHEAD_REQUESTS {
            let Some(index) = self.queue.pop() else { return };
            self.send(index);
        }
    }

    fn send(&mut self, index: usize) {
        let window = &mut self.windows[index];
        if matches!(window.state, WindowState::Unsent) {
            let (source, range) = (self.source.clone(), window.range.clone());
            self.held_bytes += range.end - range.start;
            self.held_windows += 1;
            window.state = match &self.whole_file {
                Some(file) => {
                    WindowState::Arrived(file.slice(range.start as usize..range.end as usize))
                }
                None => {
                    WindowState::Sent(self.runtime.spawn(async move { source.read(range).await }))
                }
            };
        }
    }
}

impl RequestedBytes {
    async fn arrive(&mut self, source: &FileSource) -> Result<()> {
        if let WindowState::Sent(request) = &mut self.state {
            self.state = WindowState::Arrived(request.await.map_err(|_| source.abandoned())??);
        }
        Ok(())
    }

    /// The part of `range` that lies in this window, counted from the window's start.
    fn overlap(&self, range: &Range<u64>) -> Range<usize> {
        let within =
            |at: u64| (at.clamp(self.range.start, self.range.end) - self.range.start) as usize;
        within(range.start)..within(range.end)
    }
}

impl Drop for RequestedBytes {
    fn drop(&mut self) {
        if let WindowState::Sent(request) = &self.state {
            request.abort();
        }
    }
}
