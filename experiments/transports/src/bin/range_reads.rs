//! The client's CPU time for a ranged read, by three ways to make it. journal/store-reads.md has the
//! figures. The server is a child process that waits 30 to 120 ms, as the reference store does.
//!
//! `cargo run --release --bin range_reads`

#![allow(dead_code, deprecated)]

#[path = "../../../../crates/storage/src/storage/direct/connections.rs"]
mod connections;
#[path = "../../../../crates/storage/src/storage/direct/signer.rs"]
mod signer;

mod storage {
    pub mod http {
        use std::time::Duration;
        pub const USER_AGENT: &str = "lakepin";
        pub const CONNECT_LIMIT: Duration = Duration::from_secs(10);
        pub const IDLE_CONNECTION_LIMIT: Duration = Duration::from_secs(60);
        pub const READ_SILENCE: Duration = Duration::from_secs(10);
        pub fn is_throttle(_: u16) -> bool {
            false
        }
    }
}

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt, join_all};
use http_body_util::{BodyExt, Empty, Full};
use hyper::{Request, Response};
use hyper_util::rt::{TokioExecutor, TokioIo};
use object_store::ObjectStoreExt;
use object_store::aws::{AmazonS3Builder, AwsCredential};
use object_store::path::Path;
use tokio_rustls::rustls::ServerConfig;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const READS_AT_ONCE: usize = 400;
const READS_EACH: usize = 25;

type Read = Arc<dyn Fn(u64) -> BoxFuture<'static, Bytes> + Send + Sync>;

fn main() {
    let certificate = std::env::temp_dir().join("range-reads.pem");
    // SAFETY: no other thread runs yet.
    unsafe { std::env::set_var("SSL_CERT_FILE", &certificate) };
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build().unwrap();
    if let Some(scheme) = std::env::args().nth(1) {
        return runtime.block_on(serve(scheme == "https", &certificate));
    }
    for scheme in ["http", "https"] {
        let mut server = Command::new(std::env::current_exe().unwrap());
        let mut server = server.arg(scheme).stdout(Stdio::piped()).spawn().unwrap();
        let address =
            BufReader::new(server.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        runtime.block_on(compare(format!("{scheme}://{address}")));
        server.kill().unwrap();
        server.wait().unwrap();
    }
}

async fn compare(origin: String) {
    for bytes in [4 << 10, 64 << 10] {
        for (name, read) in readers(&origin) {
            let mut times = Vec::new();
            for _ in 0..4 {
                let began = cpu_time();
                let reader = |read: Read| async move {
                    for _ in 0..READS_EACH {
                        assert_eq!(read(bytes).await.len() as u64, bytes);
                    }
                };
                let readers = (0..READS_AT_ONCE).map(|_| tokio::spawn(reader(read.clone())));
                join_all(readers).await.into_iter().for_each(Result::unwrap);
                times.push((cpu_time() - began) / (READS_AT_ONCE * READS_EACH) as u32);
            }
            println!("{origin} {bytes:>6} bytes, {name:<22} {:.1?}", &times[1..]);
        }
    }
}

fn readers(origin: &str) -> [(&'static str, Read); 3] {
    let keys = AwsCredential { key_id: "id".into(), secret_key: "secret".into(), token: None };
    let (keys, path) =
        (Arc::new(keys), Path::from("robots/frames/data/00000-0-0123456789.parquet"));
    let signer = signer::Signer::new(format!("{origin}/lake").parse().unwrap(), "us-east-1".into());
    let signed = path.clone();
    let sign = Arc::new(move |bytes| signer.get(&keys, &signed, &(0..bytes)).unwrap());

    let (pool, sign_direct) =
        (connections::Connections::new(origin.parse().unwrap()).unwrap(), sign.clone());
    let direct = move |bytes| {
        let (pool, request) = (pool.clone(), sign_direct(bytes));
        async move { pool.ask(&request, &(0..bytes)).await.unwrap().body().await.unwrap().0 }
            .boxed()
    };

    let connector = hyper_rustls::HttpsConnectorBuilder::new().with_native_roots();
    let connector = connector.unwrap().https_or_http().enable_http1().build();
    let client = hyper_util::client::legacy::Client::builder(TokioExecutor::new()).build(connector);
    let url: hyper::Uri = format!("{origin}/lake/{path}").parse().unwrap();
    let hyper = move |bytes| {
        let text = sign(bytes);
        let headers = text.lines().skip(1).filter_map(|line| line.split_once(':'));
        let request = headers.fold(Request::get(&url), |it, (name, value)| it.header(name, value));
        let reply = client.request(request.body(Empty::<Bytes>::new()).unwrap());
        async { reply.await.unwrap().collect().await.unwrap().to_bytes() }.boxed()
    };

    let store = AmazonS3Builder::new().with_endpoint(origin).with_allow_http(true);
    let store = store.with_region("us-east-1").with_bucket_name("lake");
    let store = store.with_access_key_id("id").with_secret_access_key("secret").build().unwrap();
    let store = Arc::new((store, path));
    let library = move |bytes| {
        let store = store.clone();
        async move { store.0.get_range(&store.1, 0..bytes).await.unwrap() }.boxed()
    };
    [
        ("ours", Arc::new(direct)),
        ("hyper with our signer", Arc::new(hyper)),
        ("object_store", Arc::new(library)),
    ]
}

async fn serve(is_tls: bool, certificate: &std::path::Path) {
    let own = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    std::fs::write(certificate, own.cert.pem()).unwrap();
    let tls = ServerConfig::builder().with_no_client_auth();
    let tls = tls.with_single_cert(vec![own.cert.der().clone()], own.signing_key.into()).unwrap();
    let tls = tokio_rustls::TlsAcceptor::from(Arc::new(tls));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    println!("{}", listener.local_addr().unwrap());
    loop {
        let (stream, tls) = (listener.accept().await.unwrap().0, tls.clone());
        stream.set_nodelay(true).unwrap();
        tokio::spawn(async move {
            let (http, service) =
                (hyper::server::conn::http1::Builder::new(), hyper::service::service_fn(answer));
            if is_tls {
                http.serve_connection(TokioIo::new(tls.accept(stream).await.unwrap()), service)
                    .await
            } else {
                http.serve_connection(TokioIo::new(stream), service).await
            }
        });
    }
}

async fn answer<B>(request: Request<B>) -> hyper::http::Result<Response<Full<Bytes>>> {
    static OBJECT: [u8; 1 << 20] = [7; 1 << 20];
    let range = request.headers()["range"].to_str().unwrap();
    let last: usize = range.split_once('-').unwrap().1.parse().unwrap();
    tokio::time::sleep(Duration::from_millis(fastrand::u64(30..120))).await;
    Response::builder()
        .status(206)
        .header("content-range", format!("bytes 0-{last}/{}", OBJECT.len()))
        .header("last-modified", "Mon, 04 Jan 2027 10:00:00 GMT")
        .header("etag", "\"9b2cf535f27731c974343645a3985328\"")
        .body(Full::new(Bytes::from_static(&OBJECT[..=last])))
}

fn cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into().unwrap()
}
