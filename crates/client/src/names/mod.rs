//! Names and directories: lookups, listings, and the calls that create, rename and remove entries.

pub(crate) mod checks;
pub(crate) mod directory;
pub(crate) mod filter;
pub(crate) mod namespace;
pub(crate) mod outdated;
pub(crate) mod prefetch;
mod snapshots;
pub(crate) mod view_cache;
pub(crate) mod walks;

pub use namespace::Entry;
