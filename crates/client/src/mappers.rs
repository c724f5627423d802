//! Tells meta which files this host may have stores to, so that other hosts' syncs and renames save or report them.
//!
//! A store sends no request. So before a file that is open for reading and writing gets its first page, its host registers as a *mapper*.
//! `numpy.memmap` maps that way to read, too. So the host also says whether it *expects stores*: it has written pages back, or has read
//! blank ones, which programs map in order to fill them. That decides only how hard the host's death is reported.

use std::sync::Arc;

use catena_wire::meta::{MappingReport, Operation};

use crate::Result;
use crate::client::Core;
use crate::inode::{Guard, Inode, State};

/// What meta must know of one file's mappings, and what it has been told.
#[derive(Default)]
pub(crate) struct Mapper {
    /// Holds until the last writable handle is closed.
    expects_stores: bool,
    registered: Option<MappingReport>,
    /// A registration has been sent, and no withdrawal has been answered since.
    must_withdraw: bool,
    must_settle: bool,
    is_reporting: bool,
    has_task: bool,
    /// How often meta may have dropped the registration.
    expiries: u64,
}

impl Mapper {
    /// Meta forgets an expired mapper that had no pages, and waits for the others to settle.
    pub fn record_expiry(&mut self) {
        (self.registered, self.must_settle, self.expiries) = (None, self.must_withdraw, self.expiries + 1);
    }

    /// Meta passes a predecessor's registration on.
    pub fn record_inherited(&mut self) {
        (self.must_withdraw, self.must_settle) = (true, true);
    }

    pub fn record_write_back(&mut self) {
        self.expects_stores = true;
    }

    pub fn record_last_close(&mut self) {
        self.expects_stores = false;
    }
}

/// For so long after its last change, a file may be an array that other ranks are still filling.
const BEING_FILLED_SECONDS: u64 = 3600;
/// The aligned runs of zeros that count as a blank row. Padding has shorter ones, but is written, and so leaves no gap in its file.
const BLANK_BYTES_IN_A_GAP: usize = 64;
const BLANK_BYTES_ELSEWHERE: usize = 4096;

impl State {
    /// How many zeros may be a row that this host is about to fill, beside those that other hosts have filled.
    fn blank_row_bytes(&self) -> Option<usize> {
        let bytes = if self.attributes.gaps_end > 0 { BLANK_BYTES_IN_A_GAP } else { BLANK_BYTES_ELSEWHERE };
        (self.seconds_since_modified() < BEING_FILLED_SECONDS).then_some(bytes)
    }
}

/// The second half counts, because a new array's file may begin with a header.
fn looks_blank(bytes: &[u8], row_bytes: Option<usize>) -> bool {
    let is_zeros = |bytes: &[u8]| !bytes.is_empty() && bytes.iter().all(|&byte| byte == 0);
    is_zeros(&bytes[bytes.len() / 2..]) || row_bytes.is_some_and(|row| bytes.chunks_exact(row).any(is_zeros))
}

impl Core {
    /// Call before `bytes` become pages.
    pub fn register_mapper(&self, inode: &Inode, bytes: &[u8]) -> Result<()> {
        let row_bytes = inode.state.lock().blank_row_bytes();
        let is_blank = looks_blank(bytes, row_bytes);
        let state = &mut inode.state.lock();
        state.stores.mapper.expects_stores |= is_blank && state.mappable_opens > 0;
        while let Some(report) = self.due_registration(state) {
            self.report_mapper(inode, state, report)?;
        }
        Ok(())
    }

    fn due_registration(&self, state: &State) -> Option<MappingReport> {
        let Mapper { expects_stores, registered, .. } = state.stores.mapper;
        let report = match expects_stores {
            _ if state.stores.has_stored => MappingReport::HasStored,
            true => MappingReport::ExpectsStores,
            false => MappingReport::Writable,
        };
        (state.mappable_opens > 0 && registered != Some(report) && self.stores_flaws()).then_some(report)
    }

    /// Call now and then for each open file. A report can fall due with no page read: at a first write-back, after an expiry, or with
    /// a new format level.
    pub fn update_mapper_soon(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut State) {
        if state.stores.mapper.has_task
            || !state.stores.mapper.must_settle && self.late_registration(state).is_none()
        {
            return;
        }
        state.stores.mapper.has_task = true;
        let (core, inode) = (self.clone(), inode.clone());
        self.tasks.run(move || {
            let state = &mut inode.state.lock();
            // What fails is due again.
            let _ = match core.late_registration(state) {
                _ if state.stores.mapper.must_settle => core.settle_mapper(&inode, state),
                Some(report) => core.report_mapper(&inode, state, report),
                None => Ok(()),
            };
            state.stores.mapper.has_task = false;
        });
    }

    fn late_registration(&self, state: &State) -> Option<MappingReport> {
        let is_mapped =
            state.stores.is_mapped && (state.pages.are_given() || state.stores.mapper.registered.is_some());
        is_mapped.then(|| self.due_registration(state)).flatten()
    }

    fn settle_mapper(&self, inode: &Inode, state: &mut Guard<'_>) -> Result<()> {
        let (invalidator, expiries) = (&self.inodes.invalidator, state.stores.mapper.expiries);
        Guard::unlocked(state, || inode.session.wait_until_valid())?;
        while invalidator.is_stale(inode.id) {
            Guard::unlocked(state, || invalidator.wait_for_drop(inode.id))?;
        }
        inode.await_write_backs(state)?;
        self.update_loss_at_meta(inode, state);
        let is_current = state.stores.mapper.expiries == expiries;
        if is_current { self.report_mapper(inode, state, MappingReport::Settled) } else { Ok(()) }
    }

    /// Call after a release. If it fails, the registration lasts as long as the session.
    pub fn withdraw_mapper(&self, inode: &Inode, state: &mut Guard<'_>) {
        let is_due = |state: &State| state.writable_opens == 0 && state.stores.mapper.must_withdraw;
        if is_due(state) {
            self.update_loss_at_meta(inode, state);
        }
        while is_due(state) && self.report_mapper(inode, state, MappingReport::Closed).is_ok() {}
    }

    /// If another report is in flight, only waits for that one, so that none overtakes another.
    fn report_mapper(&self, inode: &Inode, state: &mut Guard<'_>, report: MappingReport) -> Result<()> {
        let mapper = &mut state.stores.mapper;
        if std::mem::replace(&mut mapper.is_reporting, true) {
            return inode.wait_while(state, |state| state.stores.mapper.is_reporting);
        }
        let expiries = mapper.expiries;
        match report {
            MappingReport::Closed => mapper.registered = None,
            MappingReport::Settled => {}
            _ => mapper.must_withdraw = true,
        }
        let operation = Operation::ReportMapping { inode: inode.id, report, lost_after: None };
        let outcome = Guard::unlocked(state, || {
            // The level comes with the table. Below it, there is no registration to inherit.
            inode.session.wait_for_table()?;
            self.stores_flaws().then(|| inode.session.call(operation)).transpose()
        });
        let mapper = &mut state.stores.mapper;
        mapper.is_reporting = false;
        inode.changed.notify_all();
        outcome?;
        match report {
            MappingReport::Closed => (mapper.must_withdraw, mapper.must_settle) = (false, false),
            _ if mapper.expiries != expiries => {}
            MappingReport::Settled => mapper.must_settle = false,
            _ => mapper.registered = Some(report),
        }
        Ok(())
    }
}
