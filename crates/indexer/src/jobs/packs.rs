//! Puts page maps into packs, so that a version has few objects however many files it has.

use std::collections::HashMap;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef, all};
use lakepin_version::{PageMapRef, SegmentEntry};

use super::{Context, SegmentLayout};
use crate::Result;
use crate::plan::contents::Holdings;

const PACK_BYTES: usize = 32 << 20;
const PARALLEL_READS: usize = 64;
const MAPS_PER_READ: usize = 256;

/// Page maps on their way into packs.
#[derive(Default)]
pub struct Packer {
    waiting: Vec<(ObjectId, Bytes)>,
    waiting_bytes: usize,
    packed: HashMap<ObjectId, PageMapRef>,
}

impl Packer {
    /// Takes the map with this `id`.
    pub async fn add(&mut self, context: &Context<'_>, id: ObjectId, map: Bytes) -> Result<()> {
        self.waiting_bytes += map.len();
        self.waiting.push((id, map));
        if self.waiting_bytes >= PACK_BYTES {
            self.flush(context).await?;
        }
        Ok(())
    }

    /// Tells where each map lies, by its id.
    pub async fn finish(mut self, context: &Context<'_>) -> Result<HashMap<ObjectId, PageMapRef>> {
        if !self.waiting.is_empty() {
            self.flush(context).await?;
        }
        Ok(self.packed)
    }

    async fn flush(&mut self, context: &Context<'_>) -> Result<()> {
        let (maps, pack) = PageMapRef::pack(&std::mem::take(&mut self.waiting));
        self.waiting_bytes = 0;
        self.packed.extend(maps.into_iter().map(|map| (map.id, map)));
        context.put(pack).await.map(drop)
    }
}

/// Copies the page maps of a segment's `files` to new packs, which lets the old ones go.
pub async fn repack(context: &Context<'_>, mut files: Holdings) -> Result<Holdings> {
    let maps = files.iter().map(|(entry, live)| (entry.page_map, *live));
    let copied = maps.filter(|(map, live)| map.is_worth_copying(*live));
    let copied = copied.map(|(map, _)| map).collect_vec();
    let read = async |maps: &[PageMapRef]| {
        let pack: ObjectRef = maps[0].pack;
        context
            .read(pack, |reads| all(maps.iter().map(|map| Ok((map.id, map.bytes(reads)?)))))
            .await
    };
    let lots = copied.chunk_by(|a, b| a.pack == b.pack).flat_map(|maps| maps.chunks(MAPS_PER_READ));
    let mut lots = std::pin::pin!(stream::iter(lots).map(read).buffered(PARALLEL_READS));
    let mut packer = Packer::default();
    while let Some(maps) = lots.try_next().await? {
        for (id, map) in maps {
            packer.add(context, id, map).await?;
        }
    }
    let packed = packer.finish(context).await?;
    for (entry, _) in &mut files {
        entry.page_map = *packed.get(&entry.page_map.id).unwrap_or(&entry.page_map);
    }
    Ok(files)
}

/// Gives a segment a list whose page maps are packed.
pub async fn pack(context: &Context<'_>, mut entry: SegmentEntry) -> Result<SegmentEntry> {
    let (layout, listed) =
        tokio::try_join!(SegmentLayout::load(context, &entry), context.site.files_of(&entry))?;
    let files = repack(context, layout.holdings(listed)?).await?;
    context.put(entry.list_files(files)).await?;
    Ok(entry)
}
