# On a large cluster, the writes of the last 22 s can be lost unnoticed if all their drives forget them

**Status:** open. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** By reading. All of a chain's drives lose flushed writes in a power cut. Reads then give old bytes, and there is an alert only if the manager had saved a count that includes those writes.

**Found by.** A review of the design.

**Cause.** The manager saves the commit counts of 128 drives a second (`manager/src/planner/admission.rs`). With 2,880 drives, a saved count may be 22 s old.

**Fix.** None has been built. The loss cannot be prevented, but the silence can be shortened: save all counts in each round.

**Test.** None, because it needs thousands of drives, and has not been produced on a lab.
