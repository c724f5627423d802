//! What operators see: metrics, hot files and the status page's data. `make test-monitoring` adds a real
//! Prometheus and a real browser.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use catena_lab::{Kind, Node};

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
            && cluster.metric(manager, r#"catena_cluster_chains{state="whole"}"#) == Some(0.0)
    });
}
