//! Checks [`RememberedSize`] against a model of the kernel, in every order in which the steps of a few calls can come.
//!
//! The model's kernel applies a reply at any later time, ignores a `stat`'s if its attributes have changed meanwhile, and lets
//! an asynchronous write wait for its number while later requests overtake it.

use std::collections::HashSet;

use super::sizes::{Caller, Holder, RememberedSize, Shown, Step, Wanted};

const FIRST_SIZE: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Kind {
    /// Of one byte. `None` is an append.
    AsynchronousWrite(Option<u64>),
    Truncate(u64),
    Chmod,
    Stat,
    Lookup,
    /// Of the whole file.
    Read,
    /// This host is cut off.
    Inflation,
    /// Another host shortens the file, and the mount lowers the size without the lock.
    Shrinkage(u64),
    /// Another host extends the file, and waits for the raise.
    Growth(u64),
    /// Another host shortens the file, and waits until the mount has lowered the size under the lock.
    Cut(u64),
    /// A punch, which shows its caller the whole size that it met.
    Zeroing,
}

/// A planted bug.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    /// A write past the present size is taken to hold the inode lock.
    TrustsPresentSize,
    ForgetsPassedSizes,
    ForgetsPromises,
    NeverVoids,
    /// A lookup is not voided during a raise.
    IgnoresRaise,
    /// The kernel is left to count an append that went past its offset.
    TrustsKernelToCountAppends,
    /// The same for a write that a truncate has overtaken.
    TrustsKernelToCountWrites,
    ReadsRaiseNothing,
    /// A write or a punch does not raise the size to that which it met.
    ChangesShowOnlyTheirEnd,
    /// Another host's truncate lowers the size only if its notice finds it too large.
    TrustsSizeAtNotice,
    /// It overlooks a raise that is in progress.
    LoweringIgnoresRaise,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Call {
    kind: Kind,
    step: u8,
    request: u64,
    /// Its offset, or the size that it has fetched.
    size: u64,
    is_overtaken: bool,
    /// The size that it shows its caller, unless the file has been cut since.
    shown: u64,
    /// It takes no other step until this has ended.
    raise: Option<Raise>,
}

impl Call {
    /// Whether the call has ended, and is of a kind after which the kernel's size must not be too large.
    fn has_left_no_excess(&self) -> bool {
        match self.kind {
            Kind::Inflation | Kind::Shrinkage(_) => false,
            Kind::Stat | Kind::Lookup => self.step == 4,
            _ => self.step == World::RETURNED,
        }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Raise {
    step: u8,
    epoch: u64,
    size: u64,
    measured: Option<u64>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct World {
    true_size: u64,
    kernel_size: u64,
    /// The call that has the inode lock.
    lock: Option<usize>,
    requests: u64,
    mount: RememberedSize,
    /// Whether an append that has moved learns its end, as one that waits for its announcement does.
    are_ends_known: bool,
    calls: Vec<Call>,
}

impl World {
    const RETURNED: u8 = 9;

    fn set_kernel_size(&mut self, size: u64) {
        self.kernel_size = size;
        self.overtake(|kind| matches!(kind, Kind::Stat | Kind::Lookup | Kind::Shrinkage(_)));
    }

    fn overtake(&mut self, is_meant: impl Fn(Kind) -> bool) {
        self.calls.iter_mut().for_each(|call| call.is_overtaken |= call.step > 0 && is_meant(call.kind));
    }

    fn truncate(&mut self, size: u64) {
        self.true_size = size;
        self.calls.iter_mut().for_each(|call| call.shown = call.shown.min(size));
    }

    fn advance_raise(&mut self, index: usize, mut raise: Raise, bug: Option<Bug>) {
        let (Raise { epoch, size, measured, .. }, kind) = (raise, self.calls[index].kind);
        raise.step += 1;
        match raise.step {
            1 => raise.epoch = self.mount.epoch(),
            2 => raise.size = if kind == Kind::Inflation { self.mount.inflated() } else { self.true_size },
            3 => match self.mount.pursue(Wanted {
                size,
                epoch,
                is_urgent: true,
                prefers_lock: false,
                measured,
            }) {
                Step::Done => return self.calls[index].raise = None,
                Step::FetchAgain => raise = Raise::default(),
                Step::Measure => (raise.step, raise.measured) = (2, Some(self.kernel_size)),
                Step::Raise => {}
                _ => return,
            },
            4 if size > self.kernel_size => self.set_kernel_size(size),
            4 => {}
            _ => {
                self.mount.end_raise(true, bug != Some(Bug::ForgetsPassedSizes));
                return self.calls[index].raise = None;
            }
        }
        self.calls[index].raise = Some(raise);
    }

    /// Takes the call's next step, unless it must wait.
    fn advance(&mut self, index: usize, bug: Option<Bug>) -> Result<(), &'static str> {
        use Kind::*;
        let mut call = self.calls[index].clone();
        if let Some(raise) = call.raise {
            self.advance_raise(index, raise, bug);
            return self.check();
        }
        let (Call { request, size, .. }, has_lock) = (call.clone(), self.lock == Some(index));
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
                let end = offset.unwrap_or(self.true_size) + 1;
                self.true_size = self.true_size.max(end);
                let (shown, trusts) = match end == size + 1 {
                    true => (Shown::Write { request, end: size + 1 }, Bug::TrustsKernelToCountWrites),
                    false if self.are_ends_known => (Shown::Size(end), Bug::TrustsKernelToCountAppends),
                    false => (Shown::Append, Bug::TrustsKernelToCountAppends),
                };
                let misses_rest = self.mount.may_miss(shown.rest_of_file(self.true_size))
                    && bug != Some(Bug::ChangesShowOnlyTheirEnd);
                let must_raise = misses_rest || self.mount.may_miss(shown) && bug != Some(trusts);
                (call.shown, call.raise) = (self.true_size, must_raise.then(Raise::default));
            }
            (AsynchronousWrite(_), 6) => self.mount.end_write(request, size + 1, true),
            (AsynchronousWrite(_), 7) if has_lock => {
                self.set_kernel_size(self.kernel_size.max(size + 1));
                (self.lock, call.step) = (None, Self::RETURNED);
            }
            (AsynchronousWrite(_), 7) | (Growth(_) | Read | Inflation, 2) => call.step = Self::RETURNED,
            (Truncate(_), 3) => {
                self.mount.hold(Holder::Other { request });
                if !self.calls.iter().any(|it| matches!((it.kind, it.step), (AsynchronousWrite(_), 1..6))) {
                    self.mount.note_no_writes();
                }
                self.mount.begin_resize();
            }
            (Truncate(to), 4) => self.truncate(to),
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
            (Truncate(_) | Chmod | Cut(_), 7) => {
                self.set_kernel_size(size);
                self.lock = None;
            }
            (Truncate(_) | Chmod | Cut(_), 8) => {
                self.mount.release(request);
                self.mount.finish(request);
                call.step = Self::RETURNED;
            }
            (Shrinkage(to), 1) => self.truncate(to),
            (Shrinkage(_), 2) if !self.mount.try_to_bar(1) => return Ok(()),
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
            (Cut(to), 1) => self.truncate(to.min(self.true_size)),
            (Cut(_), 2) if bug == Some(Bug::TrustsSizeAtNotice) && self.mount.high() <= self.true_size => {
                call.step = Self::RETURNED
            }
            (Cut(_), 2) => {}
            (Cut(_), 3) | (Zeroing, 1) if self.lock.is_some() => return Ok(()),
            (Cut(_), 3) | (Zeroing, 1) => {
                (self.lock, self.requests, call.request) = (Some(index), self.requests + 2, self.requests)
            }
            (Cut(_), 4) | (Zeroing, 2) if self.mount.is_barred() => return Ok(()),
            (Cut(_), 4) => {
                self.mount.hold(Holder::Other { request });
                self.mount.measure(self.kernel_size);
                self.mount.begin_resize();
                let ignores_raise = bug == Some(Bug::LoweringIgnoresRaise);
                call.size = if ignores_raise { self.mount.high() } else { self.mount.high_once_raised() };
            }
            (Cut(_), 5) if size <= self.true_size => {
                self.mount.release(request);
                (self.lock, call.step) = (None, Self::RETURNED);
            }
            (Cut(_), 5) => call.size = self.true_size,
            (Cut(_), 6) => match self.mount.answer(request, Caller::Mount, Some(size)) {
                Some(answered) => call.size = answered,
                None => return Ok(()),
            },
            (Zeroing, 2) => self.mount.hold(Holder::Other { request }),
            (Zeroing, 3) => {
                call.shown = self.true_size;
                let must_raise =
                    self.mount.may_miss(Shown::Size(call.shown)) && bug != Some(Bug::ChangesShowOnlyTheirEnd);
                call.raise = must_raise.then(Raise::default);
            }
            (Zeroing, 4) => {
                self.mount.release(request);
                (self.lock, call.step) = (None, Self::RETURNED);
            }
            (Stat | Lookup, 1) => {}
            (Stat, 2) => call.size = self.true_size,
            (Lookup, 2) => {}
            (Lookup, 3) => {
                call.size = self.mount.low();
                let is_raising = self.calls.iter().any(|it| it.raise.is_some_and(|raise| raise.step >= 3));
                let is_trusted = bug == Some(Bug::IgnoresRaise) && is_raising && self.mount.is_exact();
                call.is_overtaken |= self.mount.must_void(call.size, true) && !is_trusted;
            }
            (Stat, 3) => {
                call.is_overtaken |= self.mount.must_void(size, true) && bug != Some(Bug::NeverVoids)
            }
            (Stat | Lookup, 4) => {
                let is_truncating =
                    self.lock.is_some_and(|holder| matches!(self.calls[holder].kind, Truncate(_)));
                if !call.is_overtaken && !is_truncating && size != self.kernel_size {
                    return Err("a stat changes the size");
                }
            }
            (Growth(to), 1) => {
                (self.true_size, call.shown, call.raise) =
                    (self.true_size.max(to), to, Some(Raise::default()))
            }
            (Read, 1) => {
                call.shown = self.true_size;
                let must_raise =
                    self.mount.may_miss(Shown::Size(call.shown)) && bug != Some(Bug::ReadsRaiseNothing);
                call.raise = must_raise.then(Raise::default);
            }
            (Inflation, 1) => call.raise = Some(Raise::default()),
            _ => return Ok(()),
        }
        self.calls[index] = call;
        self.check()
    }

    fn check(&self) -> Result<(), &'static str> {
        self.mount.check_invariants();
        if let Some(call) =
            self.calls.iter().find(|it| it.step == Self::RETURNED && self.kernel_size < it.shown)
        {
            Err(match call.kind {
                Kind::Growth(_) => "another host's growth is missed",
                Kind::Read => "bytes that were read lie past the end",
                _ => "a write lies past the end",
            })
        } else if self.lock.is_none() && !self.mount.may_be(self.kernel_size) {
            Err("the kernel has an unexpected size")
        } else if self.kernel_size > self.true_size && self.calls.iter().all(Call::has_left_no_excess) {
            Err("the kernel keeps a size that another host has cut")
        } else {
            Ok(())
        }
    }
}

/// Returns the number of states.
fn explore(kinds: &[Kind], bug: Option<Bug>) -> Result<usize, &'static str> {
    let calls = kinds
        .iter()
        .map(|&kind| Call { kind, step: 0, request: 0, size: 0, is_overtaken: false, shown: 0, raise: None })
        .collect();
    let mount = RememberedSize::exactly(FIRST_SIZE);
    let first = World {
        true_size: FIRST_SIZE,
        kernel_size: FIRST_SIZE,
        lock: None,
        requests: 2,
        mount,
        are_ends_known: false,
        calls,
    };
    let has_append = kinds.contains(&Kind::AsynchronousWrite(None));
    let mut unexplored = Vec::from_iter(has_append.then(|| World { are_ends_known: true, ..first.clone() }));
    unexplored.push(first);
    let mut seen = HashSet::new();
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
    let kinds = [
        append,
        overwrite,
        Truncate(2),
        Truncate(7),
        Chmod,
        Stat,
        Lookup,
        Read,
        Inflation,
        Growth(3),
        Shrinkage(1),
        Cut(3),
        Zeroing,
    ];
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
        (Bug::IgnoresRaise, &[Lookup, Growth(6)], "a stat changes the size"),
        (Bug::IgnoresRaise, &[Lookup, Inflation], "a stat changes the size"),
        (Bug::TrustsKernelToCountAppends, &[AsynchronousWrite(None), Growth(6)], "a write lies past the end"),
        (
            Bug::TrustsKernelToCountWrites,
            &[AsynchronousWrite(Some(2)), Truncate(2)],
            "a write lies past the end",
        ),
        (Bug::ReadsRaiseNothing, &[Read, Growth(6)], "bytes that were read lie past the end"),
        (Bug::ChangesShowOnlyTheirEnd, &[AsynchronousWrite(Some(2)), Growth(6)], "a write lies past the end"),
        (Bug::ChangesShowOnlyTheirEnd, &[Zeroing, Growth(6)], "a write lies past the end"),
        (
            Bug::TrustsSizeAtNotice,
            &[AsynchronousWrite(Some(6)), Cut(4)],
            "the kernel keeps a size that another host has cut",
        ),
        (
            Bug::LoweringIgnoresRaise,
            &[Growth(6), Cut(4)],
            "the kernel keeps a size that another host has cut",
        ),
    ] {
        assert_eq!(explore(calls, Some(bug)), Err(fault), "{bug:?}");
    }
}
