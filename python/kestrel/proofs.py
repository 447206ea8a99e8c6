"""Proofs of offences (docs/reference/formats.md, section 8)."""

from .encoding import Kind, digest, includes, leaf, require
from .lineage import Lineage
from .log import check_enrolment
from .structures import (
    Booking, Quorum, Statement, above, check_answers, end_of, era_of, excerpt_of, question, tip_of,
)


def check_proof(proof, log):
    evidence, root = proof.evidence, log.genesis.root
    if evidence.recovery is not None:
        log.check_recovery(evidence.recovery)
        root = evidence.recovery.root
    for vouch in evidence.vouches:
        log.check_vouch(vouch, root)

    if proof.offence == "lost state":
        nodes, operators = check_lost_state(evidence, log), []
    else:
        nodes, operators = [evidence.a.by.node], check_excerpts(proof.offence, evidence, log)
    accused = proof.accused
    require([e.key for e in accused[: len(nodes)]] == nodes and list(accused[len(nodes) :]) == operators,
            "the accused are not those who signed")
    for enrolment in accused[: len(nodes)]:
        check_enrolment(enrolment, root, "node")
    if proof.offence in ("lost state", "wrong vouch"):
        check_fork(proof.offence, evidence, log)


def check_fork(offence, evidence, log):
    """Checks rule P4."""
    require(evidence.fork is not None, "P4: it shows no fork")
    dropped, kept, charters = evidence.fork
    require(len(dropped.proposals) == len(kept.proposals) == 1,
            "malformed: each commit of a fork must have one block")
    by_hash = {digest(Kind.CHARTER, charter.body()): charter for charter in charters}

    def line(commit):
        hashes, hash_ = set(), commit.proposals[0].header.charter
        while hash_ in by_hash:
            hashes.add(hash_)
            hash_ = by_hash[hash_].base.header.charter
        return hashes

    def quorums(hashes):
        return [q for h in hashes for q in (*by_hash[h].stops, by_hash[h].matches, *by_hash[h].promises)]

    block, left, right = dropped.proposals[0].header, line(dropped), line(kept)
    bases = [by_hash[h].base.header for h in left if by_hash[h].recovery is not None]
    eras = [era_of(by_hash[h].round) for h in right if any(drops(by_hash[h], b) for b in (block, *bases))]
    require(left and eras, "P4: it shows no fork")
    parting = quorums(h for h in left ^ right if era_of(by_hash[h].round) <= max(eras))
    if offence == "lost state":
        tip, votes = dropped.certificate
        statements = tuple(Statement(Kind.VOTE, v.by, None, tip, v.signature) for v in votes)
        used = [Quorum(by_hash[block.charter].acceptors, statements), *quorums(left | right)]
        had_part = (evidence.a in used and evidence.b in used
                    and (evidence.a in parting or evidence.b in parting))
    else:
        had_part = any(excerpt_of(s) in (evidence.a, evidence.b) for q in parting for s in q.statements)
    require(had_part, "P4: its statements had no part in its fork")

    lineage = Lineage(log)
    for charter in charters:
        lineage.add(charter)
    lineage.check_commit(dropped)
    lineage.check_commit(kept)


def drops(charter, header):
    written_off = charter.recovery is not None and header.round.generation < charter.recovery.generation
    return header.round < charter.round and above(header, charter.base.header) and not written_off


def check_excerpts(offence, evidence, log):
    """Checks rule P1 or P2, and returns the enrolments of the operators to blame."""
    a, b, gap, vouches, *_ = evidence
    log.check_excerpt(a)
    log.check_excerpt(b)
    shown = contradiction(a, b, gap)
    require(shown, "the statements do not contradict")
    recalled = [excerpt for excerpt in (a, b) if excerpt.recalled]
    if offence != "wrong vouch":
        require(offence == shown, f"P1: the statements show {shown}")
        require(not recalled and not vouches, "P1: only firm statements convict a node")
        return []
    require(recalled and len(vouches) == len(recalled) and all(map(covers, vouches, recalled)),
            "P2: the vouches do not cover the recalled statements")
    return sorted(dict.fromkeys(vouch.operator for vouch in vouches), key=lambda e: e.key)


def check_lost_state(evidence, log):
    """Checks rule P3, and returns the keys of the nodes that lost state."""
    a, b, vouches, *_ = evidence
    require(a.statements and b.statements and a.of == b.of, "P3: the quorums are not of one group")
    for quorum in (a, b):
        first = quorum.statements[0]
        of_matchmakers = first.kind in (Kind.MATCH, Kind.STOP)
        least = log.genesis.least_matchmakers if of_matchmakers else log.genesis.least_acceptors
        log.check_quorum(quorum, least, vouches)
        check_answers(quorum, question(first))
    pairs = [(x, y) for x in a.statements for y in b.statements if x.by == y.by]
    require(len(pairs) > log.margin(a.of)
            and all(contradiction(x, y) and (x.recalled or y.recalled) for x, y in pairs),
            "P3: the common seats are too few, or one contradicts itself firmly or not at all")
    return sorted(x.by.node for x, _ in pairs)


def contradiction(first, second, gap=None):
    """Returns the offence that two statements, or two excerpts, show, or None."""
    kinds, a, b = (first.kind, second.kind), first.claim, second.claim
    if first.by != second.by:
        return None
    if kinds in ((Kind.MATCH, Kind.MATCH), (Kind.MATCH, Kind.STOP)):
        if second.kind == Kind.MATCH:
            earlier = a.round.generation == b.round.generation and a.round < b.round
        else:
            earlier = a.round.generation == b.generation
        hidden = earlier and a.round >= b.floor and omits(second, Booking(a.round, a.group), gap)
        return "hidden round" if hidden else None
    if gap is not None:
        return None
    if kinds == (Kind.PROPOSAL, Kind.PROPOSAL) and a.round == b.round and exclude(a, b):
        return "double proposal"
    if kinds == (Kind.VOTE, Kind.VOTE) and (a.round, a.height) == (b.round, b.height) and a.hash != b.hash:
        return "double vote"
    if kinds == (Kind.VOTE, Kind.PROMISE) and a.round < b.round and above(a, b.tip):
        return "hidden vote"
    if kinds == (Kind.PROPOSAL, Kind.YIELD) and a.round < b.round and above(tip_of(a), b.tip):
        return "broken yield"
    if kinds == (Kind.STOP, Kind.STOP) and a.generation == b.generation and a.group != b.group:
        return "double succession"
    return None


def covers(vouch, excerpt):
    if (vouch.seat, vouch.recaller) != (excerpt.by, excerpt.recaller):
        return False
    if excerpt.kind == Kind.STOP:
        return excerpt.claim.generation < vouch.round.generation
    return excerpt.kind in (Kind.PROMISE, Kind.MATCH) and excerpt.claim.round == vouch.round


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
        return includes(listed.root, listed.count, index, leaf(neighbour.booking.write()), neighbour.path)

    if gap.below is None:
        closed_below = gap.index == 0
    else:
        closed_below = gap.below.booking < booking and stands_at(gap.index - 1, gap.below)
    if gap.above is None:
        closed_above = gap.index == listed.count
    else:
        closed_above = gap.above.booking > booking and stands_at(gap.index, gap.above)
    return closed_below and closed_above
