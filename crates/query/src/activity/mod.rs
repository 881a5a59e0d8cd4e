//! Who asks a node for what: the queries under way, what each client has cost of late, and the log.

mod log;
pub mod outcomes;
mod record;
mod totals;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use itertools::Itertools;
use lakepin_cluster::NodeId;
use metrics::{SharedString, counter};
use parking_lot::Mutex;

use crate::admission::{IN_LINE, Lane};
use crate::api::{Activity, ClientUsage, RunningQuery};
use log::{Ending, Floods, OTHERS};
pub use record::{Asks, QueryRecord};
use totals::Totals;

const PERIOD: Duration = Duration::from_secs(5);
/// Clients are charged for so many periods.
const PERIODS: usize = 12;
/// In one period, any further clients count as one.
const MOST_CLIENTS: usize = 1024;
const MOST_LISTED: usize = 200;
/// The alert `LakepinGreedyClient` is about a client with more in line. That may have had little CPU time yet.
const MOST_WAITING_OF_MODEST: u64 = 16;

/// A node's books.
#[derive(Default)]
pub struct Books(Mutex<BookPages>);

#[derive(Default)]
struct BookPages {
    entries_made: u64,
    running: HashMap<u64, Arc<QueryRecord>>,
    usage: Usage,
    earlier_usage: VecDeque<Usage>,
    totals: Totals,
    floods: Floods,
}

type Usage = HashMap<Arc<str>, ClientUsage>;

/// Keeps a query listed. When it is dropped, the query is charged to its client and logged.
pub struct ListedQuery {
    books: Arc<Books>,
    number: u64,
    record: Arc<QueryRecord>,
}

impl Books {
    pub fn start() -> Arc<Self> {
        let books = Arc::<Self>::default();
        tokio::spawn(books.clone().turn_pages());
        books
    }

    /// Exports a table's counters before they first move.
    pub fn start_counts(table: &str) {
        Lane::ALL.into_iter().for_each(|lane| count_queries(table, lane, 0));
    }

    pub fn enter(self: &Arc<Self>, record: Arc<QueryRecord>) -> ListedQuery {
        let pages = &mut *self.0.lock();
        pages.entries_made += 1;
        pages.running.insert(pages.entries_made, record.clone());
        ListedQuery { books: self.clone(), number: pages.entries_made, record }
    }

    /// The part of this `node` in the cluster's activity.
    pub fn activity(&self, node: NodeId) -> Activity {
        let (running, mut clients) = {
            let pages = self.0.lock();
            let usage = pages.earlier_usage.iter().chain([&pages.usage]).flatten();
            let named = usage.map(|(client, usage)| named(client, usage.clone()));
            (pages.running.values().cloned().collect_vec(), named.collect_vec())
        };
        let describe = |record: Arc<QueryRecord>| {
            let spent = record.spent();
            let waiting = (spent.stage == Some(IN_LINE)).into();
            clients.push(named(&record.client, ClientUsage { waiting, ..spent.usage(false) }));
            RunningQuery {
                id: record.id.clone(),
                node: node.to_string(),
                client: record.client.to_string(),
                table: record.table.clone(),
                lane: spent.lane.map(|lane| lane.name().into()),
                shape: record.shape(),
                stage: spent.stage.map(String::from),
                elapsed_ms: record.came.elapsed().as_millis() as u64,
                cpu_ms: spent.cpu.as_millis() as u64,
                store_bytes: spent.store_bytes,
            }
        };
        let queries = running.into_iter().map(describe).collect();
        merged([Activity { queries, clients, silent_nodes: Vec::new() }])
    }

    /// Sets the counters of each client.
    pub fn record_clients(&self) {
        let totals = self.0.lock().totals.clone();
        totals.record();
    }

    /// Cancels the queries with this `id`, and says how many there were.
    pub fn cancel(&self, id: &str) -> usize {
        let pages = self.0.lock();
        pages.running.values().filter(|it| it.id == id).inspect(|it| it.cancel.cancel()).count()
    }

    async fn turn_pages(self: Arc<Self>) {
        loop {
            tokio::time::sleep(PERIOD).await;
            let floods = {
                let BookPages { usage, earlier_usage, totals, floods, .. } = &mut *self.0.lock();
                earlier_usage.push_front(std::mem::take(usage));
                earlier_usage.truncate(PERIODS);
                totals.make_room(Instant::now());
                std::mem::take(floods)
            };
            floods.sum_up(PERIOD);
        }
    }
}

impl ListedQuery {
    /// Ends a query that has all of its answer, unless it has failed.
    pub fn finish(self) {
        self.record.end(Ending::Answered);
    }
}

impl Drop for ListedQuery {
    fn drop(&mut self) {
        let Self { books, number, record } = self;
        let ending = &record.ending();
        let (spent, outcome) = (record.spent(), ending.notable(record.came.elapsed()));
        let gets_line = {
            let BookPages { running, usage, totals, floods, .. } = &mut *books.0.lock();
            running.remove(number);
            let has_room = usage.len() < MOST_CLIENTS || usage.contains_key(&record.client);
            let client = if has_room { record.client.clone() } else { OTHERS.into() };
            let cost = spent.usage(!matches!(ending, Ending::Answered));
            add(usage.entry(client).or_default(), &cost);
            add(totals.of(&record.client, Instant::now()), &cost);
            outcome.is_none_or(|outcome| floods.admits(&record.client, outcome))
        };
        spent.lane.inspect(|lane| count_queries(&record.table, *lane, 1));
        if gets_line {
            log::write(record, &spent, ending, outcome);
        }
    }
}

/// The oldest queries and the costliest clients of several nodes.
pub fn merged(parts: impl IntoIterator<Item = Activity>) -> Activity {
    let (mut all, mut clients) = (Activity::default(), HashMap::<String, ClientUsage>::default());
    for part in parts {
        all.queries.extend(part.queries);
        all.silent_nodes.extend(part.silent_nodes);
        for usage in &part.clients {
            add(clients.entry(usage.client.clone()).or_default(), usage);
        }
    }
    all.queries.sort_by_key(|query| std::cmp::Reverse(query.elapsed_ms));
    all.queries.truncate(MOST_LISTED);
    let clients = clients.into_iter().map(|(client, usage)| named(&client, usage));
    let rank =
        |it: &ClientUsage| (it.waiting.max(MOST_WAITING_OF_MODEST), (it.cpu_ms * 1e6) as u64);
    all.clients = clients.k_largest_by_key(MOST_LISTED, rank).collect();
    all
}

fn count_queries(table: &str, lane: Lane, queries: u64) {
    let labels = [("table", table.to_owned().into()), ("lane", SharedString::from(lane.name()))];
    counter!("lakepin_table_queries_total", &labels).increment(queries);
}

fn named(client: &str, usage: ClientUsage) -> ClientUsage {
    ClientUsage { client: client.into(), ..usage }
}

fn add(sum: &mut ClientUsage, more: &ClientUsage) {
    sum.queries += more.queries;
    sum.failed += more.failed;
    sum.waiting += more.waiting;
    sum.cpu_ms += more.cpu_ms;
    sum.store_bytes += more.store_bytes;
}
