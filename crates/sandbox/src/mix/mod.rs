//! The reference queries. Each is a pure function of a seed and its number.

mod query;

use std::fmt;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use fastrand::Rng;
use serde::{Deserialize, Serialize};

pub use self::query::{
    FilterClause, LIMIT, MixQuery, Phrase, QueryVector, SELECTED, TextAlternative,
};
use crate::world::words::{VOCABULARY_WORDS, word};
use crate::world::{self, ROBOTS, RandomStream, World, site_name, weighted, zipf};

/// The share of queries that come from a fixed set of popular ones, by Zipf's law. The others have
/// examples that are spread evenly over the table, and are all but certain never to repeat.
const POPULAR_SHARE: f32 = 0.3;
const POPULAR_QUERIES: usize = 10_000;
/// No table reaches these frame ids, so their episodes are new to any index.
const UNSEEN_FRAMES: std::ops::Range<u64> = 1 << 40..1 << 41;

/// A kind of query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum, Serialize, Deserialize)]
pub enum QueryKind {
    /// Like an example row, with a word, a model and `reviewed`
    TypicalLike,
    /// The same with the raw vector of a frame from a new episode
    TypicalValues,
    /// Only the vector of a frame in the table
    VectorOwn,
    /// Only the vector of a frame from a new episode
    VectorNew,
    /// A vector, and a filter that 2 to 50% of the rows pass
    BroadFilter,
    /// A vector, and a filter that from 1% of the rows to none pass
    NarrowFilter,
    /// A vector, and its own site or object
    Correlated,
    /// A vector, and the site that looks least like it
    AntiCorrelated,
    /// The vector of a text prompt, far from every row
    Prompt,
    /// A vector, and a window of 0.01 to 10% of the table's time
    TimeWindow,
    /// Words, phrases, alternatives and exclusions, ranked by BM25
    Bm25,
    /// One row by its key
    Key,
    /// The vector of a text prompt that asks for a rare event
    RarePrompt,
    /// Like a frame that shows a rare event, in other episodes
    RareLike,
    /// Like one to three frames, and unlike one or two. It is not in the reference mix
    LikeUnlike,
    /// Like a frame or a prompt, with one hit an episode. It is not in the reference mix
    OneAnEpisode,
}

/// The kinds that seek a rare event, and the share that they have together where there are any.
const RARE_KINDS: [QueryKind; 2] = [QueryKind::RarePrompt, QueryKind::RareLike];
const RARE_SHARE: f64 = 0.02;
/// Each other kind's share of the rest of the reference mix, in percent.
const SHARES: [(QueryKind, u32); 12] = [
    (QueryKind::TypicalLike, 25),
    (QueryKind::TypicalValues, 25),
    (QueryKind::VectorOwn, 5),
    (QueryKind::VectorNew, 5),
    (QueryKind::BroadFilter, 6),
    (QueryKind::NarrowFilter, 6),
    (QueryKind::Correlated, 4),
    (QueryKind::AntiCorrelated, 4),
    (QueryKind::Prompt, 4),
    (QueryKind::TimeWindow, 5),
    (QueryKind::Bm25, 8),
    (QueryKind::Key, 3),
];

impl fmt::Display for QueryKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.to_possible_value().expect("no kind is hidden").get_name())
    }
}

/// The flags that choose queries.
#[derive(Clone, Debug, clap::Args, Serialize, Deserialize)]
pub struct MixArgs {
    /// Send only these kinds, in equal shares, instead of the reference mix
    #[arg(long = "kind", value_delimiter = ',')]
    pub kinds: Vec<QueryKind>,
    /// The seed of the queries. Change it between runs on the same nodes, or they will be cached
    #[arg(long, default_value_t = 1)]
    pub query_seed: u64,
}

impl MixArgs {
    /// Fails if the flags ask for queries that make no sense in this world.
    pub fn check(&self, world: &World) -> Result<()> {
        let seeks_events = self.kinds.iter().any(|kind| RARE_KINDS.contains(kind));
        ensure!(
            world.has_events() || !seeks_events,
            "a table with plain vectors has no rare events"
        );
        Ok(())
    }

    /// The share of the queries that are of this kind.
    pub fn share(&self, world: &World, kind: QueryKind) -> f64 {
        if !self.kinds.is_empty() {
            return 1.0 / self.kinds.len() as f64;
        }
        match SHARES.iter().find(|share| share.0 == kind) {
            Some((_, percent)) => (1.0 - rare_share(world)) * f64::from(*percent) / 100.0,
            None if RARE_KINDS.contains(&kind) => rare_share(world) / RARE_KINDS.len() as f64,
            None => 0.0,
        }
    }

    /// One query for a table that holds the first `frames` frames, at least one.
    pub fn query(&self, world: &World, frames: u64, number: u64) -> (QueryKind, MixQuery) {
        let mut rng = RandomStream::Query.rng(self.query_seed, [number]);
        // With a stream of their own, the rare kinds leave all other queries as they are.
        let mut rare_rng = RandomStream::RareQuery.rng(self.query_seed, [number]);
        let kind = match rng.choice(&self.kinds) {
            Some(kind) => *kind,
            None if rare_rng.f64() < rare_share(world) => {
                RARE_KINDS[rare_rng.usize(..RARE_KINDS.len())]
            }
            None => weighted(&mut rng, &SHARES),
        };
        if rng.f32() < POPULAR_SHARE {
            let rank = zipf(&mut rng, 0..POPULAR_QUERIES);
            rng = RandomStream::PopularQuery.rng(kind as u64, [rank as u64]);
        }
        (kind, Draw { world, frames, rng }.query(kind))
    }
}

fn rare_share(world: &World) -> f64 {
    if world.has_events() { RARE_SHARE } else { 0.0 }
}

struct Draw<'a> {
    world: &'a World,
    frames: u64,
    rng: Rng,
}

impl Draw<'_> {
    fn query(&mut self, kind: QueryKind) -> MixQuery {
        let (own, unseen) = (self.rng.u64(..self.frames), self.rng.u64(UNSEEN_FRAMES));
        let is_like =
            kind == QueryKind::TypicalLike || kind == QueryKind::OneAnEpisode && self.rng.bool();
        let (frame, episode) = match is_like || kind == QueryKind::VectorOwn {
            true => (own, self.world.episode_of(own)),
            false => (unseen, self.world.unseen_episode_of(unseen, self.frames)),
        };
        let mut query =
            MixQuery { is_one_an_episode: kind == QueryKind::OneAnEpisode, ..MixQuery::default() };
        let values = match kind {
            QueryKind::Bm25 => return MixQuery { text: self.ranked_text(), ..query },
            QueryKind::Key => {
                return MixQuery { filter: vec![FilterClause::Equals("frame_id", own)], ..query };
            }
            QueryKind::RarePrompt => self.event_prompt(own),
            QueryKind::RareLike => return self.like_an_event(own),
            QueryKind::LikeUnlike => {
                return MixQuery { vector: Some(self.like_unlike(own)), ..query };
            }
            QueryKind::Prompt | QueryKind::OneAnEpisode if !is_like => {
                self.world.prompt_vector(&episode)
            }
            _ => self.world.vector_in(&episode, frame),
        };
        match kind {
            QueryKind::TypicalLike | QueryKind::TypicalValues => {
                let word = if self.rng.f32() < 0.25 { "slipped" } else { self.word() };
                query.text = vec![TextAlternative::all([word])];
                query.filter = vec![self.model(), FilterClause::Reviewed];
            }
            QueryKind::BroadFilter => query.filter = self.broad_filter(),
            QueryKind::NarrowFilter => query.filter = self.narrow_filter(),
            QueryKind::Correlated if self.rng.bool() => {
                query.text = vec![TextAlternative::all([episode.object])]
            }
            QueryKind::Correlated => query.filter = vec![site(episode.site)],
            QueryKind::AntiCorrelated => {
                query.filter = vec![site(self.world.farthest_site(&values))]
            }
            QueryKind::TimeWindow => query.filter = vec![self.time_window()],
            _ => {}
        }
        query.vector = Some(QueryVector {
            values,
            like: Vec::from_iter(is_like.then_some(own)),
            unlike: vec![],
        });
        query
    }

    /// Each further frame is as likely to be of the `first` one's episode as to be any other.
    fn like_unlike(&mut self, first: u64) -> QueryVector {
        let episode = self.world.episode_of(first).frames;
        let ranges = [episode.start..episode.end.min(self.frames), 0..self.frames];
        let counts = [self.rng.usize(..3), self.rng.usize(1..3)];
        let mut frame = || {
            let range = &ranges[self.rng.usize(..ranges.len())];
            self.rng.u64(range.clone())
        };
        let [mut like, unlike] = counts.map(|count| Vec::from_iter((0..count).map(|_| frame())));
        like.push(first);
        let mut values = vec![0.0; self.world.dimensions()];
        for (frames, weight) in [(&like, 2.0), (&unlike, -1.0)] {
            for &frame in frames {
                world::add(&mut values, weight / frames.len() as f32, &self.world.vector(frame));
            }
        }
        QueryVector { values, like, unlike }
    }

    /// A table of a few episodes may hold no event, and then the prompt finds none.
    fn event_prompt(&mut self, near: u64) -> Vec<f32> {
        let kind = self.world.next_event(near, self.frames).map_or(0, |event| event.kind);
        self.world.event_prompt_vector(kind, self.rng.u64(..))
    }

    /// If the table holds no event, the example is an ordinary frame.
    fn like_an_event(&mut self, near: u64) -> MixQuery {
        let event = self.world.next_event(near, self.frames);
        let frame = event.map_or(near, |event| self.rng.u64(event.frames));
        let episode = self.world.episode_of(frame);
        let values = self.world.vector_in(&episode, frame);
        let target = QueryVector { values, like: vec![frame], unlike: vec![] };
        let filter = vec![FilterClause::Differs("episode_id", episode.number)];
        MixQuery { vector: Some(target), filter, ..MixQuery::default() }
    }

    /// A word that is in 0.02 to 15% of the rows.
    fn word(&mut self) -> &'static str {
        word(zipf(&mut self.rng, 4..VOCABULARY_WORDS / 5))
    }

    fn model(&mut self) -> FilterClause {
        FilterClause::Is("model", world::draw_model(&mut self.rng).into())
    }

    fn broad_filter(&mut self) -> Vec<FilterClause> {
        match self.rng.u8(..4) {
            0 => vec![outcome("success")],
            1 => vec![FilterClause::Reviewed],
            2 => vec![self.model()],
            _ => vec![outcome("failure"), FilterClause::Reviewed],
        }
    }

    fn narrow_filter(&mut self) -> Vec<FilterClause> {
        let robot =
            FilterClause::Equals("robot_id", zipf(&mut self.rng, 0..ROBOTS as usize) as u64);
        match self.rng.u8(..6) {
            0 => vec![outcome("aborted")],
            1 => vec![robot],
            2 => vec![robot, FilterClause::Reviewed],
            3 => vec![robot, self.model(), FilterClause::Reviewed],
            4 => {
                let episode = self.world.episode_of(self.rng.u64(..self.frames));
                vec![FilterClause::Equals("episode_id", episode.number)]
            }
            _ => vec![robot, FilterClause::Is("model", "v0".into())],
        }
    }

    fn time_window(&mut self) -> FilterClause {
        let length = (self.frames as f64 * 10f64.powf(-1.0 - 3.0 * self.rng.f64())) as u64;
        let first = self.rng.u64(..self.frames - length);
        FilterClause::Captured(
            world::captured_at_micros(first),
            world::captured_at_micros(first + length),
        )
    }

    fn ranked_text(&mut self) -> Vec<TextAlternative> {
        let (a, b, c) = (self.word(), self.word(), self.word());
        let object = self.world.episode_of(self.rng.u64(..self.frames)).object;
        match self.rng.u8(..6) {
            0 => vec![TextAlternative::all([a])],
            1 => vec![TextAlternative::all([object, a])],
            2 => vec![TextAlternative {
                required: vec![vec![object, "slipped"], vec![a]],
                excluded: vec![],
            }],
            3 => vec![TextAlternative { excluded: vec![b], ..TextAlternative::all([a]) }],
            _ => [a, b, c].map(|word| TextAlternative::all([word])).into(),
        }
    }
}

fn site(site: u64) -> FilterClause {
    FilterClause::Is("site", site_name(site))
}

fn outcome(outcome: &str) -> FilterClause {
    FilterClause::Is("outcome", outcome.into())
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn half_are_typical_and_most_never_repeat() {
        let (world, mix) = (
            World::new(1, 4, world::VectorModel::Gaussian),
            MixArgs { kinds: vec![], query_seed: 1 },
        );
        let queries = (0..50_000).map(|number| mix.query(&world, 10_000_000, number));
        let (kinds, requests): (Vec<_>, Vec<_>) =
            queries.map(|(kind, query)| (kind, query.request().to_string())).unzip();
        let typical = kinds.iter().filter(|kind| **kind <= QueryKind::TypicalValues).count();
        assert!((24_000..25_000).contains(&typical));
        assert!(
            (900..1100).contains(&kinds.iter().filter(|kind| RARE_KINDS.contains(kind)).count())
        );
        let is_sent_if_shared = |kind| kinds.contains(kind) == (mix.share(&world, *kind) > 0.0);
        assert!(QueryKind::value_variants().iter().all(is_sent_if_shared));
        let repeats = requests.iter().counts();
        assert!(repeats.values().filter(|times| **times == 1).count() >= 30_000);
        assert!(repeats.values().any(|times| *times >= 100));
    }
}
