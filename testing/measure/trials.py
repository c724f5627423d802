"""What the measuring scripts share: a lab that lasts for one trial, and a command line that names trials."""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile

ROOT = os.path.abspath(f"{os.path.dirname(__file__)}/../..")
MIB, GIB = 1 << 20, 1 << 30


class Lab:
    """Up inside a `with`, and deleted after it.

    `root` names its directory, and `program` another binary than `options.catena`. Other keywords are
    flags of `catena lab up`.
    """

    def __init__(self, options, *flags, mounts=2, root=None, program=None, **shape):
        self.options, self.program = options, program or options.catena
        self.root = root or tempfile.mkdtemp(prefix="catena-trial-", dir=options.directory)
        self.mounts = [f"{self.root}/mnt/{index}" for index in range(mounts)]
        self.flags = [*flags, *(f"--{name.replace('_', '-')}={value}" for name, value in shape.items())]
        self.flags.append(f"--mounts={mounts}" if mounts else "--chains-only")

    def __enter__(self):
        try:
            self.catena("lab", "up", self.root, *self.flags)
        except BaseException:
            # Some nodes may have started. Their logs are kept.
            self.catena("lab", "down", self.root)
            raise
        return self

    def __exit__(self, *_):
        self.catena("lab", "down", self.root)
        shutil.rmtree(self.root)

    def catena(self, *arguments):
        command = [self.program, *map(str, arguments)]
        done = subprocess.run(command, capture_output=True, text=True, timeout=600)
        # The status of a cluster that is unwell is an answer, whatever the exit code.
        if done.returncode != 0 and not (arguments[0] == "status" and done.stdout):
            sys.exit(f"{' '.join(command)} failed:\n{done.stderr}")
        return done.stdout

    def status(self):
        return json.loads(self.catena("status", self.root, "--json"))

    def targets(self):
        return [target for server in self.status()["servers"] for target in server["targets"]]

    def process_ids(self, kind):
        nodes = (node for node in os.listdir(f"{self.root}/pid") if node.startswith(kind))
        return [int(text(f"{self.root}/pid/{node}")) for node in nodes]


def text(path):
    with open(path) as file:
        return file.read()


def command_line(description, names, directory):
    def trial(name):
        if name not in names:
            raise argparse.ArgumentTypeError(f"there is none called {name}")
        return name

    parser = argparse.ArgumentParser(description=description)
    known = f"any of {', '.join(names)} (default: all)"
    parser.add_argument("trials", nargs="*", type=trial, default=list(names), metavar="TRIAL", help=known)
    parser.add_argument("--catena", default=f"{ROOT}/target/release/catena", help="default: from make build")
    parser.add_argument("--directory", default=directory, help=f"where the labs go (default: {directory})")
    parser.add_argument("--repeats", type=int, default=3)
    return parser


def run(options, trial):
    """`trial(name)` returns whether its limits were met, and its figures. Exits with 1 after any miss."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))  # So that the lab is stopped.
    has_missed = False
    for name in options.trials:
        for _ in range(options.repeats):
            is_met, figures = trial(name)
            print(f"{'ok  ' if is_met else 'MISS'} {name}: {figures}", flush=True)
            has_missed |= not is_met
    sys.exit(has_missed)
