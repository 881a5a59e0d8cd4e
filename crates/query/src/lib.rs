//! Answers a query from one index version, across the cluster.

pub mod api;
mod node;

pub use node::Node;
