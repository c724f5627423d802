//! What operators see: metrics, hot files and the status page's data. `make test-monitoring` adds a real
//! Prometheus and a real browser.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use catena_lab::{Kind, Node, Options};
use serde_json::{Value, json};

use crate::cluster::*;

fn fetch(address: SocketAddr, path: &str) -> String {
    let (mut stream, mut answer) = (TcpStream::connect(address).unwrap(), String::new());
    write!(stream, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut answer).unwrap();
    answer.split_once("\r\n\r\n").unwrap().1.into()
}

impl Cluster {
    fn metric(&self, node: Node, series: &str) -> Option<f64> {
        let text = fetch(self.plan().metrics_address(node), "/metrics");
        text.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
    }
}

#[test]
fn metrics_count_what_was_done_and_show_a_dead_server() {
    let cluster = Cluster::up();
    let [manager, meta] = [Kind::Manager, Kind::Meta].map(|kind| kind.node(0));
    store(&cluster.client(), "file", &pattern(1, 5 * MIB));
    for server in cluster.plan().nodes(Kind::Storage) {
        assert!(
            cluster.metric(server, r#"catena_drive_written_bytes_total{drive="0"}"#)
                >= Some(5.0 * MIB as f64)
        );
        assert!(cluster.metric(server, r#"catena_drive_write_seconds_count{drive="0"}"#) >= Some(2.0));
    }
    assert_eq!(cluster.metric(meta, r#"catena_volume_bytes{volume="0"}"#), Some(5.0 * MIB as f64));
    assert!(cluster.metric(meta, r#"catena_credentials_left_seconds{of="cluster"}"#) > Some(86_400.0));

    cluster.kill(Kind::Storage.node(1)).unwrap();
    eventually("the manager's metrics say so", || {
        cluster.metric(manager, r#"catena_cluster_server_up{server="storage-1",domain="rack-1"}"#)
            == Some(0.0)
            && cluster.metric(manager, r#"catena_cluster_chains{state="healthy"}"#) == Some(0.0)
    });
}

#[test]
fn a_hot_file_is_named_everywhere_and_its_name_controls_no_terminal() {
    let cluster = Cluster::up();
    let (client, name) = (cluster.client(), "\x1b[2Jhot");
    store(&client, "cold", &pattern(1, MIB));
    store(&client, name, &pattern(2, MIB));
    let (file, page) = (File::open(&client, name), cluster.plan().page_address(Kind::Manager.node(0)));
    let await_name = |what: &str, ask: &dyn Fn() -> String| {
        eventually(what, || {
            file.read(0, MIB);
            let json: Value = serde_json::from_str(&ask()).unwrap();
            json["hot_files"][0]["path"] == format!("/{name}")
        });
    };
    await_name("the page names it", &|| fetch(page, "/page.json"));
    await_name("the status names it", &|| cluster.printed("status", &["--json"]));
    await_name("top names it", &|| cluster.printed("top", &["--json", "--count=1"]));
    eventually("the text names it", || {
        file.read(0, MIB);
        let texts = [cluster.printed("status", &[]), cluster.printed("top", &["--count=1"])];
        assert!(texts.iter().all(|text| !text.contains('\x1b')));
        texts.iter().all(|text| text.contains(r"/\u{1b}[2Jhot"))
    });
    eventually("the page shows metadata calls", || {
        let json: Value = serde_json::from_str(&fetch(page, "/page.json")).unwrap();
        json["history"].as_array().unwrap().iter().any(|point| point["meta_calls"].as_u64() > Some(0))
    });
}

#[test]
fn locate_names_the_drives_that_hold_each_chunk() {
    let cluster = Cluster::with(Options { servers: Some(5), drives: Some(1), ..Options::default() });
    let file = File::open(&cluster.client(), "sparse");
    file.write(7 * CHUNK, &pattern(1, MIB));
    file.close();
    let found: Value = serde_json::from_str(&cluster.printed("locate", &["/sparse", "--json"])).unwrap();
    assert_eq!((&found["size"], &found["chains"][0]["chunks"]), (&json!(7 * CHUNK + MIB), &json!([7])));
    let members = found["chains"][0]["members"].as_array().unwrap();
    assert_eq!(members.len(), 3);
    for member in members {
        let server = member["server"].as_str().unwrap().parse().unwrap();
        assert!(cluster.metric(server, r#"catena_drive_written_bytes_total{drive="0"}"#) >= Some(MIB as f64));
    }
    assert!(cluster.printed("locate", &["/sparse", "--offset=1M"]).contains("0 chunks"));
    assert!(!cluster.run("locate", &["/absent"]).status.success());
}
