//! Tells meta whether this client has a handle that appends to a file.
//!
//! While it has, meta lets no other client buffer writes to the file. So when one of a log's
//! writers dies, the others have no loss to hear of.

use std::sync::Arc;

use catena_wire::meta::Operation;

use crate::Result;
use crate::client::Core;
use crate::handle::table::OpenFile;
use crate::inode::{Guard, Inode};

/// One file's handles that were opened to append, or have appended.
#[derive(Default)]
pub(crate) struct Appenders {
    handles: u32,
    at_meta: AtMeta,
}

/// Whether meta counts this client as an appender.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum AtMeta {
    #[default]
    No,
    Perhaps,
    Yes,
    /// No other call is made meanwhile, because it could overtake this one.
    Withdrawing,
}

impl Appenders {
    pub fn is_any(&self) -> bool {
        self.handles > 0
    }

    pub fn count(&self) -> u32 {
        self.handles
    }

    pub fn is_claimed(&self) -> bool {
        matches!(self.at_meta, AtMeta::Perhaps | AtMeta::Yes)
    }

    pub fn must_withdraw(&self) -> bool {
        self.handles == 0 && self.is_claimed()
    }

    /// For a predecessor's handle, which the join claims.
    pub fn restore(&mut self) {
        (self.handles, self.at_meta) = (self.handles + 1, AtMeta::Yes);
    }

    pub fn record_closed(&mut self) {
        self.handles -= 1;
    }

    /// Meta has ended the hold or let the session expire, or may have.
    pub fn record_hold_ended(&mut self) {
        if self.at_meta == AtMeta::Yes {
            self.at_meta = AtMeta::Perhaps;
        }
    }
}

impl Core {
    /// Makes the handle one that appends. Returns once no write to the file depends on another host.
    pub fn become_appender(&self, file: &OpenFile, state: &mut Guard<'_>) -> Result<()> {
        if !file.is_appender() {
            state.appenders.handles += u32::from(self.handles.record_appender(file));
        }
        let inode = &file.inode;
        inode.wait_while(state, |state| state.appenders.at_meta == AtMeta::Withdrawing)?;
        if state.appenders.at_meta != AtMeta::Yes {
            state.appenders.at_meta = AtMeta::Perhaps;
            tell_meta(inode, state, true)?;
            if state.appenders.at_meta == AtMeta::Perhaps {
                state.appenders.at_meta = AtMeta::Yes;
            }
        }
        Ok(())
    }

    /// For a file whose last handle that appended has been closed.
    pub fn withdraw_as_appender(&self, inode: &Arc<Inode>, state: &mut Guard<'_>) -> Result<()> {
        state.appenders.at_meta = AtMeta::Withdrawing;
        let outcome = tell_meta(inode, state, false);
        state.appenders.at_meta = AtMeta::No;
        inode.changed.notify_all();
        outcome
    }
}

fn tell_meta(inode: &Inode, state: &mut Guard<'_>, is_appender: bool) -> Result<()> {
    let operation = Operation::SetAppender { inode: inode.id, is_appender };
    Guard::unlocked(state, || inode.session.call(operation)).map(drop)
}
