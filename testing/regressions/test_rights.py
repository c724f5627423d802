"""Modes and read-only mounts hold on every path."""

import errno
import os

from harness import MIB, Lab, attempt, expect, in_process, in_thread, read_file, write_file
from harness.wire import Connection, Session, record
from test_hostile_clients import CREATE, ROOT_OF_VOLUME_1, connect_to_meta, issue

USER = 5001
REQUEST_QUOTA = 21  # Its position in `crates/wire`.


def test_a_user_who_may_not_read_a_directory_cannot_list_its_snapshots(lab: Lab) -> None:
    lab.up(mounts=1)
    (private := lab.path(0, "private")).mkdir()
    private.chmod(0o711)
    lab.catena("snapshot", "create", private, "secret")
    assert in_process(os.listdir, lab.path(0), user=USER).result() == ["private"]
    found = in_process(os.listdir, private / ".snapshots", user=USER).outcome()
    expect(isinstance(found, PermissionError), f"her listing gives {found!r}")
    for mode, owner, may_list in (0o755, 0, True), (0o711, 0, False), (0o711, USER, True), (0o711, 0, False):
        private.chmod(mode)
        os.chown(private, owner, 0)
        found = in_process(os.listdir, private / ".snapshots", user=USER).outcome()
        expect((found == ["secret"]) == may_list, f"with mode {mode:o} and owner {owner}, it gives {found!r}")


def test_a_writable_bind_of_a_read_only_mount_takes_no_write_after_a_remount_or_a_rollback(lab: Lab) -> None:
    new = lab.use_previous_release()
    lab.up(mounts=1)
    write_file(lab.path(0, "file"), b"data")
    point, bound = lab.scratch / "read-only", lab.scratch / "container"
    lab.mount(point, "--read-only")
    bound.mkdir()
    lab.run("mount", "--bind", point, bound)
    lab.run("mount", "--internal-only", "-o", "remount,bind,rw", bound)
    for binary in new, lab.binary:
        lab.run(binary, "remount", point)
        outcome = attempt(write_file, bound / "file", b"x")
        expect(getattr(outcome, "errno", None) == errno.EROFS, f"a write gives {outcome!r}")
    assert read_file(lab.path(0, "file")) == b"data"


def test_a_client_that_overstates_its_unsent_bytes_takes_no_room_from_other_volumes(lab: Lab) -> None:
    lab.up("--volumes=2", "--drive-gib=1", servers=1, mounts=1)
    session = Session(connect_to_meta(lab, issue(lab, "--write", 1), "meta-1"))
    attributes = record(0, 0o644, 0, 0, 0, None, True, False)
    created = session.call([CREATE, record(ROOT_OF_VOLUME_1, list(b"file"), attributes)])[1][1]
    inode, epoch = created[0], created[5][0][1]

    def keep_claiming() -> None:
        while True:
            session.call([REQUEST_QUOTA, record(inode, epoch, 1, 0, record(1 << 40, 1, False, False))])
            session.poll()

    claims = in_thread(keep_claiming)
    claims.has_ended(3)  # The manager divides the room anew.
    outcome = attempt(write_file, lab.path(0, "file"), bytes(8 * MIB), seconds=20)
    expect(outcome is None, f"a write in another volume gives {outcome!r}")


def test_an_operators_command_from_before_files_could_be_in_doubt_is_refused(lab: Lab) -> None:
    lab.up(mounts=0)
    manager = lab.flag("manager-0", "--listen"), lab.credentials("admin"), "manager"
    Connection(*manager)
    outcome = attempt(lambda: bool(Connection(*manager, version=8)))
    expect(isinstance(outcome, ConnectionError), f"a connection with protocol 8 gives {outcome!r}")
