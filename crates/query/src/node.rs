//! A query node.

use std::sync::Arc;

use crate::api::{Answer, QueryError, SearchRequest, TableStatus};

/// A query node. `Node::start(Catalog, Arc<Cluster>, Arc<NodeCache>) -> Arc<Node>` makes one.
pub struct Node {}

impl Node {
    /// Answers one query on the table named `namespace.table`.
    pub async fn search(
        self: &Arc<Self>,
        _table: &str,
        _request: SearchRequest,
    ) -> Result<Answer, QueryError> {
        todo!()
    }

    /// The indexed tables.
    pub fn tables(&self) -> Vec<TableStatus> {
        todo!()
    }

    /// One indexed table.
    pub async fn table(self: &Arc<Self>, _table: &str) -> Result<TableStatus, QueryError> {
        todo!()
    }

    /// Whether every indexed table is mounted.
    pub fn ready(&self) -> bool {
        todo!()
    }
}
