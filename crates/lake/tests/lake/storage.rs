//! Local files, and an S3 server that misbehaves.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::Router;
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use lakepin_lake::{Error, Storage};

use crate::{s3_settings, serve};

/// Storage on a server that gives `answer` the number of earlier requests.
async fn s3<F: Future<Output = Response> + Send + 'static>(
    answer: fn(usize, Uri, HeaderMap) -> F,
) -> Storage {
    let requests = Arc::new(AtomicUsize::new(0));
    let handler =
        move |uri, headers| answer(requests.fetch_add(1, Ordering::Relaxed), uri, headers);
    Storage::default()
        .with_properties(&s3_settings(&serve(Router::new().fallback(handler)).await, "key"))
}

#[tokio::test]
async fn s3_keys_are_sent_literally() {
    let storage = s3(|_, uri, _| async move { uri.to_string().into_response() }).await;
    for scheme in ["s3", "s3a", "s3n"] {
        let sent =
            storage.get(&format!("{scheme}://lake/task=pick+up%2Fcup%231/a#b")).await.unwrap();
        assert_eq!(sent, "/lake/task%3Dpick%2Bup%252Fcup%25231/a%23b");
    }
}

#[tokio::test]
async fn a_read_outlasts_throttling_and_a_stall() {
    let answer = |earlier, _, _| async move {
        match earlier {
            0 | 1 => StatusCode::SERVICE_UNAVAILABLE.into_response(),
            2 => std::future::pending().await,
            _ => "at last".into_response(),
        }
    };
    assert_eq!(s3(answer).await.get("s3://lake/a").await.unwrap(), "at last");
}

#[tokio::test]
async fn a_refusal_names_its_cause_and_no_secret() {
    let echo = |_, _, headers: HeaderMap| async move {
        let xml = format!(
            "<Error><Code>SignatureDoesNotMatch</Code><CanonicalRequest>{headers:?}</CanonicalRequest></Error>"
        );
        assert!(xml.contains("hush-session"));
        (StatusCode::FORBIDDEN, xml).into_response()
    };
    let storage = s3(echo).await;
    let error = storage.get("s3://lake/a").await.unwrap_err();
    let shown =
        format!("{error} {storage:?} {:?}", storage.source(&"s3://lake/a".into(), 1).unwrap());
    assert!(shown.contains("SignatureDoesNotMatch") && !shown.contains("hush"), "{shown}");
}

async fn conforms(storage: &Storage, root: &str) {
    let file = format!("{root}/deep/x%2Fy");
    assert_eq!(storage.list(root).await, Ok(Vec::new()));
    assert_eq!(storage.get(&file).await, Err(Error::Missing(file.clone())));
    for (bytes, holds) in [("mine", true), ("yours", false), ("mine", true)] {
        assert_eq!(storage.put_if_absent(&file, bytes.into()).await, Ok(holds));
    }
    storage.put(&file, "replaced".into()).await.unwrap();
    assert_eq!(storage.get_range(&file, 2..5).await.unwrap(), "pla");
    let listed = storage.list(root).await.unwrap();
    assert_eq!(
        listed.iter().map(|file| (&*file.name, file.size)).collect::<Vec<_>>(),
        [("deep/x%2Fy", 8)]
    );
    for _ in 0..2 {
        storage.delete(&file).await.unwrap();
        assert_eq!(storage.size(&file).await, Ok(None));
    }
    let mut large = vec![0; 2 * Storage::PART_BYTES + 5];
    fastrand::Rng::with_seed(1).fill(&mut large);
    storage.put(&file, large.clone().into()).await.unwrap();
    assert!(storage.get(&file).await.unwrap() == large);
    storage.delete_folder(root).await.unwrap();
    assert_eq!(storage.list(root).await, Ok(Vec::new()));
}

#[tokio::test]
async fn local_files_conform_under_their_literal_names() {
    let folder = tempfile::tempdir().unwrap();
    let (storage, root) =
        (Storage::default(), format!("file://{}/a b%20#c", folder.path().display()));
    conforms(&storage, &root).await;
    assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 0);
    storage.put(&root, "x".into()).await.unwrap();
    assert_eq!(std::fs::read(folder.path().join("a b%20#c")).unwrap(), b"x");
}

#[tokio::test]
async fn an_outside_s3_server_conforms() {
    let Ok(folder) = std::env::var("LAKEPIN_TEST_S3") else { return };
    conforms(&Storage::default(), &format!("{folder}/{} a+b%20#c", fastrand::u64(..))).await;
}
