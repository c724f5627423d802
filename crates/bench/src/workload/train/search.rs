//! The search for the highest demand at which the accelerators stay busy enough.

/// MLPerf Storage's rule.
pub const MIN_USE: f64 = 0.9;
const MAX_TRIALS: u32 = 10;
/// The search ends when a demand that passed is this close to one that failed.
const PRECISION: f64 = 1.04;
const GROWTH: f64 = 1.12;

#[derive(Default)]
pub struct Search {
    passed: Option<f64>,
    failed: Option<f64>,
    trials: u32,
}

#[derive(Debug, PartialEq)]
pub enum Next {
    Try(f64),
    Confirm(f64),
}

impl Search {
    /// Takes the accelerator use that a trial at `demand` reached.
    pub fn next(&mut self, demand: f64, accelerator_use: f64) -> Next {
        self.trials += 1;
        *if accelerator_use >= MIN_USE { &mut self.passed } else { &mut self.failed } = Some(demand);
        match (self.passed, self.failed) {
            (Some(passed), Some(failed)) if failed / passed <= PRECISION => Next::Confirm(passed),
            (passed, _) if self.trials == MAX_TRIALS => {
                Next::Confirm(passed.unwrap_or(lower_demand(demand, accelerator_use)))
            }
            (Some(passed), Some(failed)) => Next::Try((passed + failed) / 2.0),
            // Faster each time: the first demand may have been taken from a cold cache.
            (Some(passed), None) => Next::Try(passed * GROWTH.powi(self.trials as i32)),
            (None, _) => Next::Try(lower_demand(demand, accelerator_use)),
        }
    }
}

/// The demand to try after one that failed: what was delivered, which a steady file system can meet in full.
pub fn lower_demand(demand: f64, accelerator_use: f64) -> f64 {
    demand * accelerator_use.max(0.25)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn search(mut demand: f64, accelerator_use: impl Fn(f64) -> f64) -> f64 {
        let mut search = Search::default();
        loop {
            match search.next(demand, accelerator_use(demand)) {
                Next::Try(next) => demand = next,
                Next::Confirm(found) => return found,
            }
        }
    }

    #[test]
    fn it_finds_the_limit_from_either_side() {
        let limit = 10.0 / MIN_USE;
        for first in [1.0, 2.0, 7.0, 10.0, 11.0, 12.0, 30.0] {
            let found = search(first, |demand| (10.0 / demand).min(1.0));
            assert!(found <= limit && found >= limit / PRECISION, "from {first}: {found}");
        }
    }

    #[test]
    fn it_ends_when_nothing_passes() {
        assert!(search(10.0, |_| 0.5) < 0.1);
    }
}
