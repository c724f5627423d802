//! Shows, second by second, what a fault in a running cluster costs the chunk layer.
//!
//! Usage: `stalls CREDENTIALS MANAGER SECONDS [READERS] [WRITERS]`. It leaves chunks that belong to no
//! file, so point it at `catena lab up DIR --chains-only`.

use std::error::Error;
use std::time::{Duration, Instant};

use catena_chunk_client::{ChunkClient, Deadline, Outcome, Piece};
use catena_types::{ChunkId, Epoch, InodeId, Operation, Patch, Payload};
use catena_wire::{Credentials, Endpoint};
use parking_lot::Mutex;

const BYTES: usize = 1 << 20;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [credentials, manager, seconds, threads @ ..] = &arguments[..] else {
        return Err("usage: stalls CREDENTIALS MANAGER SECONDS [READERS] [WRITERS]".into());
    };
    let count = |index: usize, default| threads.get(index).map_or(Ok(default), |it| it.parse::<u64>());
    let (seconds, readers, writers) = (seconds.parse()?, count(0, 4)?, count(1, 1)?);
    let client =
        ChunkClient::new(&Endpoint::new(Credentials::load(credentials.as_ref())?), &[manager.parse()?]);
    client.wait_for_table(Deadline::default())?;

    let chains = client.choose_chains(64, &[]);
    let any_chain = || chains[rand::random_range(0..chains.len())];
    let chunk = |index| ChunkId { inode: InodeId(u64::MAX), generation: 0, index };
    let payload = Payload::checksummed(0, rand::random_iter().take(BYTES).collect::<Vec<u8>>().into());
    let replace = Operation::Patch { patch: Patch::replace(BYTES as u32), create: true };
    let write =
        |chain, index| client.write(chain, chunk(index), Epoch(1), replace, &payload, Deadline::default());
    chains.iter().try_for_each(|&chain| write(chain, 0).map(drop))?;

    let (reads, writes) = (Waits::default(), Waits::default());
    let end = Instant::now() + Duration::from_secs(seconds);
    let read_until_the_end = || {
        let mut bytes = vec![0; BYTES];
        reads.repeat(end, || {
            let outcome =
                client.read(&mut [Piece::new(any_chain(), chunk(0), 0, &mut bytes)], Deadline::default());
            assert!(
                matches!(outcome.as_deref(), Ok([Outcome::Filled { .. }])) && bytes == payload.bytes()[..]
            );
        });
    };
    let write_until_the_end = |index| writes.repeat(end, || _ = write(any_chain(), index).expect("a write"));
    std::thread::scope(|scope| {
        (0..readers).for_each(|_| drop(scope.spawn(read_until_the_end)));
        (1..=writers).for_each(|index| drop(scope.spawn(move || write_until_the_end(index))));
        for second in 1..=seconds {
            std::thread::sleep(Duration::from_secs(1));
            let hedges = client.counters().hedges;
            println!(
                "{second:3} s  reads {}  writes {}  hedges so far {hedges}",
                reads.take(),
                writes.take()
            );
        }
    });
    Ok(())
}

#[derive(Default)]
struct Waits(Mutex<Vec<Duration>>);

impl Waits {
    fn repeat(&self, end: Instant, mut call: impl FnMut()) {
        while Instant::now() < end {
            let began = Instant::now();
            call();
            self.0.lock().push(began.elapsed());
        }
    }

    fn take(&self) -> String {
        let waits = std::mem::take(&mut *self.0.lock());
        format!("{:6}, longest {:4} ms", waits.len(), waits.iter().max().map_or(0, Duration::as_millis))
    }
}
