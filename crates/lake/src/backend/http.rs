//! The HTTP connections to a catalog's server.

use std::time::{Duration, Instant};

use lakepin_storage::with_causes;
use parking_lot::Mutex;
use reqwest::Client;
use reqwest::header::HeaderMap;
use reqwest::redirect::Policy;

use super::CONNECTION_LIFE;
use crate::{Error, Result};

const CONNECT_LIMIT: Duration = Duration::from_secs(3);
pub(super) const REQUEST_LIMIT: Duration = Duration::from_secs(10);
const MAX_REDIRECTS: usize = 10;

/// `reqwest` keeps a busy connection for ever, so this replaces the whole client.
pub(super) struct Connections {
    build: Box<dyn Fn() -> reqwest::Result<Client> + Send + Sync>,
    current: Mutex<(Client, Instant)>,
}

impl Connections {
    /// They send `headers` with every request.
    pub fn new(headers: HeaderMap, redirects: fn() -> Policy) -> Result<Self> {
        let tls = lakepin_storage::tls::client_config()
            .map_err(|cause| Error::Config(cause.to_string()))?;
        let build = move || {
            Client::builder()
                .use_preconfigured_tls(tls.clone())
                .user_agent(concat!("lakepin/", env!("CARGO_PKG_VERSION")))
                .default_headers(headers.clone())
                .redirect(redirects())
                .connect_timeout(CONNECT_LIMIT)
                .timeout(REQUEST_LIMIT)
                .build()
        };
        let first = build().map_err(|cause| Error::Config(with_causes(&cause)))?;
        Ok(Self { build: Box::new(build), current: Mutex::new((first, Instant::now())) })
    }

    /// The client for one request.
    pub fn client(&self) -> Client {
        let mut current = self.current.lock();
        if current.1.elapsed() >= CONNECTION_LIFE {
            *current = ((self.build)().expect("the same settings built the first"), Instant::now());
        }
        current.0.clone()
    }
}

/// Follows only the redirects that keep a request's method. After another, a commit would become a
/// read, whose success would pass for its own.
pub(super) fn same_method() -> Policy {
    Policy::custom(|attempt| {
        let keeps_method = matches!(attempt.status().as_u16(), 307 | 308);
        match keeps_method && attempt.previous().len() <= MAX_REDIRECTS {
            true => attempt.follow(),
            false => attempt.stop(),
        }
    })
}
