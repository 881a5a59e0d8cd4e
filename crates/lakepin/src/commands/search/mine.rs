//! `lakepin mine`: a training set from the shell.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::path::PathBuf;

use anyhow::{Context, ensure};
use arrow::datatypes::Schema;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::root_as_message;
use indicatif::ProgressBar;
use lakepin_lake::TableName;
use lakepin_query::api::{
    AnswerBody, ClipWindow, ErrorCode, MineProgress, MineRequest, Mining, QueryError, SearchRequest,
};
use parquet::arrow::ArrowWriter;
use tokio::task::block_in_place;

use super::client::{ApiClient, BlockingBody};
use super::output::{from_metadata, parquet_writer};
use super::places::{Destination, Places, Source};
use super::record::ExportRecord;
use super::repeat::{self, Comparison, Digest};
use super::{KEEP_NEEDS_EXACT, keeping, may_be_kept, query, summary};
use crate::exit;
use crate::http::PROGRESS_HEADER;
use crate::settings::Settings;

/// How a node's refusal begins if a set's `reading` records other hits.
const OTHER_HITS: &str = "reading: the ranking is approximate";

#[derive(clap::Args)]
#[group(id = "mine")]
#[command(
    mut_arg("limit", |it| it.help("The hits to keep, up to 1,000,000 [default: 10]")),
    mut_arg("deadline_ms", |it| it.help("How long it may go without progress [default: 60,000]")),
    mut_arg("max_distance", |it| it.help("Only rows whose score is at most this match")),
    mut_args(|it| match it.get_id().as_str() {
        "cursor" | "count" | "facets" | "group_by" | "aggregate" | "allow_partial" => it.hide(true),
        "step" | "within" | "clips_by" | "clips_order" => it.hide(true),
        _ => it,
    }),
)]
pub struct Args {
    /// namespace.table
    table: TableName,
    /// The Parquet file to write, on disk or at a location such as s3://bucket/set.parquet. It appears only when it is whole
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
    /// Mine the set of this Parquet file again, from its snapshot. Flags replace its fields
    #[arg(long, value_name = "FILE", conflicts_with = "request")]
    repeat: Option<PathBuf>,
    /// Keep the snapshot that is mined, and those that its subqueries read, under this name, for --ref and --repeat. It needs --catalog
    #[arg(long, value_name = "NAME")]
    keep: Option<String>,
    /// Pass over a row whose vector lies nearer than this to that of a hit that was kept
    #[arg(long, value_name = "SCORE", allow_negative_numbers = true)]
    min_separation: Option<f64>,
    /// Keep at most so many hits for each value of a filter column, such as episode_id=20
    #[arg(long, value_name = "COL=N", value_parser = per)]
    per: Option<(String, u64)>,
    /// Also write the rows within this of each hit: a length of time such as 2s, or a number
    #[arg(long, value_name = "AROUND", conflicts_with_all = ["window_before", "window_after"], alias = "window-around")]
    window: Option<String>,
    /// In place of --window, how far it reaches back
    #[arg(long, value_name = "LENGTH")]
    window_before: Option<String>,
    /// In place of --window, how far it reaches ahead
    #[arg(long, value_name = "LENGTH")]
    window_after: Option<String>,
    /// The filter column that those rows share with the hit, such as episode_id
    #[arg(long, value_name = "COL")]
    window_by: Option<String>,
    /// The filter column in which the window is measured, such as captured_at
    #[arg(long, value_name = "COL")]
    window_order: Option<String>,
    /// Give each hit its own clip, even where windows overlap
    #[arg(long)]
    no_merge: bool,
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
    /// `mining`, with the fields that flags replace.
    fn applied_to(&self, mut mining: Mining) -> anyhow::Result<Mining> {
        ensure!(
            self.min_separation.is_none_or(f64::is_finite),
            exit::usage("--min-separation must be a finite number")
        );
        mining.min_separation = self.min_separation.or(mining.min_separation);
        mining.per = self.per.clone().map_or(mining.per, |per| [per].into());
        mining.window = self.window_from(mining.window)?;
        Ok(mining)
    }

    /// The `earlier` window, with the fields that flags replace.
    fn window_from(&self, earlier: Option<ClipWindow>) -> anyhow::Result<Option<ClipWindow>> {
        let mut window = earlier.unwrap_or_default();
        if self.window.is_some() {
            (window.around, window.before, window.after) = (self.window.clone(), None, None);
        } else if self.window_before.is_some() || self.window_after.is_some() {
            let around = window.around.take();
            window.before = self.window_before.clone().or(window.before).or(around.clone());
            window.after = self.window_after.clone().or(window.after).or(around);
        }
        window.by = self.window_by.clone().unwrap_or(window.by);
        window.order = self.window_order.clone().unwrap_or(window.order);
        window.merge = self.no_merge.then_some(false).or(window.merge);
        if window == ClipWindow::default() {
            return Ok(None);
        }
        let ClipWindow { by, order, around, before, after, .. } = &window;
        let has_reach = [around, before, after].iter().any(|it| it.is_some());
        let needs = "a window needs --window-by, --window-order, and --window or its two sides";
        ensure!(has_reach && !by.is_empty() && !order.is_empty(), exit::usage(needs));
        Ok(Some(window))
    }

    /// What the flags and their files ask for.
    async fn order(&self, client: &mut ApiClient, places: Places<'_>) -> anyhow::Result<Order> {
        let (Self { table, query, .. }, mut repeated, mut expected) = (self, None, None);
        let (search, mining, chosen_sides) = match &self.repeat {
            None => {
                let MineRequest { search, mining } = query.base()?;
                let search = query.applied_to(search, table)?;
                let chosen_sides = search.side_snapshots.keys().cloned().collect();
                (search, self.applied_to(mining)?, chosen_sides)
            }
            Some(file) => {
                let source = Source::open(file, places).await?;
                let record = repeat::record_of(&source, true)?;
                let earlier = record.mining.clone().unwrap_or_default();
                let mining = self.applied_to(earlier.clone())?;
                let (search, recorded, chosen_sides) =
                    repeat::repeated(&source, record, query, table, client).await?;
                expected = recorded.and_then(|it| it.rows).filter(|_| mining == earlier);
                repeated = recorded.map(|_| source);
                (search, mining, chosen_sides)
            }
        };
        let request = MineRequest { search, mining };
        Ok(Order { table: table.clone(), request, chosen_sides, source: repeated, expected })
    }
}

fn per(flag: &str) -> Result<(String, u64), &'static str> {
    let parsed = flag
        .rsplit_once('=')
        .and_then(|(name, most)| Some((name.trim().into(), most.trim().parse().ok()?)));
    parsed.ok_or("write a column, = and a number, such as episode_id=20")
}

/// A set to write.
struct Order {
    table: TableName,
    request: MineRequest,
    /// As in an [`ExportRecord`].
    chosen_sides: Vec<String>,
    /// The file of a repeat on its own snapshot.
    source: Option<Source>,
    /// Its rows, unless flags ask for others.
    expected: Option<Digest>,
}

/// What one whole stream has given.
struct Written {
    about: AnswerBody,
    hits: usize,
    rows: usize,
}

pub async fn run(mut args: Args, settings: &Settings) -> anyhow::Result<()> {
    let is_whole = "--allow-partial cannot hold, since a mined set is whole or fails";
    ensure!(!args.query.allow_partial, exit::usage(is_whole));
    let mut client = ApiClient::new(&args.url, &args.table, args.retries, settings)?;
    args.query.find_tags(&client).await?;
    let places = Places { settings, table: &args.table };
    let mut order = args.order(&mut client, places).await?;
    let (file, destination) = Destination::open_to_rewind(&args.output, args.retries, places)?;
    if let Some(name) = &args.keep {
        order.keep(name, &mut client, settings).await?;
    }
    let Written { about, hits, rows } = match order.write(&order.request, &file, &mut client).await
    {
        Ok(written) => written,
        Err(refusal) => order.write_its_own_hits(refusal, &file, &mut client).await?,
    };
    destination.publish()?;
    eprint!("{}", summary::describe(hits as u64, &about)?);
    if order.request.mining.window.is_some() {
        eprintln!("rows in their clips: {rows}");
    }
    Ok(())
}

impl Order {
    /// Keeps all that it reads under `name`, unless a node would refuse it.
    async fn keep(
        &mut self,
        name: &str,
        client: &mut ApiClient,
        settings: &Settings,
    ) -> anyhow::Result<()> {
        ensure!(may_be_kept(&self.request.search), exit::usage(KEEP_NEEDS_EXACT));
        let catalog = settings.connect().await?;
        let mut of_no_row = self.request.clone();
        of_no_row.search.filter = Some("FALSE".into());
        client.post_whole("mine", &of_no_row).await?;
        // It is tried as a search, which has fewer hits and less patience.
        let search = &mut self.request.search;
        let (limit, deadline_ms) = (search.limit.take(), search.deadline_ms);
        search.deadline_ms.get_or_insert(super::EXPORT_DEADLINE_MS);
        keeping::keep(vec![search], &self.table, name, client, &catalog).await?;
        (self.request.search.limit, self.request.search.deadline_ms) = (limit, deadline_ms);
        Ok(())
    }

    /// An approximate ranking changes with the index's segments. If that is the cause of a repeat's
    /// `refusal`, this has a node look for the file's own hits.
    async fn write_its_own_hits(
        &self,
        refusal: anyhow::Error,
        file: &File,
        client: &mut ApiClient,
    ) -> anyhow::Result<Written> {
        let cause = refusal.downcast_ref::<QueryError>();
        let has_other_hits = cause.is_some_and(|it| it.message.starts_with(OTHER_HITS));
        let may_find = has_other_hits && self.request.search.rank.is_none();
        let Some(source) = self.source.as_ref().filter(|_| may_find) else { return Err(refusal) };
        let mut request = self.request.clone();
        request.mining.among = Some(repeat::hits_of(&source.path)?.0);
        let written = self.write(&request, file, client).await;
        written.context("the ranking has changed, and a search for the file's own hits failed")
    }

    /// Writes the answer to `request` over whatever `file` holds. It starts again after a failure that may pass.
    async fn write(
        &self,
        request: &MineRequest,
        mut file: &File,
        client: &mut ApiClient,
    ) -> anyhow::Result<Written> {
        let template = "{wide_bar} {human_pos} of {human_len} {msg} in {elapsed}";
        let (progress, mut failures) = (crate::commands::spinner(template), 0);
        loop {
            let write = async {
                let asked = client.posting("mine", request).header(PROGRESS_HEADER, "true");
                let body = BlockingBody::new(client.send(asked).await?);
                file.set_len(0).and_then(|()| file.rewind()).context("cannot write --output")?;
                block_in_place(|| self.write_stream(body, file, &progress))
            };
            match write.await {
                Ok(written) => return Ok(written),
                Err(error) => client.prepare_retry(error, &mut failures).await?,
            }
        }
    }

    fn write_stream(
        &self,
        body: BlockingBody,
        file: &File,
        progress: &ProgressBar,
    ) -> anyhow::Result<Written> {
        let cut_off =
            |cause| ErrorCode::NodeUnavailable.because(format!("the stream ended early: {cause}"));
        let mut batches =
            StreamReader::try_new(Tapped { body, message: Vec::new() }, None).map_err(cut_off)?;
        batches.get_mut().take_note();
        let schema = batches.schema();
        let mut about: AnswerBody = from_metadata(schema.metadata.clone())?;
        let comparison = self.source.as_ref().zip(self.expected);
        let comparison = comparison.map(|(source, rows)| Comparison::new(source, rows));
        let mut comparison = comparison.transpose()?;
        // The file begins with its record, whose `reading` comes only just before the first rows.
        let (mut writer, mut known, mut rows) = (None, MineProgress::default(), 0);
        while let Some(batch) = batches.next().transpose().map_err(cut_off)? {
            if batch.num_rows() > 0 {
                let writer = match &mut writer {
                    Some(writer) => writer,
                    None => writer.insert(self.writer(file, &schema, &about)?),
                };
                writer.write(&batch)?;
                comparison.as_mut().map_or(Ok(()), |it| it.add_all(&batch))?;
                rows += batch.num_rows();
            }
            let (key, json) = batches.get_mut().take_note().unwrap_or_default();
            match key.as_str() {
                "progress" => known = serde_json::from_str(&json)?,
                "reading" => about.reading = serde_json::from_str(&json)?,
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
        writer.map_or_else(|| self.writer(file, &schema, &about), Ok)?.close()?;
        comparison.map_or(Ok(()), Comparison::check)?;
        Ok(Written { about, hits: known.hits, rows })
    }

    /// Begins a file that records the request, with all that the stream says `about` itself.
    fn writer<'a>(
        &self,
        file: &'a File,
        schema: &Schema,
        about: &AnswerBody,
    ) -> anyhow::Result<ArrowWriter<&'a File>> {
        // A ref may move, so the record names the snapshot itself.
        let unnamed = SearchRequest { snapshot: None, ..self.request.search.clone() };
        let record = ExportRecord {
            mining: Some(Mining { among: None, ..self.request.mining.clone() }),
            chosen_sides: self.chosen_sides.clone(),
            ..ExportRecord::new(&self.table, &unnamed, None, about)
        };
        parquet_writer(file, schema, record.pairs()?)
    }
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
