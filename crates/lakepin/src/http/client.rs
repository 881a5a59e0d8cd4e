//! Whom a request counts against when a node shares its capacity.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;

use axum::extract::{ConnectInfo, FromRequestParts};
use axum::http::request::Parts;

use super::access::Caller;

pub const CLIENT_HEADER: &str = "x-lakepin-client";
const MAX_NAME_CHARS: usize = 128;

/// The subject of a request's token, or else the name that it gives itself, or else its address.
pub(super) struct ClientLabel(pub Arc<str>);

impl<S: Sync> FromRequestParts<S> for ClientLabel {
    type Rejection = Infallible;

    async fn from_request_parts(request: &mut Parts, _: &S) -> Result<Self, Infallible> {
        if let Some(subject) = request.extensions.get::<Caller>().and_then(Caller::subject) {
            return Ok(Self(format!("subject {subject}").into()));
        }
        let name = request.headers.get(CLIENT_HEADER).filter(|name| !name.is_empty());
        let address = request.extensions.get::<ConnectInfo<SocketAddr>>();
        let name = match (name, address) {
            (Some(name), _) => {
                format!("name {:.MAX_NAME_CHARS$}", String::from_utf8_lossy(name.as_bytes()))
            }
            (None, Some(address)) => format!("address {}", address.ip().to_canonical()),
            (None, None) => String::new(),
        };
        Ok(Self(name.into()))
    }
}
