//! All of an answer but its hits. It goes to standard error, so that pipes get only hits.

use itertools::Itertools;
use lakepin_query::api::{AggregateGroup, AnswerBody, LeftOut, SideNames, SnapshotName};

pub const MORE_REMAIN: &str = "raise --limit, or use --all";

/// The `earlier` pages and the next `page` as one answer. Only the first has counts.
pub fn followed_by(earlier: AnswerBody, page: AnswerBody) -> AnswerBody {
    AnswerBody {
        skipped: [earlier.skipped, page.skipped].concat(),
        staleness_ms: earlier.staleness_ms.or(page.staleness_ms),
        count: earlier.count.or(page.count),
        groups: earlier.groups.or(page.groups),
        facets: earlier.facets.or(page.facets),
        aggregates: earlier.aggregates.or(page.aggregates),
        side_snapshots: page.side_snapshots.into_iter().chain(earlier.side_snapshots).collect(),
        ..page
    }
}

pub fn describe(hit_count: u64, answer: &AnswerBody) -> anyhow::Result<String> {
    describe_output(&hits(hit_count, answer), hit_count > 0, answer)
}

/// The same for an answer whose groups were written.
pub fn describe_groups(groups: usize, answer: &AnswerBody) -> anyhow::Result<String> {
    let of_all = answer.count.map(|count| format!(", matching: {}", rows(count, answer.groups)));
    describe_output(&format!("groups: {groups}{}", of_all.unwrap_or_default()), false, answer)
}

pub fn staleness(ms: u64) -> String {
    format!("stale: it was last known to be the head {} s ago", ms / 1000)
}

pub fn since(earlier: &SnapshotName) -> String {
    format!("new since snapshot {} of {}", earlier.id, earlier.committed_at)
}

pub fn left_out(rows: &LeftOut) -> String {
    format!("left out: {}", rows.reason)
}

fn describe_output(amount: &str, has_hits: bool, answer: &AnswerBody) -> anyhow::Result<String> {
    let mut lines = vec![match &answer.snapshot {
        Some(snapshot) => {
            format!("{amount}, from snapshot {} of {}", snapshot.id, snapshot.committed_at)
        }
        None => "hits: 0, since the table has no snapshot".to_owned(),
    }];
    lines.extend(answer.since.as_ref().map(since));
    lines.extend(answer.now.map(|it| format!("now(): {it:?}")));
    lines.extend(sides(&answer.side_snapshots));
    lines.extend(answer.staleness_ms.map(staleness));
    lines.extend(answer.left_out.as_ref().map(left_out));
    lines.extend(answer.model.as_ref().map(|model| format!("model: {model}")));
    lines.extend(facets_and_plan(answer)?);
    for skipped in &answer.skipped {
        let name =
            skipped.segment.as_deref().or(skipped.file.as_deref()).unwrap_or("the directory");
        lines.push(format!("skipped {name}: {}", skipped.reason));
    }
    // Who asks for no hits wants only the counts, and those are whole.
    if answer.next_cursor.is_some() && has_hits {
        lines.push(format!("more remain: {MORE_REMAIN}"));
    }
    if answer.truncated {
        lines.push("more rows match, but this ranking ends at 10,000 hits".to_owned());
    }
    Ok(lines.join("\n") + "\n")
}

/// A line for each table that subqueries read.
pub fn sides(sides: &SideNames) -> impl Iterator<Item = String> {
    sides.iter().map(|(table, snapshot)| match snapshot {
        Some(it) => format!("{table}: from snapshot {} of {}", it.id, it.committed_at),
        None => format!("{table}: it has no snapshot"),
    })
}

/// The lines for what one query of a batch asked beside its hits.
pub fn describe_in_batch(hit_count: u64, answer: &AnswerBody) -> anyhow::Result<Vec<String>> {
    let counted = answer.count.map(|_| hits(hit_count, answer));
    Ok(counted.into_iter().chain(facets_and_plan(answer)?).collect())
}

fn hits(hit_count: u64, answer: &AnswerBody) -> String {
    let of_all = answer.count.map(|count| format!(" of {}", rows(count, answer.groups)));
    format!("hits: {hit_count}{}", of_all.unwrap_or_default())
}

fn facets_and_plan(answer: &AnswerBody) -> anyhow::Result<Vec<String>> {
    let mut lines = Vec::new();
    for (column, facets) in answer.facets.iter().flatten() {
        let counts: Vec<_> = facets
            .iter()
            .map(|facet| format!("{} ({})", facet.value, rows(facet.count, facet.groups)))
            .collect();
        lines.push(format!("{column}: {}", counts.join(", ")));
    }
    if let Some(json) = &answer.aggregates {
        lines.extend(serde_json::from_str::<Vec<_>>(json.get())?.iter().map(group));
    }
    lines.extend(answer.explain.as_ref().map(serde_json::to_string_pretty).transpose()?);
    Ok(lines)
}

fn group(AggregateGroup { key, values }: &AggregateGroup) -> String {
    let key = if key.is_empty() { "all rows".to_owned() } else { key.iter().join(", ") };
    let values = values.iter().map(|(name, value)| format!("{name} {value}")).join(", ");
    if values.is_empty() { key } else { format!("{key}: {values}") }
}

fn rows(count: u64, groups: Option<u64>) -> String {
    match groups {
        Some(groups) => format!("{count} rows in {groups} groups"),
        None => count.to_string(),
    }
}
