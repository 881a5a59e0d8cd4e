//! Whom a request counts against when a node shares its capacity.

use std::convert::Infallible;
use std::net::SocketAddr;

use axum::extract::{ConnectInfo, FromRequestParts};
use axum::http::request::Parts;
use lakepin_query::ClientId;

use super::access::Caller;

const CLIENT_HEADER: &str = "x-lakepin-client";

/// The subject of a request's token, or else the name that it gives itself, or else its address.
pub(super) struct Client(pub ClientId);

impl<S: Sync> FromRequestParts<S> for Client {
    type Rejection = Infallible;

    async fn from_request_parts(request: &mut Parts, _: &S) -> Result<Self, Infallible> {
        if let Some(subject) = request.extensions.get::<Caller>().and_then(Caller::subject) {
            return Ok(Self(ClientId::named(format!("subject {subject}").as_bytes())));
        }
        let name = request.headers.get(CLIENT_HEADER).filter(|name| !name.is_empty());
        let address = request.extensions.get::<ConnectInfo<SocketAddr>>();
        let name = match (name, address) {
            (Some(name), _) => [b"name ", name.as_bytes()].concat(),
            (None, Some(address)) => format!("address {}", address.ip().to_canonical()).into(),
            (None, None) => Vec::new(),
        };
        Ok(Self(ClientId::named(&name)))
    }
}
