//! What a node holds in memory and on its disk, and in which order it fetches what is missing.
//!
//! The node lists all that it has a use for, over all tables. [`plan`] shares the budgets out among
//! those wants, and a [`Backlog`] paces the work towards the plan. Nothing is remembered from one plan
//! to the next, so the node can plan again whenever anything changes.

mod asked;
mod backlog;
mod pace;
mod plan;
mod ration;
mod settling;
mod spare_time;

pub use asked::{Asked, Demand};
pub use backlog::{Backlog, Lane, ResidencyJob, Urgency};
pub use pace::ReadPace;
pub use plan::{Budgets, Holding, Role, Tense, Want, plan, room_lacking, room_left};
pub use ration::{READING_BYTES, Ration};
pub use settling::Settling;
pub use spare_time::{CopyPace, CoreUse};

use std::time::Duration;

/// A node plans at least this often, which mends what failed or was evicted.
pub const PLAN_EVERY: Duration = Duration::from_secs(2);
/// A node whose calls wait this long for a core sends even the copies that cannot wait at its [`CopyPace`].
pub const BUSY_FROM: Duration = Duration::from_millis(10);
/// A copy that has got no turn asks again after this long.
pub const BUSY_PEER_PAUSE: Duration = Duration::from_millis(250);
