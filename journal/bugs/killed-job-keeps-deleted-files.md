# A killed Python job keeps the space of files that it had closed

**Status:** fixed. **Kind:** broken promise. **Area:** the Python package.

**How it showed.** A job loaded a checkpoint through the package, closed it, and got SIGKILL. The requeued job deleted that checkpoint, and got `EDQUOT` for the next one for as long as the test watched, over a minute. By the code that lasts an hour, or until `catena forget`. Release 0.3.0 freed the space.

**Found by.** Outside tests of a training job's daily life, and of the operator's tools.

**Cause.** Nothing ends the job's session, and meta cannot tell a dead process from a host that is cut off. It keeps every file that an expired session had cached (`meta/src/volume/garbage.rs`), since any of them may be open.

**Fix.** The package's client keeps a *lifeline* to each volume's leader: an idle connection that it only ever resets (`wire/src/control/lifeline.rs`). Only the kernel closes it in order, once the process has ended.
Meta then ends the session as soon as its lease has run out, which frees the files that the job had open too. A job that is suspended or cut off closes nothing, and keeps its files.

**Options that lost.** Telling meta which cached files are open would put a call into each `open` or `close`, and would still keep a killed job's open files. A watching process dies with the job's container.
The connection that renews the session proves nothing: an answer that lies unread turns the kernel's close into a reset, which a living client sends too.
Ending the session at once would save 10 s, but a relay that closed the lifeline could then cause a stale read.

**Cost.** One more connection and handshake for each of the package's clients and each volume that it uses, a new frame and a new request. The leader keeps the report only in memory.
So a job whose meta fails over within 10 s of its end, or that ends while its host is cut off for minutes, still counts as a silent host.

**Test.** `test_a_killed_job_keeps_no_space_of_a_file_that_it_had_closed`, `test_a_job_that_is_killed_while_suspended_keeps_no_space_of_a_file_that_it_had_open` and
`test_a_job_that_is_only_suspended_keeps_a_deleted_file_that_it_has_open` in `testing/regressions/test_ended_jobs.py`. `a_lifeline_that_a_living_process_closes_reports_nothing` in `crates/wire/src/tests/calls.rs`.
