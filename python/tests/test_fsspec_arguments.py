"""An fsspec call touches only what its arguments name, obeys its options, and hides no failure."""

import errno
import gzip
import os
from pathlib import Path
from typing import Any
from unittest import mock

import fsspec
import numpy
import pytest

from catena import CatenaFileSystem


@pytest.fixture
def run(fs: CatenaFileSystem, home: str) -> str:
    fs.pipe({f"{home}/run/final": b"final", f"{home}/run/step/weights": b"weights"})
    return f"{home}/run"


def test_a_pattern_that_ends_with_a_slash_names_only_directories(
    fs: CatenaFileSystem, home: str, run: str
) -> None:
    assert fs.expand_path(f"{run}/*/") == fs.glob(f"{run}/*/") == [f"{run}/step"]
    fs.mv(f"{run}/*/", f"{home}/old/")
    assert fs.find(home) == [f"{home}/old/step/weights", f"{run}/final"]
    fs.mv(f"{home}/old/step", run)
    fs.rm(f"{run}/*/", recursive=True)
    assert fs.find(home) == [f"{run}/final"]


def test_a_match_counts_as_one_level_of_a_removals_depth(fs: CatenaFileSystem, run: str) -> None:
    failure = pytest.raises(OSError, fs.rm, f"{run}/*", recursive=True, maxdepth=1)
    assert failure.value.errno == errno.ENOTEMPTY and fs.exists(f"{run}/step/weights")
    fs.rm(f"{run}/*", recursive=True, maxdepth=2)
    assert fs.ls(run) == []


@pytest.mark.parametrize("path", ["", "/", "catena://", ".", "{run}/.", "{run}/step/.."])
def test_a_directory_that_cannot_be_removed_by_that_name_is_not_emptied(
    fs: CatenaFileSystem, run: str, path: str
) -> None:
    paths = [f"{run}/final", path.format(run=run)]
    assert pytest.raises(OSError, fs.rm, paths, recursive=True).value.errno == errno.EINVAL
    assert fs.find(run) == [f"{run}/final", f"{run}/step/weights"]


@pytest.mark.parametrize("target_type", [str, Path])
@pytest.mark.parametrize("source_type", [str, Path])
def test_a_name_with_brackets_is_copied_into_a_directory_whatever_the_types_of_the_paths(
    fs: CatenaFileSystem, home: str, tmp_path: Path, source_type: type, target_type: type
) -> None:
    fs.pipe({f"{home}/run[1]/weights": b"new", f"{home}/best/weights": b"best"})
    (tmp_path / "weights").write_bytes(b"best")
    fs.copy(source_type(f"{home}/run[1]"), target_type(f"{home}/best"), recursive=True)
    fs.get(source_type(f"{home}/run[1]"), target_type(tmp_path), recursive=True)
    for name, expected in [("weights", b"best"), ("run[1]/weights", b"new")]:
        assert fs.cat_file(f"{home}/best/{name}") == (tmp_path / name).read_bytes() == expected
    fs.put(source_type(tmp_path / "weights"), target_type(f"{home}/back"))
    assert fs.cat_file(f"{home}/back") == b"best"


def test_no_listing_shows_a_file_that_has_not_been_committed(fs: CatenaFileSystem, home: str) -> None:
    fs.pipe(old := f"{home}/old", b"old")
    with fs.transaction:
        fs.pipe(f"{home}/new", b"new")
        assert fs.ls(home) == fs.find(home) == fs.glob(f"{home}/*") == [old]
        assert [file.path for file in fsspec.open_files(f"catena://{home}/*")] == [old]
        assert dict(fs.get_mapper(home)) == {"old": b"old"}
        fs.rm(fs.ls(home))
    assert fs.cat(home, recursive=True) == {f"{home}/new": b"new"}


def test_a_transaction_commits_nothing_if_a_write_to_one_of_its_files_has_failed(
    fs: CatenaFileSystem, home: str
) -> None:
    fs.pipe(old := {f"{home}/first": b"old", f"{home}/second": b"old"})
    with pytest.raises(OSError) as failure, fs.transaction:
        fs.pipe(f"{home}/first", b"new")
        second = fs.open(f"{home}/second", "wb")
        second.seek((1 << 63) - 1)
        assert pytest.raises(OSError, second.write, b"new").value.errno == errno.EFBIG
    assert failure.value.errno == errno.EIO
    assert fs.cat(f"{home}/*") == old and len(fs.client.listdir(home)) == 2


SEARCHES = {
    "find": lambda fs: fs.find("/run"),
    "walk": lambda fs: list(fs.walk("/run")),
    "du": lambda fs: fs.du("/run"),
    "cat": lambda fs: fs.cat(["/run/a", "/run/b"], on_error="omit"),
}


@pytest.mark.parametrize("search", SEARCHES)
def test_a_search_that_cannot_reach_the_cluster_raises(
    lab: Any, monkeypatch: pytest.MonkeyPatch, search: str
) -> None:
    fs = CatenaFileSystem("127.0.0.1:1", wait_seconds=1, read_proxy=False)
    # fsspec follows an empty search with this call, by when an outage may have ended.
    monkeypatch.setattr(fs, "isfile", lambda _: False)
    pytest.raises(TimeoutError, SEARCHES[search], fs)


def test_pipe_and_cat_obey_or_refuse_their_options(fs: CatenaFileSystem, home: str) -> None:
    fs.pipe(path := f"{home}/f.gz", b"contents", compression="gzip")
    fs.pipe(path, b"discarded", autocommit=False)
    fs.transaction.complete(commit=False)
    pytest.raises(ValueError, fs.pipe_file, path, b"more", mode="append")
    assert gzip.decompress(fs.cat(path)) == fs.cat(path, compression="infer") == b"contents"
    assert fs.cat_ranges([path], [1], [-1], compression="gzip") == [b"ontent"]


def test_narrow_integers_serve_as_offsets_in_a_large_file(fs: CatenaFileSystem, home: str) -> None:
    fs.pipe(path := f"{home}/f", b"contents")
    fs.client.truncate(path, 5 << 30)
    start, end = numpy.int32(1), numpy.int32(4)
    assert [fs.cat_file(path, start, end)] == fs.cat_ranges([path], [start], [end]) == [b"ont"]


CHANGES = {
    "owner": lambda path: os.chown(path, 1234, 1234),
    "extended attribute": lambda path: os.setxattr(path, "user.verdict", b"spoilt"),
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_move_between_volumes_keeps_a_source_whose_attributes_have_changed(
    fs: CatenaFileSystem, home: str, mounted: list[Path], monkeypatch: pytest.MonkeyPatch, change: str
) -> None:
    def publish_and_change(*arguments: Any, rename: Any = fs.client.rename, **options: Any) -> None:
        rename(*arguments, **options)
        CHANGES[change](mounted[0] / "f")

    fs.pipe(f"{home}/f", b"contents")
    monkeypatch.setattr(fs.client, "rename", publish_and_change)
    assert pytest.raises(OSError, fs.mv, f"{home}/f", f"/volume-1{home}").value.errno == errno.EBUSY
    assert fs.cat_file(f"{home}/f") == b"contents"


def test_a_copy_honours_its_options(fs: Any, home: str) -> None:
    fs.pipe({f"{home}/new": b"new", f"{home}/old": b"old"})
    with pytest.raises(FileExistsError):
        fs.copy(f"{home}/new", f"{home}/old", mode="create")
    fs.copy(f"{home}/new", f"{home}/old", autocommit=False)
    before = fs.cat_file(f"{home}/old")
    fs.transaction.complete()
    assert (before, fs.cat_file(f"{home}/old")) == (b"old", b"new")
    fs.copy(f"{home}/new", f"{home}/copy.gz", compression="infer")
    assert fs.cat_file(f"{home}/copy.gz") == b"new"


@pytest.mark.parametrize("compression", [None, "gzip"])
def test_a_files_write_can_be_replaced_for_a_while(fs: Any, home: str, compression: str | None) -> None:
    with fs.open(f"{home}/f", "wb", compression=compression) as file:
        with mock.patch.object(file, "write", wraps=file.write) as spy:
            file.write(b"seen, ")
        file.write(b"unseen")
    spy.assert_called_once_with(b"seen, ")
    assert fs.cat_file(f"{home}/f", compression=compression) == b"seen, unseen"


def test_a_block_cache_reads_a_file_and_keeps_its_blocks(
    fs: CatenaFileSystem, run: str, tmp_path: Path
) -> None:
    cached = fsspec.filesystem("blockcache", fs=fs, cache_storage=str(tmp_path))
    with cached.open(f"{run}/final") as file:
        assert file.read() == b"final"
    with mock.patch.object(fs, "cat_ranges", side_effect=AssertionError), cached.open(f"{run}/final") as file:
        assert file.read() == b"final"
