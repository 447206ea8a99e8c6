#!/usr/bin/python3
"""Check a Kestrel receipt or proof, offline, against genesis alone.

This is a second verifier, written from docs/formats.md and not from the Go code. Its sections
and the names of its rules (C1, R3, P2) are those of that document.
"""

import argparse
import base64
import hashlib
import json
import re
import sys
from collections import namedtuple
from pathlib import Path

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

RECEIPT_FORMAT = "kestrel-receipt-1"
PROOF_FORMAT = "kestrel-proof-1"
MAX_SEATS = 31
MAX_ENTRY_SIGNATURE = 255
MAX_CHARTER = 8 << 20
MAX_PAYLOAD = 1 << 20
ERA = 1_000_000_000

PROPOSAL, VOTE, PROMISE, YIELD, MATCH, STOP, READY = range(1, 8)
ENROLMENT, VOUCH, RECOVERY = range(16, 19)
GENESIS, GROUP, HEADER, CHARTER = range(32, 36)


class Invalid(Exception):
    """The input breaks a rule. The message never quotes a payload."""


def require(condition, complaint):
    if not condition:
        raise Invalid(complaint)


# 1. Encoding. A type is anything with read(reader) and write(value).

Type = namedtuple("Type", "read write")


class Reader:
    def __init__(self, data):
        self.data, self.at = data, 0

    def take(self, size):
        require(size <= len(self.data) - self.at, "malformed: cut short")
        self.at += size
        return self.data[self.at - size : self.at]


def decode(type_, data):
    reader = Reader(data)
    value = type_.read(reader)
    require(reader.at == len(data), "malformed: bytes left over")
    return value


def unsigned(size):
    return Type(lambda r: int.from_bytes(r.take(size), "big"), lambda n: n.to_bytes(size, "big"))


def fixed(size):
    return Type(lambda r: r.take(size), bytes)


def prefixed(length):
    return Type(lambda r: r.take(length.read(r)), lambda data: length.write(len(data)) + data)


def list_of(item):
    return Type(
        lambda r: tuple(item.read(r) for _ in range(U32.read(r))),
        lambda items: U32.write(len(items)) + b"".join(map(item.write, items)),
    )


def optional(item):
    return Type(
        lambda r: item.read(r) if Bool.read(r) else None,
        lambda value: b"\0" if value is None else b"\1" + item.write(value),
    )


def struct(type_name, **fields):
    """Makes a type whose values are named tuples, and so are ordered field by field."""
    cls = namedtuple(type_name, fields)
    cls.read = lambda r: cls(*(field.read(r) for field in fields.values()))
    cls.write = lambda value: b"".join(f.write(v) for f, v in zip(fields.values(), value))
    return cls


def read_bool(reader):
    byte = U8.read(reader)
    require(byte <= 1, "malformed: a bool is neither 0 nor 1")
    return byte == 1


def statement_type(type_name, claims):
    """Makes a type like struct's, in which the kind chooses the type of the claim."""
    cls = namedtuple(type_name, "kind by recalled claim signature")

    def read(r):
        kind = U8.read(r)
        require(kind in claims, f"malformed: statement of kind {kind}")
        return cls(kind, Seat.read(r), Bool.read(r), claims[kind].read(r), Signature.read(r))

    cls.read = read
    cls.body = lambda s: Seat.write(s.by) + Bool.write(s.recalled) + claims[s.kind].write(s.claim)
    cls.write = lambda s: U8.write(s.kind) + s.body() + s.signature
    return cls


def read_proof(reader):
    offence = String.read(reader)
    return Proof(offence, Enrolments.read(reader), evidence_type(offence).read(reader))


def evidence_type(offence):
    return TwoQuorums if offence == b"lost state" else TwoExcerpts


U8, U32, U64 = unsigned(1), unsigned(4), unsigned(8)
Bool = Type(read_bool, U8.write)
Hash, Key, Signature = fixed(32), fixed(32), fixed(64)
String, Bytes = prefixed(U8), prefixed(U32)

Seat = struct("Seat", node=Key, incarnation=U64)
Group = list_of(Seat)
Round = struct("Round", generation=U64, number=U64, leader=Seat)
Booking = struct("Booking", round=Round, acceptors=Hash)
Tip = struct("Tip", round=Round, height=U64, hash=Hash)

Enrolment = struct(
    "Enrolment", role=String, name=String, hospital=String, key=Key, seatable=Bool,
    signature=Signature)
Enrolments = list_of(Enrolment)
Founder = struct(
    "Founder", enrolment=Enrolment, life=U64, acceptor=Bool, matchmaker=Bool,
    peer_address=String, client_address=String)
Genesis = struct(
    "Genesis", root=Key, least_acceptors=U8, least_matchmakers=U8, margin=U8,
    founders=list_of(Founder))

Entry = struct(
    "Entry", origin=String, writer=String, sequence=U64, key=String, signature=Bytes, payload=Bytes)
Header = struct(
    "Header", round=Round, charter=Hash, height=U64, parent=Hash, first=U64, count=U64,
    time=U64, root=Hash, control=Hash)
Proposal = struct("Proposal", header=Header, signature=Signature)
Vote = struct("Vote", by=Seat, signature=Signature)
Certificate = struct("Certificate", tip=Tip, votes=list_of(Vote))
Commit = struct("Commit", proposals=list_of(Proposal), certificate=Certificate)

Pledge = struct("Pledge", round=Round, tip=Tip)  # the claim of a promise or a yield
Match = struct("Match", round=Round, group=Hash, floor=Round, listed=list_of(Booking))
Stop = struct("Stop", generation=U64, group=Hash, floor=Round, listed=list_of(Booking))
ListDigest = struct("ListDigest", count=U64, root=Hash)
MatchExcerpt = struct("MatchExcerpt", round=Round, group=Hash, floor=Round, listed=ListDigest)
StopExcerpt = struct("StopExcerpt", generation=U64, group=Hash, floor=Round, listed=ListDigest)
LISTLESS = {PROPOSAL: Header, VOTE: Tip, PROMISE: Pledge, YIELD: Pledge, READY: Round}
Statement = statement_type("Statement", {**LISTLESS, MATCH: Match, STOP: Stop})
Excerpt = statement_type("Excerpt", {**LISTLESS, MATCH: MatchExcerpt, STOP: StopExcerpt})
Vouch = struct("Vouch", operator=Enrolment, seat=Seat, round=Round, signature=Signature)
Quorum = struct("Quorum", of=Group, statements=list_of(Statement))

Neighbour = struct("Neighbour", booking=Booking, path=list_of(Hash))
Gap = struct("Gap", index=U64, below=optional(Neighbour), above=optional(Neighbour))
TwoQuorums = struct("TwoQuorums", a=Quorum, b=Quorum, vouches=list_of(Vouch))
TwoExcerpts = struct("TwoExcerpts", a=Excerpt, b=Excerpt, gap=optional(Gap), vouches=list_of(Vouch))
Proof = namedtuple("Proof", "offence accused evidence")
Proof.read = read_proof
Proof.write = lambda p: String.write(p.offence) + Enrolments.write(p.accused) + p.evidence.write()

Recovery = struct(
    "Recovery", base=Tip, generation=U64, matchmakers=Group, proof=Proof, signature=Signature)
Charter = struct(
    "Charter", round=Round, acceptors=Group, base=Proposal, recovery=optional(Recovery),
    stops=list_of(Quorum), matches=Quorum, promises=list_of(Quorum), yields=list_of(Statement),
    vouches=list_of(Vouch), enrolments=Enrolments)
Receipt = namedtuple("Receipt", "position entry path commit lineage")

ZERO_ROUND = decode(Round, bytes(56))


def message(kind, body):
    return b"kestrel\1" + U8.write(kind) + body


def sha256(data):
    return hashlib.sha256(data).digest()


def digest(kind, body):
    return sha256(message(kind, body))


def check_signature(key, kind, body, signature):
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, message(kind, body))
    except (InvalidSignature, ValueError):
        raise Invalid(f"bad signature of key {key.hex()[:12]}") from None


def unsigned_part(value):
    """Encodes all the fields of a structure but its last, the signature."""
    return value.write()[: -len(value.signature)]


def leaf(value):
    return sha256(b"\0" + value.write())


def node(left, right):
    return sha256(b"\1" + left + right)


def merkle_root(leaves):
    if len(leaves) <= 1:
        return leaves[0] if leaves else sha256(b"")
    k = 1 << ((len(leaves) - 1).bit_length() - 1)
    return node(merkle_root(leaves[:k]), merkle_root(leaves[k:]))


def includes(root, count, index, hash_, path):
    if not 0 <= index < count:
        return False
    path, last = list(path), count - 1
    while last > 0:
        if index % 2 == 1 or index < last:
            if not path:
                return False
            sibling = path.pop(0)
            hash_ = node(sibling, hash_) if index % 2 == 1 else node(hash_, sibling)
        index, last = index // 2, last // 2
    return not path and hash_ == root


# 1. JSON. Each function checks one value strictly, and returns it in its binary type.


def parse_json(data):
    def integer(text):  # int() alone would take "-0"
        require(not text.startswith("-"), "malformed: a number has a sign")
        return int(text)

    def object_(pairs):
        require(len(dict(pairs)) == len(pairs), "malformed: a field is repeated")
        return dict(pairs)

    try:
        return json.loads(data.decode(), parse_int=integer, object_pairs_hook=object_)
    except (ValueError, RecursionError):
        raise Invalid("malformed: not JSON in UTF-8") from None


def typed(value, type_):
    require(type(value) is type_, f"malformed: {type(value).__name__} where {type_.__name__} is due")
    return value


def json_object(value, **fields):
    """Returns the fields, in the order given, each passed through its function."""
    require(typed(value, dict).keys() == fields.keys(), "malformed: a field is missing or unknown")
    return [convert(value[name]) for name, convert in fields.items()]


def json_list(convert):
    return lambda value: tuple(map(convert, typed(value, list)))


def json_number(bits):
    def convert(value):
        require(typed(value, int) < 1 << bits, f"malformed: a number does not fit u{bits}")
        return value

    return convert


def json_hex(size):
    def convert(value):
        require(re.fullmatch(f"[0-9a-f]{{{2 * size}}}", typed(value, str)), "malformed: bad hex")
        return bytes.fromhex(value)

    return convert


def json_bool(value):
    return typed(value, bool)


def json_life(value):
    require(re.fullmatch("0|[1-9][0-9]{0,19}", typed(value, str)), "malformed: bad life")
    return json_number(64)(int(value))


def json_string(value):
    try:
        data = typed(value, str).encode()
    except UnicodeEncodeError:
        raise Invalid("malformed: a string has half a surrogate pair") from None
    require(len(data) <= 255, "malformed: a string has more than 255 bytes")
    return data


def json_base64(value):
    try:
        data = base64.b64decode(typed(value, str))
    except ValueError:
        raise Invalid("malformed: bad base64") from None
    require(base64.b64encode(data).decode() == value, "malformed: base64 is not canonical")
    return data


def json_encoded(type_):
    return lambda value: decode(type_, json_base64(value))


def json_enrolment(value):
    return Enrolment(*json_object(
        value, role=json_string, name=json_string, hospital=json_string,
        key=json_hex(32), seatable=json_bool, signature=json_hex(64)))


def json_genesis(value):
    def policy(value):
        u8 = json_number(8)
        return json_object(value, least_acceptors=u8, least_matchmakers=u8, margin=u8)

    def founder(value):
        return Founder(*json_object(
            value, enrolment=json_enrolment, life=json_life, acceptor=json_bool,
            matchmaker=json_bool, peer_address=json_string, client_address=json_string))

    root, limits, founders = json_object(
        value, root=json_hex(32), policy=policy, founders=json_list(founder))
    return Genesis(root, *limits, founders)


def json_entry(value):
    omitted = {"key": "", "signature": ""}
    require(all(typed(value, dict).get(name) != "" for name in omitted),
            "malformed: an empty key or signature is not left out")
    return Entry(*json_object(
        {**omitted, **value}, origin=json_string, writer=json_string, sequence=json_number(64),
        key=json_string, signature=json_base64, payload=json_base64))


def json_receipt(value):
    format_, *fields = json_object(
        value, format=json_string, position=json_number(64), entry=json_entry,
        path=json_list(json_hex(32)), commit=json_encoded(Commit),
        lineage=json_list(json_encoded(Charter)))
    require(format_.decode() == RECEIPT_FORMAT, f"malformed: the format is not {RECEIPT_FORMAT}")
    return Receipt(*fields)


def json_proofs(value):
    def proof(value):
        offence, accused, evidence = json_object(
            value, offence=json_string, accused=json_list(json_enrolment), evidence=json_base64)
        return Proof(offence, accused, decode(evidence_type(offence), evidence))

    format_, proofs = json_object(value, format=json_string, proofs=json_list(proof))
    require(format_.decode() == PROOF_FORMAT, f"malformed: the format is not {PROOF_FORMAT}")
    require(proofs, "malformed: the file holds no proof")
    return proofs


# 2, 4 and 5. What can be said of values without knowing their log.


def ascends(items):
    return all(a < b for a, b in zip(items, items[1:]))


def above(tip, other):
    return (tip.round, tip.height) > (other.round, other.height)


def group_hash(group):
    return digest(GROUP, Group.write(group))


def check_group(group, least):
    require(max(least, 1) <= len(group) <= MAX_SEATS, f"wrong size of group: {len(group)} seats")
    require(ascends([seat.node for seat in group]), "the nodes of a group do not ascend")


def tip_of(header):
    return Tip(header.round, header.height, digest(HEADER, header.write()))


def end_of(header):
    return header.first + header.count


def booking_of(charter):
    return Booking(charter.round, group_hash(charter.acceptors))


def excerpt_of(statement):
    if statement.kind in LISTLESS:
        return Excerpt(*statement)
    listed = statement.claim.listed
    require(ascends(listed), "malformed: a list of bookings does not ascend")
    summary = ListDigest(len(listed), merkle_root([leaf(booking) for booking in listed]))
    return Excerpt(*statement._replace(claim=statement.claim._replace(listed=summary)))


def question(statement):
    """Returns what a statement answers, or None for a kind that no quorum is made of."""
    kind, claim = statement.kind, statement.claim
    if kind == VOTE:
        return kind, claim
    if kind == PROMISE:
        return kind, claim.round
    if kind == MATCH:
        return kind, Booking(claim.round, claim.group)
    if kind == STOP:
        return kind, claim.generation, claim.group
    return None


def check_answers(quorum, asked):
    require(asked and all(question(s) == asked for s in quorum.statements),
            "a statement of a quorum answers another question")


# 8. Contradictions


def exclude(a, b):
    if a.height == b.height:
        return a != b
    low, high = (a, b) if a.height < b.height else (b, a)
    return (low.charter != high.charter or end_of(low) > high.first
            or (high.height == low.height + 1 and high.parent != tip_of(low).hash))


def omits(statement, booking, gap):
    listed = statement.claim.listed
    if isinstance(statement, Statement):
        return booking not in listed
    if gap is None:
        return False

    def stands_at(index, neighbour):
        return includes(listed.root, listed.count, index, leaf(neighbour.booking), neighbour.path)

    if gap.below is None:
        closed_below = gap.index == 0
    else:
        closed_below = gap.below.booking < booking and stands_at(gap.index - 1, gap.below)
    if gap.above is None:
        closed_above = gap.index == listed.count
    else:
        closed_above = gap.above.booking > booking and stands_at(gap.index, gap.above)
    return closed_below and closed_above


def contradiction(first, second, gap=None):
    """Returns the offence that two statements, or two excerpts, show, or None."""
    kinds, a, b = (first.kind, second.kind), first.claim, second.claim
    if first.by != second.by:
        return None
    if kinds in ((MATCH, MATCH), (MATCH, STOP)):
        if second.kind == MATCH:
            earlier = a.round.generation == b.round.generation and a.round < b.round
        else:
            earlier = a.round.generation == b.generation
        hidden = earlier and a.round >= b.floor and omits(second, Booking(a.round, a.group), gap)
        return b"hidden round" if hidden else None
    if gap is not None:
        return None
    if kinds == (PROPOSAL, PROPOSAL) and a.round == b.round and exclude(a, b):
        return b"double proposal"
    if kinds == (VOTE, VOTE) and (a.round, a.height) == (b.round, b.height) and a.hash != b.hash:
        return b"double vote"
    if kinds == (VOTE, PROMISE) and a.round < b.round and above(a, b.tip):
        return b"hidden vote"
    if kinds == (PROPOSAL, YIELD) and a.round < b.round and above(tip_of(a), b.tip):
        return b"broken yield"
    if kinds == (STOP, STOP) and a.generation == b.generation and a.group != b.group:
        return b"double succession"
    return None


def covers(vouch, excerpt):
    if vouch.seat != excerpt.by:
        return False
    if excerpt.kind == STOP:
        return excerpt.claim.generation < vouch.round.generation
    return excerpt.kind in (PROMISE, MATCH) and excerpt.claim.round == vouch.round


class Verifier:
    """Checks files against one genesis. Every method raises Invalid if a rule is broken."""

    def __init__(self, genesis_file):
        self.genesis = genesis = json_genesis(parse_json(genesis_file))
        self.log_id = digest(GENESIS, genesis.write())
        zero = decode(Header, bytes(216))
        self.start = Proposal(zero._replace(charter=self.log_id), bytes(64))

        enrolments = [founder.enrolment for founder in genesis.founders]
        for enrolment in enrolments:
            self._enrolment(enrolment, b"node")
        names, keys = {e.name for e in enrolments}, {e.key for e in enrolments}
        require(len(names) == len(keys) == len(enrolments), "genesis repeats a name or a key")
        seats = sorted((Seat(f.enrolment.key, f.life), f) for f in genesis.founders)
        self.first_matchmakers = tuple(seat for seat, f in seats if f.matchmaker)
        check_group(self.first_matchmakers, genesis.least_matchmakers)
        check_group([seat for seat, f in seats if f.acceptor], genesis.least_acceptors)

    def verify(self, file):
        """Returns the Receipt, or the tuple of Proofs, that the bytes of a file hold."""
        value = typed(parse_json(file), dict)
        if value.get("format") != PROOF_FORMAT:
            return self._receipt(json_receipt(value))
        return tuple(map(self._proof, json_proofs(value)))

    # 3 and 5. Signatures and quorums

    def _enrolment(self, enrolment, role):
        require(enrolment.role == role, f"a key is not enrolled for the role {role.decode()}")
        check_signature(self.genesis.root, ENROLMENT, unsigned_part(enrolment), enrolment.signature)

    def _excerpt(self, excerpt):
        body = self.log_id + excerpt.body()
        check_signature(excerpt.by.node, excerpt.kind, body, excerpt.signature)

    def _vouch(self, vouch):
        self._enrolment(vouch.operator, b"operator")
        body = self.log_id + vouch.seat.write() + vouch.round.write()
        check_signature(vouch.operator.key, VOUCH, body, vouch.signature)

    def _margin(self, group):
        return self.genesis.margin if len(group) > 2 else 0

    def _quorum(self, quorum, least, vouches):
        check_group(quorum.of, least)
        signers = [s.by for s in quorum.statements]
        require(set(signers) <= set(quorum.of), "a signer is not in the group")
        require(len(set(signers)) == len(signers), "a seat is counted twice")
        for statement in quorum.statements:
            self._excerpt(excerpt_of(statement))
        vouched = {vouch.seat for vouch in vouches}
        doubtful = sum(s.recalled and s.by not in vouched for s in quorum.statements)
        require(len(signers) - min(doubtful, self._margin(quorum.of)) > len(quorum.of) // 2,
                f"{len(signers)} statements of {len(quorum.of)} seats are no quorum")

    # 6. Charters

    def _sound(self, proposal, lineage):
        """Returns the charter of a sound proposal."""
        header = proposal.header
        require(header.charter in lineage, "a block has an unknown charter")
        charter = lineage[header.charter]
        require(header.round == charter.round, "a block is not of its charter's round")
        base = charter.base.header
        require(header.height > base.height and header.first >= end_of(base)
                and end_of(header) < 1 << 64, "a block does not lie after its charter's base")
        self._excerpt(Excerpt(PROPOSAL, header.round.leader, False, header, proposal.signature))
        return charter

    def _charter(self, charter, lineage):
        require(len(charter.write()) <= MAX_CHARTER, "C7: the charter is too large")
        base = charter.base.header
        require(base.round < charter.round, "C1: the base is not of an earlier round")
        if charter.base == self.start:
            since, earliest, debts = ZERO_ROUND, self.first_matchmakers, []
        else:
            parent = self._sound(charter.base, lineage)
            since, earliest, debts = base.round, parent.matches.of, [booking_of(parent)]
        if charter.recovery is not None:
            self._recovery(charter.recovery, tip_of(base))
            since = ZERO_ROUND._replace(generation=charter.recovery.generation)
            earliest, debts = charter.recovery.matchmakers, []
        for vouch in charter.vouches:
            self._vouch(vouch)
            require(vouch.round == charter.round, "C3: a vouch is for another round")
        self._settling(charter, debts + self._lists(charter, since, earliest))
        self._named(charter)

    def _recovery(self, recovery, base):
        require(recovery.base == base, "C2: the recovery names another base")
        require(recovery.generation % ERA == 0 and recovery.generation > base.round.generation,
                "C2: the generation does not begin an era above the base")
        check_group(recovery.matchmakers, self.genesis.least_matchmakers)
        self._proof(recovery.proof)
        body = self.log_id + unsigned_part(recovery)
        check_signature(self.genesis.root, RECOVERY, body, recovery.signature)

    def _lists(self, charter, since, earliest):
        """Returns the listed bookings that the charter owes."""
        quorums = [*charter.stops, charter.matches]
        require(len(charter.stops) == charter.round.generation - since.generation,
                "C4: there is not one quorum of stops for each generation")
        require(quorums[0].of == earliest, "C4: the first group is not the earliest matchmakers")
        for quorum in quorums:
            self._quorum(quorum, self.genesis.least_matchmakers, charter.vouches)
        for i, stops in enumerate(charter.stops):
            check_answers(stops, (STOP, since.generation + i, group_hash(quorums[i + 1].of)))
        check_answers(charter.matches, (MATCH, booking_of(charter)))
        claims = [s.claim for quorum in quorums for s in quorum.statements]
        require(all(claim.floor <= since for claim in claims), "C4: a floor is too high")
        return [booking for claim in claims for booking in claim.listed if booking.round >= since]

    def _settling(self, charter, prior):
        base = tip_of(charter.base.header)
        for quorum in charter.promises:
            self._quorum(quorum, self.genesis.least_acceptors, charter.vouches)
            check_answers(quorum, (PROMISE, charter.round))
            require(not any(above(s.claim.tip, base) for s in quorum.statements),
                    "C5: a promise is above the base")
        for s in charter.yields:
            require(s.kind == YIELD and not s.recalled and s.claim.round == charter.round
                    and not above(s.claim.tip, base),
                    "C5: a yield is not firm, is for another round, or is above the base")
            self._excerpt(excerpt_of(s))
        promised = {group_hash(quorum.of) for quorum in charter.promises}
        yielded = {s.by for s in charter.yields}
        require(all(b.acceptors in promised or b.round.leader in yielded for b in prior),
                "C5: a round is not settled")

    def _named(self, charter):
        check_group(charter.acceptors, self.genesis.least_acceptors)
        seats = {charter.round.leader, *charter.acceptors, *(s.by for s in charter.yields)}
        seats.update(*(q.of for q in (*charter.stops, charter.matches, *charter.promises)))
        require([e.key for e in charter.enrolments] == sorted({seat.node for seat in seats}),
                "C6: the enrolments are not those of the nodes named")
        for enrolment in charter.enrolments:
            self._enrolment(enrolment, b"node")
            require(enrolment.seatable, "C6: a node has no right to a seat")

    # 7. Receipts

    def _receipt(self, receipt):
        entry = receipt.entry
        require(entry.origin and entry.writer and entry.sequence >= 1
                and len(entry.signature) <= MAX_ENTRY_SIGNATURE
                and 1 <= len(entry.payload) <= MAX_PAYLOAD, "R1: invalid entry")
        lineage = {}
        for charter in receipt.lineage:
            self._charter(charter, lineage)
            lineage[digest(CHARTER, charter.write())] = charter
        self._commit(receipt.commit, lineage)
        h = receipt.commit.proposals[0].header
        require(includes(h.root, h.count, receipt.position - h.first, leaf(entry), receipt.path),
                f"R6: the log does not hold this entry at position {receipt.position}")
        return receipt

    def _commit(self, commit, lineage):
        require(commit.proposals, "R3: a commit with no block")
        charters = [self._sound(proposal, lineage) for proposal in commit.proposals]
        headers = [proposal.header for proposal in commit.proposals]
        for before, after, charter in zip(headers, headers[1:], charters[1:]):
            require(after.parent == tip_of(before).hash and after.height == before.height + 1
                    and after.first == end_of(before), "R4: a block does not follow the one before")
            require(after.charter == before.charter or before == charter.base.header,
                    "R4: a block changes round away from its charter's base")
        tip, votes = commit.certificate
        require(tip == tip_of(headers[-1]), "R5: the certificate is for another block")
        statements = [Statement(VOTE, vote.by, False, tip, vote.signature) for vote in votes]
        self._quorum(Quorum(charters[-1].acceptors, statements), self.genesis.least_acceptors, ())

    # 8. Proofs

    def _proof(self, proof):
        for vouch in proof.evidence.vouches:
            self._vouch(vouch)
        if proof.offence == b"lost state":
            self._accused(proof, self._lost_state(*proof.evidence))
            return proof
        a, b, gap, vouches = proof.evidence
        self._excerpt(a)
        self._excerpt(b)
        shown = contradiction(a, b, gap)
        require(shown, "the statements do not contradict")
        recalled = [excerpt for excerpt in (a, b) if excerpt.recalled]
        if proof.offence == b"wrong vouch":
            require(0 < len(recalled) == len(vouches) and all(map(covers, vouches, recalled)),
                    "P2: there is not one vouch for each recalled statement")
            operators = sorted(dict.fromkeys(v.operator for v in vouches), key=lambda e: e.key)
            require(list(proof.accused) == operators, "P2: the accused are not those who vouched")
        else:
            require(proof.offence == shown, f"P1: the statements show {shown.decode()}")
            require(not recalled and not vouches, "P1: only firm statements convict a node")
            self._accused(proof, [a.by.node])
        return proof

    def _lost_state(self, a, b, vouches):
        """Returns the keys of the nodes that lost state."""
        require(a.statements and b.statements and a.of == b.of,
                "P3: the quorums are empty, or of different groups")
        for quorum in (a, b):
            first, policy = quorum.statements[0], self.genesis
            least = policy.least_acceptors if first.kind in LISTLESS else policy.least_matchmakers
            self._quorum(quorum, least, vouches)
            check_answers(quorum, question(first))
        pairs = [(x, y) for x in a.statements for y in b.statements if x.by == y.by]
        require(len(pairs) > self._margin(a.of)
                and all(contradiction(x, y) and (x.recalled or y.recalled) for x, y in pairs),
                "P3: the common seats are too few, or one contradicts itself firmly or not at all")
        return sorted(x.by.node for x, _ in pairs)

    def _accused(self, proof, keys):
        require([e.key for e in proof.accused] == keys, "the accused are not those who signed")
        for enrolment in proof.accused:
            self._enrolment(enrolment, b"node")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__.splitlines()[0], epilog="Exits 0 if the file is valid, and 1 if not.")
    parser.add_argument("--genesis", required=True, type=Path, metavar="FILE")
    parser.add_argument("path", type=Path, metavar="PATH", help="a receipt or a proof")
    args = parser.parse_args()
    at_fault = args.genesis
    try:
        verifier = Verifier(args.genesis.read_bytes())
        at_fault = args.path
        result = verifier.verify(args.path.read_bytes())
    except OSError as error:
        sys.exit(str(error))
    except Invalid as error:
        sys.exit(f"{at_fault} is not valid: {error}")
    if isinstance(result, Receipt):
        print(f"Valid receipt: the log holds this entry at position {result.position}.")
        return
    for proof in result:
        names = ", ".join(enrolment.name.decode() for enrolment in proof.accused)
        print(f"Valid proof of {proof.offence.decode()}, by {names}.")


if __name__ == "__main__":
    main()
