//! Sends a request to a node, and to the next if that may help.

use std::io::{self, Read};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::{Buf, Bytes};
use lakepin_lake::TableName;
use lakepin_query::api::{AnswerBody, ErrorCode, SearchRequest};
use reqwest::header::HeaderName;
use reqwest::{Method, RequestBuilder, Response, Url, header};
use serde::Serialize;
use tokio::runtime::Handle;

use super::trust::trusting;
use crate::exit;
use crate::http::{CLIENT_HEADER, ErrorBody};
use crate::settings::Settings;

const CONNECT_LIMIT: Duration = Duration::from_secs(5);
/// The longest deadline of a query, and a little.
const SILENCE_LIMIT: Duration = Duration::from_secs(65);
const FIRST_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct ApiClient {
    http: reqwest::Client,
    /// The resource's on each node. The first is the one to try next.
    urls: Vec<Url>,
    token: Option<String>,
    retries: u32,
}

impl ApiClient {
    pub fn new(
        nodes: &[String],
        table: &TableName,
        retries: u32,
        settings: &Settings,
    ) -> anyhow::Result<Self> {
        Self::at(nodes, &["v1", "tables", &table.to_string()], retries, settings)
    }

    /// For the resource with this `path` on each of the `nodes`.
    pub fn at(
        nodes: &[String],
        path: &[&str],
        retries: u32,
        settings: &Settings,
    ) -> anyhow::Result<Self> {
        let mut http =
            reqwest::Client::builder().connect_timeout(CONNECT_LIMIT).read_timeout(SILENCE_LIMIT);
        let mut scheme = "http";
        if let Some(file) = &settings.tls_cert {
            let tls = trusting(file)
                .with_context(|| exit::usage(format!("cannot read {}", file.display())))?;
            http = http.use_preconfigured_tls(tls);
            scheme = "https";
        }
        let name =
            settings.client.clone().map(|name| (HeaderName::from_static(CLIENT_HEADER), name));
        http = http.default_headers(name.into_iter().collect());
        let url_of = |node: &str| {
            let base =
                if node.contains("://") { node.to_owned() } else { format!("{scheme}://{node}") };
            let mut url = Url::parse(&base).ok().filter(|url| url.scheme().starts_with("http"))?;
            url.path_segments_mut().ok()?.pop_if_empty().extend(path);
            Some(url)
        };
        let urls: Vec<Url> = nodes
            .iter()
            .map(|node| node.trim())
            .filter(|node| !node.is_empty())
            .map(url_of)
            .collect::<Option<Vec<_>>>()
            .filter(|urls| !urls.is_empty())
            .context(exit::usage("--url is not an HTTP URL"))?;
        if urls
            .iter()
            .all(|url| matches!(url.host_str(), Some("localhost" | "127.0.0.1" | "[::1]")))
        {
            http = http.no_proxy();
        }
        Ok(Self { http: http.build()?, urls, token: settings.token().map(str::to_owned), retries })
    }

    /// The answer, parsed.
    pub async fn answer(&mut self, request: &SearchRequest) -> anyhow::Result<AnswerBody> {
        let body = self.search(request, "application/json").await?;
        serde_json::from_slice(&body).context("the answer is not lakepin's")
    }

    /// The body of the answer, in `media_type`.
    pub async fn search(
        &mut self,
        request: &SearchRequest,
        media_type: &str,
    ) -> anyhow::Result<Bytes> {
        self.body_of(async |client| client.post("search", request, media_type).await).await
    }

    /// The whole body that one of the table's routes answers with.
    pub async fn post_whole(
        &mut self,
        route: &str,
        request: &impl Serialize,
    ) -> anyhow::Result<Bytes> {
        self.body_of(async |client| client.send(client.posting(route, request)).await).await
    }

    /// The body of the answer to a request that has none.
    pub async fn ask(&mut self, method: Method) -> anyhow::Result<Bytes> {
        let request = |client: &Self| client.http.request(method.clone(), client.urls[0].clone());
        self.body_of(async |client| client.send(request(client)).await).await
    }

    async fn body_of(
        &mut self,
        send: impl AsyncFn(&Self) -> anyhow::Result<Response>,
    ) -> anyhow::Result<Bytes> {
        let mut failures = 0;
        loop {
            let body = async {
                let response = send(self).await?;
                response.bytes().await.with_context(|| self.unanswered())
            };
            match body.await {
                Ok(body) => return Ok(body),
                Err(error) => self.prepare_retry(error, &mut failures).await?,
            }
        }
    }

    /// Pauses and turns to the next node, unless `error` is final or the retries are used up.
    pub async fn prepare_retry(
        &mut self,
        error: anyhow::Error,
        failures: &mut u32,
    ) -> anyhow::Result<()> {
        pause_before_retry(error, failures, self.retries).await?;
        self.urls.rotate_left(1);
        Ok(())
    }

    /// For another table on the same nodes.
    pub fn for_table(&self, table: &str) -> Self {
        let mut other = self.clone();
        for url in &mut other.urls {
            url.path_segments_mut().expect("an HTTP URL has a path").pop().push(table);
        }
        other
    }

    pub fn unanswered(&self) -> String {
        format!("no answer from {} (set --url?)", self.urls[0].origin().ascii_serialization())
    }

    /// The response of one of the table's routes, unless it is an error.
    pub async fn post(
        &self,
        route: &str,
        request: &impl Serialize,
        media_type: &str,
    ) -> anyhow::Result<Response> {
        self.send(self.posting(route, request).header(header::ACCEPT, media_type)).await
    }

    pub fn posting(&self, route: &str, request: &impl Serialize) -> RequestBuilder {
        let mut url = self.urls[0].clone();
        url.path_segments_mut().expect("an HTTP URL has a path").push(route);
        self.http.post(url).json(request)
    }

    pub async fn send(&self, mut request: RequestBuilder) -> anyhow::Result<Response> {
        if let Some(token) = &self.token {
            request = request.bearer_auth(token);
        }
        let unanswered = || self.unanswered();
        let response =
            request.send().await.map_err(reqwest::Error::without_url).with_context(unanswered)?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let body = response.bytes().await.with_context(unanswered)?;
        match serde_json::from_slice::<ErrorBody>(&body) {
            Ok(ErrorBody { error }) => {
                let code = <&str>::from(error.code);
                Err(anyhow::Error::new(error).context(code))
            }
            Err(_) => {
                let cause =
                    format!("{} answered {status}", self.urls[0].origin().ascii_serialization());
                // These come from a load balancer whose nodes are busy or away.
                ensure!(matches!(status.as_u16(), 429 | 502..=504), cause);
                Err(ErrorCode::NodeUnavailable.because(cause).into())
            }
        }
    }
}

/// Counts one more of the `failures` and pauses, unless `error` is final or the `retries` are used up.
pub async fn pause_before_retry(
    error: anyhow::Error,
    failures: &mut u32,
    retries: u32,
) -> anyhow::Result<()> {
    if *failures >= retries || !exit::is_worth_a_retry(&error) {
        return Err(error);
    }
    tracing::debug!("retrying: {error:#}");
    tokio::time::sleep(FIRST_PAUSE * (1 << (*failures).min(6))).await;
    *failures += 1;
    Ok(())
}

/// A response's body, for readers that block.
pub struct BlockingBody {
    response: Response,
    chunk: Bytes,
}

impl BlockingBody {
    pub fn new(response: Response) -> Self {
        Self { response, chunk: Bytes::new() }
    }
}

impl Read for BlockingBody {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        if self.chunk.is_empty() {
            let chunk =
                Handle::current().block_on(self.response.chunk()).map_err(io::Error::other)?;
            // Arrow's reader would take a plain end of file for the end of its stream.
            self.chunk = chunk.ok_or_else(|| io::Error::other("the node sent no more"))?;
        }
        (&mut self.chunk).reader().read(into)
    }
}
