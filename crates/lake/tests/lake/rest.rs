//! A REST catalog that uses the optional parts of the specification: OAuth2, a prefix, pages,
//! ETags and vended credentials.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, Query, Request, State};
use axum::http::{HeaderMap, Method, StatusCode};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Form, Json, Router};
use iceberg::spec::{TableMetadata, TableMetadataBuilder};
use iceberg::{TableRequirement, TableUpdate};
use lakepin_lake::{Catalog, CatalogConfig, Error, Readers, Table, TableName};
use parking_lot::Mutex;
use serde_json::{Value, from_value, json};

use crate::catalogs::{conforms, set};
use crate::writer::creation;
use crate::{no_such_key, s3_settings, serve};

const SEPARATOR: &str = "\u{1f}";

#[derive(Default)]
struct Server {
    url: String,
    /// By namespace and name, each with its number of commits.
    tables: BTreeMap<(String, String), (usize, TableMetadata)>,
    namespaces: BTreeSet<String>,
    /// Only the latest token and S3 key are valid.
    token: usize,
    key: usize,
    whole_loads: usize,
    requests: usize,
    /// The next request gets 429 with this `Retry-After`.
    retry_after: Option<&'static str>,
    is_read_only: bool,
    /// The contents of marker files, by location.
    markers: HashMap<String, &'static str>,
    is_store_closed: bool,
    loses_commit_replies: bool,
    token_life_s: Option<u32>,
    issues_no_tokens: bool,
    is_polaris: bool,
    /// The namespace whose tables cannot be listed.
    broken: Option<&'static str>,
    /// The namespace of which each page takes over a second.
    slow: Option<&'static str>,
    /// The status and the body that requests get whose path ends with the first text.
    fault: Option<(&'static str, u16, &'static str)>,
    /// Whether only one request gets that.
    is_fault_brief: bool,
    /// What a load gives as `config`. Only a `token` in it may commit.
    table_config: Arguments,
}

type Shared = State<Arc<Mutex<Server>>>;
type Arguments = HashMap<String, String>;

fn refusal(status: StatusCode, message: String) -> Response {
    (status, Json(json!({"error": {"message": message}}))).into_response()
}

async fn authenticate(server: Shared, request: Request, next: Next) -> Response {
    server.lock().requests += 1;
    let fault = server.lock().fault;
    if let Some((_, status, body)) = fault.filter(|(end, ..)| request.uri().path().ends_with(end)) {
        if server.lock().is_fault_brief {
            server.lock().fault = None;
        }
        return (StatusCode::from_u16(status).unwrap(), body).into_response();
    }
    if let Some(pause) = server.lock().retry_after.take() {
        return (StatusCode::TOO_MANY_REQUESTS, [("retry-after", pause)]).into_response();
    }
    if server.lock().is_read_only && request.method() == Method::POST {
        return StatusCode::FORBIDDEN.into_response();
    }
    let given =
        request.headers().get("authorization").map(|value| value.to_str().unwrap().to_owned());
    let of_table = server.lock().table_config.get("token").cloned();
    let of_table = of_table.filter(|_| request.method() == Method::POST);
    let token = of_table.unwrap_or_else(|| format!("token-{}", server.lock().token));
    if given != Some(format!("Bearer {token}")) {
        return refusal(StatusCode::UNAUTHORIZED, format!("{given:?} is not valid"));
    }
    // Java's servers would misread these two.
    assert!(!request.uri().path().contains(['+', ';']));
    assert!(request.uri().path().ends_with("/config") || request.headers()["x-realm"] == "robots");
    next.run(request).await
}

async fn issue(server: Shared, Form(form): Form<Arguments>) -> Response {
    if [&form["grant_type"], &form["client_id"], &form["client_secret"]]
        != ["client_credentials", "me", "hush"]
    {
        return (
            StatusCode::BAD_REQUEST,
            Json(json!({"error": "invalid_client", "error_description": format!("{form:?}")})),
        )
            .into_response();
    }
    let server = server.lock();
    if server.is_polaris && !form["scope"].starts_with("PRINCIPAL_ROLE:") {
        return (StatusCode::BAD_REQUEST, Json(json!({"error": "invalid_scope"}))).into_response();
    }
    if server.issues_no_tokens {
        return StatusCode::SERVICE_UNAVAILABLE.into_response();
    }
    let (token, life_s) = (format!("token-{}", server.token), server.token_life_s);
    Json(json!({"access_token": token, "expires_in": life_s})).into_response()
}

/// One item a page. Every other page of tables spells its link as S3 Tables does.
fn page(field: &str, items: Vec<Value>, query: &Arguments) -> Json<Value> {
    let at = query["pageToken"].parse().unwrap_or(0);
    let next = (at + 1 < items.len()).then(|| (at + 1).to_string());
    let link =
        if field == "identifiers" && at % 2 == 0 { "nextPageToken" } else { "next-page-token" };
    Json(json!({field: items.get(at..=at).unwrap_or_default(), link: next}))
}

async fn namespaces(server: Shared, Query(query): Query<Arguments>) -> Json<Value> {
    let server = server.lock();
    let is_child = |name: &&String| {
        name.rsplit_once(SEPARATOR).map(|(parent, _)| parent) == query.get("parent").map(|p| &**p)
    };
    let children = server.namespaces.iter().filter(is_child);
    page("namespaces", children.map(|name| name.split(SEPARATOR).collect()).collect(), &query)
}

async fn create_namespace(server: Shared, Json(body): Json<Value>) -> StatusCode {
    let name = from_value::<Vec<String>>(body["namespace"].clone()).unwrap().join(SEPARATOR);
    if server.lock().namespaces.insert(name) { StatusCode::OK } else { StatusCode::CONFLICT }
}

async fn tables(
    server: Shared,
    Path(namespace): Path<String>,
    Query(query): Query<Arguments>,
) -> Response {
    let levels: Value = namespace.split(SEPARATOR).collect();
    if server.lock().slow == Some(&namespace) {
        tokio::time::sleep(Duration::from_millis(1500)).await;
    }
    let server = server.lock();
    if server.broken == Some(&namespace) {
        return refusal(StatusCode::INTERNAL_SERVER_ERROR, "broken".into());
    }
    let within = server.tables.keys().filter(|(found, _)| *found == namespace);
    page(
        "identifiers",
        within.map(|(_, name)| json!({"namespace": levels, "name": name})).collect(),
        &query,
    )
    .into_response()
}

async fn create(
    server: Shared,
    Path(namespace): Path<String>,
    Json(body): Json<Value>,
) -> StatusCode {
    let [name, location] =
        ["name", "location"].map(|field| body[field].as_str().unwrap().to_owned());
    let (mut server, key) = (server.lock(), (namespace, name));
    if server.tables.contains_key(&key) {
        return StatusCode::CONFLICT;
    }
    let metadata = TableMetadataBuilder::from_table_creation(creation(location))
        .unwrap()
        .build()
        .unwrap()
        .metadata;
    server.tables.insert(key, (0, metadata));
    StatusCode::OK
}

fn state_of((commits, metadata): &(usize, TableMetadata)) -> Value {
    json!({"metadata-location": format!("{}-{commits}", metadata.uuid()), "metadata": metadata})
}

async fn load(server: Shared, Path(key): Path<(String, String)>, headers: HeaderMap) -> Response {
    let mut server = server.lock();
    let Some(mut reply) = server.tables.get(&key).map(state_of) else {
        return StatusCode::NOT_FOUND.into_response();
    };
    let etag = reply["metadata-location"].to_string();
    if headers.get("if-none-match").is_some_and(|known| *known == etag) {
        return StatusCode::NOT_MODIFIED.into_response();
    }
    assert_eq!(headers["x-iceberg-access-delegation"], "vended-credentials");
    server.whole_loads += 1;
    let mut grant = s3_settings(&server.url, &format!("key-{}", server.key));
    grant.insert("s3.session-token-expires-at-ms".into(), "1".into());
    reply["storage-credentials"] = json!([
        {"prefix": "s3://lake", "config": s3_settings(&server.url, "too-wide")},
        {"prefix": "s3://lake/frames", "config": grant},
    ]);
    reply["config"] = json!(server.table_config);
    ([("etag", etag)], Json(reply)).into_response()
}

async fn commit(
    server: Shared,
    Path(key): Path<(String, String)>,
    Json(body): Json<Value>,
) -> Response {
    let mut server = server.lock();
    let loses_reply = server.loses_commit_replies;
    let table = server.tables.get_mut(&key).unwrap();
    for requirement in from_value::<Vec<TableRequirement>>(body["requirements"].clone()).unwrap() {
        if let Err(unmet) = requirement.check(Some(&table.1)) {
            return refusal(StatusCode::CONFLICT, unmet.to_string());
        }
    }
    let updates = from_value::<Vec<TableUpdate>>(body["updates"].clone()).unwrap().into_iter();
    let builder = updates
        .fold(table.1.clone().into_builder(None), |builder, update| update.apply(builder).unwrap());
    *table = (table.0 + 1, builder.build().unwrap().metadata);
    if loses_reply {
        StatusCode::GATEWAY_TIMEOUT.into_response()
    } else {
        Json(state_of(table)).into_response()
    }
}

async fn forget(server: Shared, Path(key): Path<(String, String)>) -> StatusCode {
    server.lock().tables.remove(&key).map_or(StatusCode::NOT_FOUND, |_| StatusCode::NO_CONTENT)
}

/// Stands for S3, and answers with the key that signed the request.
async fn object(server: Shared, Path(key): Path<String>, headers: HeaderMap) -> Response {
    if server.lock().is_store_closed {
        return StatusCode::FORBIDDEN.into_response();
    }
    if key.ends_with(".json") {
        let marker = server.lock().markers.get(&format!("s3://lake/{key}")).copied();
        let found = marker.map(|contents| ([("etag", format!("\"{contents}\""))], contents));
        return found.ok_or_else(no_such_key).into_response();
    }
    let (_, scope) = headers["authorization"].to_str().unwrap().split_once("Credential=").unwrap();
    scope.split('/').next().unwrap().to_owned().into_response()
}

async fn start() -> (Arc<Mutex<Server>>, CatalogConfig) {
    let server = Arc::new(Mutex::new(Server::default()));
    let config = async |Query(query): Query<Arguments>| {
        Json(json!({
            "defaults": {"prefix": "wrong", "header.X-Realm": "robots"},
            "overrides": {"prefix": format!("ws/{}", query["warehouse"])},
        }))
    };
    let routes = Router::new()
        .route("/api/v1/config", get(config))
        .route("/api/v1/ws/main/namespaces", get(namespaces).post(create_namespace))
        .route("/api/v1/ws/main/namespaces/{namespace}/tables", get(tables).post(create))
        .route(
            "/api/v1/ws/main/namespaces/{namespace}/tables/{table}",
            get(load).post(commit).delete(forget),
        )
        .route_layer(from_fn_with_state(server.clone(), authenticate))
        .route("/api/v1/oauth/tokens", post(issue))
        .route("/lake/{*key}", get(object))
        .with_state(server.clone());
    let url = serve(routes).await;
    let config = CatalogConfig::new(format!("{url}/api/"));
    server.lock().url = url;
    (
        server,
        CatalogConfig {
            credential: Some("me:hush".into()),
            warehouse: Some("main".into()),
            ..config
        },
    )
}

async fn with_table() -> (Arc<Mutex<Server>>, Catalog, Table) {
    let (server, config) = start().await;
    let catalog = Catalog::connect(&config).await.unwrap().for_writer();
    let name = TableName { namespace: vec!["a b".into(), "c/d".into()], name: "100%?+;".into() };
    let table = catalog.create_table(&name, creation("s3://lake/frames".into())).await.unwrap();
    (server, catalog, table)
}

#[tokio::test]
async fn rest_conforms() {
    conforms(&Catalog::connect(&start().await.1).await.unwrap().for_writer(), "inner.clips").await;
}

#[tokio::test]
async fn polling_survives_a_revoked_token_and_transfers_no_metadata() {
    let (server, catalog, table) = with_table().await;
    for _ in 0..3 {
        server.lock().token += 1;
        assert!(Arc::ptr_eq(&catalog.load(&table.name).await.unwrap().metadata, &table.metadata));
    }
    assert_eq!(server.lock().whole_loads, 1);
}

/// Moves the clock on. It does not stay paused, since it would then jump at every wait for a socket.
async fn skip(seconds: u64) {
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(seconds)).await;
    tokio::time::resume();
}

#[tokio::test]
async fn a_token_that_cannot_be_renewed_serves_until_it_expires() {
    let (server, config) = start().await;
    server.lock().token_life_s = Some(10_000);
    let catalog = Catalog::connect(&config).await.unwrap().for_writer();
    catalog.list_tables().await.unwrap();
    server.lock().issues_no_tokens = true;
    skip(8_001).await;
    assert_eq!(catalog.list_tables().await, Ok(Vec::new()));
    skip(2_000).await;
    assert!(catalog.list_tables().await.unwrap_err().to_string().contains("503"));
    server.lock().issues_no_tokens = false;
    assert_eq!(catalog.list_tables().await, Ok(Vec::new()));
}

#[tokio::test]
async fn the_default_scope_suits_polaris_too_and_a_given_one_is_kept() {
    let (server, config) = start().await;
    server.lock().is_polaris = true;
    assert_eq!(Catalog::connect(&config).await.unwrap().list_tables().await, Ok(Vec::new()));
    let config = CatalogConfig { properties: vec![("scope".into(), "mine".into())], ..config };
    let error = Catalog::connect(&config).await.unwrap().list_tables().await.unwrap_err();
    assert!(error.to_string().contains("invalid_scope"), "{error}");
}

#[tokio::test]
async fn a_commit_bears_the_latest_token_of_its_table() {
    let (server, config) = start().await;
    let (name, creator) =
        ("db.t".parse().unwrap(), Catalog::connect(&config).await.unwrap().for_writer());
    creator.create_table(&name, creation("s3://lake/frames".into())).await.unwrap();
    let catalog = Catalog::connect(&config).await.unwrap().for_writer();
    for token in ["first", "second"] {
        server.lock().table_config.insert("token".into(), token.into());
        let table = catalog.load(&name).await.unwrap();
        server.lock().table_config.insert("token".into(), format!("after the {token}"));
        catalog.commit(&table, Vec::new(), vec![set("by", token)]).await.unwrap();
    }
}

#[tokio::test]
async fn a_table_whose_scans_the_server_must_plan_is_refused() {
    let (server, catalog, table) = with_table().await;
    catalog.commit(&table, Vec::new(), vec![set("changed", "yes")]).await.unwrap();
    server.lock().table_config.insert("scan-planning-mode".into(), "server".into());
    let error = catalog.load(&table.name).await.unwrap_err();
    assert!(matches!(&error, Error::Restricted(why) if why.contains("planning")), "{error}");
}

#[tokio::test]
async fn a_bearer_token_works_and_refusals_quote_no_secret() {
    let (_, config) = start().await;
    let with_token = |token: &str| CatalogConfig {
        token: Some(token.into()),
        credential: None,
        ..config.clone()
    };
    assert_eq!(
        Catalog::connect(&with_token("token-0")).await.unwrap().list_tables().await,
        Ok(Vec::new())
    );
    for config in [
        with_token("hush"),
        CatalogConfig { credential: Some("you:hush".into()), ..config.clone() },
    ] {
        let error =
            Catalog::connect(&config).await.unwrap().list_tables().await.unwrap_err().to_string();
        assert!(error.contains("[secret]") && !error.contains("hush"), "{error}");
    }
}

#[tokio::test]
async fn vended_credentials_are_chosen_by_prefix_and_renew_themselves() {
    let (server, _, table) = with_table().await;
    assert_eq!(table.storage.get("s3://lake/other/a").await.unwrap(), "too-wide");
    assert_eq!(table.storage.get("s3a://lake/frames/a").await.unwrap(), "key-0");
    server.lock().key += 1;
    tokio::time::sleep(Duration::from_millis(1100)).await;
    assert_eq!(table.storage.get("s3://lake/frames/a").await.unwrap(), "key-1");
}

#[tokio::test]
async fn new_storage_settings_reach_whoever_holds_an_older_state() {
    let (server, catalog, first) = with_table().await;
    let file = "s3://lake/_lakepin/a";
    let (index, source) = (first.storage_for(file), first.storage.source(&file.into(), 1).unwrap());
    let store_before = (source.store)().unwrap();
    assert_eq!(index.get(file).await.unwrap(), "too-wide");

    let moved = serve(Router::new().fallback(async || "moved")).await;
    let unchanged = catalog.commit(&first, Vec::new(), vec![set("other", "")]).await.unwrap();
    assert!(Arc::ptr_eq(&store_before, &(source.store)().unwrap()));
    // A listing that leaves the table out makes the catalog forget its last state.
    catalog.indexed_tables("absent", Duration::ZERO).await.unwrap();
    server.lock().table_config.insert("s3.endpoint".into(), moved);
    catalog.load(&unchanged.name).await.unwrap();
    assert_eq!(index.get(file).await.unwrap(), "moved");
    assert_eq!(first.storage.get("s3://lake/frames/a").await.unwrap(), "moved");
    assert!(!Arc::ptr_eq(&store_before, &(source.store)().unwrap()));
}

#[tokio::test]
async fn a_commit_whose_reply_is_lost_is_not_called_failed() {
    let (server, catalog, table) = with_table().await;
    server.lock().loses_commit_replies = true;
    let outcome = catalog.commit(&table, Vec::new(), vec![set("landed", "yes")]).await;
    assert!(matches!(outcome, Err(Error::CommitUnknown(_))), "{outcome:?}");
    assert_eq!(catalog.load(&table.name).await.unwrap().metadata.properties()["landed"], "yes");
}

#[tokio::test]
async fn discovery_costs_a_bounded_number_of_loads_and_gets_round_to_every_table() {
    let (server, writer, catalog, mut tables) = many_tables(|n| format!("db.t{n:03}")).await;
    let last = tables.pop().unwrap();
    assert_eq!(catalog.indexed_tables("mark", Duration::ZERO).await.unwrap(), []);
    writer.commit(&last, Vec::new(), vec![set("mark", "")]).await.unwrap();
    let (before, mut found) = (server.lock().whole_loads, Vec::new());
    for _ in 0..4 {
        found = catalog.indexed_tables("mark", Duration::ZERO).await.unwrap();
    }
    assert_eq!(found, [last.name]);
    assert!(server.lock().whole_loads - before <= 4 * 32);
}

/// A hundred tables, the catalog that wrote them, and one that has not seen them.
async fn many_tables(
    name: fn(usize) -> String,
) -> (Arc<Mutex<Server>>, Catalog, Catalog, Vec<Table>) {
    let (server, config) = start().await;
    let (writer, mut tables) = (Catalog::connect(&config).await.unwrap().for_writer(), Vec::new());
    for name in (0..100).map(|number| name(number).parse().unwrap()) {
        tables.push(writer.create_table(&name, creation("s3://lake/frames".into())).await.unwrap());
    }
    (server, writer, Catalog::connect(&config).await.unwrap().for_writer(), tables)
}

#[tokio::test]
async fn markers_show_new_indexes_without_a_listing_of_the_catalog() {
    let (server, writer, catalog, tables) = many_tables(|n| format!("n{n}.t")).await;
    let look = async || catalog.indexed_tables("mark", Duration::from_secs(3600)).await.unwrap();
    assert_eq!(look().await, []);
    writer.commit(&tables[3], Vec::new(), vec![set("mark", "")]).await.unwrap();
    for (table, contents) in [(&tables[3], ""), (&tables[4], "state"), (&tables[5], "")] {
        let marker = writer.marker_of(table.metadata.uuid(), table.metadata.location());
        server.lock().markers.insert(marker.unwrap(), contents);
    }
    let (before, mut found) = (server.lock().requests, Vec::new());
    for _ in 0..20 {
        found = look().await;
    }
    assert_eq!(found, [tables[3].name.clone(), tables[4].name.clone()]);
    assert_eq!(server.lock().requests - before, 2);
}

#[tokio::test]
async fn new_markers_among_many_tables_are_read_first() {
    let (folder, (_server, config)) = (tempfile::tempdir().unwrap(), start().await);
    let (writer, mut tables) = (Catalog::connect(&config).await.unwrap().for_writer(), Vec::new());
    for number in 0..80 {
        let creation = creation(format!("{}/t{number}", folder.path().display()));
        let name = format!("db.t{number:03}").parse().unwrap();
        tables.push(writer.create_table(&name, creation).await.unwrap());
    }
    let catalog = Catalog::connect(&config).await.unwrap().for_writer();
    let look = async || catalog.indexed_tables("mark", Duration::from_secs(3600)).await.unwrap();
    assert_eq!(look().await, []);
    std::fs::create_dir(folder.path().join("_lakepin")).unwrap();
    for table in tables.iter().step_by(8) {
        let marker = writer.marker_of(table.metadata.uuid(), table.metadata.location());
        std::fs::write(marker.unwrap(), "state").unwrap();
    }
    // In turn, these calls would read 48 of the 80 markers.
    look().await;
    look().await;
    assert_eq!(look().await.len(), 10);
}

#[tokio::test]
async fn a_namespace_that_fails_hides_no_other_and_is_soon_asked_again() {
    let (server, writer, catalog, tables) = many_tables(|n| format!("n{}.t{n}", n / 4)).await;
    for table in [&tables[3], &tables[7]] {
        writer.commit(table, Vec::new(), vec![set("mark", "")]).await.unwrap();
    }
    let look = async |spacing| catalog.indexed_tables("mark", spacing).await.unwrap().len();
    server.lock().broken = Some("n0");
    let paced = Duration::from_nanos(1);
    for _ in 0..20 {
        assert_eq!(look(paced).await, 1);
    }
    server.lock().broken = None;
    for _ in 0..30 {
        look(paced).await;
    }
    assert_eq!(look(paced).await, 2);
    server.lock().broken = Some("n0");
    assert_eq!(look(Duration::ZERO).await, 2);
}

#[tokio::test]
async fn one_failed_look_at_the_start_is_repeated_without_the_survey() {
    for fault in [
        ("/n7/tables/t", 503, ""),
        ("/n7/tables/t", 403, r#"{"error": {"type": "ForbiddenException"}}"#),
        ("/n7/tables", 404, "404 page not found"),
    ] {
        let (server, writer, catalog, tables) = many_tables(|n| format!("n{n}.t")).await;
        writer.commit(&tables[7], Vec::new(), vec![set("mark", "")]).await.unwrap();
        let look =
            async || catalog.indexed_tables("mark", Duration::from_secs(3600)).await.unwrap();
        server.lock().fault = Some(fault);
        assert_eq!(look().await, []);
        server.lock().fault = None;
        finds_a_table(&catalog).await;
        // Nor does a failure make a sweep forget the table.
        server.lock().fault = Some(fault);
        let found = catalog.indexed_tables("mark", Duration::ZERO).await.unwrap();
        assert_eq!(found, [tables[7].name.clone()], "{fault:?}");
    }
}

#[tokio::test]
async fn a_namespace_whose_listing_takes_long_hides_no_other() {
    let (server, writer, catalog, tables) = many_tables(|n| format!("n{}.t{n}", n / 50)).await;
    writer.commit(&tables[70], Vec::new(), vec![set("mark", "")]).await.unwrap();
    server.lock().slow = Some("n0");
    finds_a_table(&catalog).await;
}

#[tokio::test]
async fn a_marker_that_was_refused_once_is_read_again() {
    let (server, catalog, table) = with_table().await;
    let marker = catalog.marker_of(table.metadata.uuid(), table.metadata.location());
    server.lock().markers.insert(marker.unwrap(), "state");
    server.lock().is_store_closed = true;
    assert_eq!(catalog.indexed_tables("mark", Duration::ZERO).await.unwrap(), []);
    server.lock().is_store_closed = false;
    finds_a_table(&catalog).await;
}

/// Waits until an indexed table is found with no help from the survey.
async fn finds_a_table(catalog: &Catalog) {
    let found = async {
        while catalog.indexed_tables("mark", Duration::from_secs(3600)).await.unwrap().is_empty() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), found).await.unwrap();
}

/// A process with a policy, on a catalog in which `arms.t` shares its folder with `people.pay`.
struct Guarded {
    server: Arc<Mutex<Server>>,
    catalog: Catalog,
    table: Table,
}

impl Guarded {
    /// The readers of a namespace may read all its tables. `fault` holds from the start.
    async fn start(fault: Option<(&'static str, u16, &'static str)>) -> Self {
        Self::start_with(|server| server.fault = fault).await
    }

    async fn start_with(set_faults: impl FnOnce(&mut Server)) -> Self {
        let (server, config) = start().await;
        let writer = Catalog::connect(&config).await.unwrap().for_writer();
        for name in ["arms.t", "people.pay"].map(|name| name.parse().unwrap()) {
            writer.create_table(&name, creation("s3://lake/frames".into())).await.unwrap();
        }
        set_faults(&mut server.lock());
        let readers: Readers = Arc::new(|a: &TableName, b: &TableName| a.namespace == b.namespace);
        let config = CatalogConfig { readers: Some(readers), ..config };
        let catalog = Catalog::connect(&config).await.unwrap().for_writer();
        let table = catalog.load(&"arms.t".parse().unwrap()).await.unwrap();
        catalog.learn_homes("mark").await.unwrap();
        Self { server, catalog, table }
    }

    /// Whether `arms.t` may show a file of that folder, or none while that is unknown.
    fn shows(&self) -> Option<bool> {
        let confines = self.table.storage.confines().ok()?.unwrap();
        Some(confines.objection_to("s3://lake/frames/data/f").is_none())
    }

    /// Lets time pass until `shows` gives `wanted`. It must not give `never` meanwhile.
    async fn comes_to(&self, wanted: Option<bool>, never: Option<bool>) {
        for _ in 0..3000 {
            assert_ne!(self.shows(), never);
            if self.shows() == wanted {
                return;
            }
            skip(1).await;
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        panic!("it stays at {:?}", self.shows());
    }
}

#[tokio::test]
async fn a_policy_stays_closed_while_a_tables_home_is_unknown() {
    for fault in [
        ("/people/tables/pay", 503, ""),
        ("/people/tables/pay", 404, "404 page not found"),
        ("/people/tables", 503, ""),
        ("/people/tables", 404, "404 page not found"),
        ("/people/tables", 403, "Forbidden"),
    ] {
        let guarded = Guarded::start(Some(fault)).await;
        assert_eq!(guarded.shows(), None, "{fault:?}");
        guarded.server.lock().fault = None;
        guarded.comes_to(Some(false), Some(true)).await;
        // Nor does a failure make it forget.
        guarded.server.lock().fault = Some(fault);
        for _ in 0..2 {
            guarded.catalog.indexed_tables("mark", Duration::ZERO).await.unwrap();
        }
        assert_eq!(guarded.shows(), Some(false), "{fault:?}");
    }
}

#[tokio::test]
async fn a_policy_follows_the_catalog_unasked_and_closes_if_that_stays_unknown() {
    let guarded = Guarded::start(None).await;
    let key = |namespace: &str| (namespace.to_owned(), "pay".to_owned());
    let hand_over = |from, to| {
        let tables = &mut guarded.server.lock().tables;
        let table = tables.remove(&key(from)).unwrap();
        tables.insert(key(to), table);
    };
    assert_eq!(guarded.shows(), Some(false));
    hand_over("people", "arms");
    while guarded.shows() != Some(true) {
        skip(20).await;
        guarded.catalog.learn_homes("mark").await.unwrap();
    }
    guarded.server.lock().fault = Some(("/people/tables", 503, ""));
    hand_over("arms", "people");
    guarded.comes_to(None, Some(false)).await;
    guarded.server.lock().fault = None;
    guarded.comes_to(Some(false), Some(true)).await;
}

#[tokio::test]
async fn tables_that_are_opened_together_share_one_slow_sweep() {
    let Guarded { server, catalog, .. } = Guarded::start(None).await;
    let requests = server.lock().requests;
    server.lock().slow = Some("people");
    skip(5).await;
    futures::future::try_join_all((0..10).map(|_| catalog.learn_homes("mark"))).await.unwrap();
    // A sweep takes eight requests, and it may be time for the next on a slow machine.
    assert!(server.lock().requests - requests <= 3 * 8);
}

#[tokio::test]
async fn a_table_that_the_catalog_hides_for_good_closes_no_other() {
    let forbidden = r#"{"error": {"type": "ForbiddenException"}}"#;
    for path in ["/people/tables", "/people/tables/pay"] {
        assert_eq!(Guarded::start(Some((path, 403, forbidden))).await.shows(), Some(true));
    }
}

#[tokio::test]
async fn one_refusal_at_the_start_opens_no_other_table() {
    let forbidden = r#"{"error": {"type": "ForbiddenException"}}"#;
    let missing = r#"{"error": {"type": "NotFoundException"}}"#;
    for fault in [
        ("/people/tables", 403, forbidden),
        ("/people/tables/pay", 403, forbidden),
        ("/people/tables/pay", 500, missing),
    ] {
        let once = |it: &mut Server| (it.fault, it.is_fault_brief) = (Some(fault), true);
        assert_eq!(Guarded::start_with(once).await.shows(), Some(false), "{fault:?}");
    }
}

#[tokio::test]
async fn a_paced_survey_finds_a_table_in_a_new_namespace() {
    let (server, writer, catalog, _) = many_tables(|n| format!("n{n}.t")).await;
    let look = async || catalog.indexed_tables("mark", Duration::from_nanos(1)).await.unwrap();
    for _ in 0..10 {
        assert_eq!(look().await, []);
    }
    let name = "new.t".parse().unwrap();
    let table = writer.create_table(&name, creation("s3://lake/frames".into())).await.unwrap();
    writer.commit(&table, Vec::new(), vec![set("mark", "")]).await.unwrap();
    let (before, mut calls) = (server.lock().whole_loads, 0);
    while look().await.is_empty() {
        calls += 1;
        assert!(calls < 400);
    }
    assert!(server.lock().whole_loads - before <= calls + 1);
}

#[tokio::test]
async fn only_the_catalogs_own_word_makes_a_table_absent() {
    let (server, catalog, table) = with_table().await;
    let absent = Error::NoSuchTable(table.name.clone());
    for (body, is_absent) in [
        ("404 page not found", false),
        (r#"{"message": "no Route matched with those values"}"#, false),
        (r#"{"error": {"type": "NoSuchWarehouseException"}}"#, false),
        (r#"{"error": {"type": "NoSuchTableException"}}"#, true),
        (r#"{"error": {"type": "NamespaceNotFound"}}"#, true),
        (r#"{"error": {"type": "no_such_table"}}"#, true),
    ] {
        server.lock().fault = Some(("", 404, body));
        let errors = [
            catalog.load(&table.name).await.unwrap_err(),
            catalog.commit(&table, Vec::new(), vec![set("a", "b")]).await.unwrap_err(),
            catalog.drop_table(&table.name).await.unwrap_err(),
        ];
        for error in errors {
            assert_eq!((error == absent, error.is_transient()), (is_absent, !is_absent), "{body}");
        }
    }
    // This server's own 404 has no type, so a listing decides.
    server.lock().fault = Some(("%3B", 404, ""));
    assert!(catalog.load(&table.name).await.unwrap_err().is_transient());
    server.lock().fault = None;
    catalog.drop_table(&table.name).await.unwrap();
    assert_eq!(catalog.load(&table.name).await.unwrap_err(), absent);
}

#[tokio::test]
async fn nothing_is_sent_until_the_time_that_the_catalog_names() {
    let (server, catalog, table) = with_table().await;
    server.lock().retry_after = Some("120");
    assert!(catalog.load(&table.name).await.unwrap_err().to_string().contains("429"));
    let requests = server.lock().requests;
    skip(60).await;
    assert!(catalog.load(&table.name).await.unwrap_err().is_transient());
    assert_eq!(server.lock().requests, requests);
    skip(60).await;
    catalog.load(&table.name).await.unwrap();
}

#[tokio::test]
async fn a_commit_that_is_forbidden_is_not_worth_a_retry() {
    let (server, catalog, table) = with_table().await;
    server.lock().is_read_only = true;
    let outcome = catalog.commit(&table, Vec::new(), vec![set("a", "b")]).await;
    assert!(matches!(outcome, Err(Error::Denied(_))), "{outcome:?}");
}
