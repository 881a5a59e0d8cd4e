//! The disk reads of `crates/cluster/examples/costs.rs`, through foyer. It holds values by key, so
//! objects are cut into pieces, and a range reads every piece that it touches.

use std::error::Error;
use std::time::Instant;

use foyer::{
    BlockEngineConfig, DeviceBuilder, FsDeviceBuilder, HybridCache, HybridCacheBuilder,
    HybridCachePolicy,
};

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn Error>> {
    for piece_bytes in [4_u64 << 10, 64 << 10] {
        let dir = tempfile::tempdir()?;
        let device = FsDeviceBuilder::new(dir.path()).with_capacity(2 << 30).build()?;
        let cache: HybridCache<u64, Vec<u8>> = HybridCacheBuilder::new()
            .with_policy(HybridCachePolicy::WriteOnInsertion)
            .memory(1)
            .storage()
            .with_engine_config(BlockEngineConfig::new(device).with_buffer_pool_size(64 << 20))
            .build()
            .await?;
        for object in 0..64 {
            for piece in 0..(8 << 20) / piece_bytes {
                cache.insert(object << 32 | piece, vec![1; piece_bytes as usize]);
            }
            cache.storage().wait().await;
        }
        tokio::spawn(time_reads(cache.clone(), piece_bytes)).await?;
        cache.close().await?;
    }
    Ok(())
}

async fn time_reads(cache: HybridCache<u64, Vec<u8>>, piece_bytes: u64) {
    let mut rng = fastrand::Rng::with_seed(1);
    for len in [1 << 10, 4 << 10, 32 << 10] {
        let (start, count, mut misses) = (Instant::now(), 10_000, 0);
        for _ in 0..count {
            let (object, at) = (rng.u64(..64), rng.u64(..7 << 20));
            for piece in at / piece_bytes..=(at + len - 1) / piece_bytes {
                misses +=
                    u32::from(!matches!(cache.get(&(object << 32 | piece)).await, Ok(Some(_))));
            }
        }
        let each = start.elapsed() / count;
        println!("pieces of {piece_bytes}, range of {len}: {each:?} ({misses} misses)");
    }
}
