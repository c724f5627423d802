"""A text file or a codec forgets the bytes of a write that fails. The package must keep them, or say so."""

import errno
import gc
import gzip
import io
import itertools
import os
import signal
import sys
import threading
import zlib
from typing import IO, Any

import pytest
from harness import MIB, Lab, attempt, eventually, expect, known_issue, read_file, wait_until


def up_with_a_quota(lab: Lab) -> Any:
    lab.up(servers=1, mounts=1)
    lab.admin("quota", "--volume=0", "--bytes=16M")
    return lab.package().CatenaFileSystem()


def write_until_refused(files: Any, text: IO[str]) -> list[str]:
    """Fills the volume with another file. Returns the lines whose `write` has returned."""
    with files.open("/old", "wb") as filler, pytest.raises(OSError, match="quota"):
        while True:
            filler.write(bytes(MIB))
    lines = []
    with pytest.raises(OSError, match="quota"):
        while True:
            for _ in range(50):
                lines.append(f"{len(lines):08} {os.urandom(40).hex()}\n")
                text.write(lines[-1])
            text.flush()
    return lines


@pytest.mark.parametrize("ending", ["flush", "write", "close"])
@pytest.mark.parametrize("opened", ["w", "a", "frozen"])
def test_text_that_was_refused_is_stored_once_there_is_room(lab: Lab, opened: str, ending: str) -> None:
    files = up_with_a_quota(lab)
    text = files.open("/manifest", "a" if opened == "a" else "w")
    if opened == "frozen":
        gc.freeze()
    lines = write_until_refused(files, text)
    refusal = attempt(text.flush)
    expect(getattr(refusal, "errno", None) == errno.EDQUOT, f"a repeated flush gives {refusal!r}")
    files.rm("/old")
    wait_until(lambda: attempt(files.pipe_file, "/probe", bytes(4 * MIB)) is None, "there is room")
    if ending == "flush":
        expect(eventually(lambda: attempt(text.flush) is None, 30), "flush still fails")
    elif ending == "write":
        lines.append("the end\n")
        text.write(lines[-1])
    expect((outcome := attempt(text.close)) is None, f"close gives {outcome!r}")
    found = read_file(lab.path(0, "manifest")).decode().splitlines(keepends=True)
    expect(found == lines, f"the file has {len(found)} of {len(lines)} lines")


@pytest.mark.parametrize("earlier", ["flushed", "long", "pending"])
def test_a_write_that_is_repeated_after_a_refusal_is_stored_once(lab: Lab, earlier: str) -> None:
    files, record = up_with_a_quota(lab), "r" * 6 * MIB + "\n"
    text, first = files.open("/rows", "a"), "f" * (20_000 if earlier == "long" else 10) + "\n"
    files.pipe_file("/old", bytes(12 * MIB))
    text.write(first)
    if earlier == "flushed":
        text.flush()
    for _ in range(3):
        with pytest.raises(OSError, match="quota"):
            text.write(record)
    files.rm("/old")
    wait_until(lambda: attempt(text.write, record) == len(record), "there is room")
    outcome, found = attempt(text.close), read_file(lab.path(0, "rows")).decode()
    expect(found == first + record, f"the file has {found.count('r') // (6 * MIB)} records")
    # Behind pending text, the package cannot tell whose bytes were refused.
    expect(outcome is None or earlier == "pending", f"close gives {outcome!r}")


def test_close_reports_text_for_which_there_is_still_no_room(lab: Lab) -> None:
    files = up_with_a_quota(lab)
    lines = write_until_refused(files, text := files.open("/manifest", "w"))
    outcome = attempt(text.close)
    expect(getattr(outcome, "errno", None) == errno.EDQUOT, f"close gives {outcome!r}")
    found = read_file(lab.path(0, "manifest")).decode().splitlines(keepends=True)
    expect(found == lines[:-50], f"the file has {len(found)} of the {len(lines) - 50} flushed lines")


@pytest.mark.parametrize(
    "wrapper", ["the package's codec", "the program's codec", "the program's text file", "text over a buffer"]
)
def test_close_fails_once_another_wrappers_bytes_have_been_refused(lab: Lab, wrapper: str) -> None:
    files = up_with_a_quota(lab)
    if wrapper == "the program's text file":
        layers = [io.TextIOWrapper(files.open("/manifest", "wb"))]
    elif wrapper == "text over a buffer":
        layers = [io.TextIOWrapper(io.BufferedWriter(files.open("/manifest", "wb"), 1024))]
    elif wrapper == "the package's codec":
        layers = [files.open("/manifest", "w", compression="gzip")]
    else:
        layers = [gzip.open(file := files.open("/manifest", "wb"), "wt"), file]  # noqa: SIM115
    write_until_refused(files, layers[0])
    files.rm("/old")
    wait_until(lambda: attempt(files.pipe_file, "/probe", bytes(4 * MIB)) is None, "there is room")
    outcome = [attempt(layer.close) for layer in layers][-1]
    expect(getattr(outcome, "errno", None) == errno.EDQUOT, f"close gives {outcome!r}")


def test_close_reports_text_that_a_signal_dropped_after_the_collector_was_frozen(lab: Lab) -> None:
    lab.up(servers=1, mounts=1)
    log = lab.package().CatenaFileSystem().open("/log", "w")
    gc.freeze()
    # Another host's read takes the lease, so that the next write needs meta.
    assert read_file(lab.path(0, "log")) == b""
    lab.do("pause", "meta-0")
    log.write("dropped\n")
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    signal.alarm(1)
    resuming = threading.Timer(3, lab.do, ("resume", "meta-0"))
    resuming.start()
    with pytest.raises(KeyboardInterrupt):
        log.flush()
    resuming.join()
    log.write("last\n")
    outcome, found = attempt(log.close), read_file(lab.path(0, "log"))
    expect(isinstance(outcome, OSError) or found == b"dropped\nlast\n", f"close succeeds, with {found!r}")
    expect(gc.get_freeze_count() > 0, "the program's objects are no longer frozen")


def test_a_close_that_is_repeated_after_a_signal_stores_the_text_or_fails(lab: Lab) -> None:
    def interrupt(_frame: object, event: str, _argument: object) -> None:
        """A signal handler runs where this does: as a function in Python is entered."""
        if event == "call" and next(calls) == moment:
            raise KeyboardInterrupt

    lab.up(servers=1, mounts=1)
    files = lab.package().CatenaFileSystem()
    for moment in itertools.count():
        (text := files.open(f"/{moment}", "w")).write("pending\n")
        calls, file = itertools.count(), text.buffer
        try:
            sys.setprofile(interrupt)
            text.close()
            sys.setprofile(None)
            break
        except OSError:
            continue
        except KeyboardInterrupt:
            outcome = attempt(text.close) or attempt(file.close)
        found = read_file(lab.path(0, str(moment)))
        expect(isinstance(outcome, OSError) or found == b"pending\n", f"call {moment} leaves {found!r}")
    assert moment > 0


def write_again_after_a_refusal(files: Any, text: IO[str], record: str) -> None:
    """The record must take about 6 MiB."""
    files.pipe_file("/old", bytes(12 * MIB))
    with pytest.raises(OSError, match="quota"):
        text.write(record)
    files.rm("/old")
    wait_until(lambda: attempt(text.write, record) == len(record), "there is room")


@pytest.mark.parametrize("rewound", [False, True])
def test_a_first_write_that_is_repeated_after_a_refusal_has_its_byte_order_mark(
    lab: Lab, rewound: bool
) -> None:
    files, record = up_with_a_quota(lab), "r" * 3 * MIB
    text = files.open("/rows", "w", encoding="utf-16")
    if rewound:
        text.write("draft")
        text.seek(0)
        text.truncate()
    write_again_after_a_refusal(files, text, record)
    text.close()
    found = read_file(lab.path(0, "rows"))
    expect(found == record.encode("utf-16"), f"the file begins with {found[:4]!r}")


@pytest.mark.parametrize(
    ("encoding", "reconfigured", "earlier", "letter"),
    [
        ("iso2022_jp", False, "ascii", "あ"),
        ("iso2022_jp", True, "ascii", "あ"),
        ("iso2022_jp", False, "あ", "aa"),
        ("hz", False, "ascii", "中"),
        # The encoder holds this letter back, since an accent may follow.
        ("big5hkscs", False, "Ê", "中"),
    ],
    ids=["shift in", "reconfigured", "shift out", "hz", "held letter"],
)
def test_a_refused_write_leaves_a_stateful_encoder_as_it_was(
    lab: Lab, encoding: str, reconfigured: bool, earlier: str, letter: str
) -> None:
    files, record = up_with_a_quota(lab), letter * 3 * MIB
    text = files.open("/rows", "w", encoding="utf-8" if reconfigured else encoding)
    if reconfigured:
        text.reconfigure(encoding=encoding)
    text.write(earlier)
    text.flush()
    write_again_after_a_refusal(files, text, record)
    text.write("\n")
    text.close()
    found = read_file(lab.path(0, "rows"))
    is_right = found.decode(encoding, "replace") == earlier + record + "\n"
    expect(is_right, f"the file begins with {found[:16]!r}")


@known_issue("flush-succeeded-without-refused-text")
def test_close_fails_once_the_bytes_of_a_codec_that_is_no_stream_have_been_refused(lab: Lab) -> None:
    class Codec:
        def __init__(self, file: IO[bytes]) -> None:
            self.file, self.state = file, zlib.compressobj(0)

        def write(self, data: bytes) -> None:
            self.file.write(self.state.compress(data))

    files = up_with_a_quota(lab)
    (codec := Codec(files.open("/rows", "wb"))).write(b"accepted")
    files.pipe_file("/old", bytes(12 * MIB))
    with pytest.raises(OSError, match="quota"):
        codec.write(bytes(6 * MIB))
    expect(isinstance(attempt(codec.file.close), OSError), "close succeeds without the codec's bytes")
