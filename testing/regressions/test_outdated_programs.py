"""A program that has waited through a restore destroys nothing that the restore has brought back."""

import os
import shutil
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from threading import Event
from typing import Any

import pytest
from harness import Lab, attempt, expect, in_thread, known_issue, read_file, write_file
from harness.older_copies import is_io_error
from test_lasting_losses import restore
from test_late_changes_by_path import start_together, write
from test_restores import back_up

# Each takes the module `os` or the package's client, and a directory with a `checkpoint` and a `draft`.
Step = Callable[[Any, Path], object]

DESTROYING: dict[str, Step] = {
    "unlink": lambda system, run: system.unlink(run / "checkpoint"),
    "rename": lambda system, run: system.rename(run / "draft", run / "checkpoint"),
    "truncate": lambda system, run: system.truncate(run / "checkpoint", 1),
    "replace": lambda system, run: write(system, run / "checkpoint", "wb"),
}
DESTROYING_ON_A_MOUNT: dict[str, Step] = {
    "rmtree": lambda _, run: shutil.rmtree(run),
    "move": lambda _, run: shutil.move(run / "draft", run / "checkpoint"),
    "publish": lambda _, run: shutil.move(run / "draft", run / "final"),
}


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
    lab.admin("restore volume", "--from", lab.scratch / "backup", "--store", store, "--replace")
    lab.do("start", "meta-0")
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
    lab.admin("restore volume", "--from", lab.scratch / "backup", "--store", store, "--replace")
    lab.do("start", "meta-0")
    outcomes = {name: call.outcome(60) for name, call in late.items()}
    found = {name: attempt(read_file, lab.path(1, f"{name}/checkpoint")) for name in steps}
    expect(found == dict.fromkeys(steps, b"whole"), f"the checkpoints are {found}, after {outcomes}")
    expect(outcomes["save"] is None, f"a new save gives {outcomes['save']}")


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
