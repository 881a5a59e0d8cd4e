//! Tells how a request was read, and holds a request to the [`Reading`] of an earlier answer.

use iceberg::spec::Schema;
use itertools::Itertools;

use super::plan::{Plan, RankBy, bad};
use crate::api::{Note, QueryError, Reading, SearchRequest, SearchedColumn};
use crate::mount::Version;

/// Whether `request` is read with the snapshot's own schema. It is as `usual`, unless it names one.
pub fn is_as_written(
    request: &SearchRequest,
    version: &Version,
    usual: bool,
) -> Result<bool, QueryError> {
    let Some(earlier) = &request.reading else { return Ok(usual) };
    let (schema_id, now) = (earlier.schema_id, |as_written| version.reading(as_written));
    let has_id = |as_written: &bool| now(*as_written).schema_id == schema_id;
    let differs = |note, as_written| {
        earlier.note(note).is_some_and(|noted| Some(noted) != now(as_written).note(note))
    };
    let cause = match [usual, !usual].into_iter().find(has_id) {
        Some(it) if differs(Note::Columns, it) => {
            format!("schema {schema_id}, which the query was read with, now has other ones")
        }
        Some(it) if differs(Note::NameMapping, it) => {
            "the name mapping now finds them by other names in imported files".to_owned()
        }
        Some(as_written) => return Ok(as_written),
        None => {
            let known = [true, false].map(|it| now(it).schema_id).into_iter().dedup().join(" or ");
            format!(
                "the query was read with schema {schema_id}, and this snapshot can now be read only \
                 with schema {known}"
            )
        }
    };
    Err(bad("reading", format!("the table's columns have changed: {cause}")))
}

/// How `plan` reads `request`, unless that differs from the reading which the request names.
pub fn reading_of(
    plan: &Plan,
    request: &SearchRequest,
    version: &Version,
    as_written: bool,
) -> Result<Reading, QueryError> {
    let schema = version.schema(as_written);
    let mut reading = version.reading(as_written).clone();
    if let RankBy::Nearest(vector) | RankBy::Fusion(vector) = &plan.ranking {
        let (field, by) = (vector.column.field, vector.column.metric.to_string());
        reading.vector.push(SearchedColumn { field, by });
    }
    for searched in plan.matching.text.iter().flat_map(|text| text.columns()) {
        let column = version.root.columns.texts.iter().find(|it| it.field == searched.field);
        let by = column.map(|column| column.analyzer.to_string()).unwrap_or_default();
        reading.add_text_column(SearchedColumn { field: searched.field, by });
    }
    if let Some(earlier) = &request.reading {
        let is_default = request.vector.as_ref().is_some_and(|it| it.column.is_none());
        compare("vector", is_default, [&earlier.vector, &reading.vector], schema)?;
        let is_default =
            request.text.as_ref().is_some_and(|it| it.column.is_none() && it.columns.is_none());
        compare("text", is_default, [earlier.text_columns(), reading.text_columns()], schema)?;
    }
    Ok(reading)
}

fn compare(
    kind: &str,
    is_default: bool,
    [earlier, now]: [&[SearchedColumn]; 2],
    schema: &Schema,
) -> Result<(), QueryError> {
    let name = |column: &SearchedColumn| schema.name_by_field_id(column.field).unwrap_or("?");
    for column in now {
        let change = match (earlier.iter().find(|it| it.field == column.field), earlier) {
            (Some(old), _) if old.by != column.by => {
                format!("`{}` was searched by {}, and now by {}", name(old), old.by, column.by)
            }
            (None, [old, ..]) if is_default => {
                format!(
                    "its first {kind} column was `{}`, and is now `{}`",
                    name(old),
                    name(column)
                )
            }
            _ => continue,
        };
        return Err(bad("reading", format!("the index has changed: {change}")));
    }
    Ok(())
}
