//! Cuts the data files of many manifests into tasks, without knowing those files.

use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_lake::{Bounds, FilesOutline, LiveFile, Manifest, Table};
use serde::{Deserialize, Serialize};

use crate::Result;

/// The cutting starts afresh after about this many tasks, at manifests that their digests choose. So
/// where a later snapshot has rewritten a manifest, all but the tasks around it stay the same.
const TASKS_A_STRETCH: u64 = 16;
pub const PARALLEL_MANIFESTS: usize = 16;

/// Consecutive data files of some manifests.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct FileRange {
    parts: Vec<ManifestShare>,
    /// A file costs its rows, or this if it has fewer.
    least_cost: u64,
    /// About how many files it has.
    pub files: u64,
    /// About how many rows they have.
    pub rows: u64,
}

/// The files of a manifest that start in a `share` of it, if they are laid end to end by age over its `cost`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct ManifestShare {
    manifest: Manifest,
    share: Range<u64>,
    cost: u64,
}

impl FileRange {
    /// Ranges that have each file of `manifests` once. Each has from half of `most_rows` or of
    /// `most_files` up to all, where the manifests allow it.
    pub fn cut(
        manifests: &[(&Manifest, &FilesOutline)],
        most_rows: u64,
        most_files: u64,
    ) -> Vec<Self> {
        let (least_cost, usual) = (most_rows.div_ceil(most_files), most_rows.div_ceil(2));
        let cost = |extent: &FilesOutline| extent.rows.max(extent.files.saturating_mul(least_cost));
        let filled = manifests.iter().filter(|(_, extent)| extent.files > 0);
        // Those of one commit stay in their writer's order.
        let manifests = filled.sorted_by_key(|(manifest, _)| manifest.order().0).collect_vec();
        let goes_on = |(manifest, extent): &(&Manifest, &FilesOutline)| {
            manifest.digest() as u64 % (TASKS_A_STRETCH * usual) >= cost(extent)
        };
        let mut ranges = Vec::new();
        for stretch in manifests.chunk_by(|_, next| goes_on(next)) {
            let mut left: u64 = stretch.iter().map(|(_, extent)| cost(extent)).sum();
            let mut room = 0;
            for (manifest, extent) in stretch {
                let (cost, mut start) = (cost(extent), 0);
                while start < cost {
                    if room == 0 {
                        room = if left < 2 * usual { left } else { usual };
                        ranges.push(Self { parts: Vec::new(), least_cost, files: 0, rows: 0 });
                    }
                    let (range, taken) =
                        (ranges.last_mut().expect("it has room"), room.min(cost - start));
                    let within =
                        |all: u64| scaled(start + taken, all, cost) - scaled(start, all, cost);
                    range.files += within(extent.files);
                    range.rows += within(extent.rows);
                    let (manifest, share) = (Manifest::clone(manifest), start..start + taken);
                    range.parts.push(ManifestShare { manifest, share, cost });
                    (start, room, left) = (start + taken, room - taken, left - taken);
                }
            }
        }
        ranges
    }

    /// Those of its files whose bounds are `wanted`, oldest first.
    pub async fn read(
        &self,
        table: &Table,
        wanted: impl Fn(&Bounds) -> bool,
    ) -> Result<Vec<LiveFile>> {
        let read = async |part: &ManifestShare| {
            let mut files = table.entries_once(&part.manifest).await?.files;
            files.sort_by(|a, b| a.0.by_age(&b.0));
            let costs = files.iter().map(|(file, _)| file.rows.max(self.least_cost)).collect_vec();
            let own = part.among(&costs).filter(|at| wanted(&files[*at].1));
            Result::Ok(own.map(|at| LiveFile::clone(&files[at].0)).collect_vec())
        };
        let parts = stream::iter(&self.parts).map(read).buffered(PARALLEL_MANIFESTS);
        let mut files = parts.try_concat().await?;
        files.sort_by(|a, b| a.by_age(b));
        Ok(files)
    }
}

impl ManifestShare {
    /// The indexes of its files, given the `costs` of all that the manifest has.
    fn among(&self, costs: &[u64]) -> impl Iterator<Item = usize> {
        let (all, mut end) = (costs.iter().sum(), 0);
        costs.iter().positions(move |cost| {
            end += cost;
            self.share.contains(&scaled(end - cost, self.cost, all))
        })
    }
}

/// `value`, on a scale that goes to `new_end` instead of `old_end`.
fn scaled(value: u64, new_end: u64, old_end: u64) -> u64 {
    (u128::from(value) * u128::from(new_end) / u128::from(old_end)) as u64
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use lakepin_blocks::{from_bytes, to_bytes};

    use super::*;

    /// A manifest, its extent, and the rows of its files.
    type ListedFiles = (Manifest, FilesOutline, Vec<u64>);

    fn listed(number: i64, rows: Vec<u64>) -> ListedFiles {
        let none = None::<i64>;
        let manifest = from_bytes(&to_bytes(&(number.to_string(), none, number, none, none, none)));
        let mut extent = FilesOutline::default();
        (extent.files, extent.rows) = (rows.len() as u64, rows.iter().sum());
        (manifest.unwrap(), extent, rows)
    }

    fn cut(manifests: &[ListedFiles], most_rows: u64, most_files: u64) -> Vec<FileRange> {
        FileRange::cut(
            &manifests.iter().map(|it| (&it.0, &it.1)).collect_vec(),
            most_rows,
            most_files,
        )
    }

    #[test]
    fn each_file_lies_in_one_range() {
        for seed in 0..200 {
            let mut random = fastrand::Rng::with_seed(seed);
            let mut manifest = |number| {
                let (files, largest) = (random.usize(..40), 1 << random.u32(..14));
                listed(number, (0..files).map(|_| random.u64(..largest)).collect())
            };
            let manifests = (0..30).map(&mut manifest).collect_vec();
            let rows: HashMap<_, _> = manifests.iter().map(|it| (&it.0, &it.2)).collect();
            let mut found = Vec::new();
            for range in cut(&manifests, random.u64(100..20_000), random.u64(1..100)) {
                for part in range.parts {
                    let costs = rows[&part.manifest].iter().map(|it| range.least_cost.max(*it));
                    let costs = costs.collect_vec();
                    found.extend(part.among(&costs).map(|file| (part.manifest.order().0, file)));
                }
            }
            let all =
                (0..).zip(&manifests).flat_map(|(at, it)| (0..it.2.len()).map(move |n| (at, n)));
            assert_eq!(found, all.collect_vec(), "seed {seed}");
        }
    }

    #[test]
    fn ranges_keep_their_limits_and_most_outlast_a_rewritten_manifest() {
        for (rows, most_rows) in [(4, 2_000_000), (400, 2_000_000), (400, 16_000_000)] {
            let mut manifests = (0..10_000).map(|at| listed(at, vec![rows; 1000])).collect_vec();
            let before = cut(&manifests, most_rows, 65_536);
            assert!(before.iter().all(|it| it.rows <= most_rows && it.files <= 65_536));
            let is_small = |it: &&FileRange| it.rows < most_rows / 3 && it.files < 30_000;
            assert!(before.iter().filter(is_small).count() < before.len() / 100);
            manifests[10] = listed(10_000, vec![rows; 999]);
            let lost =
                cut(&manifests, most_rows, 65_536).iter().filter(|it| !before.contains(it)).count();
            assert!(lost < 80, "{lost} of {}", before.len());
        }
    }
}
