//! What a drive should hold, as plain maps of plain bytes, and a random workload that keeps the two in step.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use catena_types::heartbeat::ChainInventory;
use catena_types::{BLOCK_BYTES, ChainId, ChunkState, ClientId, Patch, Payload, RequestId, Writer};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::{chunk, payload, state, version};
use crate::record::Key;
use crate::{Drive, Pinned, Result};

const CHAINS: u32 = 2;

#[derive(Clone, PartialEq)]
pub struct Copy {
    pub state: ChunkState,
    pub bytes: Bytes,
}

impl std::fmt::Debug for Copy {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "{:?} {}B {:x}",
            self.state.version,
            self.bytes.len(),
            catena_types::checksum(&self.bytes)
        )
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Contents {
    pub committed: BTreeMap<Key, Copy>,
    pub staged: BTreeMap<Key, Copy>,
    pub inventory: BTreeMap<ChainId, ChainInventory>,
}

impl Contents {
    /// Reads everything through the drive's public interface.
    pub fn of(drive: &Drive) -> Result<Self> {
        let copy = |(chain, chunk): Key, state: ChunkState| -> Result<Copy> {
            let pinned = drive.pin(chain, chunk, state.version)?.expect("a listed version can be pinned");
            Ok(Copy { state, bytes: pinned.read(0..u32::MAX)?.bytes().clone() })
        };
        let mut contents = Self::default();
        for chain in (0..CHAINS).map(ChainId) {
            let mut after = None;
            while let page @ [.., (last, _)] = &drive.list(chain, after, 3)?[..] {
                for (chunk, state) in page {
                    assert_eq!(drive.state(chain, *chunk)?.as_ref(), Some(state));
                    contents.committed.insert((chain, *chunk), copy((chain, *chunk), state.clone())?);
                }
                after = Some(*last);
            }
        }
        for (chain, chunk, state) in drive.staged() {
            contents.staged.insert((chain, chunk), copy((chain, chunk), state)?);
        }
        contents.inventory = drive
            .inventory()
            .into_iter()
            .map(|chain_inventory| (chain_inventory.chain, chain_inventory))
            .collect();
        Ok(contents)
    }

    fn table_rebuild(&mut self) {
        self.inventory
            .values_mut()
            .for_each(|chain_inventory| (chain_inventory.chunks, chain_inventory.bytes) = (0, 0));
        let copies =
            self.committed.iter().map(|row| (row, true)).chain(self.staged.iter().map(|row| (row, false)));
        for ((&(chain, _), copy), committed) in copies {
            let chain_inventory =
                self.inventory.entry(chain).or_insert(ChainInventory { chain, ..ChainInventory::default() });
            chain_inventory.highest = chain_inventory.highest.max(copy.state.version);
            if committed && !copy.state.deleted {
                chain_inventory.chunks += 1;
                chain_inventory.bytes += copy.bytes.len() as u64;
            }
        }
    }
}

/// The bytes that a client would accept from a read, or `None` if it fails its checksums.
pub fn follow(pinned: &Pinned, range: Range<u32>) -> Option<Payload> {
    let (mut reader, mut bytes) = (pinned.reader(range).unwrap(), Vec::new());
    loop {
        let part = reader.part();
        part.lendable.iter().for_each(|slice| bytes.extend_from_slice(slice));
        bytes.extend_from_slice(part.copied);
        if !reader.advance() {
            break;
        }
    }
    assert_eq!(bytes.len(), reader.range().len());
    let payload = Payload::verify(pinned.key.1, reader.range().start, bytes.into(), &reader.checks()).ok();
    reader.finish().repay();
    payload
}

pub struct Workload {
    pub random: SmallRng,
    /// The contents after each change, oldest first.
    pub history: Vec<Contents>,
    /// The newest of them that the drive has promised is durable.
    pub promised: usize,
    chunks: u64,
    sequence: u64,
}

impl Workload {
    pub fn new(seed: u64, chunks: u64) -> Self {
        let history = vec![Contents::default()];
        Self { random: SmallRng::seed_from_u64(seed), history, promised: 0, chunks, sequence: 0 }
    }

    pub fn now(&self) -> &Contents {
        self.history.last().unwrap()
    }

    /// Each change enters the history before it is tried, since one that fails may still take effect.
    pub fn step(&mut self, drive: &Drive) -> Result<()> {
        self.sequence += 1;
        let key =
            (ChainId(self.random.random_range(0..CHAINS)), chunk(self.random.random_range(0..self.chunks)));
        let staged = self.now().staged.get(&key).cloned();
        let committed = self.now().committed.get(&key).cloned();
        match (self.random.random_range(0..100), staged, committed) {
            (..70, Some(staged), _) => {
                drive.commit(key.0, key.1, staged.state.version);
                self.set(key, Some(staged), None);
                return Ok(());
            }
            (..80, Some(staged), committed) => {
                self.set(key, committed, None);
                drive.abort(key.0, key.1, staged.state.version)?;
            }
            (..40, None, Some(committed)) if committed.state.deleted => {
                drive.purge(key.0, key.1, committed.state.version);
                self.set(key, None, None);
                return Ok(());
            }
            (..85, _, committed) => self.stage(drive, key, committed)?,
            (..92, ..) => self.install(drive, key)?,
            (..94, None, Some(committed)) => {
                let Some(pinned) = drive.pin(key.0, key.1, committed.state.version)? else {
                    panic!("no pin")
                };
                drive.repair(&pinned, &Payload::checksummed(0, committed.bytes))?;
            }
            (..95, ..) => self.discard(drive, key.0)?,
            _ => return drive.engine.checkpoint_beyond(0),
        }
        self.promised = self.history.len() - 1;
        Ok(())
    }

    fn set(&mut self, key: Key, committed: Option<Copy>, staged: Option<Copy>) {
        let mut contents = self.now().clone();
        for (map, copy) in [(&mut contents.committed, committed), (&mut contents.staged, staged)] {
            map.remove(&key);
            map.extend(copy.map(|copy| (key, copy)));
        }
        contents.table_rebuild();
        self.history.push(contents);
    }

    /// On, just off, or far from the edge of a unit or a block.
    pub fn position(&mut self) -> u32 {
        let grain = [1, 4096, BLOCK_BYTES][self.random.random_range(0..3)];
        let nudge = [-1, 0, 0, 1][self.random.random_range(0..4)];
        (self.random.random_range(0..3 * BLOCK_BYTES) / grain * grain).saturating_add_signed(nudge)
    }

    fn stage(&mut self, drive: &Drive, key: Key, committed: Option<Copy>) -> Result<()> {
        let kind = self.random.random_range(0..14);
        let length = committed.as_ref().map_or(0, |it| it.state.length);
        let patch = match kind {
            0 => Patch::EMPTY,
            1 => Patch::replace(self.position()),
            2 | 3 => Patch { keep: self.position(), offset: self.position(), length: 0 },
            4 => Patch { keep: self.position(), offset: self.position(), length: self.position() },
            5 | 6 => Patch::overwrite(self.position(), self.position() / 8),
            7..10 => Patch::overwrite(self.position(), self.position()),
            _ => Patch::overwrite(length, self.position() / 16),
        };
        let payload = payload(self.sequence, patch.offset, patch.length);
        let mut bytes = committed.as_ref().map(|copy| copy.bytes.to_vec()).unwrap_or_default();
        bytes.truncate(patch.keep as usize);
        bytes.resize(bytes.len().max((patch.offset + patch.length) as usize), 0);
        bytes[patch.offset as usize..][..patch.length as usize].copy_from_slice(payload.bytes());
        // Long records span sectors and pages of the log, so they can tear.
        let request = RequestId { client: ClientId(self.random.random()), sequence: self.sequence };
        let writers =
            vec![Writer { request, version: version(1) }; self.random.random_range(0..17usize).pow(2)];
        let state = ChunkState { deleted: kind == 0, writers, ..state(self.sequence, bytes.len() as u32) };
        self.set(key, committed, Some(Copy { state: state.clone(), bytes: bytes.into() }));
        // Space is reused as early as the engine allows, which is when a mistake would show.
        drive.engine.reclaim();
        drive.stage(
            drive.reserve(key.0, key.1, patch)?.at_home(key.1.index.is_multiple_of(2)),
            state,
            &payload,
        )
    }

    fn install(&mut self, drive: &Drive, key: Key) -> Result<()> {
        let length = self.position();
        let payload = payload(self.sequence, 0, length);
        let state = self.random.random_bool(0.7).then(|| state(self.sequence, length));
        self.set(key, state.clone().map(|state| Copy { state, bytes: payload.bytes().clone() }), None);
        drive.install(key.0, key.1, state.map(|state| (state, &payload)))
    }

    fn discard(&mut self, drive: &Drive, chain: ChainId) -> Result<()> {
        let keys: Vec<Key> = self.now().staged.keys().chain(self.now().committed.keys()).copied().collect();
        keys.into_iter().filter(|key| key.0 == chain).for_each(|key| self.set(key, None, None));
        let mut contents = self.now().clone();
        contents.inventory.remove(&chain);
        self.history.push(contents);
        drive.discard(chain)
    }
}
