"""One table of cases, each run on a local disk, on a mount and through the package."""

import os
import select
import signal
import tempfile
import textwrap
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import fsspec
import pytest
from support import interpreter, noise, proxy_process

import catena


@dataclass(frozen=True)
class Place:
    protocol: str
    directory: str
    #: Where the test looks at the result. In the cluster, that is on another host.
    view: Path

    def files(self) -> dict[str, bytes]:
        found = (path for path in self.view.rglob("*") if path.is_file())
        return {str(path.relative_to(self.view)): path.read_bytes() for path in found}

    def start(self, program: str) -> Any:
        """The program has `create`, which opens an unbuffered file, and `names`, for calls by path."""
        prelude = {
            "file": "import functools; names, create = os, functools.partial(open, mode='a+b', buffering=0)",
            "catena": "import functools; names, create = client, functools.partial(client.open, mode='a+b')",
        }
        return interpreter(f"{prelude[self.protocol]}\n{textwrap.dedent(program)}", f"{self.directory}/f")


@pytest.fixture
def places(tmp_path: Path, home: str, mounted: list[Path]) -> list[Place]:
    for name in ("mount", "package"):
        (mounted[0] / name).mkdir()
    return [
        Place("file", str(tmp_path), tmp_path),
        Place("file", f"{mounted[0]}/mount", mounted[1] / "mount"),
        Place("catena", f"{home}/package", mounted[1] / "package"),
    ]


TERMINATE = "signal.raise_signal(signal.SIGTERM); input()"
TEXT = "import io; text = io.TextIOWrapper(file); text.write('!')"
EXITS = {
    "return": "",
    "sys.exit": "sys.exit(3)",
    "exception": "sys.stderr = None; 1 / 0",
    "os._exit": "os._exit(4)",
    "the C library's exit": "import ctypes; ctypes.CDLL(None).exit(5)",
    "Ctrl-C": "sys.stderr = None; signal.raise_signal(signal.SIGINT)",
    "SIGTERM": TERMINATE,
    "handler that exits": f"signal.signal(signal.SIGTERM, lambda *_: sys.exit(6)); {TERMINATE}",
    "handler that writes": (
        f"signal.signal(signal.SIGTERM, lambda *_: os._exit(file.write(b'!'))); {TERMINATE}"
    ),
    "faulthandler": (
        "import faulthandler; faulthandler.register(signal.SIGTERM, open(os.devnull, 'w'), chain=True)\n"
        "file.write(b'!'); os.kill(os.getpid(), signal.SIGTERM)\n"
        "signal.signal(signal.SIGTERM, signal.SIG_IGN); file.write(b'late')"
    ),
    "blocked SIGTERM": (
        "signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM]); os.kill(os.getpid(), signal.SIGTERM)\n"
        "file.write(b'!'); signal.pthread_sigmask(signal.SIG_SETMASK, []); input()"
    ),
    "unflushed text": TEXT,
    "unflushed text at os._exit": f"{TEXT}; text.flush(); text.write('?'); os._exit(4)",
    "unflushed text at SIGTERM": f"{TEXT}; text.flush(); text.write('?'); {TERMINATE}",
    "thread that outlives the program": "import threading; threading.Timer(0.2, file.write, [b'!']).start()",
    "forked child": "os.wait() if os.fork() else os._exit(create(path).write(b'!'))",
}
#: The manual says that these can lose the package's unsynced writes.
ABRUPT_EXITS = {
    "SIGKILL": "signal.raise_signal(signal.SIGKILL)",
    "SIGUSR1": "signal.raise_signal(signal.SIGUSR1)",
    "exec": "os.execvp('true', ['true'])",
}


@pytest.mark.parametrize("way", EXITS | ABRUPT_EXITS)
def test_an_exit_gives_the_same_status_and_bytes(places: list[Place], way: str) -> None:
    start = "with create(path) as file: file.write(b'closed')\nfile = create(path); file.write(b', open')\n"
    ends = [(place.start(start + (EXITS | ABRUPT_EXITS)[way]).wait(60), place.files()) for place in places]
    disk, mount, package = ends
    assert mount == disk and disk[1]["f"].startswith(b"closed, open")
    assert package == disk or way in ABRUPT_EXITS and package == (disk[0], {"f": b"closed"})


@dataclass(frozen=True)
class Wait:
    call: str
    #: A node, "storage" or "proxy".
    stalled: str = "meta-0"
    preparation: str = "pass"
    #: The package is sure to wait, and has sent no change, so Ctrl-C must not wait for the stall to end.
    ends_at_once: bool = False


#: Another host has written the shard, so no cache has it.
READ_SHARD = "assert len(shard.read()) == 100_000"
OPEN_SHARD = "shard = connect(read_proxy={}).open(path + '.shard', 'rb')"
DIRECT, PROXIED = OPEN_SHARD.format(False), OPEN_SHARD.format(True)
WAITS = {
    "create": Wait("create(path + '.new').close()"),
    "listing": Wait("assert 'f' in names.listdir(os.path.dirname(path))"),
    "size": Wait("old = create(path + '.old'); assert old.seek(0, os.SEEK_END) == 3"),
    "write": Wait("old = create(path + '.old'); assert old.write(b'new') == 3"),
    "truncate": Wait("file.truncate(2)"),
    "close": Wait("file.close()"),
    "rename": Wait("names.rename(path, path + '.new')"),
    "removal": Wait("names.unlink(path + '.old')"),
    "read from storage": Wait(READ_SHARD, "storage", DIRECT, ends_at_once=True),
    "close without storage": Wait("file.write(b'!'); file.close()", "storage"),
    "proxy's read from storage": Wait(READ_SHARD, "storage", PROXIED, ends_at_once=True),
    "read from the proxy": Wait(READ_SHARD, "proxy", PROXIED, ends_at_once=True),
    "connection to the proxy": Wait(f"first = shard; {PROXIED}", "proxy", PROXIED, ends_at_once=True),
    "connection to the cluster": Wait(DIRECT, "manager-0", ends_at_once=True),
}


def start_before(wait: Wait, place: Place, handler: str = "pass") -> Any:
    """The program makes its call once it gets a line, and ends after the next."""
    (place.view / "f.shard").write_bytes(noise(100_000))
    return place.start(f"""
        import io
        connect = catena.Client if names is client else lambda **_: io
        with create(path + ".old") as closed:
            closed.write(b"old")
        {wait.preparation}
        file, signals = create(path), []
        file.write(b"unsynced")
        {handler}
        sys.excepthook = lambda _, error, __: print(repr(error))
        print("ready")
        input()
        {wait.call}
        print("returned")
        input()
        print(*signals)
    """)


@contextmanager
def signalled_in(wait: Wait, lab: Any, processes: list[Any], number: int) -> Iterator[None]:
    """The package's process is the last. The stall lasts until the `with` ends."""

    def stall(verb: str, number: int) -> None:
        if wait.stalled == "proxy":
            os.kill(proxy, number)
        elif wait.stalled == "storage":
            lab.storage(verb)
        else:
            lab.run(verb, wait.stalled)

    assert {process.stdout.readline() for process in processes} == {"ready\n"}
    if wait.stalled == "proxy":
        proxy = proxy_process(catena.Client())
    stall("pause", signal.SIGSTOP)
    try:
        for process in processes:
            process.stdin.write("\n")
        time.sleep(0.3)
        assert not (wait.ends_at_once and has_output(processes[-1], 0)), "the call did not wait"
        for process in processes:
            os.kill(process.pid, number)
        yield
    finally:
        stall("resume", signal.SIGCONT)


def has_output(process: Any, within_seconds: int) -> bool:
    return bool(select.select([process.stdout], [], [], within_seconds)[0])


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGUSR1], ids=lambda it: it.name)
@pytest.mark.parametrize("wait", WAITS.values(), ids=WAITS)
def test_a_signal_with_a_handler_changes_nothing_in_a_call_that_waits(
    lab: Any, places: list[Place], wait: Wait, number: int
) -> None:
    handler = f"signal.signal({number}, lambda number, _: signals.append(number))"
    processes = [start_before(wait, place, handler) for place in places]
    with signalled_in(wait, lab, processes, number):
        pass
    assert [process.communicate("\n", 60)[0] for process in processes] == [f"returned\n{number}\n"] * 3
    disk, mount, package = (place.files() for place in places)
    assert package == mount == disk


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM], ids=lambda it: it.name)
@pytest.mark.parametrize("wait", WAITS.values(), ids=WAITS)
def test_a_signal_that_ends_the_program_leaves_a_waiting_call_whole_or_undone(
    lab: Any, places: list[Place], wait: Wait, number: int
) -> None:
    """A disk does not wait, so its files before and after the call are the two right outcomes."""
    disk, *others = places
    model = start_before(wait, disk)
    assert model.stdout.readline() == "ready\n"
    before = disk.files()
    assert model.communicate("\n\n", 60)[0] == "returned\n\n"
    processes = [start_before(wait, place) for place in others]
    with signalled_in(wait, lab, processes, number):
        if wait.ends_at_once and number == signal.SIGINT:
            assert has_output(processes[-1], 30), "Ctrl-C was ignored"
    for process, place in zip(processes, others, strict=True):
        output = process.communicate("\n", 60)[0]
        assert process.returncode == -number, output
        assert place.files() in (before, disk.files())


TREE = {"run/a.pt": b"a", "run/b.pt": b"b", "run/notes": b"n", "run/step/c.pt": b"c", "out/kept": b"k"}
#: Taken for a pattern, the first name matches the second.
BRACKETED_TREE = {"set[1]/d[1]": b"named", "set1/d1": b"matched", "out/kept": b"k"}


def expanded(fs: Any, path: Any) -> list[Any]:
    """A local file system's own `rm` and `mv` take no patterns."""
    return list(fs.expand_path(path)) if "file" in fs.protocol else [path]


def download(fs: Any, path: Any, out: Any) -> object:
    with tempfile.TemporaryDirectory() as local:
        fs.get(path, type(out)(f"{local}/"), recursive=True)
        return sorted(Place("file", local, Path(local)).files().items())


def upload(fs: Any, path: Any, out: Any) -> None:
    with tempfile.TemporaryDirectory() as local:
        plant(fsspec.filesystem("file", auto_mkdir=True), local, TREE | BRACKETED_TREE)
        fs.put(type(path)(f"{local}/{os.path.relpath(path, Path(out).parent)}"), out, recursive=True)


def plant(fs: Any, directory: str, tree: dict[str, bytes]) -> None:
    fs.pipe({f"{directory}/{file}": contents for file, contents in tree.items()})


def read(fs: Any, path: Any, _: Any) -> object:
    with fs.open(path) as file:
        return file.read()


def append(fs: Any, path: Any, _: Any) -> object:
    with fs.open(path, "a") as file:
        return file.write("more")


#: Each gets a file system, the path or pattern under test, and a directory that exists.
CALLS: dict[str, Callable[[Any, Any, Any], object]] = {
    "glob": lambda fs, path, _: fs.glob(os.fspath(path)),
    "expand_path": lambda fs, path, _: fs.expand_path(path, recursive=True),
    "exists": lambda fs, path, _: (fs.exists(path), fs.isfile(path), fs.isdir(path)),
    "info": lambda fs, path, _: fs.info(path)["type"],
    "ls": lambda fs, path, _: sorted(fs.ls(path, detail=False)),
    "find": lambda fs, path, _: fs.find(path),
    "du": lambda fs, path, _: fs.du(path),
    "cat_file": lambda fs, path, _: fs.cat_file(path),
    "pipe_file": lambda fs, path, _: fs.pipe_file(path, b"new"),
    "rm": lambda fs, path, _: fs.rm(expanded(fs, path), recursive=True),
    "copy": lambda fs, path, out: fs.copy(path, out, recursive=True),
    "mv": lambda fs, path, out: {fs.mv(each, out, recursive=True) for each in expanded(fs, path)},
    "get": download,
    "put": upload,
    "cat": lambda fs, path, _: fs.cat(path),
    "walk": lambda fs, path, _: sorted((top, sorted(files)) for top, _, files in fs.walk(path)),
    "open to read": read,
    "open to append": append,
    "cat_ranges": lambda fs, path, _: fs.cat_ranges([path, path], [0, -1], [3, None], on_error="raise"),
    "touch": lambda fs, path, _: fs.touch(path),
    "mkdir": lambda fs, path, _: (fs.mkdir(path), fs.isdir(path)),
}
NAMES = ["run/a.pt", "run/step", "run/missing"]
PATTERNS = ["run/*.pt", "run/?.pt", "run/[a].pt", "run/**/*.pt", "run/*.missing"]


def outcome(
    place: Place, call: str, name: str, kind: type, out_kind: type = str, tree: dict[str, bytes] = TREE
) -> str:
    """The call's answer, and the files after it."""
    fs = fsspec.filesystem(place.protocol, auto_mkdir=True)
    plant(fs, place.directory, tree)
    out = out_kind(f"{place.directory}/out/")
    if place.protocol == "file":
        out = os.fspath(out)  # fsspec's own `copy` and `put` refuse a `Path` there.
    try:
        answer = CALLS[call](fs, kind(f"{place.directory}/{name}"), out)
    except OSError as error:
        answer = type(error)
    return repr((answer, sorted(place.files().items()))).replace(place.directory, "")


@pytest.mark.parametrize("kind", [str, Path])
@pytest.mark.parametrize("name", NAMES + PATTERNS)
@pytest.mark.parametrize("call", CALLS)
def test_an_fsspec_call_gives_the_same_answer_and_touches_the_same_files(
    places: list[Place], call: str, name: str, kind: type
) -> None:
    disk, mount, package = (outcome(place, call, name, kind) for place in places)
    assert package == mount == disk


@pytest.mark.parametrize("name", NAMES + PATTERNS)
@pytest.mark.parametrize("call", ["copy", "mv", "get", "put"])
def test_a_destination_may_be_a_path_object(places: list[Place], call: str, name: str) -> None:
    disk, mount, package = (outcome(place, call, name, str, Path) for place in places)
    assert package == mount == disk


@pytest.mark.parametrize("kind", [str, Path])
@pytest.mark.parametrize("name", ["set[1]", "set[1]/d[1]", "set[1]/*"])
@pytest.mark.parametrize("call", CALLS)
def test_a_name_with_brackets_is_treated_as_a_disk_treats_a_plain_name(
    places: list[Place], call: str, name: str, kind: type
) -> None:
    """The exceptions are `glob` and the local source of `put`, which take it for a pattern everywhere."""

    def renamed_outcome(place: Place) -> str:
        mark = "_1_" if place.protocol == "file" and call not in ("glob", "put") else "[1]"
        tree = {file.replace("[1]", mark): contents for file, contents in BRACKETED_TREE.items()}
        return outcome(place, call, name.replace("[1]", mark), kind, kind, tree).replace(mark, "[1]")

    disk, mount, package = map(renamed_outcome, places)
    assert package == mount == disk
