//! The best rows of a node's segments, as sets that tie in an exact ranking.

use std::cell::Cell;

use itertools::Itertools;
use lakepin_blocks::{Reads, Result, Weight, all};
use lakepin_segment::RowSet;
use lakepin_segment::filter::Key;
use lakepin_segment::text::{self, Statistics, TextQuery};

use super::SegmentMatches;
use super::first::First;
use super::sample::{FirstHashes, sample_key};
use crate::protocol::{Order, SortKey};

/// Rows of one scope with one sort key.
pub(super) struct SortTie {
    pub key: SortKey,
    pub scope: usize,
    pub rows: RowSet,
}

impl SortTie {
    fn of_all(scopes: &[SegmentMatches], scope: usize) -> Self {
        Self { key: SortKey::None, scope, rows: scopes[scope].rows.clone() }
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + key_bytes(&self.key) + self.rows.weight()
    }
}

/// What `key` takes beyond its own size.
pub(super) fn key_bytes(key: &SortKey) -> usize {
    if let SortKey::Value(value) = key { value_bytes(value) } else { 0 }
}

/// The same for a column's value.
pub(super) fn value_bytes(value: &Key) -> usize {
    if let Key::Bytes(bytes) = value { bytes.len() } else { 0 }
}

impl First<'_> {
    /// Whole ties in order, from the cursor's on, that hold `depth` rows beyond it if there are as many.
    /// The search has so many `held_bytes` already.
    pub(super) fn ties(
        &self,
        reads: &Reads,
        scopes: &[SegmentMatches],
        depth: usize,
        held_bytes: usize,
    ) -> Result<Vec<SortTie>> {
        match (self.order, self.text) {
            (Order::Bm25(statistics), Some(text)) => {
                self.text_ties(reads, scopes, text, statistics, depth)
            }
            (&Order::Column { field, descending }, _) => {
                self.column_ties(reads, scopes, (field, descending), depth, held_bytes)
            }
            (Order::Sample { seed, key }, _) => {
                self.sampled_ties(reads, scopes, (*seed, key), depth, held_bytes)
            }
            _ => Ok((0..scopes.len()).map(|scope| SortTie::of_all(scopes, scope)).collect()),
        }
    }

    fn text_ties(
        &self,
        reads: &Reads,
        scopes: &[SegmentMatches],
        query: &TextQuery,
        statistics: &[Statistics],
        depth: usize,
    ) -> Result<Vec<SortTie>> {
        let ranked = scopes.iter().map(|SegmentMatches { mounted, rows, .. }| text::TextScope {
            texts: mounted.segment.texts(),
            rows,
        });
        let ranked = ranked.collect_vec();
        let ceiling = self.after.and_then(|after| after.key.score());
        let (mut ties, mut rows_beyond) = (Vec::new(), 0);
        for tied in text::Bm25Ranking::new(reads, query, statistics, &ranked, ceiling)? {
            let text::ScoreTie { score, rows } = tied?;
            for (scope, rows) in rows {
                rows_beyond += if Some(score) == ceiling { 0 } else { rows.len() as usize };
                ties.push(SortTie { key: SortKey::Score(score), scope, rows });
            }
            if rows_beyond >= depth {
                break;
            }
        }
        Ok(ties)
    }

    /// Merges the scopes' ties as they come, so that it holds a few times `depth` however many they are.
    fn column_ties(
        &self,
        reads: &Reads,
        scopes: &[SegmentMatches],
        (field, descending): (i32, bool),
        depth: usize,
        held_bytes: usize,
    ) -> Result<Vec<SortTie>> {
        let (mut ties, mut last_key, mut unmerged_rows) = (Vec::new(), None::<Key>, 0);
        let bytes = Cell::new(held_bytes);
        all((0..scopes.len()).map(|scope| {
            let goes_on = |key: &Key, rows: &RowSet| {
                bytes.set(bytes.get() + size_of::<SortTie>() + value_bytes(key) + rows.weight());
                let is_before = |last| if descending { key > last } else { key < last };
                self.covers(bytes.get()) && last_key.as_ref().is_none_or(is_before)
            };
            let more =
                self.scope_ties(reads, scopes, scope, (field, descending), depth, &goes_on)?;
            unmerged_rows += more.iter().map(|tie| tie.rows.len() as usize).sum::<usize>();
            ties.extend(more);
            if unmerged_rows >= depth {
                last_key = self.keep_first_ties(&mut ties, depth);
                unmerged_rows = 0;
                bytes.set(held_bytes + ties.iter().map(SortTie::bytes).sum::<usize>());
            }
            Ok(())
        }))?;
        self.keep_first_ties(&mut ties, depth);
        Ok(ties)
    }

    /// It hashes every row of the scopes, but holds only a few times `depth` of them, and whole ties.
    fn sampled_ties(
        &self,
        reads: &Reads,
        scopes: &[SegmentMatches],
        (seed, key): (u64, &[i32]),
        depth: usize,
        held_bytes: usize,
    ) -> Result<Vec<SortTie>> {
        let hash_in =
            |key| if let Key::Number(hash) = key { u64::try_from(hash).ok() } else { None };
        let start = self.after.and_then(|after| hash_in(after.key.value()?));
        let (mut ties, mut last, mut unmerged_rows, mut bytes) =
            (Vec::new(), u64::MAX, 0, held_bytes);
        all(scopes.iter().enumerate().map(|(scope, SegmentMatches { mounted, rows, .. })| {
            let key = sample_key(reads, mounted, key)?;
            let first =
                FirstHashes::new(start, last, depth)
                    .of_rows(rows, (seed, &key), |more| self.covers(bytes + more))?;
            unmerged_rows += first.len();
            for tied in first.chunk_by(|a, b| a.0 == b.0) {
                let rows = RowSet::from_sorted(tied.iter().map(|(_, row)| *row));
                let tie =
                    SortTie { key: SortKey::Value(Key::Number(tied[0].0.into())), scope, rows };
                bytes += tie.bytes();
                ties.push(tie);
            }
            if unmerged_rows >= depth {
                last = self.keep_first_ties(&mut ties, depth).and_then(hash_in).unwrap_or(last);
                (unmerged_rows, bytes) =
                    (0, held_bytes + ties.iter().map(SortTie::bytes).sum::<usize>());
            }
            Ok(())
        }))?;
        self.keep_first_ties(&mut ties, depth);
        Ok(ties)
    }

    /// Sorts `ties`, and drops those after the key at which they hold `depth` rows beyond the cursor's.
    /// Returns that key, if it is a value.
    fn keep_first_ties(&self, ties: &mut Vec<SortTie>, depth: usize) -> Option<Key> {
        ties.sort_by(|a, b| self.order.compare_keys(&a.key, &b.key));
        let mut beyond = ties.iter().filter(|tie| self.after.is_none_or(|at| at.key != tie.key));
        let mut rows = 0;
        let last = beyond.find(|tie| {
            rows += tie.rows.len() as usize;
            rows >= depth
        });
        let last = last?.key.clone();
        ties.truncate(ties.partition_point(|tie| self.order.compare_keys(&tie.key, &last).is_le()));
        last.value()
    }

    fn scope_ties(
        &self,
        reads: &Reads,
        scopes: &[SegmentMatches],
        scope: usize,
        (field, descending): (i32, bool),
        depth: usize,
        goes_on: &dyn Fn(&Key, &RowSet) -> bool,
    ) -> Result<Vec<SortTie>> {
        let SegmentMatches { mounted, rows, .. } = &scopes[scope];
        let Some(part) = mounted.segment.filter(field) else {
            return Ok(vec![SortTie::of_all(scopes, scope)]);
        };
        let from = self.after.map(|after| after.key.value());
        let in_order = |at_least| {
            let start = (descending, from.as_ref());
            part.in_order_while(reads, mounted.id(), rows, start, at_least, goes_on)
        };
        let mut ties = in_order(depth)?;
        if let Some((_, passed)) = ties.first().filter(|(key, _)| Some(key) == from.as_ref()) {
            ties = in_order(depth + passed.len() as usize)?;
        }
        let tie = |(key, rows): (Option<Key>, _)| SortTie {
            key: key.map_or(SortKey::None, SortKey::Value),
            scope,
            rows,
        };
        Ok(ties.into_iter().map(tie).collect())
    }
}
