//! The crate against SQLite, local files and servers in this process.
//!
//! These variables add real peers: `LAKEPIN_TEST_POSTGRES`, `_REST`, `_GLUE` and `_HIVE` (a catalog's
//! URI), `LAKEPIN_TEST_S3`, `_GCS` and `_AZURE` (a folder that the cloud's standard variables reach)
//! and `LAKEPIN_TEST_PYTHON` (an interpreter that has PyIceberg).

mod catalogs;
mod confinement;
mod deletes;
mod inventories;
mod old_tables;
mod other_clouds;
mod pyiceberg;
mod rest;
mod s3_servers;
mod storage;
mod writer;

/// Serves `routes` on a loopback port until the test ends, and returns its URL.
async fn serve(routes: axum::Router) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, routes).into_future());
    url
}

/// Settings for an S3 server of a test's own.
fn s3_settings(endpoint: &str, key: &str) -> lakepin_lake::Properties {
    let settings = [
        ("s3.endpoint", endpoint),
        ("s3.region", "us-east-1"),
        ("s3.access-key-id", key),
        ("s3.secret-access-key", "hush-secret"),
        ("s3.session-token", "hush-session"),
    ];
    settings.into_iter().map(|(key, value)| (key.to_owned(), value.to_owned())).collect()
}

/// What S3 answers about a file that it lacks.
fn no_such_key() -> axum::response::Response {
    let error = (axum::http::StatusCode::NOT_FOUND, "<Error><Code>NoSuchKey</Code></Error>");
    axum::response::IntoResponse::into_response(error)
}
