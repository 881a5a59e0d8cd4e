//! Failures on request.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::response::Response;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::{Mutex, RwLock};
use serde::Deserialize;

use super::call::StoreCall;
use super::counters::Selector;

#[derive(Clone, Copy, Deserialize)]
#[serde(tag = "fault", rename_all = "snake_case")]
pub enum StoreFault {
    /// 503 SlowDown.
    Unavailable,
    /// 403 AccessDenied.
    Forbidden,
    /// The request is served, late.
    Stall { stall_ms: u64 },
    /// The connection drops, and the request has no effect.
    Reset,
    /// The request takes effect, and then the connection drops.
    LostReply,
    /// The connection drops in the middle of the answer's body.
    CutShort,
}

#[derive(Deserialize)]
pub struct FaultRule {
    #[serde(flatten)]
    fault: StoreFault,
    #[serde(flatten)]
    selector: Selector,
    /// HTTP methods; none means all.
    #[serde(default)]
    methods: Vec<String>,
    /// The share of matching requests that fail; absent means all.
    rate: Option<f64>,
    /// How often the rule may still strike in this process; absent means always.
    times: Option<AtomicU64>,
    /// So many matching requests a second are spared, in bursts of up to as many.
    beyond_per_second: Option<f64>,
    /// When the requests that were spared will all have been due at that rate.
    #[serde(skip)]
    spared_until: Mutex<Option<Instant>>,
}

impl FaultRule {
    fn strikes(&self, call: &StoreCall) -> bool {
        let is_called = |method: &String| method.eq_ignore_ascii_case(call.method.as_str());
        let take_one = |left: &AtomicU64| left.fetch_update(Relaxed, Relaxed, |n| n.checked_sub(1));
        (self.methods.is_empty() || self.methods.iter().any(is_called))
            && self.selector.matches(&call.label)
            && !self.beyond_per_second.is_some_and(|limit| self.is_within(limit))
            && self.rate.is_none_or(|rate| fastrand::f64() < rate)
            && self.times.as_ref().is_none_or(|left| take_one(left).is_ok())
    }

    fn is_within(&self, per_second: f64) -> bool {
        let (mut spared_until, now) = (self.spared_until.lock(), Instant::now());
        let ahead_s = (spared_until.unwrap_or(now) - now).as_secs_f64() + 1.0 / per_second;
        let is_within = (0.0..=1.0).contains(&ahead_s);
        if is_within {
            *spared_until = Some(now + Duration::from_secs_f64(ahead_s));
        }
        is_within
    }
}

#[derive(Default)]
pub struct Faults(RwLock<Vec<FaultRule>>);

impl Faults {
    pub fn replace(&self, rules: Vec<FaultRule>) {
        *self.0.write() = rules;
    }

    /// The fault of the first rule that strikes.
    pub fn draw(&self, call: &StoreCall) -> Option<StoreFault> {
        self.0.read().iter().find(|rule| rule.strikes(call)).map(|rule| rule.fault)
    }
}

/// Sends the head and half of the body's first chunk, then fails.
pub fn cut_short(response: Response) -> Response {
    response.map(|body| {
        let start = body.into_data_stream().take(1).map_ok(|chunk| chunk.slice(..chunk.len() / 2));
        let failure = stream::once(async {
            // The server flushes only when the body has nothing ready.
            tokio::task::yield_now().await;
            Err(axum::Error::new(io::Error::from(io::ErrorKind::ConnectionReset)))
        });
        Body::from_stream(start.chain(failure))
    })
}
