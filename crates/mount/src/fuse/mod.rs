//! The kernel's side: the protocol's structures, the device, and mounting. Nothing here knows of Catena.

pub mod abi;
pub mod caller;
mod device;
mod mount_point;
mod request;

pub use device::{Device, MOST_REQUEST_BYTES};
pub use mount_point::MountPoint;
pub use request::{Arguments, Request};
