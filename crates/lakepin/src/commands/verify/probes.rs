//! Queries made from a table's own rows.

use std::collections::BTreeMap;

use arrow::array::{Array, ArrayRef, BooleanArray, RecordBatch, Scalar};
use arrow::compute::kernels::cmp::{eq, neq};
use arrow::util::display::array_value_to_string;
use fastrand::Rng;
use iceberg::spec::{NestedFieldRef, PrimitiveType};
use itertools::Itertools;
use lakepin_segment::vector::Metric;
use lakepin_segment::vector::kernels::dot;
use lakepin_version::Root;

use super::survey::{Example, Examples, mean};

pub struct ProbeQuery {
    pub kind: &'static str,
    pub vector: Vec<f32>,
    pub filter: Option<LabelFilter>,
}

/// A filter of the form `label = value` or `label <> value`.
pub struct LabelFilter {
    pub sql: String,
    /// The column's number among the labels.
    label: usize,
    /// An array of one.
    value: ArrayRef,
    operator: LabelOperator,
}

#[derive(Clone, Copy)]
enum LabelOperator {
    Equals,
    Differs,
}

/// The filter columns that queries may name.
pub fn labels(root: &Root) -> Vec<NestedFieldRef> {
    let is_label = |field: &&NestedFieldRef| {
        use PrimitiveType::{Boolean, Int, Long, String};
        root.columns.filters.contains(&field.id)
            && root.schema.field_by_id(field.id).is_some()
            && matches!(field.field_type.as_primitive_type(), Some(Boolean | Int | Long | String))
    };
    root.snapshot_schema.as_struct().fields().iter().filter(is_label).cloned().collect()
}

/// So many queries of each kind, as far as the table's rows and labels allow. Only vectors of the index's
/// `dimensions` can be searched.
pub fn probes(
    examples: Examples,
    dimensions: Option<usize>,
    labels: &[NestedFieldRef],
    count: usize,
    seed: u64,
) -> anyhow::Result<Vec<ProbeQuery>> {
    let Examples { mut ordinary, mut outlying } = examples;
    for examples in [&mut ordinary, &mut outlying] {
        examples.retain(|example| dimensions == Some(example.vector.len()));
    }

    let mut probes = Vec::new();
    let mut ask = |kind, vector: Vec<f32>, filter| {
        // A zero vector is refused as a query under all metrics but L2.
        if Metric::Cosine.can_rank(&vector) {
            probes.push(ProbeQuery { kind, vector, filter });
        }
    };
    let (mut rng, stillness) = (Rng::with_seed(seed), stillness(&ordinary));
    for (index, example) in ordinary.iter().enumerate().take(count) {
        let Example { vector, surroundings, neighbour, .. } = example;
        let unrelated = |step: usize| &ordinary[(index + step) % ordinary.len()];
        ask("at a row", vector.clone(), None);
        ask("between rows", mean((0..4).map(|step| &unrelated(step).vector[..])), None);
        ask("a row minus its surroundings", difference(vector, surroundings), None);
        ask("a row minus a nearby row", difference(vector, neighbour), None);
        let direction = stillness.iter().map(|weight| weight * (rng.f32() - 0.5)).collect();
        ask("along the axes on which rows move least", direction, None);
        if let Some(label) = index.checked_rem(labels.len())
            && let Some(filter) =
                LabelFilter::new(labels, label, LabelOperator::Equals, unrelated(1))?
        {
            ask("filtered", vector.clone(), Some(filter));
        }
    }
    if let Some((label, examples)) = telling_label(&ordinary, labels.len())? {
        for example in examples.into_iter().take(count) {
            if let Some(filter) = LabelFilter::new(labels, label, LabelOperator::Differs, example)?
            {
                ask(
                    "at a rare sort of row, among the others",
                    example.vector.clone(),
                    Some(filter),
                );
            }
        }
    }
    let group = group_label(&ordinary, labels.len())?;
    for example in &outlying {
        let Example { vector, surroundings, .. } = example;
        ask("an outlying row minus its surroundings", difference(vector, surroundings), None);
        if let Some(label) = group
            && let Some(filter) = LabelFilter::new(labels, label, LabelOperator::Differs, example)?
        {
            ask("at an outlying row, in other groups", vector.clone(), Some(filter));
        }
    }
    Ok(probes)
}

fn difference(a: &[f32], b: &[f32]) -> Vec<f32> {
    a.iter().zip(b).map(|(a, b)| a - b).collect()
}

/// A weight of up to 1 for each axis, which is greater the less the `examples` differ from their surroundings on it.
/// An index expects rows to differ on all axes alike.
fn stillness(examples: &[Example]) -> Vec<f32> {
    let Some(first) = examples.first() else { return Vec::new() };
    let motion = |axis: usize| {
        let apart = |it: &Example| f64::from(it.vector[axis]) - f64::from(it.surroundings[axis]);
        examples.iter().map(|it| apart(it).abs()).sum::<f64>()
    };
    let motions = (0..first.vector.len()).map(motion).collect_vec();
    let least = motions.iter().copied().filter(|it| *it > 0.0).fold(f64::INFINITY, f64::min);
    motions.iter().map(|motion| (least / motion).min(1.0) as f32).collect()
}

/// The label whose values tell most about the vectors, and the examples, with its rarest values first. A filter
/// that leaves out a query's own value of that label leaves only rows that are unlike the query.
fn telling_label(
    examples: &[Example],
    labels: usize,
) -> anyhow::Result<Option<(usize, Vec<&Example>)>> {
    let centre = mean(examples.iter().map(|it| &it.vector[..]));
    // Each example's product with the others of its group. Unrelated rows have none on average.
    let likeness = |group: &Vec<&Example>| {
        let offsets = group.iter().map(|it| difference(&it.vector, &centre)).collect_vec();
        let (shared, size) = (mean(offsets.iter().map(Vec::as_slice)), group.len() as f64);
        size * dot(&shared, &shared) - offsets.iter().map(|it| dot(it, it)).sum::<f64>() / size
    };
    let mut candidates = Vec::new();
    for label in 0..labels {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for example in examples.iter().filter(|it| it.labels[label].is_valid(0)) {
            let value = array_value_to_string(&example.labels[label], 0)?;
            groups.entry(value).or_default().push(example);
        }
        if groups.len() > 1 {
            let groups = groups.into_values().sorted_by_key(Vec::len).collect_vec();
            candidates.push((groups.iter().map(likeness).sum::<f64>(), (label, groups.concat())));
        }
    }
    Ok(candidates.into_iter().max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, best)| best))
}

/// The label that most looks like an episode's id: adjacent rows tend to share it, and of such labels
/// it has the most values.
fn group_label(examples: &[Example], labels: usize) -> anyhow::Result<Option<usize>> {
    let mut candidates = Vec::new();
    for label in 0..labels {
        let is_shared = |it: &&Example| *it.labels[label] == *it.previous_labels[label];
        let values = examples.iter().map(|it| array_value_to_string(&it.labels[label], 0));
        let distinct = values.process_results(|values| values.unique().count())?;
        if distinct > 1 && 2 * examples.iter().filter(is_shared).count() > examples.len() {
            candidates.push((distinct, label));
        }
    }
    Ok(candidates.into_iter().max().map(|(_, label)| label))
}

impl LabelFilter {
    /// Compares a label with an example's value of it, unless that is null.
    fn new(
        labels: &[NestedFieldRef],
        label: usize,
        operator: LabelOperator,
        example: &Example,
    ) -> anyhow::Result<Option<Self>> {
        let (field, value) = (&labels[label], example.labels[label].clone());
        if value.is_null(0) {
            return Ok(None);
        }
        let mut literal = array_value_to_string(&value, 0)?;
        if field.field_type.as_primitive_type() == Some(&PrimitiveType::String) {
            literal = format!("'{}'", literal.replace('\'', "''"));
        }
        let sign = match operator {
            LabelOperator::Equals => "=",
            LabelOperator::Differs => "<>",
        };
        let sql = format!("\"{}\" {sign} {literal}", field.name.replace('"', "\"\""));
        Ok(Some(Self { sql, label, value, operator }))
    }

    /// The rows that pass, in a batch that has the vector column and then the labels.
    pub fn passing(&self, batch: &RecordBatch) -> anyhow::Result<BooleanArray> {
        let (column, value) = (batch.column(1 + self.label), Scalar::new(&self.value));
        Ok(match self.operator {
            LabelOperator::Equals => eq(column, &value)?,
            LabelOperator::Differs => neq(column, &value)?,
        })
    }
}
