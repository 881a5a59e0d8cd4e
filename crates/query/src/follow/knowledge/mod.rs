//! What is known of a table, and the rules that prove it fresh.

pub mod freshness;
pub mod heads;
pub mod observation;
pub mod rollbacks;
pub mod sleep;
pub mod source;
pub mod state;
pub mod uses;
