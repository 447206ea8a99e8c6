"""Many entries to a call: cutting a batch into calls of AppendBatch, and verifying their answers."""

import base64
from collections.abc import Callable, Iterable, Iterator
from functools import cache
from itertools import zip_longest
from typing import Any, NamedTuple

from .encoding import decode, require
from .errors import Refused
from .files import json_base64, json_path, read_file
from .lineage import Lineage
from .nodes import TryAnother
from .receipts import check_entry, check_listed, check_placement, position_of, skip_of
from .structures import Commit, Entry, Mark, Placement, Receipt, Refusal

MAX_CALL_ENTRIES = 1024
MAX_CALL_BYTES = 3 << 20  # of JSON; a node takes 4 MiB
MAX_JSON_BYTES_PER_CHARACTER = 12  # a surrogate pair, escaped
JSON_BYTES_PER_ENTRY = 200  # at most, for its numbers and the names of its fields

# The failures that sending again cannot mend (docs/use/api.md, "Errors"). Inside a batch they have no HTTP status.
FINAL_FAILURES = {
    "REASON_INVALID", "REASON_CONFLICT", "REASON_UNLINKED", "REASON_UNTRACEABLE", "REASON_EXPIRED", "REASON_FORKED", "REASON_GAP",
    "REASON_LINK_NEEDED"}


class Draft(NamedTuple):
    """One entry of a batch. The fields are the arguments of Writer.append."""

    payload: bytes
    key: str = ""
    unchanged_since: "Mark | int | str | None" = None


class Batch:
    """A writer's entries, and the outcomes of the first ones."""

    def __init__(self, entries: Iterable[Entry]) -> None:
        self.entries = list(entries)
        self.outcomes: list[Receipt | Refusal] = []

    def next_entry(self) -> "Entry | None":
        """Returns the first entry that has no outcome, unless a condition has failed."""
        if len(self.outcomes) == len(self.entries) or self.outcomes and isinstance(self.outcomes[-1], Refusal):
            return None
        return self.entries[len(self.outcomes)]

    def call_from(self, start: int) -> list[Entry]:
        """Returns the entries of one call. Nothing goes behind a condition, since it would land even if that failed."""
        entries: list[Entry] = []
        size = 0
        for entry in self.entries[start : start + MAX_CALL_ENTRIES]:
            size += JSON_BYTES_PER_ENTRY + len(entry.payload) * 4 // 3
            size += MAX_JSON_BYTES_PER_CHARACTER * (len(entry.writer) + len(entry.key))
            if size > MAX_CALL_BYTES:
                break
            entries.append(entry)
            if entry.condition is not None:
                break
        return entries


def request_of(entry: Entry, link: str | None = None) -> dict[str, Any]:
    request = {
        "writer": entry.writer, "sequence": entry.sequence, "link": link or "", "key": entry.key,
        "payload": base64.b64encode(entry.payload).decode()}
    if entry.condition is not None:
        request["unchanged_since"] = str(entry.condition)
    return request


class AnswerReader:
    """Verifies one node's answers to appends."""

    def __init__(self, lineage: Lineage, check_commit: Callable[[Commit], None]) -> None:
        self._lineage, self._check_commit = lineage, cache(check_commit)

    def outcomes(self, entries: list[Entry], answer: dict[str, Any]) -> list[Receipt | Refusal]:
        """Returns the outcomes of the entries before the first failure. If there are none, it raises that failure."""
        receipts = self._acknowledged(entries, answer.get("acknowledgements", []))
        outcomes: list[Receipt | Refusal] = []
        for number, (entry, outcome) in enumerate(zip(entries, answer["outcomes"], strict=True)):
            failure = outcome.get("failure")
            if number in receipts:
                outcomes.append(receipts[number])
            elif not failure:
                outcomes.append(self.outcome(entry, outcome["receipt"]))
            elif failure["reason"] == "REASON_CONDITION_FAILED":
                outcomes.append(self.outcome(entry, failure["refusal"]))
            elif outcomes:
                break
            else:
                raise error_of(failure)
        return outcomes

    def outcome(self, entry: Entry, file: str) -> Receipt | Refusal:
        """Returns what the file of a receipt or a refusal proves of an entry."""
        outcome = read_file(file.encode())
        require(isinstance(outcome, (Receipt, Refusal)) and outcome.entry == entry, "the answer is about another entry")
        self._check_commit(outcome.commit)
        check_listed(outcome, self._lineage)
        return outcome._replace(lineage=())

    def _acknowledged(self, entries: list[Entry], acknowledgements: list[dict[str, Any]]) -> dict[int, Receipt]:
        """Returns the receipts of the entries that are proved to hold positions, by their numbers in the call."""
        unproved, receipts = dict(enumerate(entries)), {}
        for proof in acknowledgements:
            require(proof["indexes"], "an acknowledgement is of no entry")
            commit, placement = decode(Commit, json_base64(proof["commit"])), decode(Placement, json_base64(proof["placement"]))
            self._check_commit(commit)
            first = check_placement(placement, commit.proposals[0].header, self._lineage)
            for number, index, path in zip(map(int, proof["indexes"]), map(int, proof["pack_indexes"]), paths_of(proof), strict=True):
                entry = unproved.pop(number)
                check_entry(entry, placement.pack, index, path)
                if skip_of(placement, index) is None:
                    receipts[number] = Receipt(position_of(placement, first, index), entry, index, path, placement, commit, ())
        return receipts


def paths_of(acknowledgement: dict[str, Any]) -> Iterator[tuple[bytes, ...]]:
    """Yields whole Merkle paths. Each is sent without the last hashes, which it shares with the path before it."""
    path: tuple[bytes, ...] = ()
    for text, shared in zip_longest(acknowledgement["paths"], acknowledgement["shared"], fillvalue=0):
        path = json_path(text) + path[len(path) - shared :]
        yield path


def error_of(failure: dict[str, Any]) -> Exception:
    """Returns the error that a single append raises for the same failure."""
    reason, message = failure["reason"], failure["message"]
    if reason not in FINAL_FAILURES:
        return TryAnother(f"{reason}: {message}")
    gap = {"nextSequence": failure["next_sequence"]} if reason == "REASON_GAP" else {}
    return Refused(reason, message, {"reason": reason, "message": message, **gap})
