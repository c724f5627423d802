"""A host without a mount: makes the calls that a harness sends it, through Catena's Python package.

Arguments: the socket to listen on, and the client's options as JSON. Each connection has a thread and at most one
open file. A request is a line of JSON, [name, arguments, length], followed by that many bytes. So is an answer:
[errno, value, length].
"""

import json
import os
import socketserver
import sys
import threading
import traceback

import catena


class Calls:
    file, syncs_writes, data = None, False, b""

    def open(self, path, modes, syncs_writes):
        """Tries each mode until one does not fail with EEXIST. With `syncs_writes`, an fsync follows each write."""
        self.syncs_writes = syncs_writes
        for mode in modes:
            try:
                self.file = client.open(path, mode)
                return
            except FileExistsError:
                if mode == modes[-1]:
                    raise

    def open_inode(self, path, mode, sync):
        self.file = client.open(path, mode, sync=sync)
        return self.file.stat().st_ino

    def stat(self, path):
        return described(client.stat(path))

    def lstat(self, path):
        return described(client.stat(path, follow_symlinks=False))

    def listdir(self, path):
        return client.listdir(path)

    def scan(self, path):
        return [(name, status.st_ino) for name, status in client.scan(path).items()]

    def mknod(self, path):
        client.open(path, "xb").close()

    def mkdir(self, path):
        client.mkdir(path)

    def symlink(self, path):
        client.symlink("nowhere", path)

    def rmdir(self, path):
        client.rmdir(path)

    def unlink(self, path):
        client.unlink(path)

    def rename(self, path, new_path, replace):
        client.rename(path, new_path, replace=replace)

    def chmod(self, path, mode):
        client.chmod(path, mode)

    def umask(self, mask):
        os.umask(mask)

    def write(self, offset):
        return self.flushed(self.file.pwrite(self.data, offset))

    def append(self):
        return self.flushed(self.file.append(self.data))

    def flushed(self, answer):
        if self.syncs_writes:
            self.file.fsync()
        return answer

    def read(self, offset, length):
        return self.file.pread(length, offset)

    def read_batch(self, offset, length):
        buffer = bytearray(b"\xa5") * length
        (filled,) = client.read_into([(self.file, offset, buffer)])
        return bytes(buffer[:filled])

    def fstat(self):
        return described(self.file.stat())

    def truncate(self, size):
        self.file.truncate(size)

    def sync(self):
        self.file.fsync()

    def close(self):
        self.file.close()


def described(status):
    return {"inode": status.st_ino, "size": status.st_size, "links": status.st_nlink, "mode": status.st_mode}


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


server = Server(sys.argv[1], Connection)
print("listening", flush=True)
client = catena.Client(**json.loads(sys.argv[2]))
threading.Thread(target=server.serve_forever, daemon=True).start()
# The harness holds the other end, so this process never outlives it.
sys.stdin.read()
os._exit(1)
