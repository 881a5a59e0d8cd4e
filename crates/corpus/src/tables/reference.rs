//! The sandbox's table, with the reference mix.

use clap::ValueEnum;
use lakepin_sandbox::mix::QueryKind;
use lakepin_sandbox::world::{VectorModel, World};

use crate::labels::episode_of;
use crate::query::{CorpusQuery, Distinct};
use crate::table::{CorpusTable, TableSize};

pub fn frames(size: TableSize, vectors: VectorModel) -> CorpusTable {
    let [world, embedder] = [(); 2].map(|()| World::new(size.seed.0, size.dimensions, vectors));
    let frames = move |number| {
        let episode = episode_of(&embedder, number);
        let mut rows = vec![0.0; episode.frames.clone().count() * size.dimensions];
        for (frame, row) in episode.frames.clone().zip(rows.chunks_mut(size.dimensions)) {
            embedder.embed(&episode, frame, row);
        }
        rows
    };
    let mut table =
        CorpusTable::uneven(size, |number| episode_of(&world, number).frames.count(), frames);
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
