//! Answers a query from one index version, across the cluster.
