//! Who may use an inode, as the kernel believes. It checks permissions by its own copy of the owners and the mode.
//!
//! The kernel ignores the attributes in a `GETATTR` or `LOOKUP` reply if its copy has changed since it asked, as it does at
//! every write. It always applies a *forced* reply, to `SETATTR` or `LINK`, but only when the caller next runs. So the mount
//! counts on neither kind. It records what the kernel is known to have, and [corrects](crate::adapter) the rest.
//!
//! Invariant: if `known` is set, the kernel has those owners and that mode, and no reply in flight can give it others.

use std::sync::Weak;

use catena_client::{Attributes, Owners};

/// Set-ID bits are left out: the mount grants nothing by them, and clears them without telling the kernel.
const CHECKED_BITS: u16 = 0o1777;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Access {
    pub owners: Owners,
    permissions: u16,
}

impl Access {
    pub fn new(owners: Owners, mode: u16) -> Self {
        Self { owners, permissions: mode & CHECKED_BITS }
    }

    pub fn of(attributes: &Attributes) -> Self {
        Self::new(attributes.owners(), attributes.permissions)
    }
}

/// What the mount knows of one node's access in the kernel. By default that is nothing.
#[derive(Default)]
pub struct KernelAccess {
    known: Option<Access>,
    forced: Option<Box<Forced>>,
    /// During a correction: what other replies have carried meanwhile.
    correction: Option<Vec<Access>>,
}

/// The last forced reply, until it is known to have been applied.
struct Forced {
    thread: u32,
    /// Lives until the request has been answered.
    serving: Weak<()>,
    /// What the kernel has once the reply is applied, unless another reply has differed.
    outcome: Option<Access>,
}

impl KernelAccess {
    /// For the reply from which the kernel makes the node.
    pub fn first(access: Access) -> Self {
        Self { known: Some(access), ..Self::default() }
    }

    pub fn known(&self) -> Option<Access> {
        self.known
    }

    /// Call before `access` is sent in a reply that the kernel may or may not apply.
    pub fn note_reply(&mut self, access: Access) {
        self.known.take_if(|known| *known != access);
        self.forced.iter_mut().for_each(|forced| _ = forced.outcome.take_if(|it| *it != access));
        self.correction.iter_mut().filter(|sent| !sent.contains(&access)).for_each(|sent| sent.push(access));
    }

    /// A request with a forced reply has come. Its caller has the inode lock, so the one before it has been applied.
    pub fn begin_forced(&mut self, thread: u32, serving: Weak<()>) {
        let earlier = self.forced.replace(Box::new(Forced { thread, serving, outcome: None }));
        self.known = self.known.or(earlier.and_then(|it| it.outcome));
    }

    /// Call before that request is answered with `access`.
    pub fn note_forced_reply(&mut self, access: Access) {
        self.note_reply(access);
        let outcome = self.correction.is_none().then_some(access);
        self.forced.iter_mut().for_each(|forced| forced.outcome = outcome);
    }

    /// The thread that may have yet to apply a forced reply, and whether it has been answered.
    pub fn forcing_thread(&self) -> Option<(u32, bool)> {
        self.forced.as_ref().map(|forced| (forced.thread, forced.serving.strong_count() == 0))
    }

    /// The thread has acted on every reply that it has been sent.
    pub fn note_progress(&mut self, thread: u32) {
        let applied = self.forced.take_if(|forced| forced.thread == thread);
        self.known = self.known.or(applied.and_then(|it| it.outcome));
    }

    /// The kernel may have dropped the node, and may make it again from a reply that it would have ignored.
    pub fn note_eviction(&mut self) {
        self.known = None;
    }

    /// Returns false if another correction is in progress.
    pub fn begin_correction(&mut self) -> bool {
        if self.correction.is_some() {
            return false;
        }
        (self.known, self.correction) = (None, Some(Vec::new()));
        self.forced.iter_mut().for_each(|forced| forced.outcome = None);
        true
    }

    /// `applied` is what the kernel was seen to have, at a moment after which it ignores every earlier reply.
    pub fn end_correction(&mut self, applied: Option<Access>) {
        let sent = self.correction.take().unwrap_or_default();
        self.known = applied.filter(|applied| sent.iter().all(|other| other == applied));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn mode(bits: u16) -> Access {
        Access::new(Owners { uid: 1, gid: 1 }, bits)
    }

    #[test]
    fn a_forced_reply_counts_only_once_its_caller_has_run_and_if_no_other_reply_differs() {
        for is_crossed in [false, true] {
            let mut kernel = KernelAccess::first(mode(0o644));
            kernel.begin_forced(7, Weak::new());
            kernel.note_forced_reply(mode(0o600));
            kernel.note_reply(mode(if is_crossed { 0o666 } else { 0o600 }));
            kernel.note_progress(8);
            assert!(kernel.known().is_none());
            kernel.note_progress(7);
            assert!(kernel.known() == (!is_crossed).then(|| mode(0o600)));
        }
    }

    #[test]
    fn a_correction_proves_nothing_if_another_reply_has_differed_meanwhile() {
        for other in [0o600, 0o666] {
            let mut kernel = KernelAccess::first(mode(0o644));
            assert_eq!([kernel.begin_correction(), kernel.begin_correction()], [true, false]);
            kernel.note_reply(mode(other));
            kernel.end_correction(Some(mode(0o600)));
            assert_eq!(kernel.known().is_some(), other == 0o600);
        }
    }
}
