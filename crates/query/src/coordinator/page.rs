//! A page of hits, whatever has ranked them.

use arrow::array::RecordBatch;
use lakepin_segment::Address;
use serde_json::value::RawValue;

use super::cursor::PagingProgress;
use crate::admission::Reservation;
use crate::api::Hit;
use crate::limits;

/// The hits of one page, best first, with their selected columns.
pub struct HitPage {
    pub hits: Vec<Hit>,
    pub rows: RecordBatch,
    pub memory: Vec<Reservation>,
    pub rest: Rest,
}

/// What follows a page.
pub enum Rest {
    None,
    Next(Box<PagingProgress>),
    /// More rows match, but the ranking has reached its limit.
    Truncated,
}

impl Rest {
    /// For a ranking that ends at [`limits::HITS`], and has made this `progress`.
    pub fn up_to_limit(more: bool, progress: PagingProgress) -> Self {
        match more {
            false => Self::None,
            true if progress.hits < limits::HITS => Self::Next(progress.into()),
            true => Self::Truncated,
        }
    }
}

/// A hit whose row is still to be written.
pub fn hit(Address { file, position }: Address, score: Option<f64>) -> Hit {
    Hit {
        score,
        row: RawValue::NULL.to_owned(),
        file,
        position,
        vector_score: None,
        text_score: None,
        clip: None,
    }
}
