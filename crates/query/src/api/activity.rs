//! What a cluster is doing, and for whom. None of it holds a request's words or values.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The queries under way, and the clients that cost most.
#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
pub struct Activity {
    /// The oldest first, and at most 200.
    pub queries: Vec<RunningQuery>,
    /// Over about the last minute. First those with over 16 queries in line, then the costliest, and at most 200.
    pub clients: Vec<ClientUsage>,
    /// The nodes that did not answer, whose queries are missing here.
    pub silent_nodes: Vec<String>,
}

/// A query or a batch that waits or runs.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct RunningQuery {
    /// Its `X-Request-Id`.
    pub id: String,
    /// The node that received it.
    pub node: String,
    /// Who sent it.
    pub client: String,
    /// The table that it names.
    pub table: String,
    /// `light`, `heavy` or `bulk`, once it has one.
    pub lane: Option<String>,
    /// Which parts its request has, and their sizes.
    pub shape: String,
    /// The stage that it is in, as `explain` names them, or `line`.
    pub stage: Option<String>,
    /// The time since it came.
    pub elapsed_ms: u64,
    /// The CPU time of its calls that have ended, and its coordinator's.
    pub cpu_ms: u64,
    /// What its calls that have ended read from the store.
    pub store_bytes: u64,
}

/// What one client's queries took.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ClientUsage {
    /// Its token's subject, the name that it gives itself, or its address.
    pub client: String,
    /// Its queries and batches, those under way included.
    pub queries: u64,
    /// Its queries that got no answer.
    pub failed: u64,
    /// Its queries that are in line now.
    #[serde(default)]
    pub waiting: u64,
    /// Its CPU time on all nodes together.
    pub cpu_ms: f64,
    /// What its queries read from the store.
    pub store_bytes: u64,
}

/// What became of a request to cancel.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Cancelled {
    /// How many queries had the id.
    pub cancelled: usize,
}
