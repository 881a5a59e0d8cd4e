//! Calls between nodes. A caller opens one connection to a peer's port when it first needs it, and
//! sends all its calls to that peer over it.

mod batch;
mod callee;
mod caller;
mod handshake;
mod link;
mod wire;

use async_trait::async_trait;
use bytes::Bytes;
use lakepin_blocks::Patience;

pub use batch::{Arrival, CallBatch};
pub(crate) use callee::Callee;
pub(crate) use caller::Caller;
pub(crate) use handshake::Credentials;
pub use handshake::{PEER_BYTE, crypto_provider};
pub use wire::MAX_MESSAGE_BYTES;

use crate::NodeId;

/// Memory that stays reserved until this is dropped.
pub type Charge = Box<dyn Send + Sync>;

/// Pays for the large replies of a [`CallBatch`], before they are allocated.
pub trait ReplyPayer: Send + Sync {
    /// Room for a reply of so many `bytes`. Without it, the call fails.
    fn pay(&self, bytes: usize) -> Option<Charge>;
}

/// Answers the calls that reach a node.
#[async_trait]
pub trait Handler: Send + Sync {
    /// Room for a peer's large request of so many `bytes`, which has this `start`, before it is allocated.
    /// Otherwise the reply that refuses it.
    fn pay(&self, bytes: usize, start: &[u8]) -> Result<Charge, Bytes>;

    /// The reply to `request`. If the caller gives up, `patience` ends at once, and the future is
    /// dropped when it next waits.
    async fn handle(&self, request: Bytes, patience: Patience) -> Bytes;
}

/// A call got no reply. The handler may or may not have run.
#[derive(Debug, Clone, thiserror::Error)]
#[error("the call to node {node} failed: {cause}")]
pub struct CallError {
    /// The node that was called.
    pub node: NodeId,
    /// What went wrong.
    pub cause: String,
}
