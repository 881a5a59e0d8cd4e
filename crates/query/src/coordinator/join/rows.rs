//! Gives the hits the selected columns of their partners.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch, RecordBatchOptions, UInt32Array, new_null_array};
use arrow::compute::{concat_batches, take};
use arrow::datatypes::Schema;
use foldhash::HashMap;
use futures::future::try_join_all;
use itertools::Itertools;
use lakepin_segment::filter::bound::{Condition, Join, KeyRanges};
use lakepin_segment::filter::{Key, KeyUnion, NamedList, column_type, keys_of, write_tuple};
use tokio::time::Instant;

use super::{Joined, Joins};
use crate::admission::{Reservation, Use};
use crate::api::ErrorCode;
use crate::coordinator::aside::Aside;
use crate::coordinator::cursor::PagingProgress;
use crate::coordinator::dispatch::Dispatch;
use crate::coordinator::ordered::ExactRanking;
use crate::coordinator::page::{Rest, hit};
use crate::coordinator::rows::RowFetcher;
use crate::coordinator::source::Source;
use crate::coordinator::wide_schema::{JoinedColumns, WideSchema, own_id};
use crate::failure::{Result, check_row_bytes};
use crate::limits::{HITS, ROW_BYTES, ROW_COPIES, SMALL_ROW_BYTES};
use crate::mount::View;
use crate::protocol::Order;

/// So many rows are brief to join.
const BRIEF_ROWS: usize = 200;

/// A row's values in the columns of a key, none of which is null.
type RowKey = Vec<Option<Key>>;

type RowKeys = Vec<Option<RowKey>>;

/// What a joined table has for some rows.
struct Partners {
    /// The fields of `rows`, by the table's own ids.
    fields: Vec<i32>,
    rows: RecordBatch,
    /// For each of the searched table's rows, the place of its partner among them.
    places: UInt32Array,
    _memory: Vec<Reservation>,
}

impl Joins {
    /// The selected `columns` of some `rows` that have the fetched ones. It adds what they take to `memory`.
    pub async fn complete(
        &self,
        asking: &Dispatch<'_>,
        columns: &JoinedColumns,
        rows: RecordBatch,
        memory: &mut Vec<Reservation>,
    ) -> Result<RecordBatch> {
        let (node, is_brief) = (asking.node, rows.num_rows() <= BRIEF_ROWS);
        let wanted = node.compute(is_brief, || self.wanted(asking.view, columns, &rows)).await?;
        let partners_in = async |(place, fields, keys): (usize, _, _)| {
            Result::Ok((place, self.tables[place].partners(asking, fields, keys).await?))
        };
        let partners = try_join_all(wanted.into_iter().map(partners_in)).await?;
        let partners: HashMap<_, _> = partners.into_iter().collect();
        let assemble = || {
            let bytes: usize =
                partners.values().map(Partners::bytes_for_each_row).sum::<Result<_>>()?;
            check_row_bytes(bytes, ROW_BYTES)?;
            if bytes > SMALL_ROW_BYTES {
                memory.push(node.admission.reserve(Use::Rows, bytes * ROW_COPIES)?);
            }
            let column = |field: &i32| -> Result<_> {
                let Some(table) = WideSchema::table_of(*field) else {
                    let place = place_of(*field, &columns.fetched);
                    return Ok((
                        rows.schema_ref().field(place).clone(),
                        rows.column(place).clone(),
                    ));
                };
                let Partners { fields, rows, places, .. } = &partners[&table];
                let place = place_of(own_id(*field), fields);
                let own = rows.schema_ref().field(place).clone().with_nullable(true);
                let name = format!("{}.{}", self.tables[table].alias, own.name());
                Ok((own.with_name(name), taken(rows.column(place), places)?))
            };
            let (fields, arrays): (Vec<_>, Vec<_>) =
                columns.selected.iter().map(column).collect::<Result<_>>()?;
            let options = RecordBatchOptions::new().with_row_count(Some(rows.num_rows()));
            Ok(RecordBatch::try_new_with_options(Arc::new(Schema::new(fields)), arrays, &options)?)
        };
        node.compute(is_brief, assemble).await
    }

    /// For each table that has some of the `columns`: its place, the fields to fetch, and the keys of `rows`.
    fn wanted(
        &self,
        searched: &View,
        columns: &JoinedColumns,
        rows: &RecordBatch,
    ) -> Result<Vec<(usize, Vec<i32>, RowKeys)>> {
        let of_table = |place: usize| {
            let table = &self.tables[place];
            let selected =
                columns.selected.iter().filter(|it| WideSchema::table_of(**it) == Some(place));
            let fields = selected.map(|field| own_id(*field)).chain(table.key.clone()).unique();
            Ok((
                place,
                fields.collect(),
                keys_in(rows, &columns.fetched, &table.own_key, searched)?,
            ))
        };
        columns
            .selected
            .iter()
            .filter_map(|field| WideSchema::table_of(*field))
            .unique()
            .map(of_table)
            .collect()
    }
}

impl Joined {
    /// These `fields` of its rows that have the `keys`.
    async fn partners(
        &self,
        asking: &Dispatch<'_>,
        fields: Vec<i32>,
        keys: RowKeys,
    ) -> Result<Partners> {
        let (node, mut source) = (asking.node, self.source.clone());
        let schema =
            source.view.projection(&source.view.selection(fields.clone()))?.schema().clone();
        let wanted = keys.iter().flatten().unique().filter(|_| !source.is_empty).collect_vec();
        let (mut batches, mut memory, mut bytes) = (Vec::new(), Vec::new(), 0);
        for keys in wanted.chunks(HITS) {
            let (rows, held) = loop {
                match Box::pin(self.rows_with(&source, asking, &fields, keys)).await {
                    Ok(found) => break found,
                    Err(failure) => {
                        self.recover(&mut source, node, failure, asking.deadline).await?
                    }
                }
            };
            bytes += rows.get_array_memory_size();
            check_row_bytes(bytes, ROW_BYTES)?;
            batches.push(rows);
            memory.extend(held);
        }
        let place = || {
            let rows = concat_batches(&schema, &batches)?;
            let found = keys_in(&rows, &fields, &self.key, &source.view)?;
            let place_of: HashMap<_, _> = found.iter().zip(0..).collect();
            let places = keys.iter().map(|key| place_of.get(key).copied()).collect();
            Ok(Partners { fields, rows, places, _memory: memory })
        };
        node.compute(keys.len() <= BRIEF_ROWS, place).await
    }

    async fn rows_with(
        &self,
        source: &Source,
        asking: &Dispatch<'_>,
        fields: &[i32],
        keys: &[&RowKey],
    ) -> Result<(RecordBatch, Vec<Reservation>)> {
        let of_column = |(place, field): (usize, &i32)| {
            let values = keys.iter().filter_map(|key| key[place].as_ref());
            let values = KeyRanges::new(values.map(|it| (it.clone(), Some(it.successor()))));
            Condition::within(*field, false, values)
        };
        let mut conditions = self.key.iter().enumerate().map(of_column).collect_vec();
        let mut _held = None;
        if self.key.len() > 1 {
            let tuples = keys.iter().map(|key| {
                let mut tuple = Vec::new();
                write_tuple(*key, &mut tuple);
                tuple
            });
            let (name, held) = asking.node.key_lists.publish(KeyUnion::of_bytes(tuples)?)?;
            conditions.push(Condition::Tuples(
                self.key[..].into(),
                NamedList::new(name, held.keys.clone()),
            ));
            _held = Some(held);
        }
        let matching = self.rows_where(Condition::joined(Join::All, conditions));
        let mut aside = Aside::new(asking.node, &source.view, Instant::now()..asking.deadline);
        aside.dispatch.rules.is_short = keys.len() <= BRIEF_ROWS;
        let (dispatch, limit, start) = (&aside.dispatch, keys.len(), PagingProgress::default());
        let ranking = ExactRanking { dispatch, directory: aside.directory() };
        let (found, _) =
            ranking.ordered_rows(&matching, Some(&Order::Address), &start, limit, None).await?;
        let located = found.iter().map(|it| (it.place.address.clone(), it.row.segment)).collect();
        let examples = &Default::default();
        let fetcher = RowFetcher { dispatch, shared: None, examples, limit, is_bulk: false };
        let rows = fetcher.fetch(located, fields.to_vec()).await?;
        let hits = found.into_iter().map(|it| hit(it.place.address, None)).collect();
        let page = rows.page(hits, fields, Rest::None)?;
        asking.absorb(aside.dispatch.finish().0);
        Ok((page.rows, page.memory))
    }
}

impl Partners {
    /// Their memory, once each row has a copy of its partner.
    fn bytes_for_each_row(&self) -> Result<usize> {
        let copies = self.places.iter().counts();
        let most_bytes = self.rows.get_array_memory_size() * copies.values().max().unwrap_or(&0);
        if most_bytes <= SMALL_ROW_BYTES {
            return Ok(most_bytes);
        }
        let mut bytes = 0;
        for ((place, copies), column) in copies.into_iter().cartesian_product(self.rows.columns()) {
            let alone = taken(column, &UInt32Array::from(vec![place]))?;
            bytes += copies * alone.to_data().get_slice_memory_size()?;
        }
        Ok(bytes)
    }
}

/// The values at these `places` of a `column`, and null where there is no place.
fn taken(column: &ArrayRef, places: &UInt32Array) -> Result<ArrayRef> {
    match column.is_empty() {
        true => Ok(new_null_array(column.data_type(), places.len())),
        false => Ok(take(column, places, None)?),
    }
}

fn place_of(field: i32, fields: &[i32]) -> usize {
    fields.iter().position(|it| *it == field).expect("each selected field and each key is fetched")
}

/// The `key` of each of some `rows`, which have these `fields` of `view`. One with a null has none.
fn keys_in(rows: &RecordBatch, fields: &[i32], key: &[i32], view: &View) -> Result<RowKeys> {
    let values_of = |field: &i32| -> Result<_> {
        let kind = column_type(view.schema(), *field)
            .ok_or_else(|| ErrorCode::Internal.because("a key has no type"))?;
        Ok(keys_of(rows.column(place_of(*field, fields)), &kind)?.into_iter())
    };
    let mut columns: Vec<_> = key.iter().map(values_of).try_collect()?;
    let mut next_key = || columns.iter_mut().map(|values| values.next().flatten()).collect_vec();
    Ok((0..rows.num_rows()).map(|_| Some(next_key()).filter(|key| !key.contains(&None))).collect())
}
