//! The work that brings a node towards its plan.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_pages::{Fetcher, Projection};
use lakepin_serving::residency::{Job, Lane, Urgency};

use super::owned_files::OwnedFiles;
use crate::failure::Result;
use crate::mount::{Objects, Part};

/// Names a job in every plan.
pub type Key = (Lane, ObjectId);

/// Something that the plan has room for and the node lacks.
pub struct Missing {
    pub chore: Chore,
    pub urgency: Urgency,
    /// Whether a starting node is not ready without it.
    pub delays_readiness: bool,
}

pub enum Chore {
    Mount(Arc<Objects>, Part),
    Copy(Arc<Objects>, ObjectRef),
    /// Of these files, this many may be unmounted.
    MountPageMaps(Arc<OwnedFiles>, usize),
    /// Of these files, the first so many.
    CopyColumns(Arc<OwnedFiles>, usize, Projection),
}

impl Missing {
    pub fn job(&self) -> Job<Key> {
        let at_once = |lane: Lane, count: &usize| lane.width().min(*count) as u64;
        let (lane, id, size) = match &self.chore {
            Chore::Mount(_, part) => (Lane::Headers, part.mount_key(), 1),
            Chore::Copy(_, object) => (Lane::Copies, object.id, object.size()),
            Chore::MountPageMaps(files, count) => {
                (Lane::Headers, files.id, at_once(Lane::Headers, count))
            }
            Chore::CopyColumns(files, count, _) => {
                (Lane::Columns, files.id, at_once(Lane::Columns, count))
            }
        };
        Job { key: (lane, id), lane, urgency: self.urgency, size }
    }

    pub fn fetch(self, fetcher: &Fetcher) -> BoxFuture<'static, Result<()>> {
        match self.chore {
            Chore::Mount(objects, part) => async move { part.mount(&objects).await }.boxed(),
            Chore::Copy(objects, object) => {
                async move { objects.copy(object, self.urgency).await }.boxed()
            }
            Chore::MountPageMaps(files, _) => files.mount_page_maps().boxed(),
            Chore::CopyColumns(files, count, projection) => {
                files.copy_columns(fetcher.clone(), projection, count).boxed()
            }
        }
    }
}
