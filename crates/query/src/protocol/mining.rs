//! What the coordinator of `mine` asks of the segments, and what they answer.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use lakepin_segment::filter::{Key, ValueReach};
use lakepin_segment::vector::{CellId, Sweep};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Near, RowId};

/// The cells of a table are dealt into so many shares, each of which is a fair sample of it.
pub const SHARES: u32 = 4096;
/// So many neighbouring cells go together, so that they are read together.
const LOT_CELLS: u32 = 8;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum MineTask {
    /// The [`Shortlisted`] rows that a sweep of the column `field` finds in a `stretch`.
    Nearest { field: i32, sweep: Sweep, stretch: MiningWindow },
    /// The matching rows that have a key in both `fields`, as [`KeyedRows`].
    Keys { fields: [i32; 2] },
    /// The matching rows that have a key in `field`, as [`RowsOfKey`].
    Values { field: i32 },
    /// For each segment, how many of its matching rows lie in the clips, once for each. It stops beyond the limit.
    CountClipped(Clips),
    /// Those rows, [`Clipped`]. There are at most so many.
    ListClipped(Clips, usize),
}

/// Orders rows by their least scores, without ties.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct ScorePlace {
    pub lower: f64,
    pub row: RowId,
}

/// The first rows beyond `after` and up to `until`, in some of the [`SHARES`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct MiningWindow {
    pub shares: Range<u32>,
    pub after: Option<ScorePlace>,
    pub until: Option<ScorePlace>,
    pub most: usize,
}

/// A row with bounds on its score, and its file.
pub type RowWithFile = (Arc<str>, Near);

/// All rows of a stretch that may hit, up to the place `until` if it has one.
#[derive(Default)]
pub struct Shortlist {
    pub rows: Vec<RowWithFile>,
    pub until: Option<ScorePlace>,
}

/// A [`Shortlist`] as it travels.
#[derive(Serialize, Deserialize)]
pub struct Shortlisted {
    pub by_file: HashMap<Arc<str>, Vec<Near>>,
    pub until: Option<ScorePlace>,
}

/// A key of a window's column `by`, and the rows that have it, each with its key of `order`.
pub type KeyedRows = (Key, Vec<(RowId, Key)>);

/// A key of a column, and the rows that have it.
pub type RowsOfKey = (Key, Vec<RowId>);

/// Ranges of the column `order`, for some keys of the column `by`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Clips {
    pub by: i32,
    pub order: i32,
    /// How far a clip reaches back from its first hit and ahead from its last, if at all.
    pub reaches: [Option<ValueReach>; 2],
    /// By ascending key. The clips of one key ascend by their starts.
    pub of_keys: Vec<(Key, Vec<Clip>)>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Clip {
    /// The least key that it may hold.
    pub start: i128,
    /// The keys of its first and its last hit.
    pub hits: [i128; 2],
    /// The greatest key that it or an earlier one may hold.
    pub furthest: i128,
    pub number: u32,
}

/// The rows in some clips, by their files, each of which comes with a segment that lists it.
pub type Clipped = Vec<(Arc<str>, u32, Vec<ClippedRow>)>;

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ClippedRow {
    pub position: u64,
    pub clip: u32,
    /// Orders the rows of one clip.
    pub offset: u128,
}

impl Clip {
    /// Whether it holds a row with this `key`, given the `reaches` of its [`Clips`].
    pub fn holds(&self, key: i128, [back, ahead]: [Option<ValueReach>; 2]) -> bool {
        let [first, last] = self.hits;
        match key {
            _ if key < first => back.is_some_and(|it| it.reaches(first, key)),
            _ if key > last => ahead.is_some_and(|it| it.reaches(last, key)),
            _ => true,
        }
    }
}

impl ScorePlace {
    pub fn of(near: &Near) -> Self {
        Self { lower: near.bounds.0, row: near.row }
    }

    pub fn compare(&self, other: &Self) -> Ordering {
        self.lower.total_cmp(&other.lower).then(self.row.cmp(&other.row))
    }
}

impl MiningWindow {
    pub fn takes(&self, &CellId { segment, cell }: &CellId) -> bool {
        let lot = u64::from(segment) << 32 | u64::from(cell / LOT_CELLS);
        self.shares.contains(&(xxh3_64(&lot.to_le_bytes()) as u32 % SHARES))
    }

    pub fn holds(&self, place: &ScorePlace) -> bool {
        self.after.is_none_or(|after| after.compare(place).is_lt())
            && self.until.is_none_or(|until| place.compare(&until).is_le())
    }
}

impl Shortlist {
    /// A list has room to grow.
    pub const BYTES_A_ROW: usize = 2 * size_of::<RowWithFile>();

    /// Takes in other rows of the same stretch.
    pub fn add(&mut self, Shortlisted { by_file, until }: Shortlisted) {
        self.until = self.until.into_iter().chain(until).min_by(ScorePlace::compare);
        for (file, rows) in by_file {
            self.rows.extend(rows.into_iter().map(|near| (file.clone(), near)));
        }
    }

    /// Drops the rows that another of their group is sure to beat, and ends after the first `most` of the rest.
    pub fn keep(&mut self, most: usize) {
        let mut of_group = HashMap::<u64, f64>::default();
        for (_, Near { group, bounds: (_, upper), .. }) in &self.rows {
            let best = group.map(|group| of_group.entry(group).or_insert(*upper));
            best.into_iter().for_each(|best| *best = best.min(*upper));
        }
        self.rows.retain(|(_, near)| {
            near.group.is_none_or(|group| near.bounds.0 <= of_group[&group])
                && self.until.is_none_or(|until| ScorePlace::of(near).compare(&until).is_le())
        });
        if self.rows.len() > most {
            let (_, (_, last), _) = self.rows.select_nth_unstable_by(most.max(1) - 1, by_place);
            self.until = Some(ScorePlace::of(last));
            self.rows.truncate(most.max(1));
        }
    }
}

pub fn by_place((_, a): &RowWithFile, (_, b): &RowWithFile) -> Ordering {
    ScorePlace::of(a).compare(&ScorePlace::of(b))
}

impl From<Shortlist> for Shortlisted {
    fn from(Shortlist { rows, until }: Shortlist) -> Self {
        let mut by_file = HashMap::<_, Vec<_>>::default();
        rows.into_iter().for_each(|(file, near)| by_file.entry(file).or_default().push(near));
        Self { by_file, until }
    }
}
