# Three spellings of one rack counted as three failure domains

**Status:** fixed. **Kind:** lost data. **Area:** the manager.

**How it showed.** Servers had the domains `"rack-1"`, `"rack-1 "` and `"Rack-1"`. That rack held 98 copies of 54 chains, and the status said healthy. Its loss would have taken every copy of some chunks.

**Found by.** Typing mistakes in `catena.toml`, tried on a lab.

**Cause.** The manager and meta compared the names byte by byte.

**Fix.** The manager records a server under the spelling that its domain already has (`manager/src/planner/domains.rs`). Case, spaces, punctuation and leading zeros make no difference, but `r1-12` and `r11-2` still differ. A server with no `domain` stays a domain of its own.

We did not merge spellings that an earlier release has recorded. A restarted member cannot rejoin a chain that has another member in its domain, so a rolling upgrade of a cluster with too few real racks would have ended with one copy and no writes.
Such a cluster runs as before, and its status names the spellings and says how to repair them. We also rejected recording every name in lower case, which would have changed the labels of existing metrics.

An empty `domain` or `name`, with which a server ran and never joined, is refused when the setting is read.

**Test.** `test_three_spellings_of_a_rack_are_one_failure_domain` in `testing/regressions/test_slips_in_settings.py`, and `the_spellings_of_one_rack_are_one_failure_domain` and `spellings_that_an_earlier_release_recorded_keep_their_copies_and_are_reported` among the planner's tests.
