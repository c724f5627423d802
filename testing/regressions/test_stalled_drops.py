"""A drop of pages whose write-backs the kernel holds up never counts as done."""

import os
from ctypes import c_long

import pytest
from harness import (
    PAGE,
    Lab,
    Mapping,
    attempt,
    checked,
    expect,
    in_thread,
    libc,
    read_file,
    wait_until,
    write_file,
)
from harness.files import MS_SYNC
from test_mapped_stores import opened, skip_before_linux_6_16

BEGIN_WRITE_BACK = 2


def sync_page(mapping: Mapping, offset: int) -> None:
    checked(libc.msync(mapping.address + offset, PAGE, MS_SYNC))


@pytest.mark.parametrize("stalled_hosts, modified", [(1, 3), (1, 2000), (2, 3), (2, 2000)])
def test_a_mapping_is_current_after_munmap_while_its_host_syncs_other_stores(
    lab: Lab, stalled_hosts: int, modified: int
) -> None:
    skip_before_linux_6_16()
    lab.up(mounts=2 + stalled_hosts)
    hosts, last = range(2, 2 + stalled_hosts), (modified + 1) * PAGE
    write_file(lab.path(1, "file"), bytes(last + PAGE))
    os.utime(lab.path(1, "file"), (0, 0))
    files = [opened(lab.path(host, "file")) for host in (0, *hosts)]
    ours, *theirs = (Mapping(file, last + PAGE) for file in files)
    wanted = bytearray(last) + b"new"
    for host, mapping in zip(hosts, theirs, strict=True):
        mapping.load(0, last + PAGE)
        for offset in range(100 * host, modified * PAGE, PAGE):
            mapping.store(offset, b"t")
            wanted[offset] = ord("t")
    ours.store(last, b"new")
    # Each host's first write-back waits for meta. The sync of a clean page then stops all others.
    lab.do("pause", "meta-0")
    for file in files[1:]:
        checked(libc.sync_file_range(file, c_long(0), c_long(PAGE), BEGIN_WRITE_BACK))
    syncs = [in_thread(sync_page, mapping, last - PAGE).settle(0.2) for mapping in theirs]
    lab.do("resume", "meta-0")
    found = attempt(lambda: ours.unmap() or [mapping.load(last, 3) for mapping in theirs], seconds=120)
    expect(found == [b"new"] * stalled_hosts, f"munmap has returned, and other hosts' mappings have {found}")
    errors = [error for sync in syncs if (error := sync.outcome(60))]
    errors += [error for mapping in theirs if (error := attempt(mapping.sync))]
    expect(not errors, f"the syncs give {errors}")
    expect(read_file(lab.path(1, "file"), 0, last + 3) == wanted, "some stores are gone")


def test_the_kernel_keeps_a_page_for_sendfile_until_its_write_back_is_answered(lab: Lab) -> None:
    skip_before_linux_6_16()
    lab.up()
    here, there = lab.paths("file")
    write_file(there, b"old")
    os.utime(there, (0, 0))
    mapping = Mapping(descriptor := opened(here), PAGE)
    mapping.store(0, b"new")
    reading, writing = os.pipe()
    lab.do("cut", "mount-0")
    in_thread(mapping.sync)
    wait_until(lambda: not in_thread(mapping.try_load, 0, 1).settle().has_ended(0), "a drop has the page")
    sent = attempt(os.sendfile, writing, descriptor, 0, 3, seconds=3)
    expect(sent == 3 and os.read(reading, 3) == b"new", f"sendfile gives {sent!r}")
