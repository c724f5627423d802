"""A copy that ends inside an idle source is not taken for one that a write has overtaken."""

import ctypes
import os
import resource
from collections.abc import Callable

import pytest
from harness import MIB, Lab, checked, expect, in_process, libc, read_file, write_file
from harness.transfers import call_with_32_bits, require_32_bit_calls

LENGTH = 100_000


def copy_up_to_the_size_limit(source: int, target: int) -> int:
    resource.setrlimit(resource.RLIMIT_FSIZE, (LENGTH, LENGTH))
    return checked(libc.copy_file_range(source, None, target, None, ctypes.c_size_t(MIB), 0))


def copy_with_32_bits(source: int, target: int) -> int:
    copy_file_range = 377
    return call_with_32_bits(copy_file_range, source, 0, target, 0, LENGTH, 0)


@pytest.mark.parametrize("copy", [copy_up_to_the_size_limit, copy_with_32_bits])
def test_a_copy_of_the_start_of_an_idle_file_succeeds(lab: Lab, copy: Callable[[int, int], int]) -> None:
    if copy is copy_with_32_bits:
        require_32_bit_calls()
    lab.up()
    write_file(lab.path(1, "source"), data := os.urandom(MIB))
    source = os.open(lab.path(0, "source"), os.O_RDONLY)
    target = os.open(lab.path(0, "target"), os.O_WRONLY | os.O_CREAT)
    outcome = in_process(copy, source, target).outcome()
    expect(outcome == LENGTH, f"the copy gives {outcome!r}")
    expect(read_file(lab.path(1, "target")) == data[:LENGTH], "the target has other bytes")
