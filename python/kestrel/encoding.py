"""The binary encoding, messages and Merkle trees (docs/reference/formats.md, section 1).

A type is anything with read(reader) and write(value).
"""

import hashlib
import operator
from collections import namedtuple
from enum import IntEnum
from functools import lru_cache

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey


class Invalid(Exception):
    """The input breaks a rule. The message never quotes a payload."""


def require(condition, complaint):
    if not condition:
        raise Invalid(complaint)


Type = namedtuple("Type", "read write")


class Reader:
    def __init__(self, data):
        self.data, self.at = data, 0

    def take(self, size):
        require(size <= len(self.data) - self.at, "malformed: cut short")
        self.at += size
        return self.data[self.at - size : self.at]


def decode(type_, data):
    reader = Reader(data)
    value = type_.read(reader)
    require(reader.at == len(data), "malformed: bytes left over")
    return value


def unsigned(size):
    return Type(lambda r: int.from_bytes(r.take(size), "big"), lambda n: n.to_bytes(size, "big"))


def fixed(size):
    return Type(lambda r: r.take(size), bytes)


def prefixed(length):
    return Type(lambda r: r.take(length.read(r)), lambda data: length.write(len(data)) + data)


def text(raw):
    """Makes a type whose values are str. Bytes that are not UTF-8 survive the round trip."""
    return Type(
        lambda r: raw.read(r).decode(errors="surrogateescape"),
        lambda value: raw.write(value.encode(errors="surrogateescape")),
    )


def list_of(item):
    return Type(
        lambda r: tuple(item.read(r) for _ in range(U32.read(r))),
        lambda items: U32.write(len(items)) + b"".join(map(item.write, items)),
    )


def optional(item):
    return Type(
        lambda r: item.read(r) if Bool.read(r) else None,
        lambda value: b"\0" if value is None else b"\1" + item.write(value),
    )


OnlyWith = namedtuple("OnlyWith", "other read write")


def only_with(other, item):
    """Makes a field that is there only if an earlier, optional field of its struct is."""
    return OnlyWith(other, item.read, lambda value: b"" if value is None else item.write(value))


def struct(type_name, /, **fields):
    """Makes a type whose values are named tuples, and so are ordered field by field."""
    cls = namedtuple(type_name, fields)

    def read(reader):
        values = {}
        for name, field in fields.items():
            absent = isinstance(field, OnlyWith) and values[field.other] is None
            values[name] = None if absent else field.read(reader)
        return cls(*values.values())

    cls.read = read
    writers = [field.write for field in fields.values()]
    cls.write = lambda value: b"".join(map(operator.call, writers, value))
    # The body is every field but the last, which is a signature or an anchor.
    cls.body = lambda value: b"".join(f.write(v) for f, v in zip(fields.values(), value[:-1]))
    return cls


def read_bool(reader):
    byte = U8.read(reader)
    require(byte <= 1, "malformed: a bool is neither 0 nor 1")
    return byte == 1


U8, U32, U64 = unsigned(1), unsigned(4), unsigned(8)
Bool = Type(read_bool, U8.write)
Hash, Key, Signature = fixed(32), fixed(32), fixed(64)
String, Bytes = text(prefixed(U8)), prefixed(U32)


class Kind(IntEnum):
    """The kinds of message that a verifier meets."""

    PROPOSAL, VOTE, PROMISE, YIELD, MATCH, STOP, READY = range(1, 8)
    HEAD = 9
    ENROLMENT, VOUCH, RECOVERY = range(16, 19)
    PACK, NODE_INFO, ANCHOR = range(20, 23)
    GENESIS, GROUP, HEADER, CHARTER, PACK_ID = range(32, 37)


def message(kind, body):
    return b"kestrel\2" + U8.write(kind) + body


def sha256(data):
    return hashlib.sha256(data).digest()


def digest(kind, body):
    return sha256(message(kind, body))


def check_signature(key, kind, body, signature):
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, message(kind, body))
    except (InvalidSignature, ValueError):
        what = Kind(kind).name.lower()
        raise Invalid(f"bad signature of key {key.hex()[:12]} on the {what}") from None


def leaf(data):
    return sha256(b"\0" + data)


@lru_cache(maxsize=64)  # the paths of neighbouring entries share most of their steps
def node(left, right):
    return sha256(b"\1" + left + right)


def merkle_root(leaves):
    if len(leaves) <= 1:
        return leaves[0] if leaves else sha256(b"")
    k = 1 << ((len(leaves) - 1).bit_length() - 1)
    return node(merkle_root(leaves[:k]), merkle_root(leaves[k:]))


def includes(root, count, index, hash_, path):
    if not 0 <= index < count:
        return False
    path, last = list(path), count - 1
    while last > 0:
        if index % 2 == 1 or index < last:
            if not path:
                return False
            sibling = path.pop(0)
            hash_ = node(sibling, hash_) if index % 2 == 1 else node(hash_, sibling)
        index, last = index // 2, last // 2
    return not path and hash_ == root
