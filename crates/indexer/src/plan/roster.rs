//! The segments that the directories are to cover, and which runs or levels should merge.
//!
//! A query looks into every run and level, so there should be few. But query nodes download each
//! that is written, so they should merge seldom. One is therefore merged with all the smaller ones
//! once it is not much larger than those together. Sizes then grow geometrically, and a row is
//! rewritten a few times for each size.

use std::collections::{HashMap, HashSet};

use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_version::SegmentEntry;

use super::sizes::FRESH_TASK_ROWS;

/// A run or a level is left alone if it has this many times the rows of all the smaller ones together.
const GROWTH: u64 = 2;

/// The segments of a version, and those that are about to join it.
#[derive(Clone, Default)]
pub struct Roster {
    segments: Vec<SegmentEntry>,
    places: HashMap<ObjectId, usize>,
    /// The rows of segments that have gone, as far as this planner saw them.
    gone_rows: HashMap<ObjectId, u32>,
}

impl Roster {
    /// The roster of `segments` that follows this one. It remembers those that have just gone, and
    /// those that are still `named` by a run or a level.
    pub fn next(&self, segments: Vec<SegmentEntry>, named: impl Iterator<Item = ObjectId>) -> Self {
        let places: HashMap<_, _> = segments.iter().map(|it| it.segment.id).zip(0..).collect();
        let remembered = named.filter_map(|id| Some((id, *self.gone_rows.get(&id)?)));
        let last = self.segments.iter().map(|entry| (entry.segment.id, entry.rows));
        let gone_rows = remembered.chain(last).filter(|(id, _)| !places.contains_key(id)).collect();
        Self { segments, places, gone_rows }
    }

    /// All its segments.
    pub fn segments(&self) -> &[SegmentEntry] {
        &self.segments
    }

    /// Those that are not `covered`, in up to two lots, so that the small need not wait for the large.
    pub fn lots_without(&self, covered: impl Iterator<Item = ObjectId>) -> Vec<Vec<SegmentEntry>> {
        let covered: HashSet<_> = covered.collect();
        let new = self.segments.iter().filter(|it| !covered.contains(&it.segment.id)).cloned();
        let lots: (Vec<_>, Vec<_>) = new.partition(|it| u64::from(it.rows) <= FRESH_TASK_ROWS);
        [lots.0, lots.1].into_iter().filter(|lot| !lot.is_empty()).collect()
    }

    /// Whether it has this segment.
    pub fn has(&self, segment: &ObjectId) -> bool {
        self.places.contains_key(segment)
    }

    /// Those of `ids` that it has, in their order.
    pub fn kept(&self, ids: &[ObjectId]) -> impl Iterator<Item = &SegmentEntry> {
        ids.iter().filter_map(|id| Some(&self.segments[*self.places.get(id)?]))
    }

    /// The rows of those.
    pub fn rows(&self, ids: &[ObjectId]) -> u64 {
        rows_of(self.kept(ids))
    }

    /// Groups of `layers`, which are runs or levels, that should each become one. A layer is
    /// rewritten alone if most of its rows are gone.
    pub fn merges<'a, T>(
        &self,
        layers: impl Iterator<Item = &'a T>,
        segments_of: impl Fn(&T) -> &[ObjectId],
        fit_together: impl Fn(&[&T]) -> bool,
    ) -> Vec<Vec<&'a T>> {
        let weighed = layers.map(|layer| (self.rows(segments_of(layer)), layer));
        let (rows, layers): (Vec<_>, Vec<_>) = weighed.sorted_by_key(|(rows, _)| *rows).unzip();
        let (mut merges, mut start) = (Vec::new(), 0);
        while start < layers.len() {
            let (mut end, mut smaller) = (start + 1, rows[start]);
            for next in (end..layers.len()).take_while(|next| fit_together(&layers[start..=*next]))
            {
                if rows[next] <= GROWTH * smaller {
                    end = next + 1;
                }
                smaller += rows[next];
            }
            let first = layers[start];
            if end > start + 1 || self.is_mostly_gone(segments_of(first)) {
                merges.push(layers[start..end].to_vec());
            }
            start = end;
        }
        merges
    }

    /// It goes by rows, since a large layer soon loses the many small segments that were new when it
    /// was written. One whose size is forgotten was probably such a segment.
    fn is_mostly_gone(&self, ids: &[ObjectId]) -> bool {
        let smallest = self.kept(ids).map(|entry| entry.rows).min().unwrap_or(1);
        let rows = |id| u64::from(self.gone_rows.get(id).copied().unwrap_or(smallest));
        ids.iter().filter(|id| !self.has(id)).map(rows).sum::<u64>() > self.rows(ids)
    }
}

/// The rows that some segments were built with.
pub fn rows_of<'a>(segments: impl IntoIterator<Item = &'a SegmentEntry>) -> u64 {
    segments.into_iter().map(|entry| u64::from(entry.rows)).sum()
}

#[cfg(test)]
pub(crate) mod tests {
    use lakepin_blocks::{Block, ObjectRef};

    use super::*;

    pub fn object(bytes: u64) -> ObjectRef {
        ObjectRef { id: ObjectId::random(), header: Block { offset: bytes, len: 0 } }
    }

    pub fn segment(rows: u32) -> SegmentEntry {
        let segment = object(0);
        SegmentEntry::new(segment, segment, segment, rows)
    }

    pub fn roster(segments: &[SegmentEntry]) -> Roster {
        Roster::default().next(segments.to_vec(), std::iter::empty())
    }

    fn ids(segments: &[SegmentEntry]) -> Vec<ObjectId> {
        segments.iter().map(|entry| entry.segment.id).collect()
    }

    fn merges(roster: &Roster, layers: &[Vec<ObjectId>], most: usize) -> Vec<Vec<Vec<ObjectId>>> {
        let merges = roster.merges(layers.iter(), |it| it, |it| it.len() <= most);
        merges.into_iter().map(|group| group.into_iter().cloned().collect()).collect()
    }

    #[test]
    fn a_layer_is_rewritten_when_most_rows_are_gone_and_not_when_most_segments_are() {
        let segments =
            [[segment(1_000_000)].as_slice(), &[(); 20].map(|()| segment(1_000))].concat();
        let (whole, layers) = (roster(&segments), [ids(&segments)]);
        let later = |kept: &[SegmentEntry]| {
            let next = |roster: Roster| roster.next(kept.to_vec(), ids(&segments).into_iter());
            merges(&next(next(whole.clone())), &layers, usize::MAX).len()
        };
        assert_eq!([later(&segments[..1]), later(&segments[1..])], [0, 1]);
    }

    #[test]
    fn layers_that_do_not_fit_together_merge_side_by_side() {
        let segments = [(); 7].map(|()| segment(1_000));
        let layers = segments.chunks(1).map(ids).collect_vec();
        assert_eq!(merges(&roster(&segments), &layers, 3), [&layers[..3], &layers[3..6]]);
    }

    /// An hour of 200,000 rows a second beside a billion, with a round every three seconds.
    #[test]
    fn steady_ingest_keeps_layers_few_and_rewrites_little() {
        let mut segments = (0..125).map(|_| segment(8_000_000)).collect_vec();
        let (mut layers, mut roster) = (vec![ids(&segments)], Roster::default());
        let (rounds, mut written, mut counts) = (1_200, 0, Vec::new());
        for _ in 0..rounds {
            segments.extend([(); 3].map(|()| segment(200_000)));
            let small = segments.iter().position(|entry| entry.rows == 200_000).unwrap();
            if segments.len() >= small + 90 {
                segments.splice(small..small + 30, [segment(6_000_000)]);
            }
            roster = roster.next(segments.clone(), layers.concat().into_iter());
            layers.retain(|layer| roster.rows(layer) > 0);
            let lots = roster.lots_without(layers.concat().into_iter());
            let mut new = lots.iter().map(|lot| ids(lot)).collect_vec();
            for group in merges(&roster, &layers, usize::MAX) {
                layers.retain(|layer| !group.contains(layer));
                new.push(group.concat().into_iter().filter(|id| roster.has(id)).collect());
            }
            written += new.iter().map(|layer| roster.rows(layer)).sum::<u64>();
            layers.extend(new);
            counts.push(layers.len());
            assert_eq!(roster.rows(&layers.concat()), rows_of(&segments));
        }
        let writes = written as f64 / (rounds * 600_000) as f64;
        let (most, mean) =
            (counts.iter().max().unwrap(), counts.iter().sum::<usize>() as f64 / 1.2e3);
        println!("{writes:.1} writes a row, {mean:.1} layers on average and {most} at most");
        assert!(writes < 15.0 && *most <= 9);
    }
}
