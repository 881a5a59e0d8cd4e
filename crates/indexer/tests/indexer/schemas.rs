//! Changes of the schema and of the definition.

use iceberg::spec::{Literal, NestedField, PrimitiveType};
use lakepin_segment::text::Analyzer;
use lakepin_version::{IndexSpec, Root};

use crate::harness::{Index, Lake, segment_ids, spec};
use crate::writer::{Content, ID, LABEL, NOTES, Row, Writer};

const NEW_LABEL: i32 = 6;

fn string(id: i32, name: &str) -> Option<NestedField> {
    Some(NestedField::optional(id, name, PrimitiveType::String.into()))
}

async fn head(writer: &Writer) -> (Index, Root) {
    let index = Index::at_head(&writer.catalog, &writer.name).await;
    assert_eq!(lakepin_indexer::verify(&index.loaded).await.unwrap().problems, [""; 0]);
    let root = index.root().await;
    (index, root)
}

#[tokio::test(flavor = "multi_thread")]
async fn renames_and_promotions_build_nothing_even_after_a_compaction() {
    let lake = Lake::new().await;
    let (mut writer, _indexer) = (lake.table("t").await, lake.indexer().await);
    writer.append(0..30).await;
    let before = writer.checked_head().await;
    writer.change_field(NOTES, string(NOTES, "remarks")).await;
    writer
        .change_field(ID, Some(NestedField::optional(ID, "id", PrimitiveType::Long.into())))
        .await;
    let changed = writer.checked_head().await;
    assert_eq!(changed.schema.field_id_by_name("remarks"), Some(NOTES));
    assert_eq!(changed.segments, before.segments);

    writer.commit(|_| false, vec![Content::Data((0..30).rev().map(Row::new).collect())]).await;
    assert_eq!(segment_ids(&writer.checked_head().await), segment_ids(&before));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_column_that_is_dropped_and_added_again_is_null_in_old_rows() {
    let lake = Lake::new().await;
    let (mut writer, _indexer) = (lake.table("t").await, lake.indexer().await);
    writer.append(0..30).await;
    let before = writer.checked_head().await;
    writer.change_field(LABEL, string(LABEL, "verdict")).await;
    writer.change_field(LABEL, None).await;
    let (_, root) = head(&writer).await;
    assert_eq!(root.columns.filters, [ID, LABEL], "`exact` still reads the snapshot's own schema");

    writer.change_field(NEW_LABEL, string(NEW_LABEL, "verdict")).await;
    let (index, root) = head(&writer).await;
    assert_eq!(root.segments, before.segments);
    assert_eq!(index.filter(&root, "verdict IS NULL").await.len(), 30);
    writer.append([31]).await;
    let (index, root) = head(&writer).await;
    assert_eq!(root.columns.filters, [ID, NEW_LABEL]);
    assert_eq!(index.filter(&root, "verdict = 'bad'").await, index.filter(&root, "id = 31").await);
    assert_eq!(index.filter(&root, "verdict IS NULL").await.len(), 30);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_keeps_a_column_that_was_dropped_before_it_was_indexed() {
    let lake = Lake::new().await;
    let (mut writer, indexer) = (lake.table("t").await, lake.indexer().await);
    writer.append(0..30).await;
    writer.checked_head().await;
    indexer.stop().await;
    writer.append(30..60).await;
    writer.change_field(LABEL, None).await;
    let _indexer = lake.indexer().await;
    let (index, root) = head(&writer).await;
    let exact = Root { schema: root.snapshot_schema.clone(), ..root };
    index.check(&exact, &writer.state().live()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_columns_initial_default_is_indexed_for_old_rows() {
    let lake = Lake::new().await;
    let (mut writer, _indexer) = (lake.table("t").await, lake.indexer().await);
    writer.append(0..30).await;
    let before = writer.checked_head().await;
    writer.upgrade_to_v3().await;
    writer.change_field(LABEL, None).await;
    let field =
        string(NEW_LABEL, "label").map(|field| field.with_initial_default(Literal::string("lab")));
    writer.change_field(NEW_LABEL, field).await;
    let (index, root) = head(&writer).await;
    assert_eq!(index.filter(&root, "label = 'lab'").await.len(), 30);
    assert_eq!(segment_ids(&root), segment_ids(&before));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_altered_definition_takes_over_while_commits_go_on() {
    let lake = Lake::new().await;
    let (mut writer, _indexer) = (lake.table("t").await, lake.indexer().await);
    writer.append(0..30).await;
    writer.checked_head().await;
    let stemmed = IndexSpec {
        texts: vec![("notes".into(), Analyzer { stem: true, ..Analyzer::default() })],
        ..spec()
    };
    let definition =
        lakepin_version::alter(&lake.catalog, &writer.name, |_, _| Ok(stemmed.clone()))
            .await
            .unwrap()
            .1;
    for commit in 3..6 {
        writer.append(commit * 10..commit * 10 + 10).await;
    }
    let root = writer.checked_head().await;
    let index = Index::of(&lake.catalog, &writer.name).await;
    assert_eq!(root.definition, definition.id);
    assert_eq!(index.text(&root, "slipping").await, index.text(&root, "slipped").await);

    // Fewer columns need no new segments.
    let fewer = IndexSpec { vectors: Vec::new(), ..stemmed };
    lakepin_version::alter(&lake.catalog, &writer.name, |_, _| Ok(fewer.clone())).await.unwrap();
    let smaller = writer.checked_head().await;
    assert_eq!((smaller.columns.vectors.len(), smaller.segments), (0, root.segments));
}
