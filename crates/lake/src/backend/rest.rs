//! The Iceberg REST catalog.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use iceberg::{TableCreation, TableRequirement, TableUpdate};
use lakepin_storage::settings::{is_credential, lasting_keys, overlay};
use lakepin_storage::{Grants, Renew};
use parking_lot::Mutex;
use reqwest::header::IF_NONE_MATCH;
use reqwest::{Method, RequestBuilder, StatusCode};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::rest_session::{RestReply, Session};
use super::{Backend, CatalogConfig, ListedTable, LoadedTable, Namespaces, listing};
use crate::{Error, Properties, Result, Risk, Storage, TableName};

const DEFAULT_NAMESPACE_SEPARATOR: &str = "\u{1f}";
/// How catalogs answer a commit that they do not support, or not from us.
const DENIALS: [u16; 6] = [400, 403, 405, 406, 422, 501];
const PLANNING_MODE: &str = "scan-planning-mode";
/// An ETag may cover only the metadata, and not the restrictions or the keys that come with it.
const ETAG_LIFE: Duration = Duration::from_secs(5);

pub(super) struct Rest {
    session: Arc<Session>,
    plain: Storage,
    /// Each table's storage outlives its states, with its clients and its renewed credentials. It
    /// is kept with all of the catalog's answer that is not a temporary key.
    storages: Mutex<HashMap<TableName, (StorageGrant, Storage)>>,
    /// The tables that came with a token of their own, which their commits must bear.
    have_tokens: Mutex<HashSet<TableName>>,
    /// When each table's restrictions and keys were last accepted.
    accepted_at: Mutex<HashMap<TableName, Instant>>,
    /// The last brief answers. Their ETags need not be those of whole ones.
    briefs: Mutex<HashMap<TableName, LoadedTable>>,
}

/// A table's storage settings, and the prefixes that it has credentials for, with their lasting keys.
type StorageGrant = (Properties, Vec<(String, Properties)>);

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct TableReply {
    metadata_location: Option<String>,
    metadata: Box<RawValue>,
    config: Option<Properties>,
    storage_credentials: Option<Vec<StorageCredential>>,
    read_restrictions: Option<HashMap<String, Value>>,
}

#[derive(Deserialize)]
struct StorageCredential {
    prefix: String,
    config: Properties,
}

#[derive(Deserialize, Default)]
#[serde(default, rename_all = "kebab-case")]
struct ListingPage {
    namespaces: Vec<Vec<String>>,
    identifiers: Vec<TableName>,
    next_page_token: Option<String>,
    /// As S3 Tables spells it.
    #[serde(rename = "nextPageToken")]
    camel_case_token: Option<String>,
}

impl TableReply {
    fn setting(&self, name: &str) -> Option<&String> {
        self.config.as_ref()?.get(name)
    }

    /// Whether a reader must filter rows or mask values. A kind of restriction that we do not know counts.
    fn is_restricted(&self) -> bool {
        self.read_restrictions.iter().flatten().any(|(kind, demand)| {
            let is_true = *demand == true || demand["type"] == "true";
            !(demand.is_null() || *demand == json!([]) || kind == "required-row-filter" && is_true)
        })
    }

    fn grants(&self) -> Grants {
        let scoped = self.storage_credentials.iter().flatten();
        let scoped =
            scoped.map(|credential| (credential.prefix.clone(), credential.config.clone()));
        scoped.chain(self.config.clone().map(|config| (String::new(), config))).collect()
    }

    fn into_loaded(self, storage: Storage, etag: Option<String>) -> LoadedTable {
        let json = Bytes::from(String::from(Box::<str>::from(self.metadata)));
        let by_content = || format!("metadata {:032x}", xxhash_rust::xxh3::xxh3_128(&json));
        LoadedTable {
            location: self.metadata_location.unwrap_or_else(by_content),
            json,
            storage,
            etag,
        }
    }
}

/// What an error of the catalog says is the case. A status alone says nothing, since a gateway
/// that has lost its route to the catalog also answers 403 or 404.
#[derive(PartialEq)]
enum ErrorMeaning {
    /// The table or the namespace does not exist.
    Absent,
    /// The table's metadata file does not exist.
    FileMissing,
    Forbidden,
    /// The catalog does not support the request.
    Unsupported,
}

impl ErrorMeaning {
    fn of(reply: &RestReply) -> Option<Self> {
        let status = Some(reply.status).filter(|status| !status.is_success())?;
        let body: serde_json::Value = serde_json::from_slice(&reply.body).ok()?;
        // Servers spell the types in several ways, such as NoSuchTableException and no_such_table.
        let kind = body["error"]["type"].as_str()?.to_lowercase().replace('_', "");
        let has_any = |words: [&str; 2]| words.iter().any(|word| kind.contains(word));
        let is_absent = has_any(["nosuch", "notfound"]) && has_any(["table", "namespace"]);
        match status.as_u16() {
            404 if is_absent => Some(Self::Absent),
            404 | 500 if kind == "notfoundexception" => Some(Self::FileMissing),
            403 => Some(Self::Forbidden),
            400 | 406 => Some(Self::Unsupported),
            _ => None,
        }
    }
}

impl Rest {
    pub fn new(config: &CatalogConfig) -> Result<Self> {
        let session = Arc::new(Session::new(config)?);
        let (storages, have_tokens, accepted_at, briefs) = Default::default();
        Ok(Self { session, plain: Storage::default(), storages, have_tokens, accepted_at, briefs })
    }

    /// See [`CatalogConfig::storage_beside`].
    pub async fn storage_beside(&self, table: Option<&TableName>) -> Result<Storage> {
        let Some(table) = table else {
            return Ok(self.plain.with_properties(&self.session.server().await?.properties));
        };
        for name in table.readings() {
            match self.brief_reply(&name).await {
                Err(Error::NoSuchTable(_)) => {}
                reply => {
                    return Ok(self.storage(&name, &reply?).await?.preferring_own_credentials());
                }
            }
        }
        Err(Error::NoSuchTable(table.clone()))
    }

    /// Restrictions, and a server that plans scans, may hide what a reader of the files would show.
    async fn check_nothing_is_hidden(&self, name: &TableName, reply: &TableReply) -> Result<()> {
        let for_all_tables = self.session.server().await?.properties.get(PLANNING_MODE);
        let demand = match reply.setting(PLANNING_MODE).or(for_all_tables) {
            Some(mode) if mode.eq_ignore_ascii_case("server") => "server-side scan planning",
            _ if reply.is_restricted() => "a row filter or a column mask (`read-restrictions`)",
            _ => return Ok(()),
        };
        Err(Error::Restricted(format!(
            "the catalog demands {demand} for {name}, which is not supported: lakepin must be \
             allowed to read the whole table"
        )))
    }

    /// The storage of a table that `reply` lets us read.
    async fn accept(&self, name: &TableName, reply: &TableReply) -> Result<Storage> {
        self.check_nothing_is_hidden(name, reply).await?;
        if reply.setting("token").is_some() {
            self.have_tokens.lock().insert(name.clone());
        }
        let storage = self.storage(name, reply).await?;
        self.accepted_at.lock().insert(name.clone(), Instant::now());
        Ok(storage)
    }

    /// Whether the table's restrictions and keys need not be asked for yet.
    fn is_recent(&self, name: &TableName) -> bool {
        self.accepted_at.lock().get(name).is_some_and(|at| at.elapsed() < ETAG_LIFE)
    }

    /// Sends a `request` for a table, to which the last answer may be `known`.
    async fn load_if_changed(
        &self,
        name: &TableName,
        mut request: RequestBuilder,
        known: Option<LoadedTable>,
    ) -> Result<LoadedTable> {
        if let Some(etag) = known.as_ref().and_then(|it| it.etag.as_ref())
            && self.is_recent(name)
        {
            request = request.header(IF_NONE_MATCH, etag);
        }
        let reply = self.session.send(request).await?;
        if let Some(known) = known.filter(|_| reply.status == StatusCode::NOT_MODIFIED) {
            return Ok(known);
        }
        let etag = reply.etag.clone();
        let table = self.table_in(name, reply).await?;
        let storage = self.accept(name, &table).await?;
        Ok(table.into_loaded(storage, etag))
    }

    async fn brief_reply(&self, name: &TableName) -> Result<TableReply> {
        self.table_in(name, send_brief_load(&self.session, name).await?).await
    }

    async fn table_in(&self, name: &TableName, reply: RestReply) -> Result<TableReply> {
        match reply.status.is_success() {
            true => reply.parse(),
            false => Err(self.failure_of(name, reply).await),
        }
    }

    /// The table's own token, if it has one. It is asked for anew, since nothing says when one expires.
    async fn token_of(&self, name: &TableName) -> Result<Option<String>> {
        if !self.have_tokens.lock().contains(name) {
            return Ok(None);
        }
        Ok(load_access(&self.session, name).await?.setting("token").cloned())
    }

    async fn storage(&self, name: &TableName, reply: &TableReply) -> Result<Storage> {
        let grants = reply.grants();
        let mut settings = self.session.server().await?.properties.clone();
        let given = grants.iter().flat_map(|(_, grant)| grant.clone());
        let given = given.filter(|(key, _)| !is_credential(key) && key != "expiration-time");
        overlay(&mut settings, given.collect());
        let keys = grants.iter().map(|(prefix, grant)| (prefix.clone(), lasting_keys(grant)));
        let access = (settings, keys.collect());
        let mut storages = self.storages.lock();
        if let Some((_, storage)) = storages.get(name).filter(|(known, _)| *known == access) {
            storage.refresh_grants(&grants);
            return Ok(storage.clone());
        }
        let (session, table) = (self.session.clone(), name.clone());
        let renew: Renew = Arc::new(move || {
            let (session, table) = (session.clone(), table.clone());
            async move { Ok(load_access(&session, &table).await?.grants()) }.boxed()
        });
        let storage = self.plain.with_properties(&access.0).with_grants(&grants, &renew);
        storages.insert(name.clone(), (access, storage.clone()));
        Ok(storage)
    }

    /// What a failed `reply` about a table means. A listing can prove what a bare 404 does not.
    async fn failure_of(&self, name: &TableName, reply: RestReply) -> Error {
        let is_it = |table: &ListedTable| table.name.name.eq_ignore_ascii_case(&name.name);
        let is_unlisted =
            async || self.tables_in(&name.namespace).await.is_ok_and(|all| !all.iter().any(is_it));
        match ErrorMeaning::of(&reply) {
            Some(ErrorMeaning::Absent) => Error::NoSuchTable(name.clone()),
            Some(ErrorMeaning::Forbidden) => Error::Denied(reply.complaint),
            _ if reply.status == StatusCode::NOT_FOUND && is_unlisted().await => {
                Error::NoSuchTable(name.clone())
            }
            Some(ErrorMeaning::FileMissing) => {
                Error::Unreadable(format!("the catalog cannot read {name}: {}", reply.complaint))
            }
            _ => Error::Catalog(reply.complaint),
        }
    }

    /// All pages of a listing. A namespace that is gone holds nothing.
    async fn pages(&self, segments: &[&str], parent: Option<&str>) -> Result<ListingPage> {
        let mut all = ListingPage::default();
        let mut token = String::new();
        loop {
            let request = self.session.request(Method::GET, segments).await?;
            let request = request.query(&[("pageToken", Some(&*token)), ("parent", parent)]);
            let reply = self.session.send(request).await?;
            let is_top = segments.len() == 1 && parent.is_none();
            match ErrorMeaning::of(&reply).filter(|_| !is_top) {
                Some(ErrorMeaning::Absent) => return Ok(ListingPage::default()),
                // Some catalogs have only one level of namespaces.
                Some(ErrorMeaning::Unsupported) if parent.is_some() => return Ok(all),
                Some(ErrorMeaning::Forbidden | ErrorMeaning::Unsupported) => {
                    return Err(Error::Denied(reply.complaint));
                }
                _ => {}
            }
            let page: ListingPage = reply.parse()?;
            all.namespaces.extend(page.namespaces);
            all.identifiers.extend(page.identifiers);
            match page.next_page_token.or(page.camel_case_token) {
                Some(next) if !next.is_empty() && next != token => token = next,
                _ => return Ok(all),
            }
        }
    }
}

#[async_trait]
impl Namespaces for Rest {
    async fn namespaces_in(&self, parent: &[String]) -> Result<Vec<Vec<String>>> {
        let joined = joined(&self.session, parent).await?;
        let parent = Some(&*joined).filter(|_| !parent.is_empty());
        Ok(self.pages(&["namespaces"], parent).await?.namespaces)
    }

    async fn tables_in(&self, namespace: &[String]) -> Result<Vec<ListedTable>> {
        let joined = joined(&self.session, namespace).await?;
        let names = self.pages(&["namespaces", &joined, "tables"], None).await?.identifiers;
        let listed: HashSet<_> = names.iter().collect();
        self.storages.lock().retain(|name, _| name.namespace != namespace || listed.contains(name));
        self.accepted_at.lock().retain(|_, at| at.elapsed() < ETAG_LIFE);
        self.briefs.lock().retain(|name, _| self.is_recent(name));
        Ok(names.into_iter().map(|name| ListedTable { name, location: None }).collect())
    }
}

#[async_trait]
impl Backend for Rest {
    fn risk_of_commits(&self) -> Option<Risk> {
        Some(Risk::Clone)
    }

    fn stamps_commits(&self) -> bool {
        true
    }

    async fn list(&self) -> Result<Vec<ListedTable>> {
        listing::all(self).await
    }

    async fn load(&self, name: &TableName, known: Option<LoadedTable>) -> Result<LoadedTable> {
        if let Some(known) = known.as_ref().filter(|it| it.etag.is_some() && !self.is_recent(name))
        {
            let brief = self.brief_reply(name).await?;
            if brief.metadata_location.as_ref() == Some(&known.location) {
                let storage = self.accept(name, &brief).await?;
                return Ok(LoadedTable { storage, ..known.clone() });
            }
        }
        self.load_if_changed(name, about(&self.session, Method::GET, name).await?, known).await
    }

    async fn load_briefly(&self, name: &TableName) -> Result<Option<LoadedTable>> {
        let known = self.briefs.lock().get(name).cloned();
        let request = brief_request(&self.session, name).await?;
        let brief = self.load_if_changed(name, request, known).await?;
        self.briefs.lock().insert(name.clone(), brief.clone());
        Ok(Some(brief))
    }

    async fn locate(&self, name: &TableName) -> Result<LoadedTable> {
        let reply = self.session.send(about(&self.session, Method::GET, name).await?).await?;
        Ok(self.table_in(name, reply).await?.into_loaded(self.plain.clone(), None))
    }

    async fn commit(
        &self,
        name: &TableName,
        known: Option<LoadedTable>,
        requirements: &[TableRequirement],
        updates: &[TableUpdate],
    ) -> Result<LoadedTable> {
        // The reply to a commit says nothing of storage.
        let storage = match known {
            Some(known) => known.storage,
            None => self.load(name, None).await?.storage,
        };
        let body = json!({"identifier": name, "requirements": requirements, "updates": updates});
        let request = about(&self.session, Method::POST, name).await?.json(&body);
        let unknown = |cause: Error| Error::CommitUnknown(cause.to_string());
        let reply = match self.token_of(name).await? {
            Some(token) => self.session.exchange(request, Some(&token)).await,
            None => self.session.send(request).await,
        };
        let reply = reply.map_err(unknown)?;
        match reply.status {
            StatusCode::CONFLICT => Err(Error::Conflict(reply.complaint)),
            StatusCode::NOT_FOUND => Err(self.failure_of(name, reply).await),
            status if DENIALS.contains(&status.as_u16()) => Err(Error::Denied(reply.complaint)),
            // After a 303 the server may have acted, and points at the result.
            StatusCode::MOVED_PERMANENTLY | StatusCode::FOUND => {
                Err(Error::Config(reply.complaint))
            }
            status if status.is_client_error() => Err(Error::Catalog(reply.complaint)),
            _ => Ok(reply.parse::<TableReply>().map_err(unknown)?.into_loaded(storage, None)),
        }
    }

    async fn create(&self, name: &TableName, mut creation: TableCreation) -> Result<LoadedTable> {
        for depth in 1..=name.namespace.len() {
            let request = self.session.request(Method::POST, &["namespaces"]).await?;
            let body = json!({"namespace": name.namespace[..depth]});
            let reply = self.session.send(request.json(&body)).await?;
            if reply.status != StatusCode::CONFLICT {
                reply.successful()?;
            }
        }
        let version = (creation.format_version as u8).to_string();
        creation.properties.insert("format-version".to_owned(), version);
        let body = json!({
            "name": name.name,
            "location": creation.location,
            "schema": creation.schema,
            "partition-spec": creation.partition_spec,
            "write-order": creation.sort_order,
            "properties": creation.properties,
        });
        let namespace = joined(&self.session, &name.namespace).await?;
        let request =
            self.session.request(Method::POST, &["namespaces", &namespace, "tables"]).await?;
        let reply = self.session.send(request.json(&body)).await?;
        if reply.status == StatusCode::CONFLICT {
            return Err(Error::TableExists(name.clone()));
        }
        reply.successful()?;
        self.load(name, None).await
    }

    async fn drop_table(&self, name: &TableName) -> Result<()> {
        let reply = self.session.send(about(&self.session, Method::DELETE, name).await?).await?;
        if reply.status == StatusCode::NOT_FOUND {
            return Err(self.failure_of(name, reply).await);
        }
        reply.successful().map(drop)
    }

    fn namespaces(&self) -> Option<&dyn Namespaces> {
        Some(self)
    }
}

/// A namespace as one part of a URL.
async fn joined(session: &Session, namespace: &[String]) -> Result<String> {
    let separator = session.server().await?.properties.get("namespace-separator");
    let separator = separator.map(|escaped| percent_encoding::percent_decode_str(escaped));
    let separator = separator.map(|decoded| decoded.decode_utf8_lossy());
    Ok(namespace.join(separator.as_deref().unwrap_or(DEFAULT_NAMESPACE_SEPARATOR)))
}

async fn about(session: &Session, method: Method, table: &TableName) -> Result<RequestBuilder> {
    let namespace = joined(session, &table.namespace).await?;
    session.request(method, &["namespaces", &namespace, "tables", &table.name]).await
}

/// Loads the table again for its credentials, which every catalog that vends them supports.
async fn load_access(session: &Session, table: &TableName) -> Result<TableReply> {
    send_brief_load(session, table).await?.parse()
}

async fn send_brief_load(session: &Session, table: &TableName) -> Result<RestReply> {
    session.send(brief_request(session, table).await?).await
}

/// Asks for all of a table but its history.
async fn brief_request(session: &Session, table: &TableName) -> Result<RequestBuilder> {
    Ok(about(session, Method::GET, table).await?.query(&[("snapshots", "refs")]))
}
