"""Every test runs against one real lab, which has three mounts beside the package under test."""

import os
import secrets
import shlex
import shutil
import subprocess
import tempfile
from pathlib import Path

import fsspec
import pytest
from support import REPOSITORY

import catena


class Lab:
    def __init__(self, directory):
        self.binary = os.environ.get("CATENA_BINARY", REPOSITORY / "target/release/catena")
        self.directory = directory
        self.mounts = [directory / "mnt" / str(number) for number in range(3)]

    def run(self, verb, *arguments):
        command = [self.binary, "lab", verb, self.directory, *arguments]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, timeout=120).stdout

    def storage(self, verb):
        for number in range(4):
            self.run(verb, f"storage-{number}")


@pytest.fixture(scope="session")
def lab():
    lab = Lab(Path(tempfile.mkdtemp(prefix="catena-python-")))
    lab.directory.chmod(0o755)
    try:
        lab.run("up", "--servers=4", "--drives=1", "--mounts=3", "--volumes=2", "--syncfs")
        os.environ.update(setting.split("=", 1) for setting in shlex.split(lab.run("env"))[1:])
        yield lab
        fsspec.filesystem("catena").client.close()
    finally:
        lab.run("down")
        shutil.rmtree(lab.directory)


@pytest.fixture
def client(lab):
    with catena.Client() as client:
        yield client


@pytest.fixture
def other(lab):
    """A second host."""
    with catena.Client() as client:
        yield client


@pytest.fixture
def fs(lab):
    return fsspec.filesystem("catena")


@pytest.fixture
def home(lab):
    """An empty directory, as the package names it."""
    name = secrets.token_hex(4)
    (lab.mounts[0] / name).mkdir()
    return f"/{name}"


@pytest.fixture
def mounted(lab, home):
    """The same directory, through each mount."""
    return [mount / home[1:] for mount in lab.mounts]
