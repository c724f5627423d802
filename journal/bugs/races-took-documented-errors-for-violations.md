# The races took two documented errors for violations

**Status:** fixed. **Kind:** faulty test. **Area:** other.

**How it showed.** `catena-test races --faults crash,upgrade` refused an unlock that gave `EIO` on the host that crashes (seeds 10168 and 628793).
With `--faults pause` it stopped with "cannot enter", because the frozen host's `mkdir` gave `EIO` (seeds 60109 and 596849). Each run ended within 36 s.

**Found by.** CI, when it first replayed the seeds that had once failed.

**Cause.** The harness is older than two rules of release 0.3.0. An unlock releases the lock and gives `EIO` if changes to a file that its process has mapped were dropped meanwhile.
And a process that has lost an exclusive lock can change no file through that mount until it closes the descriptor. One process plays all the rounds, so one round's loss reaches the others. The mounts' logs name both reasons. Release 0.3.0 and its harness fail in the same two ways, with seeds 628793 and 596849.

**Fix.** The checker allows that error on a host that crashes, and requires that the lock is released. It cannot see other rounds, so it does not verify that something was dropped.
A round whose frail host cannot make its directory begins on another host.

**Test.** `an_unlock_may_report_a_crash_only_on_the_crashing_host_and_must_release_the_lock` in `testing/races/src/check/tests.rs`.
Seeds 628793 and 596849 have each passed one run of 25 s. That does not show that they are steady, so all four are still in `testing/open-seeds.tsv`.
