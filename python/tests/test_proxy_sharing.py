"""One job's trouble does not reach another job, or outlast its cause, through the read proxy."""

import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from support import MIB, eventually, interpreter


@pytest.fixture(autouse=True)
def own_proxy(lab: Any, monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    with tempfile.TemporaryDirectory() as directory:
        monkeypatch.setenv("TMPDIR", directory)
        yield


def test_many_calls_that_wait_for_one_volume_delay_no_read_of_another(
    lab: Any, home: str, mounted: list[Path]
) -> None:
    (mounted[0] / "f").write_bytes(b"contents")
    program = """
        import threading
        client = catena.Client(read_proxy=True)
        client.stat("/volume-1")
        print("connected")
        input()
        for _ in range(600):
            threading.Thread(target=client.listdir, args=["/volume-1"], daemon=True).start()
        input()
        print(client.open(path).read().decode())
        os._exit(0)
    """
    process = interpreter(program, f"{home}/f")
    assert process.stdout.readline() == "connected\n"
    lab.run("pause", "meta-1")
    try:
        process.stdin.write("\n")
        eventually(lambda: len(list(Path(f"/proc/{process.pid}/fd").iterdir())) > 600)
        assert process.communicate("\n", timeout=30)[0] == "contents\n"
    finally:
        lab.run("resume", "meta-1")


def test_large_reads_work_again_after_one_has_found_no_free_descriptor(
    home: str, mounted: list[Path]
) -> None:
    (mounted[0] / "f").write_bytes(bytes(MIB))
    program = """
        import resource
        file, limits = catena.Client(read_proxy=True).open(path), resource.getrlimit(resource.RLIMIT_NOFILE)
        for limit in (3, limits[0]):
            resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limits[1]))
            try:
                print(len(file.pread(1 << 20, 0)))
            except OSError:
                print("failed")
    """
    assert interpreter(program, f"{home}/f").communicate(timeout=60)[0].split() == ["failed", str(MIB)]


def test_a_job_waits_for_its_own_limit_although_another_has_started_the_proxy() -> None:
    program = """
        import time
        began = time.monotonic()
        try:
            catena.Client("127.0.0.1:1", read_proxy=True, wait_seconds=int(path)).stat("/")
        except TimeoutError:
            print(time.monotonic() - began)
    """
    hasty = interpreter(program, "3")
    eventually(lambda: list(Path(os.environ["TMPDIR"]).glob("*/*.start")))
    assert float(interpreter(program, "6").communicate(timeout=60)[0]) >= 6
    assert hasty.wait(60) == 0


def test_a_process_in_another_pid_namespace_reads_through_the_proxy(home: str, mounted: list[Path]) -> None:
    (mounted[0] / "f").write_bytes(b"contents")
    program = "import catena, sys; file = catena.Client(read_proxy=True).open(sys.argv[1])\n"
    starter = interpreter(program + "print('started'); input()", f"{home}/f")
    assert starter.stdout.readline() == "started\n"
    program += "print(file.read().decode(), file._handle().is_proxied)"
    command = ["unshare", "--pid", "--fork", sys.executable, "-c", program, f"{home}/f"]
    assert subprocess.check_output(command, text=True, timeout=60) == "contents True\n"
    starter.communicate("\n", timeout=60)
