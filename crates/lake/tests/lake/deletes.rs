//! Which rows a snapshot's delete files remove.

use std::collections::BTreeSet;

use iceberg::spec::{DataFileBuilder, DataFileFormat, NestedField, PrimitiveType};
use lakepin_lake::Error;

use crate::writer::{ID, LABEL, Partition, Row, SITE, Writer, path, schema};

#[tokio::test]
async fn position_deletes_keep_their_place_across_row_groups() {
    let mut writer = Writer::new().await;
    let rows: Vec<_> = (0..300).map(|id| Row(Some(id), None)).collect();
    let data = writer.data(None, &rows).await;
    writer.commit(&[&data]).await;
    let by_position = writer.positions(None, &[(path(&data), 250), (path(&data), 300)]).await;
    let by_value = writer.equality(None, &[ID], &[Row(Some(199), None)]).await;
    writer.commit(&[&by_position, &by_value]).await;
    assert_eq!(writer.deleted().await.unwrap(), [[199, 250]]);
}

#[tokio::test]
async fn only_position_deletes_reach_the_data_of_their_own_commit() {
    let mut writer = Writer::new().await;
    let old = writer.data(None, &[Row(Some(1), Some("old"))]).await;
    writer.commit(&[&old]).await;
    let new = writer.data(None, &[Row(Some(1), Some("new")), Row(Some(2), Some("new"))]).await;
    let by_value = writer.equality(None, &[ID], &[Row(Some(1), None)]).await;
    let by_position = writer.positions(None, &[(path(&new), 1)]).await;
    writer.commit(&[&new, &by_value, &by_position]).await;
    assert_eq!(writer.deleted().await.unwrap(), [[0], [1]]);
}

#[tokio::test]
async fn null_is_deleted_by_null_alone() {
    let mut writer = Writer::new().await;
    let data = writer
        .data(None, &[Some("bad"), Some("ok"), None, Some("")].map(|label| Row(None, label)))
        .await;
    writer.commit(&[&data]).await;
    for (label, deleted) in [(Some("bad"), vec![0]), (None, vec![0, 2])] {
        let delete = writer.equality(None, &[LABEL], &[Row(None, label)]).await;
        writer.commit(&[&delete]).await;
        assert_eq!(writer.deleted().await.unwrap(), [deleted]);
    }
}

#[tokio::test]
async fn equality_deletes_outlive_promotion_and_dropped_columns() {
    let mut writer = Writer::new().await;
    let data = writer
        .data(
            None,
            &[(1, "a"), (2, "b"), (3, "c"), (4, "d")].map(|(id, label)| Row(Some(id), Some(label))),
        )
        .await;
    writer.commit(&[&data]).await;
    let by_int = writer.equality(None, &[ID], &[Row(Some(1), None)]).await;
    let by_label = writer.equality(None, &[LABEL], &[Row(None, Some("b"))]).await;
    writer.commit(&[&by_int, &by_label]).await;
    assert_eq!(writer.deleted().await.unwrap(), [[0, 1]]);
    let fields = vec![
        NestedField::optional(ID, "id", PrimitiveType::Long.into()).into(),
        schema().field_by_id(SITE).unwrap().clone(),
        NestedField::optional(4, "label", PrimitiveType::String.into()).into(),
    ];
    writer.set_schema(fields).await;
    let by_long =
        writer.equality(None, &[ID], &[Row(Some(3), None), Row(Some(4 + (1 << 32)), None)]).await;
    writer.commit(&[&by_long]).await;
    assert_eq!(writer.deleted().await.unwrap(), [[0, 1, 2]]);
}

/// Whether the bounds let the head's one equality delete match its last data file.
async fn may_match(writer: &Writer) -> bool {
    let (table, empty) = (&writer.table, lakepin_lake::Inventory::default());
    let list = table.manifests(table.metadata.current_snapshot_id().unwrap()).await.unwrap();
    let entries = table.entries(&list.iter().collect::<Vec<_>>()).await.unwrap();
    let (_, bounds) = entries.iter().flat_map(|entries| &entries.files).last().unwrap();
    empty.diff(table, &list, u64::MAX).await.unwrap().unwrap().0.new_equalities[0].may_match(bounds)
}

#[tokio::test]
async fn bounds_rule_a_delete_out_for_the_indexers_but_not_for_a_check() {
    let mut writer = Writer::new().await;
    let data = writer.data(None, &[Row(Some(1), None), Row(Some(5), None)]).await;
    writer.commit(&[&data]).await;
    let far = writer.equality(None, &[ID], &[Row(Some(6), None), Row(None, None)]).await;
    writer.commit(&[&far]).await;
    assert!(!may_match(&writer).await);
    assert_eq!(writer.table.live_files(2).await.unwrap()[0].deletes.len(), 1);
}

#[tokio::test]
async fn bounds_have_the_type_of_their_own_manifest() {
    use PrimitiveType::{Long, String};
    // As text, the bytes of 100 lie above those of 300, and those of 513 below them.
    for (key, is_within) in [(100, true), (513, false)] {
        let mut writer = Writer::new().await;
        for (name, kind) in [("a", String), ("b", String), ("c", String), ("id", Long)] {
            writer.set_schema(vec![NestedField::optional(ID, name, kind.into()).into()]).await;
        }
        let data = writer.data(None, &[Row(Some(1), None), Row(Some(300), None)]).await;
        writer.commit(&[&data]).await;
        let delete = writer.equality(None, &[ID], &[Row(Some(key), None)]).await;
        writer.commit(&[&delete]).await;
        assert_eq!(may_match(&writer).await, is_within);
    }
}

#[tokio::test]
async fn what_cannot_be_read_is_refused_with_the_reason() {
    type Spoiler = fn(&mut DataFileBuilder) -> &mut DataFileBuilder;
    let spoilers: [(Spoiler, _, _); 3] = [
        (|file| file.file_format(DataFileFormat::Orc), 1, "only Parquet"),
        (|file| file.key_metadata(Some(vec![1])), 1, "encrypted"),
        (|file| file, 2, "twice"),
    ];
    for (spoil, copies, reason) in spoilers {
        let mut writer = Writer::new().await;
        let mut data = writer.data(None, &[Row(Some(1), None)]).await;
        spoil(&mut data);
        writer.commit(&vec![&data; copies]).await;
        let error = writer.deleted().await.unwrap_err();
        assert!(
            matches!(&error, Error::Unreadable(why) if why.contains(reason) && why.contains(&path(&data))),
            "{error}"
        );
    }
}

#[tokio::test]
async fn a_manifest_is_read_once_and_never_in_part() {
    let mut writer = Writer::new().await;
    let data = writer.data(None, &[Row(Some(1), None)]).await;
    writer.commit(&[&data]).await;
    let (storage, manifest) = (
        writer.table.storage.clone(),
        format!("{}/metadata/0002.avro", writer.table.metadata.location()),
    );
    let whole = storage.get(&manifest).await.unwrap();
    let sync_marker = &whole[whole.len() - 16..];
    let header_len = whole.windows(16).position(|window| window == sync_marker).unwrap() + 16;
    for len in [0, 10, header_len, header_len + 5, whole.len() - 1] {
        storage.put(&manifest, whole.slice(..len)).await.unwrap();
        assert!(matches!(writer.deleted().await, Err(Error::Unreadable(_))), "{len}");
    }
    storage.put(&manifest, whole).await.unwrap();
    assert_eq!(writer.deleted().await.unwrap(), [[0; 0]]);
    storage.delete(&manifest).await.unwrap();
    writer.commit(&[]).await;
    assert_eq!(writer.deleted().await.unwrap(), [[0; 0]]);
}

/// A data file in a model that applies each delete as it is committed.
struct Modelled {
    path: String,
    partition: Partition,
    rows: Vec<Row>,
    deleted: BTreeSet<u64>,
}

fn random_rows(random: &mut fastrand::Rng) -> Vec<Row> {
    let base = random.i64(0..12);
    let row = |random: &mut fastrand::Rng| {
        let id = Some(base + random.i64(0..4)).filter(|_| random.u8(..6) > 0);
        Row(id, random.choice([None, Some(""), Some("a"), Some("b")]).unwrap())
    };
    (0..random.usize(1..6)).map(|_| row(random)).collect()
}

#[tokio::test]
async fn random_histories_agree_with_a_model() {
    for seed in 0..12 {
        let (mut random, mut writer) = (fastrand::Rng::with_seed(seed), Writer::new().await);
        let mut model: Vec<Modelled> = Vec::new();
        for _ in 0..12 {
            let [of_data, of_keys, of_positions] =
                [(); 3].map(|()| random.choice([None, Some("lab"), Some("plant")]).unwrap());
            let fields = random.choice([&[ID][..], &[LABEL], &[LABEL, ID]]).unwrap();
            let keys = random_rows(&mut random);
            let key = |row: &Row| {
                (row.0.filter(|_| fields.contains(&ID)), row.1.filter(|_| fields.contains(&LABEL)))
            };
            for file in
                model.iter_mut().filter(|file| of_keys.is_none() || file.partition == of_keys)
            {
                let matches = (0..)
                    .zip(&file.rows)
                    .filter(|(_, row)| keys.iter().any(|k| key(k) == key(row)));
                file.deleted.extend(matches.map(|(position, _)| position));
            }
            let by_value = writer.equality(of_keys, fields, &keys).await;
            let rows = random_rows(&mut random);
            let data = writer.data(of_data, &rows).await;
            model.push(Modelled {
                path: path(&data),
                partition: of_data,
                rows,
                deleted: BTreeSet::new(),
            });
            let target = random.choice(model.iter_mut()).unwrap();
            let position = random.u64(..target.rows.len() as u64);
            target.deleted.extend(Some(position).filter(|_| target.partition == of_positions));
            let by_position =
                writer.positions(of_positions, &[(target.path.clone(), position as i64)]).await;
            writer.commit(&[&data, &by_value, &by_position]).await;
            let expected: Vec<Vec<_>> =
                model.iter().map(|file| file.deleted.iter().copied().collect()).collect();
            assert_eq!(writer.deleted().await.unwrap(), expected, "seed {seed}");
        }
    }
}
