//! `--follow`: asks what is new since each answer's snapshot and time. The nodes keep nothing for it.

use std::time::Duration;

use anyhow::{Context, ensure};
use chrono::Utc;
use iceberg::spec::MAIN_BRANCH;
use lakepin_query::api::{AnswerBody, Priority, SearchRequest, Since, SnapshotChoice};

use super::output::Output;
use super::{ApiClient, CUT_OFF, EXPORT_DEADLINE_MS, EXPORT_PAGE_HITS, page, summary};
use crate::exit;

const ASK_EVERY: Duration = Duration::from_secs(1);

/// It ends only with an error.
pub async fn run(
    mut request: SearchRequest,
    mut client: ApiClient,
    mut output: Output,
) -> anyhow::Result<()> {
    let since = request.since.clone().context(exit::usage("--follow needs --since"))?;
    let takes_head = matches!(request.snapshot, None | Some(SnapshotChoice::AtLeast(_)));
    for (is_broken, rule) in [
        (
            !takes_head || request.cursor.is_some(),
            "reads the newest snapshot, so it takes no other",
        ),
        (
            request.allow_partial,
            "takes no --allow-partial, since it would never give what is skipped",
        ),
        (request.limit == Some(0), "needs a --limit above 0"),
        (output.is_repeatable(), "never ends, so it cannot write Parquet"),
    ] {
        ensure!(!is_broken, exit::usage(format!("--follow {rule}")));
    }
    let may_shrink = request.limit.is_none();
    request.limit.get_or_insert(EXPORT_PAGE_HITS);
    request.deadline_ms.get_or_insert(EXPORT_DEADLINE_MS);
    request.priority.get_or_insert(Priority::Bulk);
    let from_main = matches!(&since.snapshot, SnapshotChoice::Ref(name) if name == MAIN_BRANCH);
    if from_main {
        let newest = newest_indexed(&request, &mut client).await?;
        request.since = after(&since, &newest).map(|it| Since { now: since.now, ..it });
    }
    let mut last = None;
    loop {
        // The nodes' clocks may differ, and rows would then be lost or come twice.
        let now = request.now.or(Some(Utc::now()));
        let timed = SearchRequest { now, ..request.clone() };
        let round = write_pages(timed, &mut client, &mut output, may_shrink).await;
        let (hits, answer) = round.inspect_err(|_| last.iter().for_each(tell_how_to_go_on))?;
        if hits > 0 {
            eprint!("{}", summary::describe(hits, &answer)?);
        }
        request.since = after(&since, &answer);
        if let Some(reading) = &answer.reading {
            request.reading = reading.for_next_round(request.reading);
        }
        last = Some(answer);
        tokio::time::sleep(ASK_EVERY).await;
    }
}

/// What is new after an `answer`. If the table had no snapshot, every match is.
fn after(since: &Since, answer: &AnswerBody) -> Option<Since> {
    let snapshot = SnapshotChoice::Exact(answer.snapshot.as_ref()?.id);
    Some(Since { snapshot, key: since.key.clone(), now: answer.now })
}

fn tell_how_to_go_on(last: &AnswerBody) {
    if let Some(snapshot) = &last.snapshot {
        let time = last.now.map(|it| format!(" --since-now {it:?}")).unwrap_or_default();
        eprintln!("all matches were given up to --since {}{time}", snapshot.id);
    }
}

/// It stands for `main`, since the head of a busy table is never indexed yet.
async fn newest_indexed(
    request: &SearchRequest,
    client: &mut ApiClient,
) -> anyhow::Result<AnswerBody> {
    let no_hits = SearchRequest {
        limit: Some(0),
        snapshot: request.snapshot.clone(),
        max_staleness_ms: request.max_staleness_ms,
        deadline_ms: request.deadline_ms,
        ..SearchRequest::default()
    };
    client.answer(&no_hits).await
}

/// Writes each page that has hits. It gives their number, and the rest of the answer.
async fn write_pages(
    mut request: SearchRequest,
    client: &mut ApiClient,
    output: &mut Output,
    may_shrink: bool,
) -> anyhow::Result<(u64, AnswerBody)> {
    let (mut all_hits, mut whole) = (0, AnswerBody::default());
    loop {
        let body = page(&mut request, client, output.media_type(), may_shrink).await?;
        let (hits, answer) = output.write_news(body)?;
        ensure!(!answer.truncated, exit::usage(CUT_OFF));
        request = SearchRequest { cursor: answer.next_cursor.clone(), ..request.without_counts() };
        (all_hits, whole) = (all_hits + hits, summary::followed_by(whole, answer));
        if request.cursor.is_none() {
            return Ok((all_hits, whole));
        }
    }
}
