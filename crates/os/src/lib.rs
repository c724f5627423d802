//! Everything that makes two runs of one program differ: locks, threads, clocks, random numbers and the order of a hash
//! map. Code that takes these from here can run under a simulator, in which a seed decides them all.
//!
//! Each item has the name and the meaning of its model in `std`, `parking_lot` or `rand`, and passes every call on to
//! that model unless a [`Scheduler`](simulation::Scheduler) runs on this thread. Only a build with debug assertions can
//! have a scheduler. In any other build the test for one is constant, and is compiled away.

pub mod clock;
pub mod collections;
mod locks;
pub mod mpsc;
mod random;
pub mod simulation;
pub mod thread;

pub use locks::{Condvar, Mutex, MutexGuard, RwLock, RwLockReadGuard, RwLockWriteGuard, wait_until_set};
pub use random::{random, random_range, rng};
