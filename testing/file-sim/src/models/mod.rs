//! What stands in for the parts that `catena-sim` tests, and for the network and etcd. Each model keeps its part's
//! promises, and takes every liberty that they leave.

pub mod chains;
pub mod kernel;
pub mod manager;
pub mod network;
pub mod store;

use std::any::Any;

use catena_chunk_client::simulated::SimulatedChains;
use catena_wire::SimulatedNetwork;

/// Those that the production code finds by their type.
pub const ALL: &[&dyn Any] =
    &[&(&network::Network as &dyn SimulatedNetwork), &(&chains::Servers as &dyn SimulatedChains)];
