"""Files and batches, and the mount's promises as they apply to them."""

import contextlib
import ctypes
import errno
import io
import mmap
import os
import random
import re
import signal
import sys
import threading
import types
from concurrent.futures import ThreadPoolExecutor

import numpy
import pytest
from support import MIB, REPOSITORY, Child, eventually, interpreter, noise

import catena


def test_a_file_behaves_as_a_local_one(client, home, tmp_path):
    chance = random.Random(1)
    with client.open(f"{home}/f", "w+b") as ours, open(tmp_path / "f", "w+b") as local:
        for _ in range(1500):
            size = chance.choice([0, 1, 300, 5000, 70_000])
            name, *arguments = chance.choice(
                [
                    ("write", chance.randbytes(size)),
                    ("write", b"x" * size),
                    ("read", size),
                    ("read",),
                    ("readline",),
                    ("readline", size),
                    ("readlines",),
                    ("readinto", bytearray(size)),
                    ("seek", chance.randrange(200_000)),
                    ("seek", size, os.SEEK_CUR),
                    ("seek", 0, os.SEEK_END),
                    ("truncate", chance.randrange(600_000)),
                ]
            )
            assert getattr(ours, name)(*arguments) == getattr(local, name)(*arguments), name
            assert ours.tell() == local.tell()
            local.flush()


def test_iterating_keeps_the_position(client, home):
    with client.open(f"{home}/f", "w+b") as file:
        file.write(b"one\nskipped\n" + b"long" * MIB + b"\nlast")
        file.seek(0)
        lines = iter(file)
        assert next(lines) == b"one\n" and file.read(8) == b"skipped\n"
        assert list(lines) == [b"long" * MIB + b"\n", b"last"]


def test_misuse_is_refused_as_for_a_local_file(client, home):
    with client.open(f"{home}/f", "wb") as writer, client.open(f"{home}/f") as reader:
        pytest.raises(io.UnsupportedOperation, writer.read, 1)
        pytest.raises(io.UnsupportedOperation, reader.write, b"x")
        pytest.raises(TypeError, reader.readinto, b"immutable")
        pytest.raises(TypeError, reader.readinto, 4)
        assert pytest.raises(OSError, reader.seek, -1).value.errno == errno.EINVAL
        assert pytest.raises(OSError, writer.pwrite, b"xx", (1 << 63) - 1).value.errno == errno.EFBIG
        assert reader.read(1 << 60) == b""
    pytest.raises(ValueError, reader.read)
    pytest.raises(ValueError, client.open, f"{home}/f", "r")
    assert pytest.raises(FileNotFoundError, client.open, f"{home}/no").value.filename == f"{home}/no"


def test_a_write_is_visible_everywhere_once_it_returns(client, other, home, mounted):
    with client.open(f"{home}/f", "w+b") as ours, other.open(f"{home}/f", "r+b") as theirs:
        with open(mounted[0] / "f", "r+b", buffering=0) as mount:
            writers = [ours.pwrite, theirs.pwrite, lambda data, at: os.pwrite(mount.fileno(), data, at)]
            for step in range(60):
                data = noise(100 + step, step)
                writers[step % 3](data, 0)
                assert ours.pread(999, 0) == theirs.pread(999, 0) == os.pread(mount.fileno(), 999, 0) == data
                assert ours.size == other.stat(f"{home}/f").st_size == len(data)


@pytest.mark.parametrize("finish", ["file.close()", "file.fsync()", "client.rename(path, path + '2')"])
def test_what_was_made_durable_outlives_its_writer(home, mounted, finish):
    program = (
        f"file = client.open(path, 'wb'); file.write(b'x' * 5_000_000); {finish}; os.kill(os.getpid(), 9)"
    )
    assert interpreter(program, f"{home}/f").wait(60) == -signal.SIGKILL
    assert [path.read_bytes() for path in mounted[0].iterdir()] == [b"x" * 5_000_000]


def test_appends_from_many_hosts_land_once_whole_and_where_they_say(client, home):
    def append(writer):
        with catena.Client() as host, host.open(f"{home}/log", "ab") as log:
            records = [noise(1 + number * 37, (writer << 16) + number) for number in range(100)]
            return [(log.append(record), record) for record in records]

    with ThreadPoolExecutor() as pool:
        landed = list(pool.map(append, range(4)))
    assert all(records == sorted(records) for records in landed)
    with client.open(f"{home}/log") as log:
        for offset, record in sorted(sum(landed, [])):
            assert (log.tell(), log.read(len(record))) == (offset, record)
        assert log.read() == b""


def test_a_writer_that_lost_its_lease_is_told_by_every_later_call(home, mounted):
    program = """
        file = client.open(path, "wb")
        file.write(b"never synced")
        os.kill(os.getpid(), signal.SIGSTOP)
        for call in (file.fsync, lambda: file.write(b"more"), lambda: file.truncate(0), file.close):
            try:
                call()
            except OSError as error:
                print(error.errno)
    """
    writer = interpreter(program, f"{home}/f")
    os.waitpid(writer.pid, os.WUNTRACED)
    (mounted[0] / "f").write_bytes(b"newer")
    writer.send_signal(signal.SIGCONT)
    assert writer.communicate(timeout=60)[0].split() == [str(errno.EIO)] * 4
    assert (mounted[1] / "f").read_bytes() == b"newer"


def test_dropped_writes_are_reported_through_a_new_file_until_a_sync_has_said_so(home, mounted):
    program = """
        file = client.open(path, "wb")
        file.write(b"never synced")
        os.kill(os.getpid(), signal.SIGSTOP)
        rename = lambda: client.rename(path, path + ".done")
        close, sync = lambda: client.open(path, "ab").close(), lambda: client.open(path).fsync()
        for call in (file.close, rename, close, sync, sync, close, rename):
            try:
                print(call() or 0)
            except OSError as error:
                print(error.errno)
    """
    writer = interpreter(program, f"{home}/f")
    os.waitpid(writer.pid, os.WUNTRACED)
    assert (mounted[0] / "f").read_bytes() == b""
    writer.send_signal(signal.SIGCONT)
    assert writer.communicate(timeout=60)[0].split() == [str(errno.EIO)] * 4 + ["0"] * 3


def test_a_batch_fills_every_kind_of_buffer(client, home, mounted):
    data, path = noise(41 * MIB + 3), f"{home}/f"
    (mounted[0] / "f").write_bytes(data)
    rows, floats, whole = numpy.zeros((3, MIB), "u1"), numpy.zeros((7, 11), "f4"), bytearray(80 * MIB)
    with client.open(path) as file:
        ranges = [(file, 4 * MIB - 5 + number, row) for number, row in enumerate(rows)]
        ranges += [(path, 9, floats), (f"catena:/{path}", 1, whole), (file, 3, bytearray())]
        ranges += [(file, len(data) - 2, memoryview(bytearray(9))), (file, 1 << 50, bytearray(9))]
        filled = client.read_into(ranges)
    assert filled == [MIB] * 3 + [floats.nbytes, len(data) - 1, 0, 2, 0]
    for (_, offset, buffer), length in zip(ranges, filled, strict=True):
        assert bytes(buffer)[:length] == data[offset : offset + length]
    assert not any(whole[len(data) :])
    assert client.read_ranges([(path, 5, 1), (path, 0, 0), (path, 7, 99 * MIB)]) == [data[5:6], b"", data[7:]]


def test_a_batch_refuses_buffers_that_it_could_not_fill_rightly(client, home, mounted):
    (mounted[0] / "f").write_bytes(bytes(100))
    array = numpy.zeros(100, "u1")
    for buffers in ([array[:60], array[59:]], [array[::2]]):
        with pytest.raises(ValueError):
            client.read_into((f"{home}/f", 0, buffer) for buffer in buffers)


def test_python_runs_while_a_batch_waits_and_cannot_move_its_buffer(lab, client, home, mounted):
    (mounted[0] / "f").write_bytes(noise(MIB))
    buffer = bytearray(MIB)

    def is_pinned():
        try:
            buffer.append(0)
        except BufferError:
            return True

    with client.open(f"{home}/f") as file, ThreadPoolExecutor() as pool:
        lab.storage("pause")
        try:
            batch = pool.submit(client.read_into, [(file, 0, buffer)])
            eventually(is_pinned)
            assert not batch.done()
        finally:
            lab.storage("resume")
        assert batch.result() == [MIB] and buffer[:MIB] == noise(MIB)
    lab.run("wait")


def test_losing_a_server_gives_no_error_and_no_wrong_byte(lab, client, other, home):
    data, stop = noise(48 * MIB), threading.Event()
    with client.open(f"{home}/corpus", "wb") as file:
        file.write(data)
    progress = [0, 0]

    def read():
        buffers = [bytearray(3 * MIB) for _ in range(8)]
        while not stop.is_set():
            ranges = [(f"{home}/corpus", random.randrange(45 * MIB), buffer) for buffer in buffers]
            client.read_into(ranges)
            assert all(buffer == data[at : at + 3 * MIB] for _, at, buffer in ranges)
            progress[0] += 1

    def checkpoint():
        while not stop.is_set():
            with client.open(f"{home}/new", "wb") as file:
                file.write(contents := data[progress[1] :][: 20 * MIB])
            client.rename(f"{home}/new", f"{home}/latest")
            assert other.read_ranges([(f"{home}/latest", 0, 21 * MIB)]) == [contents]
            progress[1] += 1

    def advance():
        goal = [count + 3 for count in progress]
        eventually(lambda: any(job.done() for job in jobs) or all(map(int.__ge__, progress, goal)))

    with ThreadPoolExecutor() as pool:
        jobs = [pool.submit(read), pool.submit(checkpoint)]
        try:
            advance()
            lab.run("kill", "storage-1")
            advance()
        finally:
            stop.set()
            lab.run("start", "storage-1")
        for job in jobs:
            job.result()
    lab.run("wait")


def test_signals_that_are_handled_disturb_no_call(client, home):
    def work():
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
        for round in range(5):
            with client.open(f"{home}/{round}", "wb") as file:
                file.write(data := noise(9 * MIB, round))
            assert client.read_ranges([(f"{home}/{round}", 0, 9 * MIB)]) == [data]
        signal.setitimer(signal.ITIMER_REAL, 0)

    Child(work).result()


@pytest.mark.parametrize("handler_raises", [False, True])
def test_a_write_after_a_signal_does_not_replace_the_one_before(client, home, handler_raises):
    path, data, handled = f"{home}/f", noise(16 * MIB, 1), []

    def work():
        def on_signal(*_):
            if handler_raises:
                raise TimeoutError
            handled.append(file.write(b"preempted"))

        signal.signal(signal.SIGALRM, on_signal)
        with client.open(path, "wb") as file:
            try:
                signal.setitimer(signal.ITIMER_REAL, 0.001)  # It usually arrives during the write.
                file.write(data)
                while not handled:
                    pass
            except TimeoutError:
                file.write(b"preempted")

    Child(work).result()
    with client.open(path) as file:
        is_right = file.read() in (data + b"preempted", b"preempted" + data * (not handler_raises))
    assert is_right


def test_a_buffer_around_a_file_is_stored_once_although_a_signal_handler_raises(client, home):
    def work():
        def on_signal(*_):
            raise TimeoutError

        signal.signal(signal.SIGALRM, on_signal)
        with io.BufferedWriter(client.open(f"{home}/f", "wb"), 32 * MIB) as file:
            file.write(bytes(16 * MIB))
            with contextlib.suppress(TimeoutError):
                signal.setitimer(signal.ITIMER_REAL, 0.001)  # It usually arrives during the flush.
                file.flush()
                while True:
                    pass

    Child(work).result()
    assert client.stat(f"{home}/f").st_size == 16 * MIB


def test_a_read_fails_if_a_signal_handler_has_moved_its_position(client, home, monkeypatch):
    with client.open(f"{home}/f", "w+b") as file:
        file.write(b"first\nsecond\n")
        pread = file.pread
        monkeypatch.setattr(file, "pread", lambda *arguments: (pread(*arguments), file.seek(6))[0])
        for read in (file.read, file.readline, lambda: next(iter(file))):
            file.seek(0)
            with pytest.raises(RuntimeError, match="reentrant"):
                read()
            assert file.tell() == 6


@pytest.mark.parametrize("name", ["numpy", "torch"])
def test_a_file_can_be_written_while_another_thread_imports_a_library(client, home, monkeypatch, name):
    with client.open(f"{home}/f", "wb") as file, monkeypatch.context() as patch:
        patch.setitem(sys.modules, name, types.ModuleType(name))
        assert file.write(b"line") == 4


def test_the_examples_in_the_guide_run(lab):
    guide = (REPOSITORY / "docs/python.md").read_text()
    exec("\n".join(re.findall(r"```python\n(.*?)```", guide, re.DOTALL)), {})
    assert (lab.mounts[0] / "run/log.1").read_text() == "loss 0.25\n"


def test_a_wrong_setting_says_what_to_do(lab, monkeypatch, tmp_path):
    with pytest.raises(TimeoutError, match="127.0.0.1:1"):
        catena.Client("127.0.0.1:1", wait_seconds=1).stat("/")
    with pytest.raises(ValueError, match="IP:PORT"):
        catena.Client("nowhere").stat("/")
    with pytest.raises(OSError, match="cannot use the credentials"):
        catena.Client(credentials=tmp_path / "absent.pem").stat("/")
    monkeypatch.delenv("CATENA_MANAGERS")
    with pytest.raises(ValueError, match="CATENA_MANAGERS"):
        catena.Client()


def test_threads_that_iterate_over_one_file_get_each_line_once(client, home, mounted):
    lines = [b"%d %s\n" % (number, b"-" * (number % 70)) for number in range(150_000)]
    (mounted[0] / "f").write_bytes(b"".join(lines))
    with client.open(f"{home}/f") as file, ThreadPoolExecutor(4) as pool:
        taken = list(pool.map(list, [file] * 4))
    assert sorted(line for share in taken for line in share) == sorted(lines)


@pytest.mark.parametrize("through", ["the package", "a mount"])
def test_iteration_sees_what_the_same_file_has_changed(client, home, mounted, through):
    (mounted[0] / "f").write_bytes(b"1\n2\n3\n4\n")
    with (
        client.open(f"{home}/f", "r+b") if through == "the package" else open(mounted[0] / "f", "r+b") as file
    ):
        lines = iter(file)
        assert next(lines) == b"1\n"
        file.write(b"X")
        file.seek(2)
        assert next(lines) == b"X\n"
        file.truncate(6)
        assert list(lines) == [b"3\n"]


@pytest.mark.parametrize("grown", [b"step 100", b"step 100" * 99_999], ids=["a little", "much"])
def test_a_file_that_grows_after_its_size_was_asked_for_is_read_whole(fs, home, mounted, monkeypatch, grown):
    path, real_stat = f"{home}/latest", catena.File.stat

    def stat_and_grow(file):
        status = real_stat(file)
        (mounted[0] / "latest").write_bytes(grown)
        return status

    monkeypatch.setattr(catena.File, "stat", stat_and_grow)
    for read, part in [
        (lambda: fs.open(path).read(), slice(None)),
        (lambda: fs.cat_file(path), slice(None)),
        (lambda: fs.cat_file(path, 2, 50_000), slice(2, 50_000)),
        (lambda: fs.cat_file(path, -3), slice(-3, None)),
        (lambda: fs.cat_ranges([path], 0, None)[0], slice(None)),
        (lambda: fs.cat_ranges([path], 2, 50_000)[0], slice(2, 50_000)),
        (lambda: fs.cat_ranges([path], -5, -1)[0], slice(-5, -1)),
    ]:
        (mounted[0] / "latest").write_bytes(b"step 99")
        assert read() in (b"step 99"[part], grown[part])


@pytest.mark.parametrize(
    "call, expected",
    [
        ("file.append(memoryview(mapping)[:5000])", lambda data: b"new" + data[3:] + b"new" + data[3:5000]),
        (
            "file.pread_into(memoryview(mapping)[65536:65539], 0); mapping.flush()",
            lambda data: b"new" + data[3:65536] + b"new" + data[65539:],
        ),
    ],
    ids=["write", "read"],
)
def test_a_buffer_may_be_a_mapping_of_the_same_file(home, mounted, call, expected):
    (mounted[1] / "f").write_bytes(data := noise(MIB))
    program = f"""
        import mmap
        with open(sys.argv[2], "r+b") as mounted, client.open(path, "r+b") as file:
            mapping = mmap.mmap(mounted.fileno(), 0)
            file.write(b"new")
            {call}
    """
    with interpreter(program, f"{home}/f", mounted[0] / "f") as process:
        try:
            assert process.wait(60) == 0
        finally:
            process.kill()
    assert (mounted[1] / "f").read_bytes() == expected(data)


def test_a_reader_may_read_into_a_mapping_of_the_same_file(home, mounted):
    (mounted[1] / "f").write_bytes(data := noise(8 * MIB))
    program = """
        import mmap
        with open(sys.argv[2], "r+b") as mounted, client.open(path) as file:
            mapping = mmap.mmap(mounted.fileno(), 0)
            assert file.pread_into(memoryview(mapping)[4 << 20 : 5 << 20], 0) == 1 << 20
            mapping.flush()
    """
    with interpreter(program, f"{home}/f", mounted[0] / "f") as process:
        try:
            assert process.wait(60) == 0
        finally:
            process.kill()
    assert (mounted[1] / "f").read_bytes() == data[: 4 * MIB] + data[:MIB] + data[5 * MIB :]


@pytest.mark.parametrize("length", [1000, 17 * MIB])
@pytest.mark.parametrize("source, target", [(100, 0), (0, 100)])
def test_a_read_may_move_bytes_within_a_mapping_of_its_file(home, mounted, length, source, target):
    (mounted[1] / "f").write_bytes(data := noise(length + 100))
    program = f"""
        import numpy
        mapping = numpy.memmap(sys.argv[2])
        with client.open(path) as file:
            assert file.pread_into(numpy.asarray(mapping)[{target} : {target + length}], {source}) == {length}
        mapping.flush()
    """
    with interpreter(program, f"{home}/f", mounted[0] / "f") as process:
        try:
            assert process.wait(120) == 0
        finally:
            process.kill()
    expected = data[:target] + data[source : source + length] + data[target + length :]
    assert (mounted[1] / "f").read_bytes() == expected


def test_a_read_to_the_end_does_not_ask_the_kernel_for_the_mappings(client, home, mounted):
    (mounted[0] / "f").write_bytes(b"data")
    libc, in_open = ctypes.CDLL(None), 0x20
    with client.open(f"{home}/f") as file, open(libc.inotify_init1(os.O_NONBLOCK), "rb", 0) as opens:
        # An open file keeps its inode, which /proc could otherwise replace.
        with open("/proc/self/maps") as maps:
            assert libc.inotify_add_watch(opens.fileno(), maps.name.encode(), in_open) >= 0
            assert file.read() == b"data"
            assert not opens.read(4096)
            file.pread_into(mmap.mmap(-1, 4), 0)
            assert opens.read(4096)


def drop_a_write(home, mounted, then):
    """Runs `then` in a process whose write to `path` was dropped. Returns what each `attempt` there gave."""
    program = f"""
        import time
        def attempt(call, *arguments):
            try:
                print(call(*arguments) or 0)
            except OSError as error:
                print(error.errno)
        file = client.open(path, "wb")
        file.write(b"never synced")
        os.kill(os.getpid(), signal.SIGSTOP)
        attempt(file.close)
        time.sleep(1)  # The client stops watching the file.
        {then}
    """
    writer = interpreter(program, f"{home}/f")
    os.waitpid(writer.pid, os.WUNTRACED)
    assert (mounted[0] / "f").read_bytes() == b""
    writer.send_signal(signal.SIGCONT)
    closing, *others = map(int, writer.communicate(timeout=60)[0].split())
    assert closing == errno.EIO
    return others


def test_no_client_publishes_a_file_whose_writes_another_client_dropped(home, mounted):
    assert drop_a_write(home, mounted, 'attempt(catena.Client().rename, path, path + ".done")') == [errno.EIO]


def test_closing_a_client_reports_writes_that_were_dropped_earlier(home, mounted):
    assert drop_a_write(home, mounted, "attempt(client.close)") == [errno.EIO]


def test_scalars_ctypes_objects_and_arrays_of_times_are_buffers(client, home):
    buffers = [numpy.array(1.0), ctypes.c_uint64(1), (ctypes.c_int32 * 2)(), numpy.zeros(1, "M8[s]")]
    with client.open(f"{home}/file", "w+b") as file:
        for buffer in buffers:
            file.pwrite(data := os.urandom(8), 0)
            assert (file.pread_into(buffer, 0), file.pwrite(buffer, 8)) == (8, 8)
            assert file.pread(8, 8) == data
