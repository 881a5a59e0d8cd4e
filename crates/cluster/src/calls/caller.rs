//! The side of a connection that calls.
//!
//! A call is written by the task that makes it, and one task reads the replies of all peers. So a
//! round of calls wakes no thread for each peer, which would cost more than the calls themselves.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashMap;
use futures::future::pending;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::RwLock;
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{sleep, timeout};

use super::Credentials;
use super::link::{IDLE_LIMIT, PeerLink, PendingCall, RECONNECT_PAUSE, TICK};
use super::wire::check_size;
use crate::{Members, NodeId};

/// The clock stops when no peer has owed anything for this many ticks, so an idle node does not wake.
/// Among many nodes each calls seldom, and every further tick would add to the cost of each query.
const RESTING_AFTER_TICKS: u32 = 2;
/// All nodes may be trying to reach a lost one, so each of many pauses for longer.
const RECONNECT_PAUSE_A_NODE: Duration = Duration::from_millis(2);

pub(crate) struct Caller {
    credentials: Credentials,
    members: watch::Receiver<Arc<Members>>,
    links: RwLock<HashMap<NodeId, Arc<PeerLink>>>,
    /// Bounded by the peers.
    new_links: mpsc::UnboundedSender<(Arc<Self>, Arc<PeerLink>)>,
    next_call: AtomicU64,
    quiet_ticks: AtomicU32,
    clock_is_needed: Notify,
    new_suspect: Arc<Notify>,
}

impl Caller {
    pub fn start(credentials: Credentials, members: watch::Receiver<Arc<Members>>) -> Arc<Self> {
        let (new_links, mut added) = mpsc::unbounded_channel();
        let caller = Arc::new(Self {
            credentials,
            members,
            links: RwLock::default(),
            new_links,
            next_call: AtomicU64::new(0),
            quiet_ticks: AtomicU32::new(RESTING_AFTER_TICKS),
            clock_is_needed: Notify::new(),
            new_suspect: Arc::default(),
        });
        tokio::spawn(caller.clone().count_silence());
        tokio::spawn(async move {
            // A set whose futures have all been polled wakes itself, and another thread with it.
            let mut links = FuturesUnordered::from_iter([pending().left_future()]);
            loop {
                tokio::select! {
                    Some((caller, link)) = added.recv() => links.push(Self::keep_up(caller, link).right_future()),
                    Some(()) = links.next() => {}
                }
            }
        });
        caller
    }

    /// Returns the call's number.
    pub(super) fn send(
        self: &Arc<Self>,
        node: NodeId,
        request: Bytes,
        waiting: PendingCall,
    ) -> u64 {
        let (call, is_held) = (self.next_call.fetch_add(1, Relaxed), waiting.is_held);
        match check_size(request) {
            Ok(request) => self.with_link(node, |link| link.send(call, request, waiting)),
            Err(cause) => waiting.reply.send(Err(cause)),
        }
        if !is_held {
            self.start_clock();
        }
        call
    }

    pub(super) fn cancel(&self, node: NodeId, call: u64) {
        self.links.read().get(&node).inspect(|link| link.cancel(call));
    }

    pub fn keep_linked(self: &Arc<Self>, node: NodeId) {
        self.with_link(node, PeerLink::note_use);
    }

    pub fn suspect_since(&self, node: NodeId) -> Option<Instant> {
        self.links.read().get(&node)?.suspect_since()
    }

    pub async fn suspected(&self, node: NodeId) {
        loop {
            let new_suspect = self.new_suspect.notified();
            if self.suspect_since(node).is_some() {
                return;
            }
            new_suspect.await;
        }
    }

    /// Acts under the lock, so that no call goes to a link that has retired.
    fn with_link(self: &Arc<Self>, node: NodeId, act: impl FnOnce(&PeerLink)) {
        if let Some(link) = self.links.read().get(&node) {
            return act(link);
        }
        act(self.links.write().entry(node).or_insert_with(|| {
            let link = Arc::new(PeerLink::new(node, self.new_suspect.clone()));
            _ = self.new_links.send((self.clone(), link.clone()));
            link
        }));
    }

    /// Reconnects for as long as the peer is a member, so that suspicion clears even when nobody calls
    /// a suspect.
    async fn keep_up(self: Arc<Self>, link: Arc<PeerLink>) {
        let mut retired = pin!(async {
            loop {
                sleep(IDLE_LIMIT).await;
                if !link.take_used() && self.retire(&link) {
                    return;
                }
                link.ping();
            }
        });
        loop {
            link.expect_answer();
            self.start_clock();
            tokio::select! {
                biased;
                error = link.converse(&self.credentials) => link.fail(&error),
                () = &mut retired => return,
            }
            let members = &self.members;
            let pause = RECONNECT_PAUSE_A_NODE * members.borrow().nodes().len() as u32;
            _ = timeout(pause.max(RECONNECT_PAUSE), link.is_wanted()).await;
            let is_member =
                members.has_changed().is_ok() && members.borrow().index_of(link.node).is_some();
            if !is_member && self.retire(&link) {
                return;
            }
        }
    }

    fn retire(&self, link: &PeerLink) -> bool {
        let mut links = self.links.write();
        !link.has_calls() && links.remove(&link.node).is_some()
    }

    fn start_clock(&self) {
        if self.quiet_ticks.swap(0, SeqCst) >= RESTING_AFTER_TICKS {
            self.clock_is_needed.notify_one();
        }
    }

    /// Silence is counted in ticks and not by the time, so that a node that was paused itself does not
    /// blame its peers.
    async fn count_silence(self: Arc<Self>) {
        loop {
            self.clock_is_needed.notified().await;
            while self.quiet_ticks.fetch_add(1, SeqCst) + 1 < RESTING_AFTER_TICKS {
                sleep(TICK).await;
                if self.links.read().values().filter(|link| link.tick()).count() > 0 {
                    self.quiet_ticks.store(0, SeqCst);
                }
            }
        }
    }
}
