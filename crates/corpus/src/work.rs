//! What searches have counted.

use bytemuck::{Pod, Zeroable};

/// What one search did, or the mean of several.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub struct MeasuredWork {
    /// The marks that it read in the directory.
    pub marks: f64,
    /// The entries that it scored there.
    pub entries: f64,
    /// The cells that the directory listed.
    pub listed: f64,
    /// The stretches that it scored in the segments.
    pub stretches: f64,
    /// The cells that it named to be scanned.
    pub named: f64,
    /// The cells that it scanned.
    pub cells: f64,
    /// The rows whose signs it scored.
    pub rows: f64,
    /// The blocks of the second layer that it read.
    pub blocks: f64,
    /// The rows whose true vectors it needs.
    pub candidates: f64,
    /// Its visits to segments.
    pub visits: f64,
    /// Its calls to their holders, and to the stripes.
    pub calls: f64,
    /// The rounds of those.
    pub rounds: f64,
    /// 1 if it took the closer look.
    pub looked: f64,
    /// The CPU time of the directory's lists, with the bearings.
    pub list_ms: f64,
    /// That of its probes.
    pub probe_ms: f64,
    /// That of the segments.
    pub scan_ms: f64,
    /// That of the whole search, with all that it needs in memory.
    pub cpu_ms: f64,
}

impl MeasuredWork {
    /// The title and the decimal places of each field.
    #[rustfmt::skip]
    pub const COLUMNS: [(&str, usize); 17] = [
        ("marks", 0), ("entries", 0), ("listed", 0), ("stretch", 0), ("named", 0), ("cells", 0),
        ("rows", 0), ("blocks", 0), ("fetched", 1), ("visits", 0), ("calls", 1), ("rounds", 2),
        ("looked", 2), ("list ms", 2), ("probe", 2), ("scan", 2), ("CPU ms", 2),
    ];

    /// Its fields, in that order.
    pub fn values(self) -> [f64; Self::COLUMNS.len()] {
        bytemuck::cast(self)
    }

    /// This, and so many `times` an `other`.
    pub(crate) fn plus(self, times: f64, other: Self) -> Self {
        let mut sums = self.values();
        sums.iter_mut().zip(other.values()).for_each(|(sum, value)| *sum += times * value);
        bytemuck::cast(sums)
    }
}

/// Adds the CPU time of a `task` to some `ms`.
pub fn timed<T>(ms: &mut f64, task: impl FnOnce() -> T) -> T {
    let now = || {
        let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
        time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
    };
    let (started, value) = (now(), task());
    *ms += now() - started;
    value
}
