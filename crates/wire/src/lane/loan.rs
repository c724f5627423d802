//! Sends a write's bytes without copying them. The lane keeps their [`Loan`], which the peer's next header repays.

use std::io;

use bytes::{Buf, Bytes};
use catena_types::Loan;

use super::{Lane, as_slices};
use crate::no_sigpipe::without_sigpipe;

impl Lane {
    /// As [`Self::try_send`], but lends the bytes if their memory allows that. The peer must send no header until it has
    /// read them all, unless it will never use them.
    pub fn try_lend(&mut self, bytes: &mut Bytes) -> io::Result<bool> {
        if self.loan.is_none() && self.would_lend(bytes.len()) {
            self.loan = Loan::of(bytes).map(Box::new);
        }
        let mut rest = &bytes[..];
        let outcome = if self.loan.as_ref().is_some_and(|loan| loan.covers(rest)) {
            without_sigpipe(|| as_slices(&mut rest, |slices| self.try_lend_slices(slices)))
        } else {
            self.try_send(&mut rest)
        };
        bytes.advance(bytes.len() - rest.len());
        outcome
    }

    pub(super) fn repay_loan(&mut self) {
        self.loan.take().into_iter().for_each(|loan| loan.repay());
    }
}
