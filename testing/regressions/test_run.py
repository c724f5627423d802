"""`catena run` starts unmodified programs, which get the same results as without it."""

import os
import signal
import sys
from pathlib import Path

from harness import MIB, Lab, expect, write_file

PROGRAM = Path(__file__).with_name("run_interrupted.c")


def test_it_passes_on_arguments_output_and_the_way_the_command_ends(lab: Lab) -> None:
    finished = lab.catena("run", "sh", "-c", 'echo "$@"; exit 7', "-", "--help", "--config", check=False)
    expect((finished.status, finished.stdout, finished.stderr) == (7, "--help --config\n", ""), f"{finished}")
    killed = lab.catena("run", "--", "sh", "-c", "kill -PIPE $$", check=False)
    expect(killed.status == -signal.SIGPIPE, f"{killed}")
    missing = lab.catena("run", "--", "no-such-program", check=False)
    expect(missing.status == 127 and "no-such-program" in missing.stderr, f"{missing}")


def test_it_keeps_other_preloaded_libraries_and_adds_its_own_once(lab: Lab) -> None:
    library = lab.catena("run", "--print-library").stdout.strip()
    twice = ["run", "--", lab.binary, "run", "--", "printenv", "LD_PRELOAD"]
    found = lab.catena(*twice, environment={"LD_PRELOAD": "libm.so.6"}).stdout
    expect(found == f"libm.so.6:{library}\n", found)


def test_it_loads_no_library_from_a_directory_that_another_user_has_prepared(lab: Lab) -> None:
    lab.run("mount", "-t", "tmpfs", "none", "/var/tmp")
    os.mkdir("/var/tmp/catena-0")
    os.chown("/var/tmp/catena-0", 1000, 1000)
    found = lab.catena("run", "--print-library", environment={"TMPDIR": str(lab.scratch)}).stdout
    expect(Path(found.strip()).parent == lab.scratch / "catena-0", found)


def test_an_unprivileged_program_in_a_container_reads_around_fuse(lab: Lab) -> None:
    lab.up()
    write_file(lab.path(1, "shard"), data := os.urandom(32 * MIB))
    write_file(lab.scratch / "copy", data)
    program = """import sys
expected = open(sys.argv[2], "rb").read()
with open(sys.argv[1], "rb") as file:
    print(b"".join(iter(lambda: file.read(70_001), b"")) == expected)
print(open("/proc/self/io").read().split()[1])"""
    container = ["unshare", "--pid", "--net", "--ipc", "--time", "--boottime=9000", "--fork", "--mount-proc"]
    python = ["setpriv", "--reuid=1000", "--regid=1000", "--clear-groups", "/usr/bin/python3"]
    words = [*container, *python, "-c", program, lab.path(0, "shard"), lab.scratch / "copy"]
    is_same, through_kernel = lab.catena("run", "--", *words).stdout.split()
    expect(is_same == "True" and int(through_kernel) < len(data) + 4 * MIB, f"{is_same}, {through_kernel}")


def test_common_tools_copy_the_same_bytes(lab: Lab) -> None:
    lab.up()
    write_file(lab.path(1, "shard"), data := os.urandom(20 * MIB + 5))
    commands = {
        "cat shard | cat": data,
        "cp --reflink=never shard /dev/stdout | cat": data,
        "tar -c shard | tar -xO": data,
        "dd if=shard bs=4097 iflag=direct status=none": data,
        # Each program goes on where the last has stopped, and `base64` reads through stdio.
        "{ dd bs=64K count=100; dd bs=1M skip=1 count=5; base64 | base64 -d; } <shard": (
            data[: 6400 << 10] + data[(6400 << 10) + MIB :]
        ),
    }
    for command, expected in commands.items():
        copy = lab.scratch / "copy"
        lab.catena("run", "--", "bash", "-eo", "pipefail", "-c", f"{command} >{copy}", directory=lab.path(0))
        expect(copy.read_bytes() == expected, f"{command} gives other bytes")


def test_a_program_may_read_in_signal_handlers_and_cancel_reading_threads(lab: Lab) -> None:
    lab.up()
    write_file(lab.path(1, "words"), b"".join(word.to_bytes(8, sys.byteorder) for word in range(MIB)))
    lab.run("cc", "-O2", "-D_FORTIFY_SOURCE=2", "-pthread", PROGRAM, "-o", lab.scratch / "program")
    finished = lab.catena("run", "--", lab.scratch / "program", lab.path(0, "words"), check=False)
    expect(finished.status == 0, f"{finished}")
