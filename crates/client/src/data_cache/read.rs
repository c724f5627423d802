//! Serves a read from the cache, and fetches the extents that are missing.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use catena_types::{Buffer, Moment, has_spare_cores};

use super::extent::Extent;
use super::pattern::Read;
use super::plan::Plan;
use super::store::LeaseId;
use super::{CachedRead, DataCache};
use crate::Result;
use crate::chunk_io::{ChunkIo, StoredChunk};
use crate::inode::{Guard, State};
use crate::piece::{CHUNK, piece_of};

impl DataCache {
    /// Returns the bytes in consecutive parts. `None` means that the caller is to fetch them itself, either because
    /// that is cheaper or because a shared fetch failed. In both cases the lease may have ended meanwhile.
    pub fn read_cached(
        self: &Arc<Self>,
        io: &Arc<ChunkIo>,
        state: &mut Guard<'_>,
        wanted: &CachedRead,
    ) -> Result<Option<Vec<Bytes>>> {
        let State { data, lease_generation, attributes, .. } = &mut **state;
        let (lease, range) = (data.lease_id(self, *lease_generation), &wanted.range);
        let read = Read::new(wanted, attributes.size, Moment::now(), has_spare_cores());
        let read = Read { is_in_a_crowd: io.chunks.is_in_a_crowd(read.now), ..read };
        let (Plan { sources, prefetches }, retention) = self.plan(&mut data.pattern, lease, wanted, &read);
        if sources.is_empty() && prefetches.is_empty() {
            return Ok(None);
        }
        let locate = |extent: &Extent| state.locate(extent.range.start / CHUNK);
        let prefetches =
            Vec::from_iter(prefetches.into_iter().map(|extent| (Arc::downgrade(&extent), locate(&extent))));
        let own = Vec::from_iter(sources.iter().filter(|it| it.begin_fetch()).map(|it| (&**it, locate(it))));
        Guard::unlocked(state, || {
            prefetches.into_iter().for_each(|(extent, chunk)| self.fetch_ahead(io, lease, extent, chunk));
            fetch_extents(io, &own, &|| false);
            let parts: Result<Option<Vec<_>>> = sources.iter().map(|extent| extent.read(range)).collect();
            self.keep(|store| match parts {
                Ok(Some(_)) => {
                    sources.iter().for_each(|it| store.record_read(lease, it, range, retention, read.now))
                }
                _ => sources.iter().for_each(|extent| store.abandon(lease, extent)),
            });
            Ok(parts?.filter(|parts| !parts.is_empty()))
        })
    }

    /// The fetch is given up if the extent is evicted first, so a chain that is down does not keep threads and buffers.
    fn fetch_ahead(
        self: &Arc<Self>,
        io: &Arc<ChunkIo>,
        lease: LeaseId,
        extent: Weak<Extent>,
        chunk: Option<StoredChunk>,
    ) {
        let (cache, io) = (self.clone(), io.clone());
        self.prefetchers.run(move || {
            let Some(extent) = extent.upgrade().filter(|extent| extent.begin_fetch()) else { return };
            fetch_extents(&io, &[(&extent, chunk)], &|| Arc::strong_count(&extent) == 1);
            if extent.has_failed() {
                cache.with(|store, _| store.abandon(lease, &extent));
            }
        });
    }
}

/// Fetches in parallel the extents for which the caller has won [`Extent::begin_fetch`].
fn fetch_extents(io: &ChunkIo, extents: &[(&Extent, Option<StoredChunk>)], cancelled: &dyn Fn() -> bool) {
    if extents.is_empty() {
        return;
    }
    let mut buffers = Vec::from_iter(extents.iter().map(|(extent, _)| Buffer::for_cache(extent.length())));
    let parts = extents.iter().zip(&mut buffers).map(|((extent, chunk), buffer)| {
        (piece_of(&extent.range, extent.range.start / CHUNK), *chunk, &mut buffer[..])
    });
    let is_fetched = io.fetch_scattered(parts, cancelled).is_ok();
    for ((extent, _), buffer) in extents.iter().zip(buffers) {
        extent.complete(is_fetched.then(|| buffer.freeze()));
    }
}
