//! Keeps a file that lacks bytes from being published in a roundabout way.
//!
//! A file is *unreadable* once its rename has been refused, or stores to it have found no room, until a sync has reported the loss or
//! the file is emptied. A file *ends short* if a descriptor is closed just after a refused write. Meta keeps both facts, and refuses
//! to rename or link such a file.
//!
//! A store sends no request. So before a file that is open for reading and writing gets its first page, its host registers as a *mapper*, and meta
//! takes the death of a mapper for a loss.

use std::ops::Range;
use std::sync::Arc;

use catena_types::Feature;
use catena_wire::meta::{MappingReport, Operation, Want};

use crate::client::Core;
use crate::handle::table::OpenFile;
use crate::inode::{Guard, Inode, State};
use crate::{Client, Error, Handle, Result};

/// What meta has been told of one file's mappings.
#[derive(Default)]
pub(crate) struct Mapper {
    is_registered: bool,
    /// A registration has been sent, and no withdrawal has been answered since.
    must_withdraw: bool,
    is_reporting: bool,
    /// How often meta may have dropped the registration.
    expiries: u64,
}

impl Mapper {
    /// Meta forgets an expired mapper that had no pages.
    pub fn record_expiry(&mut self) {
        (self.is_registered, self.expiries) = (false, self.expiries + 1);
    }
}

impl Client {
    /// Fails if the file is known to be unreadable. For an `open` by a program that may copy the file: that would empty its destination
    /// before a read could fail, and the kernel copies an empty file without any read.
    pub fn check_readable(&self, handle: Handle) -> Result<()> {
        let inode = &self.core.handles.get(handle)?.inode;
        let state = &mut inode.state.lock();
        if state.may_be_unreadable || state.has_refused_stores() {
            self.core.check_readable(inode, state)?;
        }
        Ok(())
    }
}

impl Core {
    /// For a file that may be unreadable. The state may have been unlocked.
    pub fn check_readable(&self, inode: &Arc<Inode>, state: &mut Guard<'_>) -> Result<()> {
        if state.has_refused_stores() || self.acquire(inode, state, Want::Name, None)?.is_unreadable {
            return Err(Error::io("the file has lost writes; 'sync FILE' accepts it as it is"));
        }
        Ok(())
    }

    /// For a `close`, once the handle's writes are published.
    pub fn report_refused_write(&self, file: &OpenFile, state: &mut Guard<'_>) -> Result<()> {
        let Some(Range { start, end }) = file.refusal().filter(|_| self.stores_flaws()) else {
            return Ok(());
        };
        let operation =
            Operation::ReportRefusedWrite { inode: file.inode.id, start, end, is_made_good: false };
        // The release tries again if the caller is killed.
        let outcome = Guard::unlocked(state, || file.inode.session.call(operation));
        // No new grant comes while this client keeps its lease.
        let known = state.refused_span.unwrap_or((start, end));
        state.refused_span = Some((known.0.min(start), known.1.max(end)));
        outcome.map(|_| file.forget_refusal())
    }

    /// For a write that is durable. If the report fails, the file only goes on counting as short.
    pub fn report_made_good(&self, inode: &Inode, state: &mut Guard<'_>, Range { start, end }: Range<u64>) {
        let operation = Operation::ReportRefusedWrite { inode: inode.id, start, end, is_made_good: true };
        _ = Guard::unlocked(state, || inode.session.call(operation));
    }

    /// Call before pages are read. Programs that share memory through a file rebuild it after a host's death.
    pub fn register_mapper(&self, inode: &Inode, state: &mut Guard<'_>) -> Result<()> {
        let is_needed = |state: &State| {
            state.mappable_opens > 0 && !state.stores.mapper.is_registered && !state.is_shared_memory()
        };
        while is_needed(state) && self.stores_flaws() {
            self.report_mapper(inode, state, true)?;
        }
        Ok(())
    }

    /// Call after a release. If it fails, the registration lasts as long as the session.
    pub fn withdraw_mapper(&self, inode: &Inode, state: &mut Guard<'_>) {
        while state.writable_opens == 0
            && state.stores.mapper.must_withdraw
            && self.report_mapper(inode, state, false).is_ok()
        {}
    }

    /// If another report is in flight, only waits for that one, so that none overtakes another.
    fn report_mapper(&self, inode: &Inode, state: &mut Guard<'_>, is_mapper: bool) -> Result<()> {
        if state.stores.mapper.is_reporting {
            return inode.wait_while(state, |state| state.stores.mapper.is_reporting);
        }
        let expiries = state.stores.mapper.expiries;
        state.stores.mapper =
            Mapper { is_registered: false, must_withdraw: true, is_reporting: true, expiries };
        let report = if is_mapper { MappingReport::Writable } else { MappingReport::Closed };
        let operation = Operation::ReportMapping { inode: inode.id, report };
        let outcome = Guard::unlocked(state, || inode.session.call(operation));
        let mapper = &mut state.stores.mapper;
        mapper.is_reporting = false;
        inode.changed.notify_all();
        outcome?;
        (mapper.is_registered, mapper.must_withdraw) = (is_mapper && mapper.expiries == expiries, is_mapper);
        Ok(())
    }

    pub fn stores_flaws(&self) -> bool {
        self.io.chunks.format_level().allows(Feature::StoredFlaws)
    }
}
