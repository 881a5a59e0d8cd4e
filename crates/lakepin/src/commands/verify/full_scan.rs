//! The exact answers to some queries, from every live row.

use std::sync::Arc;

use arrow::array::{Array, RecordBatch};
use lakepin_segment::Address;
use lakepin_segment::vector::Metric;

use super::live_rows::{Findings, LiveRows, VectorRow};
use super::probes::ProbeQuery;

pub const HITS: usize = 10;

/// The nearest rows so far with their distances, best first.
#[derive(Clone, Default)]
pub struct Nearest(pub Vec<(f64, Address)>);

impl Nearest {
    fn offer(&mut self, distance: f64, address: impl FnOnce() -> Address) {
        let rank = self.0.partition_point(|(better, _)| *better <= distance);
        if rank < HITS {
            self.0.insert(rank, (distance, address()));
            self.0.truncate(HITS);
        }
    }
}

/// Each query's nearest rows.
pub async fn nearest(
    rows: &Arc<LiveRows>,
    probes: &Arc<[ProbeQuery]>,
) -> anyhow::Result<Vec<Nearest>> {
    let start = |file: &str| ScanAnswers {
        file: file.to_owned(),
        metric: rows.metric,
        probes: probes.clone(),
        nearest: vec![Nearest::default(); probes.len()],
    };
    Ok(rows.gather(start).await?.nearest)
}

struct ScanAnswers {
    file: String,
    metric: Metric,
    probes: Arc<[ProbeQuery]>,
    nearest: Vec<Nearest>,
}

impl Findings for ScanAnswers {
    fn add(&mut self, batch: &RecordBatch, rows: Vec<VectorRow>) -> anyhow::Result<()> {
        for (probe, nearest) in self.probes.iter().zip(&mut self.nearest) {
            let passing = probe.filter.as_ref().map(|filter| filter.passing(batch)).transpose()?;
            let can_hit = |row: &&VectorRow| {
                row.vector.len() == probe.vector.len()
                    && passing
                        .as_ref()
                        .is_none_or(|it| it.is_valid(row.index) && it.value(row.index))
            };
            for VectorRow { position, vector, .. } in rows.iter().filter(can_hit) {
                let address = || Address { file: self.file.as_str().into(), position: *position };
                nearest.offer(self.metric.distance(&probe.vector, vector), address);
            }
        }
        Ok(())
    }

    fn merge(&mut self, other: Self) {
        for (overall, found) in self.nearest.iter_mut().zip(other.nearest) {
            found.0.into_iter().for_each(|(distance, address)| overall.offer(distance, || address));
        }
    }
}
