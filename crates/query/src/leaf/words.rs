//! BM25 on a node's runs, which answer in the stead of their segments.

use bytes::Bytes;
use futures::future::try_join_all;
use itertools::Itertools;
use lakepin_blocks::{Error, Reads, to_bytes};
use lakepin_directory::{LiveRows, Run, ScoredRow, TextWindow};
use lakepin_segment::text::TextQuery;

use super::Searcher;
use super::session::Session;
use crate::admission::meter;
use crate::api::ErrorCode;
use crate::calls::reply;
use crate::failure::{Failure, Result, bypass_directory};
use crate::mount::Version;
use crate::protocol::{Cost, Place, RankedRow, Reply, RowId, RunStep, RunTask, SortKey};

/// A search learns of its blocks one after another. After so many waves, its segments would be quicker.
const MOST_STORE_WAVES: u32 = 2;
/// What these have read stays in memory, so a later query gets further.
const MOST_DISK_WAVES: u32 = 48;
const LIGHT_DEPTH: usize = 128;

/// One step under way on some segments of one run, by the run's numbers for them.
struct RunLeaf<'a> {
    searcher: &'a Searcher,
    version: &'a Version,
    session: &'a Session,
    run: &'a Run,
    rows: Vec<Option<&'a LiveRows>>,
    /// Their indexes in the version.
    indexes: Vec<u32>,
}

impl Searcher {
    /// Carries out `steps`. Each outcome is encoded alone, since its type follows from its task.
    pub async fn search_runs(
        &self,
        version: &Version,
        steps: &[RunStep],
        query: &TextQuery,
    ) -> Result<Bytes> {
        let carry_out = async |step| {
            let session = Session::new(self);
            let found = match self.in_run(version, &session, step, query).await {
                Err(_) if meter::has_outgrown() => return Err(Failure::Outgrown),
                Err(failure) => {
                    bypass_directory(failure)?;
                    version.objects.note_damage(&session.reads);
                    None
                }
                Ok(found) => found.map(Bytes::from),
            };
            Result::Ok((found, session.take_cost()))
        };
        let (mut value, mut cost) = (Vec::new(), Cost::default());
        for (found, spent) in try_join_all(steps.iter().map(carry_out).collect_vec()).await? {
            value.push(found);
            cost += spent;
        }
        Ok(reply(Reply { value, cost }))
    }

    /// Nothing if its segments would take fewer waves, as they do where a cold run has dead rows to count.
    async fn in_run(
        &self,
        version: &Version,
        session: &Session,
        &RunStep { run, ref segments, ref task }: &RunStep,
        query: &TextQuery,
    ) -> Result<Option<Vec<u8>>> {
        let entry = version.run_entry(run)?;
        let is_warm = entry.bodies().all(|body| version.objects.ranges.has_copy(body));
        let is_whole = || !segments.iter().any(|segment| version.masked.contains(*segment));
        let cold_depth = match *task {
            _ if is_warm => None,
            RunTask::First { cold_depth: Some(depth), .. } if is_whole() => Some(depth),
            _ => return Ok(None),
        };
        version.objects.first_blocks.supply(&session.reads, entry.bodies().map(|body| body.id));
        let (mounted, live) = tokio::try_join!(version.run(run), version.live_rows(segments))?;
        mounted.supply(&session.reads);
        let (run, count) = (&*mounted.run, mounted.run.segments().len());
        let (rows, indexes) = (vec![None; count], vec![0; count]);
        let mut leaf = RunLeaf { searcher: self, version, session, run, rows, indexes };
        for (&index, live) in segments.iter().zip(live) {
            let own = version.directory.run_of(index).filter(|(run, _)| run.body() == entry.body);
            let foreign =
                || ErrorCode::BadRequest.because("a run is asked about another's segment");
            let (_, number) = own.ok_or_else(foreign)?;
            (leaf.rows[number], leaf.indexes[number]) = (Some(live), index);
        }
        match *task {
            RunTask::Statistics => leaf.statistics(query).await,
            RunTask::First { ref statistics, ref after, depth, .. } => {
                let depth = cold_depth.unwrap_or(depth);
                let after = after.as_ref().and_then(|at| Some((at.key.score()?, &at.address)));
                leaf.first(TextWindow { query, statistics, after, depth }).await
            }
        }
    }
}

impl RunLeaf<'_> {
    async fn statistics(&self, query: &TextQuery) -> Result<Option<Vec<u8>>> {
        let is_light = self.rows.iter().flatten().all(|rows| rows.mask.is_none());
        let count = |reads: &_| self.run.statistics(reads, &self.rows, query);
        let Some(found) = self.drive(is_light, count).await? else { return Ok(None) };
        let found = found.into_iter().map(|(number, it)| (self.indexes[number], it));
        Ok(Some(to_bytes(&found.collect_vec())))
    }

    async fn first(&self, wanted: TextWindow<'_>) -> Result<Option<Vec<u8>>> {
        let is_light = wanted.depth <= LIGHT_DEPTH && wanted.query.has_few_words();
        let search = |reads: &_| self.run.search(reads, &self.rows, wanted);
        let Some(ties) = self.drive(is_light, search).await? else { return Ok(None) };
        let locate = |reads: &_| self.run.locate(reads, &self.rows, wanted, &ties).map(Some);
        let Some(found) = self.drive(is_light, locate).await? else { return Ok(None) };
        let ranked = |ScoredRow { score, address, segment, row }| RankedRow {
            values: None,
            row: RowId { segment: self.indexes[segment], number: row },
            place: Place { key: SortKey::Score(score), address },
            group: None,
        };
        Ok(Some(to_bytes(&found.into_iter().map(ranked).collect_vec())))
    }

    /// Runs `compute` until it has all that it needs, unless that takes too many waves.
    async fn drive<T>(
        &self,
        is_light: bool,
        compute: impl Fn(&Reads) -> lakepin_blocks::Result<Option<T>>,
    ) -> Result<Option<T>> {
        let (Self { session, .. }, cores) = (self, &self.searcher.admission.cores);
        let (reads, mut disk_waves, mut store_waves) = (&session.reads, 0, 0);
        while disk_waves <= MOST_DISK_WAVES {
            match cores.search(is_light, || session.timed(|| compute(reads))).await {
                Err(Error::Pending) => {}
                found => return Ok(found?),
            }
            if reads.read_disk().await {
                disk_waves += 1;
            } else if store_waves < MOST_STORE_WAVES {
                let wave = reads.take_wave();
                session.admit(&wave)?;
                self.version.objects.fetch_wave(reads, wave, drop).await?;
                store_waves += 1;
            } else {
                break;
            }
        }
        Ok(None)
    }
}
