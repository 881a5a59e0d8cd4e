//! Files written by other Parquet writers are scanned and fetched, and compared with what was written.

mod evolution;
mod excerpts;
mod faults;
mod fetching;
mod round_trip;
mod support;
