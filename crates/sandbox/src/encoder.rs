//! A stand-in for a model of text and pictures, which knows the scenes of a generated table.
//!
//! It understands the colours and objects of the table's notes. A prompt that names some gets the
//! vector of a text about a scene that has them.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use itertools::Itertools;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::net::TcpListener;

use crate::world::{EPISODE_FRAMES, Episode, World};

const MODEL: &str = "lakepin-sandbox";
/// So many episodes show nearly every object in every colour.
const KNOWN_EPISODES: u64 = 5000;

struct Scenes {
    world: World,
    episodes: Vec<Episode>,
}

#[derive(Deserialize)]
struct EmbeddingRequest {
    input: [String; 1],
    modality: Option<String>,
}

/// Answers at `/embeddings` for a table of the first `frames` frames of `world`.
pub async fn serve(listener: TcpListener, world: World, frames: u64) -> std::io::Result<()> {
    let scenes = Arc::new(Scenes::new(world, frames));
    axum::serve(listener, Router::new().route("/embeddings", post(embed)).with_state(scenes)).await
}

async fn embed(
    State(scenes): State<Arc<Scenes>>,
    Json(EmbeddingRequest { input: [prompt], modality }): Json<EmbeddingRequest>,
) -> Result<Json<Value>, (StatusCode, &'static str)> {
    let refusal = |cause| (StatusCode::BAD_REQUEST, cause);
    if modality.is_some() {
        return Err(refusal("this stand-in for a model takes no pictures"));
    }
    let unknown = "this stand-in for a model knows only colours and objects, as in \"the red cup\"";
    let episode = scenes.described_by(&prompt).ok_or(refusal(unknown))?;
    let embedding = scenes.world.prompt_vector(episode);
    Ok(Json(json!({"model": MODEL, "data": [{"index": 0, "embedding": embedding}]})))
}

impl Scenes {
    fn new(world: World, frames: u64) -> Self {
        let starts = (0..frames).step_by(EPISODE_FRAMES as usize).take(KNOWN_EPISODES as usize);
        Self { episodes: starts.map(|frame| world.episode_of(frame)).collect(), world }
    }

    /// An object counts for more than a colour.
    fn described_by(&self, prompt: &str) -> Option<&Episode> {
        let prompt = prompt.to_lowercase();
        let words = prompt.split(|letter: char| !letter.is_alphabetic()).collect_vec();
        let names = |thing: &str| words.iter().any(|word| word.trim_end_matches('s') == thing);
        let fit = |episode: &Episode| (names(episode.object), names(episode.colour_name()));
        self.episodes.iter().max_by_key(|it| fit(it)).filter(|it| fit(it) != (false, false))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::world::VectorModel;

    #[test]
    fn a_prompt_names_a_scene_by_its_object_and_colour() {
        let scenes = Scenes::new(World::new(1, 8, VectorModel::Gaussian), 100_000);
        let found = |prompt| scenes.described_by(prompt).map(|it| (it.colour_name(), it.object));
        assert_eq!(found("Blue cups, dropped"), Some(("blue", "cup")));
        assert_eq!(found("a drawer that is stuck"), None);
    }
}
