//! Lists a whole catalog whose listing takes requests for each namespace.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};

use super::{Listed, Namespaces};
use crate::Result;

pub(super) const PARALLEL_LISTINGS: usize = 16;

/// The tables of the namespaces that can be listed. The others are logged.
pub(super) async fn all(catalog: &dyn Namespaces) -> Result<Vec<Listed>> {
    let mut level = catalog.namespaces_in(&[]).await?;
    let mut namespaces: BTreeSet<_> = level.iter().cloned().collect();
    let mut tables = BTreeMap::new();
    let contents = |namespace: Vec<String>| async move {
        let (tables, children) =
            tokio::join!(catalog.tables_in(&namespace), catalog.namespaces_in(&namespace));
        if let Some(error) = tables.as_ref().err().or(children.as_ref().err()) {
            tracing::warn!(namespace = namespace.join("."), %error, "cannot list a namespace");
        }
        (tables.unwrap_or_default(), children.unwrap_or_default())
    };
    while !level.is_empty() {
        let listings = stream::iter(std::mem::take(&mut level)).map(contents);
        let mut listings = listings.buffer_unordered(PARALLEL_LISTINGS);
        while let Some((listed, children)) = listings.next().await {
            tables.extend(listed.into_iter().map(|table| (table.name.clone(), table)));
            level.extend(children.into_iter().filter(|child| namespaces.insert(child.clone())));
        }
    }
    Ok(tables.into_values().collect())
}
