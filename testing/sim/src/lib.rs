//! Checks the production chain protocol and manager against faults that real machines produce too rarely.
//!
//! [`seeded`] runs a whole cluster for some simulated seconds under random faults, and [`exhaustive`] tries
//! every order of events in a very small one. Both run the same [`catena_chain::Replica`] that storage
//! servers run, and [`seeded`] the client's rules for binding chunks and sharing fetches too; only
//! drives, the network and clocks are models.

pub mod exhaustive;
mod model;
pub mod seeded;
