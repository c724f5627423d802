//! Clients that fight over a few chunks of one chain, and record what they see.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use catena_chunk_client::{ChunkClient, Deadline, Outcome, Piece};
use catena_types::{CHUNK_BYTES, ChunkId, Epoch, Operation, Patch, Payload};
use catena_wire::Role;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::checker::{self, Action, Call, Contents, Tag};
use crate::cluster::{CHAIN, Cluster, TIMEOUT, chunk, eventually};

const CELLS: usize = 8;
/// One for each contested chunk: inside one block, straddling blocks in two ways, and filling the chunk.
const CELL_BYTES: [usize; 4] = [104, 12_000, 40_008, CHUNK_BYTES as usize / CELLS];
const WRITERS: usize = 3;
const READERS: usize = 4;
/// A write that is soon overwritten could be lost unnoticed, so each is followed by one that never is.
const KEEPSAKE_BYTES: usize = 64;

/// One client's calls, each with the chunk that it went to.
type Log = Vec<(usize, Call)>;

pub struct Workload {
    shared: Arc<Shared>,
    clients: Vec<JoinHandle<Log>>,
}

struct Shared {
    began: Instant,
    stop: AtomicBool,
    last_tag: AtomicU64,
    /// How many calls each client has finished.
    progress: [AtomicU64; WRITERS + READERS],
}

pub struct History(Vec<Log>);

impl Workload {
    pub fn start(cluster: &Cluster) -> Self {
        let shared = Arc::new(Shared {
            began: Instant::now(),
            stop: AtomicBool::new(false),
            last_tag: AtomicU64::new(0),
            progress: Default::default(),
        });
        let start = |index| {
            let (client, shared) = (connect(cluster), shared.clone());
            thread::spawn(move || shared.run_client(index, &client))
        };
        Self { clients: (0..WRITERS + READERS).map(start).collect(), shared }
    }

    pub fn now(&self) -> Duration {
        self.shared.began.elapsed()
    }

    /// Waits until every client has finished twenty more calls.
    pub fn await_progress(&self) {
        let counts = || self.shared.progress.iter().map(|count| count.load(SeqCst));
        let before: Vec<_> = counts().collect();
        eventually("every client gets on", || {
            assert!(!self.clients.iter().any(JoinHandle::is_finished), "a client has failed");
            counts().zip(&before).all(|(now, before)| now >= before + 20)
        });
    }

    /// Ends the clients. Every copy of every contested chunk is then read, as the last calls of the history.
    pub fn finish(mut self, cluster: &Cluster) -> History {
        self.shared.stop.store(true, SeqCst);
        let mut logs: Vec<Log> = self.clients.drain(..).map(|client| client.join().unwrap()).collect();
        let mut audit = Log::new();
        for (index, size) in CELL_BYTES.into_iter().enumerate() {
            for copy in cluster.copies(chunk(index as u64)) {
                let saw = copy.map(|bytes| tags(&bytes, 0, size));
                let (began, ended) = (self.now(), self.now());
                audit.push((index, Call { action: Action::Read { cells: 0..CELLS, saw }, began, ended }));
            }
        }
        logs.push(audit);
        cluster.assert_every_copy_holds((1..=self.shared.last_tag.load(SeqCst)).map(keepsake));
        History(logs)
    }
}

impl Drop for Workload {
    fn drop(&mut self) {
        self.shared.stop.store(true, SeqCst);
    }
}

impl Shared {
    fn run_client(&self, index: usize, client: &ChunkClient) -> Log {
        let (mut random, mut log) = (StdRng::seed_from_u64(index as u64), Log::new());
        while !self.stop.load(SeqCst) {
            let target = if random.random_ratio(1, 16) { 3 } else { random.random_range(0..3) };
            let first = random.random_range(0..CELLS);
            let cells =
                if random.random() { 0..CELLS } else { first..random.random_range(first + 1..=CELLS) };
            let began = self.began.elapsed();
            if index < WRITERS {
                let tag = self.last_tag.fetch_add(1, SeqCst) + 1;
                let action = choose_write(&mut random, cells, tag);
                write(client, target, &action);
                log.push((target, Call { action: action.clone(), began, ended: self.began.elapsed() }));
                let (began, (chunk, bytes)) = (self.began.elapsed(), keepsake(tag));
                patch(client, chunk, Patch::replace(bytes.len() as u32), bytes);
                log.push((KEEPSAKES, Call { action, began, ended: self.began.elapsed() }));
            } else {
                let action = Action::Read { saw: read(client, target, cells.clone()), cells };
                log.push((target, Call { action, began, ended: self.began.elapsed() }));
                thread::sleep(Duration::from_micros(random.random_range(0..1000)));
            }
            self.progress[index].fetch_add(1, SeqCst);
        }
        log
    }
}

/// Stands in a log for whichever chunk a keepsake went to.
const KEEPSAKES: usize = usize::MAX;

impl History {
    pub fn assert_linearizable(&self) {
        for index in 0..CELL_BYTES.len() {
            let calls =
                |log: &Log| log.iter().filter(|(to, _)| *to == index).map(|(_, call)| call.clone()).collect();
            if let Err(why) = checker::check(&self.0.iter().map(calls).collect::<Vec<_>>()) {
                panic!("the history of chunk {index} is {why}");
            }
        }
    }

    /// Counts the calls that overlap `span`, and finds the longest.
    pub fn summary(&self, span: &Range<Duration>) -> String {
        let calls = self.0.iter().flatten().map(|(_, call)| call);
        let (reads, writes): (Vec<_>, Vec<_>) = calls
            .filter(|call| call.began <= span.end && call.ended >= span.start)
            .partition(|call| matches!(call.action, Action::Read { .. }));
        let describe = |calls: &[&Call], noun: &str| {
            let longest = calls.iter().map(|call| call.ended - call.began).max().unwrap_or_default();
            format!("{:>6} {noun}, longest {:>4} ms", calls.len(), longest.as_millis())
        };
        format!("{};{}", describe(&reads, "reads"), describe(&writes, "writes"))
    }
}

pub fn connect(cluster: &Cluster) -> ChunkClient {
    ChunkClient::new(&cluster.endpoint(Role::Client).unwrap(), &cluster.plan().managers())
}

fn choose_write(random: &mut StdRng, cells: Range<usize>, tag: Tag) -> Action {
    match random.random_range(0..10) {
        0 => Action::Delete,
        1 => Action::Write { keep: cells.start, cells: 0..0, tag },
        2..5 => Action::Write { keep: 0, cells: 0..cells.end, tag },
        _ => Action::Write { keep: CELLS, cells, tag },
    }
}

fn write(client: &ChunkClient, target: usize, action: &Action) {
    let Action::Write { keep, cells, tag } = action else {
        client.delete(CHAIN, chunk(target as u64), Epoch(1), Deadline::within(TIMEOUT)).unwrap();
        return;
    };
    let [keep, offset, length] =
        [*keep, cells.start, cells.len()].map(|cells| (cells * CELL_BYTES[target]) as u32);
    let bytes = cells.clone().map(|cell| fill(*tag, cell, CELL_BYTES[target])).collect::<Vec<_>>().concat();
    patch(client, chunk(target as u64), Patch { keep, offset, length }, bytes);
}

fn patch(client: &ChunkClient, chunk: ChunkId, patch: Patch, bytes: Vec<u8>) {
    let (operation, payload) =
        (Operation::Patch { patch, create: true }, Payload::checksummed(patch.offset, bytes.into()));
    client.write(CHAIN, chunk, Epoch(1), operation, &payload, Deadline::within(TIMEOUT)).unwrap();
}

pub fn read_bytes(client: &ChunkClient, chunk: ChunkId, span: Range<usize>) -> Option<Vec<u8>> {
    let mut buffer = vec![0xee; span.len()];
    let piece = Piece::new(CHAIN, chunk, span.start as u32, &mut buffer);
    match client.read(&mut [piece], Deadline::within(TIMEOUT)).unwrap()[0] {
        Outcome::Filled { bytes, .. } => buffer.truncate(bytes),
        Outcome::Absent => return None,
        Outcome::Unchanged => panic!("no version was offered"),
    }
    Some(buffer)
}

fn read(client: &ChunkClient, target: usize, cells: Range<usize>) -> Contents {
    let size = CELL_BYTES[target];
    let bytes = read_bytes(client, chunk(target as u64), cells.start * size..cells.end * size)?;
    Some(tags(&bytes, cells.start, size))
}

fn keepsake(tag: Tag) -> (ChunkId, Vec<u8>) {
    (chunk(CELL_BYTES.len() as u64 + tag), fill(tag, 0, KEEPSAKE_BYTES))
}

/// Every word of a cell names the write and the cell, so that bytes in the wrong place do not pass.
fn fill(tag: Tag, cell: usize, size: usize) -> Vec<u8> {
    let word = if tag == 0 { 0 } else { tag * CELLS as u64 + cell as u64 };
    word.to_le_bytes().repeat(size / 8)
}

fn tags(bytes: &[u8], first_cell: usize, size: usize) -> Vec<Tag> {
    let tag = |(bytes, cell): (&[u8], usize)| {
        let tag = u64::from_le_bytes(bytes[..8].try_into().unwrap()) / CELLS as u64;
        assert!(bytes == fill(tag, cell, size), "cell {cell}, of {size} bytes, is torn");
        tag
    };
    bytes.chunks(size).zip(first_cell..).map(tag).collect()
}
