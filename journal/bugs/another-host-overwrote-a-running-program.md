# Another host's `cp` changed a running program

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** One host ran a program, and another copied a new build over it. The running job went on with the new build's code. On one host, `cp` gives `ETXTBSY`.

**Found by.** An independent review with real programs.

**Cause.** Each kernel counts only its own executions and writers.

**Fix.** [Meta knows a file's executors](../running-programs.md), and refuses both conflicts with `ETXTBSY`.

A host with read-only credentials claims nothing (`meta/src/volume/executions.rs`), so that it cannot keep writers out. It [records which build it runs](../running-programs.md#hosts-with-read-only-credentials) instead.
Once the file has been written, that program gets `SIGBUS` at its next page, and a new run on that host gets `ETXTBSY` until the old one has ended. Release 0.3.0 recorded nothing, so restart the programs that began under it on such a host.

A mount that release 01a14f72 served saved no record of executions, and [is not taken over](../oldest-release.md).

**Test.** `testing/regressions/test_running_programs.py` and `testing/regressions/test_programs_on_read_only_hosts.py`,
and `test_a_program_on_a_host_with_read_only_credentials_never_runs_another_builds_bytes` in `testing/regressions/test_stale_mappings.py`.
