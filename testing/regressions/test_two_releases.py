"""The previous release's servers and commands, beside this release's."""

import os

from harness import MIB, Lab, attempt, eventually, expect, in_thread, read_file, wait_until
from harness.wire import Connection, record

PROTOCOL_OF_0_2_0 = 9
# The position of this request in `crates/wire`.
AWAITED_WITNESSES = 18


def test_an_older_releases_trust_does_not_make_an_unchecked_store_lead(lab: Lab) -> None:
    lab.up(servers=5, mounts=0)

    def has_five_witnesses() -> bool:
        lists = [line for line in lab.log("meta-0").splitlines() if "the witnesses are" in line]
        return bool(lists) and lists[-1].count("storage-") == 5

    wait_until(has_five_witnesses, "every server is a witness")
    lab.kill("meta-0")
    lab.power_cut(*lab.servers()[1:])
    lab.do("start", "meta-0")
    wait_until(lambda: "Volume 0 waits" in lab.admin("trust", check=False).stdout, "the volume waits", 60)
    lab.forget_logs("meta-0")

    # Release 0.2.0 sends this for `--accept-data-loss`, which vouches for nothing.
    meta = lab.flag("meta-0", "--listen"), lab.credentials("admin"), "meta"
    Connection(*meta)  # This release is admitted.
    request = [AWAITED_WITNESSES, record(True)]
    outcome = attempt(lambda: Connection(*meta, version=PROTOCOL_OF_0_2_0).call(request))
    expect(isinstance(outcome, OSError), f"that release's connection gives {outcome!r}")
    leads = eventually(lambda: "leading volume=0" in lab.log("meta-0"), 20)
    expect(not leads, "meta leads, although its store may have lost changes")


def test_a_long_append_outlasts_a_handover_to_the_previous_releases_meta(lab: Lab) -> None:
    new = lab.use_previous_release()
    lab.up(mounts=1)
    for node in "manager-0", "meta-0", *lab.servers(), "mount-0":
        lab.do("upgrade", node, "--binary", new)
    log, data = os.open(lab.path(0, "log"), os.O_WRONLY | os.O_CREAT | os.O_APPEND), b"a record" * (4 * MIB)
    for server in lab.servers():
        lab.do("slow", server, "--drive", 0, "--mibps", 4)
    append = in_thread(os.write, log, data)
    assert not append.has_ended(2)
    lab.do("upgrade", "meta-0", "--binary", lab.binary)
    for server in lab.servers():
        lab.do("slow", server, "--drive", 0)
    outcomes = append.outcome(60), attempt(os.write, log, b"next")
    expect(outcomes == (len(data), 4), f"the append and the next give {outcomes}")
    expect(read_file(lab.path(0, "log")) == data + b"next", "the log has other bytes")
