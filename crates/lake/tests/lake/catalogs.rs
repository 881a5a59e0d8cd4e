//! One suite for every kind of catalog, and what is particular to the SQL ones.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::{HeaderMap, Uri};
use bytes::Bytes;
use iceberg::spec::{SnapshotReference, SnapshotRetention};
use iceberg::{TableRequirement, TableUpdate};
use lakepin_lake::{Catalog, CatalogConfig, Error, Table, TableName};
use parking_lot::Mutex;

use crate::writer::{creation, new_head, sqlite};
use crate::{s3_settings, serve};

pub fn set(key: &str, value: &str) -> TableUpdate {
    TableUpdate::SetProperties { updates: [(key.to_owned(), value.to_owned())].into() }
}

pub fn tag(name: &str, snapshot_id: i64) -> TableUpdate {
    let reference = SnapshotReference::new(
        snapshot_id,
        SnapshotRetention::Tag { max_ref_age_ms: Some(1 << 40) },
    );
    TableUpdate::SetSnapshotRef { ref_name: name.to_owned(), reference }
}

/// Adds one to a property, guarded by a tag that is named after its value.
async fn increment(catalog: Catalog, name: TableName) {
    loop {
        let table = catalog.load(&name).await.unwrap();
        let count: u32 = table.metadata.properties()["count"].parse().unwrap();
        let (old, new) = (format!("at-{count}"), format!("at-{}", count + 1));
        let guard =
            TableRequirement::RefSnapshotIdMatch { r#ref: old.clone(), snapshot_id: Some(1) };
        let updates = vec![
            set("count", &(count + 1).to_string()),
            tag(&new, 1),
            TableUpdate::RemoveSnapshotRef { ref_name: old },
        ];
        match catalog.commit(&table, vec![guard], updates).await {
            Ok(_) => return,
            Err(error) => assert!(matches!(error, Error::Conflict(_)), "{error}"),
        }
    }
}

/// `inner` is the name of a second table, which has a dot if the catalog nests namespaces.
pub async fn conforms(catalog: &Catalog, inner: &str) {
    let folder = tempfile::tempdir().unwrap();
    let namespace = format!("n{}", fastrand::u64(..));
    let create = async |name: &TableName| {
        catalog
            .create_table(
                name,
                creation(format!("file://{}/{}", folder.path().display(), name.name)),
            )
            .await
    };
    let [name, nested] =
        ["frames", inner].map(|name| format!("{namespace}.{name}").parse().unwrap());
    assert_eq!(catalog.load(&name).await.unwrap_err(), Error::NoSuchTable(name.clone()));
    let table = create(&name).await.unwrap();
    assert_eq!(create(&name).await.unwrap_err(), Error::TableExists(name.clone()));
    let other = create(&nested).await.unwrap();
    let ours = |names: Vec<TableName>| {
        names.into_iter().filter(|n| n.namespace[0] == namespace).collect::<Vec<_>>()
    };
    assert_eq!(ours(catalog.list_tables().await.unwrap()), [name.clone(), nested.clone()]);
    assert!(Arc::ptr_eq(&catalog.load(&name).await.unwrap().metadata, &table.metadata));

    let mut updates = new_head(&table.metadata, "file:///unread".into());
    updates.extend([tag("at-0", 1), set("count", "0")]);
    catalog.commit(&table, Vec::new(), updates).await.unwrap();
    let racers = (0..8).map(|_| tokio::spawn(increment(catalog.clone(), name.clone())));
    futures::future::try_join_all(racers).await.unwrap();
    // A stale view is no obstacle where nothing is required of it.
    let table = catalog.commit(&table, Vec::new(), vec![set("late", "yes")]).await.unwrap();
    assert_eq!(table.metadata.properties()["count"], "8");
    assert_eq!(table.refs.keys().collect::<Vec<_>>(), ["at-8", "main"]);

    assert_eq!(
        ours(catalog.indexed_tables("count", Duration::ZERO).await.unwrap()),
        std::slice::from_ref(&name)
    );
    catalog.commit(&other, Vec::new(), vec![set("count", "0")]).await.unwrap();
    assert_eq!(
        ours(catalog.indexed_tables("count", Duration::ZERO).await.unwrap()),
        [name.clone(), nested.clone()]
    );

    catalog.drop_table(&name).await.unwrap();
    create(&name).await.unwrap();
    let stale = catalog.commit(&table, Vec::new(), vec![set("late", "again")]).await;
    assert!(matches!(stale, Err(Error::Conflict(_))), "{stale:?}");
    for name in [name, nested] {
        catalog.drop_table(&name).await.unwrap();
    }
}

#[tokio::test]
async fn sqlite_conforms() {
    conforms(&sqlite(&tempfile::tempdir().unwrap()).await, "inner.clips").await;
}

#[tokio::test]
async fn outside_catalogs_conform() {
    let (nested, flat) = ("inner.clips", "inner_clips");
    for (kind, inner) in [("POSTGRES", nested), ("REST", nested), ("GLUE", flat), ("HIVE", flat)] {
        let Ok(uri) = std::env::var(format!("LAKEPIN_TEST_{kind}")) else { continue };
        // That metastore lacks HIVE-26882, so only a command commits to it.
        let is_command = kind == "HIVE";
        let properties = vec![("risk-late-commits".into(), "true".into())];
        let config =
            CatalogConfig { create: true, is_command, properties, ..CatalogConfig::new(uri) };
        conforms(&Catalog::connect(&config).await.unwrap().for_writer(), inner).await;
    }
}

#[tokio::test]
async fn a_table_whose_own_name_holds_a_dot_is_found_as_it_is_written() {
    let folder = tempfile::tempdir().unwrap();
    let name = TableName { namespace: vec!["db".into()], name: "frames.v2".into() };
    let creation = creation(format!("{}/t", folder.path().display()));
    sqlite(&folder).await.create_table(&name, creation).await.unwrap();
    let catalog = sqlite(&folder).await;
    let table = catalog.load(&"db.frames.v2".parse().unwrap()).await.unwrap();
    assert_eq!(catalog.commit(&table, Vec::new(), vec![set("a", "b")]).await.unwrap().name, name);
    let absent: TableName = "db.frames.v3".parse().unwrap();
    assert_eq!(catalog.load(&absent).await.unwrap_err(), Error::NoSuchTable(absent));
}

#[tokio::test]
async fn a_name_is_never_taken_for_sql() {
    let folder = tempfile::tempdir().unwrap();
    let namespace = vec![format!("n{}", fastrand::u64(..))];
    let named = |name: &str| TableName { namespace: namespace.clone(), name: name.to_owned() };
    for catalog in sql_catalogs(&folder).await {
        for name in ["plain", "it's", r"back\", r"\' OR ''='", "$1 ? --;", "é"].map(named) {
            assert_eq!(catalog.load(&name).await.unwrap_err(), Error::NoSuchTable(name.clone()));
            let location = format!("{}/it's", folder.path().display());
            let table = catalog.create_table(&name, creation(location)).await.unwrap();
            catalog.commit(&table, Vec::new(), vec![set("a", "b")]).await.unwrap();
            assert!(catalog.list_tables().await.unwrap().contains(&name));
        }
        for name in ["plain\0", "' OR 1 = 1 --"].map(named) {
            assert_eq!(catalog.load(&name).await.unwrap_err(), Error::NoSuchTable(name.clone()));
        }
    }
}

async fn sql_catalogs(folder: &tempfile::TempDir) -> Vec<Catalog> {
    let mut catalogs = vec![sqlite(folder).await];
    if let Ok(uri) = std::env::var("LAKEPIN_TEST_POSTGRES") {
        let config = CatalogConfig { create: true, ..CatalogConfig::new(uri) };
        catalogs.push(Catalog::connect(&config).await.unwrap().for_writer());
    }
    catalogs
}

async fn table_in(catalog: &Catalog, folder: &tempfile::TempDir, name: &str) -> Table {
    let location = format!("{}/{name}", folder.path().display());
    catalog.create_table(&format!("db.{name}").parse().unwrap(), creation(location)).await.unwrap()
}

#[tokio::test]
async fn on_a_sql_catalog_a_commit_that_lost_a_race_wins_the_next() {
    let folder = tempfile::tempdir().unwrap();
    for catalog in sql_catalogs(&folder).await {
        let table = table_in(&catalog, &folder, &format!("t{}", fastrand::u64(..))).await;
        // More than the pool has connections, and than a commit has tries.
        let commit = |n| catalog.commit(&table, Vec::new(), vec![set(&format!("key-{n}"), "")]);
        futures::future::try_join_all((0..16).map(commit)).await.unwrap();
        let after = catalog.load(&table.name).await.unwrap();
        assert_eq!(
            after.metadata.properties().keys().filter(|it| it.starts_with("key-")).count(),
            16
        );
        assert!(catalog.take_writers_wait(&table.name) > Duration::ZERO);
        assert_eq!(catalog.take_writers_wait(&table.name), Duration::ZERO);
    }
}

#[tokio::test]
async fn an_unreadable_table_hides_no_other() {
    let folder = tempfile::tempdir().unwrap();
    let catalog = sqlite(&folder).await;
    let (corrupt, gone) =
        (table_in(&catalog, &folder, "a").await, table_in(&catalog, &folder, "b").await);
    std::fs::write(&*corrupt.metadata_location, "{").unwrap();
    std::fs::remove_file(&*gone.metadata_location).unwrap();
    let sound = table_in(&catalog, &folder, "c").await;
    catalog.commit(&sound, Vec::new(), vec![set("mark", "")]).await.unwrap();
    let catalog = sqlite(&folder).await;
    assert_eq!(catalog.indexed_tables("mark", Duration::ZERO).await.unwrap(), [sound.name]);
    assert!(matches!(catalog.load(&corrupt.name).await, Err(Error::Unreadable(_))));
    assert!(matches!(catalog.load(&gone.name).await, Err(Error::Missing(_))));
}

#[tokio::test]
async fn our_commits_keep_unknown_fields_and_follow_the_tables_settings() {
    let folder = tempfile::tempdir().unwrap();
    let table = table_in(&sqlite(&folder).await, &folder, "t").await;
    let json = std::fs::read_to_string(&*table.metadata_location).unwrap();
    let unknown = r#""from-the-future":[1.10,99999999999999999999]"#;
    std::fs::write(&*table.metadata_location, json.replacen('{', &format!("{{{unknown},"), 1))
        .unwrap();
    let catalog = sqlite(&folder).await;
    let settings = vec![
        set("write.metadata.previous-versions-max", "2"),
        set("write.metadata.delete-after-commit.enabled", "true"),
    ];
    let table = catalog.commit(&table, Vec::new(), settings).await.unwrap();
    assert!(std::fs::read_to_string(&*table.metadata_location).unwrap().contains(unknown));
    for _ in 0..5 {
        catalog
            .commit(&table, Vec::new(), vec![set("write.metadata.compression-codec", "gzip")])
            .await
            .unwrap();
    }
    let table = sqlite(&folder).await.load(&table.name).await.unwrap();
    assert!(
        table.metadata_location.contains("/00006-")
            && table.metadata_location.ends_with(".gz.metadata.json")
    );
    // The writers' next commit finds all of them in the log, and deletes those that it wants to.
    assert_eq!(table.metadata.metadata_log().len(), 6);
    assert_eq!(std::fs::read_dir(folder.path().join("t/metadata")).unwrap().count(), 7);
}

#[tokio::test]
async fn bad_settings_are_refused_without_quoting_secrets() {
    for (uri, cause) in [
        ("sqlite:///no/such.db", "four slashes"),
        ("mysql://u:hush@127.0.0.1/db", "sqlite:///"),
        ("postgres://u:hush@127.0.0.1:x/db", "port"),
        ("postgres://u:hush@/db?host=127.0.0.1&host=127.0.0.2", "several hosts"),
    ] {
        let config = CatalogConfig { token: Some("hush".into()), ..CatalogConfig::new(uri) };
        let error = Catalog::connect(&config).await.err().unwrap().to_string();
        assert!(error.contains(cause) && !format!("{error}{config:?}").contains("hush"), "{error}");
    }
}

#[tokio::test]
async fn a_metadata_file_lies_where_the_table_says_and_is_encrypted_as_it_says() {
    let written = Arc::new(Mutex::new((String::new(), HeaderMap::new())));
    let note = async |last: State<Arc<Mutex<_>>>, uri: Uri, headers: HeaderMap, _: Bytes| {
        *last.lock() = (uri.path().to_owned(), headers);
        [("etag", "1")]
    };
    let s3 = serve(Router::new().fallback(note).with_state(written.clone())).await;
    let folder = tempfile::tempdir().unwrap();
    let config = CatalogConfig {
        create: true,
        properties: s3_settings(&s3, "key").into_iter().collect(),
        ..CatalogConfig::new(format!("sqlite:///{}/catalog.db", folder.path().display()))
    };
    let catalog = Catalog::connect(&config).await.unwrap().for_writer();
    for (kind, sent) in [("kms", Some("aws:kms")), ("custom", None)] {
        let mut creation = creation("s3://lake/frames".into());
        let properties = [("s3.sse.type", kind), ("write.metadata.path", "notes/")];
        creation.properties = properties.map(|(key, value)| (key.into(), value.into())).into();
        let table = catalog.create_table(&format!("db.{kind}").parse().unwrap(), creation).await;
        catalog.commit(&table.unwrap(), Vec::new(), vec![set("ours", "yes")]).await.unwrap();
        let (path, headers) = written.lock().clone();
        assert!(path.starts_with("/lake/frames/notes/00001-"), "{path}");
        let encryption = headers.iter().find(|(name, _)| name.as_str().contains("encryption"));
        assert_eq!(encryption.map(|(_, value)| value.to_str().unwrap()), sent);
    }
}
