"""Links, as a consumer meets them. Each half waits until the other key's earlier entries are delivered."""

import json
from typing import Any, NamedTuple

from .charts import LinkHalf
from .client import Client, Page
from .errors import Unavailable


class Link(NamedTuple):
    """A link between two keys, or its undo. The keys are those of its two entries. Only user and reason are from a payload."""

    old: str
    survivor: str
    undo: bool
    position: int  # of the first entry
    user: str
    reason: str

    def partner(self, key: str) -> str:
        return self.survivor if key == self.old else self.old


def read_at(client: Client, first: int, count: int, timeout: float) -> list[Any]:
    """Returns the receipts of some consecutive positions."""
    page, receipts = Page([], first, None), []
    while page.next < first + count:
        before, page = page.next, client._await_page(page, timeout)
        receipts += [r for r in page.receipts if r.position < first + count]
        if page.next == before:
            break
    if len(receipts) < count:
        raise Unavailable(f"no node gave the entry at position {first + len(receipts)}")
    return receipts


def read_link(client: Client, half: LinkHalf, timeout: float) -> Link:
    old, survivor = (receipt.entry for receipt in read_at(client, half.first, 2, timeout))
    try:
        said = json.loads(old.payload)
        user, reason = (said[name] if isinstance(said[name], str) else "" for name in ("user", "reason"))
    except (ValueError, KeyError, TypeError, RecursionError):
        user = reason = ""
    return Link(old.key, survivor.key, half.undo, half.first, user, reason)
