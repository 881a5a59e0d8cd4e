//! Seeded damage to all that a node parses from clients, peers and the store. A parser may accept
//! or refuse it, but must not panic, or allocate what a length only claims.

use std::collections::BTreeMap;
use std::sync::Arc;

use iceberg::spec::{NestedField, PrimitiveType, Schema};
use lakepin_blocks::{ObjectId, ObjectKind, ObjectWriter, Reads, from_bytes, to_bytes};
use lakepin_segment::filter::{Predicate, resolve_column};
use lakepin_segment::text::{Analyzer, Statistics, TextError, TextQuery};
use lakepin_segment::{Address, Columns};
use lakepin_version::{FileEntry, FileList, PageMapRef, Root, SegmentEntry};

use crate::api::SearchRequest;
use crate::protocol::{
    Call, GroupChoice, Matching, Order, Place, SegmentTask, SortKey, Step, VersionName, Window,
};

const FILTER: &str = "NOT (id IN (1, 2) OR model LIKE 'v%') AND id IS NOT NULL";

/// Shows `parse` many damaged copies of `valid`, and checks that it refuses only some of them.
pub fn fuzz(valid: &[u8], parse: impl Fn(&[u8]) -> bool) {
    assert!(parse(valid));
    let seeds = std::env::var("LAKEPIN_FUZZ_SEEDS").map_or(5000, |seeds| seeds.parse().unwrap());
    let accepted = (0..seeds).filter(|seed| parse(&damaged(valid, *seed))).count();
    assert!(accepted > 0 && accepted < seeds as usize, "{accepted} of {seeds} were accepted");
}

fn damaged(valid: &[u8], seed: u64) -> Vec<u8> {
    let (mut random, mut bytes) = (fastrand::Rng::with_seed(seed), valid.to_vec());
    for _ in 0..random.usize(1..4) {
        let start = random.usize(..=bytes.len());
        let end = bytes.len().min(start + random.usize(..3));
        let patch = match random.u8(..4) {
            0 => vec![random.u8(..)],
            1 => to_bytes(&(u64::MAX >> random.u8(..40))),
            2 => vec![random.u8(..8); 1 << random.u8(..17)],
            _ => bytes[start..bytes.len().min(start + random.usize(..20))].to_vec(),
        };
        bytes.splice(start..end, patch);
    }
    bytes
}

fn schema() -> Schema {
    let model = NestedField::optional(2, "model", PrimitiveType::String.into())
        .with_initial_default(iceberg::spec::Literal::string("v1"));
    let fields = [NestedField::optional(1, "id", PrimitiveType::Long.into()), model];
    Schema::builder().with_fields(fields.map(Arc::new)).build().unwrap()
}

fn filter(sql: &str) -> Option<Predicate> {
    lakepin_sql::predicate(sql, &schema(), &[1, 2]).ok()
}

/// The checksum is made anew, so that the damage reaches the parser.
fn fuzz_header<H: ObjectKind, T>(
    header: &H,
    open: fn(&Reads, lakepin_blocks::ObjectRef) -> lakepin_blocks::Result<T>,
) {
    fuzz(&to_bytes(&(H::FORMAT, header)), |payload| {
        let mut writer = ObjectWriter::default();
        let header = writer.block(payload);
        let (object, bytes) = writer.finish(&());
        let object = lakepin_blocks::ObjectRef { header, ..object };
        open(&Reads::of_objects([(object.id, bytes)]), object).is_ok()
    });
}

#[test]
fn roots_and_file_lists() {
    let (object, _) = ObjectWriter::default().finish(&());
    let columns = Columns { filters: vec![1, 2], ..Columns::default() };
    let mut segment = SegmentEntry {
        supplements: vec![lakepin_version::Supplement { columns: columns.clone(), stored: object }],
        mask: Some(object),
        added_fingerprints: [(2, object)].into(),
        live: 8,
        text_bytes: 700,
        ..SegmentEntry::new(object, object, object, 9)
    };
    let file = lakepin_lake::LiveFile {
        location: "s3://lake/a.parquet".into(),
        size: 1000,
        rows: 9,
        facts: Default::default(),
        partition: 7,
        added_by: Some(1),
        deletes: Vec::new(),
        moment: Default::default(),
    };
    let file = FileEntry { file, page_map: PageMapRef::pack(&[(object.id, "map".into())]).0[0] };
    let (list, stored) = segment.list_files(vec![(file.clone(), 8); 3]);
    let another = || ObjectWriter::default().finish(&()).0;
    let root = Root {
        definition: object.id,
        snapshot: None,
        ancestors: vec![1, 2],
        schema: schema().into(),
        snapshot_schema: schema().into(),
        last_column_id: 2,
        name_mapping: serde_json::from_str(r#"[{"field-id": 1, "names": ["id"]}]"#).unwrap(),
        columns,
        dimensions: BTreeMap::from([(3, 256)]),
        segments: vec![SegmentEntry { segment: another(), ..segment.clone() }, segment],
        shared_lists: vec![object],
        sums: Default::default(),
        dead_weight: Default::default(),
        folders: Default::default(),
        ledger_runs: vec![lakepin_version::LedgerRun { records: 1, shards: [object].into() }],
        coming: Default::default(),
        index_bytes: 100,
        strays: Default::default(),
        ledger: vec![object],
        runs: vec![lakepin_version::RunEntry {
            posting_bytes: 0,
            outline: object,
            body: object,
            supplements: vec![object],
            segments: [object.id].into(),
        }],
        cells: Vec::new(),
        coming_cells: Vec::new(),
        coming_runs: Vec::new(),
        defaults: None,
        segment_slots: lakepin_version::Slots::default().after(&[(object.id, 9)]),
        run_slots: Default::default(),
        declared_as_written: Default::default(),
        key_runs: vec![vec![another(); 2]],
    };
    fuzz_header(&root, Root::open);
    let header: FileList = Reads::of_objects([(list.id, stored)]).header(list).unwrap();
    fuzz_header(&header, Reads::header::<FileList>);
    fuzz(&to_bytes(&vec![file; 3]), |entries| {
        let mut writer = ObjectWriter::default();
        writer.block(entries);
        let (list, stored) = writer.finish(&header);
        FileList::open(&Reads::of_objects([(list.id, stored)]), list).is_ok()
    });
}

fn text(query: &str) -> Result<TextQuery, TextError> {
    let analyzer = Analyzer { stem: true, ..Analyzer::default() };
    TextQuery::parse(query, &[lakepin_segment::TextColumn { field: 2, analyzer }])
}

#[test]
fn requests() {
    let request = serde_json::json!({
        "vector": {"values": [1, 2.5]}, "text": {"query": "a \"b c\" OR (d* -e)"}, "filter": FILTER,
        "select": ["\"id\"", "MODEL"], "snapshot": {"exact": "7"}, "limit": 3,
    });
    fuzz(request.to_string().as_bytes(), |body| {
        serde_json::from_slice(body).is_ok_and(|request: SearchRequest| {
            let words = |query| text(query).is_ok();
            request.filter.iter().all(|sql| filter(sql).is_some())
                && request.text.iter().all(|text| words(&text.query))
                && request
                    .select
                    .iter()
                    .flatten()
                    .all(|name| resolve_column(name, &schema()).is_ok())
        })
    });
}

#[test]
fn calls_of_peers() {
    let text = text("a \"b c\" OR (d* -e)").unwrap();
    let matching = Matching { filter: filter(FILTER), text: Some(text), ..Default::default() };
    let address = Address { file: "s3://lake/a.parquet".into(), position: 4 };
    let task = SegmentTask::First {
        if_warm: false,
        order: Order::Bm25(vec![Statistics { rows: 9, tokens: 30, rows_with: vec![1, 2, 3, 4] }]),
        window: Window {
            selection: None,
            after: Some(Place { key: SortKey::Score(1.5), address }),
            depth: 10,
            distinct_by: Some(1),
            groups: GroupChoice::Except(vec![7]),
        },
    };
    let call = Call::Search {
        version: VersionName {
            table: "db.t".into(),
            identity: ObjectId::derived(1),
            root: ObjectWriter::default().finish(&()).0,
        },
        segments: vec![0, 3],
        step: Arc::new(Step { session: 1, matching, task, grouped: None, light: true }),
        may_decline: true,
    };
    fuzz(&to_bytes(&call), |bytes| from_bytes::<Call>(bytes).is_ok());
}

#[test]
fn a_peers_filter_is_nested_no_deeper_than_a_clients() {
    const NOT: u8 = 3;
    assert!(from_bytes::<Predicate>(&[NOT, NOT, 0, 1]).is_ok());
    assert!(from_bytes::<Predicate>(&[vec![NOT; 1 << 20], vec![0, 1]].concat()).is_err());

    let nested = |depth| {
        let deeper = |sql, id| format!("id <> {id} AND (model = 'v{id}' OR {sql})");
        filter(&(0..depth).fold("id = 0".to_owned(), deeper))
    };
    let deepest = (0..).map_while(nested).last().unwrap();
    assert_eq!(from_bytes(&to_bytes(&deepest)), Ok(deepest));
}
