//! Draws from the seed.

use std::time::Duration;

use catena_os::simulation::scheduler;

pub fn below(limit: usize) -> usize {
    scheduler().expect("a simulation is running").random() as usize % limit
}

/// Never true for zero.
pub fn one_in(times: usize) -> bool {
    times > 0 && below(times) == 0
}

pub fn pick<T: Clone>(choices: &[T]) -> T {
    choices[below(choices.len())].clone()
}

/// Some of the choices, each repeated a few times. A run that leaves most things out goes deeper into the rest.
pub fn mixture<T: Clone>(choices: &[T]) -> Vec<T> {
    let is_single = one_in(4);
    let repeated =
        choices.iter().filter(|_| !is_single).flat_map(|choice| vec![choice.clone(); pick(&[0, 0, 1, 3])]);
    repeated.chain([pick(choices)]).collect()
}

pub fn micros(least: usize, most: usize) -> Duration {
    Duration::from_micros((least + below(most - least + 1)) as u64)
}

pub fn millis(least: usize, most: usize) -> Duration {
    micros(1000 * least, 1000 * most)
}
