//! The slow store as its clients see it.

use std::path::Path;

use futures::TryStreamExt;
use futures::future::join_all;
use lakepin_sandbox::store::gateway::{self, GatewayArgs};
use lakepin_sandbox::store::{self, RequestCount, Speed, Statistics, StoreArgs};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{GetOptions, GetRange, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};
use serde_json::{Value, json};

struct Server(String);

impl Server {
    async fn start(dir: &Path) -> Self {
        let args = StoreArgs {
            dir: dir.to_owned(),
            listen: "127.0.0.1:0".parse().unwrap(),
            buckets: vec!["b".into()],
            share_port: false,
            speed: Speed::default(),
        };
        Self(format!("http://{}", store::start(args).await.unwrap()))
    }

    async fn gateway(shards: &[Self], for_work: Option<&Self>) -> Self {
        let url = |store: &Self| store.0.parse().unwrap();
        let (stores, work_store) = (shards.iter().map(url).collect(), for_work.map(url));
        let args = GatewayArgs { stores, work_store, listen: "127.0.0.1:0".parse().unwrap() };
        Self(format!("http://{}", gateway::start(args).await.unwrap()))
    }

    fn client(&self, access_key: &str) -> AmazonS3 {
        AmazonS3Builder::new()
            .with_endpoint(&self.0)
            .with_allow_http(true)
            .with_region("us-east-1")
            .with_bucket_name("b")
            .with_access_key_id(access_key)
            .with_secret_access_key("dummy")
            .build()
            .unwrap()
    }

    fn request(&self, method: &str, path: &str) -> reqwest::RequestBuilder {
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        client.request(method.parse().unwrap(), format!("{}{path}", self.0))
    }

    /// `None` if the connection drops.
    async fn status(&self, method: &str, path: &str) -> Option<u16> {
        let response = self.request(method, path).body("0123456789").send().await.ok()?;
        let status = response.status().as_u16();
        response.bytes().await.ok().map(|_| status)
    }

    async fn inject(&self, rules: Value) {
        let response = self.request("POST", "/_faults").json(&rules).send().await.unwrap();
        assert_eq!(response.status(), 200);
    }

    async fn statistics(&self, query: &str) -> Statistics {
        self.request("GET", &format!("/_stats?{query}")).send().await.unwrap().json().await.unwrap()
    }
}

#[tokio::test]
async fn ranges_and_refusals_follow_s3() {
    let dir = tempfile::tempdir().unwrap();
    let server = Server::start(dir.path()).await;
    assert_eq!(server.status("PUT", "/b/k").await, Some(200));
    for (range, expected) in [("2-4", "234"), ("7-", "789"), ("-2", "89"), ("8-99", "89")] {
        let request = server.request("GET", "/b/k").header("range", format!("bytes={range}"));
        let response = request.send().await.unwrap();
        assert_eq!(response.status(), 206);
        assert_eq!(response.text().await.unwrap(), expected);
    }
    let past_the_end = server.request("GET", "/b/k").header("range", "bytes=10-").send().await;
    assert_eq!(past_the_end.unwrap().status(), 416);
    for (method, path, status) in [
        ("GET", "/b/none", 404),
        ("PUT", "/none/k", 404),
        ("PUT", "/b/k?acl", 501),
        ("PUT", "/b/a%2f..%2fk", 400),
        ("PUT", "/b/k/under", 400),
        ("POST", "/_config?min_ms=9&max_ms=1", 400),
        ("POST", "/_faults", 400),
    ] {
        assert_eq!(server.status(method, path).await, Some(status), "{method} {path}");
    }
}

#[tokio::test]
async fn uploads_listings_copies_and_deletes_work() {
    let dir = tempfile::tempdir().unwrap();
    let client = Server::start(dir.path()).await.client("test");
    let mut upload = client.put_multipart(&"big".into()).await.unwrap();
    for part in ["one", "two"] {
        upload.put_part(part.into()).await.unwrap();
    }
    upload.complete().await.unwrap();
    client.copy(&"big".into(), &"l/a b&c/copy".into()).await.unwrap();
    let copy = client.get(&"l/a b&c/copy".into()).await.unwrap();
    assert_eq!(copy.bytes().await.unwrap(), "onetwo");

    std::fs::create_dir(dir.path().join("b/l/many")).unwrap();
    (0..1500).for_each(|n| std::fs::write(dir.path().join(format!("b/l/many/{n}")), "").unwrap());
    let shallow = client.list_with_delimiter(Some(&"l".into())).await.unwrap();
    assert_eq!(shallow.common_prefixes, ["l/a b&c".into(), "l/many".into()]);
    let listed = client.list(Some(&"l".into())).map_ok(|object| object.location);
    let deleted: Vec<_> = client.delete_stream(Box::pin(listed)).try_collect().await.unwrap();
    assert_eq!(deleted.len(), 1501);
    assert!(!dir.path().join("b/l").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_that_is_completed_again_gives_the_same_answer() {
    use object_store::multipart::MultipartStore;
    let dir = tempfile::tempdir().unwrap();
    let (client, path) = (Server::start(dir.path()).await.client("test"), "big".into());
    let (id, mut parts) = (client.create_multipart(&path).await.unwrap(), Vec::new());
    for index in 0..50 {
        parts.push(client.put_part(&path, &id, index, vec![7; 1000].into()).await.unwrap());
    }
    let complete = async || client.complete_multipart(&path, &id, parts.clone()).await.unwrap();
    let (first, second) = tokio::join!(complete(), complete());
    assert_eq!([&second, &complete().await], [&first; 2]);
    assert_eq!(client.get(&path).await.unwrap().bytes().await.unwrap(), vec![7; 50_000]);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_conditional_write_wins_among_servers_of_one_directory() {
    let dir = tempfile::tempdir().unwrap();
    let servers = [Server::start(dir.path()).await, Server::start(dir.path()).await];
    let clients = servers.each_ref().map(|server| server.client("test"));
    let (path, mut mode) = ("race".into(), PutMode::Create);
    for _ in 0..20 {
        let put =
            |n: usize| clients[n % 2].put_opts(&path, vec![n as u8].into(), mode.clone().into());
        let results = join_all((0..16).map(put)).await;
        let winners: Vec<_> = results.iter().enumerate().filter(|(_, put)| put.is_ok()).collect();
        let [(winner, Ok(written))] = winners[..] else { panic!("winners: {winners:?}") };
        let stored = clients[0].get(&path).await.unwrap().bytes().await.unwrap();
        assert_eq!(stored[..], [winner as u8]);
        mode = PutMode::Update(UpdateVersion::from(written.clone()));
    }
}

#[tokio::test]
async fn counts_cover_all_servers_by_client_and_key() {
    let dir = tempfile::tempdir().unwrap();
    let servers = [Server::start(dir.path()).await, Server::start(dir.path()).await];
    servers[0].client("indexer").put(&"k".into(), "0123456789".into()).await.unwrap();
    for server in &servers {
        server.client("query").get_range(&"k".into(), 2..6).await.unwrap();
    }
    let reads = RequestCount { requests: 2, bytes_read: 8, bytes_written: 0 };
    let all = servers[0].statistics("").await;
    assert_eq!(all.total, RequestCount { requests: 3, bytes_read: 8, bytes_written: 10 });
    assert_eq!((all.clients["query"], all.operations["Get"]), (reads, reads));
    assert_eq!(servers[1].statistics("client=query&key=k$").await.keys["b/k"], reads);
    assert_eq!(servers[0].status("POST", "/_reset").await, Some(200));
    assert_eq!(servers[1].statistics("").await.total, RequestCount::default());
}

#[tokio::test]
async fn faults_strike_only_what_their_rule_picks() {
    let dir = tempfile::tempdir().unwrap();
    let server = Server::start(dir.path()).await;
    for (fault, status, takes_effect) in [
        ("unavailable", Some(503), false),
        ("forbidden", Some(403), false),
        ("reset", None, false),
        ("lost_reply", None, true),
    ] {
        server
            .inject(json!([{"fault": fault, "key": fault, "methods": ["PUT"], "times": 1}]))
            .await;
        let path = format!("/b/{fault}");
        assert_eq!(server.status("PUT", "/b/other").await, Some(200));
        assert_eq!(server.status("PUT", &path).await, status);
        assert_eq!(server.status("GET", &path).await == Some(200), takes_effect);
        assert_eq!(server.status("PUT", &path).await, Some(200));
    }
    server.inject(json!([{"fault": "cut_short"}])).await;
    let response = server.request("GET", "/b/other").send().await.unwrap();
    assert!(response.status() == 200 && response.bytes().await.is_err());

    server.inject(json!([{"fault": "stall", "stall_ms": 3_600_000}])).await;
    let stalled = server.request("GET", "/b/other").timeout(std::time::Duration::from_millis(50));
    assert!(stalled.send().await.unwrap_err().is_timeout());
    server.inject(json!([{"fault": "reset", "rate": 0.0}])).await;
    assert_eq!(server.status("GET", "/b/other").await, Some(200));
}

#[tokio::test]
async fn a_gateway_makes_one_store_of_several() {
    let dirs = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let shards = join_all(dirs.iter().map(|dir| Server::start(dir.path()))).await;
    let gateway = Server::gateway(&shards, None).await;
    let client = gateway.client("me");
    let keys: Vec<object_store::path::Path> =
        (0..1100).map(|number| format!("{}/{number:04}", number / 550).into()).collect();
    for key in &keys {
        client.put(key, key.to_string().into()).await.unwrap();
    }
    assert_eq!(client.get_range(&keys[7], 2..6).await.unwrap(), "0007");
    assert!(client.put_opts(&keys[7], "".into(), PutMode::Create.into()).await.is_err());
    for shard in &shards {
        assert!((300..450).contains(&shard.statistics("").await.operations["Put"].requests));
    }
    assert_eq!(gateway.statistics("").await.operations["Put"].requests, 1101);

    let listed = client.list(None).map_ok(|object| object.location);
    assert_eq!(listed.try_collect::<Vec<_>>().await.unwrap(), keys);
    assert_eq!(client.list_with_delimiter(None).await.unwrap().common_prefixes.len(), 2);
    let doomed = Box::pin(futures::stream::iter(keys.into_iter().take(1000).map(Ok)));
    client.delete_stream(doomed).try_collect::<Vec<_>>().await.unwrap();
    assert_eq!(client.list(None).try_collect::<Vec<_>>().await.unwrap().len(), 100);
}

#[tokio::test]
async fn a_gateway_of_many_stores_lists_all_keys_and_keeps_work_in_one_store() {
    let dirs = [(); 21].map(|()| tempfile::tempdir().unwrap());
    let shards = join_all(dirs.iter().map(|dir| Server::start(dir.path()))).await;
    let gateway = Server::gateway(&shards[1..], Some(&shards[0])).await;
    let (client, task) = (gateway.client("me"), "i/work/5/task".into());
    client.put(&task, "".into()).await.unwrap();
    let listed: Vec<_> = client.list(Some(&"i/work/5".into())).try_collect().await.unwrap();
    client.delete(&task).await.unwrap();
    assert_eq!(listed[0].location, task);
    for store in [&gateway, &shards[0]] {
        assert_eq!(store.statistics("").await.total.requests, 3);
    }

    // One store has far more than its share of the second page.
    let names: Vec<_> = (0..2500).map(|number| format!("{number:04}")).collect();
    for (number, name) in names.iter().enumerate() {
        let store = if (1200..1700).contains(&number) { 7 } else { number % 21 };
        std::fs::write(dirs[store].path().join("b").join(name), "").unwrap();
    }
    let listed = client.list(None).map_ok(|object| object.location.to_string());
    assert_eq!(listed.try_collect::<Vec<_>>().await.unwrap(), names);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_spreads_a_large_object_and_reads_any_range_of_it() {
    const PART: usize = lakepin_lake::Storage::PART_BYTES;
    let dirs = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let shards = join_all(dirs.iter().map(|dir| Server::start(dir.path()))).await;
    let (client, key) = (Server::gateway(&shards, None).await.client("me"), "i/objects/a".into());
    let (mut bytes, size) = (vec![0; 3 * PART + 99], 3 * PART + 99);
    fastrand::Rng::with_seed(1).fill(&mut bytes);
    let mut upload = client.put_multipart(&key).await.unwrap();
    for part in bytes.chunks(PART) {
        upload.put_part(part.to_vec().into()).await.unwrap();
    }
    upload.complete().await.unwrap();
    for shard in &shards {
        assert_eq!(shard.statistics("").await.total.bytes_written as usize / PART, 1);
    }

    let read = async |range: Option<GetRange>| {
        client.get_opts(&key, GetOptions { range, ..Default::default() }).await?.bytes().await
    };
    for (start, end) in [(0, 5), (PART, PART + 1), (PART - 1, 2 * PART + 1), (size - 100, size + 9)]
    {
        let found = read(Some((start as u64..end as u64).into())).await.unwrap();
        assert!(found == bytes[start..end.min(size)], "{start}..{end}");
    }
    assert!(read(None).await.unwrap() == bytes);
    assert!(read(Some(GetRange::Suffix(200))).await.unwrap() == bytes[size - 200..]);
    assert!(read(Some(GetRange::Offset(2 * PART as u64))).await.unwrap() == bytes[2 * PART..]);
    assert!(read(Some((size as u64..size as u64 + 1).into())).await.is_err());
    let sizes = || client.list(None).map_ok(|it| it.size as usize).try_collect::<Vec<_>>();
    assert_eq!(sizes().await.unwrap(), [size]);
    client.delete(&key).await.unwrap();
    assert!(sizes().await.unwrap().is_empty());
}
