//! Keeps a file from being written while any host executes it, as one kernel does with `ETXTBSY`.
//!
//! A client asks meta before it first executes a file. It asks before it opens one for writing only if meta has said that the
//! file may be executed, so ordinary opens pay nothing. Neither use is withdrawn: meta asks when a call conflicts with it.
//!
//! A client that may only read the volume cannot keep writers out. It records which [`Build`] its programs run, and reads no page
//! of another until they have ended.

use std::sync::Arc;
use std::time::Duration;

use catena_os::thread;
use catena_types::{InodeId, Moment};
use catena_wire::meta::{InodeInfo, Kind, Operation, Purpose, Serial, Timestamp, Want};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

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
    /// The handles that execute the file without a claim, and what the file was when they began.
    unclaimed: Option<(u32, Build)>,
    /// See [`InodeInfo::last_write`].
    last_write: Option<u64>,
}

/// Tells one state of a file's bytes from another. Recovery records contain it, so its fields never change.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Build {
    size: u64,
    allocated_bytes: u64,
    modified: Timestamp,
    last_write: Option<u64>,
}

impl Build {
    /// Programs can set the time without writing, and can set it back after writing. So it counts only if meta has nothing better.
    fn has_become(self, present: Self) -> bool {
        let is_written = match (self.last_write, present.last_write) {
            (Some(first), Some(latest)) if first != u64::MAX => {
                first != latest || self.allocated_bytes != present.allocated_bytes
            }
            _ => self.modified != present.modified,
        };
        is_written || self.size != present.size
    }
}

impl Execution {
    pub fn adopt(&mut self, info: &InodeInfo) {
        self.is_ruled_out = !info.is_executed && info.serial > self.queried;
        self.last_write = info.last_write;
    }

    pub fn add_unclaimed(&mut self, build: Build) {
        self.unclaimed.get_or_insert((0, build)).0 += 1;
    }

    fn remove_unclaimed(&mut self) {
        self.unclaimed =
            self.unclaimed.map(|(handles, build)| (handles - 1, build)).filter(|&(handles, _)| handles > 0);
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
    fn build(&self) -> Build {
        let catena_wire::meta::Attributes { size, allocated_bytes, modified, .. } = self.attributes;
        Build { size, allocated_bytes, modified, last_write: self.execution.last_write }
    }

    /// Whether another host has written the file while this one runs it. Call it under a lease.
    pub fn has_outdated_program(&self) -> bool {
        self.execution.unclaimed.is_some_and(|(_, build)| build.has_become(self.build()))
    }

    fn is_open_to(&self, purpose: Purpose) -> bool {
        match purpose {
            Purpose::Execute => self.execution.handles + self.execution.asking > 0,
            Purpose::Write => self.writable_opens > self.execution.closing_writers,
        }
    }
}

impl Client {
    /// Opens a program. Fails with `ETXTBSY` if any client has it open for writing. Until the handle is released, so does
    /// every attempt to write or truncate it. A client that may only read the volume has no such claim, and fails
    /// with `ETXTBSY` while it still runs an earlier build.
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
        if file.take_build() {
            file.inode.state.lock().execution.remove_unclaimed();
        }
        let (was_executor, is_first) = (file.take_executor(), file.record_closing());
        if was_executor || (is_first && file.options.write) {
            let execution = &mut file.inode.state.lock().execution;
            execution.handles -= u32::from(was_executor);
            execution.closing_writers += u32::from(file.options.write);
        }
    }

    /// Fails unless the programs that run an earlier build of the file have ended, or end at once. This unlocks the state.
    pub fn await_outdated_programs(&self, state: &mut Guard<'_>) -> Result<()> {
        self.await_closes(state, State::has_outdated_program);
        if state.has_outdated_program() {
            tracing::warn!(inode = %state.id, "another host has changed a program that runs here; restart that program");
            return Err(Errno::TXTBSY.into());
        }
        Ok(())
    }

    /// Gives the kernel time to report the closes that have happened, if the file `is_open`.
    fn await_closes(&self, state: &mut Guard<'_>, is_open: impl Fn(&State) -> bool) {
        let gives_up_at = Moment::now() + MAX_READ_AHEAD_TIME;
        while is_open(state) && Moment::now() < gives_up_at {
            Guard::unlocked(state, || thread::sleep(POLL_INTERVAL));
        }
        if is_open(state) {
            self.await_releases(state);
        }
    }

    /// The lease ends any write epoch, so that the build has a revision.
    fn execute_without_claim(self: &Arc<Self>, file: &OpenFile, state: &mut Guard<'_>) -> Result<()> {
        self.lease(&file.inode, state, Want::Cache)?;
        while state.has_outdated_program() {
            self.await_outdated_programs(state)?;
            self.lease(&file.inode, state, Want::Cache)?;
        }
        let build = state.execution.unclaimed.map_or(state.build(), |(_, build)| build);
        self.handles.record_build(file, build)?;
        state.execution.add_unclaimed(build);
        Ok(())
    }

    fn become_executor(self: &Arc<Self>, file: &OpenFile) -> Result<()> {
        let (inode, state) = (&file.inode, &mut file.inode.state.lock());
        if state.is_immutable {
            return Ok(());
        } else if !self.endpoint.credentials.claims().scope.may_write(inode.session.volume) {
            return self.execute_without_claim(file, state);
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
        let mut state = inode.state.lock();
        (state.execution.is_ruled_out, state.execution.queried) = (false, state.execution.queried.max(query));
        state.remember_until = inode.session.latest();
        self.await_closes(&mut state, |state| state.is_open_to(purpose));
        let is_open = state.is_open_to(purpose);
        state.execution.is_allowed &= is_open || purpose != Purpose::Execute;
        drop(state);
        let _ = inode.session.call(Operation::ReportOpens { inode: inode.id, query, is_open });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_counts_only_where_meta_does_not_know_the_last_write() {
        let build = |seconds, last_write| Build {
            size: 1,
            allocated_bytes: 1,
            modified: Timestamp { seconds, ..Timestamp::default() },
            last_write,
        };
        for (first, latest, is_changed_with_the_same_time, is_changed_with_another) in [
            (Some(5), Some(5), false, false),
            (Some(5), Some(6), true, true),
            (Some(5), Some(u64::MAX), true, true),
            (Some(u64::MAX), Some(6), false, true),
            (Some(5), None, false, true),
            (None, Some(5), false, true),
        ] {
            let found = [0, 1].map(|seconds| build(0, first).has_become(build(seconds, latest)));
            assert_eq!(
                found,
                [is_changed_with_the_same_time, is_changed_with_another],
                "{first:?} {latest:?}"
            );
        }
    }
}
