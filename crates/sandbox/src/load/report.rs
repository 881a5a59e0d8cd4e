//! The figures of a run, as a table and as JSON. A failed query is infinitely slow, and JSON
//! shows an infinite or unknown figure as null.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::usage::MeanCost;
use super::{Judgement, QueryOutcome};

#[derive(Serialize)]
pub struct LoadReport {
    pub all: KindSummary,
    kinds: BTreeMap<String, KindSummary>,
    nodes: Vec<KindSummary>,
    /// By the second in which the queries were due.
    seconds: Vec<KindSummary>,
    pub per_query: MeanCost,
    commit_to_searchable: Times,
    /// How soon the failed queries failed.
    failures: Times,
    /// How late the queries left. It is part of their latency, and shows an overloaded sender.
    send_delay: Times,
    /// One message for each error code, and for each wrong answer.
    messages: BTreeMap<String, String>,
}

#[derive(Serialize)]
pub struct KindSummary {
    #[serde(flatten)]
    latency: Times,
    errors: BTreeMap<String, usize>,
    checked: usize,
    /// Sampled answers whose snapshot expired before the check.
    expired: usize,
    pub wrong: usize,
    recall: Option<f64>,
    /// The rest come from the answers that were asked to explain themselves.
    waves: Option<f64>,
    max_waves: Option<u32>,
    store_requests: Option<f64>,
    store_bytes: Option<f64>,
}

#[derive(Serialize)]
struct Times {
    count: usize,
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
    max_ms: Option<f64>,
}

impl Times {
    fn of(times_ms: impl IntoIterator<Item = f64>) -> Self {
        let mut sorted = Vec::from_iter(times_ms);
        sorted.sort_by(f64::total_cmp);
        let count = sorted.len();
        let percentile =
            |percent: usize| Some(sorted[(count * percent).div_ceil(100).checked_sub(1)?]);
        Self { count, p50_ms: percentile(50), p99_ms: percentile(99), max_ms: percentile(100) }
    }
}

fn mean(values: impl Iterator<Item = f64>) -> Option<f64> {
    let (sum, count) = values.fold((0.0, 0u32), |(sum, count), value| (sum + value, count + 1));
    (count > 0).then(|| sum / f64::from(count))
}

impl KindSummary {
    fn of(outcomes: &[&QueryOutcome]) -> Self {
        let mut errors = BTreeMap::new();
        for failure in outcomes.iter().filter_map(|outcome| outcome.failure.as_ref()) {
            *errors.entry(failure.code.clone()).or_default() += 1;
        }
        let latency =
            |o: &&QueryOutcome| if o.failure.is_some() { f64::INFINITY } else { o.latency_ms };
        let verdicts = || outcomes.iter().filter_map(|outcome| outcome.verdict.as_ref());
        let expired = verdicts().filter(|verdict| matches!(verdict, Judgement::Expired)).count();
        let explains = || outcomes.iter().filter_map(|outcome| outcome.explain);
        Self {
            latency: Times::of(outcomes.iter().map(latency)),
            errors,
            checked: verdicts().count() - expired,
            expired,
            wrong: verdicts().filter(|verdict| matches!(verdict, Judgement::Wrong(_))).count(),
            recall: mean(verdicts().filter_map(|verdict| match verdict {
                Judgement::Right { recall } => *recall,
                _ => None,
            })),
            waves: mean(explains().map(|explain| explain.waves.into())),
            max_waves: explains().map(|explain| explain.waves).max(),
            store_requests: mean(explains().map(|explain| explain.store_requests as f64)),
            store_bytes: mean(explains().map(|explain| explain.store_bytes as f64)),
        }
    }
}

fn summaries<K: Ord>(
    outcomes: &[QueryOutcome],
    key: fn(&QueryOutcome) -> K,
) -> BTreeMap<K, KindSummary> {
    let mut groups: BTreeMap<K, Vec<_>> = BTreeMap::new();
    outcomes.iter().for_each(|outcome| groups.entry(key(outcome)).or_default().push(outcome));
    groups.into_iter().map(|(key, group)| (key, KindSummary::of(&group))).collect()
}

pub fn times_as_csv(outcomes: &[QueryOutcome]) -> String {
    let line = |outcome: &QueryOutcome| {
        let error = outcome.failure.as_ref().map_or("", |failure| &failure.code);
        format!("{},{:.1},{error}\n", outcome.second, outcome.latency_ms)
    };
    outcomes.iter().map(line).collect()
}

impl LoadReport {
    pub fn new(outcomes: &[QueryOutcome], per_query: MeanCost, commit_delays_ms: Vec<f64>) -> Self {
        let mut messages = BTreeMap::new();
        for outcome in outcomes {
            if let Some(failure) = &outcome.failure {
                messages.insert(failure.code.clone(), failure.message.clone());
            }
            if let Some(Judgement::Wrong(reason)) = &outcome.verdict {
                messages
                    .insert(format!("wrong answer to query {}", outcome.number), reason.clone());
            }
        }
        let failed = outcomes.iter().filter(|outcome| outcome.failure.is_some());
        Self {
            all: KindSummary::of(&Vec::from_iter(outcomes)),
            kinds: summaries(outcomes, |outcome| outcome.kind.to_string()),
            nodes: summaries(outcomes, |outcome| outcome.node).into_values().collect(),
            seconds: summaries(outcomes, |outcome| outcome.second).into_values().collect(),
            per_query,
            commit_to_searchable: Times::of(commit_delays_ms),
            failures: Times::of(failed.map(|outcome| outcome.latency_ms)),
            send_delay: Times::of(outcomes.iter().map(|outcome| outcome.send_delay_ms)),
            messages,
        }
    }
}

/// A figure with some decimals, or a dash.
fn show(figure: Option<f64>, decimals: usize) -> String {
    figure.map_or("-".into(), |figure| format!("{figure:.decimals$}"))
}

fn kilobytes(bytes: Option<f64>) -> String {
    show(bytes.map(|bytes| bytes / 1e3), 0)
}

const HEADINGS: [&str; 11] = [
    "queries", "errors", "p50 ms", "p99 ms", "checked", "wrong", "recall", "waves", "at most",
    "requests", "kB",
];

impl KindSummary {
    fn cells(&self) -> [String; HEADINGS.len()] {
        [
            self.latency.count.to_string(),
            self.errors.values().sum::<usize>().to_string(),
            show(self.latency.p50_ms, 0),
            show(self.latency.p99_ms, 0),
            self.checked.to_string(),
            self.wrong.to_string(),
            show(self.recall, 3),
            show(self.waves, 2),
            show(self.max_waves.map(f64::from), 0),
            show(self.store_requests, 1),
            kilobytes(self.store_bytes),
        ]
    }
}

impl fmt::Display for LoadReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kinds = self.kinds.iter().map(|(kind, summary)| (&kind[..], summary.cells()));
        let heading = ("kind", HEADINGS.map(String::from));
        for (name, cells) in [heading].into_iter().chain(kinds).chain([("all", self.all.cells())]) {
            writeln!(f, "{name:<16}{}", cells.map(|cell| format!("{cell:>9}")).concat())?;
        }
        let MeanCost { cpu_ms, store_requests, store_bytes } = self.per_query;
        let (cpu, requests, bytes) =
            (show(cpu_ms, 2), show(store_requests, 1), kilobytes(store_bytes));
        writeln!(f, "a query took {cpu} CPU ms, {requests} store requests and {bytes} kB")?;
        for (name, times) in [
            ("commit to searchable", &self.commit_to_searchable),
            ("time to fail", &self.failures),
            ("delay in sending", &self.send_delay),
        ] {
            if times.count > 0 {
                let (p50, p99) = (show(times.p50_ms, 0), show(times.p99_ms, 0));
                writeln!(f, "{name}: p50 {p50} ms, p99 {p99} ms, of {}", times.count)?;
            }
        }
        if self.all.expired > 0 {
            writeln!(f, "{} answers went unchecked: their snapshots expired", self.all.expired)?;
        }
        self.messages.iter().try_for_each(|(subject, message)| writeln!(f, "{subject}: {message}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_than_one_failure_in_a_hundred_is_an_infinite_p99() {
        let with_failures = |failures: usize| {
            Times::of((1..=200).map(|n| if n > 200 - failures { f64::INFINITY } else { n as f64 }))
        };
        assert_eq!((with_failures(2).p50_ms, with_failures(2).p99_ms), (Some(100.0), Some(198.0)));
        assert_eq!(with_failures(3).p99_ms, Some(f64::INFINITY));
        assert_eq!(Times::of([]).p99_ms, None);
    }
}
