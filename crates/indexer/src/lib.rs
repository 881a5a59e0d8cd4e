//! Follows commits and builds index versions.
