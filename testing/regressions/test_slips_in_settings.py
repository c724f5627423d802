"""A setting that is almost certainly a slip is read as meant, refused, or named by the status."""

from harness import Lab, eventually, expect, write_file

SPELLINGS = ["rack-1", "rack-1 ", "Rack-1"]


def restart_with(lab: Lab, command: list[str], flag: str, value: str) -> None:
    """Runs a node outside the lab's care, with one flag of `command` replaced."""
    words = list(command)
    if flag in words:
        words[words.index(flag) + 1] = value
    else:
        words = [word for word in words if not word.startswith(f"{flag}=")] + [f"{flag}={value}"]
    lab.spawn(*words)


def respell_the_domains(lab: Lab) -> None:
    commands = {server: lab.command_line(server) for server in lab.servers()}
    lab.power_cut(*commands)
    for command, domain in zip(commands.values(), SPELLINGS, strict=True):
        restart_with(lab, command, "--domain", domain)


def domains(lab: Lab) -> list[str]:
    return [server["domain"] for server in lab.status()["servers"]]


def says(lab: Lab, words: str) -> bool:
    status = lab.admin("status", "--strict", check=False)
    return status.status != 0 and words in " ".join(status.stdout.split())


def test_three_spellings_of_a_rack_are_one_failure_domain(lab: Lab) -> None:
    lab.up(mounts=1)
    write_file(lab.path(0, "file"), b"data")
    respell_the_domains(lab)
    expect(eventually(lambda: domains(lab) == ["rack-1"] * 3, 20), f"the domains are {domains(lab)}")
    expect(eventually(lambda: says(lab, "several copies in one failure domain"), 20), "the status is silent")


def test_a_mistyped_address_of_etcd_starts_no_server_and_makes_no_directory(lab: Lab) -> None:
    lab.up(mounts=1)
    (place := lab.scratch / "place").mkdir()
    command = lab.command_line("meta-0")
    lab.kill("meta-0")
    for slip in "https:/127.0.0.1:2379", "127.0.0.1:2379?tls=/etc/etcd", "127.0.0.1":
        command[command.index("--store") + 1] = slip
        ended = lab.run("env", "--chdir", place, "timeout", "10", *command, check=False)
        expect(ended.status == 2 and "https://HOST:PORT" in ended.stderr, f"{slip}: {ended.stderr}")
    expect(not any(place.iterdir()), "a directory was made")


def test_the_status_names_a_member_of_etcd_that_a_servers_store_omits(lab: Lab) -> None:
    lab.up("--etcd", mounts=1)
    members, mark, tls = lab.flag("meta-1", "--store").partition("?")
    command, omitted = lab.command_line("meta-1"), lab.flag("etcd-2", "--name")
    lab.kill("meta-1")
    restart_with(lab, command, "--store", members.rpartition(",")[0] + mark + tls)
    expect(eventually(lambda: says(lab, f'unnoticed: "{omitted}"'), 40), "the status is silent")
