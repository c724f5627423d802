//! Checks [`RememberedSize`] against a model of the kernel, in every order in which the steps of a few calls can come.
//!
//! The model's kernel applies a reply at any later time, ignores a `stat`'s if its attributes have changed meanwhile, and lets
//! an asynchronous write wait for its number while later requests overtake it.

use std::collections::HashSet;

use super::sizes::{Caller, Holder, RememberedSize, Step, Wanted};

const FIRST_SIZE: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Kind {
    /// Of one byte. `None` is an append.
    AsynchronousWrite(Option<u64>),
    Truncate(u64),
    Chmod,
    Stat,
    /// Another host shortens the file, and the mount lowers the size without the lock.
    Shrinkage(u64),
    /// Another host extends the file, and waits for the raise.
    Growth(u64),
}

/// A planted bug.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    /// A write past the present size is taken to hold the inode lock.
    TrustsPresentSize,
    ForgetsPassedSizes,
    ForgetsPromises,
    NeverVoids,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Call {
    kind: Kind,
    step: u8,
    request: u64,
    /// Its offset, or the size that it has fetched.
    size: u64,
    epoch: u64,
    is_overtaken: bool,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct World {
    true_size: u64,
    kernel_size: u64,
    /// The call that has the inode lock.
    lock: Option<usize>,
    requests: u64,
    mount: RememberedSize,
    calls: Vec<Call>,
}

impl World {
    const RETURNED: u8 = 9;

    fn set_kernel_size(&mut self, size: u64) {
        self.kernel_size = size;
        self.overtake(|kind| matches!(kind, Kind::Stat | Kind::Shrinkage(_)));
    }

    fn overtake(&mut self, is_meant: impl Fn(Kind) -> bool) {
        self.calls.iter_mut().for_each(|call| call.is_overtaken |= call.step > 0 && is_meant(call.kind));
    }

    /// Takes the call's next step, unless it must wait.
    fn advance(&mut self, index: usize, bug: Option<Bug>) -> Result<(), &'static str> {
        use Kind::*;
        let mut call = self.calls[index].clone();
        let (Call { request, size, epoch, .. }, has_lock) = (call.clone(), self.lock == Some(index));
        call.step += 1;
        match (call.kind, call.step) {
            (AsynchronousWrite(_) | Truncate(_) | Chmod, 1) if self.lock.is_some() => return Ok(()),
            (AsynchronousWrite(offset), 1) => {
                (self.lock, call.size) = (Some(index), offset.unwrap_or(self.kernel_size))
            }
            (Truncate(_) | Chmod, 1) => self.lock = Some(index),
            (AsynchronousWrite(_), 2) => _ = self.lock.take_if(|_| size < self.kernel_size),
            (AsynchronousWrite(_), 3) | (Truncate(_) | Chmod, 2) => {
                (self.requests, call.request) = (self.requests + 2, self.requests)
            }
            (AsynchronousWrite(_), 4) | (Truncate(_) | Chmod, 3) if self.mount.is_barred() => return Ok(()),
            (AsynchronousWrite(_), 4) => {
                if self.mount.begin_write(request, size + 1) && !has_lock {
                    return Err("a write is wrongly taken to hold the lock");
                } else if bug == Some(Bug::TrustsPresentSize) && size >= self.mount.high() {
                    self.mount.hold(Holder::Write { request });
                }
            }
            (AsynchronousWrite(None), 5) if !self.mount.may_have_been(size, request) => {
                return Err("an append is missed");
            }
            (AsynchronousWrite(offset), 5) => {
                self.true_size = self.true_size.max(offset.unwrap_or(self.true_size) + 1);
                self.mount.end_write(request, size + 1, true);
            }
            (AsynchronousWrite(_), 6) if has_lock => {
                self.set_kernel_size(self.kernel_size.max(size + 1));
                self.lock = None;
            }
            (Truncate(_), 3) => {
                self.mount.hold(Holder::Other { request });
                self.mount.begin_resize();
            }
            (Truncate(to), 4) => {
                (self.true_size, call.size) = (to, to);
                self.overtake(|kind| matches!(kind, Growth(_)));
            }
            (Truncate(to), 5) => {
                call.size = if self.mount.begin_resize() && bug != Some(Bug::ForgetsPromises) {
                    self.true_size
                } else {
                    to
                }
            }
            (Chmod, 3) => self.mount.hold(Holder::Other { request }),
            (Chmod, 4) => call.size = self.kernel_size,
            (Chmod, 5) => self.mount.measure(size),
            (Truncate(_) | Chmod, 6) => {
                match self.mount.answer(request, Caller::Thread(1), (call.kind != Chmod).then_some(size)) {
                    Some(answered) => call.size = answered,
                    None => return Ok(()),
                }
            }
            (Chmod, 7) if size != self.kernel_size => return Err("a chmod changes the size"),
            (Truncate(_) | Chmod, 7) => {
                self.set_kernel_size(size);
                self.lock = None;
            }
            (Truncate(_) | Chmod, 8) => {
                self.mount.release(request);
                self.mount.finish(request);
            }
            (Shrinkage(to), 1) => {
                self.true_size = to;
                self.overtake(|kind| matches!(kind, Growth(_)));
            }
            (Shrinkage(_), 2)
                if self.calls.iter().any(|it| matches!((it.kind, it.step), (AsynchronousWrite(_), 4)))
                    || !self.mount.try_to_bar(1) =>
            {
                return Ok(());
            }
            (Shrinkage(_), 2) => {
                self.mount.begin_resize();
                call.size = self.true_size;
            }
            (Shrinkage(_), 3) => {
                match self.mount.answer(1, Caller::Mount, Some(size.min(self.mount.low()))) {
                    Some(answered) => call.size = answered,
                    None => return Ok(()),
                }
            }
            (Shrinkage(_), 4) if !call.is_overtaken => self.set_kernel_size(size),
            (Shrinkage(_), 4) => {}
            (Shrinkage(_), 5) => {
                self.mount.finish(1);
                self.mount.release(1);
            }
            (Stat, 1) => {}
            (Stat, 2) | (Growth(_), 3) => call.size = self.true_size,
            (Stat, 3) => {
                call.is_overtaken |= self.mount.must_void(size, true) && bug != Some(Bug::NeverVoids)
            }
            (Stat, 4) => {
                let is_truncating =
                    self.lock.is_some_and(|holder| matches!(self.calls[holder].kind, Truncate(_)));
                if !call.is_overtaken && !is_truncating && size != self.kernel_size {
                    return Err("a stat changes the size");
                }
            }
            (Growth(to), 1) => self.true_size = self.true_size.max(to),
            (Growth(_), 2) => call.epoch = self.mount.epoch(),
            (Growth(_), 4) => {
                match self.mount.pursue(Wanted { size, epoch, is_urgent: true, prefers_lock: false }) {
                    Step::Done => call.step = Self::RETURNED,
                    Step::FetchAgain => call.step = 1,
                    Step::Raise => self.mount.measure_before_raise(self.kernel_size),
                    _ => return Ok(()),
                }
            }
            (Growth(_), 5) if size > self.kernel_size => self.set_kernel_size(size),
            (Growth(_), 5) => {}
            (Growth(_), 6) => {
                self.mount.end_raise(true, bug != Some(Bug::ForgetsPassedSizes));
                call.step = Self::RETURNED;
            }
            _ => return Ok(()),
        }
        self.calls[index] = call;
        self.check()
    }

    fn check(&self) -> Result<(), &'static str> {
        self.mount.check_invariants();
        let is_lost = |call: &Call| {
            call.step == Self::RETURNED
                && !call.is_overtaken
                && matches!(call.kind, Kind::Growth(to) if self.kernel_size < to)
        };
        if self.calls.iter().any(is_lost) {
            Err("another host's growth is missed")
        } else if self.lock.is_none() && !self.mount.may_be(self.kernel_size) {
            Err("the kernel has an unexpected size")
        } else {
            Ok(())
        }
    }
}

/// Returns the number of states.
fn explore(kinds: &[Kind], bug: Option<Bug>) -> Result<usize, &'static str> {
    let calls = kinds
        .iter()
        .map(|&kind| Call { kind, step: 0, request: 0, size: 0, epoch: 0, is_overtaken: false })
        .collect();
    let mount = RememberedSize::exactly(FIRST_SIZE);
    let first =
        World { true_size: FIRST_SIZE, kernel_size: FIRST_SIZE, lock: None, requests: 2, mount, calls };
    let (mut seen, mut unexplored) = (HashSet::new(), vec![first]);
    while let Some(world) = unexplored.pop() {
        for index in 0..kinds.len() {
            let mut next = world.clone();
            next.advance(index, bug)?;
            unexplored.extend(seen.insert(next.clone()).then_some(next));
        }
    }
    Ok(seen.len())
}

#[test]
fn no_order_of_calls_beside_another_hosts_growth_misleads_the_mount() {
    use Kind::*;
    let (append, overwrite) = (AsynchronousWrite(None), AsynchronousWrite(Some(2)));
    let kinds = [append, overwrite, Truncate(2), Truncate(7), Chmod, Stat, Growth(3), Shrinkage(1)];
    let pairs = (0..kinds.len())
        .flat_map(|first| (first..kinds.len()).map(move |second| vec![kinds[first], kinds[second]]));
    for mut calls in pairs.chain([vec![append, overwrite, Truncate(2)], vec![append, Truncate(2), Stat]]) {
        calls.push(Growth(6));
        assert!(explore(&calls, None).unwrap_or_else(|fault| panic!("{calls:?}: {fault}")) > 100);
    }
}

#[test]
fn the_model_finds_each_planted_bug() {
    use Kind::*;
    for (bug, calls, fault) in [
        (
            Bug::TrustsPresentSize,
            &[AsynchronousWrite(Some(2)), Truncate(2), Growth(6)][..],
            "the kernel has an unexpected size",
        ),
        (Bug::ForgetsPassedSizes, &[AsynchronousWrite(None), Growth(6)], "an append is missed"),
        (Bug::ForgetsPromises, &[Truncate(2), Growth(6)], "another host's growth is missed"),
        (Bug::NeverVoids, &[Stat, Growth(6)], "a stat changes the size"),
    ] {
        assert_eq!(explore(calls, Some(bug)), Err(fault), "{bug:?}");
    }
}
