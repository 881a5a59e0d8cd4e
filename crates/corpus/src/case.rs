//! Names a table, and how it is stored and measured.

use std::str::FromStr;

use anyhow::{Context, Error, Result};
use lakepin_segment::vector::Metric;

use crate::tables::Looks;

/// Every case that needs no outside data. `real`, `blends` and `blurred-blends` do.
#[rustfmt::skip]
pub const CASES: &[&str] = &[
    "reference", "curved", "reference:768", "reference:64", "reference:l2:lengths",
    "reference:dot:lengths", "reference:streams", "reference:shuffled", "reference:deletes",
    "reference:commits", "reference:relabels",
    "scenes", "scenes:768", "scenes:l2", "scenes:dot", "scenes:streams", "scenes:shuffled",
    "scenes:deletes", "popular", "labels", "cameras-2", "cameras-13", "cameras-100", "far-camera",
    "quiet",
    "events", "events:shuffled", "events:streams=20", "events:l2:lengths", "events:dot:lengths",
    "borderline", "lasting", "glitches", "faint", "fades", "cuts", "cuts:l2:lengths", "dissolves",
    "close-calls", "hubs", "still", "noisy-stills",
    "wide-stills", "wide-stills:dot", "faint-stills",
    "clutter", "concepts", "concepts:dot:shuffled", "conveyor", "pans",
    "resets", "resets:l2", "resets:dot", "glimpses", "glimpses:l2", "rare-glimpses",
    "faint-glimpses:l2", "drifts", "drifts:dot", "rare-drifts", "homes-3", "homes-10", "homes-30",
    "homes-30:l2", "homes-100", "homes-300", "rare-homes-3", "rare-homes-10:l2", "rare-homes-30",
    "blurs", "blurs:l2:128", "many-blurs", "rare-blurs", "even-blurs", "faint-blurs", "blurred-reference",
    "blurs:128:looks=lit", "blurs:768:looks=far", "blurs:128:looks=nested", "blurs:64:l2:looks=unequal",
    "blurs:128:looks=gradual", "blurs:128:looks=30", "blurs:128:dot:unit",
    "views", "views:looks=2", "views:l2:looks=lit", "views:768:looks=unequal", "views:dot:unit:looks=2",
    "no-views", "few-views:looks=far", "rare-views:looks=nested", "faint-views", "many-views",
    "steady-views:64:l2:looks=2", "reflections:looks=2", "glimpses:looks=gradual",
    "arm-views", "arm-views:512", "arm-views:l2:looks=2", "brief-arm-views", "many-arm-views",
    "steady-arm-views",
    "two-models", "activations", "activations:dot", "sensors", "sensors:l2", "switch", "switch:l2",
    "gauge", "gauge:l2:512", "long-noise", "long-noise:dot", "heavy-tails",
    "exposure:l2", "short-exposure:l2", "short-exposure:dot", "rare-exposure:l2", "flicker",
    "short-flicker", "rare-flicker",
    "noise", "mixture", "documents", "snapshots",
    "clips:commits", "clips:l2:relabels", "clips:dot:commits", "fleet:streams:moved",
    "fleet:dot:streams:moved", "common-mean:commits", "common-mean:l2:commits",
    "common-mean:dot:commits", "tight-clips:shuffled:moved", "sites", "busy-scene", "tight-scene",
    "arms", "arms:l2", "arms:dot", "arms:512", "no-left-arms", "rare-rests", "noisy-rests",
    "restless", "padded-arms", "shaky-rests", "blocks", "blocks:l2", "gaits", "gaits:dot",
];

/// A table's name and some options, with colons between them.
#[derive(Clone, Debug)]
pub struct Case {
    pub(crate) table: String,
    pub(crate) metric: Metric,
    pub(crate) dimensions: Option<usize>,
    pub(crate) order: ArrivalOrder,
    pub(crate) commits: Option<Commits>,
    pub(crate) looks: Option<Looks>,
    pub(crate) has_deletes: bool,
    pub(crate) is_joined: bool,
    pub(crate) varies_lengths: bool,
    pub(crate) has_unit_rows: bool,
    pub(crate) has_moved_kinds: bool,
}

/// The order in which rows arrive.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ArrivalOrder {
    /// So many episodes are under way at once.
    Streams(usize),
    Shuffled,
}

/// What some small commits at the table's end hold.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Commits {
    NewClips,
    Relabels,
}

impl Case {
    /// What each option does.
    pub const OPTIONS: &str = "\
l2, dot      The metric, in place of cosine
768          Any number gives the dimensions
lengths      Lengths differ by half between episodes, and by a tenth within
unit         All rows have the length 1
looks=N      The stations are of N kinds. Or N is far, nested, unequal, gradual or lit
shuffled     Rows arrive in no order
streams[=N]  6,667 robots, or N, send their frames in turn
commits      Small commits of clips come last, and more kinds aim at them
relabels     The same with single rows, whose first copies are then dead
deletes      A third of the rows are deleted, half of them as whole episodes
joined       Each segment of 66,000 rows or more is joined from commits, if a merge could do that
moved        More kinds, which start at a row and move away from it";
}

impl FromStr for Case {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        let mut parts = name.split(':');
        let mut case = Self {
            table: parts.next().unwrap_or_default().into(),
            metric: Metric::Cosine,
            dimensions: None,
            order: ArrivalOrder::Streams(1),
            commits: None,
            looks: None,
            has_deletes: false,
            is_joined: false,
            varies_lengths: false,
            has_unit_rows: false,
            has_moved_kinds: false,
        };
        for option in parts {
            let number = |text: &str| text.parse().context(format!("unknown option {option:?}"));
            match option {
                "l2" => case.metric = Metric::L2,
                "dot" => case.metric = Metric::Dot,
                "lengths" => case.varies_lengths = true,
                "unit" => case.has_unit_rows = true,
                "shuffled" => case.order = ArrivalOrder::Shuffled,
                "streams" => case.order = ArrivalOrder::Streams(6667),
                "commits" => case.commits = Some(Commits::NewClips),
                "relabels" => case.commits = Some(Commits::Relabels),
                "deletes" => case.has_deletes = true,
                "joined" => case.is_joined = true,
                "moved" => case.has_moved_kinds = true,
                _ => match option.split_once('=') {
                    Some(("streams", count)) => case.order = ArrivalOrder::Streams(number(count)?),
                    Some(("looks", name)) => case.looks = Some(name.parse()?),
                    _ => case.dimensions = Some(number(option)?),
                },
            }
        }
        Ok(case)
    }
}
