//! The kernel's side: the protocol's structures, the device, and mounting. Nothing here knows of Catena.

pub mod abi;
mod block_mount;
pub mod budgets;
pub mod caller;
pub mod caller_memory;
pub mod compat;
pub mod computation;
mod deadline;
mod device;
pub mod fatal_signals;
pub mod file_leases;
pub mod followed_nodes;
mod inspections;
pub mod kernel_functions;
mod kills;
mod late_close;
mod mapped_nodes;
mod mount_point;
pub mod own_calls;
pub mod own_mount;
pub mod paused;
pub mod priority;
mod probe;
pub mod processes;
pub mod queue;
mod read_ahead;
pub mod reply_memory;
mod request;
mod retrievals;
pub mod segments;
#[allow(dead_code, reason = "nothing settles yet")]
pub mod settle;
pub mod slots;
pub mod sync_block;
pub mod sync_errors;
mod thread_state;
mod write_back_waits;

pub use block_mount::{SyncPath, keep_answering_destroy};
pub use deadline::{until_blocked, with_deadline, with_extensible_deadline};
pub use device::{
    Device, MAX_DATA_BYTES, MAX_PARTIAL_PAGES, MAX_REQUEST_BYTES, Negotiated, is_linux_at_least, wanted_pages,
};
pub use inspections::{Inspections, open_proc};
pub use kills::Kills;
pub use mapped_nodes::{MappedNodes, drop_usable_pages, held_up_nodes, may_retry_drop};
pub use mount_point::{DeviceNumber, FILE_SYSTEM_TYPES, MountPoint, Mounted, check_device};
pub use probe::SharedMappings;
pub use read_ahead::ReadAheadSetting;
pub use request::{Arguments, Request};
pub use retrievals::Retrievals;
pub use thread_state::{ProcessorUse, ThreadState};
pub use write_back_waits::is_write_back_awaited;
