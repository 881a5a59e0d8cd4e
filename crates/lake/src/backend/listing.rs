//! Lists a whole catalog whose listing takes requests for each namespace.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};

use super::{ListedTable, Namespaces};
use crate::{Error, Result};

pub const PARALLEL_LISTINGS: usize = 16;

/// The tables of the namespaces that can be listed. The others are logged.
pub(super) async fn all(catalog: &dyn Namespaces) -> Result<Vec<ListedTable>> {
    Ok(with_gaps(catalog).await?.0)
}

/// Likewise, with the error of each of the others.
pub async fn with_gaps(catalog: &dyn Namespaces) -> Result<(Vec<ListedTable>, Vec<Error>)> {
    let mut level = catalog.namespaces_in(&[]).await?;
    let mut namespaces: BTreeSet<_> = level.iter().cloned().collect();
    let (mut tables, mut gaps) = (BTreeMap::new(), Vec::new());
    let contents = |namespace: Vec<String>| async move {
        let (tables, children) =
            tokio::join!(catalog.tables_in(&namespace), catalog.namespaces_in(&namespace));
        let gap = tables.as_ref().err().or(children.as_ref().err()).cloned();
        if let Some(error) = &gap {
            tracing::warn!(namespace = namespace.join("."), %error, "cannot list a namespace");
        }
        (tables.unwrap_or_default(), children.unwrap_or_default(), gap)
    };
    while !level.is_empty() {
        let listings = stream::iter(std::mem::take(&mut level)).map(contents);
        let mut listings = listings.buffer_unordered(PARALLEL_LISTINGS);
        while let Some((listed, children, gap)) = listings.next().await {
            gaps.extend(gap);
            tables.extend(listed.into_iter().map(|table| (table.name.clone(), table)));
            level.extend(children.into_iter().filter(|child| namespaces.insert(child.clone())));
        }
    }
    Ok((tables.into_values().collect(), gaps))
}
