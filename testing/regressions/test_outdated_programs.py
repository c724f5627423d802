"""A program that has waited through a restore destroys nothing that the restore has brought back."""

import os
import shutil
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from threading import Event
from typing import Any

import pytest
from harness import Lab, attempt, checked, expect, in_thread, known_issue, libc, read_file, write_file
from harness.older_copies import is_io_error
from test_lasting_losses import restore
from test_late_changes_by_path import start_together, write
from test_restores import back_up
from test_room import PUNCH_HOLE

ZERO_RANGE = 16

# Each takes the module `os` or the package's client, and a directory with a `checkpoint` and a `draft`.
Step = Callable[[Any, Path], object]

DESTROYING: dict[str, Step] = {
    "unlink": lambda system, run: system.unlink(run / "checkpoint"),
    "rename": lambda system, run: system.rename(run / "draft", run / "checkpoint"),
    "truncate": lambda system, run: system.truncate(run / "checkpoint", 1),
    "replace": lambda system, run: write(system, run / "checkpoint", "wb"),
    "cut": lambda system, run: open_and_cut(system, run / "checkpoint"),
}
DESTROYING_ON_A_MOUNT: dict[str, Step] = {
    "punch": lambda _, run: allocate(run / "checkpoint", PUNCH_HOLE),
    "zero": lambda _, run: allocate(run / "checkpoint", ZERO_RANGE),
    "rmtree": lambda _, run: shutil.rmtree(run),
    "move": lambda _, run: shutil.move(run / "draft", run / "checkpoint"),
    "publish": lambda _, run: shutil.move(run / "draft", run / "final"),
}


def allocate(path: Path, mode: int) -> None:
    with open(path, "r+b") as file:
        checked(libc.fallocate(file.fileno(), mode, 0, 4))


def open_and_cut(system: Any, path: Path) -> None:
    with open(path, "r+b") if system is os else system.open(path, "r+b") as file:
        file.truncate(1)


def finish_restore(lab: Lab, store: str) -> None:
    lab.admin("restore volume", "--from", lab.scratch / "backup", "--store", store, "--replace")
    lab.do("start", "meta-0")


def save_anew(system: Any, run: Path) -> None:
    write(system, run / "draft", "ab")
    for name in ("new", "spare", "spare"):
        write(system, run / name, "wb")
    system.unlink(run / "spare")
    system.rename(run / "new", run / "checkpoint")


@pytest.mark.parametrize("interface", ["mount", "package"])
def test_a_thread_whose_stat_waited_through_a_restore_destroys_nothing_older(
    lab: Lab, interface: str
) -> None:
    lab.up()
    is_mount = interface == "mount"
    system, root = (os, lab.path(0)) if is_mount else (lab.package().Client(), Path("/"))
    steps = DESTROYING | (DESTROYING_ON_A_MOUNT if is_mount else {}) | {"save": save_anew}
    for name in steps:
        lab.path(1, name).mkdir()
        write_file(lab.path(1, f"{name}/checkpoint"), b"whole")
        write_file(lab.path(1, f"{name}/draft"), b"half")
    back_up(lab)
    # The host has joined the volume, and must still ask meta about each directory.
    system.stat(root)

    def look_and_act(name: str) -> object:
        system.stat(root / name / "checkpoint")
        return steps[name](system, root / name)

    calls = {name: (lambda: None, lambda name=name: look_and_act(name)) for name in steps}
    store = lab.flag("meta-0", "--store")
    late = start_together(calls, lambda: lab.kill("meta-0"))
    finish_restore(lab, store)
    outcomes = {name: call.outcome(60) for name, call in late.items()}
    expect(outcomes.pop("save") is None, "a new save is refused")
    expect(all(map(is_io_error, outcomes.values())), f"the calls give {outcomes}")
    for name in outcomes:
        found = {path.name: read_file(path) for path in lab.path(1, name).iterdir()}
        expect(found == {"checkpoint": b"whole", "draft": b"half"}, f"{name} leaves {found}")
        steps[name](system, root / name)
    assert read_file(lab.path(1, "save/checkpoint")) == b"late"


def test_the_call_that_waits_through_a_restore_destroys_nothing_and_bars_no_new_save(lab: Lab) -> None:
    def remove_and_save(run: Path) -> None:
        with suppress(OSError):
            os.unlink(run / "checkpoint")
        write_file(run / "new", b"new")

    def remove_behind_a_create(run: Path) -> None:
        assert is_creating.wait(60)
        shutil.rmtree(run)

    def create(run: Path) -> None:
        write_file(run.parent / "rmtree/log", b"")

    steps: dict[str, Callable[[Path], object]] = {
        "truncate": lambda run: os.truncate(run / "checkpoint", 1),
        "replace": lambda run: write(os, run / "checkpoint", "wb"),
        "rmtree": remove_behind_a_create,
        "save": remove_and_save,
        "create": create,
    }
    lab.up()
    for name in steps:
        lab.path(1, name).mkdir()
        write_file(lab.path(1, f"{name}/checkpoint"), b"whole")
    back_up(lab)
    is_creating, store = Event(), lab.flag("meta-0", "--store")

    def look() -> None:
        """The walks are cached, except for the removal's."""
        for name in ("truncate/checkpoint", "replace/checkpoint", "rmtree", "save"):
            lab.path(0, name).stat()

    calls = {name: (look, lambda name=name: steps[name](lab.path(0, name))) for name in steps}
    late = start_together(calls, lambda: lab.kill("meta-0"))
    late["create"].settle(0.1)
    is_creating.set()
    late["rmtree"].settle()
    finish_restore(lab, store)
    outcomes = {name: call.outcome(60) for name, call in late.items()}
    found = {name: attempt(read_file, lab.path(1, f"{name}/checkpoint")) for name in steps}
    expect(found == dict.fromkeys(steps, b"whole"), f"the checkpoints are {found}, after {outcomes}")
    expect(outcomes["save"] is None, f"a new save gives {outcomes['save']}")


def test_a_creating_open_that_waits_behind_another_empties_no_restored_file(lab: Lab) -> None:
    lab.up()
    for name in ("run", "idle"):
        lab.path(1, name).mkdir()
        write_file(lab.path(1, f"{name}/checkpoint"), b"whole")
    back_up(lab)
    store, is_creating, is_restored = lab.flag("meta-0", "--store"), Event(), Event()
    # With no name cached in the kernel, an `open` sends no lookup before it has the directory's lock.
    run, idle = (os.open(lab.path(0, name), os.O_PATH) for name in ("run", "idle"))

    def look() -> None:
        for directory in (run, idle):
            os.stat(".", dir_fd=directory)

    def save(directory: int, name: str, after: Event | None = None) -> None:
        assert after is None or after.wait(60)
        os.close(os.open(name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, dir_fd=directory))

    calls = {
        "first": (look, lambda: save(run, "log")),
        "behind": (look, lambda: save(run, "checkpoint", is_creating)),
        "new": (look, lambda: save(run, "new", is_creating)),
        # As a shell that has changed to that directory.
        "idle": (look, lambda: save(idle, "checkpoint", is_restored)),
    }
    late = start_together(calls, lambda: lab.kill("meta-0"))
    late["first"].settle(0.1)
    is_creating.set()
    finish_restore(lab, store)
    outcomes = {name: late[name].outcome(60) for name in ("behind", "new")}
    is_restored.set()
    found = read_file(lab.path(1, "run/checkpoint"))
    expect(found == b"whole" and is_io_error(outcomes["behind"]), f"{outcomes} leaves {found!r}")
    assert outcomes["new"] is None and late["idle"].outcome(60) is None
    save(run, "checkpoint")


def test_a_thread_stays_outdated_when_its_serving_process_is_replaced(lab: Lab) -> None:
    lab.up()
    for name in ("checkpoint", "draft"):
        write_file(lab.path(1, name), name.encode())
    back_up(lab)
    checkpoint, draft = lab.path(0, "checkpoint"), lab.path(0, "draft")

    def act_across_replacements() -> None:
        checkpoint.stat()
        lab.crash("mount-0")
        with suppress(OSError):
            checkpoint.unlink()
        write_file(lab.path(0, "new"), b"new")
        with suppress(OSError):
            draft.rename(lab.path(0, "final"))
        lab.catena("remount", lab.path(0))
        write_file(lab.path(0, "copy"), b"draft")

    store = lab.flag("meta-0", "--store")
    late = start_together({"job": (lab.path(0).stat, act_across_replacements)}, lambda: lab.kill("meta-0"))
    finish_restore(lab, store)
    outcome, names = late["job"].outcome(90), sorted(os.listdir(lab.path(1)))
    expect(is_io_error(outcome) and names == ["checkpoint", "draft", "new"], f"{outcome!r} leaves {names}")
    checkpoint.unlink()


def test_a_thread_that_waited_in_a_call_on_an_open_file_of_the_package_removes_nothing(lab: Lab) -> None:
    lab.up()
    uses: dict[str, Callable[[Any], object]] = {
        "rb": lambda file: file.read(),
        "ab": lambda file: (file.write(b"more"), file.fsync()),
    }
    for name in (*uses, "checkpoint"):
        write_file(lab.path(1, name), b"whole")
    client = lab.package().Client(read_proxy=False)
    is_restored, files = Event(), {mode: client.open(f"/{mode}", mode) for mode in uses}
    # This takes the reader's lease away.
    write_file(lab.path(1, "rb"), b"other", 0)
    back_up(lab)

    def use_and_remove(mode: str) -> None:
        with suppress(OSError):
            uses[mode](files[mode])
        assert is_restored.wait(60)
        client.unlink("/checkpoint")

    store = lab.flag("meta-0", "--store")
    calls = {mode: (lambda: None, lambda mode=mode: use_and_remove(mode)) for mode in uses}
    late = start_together(calls, lambda: lab.kill("meta-0"))
    finish_restore(lab, store)
    in_thread(client.listdir, "/").result(60)
    is_restored.set()
    outcomes = {mode: call.outcome(60) for mode, call in late.items()}
    for file in files.values():
        attempt(file.close)
    expect(all(map(is_io_error, outcomes.values())), f"the removals give {outcomes}")
    client.unlink("/checkpoint")


@known_issue("tools-outlast-a-restore")
def test_a_job_that_made_no_call_during_a_restore_keeps_its_last_checkpoint(lab: Lab) -> None:
    has_saved, is_restored = Event(), Event()

    def save_and_rotate() -> None:
        write_file(lab.path(0, "new"), b"checkpoint")
        has_saved.set()
        is_restored.wait()
        lab.path(0, "old").unlink()

    lab.up()
    write_file(lab.path(1, "old"), b"checkpoint")
    back_up(lab)
    job = in_thread(save_and_rotate)
    assert has_saved.wait(60)
    restore(lab)
    assert attempt(os.listdir, lab.path(0), seconds=60) == ["old"]
    is_restored.set()
    outcome = job.outcome(60)
    expect(lab.path(1, "old").exists(), f"the removal gives {outcome}")
