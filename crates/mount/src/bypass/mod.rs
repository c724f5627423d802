//! The mount's side of the library that `catena run` preloads. [`catena_bypass`] has the messages.

pub mod descriptors;
pub mod tally;
pub mod windows;
