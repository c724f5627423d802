"""The operator's steps around chains that resume from an older copy, on a lab of three servers."""

import errno
import itertools
import json
import time
from collections.abc import Callable
from pathlib import Path

from .calls import attempt, wait_until
from .files import read_file, write_file
from .lab import Lab
from .verdicts import expect, summary

OTHERS = ["storage-1", "storage-2"]


def is_io_error(outcome: object) -> bool:
    return isinstance(outcome, OSError) and outcome.errno == errno.EIO


def expect_error(path: Path, offset: int = 0, length: int = -1) -> None:
    found = attempt(read_file, path, offset, length)
    expect(is_io_error(found), f"{path} reads {summary(found)}")


def expect_contents(path: Path, data: bytes) -> None:
    found = attempt(read_file, path, seconds=60)
    expect(found == data, f"{path} reads {summary(found)}")


def listed(lab: Lab, flaw: str) -> set[str]:
    findings = json.loads(lab.admin("fsck", "--json", check=False).stdout)["findings"]
    return {path for it in findings if it["flaw"] == flaw for path in [it["path"], *it["other_paths"]]}


def has_doubts(lab: Lab) -> bool:
    return any("catena accept" in warning for warning in lab.status()["warnings"])


def trust_older_copies(lab: Lab) -> None:
    def are_all_stranded() -> bool:
        status = lab.status()
        return (
            sum(bool(chain["older_copies"]) for chain in status["unavailable"]) == status["chains"]["total"]
        )

    wait_until(are_all_stranded, "only older copies are up", 60)
    lab.admin("trust", "--accept-data-loss")


def fill_every_chain(lab: Lab) -> None:
    """An older copy that holds no chunk of a chain cannot bring it back."""
    lab.path(0, "filler").mkdir()
    unused, count = set(range(lab.status()["chains"]["total"])), 0
    while unused:
        write_file(lab.path(0, f"filler/{(count := count + 1)}"), b"filler")
        unused.discard(lab.chain(f"filler/{count}")["chain"])


def leave_storage_0_behind(lab: Lab) -> None:
    fill_every_chain(lab)
    lab.kill("storage-0")
    wait_until(lambda: not lab.status()["servers"][0]["targets"][0]["chains"], "it has left its chains")


def lose(lab: Lab, writes: Callable[[], object]) -> None:
    """Makes the writes while one server is down, destroys the other two, and trusts the first."""
    leave_storage_0_behind(lab)
    writes()
    lab.kill(*OTHERS)
    lab.each("wipe", *OTHERS)
    lab.each("start", *lab.servers())
    trust_older_copies(lab)


def restore_the_table(lab: Lab, meanwhile: Callable[[], object], *options: str) -> None:
    manager = [word for flag in ["--store", "--listen"] for word in [flag, lab.flag("manager-0", flag)]]
    lab.do("wipe", "manager-0")
    meanwhile()
    source = ["--from", lab.scratch / "backup", "--credentials", lab.credentials("server")]
    lab.catena("restore", "table", *source, *manager, *options)
    lab.do("start", "manager-0")


def do_all_chains_wait(lab: Lab) -> bool:
    status = lab.status()
    return bool(status) and len(status["unproven"]) == status["chains"]["total"]


def lose_for_a_while(lab: Lab, writes: Callable[[], object]) -> None:
    """As `lose`, but the other two servers are only down, and may be started again."""
    leave_storage_0_behind(lab)
    writes()
    time.sleep(1)  # A drive records a commit a little after it has acknowledged the write.
    lab.kill(*OTHERS)
    lab.do("start", "storage-0")
    trust_older_copies(lab)


def write_beside(lab: Lab, name: str, prefix: str = "beside", mount: int = 0) -> str:
    """Writes new files until one is on this file's chain, and returns its name."""
    chain = lab.chain(name)["chain"]
    for number in itertools.count():
        write_file(lab.path(mount, other := f"{prefix}-{number}"), b"beside")
        if lab.chain(other)["chain"] == chain:
            return other


def diverge(lab: Lab, name: str) -> str:
    """Adds a server, so that the file's trusted chain takes a write. Returns that server."""
    spare = lab.do("add").stdout.split()[-1]
    write_beside(lab, name)
    return spare


def bring_back_diverged(lab: Lab, name: str, *servers: str, has_proof: bool = True) -> None:
    """Starts the servers, and waits until their copies of the file's chain await the operator's decision.

    Without `has_proof`, their drives may have lost the commit, and show the write only as staged.
    """
    chain = lab.chain(name)["chain"]
    lab.each("start", *servers)

    def are_preserved() -> bool:
        status = lab.status()
        chains = status["rolled_back"] + ([] if has_proof else status["possibly_diverged"])
        return any(it["chain"] == chain and len(it["preserved_on"]) == len(servers) for it in chains)

    wait_until(are_preserved, "the returned copies are preserved")


def expect_contents_or_error(path: Path, data: bytes, offset: int = 0, length: int = -1) -> None:
    found = attempt(read_file, path, offset, length, seconds=60)
    expect(found == data or is_io_error(found), f"{path} reads {summary(found)}")
