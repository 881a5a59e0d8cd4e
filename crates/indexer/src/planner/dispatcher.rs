//! Starts the work for each of a planner's versions.

use std::sync::{Arc, LazyLock};

use lakepin_version::Root;

use super::keys::KeyIndex;
use super::segment_reader::SegmentReader;
use super::tasks::Tasks;
use crate::demand::Urgency;
use crate::plan::contents::Contents;
use crate::plan::shape::AppliedDefinition;
use crate::site::Site;
use crate::work::Exchange;

/// What the [`Tasks`] of all a planner's versions have in common.
#[derive(Clone)]
pub struct Dispatcher {
    pub site: Arc<Site>,
    pub segments: Arc<SegmentReader>,
    exchange: Arc<Exchange>,
}

impl Dispatcher {
    /// One whose tasks go through `exchange`.
    pub fn new(site: Arc<Site>, exchange: Arc<Exchange>) -> Self {
        Self { segments: Arc::new(SegmentReader::new(site.clone())), site, exchange }
    }

    /// Starts the work for the version with this `root`, which follows from `base` or a later version.
    pub fn tasks(
        &self,
        shape: &Arc<AppliedDefinition>,
        urgency: Urgency,
        root: &Root,
        base: (&Arc<Contents>, &Arc<KeyIndex>),
    ) -> Tasks {
        let (contents, keys) = (base.0.clone(), base.1.clone());
        let (dimensions, table_rows) = (contents.dimensions.clone(), contents.live_rows());
        let directory =
            contents.cells.iter().find(|it| shape.columns.vectors.first() == Some(&it.column));
        let tree = directory.map(|directory| directory.tree);
        let in_base = move || {
            let key_runs = keys.stored().0.into_iter().flatten().map(|object| object.id);
            contents.parts().chain(key_runs).collect()
        };
        let order = root.snapshot.map_or(0, |snapshot| snapshot.sequence_number.unsigned_abs());
        Tasks {
            site: self.site.clone(),
            segments: self.segments.clone(),
            batch: self.exchange.batch(urgency, order),
            shape: shape.clone(),
            in_base: Arc::new(LazyLock::new(Box::new(in_base))),
            dimensions,
            tree,
            table_rows,
            first_task_rows: None,
            prefers_large: urgency == Urgency::Background,
            finished: Arc::default(),
        }
    }
}
