"""A host that uses the Python package: makes the calls that `package.rs` sends it.

Each connection has a thread, and at most one open file. A request is a line of JSON, [name, arguments,
length], followed by that many bytes. So is an answer: [errno, value, length].
"""

import json
import os
import socketserver
import sys
import threading
import traceback

import catena


class Calls:
    file, data = None, b""

    def open(self, path, mode, sync):
        self.file = client.open(path, mode, sync=sync)
        return self.file.stat().st_ino

    def find(self, path):
        return described(client.stat(path))

    def list(self, path):
        return [(name, status.st_ino) for name, status in client.scan(path).items()]

    def mkdir(self, path):
        client.mkdir(path)

    def rmdir(self, path):
        client.rmdir(path)

    def unlink(self, path):
        client.unlink(path)

    def rename(self, path, new_path, replace):
        client.rename(path, new_path, replace=replace)

    def read(self, offset, length):
        return self.file.pread(length, offset)

    def write(self, offset):
        self.file.pwrite(self.data, offset)

    def append(self):
        return self.file.append(self.data)

    def stat(self):
        return described(self.file.stat())

    def truncate(self, size):
        self.file.truncate(size)

    def sync(self):
        self.file.fsync()

    def close(self):
        self.file.close()


def described(status):
    return status.st_ino, status.st_size, status.st_nlink, status.st_mode & 0o7777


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
    request_queue_size = 1024

    def handle_error(self, request, address):
        """Any exception but an OSError is a bug in the package. Ending the process fails the run."""
        traceback.print_exc()
        os.abort()


# New files get mode 600, as on the other hosts.
os.umask(0o066)
client = catena.Client()
client.stat("/")
threading.Thread(target=Server(sys.argv[1], Connection).serve_forever, daemon=True).start()
print("ready", flush=True)
# The run holds the other end, so this process never outlives it.
sys.stdin.read()
os._exit(0)
