//! The writers and the upkeep of a lake: appends, relabelling, compaction and expiry.
//!
//! Every commit prints a line of JSON with its time and its failed attempts.

mod commit;
mod expire;
mod files;
mod layout;
mod rewrite;
#[cfg(test)]
mod tests;
mod together;

use std::collections::HashSet;
use std::num::{NonZeroU64, NonZeroUsize};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use humantime::parse_duration;
use iceberg::spec::DataFile;
use lakepin_lake::{CatalogConfig, Table, TableName};
use tokio::time::{Instant, sleep_until};

use self::commit::{CommitKind, PreparedCommit, SnapshotChange};
pub use self::layout::PageLayout;
use self::together::Together;
use crate::table::{GeneratedTable, frames};
use crate::turn::EveryNth;
use crate::world::{RandomStream, VectorModel};

const BATCH_ROWS: usize = 4096;
/// PyIceberg starts a new file after this many bytes of Arrow data.
const FILE_BYTES: u64 = 512 << 20;
/// About what a row takes in memory, apart from its vector.
const ROW_BYTES: u64 = 500;
/// For each writer whose turn comes earlier. None commits faster.
const TURN_POLL_PAUSE: Duration = Duration::from_millis(20);

/// The flags of `sandbox write`. The steps run in the order of their flags.
#[derive(Debug, clap::Args)]
pub struct WriteArgs {
    /// The table, as namespace.table
    table: TableName,
    /// Where a new table's files go, such as s3://lake/robots/frames
    #[arg(long)]
    location: Option<String>,
    /// The seed of a new table
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The length of a new table's vectors
    #[arg(long, default_value = "256")]
    dimensions: NonZeroUsize,
    /// How a new table's vectors are made
    #[arg(long, value_enum, default_value_t = VectorModel::Gaussian)]
    vectors: VectorModel,
    /// How many episodes of a new table are interleaved by time, as a fleet sends them
    #[arg(long, default_value = "1")]
    streams: NonZeroU64,
    /// Where the episodes' videos are served, as `lakepin demo` does [default: nowhere, at s3://]
    #[arg(long, value_name = "URL")]
    videos: Option<String>,
    /// Whose Parquet defaults to follow
    #[arg(long, value_enum, default_value_t = PageLayout::Pyiceberg)]
    layout: PageLayout,
    /// The most rows in a file [default: 512 MiB of rows, as PyIceberg does]
    #[arg(long)]
    file_rows: Option<NonZeroU64>,
    /// Scatter each commit's rows over its files, instead of keeping episodes together
    #[arg(long)]
    shuffle: bool,
    /// Files written at once. Each takes up to 1 GB of memory
    #[arg(long, default_value = "8")]
    parallel_files: NonZeroUsize,
    /// Be one of several writers that have the same flags, such as 3/8. Their --rows make one
    /// commit, and with --rate they take turns
    #[arg(long, default_value = "0/1")]
    turn: EveryNth,

    /// Append this many rows in one commit
    #[arg(long, default_value_t = 0)]
    rows: u64,
    /// Relabel once
    #[arg(long)]
    relabel: bool,
    /// Delete this share of the rows, such as 0.33, at random and by position deletes
    #[arg(long)]
    delete_share: Option<f64>,
    /// Rewrite every file once, in a new order
    #[arg(long)]
    compact: bool,
    /// Expire snapshots once
    #[arg(long)]
    expire: bool,

    /// Keep appending this many rows a second
    #[arg(long)]
    rate: Option<NonZeroU64>,
    /// The time between those appends
    #[arg(long, value_parser = parse_duration, default_value = "1s")]
    commit_every: Duration,
    /// Keep relabelling, by position deletes and new rows, with this pause
    #[arg(long, value_parser = parse_duration)]
    relabel_every: Option<Duration>,
    /// Keep compacting small files and files with deletes, with this pause
    #[arg(long, value_parser = parse_duration)]
    compact_every: Option<Duration>,
    /// Keep expiring snapshots and deleting their files, with this pause
    #[arg(long, value_parser = parse_duration)]
    expire_every: Option<Duration>,
    /// When to stop all that [default: never]
    #[arg(long, value_parser = parse_duration)]
    duration: Option<Duration>,

    /// The rows that one relabelling changes
    #[arg(long, default_value_t = 1000)]
    relabel_rows: usize,
    /// The age at which a snapshot without a tag expires
    #[arg(long, value_parser = parse_duration, default_value = "60s")]
    retain: Duration,
}

/// Creates the table if it is missing, and changes it as the flags say.
pub async fn run(args: WriteArgs, catalog: &CatalogConfig) -> Result<()> {
    let (location, dimensions) = (args.location.clone(), args.dimensions.get());
    let generated = GeneratedTable::open_or_create(
        catalog,
        &args.table,
        location,
        args.seed,
        dimensions,
        args.vectors,
        args.streams,
    )
    .await?;
    let full_file_rows = FILE_BYTES.div_ceil(4 * generated.world.dimensions() as u64 + ROW_BYTES);
    let file_rows = args.file_rows.map_or(full_file_rows, NonZeroU64::get);
    let (turn, relabelled) = Default::default();
    let writer = Arc::new(TableWriter { generated, args, file_rows, turn, relabelled });
    writer.change_once().await?;
    futures::try_join!(writer.keep_appending(), writer.keep_up())?;
    Ok(())
}

struct TableWriter {
    generated: Arc<GeneratedTable>,
    args: WriteArgs,
    file_rows: u64,
    /// Held for a commit, so that any failed attempt is due to another process.
    turn: tokio::sync::Mutex<()>,
    /// The manifests of the files that it has relabelled since its last compaction.
    relabelled: parking_lot::Mutex<HashSet<Arc<str>>>,
}

#[derive(Clone, Copy)]
enum Upkeep {
    Relabel,
    Compact,
    Expire,
}

impl TableWriter {
    async fn change_once(&self) -> Result<()> {
        let args = &self.args;
        if args.rows > 0 {
            self.generated.windows.share_with(args.turn.of as usize - 1);
            let table = self.generated.load().await?;
            let first = frames(&table)?;
            let frames = first..first + args.rows * args.turn.of;
            let together = Together { table: &table, frames, turn: args.turn };
            let added = self.write_range(&table, together.own_frames()).await?;
            match args.turn.of {
                1 => self.append(&table, together.frames, added).await?,
                _ => PreparedCommit::commit_together(&self.generated, together, added).await?,
            }
        }
        if args.relabel {
            self.relabel(args.relabel_rows).await?;
        }
        if let Some(share) = args.delete_share {
            self.delete(share).await?;
        }
        if args.compact {
            self.compact(true).await?;
        }
        if args.expire {
            self.expire(args.retain).await?;
        }
        Ok(())
    }

    /// Appends on a fixed schedule. Files are written while earlier ones are being committed, and
    /// a commit that is late takes all that are ready.
    async fn keep_appending(self: &Arc<Self>) -> Result<()> {
        let Some(rate) = self.args.rate else { return Ok(()) };
        let (period, table) = (self.args.commit_every, self.generated.load().await?);
        let rows = (rate.get() as f64 * period.as_secs_f64()).ceil().max(1.0) as u64;
        let start = Instant::now();
        let write = |(step, new): (u32, Range<u64>)| {
            let (writer, table) = (self.clone(), table.clone());
            tokio::spawn(async move {
                sleep_until(start + period * step).await;
                anyhow::Ok((writer.write_range(&table, new.clone()).await?, new))
            })
        };
        let is_in_time = |step: u32| self.args.duration.is_none_or(|end| period * step < end);
        let steps = self.own_appends(&table, rows)?.take_while(|(step, _)| is_in_time(*step));
        let at_once = self.args.parallel_files.get();
        let per_commit = if self.args.turn.of == 1 { at_once } else { 1 };
        let mut written = stream::iter(steps).map(write).buffered(at_once).ready_chunks(per_commit);
        while let Some(ready) = written.next().await {
            let ready: Vec<_> = ready.into_iter().map(|step| step?).collect::<Result<_>>()?;
            let new = ready[0].1.start..ready[ready.len() - 1].1.end;
            self.append(&table, new, ready.into_iter().flat_map(|(files, _)| files).collect())
                .await?;
        }
        Ok(())
    }

    /// Those of the table's next appends that fall to this writer: their numbers and frames.
    fn own_appends(
        &self,
        table: &Table,
        rows: u64,
    ) -> Result<impl Iterator<Item = (u32, Range<u64>)> + use<>> {
        let (first, turn) = (frames(table)?, self.args.turn);
        // Only then do writers that started at different times agree on whose turn it is.
        ensure!(turn.of == 1 || first % rows == 0, "turns of {rows} rows must divide {first}");
        let starts = (0..).zip((first..).step_by(rows as usize));
        let own = starts.filter(move |(_, start)| turn.takes(start / rows));
        Ok(own.map(move |(step, start)| (step, start..start + rows)))
    }

    /// Commits new frames, once those before them are in the table.
    async fn append(&self, table: &Table, new: Range<u64>, added: Vec<DataFile>) -> Result<()> {
        let draft = PreparedCommit::new(
            table,
            SnapshotChange { kind: CommitKind::Append(new.clone()), added },
        )
        .await?;
        while self.args.turn.of > 1
            && let missing @ 1.. = new.start.saturating_sub(frames(&self.generated.load().await?)?)
        {
            tokio::time::sleep(TURN_POLL_PAUSE * missing.div_ceil(new.end - new.start) as u32)
                .await;
        }
        let _turn = self.turn.lock().await;
        draft.commit(&self.generated).await
    }

    /// Runs one kind of upkeep at a time, since they would conflict.
    async fn keep_up(&self) -> Result<()> {
        let (args, start) = (&self.args, Instant::now());
        let pauses = [
            (Upkeep::Relabel, args.relabel_every),
            (Upkeep::Compact, args.compact_every),
            (Upkeep::Expire, args.expire_every),
        ];
        let mut plan: Vec<_> = pauses
            .iter()
            .filter_map(|&(kind, pause)| Some((start + pause?, pause?, kind)))
            .collect();
        while let Some((due, pause, kind)) = plan.iter_mut().min_by_key(|(due, ..)| *due) {
            if args.duration.is_some_and(|duration| Instant::now().max(*due) > start + duration) {
                break;
            }
            sleep_until(*due).await;
            match kind {
                Upkeep::Relabel => self.relabel(args.relabel_rows).await?,
                Upkeep::Compact => self.compact(false).await?,
                Upkeep::Expire => self.expire(args.retain).await?,
            }
            *due = Instant::now() + *pause;
        }
        Ok(())
    }

    /// Writes the frames that arrive at some places into files of even size.
    async fn write_range(&self, table: &Table, frames: Range<u64>) -> Result<Vec<DataFile>> {
        let mut ids = self.generated.world.arrivals(self.generated.streams, frames.clone());
        if self.args.shuffle {
            RandomStream::Order.rng(frames.start, []).shuffle(&mut ids);
        }
        let file_rows = ids.len().div_ceil(ids.len().div_ceil(self.file_rows as usize));
        let write = |ids: &[u64]| {
            let ids = ids.to_vec();
            async move { self.write_frames(table, ids, 0).await }
        };
        let files: Vec<_> = ids.chunks(file_rows).map(write).collect();
        // In any other order, all of these would come to wait for the slowest store behind a gateway.
        stream::iter(files).buffered(self.args.parallel_files.get()).try_collect().await
    }

    async fn write_frames(&self, table: &Table, ids: Vec<u64>, revision: u64) -> Result<DataFile> {
        let (generated, videos) = (self.generated.clone(), self.args.videos.clone());
        let batches = (0..ids.len()).step_by(BATCH_ROWS).map(move |start| {
            let ids = &ids[start..ids.len().min(start + BATCH_ROWS)];
            Ok(generated.world.rows_with(ids, revision, videos.as_deref()))
        });
        files::write_data(table, self.args.layout, batches).await
    }

    async fn commit(&self, table: &Table, change: SnapshotChange) -> Result<()> {
        let draft = PreparedCommit::new(table, change).await?;
        let _turn = self.turn.lock().await;
        draft.commit(&self.generated).await
    }
}
