//! S3 servers and keys that differ from the usual.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use lakepin_lake::Storage;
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
