//! Runs real indexers on real Iceberg tables in a temporary folder, and compares each version that
//! they publish with a plain model of its snapshot.

mod alters;
mod changes;
mod costs;
mod faults;
mod fixtures;
mod harness;
mod histories;
mod schemas;
mod writer;
