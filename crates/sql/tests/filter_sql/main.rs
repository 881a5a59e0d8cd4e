//! Filters against DuckDB's recorded answers, and what is refused.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::AsArray;
use iceberg::arrow::schema_to_arrow_schema;
use iceberg::spec::{NestedField, PrimitiveType, Schema};
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectWriter, Reads, UnboundedCache, from_bytes, to_bytes};
use lakepin_segment::filter::{self, FilterBuilder, FilterError, FilterPart, Key, Predicate};
use lakepin_segment::{Numbering, RowSet};
use lakepin_sql::Context;
use serde_json::json;

const CASES: &str = include_str!("cases.tsv");
const ROWS: &str = include_str!("rows.jsonl");

fn schema() -> Schema {
    let list = |id, of| json!({"type": "list", "element-id": id, "element": of, "element-required": false});
    let field = |id, name, kind| json!({"id": id, "name": name, "type": kind, "required": false});
    let map = |id: i32, key, value| json!({"type": "map", "key-id": id, "key": key, "value-id": id + 1, "value": value, "value-required": false});
    let scalars = "flag=boolean small=int big=long single=float wide=double price=decimal(9,2) \
        huge=decimal(38,10) day=date timestamp=timestamp zoned=timestamptz nanos=timestamp_ns \
        zoned_nanos=timestamptz_ns time=time model=string observation.task=string id=uuid \
        blob=binary pair=fixed[2] notes=string Case=int CASE=int user=int interval=int";
    let scalars = scalars.split(' ').filter_map(|column| column.split_once('='));
    let columns = scalars.map(|(name, kind)| (name, json!(kind))).chain([
        ("tags", list(101, "string")),
        ("counts", list(102, "long")),
        ("scores", list(103, "float")),
        ("days", list(104, "date")),
        ("labels", map(110, "string", "string")),
        ("readings", map(112, "int", "double")),
        ("seen", map(114, "string", "timestamptz")),
        ("pose", json!({"type": "struct", "fields": [field(105, "index", json!("int"))]})),
    ]);
    let fields = (1..).zip(columns).map(|(id, (name, kind))| field(id, name, kind)).collect_vec();
    serde_json::from_value(json!({"type": "struct", "schema-id": 0, "fields": fields})).unwrap()
}

/// The recorded rows, with every column but `notes` indexed.
struct Table {
    schema: Schema,
    parts: HashMap<i32, FilterPart>,
    object: ObjectId,
    reads: Reads,
    rows: u32,
}

impl Table {
    fn new() -> Self {
        let schema = schema();
        let rows = ROWS.lines().map(|line| {
            let mut row: serde_json::Value = serde_json::from_str(line).unwrap();
            row["id"] = row["id"].as_str().map(|id| id.replace('-', "")).into();
            for (name, value) in row.as_object_mut().unwrap() {
                let largest = if name.starts_with("day") { i32::MAX.into() } else { i64::MAX };
                let stored = value.to_string().replace("\"infinity\"", &largest.to_string());
                *value = stored.replace("\"-infinity\"", &(-largest).to_string()).parse().unwrap();
            }
            row.to_string()
        });
        let rows = rows.collect_vec().join("\n");
        let reader =
            arrow::json::ReaderBuilder::new(Arc::new(schema_to_arrow_schema(&schema).unwrap()));
        let batch = reader.build(rows.as_bytes()).unwrap().next().unwrap().unwrap();
        let (rows, mut out) = (batch.num_rows() as u32, ObjectWriter::default());
        let mut parts = HashMap::new();
        for (field, column) in schema.as_struct().fields().iter().zip(batch.columns()) {
            let column = column.as_struct_opt().map_or(column, |fields| fields.column(0));
            let leaf = schema.field_by_id(filter::leaves(&schema, field.id)[0]).unwrap();
            let mut builder = FilterBuilder::new(&leaf.field_type);
            builder.push(&column.slice(0, 5)).unwrap();
            builder.push(&column.slice(5, column.len() - 5)).unwrap();
            parts.insert(leaf.id, builder.finish(&Numbering::by_arrival(rows), &mut out));
        }
        parts.remove(&schema.field_id_by_name("notes").unwrap());
        let (object, bytes) = out.finish(&());
        let reads = Reads::new(Arc::new(UnboundedCache::default()));
        reads.supply(object.id, 0, bytes);
        Self { schema, parts, object: object.id, reads, rows }
    }

    fn rows(&self, sql: &str) -> Result<RowSet, FilterError> {
        let indexed = self.parts.keys().copied().sorted().collect_vec();
        let predicate = lakepin_sql::predicate(sql, &self.schema, &indexed)?;
        let sent: Predicate = from_bytes(&to_bytes(&predicate)).unwrap();
        let (Self { reads, object, .. }, part_of) = (self, |id| self.parts.get(&id));
        let rows = sent.evaluate(reads, *object, self.rows, &part_of).unwrap();
        let few = RowSet::from_sorted((0..self.rows).filter(|row| row % 3 > 0));
        assert_eq!(
            sent.evaluate_among(reads, *object, self.rows, &few, &part_of).unwrap(),
            rows.and(&few)
        );
        Ok(rows)
    }

    #[track_caller]
    fn assert_refused(&self, sql: &str, expected: &str) {
        let FilterError(message) = self.rows(sql).expect_err(sql);
        assert!(message.contains(expected) && message.len() < 500, "{sql:.80}: {message:.600}");
    }

    /// Each value as JSON, with its number of rows.
    fn facets(&self, sql: &str) -> Vec<(serde_json::Value, u64)> {
        let (indexed, now) =
            (self.parts.keys().copied().collect_vec(), Context::at(Default::default()));
        let (expression, kind) =
            lakepin_sql::expression(sql, &self.schema, &indexed, &now).unwrap();
        let (part, all) = (&self.parts[&expression.field()], RowSet::all(self.rows));
        let facets =
            part.facets(&self.reads, self.object, &all, (&expression, usize::MAX), None).unwrap();
        let json = |key: Option<Key>| key.map(|key| key.to_json(&kind)).unwrap_or_default();
        facets.into_iter().map(|(key, count)| (json(key), count.rows)).collect()
    }
}

#[test]
fn every_row_is_true_false_or_null_as_in_duckdb() {
    let table = Table::new();
    let mut wrong = Vec::new();
    for (expected, sql) in CASES.lines().map(|case| case.split_once('\t').unwrap()) {
        let found = table.rows(sql).and_then(|passed| {
            let failed = table.rows(&format!("NOT ({sql})"))?;
            let letter = |row| match (passed.contains(row), failed.contains(row)) {
                (true, false) => 'T',
                (false, true) => 'F',
                (false, false) => 'N',
                (true, true) => '?',
            };
            Ok((0..table.rows).map(letter).collect::<String>())
        });
        if found.as_deref() != Ok(expected) {
            wrong.push(format!("{sql}\n  {expected} in DuckDB, {found:?}"));
        }
    }
    wrong.sort_by_key(String::len);
    assert!(wrong.is_empty(), "{} differ:\n{}", wrong.len(), wrong.iter().take(40).join("\n"));
}

#[test]
fn other_spellings_mean_the_same() {
    let table = Table::new();
    for (plain, other) in [
        ("\"observation.task\" = 'v7'", "observation.task = 'v7'"),
        ("pose.index = 1", "\"POSE\".\"index\" = 1"),
        ("model = 'v7'", "/* why */ (MODEL) = ('v7') -- because"),
        ("list_contains(tags, 'v7')", "ARRAY_CONTAINS(tags, 'v7') = TRUE"),
        ("small BETWEEN 1 AND 1", "1 BETWEEN small AND small"),
        ("small IS NOT NULL", "small < '99999999999'"),
        ("flag", "flag = 't' AND flag <> 'No'"),
        ("TRUE", "user IS NULL AND interval IS NULL AND \"Case\" IS NULL"),
        ("FALSE", "user = 1 OR interval > 2 OR interval IN (1) OR interval BETWEEN 1 AND 2"),
    ] {
        assert_eq!(table.rows(other), Ok(table.rows(plain).unwrap()), "{other}");
    }
}

#[test]
fn the_calendar_reaches_as_far_as_a_column_does() {
    let table = Table::new();
    for sql in [
        "date_trunc('month', DATE '+5000001-03-17') = DATE '5000001-03-01'",
        "date_trunc('century', TIMESTAMP '-280001-03-17 12:00') = '-280000-01-01'",
        "DATE '5000000-01-31' + INTERVAL 1 MONTH = DATE '5000000-02-29'",
        "TIMESTAMP '262000-01-01' + INTERVAL 1000 YEAR = '263000-01-01'",
    ] {
        assert_eq!(table.rows(sql), table.rows("TRUE"), "{sql}");
    }
}

/// The values are DuckDB's.
#[test]
fn fractions_of_intervals_and_negative_years_are_rounded_as_in_duckdb() {
    let table = Table::new();
    let intervals = [
        ("1.3 years", "16 months"),
        ("-0.3 year", "-4 months"),
        ("0.0137 century 1.55 decades", "202 months"),
        ("1.33 month", "1 month 9 days 21 hours 36 minutes"),
        ("1 day -1.5weeks", "-9 days -12 hours"),
        ("1.0000005 second", "1000001 us"),
        ("1.0005 ms 1.7 us", "1002 us"),
        ("1.5", "1500 ms"),
    ];
    let sum = |interval| format!("TIMESTAMP '2025-03-01' + INTERVAL '{interval}'");
    let sums = intervals.map(|(written, plain)| format!("{} = {}", sum(written), sum(plain)));
    let years =
        [("decade", -9, 0), ("decade", -10, -10), ("decade", -19, -10), ("century", -99, 0)];
    let truncations = years.map(|(unit, year, start)| {
        format!("date_trunc('{unit}', DATE '{year:05}-03-17') = '{start:05}-01-01'")
    });
    for sql in sums.into_iter().chain(truncations) {
        assert_eq!(table.rows(&sql), table.rows("TRUE"), "{sql}");
    }
    for text in ["1. day", "1.2.3 days", "1.5 fortnights", "1 day.5"] {
        table.assert_refused(&format!("day < {}", sum(text)), "INTERVAL 7 DAY");
    }
}

#[test]
fn a_zoned_time_moves_by_the_hours_first_if_any_part_goes_back() {
    let table = Table::new();
    for (time, sign, interval, result) in [
        ("03-01 01:00", '+', "-1 month -2 hours", "01-28 23:00"),
        ("03-01 01:00", '+', "1 month -2 hours", "03-28 23:00"),
        ("02-28 23:00", '+', "1 month -1 day 2 hours", "03-31 01:00"),
        ("02-28 23:00", '-', "-1 month -2 hours", "03-29 01:00"),
        ("02-28 23:00", '+', "1 month 2 hours", "03-29 01:00"),
    ] {
        let sql =
            format!("TIMESTAMPTZ '2025-{time}' {sign} INTERVAL '{interval}' = '2025-{result}'");
        assert_eq!(table.rows(&sql), table.rows("TRUE"), "{sql}");
    }
}

#[test]
fn escapes_subtractions_and_late_times_are_read_as_in_duckdb() {
    let table = Table::new();
    let differences = [
        ("TIMESTAMPTZ", "1 month 24 hours", "2025-01-28 02:00"),
        ("TIMESTAMPTZ", "1 month 1 day", "2025-01-31 02:00"),
        ("TIMESTAMPTZ", "1.25 month", "2025-01-21 14:00"),
        ("TIMESTAMP", "1 month 24 hours", "2025-01-31 02:00"),
    ];
    let differences = differences.map(|(kind, interval, result)| {
        format!("{kind} '2025-03-01 02:00' - INTERVAL '{interval}' = '{result}'")
    });
    let times = [
        ("2100-07-01", "09:00", "07:00"),
        ("2100-03-28", "01:30", "00:30"),
        ("2100-03-28", "03:30", "01:30"),
        ("2100-10-31", "02:30", "01:30"),
        ("2104-02-29", "12:00", "11:00"),
        ("12000-07-01", "09:00", "07:00"),
        ("290000-02-29", "09:00", "08:00"),
        ("0800-07-01", "09:00", "08:06:32"),
    ];
    let times = times.map(|(day, local, utc)| {
        format!("TIMESTAMPTZ '{day} {local}:00 Europe/Berlin' = '{day} {utc}'")
    });
    let others = [
        "'a' ILIKE 'aa' ESCAPE 'A'",
        "'%' ILIKE 'A%' ESCAPE 'a'",
        "'aa' LIKE 'aa' ESCAPE 'A'",
        "TIME '00:00' = '2025-03-01 24:00:00'",
        "TIME '00:00' < '24:00'",
    ];
    for sql in differences.into_iter().chain(times).chain(others.map(String::from)) {
        assert_eq!(table.rows(&sql), table.rows("TRUE"), "{sql}");
    }
}

#[test]
fn now_is_the_time_that_the_query_is_given() {
    let table = Table::new();
    let indexed = table.parts.keys().copied().collect_vec();
    for (plain, other) in [
        ("zoned > '2025-02-22 09:30:00'", "zoned > now() - INTERVAL 7 DAY"),
        ("zoned > '2025-02-22 09:30:00'", "zoned + INTERVAL '1 week' > CURRENT_TIMESTAMP"),
        ("zoned >= '2025-03-01' AND zoned < '2025-03-02'", "zoned::DATE = current_date"),
        ("day = '2025-02-28'", "day = today() - 1"),
        ("timestamp >= '2025-01-01'", "timestamp >= date_trunc('year', now())"),
    ] {
        let now = Context::at("2025-03-01T09:30:00Z".parse().unwrap());
        let parse = |sql| lakepin_sql::predicate_at(sql, &table.schema, &indexed, &now).unwrap();
        let expected = parse(plain);
        assert!(now.now.used().is_none());
        assert_eq!(parse(other), expected, "{other}");
        assert!(now.now.used().is_some());
    }
}

#[test]
fn a_facet_counts_the_rows_that_a_filter_for_its_value_finds() {
    let table = Table::new();
    let times =
        ["date_trunc('week', zoned)", "date_trunc('month', day)", "nanos::DATE", "seen['a']::DATE"];
    let far = ["day", "zoned", "(nanos + INTERVAL 1 MONTH)", "date_trunc('day', zoned_nanos)"];
    let times = times.into_iter().chain(far);
    for sql in times.chain(["lower(model)", "small % 2", "labels['a']", "readings[1]"]) {
        let facets = table.facets(sql);
        assert_eq!(
            facets.iter().map(|(_, rows)| rows).sum::<u64>(),
            u64::from(table.rows),
            "{sql}"
        );
        for (value, rows) in facets {
            let test = match value {
                serde_json::Value::Null => "IS NULL".to_owned(),
                serde_json::Value::String(text) => format!("= '{}'", text.replace('\'', "''")),
                number => format!("= '{number}'"),
            };
            let found = table.rows(&format!("{sql} {test}")).unwrap();
            assert_eq!(u64::from(found.len()), rows, "{sql} {test}");
        }
    }
}

#[test]
fn most_keywords_can_name_a_column_without_quotes() {
    let needs_quotes = |name: &&&str| {
        let field = NestedField::optional(1, name.to_lowercase(), PrimitiveType::Int.into());
        let schema = Schema::builder().with_fields([field.into()]).build().unwrap();
        let parse = |sql: String| lakepin_sql::predicate(&sql, &schema, &[1]);
        ["@ = 1", "@ IN (1)", "1 < @ AND @ IS NULL", "@ NOT BETWEEN 1 AND 2"].iter().any(|sql| {
            parse(sql.replace('@', name)) != parse(sql.replace('@', &format!("\"{name}\"")))
        })
    };
    let reserved = sqlparser::keywords::ALL_KEYWORDS.iter().filter(needs_quotes).join(" ");
    let expected = "ALL ANY END-EXEC FALSE NOT NULL SOME TRUE WHERE";
    assert_eq!(reserved, expected);
}

#[test]
fn refusals_name_the_part_and_the_remedy() {
    let table = Table::new();
    for (sql, expected) in [
        (" ", "the filter is empty"),
        ("WHERE flag", "leave that word out"),
        ("small IN ()", "its list is empty"),
        ("modle = 'v7'", "no column `modle`; did you mean `model`?"),
        ("index = 1", "did you mean `pose.index`?"),
        ("qqqqq = 1", "the table has `flag`, `small`"),
        ("\"case\" = 1", "could be any of `Case`, `CASE`"),
        ("notes = 'a'", "`lakepin index alter"),
        ("pose IS NULL", "--add-filter pose"),
        ("len(tags) = 1", "--add-filter tags"),
        ("pose = 1", "name one of its fields: `pose.index`"),
        ("model = v7", "single quotes: 'v7'"),
        ("model = \"v7\"", "single quotes: 'v7'"),
        ("model = ‘v7’", "has ‘ at Line: 1, Column: 9; that is a curly quote"),
        ("“model” = 'v7'", "curly quote"),
        ("model = 'v7", "not valid SQL"),
        ("model = 7", "cannot compare a number with `model`"),
        ("small = 'seven'", "cannot compare 'seven' with `small`"),
        ("day = DATE '2025-02-30'", "'2025-02-30' is not a date"),
        ("small = big", "`big` is a column where a value belongs"),
        ("small", "`small` is not a condition"),
        ("small + 1 = 2", "`small + 1` is not supported"),
        ("trim(model) = 'v7'", "`TRIM(model)` is not supported"),
        ("length(model) = 2", "the functions are lower, upper"),
        ("lower(small) = 'v7'", "it takes a string"),
        ("model = lower(model)", "`model` is a column where a value belongs"),
        ("small % 0 = 1", "division by zero"),
        ("wide % 2 = 1", "an integer takes % n"),
        ("zoned > now() - 7", "INTERVAL 7 DAY"),
        ("zoned > now() - INTERVAL 'a while'", "write one such as INTERVAL 7 DAY"),
        ("zoned > now() - INTERVAL 1.5 DAY", "write one such as INTERVAL 7 DAY"),
        ("date_trunc('fortnight', zoned) = now()", "the units are"),
        ("model::DATE = today()", "only a timestamp can be cast"),
        ("labels = 'a'", "as in labels['key']"),
        ("labels[1] = 'a'", "a key of `labels` is a string"),
        ("model[1] = 'a'", "a map or a list takes one pair of brackets"),
        ("small::DOUBLE = 1", "compare the column itself"),
        ("small = 1::DOUBLE", "without a cast"),
        ("list_contains(tags, NULL)", "no element equals NULL"),
        ("1 < small < 3", "a < b AND b < c"),
        ("small IN (SELECT 1)", "list the values"),
        ("model LIKE 'v!' ESCAPE '!'", "must not end with its escape"),
        ("model SIMILAR TO 'v.'", "use LIKE or ILIKE"),
        ("small LIKE '1%'", "LIKE needs a string column"),
        ("tags = 'v7'", "list_contains(tags, value)"),
        ("list_contains(model, 'v')", "not a list column"),
        ("list_contains(tags)", "write list_contains(column, value)"),
        ("flag; DROP TABLE frames", "should end before `;`"),
        ("flag ORDER BY small", "should end before `ORDER`"),
        ("flag flag", "should end before `flag`"),
        ("flag && flag", "AND"),
    ] {
        table.assert_refused(sql, expected);
    }
}

#[test]
fn long_and_deep_filters_work_up_to_their_limits() {
    let table = Table::new();
    let expected = table.rows("small BETWEEN 0 AND 99999");
    let numbers = || 0..100_000;
    assert_eq!(table.rows(&format!("small IN ({})", numbers().join(", "))), expected);
    assert_eq!(table.rows(&numbers().map(|n| format!("small = {n}")).join(" OR ")), expected);
    let pairs = |count| (0..count).map(|n| format!("(small = {n} AND flag)")).join(" OR ");
    assert_eq!(table.rows(&pairs(10_000)), table.rows("small BETWEEN 0 AND 9999 AND flag"));
    let nested = |open: &str, levels| format!("{}flag{}", open.repeat(levels), ")".repeat(levels));
    assert_eq!(table.rows(&nested("flag AND (small = -9 AND flag OR ", 99)), table.rows("flag"));
    assert_eq!(table.rows(&nested("NOT (", 200)), table.rows("flag"));

    table.assert_refused(&pairs(10_001), "the limit is 20000");
    table.assert_refused(&["model LIKE '%7'"; 201].join(" OR "), "200 LIKE patterns");
    table.assert_refused(&nested("NOT (", 201), "levels deep");
    table.assert_refused(&",".repeat(2_000_000), "too long");
    table.assert_refused(&format!("model = '{}'", "a".repeat(9 << 20)), "too long");
    for open in ["(", "NOT (", "f(", "CAST(", "- (", "small IN (", "(SELECT ", "CASE WHEN ("] {
        for levels in [300, 50_000] {
            assert!(table.rows(&format!("{} +", nested(open, levels))).is_err());
        }
    }
    for link in [" + 1", " IS TRUE", " = TRUE", "::INT", ".a", "[1]", " IN (1)"] {
        table.assert_refused(&format!("flag{}", link.repeat(200_000)), "");
    }
    table.assert_refused(&format!("small = {}1", "- ".repeat(100_000)), "levels deep");
}

#[test]
fn mangled_filters_never_panic() {
    let (table, mut rng) = (Table::new(), fastrand::Rng::with_seed(1));
    let filters = CASES.lines().map(|case| case.split_once('\t').unwrap().1).collect_vec();
    let symbols = "'\"()[].,:-+eE09_% \\é\0".chars().collect_vec();
    let mut accepted = 0;
    for _ in 0..30_000 {
        let mut sql = rng.choice(&filters).unwrap().chars().collect_vec();
        for _ in 0..rng.usize(1..4) {
            let start = rng.usize(..=sql.len());
            let end = sql.len().min(start + rng.usize(0..4));
            let insert = match rng.u8(0..3) {
                0 => rng.choice(&filters).unwrap().chars().skip(rng.usize(..20)).take(9).collect(),
                1 => vec![*rng.choice(&symbols).unwrap(); rng.choice([1, 1, 1, 40]).unwrap()],
                _ => Vec::new(),
            };
            sql.splice(start..end, insert);
        }
        accepted += usize::from(table.rows(&String::from_iter(sql)).is_ok());
    }
    assert!(accepted > 1_000, "only {accepted} mangled filters reached the index");
}

#[test]
fn keys_show_as_rows_do() {
    let table = Table::new();
    for (column, expected) in [
        ("flag", "false true"),
        ("big", "-9223372036854775808 -1 0 1"),
        ("single", r#""-Infinity" -2.5 0.0 0.0008028549 0.015434501 0.1 0.3"#),
        ("price", r#""-2.50" "0.00" "0.10""#),
        ("days", r#""-5877641-06-24" "1969-12-31" "1970-01-01""#),
        (
            "timestamp",
            r#""-290308-12-21T19:59:05.224193" "1969-12-31T23:59:59.999999" "1970-01-01T00:00:00""#,
        ),
        (
            "zoned_nanos",
            r#""1677-09-21T00:12:43.145224193Z" "1969-12-31T23:59:59.999999Z" "1969-12-31T23:59:59.999999999Z""#,
        ),
        ("time", r#""00:00:00" "12:00:00" "12:00:00.000001""#),
        ("id", r#""00000000-0000-0000-0000-00000000000a""#),
        ("blob", r#""" "YQ==" "YQA=""#),
    ] {
        let found = table.facets(column).into_iter().map(|(value, _)| value).join(" ");
        assert!(found.starts_with(expected), "{column}: {found}");
    }
}

#[test]
fn names_resolve_plain_or_quoted() {
    let schema = schema();
    let name = |typed| schema.name_by_field_id(filter::resolve_column(typed, &schema).ok()?);
    assert_eq!(name(" \"Observation.Task\" "), Some("observation.task"));
    assert_eq!(name("observation.task"), Some("observation.task"));
    assert_eq!(name("\"pose\".index"), Some("pose.index"));
    assert_eq!([name("CASE"), name("case")], [Some("CASE"), None]);
    assert_eq!([name("tags.element"), name("\"model"), name("")], [None; 3]);
}
