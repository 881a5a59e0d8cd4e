//! What is known of one query while it runs.

use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::log::Ending;
use crate::admission::meter::Meter;
use crate::admission::{ClientId, Lane};
use crate::api::{ClientUsage, ErrorCode, QueryError, SearchRequest};

/// One query or batch, from its first byte to its answer.
pub struct QueryRecord {
    pub(super) id: String,
    pub(super) client: Arc<str>,
    pub(super) table: String,
    pub(super) came: Instant,
    pub(super) cancel: CancellationToken,
    state: Mutex<RecordState>,
}

#[derive(Default)]
struct RecordState {
    asks: Asks,
    ending: Option<Ending>,
    /// A batch has one for each of its groups under way.
    meters: Vec<Arc<Meter>>,
    /// What the meters that are no longer listed have counted.
    earlier: Spent,
}

/// What a record stands for.
#[derive(Default)]
pub enum Asks {
    /// Its body has not been read, or could not be.
    #[default]
    Unknown,
    Search(Arc<SearchRequest>),
    Mine(Arc<SearchRequest>),
    Batch(usize),
}

/// What a query has taken so far.
#[derive(Clone, Copy, Default)]
pub(super) struct Spent {
    pub lane: Option<Lane>,
    pub cpu: Duration,
    pub store_bytes: u64,
    pub stage: Option<&'static str>,
    pub slowest_stage: Option<(Duration, &'static str)>,
}

impl QueryRecord {
    /// That of a query with this `id`, which `client` sends for `table` now.
    pub fn new(id: String, client: Arc<str>, table: String) -> Arc<Self> {
        let (cancel, state) = Default::default();
        Arc::new(Self { id, client, table, came: Instant::now(), cancel, state })
    }

    /// Whose share it takes.
    pub fn client(&self) -> ClientId {
        ClientId::named(self.client.as_bytes())
    }

    /// Notes why it has no answer. Of a batch's errors, the first is kept.
    pub fn fail(&self, error: &QueryError) {
        self.end(Ending::Failed(error.clone()));
    }

    pub(super) fn end(&self, ending: Ending) {
        self.state.lock().ending.get_or_insert(ending);
    }

    pub(super) fn ending(&self) -> Ending {
        self.state.lock().ending.clone().unwrap_or(Ending::Abandoned)
    }

    /// Resolves if an operator cancels it.
    pub(crate) async fn cancelled(&self) -> QueryError {
        self.cancel.cancelled().await;
        ErrorCode::Cancelled.because("an operator cancelled this query")
    }

    pub(crate) fn describe(&self, asks: Asks) {
        self.state.lock().asks = asks;
    }

    /// Charges it for all that `meter` counts.
    pub(crate) fn attach(&self, meter: &Arc<Meter>) {
        let RecordState { meters, earlier, .. } = &mut *self.state.lock();
        for ended in meters.extract_if(.., |meter| Arc::strong_count(meter) == 1) {
            *earlier = earlier.with(&ended);
        }
        meters.push(meter.clone());
    }

    /// How long its slowest stage has taken, and its name.
    pub(crate) fn slowest_stage(&self) -> Option<(Duration, &'static str)> {
        self.spent().slowest_stage
    }

    pub(super) fn spent(&self) -> Spent {
        let state = self.state.lock();
        state.meters.iter().fold(state.earlier, |spent, meter| spent.with(meter))
    }

    pub(super) fn shape(&self) -> String {
        match &self.state.lock().asks {
            Asks::Unknown => "unread".into(),
            Asks::Search(request) => shape_of(request),
            Asks::Mine(request) => format!("mine {}", shape_of(request)),
            Asks::Batch(queries) => format!("batch={queries}"),
        }
    }
}

impl Spent {
    fn with(self, meter: &Meter) -> Self {
        let reading = meter.read();
        let open = reading.stage.map(|(name, began)| (began.elapsed(), name));
        Self {
            lane: Some(meter.priority.lane),
            cpu: self.cpu + reading.own.worked + reading.calls.cpu,
            store_bytes: self.store_bytes + reading.store_bytes,
            stage: open.map(|(_, name)| name).or(self.stage),
            slowest_stage: self.slowest_stage.max(reading.slowest_stage).max(open),
        }
    }

    /// That of one query, without its client's name.
    pub fn usage(&self, has_failed: bool) -> ClientUsage {
        let (cpu_ms, store_bytes) = (self.cpu.as_secs_f64() * 1e3, self.store_bytes);
        let failed = has_failed.into();
        ClientUsage { client: String::new(), queries: 1, failed, waiting: 0, cpu_ms, store_bytes }
    }
}

/// The parts that a request has, with their sizes, and nothing that its sender wrote.
fn shape_of(request: &SearchRequest) -> String {
    let vector = request.vector.as_ref();
    let count = |names: &Option<Vec<String>>| names.as_ref().map(Vec::len);
    let selects_all = request.select.iter().flatten().any(|name| name == "*");
    let sizes = [
        ("values", vector.and_then(|it| it.values.as_ref()).map(Vec::len)),
        ("like", vector.map(|it| it.like.len()).filter(|count| *count > 0)),
        ("unlike", vector.map(|it| it.unlike.len()).filter(|count| *count > 0)),
        ("prompt_bytes", vector.and_then(|it| it.prompt.as_ref()).map(String::len)),
        ("image_bytes", vector.and_then(|it| it.image.as_deref()).map(str::len)),
        ("text_bytes", request.text.as_ref().map(|text| text.query.len())),
        ("filter_bytes", request.filter.as_ref().map(String::len)),
        ("limit", request.limit.map(|limit| limit as usize)),
        ("select", count(&request.select).filter(|_| !selects_all)),
        ("facets", count(&request.facets)),
        ("group_by", Some(request.group_by.len()).filter(|count| *count > 0)),
        ("aggregates", Some(request.aggregates.len()).filter(|count| *count > 0)),
    ];
    let flags = [
        ("select=*", selects_all),
        ("exact", request.exact),
        ("max_distance", request.has_max_distance()),
        ("count", request.count),
        ("distinct_by", request.distinct_by.is_some()),
        ("order_by", request.order_by.is_some()),
        ("sample", request.sample.is_some()),
        ("clips", request.clips.is_some()),
        ("rank", request.rank.is_some()),
        ("cursor", request.cursor.is_some()),
        ("snapshot", request.snapshot.is_some()),
    ];
    let mut shape = String::new();
    for (name, size) in sizes {
        size.inspect(|size| _ = write!(shape, "{name}={size} "));
    }
    flags.iter().filter(|(_, is_set)| *is_set).for_each(|(name, _)| _ = write!(shape, "{name} "));
    if shape.is_empty() { "plain".into() } else { shape.trim_end().into() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shape_has_sizes_but_no_names_words_or_values() {
        let request = r#"{"vector": {"like": "secret = 1"}, "text": {"query": "secret"}, "filter": "secret > 2",
            "select": ["secret"], "facets": ["secret"], "distinct_by": "secret", "limit": 5}"#;
        assert_eq!(
            shape_of(&serde_json::from_str(request).unwrap()),
            "like=1 text_bytes=6 filter_bytes=10 limit=5 select=1 facets=1 distinct_by"
        );
    }
}
