//! The queries of `lakepin search --batch`, from lines, a CSV of keys or a matrix of vectors.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use itertools::Itertools;
use lakepin_lake::TableName;
use lakepin_query::api::{SearchRequest, VectorSearch, unguarded};
use lakepin_sql::check_syntax;

use super::csv_rows::{self, CsvCell, CsvRow};
use super::query::QueryArgs;
use super::vector_file;
use crate::exit;

/// By their place in the file, from 0.
type Queries = BTreeMap<usize, SearchRequest>;

/// The queries in `file`, each with the `flags` applied. With `keys`, it is a CSV file whatever its name.
pub fn read(
    file: &Path,
    keys: Option<Vec<String>>,
    flags: &QueryArgs,
    table: &TableName,
) -> anyhow::Result<Queries> {
    let ends_in = |it| file.extension().is_some_and(|extension| extension.eq_ignore_ascii_case(it));
    let has_csv_name = ends_in("csv") || ends_in("tsv");
    let delimiter = if ends_in("tsv") { b'\t' } else { b',' };
    let read = || {
        let bytes = super::read_input(file)?;
        if vector_file::is_npy(&bytes) {
            ensure!(keys.is_none(), "it holds vectors, which have no --batch-key");
            return from_matrix(&bytes);
        }
        let (text, _, is_damaged) = encoding_rs::UTF_8.decode(&bytes);
        ensure!(!is_damaged, "it is not UTF-8 text");
        // Lines of filters have always been read from a file of any name.
        let is_csv = keys.is_some() || has_csv_name && !starts_with_query(&text);
        if is_csv { from_csv(&text, keys, delimiter) } else { from_lines(&text) }
    };
    let queries = read().context(exit::usage(format!("cannot read {}", file.display())))?;
    queries
        .into_iter()
        .map(|(place, query)| Ok((place, with_flags(query, flags, table)?)))
        .collect()
}

/// A query's own filter holds beside the shared one. A line break ends any comment in either, and a
/// blank one is none.
fn with_flags(
    mut query: SearchRequest,
    flags: &QueryArgs,
    table: &TableName,
) -> anyhow::Result<SearchRequest> {
    let given = |filter: Option<String>| filter.filter(|it| !it.trim().is_empty());
    let own = given(query.filter.take());
    let mut query = flags.applied_to(query, table)?;
    query.filter = match (given(query.filter.take()), own) {
        (Some(shared), Some(own)) => {
            // Such a one as `a) OR (b` would undo the other. Alone, it gets the node's refusal.
            let broken = [&shared, &own].into_iter().find(|it| check_syntax(it).is_err());
            Some(broken.cloned().unwrap_or_else(|| format!("({shared}\n) AND ({own}\n)")))
        }
        (shared, own) => own.or(shared),
    };
    Ok(query)
}

fn starts_with_query(text: &str) -> bool {
    let first = text.trim_start().split(['\r', '\n']).next().unwrap_or_default();
    first.contains(['=', '{']) && csv_rows::declared_delimiter(text).is_none()
}

/// A line is a JSON request, or else a filter that picks an example.
fn from_lines(text: &str) -> anyhow::Result<Queries> {
    let parse = |(index, line): (usize, &str)| {
        let place = || format!("line {}", index + 1);
        ensure!(
            line.parse::<i128>().is_err(),
            "{} is a bare number: write `id = {line}`, or name its column with --batch-key",
            place()
        );
        let query = match line.starts_with('{') {
            true => serde_json::from_str(line).with_context(place)?,
            false => like(line.to_owned()),
        };
        Ok((index, query))
    };
    let text = csv_rows::with_line_feeds(text);
    text.lines().map(str::trim).enumerate().filter(|(_, it)| !it.is_empty()).map(parse).collect()
}

fn from_matrix(bytes: &[u8]) -> anyhow::Result<Queries> {
    let query = |values| {
        let vector = VectorSearch { values: Some(values), ..VectorSearch::default() };
        SearchRequest { vector: Some(vector), ..SearchRequest::default() }
    };
    Ok(vector_file::parse_matrix(bytes)?.into_iter().map(query).enumerate().collect())
}

/// Each row picks an example by the columns `keys`, or by all that the header names. A single key
/// needs no header.
fn from_csv(text: &str, keys: Option<Vec<String>>, delimiter: u8) -> anyhow::Result<Queries> {
    let keys = keys.map(|keys| keys.iter().map(|key| unquoted(key)).collect_vec());
    let rows = csv_rows::read(text, keys.as_deref().unwrap_or_default(), delimiter)?;
    let Some((header, body)) = rows.split_first() else { return Ok(Queries::new()) };
    let header = header.cells.iter().map(CsvCell::name).collect_vec();
    let places_of = |key: &str| match header.iter().positions(|name| *name == key).collect_vec() {
        exact if !exact.is_empty() => exact,
        _ => header.iter().positions(|name| name.trim().eq_ignore_ascii_case(key)).collect(),
    };
    let (keys, rows) = match keys.as_deref() {
        Some([key]) if header.len() == 1 && places_of(key).is_empty() => {
            (vec![(key.clone(), 0)], &rows[..])
        }
        Some(keys) => {
            let placed = |key: &String| {
                let known = header.iter().join(", ");
                let place = places_of(key)
                    .pop()
                    .with_context(|| format!("its first row has no column `{key}`, only: {known}"));
                anyhow::Ok((key.clone(), place?))
            };
            (keys.iter().map(placed).try_collect()?, body)
        }
        None if header.iter().any(|name| name.parse::<f64>().is_ok()) => {
            bail!("its first row names no columns: add a header, or give --batch-key")
        }
        None => {
            let named = header.iter().map(|name| name.to_string()).zip(0..);
            let named = named.filter(|(name, _)| !name.is_empty()).collect_vec();
            (address_among(&named).unwrap_or(&named).to_vec(), body)
        }
    };
    if let Some((key, _)) = keys.iter().find(|(key, _)| places_of(key).len() > 1) {
        bail!("its first row names `{key}` twice");
    }
    let missing = CsvCell::default();
    let query = |CsvRow { line, cells }: &CsvRow| {
        ensure!(
            cells.iter().skip(header.len()).all(|cell| cell.text.trim().is_empty()),
            "line {} has more cells than the first row",
            line + 1
        );
        let tests =
            keys.iter().map(|(key, place)| equality(key, cells.get(*place).unwrap_or(&missing)));
        Ok((*line, like(tests.collect_vec().join(" AND "))))
    };
    rows.iter().map(query).collect()
}

/// A name as a header has it, from the spelling of a list of columns, in which a doubled quote is one.
fn unquoted(key: &str) -> String {
    let parts = key.split('"').collect_vec();
    let is_doubled = |at| at % 2 == 0 && 0 < at && at + 1 < parts.len();
    let part = |(at, part): (usize, &&str)| match *part {
        "" if is_doubled(at) => "\"".to_owned(),
        part => part.to_owned(),
    };
    parts.iter().enumerate().map(part).collect()
}

/// The `_file` and `_position` of a table of hits. They follow the table's own columns, and have
/// more underscores where those have their names.
fn address_among(columns: &[(String, usize)]) -> Option<&[(String, usize)]> {
    let is = |name: &str, word| name.starts_with('_') && name.trim_start_matches('_') == word;
    columns.windows(2).rfind(|pair| is(&pair[0].0, "file") && is(&pair[1].0, "position"))
}

/// Quoted text takes the type of the column, so `007` is a number, and spaces mean nothing, only
/// where the column is one.
fn equality(column: &str, CsvCell { text: cell, is_quoted }: &CsvCell) -> String {
    let name = column.trim_matches('"').split('.').map(|it| it.replace('"', "\"\"")).join("\".\"");
    let literal = |text: &str| format!("'{}'", text.replace('\'', "''"));
    match unguarded(cell) {
        // The apostrophe may also be the key's own. If both rows exist, the example is refused.
        Some(text) => format!("\"{name}\" IN ({}, {})", literal(text), literal(cell)),
        // `""` is empty text, and also how pandas and others write a null.
        None if cell.is_empty() && *is_quoted => format!("(\"{name}\" = '' OR \"{name}\" IS NULL)"),
        None if cell.is_empty() => format!("\"{name}\" IS NULL"),
        None => format!("\"{name}\" = {}", literal(cell)),
    }
}

fn like(filter: String) -> SearchRequest {
    let vector = VectorSearch { like: vec![filter], ..VectorSearch::default() };
    SearchRequest { vector: Some(vector), ..SearchRequest::default() }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn filters(text: &str, keys: &[&str]) -> anyhow::Result<Vec<(usize, String)>> {
        let keys = (!keys.is_empty()).then(|| keys.iter().map(|it| it.to_string()).collect());
        let filter = |query: SearchRequest| query.vector.unwrap().like.remove(0);
        Ok(from_csv(text, keys, b',')?.into_iter().map(|(line, it)| (line, filter(it))).collect())
    }

    #[test]
    fn a_csv_is_read_as_spreadsheets_and_pandas_save_it() {
        for (text, keys, line) in [
            ("id\n7\n", &[][..], 1),
            ("\r\n\"id\"\r\n\r\n7\r\n ,\r\n", &[], 3),
            (",id\n0,7", &[], 1),
            ("note;ID\r\"a;b\";7\r", &["id"], 1),
            ("id\tnote\n7\ta, b\n", &["id"], 1),
            ("sep=;\nFailures, May\n\nnote;id\na;7\n", &["id"], 4),
            ("7\n", &["id"], 0),
            ("id,note\n7,\"a \"\"b\"\"\nc \"\n", &["id"], 1),
        ] {
            assert_eq!(filters(text, keys).unwrap(), [(line, r#""id" = '7'"#.into())], "{text}");
        }
        let spaced = r#""id" = ' 7 ' AND " a" = ' b'"#;
        assert_eq!(filters(" id ,\" a\"\n 7 , b\n", &[]).unwrap(), [(1, spaced.into())]);
        let both = r#""a"."b" = 'it''s' AND "c" IS NULL"#;
        assert_eq!(filters("a.b,c\nit's,\n", &[]).unwrap(), [(1, both.into())]);
        for (text, key, name) in [
            ("\"a.b\",c\n7,8\n", r#""a.b""#, r#""a"."b""#),
            ("a.b,c\n7,8\n", r#""a"."b""#, r#""a"."b""#),
            ("Title\n\"a;b, c\",d\n7,8\n", r#""a;b, c""#, r#""a;b, c""#),
            ("\"a\"\"b\",c\n7,8\n", r#""a""b""#, r#""a""b""#),
        ] {
            assert_eq!(filters(text, &[key]).unwrap()[0].1, format!("{name} = '7'"));
        }
        for (text, keys, cause) in [
            ("7\n8\n", &[][..], "--batch-key"),
            ("a,b\n7,8\n", &["id"], "only: a, b"),
            ("id\n1,234\n", &[], "line 2 has more cells"),
            ("7\nid\n8\n", &["id"], "line 2 names the columns"),
            ("2027-01-06 10:00\nat\n", &["at"], "line 2 names the columns"),
            ("\"a, b\",7\nnote,id\n", &["id"], "line 2 names the columns"),
            ("a\nb\nc\nd\ne\nf\nid\n", &["id"], "line 7 names the columns"),
            ("id\tnote\n7\t\"a\n8\tb\n", &["id"], "line 2 opens a quote"),
            ("id\tnote\n7\t\"a\n8\t\"b\n9\tc\n", &["id"], "line 2 opens a quote"),
        ] {
            assert!(filters(text, keys).unwrap_err().to_string().contains(cause), "{text}");
        }
    }
}
