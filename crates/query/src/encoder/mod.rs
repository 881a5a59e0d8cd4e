//! The servers that turn prompts and pictures into vectors.
//!
//! Text follows OpenAI's interface for embeddings, and pictures Infinity's addition to it. Only the
//! operator names a server, never a table or a request.

mod input;

use iceberg::spec::Schema;
use lakepin_segment::filter::{column_path, resolve_column};
use reqwest::{Client, Response, Url};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use crate::api::{ErrorCode, IndexStatus, QueryError};
pub(crate) use input::Input;

/// Further prompts wait on the node, where their deadlines end them, and not in the encoder's queue.
const CALLS_AT_ONCE: usize = 16;
const REPLY_BYTES: usize = 4 << 20;
/// How much of an encoder's own words a client sees.
const QUOTED_CHARS: usize = 300;
/// So much of a key does not stand in a message by chance.
const TELLING_BYTES: usize = 6;

/// The encoder of one vector column, as the operator names it.
pub struct EncoderSettings {
    /// `namespace.table`.
    pub table: String,
    /// The column's name in the table's current schema.
    pub column: String,
    /// Where to post, with or without the final `/embeddings`.
    pub url: Url,
    /// The model to ask for, if the server has several.
    pub model: Option<String>,
    /// A bearer token.
    pub key: Option<String>,
}

/// All encoders that a node knows.
#[derive(Default)]
pub struct Encoders(Vec<Encoder>);

impl Encoders {
    /// It calls none of them yet, so a node starts while its encoders are down.
    pub fn new(all: Vec<EncoderSettings>) -> reqwest::Result<Self> {
        all.into_iter().map(Encoder::new).collect::<Result<_, _>>().map(Self)
    }

    /// Those of `table`, each with the field that has its column's name in the `current` schema.
    pub(crate) fn of<'a>(
        &'a self,
        table: &str,
        current: &Schema,
    ) -> impl Iterator<Item = (i32, &'a Encoder)> {
        let own = self.0.iter().filter(move |it| it.settings.table == table);
        own.filter_map(|it| Some((resolve_column(&it.settings.column, current).ok()?, it)))
    }

    /// Notes which of the vector columns of `table` have one. `index` has their names in `described`.
    pub(crate) fn note_columns(
        &self,
        table: &str,
        [current, described]: [&Schema; 2],
        index: &mut IndexStatus,
    ) {
        for (field, _) in self.of(table, current) {
            let name = column_path(described, field).map(|path| path.join("."));
            let own = index.vector.iter_mut().filter(|it| Some(&it.column) == name.as_ref());
            own.for_each(|column| column.encoder = true);
        }
    }
}

pub(crate) struct Encoder {
    settings: EncoderSettings,
    http: Client,
    turns: Semaphore,
}

#[derive(Serialize)]
struct EmbeddingCall<'a> {
    input: [String; 1],
    #[serde(skip_serializing_if = "Option::is_none")]
    model: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    modality: Option<&'a str>,
}

enum Reply {
    Encoded(Vec<u8>),
    /// With what a client may see of the encoder's words.
    Refused(String),
}

#[derive(Deserialize)]
struct EmbeddingReply {
    data: [Embedding; 1],
    model: Option<String>,
}

#[derive(Deserialize)]
struct Embedding {
    embedding: Vec<f32>,
}

impl Encoder {
    fn new(mut settings: EncoderSettings) -> reqwest::Result<Self> {
        let base = settings.url.path().trim_end_matches('/').trim_end_matches("/embeddings");
        settings.url.set_path(&format!("{base}/embeddings"));
        let http = Client::builder().redirect(reqwest::redirect::Policy::none());
        // A proxy can only tunnel HTTPS, but it would read the key and the prompts of plain HTTP.
        let http = if settings.url.scheme() == "https" { http } else { http.no_proxy() }.build()?;
        Ok(Self { settings, http, turns: Semaphore::new(CALLS_AT_ONCE) })
    }

    pub fn column(&self) -> &str {
        &self.settings.column
    }

    /// The vector of `input`, whose [`Input::for_encoder`] is `text`, and the name of the model.
    pub async fn encode(
        &self,
        input: Input<'_>,
        text: String,
        deadline: Instant,
    ) -> Result<(Vec<f32>, String), QueryError> {
        let started = Instant::now();
        let late =
            |_| self.fault(ErrorCode::EncoderUnavailable, "did not answer before the deadline");
        let outcome = timeout_at(deadline, self.call(input, text)).await.map_err(late).flatten();
        metrics::histogram!("lakepin_encoder_seconds").record(started.elapsed());
        outcome
    }

    async fn call(&self, input: Input<'_>, text: String) -> Result<(Vec<f32>, String), QueryError> {
        let _turn = self.turns.acquire().await;
        let body = match self.post(input, text).await? {
            Reply::Encoded(body) => body,
            Reply::Refused(words) => return Err(self.blame(input, &words).await),
        };
        let EmbeddingReply { data: [Embedding { embedding }], model: named } =
            serde_json::from_slice(&body)
                .map_err(|_| self.misconfigured("did not answer with one embedding"))?;
        let name =
            named.as_ref().or(self.settings.model.as_ref()).map_or("unnamed", String::as_str);
        Ok((embedding, name.chars().take(QUOTED_CHARS).collect()))
    }

    async fn post(&self, input: Input<'_>, text: String) -> Result<Reply, QueryError> {
        let EncoderSettings { url, model, key, .. } = &self.settings;
        let modality = matches!(input, Input::Image(_)).then_some("image");
        let call = EmbeddingCall { input: [text], model: model.as_deref(), modality };
        let mut request = self.http.post(url.clone()).json(&call);
        drop(call);
        if let Some(key) = key {
            request = request.bearer_auth(key);
        }
        let response = request.send().await.map_err(|cause| self.unreachable(cause))?;
        let (status, body) = (response.status(), self.body_of(response).await?);
        match status.as_u16() {
            200..300 => Ok(Reply::Encoded(body)),
            400 | 413 | 415 | 422 => Ok(Reply::Refused(self.quoted(&body))),
            408 | 429 | 500.. => {
                Err(self.fault(ErrorCode::EncoderUnavailable, format!("answered {status}")))
            }
            _ => Err(self.misconfigured(format!("answered {status}"))),
        }
    }

    async fn body_of(&self, mut response: Response) -> Result<Vec<u8>, QueryError> {
        let mut body = Vec::new();
        while let Some(chunk) = response.chunk().await.map_err(|cause| self.unreachable(cause))? {
            body.extend_from_slice(&chunk);
            if body.len() > REPLY_BYTES {
                return Err(self.misconfigured(format!("answered with over {REPLY_BYTES} bytes")));
            }
        }
        Ok(body)
    }

    /// Servers refuse a wrong model with the same status as a bad input. So `input` is at fault only
    /// if the encoder takes a plain one.
    async fn blame(&self, input: Input<'_>, words: &str) -> QueryError {
        for plain @ (Input::Prompt(text) | Input::Image(text)) in Input::PLAIN {
            match self.post(plain, text.to_owned()).await {
                Ok(Reply::Encoded(_)) => {
                    let cause = format!("{}: the encoder refused it: {words}", input.part());
                    return ErrorCode::BadRequest.because(cause);
                }
                Ok(Reply::Refused(_)) => {}
                Err(error) => return error,
            }
        }
        self.misconfigured(format!("refuses every input ({words})"))
    }

    /// The start of a reply. One with any stretch of the key is withheld, since a server may have
    /// escaped or shortened the key.
    fn quoted(&self, body: &[u8]) -> String {
        let words: String = String::from_utf8_lossy(body).chars().take(QUOTED_CHARS).collect();
        let secrets = [self.settings.key.as_deref(), self.settings.url.password()];
        let is_told = secrets.into_iter().flatten().any(|secret| {
            let mut stretches = secret.as_bytes().windows(secret.len().clamp(1, TELLING_BYTES));
            stretches.any(|it| words.as_bytes().windows(it.len()).any(|told| told == it))
        });
        if is_told { "its words are withheld, since they hold the key" } else { words.trim() }
            .into()
    }

    /// The address may hold a secret.
    fn unreachable(&self, cause: reqwest::Error) -> QueryError {
        let cause = cause.without_url();
        let causes =
            std::iter::successors(Some(&cause as &dyn std::error::Error), |it| it.source());
        let root = causes.last().map(ToString::to_string).unwrap_or_default();
        self.fault(ErrorCode::EncoderUnavailable, format!("cannot be reached: {root}"))
    }

    pub fn misconfigured(&self, what: impl std::fmt::Display) -> QueryError {
        let advice = "check the node's --encoder, --encoder-model and --encoder-key";
        self.fault(ErrorCode::EncoderMisconfigured, format!("{what}: {advice}"))
    }

    fn fault(&self, code: ErrorCode, what: impl std::fmt::Display) -> QueryError {
        code.because(format!("the encoder of `{}` {what}", self.column()))
    }
}
