"""The yardstick: the same bytes over the same path as Catena's, with no checksum, drive or metadata."""

import json
import socket
import socketserver

from contents import NOISE

PORT = 7400
STEP_BYTES = 1 << 18


def ask(route: list[str], length: int, is_write: bool) -> socket.socket:
    link = socket.create_connection((route[0], PORT))
    link.sendall(json.dumps([route[1:], length, is_write]).encode() + b"\n")
    return link


def read(server: str, length: int) -> None:
    with ask([server], length, is_write=False) as link:
        if len(link.recv(length, socket.MSG_WAITALL)) != length:
            raise ConnectionError(f"{server} sent too little")


def write(route: list[str], length: int) -> None:
    with ask(route, length, is_write=True) as link:
        link.sendall(NOISE[:length])
        if not link.recv(1):
            raise ConnectionError(f"a write through {route} was not acknowledged")


class Relay(socketserver.StreamRequestHandler):
    """Passes a write on while it arrives, as a chain's member does."""

    def handle(self) -> None:
        route, length, is_write = json.loads(self.rfile.readline())
        if not is_write:
            self.wfile.write(NOISE[:length])
            return
        steps = (self.rfile.read(min(STEP_BYTES, length - done)) for done in range(0, length, STEP_BYTES))
        if not route:
            self.wfile.write(b"+" if sum(map(len, steps)) == length else b"")
            return
        with ask(route, length, is_write) as successor:
            for step in steps:
                successor.sendall(step)
            self.wfile.write(successor.recv(1))


def serve(address: str) -> None:
    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address = daemon_threads = True
        request_queue_size = 4096

    Server((address, PORT), Relay).serve_forever()
