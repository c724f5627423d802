"""Backups are taken amid random changes, and restored in any order. `RESTORE_SEED` chooses another history.

A file is a list of cells. Each is filled with the number of the write that made it, and a hole with zero.
"""

import errno
import os
import random
from dataclasses import dataclass, field

import pytest
from harness import CHUNK, KIB, attempt, expect, in_thread, read_file, summary, write_file
from test_restores import back_up, restore

CELL, MAX_CELLS, NAMES = 128 * KIB, 72, [f"file-{number}" for number in range(6)]
RECORD = 1000


def fill(value, length=CELL):
    return value.to_bytes(4, "little") * (length // 4)


@dataclass
class Saved:
    """One file in a backup."""

    cells: list
    # The cells below this one must be readable after a restore.
    intact: int
    # The values that each cell has been given since. They may be read only once they have been accepted.
    later: set = field(default_factory=set)
    # The chunks that have been overwritten or cut since. No others may be in doubt.
    changed: set = field(default_factory=set)

    def may_have_lost(self, index: int) -> bool:
        return index >= self.intact or self.cells[index] in (0, None) or (index, 0) in self.later


class History:
    def __init__(self, lab, seed):
        self.lab, self.random, self.writes = lab, random.Random(seed), 0
        # By path, for live files and for those in snapshots.
        self.files = {}
        self.backups, self.log_sizes = [], []
        # For each backup since the last restore, its files that still have the same path.
        self.recent = []
        # For each file that has not been written since it was cut, the chunk that meta may have yet to trim.
        self.untrimmed = {}

    def path(self, name):
        return self.lab.path(self.random.randrange(2), f"tree/{name}")

    def saved(self, name):
        return [files[name] for files in self.recent if name in files]

    def set_cells(self, name, first, values):
        cells = self.files.setdefault(name, [])
        overwritten = range(first, min(first + len(values), len(cells)))
        if first > len(cells):
            first, values = len(cells), [0] * (first - len(cells)) + values
        cells[first : first + len(values)] = values
        if any(values):
            self.untrimmed.pop(name, None)
        for saved in self.saved(name):
            saved.later.update(enumerate(values, first))
            saved.changed.update(index * CELL // CHUNK for index in overwritten)

    def cut(self, name, length):
        if length < len(self.files[name]):
            self.untrimmed[name] = {length * CELL // CHUNK}
        for saved in self.saved(name):
            saved.intact = min(saved.intact, length)
            saved.changed.update(self.untrimmed.get(name, ()))
        del self.files[name][length:]

    def forget(self, name):
        self.cut(name, 0)
        del self.files[name]
        for files in self.recent:
            files.pop(name, None)

    def change(self):
        name, kind = self.random.choice(NAMES), self.random.random()
        length = len(self.files.get(name, []))
        if kind < 0.65 or name not in self.files:
            first = length if self.random.random() < 0.5 else self.random.randrange(length + 3)
            count = min(self.random.choice([1, 1, 3, 40]), MAX_CELLS - first)
            if count > 0:
                self.writes += 1
                write_file(self.path(name), fill(self.writes) * count, first * CELL)
                self.set_cells(name, first, [self.writes] * count)
        elif kind < 0.82:
            new = min(max(length + self.random.randint(-12, 4), 0), MAX_CELLS)
            os.truncate(self.path(name), new * CELL)
            self.cut(name, new)
            self.set_cells(name, new, [])
        elif kind < 0.85:
            os.unlink(self.path(name))
            self.forget(name)
        elif kind < 0.93:
            self.writes += 1
            self.lab.catena("snapshot", "create", self.path(""), self.writes)
            for live in self.files.keys() & NAMES:
                self.files[f".snapshots/{self.writes}/{live}"] = list(self.files[live])
        elif snapshots := sorted({path.split("/")[1] for path in self.files if "/" in path}):
            snapshot = self.random.choice(snapshots)
            self.lab.catena("snapshot", "delete", self.path(""), snapshot)
            for path in [path for path in self.files if path.startswith(f".snapshots/{snapshot}/")]:
                self.forget(path)

    def back_up(self):
        """Both hosts append to a log meanwhile."""
        is_over = []

        def append(mount):
            with open(self.lab.path(mount, "log"), "ab", buffering=0) as log:
                while not is_over:
                    log.write(fill(1 + mount, RECORD))
                    os.fsync(log.fileno())

        self.log_sizes.append(os.path.getsize(self.lab.path(0, "log")))
        appenders = [in_thread(append, mount) for mount in range(2)]
        back_up(self.lab, f"backup-{len(self.backups)}")
        is_over.append(True)
        for appender in appenders:
            appender.result(60)
        self.backups.append({name: Saved(list(cells), len(cells)) for name, cells in self.files.items()})
        for name, saved in self.backups[-1].items():
            saved.changed.update(self.untrimmed.get(name, ()))
        self.recent.append(dict(self.backups[-1]))
        # Replaced chunks are kept only for the last two backups.
        for files in self.recent[:-2]:
            for saved in files.values():
                saved.intact = 0

    def restore(self, number):
        damaged = restore(self.lab, f"backup-{number}")
        self.recent, backup = [], self.backups[number]
        for name, saved in backup.items():
            self.check_unaccepted(name, saved, f"/tree/{name}" in damaged)
        self.lab.admin("accept", "--all", "--accept-zeros")
        self.files = {name: self.check(name, it, f"/tree/{name}" in damaged) for name, it in backup.items()}
        log = read_file(self.lab.path(1, "log"))
        records = {log[start : start + RECORD] for start in range(0, len(log), RECORD)}
        is_whole = len(log) >= self.log_sizes[number] and records <= {fill(1, RECORD), fill(2, RECORD)}
        expect(is_whole, "the log has lost or torn records")
        # An append that the backup caught before its sync counts as dropped, which one sync reports.
        syncs = [attempt(write_file, self.lab.path(1, "log"), b"", 0) for _ in range(2)]
        errors = [getattr(outcome, "errno", outcome) for outcome in syncs]
        expect(errors in ([None, None], [errno.EIO, None]), f"two syncs of the log give {syncs}")
        for name in [name for name in NAMES if None in self.files.get(name, [])]:
            length = self.files[name].index(None)
            os.truncate(self.path(name), length * CELL)
            self.cut(name, length)

    def check_unaccepted(self, name: str, saved: Saved, is_listed: bool) -> None:
        for index, old in enumerate(saved.cells):
            found = attempt(read_file, self.lab.path(index % 2, f"tree/{name}"), index * CELL, CELL)
            if isinstance(found, OSError):
                expect(found.errno == errno.EIO and is_listed, f"{name}, which is not listed, gives {found}")
                may_fail = saved.may_have_lost(index) or index * CELL // CHUNK in saved.changed
                expect(may_fail, f"cell {index} of {name} is in doubt, although its chunk has not changed")
            else:
                is_right = old is not None and found == fill(old)
                expect(is_right, f"cell {index} of {name} gives {summary(found)}, and the backup had {old}")

    def check(self, name, saved, is_listed):
        """Returns the file's cells, with `None` for those that are lost."""
        path, cells = self.path(name), []
        expect(os.path.getsize(path) == len(saved.cells) * CELL, f"{name} has another size")
        for index, old in enumerate(saved.cells):
            found = attempt(read_file, path, index * CELL, CELL)
            if isinstance(found, OSError):
                expect(found.errno == errno.EIO and is_listed, f"{name}, which is not listed, gives {found}")
                expect(
                    saved.may_have_lost(index), f"cell {index} of {name} is lost, although nothing removed it"
                )
                cells.append(None)
            else:
                value = int.from_bytes(found[:4], "little")
                is_right = found == fill(value) and (value == old or (index, value) in saved.later)
                expect(is_right, f"cell {index} of {name} has {value}, and the backup had {old}")
                cells.append(value)
        return cells


@pytest.mark.time_limit(600)
def test_every_byte_of_any_restored_backup_is_right_or_is_listed_and_gives_an_error(lab):
    lab.up("--etcd")
    os.mkdir(lab.path(0, "tree"))
    write_file(lab.path(0, "log"), b"")
    history, unused = History(lab, int(os.environ.get("RESTORE_SEED", 1))), set()
    for backups in [3, 1, 1, 0, 0]:
        for _ in range(20 if history.backups else 50):
            history.change()
        for _ in range(backups):
            unused.add(len(history.backups))
            history.back_up()
            for _ in range(25):
                history.change()
        chosen = history.random.choice(sorted(unused))
        unused.remove(chosen)
        history.restore(chosen)
