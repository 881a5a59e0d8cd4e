//! Local files, and an S3 server that misbehaves.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use lakepin_lake::{Error, FileLook, Storage};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use crate::{no_such_key, s3_settings, serve};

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

/// The reply to a request for bytes 2 to 4 of "replaced", but for `range` and `body`.
fn part(range: &str, body: impl Into<Body>) -> Response {
    let range = [("content-range", format!("bytes {range}/8"))];
    (StatusCode::PARTIAL_CONTENT, range, body.into()).into_response()
}

fn in_pieces(pieces: [std::io::Result<&'static str>; 2]) -> Body {
    Body::from_stream(stream::iter(pieces).then(|piece| async {
        spawn_blocking(|| std::thread::sleep(Duration::from_millis(5))).await.unwrap();
        piece
    }))
}

/// Until the result is dropped the clock moves only by `advance`, so a stall of the machine repeats
/// no request. A paused clock would jump at every wait for a socket, but not while a task blocks.
fn stop_the_clock() -> impl Sized {
    tokio::time::pause();
    let (stopped, wait) = std::sync::mpsc::channel::<()>();
    spawn_blocking(move || wait.recv());
    stopped
}

#[tokio::test]
async fn a_plain_range_takes_one_request() {
    let _stopped = stop_the_clock();
    let answer = |earlier: usize, _, headers: HeaderMap| async move {
        assert_eq!(headers["range"], "bytes=2-4");
        match earlier {
            0 => part("2-4", "one"),
            1 => ([("content-length", "3")], part("2-4", in_pieces([Ok("t"), Ok("wo")])))
                .into_response(),
            2 => ([("connection", "close")], part("2-4", "end")).into_response(),
            3 => ([("x-amz-meta-long", "x".repeat(5_000))], part("2-4", "new")).into_response(),
            _ => StatusCode::FORBIDDEN.into_response(),
        }
    };
    let storage = s3(answer).await;
    for expected in ["one", "two", "end", "new"] {
        assert_eq!(storage.get_range("s3://lake/a", 2..5).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn a_range_outlasts_any_other_reply() {
    let _stopped = stop_the_clock();
    let answer = |earlier: usize, _, _| async move {
        match earlier {
            0 => StatusCode::SERVICE_UNAVAILABLE.into_response(),
            2 => part("3-5", "lac"),
            4 => part("2-4", in_pieces([Ok("p"), Ok("la")])),
            6 => {
                let cut = in_pieces([Ok("x"), Err(std::io::ErrorKind::BrokenPipe.into())]);
                ([("content-length", "3")], part("2-4", cut)).into_response()
            }
            8 => {
                tokio::time::advance(Duration::from_millis(1_100)).await;
                std::future::pending().await
            }
            10.. => no_such_key(),
            _ => part("2-4", "pla"),
        }
    };
    let (storage, file) = (s3(answer).await, "s3://lake/a");
    for _ in 0..5 {
        assert_eq!(storage.get_range(file, 2..5).await.unwrap(), "pla");
    }
    assert_eq!(storage.get_range(file, 2..5).await, Err(Error::Missing(file.into())));
}

#[tokio::test]
async fn only_the_stores_own_404_makes_a_file_absent() {
    let (store, file) = (s3(|_, _, _| async { no_such_key() }).await, "s3://lake/a");
    assert_eq!(store.size(file).await, Ok(None));
    assert_eq!(store.get_if_changed(file, None).await, Ok(FileLook::Nothing));
    let lost = |_, _, _| async { (StatusCode::NOT_FOUND, "404 page not found").into_response() };
    let gateway = s3(lost).await;
    let errors = tokio::join!(
        async { gateway.get(file).await.unwrap_err() },
        async { gateway.get_range(file, 0..1).await.unwrap_err() },
        async { gateway.get_if_changed(file, None).await.unwrap_err() },
        async { gateway.size(file).await.unwrap_err() },
        async { gateway.list(file).await.unwrap_err() },
        async { gateway.delete(file).await.unwrap_err() },
        async { gateway.replace(file, "".into(), None).await.unwrap_err() },
    );
    for error in <[Error; 7]>::from(errors) {
        assert!(error.is_transient(), "{error}");
    }
}

#[tokio::test]
async fn a_missing_bucket_makes_no_file_absent() {
    const REPLY: (StatusCode, &str) =
        (StatusCode::NOT_FOUND, "<Error><Code>NoSuchBucket</Code></Error>");
    let (store, file) = (s3(|_, _, _| async { REPLY.into_response() }).await, "s3://lake/a");
    for error in [
        store.get(file).await.unwrap_err(),
        store.get_range(file, 0..1).await.unwrap_err(),
        store.get_if_changed(file, None).await.unwrap_err(),
    ] {
        assert!(error.is_transient() && error.to_string().contains("NoSuchBucket"), "{error}");
    }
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

#[tokio::test]
async fn a_conditional_write_that_meets_another_operation_is_tried_again() {
    let answer = |earlier, _, headers: HeaderMap| async move {
        match earlier {
            0 => StatusCode::CONFLICT.into_response(),
            _ if !headers.contains_key("if-none-match") => no_such_key(),
            _ => [("etag", "1")].into_response(),
        }
    };
    assert_eq!(s3(answer).await.put_if_absent("s3://lake/a", "mine".into()).await, Ok(true));
}

/// The encryption headers of a write and then of a read, without their common prefix.
async fn encryption_headers(settings: &[(&str, &str)]) -> Result<Vec<String>, Error> {
    let seen = Arc::new(Mutex::new(Vec::new()));
    let note = async |seen: State<Arc<Mutex<Vec<String>>>>, method: Method, headers: HeaderMap| {
        for (name, value) in &headers {
            if let Some(name) = name.as_str().strip_prefix("x-amz-server-side-") {
                seen.lock().push(format!("{method} {name}: {}", value.to_str().unwrap()));
            }
        }
        ([("etag", "1")], "bytes")
    };
    let url = serve(Router::new().fallback(note).with_state(seen.clone())).await;
    let mut properties = s3_settings(&url, "key");
    properties.extend(settings.iter().map(|&(key, value)| (key.into(), value.into())));
    let storage = Storage::default().with_properties(&properties);
    storage.put("s3://lake/a", "bytes".into()).await?;
    storage.get("s3://lake/a").await?;
    let mut seen = seen.lock().clone();
    // A read that is slow is sent twice.
    seen.sort();
    seen.dedup();
    Ok(seen)
}

#[tokio::test]
async fn files_are_encrypted_as_the_table_asks() {
    let java =
        async |kind, key| encryption_headers(&[("s3.sse.type", kind), ("s3.sse.key", key)]).await;
    assert_eq!(java("none", "").await.unwrap(), [""; 0]);
    assert_eq!(java("S3", "unused").await.unwrap(), ["PUT encryption: AES256"]);
    let kms = ["PUT encryption-aws-kms-key-id: alias/lake", "PUT encryption: aws:kms"];
    assert_eq!(java("kms", "alias/lake").await.unwrap(), kms);
    let python = [("s3.server-side-encryption", "aws:kms"), ("s3.sse-kms-key-id", "alias/lake")];
    assert_eq!(encryption_headers(&python).await.unwrap(), kms);
    let managed_key = encryption_headers(&[("s3.sse.type", "dsse-kms")]).await;
    assert_eq!(managed_key.unwrap(), ["PUT encryption: aws:kms:dsse"]);

    // Only a customer's key must come with reads too. This one is 32 zero bytes.
    let key = "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=";
    let headers =
        ["algorithm: AES256", "key-md5: cLyPS3KoaSFGi/joRB3OUQ==", &format!("key: {key}")];
    let sent = |method| headers.map(|header| format!("{method} encryption-customer-{header}"));
    assert_eq!(java("custom", key).await.unwrap(), ["GET", "PUT"].map(sent).concat());
    assert!(matches!(java("rot13", "").await, Err(Error::Config(why)) if why.contains("rot13")));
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
    assert_eq!(storage.get_range(&file, 6..20).await.unwrap(), "ed");
    assert_eq!(storage.get_range(&file, 8..20).await.unwrap(), "");
    let listed = storage.list(root).await.unwrap();
    assert_eq!(
        listed.iter().map(|file| (&*file.name, file.size)).collect::<Vec<_>>(),
        [("deep/x%2Fy", 8)]
    );
    for _ in 0..2 {
        storage.delete(&file).await.unwrap();
        assert_eq!(storage.size(&file).await, Ok(None));
    }
    let first = storage.replace(&file, "first".into(), None).await.unwrap().unwrap();
    assert_eq!(storage.replace(&file, "other".into(), None).await, Ok(None));
    assert_eq!(storage.get_if_changed(&file, Some(&first)).await, Ok(FileLook::Unchanged));
    storage.replace(&file, "second".into(), Some(&first)).await.unwrap().unwrap();
    assert_eq!(storage.replace(&file, "late".into(), Some(&first)).await, Ok(None));
    let found = storage.get_if_changed(&file, Some(&first)).await.unwrap();
    let FileLook::Changed(bytes, second) = found else { panic!("{found:?}") };
    assert_eq!(bytes, "second");
    storage.replace(&file, "third".into(), Some(&second)).await.unwrap().unwrap();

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

/// Each store that a variable names.
#[tokio::test]
async fn outside_stores_conform() {
    for kind in ["S3", "GCS", "AZURE"] {
        let Ok(folder) = std::env::var(format!("LAKEPIN_TEST_{kind}")) else { continue };
        conforms(&Storage::default(), &format!("{folder}/{} a+b%20#c", fastrand::u64(..))).await;
    }
}

#[tokio::test]
async fn a_large_local_file_is_stored_whole() {
    let (folder, length) = (tempfile::tempdir().unwrap(), 2 * Storage::PART_BYTES + 1001);
    let contents = &Vec::from_iter(0..251).repeat(length / 251 + 1)[..length];
    let source = folder.path().join("source");
    std::fs::write(&source, contents).unwrap();
    let bucket = std::sync::Arc::new(object_store::memory::InMemory::new());
    let storage = Storage::with_bucket("lake", bucket);
    for location in ["s3://lake/large".to_owned(), format!("{}/copy", folder.path().display())] {
        storage.put_file(&location, std::fs::File::open(&source).unwrap()).await.unwrap();
        assert!(storage.get(&location).await.unwrap() == contents);
    }
}
