//! What storage servers send each other on lanes. `wire` takes its fingerprint of messages from this file too.

use catena_chain::Envelope;
use catena_types::Payload;
use serde::{Deserialize, Serialize};

/// Follows `Request::Peer` on a lane, and is followed by the bytes.
#[derive(Serialize, Deserialize)]
pub struct Parcel {
    pub envelope: Envelope,
    pub hop: u8,
    pub is_background: bool,
    pub offset: u32,
    pub length: u32,
    pub checksums: Vec<u32>,
}

impl Parcel {
    pub fn new(envelope: Envelope, hop: u8, is_background: bool, payload: &Payload) -> Self {
        let (offset, length) = (payload.offset(), payload.bytes().len() as u32);
        Self { envelope, hop, is_background, offset, length, checksums: payload.checksums().to_vec() }
    }
}

#[derive(Serialize, Deserialize)]
pub enum Receipt {
    Received,
}
