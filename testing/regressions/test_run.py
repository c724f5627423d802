"""`catena run` starts unmodified programs, which get the same results as without it."""

import array
import os
import re
import signal
from pathlib import Path

from harness import MIB, Lab, expect, write_file
from harness.preloaded import Preloaded

PROGRAM = Path(__file__).with_name("run_interrupted.c")
WORDS = array.array("Q", range(MIB)).tobytes()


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
    Preloaded(lab).open(lab.path(0, "shard"))
    program = """import os, sys
expected = open(sys.argv[2], "rb").read()
with open(sys.argv[1], "rb") as file:
    print(b"".join(os.pread(file.fileno(), 70_001, at) for at in range(0, 33 << 20, 70_001)) == expected)
print(open("/proc/self/io").read().split()[1])"""
    container = ["unshare", "--pid", "--net", "--ipc", "--fork", "--mount-proc"]
    python = ["setpriv", "--reuid=1000", "--regid=1000", "--clear-groups", "/usr/bin/python3"]
    words = [*container, *python, "-c", program, lab.path(0, "shard"), lab.scratch / "copy"]
    is_same, through_kernel = lab.catena("run", "--", *words).stdout.split()
    expect(is_same == "True" and int(through_kernel) < len(data) + 4 * MIB, f"{is_same}, {through_kernel}")


def test_the_library_needs_nothing_that_musl_or_an_old_glibc_lacks(lab: Lab) -> None:
    library = lab.catena("run", "--print-library").stdout.strip()
    headers = lab.run("objdump", "--private-headers", "--dynamic-syms", library).stdout
    expect(set(re.findall(r"NEEDED +(\S+)", headers)) == {"libdl.so.2"}, headers)
    expect("GLIBC" not in headers, headers)
    needed = set(re.findall(r"^0+ {6}D.*\*UND\*.* (\S+)$", headers, re.MULTILINE))
    portable = {"__errno_location", "abort", "clock_gettime", "dlsym", "pthread_self"}
    portable |= {"getauxval", "__stack_chk_fail", "__stack_chk_guard"}  # On ARM64.
    expect("dlsym" in needed and needed <= portable | {"memcpy", "memmove", "memset", "bcmp"}, f"{needed}")
    expect("__asan_default_options" in headers, "AddressSanitizer would refuse to start")


def test_a_program_is_left_its_threads_descriptors_mappings_position_and_address_space(lab: Lab) -> None:
    lab.up()
    write_file(lab.path(1, "words"), WORDS)
    Preloaded(lab).open(lab.path(0, "words"))
    lab.run("cc", "-O2", PROGRAM.with_name("run_unchanged.c"), "-o", lab.scratch / "program")
    crash = f"{lab.binary} lab crash {lab.directory} mount-0"
    finished = lab.catena("run", "--", lab.scratch / "program", lab.path(0, "words"), crash, check=False)
    expect(finished.status == 0, f"{finished}")


def test_a_program_may_read_in_signal_handlers_and_cancel_reading_threads(lab: Lab) -> None:
    lab.up()
    write_file(lab.path(1, "words"), WORDS)
    lab.run("cc", "-O2", "-D_FORTIFY_SOURCE=2", "-pthread", PROGRAM, "-o", lab.scratch / "program")
    finished = lab.catena("run", "--", lab.scratch / "program", lab.path(0, "words"), check=False)
    expect(finished.status == 0, f"{finished}")
