//! W601 and W781: the stations of any table are of several kinds, such as simulated and real.
//!
//! Each kind adds its look to all its frames. Blur and glimpses leave that alone.

use std::f32::consts::PI;
use std::str::FromStr;

use anyhow::{Error, Result, bail};
use itertools::Itertools;

use crate::math::{add, multiply, plus, spectrum};
use crate::table::{CorpusTable, TableSize};

/// How the stations' looks differ.
#[derive(Clone, Copy, Debug)]
pub enum Looks {
    /// So many kinds of equal size, each with a look of this length.
    Kinds(usize, f32),
    /// Two kinds have three each within them, and those have two.
    Nested,
    /// Each kind has a quarter as many stations as the one before.
    Unequal,
    /// The stations lie along a curve, and so form no kinds.
    Gradual,
    /// Two kinds, along whose looks the light of each episode drifts.
    Lit,
}

impl FromStr for Looks {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        Ok(match name {
            "far" => Self::Kinds(2, 2.5),
            "nested" => Self::Nested,
            "unequal" => Self::Unequal,
            "gradual" => Self::Gradual,
            "lit" => Self::Lit,
            _ => match name.parse() {
                Ok(count @ 1..) => Self::Kinds(count, 1.2),
                _ => bail!("there are no looks {name:?}"),
            },
        })
    }
}

impl Looks {
    /// The `table`, whose classes are its stations, with these looks.
    pub fn on(self, table: CorpusTable) -> CorpusTable {
        let (size, station_of) = (table.size, table.class.clone());
        // The directory cannot judge this filter. Where there are two kinds, it keeps the other.
        let table = table.kind("like, other kind", |table, rng| {
            let row = table.any_row(rng);
            let station = (table.class)(table.episode_of(row));
            table.like(row).filter(format!("class % 2 <> {}", station % 2))
        });
        table.changed("looks", move |episode, rng, rows| {
            let own = self.of(size, station_of(episode));
            rows.chunks_mut(size.dimensions).for_each(|row| add(row, 1.0, &own));
            for kind in 0..if matches!(self, Self::Lit) { 2 } else { 0 } {
                let (way, levels) = (look(size, kind), [(); 4].map(|()| 0.1 * rng.normal()));
                let frames = (rows.len() / size.dimensions) as f32;
                for (frame, row) in rows.chunks_mut(size.dimensions).enumerate() {
                    let time = 3.0 * frame as f32 / frames;
                    let (from, to) = (levels[time as usize], levels[time as usize + 1]);
                    add(row, from + (to - from) * time.fract(), &way);
                }
            }
        })
    }

    fn of(self, size: TableSize, station: usize) -> Vec<f32> {
        let share = size.seed.of("place", station).share();
        let terms = match self {
            Self::Kinds(count, length) => vec![(station % count, length)],
            Self::Lit => vec![(station % 2, 1.2)],
            Self::Nested => {
                vec![(station % 2, 1.5), (2 + station % 6, 0.9), (8 + station % 12, 0.6)]
            }
            Self::Unequal => vec![((-(1.0 - share).log2() / 2.0) as usize, 1.2)],
            Self::Gradual => (1..4).map(|it| (it, (PI * it as f32 * share).cos())).collect_vec(),
        };
        let zero = vec![0.0; size.dimensions];
        terms.into_iter().fold(zero, |sum, (kind, length)| plus(sum, length, &look(size, kind)))
    }
}

/// It has a length of about 1.
fn look(size: TableSize, kind: usize) -> Vec<f32> {
    let mut look = size.seed.of("look", kind).normals(size.dimensions, 1.0);
    multiply(&mut look, &spectrum(size.dimensions, 4.0, -0.5));
    look
}
