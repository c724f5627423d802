"""A directory's rename saves the writes below it, or fails, whichever of their hosts stall or fail."""

import os
import signal
import time

from harness import Lab, attempt, expect, in_thread, read_file, summary

DATA = b"unsynced"
# Meta takes a host for silent after 2 s, and a host saves its writes by itself after 5 s.
SILENT_AFTER_SECONDS = 2.4
HEARD_AFTER_SECONDS = 0.5


def test_a_directorys_rename_saves_the_log_of_a_writer_that_wakes_meanwhile(lab: Lab) -> None:
    lab.up(mounts=3)
    draft, final = lab.path(0, "draft"), lab.path(0, "final")
    draft.mkdir()
    log = os.open(lab.path(1, "draft/log"), os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    shard = os.open(lab.path(2, "draft/shard"), os.O_WRONLY | os.O_CREAT)
    draft.chmod(0o750)  # Recalls the writers' leases on its name, for which the rename would wait.
    os.write(log, DATA)
    os.write(shard, DATA)
    lab.signal(signal.SIGSTOP, "mount-1", "mount-2")
    time.sleep(SILENT_AFTER_SECONDS)
    rename = in_thread(draft.rename, final).settle(0.2)
    lab.signal(signal.SIGCONT, "mount-1")
    time.sleep(HEARD_AFTER_SECONDS)
    lab.signal(signal.SIGCONT, "mount-2")
    if not isinstance(rename.outcome(60), OSError):
        lab.kill("mount-1")
        found = attempt(read_file, final / "log", seconds=60)
        expect(found == DATA, f"the rename has succeeded, but the log has {summary(found)}")


def test_a_directorys_rename_reports_the_lost_tail_of_a_requeued_job_too(lab: Lab) -> None:
    lab.up(mounts=3)
    draft, final = lab.path(0, "draft"), lab.path(0, "final")
    draft.mkdir()
    for host in (1, 2):
        os.write(os.open(lab.path(host, "draft/log"), os.O_WRONLY | os.O_CREAT | os.O_APPEND), DATA)
        lab.kill(f"mount-{host}")
        if not isinstance(attempt(draft.rename, final, seconds=60), OSError):
            found = attempt(read_file, final / "log", seconds=60)
            is_saved = isinstance(found, bytes) and found.endswith(DATA)
            expect(is_saved, f"the rename after death {host} has succeeded, but the log has {summary(found)}")
            return
