//! Nodes on real sockets.

use std::future::pending;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lakepin_blocks::Patience;
use lakepin_cluster::{Charge, Cluster, ClusterConfig, Handler, NodeId, ReplyPayer};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc;

/// Echoes, except for three words. It reports when a `hang` starts and when it is dropped.
struct Echo(mpsc::UnboundedSender<&'static str>);

#[async_trait::async_trait]
impl Handler for Echo {
    fn pay(&self, _: usize, start: &[u8]) -> Result<Charge, Bytes> {
        if start.starts_with(b"unwelcome") { Err("no room".into()) } else { Ok(Box::new(())) }
    }

    async fn handle(&self, request: Bytes, _: Patience) -> Bytes {
        match &request[..] {
            b"panic" => panic!("as asked"),
            b"slow" => tokio::time::sleep(Duration::from_secs(1)).await,
            b"hang" => {
                self.0.send("started").unwrap();
                scopeguard::defer! { let _ = self.0.send("dropped"); }
                pending().await
            }
            _ => {}
        }
        request
    }
}

/// A node on a thread of its own, so that a test can pause or end it.
struct Node {
    cluster: Arc<Cluster>,
    events: mpsc::UnboundedReceiver<&'static str>,
    runtime: Option<Runtime>,
}

impl Node {
    async fn start(listen: &str, join: &[String], key: &str) -> Self {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let (listen, join, key) = (listen.to_owned(), join.to_vec(), Some(key.to_owned()));
        let (report, events) = mpsc::unbounded_channel();
        let started = runtime.spawn(async move {
            let listener = TcpListener::bind(listen).await.unwrap();
            let config =
                ClusterConfig { join, key, ..ClusterConfig::new(listener.local_addr().unwrap()) };
            let cluster = Cluster::start(config).await.unwrap();
            cluster.serve(Arc::new(Echo(report)));
            let callee = cluster.clone();
            tokio::spawn(async move {
                loop {
                    callee.accept(listener.accept().await.unwrap().0);
                }
            });
            cluster
        });
        Self { cluster: started.await.unwrap(), events, runtime: Some(runtime) }
    }

    async fn pair() -> (Self, Self) {
        let first = Self::start("127.0.0.1:0", &[], "key").await;
        let second = Self::start("127.0.0.1:0", &[first.id().to_string()], "key").await;
        eventually(|| first.cluster.members().nodes().len() == 2).await;
        (first, second)
    }

    fn id(&self) -> NodeId {
        self.cluster.me()
    }

    async fn kill(mut self) {
        let runtime = self.runtime.take();
        tokio::task::spawn_blocking(|| drop(runtime)).await.unwrap();
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

async fn eventually(holds: impl Fn() -> bool) {
    for _ in 0..3000 {
        if holds() {
            return;
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    panic!("the condition never held");
}

#[tokio::test]
async fn concurrent_calls_of_all_sizes_get_their_own_replies() {
    let (a, b) = Node::pair().await;
    let calls = (0..400_usize).map(|index| {
        let request = Bytes::from(
            index.to_le_bytes().repeat([0, 1, 9000, 100][index % 4] * (1 + index / 16)),
        );
        let call = a.cluster.call([a.id(), b.id(), b.id()][index % 3], request.clone());
        async move { call.await.unwrap() == request }
    });
    assert!(futures::future::join_all(calls).await.into_iter().all(|is_echo| is_echo));
}

/// H620.
#[tokio::test]
async fn a_large_message_that_nobody_pays_for_fails_only_its_own_call() {
    struct UpTo(usize);
    impl ReplyPayer for UpTo {
        fn pay(&self, bytes: usize) -> Option<Charge> {
            (bytes <= self.0).then(|| Box::new(()) as Charge)
        }
    }
    let (a, b) = Node::pair().await;
    let requests = [("large", 4 << 20), ("unwelcome", 1 << 20), ("fits", 1 << 18), ("small", 1)];
    let requests = requests.map(|(word, times)| Bytes::from(word.repeat(times)));
    let mut batch = a.cluster.batch(Some(Arc::new(UpTo(1 << 20))));
    requests.iter().for_each(|request| batch.send(b.id(), request.clone(), false));
    for _ in &requests {
        let arrival = batch.next().await;
        match arrival.number {
            0 => assert!(arrival.reply.unwrap_err().cause.contains("no room for its reply")),
            1 => assert_eq!(arrival.reply.unwrap(), "no room"),
            number => assert!(arrival.reply.unwrap() == requests[number]),
        }
    }
    assert!(a.cluster.call(b.id(), requests[0].clone()).await.unwrap() == requests[0]);
}

#[tokio::test]
async fn a_reply_that_may_wait_is_handed_over_with_the_first_that_may_not() {
    let (a, b) = Node::pair().await;
    for (last, more) in [("slow", None), ("panic", Some("hang")), ("urgent", Some("hang"))] {
        let mut batch = a.cluster.batch(None);
        for request in ["hello", last].into_iter().chain(more) {
            batch.send(b.id(), request.into(), false);
        }
        batch.gather(|reply| reply != b"urgent");
        let (first, second) = (batch.next().await, batch.next().await);
        assert_eq!(first.number + second.number, 1);
        assert!(first.at <= second.at);
    }
}

#[tokio::test]
async fn dropping_a_call_cancels_its_handler_and_a_panic_fails_only_its_call() {
    let (a, mut b) = Node::pair().await;
    tokio::select! {
        reply = a.cluster.call(b.id(), "hang".into()) => panic!("{reply:?}"),
        event = b.events.recv() => assert_eq!(event, Some("started")),
    }
    assert_eq!(b.events.recv().await, Some("dropped"));
    for node in [a.id(), b.id()] {
        assert!(a.cluster.call(node, "panic".into()).await.unwrap_err().cause.contains("panicked"));
        assert_eq!(a.cluster.call(node, "slow".into()).await.unwrap(), "slow");
    }
}

#[tokio::test]
async fn a_paused_peer_is_suspect_until_it_resumes() {
    let (a, b) = Node::pair().await;
    a.cluster.call(b.id(), "hello".into()).await.unwrap();
    let (resume, paused) = std::sync::mpsc::channel::<()>();
    let (has_paused, pause) = tokio::sync::oneshot::channel();
    b.runtime.as_ref().unwrap().spawn(async move { (has_paused.send(()), paused.recv()) });
    pause.await.unwrap();
    tokio::select! {
        reply = a.cluster.call(b.id(), "hello".into()) => panic!("{reply:?}"),
        () = a.cluster.suspected(b.id()) => drop(resume),
    }
    eventually(|| !a.cluster.is_suspect(b.id())).await;
}

#[tokio::test]
async fn a_dead_peer_fails_calls_and_is_cleared_when_it_restarts() {
    let (mut a, b) = Node::pair().await;
    let (address, caller) = (a.id(), b.cluster.clone());
    let hanging = tokio::spawn(async move { caller.call(address, "hang".into()).await });
    a.events.recv().await;
    a.kill().await;
    assert!(hanging.await.unwrap().is_err());
    assert!(b.cluster.call(address, "hello".into()).await.is_err());
    assert!(b.cluster.is_suspect(address));

    // It was the first node, so it is told of no other.
    let a = Node::start(&address.to_string(), &[], "key").await;
    eventually(|| !b.cluster.is_suspect(address) && a.cluster.members().contains(b.id())).await;
    assert_eq!(b.cluster.call(address, "hello".into()).await.unwrap(), "hello");
}

#[tokio::test]
async fn h900_a_dead_peer_that_nobody_calls_stays_suspect_while_it_is_a_member() {
    let (a, b) = Node::pair().await;
    let address = a.id();
    a.kill().await;
    assert!(b.cluster.call(address, "hello".into()).await.is_err());
    eventually(|| {
        let is_suspect = b.cluster.is_suspect(address);
        let is_member = b.cluster.members().contains(address);
        assert!(is_suspect || !is_member, "the suspicion was forgotten");
        !is_member
    })
    .await;
}

#[tokio::test]
async fn a_node_with_another_key_can_neither_join_nor_call() {
    let member = Node::start("127.0.0.1:0", &[], "key").await;
    let stranger = Node::start("127.0.0.1:0", &[member.id().to_string()], "other").await;
    let error = stranger.cluster.call(member.id(), "hello".into()).await.unwrap_err();
    assert!(error.cause.contains("cluster key"), "{error}");
    assert!(member.cluster.joined() && !stranger.cluster.joined());
    assert_eq!(member.cluster.members().nodes(), [member.id()]);
}

#[tokio::test]
async fn a_node_on_a_wildcard_address_is_joined_by_name_and_leaves() {
    let first = Node::start("0.0.0.0:0", &[], "key").await;
    let SocketAddr::V4(advertised) = first.id().0 else { panic!("it listens on IPv4") };
    assert!(!advertised.ip().is_unspecified());
    let second =
        Node::start("127.0.0.1:0", &[format!("localhost:{}", advertised.port())], "key").await;
    eventually(|| second.cluster.joined() && first.cluster.members().contains(second.id())).await;
    second.cluster.leave().await;
    eventually(|| first.cluster.members().nodes() == [first.id()]).await;
    assert_eq!(second.cluster.call(first.id(), "hello".into()).await.unwrap(), "hello");
}

#[tokio::test]
async fn whoever_carries_the_traffic_cannot_read_it() {
    let (a, b) = Node::pair().await;
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (secret, mut seen) = (Bytes::from("the cup slipped"), Vec::new());
    let carry = async {
        let mut near = relay.accept().await.unwrap().0;
        let mut far = TcpStream::connect(b.id().0).await.unwrap();
        loop {
            let (mut out, mut back) = (Vec::new(), Vec::new());
            tokio::select! {
                _ = near.read_buf(&mut out) => far.write_all(&out).await.unwrap(),
                _ = far.read_buf(&mut back) => near.write_all(&back).await.unwrap(),
            }
            seen.extend([out, back].concat());
        }
    };
    tokio::select! {
        reply = a.cluster.call(NodeId(relay.local_addr().unwrap()), secret.clone()) => {
            assert_eq!(reply.unwrap(), secret);
        }
        () = carry => {}
    }
    assert!(!seen.is_empty() && !seen.windows(secret.len()).any(|bytes| bytes == secret));
}
