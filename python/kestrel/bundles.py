"""Reading and writing evidence bundles (docs/reference/formats.md, section 9). Nothing here checks a signature."""

from contextlib import suppress
from typing import Any

from .encoding import U8, U32, U64, Hash, Invalid, Signature, Type, decode, require, struct
from .structures import Certificate, Charter, Commit, Proposal, Statement, end_of, tip_of

MAGIC = b"KEV1"
MAX_BODY_BYTES = 16 << 20

ShortLink = struct(
    "ShortLink", skip=Hash, count=U64, time=U64, root=Hash, nonces=Hash, control=Hash)


def read_bundle(data):
    """Yields each Charter, Commit and Statement of a bundle, and passes over what is damaged."""
    at = data.find(MAGIC)
    while at >= 0:
        size = int.from_bytes(data[at + 4 : at + 8], "big")
        start, end = at + 8, at + 8 + size
        if (size > MAX_BODY_BYTES or end + 4 > len(data)
                or data[end : end + 4] != U32.write(crc32c(data[start:end]))):
            at = data.find(MAGIC, at + 1)
            continue
        with suppress(Invalid):
            yield decode(Type(read_body, None), data[start:end])
        at = data.find(MAGIC, end + 4)


def read_body(reader):
    readers = {1: Charter.read, 2: read_commit, 3: Statement.read}
    kind = U8.read(reader)
    require(kind in readers, f"malformed: record of kind {kind}")
    return readers[kind](reader)


def read_commit(reader):
    proposals = []
    for _ in range(U32.read(reader)):
        form = U8.read(reader)
        if form == 1:
            proposals.append(Proposal.read(reader))
            continue
        require(form == 0 and proposals, "malformed: bad link")
        before = proposals[-1].header
        require(max(before.height + 1, end_of(before)) < 1 << 64, "malformed: a link overflows")
        header = before._replace(
            height=before.height + 1, parent=tip_of(before).hash, first=end_of(before),
            **ShortLink.read(reader)._asdict())
        proposals.append(Proposal(header, Signature.read(reader)))
    return Commit(tuple(proposals), Certificate.read(reader))


def write_charter(charter: Any) -> bytes:
    return write_record(U8.write(1) + charter.write())


def write_commit(commit: Any) -> bytes:
    links = b"".join(U8.write(1) + proposal.write() for proposal in commit.proposals)
    return write_record(U8.write(2) + U32.write(len(commit.proposals)) + links + commit.certificate.write())


def write_record(body: bytes) -> bytes:
    return b"".join([MAGIC, U32.write(len(body)), body, U32.write(crc32c(body))])


def crc_of_byte(crc):
    for _ in range(8):
        crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc


CRC_TABLE = [crc_of_byte(byte) for byte in range(256)]


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc = CRC_TABLE[(crc ^ byte) & 0xFF] ^ crc >> 8
    return crc ^ 0xFFFFFFFF
