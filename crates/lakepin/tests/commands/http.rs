//! The routes and their guards.

use arrow::ipc::reader::StreamReader;
use reqwest::{Client, RequestBuilder};
use serde_json::{Value, json};

use crate::lake::{Lake, ROWS, TABLE, eventually, until_ready};

async fn send(request: RequestBuilder) -> (u16, Value) {
    let response = request.send().await.unwrap();
    (response.status().as_u16(), response.json().await.unwrap())
}

fn references(json: &Value) -> Vec<&str> {
    match json {
        Value::Object(fields) => {
            fields.values().flat_map(references).chain(json["$ref"].as_str()).collect()
        }
        Value::Array(items) => items.iter().flat_map(references).collect(),
        _ => Vec::new(),
    }
}

#[tokio::test]
async fn a_loopback_node_answers_programs_and_explains_every_refusal() {
    let (lake, client) = (Lake::indexed(), Client::new());
    let node = lake.serve(&[]);
    until_ready(&client, node.url()).await;
    let get = |path: &str| client.get(format!("{}{path}", node.url()));
    let search = |body: &str| {
        client.post(format!("{}/v1/tables/{TABLE}/search", node.url())).body(body.to_owned())
    };

    let (status, answer) = send(search(r#"{"count": true}"#).header("origin", node.url())).await;
    assert_eq!((status, &answer["count"]), (200, &json!(ROWS)));
    assert_eq!(send(get("/v1/tables")).await.1["tables"][0]["name"], TABLE);
    assert_eq!(send(get(&format!("/v1/tables/{TABLE}"))).await.1["snapshot"], answer["snapshot"]);

    for (request, status, code) in [
        (search(r#"{"limt": 1}"#), 400, "bad_request"),
        (search(&" ".repeat(9 << 20)), 413, "too_large"),
        (search("{}").header("origin", "https://pages.example"), 401, "unauthorized"),
        (get("/v1/tables").header("host", "pages.example"), 401, "unauthorized"),
        (get("/v1/tables/no.such"), 404, "not_found"),
        (get("/v1/tables/%ff"), 400, "bad_request"),
        (get("/v2"), 404, "not_found"),
        (get(&format!("/v1/tables/{TABLE}/search")), 405, "bad_request"),
    ] {
        let (found, body) = send(request).await;
        assert_eq!((found, &body["error"]["code"]), (status, &json!(code)), "{body}");
    }

    let as_arrow = search("{}").header("accept", "application/vnd.apache.arrow.stream");
    let response = as_arrow.header("x-request-id", "mine").send().await.unwrap();
    assert_eq!(response.headers()["x-request-id"], "mine");
    let bytes = response.bytes().await.unwrap();
    let batch = StreamReader::try_new(&bytes[..], None).unwrap().next().unwrap().unwrap();
    assert!(batch.num_rows() == 10 && batch.schema().metadata.contains_key("snapshot"));

    let metrics = get("/metrics").send().await.unwrap().text().await.unwrap();
    assert!(metrics.contains("lakepin_cache_hits_total{tier=\"memory\"}"), "{metrics}");
    let (_, document) = send(get("/openapi.json")).await;
    assert!(references(&document).contains(&"#/components/schemas/SearchRequest"));
    assert!(references(&document).iter().all(|path| document.pointer(&path[1..]).is_some()));
}

#[tokio::test]
async fn nodes_with_a_token_and_tls_serve_only_its_holders() {
    let lake = Lake::indexed();
    lake.fail(&["serve", "--listen=0.0.0.0:0", "--token=t"], 2, "LAKEPIN_CLUSTER_KEY");
    lake.fail(&["serve", "--listen=0.0.0.0:0", "--token=", "--cluster-key=k"], 2, "LAKEPIN_TOKEN");

    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    std::fs::write(lake.path("cert.pem"), made.cert.pem()).unwrap();
    std::fs::write(lake.path("key.pem"), made.signing_key.serialize_pem()).unwrap();
    let secured = ["--token=t", "--cluster-key=k", "--tls-cert=cert.pem", "--tls-key=key.pem"];
    let first = lake.serve(&secured);
    let second = lake.serve(&[&secured[..], &["--join", first.address()]].concat());
    let trusted = reqwest::Certificate::from_der(made.cert.der()).unwrap();
    let client = Client::builder().add_root_certificate(trusted).build().unwrap();

    let mut answers = Vec::new();
    for node in [&first, &second] {
        until_ready(&client, node.url()).await;
        let tables = || client.get(format!("{}/v1/tables", node.url()));
        assert_eq!(send(tables()).await.0, 401);
        assert_eq!(send(tables().bearer_auth("k")).await.0, 401);
        eventually(async || send(tables().bearer_auth("t")).await.1["tables"][0]["nodes"] == 2)
            .await;
        let url = format!("--url={}", node.address());
        lake.fail(&["search", TABLE, &url, "--tls-cert=cert.pem"], 4, "Bearer");
        answers.push(lake.succeed(&["search", TABLE, &url, "--tls-cert=cert.pem", "--token=t"]));
        let metrics = client.get(format!("{}/metrics", node.url())).bearer_auth("t").send().await;
        assert!(metrics.unwrap().text().await.unwrap().contains("lakepin_cluster_members 2"));
    }
    assert_eq!(answers[0], answers[1]);
}
