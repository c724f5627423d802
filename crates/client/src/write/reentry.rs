//! Lets the writer at the end of a shared file go back to [buffering](super::ranges), once its last chunk has been published.
//!
//! Unless its calls are aligned, the one that leaves that chunk lies partly in it and partly in a hole. Writing it all through
//! would bind the hole, and so the same would happen at every later chunk. Instead its first part is written through, and the
//! rest is buffered.
//!
//! Invariants:
//! - The file grows over the first part only when the rest is published, so its size never ends inside the call. Until then the
//!   lease on the rest stands in for the first part's reservation: if this host is lost, meta fences and trims the file.
//! - The rest is buffered only once the first part is on its chain, so it is never published after zeros.
//! - Recalls of the rest are held off only while nothing waits for meta, which may be waiting for that recall.

use std::ops::Range;
use std::sync::Arc;

use catena_types::Feature;
use catena_wire::meta;

use super::Write;
use super::shared::{fencing_failure, finish_write, reserve};
use crate::Result;
use crate::client::Core;
use crate::inode::{Guard, State};
use crate::piece::{CHUNK, indexes, pieces};

impl Core {
    /// Whether a write that begins at the end of the file may be split at `split`, where its leases begin.
    pub(super) fn may_reenter(&self, state: &State, write: &Write, range: &Range<u64>, split: u64) -> bool {
        range.start == state.attributes.size
            && split == range.start.next_multiple_of(CHUNK)
            && state.layout.place(range.start / CHUNK).is_some()
            && !write.progress.has_begun()
            // It would be published at once.
            && !state.must_announce(range.end)
            && self.io.chunks.format_level().allows(Feature::UnusedReservations)
    }

    /// All chunks from `split` on must be leased. Returns `None` if nothing was written, and the write must start again.
    pub(super) fn reenter(
        self: &Arc<Self>,
        state: &mut Guard<'_>,
        write: &mut Write,
        range: Range<u64>,
        split: u64,
    ) -> Result<Option<u64>> {
        let (inode, first, rest) = (&write.file.inode, range.start..split, split..range.end);
        let Some(mut credit) = self.credit_for(write.file, state, &mut write.credit, &rest, 0)? else {
            return Ok(None);
        };
        let (leased, first_bytes) = (indexes(&rest), &write.bytes[..(split - range.start) as usize]);
        fencing_failure(self, inode, state, |state, epoch| {
            let extends = reserve(inode, state, epoch, &first)?;
            if !state.shared.ranges.as_mut().is_some_and(|ranges| ranges.try_to_hold(&leased)) {
                return finish_write(inode, state, epoch, extends, first.start..first.start).map(|()| None);
            }
            let stored = self.store_pieces(
                inode,
                state,
                (epoch, extends),
                first.start,
                first_bytes,
                &mut write.progress,
            );
            let is_leased = state.shared.ranges.as_mut().is_some_and(|ranges| ranges.let_go(&leased));
            inode.changed.notify_all();
            stored?;
            let marked = if is_leased { state.mark_unsynced() } else { Err(meta::Error::Revoked.into()) };
            if let Err(error) = marked {
                self.abandon_sharing(inode, state);
                return Err(error.after_partial_change());
            }
            for piece in pieces(rest) {
                state.shared.ranges.as_mut().expect("the range is leased").record_written(piece, split);
                self.add_dirty(
                    inode,
                    state,
                    (piece, &write.bytes[piece.in_buffer(range.start)]),
                    true,
                    &mut credit,
                );
            }
            finish_write(inode, state, epoch, extends, first.start..first.start)
                .map_err(crate::Error::after_partial_change)?;
            Ok(Some(range.start))
        })
    }
}
