"""A restored table puts exactly the files in doubt that may have lost writes."""

from harness import attempt, expect, in_thread, read_file, wait_until, write_file
from harness.lab import Lab
from harness.older_copies import restore_the_table


def knows_its_chains(lab: Lab, server: str) -> bool:
    drive = lab.drive(server)
    return all((drive / it).exists() and (drive / it).read_bytes().strip() for it in ("lineage", "chains"))


def test_a_restored_table_gives_no_old_bytes_after_the_minimum_of_copies_was_lowered(lab: Lab) -> None:
    lab.up("--flag=manager=--min-copies=2", cache_mib=0)
    here, there = lab.paths("file")
    write_file(here, b"old")
    lab.admin("backup", "--to", lab.scratch / "backup")
    wait_until(lambda: all(knows_its_chains(lab, it) for it in lab.servers()), "the drives know the table")
    lab.kill("storage-1", "storage-2")
    wait_until(lambda: lab.members("file") == ["storage-0"], "one member is left")
    lab.kill("manager-0")
    plan = lab.directory / "lab.json"
    plan.write_text(plan.read_text().replace("--min-copies=2", "--min-copies=1"))
    lab.do("start", "manager-0")
    write_file(here, b"new", 0)
    lab.kill("storage-0")
    restore_the_table(lab, lambda: lab.each("start", "storage-1", "storage-2"), "--without", "storage-0")
    found = attempt(read_file, there)
    expect(found != b"old", "after the restore, the file gives overwritten bytes and no error")


def test_a_restored_table_gives_no_old_bytes_while_an_added_server_is_down(lab: Lab) -> None:
    lab.up(cache_mib=0)
    here, there = lab.paths("file")
    write_file(here, b"old")
    lab.admin("backup", "--to", backup := lab.scratch / "backup")
    original = lab.servers()
    wait_until(lambda: all(knows_its_chains(lab, it) for it in original), "the drives know the table")
    lab.kill("storage-0", "storage-1")
    added = lab.do("add").stdout.split()[-1]
    wait_until(lambda: set(lab.members("file")) == {"storage-2", added}, "the added server has joined")
    write_file(here, b"new", 0)

    place = [word for flag in ("--store", "--listen") for word in (flag, lab.flag("manager-0", flag))]
    restore = ["restore", "table", "--from", backup, "--credentials", lab.credentials("server"), *place]
    lab.do("wipe", "manager-0")
    lab.power_cut("storage-2", added)
    lab.do("wipe", "storage-2")
    lab.each("start", *original)
    expect(lab.catena(*restore, check=False).status != 0, "the restore does not wait for the missing drive")
    lab.do("start", added)
    lab.catena(*restore, "--without", "storage-2")
    lab.do("start", "manager-0")
    read = in_thread(read_file, there)
    # The added server has lost power, so its drive cannot prove that it is current.
    wait_until(
        lambda: read.has_ended() or added in lab.admin("trust", check=False).stdout,
        "the chains serve or wait",
    )
    lab.admin("trust", "--drives-are-current", check=False)
    found = read.outcome(60)
    expect(found == b"new" or isinstance(found, OSError), f"a synced overwrite reads as {found!r}")
    lab.admin("accept", "--all", "--accept-zeros")
    expect((found := attempt(read_file, there)) == b"new", f"once accepted, it reads as {found!r}")
