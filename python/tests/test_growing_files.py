"""Long appends, and reads of a file that another host is appending to."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support import MIB, noise

import catena


def test_long_appends_of_two_hosts_lie_whole_where_they_say(
    client: catena.Client, other: catena.Client, home: str
) -> None:
    def append(host: catena.Client, record: bytes) -> list[int]:
        with host.open(f"{home}/log", "a+b") as log:
            offsets = [log.append(record) for _ in range(3)]
            return [offset for offset in offsets if log.pread(len(record), offset) != record]

    records = [noise(20 * MIB, seed) for seed in range(2)]
    with ThreadPoolExecutor() as pool:
        assert list(pool.map(append, [client, other], records)) == [[], []]


def test_a_long_read_ends_only_where_the_file_has(
    client: catena.Client, home: str, mounted: list[Path]
) -> None:
    """The seventeenth record crosses 16 MiB, where the read is split."""
    record, buffer, counts = bytes(1_000_000), bytearray(32 * MIB), set()
    for name in "abcdefgh":
        with open(mounted[0] / name, "ab", buffering=0) as log, ThreadPoolExecutor() as pool:
            file = client.open(f"{home}/{name}")
            appends = pool.submit(log.writelines, [record] * 20)
            while not appends.done():
                counts.add(file.pread_into(buffer, 0))
            appends.result()
    assert counts and [count for count in counts if count % len(record)] == []


def test_an_iterator_that_has_reached_the_end_gives_later_lines(
    client: catena.Client, home: str, mounted: list[Path]
) -> None:
    with open(mounted[0] / "log", "ab", buffering=0) as log, client.open(f"{home}/log") as file:
        numbers = map(int, file)
        for number in range(3):
            log.write(b"%d\n" % number)
            assert list(numbers) == [number]
