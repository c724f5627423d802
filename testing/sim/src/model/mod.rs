//! What both searches share: a model drive, the driver that connects it to production replicas, and the
//! ledger that checks them all. Everything here is a plain value that can be cloned and hashed.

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
