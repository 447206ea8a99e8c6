"""An instance of a consumer, by the rules of docs/use/consumers.md."""

import copy
import logging
import math
import secrets
import threading
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import takewhile
from typing import Any, NamedTuple

from .charts import link_half
from .client import Client, Page, Writer
from .consumer_links import Link, read_at, read_link
from .consumer_records import (
    MAX_SHARDS,
    READS_LOG,
    Member,
    Record,
    Shard,
    Store,
    filter_hash,
    is_record,
    shard_of,
)
from .errors import NewEra, Refused, Unavailable
from .nodes import first_position
from .structures import tip_of

DEFAULT_SHARDS = 16

# Seconds that all instances rely on. The document says what each is for.
BEAT, LEASE = 1, 2.5
DEAD_AFTER, ANSWER_WITHIN = 3, 2
SUSPECT_AFTER, NOTICE_WITHIN = 1.5, 0.5
SAVE_EVERY, SAVE_EVERY_ENTRIES = 10, 10_000

TICK, BUSY_POLL = 0.1, 0.5
SHARE_AFTER = DEAD_AFTER + ANSWER_WITHIN  # a peer's death, since one in a crash loop joins again and again
CALL_SECONDS = 5  # after which a call to the log is made again, unless the instance is stopping
LEAST_PASSED, CHECK_RETENTION_EVERY = 16, 2  # entries, and seconds
FAR_BEHIND = 64  # entries by which a reader may lag before that counts, so that records alone prompt no more records
MAX_BACKLOG_BYTES = 64 << 20
RECEIPT_BYTES = 2048  # in memory, beside its payload

log = logging.getLogger(__name__)


class Delivery(NamedTuple):
    """One entry. Its id is the same whenever it is delivered. The fence rises whenever its shard changes hands."""

    id: str
    position: int
    key: str
    payload: bytes
    origin: str
    era: int
    shard: int
    fence: int
    receipt: Any
    link: Link | None = None  # if the entry is half of a link or of an undo, and so no order


class Lag(NamedTuple):
    """Every chosen entry before next_position is delivered, and the log has so many entries from there on."""

    next_position: int
    entries: int
    shards: int  # that this instance holds


class Start(NamedTuple):
    """Where a consumer that has no record begins."""

    position: int
    era: int  # in which the position was chosen
    new: bool  # the caller says that the consumer has never run


@dataclass
class _Held:
    """A shard that this instance holds."""

    inherited: Shard
    added_to: int
    queue: deque[Any] = field(default_factory=deque)  # its first receipt stays until it is delivered
    owed: set[str] = field(default_factory=set)  # the keys that the last holder left waiting
    draining: bool = False
    stranded: bool = False  # the log has discarded the entries from added_to on, so it takes no later ones

    def reached(self, read_to: int) -> int:
        return self.added_to if self.stranded else max(read_to, self.added_to)

    def add(self, receipt: Any) -> bool:
        """Takes the shard's next entry, unless it has had it, or the last holder has delivered it."""
        if receipt.position < self.added_to or self.stranded:
            return False
        self.added_to = receipt.position + 1
        if receipt.position in self.inherited.waiting:
            self.owed.add(receipt.entry.key)
        if receipt.position < self.inherited.next and receipt.entry.key not in self.owed:
            return False
        self.queue.append(receipt)
        return True

    def place(self, read_to: int) -> Shard:
        position = self.reached(read_to)
        if position < self.inherited.next:  # it has yet to read all that the last holder left waiting
            return copy.copy(self.inherited)
        if self.queue:
            position = max(self.inherited.next, self.queue[0].position)
        firsts: dict[str, int] = {}
        for receipt in takewhile(lambda r: r.position < position, self.queue):
            firsts.setdefault(receipt.entry.key, receipt.position)
        return Shard(self.inherited.holder, self.inherited.fence, position, list(firsts.values()))

    def may_deliver(self, read_to: int, full: bool) -> bool:
        """Inherited entries wait until all are read, since no place could say sooner that one is delivered. A full backlog cannot wait."""
        return bool(self.queue) and not self.draining and (full or self.reached(read_to) >= self.inherited.next)

    def holds(self, shard: Shard) -> bool:
        return (shard.holder, shard.fence) == (self.inherited.holder, self.inherited.fence)


@dataclass
class _Peer:
    """Another instance, with the times at which this one saw it change."""

    member: Member
    wrote_at: float
    due_at: float
    idle_at: float


def _size(receipt: Any) -> int:
    return RECEIPT_BYTES + len(receipt.entry.payload)


def _warn_of_restore(lost_from: int) -> None:
    log.warning("the log has been restored: entries that were delivered from position %d on may be lost", lost_from)


class Instance:
    """One instance, in one era. A thread reads the log, another writes the records, and the caller's delivers."""

    def __init__(self, client: Client, name: str, origins: frozenset[str], keys: frozenset[str],
                 shards: int, start: Start, stopping: threading.Event) -> None:
        self._client, self._name, self._shards, self._start = client, name, shards, start
        self._origins, self._keys = origins, keys
        self._filter = filter_hash(self._origins, self._keys)
        self._id = secrets.token_hex(5)
        self._store = Store(client, name)
        self._writer: Writer | None = None
        self._peers: dict[str, _Peer] = {}
        self._took_over_at = -math.inf
        self._era = 0
        self._tried, self._tried_at = 0, -math.inf  # the last revision that it tried to write, and when it first did
        self._stopping, self._stopped = stopping, threading.Event()
        self._attention = threading.Event()  # there may be a record to read or to write
        self._failure: Exception | None = None

        self._changed = threading.Condition()  # guards the rest
        self._record = Record()  # the one that _held follows
        self._wrote_at = -math.inf
        self._held: dict[int, _Held] = {}
        self._handling: _Held | None = None
        self._bytes = self._read_to = 0
        self._links: dict[int, Link] = {}  # by their first entries, of those that a shard may still need
        self._waiting_keys: dict[int, str | None] = {}  # of entries that wait before a link; None until the entry is read
        self._reader: threading.Thread | None = None
        # The position after the last entry read: of each shard, of any kind but a record, and of this consumer's records.
        self._after_chosen = [0] * MAX_SHARDS
        self._after_order = self._after_record = 0

    def run(self, handle: Callable[[Delivery], object]) -> None:
        """Returns when it is told to stop, or the log has begun a new era."""
        while not self._began():
            if self._stopping.is_set():
                return
        self._read_from(self._store.end)
        coordinator = threading.Thread(target=self._persist, args=[self._coordinate], daemon=True)
        coordinator.start()
        threading.Thread(target=self._persist, args=[self._name_waiting], daemon=True).start()
        if self._client._profile.scoped:
            threading.Thread(target=self._persist, args=[self._watch_retention], daemon=True).start()
        try:
            while not self._stopping.is_set() and not self._failure:
                self._deliver_next(handle)
        finally:
            self._stopped.set()
            coordinator.join()
            if not self._failure:
                self._leave()
        if self._failure and not isinstance(self._failure, NewEra):
            raise self._failure

    def lag(self) -> Lag | None:
        with self._changed:
            places = []
            for i, shard in enumerate(self._record.shards):
                holder = self._record.member(shard.holder)
                if i in self._held:
                    places.append(self._held[i].place(self._read_to).first)
                elif holder and not holder.due and self._after_chosen[i] <= shard.next:
                    places.append(max(shard.next, self._read_to))
                else:
                    places.append(shard.first)
            if not places:
                return None
            return Lag(min(places), max(self._store.end, self._read_to) - min(places), len(self._held))

    def _began(self) -> bool:
        try:
            self._begin()
        except (Unavailable, NewEra) as error:
            log.warning("cannot reach the log: %s", error)
            return False
        return True

    def _begin(self) -> None:
        store = self._store
        unknown_before = store.find(self._start.position)
        if not store.current.revision:
            store.current = self._first_record(unknown_before)
        elif store.current.era < store.era:
            _warn_of_restore(min(s.first for s in store.current.shards))
        self._shards = self._shards or len(store.current.shards)
        self._era = store.era
        self._look()

    def _first_record(self, unknown_before: int) -> Record:
        """Makes up revision 0. The consumer need not be new: a restore may have lost its records, or they may be out of reach."""
        store, (start, era, new) = self._store, self._start
        if era > store.era:
            raise ValueError(f"the consumer would begin in era {era}, and the log is in era {store.era}")
        with self._client._lineage_lock:
            survived = self._client._lineage.most_survived(era)
        if start > survived:
            raise ValueError(f"the consumer would begin at position {start} of era {era}, and a restore has kept only the first {survived} "
                             f"entries of that era: to miss nothing, give start={survived} and start_era={store.era}")
        if start > store.end:
            raise ValueError(f"the consumer would begin at position {start}, and the log has only {store.end} entries")
        if unknown_before and not new:
            raise ValueError(f"the consumer {self._name} has no record from position {unknown_before} on, and may have one before that: "
                             "give the start that it began with or, if it has never run or that position is discarded, new=True")
        if era < store.era:
            _warn_of_restore(survived)
        if start < store.end:
            self._client._await_page(Page([], start, None), CALL_SECONDS)  # it may be discarded
        shards = [Shard(next=start) for _ in range(self._shards or DEFAULT_SHARDS)]
        return Record(era=store.era, filter=self._filter, start=start, shards=shards)

    def _persist(self, work: Callable[[], None]) -> None:
        while not self._stopped.is_set():
            try:
                return work()
            except Unavailable as error:
                log.warning("cannot reach the log: %s", error)
            except Exception as error:  # noqa: BLE001 - run raises it
                if not self._stopped.is_set():
                    self._failure = self._failure or error
                return

    def _deliver_next(self, handle: Callable[[Delivery], object]) -> None:
        with self._changed:
            ready = [(held.queue[0].position, i) for i, held in self._held.items()
                     if held.may_deliver(self._read_to, self._bytes >= MAX_BACKLOG_BYTES) and not self._is_behind_partner(held.queue[0])]
            if not ready or time.monotonic() >= self._wrote_at + LEASE:
                if ready:
                    self._attention.set()
                self._changed.wait(TICK)
                return
            position, shard = min(ready)
            held = self._handling = self._held[shard]
            receipt = held.queue[0]
            link = self._link_of(receipt)
        entry, block = receipt.entry, tip_of(receipt.commit.proposals[0].header).hash
        handle(Delivery(f"{position}-{block[:8].hex()}", position, entry.key, entry.payload, entry.origin,
                        self._era, shard, held.inherited.fence, receipt, link))
        with self._changed:
            self._handling = None
            held.queue.popleft()
            if self._held.get(shard) is held:
                self._bytes -= _size(receipt)
            self._changed.notify_all()

    def _link_of(self, receipt: Any) -> Link | None:
        half = link_half(receipt)
        return self._links[half.first] if half else None

    def _is_behind_partner(self, receipt: Any) -> bool:
        """Reports whether an entry is half of a link whose other key may have earlier entries left to deliver."""
        link = self._link_of(receipt)
        partner = link.partner(receipt.entry.key) if link else ""
        if not link or (self._keys and partner not in self._keys):
            return False
        shard = shard_of(partner, self._shards)
        place = self._held[shard].place(self._read_to) if shard in self._held else self._record.shards[shard]
        return place.next < receipt.position or any(
            self._waiting_keys.setdefault(position, None) in (None, partner) for position in place.waiting if position < receipt.position)

    def _name_waiting(self) -> None:
        """Reads the entries that hold up a link, since a record has only their positions. They may be far back, so no other thread does."""
        while not self._stopped.wait(BUSY_POLL):
            with self._changed:
                unnamed = [position for position, key in self._waiting_keys.items() if key is None]
            for position in unnamed:
                try:
                    key = read_at(self._client, position, 1, CALL_SECONDS)[0].entry.key
                except Refused as refused:
                    log.warning("a link waits for the entry at position %d, which cannot be read: %s", position, refused)
                    continue
                with self._changed:
                    self._waiting_keys[position] = key

    def _forget_links(self) -> None:
        """Drops what no shard needs by the record in force."""
        first = min(shard.first for shard in self._record.shards)
        queued = min((held.queue[0].position for held in self._held.values() if held.queue), default=first)
        self._links = {at: link for at, link in self._links.items() if at + 1 >= min(first, queued)}
        self._waiting_keys = {at: key for at, key in self._waiting_keys.items() if at >= first}

    def _read_from(self, position: int) -> None:
        """Starts a new reader. The last may be waiting for a page, and ends when it has it."""
        self._read_to = position
        self._reader = threading.Thread(target=self._persist, args=[self._read], daemon=True)
        self._reader.start()

    def _is_reader(self) -> bool:
        return threading.current_thread() is self._reader and not self._stopped.is_set()

    def _read(self) -> None:
        page = Page([], self._read_to, None)
        while self._is_reader():
            try:
                page = self._client._await_page(page, CALL_SECONDS * 2)
            except Refused as refused:
                page = Page([], self._pass_gone(refused), None)
            self._check_era(self._client._lineage.latest_era)
            for receipt in page.receipts:
                if not self._take(receipt):
                    return
            with self._changed:
                if self._is_reader():
                    self._read_to = page.next  # past what a scoped key is not given

    def _pass_gone(self, refused: Refused) -> int:
        """Returns where to read on after discarded entries. Each shard that may have been owed some waits. If none could go on, it raises the refusal."""
        first: int = first_position(refused)
        with self._changed:
            if not self._is_reader():
                return 0
            if refused.reason != "REASON_GONE" or not self._read_to < first <= max(s.next for s in self._record.shards):
                raise refused
            for i, held in self._held.items():
                held.added_to = held.reached(self._read_to)
                if held.added_to < first:
                    held.stranded = True
                    log.error("shard %d waits, because its next entries have been discarded: settle those before position %d, "
                              "and have `kestrel consume --skip era%d-before-%d-discarded` hold it", i, first, self._era, first)
            return first

    def _watch_retention(self) -> None:
        """Has a place saved once it is in the older half of what the log keeps. A scoped key cannot tell whether it passes orders or only records."""
        checked = 0
        while not self._stopped.wait(CHECK_RETENTION_EVERY):
            with self._changed:
                read_to = self._read_to
                saved = min((self._record.shards[i].next for i in self._held), default=read_to)
            if read_to == checked or read_to < saved + LEAST_PASSED:
                continue
            checked, passed = read_to, read_to - saved
            if passed > saved or self._client._is_discarded(saved - passed, self._store.key, CALL_SECONDS):
                with self._changed:
                    self._after_order = max(self._after_order, read_to)

    def _check_era(self, era: int) -> None:
        if era > self._era:
            raise NewEra(0, era)

    def _take(self, receipt: Any) -> bool:
        entry, after = receipt.entry, receipt.position + 1
        chosen = (not self._origins or entry.origin in self._origins) and (not self._keys or entry.key in self._keys)
        half = link_half(receipt) if chosen else None
        link = (self._links.get(half.first) or read_link(self._client, half, CALL_SECONDS)) if half else None
        shard = shard_of(entry.key, self._shards)
        with self._changed:
            while self._bytes >= MAX_BACKLOG_BYTES and self._is_reader() and self._would_lengthen(shard, receipt):
                self._changed.wait(TICK)
            if not self._is_reader():
                return False
            if link:
                self._links[link.position] = link
            self._read_to = after
            if is_record(entry):
                if (entry.key, entry.origin) == (self._store.key, self._store.hospital):
                    self._after_record = max(self._after_record, after)
                    self._attention.set()
                return True
            self._after_order = max(self._after_order, after)
            if chosen:
                self._after_chosen[shard] = max(self._after_chosen[shard], after)
                if shard in self._held and self._held[shard].add(receipt):
                    self._bytes += _size(receipt)
                    self._changed.notify_all()
            return True

    def _would_lengthen(self, shard: int, receipt: Any) -> bool:
        """An empty queue takes an entry even if the backlog is full, since the rest may wait at a link for that shard."""
        held = self._held.get(shard)
        return held is not None and bool(held.queue) and receipt.position >= held.added_to

    def _coordinate(self) -> None:
        """Writes a record whenever one is called for. A lookup costs a block, so an idle instance makes none."""
        looked_at, read_by_then = -math.inf, 0
        while not self._stopped.is_set():
            self._attention.clear()
            waited = time.monotonic() - looked_at
            may_lag = bool(self._peers) and (self._read_to != read_by_then or self._read_to < self._store.end)
            polling = (waited >= BUSY_POLL and any(m.due for m in self._record.instances)) or (waited >= BEAT and may_lag)
            if polling or self._after_record > self._store.end or self._plan():
                self._look()
                while not self._stopped.is_set() and (record := self._plan()):
                    self._append(record)
                    self._look()
                looked_at, read_by_then = time.monotonic(), self._read_to
            self._attention.wait(TICK)

    def _append(self, record: Record) -> None:
        """An unknown outcome is not settled: a lookup shows which record is in force."""
        if self._tried != record.revision:
            self._tried, self._tried_at = record.revision, time.monotonic()
        writer = self._writer or self._client.writer(timeout=CALL_SECONDS)
        self._writer = None
        try:
            writer.append(record.encode(), self._store.key, timeout=CALL_SECONDS)
        except Refused as refused:
            if refused.reason in ("REASON_EXPIRED", "REASON_UNTRACEABLE"):
                raise Unavailable(str(refused)) from refused
            raise
        self._writer = writer

    def _look(self) -> None:
        """Reads the new records, and acts on the one in force."""
        self._store.refresh(CALL_SECONDS)
        self._check_era(self._store.era)
        record, now = self._store.current, time.monotonic()
        if record.filter != self._filter or len(record.shards) != self._shards:
            raise ValueError(f"the consumer {self._name} has other origins, keys or shards: give those that it began with, or use a new name")
        if record.reads == READS_LOG and self._client._profile.scoped:
            raise ValueError(f"the consumer {self._name} delivers from the whole log. This key is scoped, and would leave entries out: "
                             "use a key for the whole log, or a new name")
        before, self._peers = self._peers, {}
        for member in record.instances:
            peer = before.get(member.id)
            if not peer or peer.member.wrote != member.wrote:
                peer = _Peer(member, now, now, now)
            elif peer.member.due != member.due:
                peer.member, peer.due_at = member, now
            if member.id != self._id:
                self._peers[member.id] = peer
        if any(id not in self._peers and now - peer.wrote_at >= DEAD_AFTER for id, peer in before.items()):
            self._took_over_at = now
        with self._changed:
            self._hold(record)
            me = record.member(self._id)
            if me and me.wrote == self._tried:
                self._wrote_at = self._tried_at
            self._changed.notify_all()

    def _hold(self, record: Record) -> None:
        """Takes the shards that the record gives to this instance, and drains any beyond its share."""
        self._record = record
        for i, held in list(self._held.items()):
            held.added_to = held.reached(self._read_to)
            if not held.holds(record.shards[i]):
                self._bytes -= sum(map(_size, self._held.pop(i).queue))
        me = record.member(self._id)
        for i, shard in enumerate(record.shards):
            if shard.holder == self._id and i not in self._held:
                self._held[i] = _Held(shard, shard.first)
                if me and record.surplus(me) > 0:
                    self._took_over_at = time.monotonic()
        self._forget_links()
        needed_from = min((held.added_to for held in self._held.values() if not held.stranded), default=self._read_to)
        undelivered_from = min(self._held[i].added_to if i in self._held else shard.next for i, shard in enumerate(record.shards))
        if needed_from < self._read_to:
            self._read_from(needed_from)
        elif self._reader and undelivered_from > self._read_to + FAR_BEHIND:  # a standby reads nothing that the record calls delivered
            self._read_from(undelivered_from)
        surplus = max(0, record.surplus(me)) if me and time.monotonic() >= self._took_over_at + SHARE_AFTER else 0
        for held in sorted(self._held.values(), key=lambda held: not held.draining)[:surplus]:
            held.draining = True

    def _successor(self) -> Record:
        """Returns the next record, with this instance's places, and without the shards that it has drained."""
        record = copy.deepcopy(self._record)
        record.revision += 1
        record.seen, record.era = self._store.end, self._era
        record.read_with(self._client._profile.scoped)
        for i, held in self._held.items():
            record.shards[i] = held.place(self._read_to)
            if held.draining and held is not self._handling:
                record.shards[i].holder = ""
        return record

    def _plan(self) -> Record | None:
        """Returns the record to write now, if any."""
        with self._changed:
            record = self._successor()
            needed = self._judge_peers(record) or any(not record.shards[i].holder for i in self._held)
            me = record.member(self._id)
            if not me:
                needed, me = True, Member(self._id)
                for member in record.instances:  # this instance has not read what they may have left undone
                    member.due = True
                record.instances.append(me)
            silent = time.monotonic() - self._wrote_at
            pressing = me.due or self._bytes > 0 or self._has_work(self._id)
            passed = any(self._after_order > self._record.shards[i].next for i in self._held)
            if not (needed or (silent >= BEAT and pressing) or (silent >= SAVE_EVERY and passed)):
                return None
            me.wrote = record.revision
            me.due = self._bytes > 0 or self._read_to < self._store.at
            record.rescue(me)
            record.assign()
            return record

    def _has_work(self, id: str) -> bool:
        """Reports whether an instance has cause to write, or another may have cause that the reader has not come to."""
        lags = id != self._id and self._store.end > self._read_to + FAR_BEHIND
        return any(s.holder == id and (lags or self._after_chosen[i] > s.next or self._read_to >= s.next + SAVE_EVERY_ENTRIES)
                   for i, s in enumerate(self._record.shards))

    def _judge_peers(self, record: Record) -> bool:
        """Removes the dead from a record, and makes all silent peers due if any is suspect. Reports whether it changed the record."""
        now, changed = time.monotonic(), False
        for id, peer in self._peers.items():
            if not self._has_work(id):
                peer.idle_at = now
        silent = {id: peer for id, peer in self._peers.items() if now - peer.wrote_at >= SUSPECT_AFTER}
        suspicion = any(peer.member.due or now - peer.idle_at >= NOTICE_WITHIN for peer in silent.values())
        for member in [m for m in record.instances if m.id in silent]:
            peer = silent[member.id]
            if member.due and now - peer.wrote_at >= DEAD_AFTER and now - peer.due_at >= ANSWER_WITHIN:
                record.remove(member.id)
                changed = True
            elif suspicion and not member.due:
                member.due = changed = True
        return changed

    def _leave(self) -> None:
        try:
            self._look()
            while self._record.member(self._id):
                with self._changed:
                    record = self._successor()
                record.remove(self._id)
                record.assign()
                self._append(record)
                self._look()
        except Unavailable as error:
            log.warning("the place was not saved, so the last entries will be delivered again: %s", error)
