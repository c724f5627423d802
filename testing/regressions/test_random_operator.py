"""An operator recovers from one disaster after another, in random order, while two hosts write and read.

Nodes are killed in the middle of the commands. Every read must give the newest synced bytes or an error,
unless the operator has accepted or restored the file. After each disaster every file that nobody gave up
must be whole, and `fsck` and the status must agree with the reads.
"""

import json
import os
import random
import shutil
import struct
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field

import pytest
from harness import (
    CHUNK,
    Lab,
    attempt,
    eventually,
    expect,
    in_thread,
    read_file,
    summary,
    wait_until,
    write_file,
)
from harness.older_copies import fill_every_chain, has_doubts, is_io_error

# Seed 14 has failed before.
SEEDS = [int(seed) for seed in os.environ.get("CATENA_OPERATOR_SEEDS", "1 2 3 14").split()]
DISASTERS = int(os.environ.get("CATENA_OPERATOR_DISASTERS", 3))
SERVERS = [f"storage-{number}" for number in range(3)]
FILES, CHUNKS = 4, 2
STAMP = struct.Struct("<IIQ")
RECORD_BYTES = 32 * STAMP.size
PATIENCE_SECONDS = 120


@dataclass
class Record:
    """The start of one chunk, which is overwritten with rising numbers."""

    file: int
    chunk: int
    sent: int = 0
    oldest: int = 0
    """No read may give a lower number."""
    in_snapshots: dict[str, range] = field(default_factory=dict)

    @property
    def name(self) -> str:
        return f"tree/{self.file}"

    def bytes_of(self, number: int) -> bytes:
        return STAMP.pack(self.file, self.chunk, number) * (RECORD_BYTES // STAMP.size)


class Jobs:
    """Writes on one host, and checks what the other reads."""

    def __init__(self, lab: Lab) -> None:
        self.lab, self.must_stop = lab, threading.Event()
        self.records = [Record(file, chunk) for file in range(FILES) for chunk in range(CHUNKS)]
        lab.path(0, "tree").mkdir()
        self.replace_files(self.records)

    def start(self) -> None:
        self.must_stop.clear()
        self.threads = [in_thread(self.repeat, call) for call in (self.write, self.read)]

    def stop(self) -> None:
        self.must_stop.set()
        for thread in self.threads:
            thread.result(PATIENCE_SECONDS)

    def repeat(self, call: Callable[[Record], None]) -> None:
        while not self.must_stop.wait(0.05):
            try:
                call(random.choice(self.records))
            except OSError as error:
                expect(is_io_error(error), f"a call gives {error!r}")

    def write(self, record: Record) -> None:
        record.sent += 1
        write_file(self.lab.path(0, record.name), record.bytes_of(record.sent), record.chunk * CHUNK)
        record.oldest = record.sent

    def read(self, record: Record) -> None:
        oldest, found = record.oldest, self.number_in(record.name, record)
        expect(oldest <= found <= record.sent, f"{record} reads {found}, after {oldest} was synced")

    def read_snapshot(self, record: Record, name: str) -> None:
        found = self.number_in(name, record)
        expect(found in record.in_snapshots[name], f"{name} reads {found} for {record}")
        record.in_snapshots[name] = range(found, found + 1)

    def number_in(self, name: str, record: Record) -> int:
        found = read_file(self.lab.path(1, name), record.chunk * CHUNK, RECORD_BYTES)
        number = STAMP.unpack_from(found.ljust(STAMP.size))[-1]
        expect(found == record.bytes_of(number), f"{name} reads {summary(found)} for {record}")
        return number

    def unreadable(self) -> set[str]:
        reads = [(it.name, attempt(self.read, it, seconds=PATIENCE_SECONDS)) for it in self.records]
        for record in self.records:
            for name in record.in_snapshots:
                reads.append((name, attempt(self.read_snapshot, record, name, seconds=PATIENCE_SECONDS)))
        expect(all(it is None or is_io_error(it) for _, it in reads), f"the reads give {reads}")
        return {f"/{name}" for name, outcome in reads if outcome}

    def replace_files(self, records: list[Record]) -> None:
        for name in {record.name for record in records}:
            self.lab.path(0, name).unlink(missing_ok=True)
        for record in records:
            self.write(record)


class Operator:
    """Each disaster returns whether it has given up data."""

    def __init__(self, lab: Lab, seed: int) -> None:
        self.lab, self.dice, self.jobs = lab, random.Random(seed), Jobs(lab)
        self.backup, self.snapshots = lab.scratch / "backup", []

    def run(self, command: str, *words: object) -> None:
        """Repeats a command until it succeeds, and restarts a node while the first attempt runs."""
        nodes = [it for it in ["manager-0", "meta-0", *SERVERS] if self.lab.is_running(it)]
        victim, delay = self.dice.choice(nodes), self.dice.choice([0, 0.02, 0.1, 0.5])
        print(time.strftime("%T"), command, *words, f"beside a restart of {victim}", flush=True)

        def succeeds() -> bool:
            return self.lab.admin(command, *words, check=False).status == 0

        first = in_thread(succeeds)
        time.sleep(delay)
        self.lab.kill(victim)
        self.lab.do("start", victim)
        if not first.result(2 * PATIENCE_SECONDS):
            wait_until(succeeds, f"`catena {command}` succeeds", PATIENCE_SECONDS)

    def status(self) -> dict:
        return wait_until(self.lab.status, "a manager leads")

    def chains_of(self, server: str) -> int:
        servers = self.status()["servers"]
        return sum(drive["chains"] for it in servers if it["name"] == server for drive in it["targets"])

    def shuffled_servers(self) -> list[str]:
        return self.dice.sample(SERVERS, len(SERVERS))

    def stop(self, *servers: str) -> None:
        self.lab.kill(*servers)
        if self.dice.random() < 0.5:
            self.reboot(*servers)

    def reboot(self, *servers: str) -> None:
        for server in servers:
            shutil.rmtree(self.lab.directory / "run" / f"{server}.memory", ignore_errors=True)

    def start(self, *servers: str) -> None:
        for server in servers:
            self.lab.do("start", server)
            time.sleep(self.dice.choice([0, 0.3, 3]))

    def take_a_snapshot(self) -> None:
        name, oldest = f"at-{time.monotonic_ns()}", [record.oldest for record in self.jobs.records]
        created = self.lab.catena("snapshot", "create", self.lab.path(1, "tree"), name, check=False)
        assert created.status in (0, 6), created  # It is incomplete if a job has lost writes.
        self.snapshots.append(name)
        for record, first in zip(self.jobs.records, oldest, strict=True):
            record.in_snapshots[f"tree/.snapshots/{name}/{record.file}"] = range(first, record.sent + 1)

    def trust_an_older_copy(self) -> list[str]:
        """Returns the servers that have the newer copies, and are down."""
        older, *others = self.shuffled_servers()
        self.stop(older)

        def are_all_stranded() -> bool:
            status = self.status()
            return sum(bool(it["older_copies"]) for it in status["unavailable"]) == status["chains"]["total"]

        wait_until(lambda: not self.chains_of(older), f"{older} has left its chains")
        time.sleep(1)
        self.take_a_snapshot()
        self.stop(*others)
        self.start(older)
        wait_until(are_all_stranded, "only older copies are up")
        self.run("trust", "--accept-data-loss")
        return others

    def lose_two_servers_for_a_while(self) -> bool:
        self.start(*self.trust_an_older_copy())
        return False

    def lose_one_drive_and_regain_the_other_late(self) -> bool:
        destroyed, late = self.trust_an_older_copy()
        self.lab.do("wipe", destroyed)
        self.start(destroyed)
        time.sleep(self.dice.choice([0, 15]))  # In that time the chains take writes again.
        self.start(late)
        return True

    def lose_two_drives(self) -> bool:
        self.lab.each("wipe", *(others := self.trust_an_older_copy()))
        self.start(*others)
        return True

    def trust_two_servers_after_a_power_cut(self) -> bool:
        late, *others = self.shuffled_servers()
        self.lab.power_cut(late, *others)
        self.start(*others)
        wait_until(lambda: self.status()["unproven"], "chains wait")
        self.run("trust", "--drives-are-current")
        time.sleep(3)
        self.start(late)
        return False

    def forget_a_server(self) -> bool:
        self.stop(server := self.shuffled_servers()[0])
        self.run("forget", server)
        self.lab.do("wipe", server)
        self.start(server)
        return False

    def drain_a_server(self) -> bool:
        server = self.lab.do("add").stdout.split()[-1]
        wait_until(lambda: self.chains_of(server), f"chains move to {server}")
        self.run("drain", server, "--wait")
        self.stop(server)
        self.run("forget", server)
        return False

    def swap_two_drives(self) -> bool:
        one, other, _ = self.shuffled_servers()
        self.lab.power_cut(one, other)
        self.lab.drive(one).rename(aside := self.lab.scratch / "drive")
        self.lab.drive(other).rename(self.lab.drive(one))
        aside.rename(self.lab.drive(other))
        self.start(one, other)
        return False

    def restore_the_table(self) -> bool:
        self.run("backup", "--to", self.backup)
        place = [
            word for flag in ["--store", "--listen"] for word in [flag, self.lab.flag("manager-0", flag)]
        ]
        self.lab.do("wipe", "manager-0")
        source = ["--from", self.backup, "--credentials", self.lab.credentials("server")]
        restoring = in_thread(self.lab.catena, "restore", "table", *source, *place)
        self.stop(server := self.shuffled_servers()[0])
        self.start(server)
        restoring.result(PATIENCE_SECONDS)
        self.lab.do("start", "manager-0")
        return False

    def restore_the_volume(self) -> bool:
        oldest = [record.oldest for record in self.jobs.records]
        self.run("backup", "--to", self.backup)
        self.await_all_copies()
        self.jobs.stop()
        store = self.lab.flag("meta-0", "--store")
        self.lab.kill("meta-0")
        for record, number in zip(self.jobs.records, oldest, strict=True):
            record.oldest = number
        self.run("restore volume", "--from", self.backup, "--store", store, "--replace")
        self.lab.do("start", "meta-0")
        self.jobs.start()
        return True

    def await_all_copies(self, may_lose_data: bool = False) -> None:
        def has_all_copies() -> bool:
            status = self.status()
            if any(chain["preserved_on"] for chain in status["rolled_back"]):
                resolution = self.dice.choice(["--merge", "--discard"]) if may_lose_data else "--merge"
                self.lab.admin("lost-writes", resolution, check=False)
            elif status.get("possibly_diverged"):
                self.lab.admin("lost-writes", "--discard" if may_lose_data else "--merge", check=False)
            elif may_lose_data and (status["unproven"] or status["unavailable"]):
                self.lab.admin("trust", "--accept-data-loss", check=False)
            elif may_lose_data and "too few of its witnesses" in str(status["warnings"]):
                self.lab.admin("trust", "--drives-are-current", check=False)
            return self.lab.becomes_healthy(3) and attempt(os.utime, self.lab.path(1), seconds=3) is None

        if not eventually(has_all_copies, PATIENCE_SECONDS):
            expect(False, self.lab.admin("status", check=False).stdout)

    def listed_by_fsck(self) -> set[str]:
        findings = json.loads(self.lab.admin("fsck", "--json", check=False).stdout)["findings"]
        print("fsck finds", [(it["flaw"], it["path"]) for it in findings], flush=True)
        # A killed or hedged write can leave a chunk that no file names. That is no damage to its file.
        damage = [it for it in findings if it["flaw"] != "orphaned"]
        return {path for it in damage for path in [it["path"], *it["other_paths"]] if path}

    def check_and_clean_up(self, has_given_up_data: bool) -> None:
        self.await_all_copies(has_given_up_data)
        self.jobs.stop()
        if not has_given_up_data:
            eventually(lambda: not has_doubts(self.lab), PATIENCE_SECONDS)
        unreadable, listed = self.jobs.unreadable(), self.listed_by_fsck()
        expect(has_given_up_data or not unreadable, f"nobody gave up {unreadable}")
        expect(
            unreadable == {it for it in listed if it.startswith("/tree")},
            f"{unreadable} give EIO, and fsck lists {listed}",
        )
        if listed:
            says_so = eventually(lambda: "DATA LOST" in self.lab.admin("status", check=False).stdout)
            expect(says_so, f"the status says nothing of {listed}")
        while self.snapshots:
            self.lab.catena("snapshot", "delete", self.lab.path(1, "tree"), self.snapshots.pop())
        for record in self.jobs.records:
            record.in_snapshots.clear()
        if has_given_up_data:
            self.run("accept", "--all", "--accept-zeros")
            self.jobs.replace_files([it for it in self.jobs.records if f"/{it.name}" in unreadable])
            self.await_all_copies()
        self.lab.admin("lost-writes", "--acknowledge", check=False)


@pytest.mark.time_limit(200 * DISASTERS)
@pytest.mark.parametrize("seed", SEEDS)
def test_no_recovery_serves_old_bytes_or_loses_a_file_that_nobody_gave_up(lab: Lab, seed: int) -> None:
    lab.up(cache_mib=0)
    fill_every_chain(lab)
    operator = Operator(lab, seed)
    disasters = [
        operator.lose_two_servers_for_a_while,
        operator.lose_one_drive_and_regain_the_other_late,
        operator.lose_two_drives,
        operator.trust_two_servers_after_a_power_cut,
        operator.forget_a_server,
        operator.drain_a_server,
        operator.swap_two_drives,
        operator.restore_the_table,
        operator.restore_the_volume,
    ]
    for disaster in operator.dice.choices(disasters, k=DISASTERS):
        print(time.strftime("%T"), disaster.__name__, flush=True)
        operator.jobs.start()
        operator.take_a_snapshot()
        time.sleep(1)
        operator.check_and_clean_up(disaster())
