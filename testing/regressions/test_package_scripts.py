"""dpkg runs the package's scripts in a root of the test's own. scripts/test-package tests the rest."""

import shutil

import pytest
from harness import expect, read_file, write_file
from harness.sandbox import REPOSITORY

CONTROL = "Package: catena\nVersion: {}\nArchitecture: all\nMaintainer: nobody\nDescription: a stand-in\n"

# Stand-ins for a release whose help has no --syncfs.
# No script can serve, so the second turns into the binary once asked.
OLDER_THAT_FAILS, OLDER = "exit 0", 'exec ln -sf {} "$0"'


def install(lab, version, prologue="", scripts=("prerm", "postrm")):
    """Installs a package whose program runs `prologue`, and then the real binary. Returns dpkg's warnings."""
    if not shutil.which("dpkg"):
        pytest.skip("there is no dpkg")
    tree, root = lab.scratch / version, lab.scratch / "root"
    for directory in tree / "DEBIAN", tree / "usr/bin", root / "var/lib/dpkg":
        directory.mkdir(parents=True, exist_ok=True)
    (tree / "DEBIAN/control").write_text(CONTROL.format(version))
    for script in scripts:
        shutil.copy(REPOSITORY / "deploy/debian" / script, tree / "DEBIAN")
    (tree / "usr/bin/catena").write_text(f'#!/bin/sh\n{prologue}\nexec {lab.binary} "$@"\n')
    for program in [tree / "usr/bin/catena", *(tree / "DEBIAN" / script for script in scripts)]:
        program.chmod(0o755)
    lab.run("dpkg-deb", "--build", tree, f"{tree}.deb")
    options = [f"--root={root}", "--log=/dev/null", "--force-script-chrootless"]
    return lab.run("dpkg", *options, "--install", f"{tree}.deb").stderr


def test_a_downgrade_moves_the_mounts_that_the_older_release_cannot_find(lab):
    lab.up(mounts=1)
    write_file(lab.path(0, "file"), b"data")
    first, kept = lab.pid("mount-0"), lab.scratch / "root/usr/lib/catena/replaced"
    install(lab, "2")
    install(lab, "3")
    expect(lab.pid("mount-0") == first, "an upgrade moved the mount before the package was configured")
    assert not kept.exists()

    warnings = install(lab, "1", OLDER_THAT_FAILS, scripts=())
    expect(f"run '{kept} remount --all" in warnings and kept.exists(), f"a failure gave only {warnings!r}")

    install(lab, "2")
    warnings = install(lab, "1", OLDER.format(lab.binary), scripts=())
    expect(lab.pid("mount-0") != first, f"the mount stayed on the newer release: {warnings!r}")
    assert read_file(lab.path(0, "file")) == b"data" and not kept.exists()
