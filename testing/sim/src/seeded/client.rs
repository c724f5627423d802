//! A client that does one operation at a time, retries it until it knows the outcome, and writes down what it
//! saw. Its reads go through the production [`Coalescer`], which some clients have in common as a mount's
//! threads do.

use std::collections::BTreeMap;
use std::time::Duration;

use catena_chain::{Event, Ticket};
use catena_chunk_client::coalescer::{self, Arrival, Coalescer, Fetched, Next};
use catena_types::{
    CHUNK_BYTES, ChainId, ChunkId, ClientId, Epoch, InodeId, Operation, Patch, Payload, Refusal, RequestId,
    Version, Write,
};

use super::coverage::Path;
use super::history::{Call, History, Outcome};
use super::routes::{Routes, client_of};
use super::world::{MANAGERS, Packet, Timer, World};
use crate::model::{Answer, CELL_BYTES, CELLS, Content, Reply, stamped};

const TABLE_INTERVAL: Duration = Duration::from_millis(700);
pub const MAX_BACKOFF: Duration = Duration::from_millis(120);
/// A client with this many writes in doubt only reads, since each doubles the checker's work.
const MAX_LINGERING: usize = 2;

/// A file whose chunks are all on one chain.
pub struct File {
    pub chain: ChainId,
    pub history: History,
    /// Every copy is destroyed, so clients stop waiting for it.
    pub is_lost: bool,
    newest_epoch: Epoch,
    last_stamp: u16,
    /// By mount and chunk.
    coalesced_ranges: BTreeMap<(usize, usize), CoalescedRange>,
}

#[derive(Default)]
struct CoalescedRange {
    sharing: Coalescer<Content>,
    waiting: Vec<Ticket>,
}

impl CoalescedRange {
    fn end_fetch(
        &mut self,
        world: &mut World,
        fetched: Fetched<Content>,
    ) -> Option<coalescer::Answer<Content>> {
        world
            .coverage
            .add(Path::FetchAbandoned, matches!(fetched, Fetched::Nothing) && !self.waiting.is_empty());
        for ticket in self.waiting.drain(..) {
            let lag = world.lag(world.scenario.network_lag);
            world.set_timer(client_of(ticket), lag, Timer::Wake(ticket));
        }
        self.sharing.end_fetch(fetched)
    }
}

impl File {
    pub fn new(chain: ChainId) -> Self {
        let (history, coalesced_ranges) = Default::default();
        Self { chain, history, is_lost: false, newest_epoch: Epoch(0), last_stamp: 0, coalesced_ranges }
    }
}

#[derive(Clone, Copy)]
struct Task {
    file: usize,
    call: Call,
    /// Its place in the file's history.
    entry: usize,
    began: Duration,
    sequence: u64,
    floor: Version,
    /// An earlier attempt may have taken effect, or may yet.
    is_in_doubt: bool,
    is_awaiting_reply: bool,
    /// `None` for a write.
    part: Option<Part>,
}

/// A reader's part in a coalesced read.
#[derive(Clone, Copy)]
enum Part {
    Waiting(Arrival),
    Fetching { known: Option<Version> },
}

/// What a client keeps for each file.
#[derive(Clone, Copy, Default)]
struct Handle {
    epoch: Epoch,
    floor: Version,
}

/// A simulated client, with its operation in progress.
pub struct Client {
    pub longest_stall: Duration,
    index: usize,
    mount: usize,
    routes: Routes,
    handles: Vec<Handle>,
    attempts: u64,
    task: Option<Task>,
    /// Writes of one chunk that were given up in doubt. They may land until a later one of this client does.
    lingering: Vec<Task>,
    /// Once this is set the client only makes these reads, of a file and a chunk, and then stops.
    last_reads: Option<Vec<(usize, usize)>>,
}

impl Client {
    pub fn start(world: &mut World, index: usize) -> Self {
        let routes = Routes::new(index);
        world.boot(routes.node());
        let handles = vec![Handle::default(); world.scenario.files];
        let client = Self {
            longest_stall: Duration::ZERO,
            index,
            mount: if index < world.scenario.sharers { 0 } else { index },
            routes,
            handles,
            attempts: 0,
            task: None,
            lingering: Vec::new(),
            last_reads: None,
        };
        client.wake_within(world, TABLE_INTERVAL);
        client
    }

    /// Has the client finish what it is doing, and read everything once more.
    pub fn wind_down(&mut self, world: &World) {
        let chunks = |file| (0..world.scenario.chunks_per_file).map(move |chunk| (file, chunk));
        self.last_reads.get_or_insert_with(|| (0..world.scenario.files).flat_map(chunks).collect());
    }

    pub fn is_done(&self) -> bool {
        self.task.is_none() && self.last_reads.as_ref().is_some_and(Vec::is_empty)
    }

    pub fn on_timer(&mut self, world: &mut World, files: &mut [File], timer: Timer) {
        match timer {
            Timer::Wake(ticket) if ticket == self.ticket() => self.attempt(world, files),
            Timer::Tick => {
                world.set_timer(self.routes.node(), TABLE_INTERVAL, Timer::Tick);
                let manager = world.dice.below(MANAGERS);
                self.routes.ask_for_table(world, manager);
            }
            _ => {}
        }
    }

    pub fn on_packet(&mut self, world: &mut World, files: &mut [File], packet: Packet) -> Result<(), String> {
        match packet {
            Packet::Table(table) => self.routes.learn_table(table),
            Packet::Reply(ticket, reply) if ticket == self.ticket() => {
                return self.take_reply(world, files, reply);
            }
            Packet::Reply(..) => {}
            other => unreachable!("a client is never sent {other:?}"),
        }
        Ok(())
    }

    fn ticket(&self) -> Ticket {
        self.routes.ticket(self.attempts)
    }

    fn wake_within(&self, world: &mut World, longest: Duration) {
        let after = world.dice.up_to(longest);
        world.set_timer(self.routes.node(), after, Timer::Wake(self.ticket()));
    }

    fn coalesced<'a>(&self, file: &'a mut File, call: Call) -> &'a mut CoalescedRange {
        let (Call::Read { chunk } | Call::Write { chunk, .. }) = call;
        file.coalesced_ranges.entry((self.mount, chunk)).or_default()
    }

    fn attempt(&mut self, world: &mut World, files: &mut [File]) {
        self.attempts += 1;
        // A read is worth giving up, or a stalled chain would leave nobody to read at the next replica.
        let gives_up = self.last_reads.is_none() && world.dice.percent(10);
        let is_dropped = |task: &mut Task| {
            files[task.file].is_lost || (gives_up && matches!(task.call, Call::Read { .. }))
        };
        if let Some(task @ Task { call: Call::Read { .. }, .. }) = self.task.take_if(is_dropped) {
            if let Some(Part::Fetching { .. }) = task.part {
                self.coalesced(&mut files[task.file], task.call).end_fetch(world, Fetched::Nothing);
            }
            files[task.file].history.end(task.entry, Outcome::Nothing);
        }
        let Some(mut task) = self.task.or_else(|| self.next_task(world, files)) else {
            return self.wake_within(world, TABLE_INTERVAL);
        };
        if world.scenario.has_one_fault && world.now - task.began >= world.scenario.client_timeout {
            // Elsewhere clients are slow to learn, so as to be stale. Here their stalls are measured.
            (0..MANAGERS).for_each(|manager| self.routes.ask_for_table(world, manager));
        }
        let file = &mut files[task.file];
        if let Some(Part::Waiting(arrival)) = task.part {
            let coalesced = self.coalesced(file, task.call);
            match coalesced.sharing.next(arrival) {
                Next::Take(answer) => {
                    world.coverage.hit(Path::FetchShared);
                    return self.finish(world, file, task, outcome_of(answer));
                }
                Next::Wait => coalesced.waiting.push(self.ticket()),
                Next::Fetch { known } => task.part = Some(Part::Fetching { known }),
            }
        }
        if !matches!(task.part, Some(Part::Waiting(_))) {
            task.is_in_doubt |= task.is_awaiting_reply;
            task.is_awaiting_reply = self.send(world, &task, file.chain).is_some();
        }
        self.task = Some(task);
        world.set_timer(self.routes.node(), world.timeout(), Timer::Wake(self.ticket()));
    }

    fn send(&self, world: &mut World, task: &Task, chain: ChainId) -> Option<()> {
        let chain = self.routes.chain(chain)?;
        let (ticket, chain_version, inode) = (self.ticket(), chain.version, InodeId(task.file as u64));
        let chunk_at = |index: usize| ChunkId { inode, generation: 0, index: index as u64 };
        let (to, event) = match task.call {
            Call::Read { chunk } => (
                world.dice.pick(&chain.members),
                Event::Read { ticket, chain_version, chunk: chunk_at(chunk) },
            ),
            Call::Write { chunk, epoch, operation, stamp } => {
                let (chunk, payload) = match operation {
                    Operation::Patch { patch, .. } => (chunk_at(chunk), stamped(patch, stamp)),
                    Operation::Delete => (chunk_at(chunk), Payload::default()),
                    Operation::Fence => (ChunkId::fence_of(inode), Payload::default()),
                };
                let request = RequestId { client: ClientId(self.index as u64), sequence: task.sequence };
                let write =
                    Write { request, chunk, epoch, floor: task.floor, operation, part: Default::default() };
                (chain.head()?, Event::Write { ticket, chain_version, write, payload })
            }
        };
        self.routes.request(world, chain.id, to, event);
        Some(())
    }

    fn next_task(&mut self, world: &mut World, files: &mut [File]) -> Option<Task> {
        let (file, call) = match &mut self.last_reads {
            Some(reads) => reads.pop().map(|(file, chunk)| (file, Call::Read { chunk }))?,
            None => self.draw_call(world, files),
        };
        let entry = (!files[file].is_lost).then(|| files[file].history.begin(call))?;
        let (sequence, floor) = (self.attempts, self.handles[file].floor);
        let arrive = || Part::Waiting(self.coalesced(&mut files[file], call).sharing.arrive());
        let part = matches!(call, Call::Read { .. }).then(arrive);
        Some(Task {
            file,
            call,
            entry,
            began: world.now,
            sequence,
            floor,
            is_in_doubt: false,
            is_awaiting_reply: false,
            part,
        })
    }

    fn draw_call(&mut self, world: &mut World, files: &mut [File]) -> (usize, Call) {
        let World { dice, scenario, .. } = world;
        let (mut file, mut chunk) = (dice.below(files.len()), dice.below(scenario.chunks_per_file));
        if dice.percent(scenario.read_percent) || self.lingering.len() == MAX_LINGERING {
            return (file, Call::Read { chunk });
        }
        let cell = dice.below(CELLS as usize) as u32;
        let (offset, length) =
            (cell * CELL_BYTES, dice.within(1..=(CELLS - cell) as usize) as u32 * CELL_BYTES);
        let truncate = Patch { keep: offset, offset, length: 0 };
        let overwrite = Patch { keep: CHUNK_BYTES, offset, length };
        let patch = dice.pick(&[overwrite, overwrite, overwrite, Patch::replace(length), truncate]);
        let mut operation = Operation::Patch { patch, create: dice.percent(80) };
        if let Some(Task {
            file: same_file,
            call: Call::Write { chunk: same_chunk, operation: given_up, .. },
            ..
        }) = self.lingering.last().copied()
        {
            // Aims at the same chunk, to settle the lingering writes.
            (file, chunk) = (same_file, same_chunk);
            operation = if given_up == Operation::Fence {
                given_up
            } else {
                Operation::Patch { patch, create: true }
            };
        } else if dice.percent(scenario.fence_percent) {
            files[file].newest_epoch.0 += 1;
            self.handles[file].epoch = files[file].newest_epoch;
            operation = Operation::Fence;
        } else if dice.percent(scenario.delete_percent) {
            operation = Operation::Delete;
        }
        files[file].last_stamp += 1;
        (
            file,
            Call::Write { chunk, epoch: self.handles[file].epoch, operation, stamp: files[file].last_stamp },
        )
    }

    fn take_reply(&mut self, world: &mut World, files: &mut [File], reply: Reply) -> Result<(), String> {
        let Some(mut task) = self.task.take() else { return Ok(()) };
        self.attempts += 1;
        task.is_awaiting_reply = false;
        let file = &mut files[task.file];
        let outcome = match (task.part, reply) {
            (Some(Part::Fetching { known }), Ok(Answer::Served(version, content))) => {
                // A replica sends no bytes for the version that a reader already has.
                let is_known = known == Some(version);
                world.coverage.add(Path::Unchanged, is_known);
                let fetched =
                    if is_known { Fetched::Unchanged } else { Fetched::New(Some((version, content))) };
                self.coalesced(file, task.call).end_fetch(world, fetched).map(outcome_of)
            }
            (Some(_), Err(Refusal::Absent)) => {
                self.coalesced(file, task.call).end_fetch(world, Fetched::New(None)).map(outcome_of)
            }
            (_, reply) => self.interpret(world, &mut task, reply)?,
        };
        match outcome {
            Some(outcome) => self.finish(world, file, task, outcome),
            None => {
                self.task = Some(task);
                self.wake_within(world, MAX_BACKOFF);
            }
        }
        Ok(())
    }

    /// `None` to try again.
    fn interpret(
        &mut self,
        world: &mut World,
        task: &mut Task,
        reply: Reply,
    ) -> Result<Option<Outcome>, String> {
        let is_in_doubt = task.is_in_doubt && matches!(task.call, Call::Write { .. });
        let handle = &mut self.handles[task.file];
        Ok(match reply {
            Ok(Answer::Served(..)) => return Err("a write was answered with bytes".into()),
            Ok(Answer::Written(version)) => {
                handle.floor = handle.floor.max(version);
                Some(Outcome::Done)
            }
            Err(Refusal::Fenced) => Some(Outcome::Fenced),
            Err(Refusal::Forgotten { floor }) => {
                world.coverage.hit(Path::Forgotten);
                handle.floor = handle.floor.max(floor);
                Some(if is_in_doubt { Outcome::Unknown } else { Outcome::Nothing })
            }
            Err(Refusal::NoSpace | Refusal::TooFewCopies) if is_in_doubt && !self.lingering.is_empty() => {
                None
            }
            Err(Refusal::Absent | Refusal::NoSpace | Refusal::TooFewCopies) if is_in_doubt => {
                Some(Outcome::Unknown)
            }
            Err(Refusal::Absent) => Some(Outcome::Absent),
            Err(Refusal::NoSpace | Refusal::TooFewCopies) => Some(Outcome::Nothing),
            Err(Refusal::NewerChain(chain)) => {
                world.coverage.hit(Path::StaleClient);
                self.routes.learn(*chain);
                task.is_in_doubt = true;
                None
            }
            Err(Refusal::Unavailable) => {
                task.is_in_doubt = true;
                None
            }
            Err(other) => return Err(format!("{:?} was refused with {other:?}", task.call)),
        })
    }

    fn finish(&mut self, world: &mut World, file: &mut File, task: Task, outcome: Outcome) {
        world.trace(format_args!(
            "{:?} on file {}: {:?} gave {outcome:?}",
            self.routes.node(),
            task.file,
            task.call
        ));
        self.longest_stall = self.longest_stall.max(world.now - task.began);
        self.task = None;
        self.wake_within(world, world.scenario.think_time);
        let Call::Write { operation, .. } = task.call else {
            world.coverage.hit(Path::Read);
            return file.history.end(task.entry, outcome);
        };
        match outcome {
            Outcome::Unknown => {
                world.coverage.hit(Path::Indeterminate);
                return self.lingering.push(task);
            }
            Outcome::Done => {
                world.coverage.hit(if operation == Operation::Fence { Path::Fence } else { Path::Write })
            }
            Outcome::Fenced => {
                world.coverage.hit(Path::Fenced);
                if world.dice.percent(50) {
                    self.handles[task.file].epoch = file.newest_epoch;
                }
            }
            _ => {}
        }
        file.history.end(task.entry, outcome);
        if matches!(outcome, Outcome::Done | Outcome::Fenced) {
            self.lingering.drain(..).for_each(|settled| file.history.end(settled.entry, Outcome::Unknown));
        }
    }
}

fn outcome_of(answer: coalescer::Answer<Content>) -> Outcome {
    answer.map_or(Outcome::Absent, |(_, content)| Outcome::Bytes(content))
}
