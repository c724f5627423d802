# The races take two documented errors for violations

**Status:** open. **Kind:** faulty test. **Area:** other.

**How it showed.** `catena-test races --faults crash,upgrade` refused an unlock that gave `EIO` on the host that crashes (seeds 10168 and 628793).
With `--faults pause` it stopped with "cannot enter", because the frozen host's `mkdir` gave `EIO` (seeds 60109 and 596849). Each run ended within 36 s, so these faults check little at present.

**Found by.** CI, when it first replayed the seeds that had once failed.

**Cause.** The harness is older than two rules of release 0.3.0. An unlock releases the lock and gives `EIO` if changes to a file that its process has mapped were dropped meanwhile.
And a process that has lost an exclusive lock can change no file through that mount until it closes the descriptor. One process plays all the rounds, so one round's loss reaches the others. The mounts' logs name both reasons. Release 0.3.0 and its harness fail in the same two ways, with seeds 628793 and 596849.

**Fix.** The checker should allow that error on a host that crashes, and require that the lock is released. A round whose frail host cannot make its directory should begin on another host.

**Test.** None in CI, since the harness itself is at fault. `scripts/test open-seeds` replays the four seeds.
