"""Reads the traces that the processes of one run wrote. Every time is in milliseconds."""

from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

STAGES = ("pack", "copies", "listing", "votes", "proof")
# A request that comes within this time of another is the same replacement, repeated.
SAME_REQUEST_MS = 3000


@dataclass(frozen=True)
class Event:
    """One line of a trace. For `send` and `step` the words are node, peer, message, and then the message's own."""

    at: float
    kind: str
    words: list[str]

    def carries(self, message: str, kind: str = "send") -> bool:
        return self.kind == kind and self.words[2] == message


@dataclass(frozen=True)
class Wait:
    """Some appends that were due and answered together."""

    due: float
    answered: float
    entries: int

    @property
    def length(self) -> float:
        return self.answered - self.due


@dataclass(frozen=True)
class Pack:
    signed: float
    entries: int
    stages: tuple[float, ...]  # one for each of STAGES


def read_events(folder: Path) -> Iterator[Event]:
    for path in folder.glob("*.trace"):
        with path.open() as lines:
            for line in lines:
                if line.endswith("\n"):  # a killed process leaves half a line
                    micros, kind, *words = line.split()
                    yield Event(int(micros) / 1000, kind, words)


def first_commits_only(events: list[Event]) -> Iterator[Event]:
    """Leaves out each commit of a block but its first, since every node commits it, and a newcomer does so much later."""
    heights: set[str] = set()
    for e in events:
        if e.kind != "commit":
            yield e
        elif e.words[1] not in heights:
            heights.add(e.words[1])
            yield e


class Run:
    """A run's events, and what they show of its packs, its appends and its replacements."""

    def __init__(self, folder: Path) -> None:
        self.events = list(first_commits_only(sorted(read_events(folder), key=lambda e: e.at)))
        self.names = {e.words[0]: e.words[1] for e in self.of_kind("node")}
        self._sites = {e.words[0]: e.words[2] for e in self.of_kind("node")}
        self.packs = list(self._follow_packs())
        if not self.packs:
            raise ValueError(f"{folder} has no trace of a committed pack")
        staged = [e.at for e in self.of_kind("event")]
        if staged:  # the virtual bed marks its event, and times the waits at the clients
            self.waits = [Wait(int(e.words[0]) / 1000, int(e.words[1]) / 1000, 1) for e in self.of_kind("ack")]
            self.requests, self.span = staged, 2000
            self._calm_from, self._calm_until = self.of_kind("begin")[0].at, staged[0]
        else:
            self.waits = [Wait(p.signed - p.stages[0], p.signed + sum(p.stages[1:]), p.entries) for p in self.packs]
            self.requests, self.span = self._find_requests(), 3000
            self._calm_from, self._calm_until = min(w.due for w in self.waits) + 2500, float("inf")

    def of_kind(self, kind: str) -> list[Event]:
        return [e for e in self.events if e.kind == kind]

    def site(self, node: str) -> int:
        """Returns a node's place on the line, which is its site's name."""
        return int(self._sites[node])

    def near(self, request: float, at: float) -> bool:
        return request - 200 < at < request + self.span

    def calm(self, at: float) -> bool:
        """Reports whether the run had warmed up by then, and nothing was being replaced."""
        return self._calm_from < at < self._calm_until and not any(self.near(r, at) for r in self.requests)

    def _find_requests(self) -> list[float]:
        requests: list[float] = []
        for e in self.events:
            if e.carries("Request", "step") and (not requests or e.at > requests[-1] + SAME_REQUEST_MS):
                requests.append(e.at)
        return requests

    def _follow_packs(self) -> Iterator[Pack]:
        listed = {e.words[1]: e.at for e in self.of_kind("listed")}
        available = {(e.words[0], e.words[1]): e.at for e in reversed(self.of_kind("avail"))}  # the first time stays
        certified = {e.words[1]: e.at for e in self.of_kind("commit")}
        proposals = {pack: e for e in self.events if e.carries("Propose") for pack in e.words[6:]}
        for e in self.of_kind("pack"):
            _, pack, entries, waited_micros = e.words
            proposal = proposals.get(pack)
            if proposal is None or pack not in listed or proposal.words[3] not in certified:
                continue
            held = min(available.get((proposal.words[0], pack), proposal.at), proposal.at)
            commit = certified[proposal.words[3]]
            stages = int(waited_micros) / 1000, held - e.at, proposal.at - held, commit - proposal.at, listed[pack] - commit
            yield Pack(e.at, int(entries), stages)


def mean_stages(packs: list[Pack]) -> list[float]:
    """Returns each stage's mean over the entries of some packs."""
    entries = sum(p.entries for p in packs)
    return [sum(p.entries * p.stages[i] for p in packs) / entries for i in range(len(STAGES))]
