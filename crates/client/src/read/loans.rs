//! Lends a file's bytes to a reader that may go on using them without asking.
//!
//! A *loan* is made only under a cached lease, while this host has the file open for reading alone. It is revoked before either
//! ends. A client that is frozen revokes nothing, so a loan also ends by itself, before the session could.

use std::ops::Range;
use std::sync::Weak;
use std::time::Duration;

use catena_types::Moment;
use catena_wire::meta::LeaseMode;

use crate::client::Core;
use crate::data_cache::{ReadKind, Stream};
use crate::inode::{Guard, Inode, State};
use crate::{Client, Handle, Result};

/// Whoever has a loan.
pub trait Borrower: Send + Sync {
    /// Must not block, or call the client. Once it returns, the bytes serve no call that begins later.
    fn revoke(&self);
}

/// Asks for the next part of a program's call.
pub struct LoanRequest {
    pub call: Range<u64>,
    /// The first byte of the call that the reader lacks.
    pub offset: u64,
    /// How far the program has said that it will read, or zero.
    pub advised_end: u64,
    /// Where the last call ended that the stream's previous loan served.
    pub used_to: u64,
    /// The same call has asked before.
    pub is_continued: bool,
    pub read_kind: ReadKind,
    pub borrower: Weak<dyn Borrower>,
}

/// What the reader's buffer now begins with.
pub struct Loan {
    /// They include the byte that was asked for, unless the file ends before it.
    pub bytes: Range<u64>,
    pub file_size: u64,
    /// Loans that agree in this are of one version of one file.
    pub lease: u64,
    pub lasts: Duration,
}

/// The borrowers of one file.
#[derive(Default)]
pub(crate) struct Loans(Vec<Weak<dyn Borrower>>);

impl Loans {
    pub fn revoke(&mut self) {
        self.0.drain(..).filter_map(|borrower| borrower.upgrade()).for_each(|borrower| borrower.revoke());
    }

    pub fn add(&mut self, borrower: Weak<dyn Borrower>) {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|other| other.strong_count() > 0 && !other.ptr_eq(&borrower));
        }
        self.0.push(borrower);
    }
}

impl Drop for Loans {
    fn drop(&mut self) {
        self.revoke();
    }
}

impl Core {
    /// Call once the client is stopping, before it gives up its leases.
    pub fn revoke_all_loans(&self) {
        for session in self.sessions.all() {
            self.inodes
                .of(session.volume)
                .into_iter()
                .for_each(|inode| inode.state.lock().data.loans.revoke());
        }
    }
}

impl State {
    fn add_borrower(&mut self, core: &Core, borrower: Weak<dyn Borrower>) -> bool {
        let may_lend = core.check_running().is_ok()
            && self.mode == LeaseMode::Cached
            && !self.is_mode_ending()
            && self.committing_epoch.is_none()
            && self.writable_opens == 0
            && !self.pages.truncates.is_any()
            && !self.is_directory();
        if may_lend {
            self.data.loans.add(borrower);
        }
        may_lend
    }
}

fn time_left(inode: &Inode) -> Duration {
    inode.session.pages_valid_until().0.saturating_sub(Moment::now().0)
}

impl Client {
    /// Makes a loan of whatever is read through the handle from now on, and returns how long it lasts. `None` unless the
    /// client has the lease for that already.
    pub fn begin_loan(&self, handle: Handle, borrower: Weak<dyn Borrower>) -> Option<Duration> {
        let inode = &self.core.handles.get(handle).ok()?.inode;
        inode.state.lock().add_borrower(&self.core, borrower).then(|| time_left(inode))
    }

    /// `None` if the file may be changing, or the handle may not read it. `into` must be the same buffer at each call with
    /// this `stream`, and nothing else may write to it.
    pub fn lend(
        &self,
        handle: Handle,
        request: &LoanRequest,
        stream: &mut Stream,
        into: &mut [u8],
    ) -> Result<Option<Loan>> {
        let (core, file) = (&self.core, self.core.handles.get(handle)?);
        if file.options.write {
            return Ok(None);
        }
        stream.turn_to(&file.inode, handle, request);
        let attempt = |state: &mut Guard<'_>| {
            if !state.add_borrower(core, request.borrower.clone()) {
                return Ok(Some(None));
            }
            let file_size = state.attributes.size;
            let (lease, bytes) = core.data.fill(&core.io, state, request, stream, into)?;
            Ok(Some(Some(Loan { bytes, file_size, lease, lasts: time_left(&file.inode) })))
        };
        core.under_lease(&file, &request.call, |_| (), attempt)
    }

    /// Adds a step to the stream's last loan, which must be [able to grow](Stream::can_grow), and returns what it has added. It takes
    /// no lease, and changes none of the bytes that have been lent. After `None`, the next [`Self::lend`] meets any error.
    pub fn lend_more(&self, stream: &mut Stream, into: &mut [u8]) -> Option<Range<u64>> {
        stream.grow(&self.core.io, into)
    }
}
