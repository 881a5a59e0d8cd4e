//! Gives a request with a prompt or a picture its vector.
//!
//! This happens before the query is admitted, so one that waits for an encoder holds no other back.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures::{StreamExt, stream};
use itertools::Itertools;
use lakepin_segment::VectorColumn;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::deadline_of;
use super::plan::{bad, check_values, vector_column};
use super::reading::view_for;
use super::source::Source;
use crate::api::{Encoded, ErrorCode, Note, QueryError, SearchRequest};
use crate::encoder::{Encoder, Input};
use crate::mount::View;
use crate::node::Node;

/// A batch's groups together leave half of an encoder's calls to other queries.
const PROMPTS_AT_ONCE: usize = 2;

/// What the prompts of a query or a batch are encoded for.
pub struct Prompts<'a> {
    pub node: &'a Node,
    pub source: &'a Source,
}

impl Prompts<'_> {
    /// `request`, ready to be planned. `earlier` is the vector of the page before.
    pub async fn encode(
        &self,
        request: &Arc<SearchRequest>,
        earlier: Option<&Encoded>,
        deadline: Instant,
    ) -> Result<Arc<SearchRequest>, QueryError> {
        if request.vector.as_ref().and_then(Input::of).is_none() {
            return Ok(request.clone());
        }
        let encoded = Box::pin(self.vector_of(request, earlier, deadline)).await?;
        let mut request = SearchRequest::clone(request);
        set_vector(&mut request, encoded);
        Ok(Arc::new(request))
    }

    /// The vector of its prompt or picture, if it has one.
    async fn vector_of(
        &self,
        request: &SearchRequest,
        earlier: Option<&Encoded>,
        deadline: Instant,
    ) -> Result<Option<Encoded>, QueryError> {
        let view = &view_for(request.reading.as_ref(), &self.source.view)?;
        let Some(search) = &request.vector else { return Ok(None) };
        let Some(input) = Input::of(search) else { return Ok(None) };
        let column = vector_column(search, view)?;
        let digest = input.digest(column.field);
        let noted = request.reading.as_ref().and_then(|it| Encoded::parse(it.note(Note::Encoded)?));
        let encoded = match earlier.cloned().or(noted).filter(|it| it.input == digest) {
            Some(encoded) => encoded,
            None => {
                let encoder = self.encoder(input, column, view)?;
                let text = self.node.compute(input.is_small(), || input.for_encoder()).await?;
                let (values, model) = encoder.encode(input, text, deadline).await?;
                check_values(&values, column, view).map_err(|cause| {
                    encoder.misconfigured(format!("gave a vector that does not fit ({cause})"))
                })?;
                Encoded { input: digest, values, model }
            }
        };
        Ok(Some(encoded))
    }

    /// An encoder is named by today's name of its column, which an older snapshot may use for another.
    fn encoder(
        &self,
        input: Input<'_>,
        column: VectorColumn,
        view: &View,
    ) -> Result<&Encoder, QueryError> {
        let (table, current) = (&self.source.table.name, self.source.table.served_version()?);
        let encoders = self.node.encoders.of(table, &current.root.schema).collect_vec();
        if let Some((_, encoder)) = encoders.iter().find(|(field, _)| *field == column.field) {
            return Ok(encoder);
        }
        let name = view.schema().name_by_field_id(column.field).unwrap_or_default();
        let others = encoders.iter().map(|(_, it)| format!("`{}`", it.column())).join(", ");
        let cause = match current.root.schema.name_by_field_id(column.field) {
            None => format!("this snapshot's `{name}` has been dropped since, and has no encoder"),
            Some(now) if others.is_empty() => format!(
                "`{name}` has no encoder: start the nodes with `--encoder {table}:{now}=URL`"
            ),
            Some(_) => format!("`{name}` has no encoder: give one of {others} as `vector.column`"),
        };
        Err(bad(input.part(), cause))
    }
}

fn set_vector(request: &mut SearchRequest, encoded: Option<Encoded>) {
    if let Some(search) = &mut request.vector {
        search.encoded = encoded;
    }
}

/// How long a batch has waited in vain for each encoder, by the column that its query named. Its
/// other prompts get the same error at once, unless they may wait longer. Any other failure can be
/// that of one input.
#[derive(Default)]
pub struct BatchPrompts(Mutex<HashMap<Option<String>, (Duration, QueryError)>>);

impl BatchPrompts {
    /// Gives each of `requests` its vector, or replaces it by its error, and hands it to `ready` at once.
    pub async fn add_vectors(
        &self,
        prompts: &Prompts<'_>,
        requests: Vec<(usize, SearchRequest)>,
        ready: impl Fn((usize, Result<SearchRequest, QueryError>)),
    ) {
        let add_vector = async |(index, mut request)| {
            let outcome = self.encode(prompts, &mut request).await;
            ready((index, outcome.map(|()| request)));
        };
        let work = requests.into_iter().map(add_vector).collect_vec();
        stream::iter(work).buffer_unordered(PROMPTS_AT_ONCE).count().await;
    }

    async fn encode(
        &self,
        prompts: &Prompts<'_>,
        request: &mut SearchRequest,
    ) -> Result<(), QueryError> {
        let column = request.vector.as_ref().and_then(|it| it.column.clone());
        let started = Instant::now();
        let deadline = deadline_of(request, started)?;
        let patience = deadline - started;
        if let Some((_, error)) =
            self.0.lock().get(&column).filter(|(waited, _)| *waited >= patience)
        {
            return Err(error.clone());
        }
        let encoded = Box::pin(prompts.vector_of(request, None, deadline)).await;
        encoded.map(|encoded| set_vector(request, encoded)).inspect_err(|error| {
            if error.code == ErrorCode::EncoderUnavailable && Instant::now() >= deadline {
                self.0.lock().insert(column, (patience, error.clone()));
            }
        })
    }
}
