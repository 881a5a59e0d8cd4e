//! Prints the recall and the counted work of each kind of query, on tables that are hard for an index.

use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Parser;
use itertools::Itertools;
use lakepin_corpus::{
    CASES, Case, CaseReport, Measured, MeasuredWork, PROMISED_RECALL, Settings, measure,
};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Searches hard tables in one process. The exit code is 1 if any kind's recall is under 0.95.
#[derive(Parser)]
#[command(after_help = format!("Options of a case:\n{}\n\nCases: {}", Case::OPTIONS, CASES.join(" ")))]
struct Args {
    /// Tables with their options, such as `events:dot:lengths`. `real` and `blends` need
    /// LAKEPIN_TEST_DATA [default: all other cases]
    cases: Vec<String>,
    #[command(flatten)]
    settings: Settings,
    /// Print only each case's mean, its worst kind, and the kinds under 0.95
    #[arg(long)]
    brief: bool,
}

fn main() -> Result<ExitCode> {
    let Args { mut cases, settings, brief } = Args::parse();
    if cases.is_empty() {
        cases.extend(CASES.iter().map(ToString::to_string));
    }
    let titles = MeasuredWork::COLUMNS.iter().map(|(title, _)| format!("{title:>7}"));
    println!("{:40} recall {}   digest", "kind", titles.format(" "));
    let mut outcome = ExitCode::SUCCESS;
    for name in &cases {
        let CaseReport { rows, segments, cells, bytes, ways } =
            measure(&name.parse()?, &settings).context(name.clone())?;
        let bytes = bytes as f64 / rows as f64;
        println!(
            "\n{name}: {rows} rows, {segments} segments, {cells} cells, {bytes:.1} bytes a row"
        );
        for (way, kinds) in &ways {
            if ways.len() > 1 {
                println!("{way}");
            }
            let worst = kinds.iter().position_min_by(|a, b| a.recall.total_cmp(&b.recall));
            for (place, kind) in kinds.iter().enumerate() {
                let has_failed = kind.recall < PROMISED_RECALL;
                if has_failed {
                    outcome = ExitCode::FAILURE;
                }
                if has_failed || !brief || Some(place) == worst {
                    print(kind);
                }
            }
            print(&Measured::mean("(mean)", kinds));
            Measured::of_mix(kinds).iter().for_each(print);
        }
    }
    Ok(outcome)
}

fn print(Measured { kind, recall, work, digest }: &Measured) {
    let sign = if *recall < PROMISED_RECALL { '!' } else { ' ' };
    let values = work.values().into_iter().zip(MeasuredWork::COLUMNS);
    let values = values.map(|(value, (_, places))| format!("{value:7.places$}"));
    println!("{kind:40} {recall:6.3}{sign}{} {digest:08x}", values.format(" "));
}
