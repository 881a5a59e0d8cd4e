//! The work that brings a node towards its plan.

use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use lakepin_blocks::ObjectId;
use lakepin_pages::{Fetcher, Projection};
use lakepin_serving::residency::{Lane, ResidencyJob, Role, Urgency};

use super::held_signs::SegmentSigns;
use super::owned_files::OwnedFiles;
use super::sources::{Route, Sources, WantedObject};
use crate::admission::cores;
use crate::failure::Result;
use crate::mount::{Objects, Part, shards_at_once};

/// Names a job in every plan.
pub type ChoreKey = (Lane, ObjectId);

/// Something that the plan has room for and the node lacks.
pub struct Missing {
    pub chore: Chore,
    pub urgency: Urgency,
    /// Whether a starting node is not ready without it.
    pub delays_readiness: bool,
}

pub enum Chore {
    /// With the copies that come first, since mounting reads most of them.
    Mount(Arc<Objects>, Part, Vec<WantedObject>),
    MountFirstBlocks(Arc<Objects>, Part),
    Copy(Arc<Objects>, WantedObject, Role),
    LoadSigns(Arc<SegmentSigns>),
    /// Of these files, this many may be unmounted.
    MountPageMaps(Arc<OwnedFiles>, usize),
    /// Of these files, the first so many.
    CopyColumns(Arc<OwnedFiles>, usize, Copied),
}

/// Which narrow columns are copied.
#[derive(Clone)]
pub struct Copied {
    pub projection: Projection,
    pub is_short_of_room: bool,
    /// Whether queries fetch their rows elsewhere meanwhile.
    pub can_wait: bool,
    /// The nodes that may have them.
    pub holders: Route,
}

/// Those that copy narrow columns. Many segments can have the same file, and all who use one of these
/// share each page's load.
pub struct Fetchers {
    /// That of the light queries.
    prompt: Fetcher,
    patient: Fetcher,
}

impl Fetchers {
    pub fn new(prompt: Fetcher) -> Self {
        Self { patient: prompt.in_background(cores::chore_threads()), prompt }
    }
}

impl Missing {
    pub fn job(&self) -> ResidencyJob<ChoreKey> {
        let at_once = |lane: Lane, count: &usize| lane.width().min(*count) as u64;
        let (lane, id, size) = match &self.chore {
            Chore::Mount(_, part, _) => (Lane::Headers, part.mount_key(), 1),
            Chore::MountFirstBlocks(_, part) => {
                (Lane::Headers, ObjectId::derived(("first blocks", part.mount_key())), 1)
            }
            Chore::Copy(_, WantedObject { object, .. }, _) => {
                (Lane::Copies, object.id, object.size())
            }
            Chore::LoadSigns(signs) => {
                (Lane::Signs, signs.entry.segment.id, signs.entry.segment.size())
            }
            Chore::MountPageMaps(files, count) => {
                (Lane::Headers, files.id, at_once(Lane::Headers, count))
            }
            Chore::CopyColumns(files, count, _) => {
                (Lane::Columns, files.id, at_once(Lane::Columns, count))
            }
        };
        ResidencyJob { key: (lane, id), lane, urgency: self.urgency, size }
    }

    /// Does the chore. A long one gets a thread of low priority, so that no call waits behind it,
    /// unless queries are already suffering for lack of it.
    pub fn start(
        self,
        fetchers: &Fetchers,
        sources: Arc<Sources>,
    ) -> BoxFuture<'static, Result<()>> {
        let is_short = matches!(
            self.chore,
            Chore::Mount(_, Part::Segment(..) | Part::LiveRows { .. }, _)
                | Chore::MountFirstBlocks(_, Part::Segment(..))
                | Chore::MountPageMaps(..)
        );
        match is_short || self.urgency == Urgency::Missed {
            true => self.fetch(fetchers, sources),
            false => cores::run_chore(self.fetch(fetchers, sources)).boxed(),
        }
    }

    fn fetch(self, fetchers: &Fetchers, sources: Arc<Sources>) -> BoxFuture<'static, Result<()>> {
        let urgency = self.urgency;
        match self.chore {
            Chore::Mount(objects, part, copies) => Box::pin(async move {
                let at_once = shards_at_once(copies.iter().map(|it| it.object));
                let copies = Vec::from_iter(copies.iter().map(|it| sources.copy(&objects, it)));
                stream::iter(copies).buffer_unordered(at_once).try_collect::<()>().await?;
                for object in part.copied() {
                    sources.turn_to_open(&objects, object, urgency).await;
                }
                part.mount(&objects).await
            }),
            Chore::MountFirstBlocks(objects, part) => Box::pin(async move {
                for object in part.with_first_blocks() {
                    sources.turn_to_open(&objects, object, urgency).await;
                }
                part.mount_first_blocks(&objects).await
            }),
            Chore::Copy(objects, wanted, _) => {
                Box::pin(async move { sources.copy(&objects, &wanted).await })
            }
            Chore::LoadSigns(signs) => signs.load().boxed(),
            Chore::MountPageMaps(files, _) => files.mount_page_maps(sources, urgency).boxed(),
            Chore::CopyColumns(files, count, copied) => {
                let Copied { projection, is_short_of_room, can_wait, holders } = copied;
                let fetcher = if can_wait { &fetchers.patient } else { &fetchers.prompt }.clone();
                let fetcher = if is_short_of_room { fetcher.short_of_room() } else { fetcher };
                files
                    .copy_columns((fetcher, projection), count, (sources, holders), urgency)
                    .boxed()
            }
        }
    }
}
