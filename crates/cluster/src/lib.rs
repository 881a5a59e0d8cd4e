//! What query nodes share: who is in the cluster, who owns what, calls between nodes, and each
//! node's caches. Nothing here knows of search, and nothing here is a source of truth: a wrong view
//! of the members or a lost cache costs time only.

mod cache;
mod calls;
mod huge_pages;
mod key;
mod members;
mod membership;
mod profile;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use tokio::net::TcpStream;
use tokio::sync::watch;

pub use cache::{CacheStats, NodeCache};
pub use calls::{
    Arrival, CallBatch, CallError, Charge, Handler, MAX_MESSAGE_BYTES, PEER_BYTE, ReplyPayer,
    crypto_provider,
};
pub use huge_pages::allow_huge_pages;
pub use lakepin_blocks::Patience;
pub use members::Members;
pub use profile::{Capacity, LifeStage, NodeId, Profile};

use calls::{Callee, Caller, Credentials};
pub use key::{ClusterKey, TAG_BYTES};
use membership::Membership;

/// How a node finds its peers and proves itself to them.
#[derive(Clone)]
pub struct ClusterConfig {
    /// Where the node serves HTTP, with the real port. Membership uses the same port on UDP.
    pub listen: SocketAddr,
    /// The `host:port` at which peers reach it, if that is not `listen`.
    pub advertise: Option<String>,
    /// The `host:port` of any other nodes. A name may stand for many, and may resolve only later.
    pub join: Vec<String>,
    /// The secret that all nodes share. It encrypts all that they send each other.
    pub key: Option<String>,
    /// Another secret that peers may use, while the cluster changes from one to the next.
    pub other_key: Option<String>,
    /// A name that outlasts the node's address, and decides its share.
    pub name: Option<String>,
    /// Names the nodes that may fail together with it.
    pub zone: Option<String>,
    /// What it can take on.
    pub size: Capacity,
}

impl ClusterConfig {
    /// A node at `listen` that joins no other, with no key.
    pub fn new(listen: SocketAddr) -> Self {
        let (advertise, join, key, other_key, name, zone, size) = Default::default();
        Self { listen, advertise, join, key, other_key, name, zone, size }
    }
}

/// One node's part in the cluster.
pub struct Cluster {
    me: NodeId,
    key: ClusterKey,
    size: Capacity,
    membership: Membership,
    caller: Arc<Caller>,
    callee: Arc<Callee>,
}

impl Cluster {
    /// Joins the cluster. Returns once a peer has listed the members, or after a short wait if none
    /// answers; the node then keeps trying.
    pub async fn start(config: ClusterConfig) -> io::Result<Arc<Self>> {
        let key = ClusterKey::new(config.key.as_deref()).accepting(config.other_key.as_deref());
        let (me, membership) = Membership::start(&config, key).await?;
        let credentials = Credentials::new(key);
        let caller = Caller::start(credentials.clone(), membership.watch());
        let callee = Arc::new(Callee::new(credentials));
        Ok(Arc::new(Self { me, key, size: config.size, membership, caller, callee }))
    }

    /// The key that all of the cluster's nodes hold.
    pub fn key(&self) -> ClusterKey {
        self.key
    }

    /// Takes over a connection to `listen` whose first byte, still unread, is [`PEER_BYTE`].
    pub fn accept(&self, connection: TcpStream) {
        let callee = self.callee.clone();
        tokio::spawn(async {
            let outcome = callee.accept(connection).await;
            tracing::debug!(?outcome, "a peer's connection ended");
        });
    }

    /// Answers calls with `handler` from now on. Until then they fail.
    pub fn serve(&self, handler: Arc<dyn Handler>) {
        self.callee.set_handler(handler);
    }

    /// This node.
    pub fn me(&self) -> NodeId {
        self.me
    }

    /// The nodes that are up. They include this one, until it leaves peers behind.
    pub fn members(&self) -> Arc<Members> {
        self.membership.members()
    }

    /// False while the node was told to join others and has never heard from one.
    pub fn joined(&self) -> bool {
        self.membership.joined()
    }

    /// Whether the node has had peers, and now hears none.
    pub fn is_alone(&self) -> bool {
        let is_unheard = |node: &NodeId| *node == self.me || self.is_suspect(*node);
        self.membership.has_had_peers() && self.members().nodes().iter().all(is_unheard)
    }

    /// Whether the node has not [`Self::joined`], although a node that it was told to join is up.
    /// That one then has another key or release.
    pub async fn is_shut_out(&self) -> bool {
        self.membership.is_shut_out(self.me).await
    }

    /// What this node can take on.
    pub fn size(&self) -> Capacity {
        self.size
    }

    /// Follows [`Self::members`].
    pub fn watch(&self) -> watch::Receiver<Arc<Members>> {
        self.membership.watch()
    }

    /// A batch that has no calls yet. Without a `payer`, its replies must be of a bounded size.
    pub fn batch(&self, payer: Option<Arc<dyn ReplyPayer>>) -> CallBatch<'_> {
        CallBatch::new(self, payer)
    }

    /// Runs the handler of `node` on `request`, as a batch of one call.
    pub async fn call(&self, node: NodeId, request: Bytes) -> Result<Bytes, CallError> {
        let mut batch = self.batch(None);
        batch.send(node, request, false);
        batch.next().await.reply
    }

    /// Connects to `node` ahead of any call, and keeps the connection for a minute or two.
    pub fn keep_linked(&self, node: NodeId) {
        if node != self.me {
            self.caller.keep_linked(node);
        }
    }

    /// Whether `node` refused a connection or left calls and pings unanswered for 125 to 150 ms.
    /// It is probed in the background, and cleared when it answers.
    pub fn is_suspect(&self, node: NodeId) -> bool {
        self.suspect_since(node).is_some()
    }

    /// Since when that has held without a break.
    pub fn suspect_since(&self, node: NodeId) -> Option<Instant> {
        self.caller.suspect_since(node)
    }

    /// Resolves when [`Self::is_suspect`] holds for `node`.
    pub async fn suspected(&self, node: NodeId) {
        self.caller.suspected(node).await;
    }

    /// How far this node has come. It starts as [`LifeStage::Joining`].
    pub fn stage(&self) -> LifeStage {
        self.membership.stage()
    }

    /// Tells the peers that this node has reached `stage`, unless it has passed it.
    pub fn reach(&self, stage: LifeStage) {
        self.membership.reach(stage);
    }

    /// Tells the peers to stop counting on this node. Calls in both directions still work.
    pub async fn leave(&self) {
        self.membership.leave().await;
    }
}
