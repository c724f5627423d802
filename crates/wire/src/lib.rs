//! How nodes talk to each other.
//!
//! A node listens on one port. Every connection begins with mutual TLS, and then becomes one of two kinds:
//!
//! - A **control connection** stays encrypted, and multiplexes the small typed calls and one-way messages
//!   of one [`Service`]. See [`Caller`], [`LeaderClient`] and [`Handler`].
//! - A **[`Lane`]** carries chunks, one request at a time, on the thread that wants them. See [`LanePool`]
//!   and [`LaneHandler`].
//!
//! The two never share a socket, so a commit or a heartbeat cannot wait behind a chunk.
//!
//! Each release talks to the one before it: see [`encoding`] and [`PROTOCOL_VERSION`].

#![warn(missing_docs)]

mod backoff;
pub mod chain_table;
mod coarse_timer;
pub mod conditions;
mod congestion_control;
mod control;
mod credentials;
pub mod encoding;
mod endpoint;
mod error;
mod fork;
#[cfg(fuzzing)]
#[allow(missing_docs, reason = "only the fuzzer uses it")]
pub mod fuzzing;
mod handshake;
mod lane;
mod listener;
pub mod manager;
pub mod meta;
mod names;
mod no_sigpipe;
mod priority;
mod protocol;
pub mod room;
mod shared_subnets;
mod shares;
mod signal_mask;
pub mod storage;
pub mod task;
#[cfg(test)]
mod tests;
mod thread_pool;
mod unix_peer;
pub mod upgrade;

pub use backoff::Backoff;
pub use congestion_control::CongestionControl;
pub use control::{
    CHECK_IN_TIMEOUT, Caller, CandidateId, CheckIn, CheckInAck, Contacts, Elected, Handler, HedgedCaller,
    LARGE_FRAME_BUDGET_BYTES, LARGE_FRAME_BYTES, LeaderClient, Lifeline, LinkQuality, MAX_CALLS,
    REPORT_INTERVAL, Service, SimulatedNetwork, check_in_with_metas, control_bytes_sent,
};
pub use credentials::{
    Authority, Claims, Credentials, CredentialsError, CredentialsId, DAY, EtcdAuthority, Expiry,
    ExpiryWarner, RENEW, Role, Scope, Signature, Volumes,
};
pub use endpoint::{Endpoint, Peer, has_backlog, runtime};
pub use error::Error;
pub use fork::{close_at_fork, close_inherited_sockets};
pub use handshake::{Acceptance, Hello};
pub use lane::{Lane, LaneHandler, LanePool, MAX_HEADER_BYTES, Opening, lane_bytes_moved};
pub use listener::{Listener, Server};
pub use names::{InvalidAddress, parse_address};
pub use priority::{
    Bulk, Processor, prioritise_connections, prioritise_session, raise_priority, reset_priority,
};
pub use protocol::{OLDEST_PROTOCOL_VERSION, PROTOCOL_VERSION, check_protocol_version};
pub use shared_subnets::interfaces_needing_arp_settings;
pub use signal_mask::{leave_signals_to_the_program, without_signals};
pub use thread_pool::{ThreadPool, Turn, spawn_at_default_priority};
pub use unix_peer::unix_peer;
