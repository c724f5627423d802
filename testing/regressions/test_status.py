"""The status, `catena doctor`, the metrics and the page all say the worst thing."""

import json
import os
import urllib.request

from harness import MIB, Lab, attempt, eventually, expect, write_file


def fetch(lab: Lab, node: str, flag: str, path: str) -> str:
    with urllib.request.urlopen(f"http://{lab.flag(node, flag)}/{path}", timeout=30) as reply:
        return reply.read().decode()


def expect_verdict(lab: Lab, name: str, health: str, exit_status: int) -> None:
    """Everything must name the condition, and give its health as the cluster's."""

    def named() -> list[dict[str, str]]:
        status = lab.status()
        return [
            it for it in status.get("conditions", []) if it["name"] == name and status["health"] == health
        ]

    found = eventually(named)
    expect(found, f"the status says {lab.admin('status', check=False).stdout:.600}")
    status, doctor = lab.admin("status", check=False), lab.admin("doctor", check=False)
    headline = status.stdout.splitlines()[0]
    expect(health.upper() in headline, f"the headline is {headline!r}")
    expect(status.status == exit_status, f"`catena status` exits with {status.status}")
    strict = lab.admin("status", "--strict", check=False).status
    expect(strict == (exit_status or 3), f"with --strict it exits with {strict}")
    verdict = "PROBLEM" if exit_status else "WARNING"
    lines = [line for line in doctor.stdout.splitlines() if line.startswith(verdict)]
    expect(any(found[0]["text"][:25] in line for line in lines), f"the doctor says {doctor.stdout}")
    expect(doctor.status or not exit_status, "the doctor exits with 0")
    sample = f'catena_cluster_condition{{name="{name}",health="{health}"}} 1'
    is_exported = eventually(lambda: sample in fetch(lab, "manager-0", "--metrics-listen", "metrics"))
    expect(is_exported, f"the metrics lack {sample}")

    def on_page() -> str:
        return json.loads(fetch(lab, "manager-0", "--status-listen", "page.json"))["health"]

    expect(eventually(lambda: on_page() == health), f"the page says {on_page()}")


def expect_end_of(lab: Lab, name: str) -> None:
    has_ended = eventually(lambda: all(it["name"] != name for it in lab.status()["conditions"]))
    expect(has_ended, f"the status still has {name}")


def test_a_volume_without_a_leader_is_unavailable(lab: Lab) -> None:
    lab.up(mounts=0)
    lab.kill("meta-0")
    expect_verdict(lab, "no_meta_leader", "unavailable", 7)
    lab.do("start", "meta-0")
    expect_end_of(lab, "no_meta_leader")
    lab.admin("status")


def test_chains_that_wait_after_a_power_cut_are_unavailable(lab: Lab) -> None:
    lab.up(mounts=1)
    write_file(lab.path(0, "file"), b"data")
    lab.power_cut(*lab.servers())
    lab.each("start", *lab.servers()[:2])
    assert eventually(lambda: lab.status()["unproven"])
    expect_verdict(lab, "chains_unavailable", "unavailable", 7)
    expect(lab.status()["chains"]["read_only"] == 0, "chains that serve nothing are called read-only")


def test_a_single_copy_is_a_warning(lab: Lab) -> None:
    lab.up(servers=1, mounts=0)
    expect_verdict(lab, "one_copy", "warning", 0)


def test_drives_that_share_a_disk_count_its_free_space_once(lab: Lab) -> None:
    (disk := lab.directory / "data").mkdir(parents=True)
    lab.run("mount", "-t", "tmpfs", "-o", "size=1g", "disk", disk)
    lab.up(drives=3, mounts=1)
    on_disk = os.statvfs(disk)
    free, on_mount = on_disk.f_bavail * on_disk.f_frsize, os.statvfs(lab.path(0))
    for offered in lab.status()["space"]["free_bytes"], on_mount.f_bavail * on_mount.f_frsize:
        expect(offered < free // 3, f"{offered // MIB} MiB are offered on a disk with {free // MIB} MiB free")
    # Drives leave the last 160 MiB of a file system alone.
    lab.run("fallocate", "--length", free - 150 * MIB, disk / "other")
    expect_verdict(lab, "full", "full", 5)
    (disk / "other").unlink()
    expect_end_of(lab, "full")


def test_a_drive_that_cannot_save_its_records_is_reported(lab: Lab) -> None:
    lab.up(mounts=0)
    obstacle = lab.drive("storage-0") / "chains.new"
    assert eventually(lambda: attempt(obstacle.mkdir) is None)
    lab.kill("storage-1")
    # The warning can come before the manager has noticed, and would then give way to "degraded" for a moment.
    assert eventually(lambda: lab.status()["health"] == "degraded")
    lab.do("start", "storage-1")
    expect_verdict(lab, "drive_records_unsaved", "warning", 0)
    obstacle.rmdir()
    expect_end_of(lab, "drive_records_unsaved")


def test_a_failing_snapshot_schedule_is_reported(lab: Lab) -> None:
    lab.up(mounts=1)
    (tree := lab.path(0, "tree")).mkdir()
    write_file(tree / ".snapshots", b"in the way")
    lab.catena("snapshot", "schedule", tree, "--every", "10s", "--keep", 100, check=False)
    expect_verdict(lab, "snapshot_schedule_fails", "warning", 0)


def test_a_quota_for_a_directory_is_refused_with_the_way_to_get_one(lab: Lab) -> None:
    lab.up(mounts=1)
    (team := lab.path(0, "team")).mkdir()
    refusal = lab.catena("quota", team, "--bytes", "100M", check=False)
    is_helpful = "catena graft" in refusal.stderr and "lab up" not in refusal.stderr
    expect(refusal.status == 1 and is_helpful, f"the command says {refusal.stderr}")
