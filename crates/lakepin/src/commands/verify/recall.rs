//! Recall of the default search, on a query node that lives in this process.

use std::collections::BTreeMap;
use std::fmt;
use std::net::Ipv4Addr;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use lakepin_blocks::ObjectId;
use lakepin_cluster::{Cluster, ClusterConfig, NodeCache};
use lakepin_lake::Catalog;
use lakepin_pages::Projection;
use lakepin_query::api::{Hit, SearchRequest, SnapshotId, VectorSearch};
use lakepin_query::{Arrival, QueryRecord};
use lakepin_query::{Node, limits, smallest_segments};
use lakepin_segment::vector::{Metric, values};

use super::full_scan::{self, HITS, Nearest};
use super::live_rows::LiveRows;
use super::probes::{self, ProbeQuery};
use super::survey;
use crate::commands::published::Published;

pub const PROMISED_RECALL: f64 = 0.95;
/// Fewer cannot fail an index, since the promise is a mean and one query may miss a hit.
pub const USUAL_QUERIES: u16 = 30;
const CACHE_BYTES: u64 = 256 << 20;
/// Fewer than a node ever sheds.
const PARALLEL_QUERIES: usize = 8;

/// The share of the exact hits that one kind of query found.
#[derive(serde::Serialize)]
pub struct Recall {
    column: String,
    kind: &'static str,
    queries: usize,
    pub recall: f64,
}

impl fmt::Display for Recall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { column, kind, queries, recall } = self;
        write!(f, "{recall:.3} on {column}, {kind} ({queries} queries)")
    }
}

/// What `measure` gives for so many `queries`, unless those are few and miss the promise.
pub async fn of_enough_queries(
    queries: u16,
    measure: impl AsyncFn(u16) -> anyhow::Result<Vec<Recall>>,
) -> anyhow::Result<Vec<Recall>> {
    let measured = measure(queries).await?;
    if queries < USUAL_QUERIES && measured.iter().any(|it| it.recall < PROMISED_RECALL) {
        return measure(USUAL_QUERIES).await;
    }
    Ok(measured)
}

pub async fn measure(
    catalog: Catalog,
    version: &Published,
    queries: usize,
    seed: u64,
) -> anyhow::Result<Vec<Recall>> {
    let (root, table) = (&version.root, version.table.name.to_string());
    let Some(snapshot_id) = root.snapshot_id() else { return Ok(Vec::new()) };
    if root.columns.vectors.is_empty() {
        return Ok(Vec::new());
    }
    // The snapshot may expire during the scans, so all that takes its name comes first.
    let (held, manifests) = tokio::try_join!(
        async { Ok(lone_node(catalog).await?.hold(&table, SnapshotId(snapshot_id)).await?) },
        async { anyhow::Ok(version.table.manifests(snapshot_id).await?) },
    )?;
    let labels = probes::labels(root);
    let mut measured = Vec::new();
    for &column in &root.columns.vectors {
        let Some(name) = root.snapshot_schema.name_by_field_id(column.field) else { continue };
        let fields =
            Vec::from_iter([column.field].into_iter().chain(labels.iter().map(|it| it.id)));
        let projection =
            Projection::new(&root.snapshot_schema, &fields, root.name_mapping.as_ref())?;
        let rows = Arc::new(LiveRows {
            table: version.table.clone(),
            manifests: manifests.clone(),
            projection,
            metric: column.metric,
        });
        let examples = survey::examples(&rows, queries, seed).await?;
        let dimensions = root.dimensions.get(&column.field).copied();
        let mut probes = probes::probes(examples, dimensions, &labels, queries, seed)?;
        probes.extend(at_new_rows(version, column.field, &rows.projection, queries, seed).await?);
        let probes: Arc<[ProbeQuery]> = probes.into();
        let searches = stream::iter(probes.iter())
            .map(|probe| {
                let arrival = Arrival::now(QueryRecord::new(
                    String::new(),
                    "verify".into(),
                    table.to_string(),
                ));
                held.search(request(probe, name), arrival)
            })
            .buffered(PARALLEL_QUERIES);
        let answers: Vec<_> = searches.try_collect().await?;
        let exact = full_scan::nearest(&rows, &probes).await?;

        let mut by_kind = BTreeMap::<_, Vec<f64>>::new();
        for ((probe, answer), exact) in probes.iter().zip(answers).zip(exact) {
            by_kind.entry(probe.kind).or_default().push(share_found(&answer.body.hits, &exact));
        }
        measured.extend(by_kind.into_iter().map(|(kind, shares)| {
            let recall = shares.iter().sum::<f64>() / shares.len() as f64;
            Recall { column: name.to_owned(), kind, queries: shares.len(), recall }
        }));
    }
    Ok(measured)
}

/// About so many `queries` at rows of the smallest segments, with as many for each. Only the index knows which
/// rows of a rewritten file have changed. The vector column `field` is the first of the `columns`.
async fn at_new_rows(
    version: &Published,
    field: i32,
    columns: &Projection,
    queries: usize,
    seed: u64,
) -> anyhow::Result<Vec<ProbeQuery>> {
    let (root, mut probes) = (&version.root, Vec::new());
    let segments = smallest_segments(root);
    for &index in &segments {
        let (segment, count) = (&root.segments[index as usize], queries.div_ceil(segments.len()));
        let rows = version.sample_segment(segment, columns, count, seed).await?;
        let vectors = rows.iter().filter_map(|row| values(&row.columns[0], 0)).filter(|vector| {
            root.dimensions.get(&field) == Some(&vector.len()) && Metric::Cosine.can_rank(vector)
        });
        let kind = "at a new or changed row";
        probes.extend(vectors.map(|vector| ProbeQuery { kind, vector, filter: None }));
    }
    Ok(probes)
}

/// Its key is random, so no other node can join it.
async fn lone_node(catalog: Catalog) -> anyhow::Result<Arc<Node>> {
    let key = Some(ObjectId::random().to_string());
    let config = ClusterConfig { key, ..ClusterConfig::new((Ipv4Addr::LOCALHOST, 0).into()) };
    let cache = Arc::new(NodeCache::open(None, CACHE_BYTES, 0));
    Ok(Node::start(catalog, Cluster::start(config).await?, cache, Default::default()))
}

fn request(probe: &ProbeQuery, column: &str) -> SearchRequest {
    let (column, values) = (Some(column.to_owned()), Some(probe.vector.clone()));
    SearchRequest {
        vector: Some(VectorSearch { column, values, ..VectorSearch::default() }),
        filter: probe.filter.as_ref().map(|filter| filter.sql.clone()),
        select: Some(Vec::new()),
        limit: Some(HITS as u64),
        deadline_ms: Some(limits::DEADLINE_MS),
        ..SearchRequest::default()
    }
}

/// A hit that ties with the last exact one is as good as that.
fn share_found(hits: &[Hit], Nearest(exact): &Nearest) -> f64 {
    let Some((last_distance, _)) = exact.last() else { return f64::from(hits.is_empty()) };
    let is_right = |hit: &&Hit| {
        hit.score == Some(*last_distance)
            || exact.iter().any(|(_, row)| (&row.file, row.position) == (&hit.file, hit.position))
    };
    hits.iter().filter(is_right).count() as f64 / exact.len().max(hits.len()) as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    /// B90.
    #[tokio::test]
    async fn a_miss_among_few_queries_is_measured_again() {
        for (asked, recall, judged) in [(1, 0.9, 30), (29, 0.94, 30), (1, 1.0, 1), (50, 0.9, 50)] {
            let measure = async |queries: u16| {
                let queries = queries.into();
                let kind = |recall| Recall { column: String::new(), kind: "", queries, recall };
                Ok(vec![kind(1.0), kind(recall)])
            };
            assert_eq!(of_enough_queries(asked, measure).await.unwrap()[1].queries, judged);
        }
    }
}
