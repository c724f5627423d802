"""A barrier for the ranks of many machines, which also adds up one number from each."""

import multiprocessing
import socket
import socketserver
import threading
import time
from collections import defaultdict

PORT = 7300
FORK = multiprocessing.get_context("fork")


class Meeting:
    """The machines of one task, on the server."""

    def __init__(self, machines: int) -> None:
        self.numbers: list[int] = []
        self.answer = b""
        self.barrier = threading.Barrier(machines, action=self.add_up)

    def add_up(self) -> None:
        self.answer = f"{sum(self.numbers)} {time.time()}\n".encode()
        self.numbers.clear()


def serve(address: str, machines: int, port: int = PORT) -> None:
    """Runs for ever. A connection names its task, and then sends a number for each meeting."""
    meetings: defaultdict[bytes, Meeting] = defaultdict(lambda: Meeting(machines))
    lock = threading.Lock()

    class Handler(socketserver.StreamRequestHandler):
        disable_nagle_algorithm = True

        def handle(self) -> None:
            task = self.rfile.readline()
            with lock:
                meeting = meetings[task]
            for line in self.rfile:
                meeting.numbers.append(int(line))
                meeting.barrier.wait()
                self.wfile.write(meeting.answer)

    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address = daemon_threads = True
        request_queue_size = 1024

    Server((address, port), Handler).serve_forever()


class Barrier:
    """One machine's side. Make it before forking the ranks. The last of them to arrive speaks for all."""

    def __init__(self, server: tuple[str, int], task: str, ranks: int) -> None:
        self.link = socket.create_connection(server)
        self.link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.link.sendall(f"{task}\n".encode())
        self.local_sum = FORK.Value("q")
        self.total = FORK.RawValue("q")
        self.released = FORK.RawValue("d")
        self.local = FORK.Barrier(ranks, action=self.ask_server)

    def ask_server(self) -> None:
        self.link.sendall(f"{self.local_sum.value}\n".encode())
        total, released = self.link.makefile("rb", buffering=0).readline().split()
        self.local_sum.value, self.total.value, self.released.value = 0, int(total), float(released)

    def meet(self, number: int = 0) -> tuple[int, float]:
        """Returns the sum of all ranks' numbers, and the time at which the last machine arrived."""
        with self.local_sum.get_lock():
            self.local_sum.value += number
        self.local.wait()
        return self.total.value, self.released.value
