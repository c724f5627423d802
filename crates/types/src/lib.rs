//! The types that every part of Catena shares: identifiers, chains, chunks, layouts, buffers and the heartbeat's
//! messages. Nothing here uses the network or a drive.

mod ancestry;
pub mod as_pair;
mod buffer;
mod chain;
mod check;
mod chunk;
mod cores;
mod digest;
mod era;
pub mod extension;
mod filling;
mod gates;
pub mod heartbeat;
mod holder;
mod id;
mod in_place;
mod inode_ranges;
mod knob;
pub use knob::knob;
mod layout;
pub mod lease_times;
mod loan;
mod memory;
mod origins;
mod page_size;
mod payload;
mod release;
mod rollback;
pub mod sabotage;
mod settling;
mod staged_versions;
mod stripe;
mod time;
pub mod xxh3;

pub use buffer::{Buffer, BufferSource};
pub use chain::{Chain, JoinStage, Joiner, Member};
pub use check::{Check, CheckKind, Checks, checksum};
pub use chunk::{ChunkState, Operation, Overwrite, Patch, Refusal, Version, Write, Writer};
pub use cores::{core_count, has_spare_cores, pin_to_core, unpin};
pub use digest::RangeDigest;
pub use era::Era;
pub use filling::Filling;
pub use gates::Gate;
pub use holder::{Holder, Holders, Standing};
pub use id::{ChainId, ChainVersion, ChunkId, ClientId, ClusterId, Epoch, InodeId, RequestId, TargetId};
pub use in_place::{FilePart, InPlaceChange};
pub use inode_ranges::InodeRanges;
pub use layout::{Layout, MAX_FILE_BYTES, Place, Run};
pub use loan::{Lendable, Loan};
pub use memory::{default_cache_mib, default_host_cache_mib};
pub use origins::{Origin, Origins};
pub use page_size::PageSize;
pub use payload::{BadChecksum, Payload, block_pieces};
pub use release::{Feature, FormatLevel, Release, ReleaseTooOld};
pub use rollback::{ChainRollbacks, DriveAge, Rollback, VolumeRevisions};
pub use sabotage::checks_invariants;
pub use settling::{SETTLING_TIME, Settling};
pub use staged_versions::StagedVersions;
pub use stripe::Stripe;
pub use time::Moment;

/// The most that one chunk holds.
pub const CHUNK_BYTES: u32 = 4 << 20;

/// The span of one check, and the unit of copy-on-write.
pub const BLOCK_BYTES: u32 = 32 << 10;
