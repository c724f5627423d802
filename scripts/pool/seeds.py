"""The seeds of the tests that draw random faults. See journal/steady-ci.md."""

import functools
import hashlib
import os
from collections.abc import Iterator
from pathlib import Path

FAILED_SEEDS = Path("testing/failed-seeds.tsv")
OPEN_SEEDS = Path("testing/open-seeds.tsv")


def sources() -> Iterator[Path]:
    """The code of the product and of the harnesses that draw faults. Documents are not among them."""
    yield Path("Cargo.lock")
    yield from Path("python/catena").glob("*.py")
    for top in "crates", "python/src", "testing/chaos", "testing/common", "testing/races":
        yield from (path for path in Path(top).glob("**/*.rs") if "tests" not in path.parts)


@functools.cache
def of_this_tree() -> int:
    """`CATENA_SEED` replays another tree's faults."""
    if chosen := os.environ.get("CATENA_SEED"):
        return int(chosen)
    digest = hashlib.sha256()
    for path in sorted(sources()):
        digest.update(bytes(path) + hashlib.sha256(path.read_bytes()).digest())
    return int(digest.hexdigest(), 16) % 1_000_000


def listed_in(file: Path) -> Iterator[list[str]]:
    """Each has a harness, a seed, further flags, and the journal's account of the failure."""
    lines = file.read_text().splitlines()
    return (line.split("\t") for line in lines if line and not line.startswith("#"))
