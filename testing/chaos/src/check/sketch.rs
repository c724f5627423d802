//! Histories written by hand, to show that each check can fail. Calls follow one another unless changed.

use super::Violation;
use crate::history::{
    Access, Call, FIRST_AUDIT_ID, History, Hit, Mode, NEVER, ProcessCrash, Reply, Request, Run, Stamp,
    Timeline,
};

#[derive(Clone, Default)]
/// A history under construction.
pub struct Sketch {
    calls: Vec<Call>,
    hits: Vec<(u16, u64)>,
    process_crashes: Vec<ProcessCrash>,
    clock: u64,
    audits: bool,
}

impl Sketch {
    pub fn call(&mut self, host: u16, path: &str, request: Request, reply: Reply) -> &mut Call {
        self.clock += 10;
        let (start, path) = (self.clock, path.into());
        let id = start + if self.audits { FIRST_AUDIT_ID } else { 0 };
        self.calls.push_mut(Call { id, host, path, handle: None, request, start, end: start + 5, reply })
    }

    pub fn open(&mut self, host: u16, path: &str) -> u64 {
        self.call(host, path, Request::Open(Mode::default()), Reply::Done).id
    }

    pub fn open_to_write(&mut self, host: u16, path: &str) -> u64 {
        self.call(host, path, Request::Open(Mode { access: Access::Update, ..Mode::default() }), Reply::Done)
            .id
    }

    pub fn through(&mut self, handle: u64, request: Request, reply: Reply) -> &mut Call {
        let open = self.calls.iter().find(|call| call.id == handle).unwrap().clone();
        let call = self.call(open.host, &open.path, request, reply);
        call.handle = Some(handle);
        call
    }

    /// Makes a call that is still in progress during all later ones.
    pub fn begin(&mut self, handle: u64, request: Request) {
        self.through(handle, request, Reply::Done).end = NEVER - 1;
    }

    pub fn sync(&mut self, handle: u64) {
        self.through(handle, Request::Sync { data_only: false }, Reply::Done);
    }

    pub fn hit(&mut self, host: u16) {
        self.clock += 10;
        self.hits.push((host, self.clock));
    }

    pub fn crash_process(&mut self, host: u16) {
        self.clock += 10;
        self.process_crashes.push(ProcessCrash { host, from: self.clock, until: self.clock + 5 });
    }

    /// Later calls are the audit's.
    pub fn crash(&mut self) {
        (0..3).for_each(|host| self.hit(host));
        self.audits = true;
    }

    pub fn history(&self) -> History {
        let hits = self.hits.iter().map(|&(host, from)| Hit {
            host,
            from,
            until: from + 5,
            killed: false,
            is_silence: false,
        });
        let process_crashes = self.process_crashes.clone();
        History::new(
            self.calls.clone(),
            Timeline { hits: hits.collect(), process_crashes, ..Timeline::default() },
        )
    }

    /// What the first violation says, or nothing.
    pub fn verdict(&self, check: fn(&History, &[&Call]) -> Vec<Violation>) -> &'static str {
        let history = self.history();
        check(&history, &history.calls.iter().collect::<Vec<_>>())
            .first()
            .map_or("", |violation| violation.what)
    }

    /// The sketch with a little more.
    pub fn then<T>(&self, more: impl FnOnce(&mut Self) -> T) -> Self {
        let mut longer = self.clone();
        more(&mut longer);
        longer
    }

    /// The sketch with one more call, through a new descriptor.
    pub fn and(&self, host: u16, path: &str, request: Request, reply: Reply) -> Self {
        self.then(|sketch| {
            let handle = sketch.open(host, path);
            sketch.through(handle, request, reply);
        })
    }
}

pub fn write(offset: u64, length: u64, stamp: Stamp) -> Request {
    Request::Write { offset, length, stamp }
}

pub fn runs(runs: &[(Stamp, u64)]) -> Vec<Run> {
    runs.iter().map(|&(stamp, length)| Run { stamp, length }).collect()
}
