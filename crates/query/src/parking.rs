//! Holds what a paged query has worked out, from one page until the next.

use std::any::Any;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use lakepin_blocks::ObjectId;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// A page that comes later than this works it out again.
const KEPT_FOR: Duration = Duration::from_secs(10);

type Parked = (Instant, Box<dyn Any + Send>);

/// Unlike a cache, it gives each value to one taker, who may change it.
#[derive(Default)]
pub struct Parking(Arc<Mutex<HashMap<ObjectId, Parked>>>);

impl Parking {
    pub fn take<T: Any>(&self, key: ObjectId) -> Option<T> {
        let (_, value) = self.0.lock().remove(&key)?;
        value.downcast().ok().map(|value| *value)
    }

    pub fn keep(&self, key: ObjectId, value: impl Any + Send) {
        self.0.lock().insert(key, (Instant::now(), Box::new(value)));
        let waiting = self.0.clone();
        tokio::spawn(async move {
            sleep(KEPT_FOR).await;
            waiting.lock().retain(|_, (since, _)| since.elapsed() < KEPT_FOR);
        });
    }
}
