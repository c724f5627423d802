//! The threads that receive and serve requests.
//!
//! Invariant: while the mount lives, some thread is receiving or about to. The last receiver to get a
//! request calls another before it serves, so no number of blocked calls holds up a new one, short of
//! `MOST_THREADS`. Receivers are few, because the kernel takes them in turn and each keeps a large
//! buffer warm; other idle threads rest, and exit if they are not called.

use std::sync::Arc;
use std::sync::mpsc::SyncSender;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use rustix::io::{Errno, Result};

use crate::Ending;
use crate::adapter::Adapter;
use crate::calls::Calls;
use crate::fuse::abi::{InHeader, InterruptIn, opcode};
use crate::fuse::{Device, Request};
use crate::memory::{Held, Memory};

pub const MOST_THREADS: usize = 4096;
const MOST_RECEIVERS: usize = 6;
const REST_LIMIT: Duration = Duration::from_secs(10);

pub struct Workers {
    device: Arc<Device>,
    adapter: Adapter,
    memory: Memory,
    calls: Calls,
    crew: Mutex<Crew>,
    called: Condvar,
    end: SyncSender<Ending>,
}

struct Crew {
    threads: usize,
    /// Counts a thread from when it is called, not from when it arrives.
    receivers: usize,
}

impl Workers {
    pub fn start(
        device: Arc<Device>,
        adapter: Adapter,
        memory: Memory,
        end: SyncSender<Ending>,
    ) -> std::io::Result<Arc<Self>> {
        let crew = Mutex::new(Crew { threads: 1, receivers: 1 });
        let (calls, called) = (Calls::default(), Condvar::new());
        let workers = Arc::new(Self { device, adapter, memory, calls, crew, called, end });
        workers.spawn().map(|()| workers)
    }

    /// Once this returns, no call is under way and none will succeed, so a final flush misses nothing.
    pub fn stop(&self) {
        self.calls.close();
    }

    fn spawn(self: &Arc<Self>) -> std::io::Result<()> {
        let workers = self.clone();
        let work = move || {
            if let Some(ending) = workers.work().unwrap_or_else(|error| Some(Ending::Failed(error.into()))) {
                let _ = workers.end.try_send(ending);
            }
        };
        std::thread::Builder::new().name("fuse".into()).spawn(work).map(drop)
    }

    fn work(self: &Arc<Self>) -> Result<Option<Ending>> {
        loop {
            let mut inbox = self.memory.inboxes.take()?;
            let Some(length) = self.device.receive(&mut inbox)? else { return Ok(Some(Ending::Unmounted)) };
            let header = Request::parse(&inbox[..length])?.header;
            let held = self.memory.hold(inbox, length);
            self.stop_receiving();
            self.serve(header, held);
            if !self.await_turn() {
                return Ok(None);
            }
        }
    }

    fn serve(&self, header: InHeader, held: Held) {
        let Some(mut call) = self.calls.begin(header) else {
            return self.device.reply(header.unique, Err(Errno::NOTCONN));
        };
        let answer = self.memory.open(held, &mut call, |bytes, call| {
            let mut request = Request::parse(bytes)?;
            if header.opcode != opcode::INTERRUPT {
                let reply_early = |bytes: &[u8]| self.device.reply(header.unique, Ok(bytes));
                return call
                    .interrupt
                    .clone()
                    .guard(|| self.adapter.answer(request, call, &self.memory, &reply_early));
            }
            // The report can overtake its request; on EAGAIN the kernel repeats it if that still waits.
            let found = self.calls.watch_signalled(request.arguments.take::<InterruptIn>()?.unique);
            if found { Ok(None) } else { Err(Errno::AGAIN) }
        });
        match answer {
            Ok(Some(answer)) => self.device.reply(header.unique, Ok(answer.bytes())),
            Ok(None) => {}
            Err(errno) => self.device.reply(header.unique, Err(errno)),
        }
    }

    fn stop_receiving(self: &Arc<Self>) {
        let mut crew = self.crew.lock();
        if crew.receivers > 1 {
            crew.receivers -= 1;
        } else if self.called.notify_one() {
            // A resting thread takes over this one's place.
        } else if crew.threads < MOST_THREADS && self.spawn().is_ok() {
            crew.threads += 1;
        } else {
            crew.receivers = 0;
        }
    }

    /// Returns whether this thread is to receive again.
    fn await_turn(&self) -> bool {
        let mut crew = self.crew.lock();
        if crew.receivers < MOST_RECEIVERS {
            crew.receivers += 1;
        } else if self.called.wait_for(&mut crew, REST_LIMIT).timed_out() {
            // These waits never wake by chance, and one that `notify_one` counted does not time out.
            crew.threads -= 1;
            return false;
        }
        true
    }
}
