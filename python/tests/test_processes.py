"""Fork, Ctrl-C, and every way for a process to end."""

import errno
import gc
import gzip
import io
import os
import random
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from support import LEASE_SECONDS, MIB, Child, eventually, interpreter, noise

import catena


def sockets():
    found = set()
    for descriptor in os.listdir("/proc/self/fd"):
        with suppress(FileNotFoundError):
            found.add(os.readlink(f"/proc/self/fd/{descriptor}"))
    return {target for target in found if target.startswith("socket:")}


def test_children_forked_amid_busy_threads_work_and_leave_the_parent_whole(client, home, mounted):
    data, stop = noise(12 * MIB), threading.Event()
    (mounted[0] / "corpus").write_bytes(data)
    corpus = client.open(f"{home}/corpus")

    def read_some():
        ranges = [(corpus, random.randrange(9 * MIB), size) for size in (100, 4096, 3 * MIB)]
        assert client.read_ranges(ranges) == [data[at : at + size] for _, at, size in ranges]
        corpus.seek(0)
        corpus.read(10)

    def write_some():
        path = f"{home}/{os.getpid()}-{threading.get_ident()}"
        with client.open(path, "wb") as file:
            file.write(data[: 2 * MIB])
        assert client.read_ranges([(path, 0, 3 * MIB)]) == [data[: 2 * MIB]]
        client.unlink(path)

    def keep(work):
        while not stop.is_set():
            work()

    def descend(generations):
        read_some()
        write_some()
        if generations:
            Child(lambda: descend(generations - 1)).result()

    with corpus, ThreadPoolExecutor(6) as pool:
        jobs = [pool.submit(keep, work) for work in [read_some] * 4 + [write_some] * 2]
        try:
            for _ in range(int(os.environ.get("CATENA_FORK_ROUNDS", 8))):
                for child in [Child(lambda depth=depth: descend(depth)) for depth in (0, 0, 0, 2)]:
                    child.result()
        finally:
            stop.set()
        for job in jobs:
            job.result()


def test_siblings_are_separate_clients(client, home):
    """With their parent's random numbers they would share an identity, and pass for each other's retries."""

    def append(letter):
        with client.open(f"{home}/log", "ab") as log:
            for _ in range(50):
                log.write(letter)

    append(b"a")
    for child in [Child(lambda letter=letter: append(letter)) for letter in (b"b", b"c", b"d")]:
        child.result()
    assert sorted(client.read_ranges([(f"{home}/log", 0, 999)])[0]) == sorted(b"abcd" * 50)


def test_a_child_keeps_none_of_its_parents_connections(client, home):
    before = sockets()
    with client.open(f"{home}/f", "wb") as file:
        file.write(b"x")
    ours = sockets() - before
    assert ours and not ours & Child(sockets).result()


def test_a_child_reads_the_file_that_was_opened_whatever_became_of_its_name(client, home, mounted):
    (mounted[0] / "f").write_bytes(b"old contents")
    with client.open(f"{home}/f") as file:
        file.read(4)
        (mounted[0] / "new").write_bytes(b"new")
        os.rename(mounted[0] / "new", mounted[0] / "f")
        assert Child(file.read).result() == file.read() == b"contents"


def test_a_child_never_writes_what_its_parent_had_buffered(client, home, mounted):
    file = client.open(f"{home}/f", "ab")
    file.write(b"in the client, ")
    texts = [io.TextIOWrapper(file)]
    texts[0].write("in the wrapper")

    def tidy_up():
        assert pytest.raises(OSError, file.write, b"x").value.errno == errno.EBADF
        texts.clear()
        gc.collect()
        client.close()

    Child(tidy_up).result()
    texts[0].close()
    assert (mounted[0] / "f").read_bytes() == b"in the client, in the wrapper"


IN_A_WORKER = """
import multiprocessing
def work(_):
    global kept
    kept = client.open(path, "ab")
    kept.write(b"!")
context = multiprocessing.get_context("fork")
"""
WRITES_WHEN_FINALISED = """
import io
class Late:
    def __init__(self, wrap): self.file = wrap(file)
    def __del__(self):
        self.file.write(b"!")
"""
# Each is let go of at a later step of the interpreter's exit.
KEEPERS = {
    "a cycle": "late.cycle = late",
    "a module": "catena.late = late",
    "sys": "sys.late = late",
    "a fork handler": "os.register_at_fork(before=lambda late=late: None)",
}
ENDINGS = {
    **{
        f"finaliser that {keeper} keeps, and that writes to {name}": (
            f"{WRITES_WHEN_FINALISED}late = Late({wrap}); {keep}; del late",
            0,
        )
        for keeper, keep in KEEPERS.items()
        for name, wrap in [("the file", "lambda it: it"), ("a buffer", "io.BufferedWriter")]
    },
    "return": ("file.write(b'!')", 0),
    "exception": ("file.write(b'!'); raise SystemExit(3)", 3),
    "finaliser": ("import io; text = io.TextIOWrapper(file); text.write('!')", 0),
    "finaliser after the modules are cleared": (
        "import io; sys.excepthook = lambda *_: None; text = io.TextIOWrapper(file); text.write('!')",
        0,
    ),
    "finaliser of two buffers after the modules are cleared": (
        "import io; sys.text = io.TextIOWrapper(io.BufferedWriter(file)); sys.text.write('!')",
        0,
    ),
    "finaliser of a frozen object": (
        "import gc, io; sys.text = io.TextIOWrapper(file); sys.text.write('!'); gc.freeze()",
        0,
    ),
    "exit handler that is older than the package's": (
        "import atexit, io; sys.text = io.TextIOWrapper(file); atexit.register(sys.text.write, '!')\n"
        "atexit.unregister(catena._file._flush_wrappers); atexit.register(catena._file._flush_wrappers)",
        0,
    ),
    "finaliser beside wrappers that raise": (
        "import io\nclass Odd(io.TextIOWrapper): buffer = property(lambda _: 1 / 0)\n"
        "sys.all = [Odd(io.BytesIO()), io.TextIOWrapper(file), Odd(io.BytesIO())]; sys.all[1].write('!')",
        0,
    ),
    "os._exit": ("file.write(b'!'); os._exit(4)", 4),
    "SIGTERM": ("file.write(b'!'); os.kill(os.getpid(), signal.SIGTERM); input()", -signal.SIGTERM),
    "SIGTERM after a handler has come and gone": (
        "signal.signal(signal.SIGTERM, signal.signal(signal.SIGTERM, print))\n"
        "file.write(b'!'); os.kill(os.getpid(), signal.SIGTERM); input()",
        -signal.SIGTERM,
    ),
    "Ctrl-C": (
        "import threading; file.write(b'!')\n"
        "threading.Thread(target=lambda kept=file: threading.Event().wait(), daemon=True).start()\n"
        "sys.stderr = None; raise KeyboardInterrupt",
        -signal.SIGINT,
    ),
    "worker": (IN_A_WORKER + "context.Process(target=work, args=[0]).start()", 0),
    "terminated pool": (IN_A_WORKER + "with context.Pool(1) as pool: pool.map(work, [0])", 0),
    "child that returns": (
        "if os.fork(): os.wait()\nelse: file = client.open(path, 'ab'); file.write(b'!')",
        0,
    ),
}


@pytest.mark.parametrize("ending", ENDINGS)
def test_a_process_that_ends_saves_its_writes_and_hands_back_its_leases(home, mounted, ending):
    program, status = ENDINGS[ending]
    process = interpreter(f"file = client.open(path, 'ab'); file.write(b'unsynced')\n{program}", f"{home}/f")
    assert process.wait(60) == status
    began = time.monotonic()
    assert (mounted[0] / "f").read_bytes() == b"unsynced!"
    (mounted[0] / "f").write_bytes(b"")
    assert time.monotonic() - began < LEASE_SECONDS, "the lease was waited out"


def test_every_write_that_returns_while_sigterm_is_handled_is_saved(home, mounted):
    program = """
        import itertools
        files = [client.open(f"{path}-{number}", "ab") for number in range(6)]
        for count in itertools.count():
            files[count % 6].write(b"%d\\n" % count)
            os.write(1, b"%d\\n" % count)
    """
    for attempt in range(3):
        process = interpreter(program, f"{home}/{attempt}")
        returned = [process.stdout.readline() for _ in range(100)]
        process.terminate()
        returned += process.stdout.readlines()
        assert process.wait(60) == -signal.SIGTERM
        saved = "".join(path.read_text() for path in mounted[0].glob(f"{attempt}-*"))
        assert set(returned) <= set(saved.splitlines(keepends=True))


def test_a_client_that_connects_while_sigterm_is_handled_loses_no_write(home, mounted):
    program = """
        import itertools
        files = [client.open(f"{path}/large", "wb")]
        files[0].write(bytes(100 << 20))
        os.kill(os.getpid(), signal.SIGTERM)
        for count in itertools.count():
            files.append(catena.Client().open(f"{path}/{count}", "wb"))
            files[-1].write(b"returned")
            os.write(1, b"%d\\n" % count)
    """
    process = interpreter(program, home)
    returned = process.stdout.read().split()
    assert process.wait(60) == -signal.SIGTERM
    assert [name for name in returned if (mounted[0] / name).read_bytes() != b"returned"] == []


def test_a_programs_own_handler_for_sigterm_is_left_alone(home, mounted):
    program = """
        def save(*_):
            with client.open(path, "wb") as file:
                file.write(b"saved")
            sys.exit(5)
        signal.signal(signal.SIGTERM, save)
        client.stat("/")
        os.kill(os.getpid(), signal.SIGTERM)
        input()
    """
    assert interpreter(program, f"{home}/f").wait(60) == 5
    assert (mounted[0] / "f").read_bytes() == b"saved"


def test_a_client_that_is_dropped_lets_go(lab, home):
    before = sockets()
    catena.Client().listdir(home)
    eventually(lambda: not sockets() - before)


STALLS = {
    "read": "reader.read()",
    "batch": "client.read_ranges([(reader, number, 9) for number in range(99)])",
    "write": "writer.write(bytes(400 << 20))",
    "fsync": "writer.write(b'x'); writer.fsync()",
    "read through the proxy": "proxied.read()",
    "connect": "catena.Client('127.0.0.1:1', wait_seconds=None).stat('/')",
}


def test_ctrl_c_ends_a_call_that_is_stalled_and_the_client_goes_on(lab, home, mounted):
    (mounted[0] / "f").write_bytes(b"contents")
    program = """
        reader, writer = client.open(path), client.open(f"{path}{os.getpid()}", "wb")
        proxied = catena.Client(read_proxy=True).open(path)
        print("ready")
        try:
            input()
            print("calling")
            exec(compile(sys.argv[2], "call", "exec"))
        except KeyboardInterrupt:
            print("interrupted")
        input()
        assert proxied.pread(4, 4) == b"ents"
        print(reader.pread(99, 0).decode())
        writer.close()
    """
    processes = {name: interpreter(program, f"{home}/f", call) for name, call in STALLS.items()}
    assert all(process.stdout.readline() == "ready\n" for process in processes.values())
    lab.storage("pause")
    try:
        for name, process in processes.items():
            process.stdin.write("\n")
            assert process.stdout.readline() == "calling\n"
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(0.5)
            process.send_signal(signal.SIGINT)
            assert process.stdout.readline() == "interrupted\n", name
    finally:
        lab.storage("resume")
    for process in processes.values():
        assert process.communicate("\n", timeout=120)[0] == "contents\n" and process.returncode == 0
    lab.run("wait")


def test_a_close_after_an_interrupted_one_makes_the_writes_durable(home, mounted):
    program = """
        import contextlib, fsspec

        class Interrupted:
            def close(self):
                raise KeyboardInterrupt

        plain = client.open(f"{path}/plain", "wb")
        packed = fsspec.filesystem("catena").open(f"{path}/packed", "wb", compression="gzip")
        plain.write(b"tail")
        packed.write(b"tail")
        packed.finish()
        for file, inner in [(plain, plain), (packed, packed._file)]:
            inner._handles.here().value = Interrupted()
            with contextlib.suppress(KeyboardInterrupt):
                file.close()
            file.close()
        os.kill(os.getpid(), signal.SIGKILL)
    """
    assert interpreter(program, home).wait(120) == -signal.SIGKILL
    assert (mounted[0] / "plain").read_bytes() == b"tail"
    assert gzip.decompress((mounted[0] / "packed").read_bytes()) == b"tail"
