//! The client against servers that freeze, stall, lie, refuse and vanish.

mod cluster;
mod placement;
mod reads;
mod writes;

use std::time::Duration;

use catena_chunk_client::{Error, Outcome, Patience, Piece};
use catena_types::*;
use cluster::{CHAIN, Cluster, Mood, eventually, patient};

const BYTES: usize = 300_000;

fn chunk(index: u64) -> ChunkId {
    ChunkId { inode: InodeId(7), generation: 1, index }
}

fn contents(index: u64) -> Vec<u8> {
    (0..BYTES as u64).map(|position| ((position + index) % 251) as u8).collect()
}

fn briefly() -> Patience<'static> {
    Patience::within(Duration::from_millis(400))
}

impl Cluster {
    fn with_a_chunk() -> Self {
        let cluster = Self::new();
        cluster.write(0, patient()).unwrap();
        cluster
    }

    fn write(&self, index: u64, patience: Patience<'_>) -> Result<Version, Error> {
        let operation = Operation::Patch { patch: Patch::replace(BYTES as u32), create: true };
        let payload = Payload::seal(0, contents(index).into());
        self.client.write(CHAIN, chunk(index), Epoch(1), operation, &payload, patience)
    }

    /// Reads most of the first chunk, and checks every byte.
    fn read(&self, patience: Patience<'_>) -> Result<(), Error> {
        let mut bytes = vec![0; BYTES - 2000];
        let outcomes = self.client.read(&mut [Piece::new(CHAIN, chunk(0), 1000, &mut bytes)], patience)?;
        assert!(matches!(outcomes[..], [Outcome::Filled { bytes, .. }] if bytes == BYTES - 2000));
        assert!(bytes == self.world().chunks[&chunk(0)].1.bytes()[1000..BYTES - 1000]);
        Ok(())
    }

    fn read_many(&self, count: usize) {
        (0..count).for_each(|_| self.read(patient()).unwrap());
    }
}
