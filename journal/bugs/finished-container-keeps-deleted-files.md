# A container that has ended keeps the space of files that its read proxy had read

**Status:** fixed. **Kind:** broken promise. **Area:** the Python package.

**How it showed.** A job in a PID namespace read a checkpoint in a worker, and exited with 0. Deleting the checkpoint then took 10 s, and the next save gave `EDQUOT` 70 s later. The status called the healthy host silent.
Once, after a job had read 5,000 files and meta had restarted, deleting a file that the job had never used freed nothing either.

**Found by.** An outside test of a training job's daily life.

**Cause.** The read proxy stays for 10 s after its last user, so the container's end kills it. Meta then keeps its files, as it does [a killed job's](killed-job-keeps-deleted-files.md).

**Fix.** That of the killed job: the proxy's session ends with its lease. Having the proxy give its files back when its last user leaves would empty its cache between epochs, and would not help a container that is killed.

**Cost.** For 10 s after the container's end, a change to a file that its proxy had read still waits for that lease.

**Test.** `test_a_container_that_has_ended_keeps_no_space_of_a_file_that_its_proxy_had_read` in `testing/regressions/test_ended_jobs.py`.
