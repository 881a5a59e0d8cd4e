//! Open-loop load: queries leave at random times whether or not earlier ones were answered, and
//! each is timed from when it was due.

mod balancer;
mod client;
mod freshness;
mod report;
mod usage;

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use humantime::parse_duration;
use lakepin_lake::{CatalogConfig, TableName};
use reqwest::Url;
use serde_json::{Map, Value};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use self::balancer::Balancer;
use self::client::{Explain, LoadClient, NoAnswer, TimedAnswer};
use self::report::LoadReport;
use self::usage::UsageArgs;
use crate::check::{self, Samples};
use crate::mix::{MixArgs, QueryKind};
use crate::table::GeneratedTable;
use crate::world::RandomStream;

/// Explaining costs a little, so only this share of the queries ask for it.
const EXPLAINED_SHARE: f64 = 0.2;
/// So many nodes at a time are asked whether they serve the table.
const FIRST_ASKS_AT_ONCE: usize = 16;

/// The flags of `sandbox load`.
#[derive(Debug, clap::Args)]
pub struct LoadArgs {
    /// The table, as namespace.table
    table: TableName,
    /// The query nodes, which get equal shares. The table's index must use the cosine metric
    #[arg(long = "node", value_delimiter = ',', required = true)]
    nodes: Vec<Url>,
    /// Queries a second
    #[arg(long, default_value = "800")]
    rate: NonZeroU32,
    /// Other rates, each from its time in the measurement on, such as 10s=1600,70s=800
    #[arg(long, value_name = "TIME=RATE", value_delimiter = ',', value_parser = parse_change)]
    change_rate: Vec<(Duration, NonZeroU32)>,
    /// How long to send load before measuring
    #[arg(long, value_parser = parse_duration, default_value = "0s")]
    warm_up: Duration,
    /// How long to measure
    #[arg(long, value_parser = parse_duration, default_value = "30s")]
    duration: Duration,
    /// The deadline of each query
    #[arg(long, value_parser = parse_duration, default_value = "5s")]
    deadline: Duration,
    /// About how many answers of each kind to check against a full scan
    #[arg(long, default_value_t = 100)]
    check: u32,
    /// Leave the scan to this many `sandbox scan` processes, and wait for them
    #[arg(long, requires = "scan_folder")]
    scanners: Option<NonZeroU32>,
    /// A new folder in the table's store, through which the scanners get their work
    #[arg(long, requires = "scanners")]
    scan_folder: Option<String>,
    /// Act as a load balancer does: check the nodes' health, and pass over those that fail
    #[arg(long)]
    balance: bool,
    /// A JSON object of fields to add to each query, such as {"max_staleness_ms": 600000}
    #[arg(long, value_parser = |json: &str| serde_json::from_str::<Map<String, Value>>(json))]
    with: Option<Map<String, Value>>,
    /// Also write the report to this file, as JSON
    #[arg(long)]
    json: Option<PathBuf>,
    /// Write a line of CSV for each query: the second in which it was due, its ms, and its error
    #[arg(long)]
    times: Option<PathBuf>,
    #[command(flatten)]
    mix: MixArgs,
    #[command(flatten)]
    usage: UsageArgs,
}

fn parse_change(text: &str) -> Result<(Duration, NonZeroU32)> {
    let (time, rate) = text.split_once('=').context("expected a time, `=` and a rate")?;
    Ok((parse_duration(time)?, rate.parse()?))
}

impl LoadArgs {
    /// The rate at a time since the measurement began, which is none during the warm-up.
    fn rate_at(&self, time: Option<Duration>) -> f64 {
        let made = self.change_rate.iter().filter(|(from, _)| Some(*from) <= time);
        made.max().map_or(self.rate, |(_, rate)| *rate).get().into()
    }
}

struct LoadRun {
    args: LoadArgs,
    generated: Arc<GeneratedTable>,
    client: Arc<LoadClient>,
    balancer: Option<Balancer>,
    frames: u64,
}

/// What became of one measured query.
struct QueryOutcome {
    number: u64,
    kind: QueryKind,
    node: usize,
    second: u64,
    send_delay_ms: f64,
    latency_ms: f64,
    failure: Option<NoAnswer>,
    explain: Option<Explain>,
    /// The answer, if it is to be checked.
    sample: Option<Box<TimedAnswer>>,
    verdict: Option<Judgement>,
}

enum Judgement {
    Right { recall: Option<f64> },
    Wrong(String),
    Expired,
}

/// Sends the load and prints the report. Fails if an answer was wrong.
pub async fn run(args: LoadArgs, catalog: &CatalogConfig, token: Option<&str>) -> Result<()> {
    rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the limit on open files")?;
    let generated = GeneratedTable::open(catalog, &args.table).await?;
    args.mix.check(&generated.world)?;
    let table = generated.load().await?;
    let client = Arc::new(LoadClient::new(&args.nodes, &table.name, token.map(String::from))?);
    let balancer = args.balance.then(|| Balancer::start(client.clone()));
    let (snapshot_id, frames) = generated.head(&table)?;
    let load = Arc::new(LoadRun { args, generated, client, balancer, frames });
    let snapshot = table.metadata.snapshot_by_id(snapshot_id).expect("the head is a snapshot");
    // Any frame may be an example, so every node must serve them all.
    let asks = (0..load.args.nodes.len() as u64).map(|turn| load.ask_for(turn, snapshot));
    let refusals: Vec<_> = stream::iter(asks).buffered(FIRST_ASKS_AT_ONCE).try_collect().await?;
    for (url, refusal) in load.args.nodes.iter().zip(refusals) {
        if let Some(failure) = refusal {
            bail!("{url} does not serve the table's current snapshot: {failure}");
        }
    }

    let report = load.measure().await?;
    load.show(&report)?;
    ensure!(report.all.wrong == 0, "{} answers were wrong", report.all.wrong);
    Ok(())
}

impl LoadRun {
    async fn measure(self: &Arc<Self>) -> Result<LoadReport> {
        let start = Instant::now() + self.args.warm_up;
        let end = start + self.args.duration;
        let sending = tokio::spawn(self.clone().send(start, end));
        sleep_until(start).await;
        eprintln!("measuring for {}", humantime::format_duration(self.args.duration));
        let usage = async {
            let before = self.args.usage.read(&self.client.http).await;
            sleep_until(end).await;
            eprintln!("the measurement is over");
            Ok((before, self.args.usage.read(&self.client.http).await))
        };
        let ((before, after), commit_delays_ms) =
            futures::try_join!(usage, self.watch_commits(end))?;
        let mut outcomes = sending.await?;
        if let Some(path) = &self.args.times {
            std::fs::write(path, report::times_as_csv(&outcomes))
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        let answered = outcomes.iter().filter(|outcome| outcome.failure.is_none()).count();
        let report = |outcomes: &[QueryOutcome]| {
            LoadReport::new(outcomes, after.cost_since(&before, answered), commit_delays_ms.clone())
        };
        if self.args.scanners.is_some() {
            // The scan may come much later, or fail.
            self.show(&report(&outcomes))?;
        }
        self.check(&mut outcomes).await?;
        Ok(report(&outcomes))
    }

    fn show(&self, report: &LoadReport) -> Result<()> {
        print!("{report}");
        let Some(path) = &self.args.json else { return Ok(()) };
        std::fs::write(path, serde_json::to_vec_pretty(report)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Sends Poisson arrivals until `end`, and returns the outcomes of those due from `start`.
    async fn send(self: Arc<Self>, start: Instant, end: Instant) -> Vec<QueryOutcome> {
        let mut rng = RandomStream::Arrival.rng(self.args.mix.query_seed, []);
        let (mut due, mut measured) = (start - self.args.warm_up, JoinSet::new());
        for number in 0.. {
            let rate = self.args.rate_at(due.checked_duration_since(start));
            let gap_s = -(1.0 - rng.f64()).ln() / rate;
            due += Duration::from_secs_f64(gap_s);
            if due >= end {
                break;
            }
            if due > Instant::now() {
                sleep_until(due).await;
            }
            let ask = self.clone().ask(number, due, due.saturating_duration_since(start).as_secs());
            if due < start {
                tokio::spawn(ask);
            } else {
                measured.spawn(ask);
            }
        }
        measured.join_all().await
    }

    async fn ask(self: Arc<Self>, number: u64, due: Instant, second: u64) -> QueryOutcome {
        let LoadArgs { mix, duration, check, deadline, .. } = &self.args;
        let (kind, query) = mix.query(&self.generated.world, self.frames, number);
        let mut rng = RandomStream::Arrival.rng(mix.query_seed, [number]);
        let rate = self.args.rate_at(Some(Duration::from_secs(second)));
        let queries_of_kind =
            rate * duration.as_secs_f64() * mix.share(&self.generated.world, kind);
        let is_sampled = rng.f64() * queries_of_kind < f64::from(*check);
        let mut request = query.request();
        request["explain"] = (rng.f64() < EXPLAINED_SHARE).into();
        for (name, value) in self.args.with.iter().flatten() {
            request[name] = value.clone();
        }
        let since_due_ms = || due.elapsed().as_secs_f64() * 1e3;
        let send_delay_ms = since_due_ms();
        let (node, outcome) = self.search(number, request, *deadline).await;
        let (answer, failure) = match outcome {
            Ok(answer) => (Some(answer), None),
            Err(failure) => (None, Some(failure)),
        };
        QueryOutcome {
            number,
            kind,
            node,
            second,
            send_delay_ms,
            latency_ms: since_due_ms(),
            failure,
            explain: answer.as_ref().and_then(|answer| answer.explain),
            sample: answer.filter(|_| is_sampled).map(Box::new),
            verdict: None,
        }
    }

    /// Sends a request to the node whose turn is `number`.
    async fn search(
        &self,
        number: u64,
        request: Value,
        deadline: Duration,
    ) -> (usize, Result<TimedAnswer, NoAnswer>) {
        let node = number as usize % self.client.nodes();
        match &self.balancer {
            Some(balancer) => balancer.search(number, request, deadline).await,
            None => (node, self.client.search(node, request, deadline).await),
        }
    }

    /// Gives each sampled outcome its verdict.
    async fn check(&self, outcomes: &mut [QueryOutcome]) -> Result<()> {
        let table = self.generated.load().await?;
        let (mut answers, mut verdicts) = (Vec::new(), Vec::new());
        for QueryOutcome { number, sample, verdict, .. } in outcomes {
            let Some(answer) = sample.take() else { continue };
            let named = &answer.snapshot;
            let snapshot = named.id.parse().ok().and_then(|id| table.metadata.snapshot_by_id(id));
            let is_taken =
                table.metadata.snapshots().any(|s| s.sequence_number() == named.sequence_number);
            match snapshot {
                Some(snapshot) if snapshot.sequence_number() == named.sequence_number => {
                    answers.push((*number, snapshot.snapshot_id(), answer.hits));
                    verdicts.push(verdict);
                }
                None if !is_taken
                    && named.sequence_number < table.metadata.last_sequence_number() =>
                {
                    *verdict = Some(Judgement::Expired);
                }
                _ => *verdict = Some(Judgement::Wrong(format!("no such snapshot: {}", named.id))),
            }
        }
        let samples = Samples { mix: self.args.mix.clone(), frames: self.frames, answers };
        let cases = samples.cases(&self.generated);
        let truths = match self.args.scan_folder.as_ref().zip(self.args.scanners) {
            Some((folder, by)) => samples.have_scanned(&table, folder, by.get().into()).await?,
            None => check::scan(&self.generated, &table, &cases).await?,
        };
        for (case, truth, verdict) in itertools::izip!(cases, truths, verdicts) {
            *verdict = Some(match check::judge(&case, &truth) {
                Ok(recall) => Judgement::Right { recall },
                Err(reason) => {
                    Judgement::Wrong(format!("{reason:#}, in snapshot {}", case.snapshot_id))
                }
            });
        }
        Ok(())
    }
}
