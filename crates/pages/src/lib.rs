//! Scans Parquet data files, maps their pages and fetches single rows.
