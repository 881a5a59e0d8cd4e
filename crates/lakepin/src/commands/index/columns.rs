//! The flags that say what to index.

use anyhow::ensure;
use iceberg::spec::Schema;
use lakepin_segment::filter::{leaves, resolve_column};
use lakepin_segment::text::{Analyzer, Words};
use lakepin_segment::vector::Metric;
use lakepin_version::IndexSpec;

use crate::commands::column_list::{ColumnList, names};
use crate::exit;

/// An empty value, as in `--text ''`, stands for no columns.
#[derive(clap::Args)]
pub struct ColumnFlags {
    /// A list of numbers, to search by distance. May repeat
    #[arg(long, value_name = "COL")]
    vector: Option<Vec<ColumnList>>,
    /// cosine, l2 or dot: once for all vector columns, or once for each [default: cosine]
    #[arg(long, value_name = "METRIC", value_delimiter = ',')]
    metric: Vec<Metric>,
    /// Strings or lists of strings, to search by words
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

/// The flags of `alter` that leave all other columns as they are.
#[derive(clap::Args, Default)]
pub struct EditFlags {
    /// Add vector columns. --metric then applies to these alone
    #[arg(long, value_name = "COL,…")]
    add_vector: Option<Vec<ColumnList>>,
    /// Add text columns. With any --add flag, --stem and --plain change only the columns that they name
    #[arg(long, value_name = "COL,…")]
    add_text: Option<Vec<ColumnList>>,
    /// Add filter columns
    #[arg(long, value_name = "COL,…")]
    add_filter: Option<Vec<ColumnList>>,
    /// Remove columns of any kind from the index, before any are added
    #[arg(long, value_name = "COL,…")]
    remove: Option<Vec<ColumnList>>,
}

impl ColumnFlags {
    /// `spec`, with the parts that have a flag replaced, and with `edits`. A column that stays keeps
    /// its options.
    pub fn applied_to(
        &self,
        mut spec: IndexSpec,
        edits: &EditFlags,
        schema: &Schema,
    ) -> anyhow::Result<IndexSpec> {
        for name in names(&edits.remove).unwrap_or_default() {
            remove(&mut spec, &name, schema)?;
        }
        if let Some(names) = names(&self.vector) {
            spec.vectors = keeping_options(names, &spec.vectors, Metric::Cosine, schema);
            spec.dropped.vectors.clear();
            spec.names_default.vector = !spec.vectors.is_empty();
        }
        let added = add(&mut spec.vectors, &edits.add_vector, Metric::Cosine, schema);
        let measured = added.filter(|_| self.vector.is_none());
        let measured = measured.unwrap_or_else(|| (0..spec.vectors.len()).collect());
        let has_no_use = measured.is_empty() && !self.metric.is_empty();
        ensure!(!has_no_use, exit::usage("--metric needs a vector column"));
        let metrics_fit = [0, 1, measured.len()].contains(&self.metric.len());
        ensure!(metrics_fit, exit::usage("give --metric once, or once for each vector column"));
        for (index, given) in measured.into_iter().zip(self.metric.iter().cycle()) {
            spec.vectors[index].1 = *given;
        }
        if let Some(names) = names(&self.text) {
            spec.texts = keeping_options(names, &spec.texts, Analyzer::default(), schema);
            spec.dropped.texts.clear();
            spec.names_default.text = !spec.texts.is_empty();
        }
        add(&mut spec.texts, &edits.add_text, Analyzer::default(), schema);
        let only_adds =
            [&edits.add_vector, &edits.add_text, &edits.add_filter].iter().any(|it| it.is_some());
        let stemmed = chosen_texts("--stem", &self.stem, &spec, schema)?;
        let plain = chosen_texts("--plain", &self.plain, &spec, schema)?;
        for (index, (_, analyzer)) in spec.texts.iter_mut().enumerate() {
            let is_on = |chosen: &Option<Vec<usize>>, was_on: bool| {
                chosen.as_ref().map_or(was_on, |it| it.contains(&index) || (was_on && only_adds))
            };
            analyzer.stem = is_on(&stemmed, analyzer.stem);
            let is_plain = is_on(&plain, analyzer.words == Words::Plain);
            analyzer.words = if is_plain { Words::Plain } else { Words::Folded };
        }
        if let Some(names) = names(&self.filter) {
            spec.filters = names;
            spec.dropped.filters.clear();
        }
        spec.filters.extend(names(&edits.add_filter).unwrap_or_default());
        spec.max_segment_rows = self.max_segment_rows.or(spec.max_segment_rows);
        Ok(spec)
    }
}

/// Appends those of the named columns that are new. Returns the indexes of all, if the flag was given.
fn add<T: Copy>(
    columns: &mut Vec<(String, T)>,
    lists: &Option<Vec<ColumnList>>,
    options: T,
    schema: &Schema,
) -> Option<Vec<usize>> {
    let index_of = |name: String| {
        columns.iter().position(|(old, _)| is_same(old, &name, schema)).unwrap_or_else(|| {
            columns.push((name, options));
            columns.len() - 1
        })
    };
    Some(names(lists)?.into_iter().map(index_of).collect())
}

/// A struct stands for its fields.
fn remove(spec: &mut IndexSpec, name: &str, schema: &Schema) -> anyhow::Result<()> {
    let before = spec.clone();
    let is_named = |last: &String| {
        let last = last.to_lowercase() + ".";
        last.starts_with(&(name.trim().replace('"', "").to_lowercase() + "."))
    };
    let last_names = |field| spec.dropped_names.get(&field).into_iter().flatten();
    spec.dropped = spec.dropped.only(|field| !last_names(field).any(is_named));
    let field = match resolve_column(name, schema) {
        Err(_) if *spec != before => return Ok(()),
        field => field.map_err(|cause| exit::usage(cause.to_string()))?,
    };
    let fields = [leaves(schema, field), vec![field]].concat();
    let stays =
        |column: &String| !resolve_column(column, schema).is_ok_and(|id| fields.contains(&id));
    spec.vectors.retain(|(column, _)| stays(column));
    spec.texts.retain(|(column, _)| stays(column));
    spec.filters.retain(stays);
    ensure!(*spec != before, exit::usage(format!("--remove {name}: the index has no such column")));
    Ok(())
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
