//! A flag's text that names a snapshot. Only the table can tell whether `2027-01-10` or `42` is a tag.

use std::convert::Infallible;

use lakepin_query::api::{
    NO_SUCH_REF, QueryError, SearchRequest, SnapshotChoice, SnapshotId, TableStatus, parse_time,
};
use reqwest::Method;

use super::ApiClient;

#[derive(Clone)]
pub struct SnapshotText {
    name: String,
    /// What it looks like, until the table has been asked.
    pub choice: SnapshotChoice,
}

impl SnapshotText {
    /// An id or a tag.
    pub fn new(text: &str) -> Self {
        let name = text.trim().to_owned();
        let id = name.parse().map(|id| SnapshotChoice::Exact(SnapshotId(id)));
        Self { choice: id.unwrap_or_else(|_| SnapshotChoice::Ref(name.clone())), name }
    }

    /// An id, a time or a tag.
    pub fn with_times(text: &str) -> Result<Self, Infallible> {
        let mut read = Self::new(text);
        if let (SnapshotChoice::Ref(_), Ok(time)) = (&read.choice, parse_time(text)) {
            read.choice = SnapshotChoice::AsOf(time);
        }
        Ok(read)
    }

    /// Makes it the tag or branch of its name, if the table has one.
    pub async fn prefer_tag(&mut self, mut client: ApiClient) -> anyhow::Result<()> {
        let tag = SnapshotChoice::Ref(self.name.clone());
        let is_tag = match self.choice {
            // An id must outlast an outage of the catalog. A tag that is overlooked is no snapshot's id.
            SnapshotChoice::Exact(_) => {
                let status: TableStatus = serde_json::from_slice(&client.ask(Method::GET).await?)?;
                status.tags.iter().any(|it| it.name == self.name)
            }
            SnapshotChoice::AsOf(_) => {
                let snapshot = Some(tag.clone());
                let trial = SearchRequest { limit: Some(0), snapshot, ..Default::default() };
                let is_unknown = |it: &QueryError| it.message.starts_with(NO_SUCH_REF);
                match client.answer(&trial).await {
                    Err(error) if error.downcast_ref().is_some_and(is_unknown) => false,
                    answer => answer.map(|_| true)?,
                }
            }
            _ => true,
        };
        if is_tag {
            self.choice = tag;
        }
        Ok(())
    }
}
