//! Queries made from a table's own rows.

use arrow::array::{Array, ArrayRef};
use arrow::util::display::array_value_to_string;
use iceberg::spec::{NestedFieldRef, PrimitiveType};
use lakepin_pages::Projection;
use lakepin_segment::VectorColumn;
use lakepin_segment::vector::{Metric, values};

use crate::commands::published::Published;

/// Queries on one vector column, and the columns that their exact answers depend on.
pub struct Probes {
    pub column: VectorColumn,
    /// The vector column, and then those that filters name.
    pub projection: Projection,
    pub queries: Vec<Probe>,
}

pub struct Probe {
    pub kind: &'static str,
    pub vector: Vec<f32>,
    pub filter: Option<Equality>,
}

/// A filter of the form `column = value`.
pub struct Equality {
    pub sql: String,
    /// The column's place in the projection.
    pub column: usize,
    /// An array of one.
    pub value: ArrayRef,
}

impl Probes {
    /// Up to `count` queries of each kind: at a row, between unrelated rows, where a text prompt
    /// lies, and at a row under a filter that another row meets.
    pub async fn draw(
        version: &Published,
        column: VectorColumn,
        count: usize,
        seed: u64,
    ) -> anyhow::Result<Self> {
        let root = &version.root;
        let schema = &root.snapshot_schema;
        let is_label = |field: &&NestedFieldRef| {
            use PrimitiveType::{Boolean, Int, Long, String};
            root.columns.filters.contains(&field.id)
                && root.schema.field_by_id(field.id).is_some()
                && matches!(
                    field.field_type.as_primitive_type(),
                    Some(Boolean | Int | Long | String)
                )
        };
        let labels: Vec<_> = schema.as_struct().fields().iter().filter(is_label).collect();
        let fields: Vec<_> =
            [column.field].into_iter().chain(labels.iter().map(|f| f.id)).collect();
        let projection = Projection::new(schema, &fields, root.name_mapping.as_ref())?;

        let mut rows = Vec::new();
        for row in version.sample(&projection, count, seed).await? {
            let vector = values(&row.columns[0], 0).filter(|it| is_fit_to_ask(it));
            rows.extend(vector.map(|vector| (vector, row.columns)));
        }
        let mut queries = Vec::new();
        for (index, (vector, _)) in rows.iter().enumerate() {
            let neighbour = |step: usize| &rows[(index + step) % rows.len()];
            queries.push(Probe { kind: "at a row", vector: vector.clone(), filter: None });
            let blend = mean([vector, &neighbour(1).0, &neighbour(2).0, &neighbour(3).0]);
            if is_fit_to_ask(&blend) {
                queries.push(Probe { kind: "between rows", vector: blend, filter: None });
            }
            let Some(label) = index.checked_rem(labels.len()) else { continue };
            let value = &neighbour(1).1[1 + label];
            if value.is_valid(0) {
                let sql = equality_sql(labels[label], value)?;
                let filter = Some(Equality { sql, column: 1 + label, value: value.clone() });
                queries.push(Probe { kind: "filtered", vector: vector.clone(), filter });
            }
        }
        Ok(Self { column, projection, queries })
    }
}

/// A zero vector is refused as a query under all but L2.
fn is_fit_to_ask(vector: &[f32]) -> bool {
    Metric::Cosine.can_rank(vector)
}

fn mean<const N: usize>(vectors: [&[f32]; N]) -> Vec<f32> {
    let share = |place: usize| vectors.iter().filter_map(move |it| Some(it.get(place)? / N as f32));
    (0..vectors[0].len()).map(|place| share(place).sum()).collect()
}

fn equality_sql(field: &NestedFieldRef, value: &ArrayRef) -> anyhow::Result<String> {
    let mut literal = array_value_to_string(value, 0)?;
    if field.field_type.as_primitive_type() == Some(&PrimitiveType::String) {
        literal = format!("'{}'", literal.replace('\'', "''"));
    }
    Ok(format!("\"{}\" = {literal}", field.name.replace('"', "\"\"")))
}
