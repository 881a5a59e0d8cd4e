//! Diffs that read only some manifests, held against full scans of random histories.

use std::collections::BTreeMap;
use std::sync::Arc;

use fastrand::Rng;
use iceberg::spec::{DataContentType, DataFile, ManifestFile, ManifestWriterBuilder};
use lakepin_lake::{Delete, Diff, Inventory, LiveFile, ManifestListing, Slots, Table};
use roaring::RoaringTreemap;

use crate::writer::{ID, Row, Writer};

const COMMITS: i64 = 25;

/// A file of a snapshot, with its sequence number.
type Listed = (DataFile, i64);
/// Each data file's digest and deleted positions.
type Rows = BTreeMap<Arc<str>, (u128, RoaringTreemap)>;

struct History {
    writer: Writer,
    random: Rng,
    /// What each of the writer's manifests lists.
    listed: Vec<Vec<Listed>>,
}

impl History {
    async fn commit(&mut self) {
        let sequence_number = self.writer.table.metadata.next_sequence_number();
        let mut files = Vec::new();
        // Manifests are merged and split, and lose files, or list them again as if they were new.
        while !self.listed.is_empty() && self.random.u8(..3) == 0 {
            let index = self.random.usize(..self.listed.len());
            self.writer.manifests.remove(index);
            files.extend(self.listed.remove(index));
        }
        files.retain(|_| self.random.u8(..4) > 0);
        files.iter_mut().filter(|_| self.random.u8(..8) == 0).for_each(|f| f.1 = sequence_number);
        for _ in 0..self.random.usize(..4) {
            // A compaction gives its files the sequence number that it began at.
            let age = if self.random.u8(..4) == 0 {
                self.random.i64(0..sequence_number)
            } else {
                sequence_number
            };
            files.push((self.new_file().await, age.max(1)));
        }
        let mut groups = BTreeMap::<_, Vec<Listed>>::new();
        for file in files {
            let kind =
                (file.0.content_type() == DataContentType::Data, file.0.partition().iter().len());
            groups.entry((kind, self.random.u8(..2))).or_default().push(file);
        }
        for files in groups.into_values() {
            let manifest = self.manifest(&files, sequence_number).await;
            self.writer.manifests.push(manifest);
            self.listed.push(files);
        }
        self.writer.commit(&[]).await;
    }

    async fn new_file(&mut self) -> DataFile {
        let partition = [None, Some("north"), Some("south")][self.random.usize(..3)];
        let rows: Vec<_> = (0..4).map(|_| Row(Some(self.random.i64(0..12)), None)).collect();
        let file = match self.random.u8(..4) {
            0 => self.writer.equality(partition, &[ID], &rows[..2]).await,
            1 => {
                let files = self.listed.iter().flatten().filter(|_| self.random.bool());
                let paths: Vec<_> = files.map(|(file, _)| file.file_path().to_owned()).collect();
                let named: Vec<_> =
                    paths.into_iter().map(|at| (at, self.random.i64(0..4))).collect();
                let target = named.first().filter(|_| self.random.bool()).map(|(at, _)| at.clone());
                let mut file = self.writer.positions(partition, &named).await;
                file.referenced_data_file(target);
                file
            }
            _ => self.writer.data(partition, &rows).await,
        };
        file.build().unwrap()
    }

    async fn manifest(&mut self, files: &[Listed], sequence_number: i64) -> ManifestFile {
        let (table, first) = (&self.writer.table, &files[0].0);
        let location =
            format!("{}/metadata/{}.avro", table.metadata.location(), self.random.u64(..));
        let spec = table.metadata.partition_spec_by_id(first.partition().iter().len() as i32);
        let builder = ManifestWriterBuilder::new(
            table.storage.file_io().new_output(location).unwrap(),
            Some(sequence_number),
            table.metadata.current_schema().clone(),
            spec.unwrap().as_ref().clone(),
        );
        let is_data = first.content_type() == DataContentType::Data;
        let mut manifest =
            if is_data { builder.build_v2_data() } else { builder.build_v2_deletes() };
        files.iter().for_each(|(file, age)| manifest.add_file(file.clone(), *age).unwrap());
        let written = manifest.write_manifest_file().await.unwrap();
        ManifestFile { sequence_number, min_sequence_number: 1, ..written }
    }
}

async fn scanned(table: &Table, snapshot: i64) -> Rows {
    let mut rows = Rows::new();
    for file in table.live_files(snapshot).await.unwrap() {
        let deleted = table.deleted_positions(&file).await.unwrap();
        rows.insert(file.location.clone(), (file.digest(), deleted));
    }
    rows
}

/// What the manifests of an `inventory` list.
async fn listed(table: &Table, inventory: &Inventory) -> Slots {
    let manifests: Vec<_> = inventory.manifests().map(|(manifest, _)| manifest).collect();
    let mut listing = ManifestListing::default();
    table.entries(&manifests).await.unwrap().iter().for_each(|it| listing.add(it).unwrap());
    listing.slots
}

/// Does to `rows` what the diff tells an indexer to do, and no more.
async fn apply(diff: &Diff, target: &Inventory, table: &Table, rows: &mut Rows) {
    let deleted = async |file: &LiveFile, equalities: &[Arc<Delete>]| {
        let reaching = equalities.iter().filter(|delete| delete.reaches(file));
        let deletes = file.deletes.iter().cloned().chain(reaching.map(|one| one.file.clone()));
        let file = LiveFile { deletes: deletes.collect(), ..file.clone() };
        table.deleted_positions(&file).await.unwrap()
    };
    rows.retain(|location, _| !diff.removed.contains(location));
    assert!(diff.added.iter().all(|file| !rows.contains_key(&file.location)));
    assert!(diff.doubtful.iter().all(|file| rows.contains_key(&file.location)));
    for file in diff.added.iter().chain(&diff.doubtful) {
        let positions = deleted(file, &diff.old_equalities).await;
        rows.insert(file.location.clone(), (file.digest(), positions));
    }
    for file in &diff.shrunk {
        rows.get_mut(&file.location).unwrap().1 |= deleted(file, &[]).await;
    }
    for file in
        &listed(table, target).await.into_values().filter_map(|it| it.file).collect::<Vec<_>>()
    {
        rows.get_mut(&file.location).unwrap().1 |= deleted(file, &diff.new_equalities).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn diffs_between_any_two_snapshots_lead_to_what_a_full_scan_finds() {
    let run = async |seed| {
        let (writer, random) = (Writer::new().await, Rng::with_seed(seed));
        let mut history = History { writer, random, listed: Vec::new() };
        for _ in 0..COMMITS {
            history.commit().await;
        }
        let (table, mut random) = (history.writer.table.clone(), history.random);
        let (mut inventory, mut rows) = (Inventory::default(), Rows::new());
        let jumps: Vec<_> = (0..COMMITS).map(|_| random.i64(1..=COMMITS)).collect();
        for snapshot in (1..=COMMITS).chain(jumps) {
            match random.u8(..10) {
                0 => {
                    let mut files = Stored(listed(&table, &inventory).await);
                    files.0.values_mut().for_each(|slot| slot.deletes.clear());
                    inventory = Inventory::new(Arc::new(files), inventory.sums(), []);
                }
                1 => rows.keys().take(1).for_each(|file| inventory.distrust(file)),
                _ => {}
            }
            let mut manifests = table.manifests(snapshot).await.unwrap();
            // With a manifest that is listed twice, a diff does without those that have gone.
            for manifest in manifests.clone().into_iter().filter(|_| seed >= 24) {
                let has_no_data = table.entries_once(&manifest).await.unwrap().files.is_empty();
                manifests.extend(has_no_data.then_some(manifest));
            }
            let (diff, target) =
                inventory.diff(&table, &manifests, u64::MAX).await.unwrap().unwrap();
            apply(&diff, &target, &table, &mut rows).await;
            assert_eq!(rows, scanned(&table, snapshot).await, "seed {seed}, snapshot {snapshot}");
            let digests = rows.values().map(|(digest, _)| *digest);
            assert_eq!(target.sums().digest, digests.fold(0, u128::wrapping_add));
            let slots = listed(&table, &target).await;
            assert_eq!(target.slots_at(slots.keys().copied()).await.unwrap(), slots);
            inventory = target;
        }
    };
    futures::future::join_all((0..36).map(run)).await;
}

#[tokio::test]
async fn a_diff_reads_only_the_manifests_that_differ_unless_one_of_those_is_gone() {
    let mut writer = Writer::new().await;
    for id in 0..3 {
        let file = writer.data(None, &[Row(Some(id), None)]).await;
        writer.commit(&[&file]).await;
    }
    let first = writer.manifests.remove(0);
    writer.commit(&[]).await;
    let diff = async |from: &Inventory, snapshot| {
        // A new connection has read no manifest.
        let table = crate::writer::sqlite(&writer.folder).await.load(&writer.table.name).await?;
        from.diff(&table, &table.manifests(snapshot).await?, u64::MAX).await.map(Option::unwrap)
    };
    let (_, inventory) = diff(&Inventory::default(), 2).await.unwrap();
    writer.table.storage.delete(&first.manifest_path).await.unwrap();
    let (appended, inventory) = diff(&inventory, 3).await.unwrap();
    assert_eq!((appended.added.len(), appended.touches_old_rows()), (1, false));
    let (removal, _) = diff(&inventory, 4).await.unwrap();
    assert_eq!((removal.added.len(), removal.removed.len(), removal.doubtful.len()), (0, 1, 0));
}

struct Stored(Slots);

#[async_trait::async_trait]
impl lakepin_lake::StoredSlots for Stored {
    async fn at(&self, keys: Vec<u128>) -> lakepin_lake::Result<Slots> {
        Ok(self.0.clone().into_iter().filter(|(key, _)| keys.contains(key)).collect())
    }

    async fn all(&self) -> lakepin_lake::Result<Slots> {
        Ok(self.0.clone())
    }
}
