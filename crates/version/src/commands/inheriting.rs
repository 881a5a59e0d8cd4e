//! The tags that an index finds when it begins to serve a table. Another index may have served them with
//! other words or another metric, and need have left no trace. So they are refused until they are kept,
//! unless the table takes our commits and shows that it has had none in their time.

use std::sync::Arc;

use itertools::Itertools;
use lakepin_lake::{Catalog, Table};

use crate::commands::stamping::{consenting, reloaded, takes_commits};
use crate::error::Result;
use crate::index::Index;
use crate::index::find::{Standing, indexes_of};
use crate::index::past::unindexed_since;
use crate::metadata::tags::{KeptTag, kept};
use crate::stored::notes::Notes;
use crate::stored::registry::Registration;
use crate::stored::tag_notes::TagNote;

/// Notes without a definition, for the tags that another index than `heir` may have served. It is about to
/// be registered as `planned`.
pub(crate) async fn inheritance(
    catalog: &Catalog,
    table: &Table,
    heir: &Registration,
    planned: &Registration,
) -> Result<Notes> {
    let (table, mut notes) = (&reloaded(catalog, table).await?, Notes::default());
    let formers = match Index::find(catalog, table.clone()).await? {
        Standing::Owns(index) if index.registration.id == heir.id => return Ok(notes),
        Standing::Owns(index) => vec![index.registration],
        _ => dropped_before(catalog, table, heir).await?,
    };
    let mut present = kept(table);
    if !present.is_empty()
        && [heir, planned].into_iter().all(|it| consenting(catalog, table, [it]).is_ok())
        && indexes_of(catalog, table).await?.iter().all(|it| it.id == heir.id)
        && let Some(then) = unindexed_since(table).await?
    {
        // A tag is no older than its snapshot.
        let is_first = then.metadata_log().is_empty();
        let may_be_older =
            |tag: &KeptTag| !is_first && then.snapshot_by_id(tag.snapshot_id).is_some();
        // The index serves once it is registered, so the denial of its stamp would come too late.
        if !present.iter().all(may_be_older)
            && takes_commits(&planned.consenting(catalog), table).await?
        {
            present.retain(may_be_older);
        }
    }
    let present = present.iter().map(|tag| (&*tag.name, tag.snapshot_id, false));
    // A restore can bring back a tag that has gone.
    let noted = formers.iter().flat_map(|it| it.notes.all_tags());
    let noted = noted.map(|(name, it)| (name, it.snapshot_id, it.definition.is_some()));
    for (name, id, was_served) in present.chain(noted) {
        let is_own = !was_served && heir.notes.tags_on(name, id).any(|it| it.gone_at_ms.is_none());
        if !is_own && table.metadata.snapshot_by_id(id).is_some() {
            notes.add_tag(name, TagNote::in_doubt(id));
        }
    }
    Ok(notes)
}

/// The indexes that were dropped last while `heir` did not serve `table`. Each has inherited from the ones
/// before. The table may have had another name then.
async fn dropped_before(
    catalog: &Catalog,
    table: &Table,
    heir: &Registration,
) -> Result<Vec<Arc<Registration>>> {
    let mut dropped = indexes_of(catalog, table).await?;
    let is_new = dropped.iter().all(|it| it.id != heir.id);
    let has_served_on = !is_new && heir.is_live() && heir.binding.name.is_some();
    dropped.retain(|it| !has_served_on && !it.is_live() && it.id != heir.id);
    dropped.retain(|it| it.ended_at_ms() >= heir.ended_at_ms());
    dropped.sort_by_key(|it| it.ended_at_ms());
    let place = |it: &Arc<Registration>| (it.binding.name.clone(), it.binding.addresses.clone());
    Ok(dropped.into_iter().rev().unique_by(place).collect())
}
