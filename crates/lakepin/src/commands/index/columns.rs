//! The flags that say what to index.

use anyhow::ensure;
use iceberg::spec::Schema;
use lakepin_segment::filter::resolve_column;
use lakepin_segment::text::Analyzer;
use lakepin_segment::vector::Metric;
use lakepin_version::IndexSpec;

use crate::commands::column_list::{ColumnList, names};
use crate::exit;

/// An empty value, as in `--text ''`, stands for no columns.
#[derive(clap::Args)]
pub struct ColumnFlags {
    /// A list of floats, to search by distance. May repeat
    #[arg(long, value_name = "COL")]
    vector: Option<Vec<ColumnList>>,
    /// cosine, l2 or dot: once for all vector columns, or once for each [default: cosine]
    #[arg(long, value_name = "METRIC", value_delimiter = ',')]
    metric: Vec<Metric>,
    /// Strings, to search by words
    #[arg(long, value_name = "COL,…")]
    text: Option<Vec<ColumnList>>,
    /// The text columns whose English words are stemmed
    #[arg(long, value_name = "COL,…")]
    stem: Option<Vec<ColumnList>>,
    /// Columns that filters may name. A struct stands for its fields
    #[arg(long, value_name = "COL,…")]
    filter: Option<Vec<ColumnList>>,
    /// The most rows of a segment
    #[arg(long, value_name = "N")]
    max_segment_rows: Option<u32>,
}

impl ColumnFlags {
    /// `spec`, with the parts that have a flag replaced. A column that stays keeps its options.
    pub fn applied_to(&self, mut spec: IndexSpec, schema: &Schema) -> anyhow::Result<IndexSpec> {
        if let Some(names) = names(&self.vector) {
            spec.vectors = keeping_options(names, &spec.vectors, Metric::Cosine, schema);
        }
        let metrics_fit = [0, 1, spec.vectors.len()].contains(&self.metric.len());
        ensure!(metrics_fit, exit::usage("give --metric once, or once for each --vector"));
        for ((_, metric), given) in spec.vectors.iter_mut().zip(self.metric.iter().cycle()) {
            *metric = *given;
        }
        if let Some(names) = names(&self.text) {
            spec.texts = keeping_options(names, &spec.texts, Analyzer { stem: false }, schema);
        }
        if let Some(stemmed) = names(&self.stem) {
            spec.texts.iter_mut().for_each(|(_, analyzer)| analyzer.stem = false);
            for name in stemmed {
                let column = spec.texts.iter_mut().find(|(text, _)| is_same(text, &name, schema));
                column
                    .ok_or_else(|| exit::usage(format!("--stem {name} is not a --text column")))?
                    .1
                    .stem = true;
            }
        }
        if let Some(names) = names(&self.filter) {
            spec.filters = names;
        }
        spec.max_segment_rows = self.max_segment_rows.or(spec.max_segment_rows);
        Ok(spec)
    }
}

fn keeping_options<T: Copy>(
    names: Vec<String>,
    old: &[(String, T)],
    default: T,
    schema: &Schema,
) -> Vec<(String, T)> {
    let with_options = |name: String| {
        let kept = old.iter().find(|(old_name, _)| is_same(old_name, &name, schema));
        (name, kept.map_or(default, |(_, options)| *options))
    };
    names.into_iter().map(with_options).collect()
}

fn is_same(one: &str, other: &str, schema: &Schema) -> bool {
    let field = |name| resolve_column(name, schema).ok();
    one == other || (field(one).is_some() && field(one) == field(other))
}
