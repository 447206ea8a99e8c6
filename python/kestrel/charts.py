"""Linked keys: the chart that a lookup gives, the entries of a link, and the rules for making one. docs/use/links.md has the rest."""

import hashlib
import json
from typing import Any, NamedTuple

from .encoding import require
from .errors import Refused
from .files import json_base64
from .structures import JOINS, PARTS, WHOLE_CHART, Mark, Receipt, Refusal

MAX_KEYS = 8
KEY_HASH_BYTES = 16

# The details of a refusal for a bad mark.
NO_PAIR, NO_LINKER = 2, 3
FAULTS = {
    0: "the log takes links only from protocol version 9, and with a mark of its own era",
    NO_LINKER: "this system may not link keys: operators of two hospitals must run kestrel link allow",
    4: "this system has made all the links that it may today (UTC)",
    5: "the keys are in one chart already",
    6: f"a chart has at most {MAX_KEYS} keys",
    7: "no link joins just those two keys",
    8: "the log has as many links as it can hold",
}


def hash_key(key: str) -> bytes:
    """Returns what stands for a key in a Chart."""
    return hashlib.sha256(key.encode()).digest()[:KEY_HASH_BYTES]


class ChartLink(NamedTuple):
    """A link that stands, or the undo of one. The keys are hashes, and the position is that of the first entry."""

    old: bytes
    survivor: bytes
    position: int
    undone: bool


class Chart(NamedTuple):
    """A key and all that are linked to it. It has no proof: every source of a History has given the same."""

    keys: tuple[bytes, ...] = ()  # hashes; none unless the key is linked now
    links: tuple[ChartLink, ...] = ()  # the latest record of each pair that has a key in the chart, in order
    changed: int = 0  # the position after the last of those

    def keys_with(self, key: str) -> tuple[bytes, ...]:
        """Returns the hashes of the chart of a key, which may be alone."""
        return self.keys or (hash_key(key),)

    def mark(self, plain: Any) -> Any:
        """Returns a Mark with the flag that a condition on a linked key needs."""
        return Mark(plain.era | WHOLE_CHART, plain.position) if self.keys else plain

    def between(self, these: tuple[bytes, ...], those: tuple[bytes, ...], undone: bool) -> ChartLink | None:
        """Returns the latest link, or undo, that has a key of each group."""
        return next((link for link in reversed(self.links) if link.undone == undone
                     and (link.old in these and link.survivor in those or link.old in those and link.survivor in these)), None)


def read_chart(answer: dict[str, Any], key: str) -> Chart:
    """Takes a node's word on the chart of a key."""
    said = answer.get("chart") or {"keys": [], "links": [], "changed": 0}
    chart = Chart(
        tuple(map(json_base64, said["keys"])),
        tuple(ChartLink(json_base64(link["old"]), json_base64(link["survivor"]), int(link["position"]), bool(link["undone"])) for link in said["links"]),
        int(said["changed"]))
    require(not chart.keys or 1 < len(chart.keys) <= MAX_KEYS and hash_key(key) in chart.keys and chart.links, "a chart is malformed")
    return chart


class LinkHalf(NamedTuple):
    """Says that an entry is one of a link's two, or of an undo's. The pair is at the position `first` and the next."""

    first: int
    undo: bool


def link_half(receipt: Any) -> LinkHalf | None:
    """Returns None unless a Receipt's entry is half of a link or an undo. That rests on the entry's mark, and never on its payload."""
    mark = receipt.entry.condition
    if mark is None or not mark.era & (JOINS | PARTS):
        return None
    return LinkHalf(receipt.position - 1 + receipt.entry.sequence % 2, bool(mark.era & PARTS))


class Linked(NamedTuple):
    """Where the log has a link or an undo. There are no receipts if the keys were linked, or parted, before the call."""

    position: int
    receipts: list[Any]


class Change(NamedTuple):
    """A link or an undo that is asked for."""

    old: str
    survivor: str
    user: str
    reason: str
    undo: bool
    again: bool = False
    any_keys: bool = False

    def check(self) -> None:
        if self.old == self.survivor or not all(0 < len(text.encode()) <= 255 for text in self[:4]):
            raise ValueError("a link needs two different keys, a user and a reason, each of 1 to 255 bytes")

    def needless(self, old: Chart, survivor: Chart, treated: bool) -> ChartLink | None:
        """Returns the record that makes the change needless, if there is one. It raises Refused if the change must not be made."""
        pair = (hash_key(self.old),), (hash_key(self.survivor),)
        stands, together = old.between(*pair, undone=False), hash_key(self.survivor) in old.keys
        if self.undo:
            parted = old.between(*pair, undone=True)
            if not stands and (together or not parted):
                raise Refused("LINK_NONE", FAULTS[7], {})
            return None if stands else parted
        if together:
            return stands or old.between(old.keys, old.keys, undone=False)
        if not self.again and (undone := old.between(old.keys_with(self.old), survivor.keys_with(self.survivor), undone=True)):
            raise Refused("LINK_UNDONE", f"that link has been undone, at position {undone.position}: to make it again, set again", {})
        if not (treated or self.any_keys):
            raise Refused("LINK_REFUSED", "this hospital has written on neither key, so check them", {})
        return None

    def payload(self) -> bytes:
        said = {"kestrel": "undo" if self.undo else "link", "old": self.old, "survivor": self.survivor, "user": self.user, "reason": self.reason}
        return json.dumps(said, separators=(",", ":")).encode()

    def mark(self, as_of: Any) -> Any:
        return Mark(as_of.era | WHOLE_CHART | (PARTS if self.undo else JOINS), as_of.position)


def landed(outcomes: list[Any]) -> bool:
    """Reports whether a pair took positions. It raises Refused if a later mark would not help."""
    first = outcomes[0]
    if isinstance(first, Refusal) and first.reason == "bad mark" and first.detail != NO_PAIR:
        raise Refused("permission_denied" if first.detail == NO_LINKER else "LINK_REFUSED", FAULTS.get(first.detail, "bad mark"), {})
    return isinstance(first, Receipt)
