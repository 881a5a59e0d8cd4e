//! A joined segment against its inputs, and against one that is built from the same rows.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Int64Array, ListArray, StringArray, UInt32Array};
use arrow::compute::{concat, take};
use arrow::datatypes::{Float32Type, Int64Type};
use bytes::Bytes;
use fastrand::Rng;
use iceberg::spec::{ListType, NestedField, PrimitiveType, Schema, Type};
use itertools::Itertools;
use lakepin_blocks::{ObjectRef, Reads};
use lakepin_segment::text::{Analyzer, TextQuery};
use lakepin_segment::vector::{Metric, VectorPart};
use lakepin_segment::{Columns, Join, RowSet, Segment, SegmentBuilder, TextColumn, VectorColumn};

const EMBEDDING: i32 = 1;
const NOTES: i32 = 2;
const ID: i32 = 3;
const TAGS: i32 = 4;
const DIMENSIONS: usize = 16;
const WORDS: [&str; 6] = ["cup", "slipped", "the", "the", "grip", "lost"];

fn schema() -> Schema {
    let list = |id, element: PrimitiveType| {
        Type::List(ListType::new(NestedField::list_element(id, element.into(), false).into()))
    };
    let fields = [
        NestedField::optional(EMBEDDING, "embedding", list(5, PrimitiveType::Float)),
        NestedField::optional(NOTES, "notes", PrimitiveType::String.into()),
        NestedField::optional(ID, "id", PrimitiveType::Long.into()),
        NestedField::optional(TAGS, "tags", list(6, PrimitiveType::Long)),
    ];
    Schema::builder().with_fields(fields.map(Arc::new)).build().unwrap()
}

fn columns() -> Columns {
    Columns {
        vectors: vec![VectorColumn { field: EMBEDDING, metric: Metric::L2 }],
        texts: vec![TextColumn { field: NOTES, analyzer: Analyzer::default() }],
        filters: vec![NOTES, ID, TAGS],
    }
}

/// Episodes of 100 frames around a `centre`, of which one in `lacking` has no vector.
fn batch(rng: &mut Rng, centre: f32, lacking: u32) -> Vec<ArrayRef> {
    let (rows, mut frame) = (0..rng.usize(34_000..35_000), [0.0; DIMENSIONS]);
    let vector = |row: usize| {
        let start = |_| centre + rng.f32() - 0.5;
        frame = if row.is_multiple_of(100) { frame.map(start) } else { frame };
        frame = frame.map(|value| value + 0.01 * (rng.f32() - 0.5));
        (rng.u32(..lacking) > 0).then_some(frame.map(Some))
    };
    let vectors = ListArray::from_iter_primitive::<Float32Type, _, _>(rows.clone().map(vector));
    let note = |_| {
        let mut words =
            (0..rng.usize(..6)).map(|_| rng.choice(WORDS).unwrap().into()).collect_vec();
        words.extend((rng.u8(..50) == 0).then(|| format!("w{}", rng.u16(..2000))));
        (rng.u8(..9) > 0).then(|| words.join(" "))
    };
    let notes = StringArray::from_iter(rows.clone().map(note));
    let ids = Int64Array::from_iter(
        rows.clone().map(|_| (rng.u8(..) > 0).then(|| rng.i64(-99_999..99_999))),
    );
    let tags = |_| {
        (rng.u8(..5) > 0)
            .then(|| (0..rng.u8(..4)).map(|_| Some(rng.i64(..9).rem_euclid(9))).collect_vec())
    };
    let tags = ListArray::from_iter_primitive::<Int64Type, _, _>(rows.map(tags));
    vec![Arc::new(vectors), Arc::new(notes), Arc::new(ids), Arc::new(tags)]
}

fn open(reads: &Reads, (object, bytes): (ObjectRef, Bytes)) -> Segment {
    reads.supply(object.id, 0, bytes);
    Segment::open(reads, object).unwrap()
}

/// A segment, and its rows by their numbers.
fn build(
    reads: &Reads,
    columns: &Columns,
    batch: &[ArrayRef],
    centre: &[f32],
) -> (Segment, Vec<ArrayRef>) {
    let mut builder = SegmentBuilder::new(columns, &schema()).unwrap();
    builder.offer_centre(centre);
    builder.push(batch).unwrap();
    let built = builder.finish().unwrap();
    let arrivals = UInt32Array::from(built.numbering.arrival_of);
    let numbered = batch.iter().map(|column| take(column, &arrivals, None).unwrap());
    (open(reads, (built.object, built.bytes)), numbered.collect())
}

fn part(segment: &Segment) -> &VectorPart {
    segment.vector(EMBEDDING).unwrap()
}

#[test]
fn a_joined_segment_has_its_inputs_cells_and_the_keys_and_terms_of_a_new_one() {
    let (rng, reads) = (&mut Rng::with_seed(1), &Reads::of_objects([]));
    let mut inputs = vec![build(reads, &columns(), &batch(rng, 1.0, 500), &[])];
    let centre = part(&inputs[0].0).centre().to_vec();
    inputs
        .extend([u32::MAX, 300].map(|it| build(reads, &columns(), &batch(rng, 1.0, it), &centre)));
    let (inputs, rows): (Vec<_>, Vec<_>) = inputs.into_iter().unzip();
    let join = Join::of(&inputs).unwrap();
    let joined = open(reads, join.whole(reads).unwrap());

    assert_eq!(join.pieces().len(), 5);
    let vector = |it: &Segment, row| part(it).approximate(reads, it.id(), row).unwrap();
    for piece in join.pieces() {
        for row in piece.rows.clone().step_by(37).chain(piece.rows.clone().last()) {
            assert_eq!(vector(&joined, piece.moved(row)), vector(&inputs[piece.input], row));
        }
    }

    let column = |at: usize| {
        let pieces = join.pieces().iter();
        let pieces =
            pieces.map(|it| rows[it.input][at].slice(it.rows.start as usize, it.rows.len()));
        concat(&pieces.collect_vec().iter().map(|it| it as &dyn Array).collect_vec()).unwrap()
    };
    let unranked = Columns { vectors: Vec::new(), ..columns() };
    let (fresh, _) = build(reads, &unranked, &[1, 2, 3].map(column), &[]);
    let keys = |it: &Segment| {
        let mut keys = Vec::new();
        let others = it.filters().map(|(field, part)| {
            let visit = |key: lakepin_segment::filter::Key<&[u8]>, rows: &[u32]| {
                keys.push((field, key.into_owned(), rows.to_vec()))
            };
            part.for_each_key(reads, it.id(), visit).unwrap();
            (part.null_rows(reads, it.id()).unwrap(), part.is_list(), part.key_bytes())
        });
        (others.collect_vec(), keys)
    };
    assert!(keys(&joined) == keys(&fresh));
    let words = |it: &Segment| {
        let column = it.texts().words(reads).unwrap().remove(0);
        let words = column.words.map(Result::unwrap);
        let words = words.map(|(word, rows, repeats)| (word, rows, repeats.iter().collect_vec()));
        (column.totals, column.lengths, words.collect_vec())
    };
    assert!(words(&joined) == words(&fresh));
    for (first, second) in WORDS.into_iter().cartesian_product(WORDS) {
        let phrase =
            TextQuery::parse(&format!("\"{first} {second} the\""), &unranked.texts).unwrap();
        let [found, expected] =
            [&joined, &fresh].map(|it| it.texts().matches(reads, &phrase).unwrap());
        assert!(found == expected && found != RowSet::empty(), "{first} {second}");
    }
}

#[test]
fn a_segment_takes_no_centre_that_is_far_from_its_rows_and_is_then_not_joined() {
    let (rng, reads) = (&mut Rng::with_seed(2), &Reads::of_objects([]));
    let columns = Columns { texts: Vec::new(), filters: Vec::new(), ..columns() };
    let (first, _) = build(reads, &columns, &batch(rng, 1.0, 500)[..1], &[]);
    let (second, _) = build(reads, &columns, &batch(rng, 1.2, 500)[..1], part(&first).centre());
    assert_ne!(part(&first).centre(), part(&second).centre());
    assert!(Join::of(&[first, second]).is_none());
}
