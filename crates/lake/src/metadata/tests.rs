use serde_json::{Value, json};

use super::*;

fn table(version: u8) -> Value {
    json!({
        "format-version": version,
        "table-uuid": "9c12d441-03fe-4693-9a96-a0705ddf69c1",
        "location": "s3://lake/t",
        "last-sequence-number": 0,
        "last-updated-ms": 5,
        "last-column-id": 9,
        "next-row-id": 0,
        "current-schema-id": 0,
        "schemas": [{"type": "struct", "schema-id": 0, "fields": [
            {"id": 1, "name": "unknown", "required": false, "type": "long"},
            {"id": 2, "name": "other", "required": false, "type": "long"},
        ]}],
        "default-spec-id": 0,
        "partition-specs": [{"spec-id": 0, "fields": []}],
        "last-partition-id": 1000,
        "default-sort-order-id": 0,
        "sort-orders": [{"order-id": 0, "fields": []}],
        "current-snapshot-id": -1,
        "refs": {},
        "snapshots": [],
        "snapshot-log": [],
        "metadata-log": [],
    })
}

#[test]
fn what_the_spec_allows_and_the_crate_refuses_is_read() {
    let kind = "/schemas/0/fields/1/type";
    let spec = "/partition-specs/0/fields";
    let partition = |source: &str, id: Value, transform: &str| json!([{source: id, "field-id": 1000, "name": "p", "transform": transform}]);
    let shapes = json!({
        "type": "list", "element-id": 3, "element-required": false, "element": "geometry",
    });
    let order = json!([{"order-id": 1, "fields": [{
        "source-ids": [1, 2], "transform": "zorder",
        "direction": "asc", "null-order": "nulls-first",
    }]}]);
    let upgraded = json!([{"snapshot-id": 7, "timestamp-ms": 5, "manifest-list": "s3://l/m"}]);
    let mut with_default = table(1)["schemas"][0]["fields"][1].clone();
    with_default["initial-default"] = 7.into();
    let files =
        |times: [i64; 2]| json!(times.map(|ms| json!({"metadata-file": "m", "timestamp-ms": ms})));
    let heads =
        |times: [i64; 2]| json!(times.map(|ms| json!({"snapshot-id": 7, "timestamp-ms": ms})));
    let cases = [
        (1, "/schemas/0/fields/1", with_default),
        (1, "/metadata-log", files([70_000, 0])),
        (2, "/metadata-log", files([0, 70_000])),
        (2, "/snapshot-log", heads([70_000, 0])),
        (3, "/snapshot-log", heads([0, 70_000])),
        (3, kind, json!("unknown")),
        (3, kind, json!("geometry(srid:4326)")),
        (3, kind, json!("geography(srid:4326, spherical)")),
        (3, kind, shapes),
        (2, spec, partition("source-id", json!(1), "hilbert")),
        (3, spec, partition("source-ids", json!([1, 2]), "bucket[4]")),
        (1, spec, partition("source-id", json!(9), "void")),
        (3, "/sort-orders", order),
        (3, "/snapshots", upgraded),
    ];
    for (version, place, value) in cases {
        let mut table = table(version);
        *table.pointer_mut(place).unwrap() = value.clone();
        let json = table.to_string();
        assert!(serde_json::from_str::<Outline>(&json).is_err(), "{value}");
        let metadata = TableMetadata::parse("t", json.as_bytes(), None).expect(&json);
        assert_eq!(metadata.current_schema().field_id_by_name("unknown"), Some(1));
        let is_partitioned = !metadata.partition_spec_by_id(0).unwrap().is_unpartitioned();
        assert_eq!(is_partitioned, place == spec && version > 1, "{value}");
    }
}

#[test]
fn metadata_that_is_invalid_or_too_new_is_refused_with_its_flaw() {
    for (place, value, flaw) in [
        ("/format-version", json!(4), "format-version is 4"),
        ("/schemas/0/fields/1/type", json!("tensor"), r#"column "other" of type "tensor""#),
        ("/last-updated-ms", json!("soon"), "field last-updated-ms is not valid"),
        ("/snapshots", json!([{"snapshot-id": "seven"}]), "snapshots[0] is not valid"),
        ("/snapshot-log", json!(7), "field snapshot-log is not valid"),
        ("/current-snapshot-id", json!(7), "snapshot 7 does not exist"),
        ("/refs", json!({"a": {"snapshot-id": 7, "type": "tag"}}), "ref a does not exist"),
        ("/snapshots", json!([snapshot(7, 1)]), "beyond its last sequence number"),
        ("/current-schema-id", json!(7), "schema id 7"),
        ("/last-column-id", Value::Null, "lacks the field last-column-id"),
    ] {
        for version in [2, 3] {
            let mut table = table(version);
            *table.pointer_mut(place).unwrap() = value.clone();
            table.as_object_mut().unwrap().retain(|_, value| !value.is_null());
            let error =
                TableMetadata::parse("t", table.to_string().as_bytes(), None).err().unwrap();
            assert!(error.to_string().contains(flaw), "{error}");
        }
    }
}

fn snapshot(id: i64, number: i64) -> Value {
    json!({
        "snapshot-id": id, "parent-snapshot-id": id - 1, "sequence-number": number,
        "timestamp-ms": id, "manifest-list": format!("s3://lake/t/metadata/{id}"), "schema-id": 0,
        "summary": {"operation": "append", "added-data-files": "1", "note": "}],\""},
    })
}

fn file_of(snapshots: &[Value]) -> Value {
    let entry =
        |it: &Value| json!({"snapshot-id": it["snapshot-id"], "timestamp-ms": it["timestamp-ms"]});
    let mut table = table(2);
    table["snapshots"] = snapshots.into();
    table["snapshot-log"] = snapshots.iter().map(entry).collect();
    table["current-snapshot-id"] = snapshots.last().map(|it| it["snapshot-id"].clone()).into();
    (table["last-sequence-number"], table["last-updated-ms"]) = (i32::MAX.into(), i32::MAX.into());
    table
}

fn relayed(state: &TableMetadata, held: &TableMetadata) -> (TableMetadata, usize) {
    let sent = lakepin_blocks::to_bytes(&state.patch_for(&held.held()).unwrap());
    (held.patched(lakepin_blocks::from_bytes(&sent).unwrap()).unwrap(), sent.len())
}

/// How many of the snapshots of `state` lie in other memory than those of the one `before`.
fn unshared(state: &TableMetadata, before: &TableMetadata) -> usize {
    let is_shared = |it: &&Snapshot| {
        before.snapshot_by_id(it.snapshot_id()).is_some_and(|old| std::ptr::eq(old, *it))
    };
    state.snapshots().len() - state.snapshots().filter(is_shared).count()
}

/// H626.
#[test]
fn a_commit_and_an_expiry_cost_the_same_however_long_the_history_and_however_it_is_written() {
    for count in [2_000, 20_000] {
        let all = (1..count + 3).map(|id| snapshot(id, id)).collect_vec();
        let old = file_of(&all[..count as usize]).to_string();
        let old = TableMetadata::parse("t", old.as_bytes(), None).unwrap();
        let mut new = file_of(&all[700..]);
        let (plain, pretty) = (new.to_string(), format!("{new:#}"));
        fastrand::Rng::with_seed(1).shuffle(new["snapshots"].as_array_mut().unwrap());
        for json in [plain, pretty, new.to_string()] {
            let read = TableMetadata::parse("t", json.as_bytes(), Some(&old)).unwrap();
            let (received, bytes) = relayed(&read, &old);
            assert!(unshared(&read, &old).max(unshared(&received, &old)) < 600 && bytes < 50_000);
        }
    }
}

fn assert_alike(ours: &TableMetadata, whole: &Outline) {
    assert_eq!(ours.current_snapshot_id(), whole.current_snapshot_id());
    assert_eq!(ours.history(), whole.history());
    assert_eq!([ours.snapshots().len(), ours.snapshots().count()], [whole.snapshots().len(); 2]);
    assert_eq!(ours.last_snapshot_ms(), whole.snapshots().map(|it| it.timestamp_ms()).max());
    for id in 0..5_000 {
        let found = ours.snapshot_by_id(id).map(|it| {
            (it.parent_snapshot_id(), it.sequence_number(), it.timestamp_ms(), it.manifest_list())
        });
        let expected = whole.snapshot_by_id(id).map(|it| {
            (it.parent_snapshot_id(), it.sequence_number(), it.timestamp_ms(), it.manifest_list())
        });
        assert_eq!(found, expected);
    }
    let line = std::iter::successors(whole.current_snapshot(), |it| {
        whole.snapshot_by_id(it.parent_snapshot_id()?)
    });
    let ours_line = ours.line_from(ours.current_snapshot_id()).map(Snapshot::snapshot_id);
    assert_eq!(ours_line.collect_vec(), line.map(|it| it.snapshot_id()).collect_vec());
    let homes = |lists: Vec<&str>| -> std::collections::BTreeSet<String> {
        lists.into_iter().filter_map(crate::home_of_file).map_into().collect()
    };
    assert_eq!(
        homes(ours.notable_snapshots().map(Snapshot::manifest_list).collect()),
        homes(whole.snapshots().map(|it| it.manifest_list()).collect())
    );
}

#[test]
fn a_state_that_is_made_from_any_earlier_one_is_what_the_crate_makes_of_its_file() {
    let mut random = fastrand::Rng::with_seed(2);
    let (mut all, mut last) = (Vec::new(), 0);
    let first = TableMetadata::parse("t", table(2).to_string().as_bytes(), None).unwrap();
    let mut states = vec![first];
    for _ in 0..60 {
        for _ in 0..random.usize(1..80) {
            last += 1;
            all.push(snapshot(last, last));
        }
        let at = random.usize(..all.len());
        match random.u8(..8) {
            0 => drop(all.drain(..at / 2)),
            1 => drop(all.remove(at)),
            // PyIceberg's expiry erases parents, and the others keep the text's length.
            2 => drop(all[at].as_object_mut().unwrap().remove("parent-snapshot-id")),
            3 => all[at]["timestamp-ms"] = random.i64(1_000..9_000).into(),
            4 => all[at]["manifest-list"] = format!("s3://lake/{at}/metadata/1").into(),
            5 => all[at]["parent-snapshot-id"] = (at / 2).into(),
            _ => {}
        }
        let mut file = file_of(&all);
        if random.u8(..8) == 0 {
            random.shuffle(file["snapshots"].as_array_mut().unwrap());
        }
        let json = if random.u8(..8) == 0 { format!("{file:#}") } else { file.to_string() };
        let whole = serde_json::from_str(&json).unwrap();
        let [base, held] = [(); 2].map(|()| random.choice(states.iter().rev().take(3)).unwrap());
        let read = TableMetadata::parse("t", json.as_bytes(), Some(base)).unwrap();
        let next = [relayed(&read, held).0, read];
        next.iter().for_each(|state| assert_alike(state, &whole));
        states.extend(next);
    }
}

#[test]
fn a_file_that_is_cut_short_or_goes_on_is_refused_whatever_is_known_of_it() {
    let json = file_of(&(1..400).map(|id| snapshot(id, id)).collect_vec()).to_string();
    let known = TableMetadata::parse("t", json.as_bytes(), None).unwrap();
    let cut = (0..json.len()).step_by(499).map(|length| json[..length].to_owned());
    for damaged in cut.chain([format!("{json}}}"), json.replace("},{", "}{")]) {
        assert!(TableMetadata::parse("t", damaged.as_bytes(), Some(&known)).is_err());
    }
}

#[test]
fn a_summary_is_kept_as_far_as_it_is_read() {
    let summary_of = |summary: Value| {
        let mut one = snapshot(1, 1);
        one["summary"] = summary;
        let table = TableMetadata::parse("t", file_of(&[one]).to_string().as_bytes(), None);
        table.unwrap().current_snapshot().unwrap().summary().clone()
    };
    assert_eq!(summary_of(Value::Null), Summary::default());
    let full = summary_of(json!({
        "operation": "append", "wap.id": "w", "trino_query_id": "q", "source-snapshot-id": "-7",
        "added-data-files": "1", "deleted-data-files": "2", "total-data-files": "3",
    }));
    assert!(full.is_append && full.is_staged && full.is_by_trino && full.picked_from == Some(-7));
    assert_eq!([full.added_files, full.deleted_files, full.total_files], [1, 2, 3].map(Some));
    for (text, release) in [
        ("Apache Iceberg 1.10.0 (commit 2114bf6)", Some((1, 10))),
        ("Apache Iceberg 1.9.2 (commit 071d560)", Some((1, 9))),
        ("Apache Iceberg 2.0.0-SNAPSHOT", Some((2, 0))),
        ("Apache Iceberg unspecified (commit 7dbafb4)", Some((0, 0))),
        ("Apache Iceberg Go 0.4.0", None),
    ] {
        assert_eq!(summary_of(json!({"iceberg-version": text})).java_release, release, "{text}");
    }
}
