"""A durable consumer, which keeps its place in the log. Its instances may run beside those of the Go client."""

import re
import threading
from collections.abc import Callable, Iterable
from functools import partial

from .client import Client
from .consumer_instance import Delivery, Instance, Lag, Start
from .consumer_records import MAX_SHARDS


class Consumer:
    """One instance of a consumer of the client's hospital. The client must be able to read and to write.

    Each key's entries come in order, and at least once. Neither key of a link goes past it until both have reached it.
    Origins and keys, if given, choose entries, and can never change.
    With no shards it takes the number that the consumer has, or 16.

    Only a consumer that has no record uses start, which is a position of the era start_era. Where the log's index is too short
    to show that it has never run, give new=True, for the first start only.
    """

    def __init__(self, client: Client, name: str, *, origins: Iterable[str] = (), keys: Iterable[str] = (),
                 shards: int | None = None, start: int = 0, start_era: int = 0, new: bool = False) -> None:
        if not re.fullmatch(r"[A-Za-z0-9._-]{1,64}", name):
            raise ValueError("a consumer's name has 1 to 64 letters, digits, dots, hyphens and underscores")
        if min(start, start_era) < 0 or (shards is not None and not 1 <= shards <= MAX_SHARDS):
            raise ValueError(f"a consumer has 1 to {MAX_SHARDS} shards, and its start is not negative")
        self._stopping = threading.Event()
        self._new_instance = partial(Instance, client, name, _names(origins), _names(keys), shards or 0, Start(start, start_era, new), self._stopping)
        self._instance: Instance | None = None

    def run(self, handle: Callable[[Delivery], object]) -> None:
        """Calls handle with each entry of this instance's shards, on the caller's thread, until stop is called.

        An entry is delivered once handle returns. If handle raises, so does run, and the entry comes again to the next instance.
        It waits out failures of the log, and goes on after a restore: each Delivery names its era.
        """
        while not self._stopping.is_set():
            self._instance = self._new_instance()
            self._instance.run(handle)

    def stop(self) -> None:
        """Has run save its place, hand its shards over and return. Any thread may call it."""
        self._stopping.set()

    def lag(self) -> Lag | None:
        """Returns how far the consumer is behind, or None before it has started. Any thread may call it."""
        return self._instance.lag() if self._instance else None


def _names(names: Iterable[str]) -> frozenset[str]:
    chosen = frozenset(names)
    if isinstance(names, str) or not all(isinstance(n, str) and 0 < len(n.encode()) <= 255 for n in chosen):
        raise ValueError("origins and keys are lists of strings, each of 1 to 255 bytes")
    return chosen
