//! Compares encodings on the hottest messages: bytes, and the time to encode and to decode.

use std::hint::black_box;
use std::net::SocketAddr;
use std::time::Instant;

use catena_chain::{Envelope, Message, Stage};
use catena_types::*;
use catena_wire::{meta, storage};
use serde::{Serialize, de::DeserializeOwned};

mod numbered;

/// The fastest of nine rounds, in nanoseconds for one call.
fn time<T>(mut work: impl FnMut() -> T) -> f64 {
    let start = Instant::now();
    black_box(work());
    let calls = (2_000_000 / start.elapsed().as_nanos().max(1)).clamp(1, 5000) as u32 * 2;
    let round = |_| {
        let start = Instant::now();
        (0..calls).for_each(|_| drop(black_box(work())));
        start.elapsed().as_nanos() as f64 / f64::from(calls)
    };
    (0..9).map(round).fold(f64::MAX, f64::min)
}

fn row<T>(name: &str, value: &T, encode: impl Fn(&T, &mut Vec<u8>), decode: impl Fn(&[u8]) -> T) {
    let encoded = || {
        let mut bytes = Vec::with_capacity(256);
        encode(black_box(value), &mut bytes);
        bytes
    };
    let bytes = encoded();
    let (encode_ns, decode_ns) = (time(encoded), time(|| decode(black_box(&bytes))));
    println!("  {name:22} {:9} B {encode_ns:11.0} ns + {decode_ns:11.0} ns", bytes.len());
}

fn compare<T: Serialize + DeserializeOwned>(name: &str, value: &T) {
    println!("{name}");
    row(
        "postcard",
        value,
        |v, to| *to = postcard::to_extend(v, std::mem::take(to)).unwrap(),
        |b| postcard::from_bytes(b).unwrap(),
    );
    let slim = postbag::cfg::Slim::new().with_header(false);
    row(
        "postbag, slim",
        value,
        |v, to| postbag::serialize(slim, to, v).unwrap(),
        |b| postbag::from_slice(slim, b).unwrap(),
    );
    row("CBOR, packed", value, catena_wire::encoding::encode_into, |b| {
        catena_wire::encoding::decode(b).unwrap()
    });
    row(
        "MessagePack, named",
        value,
        |v, to| rmp_serde::encode::write_named(to, v).unwrap(),
        |b| rmp_serde::from_slice(b).unwrap(),
    );
}

fn info(number: u64) -> meta::InodeInfo {
    let time = meta::Timestamp { seconds: 1_800_000_000, nanoseconds: 123_456_789 };
    let attributes = meta::Attributes {
        kind: meta::Kind::File,
        permissions: 0o644,
        uid: 1000,
        gid: 1000,
        links: 1,
        device: 0,
        size: 150_000,
        allocated_bytes: 150_000,
        gaps_end: 0,
        accessed: time,
        modified: time,
        changed: time,
        has_xattrs: false,
    };
    let layout = Layout::from_iter([Run::single(0, Place { generation: 70_000, chain: ChainId(20_000) })]);
    meta::InodeInfo {
        inode: InodeId(5_000_000 + number),
        serial: meta::Serial(9_000_000),
        attributes,
        target: None,
        names: false,
        grant: Some((meta::LeaseMode::Cached, layout)),
        quota_grant: 0,
    }
}

fn main() {
    let chunk = ChunkId { inode: InodeId(5_000_000), generation: 70_000, index: 300 };
    let (chain, chain_version, target) = (ChainId(20_000), ChainVersion(7), TargetId(0x9e37_79b9_7f4a_7c15));
    let version = Version { chain: chain_version, sequence: 40_000 };
    let route = storage::Route { chain, version: chain_version, target };
    let read = storage::Read {
        route,
        chunk,
        offset: 1 << 20,
        length: 3 << 20,
        cached_version: None,
        verify: false,
        is_hot: false,
    };
    compare("a read's header", &storage::Request::Read(read));
    numbered::read(&read);

    let checksums = Vec::from_iter((1..=128_u32).map(|block| block.wrapping_mul(0x9e37_79b9)));
    let data = storage::Data {
        version,
        chunk_length: 4 << 20,
        offset: 0,
        length: 4 << 20,
        checksums,
        queue_depth: 3,
        was_cached: true,
        wants_ack: true,
    };
    compare("the header of its answer, for 4 MiB", &storage::Response::Data(data));

    let writers =
        vec![Writer { request: RequestId { client: ClientId(u64::MAX / 3), sequence: 5000 }, version }];
    let state = ChunkState { version, length: 4 << 20, writers, ..ChunkState::default() };
    let stage = Stage { chunk, state, base: None, patch: Patch::replace(4 << 20), settled_below: version };
    compare(
        "a stage",
        &Envelope { chain, version: chain_version, from: target, to: target, message: Message::Stage(stage) },
    );

    let operation = meta::Operation::Lookup {
        parent: InodeId(4000),
        name: b"sample-00012345.jpg".into(),
        want: meta::Want::Read,
    };
    let call = meta::Call {
        client: ClientId(u64::MAX / 3),
        join_serial: meta::Serial(100_000),
        sequence: 5000,
        oldest_in_flight: 4999,
        releases: Vec::new(),
        operation,
    };
    compare("a lookup", &meta::Request::Call(call));
    compare("its reply", &meta::Response::Ok(meta::Reply::InodeInfo(info(0).into())));
    let following = Vec::from_iter((0..128).map(|number| (b"sample-00012345.jpg".into(), info(number))));
    compare(
        "a reply that prefetches 128 files",
        &meta::Response::Ok(meta::Reply::Found(
            meta::Found { info: info(0), following, next: 9, scan_cursor: None }.into(),
        )),
    );
    let operation = meta::Operation::Append { inode: chunk.inode, bytes: vec![7; 1 << 20].into() };
    let call = meta::Call {
        client: ClientId(1),
        join_serial: meta::Serial(1),
        sequence: 1,
        oldest_in_flight: 1,
        releases: Vec::new(),
        operation,
    };
    compare("an append of 1 MiB", &meta::Request::Call(call));

    let member = |drive: u32| Member {
        target: TargetId(u64::from(drive + 1).wrapping_mul(target.0)),
        address: SocketAddr::from(([10, 0, 1, (drive / 12) as u8], 7000)),
    };
    let chain = |id: u32| Chain {
        id: ChainId(id),
        version: chain_version,
        members: (0..3).map(|place| member((id * 7 + place * 960) % 2880)).collect(),
        min_copies: 2,
        ..Chain::default()
    };
    let table = Vec::from_iter((0..2880 * 32 / 3).map(chain));
    compare("the chain table of 2,880 drives", &table);
    numbered::table(&table);
}
