//! One SQLite catalog shared with PyIceberg.

use std::pin::pin;
use std::process::Stdio;
use std::time::Duration;

use lakepin_lake::{Catalog, CatalogConfig, Error};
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
        let catalog = Catalog::connect(&CatalogConfig::new(uri)).await.unwrap();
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
