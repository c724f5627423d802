//! Large appends to a file that other hosts are using too.
//!
//! Meta tells this host where the record goes, the host writes it to the chains, and meta publishes it after the
//! records ahead of it. Only then does the call return. If one of those is never written, or meta gets a new leader,
//! the placement is cancelled and the record is appended again. No lease is held meanwhile: a fence stops a late write.

use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_types::{Buffer, ChainId, Moment, Patch, Payload, Stripe};
use catena_wire::meta::{self, Operation, Placement, Reply, Serial};
use rustix::io::Errno;

use super::shared::in_parallel;
use crate::client::Core;
use crate::inode::{Guard, Inode};
use crate::piece::{Piece, pieces};
use crate::{Error, Result, interrupt};

const STRIPE_WIDTH: usize = 64;
const PAUSE_WITHOUT_CHAINS: Duration = Duration::from_millis(50);
/// Longer than a chain's failover. Giving up makes every appender of the file repeat its record.
const NEW_CHUNK_PATIENCE: Duration = Duration::from_secs(3);
/// A chain that is full or has lost a reply may be the only one, so such an error is reported only when it recurs.
const FAILURES_MAX: u32 = 3;

/// How one placement of a record ended.
enum Attempt {
    Published {
        offset: u64,
        serial: Serial,
    },
    /// The record is not in the file, through no fault that would recur.
    Cancelled,
    /// The record is not in the file, because a chain refused it.
    Failed(Error),
}

impl Core {
    /// Returns the record's offset, once it is durable.
    pub(super) fn append_directly(&self, inode: &Inode, state: &mut Guard<'_>, bytes: &[u8]) -> Result<u64> {
        let (faults, mut failures) = (state.faults.clone(), 0);
        loop {
            // It must not land if one of its writer's earlier records is lost.
            state.faults.check_writes_since(&faults)?;
            let oldest = state.kept.oldest();
            let attempt = Guard::unlocked(state, || self.attempt_append(inode, bytes, oldest));
            state.shared.last_used = Moment::now();
            match attempt? {
                Attempt::Published { offset, serial } => {
                    oldest.inspect(|&oldest| state.kept.forget(oldest.min(serial)..serial));
                    return Ok(offset);
                }
                Attempt::Cancelled => {}
                Attempt::Failed(error) if failures + 1 == FAILURES_MAX => return Err(error),
                Attempt::Failed(_) => failures += 1,
            }
        }
    }

    fn attempt_append(&self, inode: &Inode, bytes: &[u8], oldest: Option<Serial>) -> Result<Attempt> {
        let (length, stripe) = (bytes.len() as u64, self.draw_stripe()?);
        let place = Operation::PlaceAppend { inode: inode.id, length, stripe, oldest };
        let ticket = inode.session.ticket();
        let placed_by = ticket.sequence;
        let attempt = match inode.session.call_until(&ticket, Vec::new(), place, |_| true) {
            Ok(Reply::Placed(placement)) => self.fill_placement(inode, placed_by, &placement, bytes),
            Ok(_) => Err(Error::unexpected_reply()),
            Err(error) => Err(error),
        };
        // The caller may have been interrupted, and other appenders would wait for this record for ever.
        attempt.inspect_err(|_| {
            let withdraw =
                Operation::FinishAppend { inode: inode.id, placed_by, written: None, has_poor_chain: false };
            let session = Arc::clone(&inode.session);
            self.recalls.run(move || drop(session.call(withdraw)));
        })
    }

    fn fill_placement(
        &self,
        inode: &Inode,
        placed_by: u64,
        placement: &Placement,
        bytes: &[u8],
    ) -> Result<Attempt> {
        let Placement { serial, offset, .. } = *placement;
        let pieces = Vec::from_iter(pieces(offset..offset + bytes.len() as u64));
        let write =
            |&piece: &Piece| self.write_placed(inode, placement, piece, &bytes[piece.in_buffer(offset)]);
        let failure = in_parallel(&pieces, write).into_iter().find_map(Result::err);
        let has_poor_chain = placement.chunks.chains().into_iter().any(|it| !self.chunks.looks_healthy(it));
        let written = failure.is_none().then_some(serial);
        let finish = Operation::FinishAppend { inode: inode.id, placed_by, written, has_poor_chain };
        match (inode.session.call(finish), failure) {
            (Ok(Reply::Appended { offset }), None) => Ok(Attempt::Published { offset, serial }),
            (Ok(_), None) => Err(Error::unexpected_reply()),
            (Ok(_), Some(error)) if !error.is_errno(Errno::INTR) => Ok(Attempt::Failed(error)),
            (Err(error), _) if !error.is(meta::Error::Recalled) => Err(error),
            _ => interrupt::check().map(|()| Attempt::Cancelled),
        }
    }

    /// Fails with `EINTR` if a new chunk would be better off on another chain.
    fn write_placed(&self, inode: &Inode, placement: &Placement, piece: Piece, bytes: &[u8]) -> Result<()> {
        let place = placement.chunks.place(piece.index).ok_or_else(Error::unexpected_reply)?;
        // Creating a chunk that was bound, and has been lost, would turn its other records into zeros.
        let create = placement.bound.place(piece.index) != Some(place);
        let patch = Patch::overwrite(piece.offset, piece.length);
        let operation = catena_types::Operation::Patch { patch, create };
        let payload = Payload::seal(piece.offset, Buffer::copy_of(bytes).freeze());
        let (chunk, began) = (place.chunk(inode.id, piece.index), Instant::now());
        let gives_up = || create && began.elapsed() >= NEW_CHUNK_PATIENCE && self.is_down(place.chain);
        self.patiently_unless(&gives_up, |patience| {
            self.chunks.write(place.chain, chunk, placement.epoch, operation, &payload, patience).map(drop)
        })
    }

    fn is_down(&self, chain: ChainId) -> bool {
        self.chunks.chain(chain).is_none_or(|chain| !chain.takes_writes())
            || self.chunks.has_gone_silent(chain)
    }

    /// Stalls for as long as no chain takes writes.
    fn draw_stripe(&self) -> Result<Stripe> {
        while !self.is_stopped() {
            let chains = self.chunks.choose_chains(STRIPE_WIDTH, &[]);
            if !chains.is_empty() {
                return Ok(chains.into());
            }
            interrupt::check()?;
            std::thread::sleep(PAUSE_WITHOUT_CHAINS);
        }
        Err(Error::stopped())
    }
}
