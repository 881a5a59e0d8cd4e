//! One SQLite catalog shared with PyIceberg.

use std::collections::HashSet;
use std::pin::pin;
use std::process::Stdio;
use std::time::Duration;

use iceberg::spec::Literal;
use lakepin_lake::{Catalog, CatalogConfig, Error, LiveFile};
use lakepin_pages::Constant;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::Command;

use crate::catalogs::{set, tag};

const APPENDS: u64 = 25;

#[tokio::test]
async fn racing_commits_lose_nothing_on_either_side() {
    let Ok(python) = std::env::var("LAKEPIN_TEST_PYTHON") else { return };
    for catalog_schema in ["v0", "v1"] {
        let folder = tempfile::tempdir().unwrap();
        let (uri, warehouse) = (
            format!("sqlite:///{}/c.db", folder.path().display()),
            format!("file://{}", folder.path().display()),
        );
        let mut writer = Command::new(&python)
            .args([
                "-c",
                include_str!("pyiceberg_writer.py"),
                &uri,
                &warehouse,
                catalog_schema,
                &APPENDS.to_string(),
            ])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        let mut said = BufReader::new(writer.stdout.take().unwrap()).lines();
        assert_eq!(said.next_line().await.unwrap().unwrap(), "ready");
        let catalog = Catalog::connect(&CatalogConfig::new(uri)).await.unwrap().for_writer();
        let name = catalog.list_tables().await.unwrap().pop().unwrap();
        let (mut commits, mut appended) = (0, pin!(said.next_line()));
        while tokio::time::timeout(Duration::from_millis(40), &mut appended).await.is_err() {
            let table = catalog.load(&name).await.unwrap();
            let (next, head) =
                ((commits + 1).to_string(), table.metadata.current_snapshot_id().unwrap());
            match catalog
                .commit(&table, Vec::new(), vec![set("commits", &next), tag(&next, head)])
                .await
            {
                Ok(_) => commits += 1,
                Err(error) => assert!(matches!(error, Error::Conflict(_)), "{error}"),
            }
        }
        writer.stdin.take().unwrap().write_all(format!("{commits}\n").as_bytes()).await.unwrap();
        assert!(writer.wait().await.unwrap().success());

        let table = catalog.load(&name).await.unwrap();
        let mut rows_by_snapshot = Vec::new();
        for snapshot in table.metadata.snapshots() {
            let files = table.live_files(snapshot.snapshot_id()).await.unwrap();
            for file in &files {
                assert_eq!(table.storage.size(&file.location).await, Ok(Some(file.size)));
                assert_eq!(
                    file.facts.constants.len(),
                    usize::from(file.location.contains("task="))
                );
            }
            rows_by_snapshot.push(files.iter().map(|file| file.rows).sum::<u64>());
        }
        rows_by_snapshot.sort_unstable();
        assert_eq!(rows_by_snapshot, (1..=APPENDS).map(|appends| 2 * appends).collect::<Vec<_>>());
    }
}

/// A partition that is misread gives wrong constants, and lets deletes reach other partitions.
#[tokio::test]
async fn partition_values_are_read_whatever_their_name_and_type() {
    let Ok(python) = std::env::var("LAKEPIN_TEST_PYTHON") else { return };
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path().display();
    let (uri, warehouse) = (format!("sqlite:///{folder}/c.db"), format!("file://{folder}"));
    let arguments = ["-c", include_str!("pyiceberg_partitions.py"), &uri, &warehouse];
    assert!(Command::new(python).args(arguments).status().await.unwrap().success());

    let catalog = Catalog::connect(&CatalogConfig::new(uri)).await.unwrap().for_writer();
    let mut found = Vec::new();
    for name in catalog.list_tables().await.unwrap() {
        let table = catalog.load(&name).await.unwrap();
        let files = table.live_files(table.metadata.current_snapshot_id().unwrap()).await;
        let values = |files: Vec<LiveFile>| -> HashSet<_> {
            files.iter().map(|file| file.facts.constants[0].1.clone()).collect()
        };
        found.push(files.map(values));
    }
    let expected = [
        ["a", "b"].map(Literal::string),
        ["a", "b"].map(Literal::string),
        [1, 2].map(Literal::long),
        [true, false].map(Literal::bool),
        [*b"a", *b"b"].map(Literal::binary),
        [20089, 20090].map(Literal::date),
        [1, 2].map(Literal::long),
        [1, 2].map(Literal::long),
        [-150, 225].map(Literal::decimal),
        [1, 2].map(|number| Literal::uuid(uuid::Uuid::from_u128(number << 120))),
        ["a", "b"].map(Literal::string),
    ];
    let constant = |value: Literal| match value.as_primitive_literal()? {
        iceberg::spec::PrimitiveLiteral::Int128(digits) => Some(Constant::decimal(digits, 2)),
        other => Some(Constant::from(&other)),
    };
    assert_eq!(found, expected.map(|values| Ok(values.map(constant).into())));
}
