//! The steps in which a transition changes the segments and the records of a version.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use itertools::Itertools;
use lakepin_lake::LiveFile;
use lakepin_version::{SegmentEntry, Strays};
use roaring::RoaringTreemap;

use super::lists::ByLocation;
use super::tasks::{Positions, Tasks};
use crate::Result;
use crate::jobs::{Built, FilePiece, Remap, Surveyed};
use crate::ledger_run::FileRecord;
use crate::plan::contents::Contents;
use crate::plan::files::Records;

/// A version in the making.
pub struct VersionDraft<'a> {
    pub contents: Contents,
    /// Those of the files that the transition touches.
    pub records: Records,
    pub tasks: &'a Tasks,
}

impl VersionDraft<'_> {
    /// That of a file which the transition touches.
    pub fn record(&mut self, location: &str) -> &mut FileRecord {
        self.records.get_mut(location).expect("the inventory has it")
    }

    /// Masks the `dying` positions, and all rows of the `gone` files.
    pub async fn mask(&mut self, gone: &BTreeSet<Arc<str>>, dying: &Positions) -> Result<()> {
        let losing = dying.iter().filter(|(_, rows)| !rows.is_empty()).map(|(file, _)| file);
        let holders =
            self.contents.holders(losing.chain(gone).filter_map(|at| self.records.get(at)));
        let killed = self.tasks.kill(holders, dying, gone).await?;
        self.contents.update_segments(killed.segments);
        for (location, rows) in killed.deaths {
            match gone.contains(&location) {
                true => self.contents.gone_rows += rows,
                false => self.record(&location).live -= rows,
            }
        }
        Ok(())
    }

    /// Brings what it says of `doubtful` files up to date with their manifests. Returns those that have
    /// rows which were dead before and are not among the `deleted` now.
    pub async fn restate<'a>(
        &mut self,
        doubtful: &'a [LiveFile],
        deleted: &Positions,
    ) -> Result<Vec<&'a LiveFile>> {
        let (mut revived, mut restated) = (Vec::new(), ByLocation::new());
        for file in doubtful {
            let record = self.record(&file.location);
            if record.file.digest() != file.digest() {
                record.file = Arc::new(file.without_deletes());
                restated.insert(&file.location, file);
            }
            if record.live + deleted.get(&file.location).map_or(0, RoaringTreemap::len) != file.rows
            {
                revived.push(file);
            }
        }
        let holders = self.contents.holders(restated.keys().map(|at| &self.records[*at]));
        let holders = holders.into_iter().map(|(entry, _)| entry).collect();
        let relisted = self.tasks.restate(holders, &restated).await?;
        self.contents.update_segments(relisted.into_iter().map(|(entry, _)| entry));
        Ok(revived)
    }

    /// Moves the rows of the files of some `records`, which have gone, to their places in `arrivals`, and
    /// masks those that have none. Returns the arrivals' rows that no segment holds.
    pub async fn remap(
        &mut self,
        records: &Records,
        arrivals: Vec<Surveyed>,
    ) -> Result<Vec<FilePiece>> {
        self.contents.gone_rows += records.values().map(|record| record.live).sum::<u64>();
        // The files whose rows have come back may all be holes.
        if arrivals.is_empty() && !records.is_empty() {
            return self.move_rows(records, vec![Vec::new()], true).await;
        }
        // Rows that have moved into a file that is also gone would be taken for lost by a second match.
        let is_new = |file: &Surveyed| !records.contains_key(&file.entry.file.location);
        let removed = match !arrivals.is_empty() && arrivals.iter().all(is_new) {
            true => self.tasks.removed_columns(&self.donors(records)).await?,
            false => Vec::new(),
        };
        if removed.is_empty() {
            return self.move_rows(records, self.in_rounds(arrivals, records), true).await;
        }
        let mut unmatched =
            self.move_rows(records, self.in_rounds(arrivals, records), false).await?;
        for fields in removed {
            let arrivals = self.tasks.survey_with(fields, &unmatched).await?;
            let surveyed: HashSet<_> = arrivals.iter().map(|it| &it.entry.file.location).collect();
            unmatched.retain(|piece| !surveyed.contains(&piece.file.location));
            unmatched
                .extend(self.move_rows(records, self.in_rounds(arrivals, records), false).await?);
        }
        self.move_rows(records, vec![Vec::new()], true).await?;
        Ok(unmatched)
    }

    fn donors(&self, records: &Records) -> Vec<SegmentEntry> {
        self.contents.holders(records.values()).into_iter().map(|(entry, _)| entry).collect()
    }

    fn in_rounds(&self, arrivals: Vec<Surveyed>, records: &Records) -> Vec<Vec<Surveyed>> {
        rounds(arrivals, records, self.tasks.match_rows())
    }

    /// One match of those rows with some `rounds` of arrivals. Only if it `is_last` do the others die.
    async fn move_rows(
        &mut self,
        records: &Records,
        rounds: Vec<Vec<Surveyed>>,
        is_last: bool,
    ) -> Result<Vec<FilePiece>> {
        let gone: BTreeSet<_> = records.keys().cloned().collect();
        let gone_rows = records.values().map(|record| record.live).sum();
        let (mut rounds, mut unmatched) = (rounds.into_iter(), Vec::new());
        while let Some(arrivals) = rounds.next() {
            let (donors, last) = (self.donors(records), is_last && rounds.len() == 0);
            let files = arrivals.iter().map(|it| it.entry.clone()).collect_vec();
            let remap = Remap { donors, gone: gone.clone(), gone_rows, arrivals, last };
            let remapped = self.tasks.remap(remap).await?;
            for (entry, taken) in remapped.segments.iter().zip(remapped.taken) {
                let lot = self.contents.lot_for(entry.segment.id);
                for index in taken {
                    self.record(&files[index as usize].file.location).lots.push(lot);
                }
            }
            self.contents.update_segments(remapped.segments);
            let rest =
                files.into_iter().zip(remapped.unmatched).filter(|(_, rows)| !rows.is_empty());
            unmatched.extend(rest.map(|(it, rows)| FilePiece {
                page_map: Some(it.page_map),
                ..FilePiece::of(it.file, rows)
            }));
        }
        Ok(unmatched)
    }

    /// Indexes the surveyed rows that no segment holds. Their files' records count them already.
    pub async fn build_unmatched(&mut self, pieces: Vec<FilePiece>) -> Result<Vec<Built>> {
        let rows =
            pieces.iter().map(|it| (it.file.location.clone(), it.positions.len())).collect_vec();
        let built = self.tasks.build(pieces).await?;
        let holes: HashSet<_> = built.iter().flat_map(|it| it.holes.keys()).collect();
        for (location, rows) in rows.iter().filter(|(location, _)| holes.contains(location)) {
            self.record(location).live -= rows;
        }
        Ok(built)
    }

    /// Takes in what was `built`.
    pub async fn add_segments(&mut self, built: Vec<Built>) -> Result<()> {
        let mut new = Strays::new();
        for Built { segments, files, vectors, holes, .. } in built {
            self.contents.holes.extend(holes);
            for (entry, files) in segments.iter().zip(files) {
                let lot = self.contents.lot_for(entry.segment.id);
                files.iter().for_each(|(location, _)| self.record(location).lots.push(lot));
            }
            self.contents.segments.extend(segments);
            new.extend(vectors);
        }
        self.tasks.settle_dimensions(&mut self.contents, new).await
    }
}

/// Splits `arrivals` so that each round's rows fit in memory. Files that are also `gone` all go in
/// the last round, since a later one would take the rows that had moved into them for lost.
fn rounds(arrivals: Vec<Surveyed>, gone: &Records, most_rows: u64) -> Vec<Vec<Surveyed>> {
    let mut rounds: Vec<Vec<Surveyed>> = Vec::new();
    let (mut rows, mut is_last) = (0, false);
    for file in arrivals.into_iter().sorted_by_key(|it| gone.contains_key(&it.entry.file.location))
    {
        if rounds.is_empty() || (rows + file.live.len() > most_rows && !is_last) {
            rounds.push(Vec::new());
            rows = 0;
        }
        rows += file.live.len();
        is_last = gone.contains_key(&file.entry.file.location);
        rounds.last_mut().expect("a round was begun").push(file);
    }
    rounds
}
