//! A client that does one operation at a time, retries it until it knows the outcome, and writes down what it
//! saw. It learns chains late, from refusals and from an occasional look at the table.

use std::collections::BTreeMap;
use std::time::Duration;

use catena_chain::{Event, Ticket};
use catena_types::{
    CHUNK_BYTES, Chain, ChainId, ChunkId, ClientId, Epoch, InodeId, Operation, Patch, Payload, Refusal,
    RequestId, Version, Write,
};

use super::coverage::Path;
use super::history::{Call, History, Outcome};
use super::world::{MANAGERS, Node, Packet, Timer, World};
use crate::model::{Answer, CELL_BYTES, CELLS, Content, Reply, stamped};

const TABLE_INTERVAL: Duration = Duration::from_millis(700);
const LONGEST_BACKOFF: Duration = Duration::from_millis(120);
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
}

impl File {
    pub fn new(chain: ChainId) -> Self {
        Self { chain, history: History::default(), is_lost: false, newest_epoch: Epoch(0), last_stamp: 0 }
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
}

/// What a client keeps for each file.
#[derive(Clone, Copy, Default)]
struct Handle {
    epoch: Epoch,
    floor: Version,
}

pub struct Client {
    pub longest_stall: Duration,
    index: usize,
    chains: BTreeMap<ChainId, Chain>,
    revision: u64,
    handles: Vec<Handle>,
    /// What it last read of each file's chunks.
    copies: BTreeMap<(usize, usize), (Version, Content)>,
    attempts: u64,
    task: Option<Task>,
    /// Writes of one chunk that were given up in doubt. They may land until a later one of this client does.
    lingering: Vec<Task>,
    /// Once this is set the client only makes these reads, of a file and a chunk, and then stops.
    last_reads: Option<Vec<(usize, usize)>>,
}

pub fn client_of(ticket: Ticket) -> Node {
    Node::Client((ticket.0 >> 32) as usize)
}

impl Client {
    pub fn start(world: &mut World, index: usize) -> Self {
        world.boot(Node::Client(index));
        let handles = vec![Handle::default(); world.scenario.files];
        let chains = BTreeMap::new();
        let client = Self {
            longest_stall: Duration::ZERO,
            index,
            chains,
            revision: 0,
            handles,
            copies: BTreeMap::new(),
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
                world.set_timer(self.node(), TABLE_INTERVAL, Timer::Tick);
                let manager = world.dice.below(MANAGERS);
                self.ask_for_table(world, manager);
            }
            _ => {}
        }
    }

    pub fn on_packet(&mut self, world: &mut World, files: &mut [File], packet: Packet) -> Result<(), String> {
        match packet {
            Packet::Table(table) => {
                self.revision = self.revision.max(table.revision);
                table.chains.into_iter().for_each(|chain| self.learn(chain));
            }
            Packet::Reply(ticket, reply) if ticket == self.ticket() => {
                return self.take_reply(world, files, reply);
            }
            Packet::Reply(..) => {}
            other => unreachable!("a client is never sent {other:?}"),
        }
        Ok(())
    }

    fn ask_for_table(&self, world: &mut World, manager: usize) {
        world.send(self.node(), Node::Manager(manager), Packet::TableSince(self.revision));
    }

    fn knows(&self, chain: ChainId) -> Option<&Chain> {
        self.chains.get(&chain)
    }

    fn node(&self) -> Node {
        Node::Client(self.index)
    }

    fn ticket(&self) -> Ticket {
        Ticket((self.index as u64) << 32 | self.attempts)
    }

    fn wake_within(&self, world: &mut World, longest: Duration) {
        let after = world.dice.up_to(longest);
        world.set_timer(self.node(), after, Timer::Wake(self.ticket()));
    }

    fn learn(&mut self, chain: Chain) {
        if self.knows(chain.id).is_none_or(|known| known.version < chain.version) {
            self.chains.insert(chain.id, chain);
        }
    }

    fn attempt(&mut self, world: &mut World, files: &mut [File]) {
        self.attempts += 1;
        // A read is worth giving up, or a stalled chain would leave nobody to read at the next replica.
        let gives_up = self.last_reads.is_none() && world.dice.percent(10);
        let is_dropped = |task: &mut Task| {
            files[task.file].is_lost || (gives_up && matches!(task.call, Call::Read { .. }))
        };
        if let Some(task @ Task { call: Call::Read { .. }, .. }) = self.task.take_if(is_dropped) {
            files[task.file].history.end(task.entry, Outcome::Nothing);
        }
        let Some(mut task) = self.task.or_else(|| self.next_task(world, files)) else {
            return self.wake_within(world, TABLE_INTERVAL);
        };
        if world.scenario.has_one_fault && world.now - task.began >= world.scenario.client_patience {
            // Elsewhere clients are slow to learn, so as to be stale. Here their stalls are measured.
            (0..MANAGERS).for_each(|manager| self.ask_for_table(world, manager));
        }
        task.is_in_doubt |= task.is_awaiting_reply;
        task.is_awaiting_reply = self.send(world, &task, files[task.file].chain).is_some();
        self.task = Some(task);
        // Impatience is a fault too: no write could finish in a calm if every attempt were cut short.
        let patience = if world.is_stormy || world.scenario.has_one_fault {
            world.scenario.client_patience
        } else {
            Duration::from_secs(1)
        };
        world.set_timer(self.node(), patience, Timer::Wake(self.ticket()));
    }

    fn send(&self, world: &mut World, task: &Task, chain: ChainId) -> Option<()> {
        let chain = self.knows(chain).filter(|chain| !chain.members.is_empty())?;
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
                let write = Write { request, chunk, epoch, floor: task.floor, operation };
                (chain.head()?, Event::Write { ticket, chain_version, write, payload })
            }
        };
        world.send(self.node(), Node::server_at(to.address), Packet::Request(to.target, chain.id, event));
        Some(())
    }

    fn next_task(&mut self, world: &mut World, files: &mut [File]) -> Option<Task> {
        let (file, call) = match &mut self.last_reads {
            Some(reads) => reads.pop().map(|(file, chunk)| (file, Call::Read { chunk }))?,
            None => self.draw_call(world, files),
        };
        let entry = (!files[file].is_lost).then(|| files[file].history.begin(call))?;
        let (sequence, floor) = (self.attempts, self.handles[file].floor);
        Some(Task {
            file,
            call,
            entry,
            began: world.now,
            sequence,
            floor,
            is_in_doubt: false,
            is_awaiting_reply: false,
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
        match self.interpret(world, &mut task, reply)? {
            Some(outcome) => {
                self.finish(world, &mut files[task.file], task, outcome);
                self.wake_within(world, world.scenario.think_time);
            }
            None => {
                self.task = Some(task);
                self.wake_within(world, LONGEST_BACKOFF);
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
            Ok(Answer::Served(version, content)) => {
                let Call::Read { chunk } = task.call else {
                    return Err("a write was answered with bytes".into());
                };
                // A replica sends no bytes for the version that a reader already has.
                let copy = self.copies.get(&(task.file, chunk)).filter(|(known, _)| *known == version);
                world.coverage.add(Path::Unchanged, copy.is_some());
                let content = copy.map_or(content, |(_, kept)| *kept);
                self.copies.insert((task.file, chunk), (version, content));
                Some(Outcome::Bytes(content))
            }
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
                self.learn(*chain);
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
            self.node(),
            task.file,
            task.call
        ));
        self.longest_stall = self.longest_stall.max(world.now - task.began);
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
