//! Appends that are longer than one write of the client.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::cluster::*;

#[test]
fn a_long_append_stays_whole_beside_other_hosts_and_other_threads() {
    let cluster = Cluster::up();
    let [client, other] = cluster.clients();
    let (ours, is_done) = (File::open(&client, "log"), AtomicBool::new(false));
    let records = [16 * MIB + 1, 33 * MIB + 5, 41 * MIB].map(|length| pattern(length as u64, length));
    let append_lines = |client| {
        let file = File::open(client, "log");
        let append = |_| (!is_done.load(Relaxed)).then(|| file.client.append(file.handle, b"line").unwrap());
        Vec::from_iter((0..).map_while(append))
    };
    let (offsets, lines) = std::thread::scope(|scope| {
        let rivals = [&client, &other].map(|client| scope.spawn(|| append_lines(client)));
        let offsets = records.each_ref().map(|record| client.append(ours.handle, record));
        is_done.store(true, Relaxed);
        (offsets, rivals.map(|rival| rival.join().unwrap()).concat())
    });
    let contents = load(&other, "log");
    for (record, offset) in records.iter().zip(offsets) {
        assert_same(&contents[offset.unwrap() as usize..][..record.len()], record);
    }
    assert!(lines.iter().all(|&offset| contents[offset as usize..].starts_with(b"line")));
    assert_eq!(contents.len(), records.concat().len() + 4 * lines.len());
}

#[test]
fn a_long_append_follows_its_hosts_buffered_writes_or_is_refused_whole() {
    let cluster = Cluster::up();
    let [client, other] = cluster.clients();
    cluster.printed("quota", &["--bytes=24M"]);
    let (file, record) = (File::open(&client, "log"), pattern(1, 30 * MIB));
    file.write(0, b"first");
    assert_eq!(errno(client.append(file.handle, &record)), Some(libc::EDQUOT));
    assert_eq!(client.append(file.handle, b"second"), Ok(5));
    assert_eq!(client.append(file.handle, &record[..17 * MIB]), Ok(11));
    file.close();
    assert_same(&load(&other, "log"), &[b"firstsecond", &record[..17 * MIB]].concat());
}
