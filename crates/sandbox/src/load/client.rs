//! One search over HTTP.

use std::time::Duration;

use anyhow::Result;
use lakepin_lake::TableName;
use reqwest::Url;
use serde::Deserialize;
use serde_json::Value;

use crate::check::CheckedHit;

/// How long past its deadline an answer is waited for.
const GRACE: Duration = Duration::from_secs(1);
const CONNECTION: &str = "connection";

#[derive(Deserialize)]
pub struct TimedAnswer {
    pub snapshot: Snapshot,
    pub hits: Vec<CheckedHit>,
    skipped: Vec<Value>,
    pub explain: Option<Explain>,
}

#[derive(Deserialize)]
pub struct Snapshot {
    pub id: String,
    pub sequence_number: i64,
}

#[derive(Clone, Copy, Deserialize)]
pub struct Explain {
    pub waves: u32,
    pub store_requests: u64,
    pub store_bytes: u64,
}

/// Why a query has no answer.
#[derive(Debug, Deserialize, thiserror::Error)]
#[error("{code}: {message}")]
pub struct NoAnswer {
    pub code: String,
    pub message: String,
}

impl NoAnswer {
    pub fn new(code: &str, message: impl ToString) -> Self {
        Self { code: code.into(), message: message.to_string() }
    }

    pub fn is_of_connection(&self) -> bool {
        self.code == CONNECTION
    }
}

impl From<reqwest::Error> for NoAnswer {
    fn from(error: reqwest::Error) -> Self {
        let code = if error.is_timeout() { "no_answer" } else { CONNECTION };
        Self::new(code, format!("{:#}", anyhow::Error::from(error)))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Health {
    Ready,
    /// It says so, or refuses connections.
    Unready,
    Silent,
}

pub struct LoadClient {
    pub http: reqwest::Client,
    search_urls: Vec<Url>,
    token: Option<String>,
}

impl LoadClient {
    pub fn new(nodes: &[Url], table: &TableName, token: Option<String>) -> Result<Self> {
        let path = format!("v1/tables/{table}/search");
        let search_urls = nodes.iter().map(|node| node.join(&path)).collect::<Result<_, _>>()?;
        Ok(Self { http: reqwest::Client::builder().no_proxy().build()?, search_urls, token })
    }

    pub fn nodes(&self) -> usize {
        self.search_urls.len()
    }

    pub async fn health(&self, node: usize, limit: Duration) -> Health {
        let url = self.search_urls[node].join("/readyz").expect("a valid path");
        match self.http.get(url).timeout(limit).send().await {
            Ok(response) if response.status().is_success() => Health::Ready,
            Err(error) if error.is_timeout() => Health::Silent,
            _ => Health::Unready,
        }
    }

    pub async fn search(
        &self,
        node: usize,
        mut request: Value,
        deadline: Duration,
    ) -> Result<TimedAnswer, NoAnswer> {
        #[derive(Deserialize)]
        struct Refusal {
            error: NoAnswer,
        }
        request["deadline_ms"] = (deadline.as_millis() as u64).into();
        let mut post = self.http.post(self.search_urls[node].clone()).timeout(deadline + GRACE);
        if let Some(token) = &self.token {
            post = post.bearer_auth(token);
        }
        let response = post.json(&request).send().await?;
        let (status, body) = (response.status(), response.bytes().await?);
        let malformed = |error| NoAnswer::new("malformed", format!("status {status}: {error}"));
        if !status.is_success() {
            return Err(serde_json::from_slice::<Refusal>(&body).map_err(malformed)?.error);
        }
        let answer: TimedAnswer = serde_json::from_slice(&body).map_err(malformed)?;
        match answer.skipped.first() {
            Some(skipped) => Err(NoAnswer::new("partial", skipped)),
            None => Ok(answer),
        }
    }
}
