//! Picks the rows that queries are made from: some at random, and some that stick out.
//!
//! A row sticks out if it is far from the rows that were written around it. That takes one pass and
//! no index. In a table whose rows are in random order, it finds the rows far from the overall mean.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, UInt64Array};
use arrow::compute::take_arrays;
use fastrand::Rng;
use lakepin_segment::vector::Metric;

use super::live_rows::{Findings, LiveRows, VectorRow};

/// Rows are averaged in runs of this many, which is about two seconds of video.
const RUN_ROWS: usize = 64;
/// About one second of video.
const STEP_ROWS: usize = 30;
/// The outlying rows are drawn from the farthest row in a thousand, so that weak ones occur too.
const ROWS_PER_OUTLIER: usize = 1000;
/// But they are drawn from no more than this many times the number that is needed.
const MAX_OUTLIER_CHOICE: usize = 20;
/// So many times the needed ordinary rows are drawn, so that rare values of a label occur too.
const ORDINARY_CHOICE: usize = 20;

/// A row, and what lies around it. Under cosine all vectors have length 1.
pub struct Example {
    pub vector: Vec<f32>,
    /// The mean of a run of rows beside it or around it, whichever is nearest.
    pub surroundings: Vec<f32>,
    /// The vector of a row shortly before or after it.
    pub neighbour: Vec<f32>,
    /// Its values in the other columns, each as an array of one.
    pub labels: Vec<ArrayRef>,
    /// The same for the row just before it.
    pub previous_labels: Vec<ArrayRef>,
}

pub struct Examples {
    pub ordinary: Vec<Example>,
    pub outlying: Vec<Example>,
}

/// Up to `count` outlying examples, and enough ordinary ones to choose as many from.
pub async fn examples(rows: &Arc<LiveRows>, count: usize, seed: u64) -> anyhow::Result<Examples> {
    let start = |file: &str| {
        let mut hasher = DefaultHasher::new();
        (seed, file).hash(&mut hasher);
        Survey {
            metric: rows.metric,
            rng: Rng::with_seed(hasher.finish()),
            rows: 0,
            open: Vec::new(),
            runs: VecDeque::new(),
            ordinary: Highest { limit: count * ORDINARY_CHOICE, kept: Vec::new() },
            outlying: Highest { limit: count * MAX_OUTLIER_CHOICE, kept: Vec::new() },
        }
    };
    let mut survey = rows.gather(start).await?;
    survey.outlying.kept.truncate(count.max(survey.rows / ROWS_PER_OUTLIER));
    let outlying = Rng::with_seed(seed).choose_multiple(survey.outlying.into_examples(), count);
    Ok(Examples { ordinary: survey.ordinary.into_examples().collect(), outlying })
}

/// The examples with the highest scores, highest first.
struct Highest {
    limit: usize,
    kept: Vec<(f64, Example)>,
}

impl Highest {
    fn rank(&self, score: f64) -> Option<usize> {
        Some(self.kept.partition_point(|(higher, _)| *higher >= score)).filter(|r| *r < self.limit)
    }

    fn offer(&mut self, score: f64, example: impl FnOnce() -> Example) {
        if let Some(rank) = self.rank(score) {
            self.kept.insert(rank, (score, example()));
            self.kept.truncate(self.limit);
        }
    }

    fn merge(&mut self, other: Self) {
        other.kept.into_iter().for_each(|(score, example)| self.offer(score, || example));
    }

    fn into_examples(self) -> impl Iterator<Item = Example> {
        self.kept.into_iter().map(|(_, example)| example)
    }
}

/// A row, and the other columns of the batch that it came in.
struct HeldRow {
    row: VectorRow,
    labels: Arc<[ArrayRef]>,
}

impl HeldRow {
    /// A copy, which does not keep the batch in memory.
    fn labels(&self) -> Vec<ArrayRef> {
        let index = UInt64Array::from(vec![self.row.index as u64]);
        take_arrays(&self.labels, &index, None).expect("the row is in its batch")
    }
}

/// Rows that follow each other, and whose vectors are equally long.
struct EqualLengths {
    rows: Vec<HeldRow>,
    mean: Vec<f32>,
}

struct Survey {
    metric: Metric,
    rng: Rng,
    rows: usize,
    /// The run that is being filled.
    open: Vec<HeldRow>,
    /// The last runs. Each is examined once the next one is known.
    runs: VecDeque<EqualLengths>,
    ordinary: Highest,
    outlying: Highest,
}

impl Findings for Survey {
    fn add(&mut self, batch: &RecordBatch, rows: Vec<VectorRow>) -> anyhow::Result<()> {
        let labels: Arc<[ArrayRef]> = batch.columns()[1..].into();
        self.rows += rows.len();
        for mut row in rows {
            if self.metric == Metric::Cosine {
                let length = row.vector.iter().map(|x| f64::from(*x).powi(2)).sum::<f64>().sqrt();
                row.vector.iter_mut().for_each(|x| *x = (f64::from(*x) / length) as f32);
            }
            let is_other = |first: &HeldRow| first.row.vector.len() != row.vector.len();
            if self.open.len() == RUN_ROWS || self.open.first().is_some_and(is_other) {
                self.close_run();
            }
            self.open.push(HeldRow { row, labels: labels.clone() });
        }
        Ok(())
    }

    fn merge(&mut self, mut other: Self) {
        if !other.open.is_empty() {
            other.close_run();
            other.examine(other.runs.len() - 1);
        }
        self.rows += other.rows;
        self.ordinary.merge(other.ordinary);
        self.outlying.merge(other.outlying);
    }
}

impl Survey {
    fn close_run(&mut self) {
        let rows = std::mem::take(&mut self.open);
        let mean = mean(rows.iter().map(|held| &held.row.vector[..]));
        self.runs.push_back(EqualLengths { rows, mean });
        if self.runs.len() > 3 {
            self.runs.pop_front();
        }
        if let Some(previous) = self.runs.len().checked_sub(2) {
            self.examine(previous);
        }
    }

    /// Offers each row of a run as an ordinary example, and the farthest one as an outlying one.
    fn examine(&mut self, run: usize) {
        let EqualLengths { rows, mean } = &self.runs[run];
        let around = self.runs.range(run.saturating_sub(1)..).map(|run| &run.mean);
        let means: Vec<_> = around.filter(|other| other.len() == mean.len()).collect();
        let nearest_mean = |index: usize| {
            let distance = |mean| (Metric::L2.distance(&rows[index].row.vector, mean), mean);
            let distances = means.iter().map(|mean| distance(&mean[..]));
            distances.min_by(|a, b| a.0.total_cmp(&b.0)).expect("its own run has a mean")
        };
        let example = |index: usize| {
            let later = (index + STEP_ROWS).min(rows.len() - 1);
            let neighbour = &rows[index.checked_sub(STEP_ROWS).unwrap_or(later)];
            Example {
                vector: rows[index].row.vector.clone(),
                surroundings: nearest_mean(index).1.to_vec(),
                neighbour: neighbour.row.vector.clone(),
                labels: rows[index].labels(),
                previous_labels: rows[index.saturating_sub(1)].labels(),
            }
        };
        for index in 0..rows.len() {
            self.ordinary.offer(self.rng.f64(), || example(index));
        }
        let distances = (0..rows.len()).map(|index| (nearest_mean(index).0, index));
        if let Some((distance, index)) = distances.max_by(|a, b| a.0.total_cmp(&b.0)) {
            self.outlying.offer(distance, || example(index));
        }
    }
}

/// The mean of some equally long vectors, at least one.
pub fn mean<'a>(vectors: impl ExactSizeIterator<Item = &'a [f32]>) -> Vec<f32> {
    let (count, mut sums) = (vectors.len() as f64, Vec::new());
    for vector in vectors {
        sums.resize(vector.len(), 0.0);
        sums.iter_mut().zip(vector).for_each(|(sum, value)| *sum += f64::from(*value));
    }
    sums.into_iter().map(|sum| (sum / count) as f32).collect()
}
