//! What the settings for Google's and Azure's stores put in a request.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::Router;
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use lakepin_lake::{FileLook, Properties, Storage};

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
async fn no_error_shows_a_secret_in_an_endpoint() {
    let keys = "s3.region=us-east-1 s3.access-key-id=id s3.secret-access-key=key";
    for endpoint in ["http://me:hush@HOST", "http://me:a/hush#@HOST", "http://HOST/?sig=hush"] {
        for (location, settings) in [
            ("s3://lake/a", format!("s3.endpoint={endpoint} {keys}")),
            ("gs://lake/a", format!("gcs.service.host={endpoint} gcs.oauth2.token=t")),
            (BLOB, format!("adls.endpoint={endpoint} adls.token=t")),
        ] {
            let routes = Router::new().fallback(async || StatusCode::FORBIDDEN);
            let error =
                storage(routes, &settings).await.get(location).await.unwrap_err().to_string();
            assert!(!error.contains("hush"), "{error}");
            assert_eq!(error.contains("403 Forbidden"), endpoint.contains('@'), "{error}");
        }
    }
}

#[tokio::test]
async fn a_delete_that_is_throttled_or_timed_out_is_sent_again() {
    let keys = "s3.region=us-east-1 s3.access-key-id=id s3.secret-access-key=key";
    for (folder, settings) in [
        (BLOB, "adls.endpoint=http://HOST adls.token=t".to_owned()),
        ("s3://lake//a", format!("s3.endpoint=http://HOST {keys}")),
    ] {
        let requests = Arc::new(AtomicUsize::new(0));
        let answer = async move || match requests.fetch_add(1, Ordering::Relaxed) % 20 {
            0 => StatusCode::SERVICE_UNAVAILABLE,
            10 => StatusCode::REQUEST_TIMEOUT,
            _ => StatusCode::ACCEPTED,
        };
        let storage = storage(Router::new().fallback(answer), &settings).await;
        storage.delete_in(folder, (0..100).map(|name| name.to_string())).await.unwrap();
    }
}

#[tokio::test]
async fn a_file_that_google_has_stored_again_can_still_be_replaced() {
    let generation = Arc::new(AtomicUsize::new(1));
    let shown = generation.clone();
    let answer = async move |method: Method, headers: HeaderMap| {
        let now = shown.load(Ordering::Relaxed).to_string();
        let is_stale = method == Method::PUT && headers["x-goog-if-generation-match"] != now;
        let status = if is_stale { StatusCode::PRECONDITION_FAILED } else { StatusCode::OK };
        // The contents change with the third generation.
        let etag = if &*now < "3" { "first" } else { "other" };
        let stored = [("etag", etag), ("last-modified", "Tue, 05 Jan 2027 10:00:00 GMT")];
        (status, stored, [("x-goog-generation", now)], "state")
    };
    let settings = "gcs.service.host=http://HOST gcs.oauth2.token=t";
    let (storage, file) = (storage(Router::new().fallback(answer), settings).await, "gs://lake/a");
    let Ok(FileLook::Changed(_, revision)) = storage.get_if_changed(file, None).await else {
        panic!()
    };
    for is_replaced in [true, false] {
        generation.fetch_add(1, Ordering::Relaxed);
        let replaced = storage.replace(file, "next".into(), Some(&revision)).await.unwrap();
        assert_eq!(replaced.is_some(), is_replaced);
    }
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

/// H931.
#[tokio::test]
async fn on_google_anothers_write_of_a_shared_file_is_as_good_as_our_own() {
    let writes = Arc::new(AtomicUsize::new(0));
    let counted = writes.clone();
    // Another process wins the second that we write in, and every later one.
    let answer = async move |method: Method| {
        let status = match (method == Method::PUT, counted.load(Ordering::Relaxed)) {
            (true, _) => StatusCode::TOO_MANY_REQUESTS,
            (false, 0) => StatusCode::NOT_FOUND,
            (false, _) => StatusCode::OK,
        };
        counted.fetch_add(usize::from(method == Method::PUT), Ordering::Relaxed);
        let stored = [("etag", "1"), ("last-modified", "Tue, 05 Jan 2027 10:00:00 GMT")];
        (status, stored, "<Code>rung</Code>")
    };
    let settings = "gcs.service.host=http://HOST gcs.oauth2.token=t";
    let storage = storage(Router::new().fallback(answer), settings).await;
    let ring = |contents: &'static str| storage.put_shared("gs://lake/bell", contents.into());
    ring("<Code>rung</Code>").await.unwrap();
    assert!(ring("other contents").await.is_err());
    let before = writes.load(Ordering::Relaxed);
    ring("<Code>rung</Code>").await.unwrap();
    assert_eq!(writes.load(Ordering::Relaxed), before);
}

/// H170.
#[tokio::test]
async fn google_gets_one_write_a_second_to_a_file() {
    let answer = async || [("etag", "1"), ("x-goog-generation", "1")];
    let settings = "gcs.service.host=http://HOST gcs.oauth2.token=t";
    let storage = storage(Router::new().fallback(answer), settings).await;
    let (began, mut revision) = (std::time::Instant::now(), None);
    for _ in 0..3 {
        let written = storage.replace("gs://lake/paced", "state".into(), revision.as_ref()).await;
        revision = written.unwrap();
    }
    assert!(revision.is_some() && began.elapsed().as_secs() >= 2);
}
