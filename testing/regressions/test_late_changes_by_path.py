"""A change by path that waits through an outage acts on what the path names afterwards, if at all."""

import os
import socket
import time
from collections.abc import Callable
from pathlib import Path
from threading import Barrier
from typing import Any

import pytest
from harness import Lab, attempt, expect, in_thread, known_issue, libc, read_file, wait_until, write_file
from harness.calls import Call
from test_lost_locks import is_eio, partition
from test_restores import back_up

# Each takes the module `os` or the package's client, and a directory that has the file `shard`.
Change = Callable[[Any, Path], object]


def write(system: Any, path: Path, mode: str) -> None:
    with open(path, mode) if system is os else system.open(path, mode) as file:
        file.write(b"late")


CHANGES: dict[str, Change] = {
    "replace": lambda system, draft: write(system, draft / "shard", "wb"),
    "append": lambda system, draft: write(system, draft / "shard", "ab"),
    "create": lambda system, draft: write(system, draft / "new", "wb"),
    "truncate": lambda system, draft: system.truncate(draft / "shard", 1),
    "chmod": lambda system, draft: system.chmod(draft / "shard", 0o400),
    "mkdir": lambda system, draft: system.mkdir(draft / "new"),
    "rmdir": lambda system, draft: system.rmdir(draft / "empty"),
    "symlink": lambda system, draft: system.symlink("shard", draft / "new"),
    "unlink": lambda system, draft: system.unlink(draft / "shard"),
    "rename": lambda system, draft: system.rename(draft / "shard", draft / "new"),
}
CHANGES_ON_A_MOUNT: dict[str, Change] = {
    "chown": lambda _, draft: os.chown(draft / "shard", 1000, 1000),
    "mkfifo": lambda _, draft: os.mkfifo(draft / "new"),
    "link-from": lambda _, draft: os.link(draft / "shard", draft.parent / "new"),
    "link-into": lambda _, draft: os.link(draft.parent / "outside", draft / "new"),
    "setxattr": lambda _, draft: os.setxattr(draft / "shard", "user.late", b""),
    "removexattr": lambda _, draft: os.removexattr(draft / "shard", "user.step"),
}


def fill(directory: Path) -> None:
    (directory / "empty").mkdir(parents=True)
    write_file(directory / "shard", b"checkpoint")
    os.setxattr(directory / "shard", "user.step", b"100")


def describe(directory: Path) -> object:
    def of(path: Path) -> object:
        status = path.lstat()
        contents = read_file(path) if path.name == "shard" else None
        return path.name, status.st_mode, status.st_uid, status.st_nlink, contents, os.listxattr(path)

    return [of(path) for path in sorted(directory.iterdir())]


def start_together(
    calls: dict[Any, tuple[Callable[[], object], ...]], fault: Callable[[], object]
) -> dict[Any, Call]:
    """Each pair has a thread, which makes its first call before the fault and its second just after."""
    barrier = Barrier(len(calls) + 1, timeout=60)

    def run(before: Callable[[], object], after: Callable[[], object]) -> object:
        before()
        barrier.wait()
        barrier.wait()
        return after()

    # Meta grants no lease on a directory for up to a second after a change, and the walks must be cached.
    time.sleep(1.5)
    started = {key: in_thread(run, *pair) for key, pair in calls.items()}
    barrier.wait()
    fault()
    barrier.wait()
    return started


@pytest.mark.parametrize("interface", ["mount", "package"])
def test_a_late_change_spares_what_another_host_has_published(lab: Lab, interface: str) -> None:
    lab.up()
    is_mount = interface == "mount"
    system, root = (os, lab.path(0)) if is_mount else (lab.package().Client(), Path("/"))
    changes = CHANGES | (CHANGES_ON_A_MOUNT if is_mount else {})
    # The other host renames the directory, or points a link away from it, or leaves the path alone.
    cases = [(name, "renamed") for name in changes] + [
        ("replace", "linked"),
        ("replace", "kept"),
        ("unlink", "kept"),
    ]
    for name, fate in cases:
        there = lab.path(1, f"{name}-{fate}")
        fill(there / ("final" if fate == "linked" else "draft"))
        write_file(there / "outside", b"")
        if fate == "linked":
            (there / "draft").symlink_to("final")
    original = describe(lab.path(1, "replace-kept/draft"))
    system.mkdir(root / "first-change")

    def calls(name: str, fate: str) -> tuple[Callable[[], object], ...]:
        draft = root / f"{name}-{fate}/draft"
        paths = [draft / "shard", draft / "empty", draft.parent / "outside"]
        return lambda: [system.stat(path) for path in paths], lambda: changes[name](system, draft)

    def cut() -> None:
        # In the test's own network, only the package's connections come from this address.
        rules = "type filter hook output priority 0; ip saddr 127.0.0.1 drop; ip daddr 127.0.0.1 drop;"
        if is_mount:
            lab.do("cut", "mount-0")
        else:
            lab.run("nft", f"table ip package {{ chain out {{ {rules} }}; }}")

    late = start_together({case: calls(*case) for case in cases}, cut)
    for name, fate in cases:
        there = lab.path(1, f"{name}-{fate}")
        if fate == "renamed":
            (there / "draft").rename(there / "final")
        elif fate == "linked":
            (there / "draft").unlink()
        if fate != "kept":
            fill(there / "draft")
    assert not any(call.has_ended() for call in late.values())
    if is_mount:
        lab.do("heal", "mount-0")
    else:
        lab.run("nft", "delete table ip package")

    problems = []
    for (name, fate), call in late.items():
        there, outcome = lab.path(1, f"{name}-{fate}"), call.outcome(60)
        if fate != "kept" and describe(there / "final") != original:
            problems.append(f"{name} has changed the directory that was {fate}")
        elif outcome is not None or describe(there / "draft") == original:
            problems.append(f"{name} gives {outcome} for a path that was {fate}, or has no effect on it")
    expect(not problems, str(problems))


def test_a_late_change_spares_what_was_published_although_the_serving_process_crashed(lab: Lab) -> None:
    lab.up()
    names = ["replace", "append", "create", "mkdir"]
    for name in [*names, "kept"]:
        fill(lab.path(1, f"{name}/draft"))
    original = describe(lab.path(1, "kept/draft"))

    def calls(name: str) -> tuple[Callable[[], object], ...]:
        # A change that had been sent would give EIO. These wait in the `OPEN`, or in the last lookup.
        draft = lab.path(0, f"{name}/draft")
        known = draft / "shard" if name == "append" else draft
        return known.stat, lambda: CHANGES.get(name, CHANGES["replace"])(os, draft)

    late = start_together({name: calls(name) for name in [*names, "kept"]}, lambda: lab.do("cut", "mount-0"))
    for name in names:
        lab.path(1, f"{name}/draft").rename(lab.path(1, f"{name}/final"))
        fill(lab.path(1, f"{name}/draft"))
    assert not any(call.has_ended() for call in late.values())
    lab.do("crash", "mount-0")
    lab.do("heal", "mount-0")
    outcomes = {name: call.outcome(60) for name, call in late.items()}
    changed = [name for name in names if describe(lab.path(1, f"{name}/final")) != original]
    expect(not changed, f"these have changed a published directory: {changed}")
    unchanged = [name for name in late if describe(lab.path(1, f"{name}/draft")) == original]
    expect(not unchanged and not any(outcomes.values()), f"the calls give {outcomes}; no effect: {unchanged}")


def test_a_late_open_follows_a_link_anew_although_the_serving_process_crashed(lab: Lab) -> None:
    lab.up()
    link = lab.path(0, "current")
    for name in "old", "new":
        lab.path(1, name).mkdir()
    lab.path(1, "current").symlink_to("old")
    calls = {"open": (link.readlink, lambda: write(os, link / "shard", "wb"))}
    late = start_together(calls, lambda: lab.do("cut", "mount-0"))
    lab.path(1, "next").symlink_to("new")
    lab.path(1, "next").rename(lab.path(1, "current"))
    write_file(lab.path(1, "old/shard"), b"finished")
    lab.do("crash", "mount-0")
    lab.do("heal", "mount-0")
    outcome = late["open"].outcome(60)
    shards = [attempt(read_file, lab.path(1, f"{name}/shard")) for name in ("old", "new")]
    expect(shards == [b"finished", b"late"], f"the open gives {outcome}, and the shards have {shards}")


def test_no_call_gives_estale_after_a_crash_in_a_partition(lab: Lab) -> None:
    lab.up()
    lab.path(1, "draft").mkdir()
    os.chdir(lab.path(0))
    calls = {"open": (Path("draft").stat, lambda: write(os, Path("draft/new"), "wb"))}
    late = start_together(calls, lambda: lab.do("cut", "mount-0"))
    lab.path(1, "draft").rmdir()
    lab.path(1, "draft").mkdir()
    time.sleep(2)  # Meta forgets a removed directory after a second.
    lab.do("crash", "mount-0")
    lab.do("heal", "mount-0")
    outcomes = [late["open"].outcome(60)]
    os.chdir("draft")
    outcomes.append(in_thread(socket.socket(socket.AF_UNIX).bind, "socket").outcome(60))
    expect(outcomes == [None, None], f"the open and the bind give {outcomes}")


def bind_after_following_a_link(lab: Lab, follow: Callable[[Path], object]) -> None:
    """The kernel repeats no `bind`, so it shows an `ESTALE` that would use up another call's one retry."""
    lab.up()
    lab.path(1, "old").mkdir()
    write_file(lab.path(1, "old/shard"), b"checkpoint")
    lab.path(1, "latest").symlink_to("old")
    os.chdir(lab.path(0))

    def fail_over() -> None:
        lab.path(1, "latest").unlink()
        time.sleep(0.5)  # A younger lookup is not checked.
        lab.kill("meta-0")
        lab.do("start", "meta-0")
        lab.path(0, "rejoined").mkdir()

    calls = {"bind": (lambda: follow(Path("latest")), lambda: socket.socket(socket.AF_UNIX).bind("socket"))}
    outcome = start_together(calls, fail_over)["bind"].outcome(60)
    expect(outcome is None, f"a bind whose path has no link gives {outcome!r}")


@pytest.mark.parametrize("follow", [os.listdir, lambda link: read_file(link / "shard")], ids=["list", "read"])
def test_a_link_that_an_earlier_open_followed_fails_no_change(
    lab: Lab, follow: Callable[[Path], object]
) -> None:
    bind_after_following_a_link(lab, follow)


@known_issue("old-link-uses-up-the-kernels-retry")
def test_a_link_that_an_earlier_stat_followed_fails_no_change(lab: Lab) -> None:
    bind_after_following_a_link(lab, os.stat)


def test_a_late_change_through_a_descriptor_follows_its_file(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("draft")
    write_file(there, b"checkpoint")
    file = os.open(here, os.O_RDONLY)
    calls = {
        "fchmod": (here.stat, lambda: os.fchmod(file, 0o400)),
        "fsetxattr": (here.stat, lambda: os.setxattr(file, "user.step", b"100")),
    }
    late = start_together(calls, lambda: lab.do("cut", "mount-0"))
    there.rename(final := lab.path(1, "final"))
    lab.do("heal", "mount-0")
    outcomes = [call.outcome(60) for call in late.values()]
    expect(outcomes == [None, None], f"the calls give {outcomes}")
    assert (final.stat().st_mode & 0o777, os.listxattr(final)) == (0o400, ["user.step"])


def test_fallocate_clears_set_id_bits_after_a_crash_in_a_partition(lab: Lab) -> None:
    def crash_in_a_partition() -> None:
        with partition(lab):
            wait_until(lambda: "session has expired" in lab.log("meta-0"), "the host's lease ends")
            lab.do("crash", "mount-0")

    lab.up()
    here, there = lab.paths("program")
    write_file(there, b"text")
    there.chmod(0o6777)
    file = os.open(here, os.O_RDWR)
    # With another user's ID, a thread may not keep the bits.
    calls = (lambda: libc.setfsuid(1000), lambda: os.posix_fallocate(file, 0, 9))
    outcome = start_together({"fallocate": calls}, crash_in_a_partition)["fallocate"].outcome(60)
    expect(outcome is None, f"the call gives {outcome}")
    assert (there.stat().st_mode & 0o7777, there.stat().st_size) == (0o777, 9)


@pytest.mark.parametrize("waiting", ["in the walk", "in the change"])
def test_a_call_that_waited_through_a_restore_publishes_and_removes_nothing(lab: Lab, waiting: str) -> None:
    lab.up()
    changes = CHANGES | CHANGES_ON_A_MOUNT
    names = ["rename", "unlink", "link-from"]
    for name in names:
        # A host must ask meta about a name that it has never looked up.
        fill(lab.path(1 if waiting == "in the walk" else 0, f"{name}/draft"))
    original = describe(lab.path(1, "rename/draft"))
    back_up(lab)

    def calls(name: str) -> tuple[Callable[[], object], ...]:
        draft = lab.path(0, f"{name}/draft")

        def look() -> None:
            if waiting == "in the change":
                for path in (draft / "shard", draft / "new", draft.parent / "new"):
                    path.exists()

        return look, lambda: changes[name](os, draft)

    store = lab.flag("meta-0", "--store")
    # Only one of two removals from a directory sends its request. The other waits in the kernel.
    second = (calls("unlink")[0], lambda: os.rmdir(lab.path(0, "unlink/draft/empty")))
    late = start_together(
        {name: calls(name) for name in names} | {"rmdir": second}, lambda: lab.kill("meta-0")
    )
    reader = in_thread(read_file, lab.path(0, "unlink/draft/shard"))
    lab.admin("restore volume", "--from", lab.scratch / "backup", "--store", store, "--replace")
    lab.do("start", "meta-0")
    outcomes = {name: call.outcome(60) for name, call in late.items()}
    expect(all(map(is_eio, outcomes.values())), f"the calls give {outcomes}")
    expect(reader.outcome(60) == b"checkpoint", "a reader that has waited fails too")
    for name in names:
        assert describe(lab.path(1, f"{name}/draft")) == original
        changes[name](os, lab.path(0, f"{name}/draft"))
