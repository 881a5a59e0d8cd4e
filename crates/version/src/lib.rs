//! Index versions: their roots, publication, pins and clean-up.
