//! Brings the indexes of earlier formats into today's.

use std::collections::BTreeMap;

use lakepin_blocks::ObjectId;
use lakepin_lake::{Catalog, Table};

use crate::error::Result;
use crate::registry::Registry;
use crate::state::IndexState;

/// The indexes that one marker leads to, in today's format.
pub(crate) struct Upgraded {
    pub registry: Registry,
    pub states: BTreeMap<ObjectId, IndexState>,
}

pub(crate) async fn read(_: &Catalog, _: &Table, _marker: &str) -> Result<Option<Upgraded>> {
    Ok(None)
}

pub(crate) async fn store(_: &Catalog, _: &Table, _marker: &str) -> Result<()> {
    Ok(())
}
