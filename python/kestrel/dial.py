"""Makes TCP connections to nodes, by the rules of journal/design/one-dialer.md.

A lookup has time of its own. While it is slow, or if it fails, the name's last addresses are used.
Addresses are raced, each with a head start on the next.
"""

import os
import socket
import threading
from concurrent.futures import Future
from contextlib import suppress
from queue import Empty, SimpleQueue

HEAD_START_SECONDS = 0.25
MAX_NAMES = 4096

_lock = threading.Lock()  # guards the two tables
_known: dict[str, list[str]] = {}
_pending: dict[str, Future[list[str]]] = {}


def connect(host: str, port: int, seconds: float) -> socket.socket:
    """Returns a socket to the first of the host's addresses that answers. Each has so many seconds."""
    waiting = list(_addresses(host))
    if len(waiting) == 1:
        return socket.create_connection((waiting[0], port), seconds)
    outcomes: SimpleQueue[socket.socket | OSError] = SimpleQueue()
    won = threading.Lock()  # the winner takes it for good

    def attempt(address: str) -> None:
        try:
            connection = socket.create_connection((address, port), seconds)
        except OSError as error:
            outcomes.put(error)
            return
        if won.acquire(blocking=False):
            outcomes.put(connection)
        else:
            connection.close()

    unfailed = len(waiting)
    while True:
        if waiting:
            threading.Thread(target=attempt, args=[waiting.pop(0)], daemon=True).start()
        try:
            outcome = outcomes.get(timeout=HEAD_START_SECONDS if waiting else None)
        except Empty:
            continue
        if not isinstance(outcome, OSError):
            return outcome
        unfailed -= 1
        if not unfailed:
            raise outcome


def _addresses(host: str) -> list[str]:
    with suppress(socket.gaierror):
        return _resolve(host, socket.AI_NUMERICHOST)
    with _lock:
        last, lookup = _known.get(host), _pending.get(host)
        if lookup is None:
            lookup = Future()
            threading.Thread(target=_look_up, args=[host, lookup], daemon=True).start()
            _pending[host] = lookup
    try:
        return lookup.result(HEAD_START_SECONDS if last else None)
    except Exception:
        if last and host in _known:
            return last
        raise


def _resolve(host: str, flags: int = 0) -> list[str]:
    found = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM, flags=flags)
    return [socket.getnameinfo(place, socket.NI_NUMERICHOST | socket.NI_NUMERICSERV)[0] for *_, place in found]


def _look_up(host: str, lookup: Future[list[str]]) -> None:
    try:
        addresses = _resolve(host)
    except Exception as error:  # noqa: BLE001 - those who wait for the lookup raise it
        with _lock:
            del _pending[host]
            if isinstance(error, socket.gaierror) and error.errno == socket.EAI_NONAME:
                _known.pop(host, None)
        lookup.set_exception(error)
        return
    with _lock:
        del _pending[host]
        _known[host] = addresses
        if len(_known) > MAX_NAMES:
            del _known[next(iter(_known))]
    lookup.set_result(addresses)


def _forget_lookups() -> None:
    """A child process has none of its parent's threads, and would wait for their lookups for ever."""
    global _lock
    _lock = threading.Lock()
    _pending.clear()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_forget_lookups)
