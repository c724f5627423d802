//! What several test harnesses share.
//!
//! This crate depends on no crate of the product, so a harness that uses it cannot inherit the product's
//! mistakes.

pub mod linearizability;
pub mod mapping;
pub mod python;
pub mod workers;
