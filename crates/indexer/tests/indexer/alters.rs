//! Filter and text columns that are added to the segments that there are.

use fastrand::Rng;
use futures::future::join_all;
use lakepin_segment::text::Analyzer;
use lakepin_version::{IndexSpec, Root, report_damage};

use crate::harness::{Index, Lake, eventually, segment_ids, spec};
use crate::histories::{History, seeds};
use crate::writer::{Content, LABELS, Row, Writer};

fn vectors_only() -> IndexSpec {
    IndexSpec { vectors: spec().vectors, ..IndexSpec::default() }
}

async fn table_with(lake: &Lake, name: &str, spec: &IndexSpec) -> Writer {
    let writer = lake.unindexed_table(name).await;
    lakepin_version::create(&lake.catalog, &writer.name, spec, true).await.unwrap();
    writer
}

async fn alter(writer: &Writer, spec: &IndexSpec) {
    lakepin_version::alter(&writer.catalog, &writer.name, |_, _| Ok(spec.clone())).await.unwrap();
}

/// The head's version, whose postings and fingerprints equal those of a fresh build.
async fn verified_head(writer: &Writer) -> Root {
    let index = Index::at_head(&writer.catalog, &writer.name).await;
    let problems = lakepin_indexer::verify(&index.loaded).await.unwrap().problems;
    assert_eq!(problems, [""; 0], "{}", writer.name);
    index.root().await
}

async fn rewrite(writer: &mut Writer, change: impl Fn(Row) -> Row) {
    let rows = writer.state().live().into_values().rev().map(change).collect();
    writer.commit(|_| false, vec![Content::Data(rows)]).await;
}

fn has_supplements(root: &Root) -> bool {
    root.segments
        .iter()
        .any(|entry| entry.objects().count() > 4 + usize::from(entry.mask.is_some()))
}

#[tokio::test(flavor = "multi_thread")]
async fn added_columns_follow_their_rows_until_a_merge_folds_them_in() {
    let lake = Lake::new().await;
    let (mut writer, _indexer) =
        (table_with(&lake, "t", &vectors_only()).await, lake.indexer().await);
    writer.append(0..60).await;
    let before = verified_head(&writer).await;
    alter(&writer, &spec()).await;
    let altered = writer.checked_head().await;
    assert!(segment_ids(&altered) == segment_ids(&before) && has_supplements(&altered));

    rewrite(&mut writer, |row| row).await;
    assert_eq!(segment_ids(&writer.checked_head().await), segment_ids(&before));
    rewrite(&mut writer, |row| if row.id < 2 { Row { label: None, ..row } } else { row }).await;
    let relabelled = writer.checked_head().await;
    assert_eq!(Vec::from_iter(relabelled.segments.iter().map(|it| it.live)), [58, 2]);

    for commit in 6..14 {
        writer.append(commit * 10..commit * 10 + 10).await;
        verified_head(&writer).await;
    }
    let is_folded = async || (!has_supplements(&writer.checked_head().await)).then_some(());
    eventually("a merge", is_folded).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_column_that_comes_back_has_the_values_that_it_took_meanwhile() {
    let lake = Lake::new().await;
    let (mut writer, _indexer) = (lake.table("t").await, lake.indexer().await);
    let unlabelled = (0..60).map(|id| Row { label: None, ..Row::new(id) });
    writer.commit(|_| true, vec![Content::Data(unlabelled.collect())]).await;
    let before = writer.checked_head().await;
    for label in [LABELS[1], LABELS[0], None] {
        alter(&writer, &IndexSpec { filters: vec!["id".into()], ..spec() }).await;
        assert!(!has_supplements(&verified_head(&writer).await));
        rewrite(&mut writer, |row| Row { label, ..row }).await;
        verified_head(&writer).await;
        alter(&writer, &spec()).await;
        assert_eq!(segment_ids(&writer.checked_head().await), segment_ids(&before));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_supplement_is_made_good() {
    let lake = Lake::new().await;
    let (mut writer, _indexer) =
        (table_with(&lake, "t", &vectors_only()).await, lake.indexer().await);
    writer.append(0..60).await;
    verified_head(&writer).await;
    alter(&writer, &spec()).await;
    let lost = writer.checked_head().await.segments[0].supplements[0].stored;
    let Index { store, state, .. } = Index::of(&lake.catalog, &writer.name).await;
    store.storage().delete(&store.location_of(lost.id)).await.unwrap();
    report_damage(&store, &state, lost.id).await.unwrap();
    let is_replaced = async || {
        let root = Index::of(&lake.catalog, &writer.name).await.root().await;
        root.objects().all(|object| object != lost).then_some(())
    };
    eventually("a repair", is_replaced).await;
    writer.checked_head().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn columns_that_outgrow_the_memory_for_a_segment_take_a_new_index() {
    let mut lake = Lake::new().await;
    lake.config.memory_bytes = 10_000;
    let (mut writer, _indexer) =
        (table_with(&lake, "t", &vectors_only()).await, lake.indexer().await);
    writer.append(0..600).await;
    verified_head(&writer).await;
    alter(&writer, &spec()).await;
    assert!(!has_supplements(&writer.checked_head().await));
}

fn random_spec(random: &mut Rng) -> IndexSpec {
    let analyzer = Analyzer { stem: random.bool(), ..Analyzer::default() };
    let mut some =
        || ["id", "label", "notes"].into_iter().filter(|_| random.bool()).collect::<Vec<_>>();
    let (filters, texts) = (some(), some().into_iter().filter(|name| *name != "id"));
    IndexSpec {
        filters: filters.into_iter().map(String::from).collect(),
        texts: texts.map(|name| (name.into(), analyzer)).collect(),
        ..vectors_only()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_version_equals_a_fresh_build_through_random_alters() {
    let run = async |lake: &Lake, seed: u64| {
        let mut random = Rng::with_seed(!seed);
        let writer = table_with(lake, &format!("seed_{seed}"), &random_spec(&mut random)).await;
        let (mut history, mut supplemented) = (History::new(writer, seed), 0);
        for _ in 0..30 {
            history.change().await;
            match random.u8(..10) {
                0..4 => alter(&history.writer, &random_spec(&mut random)).await,
                4 => history.depose_planner().await,
                _ => {
                    supplemented +=
                        u32::from(has_supplements(&verified_head(&history.writer).await))
                }
            }
        }
        alter(&history.writer, &spec()).await;
        history.writer.checked_head().await;
        supplemented
    };
    for seeds in seeds().collect::<Vec<_>>().chunks(8) {
        let lake = Lake::new().await;
        let _indexers = [lake.indexer().await, lake.indexer().await];
        let supplemented = join_all(seeds.iter().map(|seed| run(&lake, *seed))).await;
        assert!(supplemented.iter().sum::<u32>() > 0);
    }
}
