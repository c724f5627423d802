"""A leader that cannot serve must make way, and one that can must not exit."""

import base64
import contextlib
import os
import queue
import re
import socket
import threading
import time

import pytest
from harness import (
    attempt,
    eventually,
    expect,
    in_thread,
    read_file,
    summary,
    wait_until,
    write_file,
)


class SlowLink:
    """Relays connections, and delays what they carry by `seconds` each way."""

    def __init__(self):
        self.seconds = 0

    def to(self, url):
        host, port = url.removeprefix("https://").split(":")
        # The member's certificate names its address.
        listener = socket.create_server((host, 0))
        in_background(self.accept, listener, (host, int(port)))
        return f"https://{host}:{listener.getsockname()[1]}"

    def accept(self, listener, address):
        while True:
            near, far = listener.accept()[0], socket.create_connection(address)
            for source, sink in [(near, far), (far, near)]:
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                parts = queue.Queue()
                in_background(self.receive, source, parts)
                in_background(self.deliver, parts, sink)

    def receive(self, source, parts):
        while data := source.recv(1 << 16):
            parts.put((time.monotonic() + self.seconds, data))

    def deliver(self, parts, sink):
        while True:
            due, data = parts.get()
            time.sleep(max(0, due - time.monotonic()))
            sink.sendall(data)


def in_background(function, *arguments):
    def run():
        with contextlib.suppress(OSError):
            function(*arguments)

    threading.Thread(target=run, daemon=True).start()


def with_flag(command, name, value):
    words = [part for word in command for part in (word.split("=", 1) if word.startswith("--") else [word])]
    words[words.index(name) + 1] = value
    return words


def expect_service(lab, otherwise):
    found = attempt(lambda: write_file(lab.path(0, "new"), b"new") or read_file(lab.path(0, "new")))
    expect(found == b"new", f"{otherwise}: {summary(found)}")


@pytest.mark.parametrize("kind", ["manager", "meta"])
def test_a_standby_takes_over_from_a_leader_whose_link_to_etcd_is_slow(lab, kind):
    lab.up("--etcd", mounts=1)
    link = SlowLink()
    urls, tls = lab.flag(f"{kind}-0", "--store").split("?")
    store = ",".join(map(link.to, urls.split(","))) + f"?{tls}"
    command = with_flag(lab.command_line(f"{kind}-0"), "--store", store)
    lab.kill(f"{kind}-0", f"{kind}-1")
    leader = lab.spawn(*command)
    wait_until(lambda: re.search("leads|leading", leader.output()), "it leads")
    before = len(lab.log(f"{kind}-1"))
    lab.do("start", f"{kind}-1")
    link.seconds = 0.4
    expect(eventually(lambda: re.search("leads|leading", lab.log(f"{kind}-1")[before:])), "nobody takes over")
    expect_service(lab, "calls wait")


def test_a_standby_takes_over_from_a_leader_whose_link_to_etcd_is_too_narrow_for_its_changes(lab):
    lab.up("--etcd")
    files = [lab.path(0, f"file-{number}") for number in range(32)]
    for file in files:
        write_file(file, b"")
    leader = "meta-0" if "leading" in lab.log("meta-0") else "meta-1"
    for member in range(3):
        lab.do("cut", leader, "--from", f"etcd-{member}", "--mbit", 1)
    changes = [in_thread(os.setxattr, file, "user.a", os.urandom(60_000)) for file in files]
    changes[-1].settle()
    expect(attempt(os.mkdir, lab.path(1, "directory"), seconds=20) is None, "another host's mkdir waits")


def test_a_manager_goes_on_answering_when_its_log_does_not_drain(lab):
    lab.up(servers=4, mounts=1)
    pipe, command = lab.scratch / "log", lab.command_line("manager-0")
    os.mkfifo(pipe)
    filler = os.open(pipe, os.O_RDWR | os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(filler, b"\n")
    lab.kill("manager-0")
    lab.spawn("sh", "-c", 'exec "$@" 2>"$0"', pipe, *command)
    lab.kill("storage-3")
    expect(eventually(lambda: lab.catena("status", check=False).stdout), "the manager answers nobody")
    expect_service(lab, "calls wait")


def expiring(lab, pem, seconds):
    """The credentials, signed again with an earlier expiry. `catena credentials` issues whole days only."""
    block = re.findall("CERTIFICATE-----\n([^-]+)-----END", pem)[1]
    certificate = bytearray(base64.b64decode(block))
    expiry = list(re.finditer(rb"\d{12}Z", certificate))[-1]
    soon = time.strftime("%y%m%d%H%M%SZ", time.gmtime(time.time() + seconds))
    certificate[expiry.start() : expiry.end()] = soon.encode()
    authority = re.search("KEY-----\n([^-]+)-----END", lab.credentials("authority").read_text())[1]
    key, body, signature = (lab.scratch / name for name in ["key", "body", "signature"])
    # OpenSSL reads only the first version of PKCS #8.
    key.write_bytes(bytes.fromhex("302e020100300506032b657004220420") + base64.b64decode(authority)[16:48])
    # The signed part lies between a header of 4 bytes, and 74 bytes of algorithm and signature.
    body.write_bytes(certificate[4:-74])
    lab.run(*"openssl pkeyutl -sign -rawin -keyform DER -inkey".split(), key, "-in", body, "-out", signature)
    certificate[-64:] = signature.read_bytes()
    return pem.replace(block, base64.encodebytes(certificate).decode())


def test_a_meta_server_waits_until_the_managers_expired_credentials_are_replaced_too(lab):
    lab.up(mounts=1)
    shared, own = lab.credentials("server"), lab.scratch / "server.pem"

    def install(path, text):
        path.with_suffix(".new").write_text(text)
        path.with_suffix(".new").rename(path)

    command = with_flag(lab.command_line("meta-0"), "--credentials", own)
    lab.kill("meta-0")
    good, seconds = shared.read_text(), 12
    short, expires = expiring(lab, good, seconds), time.time() + seconds
    install(shared, short)
    install(own, short)
    meta = lab.spawn(*command)
    wait_until(lambda: "leading" in meta.output(), "the meta server leads")
    wait_until(lambda: time.time() > expires + 1, "the credentials have expired")
    before = len(meta.output())
    install(own, good)
    wait_until(lambda: re.search("(catena: |for a manager).*expired", meta.output()[before:]), "rejected")
    install(shared, good)
    expect(not meta.has_ended(1), "the meta server has exited")
    expect_service(lab, "calls wait")


def test_another_clusters_manager_refuses_the_store_before_it_can_take_the_term(lab):
    lab.up("--etcd", mounts=1)
    write_file(lab.path(0, "file"), b"data")
    other = lab.scratch / "other"
    lab.catena("lab", "up", other, "--servers=3", "--drives=1", "--mounts=0")
    command = with_flag(lab.command_line("manager-0"), "--credentials", other / "credentials" / "server.pem")
    lab.kill("manager-0")
    foreign = lab.spawn(*command)
    expect(foreign.has_ended(20) and "another cluster" in foreign.output(), "the manager accepts the store")
    expect_service(lab, "calls wait")
