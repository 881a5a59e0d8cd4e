//! Calls between nodes. A request starts with its [`CallTerms`], and a reply ends with what the call took,
//! so the caller can tell a queue from work.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use lakepin_blocks::{Patience, encoded_len, heap, take_from_bytes, to_bytes_in};
use lakepin_cluster::{Arrival, CallBatch, Charge, Cluster, MAX_MESSAGE_BYTES, NodeId};
use lakepin_serving::admission::{Offer, Timing};
use lakepin_serving::routing::Waits;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::admission::meter::{self, AccountId, Meter};
use crate::admission::{
    Admission, Charged, Lane, Priority, RoundMemory, SMALL_REQUEST_BYTES, Use, cores,
};
use crate::api::{ErrorCode, without_panic};
use crate::failure::{Failure, Result};
use crate::limits::SMALL_ROW_BYTES;
use crate::protocol::Call;

/// A longer message takes time to send, which says nothing of the way to its node.
const PROMPT_MESSAGE_BYTES: usize = 256 << 10;
/// Most messages fit in this, and so are not copied as they grow.
const USUAL_MESSAGE_BYTES: usize = 4 << 10;
/// A decoded call takes up to this many times its size.
const DECODED_REQUEST_COPIES: usize = 16;
/// How long the callee held the call, the parts of its [`Timing`], and the callee's mean wait, in microseconds.
const TRAILER_BYTES: usize = 5 * size_of::<u32>();

/// On what terms a call is to be answered.
#[derive(Default, Serialize, Deserialize)]
struct CallTerms {
    /// It comes first, so that a large request can be charged from its start.
    priority: Priority,
    /// That of the query, if this node is its coordinator.
    account: Option<AccountId>,
    /// How long the caller will wait. The callee counts from later on, so it never stops too soon.
    patience: Option<Duration>,
    /// How long ago the query came to the caller. The searches of older queries go first.
    query_age: Duration,
    /// The offsets of the call's items that a node with a better claim has too, in order.
    spare: Vec<u32>,
    /// How long the nodes that the caller calls keep calls waiting.
    usual_wait: Duration,
}

/// Calls the cluster's nodes, this one included.
#[derive(Clone)]
pub struct Peers {
    pub cluster: Arc<Cluster>,
    pub waits: Arc<Mutex<Waits>>,
}

impl Peers {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        Self { cluster, waits: Arc::new(Mutex::new(Waits::new(Instant::now().into_std()))) }
    }

    /// Asks `peer` for the reply that `call` names, at the priority of the running query. Its size must
    /// be bounded or paid for.
    pub async fn call<T: DeserializeOwned>(&self, peer: NodeId, call: &Call) -> Result<T> {
        let mut calls = self.calls(None);
        calls.send(peer, call, &[]);
        calls.next().await.reply
    }

    /// For making several calls at once. Those of a query's stage have `limits`.
    pub fn calls(&self, limits: Option<CallLimits>) -> Calls<'_> {
        Calls {
            batch: self.cluster.batch(limits.as_ref().map(|it| it.memory.clone() as _)),
            me: self.cluster.me(),
            limits,
            usual_wait: self.waits.lock().of_callees(),
            sent: Vec::new(),
            traffic: Traffic::default(),
        }
    }
}

/// The time and the memory that some calls have.
pub struct CallLimits {
    pub until: Instant,
    /// Once it has been refused, every call fails.
    pub memory: Arc<RoundMemory>,
}

/// Calls that are under way together. They are numbered from zero, and cancelled when this is dropped.
pub struct Calls<'a> {
    batch: CallBatch<'a>,
    me: NodeId,
    limits: Option<CallLimits>,
    usual_wait: Duration,
    /// Each call's node, when it left, and its bytes.
    sent: Vec<(NodeId, Instant, usize)>,
    pub traffic: Traffic,
}

/// What some calls took, with those that were declined or repeated.
#[derive(Clone, Copy, Default)]
pub struct Traffic {
    /// Those to other nodes.
    pub calls: usize,
    /// Their requests and replies.
    pub bytes: usize,
    /// The CPU time of all that were answered, also on this node.
    pub worked: Duration,
}

/// A call that has ended.
pub struct Ended<T> {
    pub number: usize,
    pub node: NodeId,
    pub reply: Result<T>,
    /// Present if the node replied.
    pub timing: Option<Timing>,
    /// How long the node has lately kept calls waiting, if it replied.
    pub mean_wait: Option<Duration>,
}

impl Calls<'_> {
    pub fn send(&mut self, peer: NodeId, call: &Call, spare: &[u32]) {
        let now = Instant::now();
        let terms = CallTerms {
            priority: meter::priority(),
            account: meter::account().filter(|_| peer == self.me),
            patience: self.limits.as_ref().map(|it| it.until - now),
            query_age: meter::query_came().elapsed(),
            spare: spare.to_vec(),
            usual_wait: self.usual_wait,
        };
        let request = encode(&(terms, call));
        self.sent.push((peer, now, request.len()));
        if peer != self.me {
            self.traffic.calls += 1;
            self.traffic.bytes += request.len();
        }
        let request = match self.memory().filter(|_| request.len() > SMALL_REQUEST_BYTES) {
            None => request.into(),
            Some(memory) => match memory.for_message(request.capacity()) {
                Some(it) => Bytes::from_owner(Charged { bytes: request, _memory: vec![it] }),
                None => return self.batch.fail(peer, "there is no room for its request"),
            },
        };
        self.batch.send(
            peer,
            request,
            matches!(call, Call::Observe { .. } | Call::Warmed { .. } | Call::BeginTurn { .. }),
        );
    }

    /// Lets the small successes of the calls so far wait for the last of them, unless more are sent.
    pub fn gather(&mut self) {
        // A `Result` is encoded with the index of its variant first.
        self.batch.gather(|reply| reply.first() == Some(&0) && reply.len() <= PROMPT_MESSAGE_BYTES);
    }

    /// The next call to end. Safe to cancel.
    pub async fn next<T: DeserializeOwned>(&mut self) -> Ended<T> {
        let Arrival { number, at, reply } = self.batch.next().await;
        let (node, sent_at, request_bytes) = self.sent[number];
        let failed =
            |failure| Ended { number, node, reply: Err(failure), timing: None, mean_wait: None };
        let reply = match reply {
            Ok(reply) => reply,
            Err(error) => return failed(unanswered(error)),
        };
        let Some((body, trailer)) = reply.split_last_chunk::<TRAILER_BYTES>() else {
            return failed(unanswered("a reply is cut short"));
        };
        let mut trailer = &trailer[..];
        let [held, queued, worked, blocked, mean_wait] =
            std::array::from_fn(|_| Duration::from_micros(trailer.get_u32_le().into()));
        let is_prompt = request_bytes + body.len() <= PROMPT_MESSAGE_BYTES;
        let away = if is_prompt { at - sent_at } else { Duration::ZERO };
        let timing = Timing { queued, worked, held_up: blocked + away.saturating_sub(held) };
        meter::charge_call(timing);
        self.traffic.worked += worked;
        self.traffic.bytes += if node == self.me { 0 } else { reply.len() };
        let reply = self.decode_paid::<Result<T>>(body).flatten();
        if matches!(reply, Err(Failure::Outgrown)) {
            meter::outgrow();
        }
        Ended { number, node, reply, timing: Some(timing), mean_wait: Some(mean_wait) }
    }

    fn memory(&self) -> Option<&RoundMemory> {
        self.limits.as_ref().map(|it| &*it.memory)
    }

    /// A decoded reply can be far larger than its bytes, which only the allocator knows.
    fn decode_paid<T: DeserializeOwned>(&self, body: &[u8]) -> Result<T> {
        let pay = |bytes| match self.memory().is_none_or(|it| it.covers_decoded(bytes)) {
            true => Ok(()),
            false => Err(unanswered("there is no room for a reply")),
        };
        pay(body.len())?;
        let before = heap::held_bytes();
        let reply = decode(body)?;
        pay(((heap::held_bytes() - before).max(0) as usize).saturating_sub(body.len()))?;
        Ok(reply)
    }
}

/// Room for a peer's large request of so many `bytes`, which has this `start`, or else the reply to it.
pub fn pay(
    admission: &Admission,
    bytes: usize,
    start: &[u8],
) -> std::result::Result<Charge, Bytes> {
    let priority = take_from_bytes(start).map_or(Priority::default(), |it| it.0);
    match admission.reserve_call(priority, bytes) {
        Ok(reserved) => Ok(Box::new(reserved)),
        Err(error) => {
            Err([encode(&Result::<()>::Err(error.into())), vec![0; TRAILER_BYTES]].concat().into())
        }
    }
}

/// Decodes a peer's `request`, has it answered on the terms that it names, and encodes the reply.
pub async fn serve<F: Future<Output = Result<Bytes>> + Send + 'static>(
    admission: Arc<Admission>,
    waits: Arc<Mutex<Waits>>,
    request: Bytes,
    caller: Patience,
    answer: impl FnOnce(Call, Vec<u32>) -> F + Send + 'static,
) -> Bytes {
    let (began, CallTerms { priority, account, patience, query_age, spare, usual_wait }) =
        (Instant::now(), decode(&request).unwrap_or_default());
    let deadline = patience.and_then(|it| began.into_std().checked_add(it));
    let meter = Meter::of_call(priority, caller.until(deadline), query_age, account);
    let lag = admission.lag.at(began);
    let mean_wait = {
        let (waited, mut waits) = (admission.lag.latest(began), waits.lock());
        // Only the calls of queries tell of a usual wait.
        if deadline.is_some() {
            waits.note_call(waited, usual_wait, began.into_std());
        }
        waits.own(began.into_std())
    };
    // The other lanes are meant to wait.
    let light = patience.filter(|_| priority.lane == Lane::Light);
    let offer = light.map(|patience| Offer { client: priority.client, query_age, patience });
    let node = admission.clone();
    let work = without_panic(async move {
        offer.map_or(Ok(()), |offer| admission.take_call(offer, lag))?;
        let reserve = || admission.reserve(Use::Request, request.len() * DECODED_REQUEST_COPIES);
        let _memory = (request.len() > SMALL_REQUEST_BYTES).then(reserve).transpose()?;
        let (_, call): (CallTerms, Call) = decode(&request)?;
        let reply = answer(call, spare).await?;
        if reply.len() + TRAILER_BYTES > MAX_MESSAGE_BYTES {
            let most = MAX_MESSAGE_BYTES >> 20;
            let cause = format!("one node's results take more than {most} MiB: ask for less");
            return Err(ErrorCode::TooLarge.because(cause).into());
        }
        // A query's reply can wait long for the network, or for its coordinator's turn.
        let reserve = || admission.reserve(Use::Replies, reply.len());
        let memory =
            (deadline.is_some() && reply.len() > SMALL_ROW_BYTES).then(reserve).transpose()?;
        Ok((Vec::from(reply), memory))
    });
    let work = meter::until_outgrown(Box::pin(work));
    let reply = cores::run(meter.clone(), Box::pin(work)).await;
    let (mut reply, memory) =
        reply.unwrap_or_else(|failure| (encode(&Result::<()>::Err(failure)), None));
    let Timing { queued, worked, held_up } = meter.read().own;
    offer.inspect(|offer| node.note_call(offer.client, worked));
    reply.reserve_exact(TRAILER_BYTES);
    for time in [lag + began.elapsed(), lag + queued, worked, held_up, mean_wait] {
        reply.put_u32_le(time.as_micros().try_into().unwrap_or(u32::MAX));
    }
    match memory {
        Some(memory) => Bytes::from_owner(Charged { bytes: reply, _memory: vec![memory] }),
        None => reply.into(),
    }
}

/// The bytes of a call's success.
pub fn reply(value: impl Serialize) -> Bytes {
    encode(&Result::Ok(value)).into()
}

/// The same for a `value` that may be so large that its bytes should not grow by doubling.
pub fn large_reply(value: impl Serialize) -> Bytes {
    reply_of_size(&value, encoded_len(&value))
}

/// The same for a `value` that is known to take a little over so many `bytes`.
pub fn reply_of_size(value: impl Serialize, bytes: usize) -> Bytes {
    to_bytes_in(&Result::Ok(value), bytes + USUAL_MESSAGE_BYTES).into()
}

fn unanswered(cause: impl Display) -> Failure {
    Failure::Unanswered(cause.to_string())
}

fn encode(message: &impl Serialize) -> Vec<u8> {
    to_bytes_in(message, USUAL_MESSAGE_BYTES)
}

fn decode<T: DeserializeOwned>(message: &[u8]) -> Result<T> {
    let foreign = |_| unanswered("a peer runs a release whose calls this one cannot read");
    lakepin_blocks::from_bytes(message).map_err(foreign)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn waits() -> Arc<Mutex<Waits>> {
        Arc::new(Mutex::new(Waits::new(Instant::now().into_std())))
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn while_searches_fill_the_cores_calls_are_read_and_the_oldest_query_goes_next() {
        let (admission, order) =
            (Admission::start(), Arc::new(parking_lot::Mutex::new(Vec::new())));
        let (arrived, mut has_arrived) = tokio::sync::mpsc::unbounded_channel();
        let (resume, may_resume) = std::sync::mpsc::channel::<()>();
        let (mut may_resume, mut calls) = (Some(may_resume), Vec::new());
        for age_s in [0, 100, 300, 200] {
            let terms = CallTerms { query_age: Duration::from_secs(age_s), ..CallTerms::default() };
            let (node, order, arrived) = (admission.clone(), order.clone(), arrived.clone());
            let may_resume = may_resume.take();
            let answer = move |_, _| async move {
                let mut search = std::pin::pin!(node.cores.search(true, || {
                    order.lock().push(age_s);
                    may_resume.map(|it| (arrived.send(()), it.recv()))
                }));
                if futures::poll!(&mut search).is_pending() {
                    arrived.send(()).unwrap();
                    search.await;
                } else if age_s > 0 {
                    arrived.send(()).unwrap();
                }
                Ok(Bytes::new())
            };
            let request = encode(&(terms, Call::Tables)).into();
            calls.push(tokio::spawn(serve(
                admission.clone(),
                waits(),
                request,
                Patience::default(),
                answer,
            )));
            has_arrived.recv().await;
        }
        resume.send(()).unwrap();
        futures::future::try_join_all(calls).await.unwrap();
        assert_eq!(*order.lock(), [0, 300, 200, 100]);
    }

    #[tokio::test]
    async fn a_large_reply_keeps_its_memory_until_it_is_dropped() {
        let admission = Admission::start();
        let room_mib = || {
            let reserve = || admission.reserve(Use::Rows, 1 << 20).ok();
            std::iter::from_fn(reserve).collect::<Vec<_>>().len()
        };
        let terms = CallTerms { patience: Some(Duration::from_secs(60)), ..CallTerms::default() };
        let (request, all_mib) = (encode(&(terms, Call::Tables)), room_mib());
        let answer = |_, _| async { Ok(vec![0; 10 << 20].into()) };
        let reply =
            serve(admission.clone(), waits(), request.into(), Patience::default(), answer).await;
        assert_eq!(room_mib(), all_mib - 10);
        drop(reply);
        assert_eq!(room_mib(), all_mib);
    }
}
