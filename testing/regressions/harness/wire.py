"""A small client of the wire protocol, for tests of what a hostile client can do.

Messages are CBOR, as `crates/wire/src/encoding.rs` describes. A struct is a map from its fields' positions,
and a variant is its position, or a pair of its position and its value. The messages are in `crates/wire`.
"""

import base64
import functools
import io
import random
import re
import socket
import ssl
import struct
import tempfile
from pathlib import Path

UNSIGNED, NEGATIVE, BYTES, TEXT, ARRAY, MAP, TAG, SIMPLE = range(8)
CONSTANTS = {20: False, 21: True, 22: None}
FRAME_HEADER = struct.Struct("<IBQ")
REQUEST_FRAME, RESPONSE_FRAME = 0, 1
# Version 1 of PKCS #8 stores an Ed25519 key as this header and the seed.
KEY_HEADER = bytes.fromhex("302e020100300506032b657004220420")


def record(*fields):
    """A struct."""
    return dict(enumerate(fields))


class Encoded(bytes):
    """A value that has been encoded already."""


def encode(value):
    def prefix(kind, number):
        if number < 24:
            return bytes([kind << 5 | number])
        return bytes([kind << 5 | 27]) + number.to_bytes(8)

    match value:
        case None | True | False:
            return next(prefix(SIMPLE, code) for code, constant in CONSTANTS.items() if constant is value)
        case Encoded():
            return value
        case int():
            return prefix(UNSIGNED, value)
        case str():
            return prefix(TEXT, len(value.encode())) + value.encode()
        case list():
            return prefix(ARRAY, len(value)) + b"".join(encode(item) for item in value)
        case dict():
            return prefix(MAP, len(value)) + b"".join(encode(part) for pair in value.items() for part in pair)
    raise TypeError(f"cannot encode {value!r}")


def decode(data):
    return decode_next(io.BytesIO(data))


def decode_next(stream):
    kind, number = divmod(stream.read(1)[0], 32)
    if number >= 24:
        number = int.from_bytes(stream.read(1 << (number - 24)))
    if kind in (BYTES, TEXT):
        return stream.read(number) if kind == BYTES else stream.read(number).decode()
    if kind == ARRAY:
        return [decode_next(stream) for _ in range(number)]
    if kind == MAP:
        return {decode_next(stream): decode_next(stream) for _ in range(number)}
    return {UNSIGNED: number, NEGATIVE: -1 - number, SIMPLE: CONSTANTS.get(number)}[kind]


@functools.cache
def tls_context(credentials):
    """The file has the authority's certificate, the holder's, and a key that OpenSSL cannot read."""
    pem = Path(credentials).read_text()
    certificate = re.findall(r"-----BEGIN CERTIFICATE-----.*?-----END CERTIFICATE-----", pem, re.DOTALL)[1]
    stored_key = base64.b64decode(re.search(r"PRIVATE KEY-----(.*?)-----END", pem, re.DOTALL)[1])
    key = base64.b64encode(KEY_HEADER + stored_key[len(KEY_HEADER) :][:32]).decode()
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    with tempfile.NamedTemporaryFile("w") as file:
        file.write(f"{certificate}\n-----BEGIN PRIVATE KEY-----\n{key}\n-----END PRIVATE KEY-----\n")
        file.flush()
        context.load_cert_chain(file.name)
    return context


class Connection:
    """A control connection to a service, "meta" or "manager", or without one an encrypted lane."""

    def __init__(self, address, credentials, service=None, seconds=30, version=None):
        host, port = address.split(":")
        self.socket = socket.create_connection((host, int(port)), seconds)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        # The server's own greeting has the right cluster and protocol version.
        greeting = self.receive(16)
        self.socket.sendall(greeting)
        self.socket = tls_context(credentials).wrap_socket(self.socket)
        purpose = [0, record(service)] if service else [1, record(True)]
        terms = self.exchange(record(version or int.from_bytes(greeting[6:8]), purpose), ">H")[1]
        if terms[0] != 0:
            raise ConnectionRefusedError(terms[1])

    def receive(self, length):
        data = b""
        while len(data) < length:
            if not (more := self.socket.recv(length - len(data))):
                raise ConnectionResetError("the server has closed the connection")
            data += more
        return data

    def exchange(self, message, length_format="<I", payload=b""):
        """Sends a message after its length, and returns the answer. A lane's headers are sent so."""
        encoded, length = encode(message), struct.Struct(length_format)
        self.socket.sendall(length.pack(len(encoded)) + encoded + payload)
        return decode(self.receive(*length.unpack(self.receive(length.size))))

    def announce(self, length):
        """Sends only the header of a request's frame."""
        self.socket.sendall(FRAME_HEADER.pack(length, REQUEST_FRAME, 1))

    def call(self, request):
        encoded = encode(request)
        self.announce(len(encoded))
        self.socket.sendall(encoded)
        while True:
            length, kind, _ = FRAME_HEADER.unpack(self.receive(FRAME_HEADER.size))
            body = self.receive(length)
            if kind == RESPONSE_FRAME:
                return decode(body)


class Session:
    """A session with a meta server. `joined` is meta's `Joined`, or `None` if meta refused."""

    JOIN, POLL, CALL = range(3)

    def __init__(self, connection, claims=()):
        self.connection, self.client, self.sequence = connection, random.getrandbits(62), 0
        # Meta asks a new session for its claims only if the session names a predecessor.
        kind, answer = self._join(None, [], [random.getrandbits(62)] if claims else [])
        if claims and kind == 1 and isinstance(answer, list):
            kind, answer = self._join(answer[1][0], list(claims), [])
        self.joined = answer[1] if kind == 0 else None

    def _join(self, floor, claims, predecessors):
        join = record(self.client, floor, claims, [], True, predecessors, 65535)
        return self.connection.call([self.JOIN, join])

    def poll(self):
        return self.connection.call([self.POLL, record(self.client, self.joined[0], 0)])

    def call(self, operation, releases=()):
        self.sequence += 1
        call = record(self.client, self.joined[0], self.sequence, self.sequence, list(releases), operation)
        return self.connection.call([self.CALL, call])
