//! Keeps what has been made of a table's files, for all its states.

use std::any::Any;
use std::hash::Hash;
use std::sync::{Arc, OnceLock};

use moka::future::Cache;

use crate::{Error, Result};

const CACHE_BYTES: u64 = 512 << 20;

/// Manifests and delete files as they were parsed. A name may be used again, so each is known by
/// the commit that added it too.
#[derive(Default)]
pub(crate) struct ParsedFiles(OnceLock<Cache<u128, Weighed>>);

/// A value, and the bytes of memory that it takes.
type Weighed = (Arc<dyn Any + Send + Sync>, u32);

impl ParsedFiles {
    /// What `parse` makes of `inputs`, with concurrent calls merged. It also gives the bytes of
    /// memory that its result takes.
    pub async fn get<T: Any + Send + Sync>(
        &self,
        inputs: impl Hash,
        parse: impl Future<Output = Result<(T, usize)>>,
    ) -> Result<Arc<T>> {
        let cache = self.0.get_or_init(|| {
            Cache::builder().max_capacity(CACHE_BYTES).weigher(|_, &(_, bytes)| bytes).build()
        });
        let key = digest((std::any::TypeId::of::<T>(), inputs));
        let erased = async {
            let (value, bytes) = parse.await?;
            Ok((Arc::new(value) as _, u32::try_from(bytes).unwrap_or(u32::MAX)))
        };
        let (value, _) =
            cache.try_get_with(key, erased).await.map_err(Arc::<Error>::unwrap_or_clone)?;
        Ok(value.downcast().expect("the key names the type"))
    }
}

fn digest(inputs: impl Hash) -> u128 {
    let mut hasher = xxhash_rust::xxh3::Xxh3::new();
    inputs.hash(&mut hasher);
    hasher.digest128()
}
