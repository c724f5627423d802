# A killed Python job keeps the space of files that it had closed

**Status:** open. **Kind:** broken promise. **Area:** the Python package.

**How it showed.** A job loaded a checkpoint through the package, closed it, and got SIGKILL. The requeued job deleted that checkpoint, and got `EDQUOT` for the next one for as long as the test watched, over a minute. By the code that lasts an hour, or until `catena forget`. Release 0.3.0 freed the space.

**Found by.** Outside tests of a training job's daily life, and of the operator's tools.

**Cause.** By reading: nothing ends the job's session, and meta cannot tell a dead process from a host that is cut off. It keeps every file that an expired session had cached (`meta/src/volume/garbage.rs`), since any of them may be open.

**Fix.** None has been built. Tell meta which cached files are open, and keep only those and the last few seconds' opens. Or have a process that outlives the job end its session.

**Test.** `test_a_killed_job_keeps_no_space_of_a_file_that_it_had_closed` in `testing/regressions/test_ended_jobs.py` is expected to fail.
