//! One client, and what it does to its files.
//!
//! The corpus is sparse: only the start of each chunk is written, which spreads it over every drive at little
//! cost. Each client also has a file of its own to overwrite. An overwrite cannot go around a failed server,
//! as new data does, so it meets the whole stall.

use anyhow::{Context, Result, ensure};
use catena_bench::Pattern;
use catena_client::{Client, Config, Creator, Handle, OpenOptions, ROOT};
use catena_types::CHUNK_BYTES;

pub const CHUNKS_IN_A_SHARD: u64 = 64;
const STORED_BYTES: usize = 64 << 10;
const STATE_BYTES: usize = 16 << 10;
const CREATOR: Creator = Creator { uid: 0, gid: 0, permissions: 0o644 };

/// One client with its open files.
pub struct Host {
    pub client: Client,
    number: u32,
    state: Handle,
    /// Of the last overwrite that was synced.
    version: u32,
    shards: Vec<Handle>,
}

impl Host {
    pub fn connect(config: Config, number: u32) -> Result<Self> {
        let client = Client::connect(config)?;
        let state = create(&client, &state_name(number))?;
        Ok(Self { client, number, state, version: 0, shards: Vec::new() })
    }

    pub fn write_shard(&self, shard: u32) -> Result<()> {
        let file = create(&self.client, &shard_name(shard))?;
        let mut bytes = vec![0; STORED_BYTES];
        for offset in (0..CHUNKS_IN_A_SHARD).map(|chunk| chunk * u64::from(CHUNK_BYTES)) {
            shard_pattern(shard).fill(offset, &mut bytes);
            self.client.write(file, offset, &bytes)?;
        }
        self.client.fsync(file)?;
        Ok(self.client.release(file)?)
    }

    pub fn open_shards(&mut self, count: u32) -> Result<()> {
        self.shards = (0..count).map(|shard| self.open(&shard_name(shard))).collect::<Result<_>>()?;
        Ok(())
    }

    pub fn read_sample(&self) -> Result<()> {
        let shard = rand::random_range(0..self.shards.len());
        let start = rand::random_range(0..STORED_BYTES / 2);
        let offset = rand::random_range(0..CHUNKS_IN_A_SHARD) * u64::from(CHUNK_BYTES) + start as u64;
        let checked =
            self.check(self.shards[shard], offset, STORED_BYTES - start, shard_pattern(shard as u32));
        checked.with_context(|| shard_name(shard as u32))
    }

    pub fn overwrite(&mut self) -> Result<()> {
        let mut bytes = vec![0; STATE_BYTES];
        state_pattern(self.number, self.version + 1).fill(0, &mut bytes);
        self.client.write(self.state, 0, &bytes)?;
        self.client.fsync(self.state)?;
        self.version += 1;
        Ok(())
    }

    /// Checks that this client sees the last overwrite by `other`.
    pub fn audit(&self, other: &Self) -> Result<()> {
        let (name, pattern) = (state_name(other.number), state_pattern(other.number, other.version));
        self.check(self.open(&name)?, 0, STATE_BYTES, pattern).context(name)
    }

    fn open(&self, name: &str) -> Result<Handle> {
        let inode = self.client.lookup(ROOT, name.as_bytes())?.inode;
        Ok(self.client.open(inode, OpenOptions::default())?)
    }

    fn check(&self, file: Handle, offset: u64, length: usize, pattern: Pattern) -> Result<()> {
        let mut bytes = vec![0; length];
        let read = self.client.read(file, offset, &mut bytes)?;
        ensure!(read == length, "short read at offset {offset}: {read} bytes of {length}");
        Ok(pattern.check(offset, &bytes)?)
    }
}

fn create(client: &Client, name: &str) -> Result<Handle> {
    let options = OpenOptions { write: true, exclusive: true, ..OpenOptions::default() };
    Ok(client.create(ROOT, name.as_bytes(), CREATOR, options).with_context(|| name.to_owned())?.1)
}

fn shard_name(shard: u32) -> String {
    format!("shard-{shard}")
}

fn state_name(host: u32) -> String {
    format!("state-{host}")
}

fn shard_pattern(shard: u32) -> Pattern {
    Pattern::new(0).child(shard.into())
}

fn state_pattern(host: u32, version: u32) -> Pattern {
    Pattern::new(1).child(host.into()).child(version.into())
}
