//! Serves each episode of a generated table as a video, which is drawn when it is asked for.

use std::sync::Arc;

use axum::Router;
use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use tokio::net::TcpListener;
use tokio::task::block_in_place;

use crate::store::parse_range;
use crate::world::{VectorModel, World};

/// Serves the addresses that `sandbox write --videos` gives to a table of this `seed`.
pub async fn serve(listener: TcpListener, seed: u64) -> std::io::Result<()> {
    let world = Arc::new(World::new(seed, 1, VectorModel::Gaussian));
    axum::serve(listener, Router::new().route("/{name}", get(video)).with_state(world)).await
}

/// Browsers ask for ranges, and cannot seek without them.
async fn video(
    State(world): State<Arc<World>>,
    Path(name): Path<String>,
    headers: HeaderMap,
) -> Response {
    let number = name.strip_prefix("episode-").and_then(|rest| rest.strip_suffix(".mp4"));
    let Some(episode) = number.and_then(|number| number.parse::<u32>().ok()) else {
        return StatusCode::NOT_FOUND.into_response();
    };
    let video = block_in_place(|| world.video(episode.into()));
    let kind = [(header::CONTENT_TYPE, "video/mp4"), (header::ACCEPT_RANGES, "bytes")];
    let wanted = headers.get(header::RANGE).and_then(|range| range.to_str().ok());
    match wanted.and_then(|range| parse_range(range, video.len() as u64)) {
        None => (kind, video).into_response(),
        Some(range) if range.is_empty() => StatusCode::RANGE_NOT_SATISFIABLE.into_response(),
        Some(range) => {
            let place = format!("bytes {}-{}/{}", range.start, range.end - 1, video.len());
            let part = video[range.start as usize..range.end as usize].to_vec();
            let place = [(header::CONTENT_RANGE, place)];
            (StatusCode::PARTIAL_CONTENT, kind, place, part).into_response()
        }
    }
}
