"""The read proxy, through which all but the first process of a host read."""

import dataclasses
import errno
import json
import os
import pathlib
import select
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import LEASE_SECONDS, MIB, Child, eventually, interpreter, noise, proxy_process

import catena
from catena import _proxy


@pytest.fixture
def proxied(lab):
    with catena.Client(read_proxy=True) as client:
        yield client


def sessions(lab):
    status = subprocess.run([lab.binary, "status", lab.directory, "--json"], stdout=subprocess.PIPE).stdout
    return sum(meta["usage"]["sessions"] for meta in json.loads(status)["metas"] if meta["usage"])


def test_loaders_open_no_sessions_and_killed_ones_delay_nobody(lab, client, home, mounted):
    client.stat("/")
    # The status lags behind the joins.
    eventually(lambda: sessions(lab) > len(mounted))
    time.sleep(1)
    before = sessions(lab)
    for epoch in range(2):
        began = time.monotonic()
        (mounted[0] / "f").write_text(f"epoch {epoch}")
        assert time.monotonic() - began < LEASE_SECONDS, "a lease was waited out"
        program = "file = client.open(path); print(file.read().decode()); input()"
        loaders = [interpreter(program, f"{home}/f") for _ in range(6)]
        assert [loader.stdout.readline() for loader in loaders] == [f"epoch {epoch}\n"] * 6
        time.sleep(0.5)
        assert sessions(lab) <= before + 1
        for loader in loaders:
            loader.kill()
            loader.wait()


def test_every_call_that_reads_gives_what_a_client_would(proxied, client, home, mounted):
    data = noise(21 * MIB)
    (mounted[0] / "f").write_bytes(data)
    os.utime(mounted[0] / "f", (-1.5, -1.5))
    (mounted[0] / "link").symlink_to("f")
    ranges = [(5, 0), (5, 100), (3 * MIB, 2 * MIB), (1, 30 * MIB), (21 * MIB - 9, MIB), (22 * MIB, MIB)]
    found = proxied.read_ranges([(f"{home}/link", *range_) for range_ in ranges])
    assert found == [data[at : at + length] for at, length in ranges]
    assert proxied.scan(home) == client.scan(home) and proxied.readlink(f"{home}/link") == "f"
    assert proxied.stat(f"{home}/f").st_mtime == -1.5
    pytest.raises(FileNotFoundError, proxied.open, f"{home}/absent")
    with proxied.open(f"{home}/f") as file:
        for number in range(3):
            with open(mounted[1] / "f", "r+b") as writer:
                writer.write(b"%d" % number)
            assert file.pread(1, 0) == b"%d" % number
        proxied.unlink(f"{home}/f")
        time.sleep(1.5)
        assert file.pread(MIB, MIB) == data[MIB : 2 * MIB]


def test_a_large_batch_fills_unaligned_buffers_and_nothing_between_them(proxied, home, mounted):
    data = noise(9 * MIB)
    (mounted[0] / "f").write_bytes(data)
    found, expected = bytearray(54 * MIB), bytearray(54 * MIB)
    batch, lengths = [], []
    for number, offset in enumerate([0, 1, 31, MIB + 7, 9 * MIB - 50, 9 * MIB]):
        start, length = number * (9 * MIB + 5), 8 * MIB + number
        batch.append((f"{home}/f", offset, memoryview(found)[start : start + length]))
        lengths.append(len(part := data[offset : offset + length]))
        expected[start : start + len(part)] = part
    assert proxied.read_into(batch) == lengths
    assert found == expected


def test_open_files_outlive_the_proxy_or_give_eio(proxied, home, mounted):
    for name in ["kept", "deleted"]:
        (mounted[0] / name).write_bytes(noise(MIB))
    with proxied.open(f"{home}/kept") as kept, proxied.open(f"{home}/deleted") as deleted:
        assert kept.read() == noise(MIB)
        os.kill(first := proxy_process(proxied), signal.SIGTERM)
        (mounted[0] / "deleted").unlink()
        (mounted[0] / "kept").rename(mounted[0] / "moved")
        time.sleep(2)
        assert kept.pread(MIB, 0) == noise(MIB) and proxy_process(proxied) != first
        assert pytest.raises(OSError, deleted.read, 9).value.errno == errno.EIO


def test_a_proxy_that_is_terminated_fails_no_read_on_its_way_out(proxied, home, mounted):
    (mounted[0] / "f").write_bytes(data := noise(MIB))
    stop = threading.Event()

    def keep_reading(file):
        while not stop.is_set():
            assert file.pread(MIB, 0) == data and proxied.listdir(home) == ["f"]

    with proxied.open(f"{home}/f") as file, ThreadPoolExecutor(8) as pool:
        readers = [pool.submit(keep_reading, file) for _ in range(8)]
        try:
            for _ in range(5):
                ended = os.pidfd_open(proxy := proxy_process(proxied))
                os.kill(proxy, signal.SIGTERM)
                assert select.select([ended], [], [], 60)[0]
                os.close(ended)
                assert file.pread(MIB, 0) == data
        finally:
            stop.set()
        for reader in readers:
            reader.result()
        assert file._handle().is_proxied


def test_a_paused_proxy_gives_nothing_stale(proxied, home, mounted):
    (mounted[0] / "f").write_bytes(b"old")
    with proxied.open(f"{home}/f") as file:
        assert file.read() == b"old"
        os.kill(proxy := proxy_process(proxied), signal.SIGSTOP)
        try:
            (mounted[0] / "f").write_bytes(b"new")
            reader = Child(lambda: file.pread(9, 0))
        finally:
            os.kill(proxy, signal.SIGCONT)
        assert file.pread(9, 0) == reader.result() == b"new"


def test_a_proxy_that_reaches_no_cluster_says_why_and_ends(lab):
    client = catena.Client("127.0.0.1:1", wait_seconds=1, read_proxy=True)
    pytest.raises(TimeoutError, client.stat, "/")

    def is_gone():
        with socket.socket(socket.AF_UNIX) as probe:
            time.sleep(0.2)
            return probe.connect_ex(str(_proxy._socket_path(client._settings))) == errno.ECONNREFUSED

    eventually(is_gone)


def test_loaders_that_wait_out_an_outage_do_not_keep_alive_the_proxy_that_gave_up(lab, monkeypatch, tmp_path):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    with catena.Client(wait_seconds=None, read_proxy=False) as client:
        client.stat("/")
        client._settings = dataclasses.replace(client._settings, wait_seconds=1, read_proxy=True)
        lab.run("pause", "manager-0")
        try:
            loaders = [Child(lambda: client.stat("/").st_ino) for _ in range(3)]
            time.sleep(3)
        finally:
            lab.run("resume", "manager-0")
        assert [loader.result() for loader in loaders] == [client.stat("/").st_ino] * 3
    lab.run("wait")


def test_a_sync_through_the_proxy_covers_the_writes_of_its_process(home, mounted):
    (mounted[0] / "f").write_bytes(b"old,")
    program = """
        client = catena.Client(read_proxy=True)
        reader, writer = client.open(path), client.open(path, "ab")
        writer.write(b"new")
        reader.fsync()
        os.kill(os.getpid(), signal.SIGKILL)
    """
    assert interpreter(program, f"{home}/f").wait(60) == -signal.SIGKILL
    assert (mounted[0] / "f").read_bytes() == b"old,new"


@pytest.mark.parametrize("is_blocked", [False, True], ids=["removed", "replaced by a file"])
def test_reads_go_on_after_a_cleaner_has_removed_the_proxys_directory(
    home, mounted, monkeypatch, request, is_blocked
):
    temporary = tempfile.TemporaryDirectory()
    request.addfinalizer(temporary.cleanup)
    monkeypatch.setattr(tempfile, "tempdir", temporary.name)
    (mounted[0] / "f").write_bytes(data := noise(MIB))
    with catena.Client(read_proxy=True) as client, client.open(f"{home}/f") as file:
        others = [client.open(f"{home}/f") for _ in range(3)]
        proxy, directory = proxy_process(client), _proxy._socket_path(client._settings).parent
        shutil.rmtree(directory)
        if is_blocked:
            directory.touch()
        ended = os.pidfd_open(proxy)
        os.kill(proxy, signal.SIGTERM)
        assert select.select([ended], [], [], 60)[0]
        os.close(ended)
        assert client.stat(f"{home}/f").st_size == others[0].size == MIB
        assert client.read_ranges([(others[1], 5, 9)]) == [data[5:14]] and file.read() == data
        assert file._handle().is_proxied != is_blocked
        for other in others:
            other.close()


def test_small_reads_in_a_row_see_each_write_that_has_returned(
    proxied: catena.Client, home: str, mounted: list[pathlib.Path]
) -> None:
    (path := mounted[0] / "shard").write_bytes(data := os.urandom(MIB + 7))
    with proxied.open(f"{home}/shard") as file:
        for _ in range(20):
            file.seek(0)
            assert b"".join(file.read(10_001) for _ in range(12)) == data[:120_012]
            with path.open("r+b") as writer:
                writer.write((data := os.urandom(150_000) + data[150_000:])[:150_000])
            assert b"".join(iter(lambda: file.read(10_001), b"")) == data[120_012:]
