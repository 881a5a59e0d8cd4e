//! Measures the costs that journal/ cites: a call and a cache hit.
//!
//! `cargo run --release -p lakepin-cluster --example costs`

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use lakepin_blocks::Patience;
use lakepin_blocks::{Cache, ObjectId};
use lakepin_cluster::{Cluster, ClusterConfig, Handler, NodeCache, NodeId};
use tokio::runtime::Runtime;

/// Replies with as many bytes as the request's first eight ask for.
struct Filler(Bytes);

#[async_trait::async_trait]
impl Handler for Filler {
    fn pay(&self, _: usize, _: &[u8]) -> Result<lakepin_cluster::Charge, Bytes> {
        Ok(Box::new(()))
    }

    async fn handle(&self, request: Bytes, _: Patience) -> Bytes {
        self.0.slice(..request.first_chunk().map_or(0, |len| usize::from_le_bytes(*len)))
    }
}

fn main() -> std::io::Result<()> {
    let runtime =
        || tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build();
    let (near, far) = (runtime()?, runtime()?);
    let (caller, callee) = (near.block_on(start_node())?, far.block_on(start_node())?);
    near.block_on(near.spawn(calls(caller, callee.me())))?;
    cache(&near);
    Ok(())
}

async fn start_node() -> std::io::Result<Arc<Cluster>> {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let cluster = Cluster::start(ClusterConfig::new(listener.local_addr()?)).await?;
    cluster.serve(Arc::new(Filler(vec![1; 64 << 20].into())));
    let callee = cluster.clone();
    tokio::spawn(async move {
        while let Ok((connection, _)) = listener.accept().await {
            callee.accept(connection);
        }
    });
    Ok(cluster)
}

/// The time that this process's threads have run, on Linux.
fn cpu_time() -> Duration {
    let threads = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let stats = threads.flat_map(|thread| std::fs::read_to_string(thread.path().join("schedstat")));
    Duration::from_nanos(stats.filter_map(|stat| stat.split(' ').next()?.parse::<u64>().ok()).sum())
}

async fn calls(caller: Arc<Cluster>, callee: NodeId) {
    let call = async |reply_bytes: usize| {
        let (request, start) = (reply_bytes.to_le_bytes().repeat(128), Instant::now());
        caller.call(callee, request.into()).await.expect("the callee is up");
        start.elapsed()
    };
    for at_once in [1, 16] {
        let (start, cpu, count) = (Instant::now(), cpu_time(), 32_000);
        for _ in 0..count / at_once {
            futures::future::join_all((0..at_once).map(|_| call(1024))).await;
        }
        let (wall, cpu) = (start.elapsed() / count, (cpu_time() - cpu) / count);
        println!("1 KiB each way, {at_once} at once: {wall:?} a call, {cpu:?} CPU over both sides");
    }
    let mut small = Vec::new();
    let large = async {
        for _ in 0..10 {
            call(64 << 20).await;
        }
    };
    let start = Instant::now();
    tokio::select! {
        () = large => {}
        _ = async { loop { small.push(call(1024).await) } } => {}
    }
    small.sort();
    let (each, median, worst) = (start.elapsed() / 10, small[small.len() / 2], small.last());
    println!("beside replies of 64 MiB ({each:?} each): median {median:?}, worst {worst:?}");
}

fn cache(runtime: &Runtime) {
    let cache = NodeCache::open(None, 256 << 20, 1 << 30);
    let objects: Vec<ObjectId> = (0..64).map(ObjectId::derived).collect();
    let mut rng = fastrand::Rng::with_seed(1);
    let start = Instant::now();
    for object in &objects {
        runtime.block_on(cache.warm(*object, 0, vec![1; 8 << 20].into()));
        (0..256).for_each(|offset| cache.keep_value((*object, offset), Arc::new(()), 4096));
    }
    println!("512 MiB written in {:?}", start.elapsed());
    let mut time = |name: &str, read: &dyn Fn(ObjectId, u64) -> bool| {
        let (start, count) = (Instant::now(), 100_000);
        assert!((0..count).all(|_| read(objects[rng.usize(..64)], rng.u64(..7 << 20))));
        println!("{name}: {:?}", start.elapsed() / count);
    };
    time("memory hit", &|object, at| black_box(cache.value((object, at % 256))).is_some());
    for len in [1 << 10, 4 << 10, 32 << 10] {
        time(&format!("disk hit of {len} bytes"), &|object, at| {
            black_box(cache.stored(object, at..at + len)).is_some()
        });
    }
}
