//! What a node tells its peers about itself.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::net::{IpAddr, SocketAddr};

use lakepin_blocks::ObjectId;
use serde::{Deserialize, Serialize};

/// A node, by its advertised address.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeId(pub SocketAddr);

/// One number, since routing hashes a node for each of a round's items.
impl Hash for NodeId {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let address = match self.0.ip() {
            IpAddr::V4(address) => address.to_bits().into(),
            IpAddr::V6(address) => address.to_bits(),
        };
        state.write_u128(address.rotate_left(16) ^ u128::from(self.0.port()));
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// How far a node has come in its life. It never goes back.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LifeStage {
    /// It has yet to copy its share.
    Joining,
    /// It has copied its share.
    Serving,
    /// It owns nothing any more, and answers until the new owners can.
    Leaving,
}

/// All that placement knows of a node. Names are hashed, since every packet carries some profiles.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Profile {
    /// Decides the node's share.
    pub name: u64,
    /// Nodes of one zone may fail together.
    pub zone: Option<u32>,
    /// How far it has come.
    pub stage: LifeStage,
    /// What it can take on.
    pub size: Capacity,
}

/// What a node can take on.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Capacity {
    /// Its disk cache.
    pub disk_mib: u32,
    /// Its memory cache.
    pub memory_mib: u32,
    /// Its threads for queries.
    pub cores: u16,
}

impl Profile {
    /// That of a serving node without caches. If it has no `name`, its address stands for one.
    pub fn new(node: NodeId, name: Option<&str>, zone: Option<&str>) -> Self {
        Self {
            name: name.map_or_else(|| seed(node.0), seed),
            zone: zone.map(|zone| seed(zone) as u32),
            stage: LifeStage::Serving,
            size: Capacity::default(),
        }
    }
}

pub(crate) fn seed(key: impl Hash) -> u64 {
    u128::from_le_bytes(ObjectId::derived(key).0) as u64
}
