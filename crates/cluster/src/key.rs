//! The secret that nodes share. It never travels: only tags made with it do.

/// The length of a tag.
pub const TAG_BYTES: usize = blake3::OUT_LEN;

/// Names the form of everything that nodes send each other, and changes whenever that does. It enters
/// every key between nodes, so nodes that differ in it cannot decrypt each other, let alone misread.
const PROTOCOL: &[u8] = b"lakepin-peer/4";

/// Makes tags that only holders of the secret can.
#[derive(Clone, Copy)]
pub struct Key([u8; blake3::KEY_LEN]);

impl Key {
    /// The key of a cluster with this secret.
    pub fn new(secret: Option<&str>) -> Self {
        Self(blake3::derive_key("lakepin cluster key 1", secret.unwrap_or_default().as_bytes()))
    }

    /// Vouches for `parts`, of which the first names the purpose. Tags compare in constant time.
    pub fn tag(&self, parts: &[&[u8]]) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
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
