//! The calls that a query makes of another snapshot than its own. They are whole or fail, also for a partial answer.

use std::ops::Range;

use lakepin_blocks::Reads;
use tokio::time::Instant;

use super::directory::DirectoryLookup;
use super::dispatch::{Dispatch, DispatchRules};
use crate::mount::View;
use crate::node::Node;

pub struct Aside<'a> {
    pub dispatch: Dispatch<'a>,
    directory_reads: Reads,
}

impl<'a> Aside<'a> {
    pub fn new(node: &'a Node, view: &'a View, time: Range<Instant>) -> Self {
        let rules = DispatchRules {
            is_short: true,
            is_explained: false,
            may_skip: false,
            distinct_by: None,
            has_origin: false,
        };
        Self {
            dispatch: Dispatch::new(node, view, rules, time),
            directory_reads: Reads::new(node.cache.clone()),
        }
    }

    pub fn directory(&self) -> DirectoryLookup<'_> {
        DirectoryLookup { dispatch: &self.dispatch, reads: &self.directory_reads }
    }
}
