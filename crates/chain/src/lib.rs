//! Chain replication with apportioned queries (CRAQ), as a pure state machine.
//!
//! A [`Replica`] is one target's part in one chain. [`Event`]s go in and [`Action`]s come out; time is an
//! argument, and there is no socket, disk, clock or thread here. Messages may be lost, duplicated,
//! delayed and reordered.
//!
//! ```text
//!            Stage ──▶          Stage ──▶          bytes flow on while each member writes them
//!   head    Commit ──▶  middle Commit ──▶  tail    passes a member once its copy is durable
//!           ◀── Ack            ◀── Ack             the last in the write path commits
//! ```
//!
//! What makes it right:
//!
//! 1. **One write for each chunk.** The head starts a chunk's next write only when the last has settled,
//!    so a replica holds one committed version of a chunk, and at most one pending on top of it.
//! 2. **Prefix.** A member has whatever its successors have. Restarts would break that, so a restarted
//!    replica returns only as a joiner or as the only member. Hence a pending write can always be rolled
//!    forward, and is dropped only when it is known to be nowhere downstream, or is damaged and
//!    known never to have been acknowledged.
//! 3. **Committed means durable everywhere,** because the commit has passed every member. A member that
//!    it has not passed knows that the write is committed nowhere: the chunk is still *clean* there.
//! 4. **Leases.** A replica answers only under a lease, and the manager removes no member whose lease
//!    may still run. While no manager answers, the members give each other their leases ([`Lease`]).
//!    Either way, no commit can bypass a replica that is answering.
//! 5. **One version at a time.** A replica handles a message only at the sender's chain version.
//!
//! `head` orders writes, `propagate` carries them down the chain, `read` answers reads, and `join` and
//! `source` are the two ends of a resync. `orphan` judges a pending write that is damaged.

mod earlier_writers;
mod event;
mod head;
mod invariants;
mod join;
mod lease;
mod message;
mod orphan;
mod propagate;
mod read;
mod replica;
mod source;

pub use event::{Action, Event, Index, Ticket};
pub use lease::{Lease, Renewal};
pub use message::{CopyScope, Envelope, Message, Stage};
pub use orphan::{Fate, Verdict};
pub use replica::{Limits, Replica, TICK};
