//! Starting, restarting and stopping.

use std::net::{TcpListener, TcpStream};
use std::process::Command;

use reqwest::Client;
use rustix::process::Signal;
use serde_json::Value;

use crate::lake::{Lake, Process, TABLE, eventually, signal, until_ready};

/// The first of two free ports, below those that the system hands out.
fn free_ports() -> u16 {
    let is_free = |port| TcpListener::bind(("127.0.0.1", port)).is_ok();
    let mut ports = std::iter::repeat_with(|| fastrand::u16(20_000..30_000));
    ports.find(|port| is_free(*port) && is_free(port + 1)).unwrap()
}

#[tokio::test]
async fn a_command_alone_restarts_a_child_and_children_end_with_the_parent() {
    let (lake, client, port) = (Lake::indexed(), Client::new(), free_ports());
    let token = r#"se"cr$et\'#1"#;
    let listen = format!("--listen=127.0.0.1:{port}");
    let args = ["cluster", "--nodes=2", "--dir=run", &listen, "--token", token];
    let parent = Process::start(&mut lake.command(&args));
    lake.fail(&args, 1, "another cluster");
    lake.fail(&["cluster", "--nodes=1", "--dir=other", &listen], 1, "cannot listen");

    let listing = std::fs::read_to_string(lake.path("run/processes.json")).unwrap();
    assert!(!listing.contains("cr$et"));
    let processes: Vec<Value> = serde_json::from_str(&listing).unwrap();
    assert!(processes.iter().map(|process| &process["role"]).eq(["query", "query", "indexer"]));
    let is_closed = |port| TcpStream::connect(("127.0.0.1", port)).is_err();
    signal(processes[0]["pid"].as_u64().unwrap(), Signal::KILL);
    eventually(async || is_closed(port)).await;

    let words: Vec<String> = serde_json::from_value(processes[0]["command"].clone()).unwrap();
    let foreign = [("LAKEPIN_OIDC_ISSUER", "another"), ("LAKEPIN_TLS_CERT", "/nowhere")];
    let mut command = Command::new(&words[0]);
    let restarted =
        Process::start(command.args(&words[1..]).env_clear().envs(foreign).current_dir("/"));
    assert_eq!(processes[0]["url"], restarted.url());
    until_ready(&client, restarted.url()).await;
    lake.succeed(&["search", TABLE, "--url", restarted.url(), "--token", token]);

    drop(parent);
    eventually(async || is_closed(port + 1)).await;
}

#[tokio::test]
async fn a_node_that_is_told_to_stop_fails_no_query() {
    let (lake, client) = (Lake::indexed(), Client::new());
    let staying = lake.serve(&[]);
    let mut leaving = lake.serve(&["--join", staying.address(), "--drain-ms=5000"]);
    until_ready(&client, staying.url()).await;
    until_ready(&client, leaving.url()).await;

    // As a load balancer would: it sends queries until the port is closed.
    let query = async |url: &str| {
        let body = r#"{"vector": {"like": "frame_id = 5"}, "deadline_ms": 60000}"#;
        let response =
            client.post(format!("{url}/v1/tables/{TABLE}/search")).body(body).send().await?;
        assert_eq!(response.status(), 200, "{}", response.text().await?);
        response.bytes().await
    };
    let expected = query(leaving.url()).await.unwrap();
    leaving.terminate();
    let probe = async || client.get(format!("{}/readyz", leaving.url())).send().await;
    eventually(async || probe().await.unwrap().status() == 503).await;
    while let Ok(answer) = query(leaving.url()).await {
        assert_eq!([&answer, &query(staying.url()).await.unwrap()], [&expected; 2]);
    }
    assert!(leaving.wait().success());
    assert_eq!(query(staying.url()).await.unwrap(), expected);
}
