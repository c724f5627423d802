"""While a chain is in doubt, a chunk's absence proves nothing, fences still hold, and no sync succeeds."""

import os
import signal
import time
from collections.abc import Callable

import pytest
from harness import (
    CHUNK,
    HUNG,
    MIB,
    Lab,
    attempt,
    eventually,
    expect,
    in_thread,
    read_file,
    summary,
    wait_until,
    write_file,
)
from harness.older_copies import (
    OTHERS,
    bring_back_diverged,
    diverge,
    expect_contents_or_error,
    fill_every_chain,
    is_io_error,
    lose,
    lose_for_a_while,
    trust_older_copies,
)

OLD, NEW, LATE = b"A" * 4096, b"N" * 4096, b"L" * 4096


def write_and_sync(file: int, data: bytes) -> None:
    os.pwrite(file, data, 0)
    os.fsync(file)


def test_a_failed_append_does_not_destroy_a_frozen_chunk_whose_drives_return(lab: Lab) -> None:
    lab.up(cache_mib=0)
    here, there = lab.paths("tree/log")
    here.parent.mkdir()

    def write_and_freeze() -> None:
        write_file(here, OLD)
        for verb in "create", "delete":
            lab.catena("snapshot", verb, here.parent, "hourly")

    lose_for_a_while(lab, write_and_freeze)
    assert is_io_error(attempt(read_file, there))
    logs = [os.open(path, os.O_WRONLY | os.O_APPEND) for path in (there, here)]
    attempt(write_and_sync, logs[1], NEW, seconds=20)
    lab.each("start", *OTHERS)
    assert lab.becomes_healthy()
    lab.admin("lost-writes", "--merge", check=False)
    is_back = eventually(lambda: attempt(read_file, there, 0, len(OLD)) == OLD, 15)
    expect(is_back, "the synced bytes are gone, although no drive has lost them")


def test_a_dead_hosts_closed_small_file_is_not_emptied_by_an_older_copy(lab: Lab) -> None:
    lab.up(cache_mib=0)
    here, there = lab.paths("file")

    def write_and_die() -> None:
        file = os.open(here, os.O_WRONLY | os.O_CREAT)
        os.write(file, NEW)
        os.close(os.dup(file))
        lab.signal(signal.SIGSTOP, "mount-0", *OTHERS)
        lab.kill("mount-0")

    lose(lab, write_and_die)
    expect_contents_or_error(there, NEW)


def test_bytes_that_were_truncated_during_a_doubt_do_not_return_with_the_merge(lab: Lab) -> None:
    lab.up(cache_mib=0)
    (here, there), wanted = lab.paths("file"), NEW
    lose_for_a_while(lab, lambda: (write_file(here, NEW), read_file(there)))
    diverge(lab, "file")
    for size in 4, len(NEW):
        outcome = attempt(os.truncate, here, size)
        assert outcome is not HUNG
        if outcome is None:
            wanted = wanted[:size].ljust(size, b"\0")
    bring_back_diverged(lab, "file", *OTHERS)
    lab.admin("lost-writes", "--merge")
    assert lab.becomes_healthy()
    eventually(lambda: isinstance(attempt(read_file, there), bytes), 20)
    expect_contents_or_error(there, wanted)


@pytest.mark.parametrize("outage", ["kill", "power_cut"])
@pytest.mark.parametrize("since", ["idle", "written"])
def test_a_fenced_write_that_only_the_trusted_copy_had_staged_never_lands(
    lab: Lab, outage: str, since: str
) -> None:
    lab.up(cache_mib=0, mounts=3)
    writer, reader, later_reader = lab.paths("tree/file")
    writer.parent.mkdir()
    write_file(
        writer, b"A" * (CHUNK + MIB)
    )  # A fence rewrites the last chunk, so the first is the one to watch.
    fill_every_chain(lab)
    head, *rest = lab.members("tree/file")
    file = os.open(writer, os.O_WRONLY)
    write_and_sync(file, OLD)
    lab.signal(signal.SIGSTOP, "manager-0")  # It would take the cut link out of the chain.
    lab.do("cut", head, "--from", rest[0])
    in_thread(write_and_sync, file, LATE)
    wait_until(lambda: lab.find_on_drive(head, LATE) >= 0, "the head has the write")
    time.sleep(0.2)  # Its record follows its bytes.
    lab.kill(head, "mount-0")
    lab.signal(signal.SIGCONT, "manager-0")
    assert attempt(read_file, reader, 0, len(OLD), seconds=60) == OLD
    lab.do("heal", head)
    assert lab.catena("snapshot", "create", reader.parent, "fenced", check=False).status in (0, 6)

    getattr(lab, outage)(*rest)
    lab.do("start", head)
    trust_older_copies(lab)
    if since == "written":
        lab.do("start", "mount-0")
        diverge(lab, "tree/file")
        # A drive records a commit a little after the write, so even a kill can leave the fence only staged.
        bring_back_diverged(lab, "tree/file", *rest, has_proof=False)
        wait_until(lambda: lab.admin("lost-writes", "--merge", check=False).status == 0, "the merge begins")
    else:
        lab.each("start", *rest)
    assert lab.becomes_healthy()
    eventually(lambda: isinstance(attempt(read_file, later_reader, 0, 1), bytes), 60)
    for path in later_reader, later_reader.parent / ".snapshots/fenced/file":
        found = attempt(read_file, path, 0, len(OLD), seconds=60)
        expect(found == OLD, f"{path} reads {summary(found)}")


def test_a_fenced_hosts_write_does_not_land_after_the_chain_has_lost_the_fence(lab: Lab) -> None:
    lab.up(cache_mib=0)
    (here, there), late = lab.paths("file"), []
    write_file(here, OLD)

    def fence_a_writer() -> None:
        theirs, ours = (os.open(path, os.O_WRONLY) for path in (there, here))
        for file in theirs, ours:
            write_and_sync(file, OLD)
        lab.do("cut", "mount-0")
        late.append(in_thread(write_and_sync, ours, LATE))
        os.close(theirs)
        os.truncate(there, len(OLD))  # It waits until the silent host is fenced.
        write_file(there, OLD, 0)

    lose(lab, fence_a_writer)
    assert is_io_error(attempt(read_file, there))
    is_replaced = attempt(write_file, there, NEW, 0) is None
    lab.do("heal", "mount-0")
    late[0].outcome()
    expect(not eventually(lambda: attempt(read_file, there) == LATE, 3), "the fenced write has landed")
    expect_contents_or_error(there, NEW if is_replaced else OLD)


@pytest.mark.parametrize("written", ["synced", "unsynced"])
def test_a_checkpoint_whose_bytes_the_chains_have_lost_cannot_be_published(lab: Lab, written: str) -> None:
    lab.up(cache_mib=0)
    data, draft = os.urandom(2 * CHUNK), lab.path(0, "draft")
    file = os.open(draft, os.O_WRONLY | os.O_CREAT)

    def write() -> None:
        os.write(file, data)
        if written == "synced":
            os.fsync(file)
        for server in OTHERS:
            for end in CHUNK, 2 * CHUNK:
                wait_until(lambda: lab.find_on_drive(server, data[end - 64 : end]) >= 0, "the bytes are sent")  # noqa: B023
        time.sleep(2)  # Nothing shows when the chains have answered.

    def publish() -> None:
        os.fsync(file)
        os.close(file)
        draft.rename(lab.path(0, "checkpoint"))

    lose(lab, write)
    assert lab.becomes_healthy()
    if not is_io_error(attempt(publish)):
        found = attempt(read_file, lab.path(1, "checkpoint"))
        expect(found == data, f"the published file reads {summary(found)}")


@pytest.mark.parametrize("call", ["close", "fsync", "rename"])
def test_accepting_a_file_does_not_hide_from_its_writer_that_writes_were_lost(lab: Lab, call: str) -> None:
    lab.up(cache_mib=0)
    draft, files = lab.path(0, "draft"), []

    def write() -> None:
        files.append(os.open(draft, os.O_WRONLY | os.O_CREAT))
        write_and_sync(files[0], NEW)

    lose(lab, write)
    assert lab.becomes_healthy()
    lab.admin("accept", "--all", "--accept-zeros")
    write_file(lab.path(0, "other"), NEW)
    calls: dict[str, Callable[[], object]] = {
        "close": lambda: os.close(files[0]),
        "fsync": lambda: os.fsync(files[0]),
        "rename": lambda: draft.rename(lab.path(0, "checkpoint")),
    }
    expect(is_io_error(outcome := attempt(calls[call], seconds=60)), f"the {call} gives {summary(outcome)}")
    write_file(draft, LATE)
    draft.rename(lab.path(0, "checkpoint"))


def test_each_call_that_publishes_a_file_fails_only_while_the_file_is_in_doubt(lab: Lab) -> None:
    lab.up(cache_mib=0)
    (step := lab.path(0, "step")).mkdir()
    closed, synced, held, intact = (step / name for name in ["closed", "synced", "held", "intact"])
    for path in closed, synced, held, intact:
        write_file(path, OLD)
    files = []

    def overwrite() -> None:
        write_file(closed, NEW, 0)
        files.extend(os.open(path, os.O_WRONLY) for path in [synced, held])
        for file in files:
            write_and_sync(file, NEW)

    lose(lab, overwrite)
    calls: dict[str, Callable[[], object]] = {
        "close": lambda: os.close(files[1]),
        "fsync": lambda: os.fsync(files[0]),
        "link": lambda: os.link(closed, step / "linked"),
        "rename": lambda: lab.path(1, "step/closed").rename(lab.path(1, "step/renamed")),
        "directory's rename": lambda: step.rename(lab.path(0, "done")),
    }
    for path in closed, synced, held:
        assert is_io_error(attempt(read_file, path, 0, 1))
    for name, call in calls.items():
        expect(is_io_error(outcome := attempt(call, seconds=60)), f"the {name} gives {summary(outcome)}")
    expect(is_io_error(attempt(step.rename, lab.path(0, "done"), seconds=60)), "a repeat publishes it")
    write_file(step / "closed", LATE, 0)
    write_file(step / "intact", LATE, 1)
    for name in "closed", "intact":
        (step / name).rename(lab.path(0, name))
