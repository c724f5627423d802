//! Servers that are given by name.

use super::*;
use crate::names::parse_with;

#[test]
fn a_named_server_is_found_late_and_followed_when_it_moves() {
    static RECORDS: parking_lot::Mutex<Vec<SocketAddr>> = parking_lot::Mutex::new(Vec::new());
    let cluster = Cluster::new();
    let caller = cluster.caller(parse_with("manager.test:7000", |_| RECORDS.lock().clone()).unwrap());
    let call = || caller.call_blocking(&hello(), TIMEOUT);
    assert!(call().unwrap_err().to_string().contains("no address is found for manager.test"));
    for (server, _) in [cluster.start(), cluster.start()] {
        *RECORDS.lock() = vec![server.address()];
        eventually(|| call().is_ok());
        drop(server);
        eventually(|| call().is_err());
    }
}

#[test]
fn a_name_needs_its_port_and_a_mistyped_address_is_no_name() {
    assert!(crate::parse_address("localhost:7").unwrap().ip().is_loopback());
    for text in ["manager", "manager:", ":7000", "10.0.0.256:7000", "a b:7000", "manager:70000", "::1:7000:x"]
    {
        assert_eq!(parse_with(text, |_| Vec::new()), Err(crate::InvalidAddress), "{text}");
    }
}
