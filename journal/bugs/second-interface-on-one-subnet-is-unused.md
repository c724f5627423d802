# A second network interface on the same subnet sends nothing

**Status:** open. **Kind:** broken promise. **Area:** other.

**How it showed.** With two interfaces on one subnet, the second sent nothing, although the installation guide says that traffic is spread over both.

**Found by.** A review of the system at its intended size.

**Cause.** A connection is bound to its address and not to the device (`wire/src/endpoint.rs`), so Linux routes it through the first interface.

**Fix.** None has been built. Bind to the device too.

**Test.** None yet, because a lab's nodes share one loopback interface.
