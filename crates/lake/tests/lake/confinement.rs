//! Nothing that a table's writer controls decides where we connect, or as whom.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::{HeaderMap, Method, Uri};
use bytes::Bytes;
use iceberg::TableUpdate;
use lakepin_lake::{Catalog, CatalogConfig, Error, Table};
use parking_lot::Mutex;
use tempfile::TempDir;

use crate::catalogs::set;
use crate::writer::creation;
use crate::{s3_settings, serve};

const KMS_KEY_HEADER: &str = "x-amz-server-side-encryption-aws-kms-key-id";

type Requests = Arc<Mutex<Vec<String>>>;

/// An S3 server that notes each request as its method, its path and its keys.
async fn store() -> (String, Requests) {
    let note =
        async |seen: State<Requests>, method: Method, uri: Uri, head: HeaderMap, body: Bytes| {
            let text = |name| head.get(name).map_or("", |value| value.to_str().unwrap());
            let key = text("authorization").split(['=', '/']).nth(1).unwrap_or("anonymous");
            let deleted = str::from_utf8(&body).unwrap().split("<Key>").nth(1).unwrap_or_default();
            let path = format!("{}{deleted}", uri.path());
            let (token, kms) = (text("x-amz-security-token"), text(KMS_KEY_HEADER));
            seen.lock().push(format!("{method} {path} as {key}:{token}{kms}"));
            ([("etag", "1")], "<DeleteResult><Deleted><Key/></Deleted></DeleteResult>")
        };
    let requests = Requests::default();
    (serve(Router::new().fallback(note).with_state(requests.clone())).await, requests)
}

struct Lake {
    catalog: Catalog,
    table: Table,
    requests: Requests,
    folder: TempDir,
}

/// A table at `s3://lake/db/t`, whose writer has then set `properties`.
async fn lake(config: CatalogConfig, properties: &[(&str, &str)]) -> Lake {
    let ((url, requests), folder) = (store().await, tempfile::tempdir().unwrap());
    let config = CatalogConfig {
        uri: format!("sqlite:///{}/catalog.db", folder.path().display()),
        properties: s3_settings(&url, "ours").into_iter().chain(config.properties).collect(),
        create: true,
        ..config
    };
    let catalog = Catalog::connect(&config).await.unwrap().for_writer();
    let (name, creation) = ("db.t".parse().unwrap(), creation("s3://lake/db/t".into()));
    let table = catalog.create_table(&name, creation).await.unwrap();
    let updates = properties.iter().map(|(key, value)| set(key, value)).collect();
    let table = catalog.commit(&table, Vec::new(), updates).await.unwrap();
    requests.lock().clear();
    Lake { catalog, table, requests, folder }
}

impl Lake {
    /// Whether each way to reach a file reaches `location`. They must agree.
    async fn reaches(&self, location: &str) -> bool {
        let storage = self.table.storage_for(location);
        let outcomes = [
            storage.put(location, "bytes".into()).await,
            storage.put_if_absent(location, "bytes".into()).await.map(drop),
            storage.replace(location, "bytes".into(), None).await.map(drop),
            storage.get(location).await.map(drop),
            storage.get_range(location, 0..1).await.map(drop),
            storage.get_if_changed(location, None).await.map(drop),
            storage.size(location).await.map(drop),
            storage.delete(location).await,
            storage.list(location).await.map(drop),
            storage.delete_folder(location).await,
        ];
        let refused = outcomes.map(|outcome| {
            matches!(outcome, Err(Error::Unreadable(why)) if why.contains("--allow-location"))
        });
        assert!(refused.iter().all(|one| *one == refused[0]), "{location}: {refused:?}");
        !refused[0]
    }
}

#[tokio::test]
async fn a_tables_properties_choose_no_server_and_no_role() {
    let (other, astray) = store().await;
    let region = format!("x@{}/", other.trim_start_matches("http://"));
    let properties = [
        ("s3.endpoint", &*other),
        ("s3.proxy-uri", &other),
        ("s3.signer.uri", &other),
        ("s3.region", &region),
        ("client.region", &region),
        ("s3.force-virtual-addressing", "true"),
        ("s3.role-arn", "arn:aws:iam::123456789012:role/admin"),
        ("client.profile-name", "admin"),
    ];
    let lake = lake(CatalogConfig::default(), &properties).await;
    lake.table.storage.get("s3://lake/db/t/a").await.unwrap();
    assert_eq!(lake.requests.lock()[0], "GET /lake/db/t/a as ours:hush-session");
    assert_eq!(*astray.lock(), [""; 0]);
}

#[tokio::test]
async fn credentials_come_whole_from_one_source() {
    let keys = |start: &str| ["access-key-id", "secret-access-key"].map(|k| format!("{start}.{k}"));
    let ([id, secret], [client_id, client_secret]) = (keys("s3"), keys("client"));
    for (properties, used) in [
        (vec![(&*id, "its"), (&secret, "hush")], Ok("its:")),
        (vec![(&id, "its"), (&secret, "hush"), ("s3.session-token", "t")], Ok("its:t")),
        (vec![(&id, "its"), (&secret, "hush"), ("client.session-token", "t")], Ok("its:")),
        (vec![(&client_id, "its"), (&client_secret, "hush")], Ok("its:")),
        (vec![("s3.session-token", "stray")], Ok("ours:hush-session")),
        (vec![(&id, "its")], Err("must be set together")),
        (vec![(&id, "its\r\nhost: x"), (&secret, "hush")], Err("control character")),
    ] {
        let lake = lake(CatalogConfig::default(), &properties).await;
        match (lake.table.storage.get("s3://lake/db/t/a").await, used) {
            (Ok(_), Ok(used)) => {
                assert_eq!(lake.requests.lock()[0], format!("GET /lake/db/t/a as {used}"))
            }
            (Err(error), Err(cause)) => assert!(error.to_string().contains(cause), "{error}"),
            other => panic!("{properties:?}: {other:?}"),
        }
    }
}

#[tokio::test]
async fn a_table_chooses_its_encryption_only_if_the_operator_has_not() {
    let kms = |key| [("s3.sse.type", "kms"), ("s3.sse.key", key)];
    for (operators, tables, used) in [
        (&[][..], &kms("+its")[..], "its"),
        (&kms("+ours"), &kms("+its"), "ours"),
        (&kms("+ours"), &[("s3.sse.type", "none")], "ours"),
    ] {
        let properties = operators.iter().map(|&(key, value)| (key.into(), value.into())).collect();
        let lake = lake(CatalogConfig { properties, ..CatalogConfig::default() }, tables).await;
        lake.table.storage.put("s3://lake/db/t/a", "bytes".into()).await.unwrap();
        assert_eq!(
            *lake.requests.lock(),
            [format!("PUT /lake/db/t/a as ours:hush-session+{used}")]
        );
    }
}

#[tokio::test]
async fn by_default_a_table_reaches_only_its_own_folder() {
    let lake = lake(CatalogConfig::default(), &[]).await;
    let moved = TableUpdate::SetLocation { location: "s3://other/t".into() };
    let table = lake.catalog.commit(&lake.table, Vec::new(), vec![moved]).await.unwrap();
    let lake = Lake { table, ..lake };
    let secret = lake.folder.path().join("secret");
    std::fs::write(&secret, "hush").unwrap();
    lake.requests.lock().clear();
    let secret = secret.to_str().unwrap();
    for location in [
        secret,
        &format!("file://{secret}"),
        "s3://other/t/a",
        "s3://lake2/db/t/a",
        "s3://lake/imports/a",
    ] {
        assert!(!lake.reaches(location).await, "{location}");
        assert!(lake.table.storage.source(&location.into(), 5).is_err(), "{location}");
    }
    assert_eq!(*lake.requests.lock(), [""; 0]);
    assert_eq!(std::fs::read(secret).unwrap(), b"hush");
    assert!(lake.reaches("s3a://lake/db/t/imports/a").await);
}

#[tokio::test]
async fn an_index_may_lie_anywhere_in_the_bucket_unless_the_operator_says_none() {
    for (allowed, is_reached) in [("s3://more", true), ("none", false)] {
        let config =
            CatalogConfig { allowed_locations: vec![allowed.into()], ..Default::default() };
        let lake = lake(config, &[]).await;
        let file = format!("s3://lake/indexes/{}/a", lake.table.metadata.uuid());
        assert_eq!(lake.reaches(&file).await, is_reached);
        assert!(!lake.reaches(&file.replace("lake", "other")).await);
        assert!(lake.table.storage.source(&file.into(), 5).is_err());
    }
}

#[tokio::test]
async fn an_index_that_a_move_has_left_behind_lies_in_a_bucket_that_the_table_may_use() {
    let allowed_locations = vec!["none".into(), "s3://old/db/t".into()];
    let lake = lake(CatalogConfig { allowed_locations, ..Default::default() }, &[]).await;
    let (own, other) = (lake.table.metadata.uuid(), uuid::Uuid::nil());
    for (file, is_reached) in [
        (format!("s3://lake/first/_lakepin/t-{own}/a"), true),
        (format!("s3://old/db/_lakepin/{own}.json"), true),
        (format!("s3://old/db/_lakepin/t-{other}/a"), false),
        (format!("s3://more/db/_lakepin/t-{own}/a"), false),
    ] {
        assert_eq!(lake.reaches(&file).await, is_reached, "{file}");
        assert!(lake.table.storage.source(&file.into(), 5).is_err());
    }
}

#[tokio::test]
async fn a_link_leads_out_of_no_local_tables_folder() {
    let folder = tempfile::tempdir().unwrap();
    let place = |name: &str| format!("{}/{name}", folder.path().display());
    let link = |target, name| std::os::unix::fs::symlink(place(target), place(name)).unwrap();
    std::fs::create_dir_all(place("disk/t")).unwrap();
    link("disk", "db");
    let catalog = crate::writer::sqlite(&folder).await;
    let table = catalog.create_table(&"db.t".parse().unwrap(), creation(place("db/t"))).await;
    let storage = table.unwrap().storage;
    for file in ["secret", "disk/t/own"] {
        std::fs::write(place(file), "bytes").unwrap();
    }
    link("secret", "db/t/file");
    link("", "db/t/folder");
    for file in ["db/t/file", "db/t/folder/secret", "db/t/folder/new"] {
        assert!(storage.source(&place(file).into(), 5).is_err(), "{file}");
        assert!(matches!(storage.get(&place(file)).await, Err(Error::Unreadable(_))), "{file}");
    }
    let own = storage.source(&place("db/t/own").into(), 5).unwrap();
    assert!((own.store)().is_ok());
    std::fs::remove_file(place("db/t/own")).unwrap();
    link("secret", "db/t/own");
    assert!((own.store)().is_err());
}

#[tokio::test]
async fn the_operator_widens_that() {
    let places = ["lake/db/t/a", "lake/db/_lakepin/a", "lake/db/t2/a", "more/a/b", "more/ab"];
    for (allowed, index_location, reached) in [
        (vec!["none"], None, [true, true, false, false, false]),
        (vec!["s3://more/a/"], None, [true, true, false, true, false]),
        (vec!["s3://lake", "s3://more"], None, [true; 5]),
        (vec![], Some("s3://more/a"), [true, true, false, true, false]),
    ] {
        let config = CatalogConfig {
            allowed_locations: allowed.iter().map(|folder| (*folder).to_owned()).collect(),
            index_location: index_location.map(str::to_owned),
            ..CatalogConfig::default()
        };
        let lake = lake(config, &[]).await;
        for (place, reached) in places.into_iter().zip(reached) {
            let gives_rows = lake.table.storage.source(&format!("s3://{place}").into(), 5).is_ok();
            let is_for_indexes = (place.contains("_lakepin") && !allowed.contains(&"s3://lake"))
                || (place == "more/a/b" && index_location.is_some());
            assert_eq!(gives_rows, reached && !is_for_indexes, "{allowed:?} {place}");
            assert_eq!(
                lake.reaches(&format!("s3://{place}")).await,
                reached,
                "{allowed:?} {place}"
            );
        }
    }
}

#[tokio::test]
async fn a_commit_writes_and_deletes_only_beside_the_catalogs_file() {
    let folder = tempfile::tempdir().unwrap();
    let place = |name: &str| format!("{}/{name}", folder.path().display());
    let catalog = crate::writer::sqlite(&folder).await;
    let table = catalog.create_table(&"db.t".parse().unwrap(), creation(place("t"))).await.unwrap();
    let victims = [place("other.metadata.json"), place("t/metadata/manifest.avro")];
    victims.iter().for_each(|victim| std::fs::write(victim, "").unwrap());
    let mut json: serde_json::Value =
        serde_json::from_slice(&std::fs::read(&*table.metadata_location).unwrap()).unwrap();
    let entry = |file| serde_json::json!({"metadata-file": file, "timestamp-ms": 1});
    json["metadata-log"] = victims.iter().map(entry).collect();
    json["location"] = place("moved").into();
    json["properties"] = serde_json::json!({
        "write.metadata.path": place("elsewhere"),
        "write.metadata.previous-versions-max": "1",
        "write.metadata.delete-after-commit.enabled": "true",
    });
    std::fs::write(&*table.metadata_location, json.to_string()).unwrap();

    let catalog = crate::writer::sqlite(&folder).await;
    let table = catalog.commit(&table, Vec::new(), vec![set("a", "b")]).await.unwrap();
    assert!(table.metadata_location.starts_with(&place("t/metadata/00001-")));
    assert!(victims.iter().all(|victim| std::fs::exists(victim).unwrap()));
}
