"""A file that one host opens both before and after another host's rename or chmod is one file."""

import fcntl
import itertools
import os

import pytest
from harness import (
    MIB,
    PAGE,
    Mapping,
    attempt,
    checked,
    expect,
    in_thread,
    libc,
    read_file,
    write_file,
)

ZERO_RANGE = 16
OLD_SIZE, NEW_SIZE = 5000, 5 * PAGE


def renamed(path):
    return path.rename(f"{path}.renamed")


def restricted(path):
    path.chmod(0o600)
    return path


def copy_to_the_end(file):
    source = os.open(f"/proc/self/fd/{file}", os.O_RDONLY)
    assert os.copy_file_range(source, file, 1, 0, NEW_SIZE - 1) == 1


GROWTH = {
    "ftruncate": lambda file: os.ftruncate(file, NEW_SIZE),
    "fallocate": lambda file: os.posix_fallocate(file, 0, NEW_SIZE),
    "zero-range": lambda file: checked(libc.fallocate(file, ZERO_RANGE, NEW_SIZE - 10, 10)),
    "pwrite": lambda file: os.pwrite(file, b"x", NEW_SIZE - 1),
    "long-pwrite": lambda file: os.pwrite(file, bytes(2 * MIB), NEW_SIZE - 1),
    "append": lambda file: os.pwritev(file, [bytes(NEW_SIZE - OLD_SIZE)], 0, os.RWF_APPEND),
    "copy": copy_to_the_end,
}


def opened_twice(lab, name, change):
    """Two descriptors on host 0, from before and after host 1's change, and the file's path on host 1."""
    write_file(lab.path(0, name), b"a" * OLD_SIZE)
    older = os.open(lab.path(0, name), os.O_RDWR)
    there = change(lab.path(1, name))
    return older, os.open(lab.path(0, there.name), os.O_RDWR), there


def test_a_synced_store_survives_after_its_host_has_extended_the_file_through_an_alias(lab):
    lab.up()
    for change, (call, grow) in itertools.product([renamed, restricted], GROWTH.items()):
        older, newer, there = opened_twice(lab, f"{change.__name__}-{call}", change)
        mapping = Mapping(older, NEW_SIZE)
        mapping.store(OLD_SIZE - 4, b"keptpast")
        grow(newer)
        mapping.store(OLD_SIZE + 4, b"late")
        mapping.sync()
        found = read_file(there, OLD_SIZE - 4, 12)
        expect(found == b"kept\0\0\0\0late", f"{there.name} has {found} at its old end")


def test_reading_reaches_the_bytes_that_its_host_has_added_through_an_alias(lab):
    lab.up()
    for change, (call, grow) in itertools.product([renamed, restricted], GROWTH.items()):
        older, newer, there = opened_twice(lab, f"{change.__name__}-{call}", change)
        grow(newer)
        sent = os.sendfile(os.memfd_create("sent"), older, NEW_SIZE - 10, 10)
        expect(sent == 10, f"sendfile gives {sent} of the last 10 bytes of {there.name}")


def test_a_truncate_through_an_alias_removes_the_stores_past_the_end(lab):
    lab.up()
    older, newer, there = opened_twice(lab, "file", renamed)
    mapping = Mapping(older, OLD_SIZE)
    mapping.store(96, b"keptgone")
    mapping.store(PAGE, b"gone")
    os.ftruncate(newer, 100)
    expect(isinstance(attempt(mapping.try_load, PAGE, 4), OSError), "a page past the end can be loaded")
    os.ftruncate(newer, OLD_SIZE)
    mapping.sync()
    expect(read_file(there, 96) == b"kept".ljust(OLD_SIZE - 96, b"\0"), "the file has the wrong stores")


def test_a_file_can_be_extended_through_two_nodes_at_once(lab):
    def extend(file, first):
        mapping = Mapping(file, 100 * PAGE)
        for page in range(first, 100, 2):
            if page % 4 < 2:
                os.posix_fallocate(file, page * PAGE, 100)
            else:
                os.pwrite(file, b"\0", page * PAGE + 99)
            mapping.store(page * PAGE, b"s")
        mapping.sync()

    lab.up()
    older, newer, there = opened_twice(lab, "file", renamed)
    for call in [in_thread(extend, older, 0), in_thread(extend, newer, 1)]:
        call.result()
    found = read_file(there)[::PAGE]
    expect(found == b"s" * 100, f"the pages begin with {found}")


@pytest.mark.parametrize("second_writer", ["alias", "other host"])
def test_a_returned_write_is_inside_the_file_while_another_extends_it(lab, second_writer):
    def extend(file, reader):
        sink, missed = os.memfd_create("sent"), []
        for _ in range(40):
            end = next(ends)
            assert os.pwrite(file, b"w" * 500, end - 500) == 500
            if reader is not None and os.sendfile(sink, reader, end - 1, 1) != 1:
                missed.append(end)
        return missed

    lab.up()
    for name in range(8):
        older, newer, there = opened_twice(lab, str(name), renamed)
        ends = itertools.count(OLD_SIZE + 500, 500)
        if second_writer == "alias":
            calls = [in_thread(extend, newer, older), in_thread(extend, older, newer)]
        else:
            calls = [in_thread(extend, newer, None), in_thread(extend, os.open(there, os.O_WRONLY), newer)]
        missed = [end for call in calls for end in call.result()]
        expect(not missed, f"sendfile stops short of the writes that end at {missed}")


def test_sendfile_of_the_last_page_ends_whichever_other_nodes_have_pages(lab):
    lab.up()
    there, files = lab.path(1, "0"), []
    write_file(there, b"a" * 2 * OLD_SIZE)
    # The mount once confused nodes whose IDs differ by 251. All but the first get consecutive IDs.
    for name in range(1, 254):
        there = there.rename(lab.path(1, str(name)))
        files.append(os.open(lab.path(0, there.name), os.O_RDONLY))
    os.truncate(there, OLD_SIZE)
    sink = os.memfd_create("sent")
    for file in files[1], files[-1]:
        os.fstat(file)
        # Python repeats the call after EINTR.
        sent = attempt(os.sendfile, sink, file, OLD_SIZE - 1, PAGE)
        expect(sent == 1, f"sendfile of the last byte gives {sent}")


def test_appends_of_20_mib_through_two_nodes_are_each_stored_in_one_piece(lab):
    lab.up()
    *descriptors, there = opened_twice(lab, "log", renamed)
    length, numbers = 20 * MIB, range(1, 7)

    def append(descriptor, numbers):
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
        return {os.write(descriptor, bytes([number]) * length) for number in numbers}

    appends = [in_thread(append, descriptor, numbers[at::2]) for at, descriptor in enumerate(descriptors)]
    written = [call.outcome(90) for call in appends]
    expect(written == [{length}] * 2, f"the appends give {written}")
    log = read_file(there, OLD_SIZE)
    split = [number for number in numbers if log.rindex(number) - log.index(number) >= length]
    expect(not split, f"other records lie inside the appends {split}")
