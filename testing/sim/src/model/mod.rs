//! What both searches share: a drive, the driver that joins it to production replicas, and the ledger that
//! watches them all. Everything here is a plain value that can be cloned and hashed.

mod content;
mod drive;
mod ledger;
mod target;

use catena_types::{ChainId, ChunkId};

pub use content::{CELL_BYTES, CELLS, Content, stamped};
pub use drive::{Copy, Drive};
pub use ledger::Ledger;
pub use target::{Answer, Output, Reply, Target};

/// A chunk, named across chains.
pub type Place = (ChainId, ChunkId);
