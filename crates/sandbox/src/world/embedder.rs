//! The models that give frames and prompts their vectors.

use clap::ValueEnum;

use super::labels::Episode;

/// How a table's vectors are made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum VectorModel {
    /// Sums of random directions, with scenes that grow with the table, and rare events
    Gaussian,
    /// Smooth paths on a curved sheet, with scenes that grow with the table, and rare events
    Curved,
    /// Sums of random directions, with 5,000 scenes and no events
    Plain,
}

/// A model of an image encoder and its text encoder. All of its vectors have length 1.
pub trait Embedder: Send + Sync {
    /// Overwrites `out` with a frame's vector, as it is without any event.
    fn frame(&self, episode: &Episode, frame_id: u64, out: &mut [f32]);

    /// The vector of a text about an episode. In a joint text and image model, texts lie in a cone
    /// of their own, with a cosine of about 0.3 to the images that they describe.
    fn prompt(&self, episode: &Episode) -> Vec<f32>;

    /// The middle of that cone: what all texts have in common.
    fn language(&self) -> Vec<f32>;

    /// The direction in which a site's frames lie.
    fn site(&self, site: u64) -> Vec<f32>;
}
