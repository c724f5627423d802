//! Stores a copy of a chunk that lacks some blocks, without giving up any of them that the drive already has.

use catena_types::{BLOCK_BYTES, Check, CheckKind, ChunkId, ChunkState, Payload};

use crate::disk::runs::subtract;
use crate::engine::ChunkLock;
use crate::record::{Change, Entry, Key, Record};
use crate::{Drive, Result};

/// A whole copy of a chunk, but for some blocks.
#[derive(Clone)]
pub struct PartialCopy {
    /// Has filler in place of the lost blocks, which fails their checks.
    pub payload: Payload,
    /// The number of each lost block, and the check that it should have.
    pub lost_blocks: Vec<(u32, Check)>,
}

impl Drive {
    pub(crate) fn replace_with_losses(
        &self,
        chunk_lock: ChunkLock<'_>,
        key @ (_, chunk): Key,
        state: ChunkState,
        copy: &PartialCopy,
    ) -> Result<()> {
        // A lost block's check cannot be converted, so it decides the kind, if this drive may store that.
        let has_crcs = copy.lost_blocks.iter().any(|(_, check)| check.kind() == CheckKind::Crc);
        let kind = if has_crcs { CheckKind::Crc } else { self.check_kind() };
        let copy = self.with_unshareable_blocks(&chunk_lock.entry, (chunk, kind), &state, copy.clone());
        let written = self.write_whole(key, state, &copy.payload)?;
        let mut record = Record::clone(&written);
        let mut checks = Vec::from_iter((0..).map_while(|number| copy.payload.check(kind, number)));
        for &(number, wanted) in &copy.lost_blocks {
            let Some(filler) = copy.payload.bytes().chunks(BLOCK_BYTES as usize).nth(number as usize) else {
                continue;
            };
            checks[number as usize] =
                if wanted.kind() == kind { wanted } else { Check::failing(kind, filler) };
        }
        record.set_checks(chunk, &checks);
        for &(number, _) in &copy.lost_blocks {
            if let Some(held) = chunk_lock.entry.records().find(|it| record.has_same_block(chunk, number, it))
            {
                record.share_block(number, held);
                if matches!(checks[number as usize], Check::Crc { half_hash: 0, .. }) {
                    checks[number as usize] = held.check(chunk, number);
                    record.set_checks(chunk, &checks);
                }
            } else if let Some(crc) = checks[number as usize].crc()
                && let Some(held) =
                    chunk_lock.entry.records().find(|it| record.may_have_same_block(chunk, number, it))
            {
                // It may be the only good copy, so it stays on the drive, under a check that it fails.
                record.share_block(number, held);
                checks[number as usize] = Check::Crc { crc: !crc, half_hash: 0 };
                record.set_checks(chunk, &checks);
            }
        }
        let unused = subtract(written.runs().collect(), record.runs().collect());
        chunk_lock.change_durably(Change::Replace(Some(record.into())))?;
        for run in unused {
            self.engine.data.cache.forget(&run);
            self.engine.space.lock().free(run);
        }
        Ok(())
    }

    /// Checks of different kinds cannot be compared, so such blocks of `entry` are read, and put in the copy if they fit.
    fn with_unshareable_blocks(
        &self,
        entry: &Entry,
        (chunk, kind): (ChunkId, CheckKind),
        state: &ChunkState,
        PartialCopy { payload, mut lost_blocks }: PartialCopy,
    ) -> PartialCopy {
        let mut completed = None;
        lost_blocks.retain(|&(number, wanted)| {
            let mut unshareable =
                entry.records().filter(|held| [held.checks.kind(), wanted.kind()] != [kind; 2]);
            let found = unshareable.find_map(|held| {
                let block = held.block(number);
                let own = self.engine.data.read(chunk, held, block.clone()).ok()?;
                let fits = state.may_take_block_of(&held.state, &block, wanted);
                (fits && wanted.matches(own.bytes())).then_some(own)
            });
            let Some(found) = found else { return true };
            let bytes = completed.get_or_insert_with(|| payload.bytes().to_vec());
            let place = bytes.chunks_mut(BLOCK_BYTES as usize).nth(number as usize);
            place
                .filter(|it| it.len() == found.bytes().len())
                .map(|it| it.copy_from_slice(found.bytes()))
                .is_none()
        });
        let payload = completed.map_or(payload, |bytes| Payload::checksummed(0, bytes.into()));
        PartialCopy { payload, lost_blocks }
    }
}
