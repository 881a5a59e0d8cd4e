//! Counts what a fetch decodes as it goes, since a few stored bytes can stand for gigabytes.

use crate::error::Parsed;

/// The meter hears of less than this only at the end of a step.
const REPORTED_BYTES: usize = 256 << 10;

/// Hears of more bytes, and may end the fetch.
pub type ByteMeter<'a> = &'a (dyn Fn(usize) -> Parsed<()> + Sync);

pub struct Tab<'a> {
    meter: ByteMeter<'a>,
    found_bytes: usize,
    reported_bytes: usize,
}

impl<'a> Tab<'a> {
    pub fn new(meter: ByteMeter<'a>) -> Self {
        Self { meter, found_bytes: 0, reported_bytes: 0 }
    }

    /// Counts the `bytes` of rows that were found.
    pub fn add(&mut self, bytes: usize) -> Parsed<()> {
        self.found_bytes += bytes;
        self.foresee(0)
    }

    /// Says that the rows which are added next will take at least so many `bytes`.
    pub fn foresee(&mut self, bytes: usize) -> Parsed<()> {
        self.report(self.found_bytes + bytes, REPORTED_BYTES)
    }

    /// Forgets the rows that were found. Their room is paid for, and serves those that come next.
    pub fn start_again(&mut self) {
        self.found_bytes = 0;
    }

    /// Ends a step.
    pub fn settle(&mut self) -> Parsed<()> {
        self.report(self.found_bytes, 1)
    }

    fn report(&mut self, total_bytes: usize, least_bytes: usize) -> Parsed<()> {
        let more = total_bytes.saturating_sub(self.reported_bytes);
        if more < least_bytes {
            return Ok(());
        }
        self.reported_bytes = total_bytes;
        (self.meter)(more)
    }
}
