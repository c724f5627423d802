//! Layouts stay small, however large or scattered their files. `--nocapture` shows the figures.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use catena_lab::{Kind, Options};
use catena_types::{ClientId, InodeId, Layout};
use catena_wire::meta::{Call, InodeInfo, Join, Meta, Operation, Reply, Request, Want};
use catena_wire::{Caller, Role};

use crate::cluster::*;

/// What meta sends to a new reader.
pub fn info_of(cluster: &Cluster, inode: InodeId) -> InodeInfo {
    static NEXT_CLIENT: AtomicU64 = AtomicU64::new(1);
    let client = ClientId(NEXT_CLIENT.fetch_add(1, Relaxed));
    let meta = cluster.plan().address(cluster.leader(Kind::Meta).unwrap());
    let caller = Caller::<Meta>::new(&cluster.endpoint(Role::Client).unwrap(), meta);
    let ask = |request| caller.call_blocking(&request, Duration::from_secs(60)).unwrap().unwrap();
    let join = Join {
        client,
        floor: None,
        appends: Vec::new(),
        claims: vec![],
        is_last_page: true,
        predecessors: Vec::new(),
        newest_level: catena_types::FormatLevel::NEWEST,
    };
    let Reply::Joined(joined) = ask(Request::Join(join)) else { panic!("not joined") };
    let operation = Operation::Acquire { inode, want: Want::Read, unsynced: Default::default() };
    let call = |sequence, operation| Call {
        client,
        join_serial: joined.join_serial,
        sequence,
        oldest_in_flight: 0,
        releases: vec![],
        operation,
        withdraw: false,
    };
    let Reply::InodeInfo(node) = ask(Request::Call(call(1, operation))) else { panic!("no node") };
    ask(Request::Call(call(2, Operation::Leave)));
    *node
}

/// The layout that a reader is sent, and its size on the way.
fn layout_of(cluster: &Cluster, inode: InodeId) -> (Layout, usize) {
    let (_, layout) = info_of(cluster, inode).grant.unwrap();
    let bytes = postcard::to_stdvec(&layout).unwrap().len();
    println!("{} chunks in {} runs take {bytes} bytes", layout.chunk_count(), layout.runs().len());
    (layout, bytes)
}

#[test]
fn a_sparse_file_of_ten_terabytes_costs_a_few_bytes_for_each_piece() {
    const SIZE: usize = 10_000_000_000_000;
    const PIECES: usize = 200;
    let cluster = Cluster::up();
    let [writer, reader] = cluster.clients();
    let ends = || (1..=PIECES).map(|piece| piece * (SIZE / PIECES));
    let file = File::open(&writer, "sparse");
    ends().for_each(|end| file.write(end - 8, &end.to_le_bytes()));
    file.close();

    let file = File::open(&reader, "sparse");
    assert_eq!(file.size(), SIZE);
    ends().for_each(|end| assert_eq!(file.read(end - 16, 16), [[0; 8], end.to_le_bytes()].concat()));
    assert_eq!(file.read(SIZE / 3, CHUNK), vec![0; CHUNK]);
    let (layout, bytes) = layout_of(&cluster, file.inode);
    assert!(layout.chunk_count() == PIECES as u64 && bytes < 200 + 6 * PIECES, "{bytes} bytes");
}

/// `CHUNKS=500` makes it 2 GiB.
#[test]
fn a_file_written_around_a_stalled_drive_keeps_a_small_layout() {
    let chunks: usize = std::env::var("CHUNKS").map_or(48, |text| text.parse().unwrap());
    let cluster = Cluster::with(Options { servers: Some(6), drives: Some(1), ..Options::default() });
    let (client, mut bytes) = (cluster.client(), pattern(1, CHUNK));
    let file = File::open(&client, "file");
    for index in 0..chunks {
        // By now it has a stripe, in which half the chains lead through this drive.
        if index == 4 {
            file.sync();
            cluster.slow(Kind::Storage.node(0), 0, Some(0)).unwrap();
        }
        bytes[..8].copy_from_slice(&index.to_le_bytes());
        file.write(index * CHUNK, &bytes);
    }
    file.sync();
    (0..chunks).for_each(|index| assert_eq!(file.read(index * CHUNK, 8), index.to_le_bytes()));
    let inode = file.inode;
    file.close();
    cluster.slow(Kind::Storage.node(0), 0, None).unwrap();
    let (layout, bytes) = layout_of(&cluster, inode);
    assert!(layout.runs().len() > 1 && bytes < 1500, "{bytes} bytes");
}
