//! Keeps a file from being written while any host executes it, as one kernel does with `ETXTBSY`.
//!
//! A client asks meta before it first executes a file. It asks before it opens one for writing only if meta has said that the
//! file may be executed, so ordinary opens pay nothing. Neither use is withdrawn: meta asks when a call conflicts with it.

use std::sync::Arc;
use std::time::Duration;

use catena_os::thread;
use catena_types::{InodeId, Moment};
use catena_wire::meta::{InodeInfo, Kind, Operation, Purpose, Serial};

use crate::client::Core;
use crate::handle::table::OpenFile;
use crate::inode::{Guard, Inode, State};
use crate::{Client, Handle, OpenOptions, Result};

/// The kernel reports a file's last close only once its read-ahead has ended, which can be after the program has.
const MAX_READ_AHEAD_TIME: Duration = Duration::from_millis(250);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Whether one file is being executed, here and on other hosts.
#[derive(Default)]
pub(crate) struct Execution {
    /// The handles that execute the file, and the calls that are asking meta for one.
    pub handles: u32,
    asking: u32,
    /// The writable handles whose last close is being served.
    pub closing_writers: u32,
    /// Meta counts this client as an executor, and no host has the file open for writing.
    is_allowed: bool,
    lapses: u64,
    /// No client executes the file. Only information newer than `queried` can say so.
    is_ruled_out: bool,
    queried: Serial,
}

impl Execution {
    pub fn adopt(&mut self, info: &InodeInfo) {
        self.is_ruled_out = !info.is_executed && info.serial > self.queried;
    }

    pub fn is_claimed(&self) -> bool {
        self.is_allowed || self.handles > 0
    }

    /// Meta has ended the hold or expired the session, or may have.
    pub fn record_hold_ended(&mut self) {
        (self.is_allowed, self.is_ruled_out, self.lapses) = (false, false, self.lapses + 1);
    }
}

impl State {
    fn is_open_to(&self, purpose: Purpose) -> bool {
        match purpose {
            Purpose::Execute => self.execution.handles + self.execution.asking > 0,
            Purpose::Write => self.writable_opens > self.execution.closing_writers,
        }
    }
}

impl Client {
    /// Opens a program. Fails with `ETXTBSY` if any client has it open for writing. Until the handle is released, so does
    /// every attempt to write or truncate it. A client that may only read the volume has no such claim.
    pub fn open_to_execute(&self, inode: InodeId, request: Option<u64>) -> Result<Handle> {
        let handle = self.core.open(
            self.core.inode(inode)?,
            Kind::File,
            OpenOptions { request, ..OpenOptions::default() },
        )?;
        let outcome = self.core.handles.get(handle).and_then(|file| self.core.become_executor(&file));
        outcome.map(|()| handle).inspect_err(|_| drop(self.release(handle)))
    }
}

impl Core {
    /// The handle's last close has been reported, so it is in nobody's way, though its release may take a while.
    pub fn record_closing(&self, file: &OpenFile) {
        let (was_executor, is_first) = (file.take_executor(), file.record_closing());
        if was_executor || (is_first && file.options.write) {
            let execution = &mut file.inode.state.lock().execution;
            execution.handles -= u32::from(was_executor);
            execution.closing_writers += u32::from(file.options.write);
        }
    }

    fn become_executor(&self, file: &OpenFile) -> Result<()> {
        let (inode, state) = (&file.inode, &mut file.inode.state.lock());
        if state.is_immutable || !self.endpoint.credentials.claims().scope.may_write(inode.session.volume) {
            return Ok(());
        }
        while !state.execution.is_allowed {
            // A join in between has not claimed the execution.
            let before = (state.execution.lapses, inode.session.floor());
            state.execution.asking += 1;
            let outcome = self.ask_to_open(inode, state, Purpose::Execute);
            state.execution.asking -= 1;
            outcome?;
            state.execution.is_allowed |= (state.execution.lapses, inode.session.floor()) == before;
        }
        self.handles.record_executor(file)?;
        state.execution.handles += 1;
        Ok(())
    }

    /// Call once the open is counted in [`State::writable_opens`].
    pub fn check_not_executed(&self, inode: &Arc<Inode>, state: &mut Guard<'_>) -> Result<()> {
        if state.execution.is_ruled_out { Ok(()) } else { self.ask_to_open(inode, state, Purpose::Write) }
    }

    fn ask_to_open(&self, inode: &Arc<Inode>, state: &mut Guard<'_>, purpose: Purpose) -> Result<()> {
        self.ask_for_info(inode, state, Operation::Open { inode: inode.id, purpose }, None).map(drop)
    }

    /// Answers meta's query, once the kernel has reported every `close` and exit that came before it.
    pub fn report_opens(&self, inode: &Inode, query: Serial, purpose: Purpose) {
        let (mut state, gives_up_at) = (inode.state.lock(), Moment::now() + MAX_READ_AHEAD_TIME);
        (state.execution.is_ruled_out, state.execution.queried) = (false, state.execution.queried.max(query));
        state.remember_until = inode.session.latest();
        while state.is_open_to(purpose) && Moment::now() < gives_up_at {
            Guard::unlocked(&mut state, || thread::sleep(POLL_INTERVAL));
        }
        if state.is_open_to(purpose) {
            self.await_releases(&mut state);
        }
        let is_open = state.is_open_to(purpose);
        state.execution.is_allowed &= is_open || purpose != Purpose::Execute;
        drop(state);
        let _ = inode.session.call(Operation::ReportOpens { inode: inode.id, query, is_open });
    }
}
