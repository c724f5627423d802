"""A host without a mount: makes the calls that the recorder sends it, through the package.

Each connection is one descriptor, or one call by path. A request is a line of JSON, [name, arguments, length],
and that many bytes. So is an answer: [errno, value, length].
"""

import json
import os
import socketserver
import sys
import threading
import traceback

import catena


class Calls:
    def __init__(self):
        self.file, self.is_synchronous, self.data = None, False, b""

    def open(self, path, access, is_synchronous):
        self.is_synchronous = is_synchronous
        if access == "Create":
            try:
                self.file = client.open(path, "x+b")
                return
            except FileExistsError:
                pass
        self.file = client.open(path, {"Read": "rb", "Append": "ab"}.get(access, "r+b"))

    def lstat(self, path):
        return described(client.stat(path, follow_symlinks=False))

    def list(self, path):
        return client.listdir(path)

    def make(self, path, kind):
        if kind == "File":
            client.open(path, "xb").close()
        elif kind == "Directory":
            client.mkdir(path)
        else:
            client.symlink("nowhere", path)

    def remove(self, path, kind):
        (client.rmdir if kind == "Directory" else client.unlink)(path)

    def rename(self, path, to):
        client.rename(path, to)

    def chmod(self, path, mode):
        client.chmod(path, mode)

    def write(self, offset):
        return self.flushed(self.file.pwrite(self.data, offset))

    def append(self):
        return self.flushed(self.file.append(self.data))

    def flushed(self, answer):
        if self.is_synchronous:
            self.file.fsync()
        return answer

    def read(self, offset, length, is_batch):
        if not is_batch:
            return self.file.pread(length, offset)
        buffer = bytearray(b"\xa5") * length
        (filled,) = client.read_into([(self.file, offset, buffer)])
        return bytes(buffer[:filled])

    def stat(self):
        return described(self.file.stat())

    def truncate(self, size):
        self.file.truncate(size)

    def sync(self):
        self.file.fsync()

    def close(self):
        self.file.close()


def described(status):
    return status.st_mode, status.st_size


class Connection(socketserver.StreamRequestHandler):
    def handle(self):
        calls = Calls()
        for line in self.rfile:
            name, arguments, length = json.loads(line)
            calls.data = self.rfile.read(length)
            try:
                errno, value = 0, getattr(calls, name)(*arguments)
            except OSError as error:
                errno, value = error.errno, None
            value, data = (None, value) if isinstance(value, bytes) else (value, b"")
            self.wfile.write(json.dumps([errno, value, len(data)]).encode() + b"\n" + data)


class Server(socketserver.ThreadingUnixStreamServer):
    request_queue_size = 256

    def handle_error(self, request, address):
        """Anything but an OSError is a fault of the package, which must not pass unnoticed."""
        traceback.print_exc()
        os.abort()


server = Server(sys.argv[1], Connection)
print("listening", flush=True)
client = catena.Client(wait_seconds=300)
threading.Thread(target=server.serve_forever, daemon=True).start()
sys.stdin.read()
os._exit(1)
