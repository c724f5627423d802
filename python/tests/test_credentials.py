"""Credentials that are limited to some volumes."""

import errno
import subprocess

import pytest

import catena


def test_limited_credentials_reach_their_own_volume_through_the_root(lab, home, tmp_path):
    (lab.mounts[0] / "volume-1" / home[1:]).write_bytes(b"shard")
    path = tmp_path / "reader.pem"
    issue = ["credentials", "issue", lab.directory / "credentials", "client", "--read=1", "--out", path]
    subprocess.run([lab.binary, *issue], check=True)
    with catena.Client(credentials=path) as client:
        assert client.listdir("/") == ["volume-1"]
        with client.open(f"/volume-1{home}", "rb") as file:
            assert file.read() == b"shard"
        with pytest.raises(OSError) as refusal:
            client.open(f"/volume-1{home}", "wb")
        assert refusal.value.errno == errno.EROFS
        with pytest.raises(PermissionError):
            client.stat(home)
