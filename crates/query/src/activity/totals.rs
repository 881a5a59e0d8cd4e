//! What each client has cost since the node started, for the metrics. The names are bounded, since each is a series.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use metrics::counter;

use super::log::OTHERS;
use crate::api::ClientUsage;

/// Any further clients count as one.
const MOST_NAMES: usize = 500;
/// Once all names are taken, a client that has been idle for so long gives up its own.
const LONGEST_IDLE: Duration = Duration::from_secs(3600);

#[derive(Default, Clone)]
pub(super) struct Totals {
    /// Each has the end of its last query.
    named: HashMap<Arc<str>, (ClientUsage, Instant)>,
    others: ClientUsage,
}

impl Totals {
    /// Where a query of `client` counts that ends `now`.
    pub fn of(&mut self, client: &Arc<str>, now: Instant) -> &mut ClientUsage {
        if self.named.len() >= MOST_NAMES && !self.named.contains_key(client) {
            return &mut self.others;
        }
        let (usage, last) = self.named.entry(client.clone()).or_insert((Default::default(), now));
        *last = now;
        usage
    }

    pub fn make_room(&mut self, now: Instant) {
        if self.named.len() >= MOST_NAMES {
            self.named.retain(|_, (_, last)| now - *last < LONGEST_IDLE);
        }
    }

    pub fn record(&self) {
        let named = self.named.iter().map(|(client, (usage, _))| (client.clone(), usage));
        for (client, usage) in named.chain([(OTHERS.into(), &self.others)]) {
            // The exporter takes two backslashes for one that is escaped already.
            let client = client.replace('\\', r"\\");
            let (label, cpu_us) = ([("client", client)], (usage.cpu_ms * 1e3) as u64);
            counter!("lakepin_client_queries_total", &label).absolute(usage.queries);
            counter!("lakepin_client_cpu_microseconds_total", &label).absolute(cpu_us);
            counter!("lakepin_client_store_bytes_total", &label).absolute(usage.store_bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_clients_keep_their_names_until_all_are_taken() {
        let (mut totals, start) = (Totals::default(), Instant::now());
        let later = start + LONGEST_IDLE;
        let mut ask = |client: usize, now| {
            totals.make_room(now);
            totals.of(&client.to_string().into(), now).queries += 1;
            (totals.named.len(), totals.others.queries)
        };
        assert_eq!([ask(0, start), ask(1, start), ask(1, later)], [(1, 0), (2, 0), (2, 0)]);
        (2..MOST_NAMES).for_each(|client| _ = ask(client, later));
        assert_eq!(ask(MOST_NAMES, later), (MOST_NAMES, 0));
        assert_eq!([ask(0, later), ask(1, later)], [(MOST_NAMES, 1); 2]);
    }
}
