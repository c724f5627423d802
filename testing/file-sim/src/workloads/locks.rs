//! Programs increase a counter in a file, under a lock on that file.
//!
//! A lock passes on from a holder only if its host is in trouble, and no call of that holder succeeds afterwards. No
//! increase that was synced is undone or repeated.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use catena_client::{AttributeChanges, Lock, LockFamily, LockKind, OpenOptions};

use super::{Check, Place, overlap, start_programs};
use crate::calls::{Kind, Program};
use crate::descriptor::Descriptor;
use crate::dice::{one_in, pick};
use crate::{hosts, scheduler};

struct Holder {
    host: usize,
    kind: LockKind,
    since: Duration,
    is_ousted: Cell<bool>,
}

/// Where the count is kept, and how it is changed.
#[derive(Clone, Copy, PartialEq)]
enum Counter {
    Bytes,
    Size,
    SizeByPath,
}

struct History {
    place: Place,
    family: LockFamily,
    counter: Counter,
    /// How many times each holder begins by asking again for the lock that it has.
    repeats: usize,
    holders: RefCell<Vec<Rc<Holder>>>,
    synced: Cell<u32>,
    /// When each descriptor may have had a lock: from a request until it was refused, unlocked or closed.
    claims: RefCell<Vec<Range<Duration>>>,
}

pub fn start(place: Place) -> Check {
    let family = pick(&[LockFamily::Flock, LockFamily::Posix]);
    let counter = pick(&[Counter::Bytes, Counter::Bytes, Counter::Size, Counter::SizeByPath]);
    let history = Rc::new(History {
        place,
        family,
        counter,
        repeats: pick(&[0, 0, 3]),
        holders: RefCell::default(),
        claims: RefCell::default(),
        synced: Cell::new(0),
    });
    start_programs(&history, History::run);
    Box::new(move |inspector| {
        let file = history.open(inspector).unwrap();
        assert!(history.lock(&file, LockKind::Write, true));
        history.read(&file).unwrap();
        file.close();
    })
}

impl History {
    fn open(&self, program: Program) -> Option<Descriptor> {
        Descriptor::open(program, self.place.file, OpenOptions { write: true, ..OpenOptions::default() })
    }

    fn run(&self, program: Program, _: usize) {
        while program.goes_on() {
            let Some(file) = self.open(program) else { continue };
            let mut claim = None;
            while !file.has_failed() && program.goes_on() {
                let kind = if one_in(4) { LockKind::Read } else { LockKind::Write };
                let asked = scheduler::now();
                claim = Some(self.claims.borrow().len());
                self.claims.borrow_mut().push(asked..Duration::MAX);
                if self.lock(&file, kind, !one_in(4)) {
                    let holder = self.admit(program.host, kind, asked);
                    self.work(&file, &holder);
                    self.holders.borrow_mut().retain(|other| !Rc::ptr_eq(other, &holder));
                    if one_in(3) || !self.lock(&file, LockKind::Unlock, false) {
                        break;
                    }
                } else if file.has_failed() {
                    break;
                } else {
                    self.check_refusal(asked);
                }
                self.end_claim(claim.take());
            }
            file.flush();
            self.end_claim(claim);
            file.release();
        }
    }

    fn end_claim(&self, claim: Option<usize>) {
        claim.into_iter().for_each(|claim| self.claims.borrow_mut()[claim].end = scheduler::now());
    }

    /// A holder that does not answer in time is taken to have its lock still.
    fn check_refusal(&self, asked: Duration) {
        let time = asked..scheduler::now();
        let has_rival = self.claims.borrow().iter().filter(|claim| overlap(claim, &time)).count() > 1;
        let is_excused =
            has_rival || hosts::is_any_troubled() || time.end - time.start > Duration::from_millis(900);
        ensure!(is_excused, "a lock that nobody has is refused at {time:?}");
    }

    fn lock(&self, file: &Descriptor, kind: LockKind, waits: bool) -> bool {
        let rules = (if kind == LockKind::Unlock { Kind::Plain } else { Kind::Lock }, &[libc::EAGAIN][..]);
        let call = file.call(&format!("lock {kind:?}"), rules, |client, handle| {
            let lock = Lock {
                family: self.family,
                kind,
                owner: handle.0,
                pid: handle.0 as u32,
                start: 0,
                end: i64::MAX as u64,
            };
            client.lock(handle, lock, waits)
        });
        call.result.is_ok()
    }

    fn admit(&self, host: usize, kind: LockKind, asked: Duration) -> Rc<Holder> {
        let is_troubled = |host| hosts::with(host, |host| host.is_troubled);
        for other in
            self.holders.borrow().iter().filter(|other| [other.kind, kind].contains(&LockKind::Write))
        {
            // A host that is frozen as its call returns may have lost the lock already.
            if !is_troubled(host) || other.since < asked {
                ensure!(is_troubled(other.host), "hosts {} and {host} have the lock at once", other.host);
                other.is_ousted.set(true);
            }
        }
        let holder = Rc::new(Holder { host, kind, since: scheduler::now(), is_ousted: Cell::new(false) });
        self.holders.borrow_mut().push(holder.clone());
        holder
    }

    fn read(&self, file: &Descriptor) -> Option<u32> {
        let synced = self.synced.get();
        let bytes = file.read(0, if self.counter == Counter::Bytes { 4 } else { 4096 }).result.ok()?;
        let count = match self.counter {
            Counter::Bytes => bytes.try_into().map_or(0, u32::from_le_bytes),
            Counter::Size | Counter::SizeByPath => bytes.len() as u32,
        };
        ensure!(count >= synced, "the counter has gone back from {synced} to {count}");
        Some(count)
    }

    fn write(&self, file: &Descriptor, count: u32) -> Option<()> {
        if self.counter == Counter::Bytes {
            return file.write(0, &count.to_le_bytes()).result.ok();
        }
        let changes = AttributeChanges { size: Some(count.into()), ..AttributeChanges::default() };
        let call = file.call(&format!("truncate to {count}"), (Kind::Plain, &[]), |client, handle| {
            client.setattr(file.inode, (self.counter == Counter::Size).then_some(handle), changes).map(drop)
        });
        call.result.ok()
    }

    fn work(&self, file: &Descriptor, holder: &Holder) -> Option<()> {
        let count = holder.step(file, || self.read(file))?;
        if holder.kind == LockKind::Read {
            let again = holder.step(file, || self.read(file))?;
            ensure!(again == count, "the counter has changed under a lock of host {}", holder.host);
            return None;
        }
        let lock_again = || self.lock(file, LockKind::Write, true).then(|| self.read(file))?;
        for _ in 0..self.repeats {
            holder.step(file, lock_again)?;
        }
        if one_in(2) {
            // A careless holder ignores this error.
            holder.step(file, || self.read(file));
        } else if one_in(3) {
            holder.step(file, lock_again)?;
        } else if one_in(2) {
            // SQLite relies on the locks that it has when it takes another.
            holder.step(file, || self.lock(file, LockKind::Write, true).then_some(()))?;
        }
        holder.step(file, || self.write(file, count + 1))?;
        holder.step(file, || file.fsync().result.ok())?;
        let earlier = self.synced.replace(self.synced.get().max(count + 1));
        ensure!(earlier != count + 1, "two holders have raised the counter to {earlier}");
        Some(())
    }
}

impl Holder {
    fn step<T>(&self, file: &Descriptor, call: impl FnOnce() -> Option<T>) -> Option<T> {
        if one_in(4) {
            file.program.goes_on();
        }
        let was_ousted = self.is_ousted.get();
        call().inspect(|_| {
            ensure!(!was_ousted, "a call succeeds on host {}, whose lock has passed on", self.host)
        })
    }
}
