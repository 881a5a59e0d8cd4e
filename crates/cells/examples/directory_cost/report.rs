//! What each query took and found, and the tables of means.

use std::time::Instant;

use itertools::Itertools;
use lakepin_cells::{WorkKind, WorkMeter};
use lakepin_nearest::{CellListing, Forecast};
use lakepin_sandbox::mix::{LIMIT, MixArgs, QueryKind};
use lakepin_sandbox::world::World;
use lakepin_segment::vector::CellId;
use rustix::time::{ClockId, clock_gettime};

/// What a line of 64 bytes takes at best, if it is streamed and if it is scattered and prefetched.
const LINE_MS: (f64, f64) = (1.7e-6, 6.5e-6);
const STAGES: usize = WorkKind::ALL.len();

/// The time of each stage of one query, and the lines that it had to read.
pub struct Laps {
    cpu_ms: f64,
    start: Instant,
    last: Instant,
    ms: [f64; STAGES],
    streamed: [f64; STAGES],
    scattered: [f64; STAGES],
}

fn cpu_ms() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
}

impl Laps {
    pub fn start() -> Self {
        let [ms, streamed, scattered] = [[0.0; STAGES]; 3];
        Self {
            cpu_ms: cpu_ms(),
            start: Instant::now(),
            last: Instant::now(),
            ms,
            streamed,
            scattered,
        }
    }

    /// The CPU's clock is too slow to read for each stage, so each gets its share of the wall's time.
    fn stop(mut self, times: f64) -> Self {
        let running = (cpu_ms() - self.cpu_ms) / (self.start.elapsed().as_secs_f64() * 1e3);
        self.ms.iter_mut().for_each(|ms| *ms *= running * times);
        self.streamed.iter_mut().chain(&mut self.scattered).for_each(|lines| *lines *= times);
        Self { cpu_ms: self.ms.iter().sum(), ..self }
    }

    fn limit(&self, stage: usize) -> f64 {
        self.streamed[stage] * LINE_MS.0 + self.scattered[stage] * LINE_MS.1
    }
}

impl WorkMeter for Laps {
    fn lap(&mut self, stage: WorkKind, memory: &dyn Fn() -> (usize, usize)) {
        self.ms[stage as usize] += self.last.elapsed().as_secs_f64() * 1e3;
        let (streamed_bytes, scattered_lines) = memory();
        self.streamed[stage as usize] += streamed_bytes as f64 / 64.0;
        self.scattered[stage as usize] += scattered_lines as f64;
        self.last = Instant::now();
    }
}

/// One query's search of all stripes.
pub struct Outcome {
    laps: Laps,
    entries: u64,
    head: usize,
    listed: usize,
    /// The place of each true hit's cell in the list, if it is there.
    places: Vec<Option<usize>>,
}

impl Outcome {
    /// Merges the `listings` as a coordinator does that has asked for so many `cells`. The whole table has
    /// so many `times` their stripes.
    pub fn of(
        laps: Laps,
        listings: &[CellListing],
        cells: usize,
        truth: &[CellId],
        times: usize,
    ) -> Self {
        let (laps, truth) = (laps.stop(times as f64), &truth[..truth.len().div_ceil(times)]);
        let last = |it: &CellListing| it.cells.iter().map(|cell| cell.key).fold(f32::MIN, f32::max);
        let end = listings.iter().filter(|it| !it.is_complete).map(last).fold(f32::MAX, f32::min);
        let all = listings.iter().flat_map(|it| &it.cells).filter(|cell| cell.key <= end);
        let list = all.sorted_by(|a, b| a.key.total_cmp(&b.key)).collect_vec();
        let head_end = Forecast::of(listings, LIMIT.div_ceil(times)).map(|it| it.head_end);
        let head = list.partition_point(|cell| Some(listings[0].scaled(cell.key)) <= head_end);
        let place = |hit: &CellId| Some(times * list.iter().position(|cell| cell.cell == *hit)?);
        Self {
            laps,
            entries: listings.iter().map(|it| it.scanned * times as u64).sum(),
            head: (times * head).max(cells / 4).min(times * list.len()),
            listed: times * list.len(),
            places: truth.iter().map(place).collect(),
        }
    }

    fn recall(&self, cells: usize) -> f64 {
        let found = self.places.iter().flatten().filter(|place| **place < cells).count();
        if self.places.is_empty() { 1.0 } else { found as f64 / self.places.len() as f64 }
    }
}

type Column = (String, usize, Box<dyn Fn(&Outcome) -> f64>);

fn column(name: &str, digits: usize, of: impl Fn(&Outcome) -> f64 + 'static) -> Column {
    (name.into(), digits, Box::new(of))
}

/// Prints the means of each kind and of the mix. A query that asks the segments instead has no outcome:
/// it counts for no kind, and costs the mix nothing.
pub fn print(world: &World, outcomes: &[(QueryKind, Option<Outcome>)]) {
    let lists = [
        column("CPU ms", 2, |it| it.laps.cpu_ms),
        column("limit", 2, |it| (0..STAGES).map(|stage| it.laps.limit(stage)).sum()),
        column("MB", 1, |it| it.laps.streamed.iter().sum::<f64>() * 64e-6),
        column("k lines", 0, |it| it.laps.scattered.iter().sum::<f64>() / 1e3),
        column("k entries", 0, |it| it.entries as f64 / 1e3),
        column("head", 0, |it| it.head as f64),
        column("listed", 0, |it| it.listed as f64),
        column("in 1,024", 3, |it| it.recall(1024)),
        column("in head", 3, |it| it.recall(it.head)),
        column("in list", 3, |it| it.recall(it.listed)),
    ];
    table(world, outcomes, &lists, 7);
    let stages = WorkKind::ALL.into_iter().enumerate().flat_map(|(index, stage)| {
        let limit = column("limit", 2, move |it| it.laps.limit(index));
        [column(&format!("{stage:?}"), 2, move |it| it.laps.ms[index]), limit]
    });
    table(world, outcomes, &stages.collect_vec(), 2 * STAGES);
}

/// The first `costs` columns are summed for the mix, and the others averaged.
fn table(
    world: &World,
    outcomes: &[(QueryKind, Option<Outcome>)],
    columns: &[Column],
    costs: usize,
) {
    let line = |name: &str, fields: Vec<String>| {
        let width = |column: &Column| column.0.len().max(7) + 1;
        let fields =
            fields.iter().zip(columns).map(|(it, column)| format!("{it:>0$}", width(column)));
        println!("{name:16}{}", fields.format(""));
    };
    let numbers = |values: &[f64]| {
        values.iter().zip(columns).map(|(value, column)| format!("{value:.0$}", column.1)).collect()
    };
    line("", columns.iter().map(|column| column.0.clone()).collect());
    let (mix, mut sums, mut weights) =
        (MixArgs { kinds: Vec::new(), query_seed: 0 }, vec![0.0; columns.len()], 0.0);
    for kind in outcomes.iter().filter(|it| it.1.is_some()).map(|it| it.0).sorted().dedup() {
        let all = outcomes.iter().filter(|it| it.0 == kind).collect_vec();
        let own = all.iter().filter_map(|it| it.1.as_ref()).collect_vec();
        let mean =
            |column: &Column| own.iter().map(|it| column.2(it)).sum::<f64>() / own.len() as f64;
        let means = columns.iter().map(mean).collect_vec();
        let weight = mix.share(world, kind) * own.len() as f64 / all.len() as f64;
        sums.iter_mut().zip(&means).for_each(|(sum, mean)| *sum += weight * mean);
        weights += weight;
        line(&kind.to_string(), numbers(&means));
    }
    sums[costs..].iter_mut().for_each(|sum| *sum /= weights);
    line("the mix", numbers(&sums));
    println!();
}
