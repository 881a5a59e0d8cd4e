//! The sandbox's table, with the reference mix.

use std::sync::Arc;

use clap::ValueEnum;
use lakepin_sandbox::mix::QueryKind;
use lakepin_sandbox::world::{VectorModel, World};

use crate::labels::episode_of;
use crate::query::{CorpusQuery, Distinct};
use crate::table::{CorpusTable, TableSize};

pub fn frames(size: TableSize, vectors: VectorModel) -> CorpusTable {
    let new_world = || World::new(size.seed.0, size.dimensions, vectors);
    let (world, embedder) = (new_world(), Arc::new(new_world()));
    let append = move |number, places: &mut dyn Iterator<Item = usize>, rows: &mut Vec<f32>| {
        let episode = episode_of(&embedder, number);
        for frame in places.map_while(|place| episode.frames.clone().nth(place)) {
            let start = rows.len();
            rows.resize(start + size.dimensions, 0.0);
            embedder.embed(&episode, frame, &mut rows[start..]);
        }
    };
    let some_frames = Box::new(append.clone());
    let frames = move |number| {
        let mut rows = Vec::new();
        append(number, &mut (0..), &mut rows);
        rows
    };
    let mut table =
        CorpusTable::uneven(size, |number| episode_of(&world, number).frames.count(), frames);
    table.some_frames = Some(some_frames);
    table.world = world;
    table
}

pub fn reference(size: TableSize, vectors: VectorModel) -> CorpusTable {
    let kinds = QueryKind::value_variants()
        .iter()
        .filter(|it| !matches!(it, QueryKind::Bm25 | QueryKind::Key));
    kinds.fold(frames(size, vectors), |table, &kind| {
        table.kind(format!("mix: {kind}"), move |table, rng| {
            let asked = table.of_the_mix(kind, rng);
            let target = asked.vector.clone().expect("the kind has a vector");
            let [like, unlike]: [Vec<_>; 2] = [target.like, target.unlike]
                .map(|frames| frames.into_iter().map(|frame| frame as usize).collect());
            let distinct = asked.is_one_an_episode.then_some(Distinct::Episode);
            // An option may have changed the rows, and a lone example is sought as it is stored.
            let values = match (&like[..], &unlike[..]) {
                ([row], []) => table.vector(*row),
                _ => target.values,
            };
            CorpusQuery { like, unlike, distinct, ..CorpusQuery::values(values) }.matching(&asked)
        })
    })
}
