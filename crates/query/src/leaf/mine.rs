//! A node's part in `mine`: the keys of the hits, and the rows in the clips around them.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use itertools::Itertools;
use lakepin_blocks::{Reads, all};
use lakepin_segment::filter::Key;
use parking_lot::Mutex;

use super::{Leaf, SegmentMatches};
use crate::admission::Use;
use crate::calls::large_reply;
use crate::failure::Result;
use crate::limits::CLIPPED_ROWS;
use crate::protocol::Reply;
use crate::protocol::mining::{Clipped, ClippedRow, Clips, KeyedRows, MineTask, RowsOfKey};

/// The columns of segments with so many rows are read in one wave.
const WAVE_ROWS: u32 = 1 << 22;
const ADDRESSES_AT_ONCE: usize = 1 << 16;
/// A row that is listed is held before and after it has its address.
const BYTES_A_ROW: usize = size_of::<InClip>() + size_of::<ClippedRow>();
/// A key is held beside the reply, which grows by doubling.
const KEY_COPIES: usize = 3;

/// Charges so many more bytes of a reply, and tells whether there was room for them.
type Takes<'a> = &'a mut dyn FnMut(usize) -> bool;

/// A row's number, its clip, and its offset there.
type InClip = (u32, u32, u128);

impl Leaf<'_> {
    pub(super) async fn mine(&self, task: &MineTask) -> Result<Bytes> {
        match task {
            MineTask::Nearest { field, sweep, stretch } => {
                self.shortlist(*field, sweep, stretch).await
            }
            MineTask::Keys { fields } => {
                self.in_waves(|reads, scope, takes| keys(reads, scope, *fields, takes)).await
            }
            MineTask::Values { field } => {
                self.in_waves(|reads, scope, takes| values(reads, scope, *field, takes)).await
            }
            MineTask::CountClipped(clips) => {
                let count = |reads: &Reads, scope: &SegmentMatches, _: Takes| {
                    let mut rows = 0usize;
                    for_each_clipped(reads, scope, clips, |_| rows += 1)?;
                    Ok(vec![(scope.index, rows)])
                };
                self.in_waves(count).await
            }
            MineTask::ListClipped(clips, rows) => {
                let _memory = self.searcher.admission.reserve(Use::Mined, rows * BYTES_A_ROW)?;
                self.in_waves(|reads, scope, _| clipped(reads, scope, clips)).await
            }
        }
    }

    /// Replies with all that `of_scope` gives. It reads whole columns, so only a few segments share a wave.
    async fn in_waves<T: serde::Serialize>(
        &self,
        of_scope: impl Fn(&Reads, &SegmentMatches, Takes) -> lakepin_blocks::Result<Vec<T>>,
    ) -> Result<Bytes> {
        let mut session = self.resume();
        let scopes = self.on_matches(&session, |_, scopes| Ok(scopes.to_vec())).await?;
        let (mut rest, mut value) = (&scopes[..], Vec::new());
        let (memory, mut held_bytes) =
            (Mutex::new(self.searcher.admission.allowance(Use::Mined)), 0);
        while !rest.is_empty() {
            let mut rows = 0;
            let wave = rest.iter().take_while_inclusive(|scope| {
                rows += scope.mounted.segment.rows();
                rows < WAVE_ROWS
            });
            let wave = rest.split_off(..wave.count()).unwrap_or_default();
            let _memory =
                self.searcher.admission.reserve(Use::Mined, rows as usize * size_of::<u32>())?;
            let compute = || {
                let mut bytes = held_bytes;
                let takes = &mut |more| {
                    bytes += more;
                    memory.lock().covers_growing(bytes)
                };
                let found = all(wave.iter().map(|scope| of_scope(&session.reads, scope, takes)))?;
                Ok((found, bytes))
            };
            let (found, bytes) = self.drive(&session, compute, drop).await?;
            value.extend(found.into_iter().flatten());
            held_bytes = bytes;
            session.let_go(self.searcher);
            tokio::task::yield_now().await;
        }
        let _memory = memory.into_inner().finish()?;
        Ok(large_reply(Reply { value, cost: session.take_cost() }))
    }
}

/// Shows `visit` the rows of `scope` that are not null in `field`, by ascending key.
fn for_each_key(
    reads: &Reads,
    SegmentMatches { mounted, rows, .. }: &SegmentMatches,
    field: i32,
    visit: impl FnMut(&Key, u32),
) -> lakepin_blocks::Result<()> {
    let part = mounted.segment.filter(field);
    part.map_or(Ok(()), |part| part.for_each_keyed_row(reads, mounted.id(), rows, visit))
}

fn values(
    reads: &Reads,
    scope: &SegmentMatches,
    field: i32,
    takes: Takes,
) -> lakepin_blocks::Result<Vec<RowsOfKey>> {
    let mut keyed = Vec::<RowsOfKey>::new();
    for_each_key(reads, scope, field, |key, row| match keyed.last_mut() {
        Some((last, rows)) if last == key => rows.push(scope.row(row)),
        _ if takes(KEY_COPIES * key.text_len()) => keyed.push((key.clone(), vec![scope.row(row)])),
        _ => {}
    })?;
    Ok(keyed)
}

fn keys(
    reads: &Reads,
    scope: &SegmentMatches,
    [by, order]: [i32; 2],
    takes: Takes,
) -> lakepin_blocks::Result<Vec<KeyedRows>> {
    let (mut places, mut keyed) = (HashMap::default(), Vec::<KeyedRows>::new());
    let of_by = values(reads, scope, by, takes).map(|values| {
        for (key, rows) in values {
            places.extend(rows.iter().map(|row| (row.number, keyed.len())));
            keyed.push((key, Vec::new()));
        }
    });
    let of_order = for_each_key(reads, scope, order, |key, row| {
        if let Some(place) = places.remove(&row) {
            keyed[place].1.push((scope.row(row), key.clone()));
        }
    });
    all([of_by, of_order]).map(|_| keyed)
}

fn for_each_clipped(
    reads: &Reads,
    scope: &SegmentMatches,
    Clips { by, order, reaches, of_keys }: &Clips,
    mut visit: impl FnMut(InClip),
) -> lakepin_blocks::Result<()> {
    // For each row, one more than the index of its key.
    let (mut keyed, mut at) = (vec![0u32; scope.rows.end() as usize], 0);
    let of_by = for_each_key(reads, scope, *by, |key, row| {
        if of_keys.get(at).is_some_and(|(next, _)| next < key) {
            at = of_keys.partition_point(|(other, _)| other < key);
        }
        if of_keys.get(at).is_some_and(|(next, _)| next == key) {
            keyed[row as usize] = at as u32 + 1;
        }
    });
    let mut visited = 0;
    let of_order = for_each_key(reads, scope, *order, |key, row| {
        let (Key::Number(value), Some(at)) = (key, keyed[row as usize].checked_sub(1)) else {
            return;
        };
        let clips = &of_keys[at as usize].1;
        let reaching = &clips[clips.partition_point(|clip| clip.furthest < *value)..];
        let begun = reaching.iter().take_while(|clip| clip.start <= *value);
        for clip in
            begun.filter(|clip| clip.holds(*value, *reaches)).take(CLIPPED_ROWS + 1 - visited)
        {
            visit((row, clip.number, value.abs_diff(clip.start)));
            visited += 1;
        }
    });
    all([of_by, of_order]).map(drop)
}

fn clipped(
    reads: &Reads,
    scope: &SegmentMatches,
    clips: &Clips,
) -> lakepin_blocks::Result<Clipped> {
    let (mut rows, mut by_file) = (Vec::new(), HashMap::<Arc<str>, Vec<_>>::default());
    for_each_clipped(reads, scope, clips, |row| rows.push(row))?;
    rows.sort_unstable_by_key(|(row, ..)| *row);
    all(rows.chunks(ADDRESSES_AT_ONCE).map(|rows| {
        let numbers = rows.iter().map(|(row, ..)| *row).collect_vec();
        for (address, &(_, clip, offset)) in
            scope.mounted.row_map.addresses(reads, &numbers)?.into_iter().zip(rows)
        {
            by_file.entry(address.file).or_default().push(ClippedRow {
                position: address.position,
                clip,
                offset,
            });
        }
        Ok(())
    }))?;
    Ok(by_file.into_iter().map(|(file, rows)| (file, scope.index, rows)).collect())
}
