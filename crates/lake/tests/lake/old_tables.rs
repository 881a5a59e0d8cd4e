//! What version 1 leaves optional, also in a table that was upgraded since.

use apache_avro::Schema;
use apache_avro::types::Record;
use lakepin_lake::{LiveFile, Result};
use serde_json::{Value, json};

use crate::writer::{Row, Writer, sqlite};

/// The files of a snapshot as it was written, and as a new process reads them after `edit`.
async fn before_and_after(
    version: u8,
    edit: impl AsyncFnOnce(&Writer, &mut Value),
) -> [Result<Vec<LiveFile>>; 2] {
    let mut writer = Writer::new().await;
    let rows = [Row(Some(1), None)];
    let (plain, partitioned) =
        (writer.data(None, &rows).await, writer.data(Some("lab"), &rows).await);
    writer.commit(&[&plain, &partitioned]).await;
    let mut before = writer.table.live_files(1).await.unwrap();
    before.iter_mut().for_each(|file| file.facts.sequence_number = 0);

    let (storage, location) = (&writer.table.storage, &writer.table.metadata_location);
    let mut table: Value = serde_json::from_slice(&storage.get(location).await.unwrap()).unwrap();
    table["format-version"] = version.into();
    table["snapshots"][0].as_object_mut().unwrap().remove("sequence-number");
    edit(&writer, &mut table["snapshots"][0]).await;
    storage.put(location, table.to_string().into()).await.unwrap();
    let table = sqlite(&writer.folder).await.load(&writer.table.name).await;
    [Ok(before), async { table?.live_files(1).await }.await]
}

#[tokio::test]
async fn a_snapshot_may_name_its_manifests_without_a_list() {
    for version in [1, 2] {
        let [before, after] = before_and_after(version, async |writer, snapshot| {
            snapshot.as_object_mut().unwrap().remove("manifest-list");
            snapshot["manifests"] = writer.manifests.iter().map(|m| &*m.manifest_path).collect();
        })
        .await;
        assert_eq!(after, before);
    }
}

#[tokio::test]
async fn a_manifest_list_may_lack_its_counts() {
    let fields = json!([
        {"name": "manifest_path", "type": "string", "field-id": 500},
        {"name": "manifest_length", "type": "long", "field-id": 501},
        {"name": "partition_spec_id", "type": "int", "field-id": 502},
        {"name": "added_snapshot_id", "type": "long", "field-id": 503},
    ]);
    let schema = json!({"type": "record", "name": "manifest_file", "fields": fields});
    let schema = Schema::parse(&schema).unwrap();
    for version in [1, 2] {
        let [before, after] = before_and_after(version, async |writer, snapshot| {
            let mut list = apache_avro::Writer::new(&schema, Vec::new());
            for manifest in &writer.manifests {
                let mut record = Record::new(&schema).unwrap();
                record.put("manifest_path", &*manifest.manifest_path);
                record.put("manifest_length", manifest.manifest_length);
                record.put("partition_spec_id", manifest.partition_spec_id);
                record.put("added_snapshot_id", manifest.added_snapshot_id);
                list.append(record).unwrap();
            }
            let location = snapshot["manifest-list"].as_str().unwrap();
            writer.table.storage.put(location, list.into_inner().unwrap().into()).await.unwrap();
        })
        .await;
        assert_eq!(after, before);
    }
}
