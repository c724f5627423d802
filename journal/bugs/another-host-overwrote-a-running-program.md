# Another host's `cp` changed a running program

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** One host ran a program, and another copied a new build over it. The running job went on with the new build's code. On one host, `cp` gives `ETXTBSY`.

**Found by.** An independent review with real programs.

**Cause.** Each kernel counts only its own executions and writers.

**Fix.** [Meta knows a file's executors](../running-programs.md), and refuses both conflicts with `ETXTBSY`.

**Still open.** A host with read-only credentials claims nothing (`meta/src/volume/executions.rs`), so that it cannot keep writers out.
Its running programs can still be changed. Its mount could fail their page reads once the file has changed. Nor is a program claimed that started while release 01a14f72 served its mount, which saved no record of executions.
A successor could find those in `/proc`.

**Test.** `test_a_program_on_a_host_with_read_only_credentials_never_runs_another_builds_bytes` in `testing/regressions/test_stale_mappings.py` is expected to fail.
`testing/regressions/test_running_programs.py`.
