"""An operator's mistake must not look like a success."""

import json
import os

import pytest
from harness import expect, wait_until
from harness.lab import Lab
from test_grafts import spawn_meta


@pytest.mark.parametrize("is_from_an_earlier_release", [False, True])
def test_revoke_says_when_it_cannot_match_an_id(lab: Lab, is_from_an_earlier_release: bool) -> None:
    authority = lab.scratch / "authority"
    issued = json.loads(lab.catena("credentials", "create", authority, "--json").stdout)
    replaced = next(it["id"] for it in issued if it["holder"] == "client")
    if is_from_an_earlier_release:
        (authority / "issued").unlink(missing_ok=True)
    lab.catena("credentials", "issue", authority, "client")

    typo = replaced[:-1] + ("1" if replaced.endswith("0") else "0")
    wrong = lab.catena("credentials", "revoke", authority, typo, check=False)
    expect(f"{typo} matches no credentials" in wrong.stderr, f"a mistyped ID gives {wrong.stderr}")
    expect((wrong.status == 0) == is_from_an_earlier_release, f"its exit status is {wrong.status}")
    right = lab.catena("credentials", "revoke", authority, replaced)
    expect(f"Revoked {replaced}: client" in right.stderr and "matches no" not in right.stderr, right.stderr)
    expect(all(it in (authority / "server.pem").read_text() for it in (typo, replaced)), "one is not revoked")


def test_a_graft_does_not_end_a_snapshot_schedule(lab: Lab) -> None:
    lab.up(mounts=1)
    spawn_meta(lab, 1)
    teams = lab.path(0, "teams")
    os.makedirs(teams / "research")
    lab.catena("snapshot", "schedule", teams, "--every", "1h", "--keep", 2)
    snapshots = teams / ".snapshots"
    wait_until(lambda: snapshots.exists() and os.listdir(snapshots), "the schedule has run")
    graft = lab.admin("graft", "--volume", 1, "--at", "/teams/research/vision", check=False)
    expect(
        graft.status != 0 and "schedule of /teams," in graft.stderr,
        f"graft gives {graft.stdout}{graft.stderr}",
    )
    lab.catena("snapshot", "create", teams, "still-possible")
