//! What storage servers send each other on lanes. `wire` takes its fingerprint of messages from this file too.

use catena_chain::Envelope;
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

#[derive(Serialize, Deserialize)]
pub enum Receipt {
    Received,
}
