//! What the kernel has cached about each file, and what it leaves out of its FUSE requests.
//!
//! The kernel acts on sizes, permissions, names and pages that another host may have changed. These modules track
//! what it may believe, so that the adapter can correct or refuse a request that rests on something stale.

pub(crate) mod access;
pub(crate) mod approvals;
pub(crate) mod baselines;
pub(crate) mod discards;
pub(crate) mod file;
pub(crate) mod files;
pub(crate) mod kept_pages;
pub(crate) mod lease_waits;
pub(crate) mod least_sizes;
pub(crate) mod lookup_runs;
pub(crate) mod nodes;
pub(crate) mod own_renames;
pub(crate) mod page_reads;
pub(crate) mod read_buffers;
pub(crate) mod records;
pub(crate) mod refusals;
mod renamers;
pub(crate) mod retries;
#[cfg(test)]
mod size_model;
pub(crate) mod sizes;
#[cfg(test)]
mod tests;
pub(crate) mod trails;
pub(crate) mod windows;
pub(crate) mod write_backs;
pub(crate) mod write_kind;
