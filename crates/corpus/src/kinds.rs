//! The kinds of query that any table can be asked.

use std::sync::Arc;

use itertools::Itertools;
use lakepin_sandbox::mix::{self, MixArgs, QueryKind};
use lakepin_segment::vector::Metric;

use crate::math::{length, mean, normalise, plus, times, unit};
use crate::query::{CorpusQuery, Distinct};
use crate::random::Rng;
use crate::table::CorpusTable;

/// Picks the example of a query.
pub type ExamplePicker = Arc<dyn Fn(&mut Rng) -> usize + Send + Sync>;

impl CorpusTable {
    /// Adds the kinds that every table gets.
    pub fn usual_kinds(self) -> Self {
        let new = |table: &Self, rng: &mut Rng| CorpusQuery::values(table.new_vector(rng));
        let elsewhere = |table: &Self, rng: &mut Rng| table.like_elsewhere(table.any_row(rng));
        self.kind("new", new)
            .kind("new, top 100", move |it, rng| CorpusQuery { limit: 100, ..new(it, rng) })
            .kind("new, one model", move |it, rng| new(it, rng).filter("model = 'v9'"))
            .kind("new, 2% of rows", move |it, rng| new(it, rng).filter("percent < 2"))
            .kind("new, odd rows", move |it, rng| new(it, rng).filter("parity = 1"))
            .kind("new, first frames", move |it, rng| new(it, rng).filter("frame < 3"))
            .kind("new, one a model", move |it, rng| CorpusQuery {
                distinct: Some(Distinct::Model),
                ..new(it, rng)
            })
            .kind("like", |it, rng| it.like(it.any_row(rng)))
            .kind("like, elsewhere", elsewhere)
            .kind("like, top 100", move |it, rng| CorpusQuery { limit: 100, ..elsewhere(it, rng) })
            .kind("like, four models", move |it, rng| elsewhere(it, rng).four_models())
            .kind("like, one an episode", move |it, rng| elsewhere(it, rng).one_an_episode())
            .kind("like, typical filter", move |it, rng| {
                elsewhere(it, rng).matching(&it.of_the_mix(QueryKind::TypicalValues, rng))
            })
            .remote_kinds()
    }

    /// Queries that are like no row.
    fn remote_kinds(self) -> Self {
        let values = |make: fn(&Self, &mut Rng) -> Vec<f32>| {
            move |table: &Self, rng: &mut Rng| loop {
                let values = make(table, rng);
                if length(&values) > 0.0 {
                    break CorpusQuery::values(values);
                }
            }
        };
        let mean_of_many = |it: &Self, rng: &mut Rng| {
            mean(&[(); 20].map(|()| it.new_vector(rng)).concat(), it.size.dimensions)
        };
        let minus_another =
            |it: &Self, rng: &mut Rng| plus(it.new_vector(rng), -0.9, &it.vector(it.any_row(rng)));
        let two_differences = |it: &Self, rng: &mut Rng| {
            plus(unit(it.minus_episode(rng)), 1.0, &unit(it.minus_episode(rng)))
        };
        self.kind("random direction", values(|it, rng| rng.direction(it.size.dimensions)))
            .kind("opposite of a row", values(|it, rng| times(-1.0, it.new_vector(rng))))
            .kind("mean of 20 rows", values(mean_of_many))
            .kind("row across a gap", values(Self::across_a_gap))
            .kind("row minus another", values(minus_another))
            .kind("row minus its episode", values(Self::minus_episode))
            .kind("row minus the 30th before", values(|it, rng| it.minus_earlier(1.0, rng)))
            .kind("row away from the 30th before", values(|it, rng| it.minus_earlier(2.0, rng)))
            .kind("two differences", values(two_differences))
    }

    /// A new row, moved across a gap that is the same for all queries, as between texts and images.
    fn across_a_gap(&self, rng: &mut Rng) -> Vec<f32> {
        let row = self.new_vector(rng);
        let (size, centred) = (length(&row), plus(row, -0.75, &self.centre(rng)));
        let moved = plus(centred, 0.85 * size, &self.size.thing("gap", 0));
        plus(moved, 0.5 * size, &rng.direction(self.size.dimensions))
    }

    /// What sets a row apart from its episode.
    fn minus_episode(&self, rng: &mut Rng) -> Vec<f32> {
        let row = self.any_row(rng);
        let centre = mean(&self.frames(self.episode_of(row)), self.size.dimensions);
        plus(self.vector(row), -1.0, &centre)
    }

    fn minus_earlier(&self, weight: f32, rng: &mut Rng) -> Vec<f32> {
        let row = self.any_row(rng);
        plus(times(weight, self.vector(row)), -1.0, &self.vector(row.saturating_sub(30)))
    }

    fn centre(&self, rng: &mut Rng) -> Vec<f32> {
        mean(&self.vectors(&[(); 64].map(|()| self.any_row(rng))), self.size.dimensions)
    }

    pub fn of_the_mix(&self, kind: QueryKind, rng: &mut Rng) -> mix::MixQuery {
        let mix = MixArgs { kinds: vec![kind], query_seed: self.size.seed.0 };
        mix.query(&self.world, self.rows() as u64, rng.below(usize::MAX) as u64).1
    }

    /// Adds the kinds that start at some rows and move away from them. Their names begin with `prefix`.
    pub fn moved_kinds(self, prefix: &str, metric: Metric, aim: &ExamplePicker) -> Self {
        type Make = fn(&mut Mover) -> CorpusQuery;
        let kinds: [(&str, Make); 13] = [
            ("like", |it| it.examples(1, Vec::new())),
            ("like, odd rows", |it| it.examples(1, Vec::new()).filter("parity = 1")),
            ("like, elsewhere", |it| it.table.like_elsewhere(it.row)),
            ("own vector", |it| it.noisy(0.0)),
            ("noise of 0.25", |it| it.noisy(0.25)),
            ("noise of 0.5", |it| it.noisy(0.5)),
            ("unlike one", |it| it.unlike(1, 1)),
            ("unlike ten", |it| it.unlike(10, 10)),
            ("unlike its scene", |it| it.unlike(3, 30)),
            ("away from its scene", |it| CorpusQuery::values(it.unlike(3, 30).values)),
            ("like three", |it| it.examples(3, Vec::new())),
            ("outwards", |it| it.outwards(1.5)),
            ("far outwards", |it| it.outwards(2.0)),
        ];
        kinds.into_iter().fold(self, |table, (name, make)| {
            let aim = aim.clone();
            table.kind(format!("{prefix}: {name}"), move |table, rng| {
                make(&mut Mover { table, metric, aim: &aim, row: aim(rng), rng })
            })
        })
    }
}

/// Makes one query from a `row`.
struct Mover<'a> {
    table: &'a CorpusTable,
    metric: Metric,
    aim: &'a ExamplePicker,
    row: usize,
    rng: &'a mut Rng,
}

impl Mover<'_> {
    fn noisy(&mut self, share: f32) -> CorpusQuery {
        let vector = self.table.vector(self.row);
        let noise = times(share * length(&vector), self.rng.direction(vector.len()));
        CorpusQuery::values(plus(vector, 1.0, &noise))
    }

    fn outwards(&mut self, factor: f32) -> CorpusQuery {
        let centre = self.table.centre(self.rng);
        CorpusQuery::values(plus(times(factor, self.table.vector(self.row)), 1.0 - factor, &centre))
    }

    /// Unlike the `count` nearest of so many `tries`.
    fn unlike(&mut self, count: usize, tries: usize) -> CorpusQuery {
        let (table, own) = (self.table, self.table.vector(self.row));
        let others = (0..tries).map(|_| table.any_row(self.rng));
        let scored = others.map(|row| (Metric::L2.distance(&own, &table.vector(row)), row));
        let nearest = scored.k_smallest_by(count, |a, b| a.0.total_cmp(&b.0));
        self.examples(1, nearest.map(|(_, row)| row).collect())
    }

    /// The vector that a node makes of so many rows to be like, and of those to be `unlike`.
    fn examples(&mut self, count: usize, unlike: Vec<usize>) -> CorpusQuery {
        let like = (1..count).map(|_| (self.aim)(self.rng)).chain([self.row]).collect_vec();
        let dimensions = self.table.size.dimensions;
        let [towards, away] = [&like, &unlike].map(|rows| {
            let mut vectors = self.table.vectors(rows);
            if self.metric == Metric::Cosine {
                vectors.chunks_mut(dimensions).for_each(normalise);
            }
            mean(&vectors, dimensions)
        });
        let weight = if unlike.is_empty() { 1.0 } else { 2.0 };
        CorpusQuery {
            like,
            unlike,
            ..CorpusQuery::values(plus(times(weight, towards), -1.0, &away))
        }
    }
}
