//! Builds and searches one segment, without I/O.
