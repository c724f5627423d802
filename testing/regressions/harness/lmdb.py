"""The few calls of LMDB's C library that tests need."""

import ctypes
from ctypes import byref, c_void_p
from pathlib import Path

READ_ONLY, NOT_FOUND = 0x20000, -30798


class Value(ctypes.Structure):
    _fields_ = (("size", ctypes.c_size_t), ("data", ctypes.c_char_p))


class Lmdb:
    """An environment that stores a set of numbers. A call that fails raises `OSError`."""

    def __init__(self, directory: Path, flags: int = 0) -> None:
        self.library, self.environment = ctypes.CDLL("liblmdb.so.0"), c_void_p()
        self.call("env_create", byref(self.environment))
        self.call("env_set_mapsize", self.environment, ctypes.c_size_t(1 << 30))
        self.call("env_open", self.environment, bytes(directory), flags, 0o644)

    def call(self, name: str, *arguments: object) -> bool:
        """Returns false if the key is not found."""
        status = getattr(self.library, f"mdb_{name}")(*arguments)
        if status not in (0, NOT_FOUND):
            raise OSError(status, f"mdb_{name} fails")
        return status == 0

    def begin(self, flags: int) -> tuple[c_void_p, ctypes.c_uint]:
        transaction, table = c_void_p(), ctypes.c_uint()
        self.call("txn_begin", self.environment, None, flags, byref(transaction))
        self.call("dbi_open", transaction, None, 0, byref(table))
        return transaction, table

    def add(self, number: int) -> None:
        (transaction, table), key = self.begin(0), Value(8, number.to_bytes(8))
        self.call("put", transaction, table, byref(key), byref(Value(0, b"")), 0)
        self.call("txn_commit", transaction)

    def __contains__(self, number: int) -> bool:
        (transaction, table), key = self.begin(READ_ONLY), Value(8, number.to_bytes(8))
        is_found = self.call("get", transaction, table, byref(key), byref(Value()))
        self.call("txn_commit", transaction)
        return is_found
