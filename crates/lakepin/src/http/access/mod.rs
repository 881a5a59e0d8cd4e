//! Who may read which tables, and the metrics.

mod line;
mod local;
mod provider;
mod sign_in;
mod token;

use std::sync::Arc;

use axum::extract::{MatchedPath, RawPathParams, Request, State};
use axum::http::{HeaderMap, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::{RequestExt, Router};
use lakepin_query::Rights;
use lakepin_query::api::{ErrorCode, QueryError};
use subtle::ConstantTimeEq;
use tracing::{Instrument, Level};

use self::line::{AccessLine, SideTables};
use self::provider::Provider;
use super::ErrorBody;
use crate::policy::{Identity, Policy, PolicyFile};
use crate::settings::Settings;

/// The ways in which a request may prove that it is allowed. With none, it must be a local one.
#[derive(Clone)]
pub struct Access {
    /// The shared token, which may do everything.
    token: Option<Arc<str>>,
    oidc: Option<(Arc<Provider>, Arc<PolicyFile>)>,
}

/// Who sent a request. Every request to a guarded route has one as an extension.
#[derive(Clone)]
pub enum Caller {
    /// The holder of the shared token, or a local program where there is none.
    Operator,
    /// The subject of an OIDC token, with the policy as it was when the request came.
    Subject(Identity, Arc<Policy>, SideTables),
}

impl Caller {
    pub fn subject(&self) -> Option<&str> {
        match self {
            Self::Operator => None,
            Self::Subject(identity, ..) => Some(&identity.subject),
        }
    }

    /// Every policy since the request came must allow it, since any of them may judge the table's files.
    pub fn may_search(&self, table: &str) -> bool {
        match self {
            Self::Operator => true,
            Self::Subject(identity, policy, _) => {
                policy.and_later().all(|it| it.lets_search(identity, table))
            }
        }
    }

    /// What its subqueries may read.
    pub fn rights(self) -> Rights {
        let Self::Subject(.., sides) = &self else { return Rights::All };
        let sides = sides.clone();
        Rights::Checked(Arc::new(move |table| {
            let verdict = self.check("", Some(table));
            sides.note(table, verdict.is_ok());
            verdict
        }))
    }

    /// Checks the route with the pattern `route`, whose path may name a `table`. A route that this
    /// does not know is closed to subjects, so a new one cannot be open by mistake.
    fn check(&self, route: &str, table: Option<&str>) -> Result<(), QueryError> {
        let Self::Subject(identity, policy, _) = self else { return Ok(()) };
        let (is_allowed, action) = match (route, table) {
            (_, Some(table)) => (self.may_search(table), format!("search {table}")),
            // The listing leaves out the tables that the caller may not search.
            ("/v1/tables", _) => return Ok(()),
            ("/metrics", _) => (policy.lets_read_metrics(identity), "read the metrics".into()),
            ("/v1/queries" | "/v1/queries/{id}", _) => {
                (policy.lets_manage_queries(identity), "list or cancel queries".into())
            }
            _ => (false, format!("use {route}")),
        };
        let refusal = || format!("the access policy does not let {} {action}", identity.subject);
        is_allowed.then_some(()).ok_or_else(|| ErrorCode::Forbidden.because(refusal()))
    }
}

impl Access {
    /// Reads the policy. The identity provider is first asked when a token comes, so that a node can
    /// start while it is down.
    pub fn new(settings: &Settings) -> anyhow::Result<Self> {
        let oidc = match settings.oidc.checked()? {
            Some((issuer, policy)) => {
                Some((Provider::new(issuer, &settings.oidc)?, settings.oidc.policy(policy)?))
            }
            None => None,
        };
        Ok(Self { token: settings.token().map(Arc::from), oidc })
    }

    /// Puts `routes` behind this check.
    pub(super) fn guard<S: Clone + Send + Sync + 'static>(self, routes: Router<S>) -> Router<S> {
        routes.route_layer(from_fn_with_state(self, admit))
    }

    /// The routes with which the web page gets a token. They need none.
    pub(super) fn sign_in_routes<S: Clone + Send + Sync + 'static>(&self) -> Router<S> {
        sign_in::routes(self.oidc.as_ref().map(|(provider, _)| provider.clone()))
    }

    async fn identify(&self, headers: &HeaderMap) -> Result<Caller, QueryError> {
        let refuse = |cause| ErrorCode::Unauthorized.because(cause);
        let text = |name| {
            headers.get(name).map(|value| str::from_utf8(value.as_bytes()).unwrap_or_default())
        };
        if self.token.is_none() && self.oidc.is_none() {
            local::check(text(header::HOST), text(header::ORIGIN)).map_err(refuse)?;
            return Ok(Caller::Operator);
        }
        let given = text(header::AUTHORIZATION).and_then(bearer_token);
        let given =
            given.ok_or_else(|| refuse("send the header `Authorization: Bearer <token>`"))?;
        if self.token.as_ref().is_some_and(|ours| given.as_bytes().ct_eq(ours.as_bytes()).into()) {
            return Ok(Caller::Operator);
        }
        let Some((provider, policy)) = &self.oidc else {
            return Err(refuse("the bearer token is wrong"));
        };
        let (claims, policy) = (provider.verify(given).await?, policy.current());
        Ok(Caller::Subject(policy.identify(&claims)?, policy, SideTables::default()))
    }
}

fn bearer_token(authorization: &str) -> Option<&str> {
    let (scheme, token) = authorization.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

async fn admit(State(access): State<Access>, mut request: Request, next: Next) -> Response {
    let caller = match access.identify(request.headers()).await {
        Ok(caller) => caller,
        Err(error) => return refuse(request, error).await,
    };
    request.extensions_mut().insert(caller.clone());
    let (Some(subject), Caller::Subject(.., sides)) = (caller.subject(), &caller) else {
        return next.run(request).await;
    };

    let parameters = request.extract_parts::<RawPathParams>().await.ok();
    let table = parameters.iter().flatten().find(|(name, _)| *name == "table").map(|(_, it)| it);
    let route = request.extensions().get::<MatchedPath>().cloned();
    let route = route.as_ref().map_or("", MatchedPath::as_str);
    // The web page asks for the listing every few seconds.
    let mut line = (route != "/v1/tables").then(|| AccessLine::new(subject, route, table, sides));
    let response = match caller.check(route, table) {
        Ok(()) => {
            let span = tracing::span!(Level::WARN, "caller", subject);
            let response = next.run(request).instrument(span).await;
            // A table's files are judged by the policy of a later moment, which must allow the caller too.
            let sides = sides.allowed();
            let mut tables = [table].into_iter().chain(sides.iter().map(|it| Some(it.as_str())));
            let still_allowed = tables.try_for_each(|table| caller.check(route, table));
            still_allowed.map_or_else(|error| ErrorBody::from(error).into_response(), |()| response)
        }
        Err(error) => refuse(request, error).await,
    };
    if let Some(line) = &mut line {
        let id = response.headers().get("x-request-id").and_then(|id| id.to_str().ok());
        line.note_reply(response.status().as_u16(), id);
    }
    response
}

async fn refuse(request: Request, error: QueryError) -> Response {
    super::request::discard(request.into_body()).await;
    ErrorBody::from(error).into_response()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::http::client::ClientLabel;

    #[tokio::test]
    async fn a_subject_gets_one_share_whatever_it_calls_itself() {
        let client = async |subject: &str, name: &str| {
            let policy = Arc::new(Policy::default());
            let identity = policy.identify(&serde_json::json!({"sub": subject})).unwrap();
            let request = Request::builder().header("x-lakepin-client", name);
            let mut request = request
                .extension(Caller::Subject(identity, policy, SideTables::default()))
                .body(().into())
                .unwrap();
            let Ok(ClientLabel(id)) = Request::extract_parts(&mut request).await;
            id
        };
        assert_eq!(client("ada", "one").await, client("ada", "two").await);
        assert_ne!(client("ada", "one").await, client("bob", "one").await);
    }

    #[tokio::test]
    async fn only_the_whole_token_passes() {
        let access = Access { token: Some("abc".into()), oidc: None };
        for (value, passes) in [
            ("Bearer abc", true),
            ("bearer abc", true),
            ("Bearer ab", false),
            ("Bearer ", false),
            ("Basic abc", false),
            ("abc", false),
        ] {
            let headers = HeaderMap::from_iter([(header::AUTHORIZATION, value.parse().unwrap())]);
            assert_eq!(access.identify(&headers).await.is_ok(), passes, "{value}");
        }
        assert!(access.identify(&HeaderMap::new()).await.is_err());
    }
}
