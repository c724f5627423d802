"""A real cluster, driven through `catena lab` and the operator's commands."""

import contextlib
import importlib
import json
import os
import shlex
import shutil
import signal
import sys
import time
import urllib.request
from collections.abc import Sequence
from pathlib import Path

import pytest

from .calls import in_thread, wait_until
from .commands import Command

COMMAND_SECONDS = 120


class Lab:
    """Nodes have the names that `catena lab` gives them, such as "storage-0" and "mount-1"."""

    def __init__(self, scratch):
        self.scratch = scratch
        self.directory = scratch / "lab"
        self.binary = scratch / "catena"
        self.options: list[str] = []  # For each `up`, besides its own.
        self._forgotten = {}

    def up(self, *options, servers=3, drives=1, mounts=2, cache_mib=64):
        """Starts a new cluster."""
        sizes = [
            f"--servers={servers}",
            f"--drives={drives}",
            f"--mounts={mounts}",
            f"--cache-mib={cache_mib}",
        ]
        self.do("up", *sizes, *self.options, *options)
        os.environ.update(setting.split("=", 1) for setting in shlex.split(self.do("env").stdout)[1:])

    def use_previous_release(self) -> Path:
        """From now on, nodes and commands are the previous release's. Returns this release's program."""
        if "CATENA_PREVIOUS_BINARY" not in os.environ:
            pytest.skip("needs the previous release, which scripts/build-previous-release builds")
        new, self.binary = self.binary, Path(os.environ["CATENA_PREVIOUS_BINARY"]).resolve()
        return new

    # Programs

    def spawn(self, *words, **options):
        """Starts any program, with an optional `user`, `directory`, or additions to the `environment`."""
        return Command(words, **options)

    def run(self, *words, check=True, seconds=COMMAND_SECONDS, **options):
        """Runs any program, and returns its `status`, `stdout` and `stderr`."""
        command, line = self.spawn(*words, **options), shlex.join(map(str, words))
        assert command.has_ended(seconds), f"{line} did not end in {seconds} s: {command.output()}"
        finished = command.result()
        assert finished.status == 0 or not check, f"{line} failed: {command.output()}"
        return finished

    def catena(self, *words, **options):
        return self.run(self.binary, *words, **options)

    def admin(self, command, *words, **options):
        """An operator's command on this cluster, as in `admin("restore volume", "--from", backup)`."""
        return self.catena(*command.split(), self.directory, *words, **options)

    def do(self, verb, *words, **options):
        """`catena lab VERB`, as in `do("cut", "mount-0", "--from", "meta-0")`."""
        return self.admin(f"lab {verb}", *words, **options)

    def package(self):
        """The Python package, whose clients find this cluster."""
        return importlib.import_module("catena")

    def spawn_python(self, program, *arguments, **options):
        """Starts a new interpreter, for a test of how a program that uses the package starts or exits."""
        return self.spawn(sys.executable, "-u", "-c", program, *arguments, **options)

    def spawn_mount(self, point: Path, *flags: str, under: Sequence[str] = ()) -> Command:
        """Starts a mount that is no node of the lab. `under` is a command that runs it, such as `unshare`."""
        point.mkdir(exist_ok=True)
        cluster = [
            "--managers",
            self.flag("meta-0", "--managers"),
            "--credentials",
            self.credentials("client"),
        ]
        return self.spawn(*under, self.binary, "mount", *cluster, "--cache-mib=64", *flags, point)

    def mount(self, point: Path, *flags: str, under: Sequence[str] = ()) -> Command:
        """As `spawn_mount`, and waits until it has mounted."""
        mount = self.spawn_mount(point, *flags, under=under)
        wait_until(lambda: mount.has_ended() or "mounted on" in mount.output(), "the mount starts")
        assert not mount.has_ended(), mount.output()
        return mount

    # Places

    def path(self, mount, name=""):
        return self.directory / "mnt" / str(mount) / name

    def paths(self, name):
        """The same name on each mount."""
        return [self.path(mount, name) for mount in range(self.plan()["mounts"])]

    def data(self, node):
        return self.directory / "data" / node

    def drive(self, server, number=0):
        return self.data(server) / f"drive-{number}"

    def credentials(self, role):
        return self.directory / "credentials" / f"{role}.pem"

    # What the cluster is doing

    def plan(self):
        return json.loads((self.directory / "lab.json").read_text())

    def servers(self):
        return [f"storage-{number}" for number in range(self.plan()["servers"])]

    def pid(self, node):
        """For a mount, this is its serving process."""
        return int(wait_until((self.directory / "pid" / node).read_text, f"{node} has a process").split()[0])

    def supervisor(self, mount):
        return int(process_fields(self.pid(mount))[1])

    def is_running(self, node):
        """Whether any of its threads is left, and so may still hold its ports and locks."""
        try:
            pid, first = self.pid(node), json.loads((self.directory / "run" / node).read_text())["process"]
            fields = process_fields(pid)
        except (FileNotFoundError, ProcessLookupError):
            return False
        state, (session, threads, start_tick) = fields[0], (int(fields[it]) for it in (3, 17, 19))
        # A busy machine reuses an id within seconds. A node's processes are in the session of its first.
        is_ours = session == first["id"] and (pid != session or start_tick == first["start_tick"])
        return is_ours and (state not in "ZX" or threads > 1)

    def time_waits_for_a_core(self, *nodes):
        """Returns a function that gives how long, from now on, the nodes' threads have waited for a core.

        Threads wait side by side, so each second counts for at most a second.
        """
        pids, intervals = [self.pid(node) for node in nodes], []

        def watch():
            before, began = waits_for_a_core(pids), time.monotonic()
            while True:
                time.sleep(1)
                after, now = waits_for_a_core(pids), time.monotonic()
                waited = sum(max(seconds - before.get(thread, 0), 0) for thread, seconds in after.items())
                intervals.append(min(waited, now - began))
                before, began = after, now

        in_thread(watch)
        # Threads that have ended excuse nothing.
        return lambda: min(sum(intervals), sum(waits_for_a_core(pids).values()))

    def command_line(self, node):
        return Path(f"/proc/{self.pid(node)}/cmdline").read_text().split("\0")[:-1]

    def flag(self, node, name):
        """The value of a flag of a running node, as in `flag("meta-0", "--store")`."""
        words = [part for word in self.command_line(node) for part in word.split("=", word.startswith("--"))]
        return words[words.index(name) + 1]

    def log(self, node):
        text = (self.directory / "log" / f"{node}.log").read_text(errors="replace")
        return text[self._forgotten.get(node, 0) :]

    def forget_logs(self, *nodes):
        """From now on, `log` leaves out what the nodes have logged so far."""
        for node in nodes:
            self._forgotten[node] = self._forgotten.get(node, 0) + len(self.log(node))

    def status(self):
        """`catena status --json`, or an empty dictionary if no manager answers."""
        return json.loads(self.admin("status", "--json", check=False).stdout or "{}")

    def chain(self, name, offset=0):
        """What `catena locate` says of the chain that holds this byte of a file."""
        found = self.admin("locate", f"/{name}", "--offset", offset, "--json")
        return json.loads(found.stdout)["chains"][0]

    def members(self, name, offset=0):
        """That chain's servers, from the head to the tail."""
        return [member["server"] for member in self.chain(name, offset)["members"]]

    def becomes_healthy(self, seconds=60):
        """Whether every chain has all its copies in time."""
        waited = self.do("wait", "--seconds", seconds, check=False, seconds=seconds + COMMAND_SECONDS)
        return waited.status == 0

    # Faults

    def each(self, verb, *nodes):
        """`start`, `pause`, `resume`, `wipe`, `cut` or `heal`, for one node after another."""
        for node in nodes:
            self.do(verb, node)

    def signal(self, number, *nodes):
        """Signals the nodes at almost one moment. For a mount, it reaches only the serving process."""
        pids = [self.pid(node) for node in nodes]
        if number == signal.SIGSTOP:
            return freeze(*pids)
        for pid in pids:
            os.kill(pid, number)

    def kill(self, *nodes):
        """Kills the nodes so that none of them sees another die."""
        self.signal(signal.SIGSTOP, *nodes)
        self.each("kill", *nodes)

    def power_cut(self, *servers):
        """Kills storage servers and empties their /run, as a reboot does."""
        self.kill(*servers)
        for server in servers:
            shutil.rmtree(self.directory / "run" / f"{server}.memory")

    def crash(self, mount):
        """Kills a mount's serving process, and waits until its successor has started."""
        old = self.pid(mount)
        self.do("crash", mount)
        wait_until(lambda: self.pid(mount) != old, f"{mount} has a new serving process")

    def copy_disks(self, *nodes):
        """Copies the running nodes' disks as they are at one moment, for `roll_back`."""
        self.signal(signal.SIGSTOP, *nodes)
        self.each("pause", *nodes)
        copies = [self.spawn("cp", "-a", "--sparse=always", self.data(node), self.scratch) for node in nodes]
        assert all(copy.result().status == 0 for copy in copies)
        self.signal(signal.SIGCONT, *nodes)

    def roll_back(self, *nodes):
        """The stopped nodes' disks lose all that was written since `copy_disks`."""
        for node in nodes:
            shutil.rmtree(self.data(node))
            (self.scratch / node).rename(self.data(node))

    def find_on_drive(self, server, data):
        """The offset of these bytes in the data file of the server's first drive, or -1."""
        file = self.drive(server) / "data-0"
        return file.read_bytes().find(data) if file.exists() else -1

    def flip_bit(self, server, data):
        """Corrupts the first of these bytes in every copy on the server's first drive. A write that stalls is
        repeated on other chains, and the copy that is in use can be any of them."""
        offset = self.find_on_drive(server, data)
        assert offset >= 0, f"{server} does not hold the bytes"
        with open(self.drive(server) / "data-0", "r+b", buffering=0) as file:
            contents = file.read()
            while offset >= 0:
                os.pwrite(file.fileno(), bytes([data[0] ^ 1]), offset)
                offset = contents.find(data, offset + len(data))
            os.fsync(file.fileno())


def metric(lab, node, name):
    with urllib.request.urlopen(f"http://{lab.flag(node, '--metrics-listen')}/metrics", timeout=30) as reply:
        lines = reply.read().decode().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(f"{name} "))


def calls_in_progress(lab, mount):
    return metric(lab, mount, "catena_mount_calls")


def freeze(*pids):
    """Sends `SIGSTOP` and waits, since a process's threads go on until one has had a core to take it on."""
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: all(map(is_stopped, pids)), f"the processes {pids} have stopped")


def is_stopped(pid):
    try:
        return all(process_fields(thread)[0] not in "RS" for thread in os.listdir(f"/proc/{pid}/task"))
    except (FileNotFoundError, ProcessLookupError):
        return not Path(f"/proc/{pid}").exists()


def is_suspended(pid: int) -> bool:
    """For a process that stops itself. `is_stopped` also holds while it merely waits for a disk."""
    return process_fields(pid)[0] == "T" and is_stopped(pid)


def waits_for_a_core(pids):
    """For each thread of these processes, the seconds that it has been ready to run, but has had to wait."""
    waits = {}
    for pid in pids:
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                waits[thread.name] = int((thread / "schedstat").read_text().split()[1]) / 1e9
    return waits


def process_fields(pid):
    """The fields of /proc/PID/stat that follow the name: the state, the parent, and so on."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
