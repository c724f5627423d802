"""A save whose last write was refused is not published, even if its Python program never closes the file."""

import bz2
import errno
import faulthandler
import gc
import os
import pickle
import signal

import pytest
from harness import MIB, Lab, attempt, expect, read_file, summary, wait_until, write_file
from test_lost_locks import is_eio

SAVE = """
import catena, os, signal, sys
client = catena.Client()
draft = open(sys.argv[1], "wb") if sys.argv[1:] else client.open("/draft", "wb")
try:
    draft.write(bytes(1 << 20))
except OSError as error:
    print(error.errno)
"""
ENDINGS = {
    "exit": "",
    "os._exit": "os._exit(0)",
    "SIGTERM": "os.kill(os.getpid(), signal.SIGTERM); signal.pause()",
    "Client.close": "client.close()",
    # The package finds the handler at the next write.
    "native handler": """
import contextlib, ctypes
libc = ctypes.CDLL(None)
libc.signal(signal.SIGTERM, libc._exit)
with contextlib.suppress(OSError):
    draft.write(bytes(1 << 20))
os.kill(os.getpid(), signal.SIGTERM)
signal.pause()
""",
}


def up_without_room(lab: Lab) -> None:
    lab.up(servers=1, mounts=1)
    write_file(lab.path(0, "latest"), b"good")
    lab.admin("quota", "--volume=0", "--bytes=1")


def expect_no_rename(lab: Lab) -> None:
    outcome = attempt(os.rename, lab.path(0, "draft"), latest := lab.path(0, "latest"))
    expect(is_eio(outcome), f"the rename gives {outcome!r}, and publishes {summary(read_file(latest))}")


def save_and_end(lab: Lab, ending: str, *path: object) -> None:
    up_without_room(lab)
    job = lab.spawn_python(SAVE + ENDINGS[ending], *path)
    assert job.result().stdout.strip() == str(errno.EDQUOT), job.output()


def test_a_refused_save_on_a_mount_is_not_published_after_its_job_has_ended(lab: Lab) -> None:
    save_and_end(lab, "os._exit", lab.path(0, "draft"))
    expect_no_rename(lab)


@pytest.mark.parametrize("ending", ENDINGS)
def test_a_refused_save_is_not_published_after_its_job_has_ended(lab: Lab, ending: str) -> None:
    save_and_end(lab, ending)
    expect_no_rename(lab)


def test_a_save_whose_codec_was_refused_in_its_finaliser_is_not_published(lab: Lab) -> None:
    up_without_room(lab)
    client = lab.package().Client()
    # A collection, which can come at any time, would close the file.
    gc.disable()
    pickle.dump(os.urandom(MIB // 2), bz2.open(client.open("/draft", "wb"), "wb"))  # noqa: SIM115
    expect_no_rename(lab)


def test_a_job_that_survives_a_native_handler_can_finish_a_refused_save(lab: Lab) -> None:
    up_without_room(lab)
    with open(trace := lab.directory / "trace", "w") as output:
        faulthandler.register(signal.SIGTERM, output)
        draft, data = lab.package().Client().open("/draft", "wb"), os.urandom(MIB)
        with pytest.raises(OSError, match="quota"):
            draft.write(data)
        os.kill(os.getpid(), signal.SIGTERM)
        wait_until(trace.read_text, "the handler has run")
    lab.admin("quota", "--volume=0", "--bytes=none")
    wait_until(lambda: attempt(draft.write, data) == MIB, "there is room")
    draft.close()
    outcome = attempt(os.rename, lab.path(0, "draft"), latest := lab.path(0, "latest"))
    expect(outcome is None and read_file(latest) == data, f"the rename gives {outcome!r}")
