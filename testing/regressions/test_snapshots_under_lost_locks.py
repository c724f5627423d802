"""A process that has lost an exclusive lock changes no snapshot, and restores nothing from one."""

from harness import Lab, expect, wait_until, write_file
from test_lost_locks import partition, take_and_release

COMMANDS = [
    "restore data/.snapshots/latest/index",
    "delete data latest",
    "create data late",
    "schedule data --every 1h --keep 1",
]


def test_a_lost_locks_holder_changes_no_snapshot(lab: Lab) -> None:
    lab.up()
    (data := lab.path(1, "data")).mkdir()
    write_file(data / "index", b"the only copy")
    lab.catena("snapshot", "create", data, "latest")
    (data / "index").unlink()
    attempts = "; ".join(f'"$0" snapshot {command} >&2; echo $?' for command in COMMANDS)
    script = f'echo locked >&2; until [ -e "$1" ]; do sleep 0.05; done; {attempts}'
    go = lab.scratch / "go"
    job = lab.spawn("flock", "lock", "sh", "-c", script, lab.binary, go, directory=lab.path(0))
    wait_until(lambda: "locked" in job.output(), "the job has its lock")
    with partition(lab):
        take_and_release(lab.path(1, "lock"))
    go.touch()
    finished = job.result()
    expect(finished.stdout.split() == ["1"] * len(COMMANDS), f"the commands give {job.output()}")
    assert [path.name for path in (data / ".snapshots").iterdir()] == ["latest"]
    assert not (data / "index").exists()
    for command in COMMANDS:
        lab.catena("snapshot", *command.split(), directory=lab.path(0))
