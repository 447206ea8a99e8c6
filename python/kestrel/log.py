"""What genesis alone can check: signatures, recoveries and quorums (docs/reference/formats.md, sections 3 and 5)."""

import re

from .encoding import U64, Kind, check_signature, digest, require
from .structures import (
    GENERATIONS_PER_ERA, ZERO_HEADER, Proposal, Seat, check_group, excerpt_of,
)


def check_enrolment(enrolment, root, *roles):
    dated = re.fullmatch("operator until (0|[1-9][0-9]*)", enrolment.role)
    role = "operator" if dated and int(dated[1]) < 1 << 64 else enrolment.role
    require(role in roles, f"a key is not enrolled for the role {' or '.join(roles)}")
    check_signature(root, Kind.ENROLMENT, enrolment.body(), enrolment.signature)


class Log:
    """A valid genesis. Every check_ method raises Invalid if a rule is broken."""

    def __init__(self, genesis):
        self.genesis = genesis
        self.id = digest(Kind.GENESIS, genesis.write())
        self.start = Proposal(ZERO_HEADER._replace(charter=self.id), bytes(64))

        require(genesis.recovery not in (genesis.root, bytes(32)),
                "the recovery key is the root key, or is zero")
        founders = genesis.founders
        for f in founders:
            check_enrolment(f.enrolment, genesis.root, "node")
            require(f.enrolment.seatable or not (f.acceptor or f.matchmaker),
                    "a founder has no right to its seat")
        names, keys = {f.enrolment.name for f in founders}, {f.enrolment.key for f in founders}
        require(len(names) == len(keys) == len(founders), "genesis repeats a name or a key")
        seats = sorted((Seat(f.enrolment.key, f.incarnation), f) for f in founders)
        self.first_matchmakers = tuple(seat for seat, f in seats if f.matchmaker)
        check_group(self.first_matchmakers, genesis.least_matchmakers)
        check_group([seat for seat, f in seats if f.acceptor], genesis.least_acceptors)

    def check_signed(self, key, kind, body, signature):
        """Checks a signature on a message that begins with the log id."""
        check_signature(key, kind, self.id + body, signature)

    def check_recovery(self, recovery):
        require(recovery.generation % GENERATIONS_PER_ERA == 0
                and recovery.generation > recovery.base.round.generation,
                "a recovery's generation does not begin an era above its base")
        check_group(recovery.matchmakers, self.genesis.least_matchmakers)
        self.check_signed(self.genesis.recovery, Kind.RECOVERY, recovery.body(), recovery.signature)

    def check_excerpt(self, excerpt):
        self.check_signed(excerpt.by.node, excerpt.kind, excerpt.body(), excerpt.signature)

    def check_vouch(self, vouch, root):
        check_enrolment(vouch.operator, root, "operator")
        body = vouch.seat.write() + U64.write(vouch.recaller) + vouch.round.write()
        self.check_signed(vouch.operator.key, Kind.VOUCH, body, vouch.signature)

    def margin(self, group):
        return self.genesis.margin if len(group) > 2 else 0

    def check_quorum(self, quorum, least, vouches):
        """Checks that the group meets a least size, and that the quorum holds."""
        check_group(quorum.of, least)
        signers = [s.by for s in quorum.statements]
        require(set(signers) <= set(quorum.of), "a signer is not in the group")
        require(len(set(signers)) == len(signers), "a seat is counted twice")
        for statement in quorum.statements:
            self.check_excerpt(excerpt_of(statement))
        vouched = {(vouch.seat, vouch.recaller) for vouch in vouches}
        doubtful = sum(s.recalled and (s.by, s.recaller) not in vouched for s in quorum.statements)
        require(len(signers) - min(doubtful, self.margin(quorum.of)) > len(quorum.of) // 2,
                f"{len(signers)} statements of {len(quorum.of)} seats are no quorum")
