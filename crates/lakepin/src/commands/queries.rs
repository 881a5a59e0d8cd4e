//! `lakepin queries`: what a cluster is doing, and for whom.

use std::io::{Write, stdout};

use anyhow::Context;
use bytesize::ByteSize;
use lakepin_query::api::{Activity, Cancelled};
use reqwest::Method;

use super::plain_table;
use super::search::ApiClient;
use crate::settings::Settings;

const RETRIES: u32 = 2;

#[derive(clap::Args)]
#[group(id = "queries")]
pub struct Args {
    /// Query nodes. Any one answers for the whole cluster
    #[arg(long, value_name = "URL,…", value_delimiter = ',', default_value = super::DEFAULT_ADDRESS)]
    url: Vec<String>,
    /// Cancel the query or batch with this id
    #[arg(long, value_name = "ID")]
    cancel: Option<String>,
    /// Print the node's answer as it is
    #[arg(long)]
    json: bool,
}

pub async fn run(args: Args, settings: &Settings) -> anyhow::Result<()> {
    let path = Vec::from_iter(["v1", "queries"].into_iter().chain(args.cancel.as_deref()));
    let method = if args.cancel.is_some() { Method::DELETE } else { Method::GET };
    let body = ApiClient::at(&args.url, &path, RETRIES, settings)?.ask(method).await?;
    let foreign = "the answer is not lakepin's";
    let text = if args.json {
        String::from_utf8_lossy(&body).into_owned()
    } else if args.cancel.is_some() {
        let Cancelled { cancelled } = serde_json::from_slice(&body).context(foreign)?;
        format!("cancelled {cancelled}")
    } else {
        tables(serde_json::from_slice(&body).context(foreign)?)
    };
    Ok(writeln!(stdout(), "{text}")?)
}

fn tables(Activity { queries, clients, silent_nodes }: Activity) -> String {
    let seconds = |ms: f64| format!("{:.1} s", ms / 1e3);
    let bytes = |bytes| ByteSize(bytes).to_string();
    // Clients choose these names, and must not steer an operator's terminal with them.
    let name = |name: String| name.replace(char::is_control, "?");
    let mut running = plain_table();
    running.set_header(["id", "client", "table", "lane", "stage", "age", "CPU", "read", "shape"]);
    running.add_rows(queries.into_iter().map(|query| {
        [
            name(query.id),
            name(query.client),
            name(query.table),
            query.lane.unwrap_or_default(),
            query.stage.unwrap_or_default(),
            seconds(query.elapsed_ms as f64),
            seconds(query.cpu_ms as f64),
            bytes(query.store_bytes),
            query.shape,
        ]
    }));
    let mut costliest = plain_table();
    costliest.set_header([
        "client, in the last minute",
        "queries",
        "failed",
        "CPU",
        "read",
        "in line",
    ]);
    costliest.add_rows(clients.into_iter().map(|it| {
        let [queries, failed, waiting] =
            [it.queries, it.failed, it.waiting].map(|count| count.to_string());
        [name(it.client), queries, failed, seconds(it.cpu_ms), bytes(it.store_bytes), waiting]
    }));
    let silent = silent_nodes.iter().map(|node| format!("\n\nNode {node} did not answer."));
    format!("{running}\n\n{costliest}{}", silent.collect::<String>())
}
