"""A punch on a host that reaches meta, but no storage server."""

from harness import PAGE, Lab, expect, in_thread, read_file, write_file


def test_a_punch_on_a_host_without_storage_does_not_block_other_hosts(lab: Lab) -> None:
    lab.up()
    there, here = lab.paths("file")
    write_file(there, b"a" * PAGE)
    for server in lab.servers():
        lab.do("cut", "mount-1", "--from", server)
    punch = in_thread(lab.run, "fallocate", "--punch-hole", "--offset", 10, "--length", 20, here)
    punch.has_ended(3)
    expect(in_thread(read_file, there).has_ended(30), "another host's read waits for the partition to end")
    punch.result()
