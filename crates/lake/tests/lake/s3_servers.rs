//! S3 servers and keys that differ from the usual.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::extract::{ConnectInfo, State};
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use lakepin_lake::{Habits, Storage};
use parking_lot::Mutex;

use crate::{s3_settings, serve};

type Requests = Arc<Mutex<Vec<String>>>;
type Refusal = fn(&Uri, &HeaderMap) -> Option<Response>;

/// Storage on a server that notes each request, and serves it unless it has a `refusal`.
async fn server(refusal: Refusal) -> (Storage, Requests) {
    let answer = async move |seen: State<Requests>, method: Method, uri: Uri, head, _: Bytes| {
        seen.lock().push(format!("{method} {uri}"));
        let part = [("etag", "1"), ("content-range", "bytes 0-4/5")];
        let status = if HeaderMap::contains_key(&head, "range") { 206 } else { 200 };
        let served = (StatusCode::from_u16(status).unwrap(), part, "bytes");
        refusal(&uri, &head).unwrap_or_else(|| served.into_response())
    };
    let requests = Requests::default();
    let url = serve(Router::new().fallback(answer).with_state(requests.clone())).await;
    (Storage::default().with_properties(&s3_settings(&url, "key")), requests)
}

/// The names of the headers that a request to `region` signs, if it is signed for that region.
fn signed_for(region: &str, headers: &HeaderMap) -> Option<String> {
    let (_, rest) =
        headers["authorization"].to_str().unwrap().split_once(&format!("/{region}/"))?;
    Some(rest.split(", ").nth(1)?.to_owned())
}

#[tokio::test]
async fn a_bucket_in_another_region_costs_one_more_request_once() {
    let redirect: Refusal = |_, headers| {
        let moved = (StatusCode::MOVED_PERMANENTLY, [("x-amz-bucket-region", "eu-west-3")]);
        let signed = signed_for("eu-west-3", headers);
        assert!(signed.iter().all(|names| !names.contains("authorization")));
        signed.is_none().then(|| moved.into_response())
    };
    let (storage, requests) = server(redirect).await;
    storage.put("s3://lake/a", "bytes".into()).await.unwrap();
    assert_eq!(storage.get_range("s3://lake/a", 0..5).await.unwrap(), "bytes");
    assert_eq!(requests.lock()[..3], ["PUT /lake/a", "PUT /lake/a", "GET /lake/a"]);

    let (storage, _) = server(redirect).await;
    assert_eq!(storage.get_range("s3://lake/a", 0..5).await.unwrap(), "bytes");
}

#[tokio::test]
async fn a_store_that_cannot_delete_many_keys_at_once_is_asked_only_once() {
    let (storage, requests) =
        server(|uri, _| uri.query().map(|_| StatusCode::NOT_IMPLEMENTED.into_response())).await;
    storage.delete_in("s3://lake/f", ["a&b".to_owned(), "c d".to_owned()]).await.unwrap();
    storage.delete("s3://lake/e").await.unwrap();
    requests.lock().sort();
    let sent =
        ["DELETE /lake/e", "DELETE /lake/f/a%26b", "DELETE /lake/f/c%20d", "POST /lake?delete"];
    assert_eq!(*requests.lock(), sent);

    let (storage, _) = server(|uri, _| {
        Some(uri.query().map_or(StatusCode::FORBIDDEN, |_| StatusCode::BAD_REQUEST).into_response())
    })
    .await;
    assert!(storage.delete("s3://lake/e").await.unwrap_err().to_string().contains("403"));
}

#[tokio::test]
async fn keys_with_empty_parts_are_sent_as_they_are() {
    let (storage, requests) = server(|_, _| None).await;
    for key in ["db//t/a", "/t/a", "a b//c///d"] {
        let file = format!("s3://lake/{key}");
        storage.put(&file, "bytes".into()).await.unwrap();
        assert_eq!(storage.get_range(&file, 0..5).await.unwrap(), "bytes");
        storage.delete(&file).await.unwrap();
        let sent =
            ["PUT", "GET", "DELETE"].map(|m| format!("{m} /lake/{}", key.replace(' ', "%20")));
        let mut seen = std::mem::take(&mut *requests.lock());
        // A read that is slow is sent twice.
        seen.dedup();
        assert_eq!(seen, sent);
    }
}

#[tokio::test]
async fn a_store_that_throttles_gets_no_further_request_or_connection_for_that() {
    let (peers, methods) = (Arc::new(Mutex::new(HashSet::new())), Requests::default());
    let (seen_peers, seen_methods) = (peers.clone(), methods.clone());
    let answer = async move |ConnectInfo(peer): ConnectInfo<SocketAddr>, method: Method| {
        seen_peers.lock().insert(peer);
        seen_methods.lock().push(method.to_string());
        (StatusCode::SERVICE_UNAVAILABLE, "<Error><Code>SlowDown</Code></Error>")
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let app = Router::new().fallback(answer).into_make_service_with_connect_info::<SocketAddr>();
    tokio::spawn(async { axum::serve(listener, app).await });
    let storage = Storage::default().with_properties(&s3_settings(&url, "key"));
    for _ in 0..10 {
        storage.get_range("s3://lake/a", 0..5).await.unwrap_err();
    }
    assert!(methods.lock().iter().all(|method| method == "GET"));
    assert!(peers.lock().len() < methods.lock().len() / 2);
}

#[tokio::test]
async fn the_headers_of_replies_tell_what_a_bucket_does_to_its_files() {
    let (storage, requests) = server(|uri, _| {
        let rule = r#"expiry-date="Fri, 23 Dec 2050 00:00:00 GMT", rule-id="old""#;
        let kms = ("x-amz-server-side-encryption", "aws:kms");
        let header = match uri.path() {
            "/lake/keyed" => [kms, ("x-amz-server-side-encryption-bucket-key-enabled", "true")],
            "/lake/kms" => [kms, ("server", "AmazonS3")],
            "/lake/restored" => [("x-amz-storage-class", "GLACIER"), ("x-amz-restore", rule)],
            "/lake/old" => [("x-amz-archive-status", "ARCHIVE_ACCESS"), ("x-amz-expiration", rule)],
            _ => [("x-amz-abort-date", "Fri, 23 Dec 2050 00:00:00 GMT"), ("etag", "1")],
        };
        let body =
            "<InitiateMultipartUploadResult><UploadId>7</UploadId></InitiateMultipartUploadResult>";
        Some((header, body).into_response())
    })
    .await;
    let plain = Habits::default();
    for (key, habits) in [
        ("keyed", plain),
        ("kms", Habits { calls_kms: true, bills_stray_parts: true, ..plain }),
        ("restored", plain),
        ("old", Habits { is_archived: true, expires: true, ..plain }),
    ] {
        assert_eq!(storage.habits(&format!("s3://lake/{key}")).await, Ok(habits));
    }
    assert_eq!(storage.removes_stray_parts("s3://lake/kms").await, Ok(false));
    assert_eq!(storage.removes_stray_parts("s3://lake/ruled").await, Ok(true));
    assert_eq!(requests.lock().last().unwrap(), "DELETE /lake/ruled?uploadId=7");
}

/// H170.
#[tokio::test]
async fn many_deletions_keep_below_the_stores_rate_and_outlast_keys_that_fail() {
    let batches = Arc::new(Mutex::new(Vec::<Vec<String>>::new()));
    let seen = batches.clone();
    let answer = async move |body: String| {
        let keys = body.split("<Key>").skip(1).map(|rest| rest.split('<').next().unwrap());
        let (keys, mut seen): (Vec<_>, _) = (keys.map(str::to_owned).collect(), seen.lock());
        let is_new = |key: &String| !seen.iter().any(|batch| batch.contains(key));
        let failed =
            keys.iter().filter(|key| *key == "f/7" || (key.ends_with("99") && is_new(key)));
        let error = |key| {
            format!("<Error><Key>{key}</Key><Code>SlowDown</Code><Message>no</Message></Error>")
        };
        let errors: String = failed.map(error).collect();
        seen.push(keys);
        format!("<DeleteResult><Deleted><Key>f/0</Key></Deleted>{errors}</DeleteResult>")
    };
    let url = serve(Router::new().fallback(answer)).await;
    let (storage, began) =
        (Storage::default().with_properties(&s3_settings(&url, "key")), Instant::now());
    let deleted = storage.delete_in("s3://lake/f", (0..2000).map(|name| name.to_string())).await;
    assert!(deleted.unwrap_err().to_string().contains("f/7"));
    assert!(began.elapsed() > Duration::from_secs_f64(2000.0 / 3500.0));
    let batches = batches.lock();
    assert!(batches.iter().all(|batch| batch.len() <= 250));
    let tries = |name| batches.iter().flatten().filter(|key| **key == format!("f/{name}")).count();
    assert_eq!([0, 7, 99, 1998, 1999].map(tries), [1, 4, 2, 1, 2]);
}

/// H170.
#[tokio::test]
async fn a_healthy_bucket_does_not_weaken_the_back_off_from_one_that_throttles() {
    let (storage, requests) = server(|uri, _| {
        uri.path().starts_with("/busy/").then(|| StatusCode::SERVICE_UNAVAILABLE.into_response())
    })
    .await;
    for _ in 0..3 {
        storage.get("s3://busy/a").await.unwrap_err();
    }
    for _ in 0..20 {
        storage.get_range("s3://lake/a", 0..5).await.unwrap();
    }
    requests.lock().clear();
    storage.get("s3://busy/a").await.unwrap_err();
    // A read that is slow is sent twice.
    assert!(requests.lock().len() <= 2, "{:?}", requests.lock());
}
