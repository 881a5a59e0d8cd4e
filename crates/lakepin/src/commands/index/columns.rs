//! The flags that say what to index.

use anyhow::ensure;
use iceberg::spec::Schema;
use lakepin_segment::filter::resolve_column;
use lakepin_segment::text::{Analyzer, Words};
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
    /// The text columns whose words tell accents apart, and are not cut within scripts that have no spaces
    #[arg(long, value_name = "COL,…")]
    plain: Option<Vec<ColumnList>>,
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
            spec.texts = keeping_options(names, &spec.texts, Analyzer::default(), schema);
        }
        let stemmed = chosen_texts("--stem", &self.stem, &spec, schema)?;
        let plain = chosen_texts("--plain", &self.plain, &spec, schema)?;
        for (index, (_, analyzer)) in spec.texts.iter_mut().enumerate() {
            analyzer.stem = stemmed.as_ref().map_or(analyzer.stem, |it| it.contains(&index));
            // The words of format 1 were nobody's choice, so they do not stay.
            let was_plain = analyzer.words == Words::Plain;
            let is_plain = plain.as_ref().map_or(was_plain, |it| it.contains(&index));
            analyzer.words = if is_plain { Words::Plain } else { Words::Folded };
        }
        if let Some(names) = names(&self.filter) {
            spec.filters = names;
        }
        spec.max_segment_rows = self.max_segment_rows.or(spec.max_segment_rows);
        Ok(spec)
    }
}

/// The indexes of the text columns that `flag` names, if it was given.
fn chosen_texts(
    flag: &str,
    lists: &Option<Vec<ColumnList>>,
    spec: &IndexSpec,
    schema: &Schema,
) -> anyhow::Result<Option<Vec<usize>>> {
    let index_of = |name: String| {
        let index = spec.texts.iter().position(|(text, _)| is_same(text, &name, schema));
        Ok(index.ok_or_else(|| exit::usage(format!("{flag} {name} is not a --text column")))?)
    };
    names(lists).map(|names| names.into_iter().map(index_of).collect()).transpose()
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
