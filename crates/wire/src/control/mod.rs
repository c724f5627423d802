//! Control connections: typed calls and one-way messages, multiplexed over TLS.

mod caller;
mod check_in;
mod dispatch;
mod frame;
mod frame_budget;
mod leader;
mod lifeline;
mod race;
mod simulated;

use std::sync::Arc;

pub use caller::Caller;
pub use check_in::{
    CHECK_IN_TIMEOUT, CandidateId, CheckIn, CheckInAck, Contacts, Elected, LinkQuality, REPORT_INTERVAL,
    check_in_with_metas,
};
pub(crate) use dispatch::Dispatcher;
pub use dispatch::{LARGE_FRAME_BUDGET_BYTES, LARGE_FRAME_BYTES};
pub use frame::control_bytes_sent;
pub use leader::LeaderClient;
pub use lifeline::Lifeline;
pub use race::HedgedCaller;
use serde::Serialize;
use serde::de::DeserializeOwned;
pub use simulated::SimulatedNetwork;

use crate::Peer;

/// The calls that one connection may have in progress.
pub const MAX_CALLS: usize = 1024;

/// The messages of one kind of server, implemented on a marker type that both ends can name.
pub trait Service: Send + Sync + 'static {
    /// Checked when connecting, so that a wrong address is explained.
    const NAME: &'static str;
    /// The largest encoded request, response or message. Frames go out in order, so give large ones a
    /// [`Caller`] of their own.
    const MAX_FRAME_BYTES: usize = 1 << 20;

    /// What a caller sends in a call.
    type Request: Serialize + DeserializeOwned + Send + Sync + 'static;
    /// What the handler answers.
    type Response: Serialize + DeserializeOwned + Send + 'static;
    /// Sent one way, with no answer. `()` for a service that has none.
    type Message: Serialize + DeserializeOwned + Send + 'static;

    /// Whether a response means "ask another server". [`LeaderClient`] moves on when it sees one.
    fn is_not_leader(_response: &Self::Response) -> bool {
        false
    }

    /// What to send in place of `request` to a server of this protocol version, if the server does not know the request
    /// and an older one will do.
    fn downgrade(_request: &Self::Request, _version: u16) -> Option<Self::Request> {
        None
    }
}

/// The serving side of a [`Service`]. It must check the peer's role and scope itself.
pub trait Handler<S: Service>: Send + Sync + 'static {
    /// Each call is a task of its own, so it may wait as long as it likes, and calls may overtake each
    /// other. It runs to its end even if the caller has gone.
    fn call(self: Arc<Self>, peer: Peer, request: S::Request) -> impl Future<Output = S::Response> + Send;

    /// Runs on the connection's task, in the order of sending. It must not block.
    fn message(&self, _peer: Peer, _message: S::Message) {}
}
