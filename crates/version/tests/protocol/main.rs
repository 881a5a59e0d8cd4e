//! The real protocol code against a catalog and a store in memory, on a virtual clock.

mod claims;
mod faults;
mod invariants;
mod planner;
mod scenarios;
mod shelf;
mod simulation;
mod world;
