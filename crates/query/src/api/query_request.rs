//! What the requests for a search, a batch and `mine` have in common.

use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};

use super::{BatchRequest, MineRequest, SearchRequest};

/// The body of a request that queries a table.
pub trait QueryRequest: DeserializeOwned {
    /// Whether it may have to wait for an encoder.
    fn needs_encoder(&self) -> bool;
}

impl QueryRequest for SearchRequest {
    fn needs_encoder(&self) -> bool {
        // A cursor carries the vector of its first page.
        self.cursor.is_none()
            && self.vector.as_ref().is_some_and(|it| it.prompt.is_some() || it.image.is_some())
    }
}

impl QueryRequest for MineRequest {
    fn needs_encoder(&self) -> bool {
        self.search.needs_encoder()
    }
}

impl QueryRequest for BatchRequest {
    fn needs_encoder(&self) -> bool {
        #[derive(Deserialize)]
        struct Query {
            vector: Inputs,
        }
        #[derive(Deserialize)]
        struct Inputs {
            prompt: Option<IgnoredAny>,
            image: Option<IgnoredAny>,
        }
        let mut queries = self.queries.iter().filter_map(|it| serde_json::from_str(it.get()).ok());
        queries.any(|Query { vector }| vector.prompt.is_some() || vector.image.is_some())
    }
}
