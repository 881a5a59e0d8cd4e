//! Who may read tables and metrics.

use std::net::IpAddr;
use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, header};
use axum::middleware::map_request_with_state;
use lakepin_query::api::ErrorCode;
use subtle::ConstantTimeEq;

use super::ErrorBody;

#[derive(Clone)]
pub enum Access {
    /// Whoever sends this bearer token.
    Token(Arc<str>),
    /// Any program on this machine, but no web page except the node's own.
    Local,
}

impl Access {
    pub fn new(token: Option<&str>) -> Self {
        token.map_or(Self::Local, |token| Self::Token(token.into()))
    }

    /// Puts `routes` behind this check.
    pub(super) fn guard<S: Clone + Send + Sync + 'static>(self, routes: Router<S>) -> Router<S> {
        routes.route_layer(map_request_with_state(self, admit))
    }

    fn check(&self, headers: &HeaderMap) -> Result<(), &'static str> {
        let text = |name| {
            headers.get(name).map(|value| str::from_utf8(value.as_bytes()).unwrap_or_default())
        };
        match self {
            Self::Token(token) => check_token(token, text(header::AUTHORIZATION)),
            Self::Local => check_local(text(header::HOST), text(header::ORIGIN)),
        }
    }
}

async fn admit(State(access): State<Access>, request: Request) -> Result<Request, ErrorBody> {
    access.check(request.headers()).map_err(|cause| ErrorCode::Unauthorized.because(cause))?;
    Ok(request)
}

fn check_token(token: &str, authorization: Option<&str>) -> Result<(), &'static str> {
    let (_, given) = authorization
        .and_then(|value| value.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        .ok_or("send the header `Authorization: Bearer <LAKEPIN_TOKEN>`")?;
    let is_right = given.trim().as_bytes().ct_eq(token.trim().as_bytes());
    bool::from(is_right).then_some(()).ok_or("the bearer token is wrong")
}

/// A browser names another origin's page in `Origin`. A page that has pointed its own DNS name at
/// this machine counts as the same origin, but that name shows in `Host`.
fn check_local(host: Option<&str>, origin: Option<&str>) -> Result<(), &'static str> {
    if !host.is_none_or(is_beyond_dns) {
        return Err("without LAKEPIN_TOKEN, a node answers only to `localhost` or an IP address");
    }
    let is_own =
        |origin: &str| origin.split_once("://").is_some_and(|(_, from)| Some(from) == host);
    origin
        .is_none_or(is_own)
        .then_some(())
        .ok_or("a web page of another origin may not query this node")
}

fn is_beyond_dns(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host();
        name.eq_ignore_ascii_case("localhost")
            || name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn without_a_token_only_programs_and_the_own_page_pass() {
        for (host, origin, passes) in [
            ("127.0.0.1:7470", None, true),
            ("[::1]:7470", None, true),
            ("localhost:7470", Some("http://localhost:7470"), true),
            ("localhost:7470", Some("http://localhost:8080"), false),
            ("127.0.0.1:7470", Some("https://pages.example"), false),
            ("127.0.0.1:7470", Some("null"), false),
            ("pages.example:7470", Some("http://pages.example:7470"), false),
            ("localhost.pages.example", None, false),
        ] {
            assert_eq!(check_local(Some(host), origin).is_ok(), passes, "{host} {origin:?}");
        }
    }

    #[test]
    fn only_the_whole_token_passes() {
        for (header, passes) in [
            ("Bearer abc", true),
            ("bearer abc", true),
            ("Bearer ab", false),
            ("Bearer ", false),
            ("Basic abc", false),
            ("abc", false),
        ] {
            assert_eq!(check_token("abc", Some(header)).is_ok(), passes, "{header}");
        }
        assert!(check_token("abc", None).is_err());
    }
}
