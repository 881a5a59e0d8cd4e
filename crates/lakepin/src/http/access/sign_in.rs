//! How the web page gets a token: OpenID Connect's authorization code flow, with PKCE.
//!
//! The page keeps the flow's state in its tab, so the two calls may reach different nodes, and no
//! token appears in an address or a cookie.

use std::sync::Arc;

use axum::extract::State;
use axum::extract::rejection::JsonRejection;
use axum::routing::post;
use axum::{Json, Router};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use lakepin_query::api::{ErrorCode, QueryError};
use reqwest::Url;
use serde::Deserialize;
use serde_json::{Value, json};
use uuid::Uuid;

use super::provider::{OidcClient, Provider, secure_url, unavailable};
use crate::http::ErrorBody;

type MaybeProvider = State<Option<Arc<Provider>>>;

#[derive(Deserialize)]
struct Start {
    /// The page's own address. The provider accepts only those that are registered for the client.
    redirect_uri: String,
}

#[derive(Deserialize)]
struct Finish {
    redirect_uri: String,
    code: String,
    verifier: String,
}

pub(super) fn routes<S: Clone + Send + Sync + 'static>(
    provider: Option<Arc<Provider>>,
) -> Router<S> {
    let routes = Router::new().route("/web/sign-in", post(start));
    routes.route("/web/token", post(finish)).with_state(provider)
}

/// Gives the provider's address for signing in, and what the page must keep until it returns.
async fn start(
    State(provider): MaybeProvider,
    body: Result<Json<Start>, JsonRejection>,
) -> Result<Json<Value>, ErrorBody> {
    let (provider, client) = with_client(&provider)?;
    let Json(start) = body.map_err(|cause| ErrorCode::BadRequest.because(cause))?;
    let random = || Uuid::new_v4().simple().to_string();
    let (state, verifier) = (random(), random() + &random());
    let hash = ring::digest::digest(&ring::digest::SHA256, verifier.as_bytes());
    let mut url = endpoint(&provider.published().await?.discovery.authorization_endpoint)?;
    url.query_pairs_mut().extend_pairs([
        ("response_type", "code"),
        ("client_id", &client.id),
        ("redirect_uri", &start.redirect_uri),
        ("scope", &client.scope),
        ("state", &state),
        ("code_challenge", &BASE64_URL_SAFE_NO_PAD.encode(hash)),
        ("code_challenge_method", "S256"),
    ]);
    Ok(Json(json!({"url": url.as_str(), "state": state, "verifier": verifier})))
}

/// Exchanges the code that the page came back with for an ID token.
async fn finish(
    State(provider): MaybeProvider,
    body: Result<Json<Finish>, JsonRejection>,
) -> Result<Json<Value>, ErrorBody> {
    let (provider, client) = with_client(&provider)?;
    let Json(finish) = body.map_err(|cause| ErrorCode::BadRequest.because(cause))?;
    let url = endpoint(&provider.published().await?.discovery.token_endpoint)?;
    let mut request = provider.http.post(url).form(&[
        ("grant_type", "authorization_code"),
        ("client_id", &client.id),
        ("redirect_uri", &finish.redirect_uri),
        ("code", &finish.code),
        ("code_verifier", &finish.verifier),
    ]);
    if let Some(secret) = &client.secret {
        let escaped =
            |text: &str| form_urlencoded::byte_serialize(text.as_bytes()).collect::<String>();
        request = request.basic_auth(escaped(&client.id), Some(escaped(secret)));
    }
    let reply = request.send().await.map_err(unavailable)?;
    let reply: Value = reply.json().await.map_err(unavailable)?;
    let token = reply["id_token"].as_str().ok_or_else(|| {
        let cause = reply["error_description"].as_str().or(reply["error"].as_str());
        let cause = cause.unwrap_or("it gave no ID token");
        ErrorCode::Unauthorized.because(format!("the identity provider refused: {cause}"))
    })?;
    Ok(Json(json!({"token": token})))
}

fn with_client(
    provider: &Option<Arc<Provider>>,
) -> Result<(&Arc<Provider>, &OidcClient), QueryError> {
    let both = provider.as_ref().and_then(|provider| Some((provider, provider.client.as_ref()?)));
    both.ok_or_else(|| ErrorCode::NotFound.because("this node has no --oidc-client-id"))
}

fn endpoint(published: &Option<String>) -> Result<Url, QueryError> {
    let url = published.as_deref().ok_or_else(|| unavailable("it does not sign people in"))?;
    secure_url(url).map_err(unavailable)
}
