"""The entries that a hospital's own scoped node knows to be owed, and could not get. Other nodes' answers must have them."""

import base64
import threading
from collections.abc import Iterable
from typing import Any

MAX_LACKED = 1024  # beyond which the oldest is forgotten


class Lacked:
    """They are remembered, since a client does not ask a node that has failed again at once. Threads may share it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._entries: dict[tuple[int, int], tuple[str, bytes]] = {}  # the origin and the key's hash, by era and position

    def note(self, told: dict[str, Any]) -> None:
        place = int(told.get("era", 0)), int(told.get("position", 0))
        with self._lock:
            self._entries[place] = told.get("origin", ""), base64.b64decode(told.get("keyHash", ""))
            if len(self._entries) > MAX_LACKED:
                del self._entries[next(iter(self._entries))]

    def left_out(self, era: int, covered: range, given: Iterable[int], keys: tuple[bytes, ...] = (), origin: str = "") -> set[int]:
        """Returns the positions that an answer lacks. The hashes of a chart's keys and an origin narrow it as they do a lookup."""
        with self._lock:
            owed = {position for (its_era, position), (its_origin, key_hash) in self._entries.items()
                    if its_era == era and position in covered and (not keys or key_hash in keys) and origin in ("", its_origin)}
        return owed.difference(given)
