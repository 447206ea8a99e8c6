"""Finding the nodes, calling one over HTTP and JSON, and moving to another when that fails.

Every call of the API that is used here may be repeated. Lists of members are only hints: a node's
name and hospital are taken from the certificate that it shows. It has a word only if it is still a
member: the acceptors of two other hospitals list it, or it has proved that a fresh block's charter seats it.
"""

import http.client
import itertools
import json
import logging
import math
import re
import socket
import ssl
import threading
import time
from collections.abc import Callable
from contextlib import contextmanager
from dataclasses import dataclass, field
from enum import Enum
from queue import SimpleQueue
from typing import Any

from . import dial
from .encoding import Invalid, require
from .errors import Refused, Unavailable
from .lacked import Lacked

FIRST_TIMEOUT_SECONDS = 2  # for one node's answer; it doubles each time that all have been tried
MAX_FIRST_TIMEOUT_SECONDS = 5  # it allows for round trips of 3 s
MAX_TIMEOUT_SECONDS = 15  # longer than a node waits for a quorum
FIRST_PAUSE_SECONDS, MAX_PAUSE_SECONDS = 0.05, 1  # after all have been tried
BACKOFF_SECONDS = 10  # for how long a node that failed is tried last
WORD_SECONDS = 15  # how long other hospitals' lists show that a node is a member
DISCOVERY_SECONDS = 10  # how often the members are asked for while all is well
MAX_LISTED = 256  # members taken from one node's list
MAX_KNOWN = 1024
MAX_ASKED_IN_TURN, MAX_ASKED_AT_ONCE = 8, 64  # addresses, while none has answered
MAX_IDLE_CONNECTIONS = 16  # to one node
MAX_ANSWER_BYTES = 96 << 20  # a page goes on to a certificate, which can take 64 MiB, and base64 adds a third
LEAST_BYTES_PER_SECOND = 8 << 10  # of an answer, once it has had twice its timeout

logger = logging.getLogger("kestrel")


class TryAnother(Exception):
    """A node cannot serve the call now."""


# What a node that is down, busy or lying can cause. The last five come of JSON of the wrong shape.
NODE_FAULTS = (
    TryAnother, Invalid, OSError, http.client.HTTPException,
    LookupError, TypeError, ValueError, AttributeError, RecursionError)


@dataclass(eq=False)
class Node:
    address: str
    name: str = ""  # by its certificate
    hospital: str = ""  # by its certificate
    listed_own: bool = False  # some list says that it is of the client's hospital
    listed: bool = False  # it is in one of the latest lists
    spare: bool = False  # by the latest lists; reading at a spare would wake it
    drained: bool = False  # by the latest lists; it may be stopped at any moment
    failed_at: float = -math.inf
    idle: list = field(default_factory=list)


class PacedSocket(ssl.SSLSocket):
    """Gives up on an answer that crawls. A socket's timeout alone starts again with each byte."""

    due = math.inf  # each byte that comes puts it off
    deadline = math.inf

    def recv_into(self, *args):
        if time.monotonic() > min(self.due, self.deadline):
            raise TimeoutError("its answer comes too slowly")
        count = super().recv_into(*args)
        self.due += count / LEAST_BYTES_PER_SECOND
        return count


class Nodes:
    """The nodes that a client knows. Threads may share it."""

    def __init__(self, profile, prove_acceptors, trusted=None):
        """prove_acceptors(node, seconds) has a node prove who the acceptors are now, and returns the hospital of each by its name."""
        self._profile = profile
        self._thread = threading.local()
        self._prove_acceptors = prove_acceptors
        self._acceptors, self._proved_at = {}, -math.inf
        self._trusted = trusted  # the name of the node to try first, which is taken for a member if it is of the client's hospital
        self._witnesses = []  # the latest lists of acceptors
        self._witnessed_at = -math.inf
        self._known = {a: Node(a) for a in profile.remembered()[:MAX_LISTED] + profile.addresses}
        self._barred = set()  # names
        self.lacked: Lacked = Lacked()
        self.syncs: Callable[[], bool] = lambda: False  # the client saves each commit, so no append need wait for a second hospital
        self._discovered_at = -math.inf
        self.first_timeout: float = FIRST_TIMEOUT_SECONDS  # longer while even the nearest node is far
        self._lock = threading.Lock()  # guards _known, and each node's idle connections
        self._discovering = threading.Lock()

    def retry(self, attempt, timeout, own=False, avoid=None):
        """Returns attempt(node, seconds) at the first node where that succeeds.

        With own, it tries only the client's own hospital's nodes. It believes a refusal from one
        of those that is known to be a member, or one that the nodes of two hospitals agree on.
        """
        deadline = time.monotonic() + timeout
        problem = f"no node of {self._profile.hospital} is known, and this client appends only at its own hospital's: start a replica there"
        refusals = {}  # by hospital
        self._discover(DISCOVERY_SECONDS, deadline)
        seconds, pause = self.first_timeout, FIRST_PAUSE_SECONDS
        while True:
            began = time.monotonic()
            nodes = [node for node in self._ranked() if not own or self._is_own(node)]
            for node in sorted(nodes, key=lambda node: (node is avoid, in_backoff(node), avoid is not None and node.hospital == avoid.hospital)):
                if time.monotonic() >= deadline:
                    break
                try:
                    return attempt(node, within(seconds, deadline))
                except Refused as refused:
                    if self._is_own(node) and self._has_word(node, within(seconds, deadline)):
                        raise
                    for hospital, earlier in refusals.items():
                        if hospital != node.hospital and earlier.reason == refused.reason:
                            raise min(earlier, refused, key=first_position) from None
                    refusals[node.hospital] = refused
                    problem = self.back_off(node, refused)
                except NODE_FAULTS as fault:
                    problem = self.back_off(node, fault)
            if time.monotonic() >= deadline:
                raise Unavailable(f"no valid answer in {timeout} s; the last problem: {problem}")
            most = max(MAX_TIMEOUT_SECONDS, 2 * (time.monotonic() - began))  # a gateway is silent while pages cross its own link
            time.sleep(within(pause, deadline))
            self._discover(pause, deadline)
            seconds, pause = min(2 * seconds, most), min(2 * pause, MAX_PAUSE_SECONDS)

    @contextmanager
    def until(self, deadline):
        """Ends this thread's calls at a deadline, however fast their answers are coming."""
        self._thread.deadline = deadline
        try:
            yield
        finally:
            del self._thread.deadline

    def require_word(self, node, seconds):
        """Raises TryAnother unless a node that has answered is known to be a member."""
        if not self._has_word(node, seconds):
            raise TryAnother("too few acceptors have confirmed that it is a member; if they are out of reach, give your own hospital's node as trust_node")

    def is_barred(self, name: str) -> bool:
        return name in self._barred

    def is_trusted(self, node):
        return node.name == self._trusted and node.hospital == self._profile.hospital

    def has_own_word(self, node: Node, seconds: float) -> bool:
        """Reports whether a node is trusted, or is a member of the client's hospital that does not just repeat an acceptor."""
        repeats = any(node.name in members.gateways for members in self._witnesses)
        return self.is_trusted(node) or self._is_own(node) and not repeats and self._has_word(node, seconds)

    def acceptors(self, node: Node, seconds: float) -> dict[str, str]:
        """Returns the hospital of each acceptor by its name. The node must prove them, unless that was done lately."""
        if time.monotonic() - self._proved_at > DISCOVERY_SECONDS:
            self._acceptors = self._prove_acceptors(node, seconds)
            self._proved_at = time.monotonic()
        return self._acceptors

    def named(self, names):
        """Returns other hospitals' nodes that have one of the names, or have yet to show theirs, in the order to try them."""
        return [node for node in self._ranked() if not self._is_own(node) and (not node.name or node.name in names)]

    def _has_word(self, node, seconds):
        """Reports whether a node is a member. If two hospitals do not list it, it must show who the acceptors are."""
        if self._standing(node) is not Standing.UNKNOWN:
            return self._standing(node) is Standing.MEMBER
        try:
            acceptors = self.acceptors(node, seconds)
        except (Refused, *NODE_FAULTS):
            return False
        listing = {w.hospital for w in self._witnesses if w.sender in acceptors and node.name in w.names and not self._lapsed}
        return node.name in acceptors or self._profile.hospital in listing or listing == set(acceptors.values())

    @property
    def _lapsed(self):
        """Whether the acceptors' lists are too old to give a node its word: it may have been revoked since."""
        return time.monotonic() - self._witnessed_at > WORD_SECONDS

    def _standing(self, node):
        if self.is_trusted(node):
            return Standing.MEMBER
        standing = standing_of(node.name, self._witnesses)
        return Standing.UNKNOWN if self._lapsed and standing is Standing.MEMBER else standing

    def back_off(self, node, fault):
        node.failed_at = time.monotonic()
        problem = f"{node.name or node.address}: {type(fault).__name__}: {fault}"
        logger.log(logging.WARNING if isinstance(fault, Invalid) else logging.INFO, "%s", problem)
        return problem

    def call(self, node, method, request, seconds, own=False, among=None):
        """Makes one call at one node. With own, it sends nothing to another hospital's node, and with among, nothing to one of another name."""
        with self._lock:
            connection = node.idle.pop() if node.idle else None
        if connection:
            try:
                return self._exchange(node, connection, method, request, seconds, own, among)
            except (ConnectionError, http.client.HTTPException):
                pass  # the node may have closed it while it was idle
            except TimeoutError:
                self.close()  # a firewall that forgot this one has forgotten the others, and each would cost a timeout
                raise
        return self._exchange(node, self._connect(node, seconds), method, request, seconds, own, among)

    def close(self):
        with self._lock:
            for node in self._known.values():
                hang_up(node)

    def _connect(self, node, seconds):
        tls = self._profile.tls  # a renewal makes a new one
        tls.sslsocket_class = PacedSocket
        connection = http.client.HTTPSConnection(node.address, timeout=seconds, context=tls)
        connection.auto_open = False  # a new connection must show its certificate here
        with dial.connect(connection.host, connection.port, seconds) as plain:  # TLS takes the socket over
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.sock = tls.wrap_socket(plain, server_hostname=connection.host)
        subject = [pair for part in connection.sock.getpeercert()["subject"] for pair in part]
        if ("organizationalUnitName", "node") not in subject:
            connection.close()
            raise Invalid("its certificate is not a node's")
        node.name, node.hospital = dict(subject)["commonName"], dict(subject)["organizationName"]
        return connection

    def _exchange(self, node, connection, method, request, seconds, own, among):
        try:
            if among is not None and node.name not in among:
                raise TryAnother("it is not one of the nodes that were wanted")
            if node.name in self._barred or (own and not self._is_own(node)):
                raise TryAnother("it is barred, or is another hospital's")
            if method != "Members" and self._is_own(node) and self._standing(node) is Standing.GONE:
                raise TryAnother("the acceptors do not list it as a member")
            connection.sock.settimeout(seconds)
            headers = {"Content-Type": "application/json", "Kestrel-Syncs": str(int(self.syncs()))}
            connection.request("POST", f"/kestrel.v1.Log/{method}", json.dumps(request).encode(), headers)
            connection.sock.due = time.monotonic() + 2 * seconds
            connection.sock.deadline = getattr(self._thread, "deadline", math.inf)
            with connection.getresponse() as response:
                body = response.read(MAX_ANSWER_BYTES)
                require(response.isclosed(), "its answer is too large, or is cut short")
        except BaseException:
            connection.close()
            raise
        with self._lock:
            if connection.sock and len(node.idle) < MAX_IDLE_CONNECTIONS:
                node.idle.append(connection)
            else:
                connection.close()
        if response.status != 200:
            answer = json.loads(body)
            if "lacked" in failure_of(answer) and self._is_own(node):
                self.lacked.note(failure_of(answer)["lacked"])
            raise error_of(response.status, answer)
        if method != "Members":  # which even a node that is cut off answers
            node.failed_at = -math.inf
        return json.loads(body)

    def _is_own(self, node):
        return node.hospital == self._profile.hospital if node.hospital else node.listed_own

    def _ranked(self):
        """Returns the nodes in the order to try them."""
        def rank(node):
            return in_backoff(node), node.name != self._trusted, not node.listed, node.spare, not self._is_own(node), node.drained, node.failed_at

        with self._lock:
            nodes = [node for node in self._known.values() if node.name not in self._barred]
        return sorted(nodes, key=rank)

    def _discover(self, age, deadline):
        """Asks for the members, unless that was done in the last age seconds, and the lists have not lapsed since.

        It wants the lists of two other hospitals' acceptors, but does not wait for a node that has failed if one will do.
        """
        first = self._discovered_at == -math.inf
        if not self._discovering.acquire(blocking=first):
            return
        try:
            lapsed_since = self._lapsed and self._discovered_at <= self._witnessed_at + WORD_SECONDS
            if time.monotonic() - self._discovered_at < age and not lapsed_since:
                return
            lists, witnesses = {}, []  # the first by the hospital that gave each
            waits, timed_out = [], False
            oldest_at = math.inf  # when the first witness answered, since silent nodes may be waited for after that
            queue = self._ranked()
            while queue:
                node = queue.pop(0)
                others = {w.hospital for w in witnesses} - {self._profile.hospital}
                settled = len(lists) == 2 and others and not self._disputed(witnesses)
                if time.monotonic() >= deadline or (settled and len(others) >= 2):
                    break
                if node.hospital in others or (settled and (node.spare or node.failed_at > -math.inf)):
                    continue
                asked_at = time.monotonic()
                try:
                    with self.until(asked_at + within(MAX_TIMEOUT_SECONDS, deadline)):
                        answer = self.call(node, "Members", {"brief": True}, within(self.first_timeout, deadline))
                    members = members_of(answer, node)
                    waits.append(time.monotonic() - asked_at)
                except (Refused, *NODE_FAULTS) as fault:
                    timed_out = timed_out or isinstance(fault, TimeoutError)
                    self.back_off(node, fault)
                    if not lists and len(queue) > MAX_ASKED_IN_TURN:
                        queue = self._find_live(queue, deadline)
                    continue
                if not lists:
                    queue = self._follow(members, queue)
                if len(lists) < 2:
                    lists.setdefault(node.hospital, members)
                if members.current:
                    witnesses.append(members)
                    oldest_at = min(oldest_at, time.monotonic())
            if lists:
                self._learn(list(lists.values()))
                self.first_timeout = min(max(2 * min(waits), FIRST_TIMEOUT_SECONDS), MAX_FIRST_TIMEOUT_SECONDS)
            elif timed_out:
                self.first_timeout = min(2 * self.first_timeout, MAX_FIRST_TIMEOUT_SECONDS)
            if {w.hospital for w in witnesses} - {self._profile.hospital} or not self._witnesses or (witnesses and self._lapsed):
                self._witnesses, self._witnessed_at = witnesses, min(oldest_at, time.monotonic())
            self._discovered_at = time.monotonic()
        finally:
            self._discovering.release()

    def _find_live(self, queue, deadline):
        """Asks the first nodes of a queue at once. Returns the queue with the first that answers in front, or else without them."""
        asked, answers = queue[:MAX_ASKED_AT_ONCE], SimpleQueue()

        def ask(node):
            answered = None
            try:
                with self.until(time.monotonic() + within(MAX_TIMEOUT_SECONDS, deadline)):
                    self.call(node, "Members", {"brief": True}, within(self.first_timeout, deadline))
                answered = node
            except (Refused, *NODE_FAULTS) as fault:
                self.back_off(node, fault)
            finally:
                answers.put(answered)

        for node in asked:
            threading.Thread(target=ask, args=[node], daemon=True).start()
        for _ in asked:
            if live := answers.get():
                return [live, *(node for node in queue if node is not live)]
        return queue[len(asked):]

    def _follow(self, members, queue):
        """Brings forward the nodes that a list names, if most of a queue may be long gone. They take only every other turn, since the list may be false."""
        if any(node.listed for node in queue):
            return queue
        waiting = {node.address: node for node in queue}
        serving = sorted(members.serving & members.hospitals.keys(), key=hash)
        with self._lock:
            for address in serving:
                if address not in self._known:
                    self._known[address] = waiting[address] = Node(address)
        named = [waiting.pop(address) for address in serving if address in waiting]
        return [node for pair in itertools.zip_longest(named, waiting.values()) for node in pair if node]

    def _disputed(self, witnesses):
        """Reports whether the lists leave it in doubt that some node of the client's hospital is a member."""
        names = {name for w in witnesses for name, hospital in w.names.items() if hospital == self._profile.hospital}
        return any(standing_of(name, witnesses) is Standing.UNKNOWN for name in names)

    def _is_superseded(self, node, lists):
        """Reports whether a list has a member at the address of a node that would never be tried again. It is then asked for its certificate anew."""
        hospitals = {members.hospitals[node.address] for members in lists if node.address in members.hospitals}
        now_own = self._profile.hospital in hospitals and node.hospital not in ("", self._profile.hospital)
        return now_own or (bool(hospitals) and node.name in self._barred)

    def _learn(self, lists):
        if len(lists) == 2:
            self._barred |= lists[0].barred & lists[1].barred
        listed = {address for members in lists for address in members.hospitals}
        with self._lock:
            changed = listed != {node.address for node in self._known.values() if node.listed}
            for address in sorted(listed - self._known.keys(), key=hash):  # clients differ in their order
                self._known[address] = Node(address)
            for node in [node for node in self._known.values() if self._is_superseded(node, lists)]:
                hang_up(node)
                self._known[node.address] = Node(node.address)
            for node in self._known.values():
                node.listed = node.address in listed
                if node.listed:
                    node.spare = not any(node.address in members.serving for members in lists)
                    node.drained = any(node.address in members.drained for members in lists)
                    node.listed_own = any(m.hospitals.get(node.address) == self._profile.hospital for m in lists)
            # To make room, forget first the unlisted nodes that have never shown a certificate.
            for node in sorted(self._known.values(), key=lambda n: (not n.listed, not n.name))[MAX_KNOWN:]:
                hang_up(self._known.pop(node.address))
        if changed and len(lists) == 2:
            self._profile.remember(sorted(listed))


@dataclass
class Members:
    """One node's word on the members."""

    hospitals: dict  # by address
    serving: set  # the addresses of those that have a role
    barred: set  # names
    names: dict  # the hospital of each that is neither released nor barred
    sender: str
    hospital: str  # the sender's
    current: bool  # the sender says that it is an acceptor, and has a leader
    gateways: frozenset = frozenset()  # the names of those that hold no log
    drained: frozenset = frozenset()  # the addresses of those that hold a lease


class Standing(Enum):
    MEMBER, GONE, UNKNOWN = range(3)


def standing_of(name, witnesses):
    """Judges a node by the lists of the others, of which it takes two hospitals'."""
    listing = {w.hospital for w in witnesses if w.sender != name and name in w.names}
    lacking = {w.hospital for w in witnesses if w.sender != name and name not in w.names}
    if len(listing) >= 2:
        return Standing.MEMBER
    return Standing.GONE if len(lacking) >= 2 else Standing.UNKNOWN


def first_position(refused):
    """Where a refusal for discarded entries says to read on: at the first that is left, or else after the declared range."""
    after, left = (str(refused.failure.get(name, 0)) for name in ("firstPosition", "leftPosition"))
    if not re.fullmatch(r"[0-9]{1,20}", after):
        return math.inf
    return min(int(after), int(left) or math.inf) if re.fullmatch(r"[0-9]{1,20}", left) else int(after)


def members_of(answer, sender):
    members = answer["members"][:MAX_LISTED]
    return Members(
        {m["client_address"]: m["hospital"] for m in members
         if not m["barred"] and re.fullmatch(r"[!-~]{1,255}", m["client_address"])},
        {m["client_address"] for m in members if m["acceptor"] or m["replica"] or m["gateway_only"]},
        {m["name"] for m in members if m["barred"]},
        {m["name"]: m["hospital"] for m in members if m["standing"] != "STANDING_RELEASED" and not m["barred"]},
        sender.name, sender.hospital,
        bool(answer["leader"]) and any(m["name"] == sender.name and m["voting"] for m in members),
        frozenset(m["name"] for m in members if m["gateway_only"]),
        frozenset(m["client_address"] for m in members if m.get("drained_until_ms", "0") != "0"))


def failure_of(answer: dict[str, Any]) -> dict[str, Any]:
    return next((d["debug"] for d in answer.get("details", []) if d["type"] == "kestrel.v1.Failure"), {})


def error_of(status, answer):
    failure = failure_of(answer)
    reason, message = failure.get("reason", answer["code"]), answer.get("message", "")
    if status in (400, 403, 404, 409) and reason != "REASON_OTHER_HOSPITAL":
        return Refused(reason, message, failure)
    return TryAnother(f"{reason}: {message}")


def in_backoff(node):
    return node.failed_at > time.monotonic() - BACKOFF_SECONDS


def within(seconds, deadline):
    return max(min(seconds, deadline - time.monotonic()), 0.001)


def hang_up(node):
    while node.idle:
        node.idle.pop().close()
