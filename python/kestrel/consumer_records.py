"""A consumer's records, as docs/use/consumers.md specifies them."""

import hashlib
import json
import re
import zlib
from collections.abc import Iterable
from dataclasses import asdict, dataclass, field
from typing import Any

from .client import TIMEOUT_SECONDS, Client, Page
from .errors import Error, Refused
from .nodes import first_position
from .structures import era_of

KEY_PREFIX = "kestrel-consumer "
PAYLOAD_PREFIX = b"kestrel-consumer/"
VERSION = b"1"
MAX_SHARDS = 256
ERA_SHIFT = 40  # puts a fence's era above its revision
READS_SCOPE, READS_LOG = "scope", "log"  # what the instances have been given, since the record's start
FIRST_WINDOW, WINDOW_GROWTH = 256, 4  # of the search for the record in force


def is_record(entry: Any) -> bool:
    """Reports whether an Entry is a record of some consumer, and so no order."""
    return entry.key.startswith(KEY_PREFIX) and entry.payload.startswith(PAYLOAD_PREFIX)


def shard_of(key: str, shards: int) -> int:
    return zlib.crc32(key.encode()) % shards


def filter_hash(origins: Iterable[str], keys: Iterable[str]) -> str:
    text = b""
    for names in (origins, keys, [""]):
        encoded = sorted(name.encode() for name in names)
        text += b"".join(b"%d:%s" % (len(name), name) for name in encoded) + b";"
    return hashlib.sha256(text).hexdigest()[:32]


@dataclass
class Member:
    id: str
    wrote: int = 0
    due: bool = False
    variant: str = ""  # only a Go instance has one


@dataclass
class Shard:
    holder: str = ""
    fence: int = 0
    next: int = 0
    waiting: list[int] = field(default_factory=list)

    @property
    def first(self) -> int:
        """The position before which nothing is left to deliver."""
        return min([self.next, *self.waiting])


@dataclass
class Record:
    revision: int = 0
    seen: int = 0
    era: int = 0
    filter: str = ""
    start: int = 0  # "from" in the log
    instances: list[Member] = field(default_factory=list)
    shards: list[Shard] = field(default_factory=list)
    reads: str = ""  # an instance of an earlier release leaves it out

    def encode(self) -> bytes:
        fields = asdict(self)
        fields["from"] = fields.pop("start")
        # Release 0a5b7b2 takes a record for malformed if an instance has an unknown field, so variants go at the top level.
        variants = {member["id"]: variant for member in fields["instances"] if (variant := member.pop("variant"))}
        if variants:
            fields["variants"] = variants
        return PAYLOAD_PREFIX + VERSION + b" " + json.dumps(fields, separators=(",", ":")).encode()

    def read_with(self, scoped: bool) -> None:
        """Notes the kind of key that the record's writer has. What a scoped key has passed over stays undelivered, so the start moves beyond it."""
        if self.reads == READS_SCOPE and not scoped:
            self.start = max(self.start, *(s.next for s in self.shards))
        self.reads = READS_SCOPE if scoped else READS_LOG

    def member(self, id: str) -> Member | None:
        return next((m for m in self.instances if m.id == id), None)

    def remove(self, id: str) -> None:
        self.instances = [m for m in self.instances if m.id != id]

    def surplus(self, member: Member) -> int:
        """Returns how many more shards a member holds than its share."""
        share, remainder = divmod(len(self.shards), len(self.instances))
        held = sum(s.holder == member.id for s in self.shards)
        return held - share - (self.instances.index(member) < remainder)

    def assign(self) -> None:
        """Gives each shard that no member holds to one that is short of its share."""
        for shard in self.shards:
            if self.member(shard.holder):
                continue
            shard.holder = ""
            short = next((m for m in self.instances if self.surplus(m) < 0), None)
            if short:
                self._give(shard, short)

    def rescue(self, writer: Member) -> None:
        """Gives the shards of the dead to the record's writer, the one member that is known to be alive."""
        for shard in self.shards:
            if shard.holder and not self.member(shard.holder):
                self._give(shard, writer)

    def _give(self, shard: Shard, to: Member) -> None:
        shard.holder = to.id
        shard.fence = (self.era << ERA_SHIFT) + self.revision
        to.due = True


def _known(kind: Any, fields: Any) -> Any:
    """Passes over unknown fields, as Go does. A record that is taken for malformed would be written over."""
    return kind(**{name: value for name, value in fields.items() if name in kind.__dataclass_fields__})


def decode_record(payload: bytes, position: int, era: int) -> Record:
    """Returns a record of revision 0, which is never in force, for an entry that is no sound record."""
    header = re.match(PAYLOAD_PREFIX + rb"([0-9]{1,9}) ", payload)
    if not header:
        return Record()
    if header[1] != VERSION:
        raise Error(f"the consumer's record at position {position} has version {header[1].decode()}, "
                    f"and this package knows only version {VERSION.decode()}: upgrade it")
    try:
        fields = json.loads(payload[header.end():])
        record = Record(fields["revision"], fields["seen"], fields["era"], fields["filter"], fields["from"],
                        [_known(Member, m) for m in fields["instances"]], [_known(Shard, s) for s in fields["shards"]], fields.get("reads", ""))
        for member in record.instances:  # release 55d34d04 has each variant inside its instance
            member.variant = member.variant or fields.get("variants", {}).get(member.id, "")
        furthest = max(record.seen, *(s.next for s in record.shards))
        sound = record.revision > 0 and len(record.shards) <= MAX_SHARDS and furthest <= position and record.era >= era
    except (ValueError, KeyError, TypeError, AttributeError, RecursionError):
        return Record()
    return record if sound else Record()


class Store:
    """Follows one consumer's records. Of its hospital's, the first with the highest revision is in force."""

    def __init__(self, client: Client, name: str) -> None:
        self._client = client
        self.hospital: str = client._profile.hospital
        self.key = f"{KEY_PREFIX}{self.hospital} {name}"
        self.current = Record()
        self.at = 0  # the position of the current record
        self.end = self.era = 0  # of the log, at the last lookup

    def find(self, floor: int = 0) -> int:
        """Searches back from the log's end, until it has a record that cannot be a stale instance's.

        Beyond the index it reads the log itself, but not below floor. It returns the position before which it has not looked.
        """
        end, window = self._client.end(), FIRST_WINDOW
        while True:
            start = max(0, end - window)
            self.current = Record()
            complete_from = self._read_from(start, TIMEOUT_SECONDS, floor)
            if start == 0 or complete_from > start or (self.current.revision and self.current.seen >= start):
                return complete_from
            window *= WINDOW_GROWTH

    def refresh(self, timeout: float) -> None:
        self._read_from(self.end, timeout)

    def _read_from(self, start: int, timeout: float, floor: int = 0) -> int:
        history = self._client.lookup(self.key, start, timeout, origin=self.hospital, own_word=True)
        complete_from = self._scan(max(start, floor), history.complete_from, timeout)
        for receipt in history.receipts:
            self._note(receipt)
        self.era, self.end = history.as_of
        return complete_from

    def _scan(self, start: int, until: int, timeout: float) -> int:
        """Reads any positions that a lookup did not cover. Returns the position from which none is left out."""
        page = Page([], start, None)
        while page.next < until:
            try:
                page = self._client._await_page(page, timeout)
            except Refused as refused:
                if refused.reason != "REASON_GONE" or first_position(refused) <= page.next:
                    raise
                return self._scan(first_position(refused), until, timeout)
            for receipt in page.receipts:
                if receipt.position < until and (receipt.entry.key, receipt.entry.origin) == (self.key, self.hospital):
                    self._note(receipt)
        return min(start, until)

    def _note(self, receipt: Any) -> None:
        record = decode_record(receipt.entry.payload, receipt.position, era_of(receipt.commit.proposals[0].header.round))
        if record.revision > self.current.revision:
            self.current, self.at = record, receipt.position
