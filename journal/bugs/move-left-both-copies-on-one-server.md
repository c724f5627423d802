# A move left both of a chain's copies on one server

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** In the simulator, a copy was moving between two drives of one server when the chain's other two members went down. The move finished, and the chain took writes
on those two drives. The server was then destroyed, and the chain was lost although the other two returned.

**Found by.** The simulator.

**Cause.** A joiner may share a failure domain with the member that it replaces. When other members left, both stayed, counted as two copies, and ended the others' time as heirs.

**Fix.** Such a joiner is dropped once the chain is short of a member. If it has just become a member, the outgoing one leaves together with those that failed.

**Cost.** The chain takes no writes until it has a copy in a second failure domain, like any chain that is down to one.

**Test.** `a_move_within_a_server_never_leaves_a_chain_writing_to_that_server_alone` in `crates/manager/src/planner/tests/repair.rs`.
