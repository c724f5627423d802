# One job's resource limits make other jobs' reads fail

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** A job under `ulimit -f` of 10 MiB started the read proxy, and the large reads of a job with no such limit gave `EFBIG`. Under `ulimit -n 64`, a second job with 64 connections or more got `EMFILE` or hung. Release 0.2.0 has the same fault.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** The proxy inherits the limits of the process that starts it, and other jobs share it whatever their own. Its shared memory buffers are files of 16 MiB, and a connection that it cannot accept waits without limit.

**Fix.** The proxy raises its soft limits to the hard ones. Those are part of its socket's name, so jobs with different hard limits have different proxies.

**Cost.** One more proxy on a host for each set of hard limits.

**Test.** `test_a_jobs_resource_limits_do_not_apply_to_another_jobs_reads` in `testing/regressions/test_python_environments.py`.
