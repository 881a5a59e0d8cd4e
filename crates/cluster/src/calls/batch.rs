//! Calls whose replies come to one place, in any order.
//!
//! A set of futures would do the same, but it wakes its own task whenever all of them wait. The runtime
//! takes that for more work, and wakes another thread.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::callee::Answering;
use super::link::PendingCall;
use super::{CallError, Charge, ReplyPayer};
use crate::{Cluster, NodeId};

/// Tells the replies that need no attention until the last call of their batch has ended.
pub type MayWait = fn(&[u8]) -> bool;

/// Where the outcome of one call goes, with its number in the batch.
pub(super) struct ReplyTo {
    number: usize,
    inbox: Arc<Mutex<Inbox>>,
}

#[derive(Default)]
struct Inbox {
    ended: VecDeque<(usize, Instant, Result<Bytes, String>)>,
    under_way: usize,
    may_wait: Option<MayWait>,
    reader: Option<Waker>,
    payer: Option<Arc<dyn ReplyPayer>>,
}

impl ReplyTo {
    /// Room for a large reply of so many `bytes`.
    pub fn pay(&self, bytes: usize) -> Option<Charge> {
        let payer = self.inbox.lock().payer.clone();
        payer.map_or(Some(Box::new(())), |payer| payer.pay(bytes))
    }

    pub fn send(self, outcome: Result<Bytes, String>) {
        let mut inbox = self.inbox.lock();
        inbox.under_way -= 1;
        let may_wait = inbox.may_wait.filter(|_| inbox.under_way > 0).zip(outcome.as_ref().ok());
        let is_due = may_wait.is_none_or(|(may_wait, reply)| !may_wait(reply));
        inbox.ended.push_back((self.number, Instant::now(), outcome));
        let reader = inbox.reader.take_if(|_| is_due);
        drop(inbox);
        reader.into_iter().for_each(Waker::wake);
    }
}

/// Some calls. Dropping it cancels the handlers of those that have not ended.
pub struct CallBatch<'a> {
    cluster: &'a Cluster,
    /// By number.
    calls: Vec<(NodeId, CallProgress)>,
    inbox: Arc<Mutex<Inbox>>,
}

/// A call that has ended.
pub struct Arrival {
    /// Its number in the batch.
    pub number: usize,
    /// When it ended.
    pub at: Instant,
    /// The handler's reply, or why there is none.
    pub reply: Result<Bytes, CallError>,
}

enum CallProgress {
    /// With this number on its link.
    Sent(u64),
    /// This node answers it in a task of its own, so that it holds up no other call.
    Running(Answering),
    Ended,
}

impl<'a> CallBatch<'a> {
    pub(crate) fn new(cluster: &'a Cluster, payer: Option<Arc<dyn ReplyPayer>>) -> Self {
        let inbox = Arc::new(Mutex::new(Inbox { payer, ..Inbox::default() }));
        Self { cluster, calls: Vec::new(), inbox }
    }

    /// Spares the task a turn for each reply that `may_wait`, until another call is sent. Such a reply
    /// is seen when the task is woken for the last one, or for any other reason.
    pub fn gather(&mut self, may_wait: MayWait) {
        self.inbox.lock().may_wait = Some(may_wait);
    }

    /// Has the handler of `node` run on `request`. Calls are numbered from zero.
    ///
    /// A call to a dead node fails at once. One to a silent node fails only after seconds, so hedge
    /// when it is [`Cluster::suspected`]. If the handler holds the call until there is news, say that
    /// it `is_held`. It then costs nothing meanwhile, but does not find out that `node` is silent.
    pub fn send(&mut self, node: NodeId, request: Bytes, is_held: bool) {
        let reply = self.begin();
        let progress = if node == self.cluster.me {
            let callee = self.cluster.callee.clone();
            let answer =
                |patience| async move { reply.send(callee.answer(request, patience).await) };
            CallProgress::Running(Answering::start(answer))
        } else {
            CallProgress::Sent(self.cluster.caller.send(
                node,
                request,
                PendingCall { reply, is_held },
            ))
        };
        self.calls.push((node, progress));
    }

    /// Adds a call that fails at once, for this `cause`.
    pub fn fail(&mut self, node: NodeId, cause: &str) {
        self.begin().send(Err(cause.into()));
        self.calls.push((node, CallProgress::Ended));
    }

    fn begin(&self) -> ReplyTo {
        let mut inbox = self.inbox.lock();
        (inbox.under_way, inbox.may_wait) = (inbox.under_way + 1, None);
        ReplyTo { number: self.calls.len(), inbox: self.inbox.clone() }
    }

    /// The next call to end. It waits for ever if none is under way.
    pub async fn next(&mut self) -> Arrival {
        let (number, at, outcome) = poll_fn(|cx| {
            let mut inbox = self.inbox.lock();
            let ended = inbox.ended.pop_front();
            inbox.reader = ended.is_none().then(|| cx.waker().clone());
            ended.map_or(Poll::Pending, Poll::Ready)
        })
        .await;
        let (node, progress) = &mut self.calls[number];
        *progress = CallProgress::Ended;
        Arrival { number, at, reply: outcome.map_err(|cause| CallError { node: *node, cause }) }
    }
}

impl Drop for CallBatch<'_> {
    fn drop(&mut self) {
        for (node, progress) in &self.calls {
            match progress {
                CallProgress::Sent(call) => self.cluster.caller.cancel(*node, *call),
                CallProgress::Running(own_part) => own_part.cancel(),
                CallProgress::Ended => {}
            }
        }
    }
}
