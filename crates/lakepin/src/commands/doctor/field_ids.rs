//! Data files that engines read differently, because only some of their columns have field ids.

use std::cmp::Reverse;

use futures::{StreamExt, stream};
use itertools::Itertools;
use lakepin_lake::{LiveFile, Table};
use uuid::Uuid;
use uuid::fmt::Hyphenated;

use super::{Check, Finding};

const MOST_FOOTERS: usize = 2_000;
const FOOTERS_AT_ONCE: usize = 32;
const MOST_NAMED_FILES: usize = 20;

pub async fn check(table: &Table, files: &[LiveFile]) -> Finding {
    let likeliest = files.iter().k_smallest_by_key(MOST_FOOTERS, |file| {
        (is_named_by_an_engine(&file.location), Reverse(file.facts.sequence_number))
    });
    let read = async |file: &LiveFile| {
        let source = table.storage.source(&file.location, file.size)?;
        anyhow::Ok(lakepin_pages::has_partial_ids(&source).await?.then_some(source.location))
    };
    let outcomes: Vec<_> =
        stream::iter(likeliest.map(read)).buffered(FOOTERS_AT_ONCE).collect().await;
    let check = Check("field ids");
    let extent =
        format!("{} of {} data files were checked", outcomes.iter().flatten().count(), files.len());
    let partial = outcomes.iter().flatten().flatten().collect_vec();
    if !partial.is_empty() {
        let (count, names) = (partial.len(), partial.iter().take(MOST_NAMED_FILES).join(", "));
        return check.warning(
            format!(
                "{extent}. In {count}, only some columns have field ids, so lakepin and Spark go by \
                 the ids, and PyIceberg by the names: {names}"
            ),
            "remove each from the table, write it again without field ids, and add the new file",
        );
    }
    match outcomes.iter().find_map(|outcome| outcome.as_ref().err()) {
        Some(error) => check.warning(format!("{extent}: {error}"), "check that file"),
        None => check.ok(extent),
    }
}

/// Engines put a UUID in the name of each file that they write, and give all its columns ids or none.
fn is_named_by_an_engine(location: &str) -> bool {
    let name = location.rsplit('/').next().unwrap_or_default().as_bytes();
    name.windows(Hyphenated::LENGTH).any(|part| Uuid::try_parse_ascii(part).is_ok())
}
