"""`io_submit` can spend long in the kernel between the parts of a read. The mount must not take that for
the end of the call."""

import errno
import itertools
import mmap
import os
import threading
import time

import pytest
from harness import CHUNK, MIB, PAGE, AsyncIo, Lab, attempt, expect, in_thread, libc, write_file
from test_split_calls import address_of

LONGEST_REQUEST = 16 * MIB


def small_pages(length: int) -> mmap.mmap:
    """Each of them costs a fault when it is first pinned."""
    memory = mmap.mmap(-1, length, mmap.MAP_PRIVATE)
    memory.madvise(mmap.MADV_NOHUGEPAGE)
    return memory


def read_unless_refused(descriptor: int, buffer: mmap.mmap, offset: int) -> int | None:
    count = attempt(lambda: AsyncIo(AsyncIo.READ, descriptor, buffer, offset).wait(), seconds=120)
    if getattr(count, "errno", None) == errno.EAGAIN:
        return None
    expect(isinstance(count, int), f"the read gives {count!r}")
    return count


def keep_holding_the_memory_map(is_done: threading.Event) -> None:
    area = mmap.mmap(-1, 256 * MIB, mmap.MAP_PRIVATE | mmap.MAP_POPULATE)
    for protection in itertools.cycle([mmap.PROT_READ, mmap.PROT_READ | mmap.PROT_WRITE]):
        if is_done.is_set():
            return
        libc.mprotect(address_of(area, 0), len(area), protection)


@pytest.mark.parametrize("delay", ["untouched memory", "a sibling's mprotect"])
def test_a_read_that_is_slow_to_submit_gets_whole_chunks(lab: Lab, delay: str) -> None:
    def keep_rewriting() -> None:
        for turn in itertools.takewhile(lambda _: not is_done.is_set(), itertools.count()):
            for start in split_chunks:
                os.pwrite(writer, bytes([1 + turn % 255]) * CHUNK, start)

    lab.up()
    length, offset = (192 if delay == "untouched memory" else 64) * MIB, CHUNK // 2
    split_chunks, is_done = range(LONGEST_REQUEST, length, LONGEST_REQUEST), threading.Event()
    writer = os.open(lab.path(1, "file"), os.O_WRONLY | os.O_CREAT)
    os.ftruncate(writer, offset + length)
    reader, buffer = os.open(lab.path(0, "file"), os.O_RDONLY | os.O_DIRECT), small_pages(length)
    others = [in_thread(keep_rewriting)]
    others += [in_thread(keep_holding_the_memory_map, is_done)] if delay != "untouched memory" else []
    for _ in range(25):
        for start in range(0, length, LONGEST_REQUEST):
            buffer.madvise(mmap.MADV_DONTNEED, start, LONGEST_REQUEST if len(others) == 1 else PAGE)
        if (count := read_unless_refused(reader, buffer, offset)) is not None:
            expect(count == length, f"the read gives {count} bytes")
            torn = [at for at in split_chunks if buffer[at - offset] != buffer[at - offset + CHUNK - 1]]
            expect(not torn, f"the chunks at {torn} mix two writes")
    is_done.set()
    for other in others:
        other.result()
    os.close(writer)
    expect(read_unless_refused(reader, small_pages(length), offset) == length, "a finished file is refused")


def test_a_read_that_is_slow_to_submit_ends_where_the_file_did(lab: Lab) -> None:
    lab.up()
    # The kernel cuts the read at the next multiple of its longest request, which is inside the record.
    before, record = 24 * LONGEST_REQUEST - 100, b"r" * 1000
    for name in "first", "second", "third":
        writer = os.open(lab.path(1, name), os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        os.ftruncate(writer, before)
        reader = os.open(lab.path(0, name), os.O_RDONLY | os.O_DIRECT)
        appending = threading.Timer(0.01, os.write, (writer, record))
        appending.start()
        count = read_unless_refused(reader, small_pages(before + 4 * LONGEST_REQUEST), 0)
        appending.join()
        expect(count in (None, before, before + len(record)), f"the file never had {count} bytes")


def test_a_read_completes_while_its_thread_keeps_taking_page_faults(lab: Lab) -> None:
    def has_arrived() -> bool:
        return buffer[-1] == 1

    lab.up()
    write_file(lab.path(1, "file"), b"\1" * (CHUNK // 2 + LONGEST_REQUEST))
    reader = os.open(lab.path(0, "file"), os.O_RDONLY | os.O_DIRECT)
    buffer, scratch = small_pages(LONGEST_REQUEST), mmap.mmap(-1, 64 * MIB, mmap.MAP_PRIVATE)
    scratch.madvise(mmap.MADV_HUGEPAGE)
    reading, began = AsyncIo(AsyncIo.READ, reader, buffer, CHUNK // 2), time.thread_time()
    while not has_arrived() and time.thread_time() - began < 20:
        scratch.madvise(mmap.MADV_DONTNEED)
        for offset in range(0, len(scratch), 2 * MIB):
            scratch[offset] = 1
    expect(has_arrived(), "the read waits for its thread to sleep")
    assert reading.wait() == LONGEST_REQUEST
