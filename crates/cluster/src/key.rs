//! The secret that nodes share. It never travels: only tags made with it do.

/// The length of a tag.
pub const TAG_BYTES: usize = blake3::OUT_LEN;

/// Names the form of everything that nodes send each other, and changes whenever that does. It enters
/// every key between nodes, so nodes that differ in it cannot decrypt each other, let alone misread.
const PROTOCOL: &[u8] = b"lakepin-peer/10";

/// Makes tags that only holders of the secret can.
#[derive(Clone, Copy)]
pub struct ClusterKey {
    own: [u8; blake3::KEY_LEN],
    /// The one before or after it, while a cluster changes keys.
    other: Option<[u8; blake3::KEY_LEN]>,
}

impl ClusterKey {
    /// The key of a cluster with this secret.
    pub fn new(secret: Option<&str>) -> Self {
        let secret = secret.unwrap_or_default().as_bytes();
        Self { own: blake3::derive_key("lakepin cluster key 1", secret), other: None }
    }

    /// This key, which also accepts what the holders of another `secret` send.
    pub fn accepting(self, secret: Option<&str>) -> Self {
        Self { other: secret.map(|secret| Self::new(Some(secret)).own), ..self }
    }

    /// Whether this key, or one that it accepts, has made `tag` for `parts`.
    pub fn has_tagged(&self, parts: &[&[u8]], tag: &[u8; TAG_BYTES]) -> bool {
        self.accepted().any(|key| key.tag(parts) == *tag)
    }

    pub(crate) fn accepted(&self) -> impl Iterator<Item = Self> {
        [self.own].into_iter().chain(self.other).map(|own| Self { own, other: None })
    }

    /// Vouches for `parts`, of which the first names the purpose. Tags compare in constant time.
    pub fn tag(&self, parts: &[&[u8]]) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new_keyed(&self.own);
        for part in parts {
            hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
        }
        hasher.finalize()
    }

    /// A secret for one `purpose` between nodes.
    pub(crate) fn for_peers(&self, purpose: &str) -> blake3::Hash {
        self.tag(&[PROTOCOL, purpose.as_bytes()])
    }
}
