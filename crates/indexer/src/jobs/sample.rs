//! Tells a rewrite that keeps rows from one that changes them all, by a sample of the new rows.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use futures::TryStreamExt;
use lakepin_version::SegmentEntry;
use serde::{Deserialize, Serialize};

use super::scan::{FilePiece, open_all};
use super::{Context, SegmentLayout};
use crate::Result;
use crate::fingerprint::{self, Fingerprint};

/// The fingerprints of the live rows of `pieces`.
pub(super) async fn fingerprints(
    context: &Context<'_>,
    pieces: &[FilePiece],
) -> Result<Vec<Fingerprint>> {
    let (fields, mut sample) = (context.shape.columns.fields(), Vec::new());
    let mut readers = std::pin::pin!(open_all(context, pieces));
    while let Some(mut reader) = readers.try_next().await? {
        while let Some((positions, columns)) = reader.next().await? {
            sample.extend(fingerprint::of_rows(&fields, &columns, positions.len())?);
        }
    }
    Ok(sample)
}

/// Looks for sampled rows among those of removed files.
#[derive(Clone, Serialize, Deserialize)]
pub struct Recognise {
    /// The segments to look in.
    pub donors: Vec<SegmentEntry>,
    /// The removed files.
    pub gone: BTreeSet<Arc<str>>,
    /// The sampled rows.
    pub sample: Vec<Fingerprint>,
}

impl Recognise {
    /// Whether any is there.
    pub(super) async fn run(self, context: &Context<'_>) -> Result<bool> {
        let sample: HashSet<_, foldhash::fast::RandomState> = self.sample.into_iter().collect();
        for donor in &self.donors {
            let mut layout = SegmentLayout::load(context, donor).await?;
            let removed = layout.take(|file| self.gone.contains(file).then_some(|_| true));
            if context.fingerprints(donor, &removed).await?.iter().any(|one| sample.contains(one)) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
