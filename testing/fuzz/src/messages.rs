//! Raw bytes into the decoder of every type that crosses the network.

use std::fmt::Debug;
use std::sync::LazyLock;

use catena_chain::Envelope;
use catena_types::{ChunkState, Layout, Version};
use catena_wire::{Credentials, encoding, manager, meta, storage};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::source::{Edit, Source};

pub fn run(input: &[u8]) {
    let Some((choice, bytes)) = input.split_first() else { return };
    match choice % 12 {
        0 => decode::<meta::Request>(bytes, drop),
        1 => decode::<meta::Response>(bytes, drop),
        2 => decode::<manager::Request>(bytes, drop),
        3 => decode(bytes, |response| match response {
            manager::Response::Chains(chains) => chains.iter().for_each(|chain| drop(chain.unpack())),
            manager::Response::Table(page) => drop(
                page.numbered.map(|chains| catena_wire::chain_table::ChainTable::default().decode(&chains)),
            ),
            _ => {}
        }),
        4 => decode::<storage::Request>(bytes, drop),
        5 => decode::<storage::Response>(bytes, drop),
        6 => decode(bytes, |(read, length): (storage::Read, u32)| _ = read.span(length)),
        7 => decode(bytes, |envelope: Envelope| drop(envelope.copied_ranges())),
        8 => decode(bytes, |(state, base): (ChunkState, Version)| drop(state.changed_since(base))),
        9 => decode(bytes, |usage: meta::Usage| drop((usage.free_files(), usage.warnings(0)))),
        10 => check_signature(bytes),
        _ => decode(bytes, |(mut layout, newer, hole): (Layout, Layout, _)| {
            layout.overlay(&newer);
            drop((layout.chains(), layout.chunk_count(), layout.slice(Clone::clone(&hole))));
            layout.unbind(hole);
            layout.runs().iter().for_each(|run| drop(run.narrowed()));
        }),
    }
}

/// A witness's signature holds a certificate, which is hard to guess. So this edits a genuine one.
fn check_signature(bytes: &[u8]) {
    static SERVER: LazyLock<Credentials> = LazyLock::new(|| Credentials::ephemeral()[1].clone());
    let (mut encoded, mut source) = (encoding::encode(&SERVER.sign(b"true").unwrap()), Source::new(bytes));
    std::iter::from_fn(|| source.next::<Edit>()).take(4).for_each(|edit| edit.apply(&mut encoded));
    decode(&encoded, |signature| assert!(!SERVER.is_signed_by_a_server(b"false", &signature)));
}

/// Whatever is accepted must also survive being sent on.
fn decode<T: Serialize + DeserializeOwned + PartialEq + Debug>(bytes: &[u8], then: impl FnOnce(T)) {
    if let Ok(value) = encoding::decode::<T>(bytes) {
        assert_eq!(encoding::decode::<T>(&encoding::encode(&value)).unwrap(), value);
        then(value);
    }
}
