//! A buffer whose first bytes can be shared, and lent to a socket, while the rest is still arriving.

use std::sync::Arc;

use bytes::Bytes;

use crate::Buffer;
use crate::loan::Lender;

/// The bytes before `filled` never change again, and only those are shared.
pub struct Filling {
    memory: Arc<Memory>,
    filled: usize,
}

struct Memory {
    start: *mut u8,
    length: usize,
    _buffer: Lender<Buffer>,
    _companion: Box<dyn Send + Sync>,
}

// SAFETY: `start` points into `_buffer`, whose bytes do not move with it.
unsafe impl Send for Memory {}
// SAFETY: only the `Filling` writes, and only to bytes that it has not shared.
unsafe impl Sync for Memory {}

/// A [`Filling`] that cannot be filled further.
struct Filled(Filling);

impl Filling {
    /// `companion` is dropped with the memory, once nothing refers to that.
    pub fn new(length: usize, companion: impl Send + Sync + 'static) -> Self {
        let mut buffer = Buffer::faulted_in(length);
        let (start, _companion) = (buffer.as_mut_ptr(), Box::new(companion));
        Self {
            memory: Arc::new(Memory { start, length, _buffer: Lender::new(buffer), _companion }),
            filled: 0,
        }
    }

    pub fn final_length(&self) -> usize {
        self.memory.length
    }

    /// Calls `read` once, with room for up to `max_bytes`. It returns how many it has put there.
    pub fn fill<E>(
        &mut self,
        max_bytes: usize,
        read: impl FnOnce(&mut [u8]) -> Result<usize, E>,
    ) -> Result<(), E> {
        let room = max_bytes.min(self.memory.length - self.filled);
        // SAFETY: these bytes are within the buffer, and have not been shared.
        let count =
            read(unsafe { std::slice::from_raw_parts_mut(self.memory.start.add(self.filled), room) })?;
        assert!(count <= room);
        self.filled += count;
        Ok(())
    }

    pub fn filled(&self) -> &[u8] {
        // SAFETY: these bytes are within the buffer, and never change again.
        unsafe { std::slice::from_raw_parts(self.memory.start, self.filled) }
    }

    /// Shares [`Self::filled`].
    pub fn share(&self) -> Bytes {
        Bytes::from_owner(Filled(Self { memory: self.memory.clone(), filled: self.filled }))
    }
}

impl AsRef<[u8]> for Filled {
    fn as_ref(&self) -> &[u8] {
        self.0.filled()
    }
}
