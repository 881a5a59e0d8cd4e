//! `search` and `index`.

use std::collections::BTreeSet;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use serde_json::{Value, json};

use crate::lake::{Lake, Process, ROWS, TABLE, until_ready};

#[tokio::test]
async fn every_format_exports_the_same_rows_page_by_page() {
    let lake = Lake::indexed();
    let node = lake.serve(&[]);
    until_ready(&reqwest::Client::new(), node.url()).await;
    let search =
        |args: &[&str]| lake.succeed(&[&["search", TABLE, "--url", node.url()], args].concat());
    let export = |to| search(&["--all", "--limit=700", "--select=frame_id,notes,embedding", to]);

    let hits: Vec<Value> =
        export("--format=jsonl").lines().map(|hit| serde_json::from_str(hit).unwrap()).collect();
    let ids: Vec<i64> = hits.iter().map(|hit| hit["row"]["frame_id"].as_i64().unwrap()).collect();
    assert_eq!((ids.len(), BTreeSet::from_iter(&ids).len()), (ROWS, ROWS));

    export("--output=rows.csv");
    let records = csv::Reader::from_path(lake.path("rows.csv")).unwrap().into_records();
    assert!(records.map(|record| record.unwrap()[0].parse::<i64>().unwrap()).eq(ids.clone()));

    export("--output=rows.parquet");
    let file = std::fs::File::open(lake.path("rows.parquet")).unwrap();
    let batches = ParquetRecordBatchReaderBuilder::try_new(file).unwrap().build().unwrap();
    let first_column = batches
        .flat_map(|batch| batch.unwrap().column(0).as_primitive::<Int64Type>().values().to_vec());
    assert!(first_column.eq(ids.clone()));

    let vector = hits[7]["row"]["embedding"].to_string();
    let table = search(&["--vector", &vector, "--select=frame_id", "--limit=1"]);
    let words: Vec<_> = table.split_whitespace().collect();
    assert_eq!([words[0], words[1], words[3]], ["score", "frame_id", &ids[7].to_string()]);

    lake.fail(
        &["search", TABLE, "--url", node.url(), "--filter=modle = 1", "-o", "no.csv"],
        2,
        "model",
    );
    assert!(!lake.path("no.csv").exists());
    lake.fail(&["search", "no.such", "--url", node.url()], 3, "no.such");
    let url = node.url().to_owned();
    drop(node);
    lake.fail(&["search", TABLE, "--url", &url, "--retries=1"], 5, "no answer from");
}

#[test]
fn an_index_is_altered_part_by_part_and_dropped() {
    let lake = Lake::indexed();
    let _indexer = Process::start(&mut lake.command(&["indexer"]));
    lake.fail(&["index", "alter", TABLE, "--text=ntoes"], 2, "notes");
    lake.fail(&["index", "create", TABLE, "--text=notes"], 2, "already");
    lake.succeed(&["index", "alter", TABLE, "--metric=l2", "--stem=notes"]);
    lake.succeed(&["index", "alter", TABLE, "--vector=embedding", "--filter=", "--wait"]);

    let status: Value =
        serde_json::from_str(&lake.succeed(&["index", "status", "--json"])).unwrap();
    let expected = json!({
        "vector": [{"column": "embedding", "metric": "l2", "dimensions": 16}],
        "text": [{"column": "notes", "stem": true, "plain": false}],
        "filter": [],
    });
    assert_eq!(
        [&status["index"], &status["state"], &status["rows"]],
        [&expected, &json!("current"), &json!(ROWS)]
    );

    lake.succeed(&["index", "drop", TABLE]);
    lake.fail(&["index", "status", TABLE], 3, "no index");
}
