//! The client against servers that freeze, stall, lie, refuse and vanish.

mod ahead;
mod cluster;
mod placement;
mod reads;
mod settled;
mod witnesses;
mod writes;

use std::time::Duration;

use catena_chunk_client::{Deadline, Error, Outcome, Piece};
use catena_types::*;
use cluster::{CHAIN, Cluster, Mood, deadline, eventually};

const BYTES: usize = 300_000;

fn chunk(index: u64) -> ChunkId {
    ChunkId { inode: InodeId(7), generation: 1, index }
}

fn contents(index: u64) -> Vec<u8> {
    (0..BYTES as u64).map(|position| ((position + index) % 251) as u8).collect()
}

fn briefly() -> Deadline<'static> {
    Deadline::within(Duration::from_millis(400))
}

impl Cluster {
    fn with_a_chunk() -> Self {
        let cluster = Self::new();
        cluster.write(0, deadline()).unwrap();
        cluster
    }

    fn write(&self, index: u64, deadline: Deadline<'_>) -> Result<Version, Error> {
        let operation = Operation::Patch { patch: Patch::replace(BYTES as u32), create: true };
        let payload = Payload::checksummed(0, contents(index).into());
        self.client.write(CHAIN, chunk(index), Epoch(1), operation, &payload, deadline)
    }

    /// Reads most of the first chunk, and checks every byte.
    fn read(&self, deadline: Deadline<'_>) -> Result<(), Error> {
        let mut bytes = vec![0; BYTES - 2000];
        let outcomes = self.client.read(&mut [Piece::new(CHAIN, chunk(0), 1000, &mut bytes)], deadline)?;
        assert!(matches!(outcomes[..], [Outcome::Filled { bytes, .. }] if bytes == BYTES - 2000));
        assert!(bytes == self.world().chunks[&chunk(0)].1.bytes()[1000..BYTES - 1000]);
        Ok(())
    }

    fn read_many(&self, count: usize) {
        (0..count).for_each(|_| self.read(deadline()).unwrap());
    }
}
