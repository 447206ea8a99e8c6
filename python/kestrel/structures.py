"""The structures of docs/reference/formats.md, and what can be said of them without knowing their log."""

from collections import namedtuple

from .encoding import (
    U8, U64, Bool, Bytes, Hash, Key, Kind, Signature, String,
    decode, digest, leaf, list_of, merkle_root, only_with, optional, require, struct,
)

MAX_SEATS = 31
GENERATIONS_PER_ERA = 1_000_000_000

# 2. Seats, groups and rounds

Seat = struct("Seat", node=Key, incarnation=U64)
Group = list_of(Seat)
Round = struct("Round", generation=U64, number=U64, leader=Seat)
Booking = struct("Booking", round=Round, acceptors=Hash)
Tip = struct("Tip", round=Round, height=U64, hash=Hash)

ZERO_ROUND = decode(Round, bytes(56))


def ascends(items):
    return all(a < b for a, b in zip(items, items[1:]))


def above(tip, other):
    return (tip.round, tip.height) > (other.round, other.height)


def group_hash(group):
    return digest(Kind.GROUP, Group.write(group))


def check_group(group, least):
    require(max(least, 1) <= len(group) <= MAX_SEATS, f"wrong size of group: {len(group)} seats")
    require(ascends([seat.node for seat in group]), "the nodes of a group do not ascend")


# 3. Genesis

Enrolment = struct(
    "Enrolment", role=String, name=String, hospital=String, key=Key, seatable=Bool,
    signature=Signature)
Head = struct("Head", node=Enrolment, tip=Tip, signature=Signature)
Founder = struct(
    "Founder", enrolment=Enrolment, incarnation=U64, acceptor=Bool, matchmaker=Bool,
    peer_address=String, client_address=String)
Genesis = struct(
    "Genesis", root=Key, recovery=Key, least_acceptors=U8, least_matchmakers=U8, margin=U8,
    founders=list_of(Founder))
Recovery = struct(
    "Recovery", base=Tip, end=U64, generation=U64, matchmakers=Group, root=Key, changes=Hash,
    proof=Bytes, signature=Signature)


def era_of(round_or_recovery):
    return round_or_recovery.generation // GENERATIONS_PER_ERA


# 4. Entries, packs and blocks

Mark = struct("Mark", era=U64, position=U64)
WHOLE_CHART, JOINS, PARTS = 1 << 62, 1 << 61, 1 << 60  # flags in a mark's era
MARK_FLAGS = WHOLE_CHART | JOINS | PARTS
Mark.plain = lambda mark: Mark(mark.era & ~MARK_FLAGS, mark.position)
Mark.numbers = lambda mark: f"{mark.era}:{mark.position}" if mark.era else str(mark.position)  # the text that every release parses
Mark.__str__ = lambda mark: "L" + mark.plain().numbers() if mark.era & MARK_FLAGS == WHOLE_CHART else mark.numbers()
Entry = struct(
    "Entry", origin=String, system=String, writer=String, sequence=U64, key=String,
    condition=optional(Mark), payload=Bytes)
PackHeader = struct(
    "PackHeader", signer=Enrolment, era=U64, run=U64, number=U64, last=U64, count=U64, bytes=U64,
    root=Hash, summary=Hash, body_hash=Hash, signature=Signature)
Skip = struct("Skip", index=U64, count=U64, reason=U8, detail=U64)
Sibling = struct("Sibling", on_left=Bool, hash=Hash, count=U64)
Placement = struct("Placement", pack=PackHeader, skips=list_of(Skip), path=list_of(Sibling))

REASONS = {
    1: "resent", 2: "gap", 3: "expired", 4: "postdated", 5: "conflict", 6: "too old", 7: "bad mark",
    8: "unlinked"}
FINAL_REASONS = ("conflict", "too old", "bad mark")

Header = struct(
    "Header", round=Round, charter=Hash, height=U64, parent=Hash, skip=Hash, first=U64, count=U64,
    time=U64, root=Hash, nonces=Hash, control=Hash)
NoncePath = list_of(struct("Step", on_left=Bool, sibling=Hash))
Proposal = struct("Proposal", header=Header, signature=Signature)
Vote = struct("Vote", by=Seat, signature=Signature)
Certificate = struct("Certificate", tip=Tip, votes=list_of(Vote))
Commit = struct("Commit", proposals=list_of(Proposal), certificate=Certificate)

ZERO_HEADER = decode(Header, bytes(280))


def tip_of(header):
    return Tip(header.round, header.height, digest(Kind.HEADER, header.write()))


def end_of(header):
    return header.first + header.count


# 5. Statements and quorums


def statement_type(type_name, claims):
    """Makes a type like struct's, in which the kind chooses the type of the claim."""
    cls = namedtuple(type_name, "kind by recaller claim signature")
    recaller = optional(U64)

    def read(r):
        kind = U8.read(r)
        require(kind in claims, f"malformed: statement of kind {kind}")
        return cls(kind, Seat.read(r), recaller.read(r), claims[kind].read(r), Signature.read(r))

    cls.read = read
    cls.recalled = property(lambda s: s.recaller is not None)
    cls.body = lambda s: Seat.write(s.by) + recaller.write(s.recaller) + claims[s.kind].write(s.claim)
    cls.write = lambda s: U8.write(s.kind) + s.body() + s.signature
    return cls


Pledge = struct("Pledge", round=Round, tip=Tip)  # the claim of a promise or a yield
Match = struct("Match", round=Round, group=Hash, floor=Round, listed=list_of(Booking))
Stop = struct("Stop", generation=U64, group=Hash, floor=Round, listed=list_of(Booking))
ListDigest = struct("ListDigest", count=U64, root=Hash)
MatchExcerpt = struct("MatchExcerpt", round=Round, group=Hash, floor=Round, listed=ListDigest)
StopExcerpt = struct("StopExcerpt", generation=U64, group=Hash, floor=Round, listed=ListDigest)
LISTLESS = {
    Kind.PROPOSAL: Header, Kind.VOTE: Tip, Kind.PROMISE: Pledge, Kind.YIELD: Pledge,
    Kind.READY: Round}
Statement = statement_type("Statement", {**LISTLESS, Kind.MATCH: Match, Kind.STOP: Stop})
Excerpt = statement_type("Excerpt", {**LISTLESS, Kind.MATCH: MatchExcerpt, Kind.STOP: StopExcerpt})
Vouch = struct("Vouch", operator=Enrolment, seat=Seat, recaller=U64, round=Round, signature=Signature)
Quorum = struct("Quorum", of=Group, statements=list_of(Statement))


def excerpt_of(statement):
    if statement.kind in LISTLESS:
        return Excerpt(*statement)
    listed = statement.claim.listed
    require(ascends(listed), "malformed: a list of bookings does not ascend")
    summary = ListDigest(len(listed), merkle_root([leaf(booking.write()) for booking in listed]))
    return Excerpt(*statement._replace(claim=statement.claim._replace(listed=summary)))


def question(statement):
    """Returns what a statement answers, or None for a kind that no quorum is made of."""
    kind, claim = statement.kind, statement.claim
    if kind == Kind.VOTE:
        return kind, claim
    if kind == Kind.PROMISE:
        return kind, claim.round
    if kind == Kind.MATCH:
        return kind, Booking(claim.round, claim.group)
    if kind == Kind.STOP:
        return kind, claim.generation, claim.group
    return None


def check_answers(quorum, asked):
    require(asked and all(question(s) == asked for s in quorum.statements),
            "a statement of a quorum answers another question")


# 6. Charters

Anchor = struct("Anchor", recovery=optional(Recovery), signature=Signature)
Charter = struct(
    "Charter", round=Round, acceptors=Group, base=Proposal, recovery=optional(Recovery),
    base_votes=only_with("recovery", list_of(Vote)),
    stops=list_of(Quorum), matches=Quorum, promises=list_of(Quorum), yields=list_of(Statement),
    vouches=list_of(Vouch), enrolments=list_of(Enrolment), anchor=optional(Anchor))


def booking_of(charter):
    return Booking(charter.round, group_hash(charter.acceptors))


# 7. Receipts and refusals

Receipt = namedtuple("Receipt", "position entry index path placement commit lineage")
Refusal = namedtuple("Refusal", "reason detail entry index path placement commit lineage")

# 8. Proofs

Neighbour = struct("Neighbour", booking=Booking, path=list_of(Hash))
Gap = struct("Gap", index=U64, below=optional(Neighbour), above=optional(Neighbour))
Fork = struct("Fork", dropped=Commit, kept=Commit, lineage=list_of(Charter))
TwoQuorums = struct(
    "TwoQuorums", a=Quorum, b=Quorum, vouches=list_of(Vouch), recovery=optional(Recovery),
    fork=optional(Fork))
VouchedExcerpts = struct(
    "VouchedExcerpts", a=Excerpt, b=Excerpt, gap=optional(Gap), vouches=list_of(Vouch),
    recovery=optional(Recovery), fork=optional(Fork))
TwoExcerpts = struct(
    "TwoExcerpts", a=Excerpt, b=Excerpt, gap=optional(Gap), vouches=list_of(Vouch),
    recovery=optional(Recovery))
Proof = namedtuple("Proof", "offence accused evidence")
