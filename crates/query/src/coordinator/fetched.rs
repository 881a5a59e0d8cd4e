//! The rows that a query has fetched.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch, RecordBatchOptions, new_empty_array};
use arrow::compute::interleave;
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use foldhash::HashMap;
use itertools::Itertools;
use lakepin_segment::Address;

use super::page::{HitPage, Rest};
use crate::admission::{Admission, Reservation, Use};
use crate::api::{ErrorCode, Hit, QueryError};
use crate::failure::{Result, check_row_bytes};
use crate::limits::{ROW_BYTES, ROW_COPIES, SMALL_ROW_BYTES};
use crate::mount::Version;
use crate::packed_rows::PackedRows;
use crate::protocol::Selection;

/// A row's address, and the index of its segment in the root.
pub type Located = (Address, u32);

/// Fetched rows, by address. Only `allow_partial` leaves any out.
pub struct FetchedRows {
    fields: Vec<i32>,
    schema: SchemaRef,
    batches: Vec<RecordBatch>,
    places: HashMap<Address, (usize, usize)>,
    bytes: usize,
    memory: Vec<Reservation>,
    /// The rows that these are a part of, whose memory they keep reserved.
    _whole: Option<Arc<FetchedRows>>,
}

impl FetchedRows {
    pub fn empty(version: &Version, columns: &Selection) -> Result<Self> {
        Ok(Self {
            fields: columns.fields.clone(),
            schema: version.projection(columns)?.schema().clone(),
            batches: Vec::new(),
            places: HashMap::default(),
            bytes: 0,
            memory: Vec::new(),
            _whole: None,
        })
    }

    /// A row whose `values` came with its `address`.
    pub fn lone(
        version: &Version,
        columns: &Selection,
        address: Address,
        values: PackedRows,
    ) -> Result<Self> {
        let mut rows = Self::empty(version, columns)?;
        rows.add_batch(vec![address], values)?;
        Ok(rows)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn add_without_fields(&mut self, addresses: Vec<Located>) {
        self.places.extend(addresses.into_iter().map(|(address, _)| (address, (0, 0))));
    }

    pub fn add(
        &mut self,
        replies: Vec<(Vec<Address>, PackedRows)>,
        admission: &Admission,
    ) -> Result<()> {
        for (addresses, packed) in replies {
            self.bytes += packed.bytes();
            check_row_bytes(self.bytes, ROW_BYTES)?;
            if self.bytes > SMALL_ROW_BYTES {
                self.memory.push(admission.reserve(Use::Rows, packed.bytes() * ROW_COPIES)?);
            }
            self.add_batch(addresses, packed)?;
        }
        Ok(())
    }

    fn add_batch(
        &mut self,
        addresses: Vec<Address>,
        packed: PackedRows,
    ) -> std::result::Result<(), ArrowError> {
        let batch =
            Some(packed.unpack(self.schema.clone())?).filter(|it| it.num_rows() == addresses.len());
        let batch = batch.ok_or_else(|| {
            ArrowError::IpcError("a node sent other rows than it was asked for".into())
        })?;
        self.places.extend(addresses.into_iter().zip((0..).map(|row| (self.batches.len(), row))));
        self.batches.push(batch);
        Ok(())
    }

    /// Those at `addresses`. They share the memory of the whole.
    pub fn part(self: &Arc<Self>, addresses: Vec<Located>) -> Self {
        let placed = |(address, _)| Some((*self.places.get(&address)?, address));
        Self {
            fields: self.fields.clone(),
            schema: self.schema.clone(),
            batches: self.batches.clone(),
            places: addresses
                .into_iter()
                .filter_map(placed)
                .map(|(at, address)| (address, at))
                .collect(),
            bytes: 0,
            memory: Vec::new(),
            _whole: Some(self.clone()),
        }
    }

    pub fn holds(&self, address: &Address) -> bool {
        self.places.contains_key(address)
    }

    /// The array that holds a row's `field`, and its place there.
    pub fn value(&self, address: &Address, field: i32) -> Option<(&dyn Array, usize)> {
        let (batch, row) = *self.places.get(address)?;
        let column = self.fields.iter().position(|fetched| *fetched == field)?;
        Some((self.batches[batch].column(column), row))
    }

    /// The error of a query that cannot do without this row.
    pub fn unread(&self, Address { file, position }: &Address) -> QueryError {
        ErrorCode::StoreUnavailable
            .because(format!("cannot read the example row, at {position} of {file}"))
    }

    /// Those of `hits` that were read, with their first fields, which are the `select`ed ones.
    pub fn page(self, mut hits: Vec<Hit>, select: &[i32], rest: Rest) -> Result<HitPage> {
        let mut places = Vec::new();
        hits.retain(|hit| {
            let place =
                self.places.get(&Address { file: hit.file.clone(), position: hit.position });
            places.extend(place);
            place.is_some()
        });
        let schema = self.schema.project(&(0..select.len()).collect_vec())?;
        let columns = schema.fields().iter().enumerate().map(|(column, field)| {
            let arrays =
                self.batches.iter().map(|batch| batch.column(column).as_ref()).collect_vec();
            if places.is_empty() {
                Ok(new_empty_array(field.data_type()))
            } else {
                interleave(&arrays, &places)
            }
        });
        let columns: Vec<ArrayRef> = columns.try_collect()?;
        let options = RecordBatchOptions::new().with_row_count(Some(hits.len()));
        Ok(HitPage {
            hits,
            rows: RecordBatch::try_new_with_options(Arc::new(schema), columns, &options)?,
            memory: self.memory,
            rest,
        })
    }
}
