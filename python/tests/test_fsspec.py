"""fsspec's own suite for file systems, and what it leaves out."""

import errno
import gzip
import io
import os
import pickle
import shutil
import signal
import subprocess
import sys
from contextlib import suppress

import fsspec
import pytest
from fsspec.tests import abstract
from support import MIB, Child, interpreter, noise

import catena


class Fixtures(abstract.AbstractFixtures):
    @pytest.fixture
    def fs(self, lab):
        return fsspec.filesystem("catena")

    @pytest.fixture
    def fs_path(self, home):
        return home


class TestCopy(abstract.AbstractCopyTests, Fixtures):
    pass


class TestGet(abstract.AbstractGetTests, Fixtures):
    pass


class TestPut(abstract.AbstractPutTests, Fixtures):
    pass


class TestPipe(abstract.AbstractPipeTests, Fixtures):
    pass


class TestOpen(abstract.AbstractOpenTests, Fixtures):
    pass


def test_urls_work_without_importing_the_package_first(home, mounted):
    program = (
        "import fsspec, sys\nwith fsspec.open(sys.argv[1], 'wt', compression='infer') as f: f.write('é')"
    )
    child = interpreter(
        f"os.execv(sys.executable, [sys.executable, '-c', {program!r}, path])", f"catena:/{home}/a/b.gz"
    )
    assert child.wait(60) == 0
    assert gzip.decompress((mounted[0] / "a/b.gz").read_bytes()).decode() == "é"


def test_file_systems_clients_and_readers_can_be_pickled(fs, home):
    fs.pipe(f"{home}/f", b"0123456789")
    with fs.open(f"{home}/f") as file:
        file.seek(4)
        fs_again, client, file_again = pickle.loads(pickle.dumps((fs, fs.client, file)))
    assert fs_again.cat(f"{home}/f") == b"0123456789"
    assert client is pickle.loads(pickle.dumps(fs.client))
    assert file_again.read() == b"456789"
    with fs.open(f"{home}/f") as file:
        client.close()
        assert file.read() == b"0123456789"
    with fs.open(f"{home}/f", "ab") as file, pytest.raises(TypeError):
        pickle.dumps(file)


def test_listings_are_never_stale(fs, home, mounted):
    assert fs.ls(home) == [] and not fs.exists(f"{home}/f")
    for size in (3, 5):
        (mounted[0] / "f").write_bytes(bytes(size))
        assert [(entry["name"], entry["size"]) for entry in fs.ls(home, detail=True)] == [(f"{home}/f", size)]


def test_ranges_are_as_slices_and_errors_stay_with_their_own(fs, home):
    data, path = noise(5 * MIB), f"{home}/f"
    fs.pipe(path, data)
    starts, ends = [0, 7, -9, None, 4 * MIB - 1, 9, 6 * MIB], [5, None, None, -3, 9 * MIB, 2, 7 * MIB]
    expected = [data[start:end] for start, end in zip(starts, ends, strict=True)]
    assert fs.cat_ranges([path] * 7, starts, ends) == expected
    assert [fs.cat_file(path, *bounds) for bounds in zip(starts, ends, strict=True)] == expected
    found, missing = fs.cat_ranges([path, f"{home}/missing"], 0, 4)
    assert found == data[:4] and isinstance(missing, FileNotFoundError)
    with pytest.raises(FileNotFoundError):
        fs.cat_ranges([f"{home}/missing"], 0, 4, on_error="raise")


def test_a_move_is_a_rename(fs, home):
    fs.makedirs(f"{home}/a/b")
    fs.makedirs(f"{home}/into")
    fs.pipe({f"{home}/a/b/f": b"f", f"{home}/1.x": b"1", f"{home}/2.x": b"2"})
    inode = fs.info(f"{home}/a/b/f")["ino"]
    fs.mv(f"{home}/a", f"{home}/c", recursive=True)
    fs.mv(f"{home}/c/b/f", f"{home}/into")
    fs.mv(f"{home}/*.x", f"{home}/into")
    assert fs.find(home) == [f"{home}/into/{name}" for name in ("1.x", "2.x", "f")]
    assert fs.info(f"{home}/into/f")["ino"] == inode


def test_a_directory_is_renamed_if_both_names_end_with_a_slash(fs, home):
    fs.mkdir(f"{home}/step.tmp")
    fs.pipe_file(f"{home}/step.tmp/model", b"weights")
    fs.mv(f"{home}/step.tmp/", f"{home}/step/", recursive=True)
    assert fs.find(home) == [f"{home}/step/model"]


def test_a_link_does_not_replace_a_file_whose_name_is_given_with_a_slash(fs, home):
    fs.pipe({f"{home}/step/model": b"", f"{home}/best": b"weights"})
    fs.symlink("step", f"{home}/latest")
    pytest.raises(OSError, fs.mv, f"{home}/latest/", f"{home}/best/")
    assert fs.cat(f"{home}/best") == b"weights"


def test_a_move_to_a_link_to_a_directory_goes_into_that_directory(fs, home):
    fs.pipe({f"{home}/{name}": b"" for name in ("a", "b", "old/kept", "new/kept")})
    for link, target in {"latest": "old", "next": "new", "c": f"{home}/new/kept"}.items():
        fs.symlink(target, f"{home}/{link}")
    for name in "abc":
        fs.mv(f"{home}/{name}", f"{home}/latest")
    assert fs.ls(f"{home}/old") == [f"{home}/old/{name}" for name in ("a", "b", "c", "kept")]
    fs.mv(f"{home}/next", f"{home}/latest")
    assert fs.client.readlink(f"{home}/latest") == "new"


def test_a_move_saves_what_another_client_of_the_process_has_written(home, mounted):
    program = """
        import fsspec
        fs = fsspec.filesystem("catena")
        fs.exists(path)
        file = client.open(path + "/new", "wb")
        file.write(bytes([7]) * 1000000)
        fs.mv(path + "/new", path + "/done")
        os.kill(os.getpid(), signal.SIGKILL)
    """
    assert interpreter(program, home).wait(60) == -signal.SIGKILL
    assert (mounted[0] / "done").read_bytes() == bytes([7]) * 1000000


def test_a_move_between_volumes_copies_the_tree_as_it_is(fs, home):
    fs.pipe(f"{home}/a/b/f", b"f")
    fs.chmod(f"{home}/a/b/f", 0o640)
    fs.symlink("b", f"{home}/a/link")
    fs.mv(f"{home}/a", moved := f"/volume-1{home}")
    assert fs.ls(home) == [] and fs.islink(f"{moved}/link") and fs.cat(f"{moved}/link/f") == b"f"
    assert fs.info(f"{moved}/b/f")["mode"] & 0o777 == 0o640


def test_a_link_replaces_a_link_in_another_volume(fs, home):
    fs.makedirs(there := f"/volume-1{home}")
    fs.symlink("new", f"{home}/next")
    fs.symlink("old", f"{there}/latest")
    fs.mv(f"{home}/next", f"{there}/latest")
    assert fs.client.listdir(home) == [] and fs.client.listdir(there) == ["latest"]
    assert fs.client.readlink(f"{there}/latest") == "new"


def test_a_file_is_not_copied_onto_itself_through_a_mount(fs, home, mounted):
    fs.pipe(files := {f"{home}/model": b"weights", f"{home}/other": b"old"})
    for remote, local in [(f"{home}/model", f"{mounted[0]}/model"), (f"{home}/", f"{mounted[0]}/")]:
        pytest.raises(shutil.SameFileError, fs.get, remote, local, recursive=True)
        pytest.raises(shutil.SameFileError, fs.put, local, remote, recursive=True)
    assert fs.cat(f"{home}/*") == files
    fs.get(f"{home}/model", f"{mounted[0]}/other")
    fs.put(f"{mounted[0]}/other", f"{home}/model")
    assert fs.cat(f"{home}/*") == dict.fromkeys(files, b"weights")


def test_the_copy_of_a_private_file_is_never_open_to_others(fs, home, monkeypatch):
    fs.pipe(f"{home}/secret", b"secret")
    fs.chmod(f"{home}/secret", 0o600)
    real_init, modes = catena.File.__init__, set()

    def init_and_look(file, *arguments, **options):
        real_init(file, *arguments, **options)
        modes.add(file.stat().st_mode & 0o777)

    monkeypatch.setattr(catena.File, "__init__", init_and_look)
    fs.mv(f"{home}/secret", f"/volume-1{home}")
    assert modes == {0o600} and fs.cat(f"/volume-1{home}") == b"secret"


def test_removing_and_walking_do_not_go_through_links(fs, home):
    fs.makedirs(f"{home}/kept")
    fs.makedirs(f"{home}/tree")
    fs.pipe(f"{home}/kept/f", b"f")
    for link, target in {
        "tree/out": "../kept",
        "tree/loop": ".",
        "tree/dangling": "no",
        "top": "kept",
    }.items():
        fs.symlink(target, f"{home}/{link}")
    assert len(fs.find(f"{home}/tree")) == 3
    fs.rm([f"{home}/tree", f"{home}/top"], recursive=True)
    assert fs.find(home) == [f"{home}/kept/f"]


def test_a_name_that_exists_is_not_taken_for_a_pattern(fs, home, mounted):
    for name in ["a[1]", "a1", "b[1]", "b1", "*"]:
        (mounted[0] / name).touch()
    fs.rm(f"{home}/a[1]")
    fs.rm([f"{home}/*"])
    fs.mv([f"{home}/b[1]"], f"{home}/into")
    assert fs.find(home) == [f"{home}/{name}" for name in ("a1", "b1", "into/b[1]")]


def test_a_directory_that_exists_is_not_taken_for_a_pattern(fs, home):
    fs.pipe({f"{home}/{name}": b"" for name in ("run[1]/a", "run[1]/b", "run1/a", "run1/b")})
    fs.mv(f"{home}/run[1]/a*", f"{home}/to/")
    fs.rm(f"{home}/run[1]/*")
    pytest.raises(FileNotFoundError, fs.rm, f"{home}/run[1]/a")
    assert fs.find(home) == [f"{home}/{name}" for name in ("run1/a", "run1/b", "to/a")]


def test_a_name_that_exists_is_read_and_copied_as_any_other(fs, home, tmp_path):
    fs.pipe({f"{home}/d[1]/a[1]": b"mine", f"{home}/d[1]/a1": b"other", f"{home}/d1/a1": b"other"})
    assert fs.cat(f"{home}/d[1]/a[1]") == b"mine"
    fs.copy(f"{home}/d[1]/a[1]", f"{home}/to/b")
    fs.copy(f"{home}/d[1]", f"{home}/to", recursive=True)
    assert fs.cat(f"{home}/to/b") == fs.cat(f"{home}/to/d[1]/a[1]") == b"mine"
    fs.get(f"{home}/d[1]/a[1]", f"{tmp_path}/b")
    fs.get(f"{home}/d[1]/a[1]", f"{tmp_path}/new/")
    assert (tmp_path / "b").read_bytes() == (tmp_path / "new/a[1]").read_bytes() == b"mine"


def test_a_name_that_is_said_to_be_literal_is_not_taken_for_a_pattern(fs, home):
    fs.pipe(f"{home}/a1", b"")
    assert fs.expand_path(f"{home}/a[1]", assume_literal=True) == [f"{home}/a[1]"]


def test_a_link_is_not_moved_over_its_own_file(fs, home):
    fs.pipe(f"{home}/store/f", b"kept")
    fs.symlink("store/f", f"{home}/f")
    pytest.raises(shutil.SameFileError, fs.mv, f"{home}/f", f"{home}/store")
    assert fs.cat(f"{home}/store/f") == b"kept"


@pytest.mark.parametrize("swapped", ["tree", "tree/sub"])
def test_a_removal_is_not_led_away_by_a_link_that_replaces_a_directory(
    fs, home, mounted, monkeypatch, swapped
):
    fs.pipe({f"{home}/tree/sub/f": b"", f"{home}/kept/f": b"kept", f"{home}/kept/sub/f": b"kept"})
    real_listdir = fs.client.listdir

    def swap_and_list(path):
        if path == f"{home}/tree/sub":
            (mounted[0] / swapped).rename(mounted[0] / "aside")
            (mounted[0] / swapped).symlink_to(f"{home}/kept")
        return real_listdir(path)

    monkeypatch.setattr(fs.client, "listdir", swap_and_list)
    pytest.raises(NotADirectoryError, fs.rm, f"{home}/tree", recursive=True)
    assert fs.cat(f"{home}/kept/f") == fs.cat(f"{home}/kept/sub/f") == b"kept"


def test_a_tree_is_removed_through_a_link_that_leads_to_its_parent(fs, home):
    fs.pipe(f"{home}/real/tree/sub/f", b"")
    fs.symlink("real", f"{home}/first")
    fs.symlink("first/.", f"{home}/second")
    fs.rm(f"{home}/second/tree", recursive=True)
    assert fs.ls(f"{home}/real") == []


def test_a_file_is_not_copied_over_itself(fs, home):
    fs.pipe(f"{home}/f", b"kept")
    with pytest.raises(shutil.SameFileError):
        fs.cp_file(f"{home}/f", f"{home}/./f")
    assert fs.cat(f"{home}/f") == b"kept"


def test_a_transaction_shows_its_files_only_when_it_commits(fs, home):
    with fs.transaction:
        fs.pipe(f"{home}/f", b"first")
        assert not fs.exists(f"{home}/f")
    with pytest.raises(ZeroDivisionError), fs.transaction:
        fs.pipe(f"{home}/f", b"second")
        raise ZeroDivisionError
    assert fs.cat(f"{home}/*") == {f"{home}/f": b"first"}
    assert fs.ls(home) == [f"{home}/f"]


@pytest.mark.parametrize("compression", [None, "gzip", "bz2", "xz", "zip"])
@pytest.mark.parametrize("mode, data", [("w", "step 2"), ("wb", b"step 2")], ids=["text", "binary"])
def test_a_commit_includes_what_an_open_file_holds(fs, home, compression, mode, data):
    with fs.transaction:
        file = fs.open(f"{home}/f", mode, compression=compression)
        file.write(data)
    with fs.open(f"{home}/f", compression=compression) as reader:
        assert reader.read() == b"step 2"
    file.close()


def test_a_commit_does_not_drop_what_the_programs_own_buffer_holds(fs, home):
    with fs.transaction:
        plain = fsspec.open(f"catena:/{home}/plain", "w").open()
        packed = io.TextIOWrapper(fs.open(f"{home}/packed", "wb", compression="gzip"))
        plain.write("late"), packed.write("late")
    plain.close()
    assert fs.cat(f"{home}/plain") == b"late"
    pytest.raises(ValueError, packed.close)


def test_a_commit_that_fails_ends_the_transaction(fs, home, monkeypatch):
    # Older versions of fsspec would not end it, so none may be relied on.
    monkeypatch.delattr(fsspec.transaction.Transaction, "complete")
    fs.pipe(f"{home}/claim", b"theirs")
    with pytest.raises(FileExistsError), fs.transaction:
        fs.pipe_file(f"{home}/claim", b"mine", mode="create")
        fs.pipe(f"{home}/discarded", b"")
    fs.pipe(f"{home}/later", b"later")
    assert fs.cat(fs.ls(home)) == {f"{home}/claim": b"theirs", f"{home}/later": b"later"}


def test_a_second_transaction_does_not_drop_the_files_of_the_first(fs, home):
    with fs.transaction:
        fs.pipe(f"{home}/a", b"")
        pytest.raises(RuntimeError, fs.transaction.__enter__)
    fs.start_transaction()
    fs.pipe(f"{home}/b", b"")
    with fs.transaction:
        pass
    fs.end_transaction()
    assert fs.ls(home) == [f"{home}/a", f"{home}/b"]


def test_a_transaction_is_not_started_twice_nor_ended_as_if_it_had_not_failed(fs, home):
    fs.start_transaction()
    fs.pipe(f"{home}/a", b"")
    try:
        pytest.raises(RuntimeError, fs.start_transaction)
    finally:
        fs.end_transaction()
    fs.start_transaction()
    fs.pipe(f"{home}/b", b"")
    with pytest.raises(ZeroDivisionError), fs.transaction:
        raise ZeroDivisionError
    pytest.raises(RuntimeError, fs.end_transaction)
    assert fs.ls(home) == [f"{home}/a"]


@pytest.mark.parametrize("mode", [0o600, 0o775])
def test_a_transaction_keeps_the_mode_of_a_file_that_it_replaces(fs, home, mode):
    fs.pipe(f"{home}/f", b"old")
    fs.chmod(f"{home}/f", mode)
    with fs.transaction:
        fs.pipe(f"{home}/f", b"new")
    assert (fs.cat(f"{home}/f"), fs.info(f"{home}/f")["mode"] & 0o777) == (b"new", mode)


@pytest.mark.skipif(os.geteuid() != 0, reason="acting as another user takes root")
@pytest.mark.parametrize("groups, expected", [([2000], (2000, 0o640)), ([], (1000, 0o600))])
def test_a_transaction_keeps_the_group_if_the_writer_is_in_it(fs, home, mounted, groups, expected):
    def replace():
        # This also connects, while the child may still read the credentials.
        fs.chmod(home, 0o777)
        os.setgroups(groups)
        os.setegid(1000)
        os.seteuid(1000)
        with fs.transaction:
            fs.pipe(f"{home}/f", b"new")

    fs.pipe(f"{home}/f", b"old")
    fs.chmod(f"{home}/f", 0o640)
    os.chown(mounted[0] / "f", 1000, 2000)
    Child(replace).result()
    info = fs.info(f"{home}/f")
    assert (info["gid"], info["mode"] & 0o777) == expected


def test_the_end_of_a_transaction_tells_a_failure_from_a_rollback(fs, home):
    fs.start_transaction()
    fs.pipe(f"{home}/f", b"")
    fs.transaction.complete(commit=False)
    fs.end_transaction()
    fs.start_transaction()
    with pytest.raises(ZeroDivisionError), fs.transaction:
        raise ZeroDivisionError
    pytest.raises(RuntimeError, fs.end_transaction)
    assert fs.ls(home) == []


def test_a_child_neither_discards_nor_commits_its_parents_drafts(fs, home):
    with fs.transaction as transaction:
        fs.pipe(f"{home}/f", b"new")
        Child(lambda: transaction.__exit__(SystemExit, SystemExit(), None)).result()
        Child(lambda: bool(pytest.raises(RuntimeError, transaction.complete))).result()
        assert not fs.exists(f"{home}/f")
    assert fs.cat(f"{home}/f") == b"new"


def test_a_zip_archive_is_not_appended_to(fs, home):
    pytest.raises(ValueError, fs.open, f"{home}/f.zip", "a", compression="infer")
    assert fs.ls(home) == []


@pytest.mark.parametrize("compression", ["gzip", "xz", "zip"])
def test_a_finaliser_may_write_to_a_compressed_file_beside_a_daemon_thread(fs, home, compression):
    program = f"""
import fsspec, threading
class Log:
    def __init__(self):
        self.file = fsspec.filesystem("catena").open("{home}/f", "w", compression="{compression}")
    def __del__(self):
        self.file.write(" and late")
        self.file.close()
log = Log()
log.file.write("early")
threading.Thread(target=threading.Event().wait, daemon=True).start()
"""
    subprocess.run([sys.executable, "-c", program], check=True, timeout=120)
    with fs.open(f"{home}/f", compression=compression) as file:
        assert file.read() == b"early and late"


def test_a_draft_that_nothing_would_commit_is_refused(fs, home, monkeypatch):
    with fs.transaction:
        assert Child(lambda: bool(pytest.raises(RuntimeError, fs.pipe, f"{home}/f", b""))).result()
    fs.start_transaction()
    # As if another thread ended it at that moment.
    monkeypatch.setattr(fs, "_prepare_for", lambda _: fs.end_transaction())
    pytest.raises(RuntimeError, fs.pipe, f"{home}/f", b"")
    assert fs.ls(home) == []


def test_an_upload_that_must_create_its_file_overwrites_none(fs, home, mounted, monkeypatch):
    monkeypatch.setattr(fs, "_prepare_for", lambda _: (mounted[0] / "claim").write_bytes(b"theirs"))
    pytest.raises(FileExistsError, fs.put_file, __file__, f"{home}/claim", mode="create")
    assert fs.cat(f"{home}/claim") == b"theirs"


def test_a_move_between_volumes_outlasts_a_transaction_that_fails(fs, home):
    source, target = f"{home}/new", f"/volume-1{home}/latest"
    fs.pipe({source: b"new", target: b"old"})
    with pytest.raises(ZeroDivisionError), fs.transaction:
        fs.mv(source, target)
        raise ZeroDivisionError
    assert fs.ls(home) == [] and fs.cat(f"/volume-1{home}/*") == {target: b"new"}


def test_a_move_between_volumes_removes_only_what_it_has_copied(fs, home, mounted, monkeypatch):
    fs.pipe(f"{home}/a/first", b"1")
    real_copy = fs._replace_with_copy

    def copy_and_add_a_file(source, target):
        status = real_copy(source, target)
        (mounted[0] / "a/second").write_bytes(b"2")
        return status

    monkeypatch.setattr(fs, "_replace_with_copy", copy_and_add_a_file)
    with suppress(OSError):
        fs.mv(f"{home}/a", f"/volume-1{home}")
    assert fs.cat(f"/volume-1{home}/first") == b"1" and fs.cat(f"{home}/a/second") == b"2"


def test_a_move_refuses_to_give_two_files_one_name(fs, home):
    fs.pipe(files := {f"{home}/{rank}/model": b"%d" % rank for rank in range(2)})
    pytest.raises(FileExistsError, fs.mv, f"{home}/*/model", f"{home}/out")
    assert fs.cat(f"{home}/*/*") == files


def test_a_move_replaces_no_file_that_it_has_yet_to_move(fs, home):
    a, b, c = (f"{home}/{name}" for name in "abc")
    fs.pipe(files := {a: b"a", b: b"b"})
    for targets in ([b, c], [b, a]):
        pytest.raises(FileExistsError, fs.mv, [a, b], targets)
        assert fs.cat(f"{home}/*") == files
    fs.mv([b, a], [c, b])
    assert fs.cat(f"{home}/*") == {b: b"a", c: b"b"}


@pytest.mark.parametrize("alias", ["run/", "run/.", "run/../run", "latest"])
def test_a_move_knows_a_name_by_any_path(fs, home, alias):
    a, b, c = (f"{home}/run/{name}" for name in "abc")
    fs.pipe(files := {a: b"a", b: b"b"})
    fs.client.symlink("run", f"{home}/latest")
    for targets in ([f"{home}/{alias}/b", c], [c, f"{home}/{alias}/c"]):
        pytest.raises(FileExistsError, fs.mv, [a, b], targets)
        assert fs.cat(f"{home}/run/*") == files


@pytest.mark.parametrize("volume", ["", "/volume-1"], ids=["in a volume", "between volumes"])
def test_a_move_of_a_directory_replaces_no_files_at_its_target(fs, home, volume):
    fs.pipe({f"{home}/a/f": b"moved", f"{volume}{home}/full/a/f": b"kept"})
    fs.makedirs(f"{volume}{home}/linked")
    fs.symlink("../full/a", f"{volume}{home}/linked/a")
    for target, expected in [("full", errno.ENOTEMPTY), ("linked", errno.ENOTDIR)]:
        assert pytest.raises(OSError, fs.mv, f"{home}/a", f"{volume}{home}/{target}").value.errno == expected
    assert (fs.cat(f"{home}/a/f"), fs.cat(f"{volume}{home}/full/a/f")) == (b"moved", b"kept")


@pytest.mark.parametrize("change", ["replaced", "appended to"])
def test_a_move_between_volumes_keeps_a_file_that_has_changed(fs, home, mounted, monkeypatch, change):
    fs.pipe({f"{home}/latest": b"1", f"{home}/next": b"12"})
    real_rename = fs.client.rename

    def rename_and_change_the_source(*arguments, **options):
        real_rename(*arguments, **options)
        if change == "replaced":
            (mounted[0] / "next").rename(mounted[0] / "latest")
        else:
            with open(mounted[0] / "latest", "ab") as file:
                file.write(b"2")

    monkeypatch.setattr(fs.client, "rename", rename_and_change_the_source)
    assert pytest.raises(OSError, fs.mv, f"{home}/latest", f"/volume-1{home}").value.errno == errno.EBUSY
    assert fs.cat(f"{home}/latest") == b"12"


def test_a_move_between_volumes_takes_a_file_that_another_host_has_not_synced(fs, home, mounted):
    with open(mounted[0] / "f", "wb", buffering=0) as file:
        file.write(b"unsynced")
        fs.mv(f"{home}/f", f"/volume-1{home}")
    assert fs.ls(home) == [] and fs.cat(f"/volume-1{home}") == b"unsynced"


def test_a_move_between_volumes_gives_nobody_new_rights(fs, home, mounted, monkeypatch):
    fs.pipe(f"{home}/private/program", b"1")
    os.chown(mounted[0] / "private/program", 1234, 1234)
    fs.chmod(f"{home}/private/program", 0o6755)
    fs.chmod(f"{home}/private", 0o700)
    moved, modes, real_rename = f"/volume-1{home}", [], fs.client.rename

    def rename_and_look(*arguments, **options):
        real_rename(*arguments, **options)
        modes.append(fs.info(moved)["mode"] & 0o777)

    monkeypatch.setattr(fs.client, "rename", rename_and_look)
    fs.mv(f"{home}/private", moved)
    assert modes == [0o700] and fs.info(f"{moved}/program")["mode"] & 0o7777 == 0o755


@pytest.mark.skipif(os.geteuid() != 0, reason="acting as another user takes root")
@pytest.mark.parametrize(
    "user, groups, owners",
    [(0, [], (5, 6)), (5, [6], (5, 6)), (1000, [6], (1000, 6)), (1000, [], (1000, 1000))],
)
def test_a_move_between_volumes_keeps_what_attributes_it_may(lab, fs, home, mounted, user, groups, owners):
    def move():
        # This also connects, while the child may still read the credentials.
        fs.mkdir(there := f"/volume-1{home}")
        for directory in (home, there):
            fs.chmod(directory, 0o777)
        os.setgroups(groups)
        os.setegid(user)
        os.seteuid(user)
        fs.mv(f"{home}/d", there)

    fs.pipe(f"{home}/d/f", b"f")
    modes, times = {"d": 0o777, "d/f": 0o444}, (-1_500_000_001, 1_000_000_000_123_456_789)
    for name, mode in modes.items():
        os.setxattr(path := mounted[0] / name, "user.step", b"7")
        os.setxattr(path, "trusted.label", b"")
        os.chown(path, 5, 6)
        os.chmod(path, mode)
        os.utime(path, ns=times)
    Child(move).result()
    for name, mode in modes.items():
        status = os.stat(path := lab.mounts[1] / f"volume-1{home}" / name)
        assert (status.st_uid, status.st_gid, status.st_mode & 0o7777) == (*owners, mode)
        assert (status.st_atime_ns, status.st_mtime_ns) == times
        assert os.getxattr(path, "user.step") == b"7"
        assert ("trusted.label" in os.listxattr(path)) == (owners[0] == 5)


def test_put_ends_with_a_source_that_has_become_shorter(fs, home, tmp_path):
    class Shortening(fsspec.Callback):
        def set_size(self, size):
            os.truncate(tmp_path / "f", 4)

        def relative_update(self, length):
            assert length, "it goes on reading past the end"

    (tmp_path / "f").write_bytes(b"keptgone")
    fs.put_file(tmp_path / "f", f"{home}/f", Shortening())
    assert fs.cat(f"{home}/f") == b"kept"


def test_a_file_system_takes_every_setting_of_a_client(lab):
    settings = {"encrypt_bulk": True, "write_behind_mib": 33, "read_ahead_mib": 2, "cache_mib": 3}
    settings |= {"wait_seconds": 4, "read_proxy": False}
    assert fsspec.filesystem("catena", **settings).client._settings == catena.Client(**settings)._settings
