//! Vectors whose axes or lengths are unlike those of image features.

use std::sync::Arc;

use super::video::{Walk, video};
use crate::math::{dot, plus, products, times, unit};
use crate::query::CorpusQuery;
use crate::random::Rng;
use crate::table::{CorpusTable, FRAMES, TableSize};

/// A function that turns rows by one random rotation.
fn rotation(size: TableSize) -> impl Fn(&mut [f32]) + Clone {
    let mut basis = Vec::<f32>::new();
    for axis in 0..size.dimensions {
        let rest = basis.chunks(size.dimensions).fold(size.thing("axis", axis), |rest, earlier| {
            let along = dot(&rest, earlier) as f32;
            plus(rest, -along, earlier)
        });
        basis.extend(unit(rest));
    }
    move |rows: &mut [f32]| {
        let turned = products(rows, &basis, size.dimensions);
        rows.iter_mut().zip(turned).for_each(|(value, turned)| *value = turned);
    }
}

/// Video whose principal axes are not those of its values.
fn turned_video(size: TableSize) -> CorpusTable {
    let turn = rotation(size);
    video(size).changed("turn", move |_, _, rows| turn(rows))
}

/// One episode in a hundred was embedded by another model, whose vectors lie elsewhere.
pub fn two_models(size: TableSize) -> CorpusTable {
    let class = move |episode| usize::from(size.seed.of("model", episode).share() < 0.01);
    let [turn, turn_query] = [(); 2].map(|()| rotation(size));
    let other = move |table: &CorpusTable, rng: &mut Rng| {
        let mut values = table.new_vector(rng);
        turn_query(&mut values);
        CorpusQuery::values(values)
    };
    let mut table = video(size).changed("model", move |episode, _, rows| {
        if class(episode) == 1 {
            turn(rows);
        }
    });
    table.class = Arc::new(class);
    table
        .kind("other model: new", other.clone())
        .kind("other model: new, usual rows", move |it, rng| other(it, rng).filter("class = 0"))
}

/// The output of a ReLU: mostly zeros, with heavy tails. Some queries ask for single features.
pub fn activations(size: TableSize) -> CorpusTable {
    let root = (size.dimensions as f32).sqrt();
    let features = move |count, rng: &mut Rng| {
        let mut values = vec![0.0; size.dimensions];
        (0..count).for_each(|_| values[rng.below(size.dimensions)] += 1.0);
        CorpusQuery::values(values)
    };
    turned_video(size)
        .each_row("relu", move |_, _, row| {
            row.iter_mut().for_each(|it| *it = (*it * root - 0.8).max(0.0).powi(3) / root + 1e-6);
        })
        .kind("one feature", move |_, rng| features(1, rng))
        .kind("three features", move |_, rng| features(3, rng))
}

/// Raw readings: offsets and units that differ by orders of magnitude, and rare spikes.
pub fn sensors(size: TableSize) -> CorpusTable {
    let mut rng = size.seed.of("sensors", 0);
    let sensor = |_| (3.0 * rng.normal(), 10f32.powf(3.0 * rng.share() - 2.0));
    let sensors = Vec::from_iter((0..size.dimensions).map(sensor));
    turned_video(size).each_row("spikes", move |_, rng, row| {
        for (value, (offset, unit)) in row.iter_mut().zip(&sensors) {
            let spike = if rng.share() < 1e-4 { rng.normal() } else { 0.0 };
            *value = (*value + spike + offset) * unit;
        }
    })
}

/// Frames with one reading in raw units, which is off or a thousand times a frame's length.
pub fn switch(size: TableSize) -> CorpusTable {
    video(size).each_row("switch", |_, rng, row| row[row.len() - 1] = *rng.pick(&[0.0, 1000.0]))
}

/// W20: still episodes in 60 scenes, with one reading in raw units that is mere noise.
pub fn gauge(size: TableSize) -> CorpusTable {
    let walk = Walk { scenes: 60, scene: 1.0, offset: 0.6, step: 0.0, noise: 0.3 };
    walk.along(size, vec![1.0; size.dimensions]).each_row("gauge", |_, rng, row| {
        row.iter_mut().for_each(|value| *value += 0.5);
        row[0] = 1000.0 * rng.share();
    })
}

/// One episode in eight is noise, of twice the length of the other frames.
pub fn long_noise(size: TableSize) -> CorpusTable {
    video(size).each_row("noise", |episode, rng, row| {
        if episode.is_multiple_of(8) {
            row.copy_from_slice(&times(2.0, rng.direction(row.len())));
        }
    })
}

/// Episodes whose noise follows Student's t with three degrees of freedom.
pub fn heavy_tails(size: TableSize) -> CorpusTable {
    let deviation = 0.15 / (size.dimensions as f32).sqrt();
    video(size).changed("tails", move |_, rng, rows| {
        let [top, a, b, c] = [(); 4].map(|()| rng.normals(FRAMES * size.dimensions, 1.0));
        for (value, top, a, b, c) in itertools::izip!(rows, top, a, b, c) {
            *value += deviation * top / ((a * a + b * b + c * c) / 3.0).sqrt();
        }
    })
}
