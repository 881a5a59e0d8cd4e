//! Search over Apache Iceberg tables: vectors, text and filters in one query.

fn main() {}
