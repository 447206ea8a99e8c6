"""Entries, packs, receipts and refusals (docs/reference/formats.md, sections 4 and 7)."""

import re

from .encoding import U64, Kind, digest, includes, leaf, list_of, require, sha256
from .log import check_enrolment
from .structures import FINAL_REASONS, REASONS, Refusal, Skip, era_of

MAX_PAYLOAD_BYTES = 1 << 20
MAX_PACK_ENTRIES = 8192
MAX_PACK_BYTES = 4 << 20
MAX_SIBLINGS = 32
SURROGATE = re.compile("[\ud800-\udfff]")  # stands for a byte that is not UTF-8


def check_receipt(receipt, lineage):
    """Checks a Receipt or a Refusal, and adds the charters that it carries to the lineage."""
    for charter in receipt.lineage:
        lineage.add(charter)
    lineage.check_commit(receipt.commit)
    check_listed(receipt, lineage)


def check_listed(receipt, lineage):
    """Checks all of a Receipt or a Refusal but its lineage and its commit."""
    first = check_placement(receipt.placement, receipt.commit.proposals[0].header, lineage)
    check_entry(receipt.entry, receipt.placement.pack, receipt.index, receipt.path)
    if isinstance(receipt, Refusal):
        skip = skip_of(receipt.placement, receipt.index)
        require(skip and (REASONS[skip.reason], skip.detail) == (receipt.reason, receipt.detail)
                and receipt.reason in FINAL_REASONS,
                "the block did not refuse this entry, or not for this reason")
    else:
        require(receipt.position == position_of(receipt.placement, first, receipt.index),
                f"R8: the entry is not at position {receipt.position}")


def check_placement(placement, header, lineage):
    """Checks that a block lists a signed pack, and returns the pack's first position."""
    pack = placement.pack
    require(pack.era == era_of(header.round), "R6: the pack is not of its block's era")
    require(1 <= pack.count <= MAX_PACK_ENTRIES and pack.bytes <= MAX_PACK_BYTES,
            "R6: the pack is empty or too large")
    check_enrolment(pack.signer, lineage.root(pack.era), "node", "writer")
    lineage.log.check_signed(pack.signer.key, Kind.PACK, pack.body(), pack.signature)
    return locate(placement, header)


def is_valid(entry):
    names = entry.origin + entry.system + entry.writer + entry.key
    return (entry.origin and entry.system and entry.writer and entry.sequence >= 1
            and not SURROGATE.search(names)
            and 1 <= len(entry.payload) <= MAX_PAYLOAD_BYTES
            and (entry.key or entry.condition is None))


def check_entry(entry, pack, index, path):
    """Checks that an entry is valid and in a pack, and that the pack's signer speaks for it."""
    require(is_valid(entry), "R1: invalid entry")
    signer = pack.signer
    require(entry.origin == signer.hospital and (signer.role == "node" or entry.system == signer.name),
            "R6: the pack's signer does not speak for the entry")
    require(includes(pack.root, pack.count, index, leaf(entry.write()), path),
            "R7: the pack does not hold this entry")


def position_of(placement, first, index):
    require(skip_of(placement, index) is None, "R8: the block skipped this entry")
    return first + index - sum(skip.count for skip in placement.skips if skip.index < index)


def skip_of(placement, index):
    return next((s for s in placement.skips if s.index <= index < s.index + s.count), None)


def locate(placement, header):
    pack, skips, path = placement
    end = 0
    for skip in skips:
        require(skip.count >= 1 and skip.reason in REASONS
                and end <= skip.index <= pack.count - skip.count, "R7: the skips are not in order")
        end = skip.index + skip.count
    require(len(path) <= MAX_SIBLINGS, "R7: the pack's path is too long")

    pack_id = digest(Kind.PACK_ID, pack.write())
    node = sha256(b"\2" + pack_id + list_of(Skip).write(skips)), pack.count - sum(s.count for s in skips)
    before = 0
    for sibling in path:
        if sibling.on_left:
            node, before = join((sibling.hash, sibling.count), node), before + sibling.count
        else:
            node = join(node, (sibling.hash, sibling.count))
    require(node == (header.root, header.count), "R7: the block does not list this pack")
    return header.first + before


def join(left, right):
    count = left[1] + right[1]
    require(count < 1 << 64, "R7: a count overflows")
    return sha256(b"\3" + left[0] + U64.write(left[1]) + right[0] + U64.write(right[1])), count
