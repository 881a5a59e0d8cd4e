//! `lakepin mine`: a training set from the shell.

use std::fs::File;
use std::io::{self, Read, Seek};

use anyhow::{Context, ensure};
use arrow::ipc::reader::StreamReader;
use arrow::ipc::root_as_message;
use indicatif::ProgressBar;
use lakepin_lake::TableName;
use lakepin_query::api::{
    AnswerBody, ClipWindow, ErrorCode, MineProgress, MineRequest, QueryError, SearchRequest,
};
use tokio::task::block_in_place;

use super::client::{ApiClient, BlockingBody};
use super::draft::DraftFile;
use super::output::{from_metadata, parquet_writer};
use super::record::ExportRecord;
use super::{query, summary};
use crate::exit;
use crate::http::PROGRESS_HEADER;
use crate::settings::Settings;

#[derive(clap::Args)]
#[group(id = "mine")]
#[command(
    mut_arg("limit", |it| it.help("The hits to keep, up to 1,000,000 [default: 10]")),
    mut_arg("deadline_ms", |it| it.help("How long it may go without progress [default: 60,000]")),
    mut_arg("max_distance", |it| it.help("Only rows whose score is at most this match")),
    mut_args(|it| match it.get_id().as_str() {
        "cursor" | "count" | "facets" | "group_by" | "aggregate" | "allow_partial" => it.hide(true),
        _ => it,
    }),
)]
pub struct Args {
    /// namespace.table
    table: TableName,
    /// The Parquet file to write, on disk or at a location such as s3://bucket/set.parquet. It appears only when it is whole
    #[arg(long, short, value_name = "FILE")]
    output: String,
    /// Pass over a row whose vector lies nearer than this to that of a hit that was kept
    #[arg(long, value_name = "SCORE", allow_negative_numbers = true)]
    min_separation: Option<f64>,
    /// Also write the rows within this of each hit: a length of time such as 2s, or a number
    #[arg(long, value_name = "AROUND", requires_all = ["window_by", "window_order"], alias = "window-around")]
    window: Option<String>,
    /// The filter column that those rows share with the hit, such as episode_id
    #[arg(long, value_name = "COL", requires = "window")]
    window_by: Option<String>,
    /// The filter column in which --window is measured, such as captured_at
    #[arg(long, value_name = "COL", requires = "window")]
    window_order: Option<String>,
    /// Query nodes. After a failure the next is tried
    #[arg(long, value_name = "URL,…", value_delimiter = ',', default_value = crate::commands::DEFAULT_ADDRESS)]
    url: Vec<String>,
    /// How often to start again after a failure that may pass
    #[arg(long, value_name = "N", default_value_t = 3)]
    retries: u32,
    #[command(flatten)]
    query: query::QueryArgs,
}

impl Args {
    fn request(&self) -> anyhow::Result<MineRequest> {
        let MineRequest { search, mut mining } = self.query.base()?;
        ensure!(
            self.min_separation.is_none_or(f64::is_finite),
            exit::usage("--min-separation must be a finite number")
        );
        mining.min_separation = self.min_separation.or(mining.min_separation);
        if let (Some(around), Some(by), Some(order)) =
            (&self.window, &self.window_by, &self.window_order)
        {
            mining.window =
                Some(ClipWindow { by: by.clone(), order: order.clone(), around: around.clone() });
        }
        Ok(MineRequest { search: self.query.applied_to(search, &self.table)?, mining })
    }
}

pub async fn run(args: Args, settings: &Settings) -> anyhow::Result<()> {
    let (request, location) = (args.request()?, &args.output);
    let mut client = ApiClient::new(&args.url, &args.table, args.retries, settings)?;
    let unwritable = || format!("cannot write {location}");
    let storage = location.contains("://").then(|| settings.catalog.storage());
    if let Some(storage) = &storage {
        storage.source(&location.as_str().into(), 0).with_context(unwritable)?;
    }
    let local = storage
        .is_none()
        .then(|| DraftFile::open(location.as_ref()))
        .transpose()
        .with_context(unwritable)?;
    // Neither a pipe nor the store could take back what a failed try has written.
    let mut file = match &local {
        Some((file, Some(_))) => file.try_clone()?,
        _ => tempfile::tempfile()?,
    };
    let (progress, mut failures) =
        (crate::commands::spinner("{wide_bar} {human_pos} of {human_len} {msg} in {elapsed}"), 0);
    let (about, hits, rows) = loop {
        let write = async {
            let response = client
                .send(client.posting("mine", &request).header(PROGRESS_HEADER, "true"))
                .await?;
            file.set_len(0).and_then(|()| file.rewind()).with_context(unwritable)?;
            block_in_place(|| {
                write(BlockingBody::new(response), &file, &args.table, &request, &progress)
            })
        };
        match write.await {
            Ok(written) => break written,
            Err(error) => client.prepare_retry(error, &mut failures).await?,
        }
    };
    file.rewind()?;
    match local {
        Some((_, Some(draft))) => draft.publish().with_context(unwritable)?,
        Some((mut pipe, None)) => _ = io::copy(&mut file, &mut pipe)?,
        None => {
            let (storage, mut failures) = (storage.unwrap_or_default(), 0);
            while let Err(error) = storage.put_file(location, file.try_clone()?).await {
                let error = anyhow::Error::new(error).context(unwritable());
                client.prepare_retry(error, &mut failures).await?;
                file.rewind()?;
            }
        }
    }
    progress.finish_and_clear();
    eprint!("{}", summary::describe(hits as u64, &about)?);
    if request.mining.window.is_some() {
        eprintln!("rows in their clips: {rows}");
    }
    Ok(())
}

/// Writes a whole stream as Parquet. Returns what it says about itself, and its hits and rows.
fn write(
    body: BlockingBody,
    file: &File,
    table: &TableName,
    request: &MineRequest,
    progress: &ProgressBar,
) -> anyhow::Result<(AnswerBody, usize, usize)> {
    let cut_off =
        |cause| ErrorCode::NodeUnavailable.because(format!("the stream ended early: {cause}"));
    let mut batches =
        StreamReader::try_new(Tapped { body, message: Vec::new() }, None).map_err(cut_off)?;
    batches.get_mut().take_note();
    let mut about: AnswerBody = from_metadata(batches.schema().metadata.clone())?;
    // A ref may move, so the record names the snapshot itself.
    let unnamed = SearchRequest { snapshot: None, ..request.search.clone() };
    let search = ExportRecord::new(table, &unnamed, None, &about).query;
    let recorded = vec![
        ("snapshot".to_owned(), serde_json::to_string(&about.snapshot)?),
        ("mine".to_owned(), serde_json::to_string(&MineRequest { search, ..request.clone() })?),
    ];
    let mut writer = parquet_writer(file, &batches.schema(), recorded)?;
    let (mut known, mut rows) = (MineProgress::default(), 0);
    while let Some(batch) = batches.next().transpose().map_err(cut_off)? {
        writer.write(&batch)?;
        rows += batch.num_rows();
        let (key, json) = batches.get_mut().take_note().unwrap_or_default();
        match key.as_str() {
            "progress" => known = serde_json::from_str(&json)?,
            "explain" => about.explain = serde_json::from_str(&json)?,
            "error" => {
                let error: QueryError = serde_json::from_str(&json)?;
                let code = <&str>::from(error.code);
                return Err(anyhow::Error::new(error).context(code));
            }
            _ => {}
        }
        let (done, all, unit) =
            known.rows.map_or((known.hits, known.limit, "hits"), |all| (rows, all, "rows"));
        progress.set_length(all as u64);
        progress.set_position(done as u64);
        progress.set_message(unit);
    }
    writer.close()?;
    Ok((about, known.hits, rows))
}

/// A stream's body, which keeps the start of what was last read. Arrow's reader hides a message's metadata.
struct Tapped {
    body: BlockingBody,
    message: Vec<u8>,
}

impl Tapped {
    /// What a note needs at most.
    const KEPT_BYTES: usize = 4 << 20;

    /// The key and the JSON of the message that was read since the last call, if that is a note.
    fn take_note(&mut self) -> Option<(String, String)> {
        const PREFIX_BYTES: usize = 8;
        let message = std::mem::take(&mut self.message);
        let pair =
            root_as_message(message.get(PREFIX_BYTES..)?).ok()?.custom_metadata()?.iter().next()?;
        Some((pair.key()?.into(), pair.value()?.into()))
    }
}

impl Read for Tapped {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let count = self.body.read(into)?;
        self.message
            .extend(&into[..count.min(Self::KEPT_BYTES.saturating_sub(self.message.len()))]);
        Ok(count)
    }
}
