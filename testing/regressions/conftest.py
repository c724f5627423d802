"""Runs each test that takes the `lab` fixture in a sandbox of its own. See README.md."""

import os
import random
import shutil
import tempfile
from pathlib import Path

import pytest
from harness import Lab, sandbox

DEFAULT_TIME_LIMIT_SECONDS = 240
LOG_LINES = 15
SEED = os.environ.get("CATENA_SEED", "1")

if (previous := sandbox.REPOSITORY / "target/previous/catena").exists():
    os.environ.setdefault("CATENA_PREVIOUS_BINARY", str(previous))


@pytest.fixture
def scratch():
    """A sandbox's directory. Its mounts exist only in the sandbox, so deleting it cannot block on one."""
    directory = Path(tempfile.mkdtemp(prefix="catena-"))
    directory.chmod(0o755)
    yield directory
    shutil.rmtree(directory)


@pytest.fixture
def lab(scratch):
    """A lab that is not up yet."""
    return Lab(scratch)


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    lab = pyfuncitem.funcargs.get("lab")
    if lab is None:
        return None
    arguments = {name: pyfuncitem.funcargs[name] for name in pyfuncitem._fixtureinfo.argnames}
    limit = pyfuncitem.get_closest_marker("time_limit")
    seconds = limit.args[0] if limit else DEFAULT_TIME_LIMIT_SECONDS

    def run() -> None:
        print(f"CATENA_SEED={SEED}", flush=True)
        random.seed(f"{SEED} {pyfuncitem.name}")
        if pyfuncitem.get_closest_marker("skip_silent_witnesses"):
            lab.options.append("--flag=meta=--unsafe-skip-silent-witnesses")
        pyfuncitem.obj(**arguments)

    try:
        sandbox.run(run, lab.scratch, seconds)
    except Exception:
        for log in sorted(lab.directory.glob("log/*")):
            lines = log.read_text(errors="replace").splitlines()[-LOG_LINES:]
            pyfuncitem.add_report_section("call", log.name, "\n".join(lines))
        raise
    return True
