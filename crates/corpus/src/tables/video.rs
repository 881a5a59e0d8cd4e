//! Video, and the tables whose frames show many things.

use crate::math::{add, multiply, plus, spectrum};
use crate::query::CorpusQuery;
use crate::random::Rng;
use crate::table::{CorpusTable, FRAMES, TableSize};

/// The deviations of an episode's parts: its scene, its own offset, a random walk and noise.
#[derive(Clone, Copy)]
pub struct Walk {
    pub scenes: usize,
    pub scene: f32,
    pub offset: f32,
    pub step: f32,
    pub noise: f32,
}

impl Walk {
    pub fn of_video(size: TableSize) -> Self {
        Self { scenes: size.episodes() / 10, scene: 0.37, offset: 0.25, step: 0.03, noise: 0.07 }
    }

    pub fn scene_of(self, size: TableSize, episode: usize) -> usize {
        size.seed.of("scene of", episode).below(self.scenes)
    }

    /// Overwrites the `rows` of an episode in a `scene`.
    pub fn fill(self, size: TableSize, scene: usize, rng: &mut Rng, rows: &mut [f32]) {
        let mut place = size.seed.of("scene", scene).normals(size.dimensions, self.scene);
        rng.add_normals(&mut place, self.offset);
        for row in rows.chunks_mut(size.dimensions) {
            rng.add_normals(&mut place, self.step);
            row.copy_from_slice(&place);
            rng.add_normals(row, self.noise);
        }
    }

    /// A table of such episodes, whose `axes` have these deviations.
    pub fn along(self, size: TableSize, axes: Vec<f32>) -> CorpusTable {
        CorpusTable::new(size, FRAMES, move |episode, rng, rows| {
            self.fill(size, self.scene_of(size, episode), rng, rows);
            rows.chunks_mut(size.dimensions).for_each(|row| multiply(row, &axes));
        })
    }
}

/// Frames of about length 1 in one cone.
pub fn video(size: TableSize) -> CorpusTable {
    let shared = size.thing("shared", 0);
    Walk::of_video(size)
        .along(size, spectrum(size.dimensions, 4.0, -0.5))
        .each_row("cone", move |_, _, row| add(row, 0.8, &shared))
}

/// One frame in ten shows a rare thing, and in some episodes every frame shows another.
pub fn clutter(size: TableSize) -> CorpusTable {
    let pools = [("busy", size.rows / 600), ("thing", size.rows / 120)];
    let shown = move |row: usize| {
        let (mut rng, is_busy) = (size.seed.of("shown", row), (row / FRAMES).is_multiple_of(50));
        let (name, things) = pools[usize::from(!is_busy)];
        (is_busy || rng.share() < 0.1).then(|| (name, rng.below(things)))
    };
    let table = video(size).changed("clutter", move |episode, _, rows| {
        for (number, row) in (episode * FRAMES..).zip(rows.chunks_mut(size.dimensions)) {
            if let Some((name, thing)) = shown(number) {
                add(row, 0.6, &size.thing(name, thing));
            }
        }
    });
    pools.into_iter().fold(table, |table, (name, things)| {
        let thing = move |rng: &mut Rng| size.thing(name, rng.below(things));
        let row = move |rng: &mut Rng| {
            let mut rows = std::iter::repeat_with(|| rng.below(size.rows));
            rows.find(|row| shown(*row).is_some_and(|it| it.0 == name)).expect("they never end")
        };
        table.seeking(name, thing, row).kind(format!("{name}: new"), move |table, rng| {
            CorpusQuery::values(plus(table.new_vector(rng), 0.6, &thing(rng)))
        })
    })
}

/// Each frame adds a few of 50,000 concepts to its scene. Most are rare, and most are weak.
pub fn concepts(size: TableSize) -> CorpusTable {
    let concept =
        move |first, count, rng: &mut Rng| size.thing("concept", first + rng.below(count));
    video(size)
        .changed("concepts", move |_, rng, rows| {
            for frames in [1, 5, 25] {
                for run in rows.chunks_mut(frames * size.dimensions) {
                    let shown = size.thing("concept", rng.rank(50_000));
                    let weight = 0.1 * rng.exponential();
                    run.chunks_mut(size.dimensions).for_each(|row| add(row, weight, &shown));
                }
            }
        })
        .kind("common: prompt", move |_, rng| CorpusQuery::values(concept(1, 99, rng)))
        .kind("rare: prompt", move |_, rng| CorpusQuery::values(concept(1000, 2400, rng)))
        .kind("two common: prompt", move |_, rng| {
            CorpusQuery::values(plus(concept(1, 99, rng), 1.0, &concept(1, 99, rng)))
        })
        .kind("row and concept: new", move |table, rng| {
            CorpusQuery::values(plus(table.new_vector(rng), 1.0, &concept(100, 64, rng)))
        })
}

/// Every frame shows another thing, and each thing is seen in about twelve episodes.
pub fn conveyor(size: TableSize) -> CorpusTable {
    const STRENGTHS: [f32; 4] = [0.4, 0.5, 0.6, 0.8];
    let thing =
        move |level, rng: &mut Rng| size.thing("thing", 4 * rng.below(size.rows / 48) + level);
    let table = video(size)
        .each_row("conveyor", move |episode, rng, row| {
            add(row, STRENGTHS[episode % 4], &thing(episode % 4, rng));
        })
        .kind("thing: prompt", move |_, rng| CorpusQuery::values(thing(rng.below(4), rng)));
    STRENGTHS.iter().enumerate().fold(table, |table, (level, strength)| {
        table.kind(format!("thing of {strength}: like"), move |table, rng| {
            let episode = rng.below(table.episodes() / 4) * 4 + level;
            table.like_elsewhere(episode * FRAMES + FRAMES / 2)
        })
    })
}

/// Each episode pans from one of many sights to another, so its frames lie along a line.
pub fn pans(size: TableSize) -> CorpusTable {
    let sight = move |rng: &mut Rng| size.thing("sight", rng.below(size.episodes() / 6));
    video(size)
        .changed("pans", move |_, rng, rows| {
            let (start, end, speed) = (sight(rng), sight(rng), *rng.pick(&[1, 4, 16]));
            for (frame, row) in rows.chunks_mut(size.dimensions).enumerate() {
                // Smaller powers would be subnormal, and slow.
                let along = (frame as f32 / (FRAMES - 1) as f32).powi(speed).max(1e-20);
                add(row, 0.8 * (1.0 - along), &start);
                add(row, 0.8 * along, &end);
            }
        })
        .kind("sight: prompt", move |_, rng| CorpusQuery::values(sight(rng)))
        .kind("sight: prompt, one an episode", move |_, rng| {
            CorpusQuery::values(sight(rng)).one_an_episode()
        })
        .kind("last frame: like, one an episode", |table, rng| {
            let last = table.rows_of(rng.below(table.episodes())).end - 1;
            table.like_elsewhere(last).one_an_episode()
        })
}

impl CorpusTable {
    /// Adds the kinds that seek a `thing` by a prompt, and by a `row` that shows one.
    pub fn seeking(
        self,
        name: &str,
        thing: impl Fn(&mut Rng) -> Vec<f32> + Clone + Sync + 'static,
        row: impl Fn(&mut Rng) -> usize + Clone + Sync + 'static,
    ) -> Self {
        let prompt = move |_: &Self, rng: &mut Rng| CorpusQuery::values(thing(rng));
        let like = move |table: &Self, rng: &mut Rng| table.like_elsewhere(row(rng));
        self.kind(format!("{name}: prompt"), prompt.clone())
            .kind(format!("{name}: prompt, one an episode"), move |table, rng| {
                prompt(table, rng).one_an_episode()
            })
            .kind(format!("{name}: like"), like.clone())
            .kind(format!("{name}: like, four models"), move |it, rng| like(it, rng).four_models())
    }
}
