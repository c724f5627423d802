"""`catena trust --accept-data-loss` keeps what an older copy has, and gives an error for what it lacks."""

from harness import attempt, expect, known_issue, read_file, summary, wait_until, write_file

OLD, LOST = b"A" * 4096, b"B" * 1000


@known_issue("lost-appends-read-as-zeros")
def test_synced_appends_that_an_older_copy_lacks_give_an_error(lab):
    lab.up(cache_mib=0)
    here, there = lab.paths("log")
    write_file(here, OLD)
    lab.kill("storage-0")
    write_file(here, LOST, len(OLD))
    lab.each("wipe", "storage-1", "storage-2")
    lab.each("start", *lab.servers())

    def is_stranded():
        status = lab.status()
        is_up = all(server["up"] for server in status["servers"])
        return is_up and any(chain["older_copies"] for chain in status["unavailable"])

    wait_until(is_stranded, "only an older copy is up", 60)
    lab.admin("trust", "--accept-data-loss")
    found = attempt(read_file, there, len(OLD))
    expect(isinstance(found, OSError), f"the lost bytes read {summary(found)}")
