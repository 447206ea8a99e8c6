"""The commits that a client has believed, kept on disk until nodes of two hospitals have signed that they have them.

A corrupt leader can show a certified block to one client, and let the log go on without it. That client then has the only evidence.
Each client appends to an evidence bundle of its own, which it holds locked, and takes over those that no one holds.
"""

import base64
import logging
import os
import secrets
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import IO, Any

from .bundles import read_bundle, write_charter, write_commit
from .encoding import Kind, digest
from .lineage import Lineage
from .nodes import TryAnother
from .structures import Charter, Commit, era_of

if sys.platform != "win32":
    import fcntl

CROWDED = 128  # commits, after which the client asks for confirmation
MAX_ASKED = 64  # in one call
THIN = 2048  # commits, beyond which a descendant stands for its ancestors of the same round
MAX_KEPT = 1 << 15  # reached only if no node will confirm or link anything; the client then believes no more
MAX_CHARTERS = 32  # below one commit

logger = logging.getLogger("kestrel")


def take_lock(file: IO[bytes]) -> None:
    """Raises OSError if another client holds the file. Windows needs no lock, since it removes no file that is open."""
    if sys.platform != "win32":
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def sync_folder(folder: Path) -> None:
    if sys.platform != "win32":
        descriptor = os.open(folder, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


class Kept:
    """One client's commits. Threads may share it.

    confirmed(headers) returns the hashes of those that two hospitals have, and of those that the last is proved to descend from.
    """

    def __init__(self, folder: Path, lineage: Lineage, confirmed: Callable[[list[Any]], tuple[set[bytes], set[bytes]]]) -> None:
        self._folder, self._lineage, self._confirmed = folder, lineage, confirmed
        self._prefix = f"python-{lineage.log.id[:8].hex()}-"
        self._confirming = threading.Lock()
        self._lock = threading.Lock()  # guards the rest
        self._waiting: dict[bytes, Any] = {}  # by the hash of the certified block
        self._charters: dict[bytes, Any] = {}
        self._highest: Any = None  # it stays, confirmed or not
        self._confirm_at = CROWDED
        self._file: IO[bytes] | None = None
        self._failing = False

    def keep(self, commit: Any) -> None:
        """Returns once a verified commit is synced. A disk that refuses it stops no orders."""
        commit = commit._replace(proposals=commit.proposals[-1:])
        block = commit.certificate.tip.hash
        with self._lock:
            if block in self._waiting:
                return
            if len(self._waiting) >= self._confirm_at and not self._confirming.locked():
                self._confirm_at = min(len(self._waiting) + CROWDED, MAX_KEPT)
                threading.Thread(target=self._confirm, daemon=True).start()
            if len(self._waiting) >= MAX_KEPT:
                raise TryAnother("too many commits await confirmation by a second hospital")
            known = set(self._charters)
            self._add(commit)
            self._save(b"".join(write_charter(c) for name, c in self._charters.items() if name not in known) + write_commit(commit))

    def close(self) -> None:
        """Has the commits confirmed, if that can be done at once. The next client with the profile takes over the rest."""
        self._confirm()
        with self._lock:
            self._drop_file()

    def exhibit(self, others: bytes) -> str:
        """Returns these commits with a node's, as Report takes them."""
        with self._lock:
            return base64.b64encode(self._bundle() + others).decode()

    def _add(self, commit: Any) -> None:
        self._waiting[commit.certificate.tip.hash] = commit
        self._highest = max(self._highest or commit, commit, key=lambda c: (era_of(c.certificate.tip.round), c.certificate.tip.height))
        self._charters |= self._charters_of(commit)

    def _charters_of(self, commit: Any) -> dict[bytes, Any]:
        found: dict[bytes, Any] = {}
        name = commit.proposals[-1].header.charter
        while len(found) < MAX_CHARTERS and (charter := self._lineage.charters.get(name) or self._charters.get(name)):
            found[name], name = charter, charter.base.header.charter
        return dict(reversed(found.items()))

    def _confirm(self) -> None:
        with self._confirming:
            while True:
                with self._lock:  # a node would take a block that a recovery gave up for a fork
                    asked = [c for c in self._waiting.values() if era_of(c.certificate.tip.round) == self._lineage.latest_era]
                asked = sorted(asked, key=lambda c: int(c.certificate.tip.height))[-MAX_ASKED:]
                done, ancestors = self._confirmed([c.proposals[-1].header for c in asked]) if asked else (set(), set())
                with self._lock:
                    if len(self._waiting) > THIN:  # no second hospital may be up for a long time
                        line = [c.certificate.tip for c in asked if c.certificate.tip.hash in ancestors]
                        done |= {low.hash for low, high in pairwise(line) if low.round == high.round}
                    if not done & self._waiting.keys():
                        return
                    self._waiting = {block: c for block, c in self._waiting.items() if block not in done}
                    self._confirm_at = min(len(self._waiting) + CROWDED, MAX_KEPT)
                    self._save(None)
                if len(asked) < MAX_ASKED:
                    return

    def is_saving(self) -> bool:
        return not self._failing

    def _bundle(self) -> bytes:
        commits = {**self._waiting, self._highest.certificate.tip.hash: self._highest}.values()
        return b"".join([*map(write_charter, sorted(self._charters.values(), key=lambda c: tuple(c.round))), *map(write_commit, commits)])

    def _save(self, news: bytes | None) -> None:
        """Appends to the bundle or, with no news, writes one that has only what must still be kept."""
        try:
            if self._file and news:
                self._write(self._file, news)
            else:
                self._replace()
            self._failing = False
        except OSError as error:
            if not self._failing:
                logger.warning("commits cannot be kept in %s, so the evidence of a fork could be lost: %s", self._folder, error)
            self._failing = True
            self._drop_file()

    def _replace(self) -> None:
        self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        replaced = [Path(self._file.name)] if self._file else self._inherit()
        by_charter = {c.proposals[-1].header.charter: c for c in (*self._waiting.values(), self._highest)}
        self._charters = {name: charter for c in by_charter.values() for name, charter in self._charters_of(c).items()}
        self._drop_file()
        path = self._folder / f"{self._prefix}{secrets.token_hex(8)}.evidence"
        self._file = path.open("xb")
        try:
            take_lock(self._file)
            self._write(self._file, self._bundle())
            sync_folder(self._folder)
            sync_folder(self._folder.parent)
        except OSError:
            self._drop_file()
            path.unlink()
            raise
        for old in replaced:
            with suppress(OSError):
                old.unlink()

    def _inherit(self) -> list[Path]:
        taken = []
        for path in self._folder.glob(self._prefix + "*"):
            with suppress(OSError), path.open("rb") as file:
                if not path.stat().st_size:  # its owner may be about to lock it
                    continue
                take_lock(file)
                records = list(read_bundle(file.read()))
                self._charters |= {digest(Kind.CHARTER, r.body()): r for r in records if isinstance(r, Charter)}
                for record in records:
                    if isinstance(record, Commit) and record.proposals:
                        self._add(record)
                taken.append(path)
        return taken

    @staticmethod
    def _write(file: IO[bytes], data: bytes) -> None:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())

    def _drop_file(self) -> None:
        if self._file:
            with suppress(OSError):
                self._file.close()
        self._file = None
