//! Bounds on the memory that a node's queries hold together.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::api::{ErrorCode, QueryError};

const ROOM_KIB: usize = 1 << 20;

/// A gibibyte that queries share. They never wait for it, since each may hold a part already.
#[derive(Clone)]
pub struct Room {
    kib: Arc<Semaphore>,
    /// What it holds, and what to do if it is full.
    purpose: &'static str,
}

/// Some room, until it is dropped.
pub type Taken = OwnedSemaphorePermit;

impl Room {
    pub fn new(purpose: &'static str) -> Self {
        Self { kib: Arc::new(Semaphore::new(ROOM_KIB)), purpose }
    }

    pub fn take(&self, bytes: u64) -> Result<Taken, QueryError> {
        let kib = u32::try_from(bytes.div_ceil(1024)).unwrap_or(u32::MAX);
        self.kib.clone().try_acquire_many_owned(kib).map_err(|_| {
            let cause =
                format!("no room for {} MiB more of {}", bytes.div_ceil(1 << 20), self.purpose);
            ErrorCode::Overloaded.because(cause)
        })
    }
}
