"""One table of cases, each run on a local disk, on a mount and through the package."""

import os
import signal
import tempfile
import textwrap
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import fsspec
import pytest
from support import interpreter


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
    "unflushed text": "import io; text = io.TextIOWrapper(file); text.write('!')",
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


WAITS = {
    "create": "create(path + '.new').close()",
    "listing": "assert 'f' in names.listdir(os.path.dirname(path))",
    "read": "assert create(path + '.old').seek(0, os.SEEK_END) == 3",
    "write": "assert create(path + '.old').write(b'new') == 3",
    "truncate": "file.truncate(2)",
    "close": "file.close()",
    "rename": "names.rename(path, path + '.new')",
    "removal": "names.unlink(path + '.old')",
}


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGUSR1], ids=lambda it: it.name)
@pytest.mark.parametrize("wait", WAITS)
def test_a_signal_with_a_handler_changes_nothing_in_a_call_that_waits(
    lab: Any, places: list[Place], wait: str, number: int
) -> None:
    program = f"""
        with create(path + ".old") as old:
            old.write(b"old")
        file, signals = create(path), []
        file.write(b"unsynced")
        signal.signal({number}, lambda number, _: signals.append(number))
        print("ready")
        input()
        {WAITS[wait]}
        input()
        print(*signals)
    """
    processes = [place.start(program) for place in places]
    assert [process.stdout.readline() for process in processes] == ["ready\n"] * 3
    lab.run("pause", "meta-0")
    try:
        for process in processes:
            process.stdin.write("\n")
        time.sleep(0.3)
        for process in processes:
            os.kill(process.pid, number)
    finally:
        lab.run("resume", "meta-0")
    assert [process.communicate("\n", 60)[0] for process in processes] == [f"{number}\n"] * 3
    disk, mount, package = (place.files() for place in places)
    assert package == mount == disk


TREE = {"run/a.pt": b"a", "run/b.pt": b"b", "run/notes": b"n", "run/step/c.pt": b"c", "out/kept": b"k"}


def expanded(fs: Any, path: Any) -> list[Any]:
    """A local file system's own `rm` and `mv` take no patterns."""
    return list(fs.expand_path(path)) if "file" in fs.protocol else [path]


def download(fs: Any, path: Any, _: str) -> object:
    with tempfile.TemporaryDirectory() as local:
        fs.get(path, f"{local}/", recursive=True)
        return sorted(Place("file", local, Path(local)).files().items())


def upload(fs: Any, path: Any, out: str) -> None:
    with tempfile.TemporaryDirectory() as local:
        plant(fsspec.filesystem("file", auto_mkdir=True), local)
        fs.put(type(path)(f"{local}/{os.path.relpath(path, Path(out).parent)}"), out, recursive=True)


def plant(fs: Any, directory: str) -> None:
    fs.pipe({f"{directory}/{file}": contents for file, contents in TREE.items()})


#: Each gets a file system, the path or pattern under test, and a directory that exists.
CALLS: dict[str, Callable[[Any, Any, str], object]] = {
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
}
NAMES = ["run/a.pt", "run/step", "run/missing"]
PATTERNS = ["run/*.pt", "run/?.pt", "run/[a].pt", "run/**/*.pt", "run/*.missing"]


@pytest.mark.parametrize(
    ("name", "kind"), [*((name, str) for name in NAMES + PATTERNS), *((name, Path) for name in NAMES)]
)
@pytest.mark.parametrize("call", CALLS)
def test_an_fsspec_call_gives_the_same_answer_and_touches_the_same_files(
    places: list[Place], call: str, name: str, kind: type
) -> None:
    def outcome(place: Place) -> tuple[str, dict[str, bytes]]:
        fs = fsspec.filesystem(place.protocol, auto_mkdir=True)
        plant(fs, place.directory)
        try:
            answer = CALLS[call](fs, kind(f"{place.directory}/{name}"), f"{place.directory}/out/")
        except OSError as error:
            answer = type(error)
        return repr(answer).replace(place.directory, ""), place.files()

    disk, mount, package = map(outcome, places)
    assert package == mount == disk
