//! Random numbers, as in `rand`.

use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::distr::{Distribution, StandardUniform};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::simulation::scheduler;

#[inline]
fn seeded() -> Option<SmallRng> {
    scheduler().map(|scheduler| SmallRng::seed_from_u64(scheduler.random()))
}

/// In place of `rand::rng`, for a few draws.
#[inline]
pub fn rng() -> SmallRng {
    SmallRng::seed_from_u64(random())
}

#[inline]
pub fn random<T>() -> T
where
    StandardUniform: Distribution<T>,
{
    seeded().map_or_else(rand::random, |mut seeded| seeded.random())
}

#[inline]
pub fn random_range<T: SampleUniform>(range: impl SampleRange<T>) -> T {
    match seeded() {
        None => rand::random_range(range),
        Some(mut seeded) => seeded.random_range(range),
    }
}
