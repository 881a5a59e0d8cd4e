//! Where tables have different readers, keeps track of where all of the catalog's tables lie.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::Instant;

use super::Discovery;
use super::search::TableSearch;
use super::seen::Debt;
use super::vacancies::Vacancies;
use crate::{Result, TableName};

/// How often failed looks are repeated, and tables are confined by what has been learnt.
const TICK: Duration = Duration::from_secs(2);

pub(crate) struct Homes {
    discovery: Arc<Discovery>,
    sweeping: Mutex<()>,
    /// The tables whose homes were unknown when the others were last published.
    unknown: Mutex<Vec<TableName>>,
    vacancies: Mutex<Vacancies>,
    following: std::sync::OnceLock<()>,
}

impl Homes {
    pub fn new(discovery: Arc<Discovery>) -> Self {
        let (sweeping, unknown, vacancies, following) = Default::default();
        Self { discovery, sweeping, unknown, vacancies, following }
    }

    /// See [`crate::Catalog::learn_homes`].
    pub async fn learn(self: &Arc<Self>, property: &str) -> Result<()> {
        if !self.discovery.loader.storages.needs_homes() {
            return Ok(());
        }
        let search = TableSearch::new(&self.discovery, property);
        self.sweep(&search, Some(Instant::now())).await?;
        loop {
            let progress = self.discovery.progress.notified();
            if !self.discovery.known.lock().is_sweeping(Debt::Urgent) {
                break;
            }
            progress.await;
        }
        self.publish().await;
        self.following.get_or_init(|| drop(tokio::spawn(self.clone().follow(search))));
        Ok(())
    }

    async fn follow(self: Arc<Self>, search: TableSearch) {
        loop {
            tokio::time::sleep(TICK).await;
            if let Err(error) = self.sweep(&search, None).await {
                tracing::warn!(%error, "cannot learn where the catalog's tables lie");
            }
            self.publish().await;
        }
    }

    /// Begins a sweep if one is needed. Tables that are opened together share one.
    async fn sweep(&self, search: &TableSearch, opened_at: Option<Instant>) -> Result<()> {
        let _alone = self.sweeping.lock().await;
        if self.discovery.known.lock().needs_sweep(opened_at) {
            search.begin_sweep().await?;
        }
        search.go_on().await;
        Ok(())
    }

    /// Confines every table by what is known now.
    pub async fn publish(&self) {
        if !self.discovery.loader.storages.needs_homes() {
            return;
        }
        let mut reported = self.unknown.lock().await;
        let neighbours = self.discovery.known.lock().neighbours();
        if *reported != neighbours.unknown {
            *reported = neighbours.unknown.clone();
            if let Some(first) = reported.first() {
                let others = reported.len() - 1;
                let consequence = "tables with other readers are not served";
                tracing::warn!(table = %first, others, "{consequence} until this one can be read");
            }
        }
        let storages = self.discovery.loader.storages.clone();
        let doubting = move || (storages.doubts(&neighbours.homes), neighbours);
        let Ok((doubts, mut neighbours)) = tokio::task::spawn_blocking(doubting).await else {
            return;
        };
        neighbours.vacant = self.vacancies.lock().await.among(doubts, &self.discovery).await;
        let storages = self.discovery.loader.storages.clone();
        let _fails_only_at_shutdown =
            tokio::task::spawn_blocking(move || storages.set_neighbours(neighbours)).await;
    }
}
