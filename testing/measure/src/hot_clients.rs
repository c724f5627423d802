//! The workload of `catena bench hot`, with a chunk client for each reader and writer, so that nothing is
//! shared on their side. `testing/measure/hot-chunks` builds and runs it.
//!
//! Each piece has one writer. So a history is linearizable exactly if every read is whole, no older than what
//! had been written or read when it began, and no newer than what was being written when it ended.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use catena_chunk_client::{ChunkClient, Deadline, Outcome, Piece};
use catena_lab::Lab;
use catena_types::{Buffer, ChainId, ChunkId, Epoch, InodeId, Operation, Patch, Payload};
use catena_wire::Role;
use clap::Args;
use serde_json::json;

const ZIPF: f64 = 0.99;

#[derive(Args)]
pub struct Arguments {
    /// The directory of a running lab
    lab: PathBuf,
    #[arg(long, default_value_t = 500)]
    readers: usize,
    #[arg(long, default_value_t = 4)]
    writers: usize,
    #[arg(long, default_value_t = 64)]
    pieces: usize,
    /// Rewrite only this many of the hottest pieces
    #[arg(long, default_value_t = 64)]
    rewritten: usize,
    #[arg(long, default_value_t = 64)]
    kib: usize,
    #[arg(long, default_value_t = 20.0)]
    seconds: f64,
}

pub fn run(arguments: Arguments, binary: &Path) -> Result<()> {
    let lab = Lab::open(&arguments.lab, binary)?;
    // Each client keeps a lane to each server.
    let files = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    rustix::process::setrlimit(
        rustix::process::Resource::Nofile,
        rustix::process::Rlimit { current: files.maximum, ..files },
    )?;
    let connect = |_| {
        let client = ChunkClient::new(&lab.endpoint(Role::Client)?, &lab.plan().managers());
        client.wait_for_table(Deadline::default())?;
        Ok(client)
    };
    let clients: Vec<_> = (0..arguments.writers + arguments.readers).map(connect).collect::<Result<_>>()?;
    let (writers, readers) = clients.split_at(arguments.writers);
    let job = Job::create(&writers[0], arguments)?;

    let read = || job.measure(readers, |client, _, until| job.read(client, until));
    let write = || job.measure(writers, |client, number, until| job.write(client, number, until));
    job.measure(readers, |client, _, _| job.open_lanes(client))?;
    eprintln!("measuring the readers alone");
    let read_alone = read()?;
    eprintln!("measuring the writers alone");
    let write_alone = write()?;
    eprintln!("measuring both");
    let (reads, writes) = std::thread::scope(|scope| {
        let writes = scope.spawn(write);
        (read(), writes.join().expect("a writer panicked"))
    });
    eprintln!("measuring the readers again");
    let read_again = read()?;
    // The first time, the drives may still have been serving reads that were hedged and given up.
    eprintln!("measuring the writers again");
    let write_alone = write_alone.max(write()?);
    let rates = [
        ("read_alone", read_alone),
        ("write_alone", write_alone),
        ("read", reads?),
        ("write", writes?),
        ("read_again", read_again),
    ];
    let operations = rates.map(|(name, rate)| (name.to_owned(), json!({ "per_second": rate })));
    println!("{}", json!({ "operations": serde_json::Map::from_iter(operations) }));
    Ok(())
}

struct Job {
    arguments: Arguments,
    registers: Vec<Register>,
}

struct Register {
    chain: ChainId,
    chunk: ChunkId,
    begun: AtomicU64,
    seen: AtomicU64,
}

impl Job {
    fn create(client: &ChunkClient, arguments: Arguments) -> Result<Self> {
        let (inode, chains) = (InodeId(rand::random()), client.choose_chains(arguments.pieces, &[]));
        let register = |(index, &chain)| Register {
            chain,
            chunk: ChunkId { inode, generation: 1, index },
            begun: 0.into(),
            seen: 0.into(),
        };
        let registers = (0..arguments.pieces as u64).zip(chains.iter().cycle()).map(register).collect();
        let job = Self { arguments, registers };
        std::thread::scope(|scope| {
            let job = &job;
            let writes: Vec<_> =
                job.registers.iter().map(|it| scope.spawn(move || job.rewrite(client, it))).collect();
            writes.into_iter().try_for_each(|write| write.join().expect("a writer panicked"))
        })?;
        Ok(job)
    }

    /// Operations a second, of all the clients together.
    fn measure(
        &self,
        clients: &[ChunkClient],
        work: impl Fn(&ChunkClient, usize, Instant) -> Result<u64> + Sync,
    ) -> Result<f64> {
        let began = Instant::now();
        let (until, work) = (began + Duration::from_secs_f64(self.arguments.seconds / 4.0), &work);
        let done: Result<u64> = std::thread::scope(|scope| {
            let start = |(number, client)| scope.spawn(move || work(client, number, until));
            let threads: Vec<_> = clients.iter().enumerate().map(start).collect();
            threads.into_iter().map(|thread| thread.join().expect("a client panicked")).sum()
        });
        Ok(done? as f64 / began.elapsed().as_secs_f64())
    }

    /// Thousands of handshakes would otherwise be charged to the first phase.
    fn open_lanes(&self, client: &ChunkClient) -> Result<u64> {
        for register in &self.registers {
            client
                .read(&mut [Piece::new(register.chain, register.chunk, 0, &mut [])], Deadline::default())?;
        }
        Ok(0)
    }

    fn write(&self, client: &ChunkClient, number: usize, until: Instant) -> Result<u64> {
        let rewritten = self.registers.iter().take(self.arguments.rewritten);
        let mine: Vec<_> = rewritten.skip(number).step_by(self.arguments.writers).collect();
        let (popularity, mut done) = (Popularity::new(mine.len()), 0);
        while !mine.is_empty() && Instant::now() < until {
            self.rewrite(client, mine[popularity.pick()])?;
            done += 1;
        }
        Ok(done)
    }

    fn rewrite(&self, client: &ChunkClient, register: &Register) -> Result<()> {
        let stamp = register.begun.fetch_add(1, SeqCst) + 1;
        let mut buffer = Buffer::new(self.arguments.kib << 10);
        let words = buffer.as_chunks_mut().0.iter_mut();
        words.zip(0..).for_each(|(word, position)| *word = register.word(stamp, position));
        let operation = Operation::Patch { patch: Patch::overwrite(0, buffer.len() as u32), create: true };
        let payload = Payload::checksummed(0, buffer.freeze());
        client.write(register.chain, register.chunk, Epoch(1), operation, &payload, Deadline::default())?;
        register.seen.fetch_max(stamp, SeqCst);
        Ok(())
    }

    fn read(&self, client: &ChunkClient, until: Instant) -> Result<u64> {
        let (popularity, mut done) = (Popularity::new(self.registers.len()), 0);
        let mut buffer = Buffer::new(self.arguments.kib << 10);
        while Instant::now() < until {
            let register = &self.registers[popularity.pick()];
            let (least, chunk) = (register.seen.load(SeqCst), register.chunk);
            // As the file layer says of a range of a shared file that is read again.
            let piece = Piece { is_hot: true, ..Piece::new(register.chain, chunk, 0, &mut buffer) };
            let outcome = client.read(&mut [piece], Deadline::default())?[0];
            ensure!(matches!(outcome, Outcome::Filled { bytes, .. } if bytes == buffer.len()), "{outcome:?}");
            let (most, words) = (register.begun.load(SeqCst), buffer.as_chunks().0);
            let stamp = u64::from_le_bytes(words[0]) >> 32;
            let is_fully_replicated = words.iter().zip(0..).fold(true, |is_fully_replicated, (word, at)| {
                is_fully_replicated & (*word == register.word(stamp, at))
            });
            ensure!(is_fully_replicated, "torn read of {chunk}");
            ensure!((least..=most).contains(&stamp), "read write {stamp} of {chunk}, not {least} to {most}");
            register.seen.fetch_max(stamp, SeqCst);
            done += 1;
        }
        Ok(done)
    }
}

impl Register {
    fn word(&self, stamp: u64, position: u64) -> [u8; 8] {
        (stamp << 32 | self.chunk.index << 20 | position).to_le_bytes()
    }
}

/// Zipf's law, as running sums.
struct Popularity(Vec<f64>);

impl Popularity {
    fn new(count: usize) -> Self {
        let add = |sum: &mut f64, rank| {
            *sum += (rank as f64).powf(-ZIPF);
            Some(*sum)
        };
        Self((1..=count).scan(0.0, add).collect())
    }

    fn pick(&self) -> usize {
        let point = rand::random::<f64>() * self.0[self.0.len() - 1];
        self.0.partition_point(|sum| *sum < point)
    }
}
