//! Checks that what the clients saw of one file is linearizable. It knows nothing else.
//!
//! It walks through the calls and returns in their real order, and keeps every state that the file could be
//! in. At a return it tries each order of the open calls that ends with the returning one. If no state is
//! left, no single copy of the file could have given those answers.

use std::collections::BTreeSet;

use catena_types::{Epoch, Operation};

use crate::model::{Content, stamped};

pub const MAX_CHUNKS: usize = 4;

#[derive(Clone, Copy, Debug)]
/// A client's operation on one chunk of a file.
pub enum Call {
    Read { chunk: usize },
    Write { chunk: usize, epoch: Epoch, operation: Operation, stamp: u16 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
/// What a client learnt of its operation's result.
pub enum Outcome {
    Bytes(Content),
    Absent,
    Done,
    Fenced,
    /// The call must have had no effect.
    Nothing,
    /// The call may have taken effect.
    Unknown,
}

/// The specification.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct File {
    fence: Epoch,
    chunks: [Option<Content>; MAX_CHUNKS],
}

impl File {
    fn apply(&mut self, call: Call) -> Outcome {
        let (chunk, epoch, operation, stamp) = match call {
            Call::Read { chunk } => return self.chunks[chunk].map_or(Outcome::Absent, Outcome::Bytes),
            Call::Write { chunk, epoch, operation, stamp } => {
                (&mut self.chunks[chunk], epoch, operation, stamp)
            }
        };
        match operation {
            Operation::Fence => self.fence = self.fence.max(epoch),
            _ if epoch < self.fence => return Outcome::Fenced,
            Operation::Delete => *chunk = None,
            Operation::Patch { create: false, .. } if chunk.is_none() => return Outcome::Absent,
            Operation::Patch { patch, .. } => {
                *chunk = Some(chunk.unwrap_or_default().patched(patch, stamped(patch, stamp).bytes()));
            }
        }
        Outcome::Done
    }
}

/// A state of the file, and the open calls that have already taken effect in it, one bit each.
type Possibility = (File, u32);

#[derive(Default)]
/// The operations on one file, which must be linearizable.
pub struct History {
    calls: Vec<(Call, Outcome)>,
    /// Indices into `calls`: once for the call, and again for its return.
    order: Vec<usize>,
}

impl History {
    pub fn begin(&mut self, call: Call) -> usize {
        self.order.push(self.calls.len());
        self.calls.push((call, Outcome::Unknown));
        self.calls.len() - 1
    }

    /// From now on the call can no longer take effect.
    pub fn end(&mut self, call: usize, outcome: Outcome) {
        self.order.push(call);
        self.calls[call].1 = outcome;
    }

    pub fn check(&self) -> Result<(), String> {
        let mut open = [None; u32::BITS as usize];
        let mut possible = BTreeSet::from([Possibility::default()]);
        for &index in self.order.iter().filter(|&&index| self.calls[index].1 != Outcome::Nothing) {
            let Some(bit) = open.iter().position(|&call| call == Some(index)) else {
                *open.iter_mut().find(|call| call.is_none()).expect("few calls are open at once") =
                    Some(index);
                continue;
            };
            let after = self.settle(&possible, &open, bit);
            if after.is_empty() {
                let ((call, outcome), files) = (self.calls[index], possible.iter().map(|(file, _)| file));
                let files: Vec<_> = files.collect();
                return Err(format!(
                    "not linearizable: {call:?} gave {outcome:?} of a file that was one of {files:?}"
                ));
            }
            (possible, open[bit]) = (after, None);
        }
        Ok(())
    }

    /// The possibilities once the call at `returning` has returned.
    fn settle(
        &self,
        before: &BTreeSet<Possibility>,
        open: &[Option<usize>],
        returning: usize,
    ) -> BTreeSet<Possibility> {
        let calls =
            || open.iter().enumerate().filter_map(|(bit, call)| Some((1 << bit, self.calls[(*call)?])));
        let is_optional = open[returning].is_some_and(|call| self.calls[call].1 == Outcome::Unknown);
        let (mut seen, mut after) = (before.clone(), BTreeSet::new());
        let mut frontier = Vec::from_iter(before.iter().copied());
        while let Some((file, done)) = frontier.pop() {
            let has_happened = done & 1 << returning != 0;
            if has_happened || is_optional {
                after.insert((file, done & !(1 << returning)));
            }
            for (mask, (call, outcome)) in calls().filter(|(mask, _)| !has_happened && done & mask == 0) {
                let mut next = file;
                let fits = next.apply(call) == outcome || outcome == Outcome::Unknown;
                if fits && seen.insert((next, done | mask)) {
                    frontier.push((next, done | mask));
                }
            }
        }
        after
    }
}

#[cfg(test)]
mod tests {
    use catena_types::Patch;

    use super::*;

    const READ: Call = Call::Read { chunk: 0 };

    fn write(stamp: u16) -> Call {
        let operation = Operation::Patch { patch: Patch::replace(2), create: true };
        Call::Write { chunk: 0, epoch: Epoch(1), operation, stamp }
    }

    fn bytes(stamp: u16) -> Outcome {
        Outcome::Bytes(Content::default().overwritten(&stamped(Patch::replace(2), stamp)))
    }

    /// Whether `calls`, one after another, can happen while `background` stays unanswered.
    fn allows(background: Option<Call>, calls: &[(Call, Outcome)]) -> bool {
        let mut history = History::default();
        background.map(|call| history.begin(call));
        for &(call, outcome) in calls {
            let call = history.begin(call);
            history.end(call, outcome);
        }
        history.check().is_ok()
    }

    #[test]
    fn a_read_sees_the_last_write() {
        let writes = [(write(1), Outcome::Done), (write(2), Outcome::Done)];
        assert!(allows(None, &[writes[0], writes[1], (READ, bytes(2))]));
        assert!(!allows(None, &[writes[0], writes[1], (READ, bytes(1))]));
        assert!(!allows(None, &[(write(1), Outcome::Nothing), (READ, bytes(1))]));
    }

    #[test]
    fn an_unanswered_write_takes_effect_at_most_once_and_for_good() {
        let (unseen, seen, other) = ((READ, Outcome::Absent), (READ, bytes(1)), (write(2), Outcome::Done));
        assert!(allows(Some(write(1)), &[unseen, other, seen]));
        assert!(!allows(Some(write(1)), &[seen, unseen]));
        assert!(!allows(Some(write(1)), &[seen, other, seen]));
    }

    #[test]
    fn nothing_from_below_a_fence_lands_after_it() {
        let fence = Call::Write { chunk: 0, epoch: Epoch(2), operation: Operation::Fence, stamp: 0 };
        assert!(allows(Some(write(1)), &[(fence, Outcome::Done), (READ, bytes(1))]));
        assert!(!allows(
            Some(write(1)),
            &[(fence, Outcome::Done), (READ, Outcome::Absent), (READ, bytes(1))]
        ));
    }
}
