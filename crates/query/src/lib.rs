//! Answers a query from one index version, across the cluster.
//!
//! A query goes one way through the modules, and each of these uses only those after it:
//!
//! - `coordinator` takes a client's query, takes a version and asks the owners.
//! - `node` holds the other parts together, and hands them the calls of other nodes.
//! - `leaf` searches the segments and fetches the rows that a call names.
//! - `follow` learns of each table's new versions, and proves them fresh.
//! - `residency` keeps the node's share of those versions mounted and on its disk.
//! - `mount` opens a version and reads its parts.
//! - `encoder` calls the servers that turn prompts and pictures into vectors.
//! - `key_lists` holds the results of subqueries, and fetches those that a call names.
//! - `answer` encodes an answer, and `parking` holds what a query keeps between its pages.
//! - `activity` lists and logs the queries under way.
//! - `calls` carries calls between nodes, and `admission` shares the node among its clients.
//!
//! A node holds only caches of immutable objects, so any node can stand in for any other.

mod activity;
mod admission;
mod answer;
pub mod api;
mod calls;
mod coordinator;
mod encoder;
mod failure;
mod follow;
#[cfg(test)]
mod fuzz;
mod key_lists;
mod leaf;
pub mod limits;
mod mount;
mod node;
mod packed_rows;
mod parking;
mod protocol;
mod residency;
mod sampler;
mod watchers;

pub use activity::{ListedQuery, QueryRecord};
pub use admission::cores::SPARE_WORKERS;
pub use admission::{ClientId, Lane, Memory, Priority, Reservation, SMALL_REQUEST_BYTES, Use};
pub use answer::{Answer, Encoding};
pub use coordinator::{Arrival, HeldVersion, Rights};
pub use encoder::{EncoderSettings, Encoders};
pub use node::Node;
pub use sampler::smallest_segments;
