"""The Python package in processes whose signals, limits or system calls are not the default ones."""

import os
from importlib.util import find_spec
from textwrap import dedent

import pytest
from harness import MIB, Lab, attempt, expect, known_issue, wait_until, write_file


def output_of(lab: Lab, program: str, *arguments: object, seconds: int = 90) -> str | None:
    """What a Python program has printed, or `None` if it hangs."""
    job = lab.spawn_python(dedent(program), *arguments)
    return job.output().strip() if job.has_ended(seconds) else None


def test_the_proxy_starts_promptly_without_close_range(lab: Lab) -> None:
    # The filter gives ENOSYS for system call 436, so Python does what a build for an old C library does.
    program = """
        import catena, ctypes, errno, struct
        rules = [(0x20, 0, 0, 0), (0x15, 0, 1, 436), (6, 0, 0, 0x50000 | errno.ENOSYS), (6, 0, 0, 0x7FFF0000)]
        code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules))
        PR_SET_SECCOMP, SECCOMP_MODE_FILTER = 22, 2
        header = struct.pack("HP", len(rules), ctypes.addressof(code))
        assert ctypes.CDLL(None).prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, header) == 0
        print(catena.Client(read_proxy=True).open("/shard").read().decode())
    """
    lab.up()
    write_file(lab.path(0, "shard"), b"sample")
    output = output_of(lab, program, seconds=20)
    expect(output is not None, "the first read through the proxy hangs")
    assert output == "sample"


def test_a_forked_worker_reads_under_a_python_that_lacks_memfd_create(lab: Lab) -> None:
    # That is so in conda's, which is built for an old C library.
    program = """
        import os, sys
        del os.memfd_create
        os.environ["TMPDIR"] = sys.argv[1]
        import catena
        if os.fork() == 0:
            print(catena.Client().open("/shard").read().decode())
        else:
            os.wait()
    """
    lab.up()
    write_file(lab.path(0, "shard"), b"sample")
    (temporary := lab.scratch / "temporary").mkdir()
    lab.run("mount", "-t", "tmpfs", "-o", "noexec", "temporary", temporary)
    expect((output := output_of(lab, program, temporary)) == "sample", f"the worker prints {output}")


@pytest.mark.parametrize(("limit", "value"), [("RLIMIT_FSIZE", 10 * MIB), ("RLIMIT_NOFILE", 64)])
def test_a_jobs_resource_limits_do_not_apply_to_another_jobs_reads(lab: Lab, limit: str, value: int) -> None:
    starter = """
        import catena, resource, signal, sys
        resource.setrlimit(getattr(resource, sys.argv[1]), [int(sys.argv[2])] * 2)
        shard = catena.Client(read_proxy=True).open("/shard")
        print("connected")
        signal.pause()
    """
    loaders = """
        import catena
        clients = [catena.Client(read_proxy=True) for _ in range(64)]
        print(*{len(client.open("/shard").read()) for client in clients})
    """
    lab.up()
    write_file(lab.path(0, "shard"), b"x" * MIB)
    first = lab.spawn_python(dedent(starter), limit, value)
    wait_until(lambda: "connected\n" in first.output(), "the first job has started the proxy")
    output = output_of(lab, loaders, seconds=30)
    expect(output == str(MIB), f"the second job gets {output or 'no answer'}")


HANDLERS = {
    "faulthandler": ("faulthandler.register(signal.SIGTERM, chain=True)", ""),
    "second": ("libc.signal(signal.SIGTERM, libc.getpid)", "libc.signal(signal.SIGTERM, libc._exit)"),
}


@pytest.mark.parametrize("handler", HANDLERS)
def test_writes_are_saved_before_any_native_handler_of_sigterm(lab: Lab, handler: str) -> None:
    before_connecting, after_connecting = HANDLERS[handler]
    program = f"""
        import catena, ctypes, faulthandler, signal, time
        libc = ctypes.CDLL(None)
        {before_connecting}
        log = catena.Client().open("/log", "wb")
        {after_connecting}
        log.write(b"line")
        print("written")
        signal.raise_signal(signal.SIGTERM)
        time.sleep(120)
    """
    lab.up()
    assert str(output_of(lab, program)).startswith("written")
    found = attempt(lab.path(0, "log").read_bytes)
    expect(found == b"line", f"the log has {found}")


def test_a_blocked_signal_waits_until_a_checkpoint_is_whole(lab: Lab) -> None:
    program = """
        import catena, os, signal, time
        checkpoint = catena.Client().open("/checkpoint", "wb")
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        checkpoint.write(b"head ")
        print("begun")
        os.kill(os.getpid(), signal.SIGTERM)
        time.sleep(5)
        checkpoint.write(b"tail")
        checkpoint.close()
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])
    """
    lab.up()
    assert str(output_of(lab, program)).startswith("begun")
    found = attempt(lab.path(0, "checkpoint").read_bytes)
    expect(found == b"head tail", f"the checkpoint has {found}")


def test_ctrl_c_does_not_hide_a_loss_below_a_renamed_directory(lab: Lab) -> None:
    writer = """
        import catena, signal
        system = catena.CatenaFileSystem(read_proxy=False)
        shards = [system.open(f"/{number}/shard", "wb") for number in range(50)]
        for shard in shards:
            shard.write(b"weights")
        signal.raise_signal(signal.SIGKILL)
    """
    # The signal must come between meta's answer and the call's return, so each comes a little later.
    publisher = """
        import catena, os, signal, sys, time
        signal.signal(signal.SIGINT, signal.default_int_handler)
        requests, requester = os.pipe()
        if not os.fork():
            os.close(requester)
            while delay := os.read(requests, 1):
                time.sleep(delay[0] * 0.00002)
                os.kill(os.getppid(), signal.SIGINT)
            os._exit(0)
        client, hidden = catena.Client(read_proxy=False), 0
        def is_refused(number):
            try:
                client.rename(f"/{number}", f"/published-{number}")
            except OSError:
                reported[number] = True
            return number in reported
        reported = {}
        for number in map(int, sys.argv[1:]):
            client.stat(f"/{number}")
            try:
                os.write(requester, bytes([number]))
                is_refused(number)
                while True:
                    time.sleep(0.001)
            except KeyboardInterrupt as interrupt:
                hidden += interrupt.__context__ is None and not is_refused(number)
        print(hidden)
    """
    lab.up()
    assert output_of(lab, writer) == ""
    lost = [number for number in range(50) if attempt(lab.path(0, f"{number}/shard").read_bytes) == b""]
    hidden = int(str(output_of(lab, publisher, *lost)))
    expect(hidden == 0, f"{hidden} of {len(lost)} directories were published with no report of their loss")


@pytest.mark.skipif(find_spec("torch") is None, reason="needs PyTorch")
@known_issue("checkpoint-by-url-syncs-the-whole-host", sometimes=True)
def test_a_checkpoint_by_url_does_not_sync_the_whole_host(lab: Lab) -> None:
    program = """
        import torch, torch.distributed.checkpoint as checkpoint
        from unittest import mock
        with mock.patch("os.sync") as sync:
            checkpoint.save({"weights": torch.ones(9)}, checkpoint_id="catena://step", no_dist=True)
        print(sync.call_count)
    """
    lab.up()
    syncs = int(lab.spawn_python(dedent(program)).result(120).stdout)
    expect(syncs == 0, f"saving called sync(2) {syncs} times")


def test_an_exit_amid_writing_threads_leaves_no_report_of_dropped_writes(lab: Lab) -> None:
    program = """
        import catena, os, sys, threading, time
        client, start = catena.Client(), threading.Barrier(5)
        files = [client.open(f"/{number}", "wb") for number in range(4)]
        def fill(file, block=b"x" * (1 << 20)):
            start.wait()
            for _ in range(8):
                file.write(block)
        for file in files:
            threading.Thread(target=fill, args=[file]).start()
        start.wait()
        time.sleep(float(sys.argv[1]))
        os._exit(0)
    """
    lab.up()
    for step in range(20):
        assert lab.spawn_python(dedent(program), step * 0.0004).has_ended(60)
        for number in range(4):
            with lab.path(0, str(number)).open("rb") as file:
                outcome = attempt(os.fsync, file)
            expect(outcome is None, f"a sync after the exit gives {outcome!r}")


def test_a_job_with_a_low_limit_on_file_sizes_can_read(lab: Lab) -> None:
    program = """
        import catena, resource
        resource.setrlimit(resource.RLIMIT_FSIZE, [1 << 20] * 2)
        print(len(catena.Client(read_proxy=True).open("/shard").read()))
    """
    lab.up()
    write_file(lab.path(0, "shard"), b"x" * 4 * MIB)
    expect((output := output_of(lab, program)) == str(4 * MIB), f"the read gives {output}")


def test_no_thread_of_the_package_takes_sigterm(lab: Lab) -> None:
    # Only a process with eight cores starts threads for a large read.
    program = """
        import catena, os, re, signal
        os.sched_setaffinity(0, range(os.cpu_count()))
        client = catena.Client(read_proxy=False)
        client.read_ranges([("/shard", 0, 4 << 20)])
        with client.open("/copy", "wb") as copy:
            copy.write(client.open("/shard").read())
        for thread in set(os.listdir("/proc/self/task")) - {str(os.getpid())}:
            try:
                status = open(f"/proc/self/task/{thread}/status").read()
            except OSError:
                continue
            is_blocked = int(re.search(r"SigBlk:\\s(.*)", status)[1], 16) >> signal.SIGTERM - 1 & 1
            if not is_blocked and "Threads:\\t0" not in status:
                print(status.split()[1])
        print("checked")
    """
    lab.up()
    write_file(lab.path(0, "shard"), b"x" * 8 * MIB)
    expect((output := output_of(lab, program)) == "checked", f"these threads take it: {output}")


@pytest.mark.parametrize(
    "sync", [True, pytest.param(False, marks=known_issue("some-native-sigterm-handlers-lose-writes"))]
)
def test_a_flushed_write_survives_once_native_code_has_restored_the_default(lab: Lab, sync: bool) -> None:
    program = f"""
        import catena, faulthandler, signal
        faulthandler.register(signal.SIGTERM)
        log, local = catena.Client().open("/log", "wb", sync={sync}), open("{lab.scratch}/local", "wb")
        log.write(b"line"), local.write(b"line")
        local.flush()
        if not {sync}:
            log.flush()
        faulthandler.unregister(signal.SIGTERM)
        signal.raise_signal(signal.SIGTERM)
    """
    lab.up()
    assert output_of(lab, program) == ""
    assert (lab.scratch / "local").read_bytes() == b"line"
    found = attempt(lab.path(0, "log").read_bytes)
    expect(found == b"line", f"the log has {found}")
