//! The parsed headers that a node holds for one table: those that its plan retains, and those that
//! queries have used lately.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use foldhash::{HashMap, HashSet};
use lakepin_blocks::ObjectId;
use parking_lot::{Mutex, RwLock};
use tokio::sync::OnceCell;

use crate::api::ErrorCode;
use crate::failure::Result;

#[derive(Default)]
pub struct Mounts {
    entries: RwLock<HashMap<ObjectId, Arc<MountSlot>>>,
    /// The entries that may have no retainer. A sweep looks at these alone.
    loose: Mutex<HashSet<ObjectId>>,
}

#[derive(Default)]
struct MountSlot {
    value: OnceCell<Arc<dyn Any + Send + Sync>>,
    retainers: AtomicUsize,
    is_used: AtomicBool,
}

/// Keeps a header mounted, once it has been, until this is dropped.
pub struct Retainer {
    mounts: Arc<Mounts>,
    key: ObjectId,
    entry: Arc<MountSlot>,
}

impl Mounts {
    /// What is mounted under `key`.
    pub fn get<T: Any + Send + Sync>(&self, key: ObjectId) -> Option<Arc<T>> {
        let entries = self.entries.read();
        let entry = entries.get(&key)?;
        // A store on every use would take the line from the other cores.
        if !entry.is_used.load(Relaxed) {
            entry.is_used.store(true, Relaxed);
        }
        entry.value.get()?.clone().downcast().ok()
    }

    /// What is mounted under `key`, or else what `open` gives. One caller at a time opens it.
    pub async fn get_or_open<T: Any + Send + Sync, F: Future<Output = Result<T>>>(
        self: &Arc<Self>,
        key: ObjectId,
        open: impl FnOnce() -> F,
    ) -> Result<Arc<T>> {
        if let Some(mounted) = self.get(key) {
            return Ok(mounted);
        }
        let retainer = self.retain(key);
        let open = || Box::pin(async { Result::Ok(Arc::new(open().await?) as _) });
        let mounted = retainer.entry.value.get_or_try_init(open).await?.clone().downcast();
        mounted.map_err(|_| ErrorCode::Internal.because(format!("{key} has two types")).into())
    }

    pub fn retain(self: &Arc<Self>, key: ObjectId) -> Retainer {
        let mut entries = self.entries.write();
        let entry = entries.entry(key).or_default().clone();
        entry.retainers.fetch_add(1, Relaxed);
        Retainer { mounts: self.clone(), key, entry }
    }

    /// Unmounts what has been neither retained nor used since the last sweep.
    pub fn sweep(&self) {
        let loose = std::mem::take(&mut *self.loose.lock());
        let (mut spared, mut unmounted) = (Vec::new(), Vec::new());
        for key in loose {
            let mut entries = self.entries.write();
            match entries.get(&key).filter(|entry| entry.retainers.load(Relaxed) == 0) {
                Some(entry) if entry.is_used.swap(false, Relaxed) => spared.push(key),
                Some(_) => unmounted.push(entries.remove(&key)),
                None => {}
            }
        }
        self.loose.lock().extend(spared);
    }

    /// How many headers of one type are mounted.
    pub fn count<T: Any>(&self) -> usize {
        let is_one =
            |entry: &&Arc<MountSlot>| entry.value.get().is_some_and(|value| value.is::<T>());
        self.entries.read().values().filter(is_one).count()
    }
}

impl Retainer {
    pub fn is_mounted(&self) -> bool {
        self.entry.value.initialized()
    }
}

impl Drop for Retainer {
    fn drop(&mut self) {
        self.entry.is_used.store(true, Relaxed);
        if self.entry.retainers.fetch_sub(1, Relaxed) == 1 {
            self.mounts.loose.lock().insert(self.key);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_header_stays_while_it_is_retained_or_used_and_goes_soon_after() {
        let (mounts, keys) = (Arc::<Mounts>::default(), [0, 1, 2].map(ObjectId::derived));
        let retainer = mounts.retain(keys[0]);
        for key in keys {
            mounts.get_or_open(key, async || Ok(7)).await.unwrap();
        }
        for _ in 0..3 {
            mounts.sweep();
            assert_eq!(mounts.get(keys[1]), Some(Arc::new(7)));
        }
        assert!(retainer.is_mounted() && mounts.count::<i32>() == 2);
        drop(retainer);
        (0..2).for_each(|_| mounts.sweep());
        assert_eq!(mounts.entries.read().len(), 0);
    }
}
