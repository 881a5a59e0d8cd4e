//! Reads new files that may hold moved rows.

use lakepin_blocks::ObjectRef;
use lakepin_version::FileEntry;
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use super::packs::Packer;
use super::pass::{Pass, Skips};
use super::{Context, FilePiece};
use crate::plan::holes::Holes;
use crate::{Result, fingerprint};

/// A new file whose rows are known by their fingerprints but are not indexed yet.
#[derive(Clone, Serialize, Deserialize)]
pub struct Surveyed {
    /// The file and its page map.
    pub entry: FileEntry,
    /// The positions of its live rows.
    pub live: RoaringTreemap,
    /// The fingerprints of those rows, in order.
    pub fingerprints: ObjectRef,
}

/// Takes the fingerprints of the live rows of `pieces`, and maps the pages of those that ask for it.
///
/// The rows that have moved into a hole must be indexed again, so it leaves none for a file that may yet be read.
pub async fn run(context: &Context<'_>, pieces: Vec<FilePiece>) -> Result<(Vec<Surveyed>, Holes)> {
    let (fields, mut pass) =
        (context.shape.columns.fields(), Pass::new(context, &pieces, Skips::Missing));
    let (mut read, mut packer) = (Vec::new(), Packer::default());
    while let Some(piece) = pass.next_piece().await? {
        let mut fingerprints = Vec::new();
        while let Some((positions, columns)) = pass.next_rows().await? {
            fingerprints.extend(fingerprint::of_rows(&fields, &columns, positions.len())?);
        }
        if let Some((live, map)) = pass.end_piece(context, &mut packer).await? {
            let fingerprints = context.put(fingerprint::write(&fingerprints)).await?;
            read.push((&pieces[piece], live, fingerprints, map));
        }
    }
    let (holes, maps) = (pass.finish(context)?, packer.finish(context).await?);
    let surveyed = read.into_iter().map(|(piece, live, fingerprints, map)| Surveyed {
        entry: FileEntry::new(
            &piece.file,
            map.map(|id| maps[&id]).or(piece.page_map).expect("it has a map or makes one"),
        ),
        live,
        fingerprints,
    });
    Ok((surveyed.collect(), holes))
}
