//! Tells how a request was read, and holds a request to the [`Reading`] of an earlier answer.

use iceberg::spec::Schema;
use itertools::Itertools;

use super::plan::{Plan, RankBy, bad};
use crate::api::{Note, QueryError, Reading, SearchRequest, SearchedColumn};
use crate::mount::View;

/// How a request sees a version. That is the `usual` view, unless it sends back an `earlier` reading.
pub fn view_for(earlier: Option<&Reading>, usual: &View) -> Result<View, QueryError> {
    let Some(earlier) = earlier.filter(|it| it.has_schema()) else { return Ok(usual.clone()) };
    let (schema_id, id_of) = (earlier.schema_id, |view: &View| view.reading().schema_id);
    let differs = |note, view: &View| {
        earlier.note(note).is_some_and(|noted| Some(noted) != view.reading().note(note))
    };
    let cause = match usual.and_other().into_iter().find(|view| id_of(view) == schema_id) {
        Some(view) if differs(Note::Columns, &view) => {
            format!("schema {schema_id}, which the query was read with, now has other ones")
        }
        Some(view) if differs(Note::NameMapping, &view) => {
            "the name mapping now finds them by other names in imported files".to_owned()
        }
        Some(view) => return Ok(view),
        None => {
            let views = View::written(&usual.version).and_other();
            let known = views.iter().map(id_of).dedup().join(" or ");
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
    view: &View,
) -> Result<Reading, QueryError> {
    let schema = view.schema();
    let mut reading = view.reading().clone();
    if let RankBy::Nearest(vector) | RankBy::Fusion(vector) = &plan.ranking {
        let (field, by) = (vector.column.field, vector.column.metric.to_string());
        reading.vector.push(SearchedColumn { field, by });
    }
    for searched in plan.matching.text.iter().flat_map(|text| text.columns()) {
        let column = view.root.columns.texts.iter().find(|it| it.field == searched.field);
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
