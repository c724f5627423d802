"""The suites: what each needs built, and its jobs. Paths are relative to the repository."""

import functools
import json
import os
import shlex
import subprocess
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

from . import seeds
from .jobs import Job

PYTHON = os.path.abspath(os.environ.get("CATENA_VENV", "target/venv")) + "/bin/python"
# Always the whole workspace: with fewer packages, cargo would pick other features and compile again.
CARGO_TEST = "scripts/cargo test --locked --workspace"
COMPILERS = {
    "RUSTC_WRAPPER": os.path.abspath("scripts/compile-quickly"),
    "RUSTC_WORKSPACE_WRAPPER": os.path.abspath("scripts/compile-and-lint"),
    # The compiler that rustup installs is a little faster with huge pages.
    "MALLOC_CONF": "thp:always,metadata_thp:always",
}
# Mounts of the type `fuse`, as on a host without loop devices. Other labs use `fuseblk`.
PLAIN_FUSE = {"CATENA_SYNCFS": "false"}
# Chaos, the races and the fleet keep many nodes and hosts busy at once.
HARNESS_CORES = 4
CHAOS = "--seconds 60 --gibps 0.02 --ignore-stalls --no-partial"
RACES = "--seconds 60"


@dataclass(frozen=True)
class Build:
    command: str
    # The builds divide the machine in these proportions. One without a share follows them.
    share: int = 0
    environment: dict[str, str] = field(default_factory=dict)


BUILDS = {
    "tests": Build("scripts/cargo build --locked --workspace --all-targets --keep-going", 7, COMPILERS),
    "release": Build("scripts/cargo build --locked --release --package catena --package catena-test", 9),
    "Python package": Build("scripts/python -c pass", 3),
    "previous release": Build("scripts/build-previous-release", 5),
    "fuzzers": Build("scripts/fuzz --build", 4),
    "ARM64": Build("scripts/check-arm64", 4),
    "conformance tools": Build("scripts/conformance --prepare"),
}


def builds(names: set[str]) -> Iterator[Job]:
    cores, shares = len(os.sched_getaffinity(0)), sum(BUILDS[name].share for name in names)
    for name, build in BUILDS.items():
        if name in names:
            count = max(cores * build.share // (shares or 1), 2 if build.share else HARNESS_CORES)
            yield Job("build", name, shlex.split(build.command), count, build.environment)


class CannotList(Exception):
    """A suite's jobs cannot be listed."""


def lines(command: str, environment: dict[str, str] | None = None) -> list[str]:
    ended = subprocess.run(
        shlex.split(command), env=os.environ | (environment or {}), capture_output=True, text=True
    )
    if ended.returncode != 0:
        raise CannotList(f"{ended.stdout}{ended.stderr}E   This failed: {command}")
    return ended.stdout.splitlines()


@dataclass(frozen=True)
class RustProgram:
    name: str
    path: str
    package: Path


@functools.cache
def rust_programs() -> list[RustProgram]:
    messages = map(json.loads, lines(f"{CARGO_TEST} --no-run --message-format json", COMPILERS))
    return [
        RustProgram(built["target"]["name"], built["executable"], Path(built["manifest_path"]).parent)
        for built in messages
        if built.get("executable") and built["profile"]["test"]
    ]


def rust_tests(suite: str, program: RustProgram, environment: dict[str, str]) -> Iterator[Job]:
    listing = f"{shlex.quote(program.path)} --list --format terse"
    cores = HARNESS_CORES if program.package.name == "runner" else None
    for line in sorted(set(lines(listing)) - set(lines(f"{listing} --ignored"))):
        test = line.removesuffix(": test")
        command = [program.path, "--show-output", "--exact", test]
        yield Job(suite, f"{program.name}::{test}", command, cores, environment, str(program.package))


def harness(suite: str, verb: str, flags: str, environment: dict[str, str], name: str = "") -> Job:
    """A failure leaves its lab behind, with the logs."""
    script = f'lab=$(mktemp -d -t catena-lab-XXXXXX) && target/release/catena-test {verb} "$lab" {flags}'
    command = ["sh", "-c", f'{script} && rm -rf --one-file-system "$lab"']
    return Job(suite, name or verb, command, HARNESS_CORES, environment)


def rust() -> Iterator[Job]:
    for program in rust_programs():
        yield from rust_tests("rust", program, {})
    yield Job("rust", "examples in the documentation", shlex.split(f"{CARGO_TEST} --doc"), 2, COMPILERS)
    yield Job("rust", "lints", ["scripts/check-lints", *shlex.split(BUILDS["tests"].command)], 1, COMPILERS)
    yield Job("rust", "formatting", shlex.split("scripts/cargo fmt --all --check"), 1)
    yield Job("rust", "dependencies", ["scripts/check-dependencies"], 1)


def conformance() -> Iterator[Job]:
    yield Job(
        "conformance", "quick", ["scripts/conformance", "target/debug/catena", "--quick"], HARNESS_CORES
    )


def faults(suite: str = "faults", environment: dict[str, str] | None = None) -> Iterator[Job]:
    seed = seeds.of_this_tree()
    yield harness(suite, "races", f"{RACES} --seed {seed}", environment or {})
    yield harness(suite, "chaos", f"{CHAOS} --seed {seed}", environment or {})


def failed_seeds(suite: str = "seeds", file: Path = seeds.FAILED_SEEDS) -> Iterator[Job]:
    for verb, seed, flags, _ in seeds.listed_in(file):
        name = f"{verb} {seed}"
        if verb == "simulator":
            yield Job(suite, name, ["target/debug/catena-sim", "--seed", seed], 1)
        else:
            kind, _, verb = verb.rpartition(" ")
            yield harness(suite, verb, f"{flags} --seed {seed}", PLAIN_FUSE if kind else {}, name)


def plain_fuse() -> Iterator[Job]:
    [mount_tests] = (program for program in rust_programs() if program.name == "mount")
    yield from rust_tests("plain-fuse", mount_tests, PLAIN_FUSE)
    yield from faults("plain-fuse", PLAIN_FUSE)


def python() -> Iterator[Job]:
    yield Job("python", "lints and types", ["scripts/lint-python", PYTHON])
    for file in sorted(Path("python/tests").glob("test_*.py")):
        yield Job("python", file.name, [PYTHON, "-m", "pytest", "-rfEs", str(file)])
    yield Job("python", "the oldest fsspec", ["scripts/test-oldest-fsspec", PYTHON])
    beside_mounts = f"--python {shlex.quote(PYTHON)} --seed 1"
    yield harness(
        "python", "chaos", f"{beside_mounts} --seconds 30 --gibps 0.02 --ignore-stalls --no-partial", {}
    )
    yield harness("python", "races", f"{beside_mounts} --seconds 15 --lanes 12 --libraries 0", {})


def fuzz() -> Iterator[Job]:
    yield Job("fuzz", "inputs that once failed", ["scripts/fuzz", "--replay"])


def regressions() -> Iterator[Job]:
    pytest = [PYTHON, "-m", "pytest", "--config-file", "testing/regressions/pytest.ini", "--rootdir", "."]
    collect = [*pytest, "--collect-only", "--quiet", "testing/regressions"]
    # A file that cannot be imported fails this job, and the other files' tests still run.
    yield Job("regressions", "every file can be imported", [*collect, "-rfEs"], 1)
    for test in subprocess.run(collect, capture_output=True, text=True).stdout.splitlines():
        if test.startswith("testing/regressions/") and "::" in test:
            yield Job("regressions", test.removeprefix("testing/regressions/"), [*pytest, "-rfEs", test])


@dataclass(frozen=True)
class Suite:
    builds: list[str]
    jobs: Callable[[], Iterator[Job]]


QUICK = {"rust": Suite(["tests"], rust), "conformance": Suite(["tests", "conformance tools"], conformance)}
SLOW = {
    "faults": Suite(["release"], faults),
    "seeds": Suite(["tests", "release"], failed_seeds),
    "plain-fuse": Suite(["tests", "release"], plain_fuse),
    "python": Suite(["release", "Python package"], python),
    "arm64": Suite(["ARM64"], lambda: iter(())),
    "fuzz": Suite(["fuzzers"], fuzz),
    "regressions": Suite(["release", "Python package", "previous release"], regressions),
}
ALL = QUICK | SLOW
# CI does not run these, since they still fail. See journal/steady-ci.md.
OPEN = {"open-seeds": Suite(["release"], lambda: failed_seeds("open-seeds", seeds.OPEN_SEEDS))}
GROUPS = {"quick": QUICK, "slow": SLOW, "all": ALL} | {
    name: {name: suite} for name, suite in (ALL | OPEN).items()
}
