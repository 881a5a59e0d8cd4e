//! Fetches rows from the owners of their segments.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch, RecordBatchOptions, new_empty_array};
use arrow::compute::interleave;
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use foldhash::HashMap;
use futures::FutureExt;
use futures::future::{OptionFuture, select_all};
use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_cluster::NodeId;
use lakepin_segment::Address;
use lakepin_serving::placement::Placement;
use lakepin_serving::routing::Routes;
use lakepin_serving::spread::Spread;

use super::query::{Page, Query, Rest};
use super::scatter::Stage;
use super::shared::Shared;
use crate::admission::{Admission, Reservation, Use};
use crate::api::{ErrorCode, Hit, QueryError, Skipped};
use crate::failure::{Failure, Result};
use crate::limits::{ROW_BYTES, ROW_COPIES, SMALL_ROW_BYTES, check_row_bytes};
use crate::mount::{Kind, Version};
use crate::packed_rows::PackedRows;
use crate::protocol::{Call, FileRows, Selection};

/// These bound the size of a reply, and the store reads that one query has under way.
const ROWS_PER_ROUND: usize = 1024;
const ROUNDS_AT_ONCE: usize = 10;
const LIGHT_ROWS: usize = 256;

/// A row's address, and the index of its segment in the root.
pub type Located = (Address, u32);

/// The routes to some data files, each of which is that of a segment that lists it.
struct FileRoutes {
    placement: Arc<Placement>,
    /// Each file's name among a node's cold items, and that segment.
    files: Vec<(ObjectId, u32)>,
}

/// Fetched rows, by address. Only `allow_partial` leaves any out.
pub struct Rows {
    fields: Vec<i32>,
    schema: SchemaRef,
    batches: Vec<RecordBatch>,
    places: HashMap<Address, (usize, usize)>,
    bytes: usize,
    memory: Vec<Reservation>,
    /// The rows that these are a part of, whose memory they keep reserved.
    _whole: Option<Arc<Rows>>,
}

impl Query<'_> {
    pub async fn fetch(&self, mut addresses: Vec<Located>, fields: Vec<i32>) -> Result<Rows> {
        addresses.sort_unstable();
        addresses.dedup();
        if let Some(shared) = self.shared.filter(|_| !self.request.explain)
            && let Some(rows) = shared.rows(&addresses, &fields, self.deadline).await
        {
            return Ok(rows);
        }
        let _turn = OptionFuture::from(self.shared.map(Shared::turn_to_fetch_alone)).await;
        let columns = Selection { fields, as_written: self.as_written };
        let mut rows = Rows::empty(self.version, &columns)?;
        if columns.fields.is_empty() {
            rows.places.extend(addresses.into_iter().map(|(address, _)| (address, (0, 0))));
            return Ok(rows);
        }
        // Rounds that run side by side share the limit. One that needs more runs again, alone.
        let (examples, others): (Vec<_>, Vec<_>) = addresses
            .into_iter()
            .partition(|(address, _)| self.may_skip() && self.is_example(address));
        let rounds = [&examples, &others].map(|rows| rows.chunks(ROWS_PER_ROUND));
        let rounds = rounds.into_iter().flatten().collect_vec();
        let share = ROW_BYTES / rounds.len().clamp(1, ROUNDS_AT_ONCE);
        let round = |addresses| {
            self.fetch_round(addresses, &columns, share)
                .map(move |replies| (addresses, replies))
                .boxed()
        };
        let (mut waiting, mut running, mut large) = (rounds.into_iter(), Vec::new(), Vec::new());
        loop {
            running.extend(waiting.by_ref().take(ROUNDS_AT_ONCE - running.len()).map(round));
            if running.is_empty() {
                break;
            }
            let ((addresses, replies), _, others) = select_all(running).await;
            running = others;
            match replies {
                Err(Failure::Query(error))
                    if error.code == ErrorCode::TooLarge && share < ROW_BYTES =>
                {
                    large.push(addresses);
                }
                replies => rows.add(replies?, &self.node.admission)?,
            }
        }
        for addresses in large {
            let replies = self.fetch_round(addresses, &columns, ROW_BYTES - rows.bytes).await?;
            rows.add(replies, &self.node.admission)?;
        }
        Ok(rows)
    }

    fn is_example(&self, address: &Address) -> bool {
        self.examples.get().is_some_and(|examples| examples.contains(address))
    }

    /// Each owner's rows, with their addresses.
    async fn fetch_round(
        &self,
        addresses: &[Located],
        columns: &Selection,
        most_bytes: usize,
    ) -> Result<Vec<(Vec<Address>, PackedRows)>> {
        let files = addresses.chunk_by(|a, b| a.0.file == b.0.file).collect_vec();
        let of_file = |file: &u32| files[*file as usize];
        let rows_of = |rows: &[Located]| FileRows {
            segment: rows[0].1,
            file: rows[0].0.file.clone(),
            positions: rows.iter().map(|(row, _)| row.position).collect(),
        };
        let routes = FileRoutes {
            placement: self.version.placement(Kind::Segment),
            files: files
                .iter()
                .map(|rows| (ObjectId::derived(&rows[0].0.file), rows[0].1))
                .collect(),
        };
        let is_late =
            addresses.len() <= LIGHT_ROWS && !self.request.is_bulk() && self.has_read_store();
        let call = |files: &[u32], may_decline| Call::Rows {
            version: self.version.name.clone(),
            columns: columns.clone(),
            files: files.iter().map(of_file).map(rows_of).collect(),
            most_bytes,
            // An export or a mined set would push out the rows that others keep asking for.
            is_read_once: self.request.is_bulk() && self.plan.limit > ROWS_PER_ROUND,
            is_late,
            may_decline,
        };
        let partial = self.may_skip() && !self.is_example(&addresses[0].0);
        let stage = Stage {
            name: "rows",
            cells: 0,
            light: addresses.len() <= LIGHT_ROWS,
            partial,
            until: match (partial, self.plan.distinct_by) {
                (true, Some(_)) => self.half_time(),
                (true, None) => self.partial_until,
                (false, _) => self.deadline,
            },
            seed: fastrand::u64(..),
        };
        let skip = |file, reason| Skipped {
            segment: None,
            file: Some(of_file(&file)[0].0.file.to_string()),
            reason,
        };
        let all = (0..files.len() as u32).collect_vec();
        let replies = self.gather(stage, routes, &all, call, skip).await?;
        Ok(replies
            .into_iter()
            .map(|(files, packed)| {
                (files.iter().flat_map(of_file).map(|it| it.0.clone()).collect(), packed)
            })
            .collect())
    }
}

impl Routes for FileRoutes {
    fn id(&self, file: u32) -> ObjectId {
        self.files[file as usize].0
    }

    fn nodes(&self, file: u32) -> impl Iterator<Item = NodeId> {
        self.placement.nodes(self.files[file as usize].1)
    }

    fn has_owned(&self, file: u32, node: NodeId) -> bool {
        self.placement.has_owned(self.files[file as usize].1, node)
    }

    fn may_read(&self, file: u32, node: NodeId) -> bool {
        self.placement.may_read(self.files[file as usize].1, node)
    }

    fn spread(&self) -> Option<&Spread> {
        Routes::spread(&*self.placement)
    }

    fn replica(&self, file: u32, group: usize) -> Option<NodeId> {
        self.placement.replica(self.files[file as usize].1, group)
    }

    fn further_nodes(&self, file: u32) -> Vec<NodeId> {
        self.placement.further_nodes(self.files[file as usize].1)
    }
}

impl Rows {
    fn empty(version: &Version, columns: &Selection) -> Result<Self> {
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

    fn add(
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
    pub fn page(self, mut hits: Vec<Hit>, select: &[i32], rest: Rest) -> Result<Page> {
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
        Ok(Page {
            hits,
            rows: RecordBatch::try_new_with_options(Arc::new(schema), columns, &options)?,
            memory: self.memory,
            rest,
        })
    }
}
