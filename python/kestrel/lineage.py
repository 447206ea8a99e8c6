"""Charters, anchors and commits (docs/reference/formats.md, section 6, and rules R3 to R5)."""

from .encoding import Invalid, Kind, digest, require
from .log import check_enrolment
from .structures import (
    ZERO_ROUND, Excerpt, Quorum, Statement, above, booking_of, check_answers, check_group,
    end_of, era_of, excerpt_of, group_hash, tip_of,
)

MAX_CHARTER_BYTES = 8 << 20
MAX_LIST_EXCESS = 256


class UnknownCharter(Invalid):
    """A block's charter is not in the lineage. A client may fetch it, and try again."""

    def __init__(self, hash_):
        super().__init__(f"a block has the unknown charter {hash_.hex()[:12]}")


class Lineage:
    """The valid charters met so far, and the roots of their eras."""

    def __init__(self, log):
        self.log = log
        self.charters = {}  # by hash
        self.roots = {0: log.genesis.root}  # by era
        self.recoveries = {}  # by era
        self.latest_era = 0

    def add(self, charter):
        """Adds a charter. If that is not valid, it raises Invalid and changes nothing."""
        body = charter.body()
        hash_ = digest(Kind.CHARTER, body)
        if charter.anchor is None and hash_ in self.charters:
            return
        require(len(body) <= MAX_CHARTER_BYTES, "C7: the charter is too large")
        require(charter.base.header.round < charter.round, "C1: the base is not of an earlier round")
        check_group(charter.acceptors, self.log.genesis.least_acceptors)
        root = self._check_anchor(charter, hash_) if charter.anchor else self._check_charter(charter)
        self.roots[era_of(charter.round)] = root
        recovery = charter.anchor.recovery if charter.anchor else charter.recovery
        if recovery is not None:
            self.recoveries.setdefault(era_of(recovery), recovery)
            self.latest_era = max(self.latest_era, era_of(recovery))
        self.charters[hash_] = charter

    def most_survived(self, era: int) -> int:
        """Returns how many of an era's first entries the latest era has kept, by the word of the recoveries. That is 0 after a fork."""
        survived, latest = (1 << 64) - 1, self.latest_era
        while latest != era:  # a recovery need not go on from the era before it, so walk back from both
            recovery = self.recoveries.get(max(latest, era))
            if recovery is None or recovery.proof:
                return 0
            survived, era, latest = min(survived, recovery.end), min(latest, era), era_of(recovery.base.round)
        return survived

    def heir(self, era):
        """Returns the recovery by which the log left an earlier era, or None if the lineage lacks it."""
        recovery = self.recoveries[self.latest_era]
        while recovery is not None and era_of(recovery.base.round) > era:
            recovery = self.recoveries.get(era_of(recovery.base.round))
        return recovery

    def needed_by(self, commit):
        """Returns the charters that a verified commit needs, from an anchor or from genesis on."""
        needed = {}
        for proposal in commit.proposals:
            hash_ = proposal.header.charter
            while hash_ != self.log.id and hash_ not in needed:
                charter = needed[hash_] = self.charters[hash_]
                hash_ = hash_ if charter.anchor else charter.base.header.charter
        return tuple(sorted(needed.values(), key=lambda charter: charter.round))

    def root(self, era):
        require(era in self.roots, f"the lineage has no recovery of era {era}")
        return self.roots[era]

    def check_sound(self, proposal):
        """Returns the charter of a sound proposal."""
        header = proposal.header
        if header.charter not in self.charters:
            raise UnknownCharter(header.charter)
        charter = self.charters[header.charter]
        require(header.round == charter.round, "a block is not of its charter's round")
        base = charter.base.header
        require(header.height > base.height and header.first >= end_of(base)
                and end_of(header) < 1 << 64, "a block does not lie after its charter's base")
        self.log.check_excerpt(
            Excerpt(Kind.PROPOSAL, header.round.leader, None, header, proposal.signature))
        return charter

    def check_commit(self, commit):
        require(commit.proposals, "R3: a commit with no block")
        charters = [self.check_sound(proposal) for proposal in commit.proposals]
        headers = [proposal.header for proposal in commit.proposals]
        for before, after, charter in zip(headers, headers[1:], charters[1:]):
            require(after.parent == tip_of(before).hash and after.height == before.height + 1
                    and after.first == end_of(before), "R4: a block does not follow the one before")
            require(after.charter == before.charter or before == charter.base.header,
                    "R4: a block changes round away from its charter's base")
        tip, votes = commit.certificate
        require(tip == tip_of(headers[-1]), "R5: the certificate is for another block")
        self._check_votes(charters[-1], tip, votes)

    def _check_votes(self, charter, tip, votes):
        statements = [Statement(Kind.VOTE, vote.by, None, tip, vote.signature) for vote in votes]
        self.log.check_quorum(
            Quorum(charter.acceptors, statements), self.log.genesis.least_acceptors, ())

    def _root_given(self, recovery, era):
        """Returns the root of a charter's era, given the recovery that comes with it, if any."""
        if recovery is None:
            return self.root(era)
        self.log.check_recovery(recovery)
        require(era_of(recovery) == era, "a recovery is not of its charter's era")
        require(self.roots.get(era, recovery.root) == recovery.root, f"era {era} has two roots")
        return recovery.root

    def _check_anchor(self, charter, hash_):
        """Checks rules A1 to A3, and returns the root of the charter's era."""
        era, (recovery, signature) = era_of(charter.round), charter.anchor
        require((recovery is None) == (era == 0), "A1: an anchor has a recovery unless of era 0")
        root = self._root_given(recovery, era)
        self.log.check_signed(root, Kind.ANCHOR, hash_, signature)
        check_group(charter.matches.of, self.log.genesis.least_matchmakers)
        return root

    def _check_charter(self, charter):
        """Checks rules C1 to C7, and returns the root of the charter's era."""
        base, recovery = charter.base.header, charter.recovery
        if charter.base == self.log.start:
            since, earliest, debts = ZERO_ROUND, self.log.first_matchmakers, []
        else:
            parent = self.check_sound(charter.base)
            since, earliest, debts = base.round, parent.matches.of, [booking_of(parent)]
        root = self._root_given(recovery, era_of(charter.round))
        if recovery is not None:
            require((recovery.base, recovery.end) == (tip_of(base), end_of(base)),
                    "C2: the recovery names another base")
            if charter.base == self.log.start:
                require(not charter.base_votes, "C2: it holds needless votes for the start")
            else:
                self._check_votes(parent, tip_of(base), charter.base_votes)
            since = ZERO_ROUND._replace(generation=recovery.generation)
            earliest, debts = recovery.matchmakers, []
        for vouch in charter.vouches:
            self.log.check_vouch(vouch, root)
            require(vouch.round == charter.round, "C3: a vouch is for another round")
        prior = debts + self._check_lists(charter, since, earliest)
        require(recovery is not None or era_of(charter.round) == era_of(base.round),
                "C2: it begins an era, and has no recovery")
        self._check_settling(charter, prior)
        check_enrolments(charter, root)
        check_nothing_needless(charter, prior)
        return root

    def _check_lists(self, charter, since, earliest):
        """Checks rule C4, and returns the listed bookings that the charter must settle."""
        quorums = [*charter.stops, charter.matches]
        require(len(charter.stops) == charter.round.generation - since.generation,
                "C4: there is not one quorum of stops for each generation")
        require(quorums[0].of == earliest, "C4: the first group is not the earliest matchmakers")
        for quorum in quorums:
            self.log.check_quorum(quorum, self.log.genesis.least_matchmakers, charter.vouches)
        for i, stops in enumerate(charter.stops):
            check_answers(stops, (Kind.STOP, since.generation + i, group_hash(quorums[i + 1].of)))
        check_answers(charter.matches, (Kind.MATCH, booking_of(charter)))
        claims = [s.claim for quorum in quorums for s in quorum.statements]
        require(all(claim.floor <= since for claim in claims), "C4: a floor is too high")
        return [booking for claim in claims for booking in claim.listed if booking.round >= since]

    def _check_settling(self, charter, prior):
        base = tip_of(charter.base.header)
        for quorum in charter.promises:
            self.log.check_quorum(quorum, self.log.genesis.least_acceptors, charter.vouches)
            check_answers(quorum, (Kind.PROMISE, charter.round))
            require(not any(above(s.claim.tip, base) for s in quorum.statements),
                    "C5: a promise is above the base")
        for s in charter.yields:
            require(s.kind == Kind.YIELD and not s.recalled and s.claim.round == charter.round
                    and not above(s.claim.tip, base),
                    "C5: a yield is not firm, is for another round, or is above the base")
            self.log.check_excerpt(excerpt_of(s))
        promised = {group_hash(quorum.of) for quorum in charter.promises}
        yielded = {s.by for s in charter.yields}
        require(all(b.acceptors in promised or b.round.leader in yielded for b in prior),
                "C5: a round is not settled")


def check_enrolments(charter, root):
    seats = {charter.round.leader, *charter.acceptors, *(s.by for s in charter.yields)}
    seats.update(*(q.of for q in (*charter.stops, charter.matches, *charter.promises)))
    require([e.key for e in charter.enrolments] == sorted({seat.node for seat in seats}),
            "C6: the enrolments are not those of the nodes named")
    for enrolment in charter.enrolments:
        check_enrolment(enrolment, root, "node")
        require(enrolment.seatable, "C6: a node has no right to a seat")


def check_nothing_needless(charter, prior):
    def distinct(items):
        return len(set(items)) == len(items)

    promised = [group_hash(quorum.of) for quorum in charter.promises]
    require(distinct(promised) and set(promised) <= {b.acceptors for b in prior},
            "C7: a quorum of promises is needless")
    yielded = [s.by for s in charter.yields]
    require(distinct(yielded) and set(yielded) <= {b.round.leader for b in prior},
            "C7: a yield is needless")
    require(distinct([vouch.seat for vouch in charter.vouches]), "C7: a vouch is needless")
    for quorum in (*charter.stops, charter.matches):
        lengths = sorted(len(s.claim.listed) for s in quorum.statements)
        require(len(lengths) < 2 or lengths[-1] - lengths[-2] <= MAX_LIST_EXCESS,
                "C7: a list is far longer than the others")
