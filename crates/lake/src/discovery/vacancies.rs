//! Finds out from a table's manifests whether it has files in a folder that only may be its.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use lakepin_storage::Doubt;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

use super::Discovery;
use crate::{Error, Manifest, Result};

/// The pause between two looks at a table.
const PAUSE: Duration = Duration::from_secs(15);
/// For how long a look stands in for later ones that fail or are slow.
const VALID_FOR: Duration = Duration::from_secs(60);
/// For how long a new doubt holds back all news, so that it shuts no table before it is settled.
const PATIENCE: Duration = Duration::from_secs(5);
const PARALLEL_READS: usize = 8;

#[derive(Clone, Copy, PartialEq)]
enum Finding {
    Awaited { until: Instant },
    Vacant { until: Instant },
    MayHaveFiles,
}

impl Finding {
    fn is_vacant(self) -> bool {
        matches!(self, Self::Vacant { until } if Instant::now() < until)
    }
}

/// The doubts that are being looked into.
#[derive(Default)]
pub(super) struct Vacancies(BTreeMap<Doubt, watch::Receiver<Finding>>);

impl Vacancies {
    /// Those of `doubts` whose table has no file in the folder. It ceases to look into any others.
    pub async fn among(
        &mut self,
        doubts: BTreeSet<Doubt>,
        discovery: &Arc<Discovery>,
    ) -> BTreeSet<Doubt> {
        self.0.retain(|doubt, _| doubts.contains(doubt));
        for doubt in doubts {
            self.0.entry(doubt).or_insert_with_key(|doubt| {
                let until = Instant::now() + PATIENCE;
                let (findings, finding) = watch::channel(Finding::Awaited { until });
                tokio::spawn(follow(discovery.clone(), doubt.clone(), findings));
                finding
            });
        }
        let mut vacant = BTreeSet::new();
        for (doubt, finding) in &mut self.0 {
            let known = *finding.borrow_and_update();
            if let Finding::Awaited { until } = known {
                timeout_at(until, finding.changed()).await.ok();
            }
            if finding.borrow().is_vacant() {
                vacant.insert(doubt.clone());
            }
        }
        vacant
    }
}

async fn follow(discovery: Arc<Discovery>, doubt: Doubt, findings: watch::Sender<Finding>) {
    let mut cleared = Cleared::default();
    while !findings.is_closed() {
        let until = Instant::now() + VALID_FOR;
        match cleared.has_files(&discovery, &doubt).await {
            Ok(false) => _ = findings.send(Finding::Vacant { until }),
            Ok(true) => _ = findings.send(Finding::MayHaveFiles),
            Err(error) => {
                let before = *findings.borrow();
                if before != Finding::MayHaveFiles {
                    tracing::warn!(table = %doubt.table, %error, "cannot tell where its files lie");
                }
                if !before.is_vacant() {
                    findings.send_replace(Finding::MayHaveFiles);
                }
            }
        }
        sleep(PAUSE).await;
    }
}

/// What is known to list no file in the folder, and need not be read again.
#[derive(Default)]
struct Cleared {
    snapshots: HashSet<i64>,
    manifests: HashSet<u128>,
}

impl Cleared {
    /// Whether any retained snapshot lists a file in the folder.
    async fn has_files(&mut self, discovery: &Discovery, doubt: &Doubt) -> Result<bool> {
        let table = discovery.load(&doubt.table).await?;
        if table.metadata.uuid() != doubt.uuid {
            return Err(Error::NoSuchTable(doubt.table.clone()));
        }
        let retained: Vec<_> = table.metadata.snapshots().map(|it| it.snapshot_id()).collect();
        self.snapshots.retain(|id| table.metadata.snapshot_by_id(*id).is_some());
        for id in retained {
            if self.snapshots.contains(&id) {
                continue;
            }
            let mut manifests = table.manifests(id).await?;
            manifests.retain(|manifest| !self.manifests.contains(&manifest.digest()));
            let digests: Vec<_> = manifests.iter().map(Manifest::digest).collect();
            let lists = |manifest| {
                let doubt = doubt.clone();
                table.lists_any(manifest, move |file| doubt.is_about(file))
            };
            let found = stream::iter(manifests).map(lists).buffer_unordered(PARALLEL_READS);
            if found.try_any(std::future::ready).await? {
                return Ok(true);
            }
            self.manifests.extend(digests);
            self.snapshots.insert(id);
        }
        Ok(false)
    }
}
