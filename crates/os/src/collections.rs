//! Hash tables whose order is fixed in a simulation. Make one with `default()`.

use std::hash::{BuildHasher, DefaultHasher, RandomState};

use crate::simulation::scheduler;

pub type HashMap<K, V> = std::collections::HashMap<K, V, Hashing>;
pub type HashSet<T> = std::collections::HashSet<T, Hashing>;

/// Hashes with random keys, except in a simulation. So a table must not be carried into a simulation, or out of one.
#[derive(Clone, Debug, Default)]
pub struct Hashing(RandomState);

impl BuildHasher for Hashing {
    type Hasher = DefaultHasher;

    #[inline]
    fn build_hasher(&self) -> DefaultHasher {
        if scheduler().is_some() { DefaultHasher::new() } else { self.0.build_hasher() }
    }
}
