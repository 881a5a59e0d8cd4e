//! What `index alter` changes, in words.

use itertools::{Itertools, izip};
use lakepin_lake::Table;
use lakepin_segment::Columns;
use lakepin_version::{Definition, IndexSpec};

/// A line for each column that is added, removed or changed, and for each default that changes.
pub fn between(before: &Definition, after: &Definition, table: &Table) -> Vec<String> {
    let [old, new] = [before, after].map(|definition| definition.spec(&table.metadata));
    let [old_columns, new_columns] = [&old, &new].map(columns);
    let mut lines = Vec::new();
    for (column, options) in &new_columns {
        match old_columns.iter().find(|(other, _)| other == column) {
            None if options.is_empty() => lines.push(format!("adds {column}")),
            None => lines.push(format!("adds {column} ({options})")),
            Some((_, was)) if was != options => {
                lines.push(format!("changes {column} from {was} to {options}"));
            }
            Some(_) => {}
        }
    }
    let is_kept = |column: &String| new_columns.iter().any(|(other, _)| other == column);
    let removed = old_columns.iter().filter(|(column, _)| !is_kept(column));
    lines.extend(removed.map(|(column, _)| format!("removes {column}")));
    let dropped = |spec: &IndexSpec| {
        let Columns { vectors, texts, filters } = &spec.dropped;
        let vectors = vectors.iter().map(|column| ("vector", column.field));
        let texts = texts.iter().map(|column| ("text", column.field));
        vectors.chain(texts).chain(filters.iter().map(|field| ("filter", *field))).collect_vec()
    };
    for (kind, field) in dropped(&old).into_iter().filter(|it| !dropped(&new).contains(it)) {
        let name = before.names.get(&field);
        lines.extend(
            name.map(|it| format!("removes {kind} column {it}, which the table has dropped")),
        );
    }
    for name in before.columns_in_doubt(&table.metadata) {
        lines.push(format!("removes column {name}, which the table no longer shows"));
    }

    let schema = table.metadata.current_schema();
    let defaults = |definition: &Definition| {
        let Columns { vectors, texts, .. } = definition.defaults_in(&table.metadata, schema);
        let fields = [vectors.first().map(|it| it.field), texts.first().map(|it| it.field)];
        fields.map(|field| schema.name_by_field_id(field?))
    };
    let kinds = [
        ("vector", old.vectors.len(), new.vectors.len()),
        ("text", old.texts.len(), new.texts.len()),
    ];
    for ((kind, had, has), was, is) in izip!(kinds, defaults(before), defaults(after)) {
        match is {
            Some(name) if had > 0 && is != was => lines.push(format!("makes {name} the default {kind} column")),
            None if has > 0 && was.is_some() => lines.push(format!("leaves no default {kind} column: queries must name theirs, until --{kind} names one")),
            _ => {}
        }
    }
    if let Some(rows) =
        new.max_segment_rows.filter(|_| new.max_segment_rows != old.max_segment_rows)
    {
        lines.push(format!("limits segments to {rows} rows"));
    }
    lines
}

/// Each column with its kind, and its options.
fn columns(spec: &IndexSpec) -> Vec<(String, String)> {
    let vectors = spec.vectors.iter().map(|(name, metric)| ("vector", name, metric.to_string()));
    let texts = spec.texts.iter().map(|(name, analyzer)| ("text", name, analyzer.to_string()));
    let filters = spec.filters.iter().map(|name| ("filter", name, String::new()));
    let described = |(kind, name, options): (_, &String, _)| {
        (format!("{kind} column {}", plain(name)), options)
    };
    vectors.chain(texts).chain(filters).map(described).collect()
}

/// A name without the quotes that it does not need.
fn plain(quoted: &str) -> String {
    let bare = quoted.replace("\".\"", ".").trim_matches('"').to_owned();
    let is_simple = |part: &str| part.chars().all(|c| c.is_alphanumeric() || c == '_');
    if bare.split('.').all(is_simple)
        && quoted.matches('.').count() == quoted.matches("\".\"").count()
    {
        return bare;
    }
    quoted.to_owned()
}
