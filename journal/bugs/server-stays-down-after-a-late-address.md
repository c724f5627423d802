# A passing error at boot stops a server for good

**Status:** fixed. **Kind:** hang or crash. **Area:** other.

**How it showed.** A storage server exited with 1 because one of its `extra-ips` was not there. Its unit restarts only a server that has crashed.
After a power cut chains wait for every member, so one late switch would cause an outage.

**Found by.** Reading the code, and then a test on a lab.

**Cause.** `deploy/systemd/server.conf` assumes that every error needs an operator. But a server also exits if it cannot bind an address (`wire/src/listener.rs`), or cannot start a thread.

**Fix.** A server that lacks an address, a port, a thread or memory exits with 75, and its unit restarts it after any failure but 1 and 2.

**Cost.** With a mistyped address, a server logs its error every second, and its unit does not show as failed.

**Test.** `test_a_server_whose_second_address_is_late_waits_for_it_or_is_restarted` in `testing/regressions/test_restarts_of_mounts.py`.
