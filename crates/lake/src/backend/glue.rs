//! The AWS Glue Data Catalog.
//!
//! It takes JSON in signed requests. AWS's generated client has 43 MB of source, of which we would
//! use seven calls.

use std::time::Duration;

use async_trait::async_trait;
use backon::{ExponentialBuilder, Retryable};
use lakepin_storage::aws::{self, Aws, RequestSigner};
use lakepin_storage::settings::flag;
use lakepin_storage::with_causes;
use reqwest::Url;
use reqwest::header::CONTENT_TYPE;
use serde_json::{Value, json};

use super::http::{Connections, same_method};
use super::metastore::{self, database};
use super::pointer::{Pointers, Swap};
use super::rest_session::REDIRECTED;
use super::{CatalogConfig, ListedTable, Namespaces};
use crate::{Error, Instance, Properties, Result, Risk, TableName};

const NOT_FOUND: &str = "EntityNotFoundException";
const EXISTS: &str = "AlreadyExistsException";
const MODIFIED: &str = "ConcurrentModificationException";
const DENIED: &str = "AccessDeniedException";
const THROTTLED: &str = "ThrottlingException";
/// The pauses before a throttled request is sent again. Together they take a few seconds.
const THROTTLING_PAUSES: ExponentialBuilder = ExponentialBuilder::new()
    .with_min_delay(Duration::from_millis(50))
    .with_max_times(6)
    .with_jitter();
/// The fields of a table that an update must repeat, since it replaces them all. It refuses others.
const TABLE_INPUT: [&str; 13] = [
    "Name",
    "Description",
    "Owner",
    "LastAccessTime",
    "LastAnalyzedTime",
    "Retention",
    "StorageDescriptor",
    "PartitionKeys",
    "ViewOriginalText",
    "ViewExpandedText",
    "TableType",
    "Parameters",
    "TargetTable",
];

pub(super) struct Glue {
    http: Connections,
    url: Url,
    signer: RequestSigner,
    /// None for the catalog of the account that we sign in to.
    catalog_id: Option<String>,
    skips_archive: bool,
}

/// Why a call failed.
enum GlueFailure {
    /// Glue did nothing, and says so with the name of an exception and a message.
    Refused(String, String),
    /// The call may or may not have taken effect.
    Unanswered(String),
    /// The call was not sent.
    Unsent(Error),
}

impl GlueFailure {
    fn is(&self, exception: &str) -> bool {
        matches!(self, Self::Refused(name, _) if name == exception)
    }

    /// The error for a call that changes something.
    fn of_change(self) -> Error {
        match self {
            Self::Unanswered(cause) => Error::CommitUnknown(cause),
            other => other.into(),
        }
    }
}

impl From<GlueFailure> for Error {
    fn from(failure: GlueFailure) -> Self {
        match failure {
            GlueFailure::Refused(name, message) if name == DENIED => Self::Denied(message),
            GlueFailure::Refused(name, message) => Self::Catalog(format!("{name}: {message}")),
            GlueFailure::Unanswered(cause) => Self::Catalog(cause),
            GlueFailure::Unsent(error) => error,
        }
    }
}

impl Glue {
    /// The URI is `glue://`, which may be followed by the id of a catalog.
    pub fn new(config: &CatalogConfig) -> Result<Self> {
        let settings = config.properties();
        let aws = Aws::new(&settings, "glue")?;
        let region = aws.named_region("Glue")?;
        let url = settings.get("glue.endpoint").cloned().or_else(|| aws.endpoint("Glue"));
        let url = url.unwrap_or_else(|| format!("https://glue.{region}.{}", aws::domain(region)));
        let in_uri = config.uri.split_once("://").map(|(_, id)| id.trim_matches('/').to_owned());
        Ok(Self {
            http: Connections::new(Default::default(), same_method)?,
            url: url
                .parse()
                .map_err(|cause| Error::Config(format!("bad Glue endpoint: {cause}")))?,
            signer: aws.signer("glue", region),
            catalog_id: in_uri.filter(|id| !id.is_empty()).or(settings.get("glue.id").cloned()),
            skips_archive: flag(&settings, "glue.skip-archive").unwrap_or(true),
        })
    }

    /// Sends a request, and repeats it only if Glue has throttled it, and so done nothing.
    async fn call(&self, action: &str, input: Value) -> Result<Value, GlueFailure> {
        let send = || self.send(action, input.clone());
        send.retry(THROTTLING_PAUSES).when(|failure| failure.is(THROTTLED)).await
    }

    async fn send(&self, action: &str, mut input: Value) -> Result<Value, GlueFailure> {
        let unanswered = |cause: reqwest::Error| GlueFailure::Unanswered(with_causes(&cause));
        if let Some(id) = &self.catalog_id {
            input["CatalogId"] = json!(id);
        }
        let mut request = (self.http.client().post(self.url.clone()))
            .header(CONTENT_TYPE, "application/x-amz-json-1.1")
            .header("x-amz-target", format!("AWSGlue.{action}"))
            .body(input.to_string())
            .build()
            .map_err(unanswered)?;
        self.signer.sign(&mut request).await.map_err(GlueFailure::Unsent)?;
        let reply = self.http.client().execute(request).await.map_err(unanswered)?;
        let status = reply.status();
        let body = reply.bytes().await.map_err(unanswered)?;
        let output: Value = serde_json::from_slice(&body).unwrap_or_default();
        if status.is_success() && output.is_object() {
            return Ok(output);
        }
        if status.is_redirection() {
            return Err(GlueFailure::Unanswered(format!("{status}: {REDIRECTED}")));
        }
        let name = output["__type"].as_str().and_then(|name| name.rsplit('#').next());
        let message = output["Message"].as_str().or(output["message"].as_str());
        // The later lines of a refused signature repeat the request, with its session token.
        let message = message.and_then(|text| text.lines().next()).unwrap_or("no reason given");
        Err(match name {
            Some(name) if status.is_client_error() && !name.contains("Timeout") => {
                GlueFailure::Refused(name.to_owned(), message.to_owned())
            }
            _ => GlueFailure::Unanswered(format!("{status}: {message}")),
        })
    }

    /// The items in `field` of every page.
    async fn all(
        &self,
        action: &str,
        mut input: Value,
        field: &str,
    ) -> Result<Vec<Value>, GlueFailure> {
        let mut items = Vec::new();
        loop {
            let mut page = self.call(action, input.clone()).await?;
            items.append(page[field].as_array_mut().unwrap_or(&mut Vec::new()));
            match page["NextToken"].as_str() {
                Some(token) if !token.is_empty() => input["NextToken"] = json!(token),
                _ => return Ok(items),
            }
        }
    }

    async fn databases(&self) -> Result<Vec<String>> {
        let databases = self.all("GetDatabases", json!({}), "DatabaseList").await?;
        Ok(databases.iter().filter_map(|found| Some(found["Name"].as_str()?.to_owned())).collect())
    }

    /// Null if there is none.
    async fn table(&self, name: &TableName) -> Result<Value> {
        let input = json!({"DatabaseName": database(name)?, "Name": name.name});
        match self.call("GetTable", input).await {
            Err(failure) if failure.is(NOT_FOUND) => Ok(Value::Null),
            output => match output?.get_mut("Table") {
                Some(table) => Ok(table.take()),
                None => Err(Error::Catalog("the reply to GetTable holds no table".into())),
            },
        }
    }

    /// The request that gives `table` these `parameters`, if it has not changed since it was read.
    fn update(&self, name: &TableName, table: &Value, parameters: &Properties) -> Result<Value> {
        // Without a version the update would be unconditional, and could undo a writer's commit.
        let version = table["VersionId"].as_str();
        let version = version.ok_or_else(|| Error::Denied(format!("{name} has no version id")))?;
        let kept = TABLE_INPUT.iter().filter_map(|field| Some((*field, table.get(field)?.clone())));
        let mut changed: Value = kept.collect();
        changed["Parameters"] = json!(parameters);
        Ok(json!({
            "DatabaseName": database(name)?,
            "TableInput": changed,
            "VersionId": version,
            "SkipArchive": self.skips_archive,
        }))
    }

    /// Makes a change, and returns false if Glue refuses it with the `expected` exception.
    async fn change(&self, action: &str, input: Value, expected: &str) -> Result<bool> {
        match self.call(action, input).await {
            Ok(_) => Ok(true),
            Err(failure) if failure.is(expected) => Ok(false),
            Err(failure) => Err(failure.of_change()),
        }
    }
}

fn parameters(table: &Value) -> Properties {
    let all = table["Parameters"].as_object().into_iter().flatten();
    all.filter_map(|(key, value)| Some((key.clone(), value.as_str()?.to_owned()))).collect()
}

#[async_trait]
impl Pointers for Glue {
    fn folds_names(&self) -> bool {
        true
    }

    async fn instance(&self, name: &TableName) -> Result<Option<Instance>> {
        let named = self.table(name).await?["CatalogId"].as_str().map(str::to_owned);
        let database =
            named.or_else(|| self.catalog_id.clone()).map(|id| format!("{} {id}", self.url));
        Ok(database.map(|database| Instance { database, run: String::new() }))
    }

    async fn list(&self) -> Result<Vec<ListedTable>> {
        super::listing::all(self).await
    }

    async fn get(&self, name: &TableName) -> Result<Option<String>> {
        if database(name).is_err() {
            return Ok(None);
        }
        Ok(metastore::pointer(&parameters(&self.table(name).await?)))
    }

    /// Writes the table's entry back as it is.
    /// An update's only condition is the version id, which starts again with each table of a name.
    fn risk_of_commits(&self) -> Option<Risk> {
        Some(Risk::LateCommit)
    }

    async fn rehearse(&self, name: &TableName) -> Result<()> {
        let table = self.table(name).await?;
        if table.is_null() {
            return Err(Error::NoSuchTable(name.clone()));
        }
        let update = self.update(name, &table, &parameters(&table))?;
        self.change("UpdateTable", update, MODIFIED).await.map(drop)
    }

    async fn swap(&self, swap: &mut Swap, _: &mut Option<i64>) -> Result<bool> {
        let table = self.table(&swap.name).await?;
        let Some(parameters) = metastore::swapped(parameters(&table), swap) else {
            return Ok(false);
        };
        let update = self.update(&swap.name, &table, &parameters)?;
        swap.is_sent = true;
        self.change("UpdateTable", update, MODIFIED).await
    }

    async fn insert(&self, name: &TableName, folder: &str, metadata_file: &str) -> Result<bool> {
        let database = database(name)?;
        self.change("CreateDatabase", json!({"DatabaseInput": {"Name": database}}), EXISTS).await?;
        let table = json!({
            "Name": name.name,
            "TableType": "EXTERNAL_TABLE",
            "StorageDescriptor": {"Location": folder},
            "Parameters": metastore::first_parameters(metadata_file),
        });
        self.change("CreateTable", json!({"DatabaseName": database, "TableInput": table}), EXISTS)
            .await
    }

    async fn remove(&self, name: &TableName) -> Result<bool> {
        let input = json!({"DatabaseName": database(name)?, "Name": name.name});
        self.change("DeleteTable", input, NOT_FOUND).await
    }

    fn namespaces(&self) -> Option<&dyn Namespaces> {
        Some(self)
    }
}

#[async_trait]
impl Namespaces for Glue {
    async fn namespaces_in(&self, parent: &[String]) -> Result<Vec<Vec<String>>> {
        let databases = if parent.is_empty() { self.databases().await? } else { Vec::new() };
        Ok(databases.into_iter().map(|database| vec![database]).collect())
    }

    /// A database that is gone holds nothing.
    async fn tables_in(&self, namespace: &[String]) -> Result<Vec<ListedTable>> {
        let database = namespace.join(".");
        let tables =
            match self.all("GetTables", json!({"DatabaseName": database}), "TableList").await {
                Err(failure) if failure.is(NOT_FOUND) => Vec::new(),
                tables => tables?,
            };
        let listed = |table: &Value| {
            metastore::listed(&database, table["Name"].as_str()?, &parameters(table))
        };
        Ok(tables.iter().filter_map(listed).collect())
    }
}
