//! `lakepin demo`: a whole lake and its search service, in a temporary folder.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use lakepin_query::api::SearchRequest;
use lakepin_sandbox::world::{VectorModel, World};
use serde_json::json;

use super::children::{self, Child};
use super::search::{self, ApiClient};
use super::{DEFAULT_ADDRESS, announce};
use crate::process;
use crate::settings::{Settings, parse_address};

const TABLE: &str = "robots.frames";
const SEED: u64 = 1;
const DIMENSIONS: usize = 256;
const PROMPT: &str = "the red cup";
const QUERY_NODES: usize = 3;
const ANY_PORT: &str = "127.0.0.1:0";
const COLUMNS: &str = "--vector embedding --metric cosine --text notes \
    --filter frame_id,episode_id,captured_at,model,reviewed,outcome,site,robot_id";
/// The ingest ends, so that a forgotten demo takes about 1 GB of disk and no more.
const CHANGES: &str = "--rate 200 --commit-every 2s --relabel-every 30s --relabel-rows 200 \
    --compact-every 1m --expire-every 1m --retain 3m --duration 1h";
const NODE_FLAGS: &str = "--cache-memory 128MiB --cache-disk 1GiB --threads 4 --drain-ms 0";
const TYPICAL_FILTER: &str = "model = 'v7' AND reviewed";
/// With these, the first query outlasts the first indexing on a slow machine.
const RETRIES: u32 = 50;

#[derive(clap::Args)]
pub struct Args {
    /// The rows that the table starts with
    #[arg(long, value_name = "N", default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(1..))]
    rows: u64,
    /// The address of the first query node and the web page [default: 127.0.0.1:7470, if it is free]
    #[arg(long, value_name = "ADDR", value_parser = parse_address)]
    listen: Option<SocketAddr>,
}

pub async fn run(args: Args, settings: &Settings) -> anyhow::Result<()> {
    let stop = process::stop_request()?;
    // The demo's nodes ask for no token, so they are for this machine alone.
    let is_local = args.listen.is_none_or(|address| address.ip().is_loopback());
    let needs_loopback = "the demo has no token, so --listen must be a loopback address";
    ensure!(is_local, crate::exit::usage(needs_loopback));
    let folder = tempfile::Builder::new().prefix("lakepin-demo-").tempdir();
    let folder = folder.context("cannot make a temporary folder: set TMPDIR")?;
    let mut demo = Demo { folder: std::path::absolute(folder.path())?, children: Vec::new() };
    let show = async {
        let url = demo.start(&args).await?;
        show_typical_query(&url, settings).await?;
        show_prompt(&url, settings).await?;
        let env_file = demo.env_file();
        announce(format_args!(
            "\nOther commands:  lakepin doctor {TABLE} --env-file {}\nThe web page:    {url}/\n\n\
             Rows keep arriving. Ctrl-C ends every process and removes the demo's files.",
            super::shell_word(&env_file.to_string_lossy())
        ));
        children::report_exits(&mut demo.children).await;
        anyhow::Ok(())
    };
    let outcome = stop.run_until_cancelled(show).await;
    children::kill_all(demo.children).await;
    folder.close().context("cannot remove the demo's folder")?;
    outcome.unwrap_or(Ok(()))
}

struct Demo {
    folder: PathBuf,
    children: Vec<Child>,
}

impl Demo {
    /// Starts every process, and returns the first query node's URL.
    async fn start(&mut self, &Args { rows, listen }: &Args) -> anyhow::Result<String> {
        announce(format_args!("Starting an object store that takes 30 to 120 ms a read"));
        std::fs::write(self.env_file(), "")?;
        let store = format!("sandbox store --dir store --bucket lake --listen {ANY_PORT}");
        let endpoint = self.listen("store", &store).await?;
        self.add_variables(&[
            ("LAKEPIN_CATALOG", &format!("sqlite:///{}/catalog.db", self.folder.display())),
            ("AWS_ENDPOINT_URL", &endpoint),
            ("AWS_REGION", "us-east-1"),
            ("AWS_ACCESS_KEY_ID", "demo"),
            ("AWS_SECRET_ACCESS_KEY", "demo"),
            ("AWS_EC2_METADATA_DISABLED", "true"),
            ("NO_PROXY", "127.0.0.1"),
        ])?;

        announce(format_args!("Writing {rows} robot frames to the Iceberg table {TABLE}"));
        let listener = tokio::net::TcpListener::bind(ANY_PORT).await?;
        let videos = format!("--seed {SEED} --videos http://{}", listener.local_addr()?);
        tokio::spawn(lakepin_sandbox::videos::serve(listener, SEED));
        let write = format!("sandbox write {TABLE} --location s3://lake/robots/frames {videos}");
        let write = format!("{write} --dimensions {DIMENSIONS}");
        self.child("writer", &format!("{write} --rows {rows}"))?.announcement().await?;

        announce(format_args!("Indexing them, and starting {QUERY_NODES} query nodes"));
        self.child("index", &format!("index create {TABLE} {COLUMNS} --commits"))?
            .announcement()
            .await?;
        self.keep("indexer", "indexer")?.announcement().await?;
        let listener = tokio::net::TcpListener::bind(ANY_PORT).await?;
        let encoder = format!("{TABLE}:embedding=http://{}", listener.local_addr()?);
        let world = World::new(SEED, DIMENSIONS, VectorModel::Gaussian);
        tokio::spawn(lakepin_sandbox::encoder::serve(listener, world, rows));
        let url = self.start_nodes(listen, &encoder).await?;
        self.add_variables(&[("LAKEPIN_URL", &url)])?;
        self.keep("writer", &format!("{write} {CHANGES}"))?.ignore_output();
        Ok(url)
    }

    /// Unless one is `chosen`, the first node takes the default address if it can, where `lakepin
    /// search` looks.
    async fn start_nodes(
        &mut self,
        chosen: Option<SocketAddr>,
        encoder: &str,
    ) -> anyhow::Result<String> {
        let serve = |node: usize| {
            format!("serve {NODE_FLAGS} --encoder {encoder} --cache-dir cache-{node} --listen")
        };
        let address = chosen.map_or(DEFAULT_ADDRESS.to_owned(), |address| address.to_string());
        let url = match self.listen("query-0", &format!("{} {address}", serve(0))).await {
            Err(_) if chosen.is_none() => {
                self.listen("query-0", &format!("{} {ANY_PORT}", serve(0))).await?
            }
            started => started?,
        };
        for node in 1..QUERY_NODES {
            let first = url.trim_start_matches("http://");
            let command = format!("{} {ANY_PORT} --join {first}", serve(node));
            self.listen(&format!("query-{node}"), &command).await?;
        }
        Ok(url)
    }

    /// Starts a server, and returns its URL.
    async fn listen(&mut self, name: &str, command: &str) -> anyhow::Result<String> {
        let mut child = self.child(name, command)?;
        let line = child.announcement().await?;
        self.children.push(child);
        let url = line.strip_prefix("listening on ");
        Ok(url.with_context(|| format!("{name} did not say where it listens: {line}"))?.to_owned())
    }

    /// Starts a child that lasts as long as the demo.
    fn keep(&mut self, name: &str, command: &str) -> anyhow::Result<&mut Child> {
        let child = self.child(name, command)?;
        self.children.push(child);
        Ok(self.children.last_mut().expect("one was just added"))
    }

    fn child(&self, name: &str, command: &str) -> anyhow::Result<Child> {
        let words = command.split_whitespace().chain(["--env-file", "demo.env"]);
        let log = self.folder.join(format!("{name}.log"));
        Child::start_apart(words.map(str::to_owned).collect(), &log, &self.folder)
    }

    fn env_file(&self) -> PathBuf {
        self.folder.join("demo.env")
    }

    fn add_variables(&self, variables: &[(&str, &str)]) -> std::io::Result<()> {
        let mut file = std::fs::File::options().append(true).open(self.env_file())?;
        variables
            .iter()
            .try_for_each(|(name, value)| crate::env_file::write(&mut file, name, value))
    }
}

async fn show_typical_query(url: &str, settings: &Settings) -> anyhow::Result<()> {
    let mut client = ApiClient::new(&[url.to_owned()], &TABLE.parse()?, RETRIES, settings)?;
    let like = format!("frame_id = {}", failed_grasp(&mut client).await?);
    let body = format!(
        r#"{{
  "vector": {{"column": "embedding", "like": "{like}"}},
  "text": {{"column": "notes", "query": "slipped"}},
  "filter": "{TYPICAL_FILTER}",
  "select": ["frame_id", "episode_id", "notes"],
  "limit": 10
}}"#
    );
    announce(format_args!(
        "\nFrames like this failed grasp, whose notes mention \"slipped\", model v7, reviewed:\n\n\
         curl {url}/v1/tables/{TABLE}/search -d '{}'\n",
        body.replace('\'', r"'\''")
    ));
    search::print_table(serde_json::from_str(&body)?, client).await
}

async fn show_prompt(url: &str, settings: &Settings) -> anyhow::Result<()> {
    announce(format_args!(
        "\nFrames that a sentence describes. A stand-in for a model knows this table's colours and \
         objects:\n\nlakepin search {TABLE} --url {url} --prompt \"{PROMPT}\"\n"
    ));
    let request = json!({
        "vector": {"prompt": PROMPT},
        "select": ["frame_id", "episode_id", "notes"],
        "limit": 3,
    });
    let client = ApiClient::new(&[url.to_owned()], &TABLE.parse()?, RETRIES, settings)?;
    search::print_table(serde_json::from_str(&request.to_string())?, client).await
}

/// The id of a frame to search by, once the table is served. A tiny table may have no failed grasp.
async fn failed_grasp(client: &mut ApiClient) -> anyhow::Result<u64> {
    let request: SearchRequest = serde_json::from_value(json!({
        "text": {"query": "slipped"},
        "filter": format!("{TYPICAL_FILTER} AND outcome = 'failure'"),
        "select": ["frame_id"],
        "limit": 1,
    }))?;
    let answer = client.answer(&request).await?;
    let Some(hit) = answer.hits.first() else { return Ok(0) };
    let row: serde_json::Value = serde_json::from_str(hit.row.get())?;
    row["frame_id"].as_u64().context("a frame has no id")
}
