//! Lets the files that have one chain share that chain's stripe, which spares each of them an allocation.

use catena_os::collections::HashMap;
use catena_types::{ChainId, Run, Stripe};

/// More than a cluster has chains. Layouts come from clients, and may name any number.
const MAX_STRIPES: usize = 1 << 20;

/// Only a cache, so all values are equal.
#[derive(Clone, Debug, Default)]
pub struct SharedStripes(HashMap<ChainId, Stripe>);

impl SharedStripes {
    pub fn copy_of(&mut self, run: &Run) -> Run {
        let mut run = run.clone();
        if run.stripe.stored_length() == 1 && self.0.len() < MAX_STRIPES {
            run.stripe = self.0.entry(run.stripe.chain(0)).or_insert(run.stripe).clone();
        }
        run
    }
}

impl PartialEq for SharedStripes {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for SharedStripes {}
