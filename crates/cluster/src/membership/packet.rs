//! The datagrams of the membership protocol. Each is encrypted, and ends with its random nonce.

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use foca::Member;
use serde::{Deserialize, Serialize};

use crate::key::ClusterKey;
use crate::{NodeId, Profile};

pub(super) const MAX_PACKET_BYTES: usize = 1400;
/// What is left for foca beside the longest envelope, the tag and the nonce.
pub(super) const MAX_SWIM_BYTES: usize = 1280;
/// As many of the longest members as fit a packet.
pub(super) const MEMBERS_PER_PACKET: usize = 20;
const NONCE_BYTES: usize = 24;

/// One life of a node. SWIM never revives an identity, so a node that was declared down comes back
/// under a higher generation. So does one whose profile changes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Identity {
    pub node: NodeId,
    pub generation: u64,
    pub profile: Profile,
}

impl foca::Identity for Identity {
    type Addr = NodeId;

    fn renew(&self) -> Option<Self> {
        Some(Self { generation: self.generation.checked_add(1)?, ..*self })
    }

    fn addr(&self) -> NodeId {
        self.node
    }

    fn win_addr_conflict(&self, other: &Self) -> bool {
        self.generation > other.generation
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Packet {
    pub from: Identity,
    /// Equal on nodes that hold the same identities to be up.
    pub digest: u64,
    pub body: PacketBody,
}

#[derive(Serialize, Deserialize)]
pub(super) enum PacketBody {
    Swim(bytes::Bytes),
    /// Asks for the whole list, if the digests differ.
    Pull,
    /// Part of the sender's list.
    List(Vec<Member<Identity>>),
}

impl Packet {
    pub fn seal(&self, key: &ClusterKey) -> Vec<u8> {
        let (plain, nonce) = (lakepin_blocks::to_bytes(self), rand::random::<[u8; NONCE_BYTES]>());
        let sealed = cipher(key).encrypt(&nonce.into(), plain.as_slice());
        [&sealed.expect("a packet is short enough to encrypt"), nonce.as_slice()].concat()
    }

    /// `None` unless a key that `key` accepts has sealed it.
    pub fn open(sealed: &[u8], key: &ClusterKey) -> Option<Self> {
        let (sealed, nonce) = sealed.split_last_chunk::<NONCE_BYTES>()?;
        let decrypt = |key| cipher(&key).decrypt(nonce.into(), sealed).ok();
        lakepin_blocks::from_bytes(&key.accepted().find_map(decrypt)?).ok()
    }
}

fn cipher(key: &ClusterKey) -> XChaCha20Poly1305 {
    XChaCha20Poly1305::new(key.for_peers("membership").as_bytes().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_packets_fit_and_only_their_key_opens_them() {
        let node = NodeId(([255_u8; 16], 65535).into());
        let size = crate::Capacity { disk_mib: u32::MAX, memory_mib: u32::MAX, cores: u16::MAX };
        let profile = Profile { zone: Some(u32::MAX), size, ..Profile::new(node, None, None) };
        let from = Identity { node, generation: u64::MAX, profile };
        let member = Member::new(from, u16::MAX, foca::State::Down);
        let key = ClusterKey::new(Some("one"));
        for body in [
            PacketBody::Swim(vec![0; MAX_SWIM_BYTES].into()),
            PacketBody::List(vec![member; MEMBERS_PER_PACKET]),
        ] {
            let mut sealed = Packet { from, digest: u64::MAX, body }.seal(&key);
            assert!(sealed.len() <= MAX_PACKET_BYTES);
            assert!(!sealed.windows(16).any(|bytes| bytes == [255; 16]), "an address shows");
            assert!(Packet::open(&sealed, &key).is_some());
            assert!(Packet::open(&sealed, &ClusterKey::new(Some("two"))).is_none());
            assert!(
                Packet::open(&sealed, &ClusterKey::new(Some("two")).accepting(Some("one")))
                    .is_some()
            );
            sealed[3] ^= 1;
            assert!(Packet::open(&sealed, &key).is_none());
        }
    }
}
