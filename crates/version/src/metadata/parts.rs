//! Stores a long value in several table properties.
//!
//! Writers copy a table's properties into a Hive metastore, and their commit fails if one is longer
//! than its database allows. So a long value is replaced by `parts:<hash>`, and lies in the properties
//! `lakepin.part.<hash>.<number>`. With the hash, commits that overlap cannot mix the parts of two values.

use std::borrow::Cow;

use lakepin_lake::{Properties, Table};

/// The narrowest column that a metastore's schema has for a value.
const MAX_VALUE_BYTES: usize = 4000;
const STUB_PREFIX: &str = "parts:";

/// `properties`, with each long value in parts.
pub(crate) fn split(properties: Properties) -> Properties {
    let mut short = Properties::new();
    for (key, value) in properties {
        if value.len() <= MAX_VALUE_BYTES {
            short.insert(key, value);
            continue;
        }
        let hash = format!("{:016x}", xxhash_rust::xxh3::xxh3_64(value.as_bytes()));
        let (mut rest, mut number) = (value.as_str(), 0);
        while !rest.is_empty() {
            let (part, later) = rest.split_at(rest.floor_char_boundary(MAX_VALUE_BYTES));
            short.insert(key_of(&hash, number), part.to_owned());
            (rest, number) = (later, number + 1);
        }
        short.insert(key, format!("{STUB_PREFIX}{hash}"));
    }
    short
}

/// The value of the property `key`, joined again.
pub(crate) fn whole<'a>(table: &'a Table, key: &str) -> Option<Cow<'a, str>> {
    let properties = table.metadata.properties();
    let value = properties.get(key)?;
    let Some(hash) = value.strip_prefix(STUB_PREFIX) else { return Some(value.into()) };
    let parts = (0..).map_while(|number| properties.get(&key_of(hash, number)));
    Some(parts.map(String::as_str).collect())
}

fn key_of(hash: &str, number: usize) -> String {
    format!("lakepin.part.{hash}.{number}")
}
