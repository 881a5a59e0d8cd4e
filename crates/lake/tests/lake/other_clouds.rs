//! What the settings for Google's and Azure's stores put in a request.

use axum::Router;
use axum::http::{HeaderMap, StatusCode, Uri};
use lakepin_lake::{Properties, Storage};

use crate::serve;

const BLOB: &str = "abfss://lake@robots.dfs.core.windows.net/a";

/// Storage with `settings`, in which `HOST` stands for the server of `routes`.
async fn storage(routes: Router, settings: &str) -> Storage {
    let settings = settings.replace("HOST", serve(routes).await.trim_start_matches("http://"));
    let pairs = settings.split(' ').map(|setting| setting.split_once('=').unwrap());
    let properties: Properties = pairs.map(|(key, value)| (key.into(), value.into())).collect();
    Storage::default().with_properties(&properties)
}

#[tokio::test]
async fn each_spelling_of_a_setting_reaches_the_request() {
    let echo = async |uri: Uri, headers: HeaderMap| {
        let who = headers.get("authorization").map_or("", |value| value.to_str().unwrap());
        let stored = [("etag", "1"), ("last-modified", "Tue, 05 Jan 2027 10:00:00 GMT")];
        (stored, format!("{uri} {}", who.split(':').next().unwrap()))
    };
    let token = async || r#"{"access_token": "of-principal", "expires_in": 3600}"#;
    let routes = Router::new().route("/tenant/oauth2/v2.0/token", axum::routing::post(token));
    let routes = routes.fallback(echo);
    let signed = "/lake/a?sv=1&sig=a%2Bb%3D ";
    for (location, settings, sent) in [
        ("gs://lake/a", "gcs.service.host=http://HOST/ gcs.oauth2.token=t", "/lake/a Bearer t"),
        (BLOB, "adls.endpoint=http://HOST adls.token=t", "/lake/a Bearer t"),
        (BLOB, "adls.endpoint=http://HOST adls.sas-token=?sv=1&sig=a+b%3D", signed),
        (BLOB, "adls.endpoint=http://HOST adls.sas-token.robots=sv=1&sig=a%2Bb%3D", signed),
        (
            BLOB,
            "adls.connection-string.robots.dfs.core.windows.net=http://HOST \
             adls.sas-token.other.dfs.core.windows.net=sig=wrong \
             adls.sas-token.robots.dfs.core.windows.net=sv=1&sig=a%2Bb%3D",
            signed,
        ),
        (
            BLOB,
            "adls.blob-storage-authority=HOST adls.blob-storage-scheme=http adls.account-key=aHVzaA==",
            "/robots/lake/a SharedKey robots",
        ),
        (
            "abfs://lake/a",
            "adls.connection-string=AccountName=robots;AccountKey=aHVzaA==;BlobEndpoint=http://HOST",
            "/lake/a SharedKey robots",
        ),
        (
            BLOB,
            "adls.endpoint=http://HOST adls.authority-host=http://HOST adls.tenant-id=tenant \
             adls.client-id=me adls.client-secret=hush",
            "/lake/a Bearer of-principal",
        ),
    ] {
        let read = storage(routes.clone(), settings).await.get(location).await;
        assert_eq!(read.unwrap(), sent, "{settings}");
    }
}

#[tokio::test]
async fn one_accounts_credentials_are_not_sent_for_another() {
    let routes = Router::new().fallback(async || StatusCode::NOT_FOUND);
    let settings = "adls.endpoint=http://HOST adls.account-name=other adls.sas-token=sig=hush";
    let error = storage(routes, settings).await.get(BLOB).await.unwrap_err().to_string();
    assert!(error.contains("for the Azure account other, not robots"), "{error}");
}

#[tokio::test]
async fn no_error_shows_a_signature() {
    let routes = Router::new().fallback(async || StatusCode::FORBIDDEN);
    let storage = storage(routes, "adls.endpoint=http://HOST adls.sas-token=sig=hush").await;
    for error in [
        storage.get(BLOB).await.unwrap_err(),
        storage.put(BLOB, "bytes".into()).await.unwrap_err(),
        storage.list(BLOB).await.unwrap_err(),
        storage.delete(BLOB).await.unwrap_err(),
    ] {
        assert!(
            error.to_string().contains("403") && !error.to_string().contains("hush"),
            "{error}"
        );
    }
}
