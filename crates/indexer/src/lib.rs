//! Follows the commits of indexed tables and publishes their index versions.
